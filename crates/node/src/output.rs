//! Standard output and error of the programs. The macros of `std` panic if a write fails, which
//! would end a command halfway. These let it finish, and [`check_output`] then reports the failure.
//! A program's crate replaces those macros with `#[macro_use] extern crate frostproof_node`.

use std::{
    fmt,
    io::{self, Write},
    sync::OnceLock,
};

static FIRST_ERROR: OnceLock<io::Error> = OnceLock::new();

#[derive(Debug, thiserror::Error)]
#[error("cannot write to standard output: {0}")]
pub struct OutputError(&'static io::Error);

/// Fails if any output was lost, unless its reader, such as `head`, had closed the pipe.
pub fn check_output() -> Result<(), OutputError> {
    check_complete_output().or_else(|error| match error.0.kind() {
        io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    })
}

/// Fails if any output was lost. For what must be read: a token, or the terms of an approval.
pub fn check_complete_output() -> Result<(), OutputError> {
    FIRST_ERROR.get().map(OutputError).map_or(Ok(()), Err)
}

#[doc(hidden)]
pub fn write_output(text: fmt::Arguments) {
    let mut output = io::stdout().lock();
    if let Err(error) = output.write_fmt(text).and_then(|()| output.flush()) {
        FIRST_ERROR.get_or_init(|| error);
    }
}

#[doc(hidden)]
pub fn write_diagnostic(text: fmt::Arguments) {
    // One write, so that the lines of several processes do not mix. A failure has no other outlet.
    let _ = io::stderr().write_all(text.to_string().as_bytes());
}

#[macro_export]
macro_rules! print {
    ($($text:tt)+) => { $crate::output::write_output(format_args!($($text)+)) };
}

#[macro_export]
macro_rules! println {
    ($($text:tt)+) => { $crate::print!("{}\n", format_args!($($text)+)) };
}

#[macro_export]
macro_rules! eprint {
    ($($text:tt)+) => { $crate::output::write_diagnostic(format_args!($($text)+)) };
}

#[macro_export]
macro_rules! eprintln {
    ($($text:tt)+) => { $crate::eprint!("{}\n", format_args!($($text)+)) };
}
