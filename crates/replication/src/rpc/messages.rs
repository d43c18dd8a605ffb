//! The wire format: a version byte, a request id, and a request or its response.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::applier::AppliedState;
use crate::error::PrepareError;
use crate::gate::StartReport;
use crate::gate_record::{Fences, Record};
use crate::heartbeat::{Heartbeat, PlacementReport};
use crate::history::History;
use crate::membership::{Membership, PeerList};
use crate::membership_history::MembershipHistory;
use crate::revoked_keys::RevocationReport;
use crate::types::{ClusterIdentity, CommandBatch, Entry, LogId, Vote};

const PROTOCOL_VERSION: u8 = 1;

/// The requests, log entries and commands that this program knows. Those of version 3 are known to
/// every peer. A later one is sent only to a replica that has announced its version.
pub const FEATURE_VERSION: u32 = 5;

/// A request with this id gets no response.
pub(crate) const NOTIFICATION_ID: u64 = 0;
/// The id of the probes with which a dialer learns the listener's incarnation.
pub(crate) const LINK_PROBE_ID: u64 = u64::MAX;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// Answered by `Probe`, also while the boot gate is closed.
    Probe,
    /// Asks for entries from `first_index` on, of the log that contains `target`. Answered by
    /// `Fetch`, also while the boot gate is closed.
    Fetch { first_index: u64, target: LogId },
    /// Starts a snapshot transfer on this link. Answered by `SnapshotOpened`, also while the boot
    /// gate is closed.
    OpenSnapshot,
    /// Answered by `SnapshotChunk`.
    ReadSnapshot,
    /// Answered by `Appended`, `Conflict` or `CurrentVote`.
    Append(Append),
    /// Answered by `Vote`.
    Vote {
        is_pre_vote: bool,
        vote: Vote,
        last_log_id: Option<LogId>,
        transfer_from: Option<Vote>,
    },
    /// Tells a follower to copy the log up to `last_log_id`, or a snapshot that includes it. Answered
    /// by `CurrentVote` once that is durable.
    InstallSnapshot {
        vote: Vote,
        last_log_id: Option<LogId>,
    },
    /// Answered by `TransferAccepted`.
    TransferLeader {
        vote: Vote,
        node_id: u64,
        last_log_id: Option<LogId>,
    },
    /// Answered by `Applied`.
    Propose(CommandBatch),
    /// Answered by `ReadIndex`.
    ReadIndex,
    /// A notification.
    LeaderReport(Bytes),
    /// A notification.
    Heartbeat(Heartbeat),
    /// Answered by `DetailedProbe` once the fences are durable, also while the boot
    /// gate is closed.
    DetailedProbe(Fences),
    /// Answered by `Committed`.
    CommitEmptyEntry,
    /// Answered by `Done`, also while the boot gate is closed.
    AcceptDeclaration(Fences),
    /// Accepted only from the replica's own key. Answered by `Done`.
    Operator(OperatorRequest),
    /// Stores a batch under an id, in memory. Answered by `Done`.
    Stage(u128, CommandBatch),
    /// Like `Append`, with blanks for the payloads that were staged.
    AppendStaged(Append, Vec<StagedEntry>),
    /// A notification. It precedes all other requests of a replica with an incarnation, except probes.
    Identify(LinkIdentity),
    /// A notification.
    ReportRevocations(RevocationReport),
    /// Answered by `Revocations`, also while the boot gate is closed.
    GetRevocations,
    /// Only release 0.3.0 sends this and `GetNotice`. Answered by `RemovedLearners`.
    GetRemovedLearners,
    /// Answered by `EntryHash`.
    HashEntries { first_index: u64, target: LogId },
    /// Rejected.
    GetNotice,
    /// Answered by `MembershipHistory`, also while the boot gate is closed. Release 0.4.0 reports none.
    GetMembershipHistory,
    /// Answered by `Value`. From feature version 4.
    ReadValue(Bytes),
    /// A notification, from feature version 4. It follows each `Identify`.
    AnnounceHistory(History),
    /// Answered by `Histories`, also while the boot gate is closed. From feature version 4.
    GetHistories,
    /// Precedes a declaration that accepts a loss, with the first term of the new incarnation. Answered
    /// by `Done`, also while the boot gate is closed. From feature version 4.
    StartIncarnation(u64),
    /// Feature version 4. Answered by `Prepared`.
    PrepareMembers(PeerList),
    /// A notification, from feature version 4.
    Headers(SignedHeaders),
    /// Feature version 4. Answered by `Headers`, also while the boot gate is closed.
    GetHeaders,
    /// Asks to keep the entries from `first_index` on for a while. Feature version 4. Answered by
    /// `PinnedBytes`, also while the boot gate is closed.
    PinLog { first_index: u64 },
    /// Like `Propose`, from feature version 4.
    ProposeBackfill(CommandBatch),
    /// A notification, from feature version 4, in place of `Heartbeat`.
    PlacementHeartbeat(Heartbeat, PlacementReport),
    /// Feature version 4. Answered by `StartReport`, also while the boot gate is closed.
    ReportStart(Box<StartReport>),
    /// A notification, from feature version 5. The sender repeats it while it streams a snapshot.
    AnnounceSnapshot,
    /// Feature version 5. Answered by `Done` if `StateMachine::can_accept_loss` returns true, also while
    /// the boot gate is closed.
    CheckLossSupport,
}

