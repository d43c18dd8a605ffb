//! What `sign` does with a signature file that exists.

use std::fs;

use frostproof_client::{Client, SignRequest, Statement};
use frostproof_formats::{IN_TOTO_PAYLOAD_TYPE, encode_signature_file};
use frostproof_protocol::{Format, Hash};
use serde_json::{Value, json};

use crate::harness::*;

#[test]
fn changed_encoding_is_restored_without_a_request() {
    for formats in [
        &[Format::Dsse, Format::Sshsig, Format::Openpgp][..],
        &[Format::Minisign],
    ] {
        let harness = Harness::start_with_formats(formats);
        let file = harness.write_files("package", 1);
        for format in formats {
            let command = format!("sign --group group-0 --format {format} {file}");
            let path = harness.get_path(harness.run_command(&command, 0).stdout.trim());
            let original = fs::read_to_string(&path).unwrap();
            for changed in [
                format!("\u{feff}{original}"),
                original.replace("-\n", "-\r\n"),
                // The checksum of OpenPGP's armor, and the padding of a DSSE signature.
                original.replace("\n-----END PGP", "A\n-----END PGP"),
                original.replace("==\"", "\""),
            ] {
                fs::write(&path, changed).unwrap();
                harness.run_command(&format!("{command} --release rerun"), 0);
                let restored = fs::read_to_string(&path).unwrap();
                let parse = |text: &str| serde_json::from_str(text).unwrap_or(json!(text));
                assert_eq!(parse(&restored), parse(&original));
            }
        }
        assert!(harness.list_request_ids("--release rerun").is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_attestation_is_replaced_and_other_signatures_of_the_release_are_kept() {
    let harness = Harness::start_default();
    let file = harness.write_files("package", 1);
    let payload = json!({
        "_type": "https://in-toto.io/Statement/v1",
        "subject": [{"name": file, "digest": {"sha256": Hash::digest(file.as_bytes())}}],
        "predicateType": "https://in-toto.io/attestation/test-result/v0.1",
        "predicate": {"result": "FAILED"},
    });
    let statement = Statement::Dsse {
        payload_type: IN_TOTO_PAYLOAD_TYPE.to_owned(),
        payload: payload.to_string().into(),
    };
    let request = SignRequest::new("group-0".parse().unwrap(), statement);
    let client = Client::new(harness.create_client_options()).unwrap();
    let signed = client.sign(&request, TIMEOUT).await.unwrap();
    let path = harness.get_path("package-0.dsse.json");
    let attestation =
        encode_signature_file(&request.statement, &signed.group_key, &signed.signature);
    fs::write(&path, attestation).unwrap();
    let command = "sign --group group-0 package-0";
    assert_contains(&harness.run_command(command, 0).stderr, "1 signed");

    let mut envelope: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let other_signature = json!({"keyid": "maintainer", "sig": "AAAA", "cert": "PEM"});
    let anonymous_signature = json!({"keyid": null, "sig": "AAAA"});
    envelope["signatures"]
        .as_array_mut()
        .unwrap()
        .extend([other_signature, anonymous_signature]);
    fs::write(&path, format!("{envelope:#}")).unwrap();
    assert_contains(&harness.run_command(command, 0).stderr, "1 already signed");
    assert_eq!(fs::read_to_string(&path).unwrap(), format!("{envelope:#}"));
    harness.run_command("verify --group group-0 package-0", 0);
}

#[test]
fn openpgp_signatures_of_two_groups_in_one_file_are_verified_and_kept() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let path = harness.get_path("package-0.asc");
    let options = [0, 1].map(|index| format!("--group group-{index} --format openpgp package-0"));
    let mut expected = String::new();
    for options in &options {
        harness.run_command(&format!("sign {options}"), 0);
        expected += &fs::read_to_string(&path).unwrap();
    }
    fs::write(&path, &expected).unwrap();
    for options in &options {
        harness.run_command(&format!("verify {options}"), 0);
        let output = harness.run_command(&format!("sign {options}"), 0);
        assert_contains(&output.stderr, "1 already signed");
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
    }
}

#[test]
fn ssh_signature_of_the_sha256_digest_is_kept() {
    let harness = Harness::start_default();
    let file = harness.write_files("package", 1);
    let command = format!("sign --group group-0 --format sshsig {file}");
    let digest = Hash::digest(file.as_bytes());
    harness.run_command(&format!("{command} --digest sha256:{digest}"), 0);
    assert_contains(&harness.run_command(&command, 0).stderr, "1 already signed");
}

#[test]
fn repaired_envelope_is_replaced_once_it_is_truncated() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let command = "sign --group group-0 package-0 package-0.dsse.json";
    let path = harness.get_path("package-0.dsse.json");
    harness.run_command(command, 0);
    let original = fs::read_to_string(&path).unwrap();
    let changed = original.replacen('{', "\u{feff}{\"comment\":\"kept\",", 1);
    fs::write(&path, changed).unwrap();
    harness.run_command(command, 0);
    let repaired = fs::read(&path).unwrap();
    let envelope: Value = serde_json::from_slice(&repaired).unwrap();
    assert_eq!(envelope["comment"], "kept");

    fs::write(&path, &repaired[..repaired.len() / 2]).unwrap();
    harness.run_command(command, 0);
    assert_eq!(fs::read_to_string(&path).unwrap(), original);
}
