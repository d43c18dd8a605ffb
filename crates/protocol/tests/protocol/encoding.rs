//! The canonical encoding of each signed object is pinned by a golden file, and decoding is strict.
//!
//! `FROSTPROOF_UPDATE_TESTDATA=1` writes the files. A change to an existing one invalidates stored
//! signatures, so it needs a new domain tag.

use std::{fmt::Debug, fs, path::Path};

use frostproof_protocol::*;

fn assert_golden<T: Canonical + PartialEq + Debug>(name: &str, value: &T) {
    let bytes = value.to_canonical_bytes();
    let text: String = bytes
        .chunks(32)
        .map(|line| hex::encode(line) + "\n")
        .collect();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/golden/{name}.hex"));
    if std::env::var_os("FROSTPROOF_UPDATE_TESTDATA").is_some() {
        fs::write(&path, &text).unwrap();
    }
    assert_eq!(
        fs::read_to_string(path).unwrap().replace('\r', ""),
        text,
        "{name}"
    );
    assert_eq!(value.compute_hash(), Hash::digest(&bytes));
    assert_eq!(&T::from_canonical_bytes(&bytes).unwrap(), value);

    for length in 0..bytes.len() {
        assert!(
            T::from_canonical_bytes(&bytes[..length]).is_err(),
            "{name} cut to {length} bytes"
        );
    }
    assert!(
        T::from_canonical_bytes(&[&bytes[..], &[0]].concat()).is_err(),
        "{name} with a trailing byte"
    );
    // No second encoding of any value is one byte away, and no length prefix causes a panic.
    for index in 0..bytes.len() {
        for mask in [0x01, 0x80, 0xff] {
            let mut modified = bytes.clone();
            modified[index] ^= mask;
            if let Ok(decoded) = T::from_canonical_bytes(&modified) {
                assert_eq!(
                    decoded.to_canonical_bytes(),
                    modified,
                    "{name} at byte {index}"
                );
            }
        }
    }
}

fn create_key() -> SigningKey {
    SigningKey::from_bytes(&[0x5e; 32])
}

fn create_package() -> CommitmentPackage {
    let create_commitment = |byte| PackageCommitment {
        identifier: Identifier([byte; 32]),
        hiding: Point([byte + 1; 32]),
        binding: Point([byte + 2; 32]),
    };
    CommitmentPackage {
        descriptor_hash: Hash([0xd1; 32]),
        round_id: RoundId {
            coordinator_key: PublicKey([0xc0; 32]),
            boot_id: BootId([0xb0; 16]),
            counter: 0x0102_0304_0506_0708,
        },
        request_id: RequestId([0xe0; 16]),
        message: "message".into(),
        commitments: vec![create_commitment(0x10), create_commitment(0x20)],
        challenge: ScalarBytes([0xcc; 32]),
    }
}

#[test]
fn manifest_objects_match_their_golden_files() {
    let create_member = |byte, organization: &str| Member {
        identifier: Identifier([byte; 32]),
        organization: organization.into(),
        operator_key: PublicKey([byte + 1; 32]),
        verifying_share: Point([byte + 2; 32]),
    };
    let descriptor = GroupDescriptor {
        deployment_id: "registry".parse().unwrap(),
        group_id: "group-0".parse().unwrap(),
        threshold: 2,
        group_key: PublicKey([0x99; 32]),
        members: vec![create_member(0x10, "Alpha"), create_member(0x20, "Bêta")],
    };
    assert_golden("group-descriptor", &descriptor);
    let enrollment = Enrollment {
        organization: "Alpha".to_owned(),
        operator_key: PublicKey([0x11; 32]),
        descriptor_hashes: vec![descriptor.compute_hash(), Hash([0xd2; 32])],
    };
    assert_golden("enrollment", &enrollment);
}

#[test]
fn request_objects_match_their_golden_files() {
    let payload_type = "text/plain".to_owned();
    assert_golden(
        "statement-dsse",
        &Statement::Dsse {
            payload_type,
            payload: "payload".into(),
        },
    );
    assert_golden(
        "statement-raw",
        &Statement::Raw {
            payload: "payload".into(),
        },
    );
    let document = OpenpgpDocument {
        created_unix_seconds: 1_700_000_000,
        payload: "payload".into(),
    };
    for (name, statement) in [
        ("detached", OpenpgpStatement::Detached(document.clone())),
        ("cleartext", OpenpgpStatement::Cleartext(document)),
        (
            "certification",
            OpenpgpStatement::Certification {
                public_key: PublicKey([1; 32]),
                user_id: "group".parse().unwrap(),
            },
        ),
    ] {
        assert_golden(
            &format!("statement-openpgp-{name}"),
            &Statement::Openpgp(statement),
        );
    }
    for (name, statement) in [
        (
            "file",
            MinisignStatement::File {
                digest: vec![2; 64].into(),
            },
        ),
        (
            "comment",
            MinisignStatement::Comment {
                file_signature: vec![3; 64].into(),
                trusted_comment: "comment".to_owned(),
            },
        ),
    ] {
        assert_golden(
            &format!("statement-minisign-{name}"),
            &Statement::Minisign(statement),
        );
    }
    for (name, hash_algorithm, length) in [
        ("statement-sshsig-sha256", DigestAlgorithm::Sha256, 32),
        ("statement-sshsig-sha512", DigestAlgorithm::Sha512, 64),
    ] {
        let (namespace, digest) = ("file".to_owned(), vec![0xdd; length].into());
        assert_golden(
            name,
            &Statement::Sshsig {
                namespace,
                hash_algorithm,
                digest,
            },
        );
    }
    let (descriptor_hash, statement_hash) = (Hash([0xd1; 32]), Hash([0x57; 32]));
    assert_golden(
        "authorization",
        &Authorization {
            descriptor_hash,
            statement_hash,
        },
    );
    for (name, reason) in [
        (
            "policy-decline-requester",
            PolicyReason::RequesterNotAllowed,
        ),
        ("policy-decline-format", PolicyReason::FormatNotAllowed),
        ("policy-decline-name", PolicyReason::NameNotAllowed),
        ("policy-decline-hook", PolicyReason::DeniedByHook),
    ] {
        assert_golden(
            name,
            &PolicyDecline {
                descriptor_hash,
                statement_hash,
                requester_key: PublicKey([7; 32]),
                request_id: RequestId([8; 16]),
                reason,
            },
        );
    }
}

