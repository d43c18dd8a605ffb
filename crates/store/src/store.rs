//! Applies batches of commands atomically, and connects the store to the replicated log.

use std::{io, path::Path, sync::Arc};

use bytes::Bytes;
use frostproof_replication::{AppliedPosition, StateMachine, ValueStore};

use crate::{
    Archive, COMMAND_VERSION, Command, DiskBackend, IncomingSnapshot, MemoryBackend, Response,
    Scrubber, Snapshot, StoreReader,
    accepted_loss::LOSS_COMMAND_VERSION,
    apply::Applier,
    backend::{Backend, Generation},
    checkpoint::{Checkpoint, read_checkpoint},
    completeness::verify_sample,
    keys::Table,
    packed_commands::{pack_responses, unpack_command},
    segment_writer::SegmentWriter,
    segments::{parts::Part, tables::complete_term_index},
    transaction::Transaction,
    working_set::WorkingSet,
};

/// What a load does about a segment that the term index lacks, and that has no intact file.
#[derive(PartialEq)]
enum LostSegments {
    Fail,
    /// The store answers and applies nothing until a peer has supplied the index file.
    Await,
}

/// The single writer of the applied state.
pub struct Store<B = DiskBackend> {
    // Declared first, so that its threads end before the backend closes.
    segment_writer: SegmentWriter,
    pub(crate) backend: Arc<B>,
    reader: StoreReader,
    pub(crate) position: Option<AppliedPosition>,
    /// Written with the next batch.
    unwritten_history: Option<Vec<u8>>,
}

impl Store<DiskBackend> {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::open_with_archive(directory, None)
    }

    /// Without `archive`, all segments stay in `directory`.
    pub fn open_with_archive(directory: &Path, archive: Option<Archive>) -> io::Result<Self> {
        Self::load(DiskBackend::open(directory, archive)?)
    }

    /// Returns the only directory of the store in `directory` whose number of files grows with the history.
    pub fn get_segment_directory(directory: &Path) -> std::path::PathBuf {
        directory.join(crate::segments::directory::DIRECTORY_NAME)
    }

    /// Returns whether `directory` has a store that is not empty. Changes nothing.
    pub fn has_data(directory: &Path) -> io::Result<bool> {
        Ok(directory.try_exists()? && Generation::find_data(directory)?.is_some())
    }

    /// Returns a future that ends when a read finds damage or a write fails. The process should
    /// then exit.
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
    /// Returns the store of a new cluster.
    pub fn create_in_memory() -> Self {
        Self::create_in_memory_at_version(COMMAND_VERSION)
    }

    pub fn create_in_memory_at_version(command_version: u32) -> Self {
        let store = Self::load(MemoryBackend::default()).expect("an empty backend loads");
        store.reader.lock().command_version = command_version;
        store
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
        self.wait_for_repair()?;
        let (totals, first_pending_sequence, running_time) = {
            let working_set = self.reader.lock();
            (
                working_set.totals,
                working_set.get_first_pending_sequence(),
                working_set.running_time.clone(),
            )
        };
        let mut transaction = Transaction::new(&*self.backend);
        transaction.reserve(commands.len(), borsh::object_length(&commands)?);
        let incarnation = position.get_incarnation();
        self.segment_writer.incarnation = incarnation.unwrap_or_default();
        (self.backend.get_segments()).inspect(|segments| segments.set_incarnation(incarnation));
        let mut applier = Applier {
            transaction,
            segment_writer: &mut self.segment_writer,
            reader: &self.reader,
            totals,
            command_version: self.reader.get_command_version(),
            running_time,
            events: Vec::new(),
        };
        let uploads = crate::enrollments::index_uploads(&commands);
        let responses: Vec<_> = commands
            .into_iter()
            .map(|command| applier.apply(command))
            .collect::<io::Result<_>>()?;
        let new_edition_head = applier.read_new_edition_head()?;
        let Applier {
            mut transaction,
            totals,
            command_version,
            running_time,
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
            command_version,
        };
        transaction.put(
            Table::Checkpoint.build_sequence_key(position.index),
            &checkpoint,
        );
        if let Some(history) = self.unwritten_history.take() {
            transaction.put(Table::History.get_prefix(), &history);
        }
        let has_feed_event = transaction.is_changed(&Table::EventCount.get_prefix());
        transaction.commit()?;
        self.position = Some(position);
        // Whoever reads the raised version may write what an earlier release would misread, and only
        // the stored version makes that release refuse the data directory.
        if command_version > self.reader.get_command_version() {
            self.backend.persist()?;
        }

        // After the commit: a request that has left the working set must be readable from the backend.
        let mut working_set = self.reader.lock();
        working_set.enrollments.record_uploads(uploads, &responses);
        working_set.totals = totals;
        working_set.running_time = running_time;
        working_set.command_version = command_version;
        if new_edition_head.is_some() {
            working_set.edition_head.send_replace(new_edition_head);
        }
        events
            .into_iter()
            .for_each(|event| working_set.handle_event(event));
        let finished = std::mem::take(&mut working_set.finished);
        // Under the lock, so that a new request is visible exactly when the working set has it.
        self.segment_writer.publish_state(&self.reader, &totals);
        drop(working_set);
        if has_feed_event {
            self.reader.feed_changes.send_replace(());
        }
        for (request, outcome) in finished {
            for waiter in request.waiters {
                waiter.complete(outcome.clone());
            }
        }
        self.segment_writer
            .free_requests(&self.reader, responses.len());
        Ok(responses)
    }

    pub(crate) fn load(backend: B) -> io::Result<Self> {
        let backend = Arc::new(backend);
        let reader = StoreReader::new(backend.clone());
        let mut store = Self {
            segment_writer: SegmentWriter::default(),
            backend,
            reader,
            position: None,
            unwritten_history: None,
        };
        store.reload(LostSegments::Await)?;
        Ok(store)
    }

    /// Which ids are stored, and where a segment ends, depends on each recent request and each index file.
    fn wait_for_repair(&mut self) -> io::Result<()> {
        while self.reader.check_recent_loaded().is_err() {
            self.reader.wait_for_damaged_keys()?;
            self.reload(LostSegments::Fail)?;
        }
        Ok(())
    }

    fn reload(&mut self, lost_segments: LostSegments) -> io::Result<()> {
        let (index, checkpoint) = read_checkpoint(&*self.backend)?.unzip();
        let Checkpoint {
            metadata,
            totals,
            first_pending_sequence,
            command_version,
        } = checkpoint.unwrap_or_default();
        self.position = index.map(|index| AppliedPosition { index, metadata });
        let incarnation = (self.position.as_ref()).and_then(AppliedPosition::get_incarnation);
        (self.backend.get_segments()).inspect(|segments| segments.set_incarnation(incarnation));
        let mut damaged_keys = SegmentWriter::list_damaged_keys(&*self.backend, &totals)?;
        for (number, error) in complete_term_index(&*self.backend, totals.pruned_count)? {
            if lost_segments == LostSegments::Fail {
                return Err(error);
            }
            tracing::error!(%error, "cannot index a segment");
            damaged_keys.push(Part::Index.build_key(number));
        }
        let (mut segment_writer, mut recent) = match damaged_keys.is_empty() {
            true => SegmentWriter::load(&*self.backend, &totals)?,
            false => Default::default(),
        };
        let mut working_set =
            WorkingSet::load(&*self.backend, totals, first_pending_sequence, &recent)?;
        working_set.command_version = command_version;
        if damaged_keys.is_empty() {
            verify_sample(&*self.backend, &working_set)?;
        } else {
            tracing::error!(
                value_count = damaged_keys.len(),
                "stored requests are damaged; asking the peers for them"
            );
            recent.segment_state = Transaction::new(&*self.backend).read_segment_state()?;
            recent.damaged_keys = Some(damaged_keys.into_iter().collect());
        }
        segment_writer.incarnation = incarnation.unwrap_or_default();
        recent.visible_sequences = totals.pruned_count..totals.accepted_count;
        *self.reader.lock_recent() = recent;
        working_set.publisher_change_count = self.reader.get_publisher_change_count() + 1;
        *self.reader.lock() = working_set;
        self.reader.feed_changes.send_replace(());
        self.segment_writer = segment_writer;
        self.backend
            .get_segments()
            .inspect(|segments| segments.mark_changed());
        Ok(())
    }
}