/// Unverified.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignedHeaders {
    /// That of the sender's committed list.
    pub committed: Option<Bytes>,
    pub theft_proofs: Vec<Bytes>,
}

/// What a listener compares with its own state before each request of the link.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LinkIdentity {
    pub incarnation: u128,
    /// The sender's fences against its own key, which tell it from a lost machine with that key.
    pub own_fences: Fences,
    /// Only release 0.3.0 fills or reads it.
    pub membership_history: MembershipHistory,
    /// The committed history, for `AnnounceHistory`.
    #[borsh(skip)]
    pub history: History,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Append {
    pub vote: Vote,
    pub previous: Option<LogId>,
    pub committed: Option<LogId>,
    pub entries: Vec<Entry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StagedEntry {
    pub index: u64,
    pub batch_id: u128,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum OperatorRequest {
    Propose(Bytes),
    WaitForBarrier,
    DeclareLost {
        names: Vec<String>,
        accepts_data_loss: bool,
    },
    SkipWitnesses,
    RepairValue {
        key: Bytes,
        value: Bytes,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Response {
    /// The request had no effect. Holds the cause.
    Rejected(String),
    /// The request may have had an effect. Holds the cause.
    Failed(String),
    Probe(ProbeResponse),
    Fetch(FetchResponse),
    SnapshotOpened(AppliedState),
    /// An empty chunk ends the snapshot.
    SnapshotChunk {
        offset: u64,
        bytes: Bytes,
    },
    Appended(Option<LogId>),
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    CurrentVote(Vote),
    Vote {
        vote: Vote,
        is_granted: bool,
        last_log_id: Option<LogId>,
    },
    TransferAccepted,
    Applied(AppliedBatch),
    ReadIndex(u64),
    DetailedProbe(Box<DetailedProbe>),
    Committed(LogId),
    Done,
    Revocations(RevocationReport),
    RemovedLearners(BTreeSet<u64>),
    EntryHash(EntryHash),
    /// Never sent. It keeps the indexes of the later variants.
    Notice,
    MembershipHistory(MembershipHistory),
    Value(Option<Bytes>),
    Prepared(Result<(), PrepareError>),
    Headers(SignedHeaders),
    Histories(Box<Histories>),
    PinnedBytes(u64),
    StartReport(Box<StartReport>),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Histories {
    pub committed: History,
    /// Up to the end of the log. After a crash, that holds committed entries which are not applied.
    pub logged: History,
    /// The replica takes part in Raft, and no witness has reported an entry that its log lacks.
    pub has_passed_gate: bool,
    /// The committed ones, for `GetMembershipHistory`.
    #[borsh(skip)]
    pub memberships: MembershipHistory,
}

impl Histories {
    pub fn are_comparable_by_term_ids(&self, other: &Self) -> bool {
        self.committed.has_term_ids() && other.committed.has_term_ids()
    }

    /// Release 0.3.0 reports only memberships, and 0.4.0 only term ids.
    pub fn get_committed_end_index(&self) -> u64 {
        (self.committed.get_end_index()).max(self.memberships.get_end_index())
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProbeResponse {
    pub cluster_id: [u8; 32],
    pub replica_count: u32,
    pub node_index: u32,
    /// `None` for an empty replica.
    pub incarnation: Option<u128>,
    /// Random per start of the replica.
    pub boot_id: u128,
    pub vote: Option<Vote>,
    /// The last accepted entry, flushed or not.
    pub last_log_id: Option<LogId>,
}

impl ProbeResponse {
    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        Some(ClusterIdentity {
            cluster_id: self.cluster_id,
            replica_count: self.replica_count,
            incarnation: self.incarnation?,
        })
    }

    /// Returns whether this replica belongs to the cluster of `peer`, or is empty and configured for it.
    pub fn can_join(&self, peer: &Self) -> bool {
        self.cluster_id == peer.cluster_id
            && (self.incarnation.is_none() || self.incarnation == peer.incarnation)
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct DetailedProbe {
    pub summary: ProbeResponse,
    /// The last one in the log.
    pub membership: Option<Arc<Membership>>,
    pub record: Record,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum FetchResponse {
    /// Entries below `committed_end_index` are committed.
    Entries {
        entries: Vec<Entry>,
        committed_end_index: u64,
    },
    /// The entry at `first_index` is only in the snapshot.
    Purged,
    /// The log no longer contains the target.
    TargetMissing,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum EntryHash {
    /// SHA-256 of the encoded entries from `first_index` to the target.
    Sha256 {
        first_index: u64,
        hash: [u8; 32],
    },
    /// The target is only in the snapshot.
    Purged,
    TargetMissing,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AppliedBatch {
    pub index: u64,
    pub responses: Vec<Bytes>,
}

/// The first frames that a listener sends: its feature version, the frame for which release
/// 0.3.0 waits before it sends `Request::Identify`, and its wall time, which only that release reads.
pub(crate) fn encode_announcements() -> impl Iterator<Item = Bytes> {
    let wall_time = Response::SnapshotChunk {
        offset: (std::time::UNIX_EPOCH.elapsed()).map_or(0, |elapsed| elapsed.as_millis() as u64),
        bytes: Bytes::new(),
    };
    [
        Response::ReadIndex(FEATURE_VERSION.into()),
        Response::TransferAccepted,
        wall_time,
    ]
    .into_iter()
    .map(|response| encode_frame(NOTIFICATION_ID, &response))
}

pub(crate) fn encode_frame(request_id: u64, message: &impl BorshSerialize) -> Bytes {
    let frame = (PROTOCOL_VERSION, request_id, message);
    let mut bytes = Vec::with_capacity(borsh::object_length(&frame).unwrap_or_default());
    frame
        .serialize(&mut bytes)
        .expect("message collections have fewer than 2^32 elements");
    bytes.into()
}

/// Returns whether `frame` holds a `Propose` or a `Stage`, whose order on a link does not matter.
pub(crate) fn has_unordered_request(frame: &[u8]) -> bool {
    const PROPOSE_TAG: u8 = 8;
    const STAGE_TAG: u8 = 16;
    matches!(
        <(u8, u64, u8)>::deserialize(&mut &*frame),
        Ok((PROTOCOL_VERSION, _, PROPOSE_TAG | STAGE_TAG))
    )
}

pub(crate) fn decode_frame<T: BorshDeserialize>(frame: &[u8]) -> io::Result<(u64, T)> {
    match frame.split_first() {
        Some((&PROTOCOL_VERSION, fields)) => borsh::from_slice(fields),
        _ => Err(io::Error::other(format!(
            "protocol version is {:?}, expected {PROTOCOL_VERSION}",
            frame.first()
        ))),
    }
}
