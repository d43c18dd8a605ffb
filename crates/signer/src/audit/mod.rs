//! The hash-chained audit log. `docs/signer.md` specifies its format.

mod reader;
mod record;
mod segment;
mod segment_file;
#[cfg(test)]
mod tests;
mod writer;

pub use reader::{AuditError, Entry, LogSummary, TornTail, read_log};
pub use record::{AUDIT_LOG_VERSION, Event, Record, StatementSummary};
pub(crate) use writer::LogWriter;

/// The log's directory within `data_dir`.
pub const AUDIT_DIRECTORY: &str = "audit";
