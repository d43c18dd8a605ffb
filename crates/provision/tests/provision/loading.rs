use std::{collections::BTreeMap, fs, os::unix::fs::PermissionsExt};

use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{Manifest, ManifestDocument};
use frostproof_provision::*;

type Change = fn(&mut ManifestDocument);

fn generate_deployment(group_count: usize) -> Deployment {
    let options = DealerOptions {
        group_count,
        signer_count: 40,
        ..DealerOptions::default()
    };
    Deployment::generate(&options).unwrap()
}

#[track_caller]
fn assert_error<T>(result: Result<T>, expected: &str) {
    let message = result.err().expect(expected).to_string();
    assert!(message.contains(expected), "{message}");
}

fn add_torsion(bytes: &mut [u8; 32]) {
    let point = CompressedEdwardsY(*bytes).decompress().unwrap();
    *bytes = (point + EIGHT_TORSION[4]).compress().0;
}

#[test]
fn dealer_output_is_valid_and_fixed_by_the_seed() {
    for (threshold, member_count) in [(2, 3), (10, 15), (14, 15), (33, 64)] {
        let mut options = DealerOptions {
            group_count: 130,
            signer_count: 70,
            hub_group_count: 100,
            threshold,
            member_count,
            ..DealerOptions::default()
        };
        let deployment = Deployment::generate(&options).unwrap();
        let manifest = deployment.to_manifest();
        validate_manifest(&manifest).unwrap();
        assert_eq!(deployment.shares[0].len(), 100);
        let share = &deployment.shares[0][0];
        let descriptor = &manifest.get_group("group-0").unwrap().descriptor;
        assert_eq!(
            share.compute_verifying_share(),
            descriptor.members[0].verifying_share
        );

        let document = Deployment::generate(&options).unwrap().document;
        assert_eq!(document, deployment.document);
        options.seed += 1;
        let document = Deployment::generate(&options).unwrap().document;
        assert_ne!(document.groups[0], deployment.document.groups[0]);
    }
}

#[test]
fn each_replaced_verifying_share_is_refused() {
    let original = generate_deployment(2).document;
    for index in 0..15 {
        let mut document = original.clone();
        document.groups[1].members[index].verifying_share =
            original.groups[0].members[index].verifying_share;
        let result = validate_manifest(&Manifest::new(document).unwrap());
        assert_error(result, "group group-1: the verifying shares are not");
    }
}

#[test]
fn invalid_entry_is_named() {
    let cases: [(Change, &str); 11] = [
        (|d| d.groups[0].threshold = 9, "not a sharing"),
        (|d| d.groups[0].threshold = 11, "fewer of these shares"),
        (
            |d| d.groups[0].group_key = d.signers[0].key,
            "not a sharing",
        ),
        (
            |d| add_torsion(&mut d.groups[0].group_key.0),
            "group_key is not a point of prime order",
        ),
        (
            |d| add_torsion(&mut d.groups[0].members[3].verifying_share.0),
            "verifying_share is not a point of prime order",
        ),
        (
            |d| d.groups[0].members[0].identifier.0 = [0; 32],
            "identifier is not",
        ),
        (
            |d| d.groups[0].members[0].identifier.0 = [0xff; 32],
            "identifier is not",
        ),
        (
            |d| d.coordinators[1].key.0 = [0; 32],
            "coordinator coordinator-1: key",
        ),
        (
            |d| d.gateways[0].address = "gateway".into(),
            "expected host:port",
        ),
        (
            |d| d.signers[2].organization = "other".into(),
            "signer signer-2: the enrollment is for",
        ),
        (
            |d| d.signers[2].enrollment.as_mut().unwrap().signature.0[0] ^= 1,
            "signer signer-2: enrollment: the signature",
        ),
    ];
    let original = generate_deployment(1).document;
    for (change, expected) in cases {
        let mut document = original.clone();
        change(&mut document);
        let result = validate_manifest(&Manifest::new(document).unwrap());
        assert_error(result, expected);
    }
}

/// Gives `group-1` the key and the members of `group-2`.
const REPLACE_GROUP_KEY: Change = |d| {
    d.groups[2].id = d.groups[1].id.clone();
    d.groups.remove(1);
};

