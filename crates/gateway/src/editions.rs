//! Decides which editions of the manifest a gateway proposes, and which committed ones it runs.

use std::{collections::HashMap, io, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_distribution::GatewayFiles;
use frostproof_protocol::{
    EditionHeader, GatewayEntry, Manifest, PublicKey, Signature, Signed,
    wire::{decode_message, encode_message},
};
use frostproof_provision::{
    ChainedChange, IncrementalPublication, check_enrollments_remain,
    publication::{DigestScheme, RegistryKeys, Signatures},
    validate_manifest_update,
};
use frostproof_store::{BlobKey, EDITION_CHUNK_BYTES, EditionCommands, StoreReader, StoredEdition};

use crate::edition_chain::{ChainExtension, read_committed_manifest};

/// A manifest, with the registry's signatures unless it was installed by hand.
#[derive(Clone)]
pub struct Edition {
    pub manifest: Arc<Manifest>,
    pub signatures: EditionSignatures,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EditionSignatures {
    /// With [`DigestScheme::Json`].
    pub json: Option<Signatures>,
    /// With [`DigestScheme::Records`], which makes the edition incremental.
    pub records: Option<Signatures>,
    /// Of [`Manifest::build_edition_header`]. Release 0.3.0 makes none.
    pub header: Option<Signature>,
}

impl EditionSignatures {
    /// Malformed ones count as none.
    fn read(stored: &StoredEdition<'_>) -> io::Result<Self> {
        let bytes = stored.read_blob(BlobKey::Signatures)?.unwrap_or_default();
        Ok(decode_message(&bytes).unwrap_or_default())
    }

    fn get_parts(&self) -> Option<&Signatures> {
        self.records.as_ref().or(self.json.as_ref())
    }

    fn includes(&self, other: &Self) -> bool {
        (other.json.is_none() || other.json == self.json)
            && (other.records.is_none() || other.records == self.records)
            && (other.header.is_none() || other.header == self.header)
    }
}

impl From<Arc<Manifest>> for Edition {
    fn from(manifest: Arc<Manifest>) -> Self {
        Self {
            manifest,
            signatures: EditionSignatures::default(),
        }
    }
}

impl Edition {
    /// Returns the committed edition if the registry has signed it, or if it equals one of
    /// `local_manifests`, which this gateway's files hold. The commit alone proves nothing, since the
    /// proposer's key may be stolen. The result has only signatures that verify.
    pub fn from_committed(
        reader: &StoreReader,
        local_manifests: &[&Arc<Manifest>],
        registry_keys: frostproof_provision::Result<RegistryKeys>,
    ) -> Result<Self> {
        let edition = reader.read_edition(|stored| {
            let stored = stored.context("the store has lost it")?;
            anyhow::Ok(Self {
                manifest: read_committed_manifest(stored, local_manifests)?,
                signatures: EditionSignatures::read(stored)?,
            })
        })?;
        let is_local = (local_manifests.iter()).any(|local| Arc::ptr_eq(local, &edition.manifest));
        // Either other signature covers all content, and the nodes that use the JSON hash it themselves.
        let EditionSignatures {
            records, header, ..
        } = &edition.signatures;
        let hashes_json = records.is_none() && header.is_none();
        let verification = match edition.signatures.get_parts() {
            Some(_) => (registry_keys.map_err(Into::into))
                .and_then(|keys| edition.verify_signatures(&keys, hashes_json)),
            None => Err(anyhow!("the registry has not signed it")),
        };
        match verification {
            Ok(()) => Ok(edition),
            Err(_) if is_local => Ok(edition.manifest.into()),
            Err(error) => {
                bail!("{error:#}, and this gateway's manifest file holds another edition")
            }
        }
    }

    /// Returns the result of `publication`, unverified, or `None` unless it descends from one of `bases`.
    pub fn from_publication(
        publication: &IncrementalPublication,
        header_signature: Option<Signature>,
        bases: &[&Arc<Manifest>],
    ) -> Result<Option<Self>> {
        let found = (bases.iter()).find_map(|base| Some((*base, publication.find_changes(base)?)));
        let Some((base, changes)) = found else {
            return Ok(None);
        };
        let manifest = match changes {
            [] => Arc::clone(base),
            _ => {
                let document = ChainedChange::apply_all(changes, base.get_document().clone())?;
                Arc::new(Manifest::with_base(document, Some(base))?)
            }
        };
        let signatures = EditionSignatures {
            json: publication.json_signatures.clone(),
            records: Some(publication.record_signatures.clone()),
            header: header_signature,
        };
        Ok(Some(Self {
            manifest,
            signatures,
        }))
    }

    /// Verifies the signatures that are present.
    pub fn verify(&self, registry_keys: &RegistryKeys) -> Result<()> {
        self.verify_signatures(registry_keys, true)
    }

    fn verify_signatures(&self, registry_keys: &RegistryKeys, hashes_json: bool) -> Result<()> {
        match &self.signatures.json {
            Some(json) if hashes_json => {
                json.verify(DigestScheme::Json, &self.manifest, registry_keys, None)?
            }
            Some(json) => json.verify_headers(self.manifest.get_document(), registry_keys, None)?,
            None => {}
        }
        if let Some(records) = &self.signatures.records {
            records.verify(DigestScheme::Records, &self.manifest, registry_keys, None)?;
        }
        if let Some(header) = self.build_signed_header() {
            registry_keys.verify_edition_header(&header)?;
        }
        Ok(())
    }

    pub fn build_signed_header(&self) -> Option<Signed<EditionHeader>> {
        Some(Signed {
            signature: self.signatures.header?,
            body: self.manifest.build_edition_header(),
        })
    }

    /// Returns `None` if `reader` has this edition with its signatures. If it has `running`, the
    /// commands hold only the change from that.
    pub fn create_commands(
        &self,
        reader: &StoreReader,
        running: Option<&Arc<Manifest>>,
    ) -> io::Result<Option<EditionCommands>> {
        // A gateway that runs an edition does not notice if a stolen key has damaged the stored
        // changes before it. So the two kinds of edition that follow a theft replace them all.
        let base = running.filter(|running| {
            self.signatures.get_parts().is_some()
                && running
                    .iter_stolen_keys()
                    .eq(self.manifest.iter_stolen_keys())
        });
        let signatures = encode_message(&self.signatures);
        let chunks = Vec::from_iter(
            signatures
                .chunks(EDITION_CHUNK_BYTES)
                .map(Bytes::copy_from_slice),
        );
        reader.read_edition(|stored| {
            let mut blobs = vec![(BlobKey::Signatures, chunks.clone())];
            let mut deletes_others = false;
            match stored.filter(|stored| {
                stored.head.digest == self.manifest.get_digest()
                    && read_committed_manifest(stored, running.as_slice()).is_ok()
            }) {
                Some(stored) if EditionSignatures::read(stored)?.includes(&self.signatures) => {
                    return Ok(None);
                }
                Some(_) => {}
                None => {
                    let extension =
                        ChainExtension::new(stored, base.map(|base| &**base), &self.manifest)?;
                    blobs.extend(extension.blobs);
                    deletes_others = extension.is_restart;
                }
            }
            EditionCommands::new(stored, &self.manifest, blobs, deletes_others).map(Some)
        })
    }
}

pub(crate) fn is_listed(manifest: &Manifest, key: PublicKey) -> bool {
    (manifest.get_document().gateways.iter()).any(|entry| entry.key == key)
}

/// Succeeds if `next` may be committed after `current`, or is the same edition.
pub fn check_successor(current: &Manifest, next: &Manifest) -> Result<()> {
    let [current_serial, next_serial] =
        [current, next].map(|edition| edition.get_document().serial);
    validate_manifest_update(current, next)
        .and_then(|()| check_enrollments_remain(current, next))
        .with_context(|| format!("serial {next_serial} cannot follow serial {current_serial}"))?;
    // Signers and coordinators fetch editions only from the gateways that they know. The revocation
    // of a stolen key takes precedence.
    let is_kept_or_stolen = |entry: &GatewayEntry| {
        is_listed(next, entry.key) || next.iter_stolen_keys().any(|key| key == entry.key)
    };
    ensure!(
        current
            .get_document()
            .gateways
            .iter()
            .any(is_kept_or_stolen),
        "serial {next_serial} keeps no gateway key of serial {current_serial}: add the new gateways in one edition, and remove the old ones in the next"
    );
    Ok(())
}

/// Whether the gateways of `manifest` are exactly the voters.
pub(crate) fn has_exact_voters(manifest: &Manifest, voter_keys: &[PublicKey]) -> bool {
    manifest.get_document().gateways.len() == voter_keys.len()
        && (voter_keys.iter()).all(|key| is_listed(manifest, *key))
}

/// The files of this gateway, and of each node with a link to it. `None` means no report yet.
///
/// A gateway that cannot verify the committed edition stops serving, so a proposer checks them first.
pub(crate) struct FileReports(pub HashMap<PublicKey, Option<GatewayFiles>>);

impl FileReports {
    /// Whether the unsigned `manifest` is in the files of a majority of the voters that stay, and of
    /// all those that are connected.
    pub fn is_installed(&self, manifest: &Manifest, voter_keys: &[PublicKey]) -> bool {
        let kept_keys = voter_keys.iter().filter(|key| is_listed(manifest, **key));
        let connected_keys =
            Vec::from_iter(kept_keys.clone().filter(|key| self.0.contains_key(key)));
        2 * connected_keys.len() > kept_keys.count()
            && (connected_keys.iter()).all(|key| self.has_edition(key, manifest))
    }

    /// Forgets each of `offline_keys` whose files lack `manifest`. The link of a hung gateway stays
    /// open long after the leader has stopped hearing it.
    pub fn without_offline_gateways(
        mut self,
        manifest: &Manifest,
        offline_keys: impl Iterator<Item = PublicKey>,
    ) -> Self {
        for key in offline_keys {
            if !self.has_edition(&key, manifest) {
                self.0.remove(&key);
            }
        }
        self
    }

    /// Whether the log can take over `manifest` from the files: it lists exactly the voters, and each runs it.
    pub fn is_unanimous(&self, manifest: &Manifest, voter_keys: &[PublicKey]) -> bool {
        has_exact_voters(manifest, voter_keys)
            && (voter_keys.iter()).all(|key| self.has_edition(key, manifest))
    }

    /// Fails if half or more of the edition's gateways report that they do not pin the key that has signed it.
    pub fn check_pinned_keys(&self, edition: &Edition) -> Result<()> {
        let (document, Some(signatures)) = (
            edition.manifest.get_document(),
            edition.signatures.get_parts(),
        ) else {
            return Ok(());
        };
        let is_signer = |key: &PublicKey| signatures.document.is_signed_by(document, key);
        let lacks_key = |entry: &&GatewayEntry| matches!(self.0.get(&entry.key), Some(Some(files)) if !files.registry_keys.iter().any(is_signer));
        let names = Vec::from_iter(
            document
                .gateways
                .iter()
                .filter(lacks_key)
                .map(|entry| &*entry.name),
        );
        ensure!(
            2 * names.len() < document.gateways.len(),
            "no majority of gateways has the key that signed serial {} in its registry.pub: add it on {}",
            document.serial,
            names.join(", ")
        );
        Ok(())
    }

    fn has_edition(&self, key: &PublicKey, manifest: &Manifest) -> bool {
        matches!(self.0.get(key), Some(Some(files)) if files.digest == manifest.get_digest())
    }
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::{Fixture, derive_node_key};
    use frostproof_protocol::{FormerGateway, ManifestDocument, RequesterEntry, get_public_key};
    use frostproof_replication::AppliedPosition;
    use frostproof_store::{Command, Store};

    use super::*;

    fn derive_key(index: u8) -> PublicKey {
        get_public_key(&derive_node_key(&format!("gateway-{index}")))
    }

    fn build_manifest(serial: u64, indexes: &[u8], stolen_indexes: &[u8]) -> Arc<Manifest> {
        let gateways = indexes.iter().map(|index| GatewayEntry {
            name: format!("gateway-{index}").parse().unwrap(),
            key: derive_key(*index),
            address: format!("gateway-{index}:7000"),
            replication_address: format!("gateway-{index}:7001"),
        });
        let requesters = stolen_indexes.iter().map(|index| RequesterEntry {
            name: format!("gateway-{index}").parse().unwrap(),
            key: derive_key(*index),
            retired: true,
            former_gateway: Some(FormerGateway::Stolen),
        });
        let document = ManifestDocument {
            serial,
            gateways: gateways.collect(),
            requesters: requesters.map(Into::into).collect(),
            ..Fixture::new(1, 3, 2, 3)
                .manifest
                .get_document()
                .copy_header()
        };
        Arc::new(Manifest::new(document).unwrap())
    }

    fn sign_edition(manifest: &Arc<Manifest>, key_name: &str) -> Edition {
        let key = derive_node_key(key_name);
        Edition {
            manifest: manifest.clone(),
            signatures: EditionSignatures {
                json: Some(Signatures::sign(manifest, &key)),
                records: Some(Signatures::sign_with_scheme(
                    DigestScheme::Records,
                    manifest,
                    &key,
                )),
                header: Some(Signed::sign(manifest.build_edition_header(), &key).signature),
            },
        }
    }

    #[derive(Default)]
    struct Log(Vec<Command>);

    impl Log {
        fn replay(&self) -> StoreReader {
            let mut store = Store::create_in_memory();
            let position = AppliedPosition {
                index: 1,
                metadata: Vec::new(),
            };
            store.apply_commands(self.0.clone(), position).unwrap();
            store.get_reader()
        }

        /// Returns the size of the commands.
        fn append_edition(&mut self, edition: &Edition, running: Option<&Arc<Manifest>>) -> usize {
            let commands = edition.create_commands(&self.replay(), running).unwrap();
            let commands = Vec::from_iter(commands.unwrap().into_sequence());
            self.0.extend(commands.clone());
            commands.iter().map(|command| command.encode().len()).sum()
        }
    }

    fn commit_edition(edition: &Edition) -> Log {
        let mut log = Log::default();
        log.append_edition(edition, None);
        log
    }

    fn load_edition(log: &Log, local_manifests: &[&Arc<Manifest>]) -> Result<Edition> {
        let registry_key = get_public_key(&derive_node_key("registry"));
        let registry_keys = RegistryKeys::new("registry.pub".into(), vec![registry_key]);
        Edition::from_committed(&log.replay(), local_manifests, Ok(registry_keys))
    }

    #[test]
    fn committed_edition_needs_the_pinned_key_or_an_equal_file() {
        let [manifest, other] = [&[0][..], &[0, 1]].map(|indexes| build_manifest(2, indexes, &[]));
        let signed = sign_edition(&manifest, "registry");
        let loaded = load_edition(&commit_edition(&signed), &[&other]).unwrap();
        assert_eq!(loaded.build_signed_header(), signed.build_signed_header());
        assert_eq!(loaded.signatures, signed.signatures);

        let forged = sign_edition(&manifest, "intruder").signatures;
        let valid = || signed.signatures.clone();
        // They have this header, and other content.
        let foreign = sign_edition(&build_manifest(2, &[0], &[1]), "registry").signatures;
        for signatures in [
            forged.clone(),
            EditionSignatures {
                header: forged.header,
                ..valid()
            },
            EditionSignatures {
                json: forged.json,
                ..valid()
            },
            EditionSignatures {
                records: forged.records,
                ..valid()
            },
            EditionSignatures {
                json: foreign.json,
                ..Default::default()
            },
            EditionSignatures {
                records: foreign.records,
                ..Default::default()
            },
            EditionSignatures::default(),
        ] {
            let log = commit_edition(&Edition {
                signatures,
                ..signed.clone()
            });
            assert!(load_edition(&log, &[&other]).is_err());
            let loaded = load_edition(&log, &[&manifest]).unwrap();
            assert_eq!(loaded.signatures, EditionSignatures::default());
        }

        for (label, local_manifests) in [
            ((2, other.get_digest()), &[][..]),
            ((3, manifest.get_digest()), &[&manifest]),
        ] {
            let mut mislabeled = commit_edition(&signed);
            let Some(Command::CommitEdition { serial, digest, .. }) = mislabeled.0.last_mut()
            else {
                panic!("the commit is last");
            };
            (*serial, *digest) = label;
            assert!(load_edition(&mislabeled, local_manifests).is_err());
        }
    }

    #[test]
    fn only_new_signatures_commit_the_same_edition_again() {
        let manifest = build_manifest(2, &[0], &[]);
        let signed = sign_edition(&manifest, "registry");
        let reader = commit_edition(&signed).replay();
        for (edition, expected) in [
            (sign_edition(&manifest, "successor"), true),
            (signed, false),
            (manifest.into(), false),
        ] {
            assert_eq!(
                edition.create_commands(&reader, None).unwrap().is_some(),
                expected
            );
        }
    }

    #[test]
    fn log_carries_each_change_and_any_gateway_loads_the_result() {
        let mut document = build_manifest(1, &[0], &Vec::from_iter(1..=200))
            .get_document()
            .clone();
        let mut manifests = vec![Arc::new(Manifest::new(document.clone()).unwrap())];
        let mut log = Log::default();
        let whole_bytes = log.append_edition(&sign_edition(&manifests[0], "registry"), None);
        let mut restart_count = 0;
        for serial in 2..=30 {
            document.serial = serial;
            for entry in &mut document.requesters[50..60] {
                entry.name = format!("{}x", entry.name).parse().unwrap();
            }
            let manifest = Arc::new(Manifest::new(document.clone()).unwrap());
            let size_bytes =
                log.append_edition(&sign_edition(&manifest, "registry"), manifests.last());
            restart_count += usize::from(size_bytes > whole_bytes / 4);
            for local_manifests in [&[][..], &[&manifests[0]], &[manifests.last().unwrap()]] {
                let loaded = load_edition(&log, local_manifests).unwrap().manifest;
                assert_eq!(*loaded.get_document(), document);
            }
            manifests.push(manifest);
        }
        assert_eq!(restart_count, 2);
        let first_key = BlobKey::Change(manifests[0].get_digest());
        let first_change =
            (log.replay()).read_edition(|stored| stored.unwrap().read_blob(first_key));
        assert_eq!(first_change.unwrap(), None);
    }

    #[test]
    fn edition_keeps_a_gateway_unless_it_lists_one_as_stolen() {
        let current = build_manifest(1, &[0, 1], &[]);
        check_successor(&current, &build_manifest(2, &[1, 2], &[])).unwrap();
        check_successor(&current, &build_manifest(2, &[2], &[0])).unwrap();
        let error = check_successor(&current, &build_manifest(2, &[2], &[])).unwrap_err();
        assert!(error.to_string().contains("keeps no gateway"), "{error}");
    }

    #[test]
    fn file_is_proposed_by_a_majority_and_the_first_edition_by_all_voters() {
        let [manifest, other] = [2, 1].map(|serial| build_manifest(serial, &[0, 1, 2], &[]));
        let [same, different] = [&manifest, &other].map(|manifest| {
            Some(GatewayFiles {
                digest: manifest.get_digest(),
                registry_keys: Vec::new(),
            })
        });
        let decide = |reports: &[&Option<GatewayFiles>], voter_count| {
            let keys = (0..).map(derive_key);
            let reports = FileReports(keys.zip(reports.iter().copied().cloned()).collect());
            let voter_keys = Vec::from_iter((0..voter_count).map(derive_key));
            [FileReports::is_installed, FileReports::is_unanimous]
                .map(|check| check(&reports, &manifest, &voter_keys))
        };
        assert_eq!(decide(&[&same, &same, &same], 3), [true, true]);
        assert_eq!(decide(&[&same, &same], 3), [true, false]);
        assert_eq!(decide(&[&same], 3), [false, false]);
        assert_eq!(decide(&[&same, &same, &different], 3), [false, false]);
        assert_eq!(decide(&[&same, &same, &None], 3), [false, false]);
        assert_eq!(decide(&[&same, &same, &same, &different], 4), [true, false]);
        assert_eq!(decide(&[&same, &same, &same], 2), [true, false]);
    }

    #[test]
    fn offline_gateway_with_an_open_link_blocks_no_installed_edition() {
        let [manifest, other] = [2, 1].map(|serial| build_manifest(serial, &[0, 1, 2], &[]));
        let voter_keys = [0, 1, 2].map(derive_key);
        let is_installed = |editions: [&Arc<Manifest>; 3], offline_indexes: &[u8]| {
            let files = editions.map(|edition| {
                Some(GatewayFiles {
                    digest: edition.get_digest(),
                    registry_keys: Vec::new(),
                })
            });
            FileReports(voter_keys.into_iter().zip(files).collect())
                .without_offline_gateways(
                    &manifest,
                    offline_indexes.iter().copied().map(derive_key),
                )
                .is_installed(&manifest, &voter_keys)
        };
        assert!(is_installed([&manifest, &manifest, &other], &[2]));
        assert!(is_installed([&manifest, &manifest, &other], &[1, 2]));
        assert!(!is_installed([&manifest, &manifest, &other], &[1]));
        assert!(!is_installed([&manifest, &other, &other], &[1, 2]));
    }
}
