//! Signing with a CI job's own identity.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
};

use frostproof_node::get_unix_ms;
use frostproof_oidc::fixture::{IssuerServer, create_gitlab_claims};
use frostproof_provision::read_manifest;
use serde_json::{Value, json};

use crate::harness::*;

fn get_deployment_id(harness: &Harness) -> String {
    let manifest = read_manifest(&harness.cluster.manifest).unwrap();
    manifest.get_document().deployment_id.to_string()
}

fn add_publisher(harness: &Harness, server: &IssuerServer, options: &str) -> Value {
    let url = server.get_issuer().url;
    harness.run_json_command(
        &format!("publishers add --name left-pad --issuer {url} {options}"),
        0,
    )
}

fn create_github_job(harness: &Harness, server: &IssuerServer, arguments: &str) -> Command {
    let mut command = harness.create_command(arguments);
    command
        .env_remove("FROSTPROOF_TOKEN")
        .env_remove("FROSTPROOF_ID_TOKEN")
        .envs(server.list_github_variables());
    command.env("FROSTPROOF_DEPLOYMENT", get_deployment_id(harness));
    command
}

#[test]
fn refused_token_request_stops_a_list_and_names_its_line() {
    let (harness, server) = (Harness::start_default(), IssuerServer::start());
    let line =
        json!({"group": "group-0", "name": "a", "digest": format!("sha256:{}", "ab".repeat(32))});
    std::fs::write(harness.get_path("list"), format!("{line}\n")).unwrap();
    let mut command = create_github_job(&harness, &server, "sign --from list");
    command.env("ACTIONS_ID_TOKEN_REQUEST_TOKEN", "wrong");
    assert_job_result(&mut command, 1, "--start-line 1.");
}

#[track_caller]
fn assert_job_result(command: &mut Command, expected_status: i32, expected_text: &str) {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{text}");
    assert_contains(&text, expected_text);
}

#[test]
fn gitlab_job_signs_until_its_publisher_is_removed() {
    let (harness, server) = (Harness::start_default(), IssuerServer::start());
    server.lock_state().issuer.claims = create_gitlab_claims();
    server.lock_state().issuer.lifetime_seconds = 3600;
    let url = server.get_issuer().url;
    let arguments = format!(
        "publishers add --name a --all-groups --issuer {url} --claim project_path=example/left-pad"
    );
    assert_contains(
        &harness.run_command(&arguments, 1).stderr,
        "renamed or deleted",
    );
    let publisher = add_publisher(
        &harness,
        &server,
        "--group group-0 --claim project_id=20 --claim ref_type=tag",
    );
    assert_contains(
        &harness.run_command("publishers list", 0).stdout,
        "project_id=20 ref_type=tag",
    );

    let token = server
        .get_issuer()
        .create_token(&format!("frostproof:{}", get_deployment_id(&harness)));
    let files = harness.write_files("release", 1);
    let mut job = harness.create_command(&format!("sign --group group-0 {files}"));
    job.env_remove("FROSTPROOF_TOKEN")
        .env("FROSTPROOF_ID_TOKEN", token);
    assert_job_result(&mut job, 0, "");
    harness.run_command(&format!("verify --group group-0 {files}"), 0);
    let filter = format!("--token-id {}", publisher["id"].as_str().unwrap());
    assert_eq!(harness.list_request_ids(&filter).len(), 1);

    harness.run_command("publishers remove left-pad", 0);
    let files = harness.write_files("later", 1);
    let mut job_after_removal = harness.create_command(&format!("sign --group group-0 {files}"));
    job_after_removal.env_remove("FROSTPROOF_TOKEN").envs(
        job.get_envs()
            .filter_map(|(name, value)| Some((name, value?))),
    );
    assert_job_result(&mut job_after_removal, 1, "untrusted_issuer");
}