#[test]
fn start_and_reload_may_add_and_retire_but_not_delete_or_redefine() {
    let mut old = generate_deployment(2).document;
    old.serial = 2;
    let check_change = |change: Change, is_reload: bool| {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("manifest.json");
        save_manifest(&path, &old).unwrap();
        let load = |current| load_node_manifest(&path, directory.path(), current, Result::Ok);
        let update = ManifestUpdate {
            current: load(None).unwrap(),
            delivered: None,
            is_incremental: false,
        };
        let current = is_reload.then_some(&update);
        fs::write(&path, serde_json::to_value(&old).unwrap().to_string()).unwrap();
        load(current).expect("formatting is not a change");

        let mut document = generate_deployment(3).document;
        document.serial = 3;
        document.coordinators[0].retired = true;
        document.gateways[0].address = "moved.invalid:1".into();
        change(&mut document);
        save_manifest(&path, &document).unwrap();
        // A refused edition is not recorded, so the second attempt has the same result.
        let result = load(current);
        assert_eq!(result.as_ref().err(), load(current).as_ref().err());
        if result.is_err() {
            save_manifest(&path, &old).unwrap();
            load(None).expect("the node still starts with the previous edition");
        }
        result
    };
    let cases: [(Change, &str); 13] = [
        (
            |d| d.requesters[3].key = d.groups[0].group_key,
            "requester client-0: key changed",
        ),
        (
            |d| {
                d.requesters.truncate(3);
                d.groups
                    .iter_mut()
                    .for_each(|group| group.requesters.truncate(3));
            },
            "requester client-0: the entry was deleted",
        ),
        (|d| d.serial = 1, "needs a serial above 2"),
        (|d| d.serial = 2, "needs a serial above 2"),
        (
            |d| d.deployment_id = "other".parse().unwrap(),
            "deployment_id",
        ),
        (|d| d.coordinators.truncate(1), "was deleted"),
        (|d| d.groups.truncate(1), "group-1: the entry was deleted"),
        (
            |d| d.groups[1].id = "renamed".parse().unwrap(),
            "group-1: the entry was deleted",
        ),
        (
            |d| d.coordinators[0].key = d.groups[0].group_key,
            "key changed",
        ),
        (|d| d.signers[0].key = d.groups[0].group_key, "key changed"),
        (|d| d.groups[0].threshold = 11, "immutable"),
        (REPLACE_GROUP_KEY, "immutable"),
        (|d| d.groups[2].threshold = 9, "not a sharing"),
    ];
    for is_reload in [false, true] {
        check_change(|_| (), is_reload).unwrap();
        for (change, expected) in cases {
            assert_error(check_change(change, is_reload), expected);
        }
    }
}

#[test]
fn first_start_after_an_upgrade_obeys_the_earlier_record() {
    let directory = tempfile::tempdir().unwrap();
    let old = generate_deployment(2).to_manifest();
    let hashes: BTreeMap<_, _> = (old.get_groups().values())
        .map(|group| (group.descriptor.group_key, group.descriptor_hash))
        .collect();
    let record = serde_json::json!({"version": 1, "serial": 2, "descriptor_hashes": hashes});
    fs::write(
        directory.path().join("known-groups.json"),
        record.to_string(),
    )
    .unwrap();
    let path = directory.path().join("manifest.json");
    let start_with = |serial, change: Change| {
        let mut document = generate_deployment(3).document;
        document.serial = serial;
        change(&mut document);
        save_manifest(&path, &document).unwrap();
        load_node_manifest(&path, directory.path(), None, Ok)
    };
    assert_error(start_with(1, |_| ()), "has loaded serial 2");
    assert_error(start_with(3, REPLACE_GROUP_KEY), "immutable");
    start_with(2, |_| ()).unwrap();
}

