//! The gateway's applied state and its snapshots.
//!
//! [`Store`] applies committed [`Command`]s. No result depends on the manifest, a clock or a
//! signature, so all replicas reach the same state; the proposer does those checks. This crate
//! depends on `protocol`, `formats` and `replication`. `docs/internals/store.md` has the design.
//!
//! - `command` defines the log's commands and `apply` their effects. `records` and `keys` are the
//!   stored forms.
//! - `reader` ([`StoreReader`]) serves look-ups, `listing` searches, and `event_feed` has the
//!   events.
//! - `backend` is the ordered key-value store, on disk or in memory.
//! - `segments` are the immutable files of finished requests, which `term_index` indexes.
//! - `snapshot` and `backup` copy the state, and `retention` deletes old requests.

mod accepted_loss;
mod activity;
mod apply;
mod backend;
mod backup;
mod backup_layout;
mod checkpoint;
mod cluster_view;
mod command;
mod command_checks;
mod completeness;
mod disk_reserve;
mod editions;
mod enrollments;
mod event_feed;
mod group_binding;
mod group_census;
mod job_table;
mod keys;
mod listing;
mod load_table;
mod log_search;
mod lost_segments;
mod outcome_watch;
mod packed_commands;
mod publisher_index;
#[cfg(test)]
mod read_count_tests;
mod reader;
mod recent_requests;
mod records;
mod repair_wait;
mod request_filter;
mod request_lookup;
mod request_origin;
mod request_tables;
mod retention;
mod running_time;
mod segment_writer;
mod segments;
mod snapshot;
mod spare_members;
mod store;
mod term_index;
mod token;
mod token_table;
mod transaction;
mod uploads;
mod value_queries;
mod working_set;

pub use activity::{ActivitySummary, MAXIMUM_WINDOW_MS, RATE_WINDOW_MS};
pub use backend::{DiskBackend, MemoryBackend, ScrubStep, Scrubber};
pub use backup::{BackupFile, BackupSegments, BackupSummary};
pub use cluster_view::{
    ClusterView, CoordinatorView, GroupAvailability, Outage, OutageKind, SlowSignerView,
};
pub use command::{
    COMMAND_VERSION, Command, CommandExpiry, EXPIRY_COMMAND_VERSION, FINISH_AT_COMMAND_VERSION,
    Response,
};
pub use editions::{
    BlobKey, EDITION_CHUNK_BYTES, EDITION_COMMAND_VERSION, EditionCommands, EditionHead,
    PublicationId, RecordChange, RecordKey, StoredEdition,
};
pub use enrollments::GroupEnrollment;
pub use event_feed::{EventCursor, EventKind, EventPage, FeedEvent, TokenSummary};
pub use group_binding::GroupBinding;
pub use group_census::SpareMemberCounts;
pub use job_table::{JobRecord, RuleChoice, StoredJob};
pub use listing::Page;
pub use load_table::{LoadTable, PendingLoad, PriorityLoads};
pub use log_search::LoggedEntries;
pub use outcome_watch::OutcomeWatch;
pub use packed_commands::{pack_commands, pack_responses, unpack_command, unpack_responses};
pub use reader::StoreReader;
pub use records::*;
pub use repair_wait::RepairGuard;
pub use request_filter::{RequestFilter, RequestState, RequesterFilter};
pub use request_lookup::RequestSummary;
pub use request_origin::{CallerIdentity, RequestOrigin};
pub use retention::{MAX_PRUNE_COUNT, RetentionPeriod, RetentionPolicy};
pub use running_time::{LocalRunningTime, MAX_TICK_MS};
pub use segments::{
    Archive, ArchiveReconciler, MaintenanceReport, ReconciliationReport, SegmentError,
    SegmentMaintenance, SegmentName, SegmentRecord,
};
pub use snapshot::{IncomingSnapshot, Snapshot};
pub use spare_members::{SpareChange, SpareReport, Unavailability};
pub use store::Store;
pub use token::{RevokedToken, TokenLimits, TokenRecord, TokenScope};
pub use uploads::PublicSharesRecord;
pub use value_queries::ValueQuery;
pub use working_set::{StoreEvent, Subscription};
