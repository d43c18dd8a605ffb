//! Drives the application's [`StateMachine`], and implements openraft's interface over it.

use std::any::Any;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{RaftSnapshotBuilder, Snapshot, SnapshotMeta, StoredMembership};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::blocking::run_blocking;
use crate::gate_record::GateRecord;
use crate::history::History;
use crate::membership::Membership;
use crate::membership_history::MembershipSpan;
use crate::stall_timer::StallTimer;
use crate::state_machine::{
    AppliedPosition, SnapshotSink, SnapshotSource, StateMachine, ValueStore,
};
use crate::types::{ClusterIdentity, Entry, LogId, Payload, TypeConfig};

const METADATA_VERSION: u8 = 1;

/// One call of [`StateMachine::apply`] ends with the entry that reaches this size.
const APPLY_BATCH_BYTES: u64 = 4 << 20;

/// The contents of [`AppliedPosition::metadata`], after a version byte.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct AppliedState {
    pub identity: ClusterIdentity,
    pub log_id: LogId,
    membership: AppliedMembership,
}

/// The last applied entry that holds a membership.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
enum AppliedMembership {
    #[default]
    None,
    VoterIds(LogId, Vec<u64>),
    Membership(LogId, Arc<Membership>),
}

impl AppliedMembership {
    fn get_entry(&self) -> Option<(LogId, Arc<Membership>)> {
        match self {
            Self::None => None,
            Self::VoterIds(log_id, ids) => {
                Some((*log_id, Arc::new(Membership::from_voter_ids(ids))))
            }
            Self::Membership(log_id, membership) => Some((*log_id, membership.clone())),
        }
    }
}

impl AppliedPosition {
    /// Returns the random number that tells this cluster from one that was restored from it, or `None`
    /// if no replica has written the metadata.
    pub fn get_incarnation(&self) -> Option<u128> {
        let (version, identity) =
            <(u8, ClusterIdentity)>::deserialize(&mut &self.metadata[..]).ok()?;
        (version == METADATA_VERSION).then_some(identity.incarnation)
    }
}

impl AppliedState {
    fn encode_position(&self) -> io::Result<AppliedPosition> {
        Ok(AppliedPosition {
            index: self.log_id.index,
            metadata: borsh::to_vec(&(METADATA_VERSION, self))?,
        })
    }

    fn decode_position(position: AppliedPosition) -> io::Result<Self> {
        match position.metadata.split_first() {
            Some((&METADATA_VERSION, fields)) => borsh::from_slice(fields),
            other => Err(io::Error::other(format!(
                "applied position has metadata version {:?}, expected {METADATA_VERSION}",
                other.map(|(version, _)| version)
            ))),
        }
    }

    pub fn get_membership(&self) -> Option<(LogId, Arc<Membership>)> {
        self.membership.get_entry()
    }

    pub fn to_snapshot_meta(&self) -> SnapshotMetaOf<TypeConfig> {
        let to_stored = |(log_id, membership): (LogId, Arc<Membership>)| {
            StoredMembership::new(Some(log_id.into()), (&*membership).into())
        };
        SnapshotMeta {
            last_log_id: Some(self.log_id.into()),
            last_membership: self.get_membership().map(to_stored).unwrap_or_default(),
        }
    }
}

/// [`StateMachine`] without its associated type, so that `Replica` needs no type parameter.
trait DynStateMachine: Send {
    fn load_applied_state(&self) -> io::Result<Option<AppliedState>>;
    fn apply_commands(
        &mut self,
        commands: &[Bytes],
        position: AppliedPosition,
    ) -> io::Result<Vec<Bytes>>;
    fn get_required_version(&self) -> u32;
    fn is_history_enabled(&self) -> bool;
    fn load_history(&self) -> io::Result<History>;
    fn store_history(&mut self, history: &History) -> io::Result<()>;
    fn is_witness_needed(&self, command: &[u8]) -> bool;
    fn build_loss_command(&self) -> Option<Bytes>;
    fn is_loss_acceptable(&self) -> bool;
    fn create_view(&mut self) -> io::Result<Box<dyn SnapshotSource>>;
    fn create_sink(&mut self) -> io::Result<Box<dyn SnapshotSink>>;
    fn replace_state(&mut self, sink: Box<dyn Any>) -> io::Result<()>;
}

impl<S: StateMachine> DynStateMachine for S {
    fn load_applied_state(&self) -> io::Result<Option<AppliedState>> {
        self.get_applied_position()?
            .map(AppliedState::decode_position)
            .transpose()
    }

    fn apply_commands(
        &mut self,
        commands: &[Bytes],
        position: AppliedPosition,
    ) -> io::Result<Vec<Bytes>> {
        self.apply(commands, position)
    }

