//! The errors of the public interface, and of calls between replicas.

use std::io;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::mpsc::error::TrySendError;

/// Why a replica cannot be created or started, or why it stopped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("invalid replication configuration: {0}")]
    InvalidConfig(String),
    #[error("cannot initialize a cluster in {0}: the directory is not empty")]
    DirectoryNotEmpty(PathBuf),
    #[error(
        "{0} holds no cluster: initialize it before the first start or, if the cluster exists and has grown, install its latest manifest"
    )]
    NotInitialized(PathBuf),
    #[error("cannot import commands into {0}: the cluster has already elected a leader")]
    AlreadyStarted(PathBuf),
    #[error("{0} is in use by another process")]
    DirectoryLocked(PathBuf),
    /// The stored state belongs to another cluster.
    #[error("the stored state cannot be used: {0}")]
    IdentityMismatch(String),
    /// Only a single replica fails this way. One with peers recovers from them.
    #[error("the stored state is damaged and no peer has a copy: {0}")]
    Damaged(String),
    #[error(
        "an operator has declared this replica lost; it can rejoin only with an empty data directory"
    )]
    DeclaredLost,
    /// Raft cannot change its node id, so only a new start takes the new one.
    #[error("this replica was removed and added again, and must be restarted")]
    AddedAgain,
    #[error("replication I/O error: {0}")]
    Io(String),
    #[error("{0}")]
    Listen(String),
    #[error("the replica stopped: {0}")]
    Fatal(String),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

impl Error {
    pub(crate) fn from_fatal(cause: impl ToString) -> Self {
        Self::Fatal(cause.to_string())
    }
}

/// Why a proposal has no response. Each variant holds the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command entered no log and will never be applied.
    #[error("the command was not accepted: {0}")]
    NotAccepted(String),
    /// The command may have been committed, or may be committed later.
    #[error("the outcome of the command is unknown: {0}")]
    OutcomeUnknown(String),
}

/// Why a list of replicas must not be committed now. Each variant holds the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum PrepareError {
    /// A repetition may succeed, as when no leader is known or a learner is still catching up.
    #[error("{0}")]
    Unavailable(String),
    /// An operator has to start a replica, or to correct the list.
    #[error("{0}")]
    NotReady(String),
}

/// The replica could not confirm that its state is current. Holds the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the read barrier failed: {0}")]
pub struct ReadBarrierError(pub String);

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum CallError {
    /// The request had no effect.
    #[error("{0}")]
    Rejected(String),
    /// The request may have had an effect.
    #[error("{0}")]
    Failed(String),
}

impl CallError {
    pub fn from_failure(cause: impl ToString) -> Self {
        Self::Failed(cause.to_string())
    }

    pub fn from_unexpected_response() -> Self {
        Self::Failed("the response type does not match the request".to_owned())
    }
}

impl From<io::Error> for CallError {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

/// Why a log or a snapshot was not copied from a peer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CopyError {
    /// A later attempt may succeed.
    #[error(transparent)]
    Peer(#[from] CallError),
    /// The replica stops.
    #[error(transparent)]
    Storage(#[from] io::Error),
}

pub(crate) const DIFFERENT_HISTORIES_CAUSE: &str = "it and this replica have committed different histories; move aside the data directory of the one whose history is to be discarded";

pub(crate) const STOPPED_CAUSE: &str = "the replica has stopped";

pub(crate) fn describe_send_error<T>(error: &TrySendError<T>) -> String {
    match error {
        TrySendError::Full(_) => "the queue is full",
        TrySendError::Closed(_) => STOPPED_CAUSE,
    }
    .to_owned()
}
