//! `frostproof status`, `groups`, `requests` and `tokens`, and HTTPS.

use std::{fs, time::Instant};

use frostproof_provision::files::{Access, replace_file};

use crate::harness::*;

#[test]
fn shows_status_groups_and_pages_of_requests() {
    let harness = Harness::start_default();
    let files = harness.write_files("package", 1010);
    harness.run_command(&format!("sign --group group-0 --release a&b=c {files}"), 0);
    let report = harness.run_json_command(
        "sign --group group-1 --format sshsig --backfill package-0",
        0,
    );
    let id = report["files"][0]["request_id"].as_str().unwrap();

    assert_eq!(
        harness
            .list_request_ids("--release a&b=c --state signed")
            .len(),
        1010
    );
    assert_eq!(harness.list_request_ids("--group group-1"), [id]);
    let search = "--name package-1009 --requester admin --since 2020-01-01T00:00:00+02:00";
    let found = &harness.run_json_command(&format!("requests {search}"), 0)["items"][0];
    let digest = found["subjects"][0]["digests"][0].as_str().unwrap();
    let listing = harness
        .run_command(&format!("requests --digest {digest}"), 0)
        .stdout;
    assert_eq!(listing.lines().count(), 2);
    for expected in [found["id"].as_str().unwrap(), "admin", "127.0.0.1"] {
        assert_contains(&listing, expected);
    }
    assert!(
        harness
            .list_request_ids("--until 2020-01-01T00:00:00Z")
            .is_empty()
    );
    let newest = harness.run_command("requests --limit 1", 0);
    assert_contains(&newest.stdout, id);
    assert_eq!(newest.stdout.lines().count(), 2);
    assert_contains(&newest.stderr, "More than 1 requests match");
    let request = harness.run_json_command(&format!("requests {id}"), 0);
    assert_eq!(
        [&request["state"], &request["priority"]],
        ["signed", "backfill"]
    );
    assert_contains(
        &harness.run_command(&format!("requests {id}"), 0).stdout,
        "attempt_count",
    );
    assert_contains(
        &harness
            .run_command(&format!("requests {}", "0".repeat(32)), 1)
            .stderr,
        "HTTP 404",
    );

    assert_eq!(
        harness.run_json_command("status", 0)["accepted_request_count"],
        1011
    );
    assert_contains(
        &harness.run_command("status", 0).stdout,
        "gateway-0, gateway-1, gateway-2",
    );
    assert_eq!(
        collect_sorted(&harness.run_json_command("groups", 0)["items"], "id"),
        ["group-0", "group-1"]
    );
    assert_contains(&harness.run_command("groups", 0).stdout, "3 of 5");
    assert_contains(&harness.run_command("groups group-1", 0).stdout, "signer-4");
}

#[test]
fn status_without_a_leader_shows_the_cause() {
    let mut harness = Harness::start_default();
    for name in ["gateway-1", "gateway-2"] {
        harness.supervisor.kill_node(name).unwrap();
    }
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let stderr = harness.run_command("status --timeout-seconds=2", 1).stderr;
        if stderr.contains("cannot confirm that its state is current: no leader is known") {
            for url in &harness.cluster.gateway_urls {
                assert_contains(&stderr, url);
            }
            return;
        }
        assert!(Instant::now() < deadline, "{stderr}");
    }
}

#[test]
fn token_works_in_its_groups_until_it_is_revoked() {
    let mut harness = Harness::start_default();
    harness.write_files("package", 1);
    harness.run_command("tokens issue --name pipeline", 2);
    let issued = harness.run_json_command("tokens issue --name pipeline --group group-0", 0);
    let [token_id, token] = ["id", "token"].map(|field| issued[field].as_str().unwrap());
    let listing = harness.run_command("tokens list", 0).stdout;
    assert_contains(&listing, token_id);
    assert!(!listing.contains(token));
    let second_admin_token = harness
        .run_command("tokens issue --name operator --admin", 0)
        .stdout;

    harness.token = token.to_owned();
    assert_contains(
        &harness
            .run_command("sign --group group-1 package-0", 1)
            .stderr,
        "HTTP 403",
    );
    harness.run_command("sign --group group-0 package-0", 0);
    assert_contains(&harness.run_command("tokens list", 1).stderr, "HTTP 403");

    harness.token = second_admin_token;
    harness.run_command(&format!("tokens revoke {token_id}"), 0);
    assert!(
        !harness
            .run_command("tokens list", 0)
            .stdout
            .contains(token_id)
    );
    let revoked = harness.run_command("tokens list --revoked", 0).stdout;
    assert_contains(&revoked, &format!("{token_id}  pipeline"));
    harness.token = token.to_owned();
    assert_contains(&harness.run_command("groups", 1).stderr, "HTTP 401");
    harness.run_command("public-key --group group-0", 0);
}