#[test]
fn edition_that_the_role_refuses_is_not_recorded() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("manifest.json");
    let restart_with = |document: &ManifestDocument| {
        save_manifest(&path, document).unwrap();
        load_node_manifest(&path, directory.path(), None, |manifest| {
            check_enrollments(&manifest)
        })
    };
    let first = generate_deployment(1).document;
    let mut second = generate_deployment(2).document;
    second.serial = 2;
    let mut unenrolled = second.clone();
    unenrolled.groups[1].id = "misspelled".parse().unwrap();

    restart_with(&first).unwrap();
    assert_error(restart_with(&unenrolled), "not enrolled in misspelled");
    restart_with(&first).unwrap();
    restart_with(&second).unwrap();
}

#[test]
fn extract_keeps_descriptor_hashes() {
    let deployment = generate_deployment(3);
    let manifest = deployment.to_manifest();
    let extractor = Extractor::new(&manifest);
    for (index, signer) in deployment.document.signers.iter().enumerate() {
        let extract = Manifest::new(extractor.extract_for_signer(index)).unwrap();
        assert_eq!(extract.get_signer(&signer.key).unwrap().enrollment, None);
        assert_eq!(extract.get_groups().len(), deployment.shares[index].len());
        for group in extract.get_groups().values() {
            assert!(manifest.get_group_by_hash(&group.descriptor_hash).is_some());
        }
    }
    let extract = extract_manifest(&manifest, [&deployment.document.groups[1].id]);
    assert_eq!(extract.groups, deployment.document.groups[1..2]);
    assert_eq!(extract.signers.len(), 15);
}

#[test]
fn secret_files_are_private_and_never_quoted() {
    let deployment = generate_deployment(10);
    let (key, shares) = (&deployment.signer_keys[0], &deployment.shares[0]);
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("node.key");
    let shares_path = directory.path().join("shares.json");
    save_signing_key(&key_path, key).unwrap();
    save_key_shares(&shares_path, shares).unwrap();
    assert_error(
        save_signing_key(&key_path, &deployment.client_key),
        "exists",
    );
    assert_eq!(load_signing_key(&key_path).unwrap(), *key);
    assert_eq!(load_key_shares(&shares_path).unwrap(), *shares);

    let secret = hex::encode(key.to_bytes());
    let text = fs::read_to_string(&key_path).unwrap();
    for (content, expected) in [
        (format!("{secret:?}"), "expected struct"),
        (
            text.replace(&secret, &secret[1..]),
            "secret_key: expected 64",
        ),
        (text.replace(&secret, &"0".repeat(64)), "does not match"),
        (
            text.replace("\"version\": 1", "\"version\": 2"),
            "version is 2",
        ),
        (" ".repeat(5000), "limit of 4096 bytes"),
    ] {
        fs::write(&key_path, content).unwrap();
        let error = load_signing_key(&key_path).unwrap_err();
        assert!(!error.to_string().contains(&secret[1..]), "{error}");
        assert_error::<()>(Err(error), expected);
    }

    fs::set_permissions(&shares_path, fs::Permissions::from_mode(0o640)).unwrap();
    assert_error(load_key_shares(&shares_path), "mode 0640");
    fs::set_permissions(&shares_path, fs::Permissions::from_mode(0o440)).unwrap();
    std::os::unix::fs::chown(
        &shares_path,
        None,
        Some(rustix::process::getegid().as_raw()),
    )
    .unwrap();
    assert_eq!(load_key_shares(&shares_path).unwrap(), *shares);
}

#[test]
fn oversized_manifest_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    file.as_file().set_len(MAX_MANIFEST_BYTES + 1).unwrap();
    assert_error(load_manifest(file.path()), "larger than the limit");
}

#[test]
fn start_with_the_recorded_edition_needs_no_write() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("manifest.json");
    save_manifest(&path, &generate_deployment(1).document).unwrap();
    load_node_manifest(&path, directory.path(), None, Result::<_>::Ok).unwrap();
    // Release 0.2.0 did not write this file.
    let details_path = directory.path().join("loaded-edition-details.json");
    fs::remove_file(&details_path).unwrap();
    let block_write = |_| {
        fs::create_dir(&details_path).unwrap();
        Result::<_>::Ok(())
    };
    load_node_manifest(&path, directory.path(), None, block_write).unwrap();
}
