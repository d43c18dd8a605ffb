//! The disk backend. A snapshot is installed into a new generation directory, which becomes
//! current when the `CURRENT` file is replaced. A store of an earlier format is converted that way too.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use tokio::sync::watch;

use super::{
    Backend, Entries, Order, WriteBatch, create_corruption_error,
    engine::{Engine, EngineView},
    version_1,
    write_buffer::{SortedChanges, WriteBuffer, overlay_changes},
};
use crate::keys::{Key, get_state_range};

const CURRENT_FILE_NAME: &str = "CURRENT";
const FORMAT_TAG: &str = "frostproof-store-v2";
const VERSION_1_FORMAT_TAG: &str = "frostproof-store-v1";
const GENERATION_PREFIX: &str = "generation-";

pub struct DiskBackend {
    directory: PathBuf,
    current: RwLock<Arc<Generation>>,
    next_number: AtomicU64,
    damage: DamageReporter,
}

/// Files are read on demand, so damage shows in whichever read first meets it.
#[derive(Clone, Default)]
struct DamageReporter(watch::Sender<Option<String>>);

impl DamageReporter {
    fn check_read<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                self.0.send_replace(Some(error.to_string()));
            }
        })
    }
}

pub(crate) struct Generation {
    number: u64,
    write_buffer: WriteBuffer,
    engine: Arc<Engine>,
    // Declared last, so that the engine closes before its files are removed.
    directory: GenerationDirectory,
}

struct GenerationDirectory {
    path: PathBuf,
    is_current: AtomicBool,
}

/// The content of the `CURRENT` file.
#[derive(Clone, Copy)]
struct Current {
    number: u64,
    is_version_1: bool,
}

/// A point-in-time view of a key range of a [`DiskBackend`].
#[derive(Clone)]
pub(crate) struct DiskView {
    range: Range<Key>,
    buffered_changes: SortedChanges,
    engine_view: EngineView,
    generation: Arc<Generation>,
    damage: DamageReporter,
}

impl DiskBackend {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let current = read_current(directory)?;
        remove_other_generations(directory, current.map(|current| current.number))?;
        let generation = match current {
            Some(Current {
                number,
                is_version_1: true,
            }) => {
                tracing::info!("converting the store to format version 2");
                let generation = Generation::open(directory, number + 1)?;
                let source = directory.join(get_generation_name(number));
                version_1::copy_entries(&source, &generation.engine)?;
                generation
            }
            _ => Generation::open(directory, current.map_or(0, |current| current.number))?,
        };
        generation.make_current(directory)?;
        remove_other_generations(directory, Some(generation.number))?;
        Ok(Self {
            directory: directory.to_owned(),
            next_number: AtomicU64::new(generation.number + 1),
            current: RwLock::new(Arc::new(generation)),
            damage: DamageReporter::default(),
        })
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
        Generation::open(&self.directory, number)
    }

    pub(crate) fn install_generation(&self, generation: Generation) -> io::Result<()> {
        let previous = self.get_generation();
        generation.make_current(&self.directory)?;
        previous
            .directory
            .is_current
            .store(false, Ordering::Release);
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

    fn get_generation(&self) -> Arc<Generation> {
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

    fn scan(&self, range: Range<Key>, order: Order) -> Entries {
        self.create_range_view(range).into_entries(order)
    }

    fn write(&self, writes: WriteBatch) -> io::Result<()> {
        self.get_generation().write_buffer.write(writes)
    }
}

impl DiskView {
    pub(crate) fn persist(&self) -> io::Result<()> {
        self.generation.write_buffer.flush()?;
        self.generation.engine.persist()
    }

    pub(crate) fn into_entries(self, order: Order) -> Entries {
        let entries = self.engine_view.scan(self.range, order).map(move |entry| {
            // A snapshot may replace the generation during the scan. This keeps its files.
            let _generation = &self.generation;
            self.damage.check_read(entry)
        });
        overlay_changes(self.buffered_changes, entries, order)
    }
}

impl Generation {
    /// Fills an empty generation with `entries`, which are in ascending key order.
    pub(crate) fn ingest(
        &self,
        entries: impl Iterator<Item = io::Result<(Key, Vec<u8>)>>,
    ) -> io::Result<()> {
        self.engine.ingest(entries)
    }

    fn open(directory: &Path, number: u64) -> io::Result<Self> {
        let path = directory.join(get_generation_name(number));
        let engine = Arc::new(Engine::open(&path)?);
        // A directory that failed to open is left for the operator to inspect.
        let is_current = read_current(directory)?.is_some_and(|current| current.number == number);
        let directory = GenerationDirectory {
            path,
            is_current: AtomicBool::new(is_current),
        };
        let write_buffer = WriteBuffer::start({
            let engine = engine.clone();
            move |writes| engine.commit(writes)
        })?;
        Ok(Self {
            number,
            write_buffer,
            engine,
            directory,
        })
    }

    fn make_current(&self, directory: &Path) -> io::Result<()> {
        self.engine.persist()?;
        // The generation's directory entry must be durable before `CURRENT` can name it.
        File::open(directory)?.sync_all()?;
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

fn get_generation_name(number: u64) -> String {
    format!("{GENERATION_PREFIX}{number}")
}

fn remove_other_generations(directory: &Path, current_number: Option<u64>) -> io::Result<()> {
    let current_name = current_number.map(get_generation_name);
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(GENERATION_PREFIX) && Some(&name) != current_name.as_ref() {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

fn read_current(directory: &Path) -> io::Result<Option<Current>> {
    let path = directory.join(CURRENT_FILE_NAME);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let text = String::from_utf8_lossy(&bytes);
    let current = (text.split_once(' '))
        .filter(|(tag, _)| [FORMAT_TAG, VERSION_1_FORMAT_TAG].contains(tag))
        .and_then(|(tag, number)| {
            Some(Current {
                number: number.trim().parse().ok()?,
                is_version_1: tag == VERSION_1_FORMAT_TAG,
            })
        });
    current.map(Some).ok_or_else(|| {
        create_corruption_error(format_args!(
            "{} holds {text:?}, expected \"{FORMAT_TAG} NUMBER\"",
            path.display()
        ))
    })
}
