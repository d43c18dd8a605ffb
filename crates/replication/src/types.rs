//! Stored and transmitted forms of Raft's types, and their conversions to openraft's.
//!
//! These types have their own encoding so that an openraft upgrade cannot change a stored format.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::EntryPayload;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};

use crate::history::BeginTerm;
use crate::membership::{Membership, RaftNode};

openraft::declare_raft_types!(
    pub(crate) TypeConfig:
        D = RaftData,
        R = Vec<Bytes>,
        Node = Option<RaftNode>,
);

/// Binds stored state to one run of `initialize` or `restore`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClusterIdentity {
    pub cluster_id: [u8; 32],
    /// At the cluster's creation. It stays the same when the membership changes.
    pub replica_count: u32,
    /// Random, so two clusters with the same configuration never exchange log entries.
    pub incarnation: u128,
}

/// A term and its candidate. Ballots are totally ordered, and each has at most one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ballot {
    pub term: u64,
    pub node_id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Vote {
    pub ballot: Ballot,
    /// Whether a majority is known to have granted `ballot`.
    pub is_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogId {
    pub ballot: Ballot,
    pub index: u64,
}

/// Returns the index that follows `log_id`, which is 0 for an empty log.
pub(crate) fn get_next_index(log_id: Option<LogId>) -> u64 {
    log_id.map_or(0, |log_id| log_id.index + 1)
}

/// The largest command that `Replica::propose` accepts.
pub const MAX_COMMAND_BYTES: usize = 9 << 20;

/// Takes a millisecond at 1 Gbit/s, as a commit does. A larger entry would delay the next ones.
pub const LARGE_COMMAND_BYTES: usize = 128 << 10;

pub(crate) fn has_large_command(commands: &[Bytes]) -> bool {
    commands
        .iter()
        .any(|command| command.len() > LARGE_COMMAND_BYTES)
}

/// The commands of one log entry.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CommandBatch(pub Arc<Vec<Bytes>>);

impl CommandBatch {
    pub fn get_size_bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

/// Omits the commands, which can hold secrets.
impl fmt::Debug for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.0.len())
    }
}

/// The payloads that openraft does not interpret.
#[derive(Clone, Debug)]
pub(crate) enum RaftData {
    Commands(CommandBatch),
    BeginTerm(BeginTerm),
}

impl fmt::Display for RaftData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    Blank,
    Commands(CommandBatch),
    /// The membership under feature version 1.
    VoterIds(Vec<u64>),
    Membership(Arc<Membership>),
    /// From feature version 4.
    BeginTerm(BeginTerm),
}

impl Payload {
    /// A full disk stores the empty entries of a new leader and of rule G5, so that reads keep working.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Blank | Self::BeginTerm(_) => true,
            Self::Commands(batch) => batch.0.is_empty(),
            Self::VoterIds(_) | Self::Membership(_) => false,
        }
    }

    pub fn get_begin_term(&self) -> Option<BeginTerm> {
        match self {
            Self::BeginTerm(entry) => Some(*entry),
            _ => None,
        }
    }

    pub fn get_membership(&self) -> Option<Arc<Membership>> {
        match self {
            Self::Blank | Self::Commands(_) | Self::BeginTerm(_) => None,
            Self::VoterIds(voter_ids) => Some(Arc::new(Membership::from_voter_ids(voter_ids))),
            Self::Membership(membership) => Some(membership.clone()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub log_id: LogId,
    pub payload: Payload,
}

/// Charged per entry for its framing and its slot in the in-memory index.
const ENTRY_OVERHEAD_BYTES: u64 = 512;

/// The encoded length prefix of a command.
pub(crate) const COMMAND_OVERHEAD_BYTES: usize = 4;

impl Entry {
    /// Returns the size that counts against message, cache and log limits.
    pub fn get_size_bytes(&self) -> u64 {
        let command_bytes = match &self.payload {
            Payload::Commands(batch) => batch
                .0
                .iter()
                .map(|command| command.len() + COMMAND_OVERHEAD_BYTES)
                .sum(),
            _ => 0,
        };
        ENTRY_OVERHEAD_BYTES + command_bytes as u64
    }
}

impl From<LeaderId<u64, u64>> for Ballot {
    fn from(LeaderId { term, node_id }: LeaderId<u64, u64>) -> Self {
        Self { term, node_id }
    }
}

impl From<Ballot> for LeaderId<u64, u64> {
    fn from(Ballot { term, node_id }: Ballot) -> Self {
        Self { term, node_id }
    }
}

impl From<VoteOf<TypeConfig>> for Vote {
    fn from(vote: VoteOf<TypeConfig>) -> Self {
        Self {
            ballot: vote.leader_id.into(),
            is_committed: vote.committed,
        }
    }
}

impl From<Vote> for VoteOf<TypeConfig> {
    fn from(vote: Vote) -> Self {
        Self {
            leader_id: vote.ballot.into(),
            committed: vote.is_committed,
        }
    }
}

impl From<LogIdOf<TypeConfig>> for LogId {
    fn from(log_id: LogIdOf<TypeConfig>) -> Self {
        Self {
            ballot: log_id.leader_id.into(),
            index: log_id.index,
        }
    }
}

impl From<LogId> for LogIdOf<TypeConfig> {
    fn from(log_id: LogId) -> Self {
        Self::new(log_id.ballot.into(), log_id.index)
    }
}

impl From<EntryOf<TypeConfig>> for Entry {
    fn from(entry: EntryOf<TypeConfig>) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(RaftData::Commands(batch)) => Payload::Commands(batch),
            EntryPayload::Normal(RaftData::BeginTerm(entry)) => Payload::BeginTerm(entry),
            EntryPayload::Membership(membership) => match Membership::from(&membership) {
                converted if converted.has_keys() => Payload::Membership(Arc::new(converted)),
                _ => Payload::VoterIds(membership.voter_ids().collect()),
            },
        };
        Self {
            log_id: entry.log_id.into(),
            payload,
        }
    }
}

impl From<Entry> for EntryOf<TypeConfig> {
    fn from(entry: Entry) -> Self {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Commands(batch) => EntryPayload::Normal(RaftData::Commands(batch)),
            Payload::BeginTerm(entry) => EntryPayload::Normal(RaftData::BeginTerm(entry)),
            Payload::VoterIds(voter_ids) => {
                EntryPayload::Membership((&Membership::from_voter_ids(&voter_ids)).into())
            }
            Payload::Membership(membership) => EntryPayload::Membership((&*membership).into()),
        };
        Self {
            log_id: entry.log_id.into(),
            payload,
        }
    }
}
