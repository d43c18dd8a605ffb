//! `verify` with in-toto statements that other tools wrote.

use std::{fs, process::Command};

use frostproof_formats::{IN_TOTO_PAYLOAD_TYPE, build_message, encode_signature_file};
use frostproof_protocol::{SigningKey, Statement, get_public_key, sign_message};
use serde_json::{Value, json};

use crate::{harness::assert_contains, support::PROGRAM};

const FILE_NAME: &str = "widget-1.0.jar";
/// Digests of "abc", from Python's `hashlib`.
const DIGESTS: [(&str, &str); 12] = [
    (
        "sha256",
        "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
    ),
    (
        "sha512",
        "ddaf35a193617abacc417349ae20413112e6fa4e89a97ea20a9eeee64b55d39a2192992a274fc1a836ba3c23a3feebbd454d4423643ce80e2a9ac94fa54ca49f",
    ),
    (
        "sha224",
        "23097d223405d8228642a477bda255b32aadbce4bda0b3f7e36c9da7",
    ),
    (
        "sha384",
        "cb00753f45a35e8bb5a03d699ac65007272c32ab0eded1631a8b605a43ff5bed8086072ba1e7cc2358baeca134c825a7",
    ),
    (
        "sha512_224",
        "4634270f707b6a54daae7530460842e20e37ed265ceee9a43e8924aa",
    ),
    (
        "sha512_256",
        "53048e2681941ef99b2e29b76b4c7dabe4c2d0c634fc6d46e0e2f13107e7af23",
    ),
    (
        "sha3_224",
        "e642824c3f8cf24ad09234ee7d3c766fc9a3a5168d0c94ad73b46fdf",
    ),
    (
        "sha3_256",
        "3a985da74fe225b2045c172d6bd390bd855f086e3e9d525b46bfe24511431532",
    ),
    (
        "sha3_384",
        "ec01498288516fc926459f58e2c6ad8df9b473cb0fc08c2596da7cf0e49be4b298d88cea927ac7f539f1edf228376d25",
    ),
    (
        "sha3_512",
        "b751850b1a57168a5693cd924b6b096e08f621827444f70d884f5d0240d2712e10e116e9192af3c91a7ec57647e3934057340b4cf408d5a56592f8274eec53f0",
    ),
    (
        "blake2b",
        "ba80a53f981c4d0d6a2797b69f12f6e94c212f14685ac4b74b12bb6fdbffa2d17d87c5392aab792dc252d5de4533cc9518d38aa8dbf1925ab92386edd4009923",
    ),
    (
        "blake2s",
        "508c5e8c327c14e2e1a72ba34eeb452f37458b209ed63a294d999b4c86675982",
    ),
];
const SHA256: &str = DIGESTS[0].1;

/// Returns the output of `verify`, as an error if the exit status is 1.
fn verify_content(content: &str, subjects: Value) -> Result<String, String> {
    verify_attestation(content, subjects, "{}", &[])
}

fn verify_attestation(
    content: &str,
    subjects: Value,
    predicate: &str,
    options: &[&str],
) -> Result<String, String> {
    let directory = tempfile::tempdir().unwrap();
    let payload = format!(
        r#"{{"_type":"https://in-toto.io/Statement/v1","subject":{subjects},"predicate":{predicate}}}"#
    );
    let statement = Statement::Dsse {
        payload_type: IN_TOTO_PAYLOAD_TYPE.to_owned(),
        payload: payload.into(),
    };
    let key = SigningKey::from_bytes(&[7; 32]);
    let public_key = get_public_key(&key);
    let signature = sign_message(&key, &build_message(&statement));
    let envelope = encode_signature_file(&statement, &public_key, &signature);
    fs::write(directory.path().join("envelope"), envelope).unwrap();
    fs::write(directory.path().join("key"), public_key.to_string()).unwrap();
    fs::write(directory.path().join(FILE_NAME), content).unwrap();
    let output = Command::new(PROGRAM)
        .args([
            "verify",
            "--public-key=key",
            "--signature=envelope",
            FILE_NAME,
        ])
        .args(options)
        .current_dir(&directory)
        .output()
        .unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    match output.status.code() {
        Some(0) => Ok(text),
        Some(1) => Err(text),
        status => panic!("unexpected exit status {status:?}"),
    }
}