    fn get_required_version(&self) -> u32 {
        self.get_min_feature_version()
    }

    fn is_history_enabled(&self) -> bool {
        self.can_store_history()
    }

    fn load_history(&self) -> io::Result<History> {
        let stored = self.get_history()?.map(|bytes| borsh::from_slice(&bytes));
        let mut history: History = stored.transpose()?.unwrap_or_default();
        if let Some(state) = self.load_applied_state()? {
            history.append_entry(state.log_id, None);
        }
        Ok(history)
    }

    fn store_history(&mut self, history: &History) -> io::Result<()> {
        self.set_history(borsh::to_vec(history)?);
        Ok(())
    }

    fn is_witness_needed(&self, command: &[u8]) -> bool {
        S::needs_witness(command)
    }

    fn build_loss_command(&self) -> Option<Bytes> {
        S::create_loss_command()
    }

    fn is_loss_acceptable(&self) -> bool {
        self.can_accept_loss()
    }

    fn create_view(&mut self) -> io::Result<Box<dyn SnapshotSource>> {
        Ok(Box::new(self.create_snapshot()?))
    }

    fn create_sink(&mut self) -> io::Result<Box<dyn SnapshotSink>> {
        Ok(Box::new(self.create_snapshot_sink()?))
    }

    fn replace_state(&mut self, sink: Box<dyn Any>) -> io::Result<()> {
        self.install_snapshot(*sink.downcast().expect("`create_sink` made the sink"))
    }
}

struct SharedApplier {
    /// Locked on blocking threads only.
    machine: Mutex<Box<dyn DynStateMachine>>,
    /// Written while `machine` is locked.
    applied: watch::Sender<Option<AppliedState>>,
    /// Of the committed entries. Written while `machine` is locked, and before `applied`.
    history: Mutex<History>,
    /// The last entry that needs a witness, or 0 if none was applied since the start.
    last_change_index: watch::Sender<u64>,
    /// A copy of [`StateMachine::can_store_history`].
    can_store_history: AtomicBool,
    /// The newest state that is known to be durable.
    persisted: Mutex<Option<AppliedState>>,
    values: Option<Arc<dyn ValueStore>>,
    apply_timer: StallTimer,
    /// Stores the membership history. A restore records none.
    gate: OnceLock<Arc<GateRecord>>,
}

#[derive(Clone)]
pub(crate) struct Applier(Arc<SharedApplier>);

impl Applier {
    /// Blocks.
    pub fn open(machine: impl StateMachine) -> io::Result<Self> {
        Ok(Self(Arc::new(SharedApplier {
            applied: watch::Sender::new(machine.load_applied_state()?),
            history: Mutex::new(machine.load_history()?),
            last_change_index: watch::Sender::default(),
            can_store_history: machine.can_store_history().into(),
            values: machine.create_value_store(),
            machine: Mutex::new(Box::new(machine)),
            persisted: Mutex::default(),
            apply_timer: StallTimer::default(),
            gate: OnceLock::new(),
        })))
    }

    /// Call it once, before a running replica applies an entry.
    pub fn set_gate_record(&self, gate: Arc<GateRecord>) {
        assert!(self.0.gate.set(gate).is_ok());
    }

    pub fn get_applied_state(&self) -> Option<AppliedState> {
        self.0.applied.borrow().clone()
    }

    pub fn watch_applied_state(&self) -> watch::Receiver<Option<AppliedState>> {
        self.0.applied.subscribe()
    }

    pub fn read_history<T>(&self, read: impl FnOnce(&History) -> T) -> T {
        read(&self.0.history.lock())
    }

    pub fn get_value_store(&self) -> Option<Arc<dyn ValueStore>> {
        self.0.values.clone()
    }

    pub fn get_last_change_index(&self) -> u64 {
        *self.0.last_change_index.borrow()
    }

    pub fn watch_last_change_index(&self) -> watch::Receiver<u64> {
        self.0.last_change_index.subscribe()
    }

    pub fn can_store_history(&self) -> bool {
        self.0.can_store_history.load(Ordering::Relaxed)
    }

    pub async fn can_accept_loss(&self) -> io::Result<bool> {
        let applier = self.clone();
        run_blocking(move || Ok(applier.0.machine.lock().is_loss_acceptable())).await
    }

    /// Returns the age of the running call of [`StateMachine::apply`], or zero.
    pub fn get_stall_time(&self) -> Duration {
        self.0.apply_timer.get_elapsed()
    }

    pub fn get_applied_log_id(&self) -> Option<LogId> {
        self.0.applied.borrow().as_ref().map(|state| state.log_id)
    }

