use std::{fmt::Display, path::Path};

use frostproof_protocol::Name;

/// Every failure here is the operator's to correct, so callers only display it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{subject}: {cause}")]
pub struct Error {
    /// The file, entry or option at fault.
    subject: String,
    cause: String,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub(crate) fn new(subject: impl Display, cause: impl Display) -> Self {
        Self {
            subject: subject.to_string(),
            cause: cause.to_string(),
        }
    }
}

pub(crate) trait ResultExt<T> {
    fn with_subject(self, subject: impl Display) -> Result<T>;

    fn with_path(self, path: &Path) -> Result<T>
    where
        Self: Sized,
    {
        self.with_subject(path.display())
    }
}

impl<T, E: Display> ResultExt<T> for Result<T, E> {
    fn with_subject(self, subject: impl Display) -> Result<T> {
        self.map_err(|cause| Error::new(subject, cause))
    }
}

/// Returns an [`Error`] about `subject` unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $subject:expr, $($cause:tt)+) => {
        if !$condition {
            return Err($crate::Error::new($subject, format_args!($($cause)+)));
        }
    };
}
pub(crate) use ensure;

/// Returns an [`Error`] with one line for each of `problems`, unless there is none.
pub(crate) fn check_all(subject: &str, problems: impl Iterator<Item = String>) -> Result<()> {
    let lines: Vec<_> = problems.collect();
    ensure!(
        lines.is_empty(),
        subject,
        "{} signer(s):\n  {}",
        lines.len(),
        lines.join("\n  ")
    );
    Ok(())
}

/// Joins the first few `names` and counts the rest. Returns `None` if there is no name.
pub fn summarize_names<'a>(names: impl IntoIterator<Item = &'a Name>) -> Option<String> {
    const LISTED_NAME_COUNT: usize = 5;
    let mut names = names.into_iter().map(|name| &**name);
    let listed = Vec::from_iter(names.by_ref().take(LISTED_NAME_COUNT)).join(", ");
    match names.count() {
        0 => Some(listed).filter(|text| !text.is_empty()),
        other_count => Some(format!("{listed} and {other_count} more")),
    }
}
