//! An edition in a directory, as a snapshot of an earlier one and the changes since. A node's data
//! directory and the output of `manifest build --incremental` both hold one.
//!
//! A snapshot is immutable and named by its digest. Replacing [`CHANGES_FILE_NAME`] is the commit.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufReader, Read, Write},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{
    Canonical, EditionChange, GroupEntry, Hash, Manifest, ManifestDocument, ManifestError, Record,
};

use crate::{
    MAX_MANIFEST_BYTES, Result,
    error::{ResultExt, ensure},
    files::{Access, read_file, replace_file, replace_file_with},
    sector_file::{decode_with_checksum, encode_with_checksum},
};

pub const CHANGES_FILE_NAME: &str = "edition.changes";
const SNAPSHOT_EXTENSION: &str = "snapshot";
/// Each edition writes all changes again, so they are kept this many times smaller than the snapshot.
const COMPACTION_RATIO: u64 = 64;
/// A smaller write costs only its fsync.
const MIN_COMPACTION_BYTES: u64 = 64 << 10;
const CHUNK_BYTES: usize = 256 << 10;

/// An encoded [`EditionChange`], and the digests of the editions before and after it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChainedChange {
    pub base_digest: Hash,
    pub digest: Hash,
    pub bytes: Bytes,
}

impl ChainedChange {
    /// The caller compares the result's digest with the expected one.
    pub fn apply_all(
        changes: &[Self],
        base: ManifestDocument,
    ) -> Result<ManifestDocument, ManifestError> {
        (changes.iter()).try_fold(base, |document, change| {
            EditionChange::decode(&change.bytes)?.apply(Some(document))
        })
    }
}

/// The content of [`CHANGES_FILE_NAME`], which ends with the SHA-256 of this encoding.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EditionCopy {
    pub serial: u64,
    pub digest: Hash,
    /// False if a JSON file holds the edition too, so that this copy is only a cache.
    pub is_only_copy: bool,
    snapshot_digest: Hash,
    snapshot_bytes: u64,
    pub changes: Vec<ChainedChange>,
}

impl Canonical for EditionCopy {
    const DOMAIN_TAG: &'static str = "frostproof/v1/edition-copy";
}

impl EditionCopy {
    /// Returns `None` if `directory` has no copy. Does not read the snapshot.
    pub fn read(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(CHANGES_FILE_NAME);
        if !path.try_exists().with_path(&path)? {
            return Ok(None);
        }
        let bytes = read_file(&path, Access::Public, MAX_MANIFEST_BYTES)?;
        decode_with_checksum(&bytes, &path).map(Some)
    }

    /// Checks the digest, but does not validate the entries.
    pub fn load_manifest(&self, directory: &Path) -> Result<Manifest> {
        self.load_prefix(directory, self.changes.len())
    }

    /// Returns the edition before the last change, if there is a change, and the last edition.
    pub fn load_last_two_manifests(
        &self,
        directory: &Path,
    ) -> Result<(Option<Manifest>, Manifest)> {
        let Some(count) = self.changes.len().checked_sub(1) else {
            return Ok((None, self.load_manifest(directory)?));
        };
        let previous = self.load_prefix(directory, count)?;
        let manifest =
            ChainedChange::apply_all(&self.changes[count..], previous.get_document().clone())
                .and_then(|document| Manifest::with_base(document, Some(&previous)));
        let manifest = check_digest(manifest, self.digest, &directory.join(CHANGES_FILE_NAME))?;
        Ok((Some(previous), manifest))
    }

    /// Returns the last entry of each group that has changed since the snapshot.
    pub fn list_changed_groups(&self) -> Result<Vec<Record<GroupEntry>>> {
        let mut groups = BTreeMap::new();
        for change in &self.changes {
            let change = EditionChange::decode(&change.bytes).with_subject(CHANGES_FILE_NAME)?;
            groups.extend(
                change
                    .into_groups()
                    .into_iter()
                    .map(|entry| (entry.id.clone(), entry)),
            );
        }
        Ok(groups.into_values().collect())
    }

    fn load_prefix(&self, directory: &Path, change_count: usize) -> Result<Manifest> {
        let path = get_snapshot_path(directory, self.snapshot_digest);
        let file = fs::File::open(&path)
            .with_path(&path)?
            .take(MAX_MANIFEST_BYTES);
        let snapshot = EditionChange::read_from(BufReader::with_capacity(CHUNK_BYTES, file));
        let changes = &self.changes[..change_count];
        let manifest = (snapshot.and_then(|snapshot| snapshot.apply(None)))
            .and_then(|document| ChainedChange::apply_all(changes, document))
            .and_then(Manifest::new);
        let expected = (changes.last()).map_or(self.snapshot_digest, |change| change.digest);
        check_digest(manifest, expected, &path)
    }