    /// Returns once the entry at `index` is applied.
    pub async fn wait_for_index(&self, index: u64) {
        let is_applied = |state: &Option<AppliedState>| {
            state
                .as_ref()
                .is_some_and(|state| state.log_id.index >= index)
        };
        // `self` holds the sender, so the channel stays open.
        let _ = self.0.applied.subscribe().wait_for(is_applied).await;
    }

    /// Returns a view of the current state, or `None` if nothing is applied. Blocks.
    pub fn create_view(&self) -> io::Result<Option<(AppliedState, Box<dyn SnapshotSource>)>> {
        let mut machine = self.0.machine.lock();
        self.get_applied_state()
            .map(|state| Ok((state, machine.create_view()?)))
            .transpose()
    }

    /// Fsyncs the current state, and returns it. Blocks, but does not delay `apply`.
    pub fn persist_state(&self) -> io::Result<Option<AppliedState>> {
        let Some((state, view)) = self.create_view()? else {
            return Ok(None);
        };
        view.persist()?;
        self.record_persisted_state(&state);
        Ok(Some(state))
    }

    /// Returns whether programs below `feature_version` refuse the state, and if so, fsyncs it.
    pub async fn persist_if_version_required(&self, feature_version: u32) -> io::Result<bool> {
        let applier = self.clone();
        run_blocking(move || {
            let is_required = applier.0.machine.lock().get_required_version() >= feature_version;
            Ok(is_required && applier.persist_state()?.is_some())
        })
        .await
    }

    fn record_persisted_state(&self, state: &AppliedState) {
        let mut persisted = self.0.persisted.lock();
        if persisted
            .as_ref()
            .is_none_or(|persisted| persisted.log_id < state.log_id)
        {
            *persisted = Some(state.clone());
        }
    }

    /// Blocks.
    pub fn create_sink(&self) -> io::Result<Box<dyn SnapshotSink>> {
        self.0.machine.lock().create_sink()
    }

    /// Blocks, but does not wait for `apply`.
    pub fn create_trial_sink(&self) -> io::Result<Box<dyn SnapshotSink>> {
        let values = self.0.values.as_ref();
        (values.ok_or_else(|| io::Error::other("the state has no values"))?).create_trial_sink()
    }

    /// Replaces the state with the snapshot in `sink`, which must end at `expected_log_id`.
    pub async fn install_snapshot(
        &self,
        sink: Box<dyn SnapshotSink>,
        expected_log_id: Option<LogId>,
    ) -> io::Result<()> {
        let applier = self.clone();
        run_blocking(move || {
            let mut machine = applier.0.machine.lock();
            machine.replace_state(sink)?;
            match machine.load_applied_state()? {
                Some(state) if Some(state.log_id) == expected_log_id => {
                    applier.record_persisted_state(&state);
                    let history = machine.load_history()?;
                    *applier.0.history.lock() = history;
                    (applier.0.can_store_history)
                        .store(machine.is_history_enabled(), Ordering::Relaxed);
                    applier.0.applied.send_replace(Some(state));
                    Ok(())
                }
                state => Err(io::Error::other(format!(
                    "installed snapshot ends at {:?}, expected {expected_log_id:?}",
                    state.map(|state| state.log_id)
                ))),
            }
        })
        .await
    }

    /// Applies committed entries, and returns the responses to the commands of each.
    pub async fn apply_entries(
        &self,
        identity: ClusterIdentity,
        entries: Vec<Entry>,
    ) -> io::Result<Vec<Vec<Bytes>>> {
        let applier = self.clone();
        run_blocking(move || {
            let mut responses = Vec::with_capacity(entries.len());
            let mut entries = entries.into_iter().peekable();
            while entries.peek().is_some() {
                let mut batch_bytes = 0;
                let take_entry = || {
                    let entry = entries.next_if(|_| batch_bytes < APPLY_BATCH_BYTES)?;
                    batch_bytes += entry.get_size_bytes();
                    Some(entry)
                };
                responses.extend(
                    applier.apply_batch(identity, std::iter::from_fn(take_entry).collect())?,
                );
            }
            Ok(responses)
        })
        .await
    }

