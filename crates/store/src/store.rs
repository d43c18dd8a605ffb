//! Applies batches of commands atomically, and connects the store to the replicated log.

use std::{io, path::Path, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_replication::{AppliedPosition, StateMachine};

use crate::{
    Command, DiskBackend, IncomingSnapshot, MemoryBackend, Response, Snapshot, StoreReader, Totals,
    apply::Applier,
    backend::{Backend, Order, create_corruption_error},
    keys::{Table, encode_value, parse_sequence},
    transaction::Transaction,
    working_set::WorkingSet,
};

/// More log entries than the unflushed journals of the storage engine can hold.
const GAP_SEARCH_ENTRY_COUNT: u64 = 1 << 20;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    metadata: Vec<u8>,
    totals: Totals,
    /// No request with a lower sequence is pending.
    first_pending_sequence: u64,
}

/// The single writer of the applied state.
pub struct Store<B = DiskBackend> {
    pub(crate) backend: Arc<B>,
    reader: StoreReader,
    pub(crate) position: Option<AppliedPosition>,
}

impl Store<DiskBackend> {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::load(DiskBackend::open(directory)?)
    }

    /// Returns a future that ends when any read finds damaged data. The process should then exit.
    pub fn wait_for_damage(&self) -> impl Future<Output = io::Error> + use<> {
        let mut damage = self.backend.watch_damage();
        async move {
            let cause = damage
                .wait_for(Option::is_some)
                .await
                .ok()
                .and_then(|cause| cause.clone());
            match cause {
                Some(message) => io::Error::new(io::ErrorKind::InvalidData, message),
                None => std::future::pending().await,
            }
        }
    }
}

impl Store<MemoryBackend> {
    pub fn create_in_memory() -> Self {
        Self::load(MemoryBackend::default()).expect("an empty backend loads")
    }
}

impl<B: Backend> Store<B> {
    pub fn get_reader(&self) -> StoreReader {
        self.reader.clone()
    }

    /// Applies `commands` and records `position` in one atomic write.
    pub fn apply_commands(
        &mut self,
        commands: Vec<Command>,
        position: AppliedPosition,
    ) -> io::Result<Vec<Response>> {
        let (totals, first_pending_sequence) = {
            let working_set = self.reader.lock();
            (working_set.totals, working_set.get_first_pending_sequence())
        };
        let mut transaction = Transaction::new(&*self.backend);
        transaction.reserve(commands.len(), borsh::object_length(&commands)?);
        let mut applier = Applier {
            transaction,
            reader: &self.reader,
            totals,
            events: Vec::new(),
        };
        let responses = commands
            .into_iter()
            .map(|command| applier.apply(command))
            .collect::<io::Result<_>>()?;
        let Applier {
            mut transaction,
            totals,
            events,
            ..
        } = applier;

        if let Some(previous) = &self.position {
            transaction.delete(Table::Checkpoint.build_sequence_key(previous.index));
        }
        let checkpoint = Checkpoint {
            metadata: position.metadata.clone(),
            totals,
            first_pending_sequence,
        };
        transaction.put(
            Table::Checkpoint.build_sequence_key(position.index),
            &checkpoint,
        );
        transaction.commit()?;
        self.position = Some(position);

        // After the commit: a request that has left the working set must be readable from the backend.
        let mut working_set = self.reader.lock();
        working_set.totals = totals;
        events
            .into_iter()
            .for_each(|event| working_set.handle_event(event));
        Ok(responses)
    }

    fn load(backend: B) -> io::Result<Self> {
        let backend = Arc::new(backend);
        let reader = StoreReader::new(backend.clone());
        let mut store = Self {
            backend,
            reader,
            position: None,
        };
        store.reload()?;
        Ok(store)
    }

    fn reload(&mut self) -> io::Result<()> {
        let (index, checkpoint) = read_checkpoint(&*self.backend)?.unzip();
        let Checkpoint {
            metadata,
            totals,
            first_pending_sequence,
        } = checkpoint.unwrap_or_default();
        self.position = index.map(|index| AppliedPosition { index, metadata });
        let working_set = WorkingSet::load(&*self.backend, totals, first_pending_sequence)?;
        *self.reader.lock() = working_set;
        Ok(())
    }
}

/// The storage engine silently drops the rest of a damaged journal and then replays the next one.
/// Each batch deletes the checkpoint of the batch before it, so such a gap leaves two checkpoints.
fn read_checkpoint(backend: &dyn Backend) -> io::Result<Option<(u64, Checkpoint)>> {
    let build_key = |index| Table::Checkpoint.build_sequence_key(index);
    let Some((key, value)) = backend
        .scan(build_key(0)..build_key(u64::MAX), Order::Descending)
        .next()
        .transpose()?
    else {
        return Ok(None);
    };
    let index = parse_sequence(&key);
    let earlier_range = build_key(index.saturating_sub(GAP_SEARCH_ENTRY_COUNT))..key;
    if let Some((earlier_key, _)) = backend
        .scan(earlier_range, Order::Ascending)
        .next()
        .transpose()?
    {
        return Err(create_corruption_error(format_args!(
            "writes between log indexes {} and {index} are missing",
            parse_sequence(&earlier_key)
        )));
    }
    Ok(Some((index, borsh::from_slice(&value)?)))
}

impl StateMachine for Store<DiskBackend> {
    type Snapshot = Snapshot;
    type Sink = IncomingSnapshot;

    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>> {
        Ok(self.position.clone())
    }

    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>> {
        let commands = commands
            .iter()
            .map(|command| borsh::from_slice(command))
            .collect::<io::Result<_>>()?;
        Ok(self
            .apply_commands(commands, position)?
            .iter()
            .map(encode_value)
            .collect())
    }

    fn create_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(Snapshot(self.backend.create_view()))
    }

    fn create_snapshot_sink(&mut self) -> io::Result<IncomingSnapshot> {
        self.backend.create_generation().map(IncomingSnapshot)
    }

    fn install_snapshot(&mut self, sink: IncomingSnapshot) -> io::Result<()> {
        self.backend.install_generation(sink.0)?;
        self.reload()
    }
}
