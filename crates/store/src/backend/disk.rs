//! The fjall backend. A snapshot is installed into a new generation directory, which becomes
//! current when the `CURRENT` file is replaced.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable,
    compaction::Leveled, config::PartitioningPolicy,
};
use tokio::sync::watch;

use super::{Backend, Entries, WriteBatch, create_corruption_error, write_buffer::WriteBuffer};
use crate::keys::Key;

const CURRENT_FILE_NAME: &str = "CURRENT";
const FORMAT_TAG: &str = "frostproof-store-v1";
const GENERATION_PREFIX: &str = "generation-";
const BLOCK_CACHE_BYTES: u64 = 256 << 20;
/// Each replica draws its own size, so that the replicas do not flush at the same moment.
const MEMTABLE_BYTES: Range<u64> = 12 << 20..20 << 20;
/// With `MEMTABLE_BYTES`, about 128 MiB are merged into the next level at a time.
const LEVEL_0_TABLE_COUNT: u8 = 8;
const TABLE_BYTES: u64 = 32 << 20;

pub struct DiskBackend {
    directory: PathBuf,
    current: RwLock<Arc<Generation>>,
    damage: DamageReporter,
}

/// Tables are read on demand, so damage shows in whichever read first meets it.
#[derive(Clone, Default)]
struct DamageReporter(watch::Sender<Option<String>>);

impl DamageReporter {
    /// An error of the operating system, such as too many open files, may be transient.
    fn convert_read_error(&self, error: fjall::Error) -> io::Error {
        if let fjall::Error::Io(cause) | fjall::Error::Storage(fjall::LsmError::Io(cause)) = &error
            && cause.raw_os_error().is_some()
        {
            return io::Error::other(error);
        }
        self.0.send_replace(Some(error.to_string()));
        create_corruption_error(error)
    }
}

struct Generation {
    number: u64,
    write_buffer: WriteBuffer,
    keyspace: Keyspace,
    database: Database,
    // Declared last, so that the database closes before its files are removed.
    directory: GenerationDirectory,
}

struct GenerationDirectory {
    path: PathBuf,
    is_current: AtomicBool,
}

/// A point-in-time view of a [`DiskBackend`].
pub(crate) struct DiskView {
    snapshot: fjall::Snapshot,
    generation: Arc<Generation>,
    damage: DamageReporter,
}

impl DiskBackend {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let number = read_current_number(directory)?;
        let current_name = number.map(get_generation_name);
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(GENERATION_PREFIX) && Some(&name) != current_name.as_ref() {
                fs::remove_dir_all(entry.path())?;
            }
        }
        let generation = Generation::open(directory, number.unwrap_or(0))?;
        generation.make_current(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            current: RwLock::new(Arc::new(generation)),
            damage: DamageReporter::default(),
        })
    }

    pub(crate) fn create_view(&self) -> io::Result<DiskView> {
        let generation = self.get_generation();
        generation.write_buffer.flush()?;
        Ok(DiskView {
            snapshot: generation.database.snapshot(),
            generation,
            damage: self.damage.clone(),
        })
    }

    pub(crate) fn watch_damage(&self) -> watch::Receiver<Option<String>> {
        self.damage.0.subscribe()
    }

    /// Replaces all content with `entries`, which are in ascending key order.
    pub(crate) fn replace(
        &self,
        entries: impl Iterator<Item = io::Result<(Key, Vec<u8>)>>,
    ) -> io::Result<()> {
        let previous = self.get_generation();
        let generation = Generation::open(&self.directory, previous.number + 1)?;
        let mut ingestion = generation
            .keyspace
            .start_ingestion()
            .map_err(io::Error::other)?;
        for entry in entries {
            let (key, value) = entry?;
            ingestion.write(key, value).map_err(io::Error::other)?;
        }
        ingestion.finish().map_err(io::Error::other)?;
        generation.make_current(&self.directory)?;
        previous
            .directory
            .is_current
            .store(false, Ordering::Release);
        *self.current.write().expect("lock is not poisoned") = Arc::new(generation);
        Ok(())
    }

    fn get_generation(&self) -> Arc<Generation> {
        self.current.read().expect("lock is not poisoned").clone()
    }
}