pub fn start_with_https(certificate_file: String, key_file: String) -> Harness {
    let mut harness = Harness::start_with(|options| {
        let settings = toml::toml! {
            [http.tls]
            certificate_file = certificate_file
            key_file = key_file
        };
        options.settings.insert("gateway".into(), settings);
    });
    for url in &mut harness.cluster.gateway_urls {
        *url = url.replace("http:", "https:");
    }
    harness
}

#[test]
fn signs_over_https_only_with_the_right_ca_file() {
    let [trusted, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let directory = tempfile::tempdir().unwrap();
    let [certificate_file, key_file] = ["certificate.pem", "key.pem"]
        .map(|name| directory.path().join(name).display().to_string());
    fs::write(&certificate_file, trusted.cert.pem()).unwrap();
    let key_pem = trusted.signing_key.serialize_pem();
    replace_file(key_file.as_ref(), Access::Secret, key_pem.as_bytes()).unwrap();
    let harness = start_with_https(certificate_file, key_file);
    let resaved_pem = format!("\u{feff}{}", trusted.cert.pem().replace('\n', "\r\n"));
    fs::write(harness.get_path("trusted.pem"), resaved_pem).unwrap();
    fs::write(harness.get_path("other.pem"), other.cert.pem()).unwrap();
    harness.write_files("package", 1);

    let output = harness.run_command("sign --group group-0 --ca-file other.pem package-0", 1);
    assert_contains(&output.stderr, "no gateway has a trusted certificate");
    harness.run_command("sign --group group-0 --ca-file trusted.pem package-0", 0);

    // A Latin-1 comment, and the concatenation of files with byte order marks.
    let [other_pem, trusted_pem] = [other, trusted].map(|generated| generated.cert.pem());
    let bundle = format!("\u{feff}{}\u{feff}{trusted_pem}", other_pem.trim_end());
    for comment in [&b""[..], b"# Z\xfcrich\n"] {
        let bytes = [comment, bundle.as_bytes()].concat();
        fs::write(harness.get_path("bundle.pem"), bytes).unwrap();
        harness.run_command("groups --ca-file bundle.pem", 0);
    }
}

#[test]
#[ignore = "needs openssl and faketime"]
fn ca_file_accepts_the_self_signed_certificate_of_the_stock_tool() {
    for (prefix, options, expected_status) in [
        (
            "",
            "-subj /CN=gateway -addext subjectAltName=IP:127.0.0.1",
            0,
        ),
        ("", "-subj /CN=127.0.0.1", 0),
        ("", "-subj /CN=gateway", 1),
        (
            "",
            "-subj /CN=127.0.0.1 -addext subjectAltName=DNS:gateway",
            1,
        ),
        ("faketime 2020-01-01", "-subj /CN=127.0.0.1", 1),
    ] {
        let mut shell = crate::support::Shell::start();
        shell.run(&format!("{prefix} openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate {options}"));
        let get_path = |name| shell.get_directory().join(name).display().to_string();
        let harness = start_with_https(get_path("certificate"), get_path("key"));
        let output = harness.run_command(
            &format!("groups --ca-file {}", get_path("certificate")),
            expected_status,
        );
        assert_eq!(
            output
                .stderr
                .contains("no gateway has a trusted certificate"),
            expected_status == 1
        );
    }
}

#[test]
fn look_ups_explain_a_stall() {
    let mut harness = Harness::start_default();
    harness.kill_signers();
    harness.write_files("package", 1);
    wait_until(|| {
        harness.run_command("sign --group group-0 --timeout-seconds 1 package-0", 4);
        (harness.run_command("requests", 0).stdout).contains("pending (members_unavailable)")
    });
    wait_until(|| {
        let output = harness.run_command("groups group-0", 0).stdout;
        output.contains("cannot sign") && output.matches("  offline  2").count() == 5
    });
}

#[test]
#[ignore = "needs openssl"]
fn unsupported_authority_of_the_stock_tool_is_named() {
    let mut shell = crate::support::Shell::start();
    shell.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-521 -nodes -keyout ca.key -subj /CN=CA -out ca.pem
        openssl req -new -newkey rsa:2048 -nodes -keyout key -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -out request
        openssl x509 -req -in request -copy_extensions copy -CA ca.pem -CAkey ca.key -sha512 -out certificate",
    );
    let get_path = |name| shell.get_directory().join(name).display().to_string();
    let harness = start_with_https(get_path("certificate"), get_path("key"));
    let output = harness.run_command(&format!("groups --ca-file {}", get_path("ca.pem")), 1);
    assert_contains(&output.stderr, "unsupported algorithm, such as P-521");
}

#[test]
fn empty_ca_file_variable_is_unset() {
    let harness = Harness::start_default();
    let mut command = harness.create_command("groups");
    let output = command.env("FROSTPROOF_CA_FILE", "").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
