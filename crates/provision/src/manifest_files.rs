//! Manifest files, and which of a node's files holds its latest edition.

use std::{
    fmt,
    fs::{self, File},
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use frostproof_protocol::{GatewayEntry, Hash, Manifest, ManifestDocument};
use serde::{
    Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};

use crate::{
    CHANGES_FILE_NAME, EditionCopy, MinimumSerial, Result,
    error::ResultExt,
    files::{Access, HashWriter, read_file, replace_file, write_json},
    validate_manifest,
    validation::validate_changes,
};

/// Room for about 400,000 groups of 15.
pub const MAX_MANIFEST_BYTES: u64 = 2 << 30;
/// A manifest with less content is parsed and checked faster than a cache is written.
const MIN_CACHED_CONTENT_BYTES: u64 = 256 << 10;

pub(crate) const DELIVERED_MANIFEST_FILE_NAME: &str = "delivered-manifest.json";
/// The SHA-256 of the node's `manifest` file, and then the digest of the edition in it.
const INSTALLED_DIGEST_FILE_NAME: &str = "manifest.digest";

pub fn load_manifest(path: impl AsRef<Path>) -> Result<Manifest> {
    let path = path.as_ref();
    let manifest = read_manifest(path)?;
    validate_manifest(&manifest).with_path(path)?;
    Ok(manifest)
}

pub fn save_manifest(path: impl AsRef<Path>, document: &ManifestDocument) -> Result<()> {
    write_json(path.as_ref(), Access::Public, document)
}

/// Checks only size and structure. The caller validates the entries that it relies on.
pub fn read_manifest(path: &Path) -> Result<Manifest> {
    read_manifest_with_base(path, None)
}

pub fn read_manifest_with_base(path: &Path, base: Option<&Manifest>) -> Result<Manifest> {
    let document =
        ManifestDocument::from_json(&read_file(path, Access::Public, MAX_MANIFEST_BYTES)?);
    (document.and_then(|document| Manifest::with_base(document, base))).with_path(path)
}

/// The fields near the start of a manifest file.
pub struct ManifestPreamble {
    pub deployment_id: frostproof_protocol::Name,
    pub serial: u64,
    pub gateways: Vec<GatewayEntry>,
}

impl ManifestPreamble {
    /// Reads no further than these fields, so it does not show that the file is valid.
    pub fn read(path: &Path) -> Result<Self> {
        struct PreambleVisitor<'a>(&'a mut Option<ManifestPreamble>);
        impl<'de> Visitor<'de> for PreambleVisitor<'_> {
            type Value = ();

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a manifest")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
                let (mut deployment_id, mut serial, mut gateways) = (None, None, None);
                while (deployment_id.is_none() || serial.is_none() || gateways.is_none())
                    && let Some(key) = map.next_key::<String>()?
                {
                    match &*key {
                        "deployment_id" => deployment_id = Some(map.next_value()?),
                        "serial" => serial = Some(map.next_value()?),
                        "gateways" => gateways = Some(map.next_value()?),
                        _ => drop(map.next_value::<IgnoredAny>()?),
                    }
                }
                *self.0 = (deployment_id.zip(serial).zip(gateways)).map(
                    |((deployment_id, serial), gateways)| ManifestPreamble {
                        deployment_id,
                        serial,
                        gateways,
                    },
                );
                Ok(())
            }
        }
        let file = File::open(path).with_path(path)?.take(MAX_MANIFEST_BYTES);
        let mut preamble = None;
        // It fails where the visitor stops. The full parse names any other cause, and skips a byte order mark.
        let _ = serde_json::Deserializer::from_reader(BufReader::new(file))
            .deserialize_map(PreambleVisitor(&mut preamble));
        preamble.map(Ok).unwrap_or_else(|| {
            let ManifestDocument {
                deployment_id,
                serial,
                gateways,
                ..
            } = read_manifest(path)?.get_document().copy_header();
            Ok(Self {
                deployment_id,
                serial,
                gateways,
            })
        })
    }
}

pub(crate) fn is_worth_caching(manifest: &Manifest) -> bool {
    manifest.get_content_digest().1 >= MIN_CACHED_CONTENT_BYTES
}

/// Reads the `manifest` file of the node with `data_directory`. It returns `known` without parsing
/// if an earlier call has found that edition in a file with the same hash.
pub fn read_installed_manifest(
    path: &Path,
    data_directory: &Path,
    known: Option<&Arc<Manifest>>,
) -> Result<Arc<Manifest>> {
    if let Some(known) = known.filter(|known| is_installed(path, data_directory, known)) {
        return Ok(known.clone());
    }
    let bytes = read_file(path, Access::Public, MAX_MANIFEST_BYTES)?;
    let (file_hash, document) = (Hash::digest(&bytes), ManifestDocument::from_json(&bytes));
    drop(bytes);
    let manifest =
        document.and_then(|document| Manifest::with_base(document, known.map(|known| &**known)));
    let manifest = manifest.with_path(path)?;
    if is_worth_caching(&manifest) && data_directory.exists() {
        // Without the record, the next call only takes longer.
        let _ = replace_file(
            &data_directory.join(INSTALLED_DIGEST_FILE_NAME),
            Access::Public,
            [file_hash.0, manifest.get_digest().0].as_flattened(),
        );
    }
    Ok(Arc::new(manifest))
}