    fn apply_batch(
        &self,
        identity: ClusterIdentity,
        entries: Vec<Entry>,
    ) -> io::Result<Vec<Vec<Bytes>>> {
        let Some(log_id) = entries.last().map(|entry| entry.log_id) else {
            return Ok(Vec::new());
        };
        let mut machine = self.0.machine.lock();
        let mut membership = self
            .get_applied_state()
            .map(|state| state.membership)
            .unwrap_or_default();
        let mut previous_log_id = self.get_applied_log_id();
        let mut commands = Vec::new();
        let mut command_counts = Vec::with_capacity(entries.len());
        let mut history = self.0.history.lock();
        let mut is_history_changed = false;
        let mut ended_spans = Vec::new();
        for entry in entries {
            let start = commands.len();
            is_history_changed |=
                history.append_entry(entry.log_id, entry.payload.get_begin_term());
            let needs_witness = match &entry.payload {
                Payload::Commands(batch) => {
                    (batch.0.iter()).any(|command| machine.is_witness_needed(command))
                }
                _ => true,
            };
            if needs_witness {
                self.0.last_change_index.send_replace(entry.log_id.index);
            }
            if matches!(entry.payload, Payload::VoterIds(_) | Payload::Membership(_))
                && let Some((log_id, previous)) = membership.get_entry()
                && !history.has_term_id_before(log_id.index)
            {
                ended_spans.push(MembershipSpan::new(log_id, &previous, entry.log_id.index));
            }
            let starts_incarnation =
                previous_log_id
                    .replace(entry.log_id)
                    .is_some_and(|previous| {
                        previous.ballot.get_incarnation() < entry.log_id.ballot.get_incarnation()
                    });
            match entry.payload {
                // A leader's first entry. That of a restore is a membership, which its own commands follow.
                Payload::Blank if starts_incarnation => {
                    commands.extend(machine.build_loss_command())
                }
                Payload::Blank | Payload::BeginTerm(_) => {}
                Payload::Commands(batch) => commands.extend_from_slice(&batch.0),
                Payload::VoterIds(ids) => {
                    membership = AppliedMembership::VoterIds(entry.log_id, ids)
                }
                Payload::Membership(next) => {
                    membership = AppliedMembership::Membership(entry.log_id, next)
                }
            }
            command_counts.push(commands.len() - start);
        }
        if is_history_changed {
            machine.store_history(&history)?;
        }
        drop(history);
        // Before the state, after which the entries may be purged.
        if let Some(gate) = self.0.gate.get() {
            gate.add_membership_spans(&ended_spans);
        }
        let state = AppliedState {
            identity,
            log_id,
            membership,
        };
        let position = state.encode_position()?;
        let responses =
            (self.0.apply_timer).time_operation(|| machine.apply_commands(&commands, position))?;
        if responses.len() != commands.len() {
            let message = format!(
                "apply returned {} responses for {} commands",
                responses.len(),
                commands.len()
            );
            return Err(io::Error::other(message));
        }
        (self.0.can_store_history).store(machine.is_history_enabled(), Ordering::Relaxed);
        self.0.applied.send_replace(Some(state));
        let mut responses = responses.into_iter();
        Ok(command_counts
            .into_iter()
            .map(|count| responses.by_ref().take(count).collect())
            .collect())
    }
}

/// A downloaded snapshot, or `None` for a local one.
///
/// A local snapshot is only a durable position. A peer that needs the data downloads a new view,
/// so that no view pins old versions of the state between transfers.
pub(crate) type SnapshotData = Option<Box<dyn SnapshotSink>>;

pub(crate) type Raft = openraft::Raft<TypeConfig, RaftApplier>;

#[derive(Clone)]
pub(crate) struct RaftApplier {
    pub applier: Applier,
    pub identity: ClusterIdentity,
}

fn get_snapshot_meta(state: Option<AppliedState>) -> SnapshotMetaOf<TypeConfig> {
    state
        .as_ref()
        .map(AppliedState::to_snapshot_meta)
        .unwrap_or_default()
}

impl RaftSnapshotBuilder<TypeConfig> for RaftApplier {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<TypeConfig, SnapshotData>> {
        let applier = self.applier.clone();
        let state = run_blocking(move || applier.persist_state()).await?;
        Ok(Snapshot {
            meta: get_snapshot_meta(state),
            snapshot: None,
        })
    }
}

impl RaftStateMachine<TypeConfig> for RaftApplier {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<TypeConfig>>, StoredMembershipOf<TypeConfig>)> {
        let meta = get_snapshot_meta(self.applier.get_applied_state());
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, stream: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let (entries, responders): (Vec<Entry>, Vec<_>) = stream
            .map_ok(|(entry, responder)| (Entry::from(entry), responder))
            .try_collect()
            .await?;
        let responses = self.applier.apply_entries(self.identity, entries).await?;
        for (responder, response) in responders.into_iter().zip(responses) {
            if let Some(responder) = responder {
                responder.send(response);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<TypeConfig>,
        data: SnapshotData,
    ) -> io::Result<()> {
        let sink =
            data.ok_or_else(|| io::Error::other("snapshot to install was not downloaded"))?;
        self.applier
            .install_snapshot(sink, meta.last_log_id.map(Into::into))
            .await
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<TypeConfig, SnapshotData>>> {
        let persisted = self.applier.0.persisted.lock();
        Ok(persisted.as_ref().map(|state| Snapshot {
            meta: state.to_snapshot_meta(),
            snapshot: None,
        }))
    }
}