impl Backend for DiskBackend {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let generation = self.get_generation();
        if let Some(value) = generation.write_buffer.get(key) {
            return Ok(value);
        }
        let value = generation
            .keyspace
            .get(key)
            .map_err(|error| self.damage.convert_read_error(error))?;
        Ok(value.map(Bytes::from_owner))
    }

    fn scan(&self, range: Range<Key>) -> Entries {
        let generation = self.get_generation();
        if let Err(error) = generation.write_buffer.flush() {
            return Box::new(std::iter::once(Err(error)));
        }
        let damage = self.damage.clone();
        Box::new(generation.keyspace.range(range).map(move |guard| {
            let (key, value) = guard
                .into_inner()
                .map_err(|error| damage.convert_read_error(error))?;
            Ok((key.to_vec(), Bytes::from_owner(value)))
        }))
    }

    fn write(&self, writes: WriteBatch) -> io::Result<()> {
        self.get_generation().write_buffer.write(writes)
    }
}

impl DiskView {
    pub(crate) fn persist(&self) -> io::Result<()> {
        self.generation.persist()
    }

    pub(crate) fn visit_entries(
        &self,
        mut visit: impl FnMut(&[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        self.snapshot
            .iter(&self.generation.keyspace)
            .try_for_each(|guard| {
                let (key, value) = guard
                    .into_inner()
                    .map_err(|error| self.damage.convert_read_error(error))?;
                visit(&key, &value)
            })
    }
}

impl Generation {
    fn open(directory: &Path, number: u64) -> io::Result<Self> {
        let path = directory.join(get_generation_name(number));
        let database = Database::builder(&path)
            .cache_size(BLOCK_CACHE_BYTES)
            .journal_compression(CompressionType::None)
            // The replicated log holds every write until `persist`, so a write needs no system call.
            .manual_journal_persist(true)
            .open()
            .map_err(io::Error::other)?;
        let keyspace = database
            .keyspace("state", || {
                let compaction = Leveled::default()
                    .with_l0_threshold(LEVEL_0_TABLE_COUNT)
                    .with_table_target_size(TABLE_BYTES);
                // Below level 0, the filter of a table of request ids can exceed a shard of the block
                // cache. Unpartitioned, it would be read again for each look-up.
                let partitioning = PartitioningPolicy::new([false, true]);
                KeyspaceCreateOptions::default()
                    .filter_block_partitioning_policy(partitioning.clone())
                    .index_block_partitioning_policy(partitioning)
                    .max_memtable_size(rand::random_range(MEMTABLE_BYTES))
                    .compaction_strategy(Arc::new(compaction))
            })
            .map_err(io::Error::other)?;
        // A directory that failed to open is left for the operator to inspect.
        let directory = GenerationDirectory {
            path,
            is_current: AtomicBool::new(read_current_number(directory)? == Some(number)),
        };
        let write_buffer = WriteBuffer::start({
            let (database, keyspace) = (database.clone(), keyspace.clone());
            move |writes, is_periodic| commit_writes(&database, &keyspace, writes, is_periodic)
        })?;
        Ok(Self {
            number,
            write_buffer,
            keyspace,
            database,
            directory,
        })
    }

    fn persist(&self) -> io::Result<()> {
        self.database
            .persist(PersistMode::SyncAll)
            .map_err(io::Error::other)
    }

    fn make_current(&self, directory: &Path) -> io::Result<()> {
        self.persist()?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{FORMAT_TAG} {}", self.number)?;
        file.as_file().sync_all()?;
        file.persist(directory.join(CURRENT_FILE_NAME))?;
        self.directory.is_current.store(true, Ordering::Release);
        File::open(directory)?.sync_all()
    }
}

impl Drop for GenerationDirectory {
    fn drop(&mut self) {
        if !self.is_current.load(Ordering::Acquire) {
            // The next start removes whatever remains.
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

fn commit_writes(
    database: &Database,
    keyspace: &Keyspace,
    writes: &WriteBatch,
    is_periodic: bool,
) -> io::Result<()> {
    // Frequent small syncs keep one large sync from delaying the log, which shares the disk.
    let mut batch = database
        .batch()
        .durability(is_periodic.then_some(PersistMode::SyncData));
    for (key, value) in writes {
        match value {
            Some(value) => batch.insert(keyspace, &**key, &**value),
            None => batch.remove(keyspace, &**key),
        }
    }
    batch.commit().map_err(io::Error::other)
}

fn get_generation_name(number: u64) -> String {
    format!("{GENERATION_PREFIX}{number}")
}

fn read_current_number(directory: &Path) -> io::Result<Option<u64>> {
    let path = directory.join(CURRENT_FILE_NAME);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let text = String::from_utf8_lossy(&bytes);
    let number = text
        .strip_prefix(FORMAT_TAG)
        .and_then(|rest| rest.strip_prefix(' ')?.trim().parse().ok());
    number.map(Some).ok_or_else(|| {
        create_corruption_error(format_args!(
            "{} holds {text:?}, expected \"{FORMAT_TAG} NUMBER\"",
            path.display()
        ))
    })
}
