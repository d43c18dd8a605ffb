//! The hash-chained audit log. `docs/signer.md` specifies its format.

mod archive;
#[cfg(test)]
pub(crate) mod archive_tests;
mod duplicates;
mod head;
#[cfg(test)]
mod head_tests;
mod history;
mod index;
mod index_file;
mod keys;
mod reader;
mod record;
mod rollback;
mod search;
mod segment;
mod segment_file;
#[cfg(test)]
mod tests;
mod writer;

pub(crate) use archive::archive_segments;
pub use head::LostEnd;
pub(crate) use head::{HeadFile, LogHead};
pub use history::read_history_page;
pub(crate) use index::find_indexed_statements;
pub(crate) use reader::read_last_headers;
pub use reader::{AuditError, Entry, LogSummary, TornTail, read_log};
pub use record::{AUDIT_LOG_VERSION, Event, JobSummary, Record, StatementSummary};
pub use rollback::Rollback;
pub(crate) use rollback::{RollbackFile, record_rollback};
pub use search::{Filter, SearchResult, search_log};
pub use segment::{INITIAL_HASH, open_segment_file};
pub(crate) use writer::LogWriter;

/// The log's directory within `data_dir`.
pub const AUDIT_DIRECTORY: &str = "audit";