fn is_installed(path: &Path, data_directory: &Path, manifest: &Manifest) -> bool {
    let hash_file = || {
        let mut writer = HashWriter::default();
        let file = File::open(path)?.take(MAX_MANIFEST_BYTES);
        io::copy(&mut BufReader::with_capacity(1 << 16, file), &mut writer)?;
        io::Result::Ok(writer.finish().0)
    };
    let record = fs::read(data_directory.join(INSTALLED_DIGEST_FILE_NAME)).unwrap_or_default();
    (record.strip_suffix(&manifest.get_digest().0))
        .is_some_and(|expected| hash_file().is_ok_and(|hash| hash.0 == expected))
}

/// The editions in a node's data directory.
pub(crate) struct StoredEditions<'a> {
    directory: &'a Path,
    pub copy: Option<EditionCopy>,
    /// An edition that the node has validated: the running one, or else that of `copy`.
    pub known: Option<Arc<Manifest>>,
    pub minimum_serial: MinimumSerial,
}

pub(crate) struct FoundEdition {
    pub manifest: Arc<Manifest>,
    pub path: PathBuf,
    /// Whether no JSON file holds it.
    pub is_only_in_copy: bool,
}

impl<'a> StoredEditions<'a> {
    /// A damaged copy counts as none, unless it may be the only record of the node's serial.
    pub fn open(directory: &'a Path, running: Option<&Arc<Manifest>>) -> Result<Self> {
        let minimum_serial = MinimumSerial::read(directory);
        let running_serial = running.map(|manifest| manifest.get_document().serial);
        let (mut copy, mut known) = (None, running.cloned());
        match EditionCopy::read(directory) {
            Err(error) if running.is_none() && minimum_serial.0 == 0 => return Err(error),
            Err(_) | Ok(None) => {}
            Ok(Some(stored)) if Some(stored.serial) <= running_serial => copy = Some(stored),
            Ok(Some(stored)) => match stored.load_manifest(directory) {
                Ok(manifest) => (copy, known) = (Some(stored), known.or(Some(manifest.into()))),
                Err(error)
                    if running.is_none()
                        && stored.is_only_copy
                        && stored.serial > minimum_serial.0 =>
                {
                    return Err(error);
                }
                Err(_) => {}
            },
        }
        Ok(Self {
            directory,
            copy,
            known,
            minimum_serial,
        })
    }

    /// Returns the later of the file at `path` and the edition that was last delivered.
    pub fn find_latest(&self, path: &Path) -> Result<FoundEdition> {
        let installed_serial = ManifestPreamble::read(path)?.serial;
        Ok(match self.find_delivered(Some(installed_serial))? {
            Some(delivered) => delivered,
            None => FoundEdition {
                manifest: read_installed_manifest(path, self.directory, self.known.as_ref())?,
                path: path.to_owned(),
                is_only_in_copy: false,
            },
        })
    }

    /// Returns the edition that was last delivered, if it is later than `other_serial`.
    fn find_delivered(&self, other_serial: Option<u64>) -> Result<Option<FoundEdition>> {
        let json_path = self.directory.join(DELIVERED_MANIFEST_FILE_NAME);
        let json_serial = (json_path.try_exists().with_path(&json_path)?)
            .then(|| ManifestPreamble::read(&json_path).map(|preamble| preamble.serial))
            .transpose()?;
        let copy = (self.copy.as_ref())
            .filter(|copy| copy.is_only_copy && Some(copy.serial) > json_serial);
        let serial = copy.map(|copy| copy.serial).or(json_serial);
        if serial <= other_serial {
            return Ok(None);
        }
        // A node loads only one content under each serial.
        let known =
            (self.known.clone()).filter(|known| Some(known.get_document().serial) == serial);
        let manifest = match (known, copy) {
            (Some(known), _) => known,
            (None, Some(copy)) => Arc::new(copy.load_manifest(self.directory)?),
            (None, None) => Arc::new(read_manifest_with_base(&json_path, self.known.as_deref())?),
        };
        Ok(Some(FoundEdition {
            manifest,
            path: copy.map_or(json_path, |_| self.directory.join(CHANGES_FILE_NAME)),
            is_only_in_copy: copy.is_some(),
        }))
    }
}

/// Returns and validates the later of the file at `path` and the edition that was last delivered to
/// the node with `data_directory`. The node may be running.
pub fn read_node_manifest(path: &Path, data_directory: &Path) -> Result<Arc<Manifest>> {
    let find_edition = || {
        let stored = StoredEditions::open(data_directory, None)?;
        let found = stored.find_latest(path)?;
        (stored.minimum_serial.check_edition(&found.manifest)).with_path(&found.path)?;
        Result::<_>::Ok((stored, found))
    };
    // The node may save an edition between the reads of two files.
    let (stored, FoundEdition { manifest, path, .. }) =
        find_edition().or_else(|_| find_edition())?;
    validate_changes(stored.known.as_deref(), &manifest, |_| false).with_path(&path)?;
    Ok(manifest)
}

/// Returns the edition that was last delivered to the node with `data_directory`, unless there is
/// none, or the node has lost it.
pub fn read_delivered_manifest(data_directory: &Path) -> Result<Option<Arc<Manifest>>> {
    let stored = StoredEditions::open(data_directory, None)?;
    let manifest = stored.find_delivered(None)?.map(|edition| edition.manifest);
    Ok(manifest.filter(|manifest| stored.minimum_serial.check_edition(manifest).is_ok()))
}

/// Returns whether [`read_node_manifest`] yields `edition` or a later one.
pub fn is_edition_in_files(path: &Path, data_directory: &Path, edition: &Arc<Manifest>) -> bool {
    (StoredEditions::open(data_directory, Some(edition))
        .and_then(|stored| stored.find_latest(path)))
    .is_ok_and(|saved| saved.manifest.get_document().serial >= edition.get_document().serial)
}
