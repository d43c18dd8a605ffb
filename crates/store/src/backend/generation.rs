//! A generation is one directory with a complete state. A snapshot is installed into a new one, which
//! becomes current when the `CURRENT` file is replaced. A store of an earlier format is converted
//! that way too.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use super::{
    create_corruption_error, disk::DamageReporter, engine::Engine, index_files, version_1,
    write_buffer::WriteBuffer,
};
use crate::{disk_reserve::DiskReserve, keys::Key};

const CURRENT_FILE_NAME: &str = "CURRENT";
const JOURNAL_TAIL_FILE_NAME: &str = "journal.tail";
/// In a generation that has never been current. A wrong `CURRENT` must not replace the state with it.
const INCOMPLETE_FILE_NAME: &str = "incomplete";
const FORMAT_TAG: &str = "frostproof-store-v2";
const VERSION_1_FORMAT_TAG: &str = "frostproof-store-v1";
const GENERATION_PREFIX: &str = "generation-";

pub(crate) struct Generation {
    pub(super) number: u64,
    pub(super) write_buffer: WriteBuffer,
    pub(super) engine: Arc<Engine>,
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

impl Generation {
    /// Fills an empty generation with `entries`, which are in ascending key order.
    pub(crate) fn ingest(
        &self,
        entries: impl Iterator<Item = io::Result<(Key, Vec<u8>)>>,
    ) -> io::Result<()> {
        self.engine.ingest(entries)
    }

    /// Returns the path of a generation to which anything was written, without opening it.
    pub(crate) fn find_data(directory: &Path) -> io::Result<Option<PathBuf>> {
        for path in list_other_generations(directory, None)? {
            // In format version 1, the generation is the database.
            if Engine::has_data(&path)? || index_files::has_entries(&path)? {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    /// Opens the generation that `CURRENT` names, or creates the first, and removes all others.
    pub(super) fn open_current(
        directory: &Path,
        damage: &DamageReporter,
        reserve: &DiskReserve,
    ) -> io::Result<Self> {
        (fs::DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
        let current = read_current(directory)?;
        let tail_path = directory.join(JOURNAL_TAIL_FILE_NAME);
        let generation = match find_current_generation(directory, current)? {
            Some((
                Current {
                    number,
                    is_version_1: true,
                },
                source,
            )) => {
                index_files::prepare_database(&source, &tail_path)?;
                remove_other_generations(directory, Some(number))?;
                tracing::info!("converting the store to format version 2");
                let generation = Self::open(directory, number + 1, damage, reserve)?;
                version_1::copy_entries(&source, &generation.engine)?;
                generation
            }
            Some((Current { number, .. }, path)) => {
                Engine::prepare_files(&path, &tail_path)?;
                Self::open(directory, number, damage, reserve)?
            }
            None => {
                remove_other_generations(directory, None)?;
                // `CURRENT` must not name a generation whose creation a crash has interrupted.
                Self::open(
                    directory,
                    current.map_or(0, |current| current.number + 1),
                    damage,
                    reserve,
                )?
            }
        };
        generation.make_current(directory)?;
        remove_other_generations(directory, Some(generation.number))?;
        Ok(generation)
    }

    pub(super) fn open(
        directory: &Path,
        number: u64,
        damage: &DamageReporter,
        reserve: &DiskReserve,
    ) -> io::Result<Self> {
        let path = directory.join(get_generation_name(number));
        if !fs::exists(&path)? {
            fs::create_dir(&path)?;
            File::create(path.join(INCOMPLETE_FILE_NAME))?;
        }
        let engine = Arc::new(Engine::open(&path)?);
        // A directory that failed to open is left for the operator to inspect.
        let is_current = read_current(directory)?.is_some_and(|current| current.number == number);
        let directory = GenerationDirectory {
            path,
            is_current: AtomicBool::new(is_current),
        };
        let write_buffer = WriteBuffer::start({
            let (engine, damage, reserve) = (engine.clone(), damage.clone(), reserve.clone());
            move |writes| {
                damage.check_write(engine.commit(writes))?;
                // A store that is refused at start-up stays unchanged.
                if writes.is_empty() && !reserve.is_managed() {
                    return Ok(());
                }
                damage.check_write(engine.reclaim_space(&reserve))
            }
        })?;
        Ok(Self {
            number,
            write_buffer,
            engine,
            directory,
        })
    }

    pub(super) fn make_current(&self, directory: &Path) -> io::Result<()> {
        if !self.directory.is_current.load(Ordering::Acquire) {
            self.engine.persist()?;
        }
        let marker_path = self.directory.path.join(INCOMPLETE_FILE_NAME);
        if fs::exists(&marker_path)? {
            fs::remove_file(marker_path)?;
            File::open(&self.directory.path)?.sync_all()?;
        }
        // The generation's directory entry must be durable before `CURRENT` can name it.
        File::open(directory)?.sync_all()?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{FORMAT_TAG} {}", self.number)?;
        file.as_file().sync_all()?;
        file.persist(directory.join(CURRENT_FILE_NAME))?;
        self.directory.is_current.store(true, Ordering::Release);
        File::open(directory)?.sync_all()
    }

    /// The files are then removed when the last reader drops the generation.
    pub(super) fn mark_replaced(&self) {
        self.directory.is_current.store(false, Ordering::Release);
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

fn list_other_generations(
    directory: &Path,
    current_number: Option<u64>,
) -> io::Result<Vec<PathBuf>> {
    let current_name = current_number.map(get_generation_name);
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(GENERATION_PREFIX) && Some(&name) != current_name.as_ref() {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

fn remove_other_generations(directory: &Path, current_number: Option<u64>) -> io::Result<()> {
    (list_other_generations(directory, current_number)?.iter()).try_for_each(fs::remove_dir_all)
}

/// Returns `None` for a new store. No crash leaves data in another generation while the current one
/// is missing. `CURRENT` is then lost or damaged, and that generation may be the only copy.
fn find_current_generation(
    directory: &Path,
    current: Option<Current>,
) -> io::Result<Option<(Current, PathBuf)>> {
    let cause = match current {
        Some(current) => {
            let name = get_generation_name(current.number);
            let path = directory.join(&name);
            if fs::exists(path.join(INCOMPLETE_FILE_NAME))? {
                return Err(create_corruption_error(format_args!(
                    "{CURRENT_FILE_NAME} names the incomplete {name}"
                )));
            }
            if fs::exists(&path)? {
                return Ok(Some((current, path)));
            }
            format!("{CURRENT_FILE_NAME} names the missing {name}")
        }
        None => format!("{CURRENT_FILE_NAME} is missing"),
    };
    match Generation::find_data(directory)? {
        Some(path) => Err(create_corruption_error(format_args!(
            "{cause}, but {} holds data",
            path.display()
        ))),
        None => Ok(None),
    }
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