    /// Writes `manifest` into `directory`, as a change of `base` if there is one. `stored` is a copy
    /// and its directory, whose snapshot is reused if that copy holds `base`.
    pub fn write(
        directory: &Path,
        stored: Option<(Self, &Path)>,
        base: Option<&Manifest>,
        manifest: &Manifest,
        is_only_copy: bool,
    ) -> Result<()> {
        let base = base.unwrap_or(manifest);
        let reused = stored.filter(|(copy, source)| {
            copy.digest == base.get_digest()
                && !copy.needs_compaction()
                && copy.link_snapshot(source, directory)
        });
        let mut copy = match reused {
            Some((copy, _)) => copy,
            None => Self::write_snapshot(directory, base)?,
        };
        if copy.digest != manifest.get_digest() {
            let change = EditionChange::between(Some(base.get_document()), manifest.get_document());
            copy.changes.push(ChainedChange {
                base_digest: copy.digest,
                digest: manifest.get_digest(),
                bytes: change.encode(),
            });
        }
        (copy.serial, copy.digest) = (manifest.get_document().serial, manifest.get_digest());
        copy.is_only_copy = is_only_copy;
        let bytes = encode_with_checksum(&copy);
        replace_file(&directory.join(CHANGES_FILE_NAME), Access::Public, &bytes)?;
        copy.remove_other_snapshots(directory);
        Ok(())
    }

    fn needs_compaction(&self) -> bool {
        let size_bytes = self.changes.iter().map(|change| change.bytes.len() as u64);
        size_bytes.sum::<u64>() > MIN_COMPACTION_BYTES.max(self.snapshot_bytes / COMPACTION_RATIO)
    }

    /// Returns whether `target` has the snapshot. It has not if `source` is on another file system.
    fn link_snapshot(&self, source: &Path, target: &Path) -> bool {
        let [source_path, target_path] =
            [source, target].map(|directory| get_snapshot_path(directory, self.snapshot_digest));
        match source == target {
            true => target_path.exists(),
            false => fs::create_dir_all(target)
                .and_then(|()| fs::hard_link(source_path, target_path))
                .is_ok(),
        }
    }

    fn write_snapshot(directory: &Path, manifest: &Manifest) -> Result<Self> {
        let (document, digest) = (manifest.get_document(), manifest.get_digest());
        let (path, mut snapshot_bytes) = (get_snapshot_path(directory, digest), 0);
        replace_file_with(&path, Access::Public, |mut file| {
            let mut chunks = EditionChange::between(None, document).into_chunks(CHUNK_BYTES);
            chunks.try_for_each(|chunk| {
                snapshot_bytes += chunk.len() as u64;
                file.write_all(&chunk)
            })
        })
        .with_path(&path)?;
        Ok(Self {
            serial: document.serial,
            digest,
            is_only_copy: false,
            snapshot_digest: digest,
            snapshot_bytes,
            changes: Vec::new(),
        })
    }

    /// One that remains only takes space, and the next edition tries again.
    fn remove_other_snapshots(&self, directory: &Path) {
        let own_path = get_snapshot_path(directory, self.snapshot_digest);
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            let path = entry.path();
            let digest = (path.file_stem()).and_then(|stem| stem.to_str()?.parse().ok());
            if path != own_path
                && digest.is_some_and(|digest| path == get_snapshot_path(directory, digest))
            {
                let _ = fs::remove_file(path);
            }
        }
    }
}

fn get_snapshot_path(directory: &Path, digest: Hash) -> PathBuf {
    directory.join(format!("{digest}.{SNAPSHOT_EXTENSION}"))
}

fn check_digest(
    manifest: Result<Manifest, ManifestError>,
    expected: Hash,
    path: &Path,
) -> Result<Manifest> {
    let manifest = manifest.with_subject(format_args!("{} is damaged", path.display()))?;
    ensure!(
        manifest.get_digest() == expected,
        format_args!("{} is damaged", path.display()),
        "the edition has the digest {}, expected {expected}",
        manifest.get_digest()
    );
    Ok(manifest)
}
