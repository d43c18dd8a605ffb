//! What nodes write down for the history checker and the benchmarks.
//!
//! `records/NODE.jsonl` holds a signer's envelopes. Each other kind has a subdirectory of
//! `records/` with one file per node. Injections are always recorded, the rest with `--record`.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use frostproof_protocol::{Hash, MemberMask, Name, Point, RequestId, RoundId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::json_lines::{JsonLinesWriter, read_json_lines};

/// A signer is about to send an envelope. The commitments are in the RFC 9591 encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EnvelopeRecord {
    pub unix_ms: u64,
    pub group: Name,
    pub request_id: RequestId,
    pub round_id: String,
    pub package_hash: Hash,
    pub statement_hash: Hash,
    /// SHA-256.
    pub message_hash: Hash,
    pub hiding_commitment: Point,
    pub binding_commitment: Point,
    pub injected_invalid: bool,
}

/// A `signed` record was durable in a signer's audit log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuditRecord {
    pub group: Name,
    pub statement_hash: Hash,
}

/// A coordinator's state machine started an attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptRecord {
    pub unix_ms: u64,
    pub group: Name,
    pub request_id: RequestId,
    pub round_id: String,
    pub members: Vec<Name>,
    /// Bit i is set if member index i was connected and had not failed this request.
    pub usable_mask: MemberMask,
    /// `first`, `extra`, `retry`, `fallback` or `probe`.
    pub kind: String,
}

/// A coordinator's state machine found the share of `member` invalid.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InvalidShareRecord {
    pub unix_ms: u64,
    pub group: Name,
    pub request_id: RequestId,
    pub round_id: String,
    pub package_hash: Hash,
    pub member: Name,
}

/// A coordinator's state machine learned of a case from the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnnouncementRecord {
    pub unix_ms: u64,
    /// `COORDINATOR_KEY:BOOT_ID`.
    pub process_id: String,
    pub case_id: Hash,
}

/// A signer's state machine answered a case. A resent case is recorded again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CaseRecord {
    pub unix_ms: u64,
    pub group: Name,
    pub request_id: RequestId,
    pub round_id: String,
    pub case_id: Hash,
    pub accused: Name,
    pub answer: RecordedAnswer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordedAnswer {
    Accuse,
    Equivocation,
    Abstain,
}

/// An adversary misbehaved in a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InjectionRecord {
    pub unix_ms: u64,
    pub group: Name,
    pub request_id: RequestId,
    /// Empty if the behavior acts on the request, before any round.
    pub round_id: String,
    /// As in the behaviors file.
    pub behavior: String,
}

pub trait RecordKind: DeserializeOwned {
    const SUBDIRECTORY: &'static str;
}

macro_rules! define_records {
    ($($variant:ident($kind:ty) in $subdirectory:literal),* $(,)?) => {
        #[derive(Clone, Debug, PartialEq, Serialize)]
        #[serde(untagged)]
        pub enum Record {
            $($variant($kind)),*
        }

        impl Record {
            fn get_subdirectory(&self) -> &'static str {
                match self {
                    $(Self::$variant(_) => $subdirectory),*
                }
            }
        }

        $(impl RecordKind for $kind {
            const SUBDIRECTORY: &'static str = $subdirectory;
        })*
    };
}

define_records! {
    Envelope(EnvelopeRecord) in "",
    Audit(AuditRecord) in "audit",
    Attempt(AttemptRecord) in "attempts",
    InvalidShare(InvalidShareRecord) in "invalid_shares",
    Announcement(AnnouncementRecord) in "announcements",
    Case(CaseRecord) in "cases",
    Injection(InjectionRecord) in "injections",
}

/// Receives the records of one node: files for a process, memory for a simulation.
pub type RecordSink = Arc<dyn Fn(Record) + Send + Sync>;

/// Returns `COORDINATOR_KEY:BOOT_ID:COUNTER`.
pub fn format_round_id(round_id: &RoundId) -> String {
    let RoundId {
        coordinator_key,
        boot_id,
        counter,
    } = round_id;
    format!("{coordinator_key}:{boot_id}:{counter}")
}

/// The inverse of [`format_round_id`].
pub fn parse_round_id(text: &str) -> Option<RoundId> {
    let mut parts = text.split(':');
    Some(RoundId {
        coordinator_key: parts.next()?.parse().ok()?,
        boot_id: parts.next()?.parse().ok()?,
        counter: parts.next()?.parse().ok()?,
    })
}

/// The sink panics if it cannot write: a node that ran on without records would void the check.
pub fn create_file_sink(records_directory: PathBuf, node_name: String) -> RecordSink {
    let writers = Mutex::new(HashMap::new());
    let append_record = move |record: Record| {
        let mut writers = writers.lock().expect("no append has panicked");
        let writer = match writers.entry(record.get_subdirectory()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let directory = records_directory.join(entry.key());
                let path = directory.join(format!("{node_name}.jsonl"));
                entry.insert(JsonLinesWriter::reopen(&path)?)
            }
        };
        writer.append_lines([record])
    };
    Arc::new(move |record| append_record(record).expect("cannot append a record"))
}

/// Returns all records of one kind, by node name.
pub fn read_records<T: RecordKind>(records_directory: &Path) -> Result<BTreeMap<String, Vec<T>>> {
    let directory = records_directory.join(T::SUBDIRECTORY);
    let entries = match fs::read_dir(&directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeMap::new()),
        entries => entries.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    let mut records = BTreeMap::new();
    for entry in entries {
        let entry = entry?;
        if let Some(node_name) = entry.file_name().to_string_lossy().strip_suffix(".jsonl") {
            records.insert(node_name.to_owned(), read_json_lines(&entry.path())?);
        }
    }
    Ok(records)
}
