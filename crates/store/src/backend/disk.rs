//! The disk backend: reads and writes of the current generation, through its write buffer.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use tokio::sync::watch;

use super::{
    Backend, Entries, Order, ScrubStep, WriteBatch,
    engine::EngineView,
    generation::Generation,
    write_buffer::{Changes, overlay_changes},
};
use crate::{
    disk_reserve::DiskReserve,
    keys::{Key, get_state_range},
    segments::{Archive, SegmentStore},
};

pub struct DiskBackend {
    directory: PathBuf,
    current: RwLock<Arc<Generation>>,
    next_number: AtomicU64,
    damage: DamageReporter,
    pub(crate) reserve: DiskReserve,
    /// The last snapshot that was received has no segment below this number.
    pub(crate) first_incoming_number: Arc<AtomicU64>,
    /// Shared by all generations, so a snapshot brings only the missing ones.
    segments: Option<Arc<SegmentStore>>,
}

/// Files are read on demand, so damage shows in whichever read first meets it. Writes happen
/// in the background, so their failures are reported here too.
#[derive(Clone, Default)]
pub(crate) struct DamageReporter(watch::Sender<Option<String>>);

impl DamageReporter {
    pub(super) fn check_write(&self, result: io::Result<()>) -> io::Result<()> {
        result.inspect_err(|error| {
            // During a shutdown, nothing receives the report.
            tracing::error!(%error, "cannot write the store");
            self.0
                .send_replace(Some(format!("cannot write the store: {error}")));
        })
    }

    pub(crate) fn check_read<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.0.send_replace(Some(error.to_string()));
            }
        })
    }
}

/// A point-in-time view of a key range of a [`DiskBackend`].
#[derive(Clone)]
pub(crate) struct DiskView {
    range: Range<Key>,
    buffered_changes: Changes,
    engine_view: EngineView,
    generation: Arc<Generation>,
    damage: DamageReporter,
}

impl DiskBackend {
    pub(crate) fn open(directory: &Path, archive: Option<Archive>) -> io::Result<Self> {
        let mut backend = Self::open_without_segments(directory)?;
        let segments =
            SegmentStore::open(directory, archive, backend.damage.clone(), &backend.reserve)?;
        backend.segments = Some(Arc::new(segments));
        Ok(backend)
    }

    /// For a state that is only loaded, to verify it.
    pub(crate) fn open_without_segments(directory: &Path) -> io::Result<Self> {
        let (damage, reserve) = (DamageReporter::default(), DiskReserve::new(directory));
        let generation = Generation::open_current(directory, &damage, &reserve)?;
        Ok(Self {
            directory: directory.to_owned(),
            next_number: AtomicU64::new(generation.number + 1),
            current: RwLock::new(Arc::new(generation)),
            damage,
            reserve,
            first_incoming_number: Arc::default(),
            segments: None,
        })
    }

    pub(crate) fn compact_index(&self) -> io::Result<()> {
        let generation = self.get_generation();
        generation.write_buffer.flush()?;
        generation.engine.compact_index(&self.reserve)
    }

    pub(crate) fn create_view(&self) -> DiskView {
        self.create_range_view(get_state_range())
    }

    pub(crate) fn watch_damage(&self) -> watch::Receiver<Option<String>> {
        self.damage.0.subscribe()
    }

    /// Returns an empty generation, whose files are removed if it is dropped before its installation.
    pub(crate) fn create_generation(&self) -> io::Result<Generation> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        Generation::open(&self.directory, number, &self.damage, &self.reserve)
    }

    pub(crate) fn install_generation(&self, generation: Generation) -> io::Result<()> {
        let previous = self.get_generation();
        generation.make_current(&self.directory)?;
        previous.mark_replaced();
        *self.current.write().expect("lock is not poisoned") = Arc::new(generation);
        Ok(())
    }

    /// Exact on the writer's thread. Elsewhere, it may include parts of writes that run concurrently.
    fn create_range_view(&self, range: Range<Key>) -> DiskView {
        let generation = self.get_generation();
        // In this order, a change that leaves the buffer in between is in both parts.
        let buffered_changes = generation.write_buffer.copy_changes(&range);
        let engine_view = generation.engine.create_view();
        DiskView {
            range,
            buffered_changes,
            engine_view,
            generation,
            damage: self.damage.clone(),
        }
    }

    pub(super) fn get_generation(&self) -> Arc<Generation> {
        self.current.read().expect("lock is not poisoned").clone()
    }
}

impl Backend for DiskBackend {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let generation = self.get_generation();
        match generation.write_buffer.get(key) {
            Some(value) => Ok(value),
            None => self.damage.check_read(generation.engine.get(key)),
        }
    }

    fn may_contain_id(&self, key: &[u8]) -> bool {
        let generation = self.get_generation();
        generation.write_buffer.get(key).is_some()
            || generation.engine.read_id_filter().may_contain(key)
    }

    fn scan(&self, range: Range<Key>, order: Order) -> Entries {
        self.create_range_view(range).into_entries(order)
    }

    fn scan_flushed(&self, range: Range<Key>) -> Entries {
        let generation = self.get_generation();
        let view = DiskView {
            range,
            buffered_changes: Changes::new(),
            engine_view: generation.engine.create_view(),
            generation,
            damage: self.damage.clone(),
        };
        view.into_entries(Order::Ascending)
    }

    fn write(&self, writes: WriteBatch) -> io::Result<()> {
        self.get_generation().write_buffer.write(writes)
    }

    fn persist(&self) -> io::Result<()> {
        self.create_view().persist()
    }

    fn verify_values(&self, sequence: u64) -> io::Result<Option<ScrubStep>> {
        self.get_generation().engine.verify_values(sequence)
    }

    fn get_segments(&self) -> Option<&Arc<SegmentStore>> {
        self.segments.as_ref()
    }
}

impl DiskView {
    /// Reports the damage if `result` shows any.
    pub(crate) fn check_read<T>(&self, result: io::Result<T>) -> io::Result<T> {
        self.damage.check_read(result)
    }

    pub(crate) fn persist(&self) -> io::Result<()> {
        self.generation.write_buffer.flush()?;
        self.generation.engine.persist()
    }

    pub(crate) fn into_entries(self, order: Order) -> Entries {
        let range = self.range.clone();
        let entries = self.engine_view.scan(self.range, order).map(move |entry| {
            // A snapshot may replace the generation during the scan. This keeps its files.
            let _generation = &self.generation;
            self.damage.check_read(entry)
        });
        overlay_changes(self.buffered_changes, &range, entries, order)
    }
}
