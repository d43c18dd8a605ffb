//! Digests, OpenPGP and minisign through the commands.

use std::fs;

use frostproof_client::{Client, SignRequest};
use frostproof_formats::create_statement;
use frostproof_protocol::{Format, Hash};
use serde_json::json;

use crate::{harness::*, support::call_gateway};

#[test]
fn signature_of_a_digest_verifies_for_the_file_and_the_request_shows_it() {
    let harness = Harness::start_default();
    let digest = Hash::digest(b"content");
    for format in ["dsse", "sshsig"] {
        let arguments = format!("--group group-0 --format {format} {format}-image");
        let report =
            harness.run_json_command(&format!("sign --digest sha256:{digest} {arguments}"), 0);
        harness.run_command(&format!("verify --digest sha256:{digest} {arguments}"), 0);
        harness.run_command(
            &format!("verify --digest sha256:{} {arguments}", Hash([0; 32])),
            1,
        );
        fs::write(harness.get_path(&format!("{format}-image")), "content").unwrap();
        harness.run_command(&format!("verify {arguments}"), 0);
        let id = report["files"][0]["request_id"].as_str().unwrap();
        let request = harness.run_json_command(&format!("requests {id}"), 0);
        assert_eq!(
            request["digest_hex"],
            json!((format == "sshsig").then_some(digest))
        );
        let text = harness.run_command(&format!("requests {id}"), 0).stdout;
        let submission = &request["submission"];
        assert_eq!(submission["statement"]["format"], format);
        assert_eq!(
            submission["statement"]["payload"].is_string(),
            format == "dsse"
        );
        assert_contains(&text, submission["digest_hex"].as_str().unwrap());
        assert!(!text.contains("statement.payload "), "{text}");
    }
    for (arguments, expected) in [
        ("sha256:00 a".to_owned(), "64 hex digits"),
        ("md5:00 a".to_owned(), "unknown algorithm"),
        (format!("sha256:{digest} a b"), "one FILE"),
        (
            format!("sha256:{digest} --format openpgp a"),
            "needs the file itself",
        ),
    ] {
        let output = harness.run_command(&format!("sign --group group-0 --digest {arguments}"), 2);
        assert_contains(&output.stderr, expected);
    }
}

/// Signs, loses a signature file, and signs again without a new request.
fn check_rerun(harness: &Harness, options: &str, extension: &str) {
    let files = harness.write_files("package", 3);
    let sign = format!("sign --group group-0 {options} {files}");
    assert_contains(&harness.run_command(&sign, 0).stderr, "3 signed");
    let (path, request_ids) = (
        harness.get_path(&format!("package-0.{extension}")),
        harness.list_request_ids(""),
    );
    let expected = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    let output = harness.run_command(&format!("{sign} package-1.{extension}"), 0);
    assert_contains(&output.stderr, "1 signed, 2 already signed");
    assert_eq!(
        (fs::read(path).unwrap(), harness.list_request_ids("")),
        (expected, request_ids)
    );
    harness.run_command(&format!("verify --group group-0 {files}"), 0);
    harness.run_command(&format!("verify --group group-1 {files}"), 1);
}

#[test]
fn minisign_rerun_reattaches() {
    let harness = Harness::start_with(|options| options.dealer.formats = vec![Format::Minisign]);
    check_rerun(&harness, "--format minisign", "minisig");
}

#[test]
fn openpgp_rerun_reattaches_and_no_other_key_is_certified() {
    let harness = Harness::start_with(|options| options.dealer.formats = vec![Format::Openpgp]);
    check_rerun(&harness, "--format openpgp", "asc");
    check_rerun(&harness, "--format openpgp --cleartext", "asc");
    for (key_group, user_id) in [("group-1", "group-0"), ("group-0", "group-1")] {
        let key = harness
            .run_command(&format!("public-key --group {key_group} --format hex"), 0)
            .stdout;
        let body = json!({"format": "openpgp", "signature_type": "certification", "public_key": key.trim(), "user_id": user_id});
        wait_until(|| {
            let (status, text) = call_gateway(
                &harness.cluster.gateway_urls[0],
                &harness.token,
                "/v1/groups/group-0/requests",
                Some(&body),
            );
            assert!([403, 503].contains(&status), "{text}");
            status == 403
        });
    }
}

#[test]
fn openpgp_key_is_certified_once_even_if_another_statement_has_its_idempotency_key() {
    let harness = Harness::start_with_formats(&[Format::Dsse, Format::Openpgp]);
    let statement = create_statement(Format::Dsse, "file", "", &b""[..]).unwrap();
    let mut request = SignRequest::new("group-0".parse().unwrap(), statement);
    request.idempotency_key = "openpgp-certification-0".to_owned();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let client = Client::new(harness.create_client_options()).unwrap();
        client.submit(&request, TIMEOUT).await.unwrap();
    });
    let export_key =
        || (harness.run_command("public-key --group group-0 --format openpgp", 0)).stdout;
    assert_eq!(export_key(), export_key());
    assert_eq!(harness.list_request_ids("").len(), 2);
}

#[test]
fn namespace_is_verified_only_by_an_ssh_signature() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let verify = |options: &str, expected_status| {
        let command = format!("verify --group group-0 --namespace {options} package-0");
        harness.run_command(&command, expected_status)
    };
    harness.run_command("sign --group group-0 package-0", 0);
    verify("production", 1);
    verify("production --signature package-0.dsse.json", 1);
    let output = verify("production --format dsse", 2);
    assert_contains(&output.stderr, "--namespace needs --format sshsig");

    harness.run_command(
        "sign --group group-0 --format sshsig --namespace staging package-0",
        0,
    );
    assert_contains(&verify("production", 1).stdout, "namespace \"staging\"");
    verify("staging", 0);
    verify("staging --format sshsig", 0);
}