#[test]
fn round_and_blame_objects_match_their_golden_files() {
    let (key, package) = (create_key(), create_package());
    assert_golden("commitment-package", &package);
    let (round_id, package_hash) = (package.round_id, package.compute_hash());
    let header = RoundHeader {
        round_id,
        package_hash,
    };
    assert_golden("round-header", &header);
    let envelope = ShareEnvelope {
        package_hash,
        identifier: Identifier([0x10; 32]),
        share: ScalarBytes([0x5a; 32]),
    };
    assert_golden("share-envelope", &envelope);
    let proof = InvalidShareProof {
        package,
        envelope: Signed::sign(envelope, &key),
    };
    assert_golden("invalid-share-proof", &proof);
    let accusation = Accusation {
        descriptor_hash: proof.package.descriptor_hash,
        accused: envelope.identifier,
        accuser: Identifier([0x20; 32]),
        proof_hash: proof.compute_hash(),
    };
    assert_golden("accusation", &accusation);
    let bundle = ExclusionBundle {
        proof,
        accusations: vec![Signed::sign(accusation, &key)],
    };
    assert_golden("evidence-exclusion", &Evidence::Exclusion(bundle.into()));
    let proof = EquivocationProof {
        first: Signed::sign(header, &key),
        second: Signed::sign(
            RoundHeader {
                round_id,
                package_hash: Hash([0xab; 32]),
            },
            &key,
        ),
    };
    assert_golden(
        "evidence-equivocation",
        &Evidence::Equivocation(proof.into()),
    );
}

#[test]
fn signature_does_not_transfer_to_another_object_with_the_same_fields() {
    let (key, hash) = (create_key(), Hash([1; 32]));
    let authorization = Authorization {
        descriptor_hash: hash,
        statement_hash: hash,
    };
    let signed = Signed::sign(authorization, &key);
    assert_eq!(signed.verify(&get_public_key(&key)), Ok(()));
    let decline = Signed {
        body: PolicyDecline {
            descriptor_hash: hash,
            statement_hash: hash,
            requester_key: PublicKey([7; 32]),
            request_id: RequestId([8; 16]),
            reason: PolicyReason::RequesterNotAllowed,
        },
        signature: signed.signature,
    };
    assert!(decline.verify(&get_public_key(&key)).is_err());
    assert!(matches!(
        Authorization::from_canonical_bytes(&decline.body.to_canonical_bytes()),
        Err(DecodeError::Tag(_))
    ));
}

#[test]
fn strict_rule_rejects_a_small_order_key() {
    // With the identity as the key, R = B and S = 1 satisfy the equation for every message.
    let one: [u8; 32] = std::array::from_fn(|index| u8::from(index == 0));
    let mut signature = [0x66; 64];
    signature[0] = 0x58;
    signature[32..].copy_from_slice(&one);
    assert!(verify_signature(&PublicKey(one), b"message", &Signature(signature)).is_err());
}

#[test]
fn coordinator_messages_after_the_removed_heartbeat_keep_the_tags_of_release_0_3() {
    use frostproof_protocol::wire::{CoordinatorToGateway, decode_message, encode_message};

    let request_ids = Vec::new();
    for (message, tag) in [
        (CoordinatorToGateway::SlowSigners(Vec::new()), 5),
        (CoordinatorToGateway::Retained { request_ids }, 7),
    ] {
        assert_eq!(encode_message(&message)[..], [tag, 0, 0, 0, 0]);
        assert_eq!(decode_message(&[tag, 0, 0, 0, 0]).ok(), Some(message));
    }
}

/// The golden objects are shorter than the buffer of `compute_hash`.
#[test]
fn hash_covers_the_whole_encoding_at_any_length() {
    let mut package = create_package();
    package.commitments = package.commitments.repeat(16);
    for message_length in 0..2100 {
        package.message = Vec::from_iter((0..message_length).map(|index| index as u8)).into();
        let expected = Hash::digest(&package.to_canonical_bytes());
        assert_eq!(package.compute_hash(), expected, "{message_length}");
    }
}
