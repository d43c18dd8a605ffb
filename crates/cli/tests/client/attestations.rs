//! Predicates, subject names and Sigstore bundles in `sign` and `verify`.

use std::fs;

use frostproof_formats::{DsseEnvelope, RELEASE_PREDICATE_TYPE};
use frostproof_protocol::Format;
use serde_json::{Value, json};

use crate::harness::*;

const SIGN: &str = "sign --group group-0";
const VERIFY: &str = "verify --group group-0";
const PROVENANCE: &str = "--predicate-type https://slsa.dev/provenance/v1";

fn read_json(harness: &Harness, file_name: &str) -> Value {
    serde_json::from_slice(&fs::read(harness.get_path(file_name)).unwrap()).unwrap()
}

#[test]
fn verify_requires_the_given_predicate_type_and_name() {
    let harness = Harness::start_with_formats(&[Format::Dsse, Format::Sshsig]);
    let file = harness.write_files("file", 1);
    let predicate = r#"{"result": "FAILED", "run": 123456789012345678901234567890}"#;
    fs::write(
        harness.get_path("predicate"),
        format!("\u{feff}{predicate}\n"),
    )
    .unwrap();
    let name = "--name pkg:npm/widget@1";
    let attest =
        format!("{SIGN} {PROVENANCE} --predicate predicate {name} --signature provenance {file}");
    harness.run_command(&attest, 0);
    assert_eq!(
        harness.run_json_command(&attest, 0)["files"][0]["state"],
        "already_signed"
    );
    let envelope: DsseEnvelope = serde_json::from_value(read_json(&harness, "provenance")).unwrap();
    assert_contains(str::from_utf8(&envelope.payload).unwrap(), predicate);

    let verify = format!("{VERIFY} --signature provenance {file}");
    assert_contains(
        &harness.run_command(&verify, 0).stdout,
        "predicate type https://slsa.dev/provenance/v1, whose content was not checked",
    );
    let report = &harness.run_json_command(&format!("{verify} {PROVENANCE} {name}"), 0)["files"][0];
    assert_eq!(report["predicate_type"], "https://slsa.dev/provenance/v1");
    assert_eq!(report["name_checked"], true);

    harness.run_command(&format!("{SIGN} --format sshsig {file}"), 0);
    for (arguments, expected) in [
        (
            format!("{verify} --predicate-type {RELEASE_PREDICATE_TYPE}"),
            "is https://slsa.dev/provenance/v1, expected urn:",
        ),
        (
            format!("{verify} --name pkg:npm/widget@2"),
            "no signed subject has the name",
        ),
        (
            format!("{VERIFY} {PROVENANCE} {file}"),
            "found no signature file",
        ),
        (
            format!("{VERIFY} {name} --signature {file}.sig {file}"),
            "has the format sshsig",
        ),
    ] {
        assert_contains(&harness.run_command(&arguments, 1).stdout, expected);
    }
}

