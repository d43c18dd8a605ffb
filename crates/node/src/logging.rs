//! Structured logs on standard error.

use std::{
    fmt::Display,
    io::{self, IsTerminal},
    sync::OnceLock,
};

use serde::{Deserialize, Serialize};
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    layer::SubscriberExt,
    util::SubscriberInitExt,
};

use crate::log_writer::LogWriter;

static INSTALLED_FORMAT: OnceLock<LogFormat> = OnceLock::new();

/// The `[log]` table of a node's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    pub level: LogLevel,
    pub format: LogFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// Installs the process's logger; later calls have no effect. `config.level` applies to
/// frostproof's crates, and libraries log warnings and errors only. `RUST_LOG`, in the form
/// `info,openraft=debug`, replaces both.
pub fn init_logging(config: &LogConfig) {
    let level = match config.level {
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
        LogLevel::Trace => LevelFilter::TRACE,
    };
    let configured = Targets::new()
        .with_default(level.min(LevelFilter::WARN))
        .with_target("frostproof", level);
    let requested = std::env::var("RUST_LOG")
        .ok()
        .filter(|text| !text.is_empty());
    let (filter, parse_error) = match requested.map(|text| text.parse::<Targets>()) {
        Some(Ok(filter)) => (filter, None),
        Some(Err(error)) => (configured, Some(error)),
        None => (configured, None),
    };
    let registry = tracing_subscriber::registry().with(filter);
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(LogWriter::start(io::stderr()))
        .with_ansi(io::stderr().is_terminal());
    // The only failure is a logger that is already installed.
    let _ = match INSTALLED_FORMAT.get_or_init(|| config.format) {
        LogFormat::Text => registry.with(layer).try_init(),
        LogFormat::Json => registry.with(layer.json().flatten_event(true)).try_init(),
    };
    if let Some(error) = parse_error {
        tracing::warn!(%error, "ignoring invalid RUST_LOG");
    }
}

/// Writes the error that ends the process to standard error, as JSON if the logs are.
pub fn report_exit_error(error: &impl Display) {
    if INSTALLED_FORMAT.get() == Some(&LogFormat::Json) {
        tracing::error!(error = format!("{error:#}"), "exiting");
    } else {
        crate::output::write_diagnostic(format_args!("error: {error:#}\n"));
    }
}
