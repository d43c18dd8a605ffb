//! Decides which editions of the manifest a gateway proposes, and which committed ones it runs.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use frostproof_distribution::GatewayFiles;
use frostproof_protocol::{
    EditionHeader, EditionRecords, GatewayEntry, Manifest, ManifestDocument, PublicKey, RecordKey,
    RecordKind, Signature, Signed,
    wire::{decode_message, encode_message},
};
use frostproof_provision::{
    publication::{PartSignature, RegistryKeys, Signatures},
    validate_manifest_update,
};
use frostproof_store::{EditionCommands, StoredEdition};

/// A manifest, with the registry's signatures unless it was installed by hand.
#[derive(Clone)]
pub struct Edition {
    pub manifest: Arc<Manifest>,
    pub signatures: Option<Signatures>,
    /// Of [`Manifest::build_edition_header`]. Release 0.3.0 makes none.
    pub header_signature: Option<Signature>,
}

impl From<Arc<Manifest>> for Edition {
    fn from(manifest: Arc<Manifest>) -> Self {
        Self {
            manifest,
            signatures: None,
            header_signature: None,
        }
    }
}

impl Edition {
    /// Returns the committed edition if the registry has signed it, or if it equals one of
    /// `local_manifests`, which this gateway's files hold. The commit alone proves nothing, since the
    /// proposer's key may be stolen. The result has only signatures that verify.
    pub fn from_committed(
        stored: &StoredEdition,
        local_manifests: &[&Arc<Manifest>],
        registry_keys: frostproof_provision::Result<RegistryKeys>,
    ) -> Result<Self> {
        let StoredEdition { head, records } = stored;
        let local = (local_manifests.iter()).find(|manifest| manifest.get_digest() == head.digest);
        let manifest = match local {
            Some(manifest) => Arc::clone(manifest),
            None => Arc::new(Manifest::new(ManifestDocument::from_records(records)?)?),
        };
        ensure!(
            (manifest.get_document().serial, manifest.get_digest()) == (head.serial, head.digest),
            "its records do not have the committed serial and digest"
        );
        let mut edition = Self::from(manifest);
        edition.read_signatures(records);
        let verification = match edition.signatures {
            Some(_) => (registry_keys.map_err(Into::into)).and_then(|keys| edition.verify(&keys)),
            None => Err(anyhow!("the registry has not signed it")),
        };
        match (verification, local) {
            (Ok(()), _) => Ok(edition),
            (Err(_), Some(_)) => Ok(edition.manifest.into()),
            (Err(error), None) => {
                bail!("{error:#}, and this gateway's manifest file holds another edition")
            }
        }
    }

    /// Verifies the signatures that are present.
    pub fn verify(&self, registry_keys: &RegistryKeys) -> Result<()> {
        if let Some(signatures) = &self.signatures {
            signatures.verify(self.manifest.get_document(), registry_keys, None)?;
        }
        if let Some(header) = self.build_signed_header() {
            registry_keys.verify_edition_header(&header)?;
        }
        Ok(())
    }

    pub fn build_signed_header(&self) -> Option<Signed<EditionHeader>> {
        Some(Signed {
            signature: self.header_signature?,
            body: self.manifest.build_edition_header(),
        })
    }

    /// Returns `None` if `current` is this edition, and has its signatures.
    pub fn create_commands(&self, current: Option<&StoredEdition>) -> Option<EditionCommands> {
        let mut records = EditionRecords::from_iter(self.manifest.get_document().iter_records());
        self.write_signatures(&mut records);
        let is_committed = current.is_some_and(|current| {
            current.head.digest == self.manifest.get_digest()
                && (records.iter()).all(|(key, value)| current.records.get(key) == Some(value))
        });
        (!is_committed).then(|| EditionCommands::new(current, &self.manifest, &records))
    }

    fn write_signatures(&self, records: &mut EditionRecords) {
        if let Some(signature) = &self.header_signature {
            let key = RecordKey::new(RecordKind::HeaderSignature, "");
            records.insert(key, encode_message(signature));
        }
        if let Some(signatures) = &self.signatures {
            let parts = [&signatures.document]
                .into_iter()
                .chain(&signatures.extracts);
            records.extend(self.iter_part_keys().zip(parts.map(encode_message)));
        }
    }