#[test]
fn bad_attestation_options_request_and_replace_nothing() {
    let harness = Harness::start_default();
    let files = harness.write_files("file", 2);
    for (name, content) in [
        ("object", "{}"),
        ("array", "[]"),
        ("injection", r#"{},"subject":[]"#),
        ("empty", ""),
    ] {
        fs::write(harness.get_path(name), content).unwrap();
    }
    let attest = format!("{SIGN} {PROVENANCE} file-0 --predicate");
    for (arguments, status, expected) in [
        (
            format!("{attest} array"),
            1,
            "--predicate array: the predicate is JSON, but not an object",
        ),
        (
            format!("{attest} injection"),
            1,
            "not JSON: trailing characters",
        ),
        (
            format!("{attest} missing"),
            1,
            "--predicate missing: No such file",
        ),
        (format!("{attest} /dev/zero"), 1, "larger than the limit"),
        (
            format!("{attest} object --signature object"),
            1,
            "--signature would replace object",
        ),
        (
            format!("{SIGN} --signature ./empty empty"),
            1,
            "--signature would replace ./empty",
        ),
        (
            format!("{attest} object --format sshsig"),
            2,
            "--predicate needs --format dsse or sigstore",
        ),
        (
            format!("{SIGN} --predicate-type spdx --predicate object file-0"),
            2,
            "is not a URI",
        ),
        (
            format!("{SIGN} --predicate object file-0"),
            2,
            "--predicate-type",
        ),
        (
            format!("{SIGN} --name widget {files}"),
            2,
            "--name applies to one FILE",
        ),
        (
            format!("{SIGN} --name widget --from -"),
            2,
            "cannot be used with",
        ),
        (
            format!("{SIGN} --format sigstore --from -"),
            2,
            "--from needs --format dsse",
        ),
        (
            format!("{VERIFY} {PROVENANCE} --format raw file-0"),
            2,
            "needs --format dsse or sigstore",
        ),
    ] {
        assert_contains(&harness.run_command(&arguments, status).stderr, expected);
    }
    assert!(harness.list_request_ids("").is_empty());
    assert_eq!(read_json(&harness, "object"), json!({}));
}

#[test]
fn sigstore_bundle_holds_the_dsse_envelope_and_verifies_only_under_the_given_key() {
    let harness = Harness::start_default();
    let file = harness.write_files("file", 1);
    let bundle_name = format!("{file}.sigstore.json");
    let bundle_path = harness.get_path(&bundle_name);
    let sign = format!("{SIGN} --format sigstore {file} {bundle_name}");
    harness.run_command(&sign, 0);
    harness.run_command(&format!("{VERIFY} {file} {bundle_name}"), 0);
    let output = harness.run_command(&format!("verify --group group-1 {file}"), 1);
    assert_contains(&output.stdout, "does not verify");

    let (bytes, bundle) = (
        fs::read(&bundle_path).unwrap(),
        read_json(&harness, &bundle_name),
    );
    assert_eq!(
        harness.run_json_command(&sign, 0)["files"][0]["state"],
        "already_signed"
    );
    fs::write(&bundle_path, &bytes[..bytes.len() / 2]).unwrap();
    let output = harness.run_command(&format!("{VERIFY} {file}"), 1);
    assert_contains(&output.stdout, "EOF while parsing");
    harness.run_command(&sign, 0);
    assert_eq!(fs::read(&bundle_path).unwrap(), bytes);

    harness.run_command(&format!("{SIGN} {file}"), 0);
    assert_eq!(
        bundle["dsseEnvelope"],
        read_json(&harness, &format!("{file}.dsse.json"))
    );
    assert_eq!(harness.list_request_ids("").len(), 1);

    let verify = format!("{VERIFY} --format sigstore {file}");
    let mut null_key_id = bundle.clone();
    null_key_id["dsseEnvelope"]["signatures"][0]["keyid"] = Value::Null;
    fs::write(&bundle_path, null_key_id.to_string()).unwrap();
    harness.run_command(&verify, 0);

    let mut unsigned_envelope = bundle.clone();
    unsigned_envelope["payload"] = json!("AAAA");
    fs::write(&bundle_path, unsigned_envelope.to_string()).unwrap();
    assert_contains(
        &harness.run_command(&verify, 1).stdout,
        "unknown field `payload`",
    );

    let mut message_bundle = bundle;
    message_bundle
        .as_object_mut()
        .unwrap()
        .remove("dsseEnvelope");
    message_bundle["messageSignature"] = json!({"signature": "AAAA"});
    fs::write(&bundle_path, message_bundle.to_string()).unwrap();
    assert_contains(
        &harness.run_command(&verify, 1).stdout,
        "must hold a dsseEnvelope",
    );
}

#[test]
fn predicate_that_cosign_cannot_parse_is_not_submitted() {
    let harness = Harness::start_default();
    let file = harness.write_files("file", 1);
    let attest = format!("{SIGN} {PROVENANCE} --predicate predicate {file}");
    for (predicate, expected) in [
        (
            r#"{"a":[{"b":1,"\u0062":2}]}"#,
            r#"the key "b" is repeated"#,
        ),
        (r#"{"name":"caf\udce9.txt"}"#, "surrogate"),
        (r#"{"\udce9":1}"#, "surrogate"),
        (r#"{"size":1e999}"#, "number out of range"),
    ] {
        fs::write(harness.get_path("predicate"), predicate).unwrap();
        assert_contains(&harness.run_command(&attest, 1).stderr, expected);
    }
    assert!(harness.list_request_ids("").is_empty());
    let predicate = r#"{"a":{"a":[null,true,-1,1e308,"\ud83d\ude00"]},"A":{"a":0}}"#;
    fs::write(harness.get_path("predicate"), predicate).unwrap();
    harness.run_command(&attest, 0);
}

#[test]
fn rerun_repairs_a_sigstore_bundle_and_keeps_its_verification_material() {
    let harness = Harness::start_default();
    let file = harness.write_files("file", 1);
    let sign = format!("{SIGN} --format sigstore {file}");
    harness.run_command(&sign, 0);
    let bundle_name = format!("{file}.sigstore.json");
    let original = read_json(&harness, &bundle_name);
    let repair_bundle = |text: String| {
        fs::write(harness.get_path(&bundle_name), text).unwrap();
        let report = harness.run_json_command(&sign, 0);
        assert_eq!(report["files"][0]["state"], "already_signed");
        read_json(&harness, &bundle_name)
    };
    let mut timestamped = original.clone();
    timestamped["verificationMaterial"]["timestampVerificationData"] =
        json!({"rfc3161Timestamps": [{"signedTimestamp": "AAAA"}]});
    assert_eq!(repair_bundle(format!("\u{feff}{timestamped}")), timestamped);

    let mut damaged = timestamped.clone();
    damaged["dsseEnvelope"]["comment"] = json!("unknown field");
    assert_eq!(repair_bundle(damaged.to_string()), timestamped);
    damaged["dsseEnvelope"]["signatures"][0]["keyid"] = Value::Null;
    assert_eq!(repair_bundle(damaged.to_string()), timestamped);
    damaged["verificationMaterial"] = json!({});
    assert_eq!(repair_bundle(damaged.to_string()), original);

    let indented = format!("{timestamped:#}");
    repair_bundle(indented.clone());
    let text = fs::read_to_string(harness.get_path(&bundle_name)).unwrap();
    assert_eq!(text, indented);
}