#[test]
fn github_job_renews_its_token_during_a_list() {
    const LIFETIME_SECONDS: u64 = 3;
    let (harness, server) = (Harness::start_default(), IssuerServer::start());
    add_publisher(&harness, &server, "--all-groups --claim repository_id=74");
    let mut job = create_github_job(&harness, &server, "status");
    assert_job_result(
        job.env("ACTIONS_ID_TOKEN_REQUEST_TOKEN", "other"),
        1,
        "status 401",
    );
    assert_job_result(
        job.env_remove("FROSTPROOF_DEPLOYMENT"),
        1,
        "set FROSTPROOF_DEPLOYMENT",
    );

    server.lock_state().issuer.lifetime_seconds = LIFETIME_SECONDS as i64;
    let mut job = create_github_job(&harness, &server, "sign --from -");
    let mut job = job
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut input, mut output) = (
        job.stdin.take().unwrap(),
        BufReader::new(job.stdout.take().unwrap()).lines(),
    );
    let mut sign_line = |group: &str| {
        let line =
            json!({"group": group, "name": "left-pad", "digest": format!("sha256:{:064x}", 1)});
        writeln!(input, "{line}").unwrap();
        assert_contains(&output.next().unwrap().unwrap(), r#""state":"signed""#);
    };
    sign_line("group-0");
    server.lock_state().issuer.lifetime_seconds = 300;
    let expiry_unix_ms = get_unix_ms() + 1000 * LIFETIME_SECONDS;
    wait_until(|| get_unix_ms() > expiry_unix_ms);
    sign_line("group-1");
    drop(input);
    assert!(job.wait().unwrap().success());
}

/// `create_token` takes a lifetime in seconds, and returns the token's variable and value.
fn check_expiry_statuses(harness: &Harness, create_token: impl Fn(u64) -> (&'static str, String)) {
    let format_line = |index: u64| json!({"group": "group-0", "name": "a", "digest": format!("sha256:{index:064x}")});
    // A busy machine needs a longer lifetime to sign the first line.
    for lifetime_seconds in [2, 4, 8, 16, 32] {
        let (variable, token) = create_token(lifetime_seconds);
        let expiry_unix_ms = get_unix_ms() + 1000 * lifetime_seconds;
        let create_job = |arguments| {
            let mut job = harness.create_command(arguments);
            job.env_remove("FROSTPROOF_TOKEN").env(variable, &token);
            job
        };
        let mut job = (create_job("sign --from -").stdin(Stdio::piped()))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut input = job.stdin.take().unwrap();
        let mut output = BufReader::new(job.stdout.take().unwrap()).lines();
        writeln!(input, "{}", format_line(0)).unwrap();
        if !(output.next().unwrap().unwrap()).contains(r#""state":"signed""#) {
            drop(input);
            job.wait().unwrap();
            continue;
        }
        wait_until(|| get_unix_ms() > expiry_unix_ms);
        writeln!(input, "{}", format_line(1)).unwrap();
        drop(input);
        assert_contains(&output.next().unwrap().unwrap(), r#""state":"timed_out""#);
        assert_eq!(job.wait().unwrap().code(), Some(4));

        // A loop that repeats the command after status 4 ends.
        harness.write_files("release", 1);
        wait_until(|| {
            let output = create_job("sign --group group-0 release-0").output();
            output.unwrap().status.code() == Some(1)
        });
        return;
    }
    panic!("no token signed a line");
}

#[test]
fn id_token_that_expires_during_a_run_exits_as_timed_out() {
    let (harness, server) = (Harness::start_default(), IssuerServer::start());
    add_publisher(&harness, &server, "--all-groups --claim repository_id=74");
    let audience = format!("frostproof:{}", get_deployment_id(&harness));
    check_expiry_statuses(&harness, |lifetime_seconds| {
        let mut issuer = server.get_issuer();
        issuer.lifetime_seconds = lifetime_seconds as i64;
        ("FROSTPROOF_ID_TOKEN", issuer.create_token(&audience))
    });
}

#[test]
fn issued_token_that_expires_during_a_run_exits_as_timed_out() {
    let harness = Harness::start_default();
    check_expiry_statuses(&harness, |seconds| {
        let arguments =
            format!("tokens issue --name job --all-groups --expires-in-seconds {seconds}");
        (
            "FROSTPROOF_TOKEN",
            harness.run_command(&arguments, 0).stdout,
        )
    });
}
