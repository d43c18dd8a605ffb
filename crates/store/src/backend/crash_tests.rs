//! Recovery from the files that a crash or a damaged journal leaves.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{engine::Engine, *};
use crate::keys::{Table, get_state_range};

type State = BTreeMap<Key, Bytes>;

/// The content of each file, and `None` for each directory, by its relative path.
type Image = BTreeMap<PathBuf, Option<Vec<u8>>>;

/// Returns `None` if an entry was deleted after it was listed.
fn read_image(root: &Path) -> Option<Image> {
    let (mut image, mut directories) = (Image::new(), vec![root.to_owned()]);
    let mut read_entries = || {
        while let Some(directory) = directories.pop() {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                let content = (!path.is_dir()).then(|| fs::read(&path)).transpose()?;
                directories.extend(content.is_none().then(|| path.clone()));
                image.insert(path.strip_prefix(root).unwrap().to_owned(), content);
            }
        }
        io::Result::Ok(())
    };
    match read_entries() {
        Ok(()) => Some(image),
        Err(error) if error.kind() == io::ErrorKind::NotFound && root.exists() => None,
        Err(error) => panic!("cannot read {}: {error}", root.display()),
    }
}

/// Copies `source` as it was at one instant, although the index's threads may be changing it.
///
/// They never restore an earlier name or content. So two consecutive passes that are equal show the
/// files as they were between the passes, which is what a killed process would have left.
pub(super) fn copy_directory(source: &Path, target: &Path) {
    let mut previous = None;
    let image = loop {
        match read_image(source) {
            Some(image) if previous.as_ref() == Some(&image) => break image,
            image => previous = image,
        }
    };
    // A directory precedes its entries.
    for (path, content) in image {
        match content {
            Some(content) => fs::write(target.join(path), content).unwrap(),
            None => fs::create_dir(target.join(path)).unwrap(),
        }
    }
}

fn read_state(engine: &Engine) -> State {
    let entries = (engine.create_view()).scan(get_state_range(), Order::Ascending);
    entries.map(Result::unwrap).collect()
}

/// Returns `state` with `batch` applied.
fn commit_batch(engine: &Engine, mut state: State, batch: WriteBatch) -> State {
    engine.commit(&batch).unwrap();
    for (key, value) in batch {
        match value {
            Some(value) => state.insert(key, value),
            None => state.remove(&key),
        };
    }
    state
}

#[test]
fn crash_during_retention_leaves_a_prefix_that_accepts_writes() {
    const BATCH_SIZE: u64 = 12;
    const RETAINED_BATCH_COUNT: u64 = 2;
    let mut rng = StdRng::seed_from_u64(1);
    let mut create_batch = |batch_index: u64| -> WriteBatch {
        let list_keys = |batch_index: u64| {
            (batch_index * BATCH_SIZE..(batch_index + 1) * BATCH_SIZE)
                .map(|sequence| Table::Statement.build_sequence_key(sequence))
        };
        let insertions = list_keys(batch_index).map(|key| {
            let value = vec![rng.random(); rng.random_range(1 << 19..1 << 20)];
            (key, Some(value.into()))
        });
        let expired_keys = (batch_index.checked_sub(RETAINED_BATCH_COUNT).into_iter())
            .flat_map(list_keys)
            .map(|key| (key, None));
        insertions.chain(expired_keys).collect()
    };
    let directory = tempfile::tempdir().unwrap();
    let engine = Engine::open(directory.path()).unwrap();
    let mut states = vec![State::new()];
    let (mut persisted_index, mut has_lost_a_batch) = (0, false);
    for batch_index in 0..12 {
        let state = states.last().unwrap().clone();
        states.push(commit_batch(&engine, state, create_batch(batch_index)));
        if batch_index == 1 {
            engine.persist().unwrap();
            persisted_index = states.len() - 1;
        }

        // The copy of an open engine lacks the buffered end of the index's journal.
        let copy = tempfile::tempdir().unwrap();
        copy_directory(directory.path(), copy.path());
        let recovered = Engine::open(copy.path()).unwrap();
        let state = read_state(&recovered);
        let index = (states.iter().position(|expected| *expected == state))
            .expect("the recovered state follows a whole batch");
        assert!(index >= persisted_index);
        has_lost_a_batch |= index < states.len() - 1;

        // These values differ from the ones that the crash left in the segments.
        let expected = commit_batch(&recovered, state, create_batch(index as u64));
        drop(recovered);
        assert!(read_state(&Engine::open(copy.path()).unwrap()) == expected);
    }
    assert!(has_lost_a_batch);
    assert!(!directory.path().join("values/0000000000").exists());
}

/// A gap in the index's journals drops the batch that deleted the earlier checkpoint.
#[test]
fn store_with_two_checkpoints_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let keys = [3, 900].map(|index| Table::Checkpoint.build_sequence_key(index));
    let batch = WriteBatch::from_iter(keys.map(|key| (key, Some(Bytes::new()))));
    (DiskBackend::open(directory.path(), None)
        .unwrap()
        .write(batch))
    .unwrap();
    let error = crate::Store::open(directory.path()).err().unwrap();
    let expected = "writes between log indexes 3 and 900 are missing";
    assert!(error.to_string().contains(expected), "{error}");
}