impl StateMachine for Store<DiskBackend> {
    type Snapshot = Snapshot;
    type Sink = IncomingSnapshot;

    fn get_applied_position(&self) -> io::Result<Option<AppliedPosition>> {
        Ok(self.position.clone())
    }

    fn apply(&mut self, commands: &[Bytes], position: AppliedPosition) -> io::Result<Vec<Bytes>> {
        let mut unpacked = Vec::with_capacity(commands.len());
        let counts = (commands.iter())
            .map(|command| unpack_command(command, &mut unpacked))
            .collect::<io::Result<Vec<_>>>()?;
        let responses = self.apply_commands(unpacked, position)?;
        let mut rest = &responses[..];
        let take_responses = |count| {
            pack_responses(
                rest.split_off(..count)
                    .expect("each command has a response"),
            )
        };
        Ok(counts.into_iter().map(take_responses).collect())
    }

    fn get_min_feature_version(&self) -> u32 {
        self.reader.get_command_version()
    }

    fn can_store_history(&self) -> bool {
        self.reader.get_command_version() >= 4
    }

    fn get_history(&self) -> io::Result<Option<Vec<u8>>> {
        Transaction::new(&*self.backend).read(&Table::History.get_prefix())
    }

    fn set_history(&mut self, history: Vec<u8>) {
        self.unwritten_history = Some(history);
    }

    /// A lost tick only delays retention and deadlines. So an idle cluster sends no checkpoint.
    fn needs_witness(command: &[u8]) -> bool {
        const MAX_TICK_BYTES: usize = 32;
        command.len() > MAX_TICK_BYTES
            || !matches!(borsh::from_slice(command), Ok(Command::Tick { .. }))
    }

    /// The replicas share no clock at that entry.
    fn create_loss_command() -> Option<Bytes> {
        Some(Command::AcceptLoss { unix_ms: None }.encode())
    }

    fn can_accept_loss(&self) -> bool {
        self.reader.get_command_version() >= LOSS_COMMAND_VERSION
    }

    fn create_value_store(&self) -> Option<Arc<dyn ValueStore>> {
        Some(Arc::new(Scrubber::new(self)))
    }

    fn create_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(Snapshot {
            view: self.backend.create_view(),
            command_version: self.reader.get_command_version(),
        })
    }

    fn create_snapshot_sink(&mut self) -> io::Result<IncomingSnapshot> {
        IncomingSnapshot::new(&self.backend)
    }

    fn install_snapshot(&mut self, sink: IncomingSnapshot) -> io::Result<()> {
        self.backend.install_generation(sink.generation)?;
        self.reload(LostSegments::Fail)
    }
}
