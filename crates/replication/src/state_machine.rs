//! The interface between the replicated log and the state that it is applied to.

use std::any::Any;
use std::io::{self, Read, Write};
use std::sync::Arc;

use bytes::Bytes;

/// The last log entry that a state machine contains.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AppliedPosition {
    /// Index of the log entry.
    pub index: u64,
    /// Log id and membership. The state machine stores these bytes and does not interpret them.
    pub metadata: Vec<u8>,
}

/// Deterministic state that every replica derives from the same sequence of commands.
///
/// All methods may block. An error from any of them stops the replica.
pub trait StateMachine: Send + 'static {
    /// A point-in-time view of the state.
    type Snapshot: SnapshotSource;
    /// Holds a received state until it is installed.
    type Sink: SnapshotSink;

    /// Returns the position of the last `apply` or `install_snapshot`, or `None` for empty state.
    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>>;

    /// Applies `commands` and records `position` in one atomic write, which need not be fsynced.
    ///
    /// Returns one response per command. `commands` may be empty. A command may be committed more
    /// than once, so commands must be idempotent.
    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>>;

    /// Returns the lowest feature version of a program that opens the current state. The default
    /// is for a state that no earlier release has written.
    fn get_min_feature_version(&self) -> u32 {
        crate::FEATURE_VERSION
    }

    /// Returns whether every replica knows feature version 4, so that terms can get ids. A state that
    /// never returns true needs neither of the next two methods.
    fn can_store_history(&self) -> bool {
        false
    }

    /// Returns the bytes of the last `set_history` that the state includes.
    fn get_history(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Makes `history` part of the write of the next `apply`, and so of snapshots. It is too large for
    /// each [`AppliedPosition`].
    fn set_history(&mut self, _history: Vec<u8>) {
        unreachable!("`can_store_history` returns false");
    }

    /// Returns false for a command whose loss would be harmless, so that it needs no witness.
    fn needs_witness(_command: &[u8]) -> bool {
        true
    }

    /// Returns the command that every replica applies with the first entry after an operator has
    /// declared a loss of committed entries, and so before the new leader acts.
    fn create_loss_command() -> Option<Bytes> {
        None
    }

    /// Returns whether that command has its whole effect in this state, and so in every later one.
    fn can_accept_loss(&self) -> bool {
        true
    }

    /// Called once. The default is for a state that repairs nothing, and whose snapshots have no parts.
    fn create_value_store(&self) -> Option<Arc<dyn ValueStore>> {
        None
    }

    /// Returns a view of the current state in constant time.
    fn create_snapshot(&mut self) -> io::Result<Self::Snapshot>;

    /// Returns an empty sink. Filling or dropping it does not change the state.
    fn create_snapshot_sink(&mut self) -> io::Result<Self::Sink>;

    /// Replaces all state with the content of a filled `sink`.
    ///
    /// The new state is durable on return. After a crash, the state is either the previous one or
    /// the new one.
    fn install_snapshot(&mut self, sink: Self::Sink) -> io::Result<()>;
}

/// Receives a snapshot while its [`StateMachine`] goes on applying commands.
pub trait SnapshotSink: Any + Send + Sync {
    /// Stores the output of [`SnapshotSource::write_to`]. Called once. An error of `reader`, or of
    /// kind `InvalidData` or `UnexpectedEof`, only ends the transfer. Any other stops the replica.
    fn read_from(&mut self, reader: &mut dyn Read) -> io::Result<()>;

    /// Returns what the received state names and this replica lacks. The sink is filled once each is stored.
    fn list_missing_parts(&self) -> io::Result<Vec<MissingPart>> {
        Ok(Vec::new())
    }

    /// Stores a part durably, where the next sink finds it too. An error of kind `InvalidData` rejects
    /// `value`, and one of kind `StorageFull` ends the transfer. Any other stops the replica.
    fn store_part(&self, _key: &[u8], _value: Bytes) -> io::Result<()> {
        unreachable!("`list_missing_parts` returns none");
    }
}

/// An immutable value that a snapshot names, and that is copied by itself.
pub struct MissingPart {
    /// For the source's [`ValueStore`]. The first whose value is accepted suffices.
    pub keys: Vec<Bytes>,
    /// About the size of the first value, or more.
    pub size_bytes: u64,
}

/// The values of a state that never change, and are the same on every replica. All methods may block.
pub trait ValueStore: Send + Sync {
    /// Returns `None` only if this replica is known to lack the value, and fails if it cannot read it now.
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Replaces a damaged value durably.
    fn repair_value(&self, key: &[u8], value: Bytes) -> io::Result<()>;

    /// Like [`StateMachine::create_snapshot_sink`], but `apply` may be running. This sink is never
    /// installed. The next one finds the parts that it has stored.
    fn create_trial_sink(&self) -> io::Result<Box<dyn SnapshotSink>>;
}

/// For a state that fits in memory.
impl SnapshotSink for Vec<u8> {
    fn read_from(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        reader.read_to_end(self).map(drop)
    }
}

/// A point-in-time view of a [`StateMachine`].
pub trait SnapshotSource: Send + Sync + 'static {
    /// Fsyncs the applied state up to this view. Called before the log is purged.
    fn persist(&self) -> io::Result<()>;

    /// Streams the view, including its [`AppliedPosition`]. Called only when a peer needs it.
    fn write_to(&self, writer: &mut dyn Write) -> io::Result<()>;
}
