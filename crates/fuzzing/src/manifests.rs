//! A manifest reads back equal, an accepted edition changes no descriptor, and a valid manifest
//! yields valid extracts.

use std::sync::Arc;

use frostproof_protocol::Manifest;
use frostproof_provision::{Extractor, check_manifest_update, validate_manifest};
use frostproof_signer::Keyring;

use crate::deployment::PEERS;

/// Returns whether `bytes` had the structure of a manifest.
pub fn check_input(bytes: &[u8]) -> bool {
    let Ok(manifest) = Manifest::from_json(bytes).map(Arc::new) else {
        return false;
    };
    let document = manifest.get_document();
    let json = serde_json::to_vec(document).unwrap();
    assert_eq!(Manifest::from_json(&json).unwrap().get_document(), document);

    if check_manifest_update(&PEERS.manifest, &manifest).is_ok() {
        for (id, group) in PEERS.manifest.get_groups() {
            assert_eq!(
                *manifest.get_group(id).unwrap().descriptor,
                *group.descriptor
            );
        }
    }
    if validate_manifest(&manifest).is_ok() {
        let extractor = Extractor::new(&*manifest);
        for signer_index in 0..document.signers.len().min(2) {
            let extract = Manifest::new(extractor.extract_for_signer(signer_index)).unwrap();
            validate_manifest(&extract).unwrap();
            for (id, group) in extract.get_groups() {
                assert_eq!(
                    *manifest.get_group(id).unwrap().descriptor,
                    *group.descriptor
                );
            }
        }
    }
    // Either result is right, as long as there is one.
    let key = PEERS.deployment.signer_keys[0].clone();
    drop(Keyring::new(
        manifest,
        key,
        &PEERS.deployment.shares[0],
        &PEERS.create_approvals(0),
    ));
    true
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    let enrolled = &PEERS.deployment.document;
    // Enrollments cover most fields, so more mutations of this edition stay valid.
    let mut unenrolled = enrolled.clone();
    unenrolled.serial += 1;
    for signer in &mut unenrolled.signers {
        signer.enrollment = None;
    }
    Vec::from([enrolled, &unenrolled].map(|document| serde_json::to_vec(document).unwrap()))
}