#[test]
fn each_strong_digest_verifies_only_the_intact_file() {
    for (algorithm, digest) in DIGESTS {
        let subjects = json!([{"name": FILE_NAME, "digest": {algorithm: digest, "md5": "00"}}]);
        verify_content("abc", subjects.clone()).unwrap();
        let output = verify_content("abd", subjects).unwrap_err();
        assert_contains(&output, &format!("the file's {algorithm} digest is"));
    }
}

#[test]
fn every_supported_digest_must_match_and_one_must_exist() {
    for (digests, expected) in [
        (
            json!({"sha256": SHA256, "sha512": "0".repeat(128)}),
            "the file's sha512 digest is",
        ),
        (
            json!({"sha256": "0".repeat(64), "sha512": DIGESTS[1].1}),
            "the file's sha256 digest is",
        ),
        (json!({"sha256": SHA256, "sha512": 1}), "cannot be checked"),
        (json!({"sha256": ""}), "cannot be checked"),
        (json!({"blake2b": ""}), "cannot be checked"),
        (
            json!({"md5": "900150983cd24fb0d6963f7d28e17f72"}),
            "cannot be checked",
        ),
        (json!({}), "cannot be checked"),
    ] {
        let subjects = json!([{"name": FILE_NAME, "digest": digests}]);
        assert_contains(&verify_content("abc", subjects).unwrap_err(), expected);
    }
}

#[test]
fn only_a_subject_without_a_file_name_matches_by_digest_alone() {
    let verify_name = |name: Option<&str>| {
        let mut subject = json!({"digest": {"sha256": SHA256}});
        if let Some(name) = name {
            subject["name"] = name.into();
        }
        verify_content("abc", json!([subject]))
    };
    for name in [
        "dist/widget-1.0.jar",
        "./widget-1.0.jar",
        r"C:\dist\widget-1.0.jar",
    ] {
        assert!(!verify_name(Some(name)).unwrap().contains("not checked"));
    }
    for name in [
        None,
        Some("_"),
        Some("pkg:maven/org.example/widget@1.0"),
        Some("https://example.org/a.jar"),
    ] {
        assert_contains(&verify_name(name).unwrap(), "the name was not checked");
    }
    for name in [
        "a.jar",
        "dist/a-widget-1.0.jar",
        "widget-1.0.jar/a",
        "C://a.jar",
        "tool-1:2.0.pkg",
    ] {
        assert_contains(
            &verify_name(Some(name)).unwrap_err(),
            "no signed subject has the name",
        );
    }
}

#[test]
fn subject_with_the_name_takes_precedence() {
    let verify_beside = |name: &str| {
        let other = json!({"name": "arm/widget-1.0.jar", "digest": {"sha256": "0".repeat(64)}});
        verify_content(
            "abc",
            json!([other, {"name": name, "digest": {"sha256": SHA256}}, other]),
        )
    };
    verify_beside("x86/widget-1.0.jar").unwrap();
    verify_beside("_").unwrap_err();
}

#[test]
fn predicate_is_not_decoded() {
    let nested = "[".repeat(200) + &"]".repeat(200);
    for predicate in [r#""caf\udce9""#, "1e999", &nested] {
        let subjects = json!([{"name": FILE_NAME, "digest": {"sha256": SHA256}}]);
        verify_attestation("abc", subjects, predicate, &[]).unwrap();
    }
}

#[test]
fn given_digest_must_cover_one_subject_only() {
    let verify_digest = |subjects| {
        verify_attestation(
            "",
            subjects,
            "{}",
            &["--digest", &format!("sha256:{SHA256}")],
        )
    };
    let with_both = json!({"digest": {"sha256": SHA256, "sha512": DIGESTS[1].1}});
    verify_digest(json!([with_both, {"digest": {"sha256": SHA256}}])).unwrap();
    assert_contains(
        &verify_digest(json!([with_both])).unwrap_err(),
        "needs more than",
    );
}