    /// Malformed or incomplete signatures count as none.
    fn read_signatures(&mut self, records: &EditionRecords) {
        let parts: Option<Vec<PartSignature>> = (self.iter_part_keys())
            .map(|key| decode_message(records.get(&key)?).ok())
            .collect();
        self.signatures = parts.map(|mut parts| {
            let mut signatures = Signatures::from(parts.remove(0));
            signatures.extracts = parts;
            signatures
        });
        self.header_signature = (records.get(&RecordKey::new(RecordKind::HeaderSignature, "")))
            .and_then(|value| decode_message(value).ok());
    }

    /// The keys of the whole manifest's signature, and then of each extract's.
    fn iter_part_keys(&self) -> impl Iterator<Item = RecordKey> {
        let extract_keys = (self.manifest.get_document().signers.iter())
            .map(|signer| RecordKey::new(RecordKind::ExtractSignature, &signer.name));
        [RecordKey::new(RecordKind::ManifestSignature, "")]
            .into_iter()
            .chain(extract_keys)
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

    /// Whether the log can take over `manifest` from the files: it lists exactly the voters, and each runs it.
    pub fn is_unanimous(&self, manifest: &Manifest, voter_keys: &[PublicKey]) -> bool {
        manifest.get_document().gateways.len() == voter_keys.len()
            && (voter_keys.iter())
                .all(|key| is_listed(manifest, *key) && self.has_edition(key, manifest))
    }

    /// Fails if half or more of the edition's gateways report that they do not pin the key that has signed it.
    pub fn check_pinned_keys(&self, edition: &Edition) -> Result<()> {
        let (document, Some(signatures)) = (edition.manifest.get_document(), &edition.signatures)
        else {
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
    use frostproof_protocol::{FormerGateway, RequesterEntry, get_public_key};
    use frostproof_replication::AppliedPosition;
    use frostproof_store::Store;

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
            requesters: requesters.collect(),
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
            signatures: Some(Signatures::sign(manifest, &key)),
            header_signature: Some(Signed::sign(manifest.build_edition_header(), &key).signature),
        }
    }

    fn commit_edition(edition: &Edition) -> StoredEdition {
        let mut store = Store::create_in_memory();
        let commands = edition
            .create_commands(None)
            .unwrap()
            .into_sequence()
            .collect();
        let position = AppliedPosition {
            index: 1,
            metadata: Vec::new(),
        };
        store.apply_commands(commands, position).unwrap();
        store.get_reader().read_edition().unwrap().unwrap()
    }

    fn load_edition(stored: &StoredEdition, local_manifests: &[&Arc<Manifest>]) -> Result<Edition> {
        let registry_key = get_public_key(&derive_node_key("registry"));
        let registry_keys = RegistryKeys::new("registry.pub".into(), vec![registry_key]);
        Edition::from_committed(stored, local_manifests, Ok(registry_keys))
    }

    #[test]
    fn committed_edition_needs_the_pinned_key_or_an_equal_file() {
        let [manifest, other] = [&[0][..], &[0, 1]].map(|indexes| build_manifest(2, indexes, &[]));
        let signed = sign_edition(&manifest, "registry");
        let loaded = load_edition(&commit_edition(&signed), &[&other]).unwrap();
        assert_eq!(loaded.build_signed_header(), signed.build_signed_header());
        assert_eq!(loaded.signatures, signed.signatures);

        let forged = sign_edition(&manifest, "intruder");
        let forged_header = Edition {
            header_signature: forged.header_signature,
            ..signed.clone()
        };
        for edition in [forged, forged_header, manifest.clone().into()] {
            let stored = commit_edition(&edition);
            assert!(load_edition(&stored, &[&other]).is_err());
            assert_eq!(
                load_edition(&stored, &[&manifest]).unwrap().signatures,
                None
            );
        }

        let mut mislabeled = commit_edition(&signed);
        mislabeled.head.digest = other.get_digest();
        assert!(load_edition(&mislabeled, &[]).is_err());
        (mislabeled.head.digest, mislabeled.head.serial) = (manifest.get_digest(), 3);
        assert!(load_edition(&mislabeled, &[&manifest]).is_err());
    }

    #[test]
    fn only_new_signatures_commit_the_same_edition_again() {
        let manifest = build_manifest(2, &[0], &[]);
        let signed = sign_edition(&manifest, "registry");
        let stored = commit_edition(&signed);
        for (edition, expected) in [
            (sign_edition(&manifest, "successor"), true),
            (signed, false),
            (manifest.into(), false),
        ] {
            assert_eq!(edition.create_commands(Some(&stored)).is_some(), expected);
        }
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
}
