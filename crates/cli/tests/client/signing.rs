//! `frostproof sign`, `verify` and `public-key`.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use frostproof::cluster::{NodeRole, Signal};
use frostproof_protocol::Format;

use crate::{harness::*, support::call_gateway};

#[test]
fn signs_and_verifies_files_in_both_formats() {
    let harness = Harness::start_default();
    let files = harness.write_files("package", 3);
    for (format, extension, key_format) in [("dsse", "dsse.json", "pem"), ("sshsig", "sig", "ssh")]
    {
        let command = format!("sign --group group-0 --format {format} {files}");
        let signature_name = format!("package-1.{extension}");
        assert_contains(&harness.run_command(&command, 0).stdout, &signature_name);
        let key = harness.run_command(
            &format!("public-key --group group-0 --format {key_format}"),
            0,
        );
        fs::write(harness.get_path("group.pub"), key.stdout).unwrap();
        harness.run_command(
            &format!("verify --public-key group.pub --format {format} {files}"),
            0,
        );

        // A damaged signature file is restored from the same request, and is not itself signed.
        let signature = fs::read(harness.get_path(&signature_name)).unwrap();
        fs::write(harness.get_path(&signature_name), "").unwrap();
        let rerun = harness.run_json_command(&format!("{command} {signature_name} package-0"), 0);
        assert_eq!(
            collect_sorted(&rerun["files"], "state"),
            ["already_signed", "already_signed", "signed"]
        );
        assert_eq!(
            fs::read(harness.get_path(&signature_name)).unwrap(),
            signature
        );
    }
    assert_eq!(harness.list_request_ids("").len(), 6);

    let output = harness.run_command("sign --group group-0 --namespace git package-0", 2);
    assert_contains(&output.stderr, "--namespace needs --format sshsig");
    let output = harness.run_command("sign --group group-0 --token= package-0", 1);
    assert_contains(&output.stderr, "set FROSTPROOF_TOKEN");
    harness.run_command("verify --group group-0 --token= package-0", 0);
    harness.run_command("verify --group group-1 package-0", 1);
    fs::write(harness.get_path("package-1"), "modified").unwrap();
    let report = harness.run_json_command(&format!("verify --group group-0 {files}"), 1);
    let verified = [0, 1, 2].map(|index| report["files"][index]["verified"].as_bool().unwrap());
    assert_eq!(verified, [true, false, true]);
    harness.run_command(&format!("sign --group group-0 {files}"), 0);
    harness.run_command(
        &format!("verify --manifest cluster/manifest.json --group group-0 {files}"),
        0,
    );
}

#[test]
fn raw_signature_verifies_only_when_that_format_is_requested() {
    let harness = Harness::start_with(|options| options.dealer.formats = vec![Format::Raw]);
    harness.write_files("note", 1);
    fs::write(harness.get_path("large"), vec![0; (8 << 20) + 1]).unwrap();
    let output = harness.run_command("sign --group group-0 --format raw note-0 large", 1);
    assert_contains(
        &output.stderr,
        "not signed: large: payload is larger than the limit",
    );
    harness.run_command("verify --group group-0 --format raw note-0", 0);
    assert_contains(
        &harness
            .run_command("verify --group group-0 note-0", 1)
            .stdout,
        "needs --format raw",
    );
    assert_contains(
        &harness.run_command("sign --group group-0 note-0", 1).stderr,
        "format_not_allowed",
    );
}

#[test]
fn wrong_pinned_key_or_input_fails_and_names_the_cause() {
    let harness = Harness::start_default();
    harness.write_files("package", 2);
    fs::write(
        harness.get_path("other.pub"),
        harness.cluster.groups[1].public_key.to_string(),
    )
    .unwrap();
    let output = harness.run_command("sign --group group-0 --public-key other.pub package-0", 1);
    assert_contains(&output.stderr, "does not verify under the group key");
    assert!(!harness.get_path("package-0.dsse.json").exists());

    let output = harness.run_command("sign --group group-0 missing cluster package-1", 1);
    assert_contains(&output.stderr, "not signed: missing: No such file");
    assert_contains(&output.stderr, "not signed: cluster: Is a directory");
    assert_eq!(output.stdout, "package-1.dsse.json\n");
    assert_contains(
        &harness
            .run_command("sign --group group-9 package-0", 1)
            .stderr,
        "HTTP 404",
    );
    harness.run_command("sign --group group-0 --format pgp package-0", 2);
}

#[test]
fn only_a_listed_requester_key_authorizes() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let command = "sign --group group-0 --manifest cluster/manifest.json package-0 --requester-key";
    let output = harness.run_command(&format!("{command} cluster/nodes/signer-0/node.key"), 1);
    assert_contains(&output.stderr, "HTTP 403");
    harness.run_command(&format!("{command} cluster/client-0.key"), 0);
}

#[test]
fn killed_sign_reattaches_to_its_pending_requests() {
    let mut harness = Harness::start_default();
    harness.kill_signers();
    let command = format!(
        "sign --group group-0 --release 1.0 {}",
        harness.write_files("package", 20)
    );
    let mut process = harness
        .create_command(&command)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    wait_until(|| harness.list_request_ids("--state pending").len() == 20);
    process.kill().unwrap();
    process.wait().unwrap();
    let pending_ids = harness.list_request_ids("--state pending");

    harness.restart_signers();
    let report = harness.run_json_command(&command, 0);
    assert_eq!(collect_sorted(&report["files"], "request_id"), pending_ids);
    assert_eq!(harness.list_request_ids(""), pending_ids);
}

#[test]
fn throttled_release_lists_what_is_missing_and_resumes() {
    let mut harness = Harness::start_with(|options| {
        let settings = toml::toml! { http.admission.max_pending_requests_per_group = 10 };
        options.settings.insert("gateway".into(), settings);
    });
    let first_files = harness.write_files("first", 5);
    harness.run_command(&format!("sign --group group-0 {first_files}"), 0);
    harness.kill_signers();
    let files = format!("{first_files} {}", harness.write_files("second", 30));
    let command = format!("sign --group group-0 {files}");
    let mut stderr = String::new();
    wait_until(|| {
        stderr = harness
            .run_command(&format!("{command} --timeout-seconds 3"), 4)
            .stderr;
        stderr.contains("HTTP 429")
    });
    for index in 0..30 {
        assert_contains(&stderr, &format!("no result: second-{index}: timed out"));
    }
    assert_contains(&stderr, "5 already signed, 30 timed out");
    assert!(harness.list_request_ids("").len() < 35);

    harness.restart_signers();
    harness.run_command(&command, 0);
    harness.run_command(&format!("verify --group group-0 {files}"), 0);
    assert_eq!(harness.list_request_ids("").len(), 35);
}

#[test]
fn refusal_is_final_until_retry_refused_submits_one_new_request() {
    let mut harness = Harness::start_with(|options| {
        let settings = toml::toml! { policy.default.name_patterns = ["stable-*"] };
        options.settings.insert("signer".into(), settings);
    });
    let files = [
        harness.write_files("stable", 1),
        harness.write_files("nightly", 1),
    ]
    .join(" ");
    let command = format!("sign --group group-0 {files}");
    let retry_command = format!("{command} --retry-refused");
    assert_contains(&harness.run_command(&command, 3).stderr, "policy_declined");
    harness.run_command(&retry_command, 3);
    assert_eq!(harness.list_request_ids("--state refused").len(), 2);

    for node in harness
        .cluster
        .nodes
        .iter()
        .filter(|node| node.role == NodeRole::Signer)
    {
        let config = fs::read_to_string(&node.config).unwrap();
        fs::write(&node.config, config.replace("stable-*", "*")).unwrap();
    }
    harness.restart_signers();
    harness.run_command(&command, 3);
    harness.run_command(&retry_command, 0);
    fs::remove_file(harness.get_path("nightly-0.dsse.json")).unwrap();
    harness.run_command(&retry_command, 0);
    assert_eq!(harness.list_request_ids("").len(), 4);
}

/// Closes `output` at the first bytes that `is_forwarded` rejects.
pub fn relay_bytes(
    mut input: TcpStream,
    mut output: TcpStream,
    is_forwarded: impl Fn(&mut [u8]) -> bool + Send + 'static,
) {
    thread::spawn(move || -> io::Result<()> {
        let mut buffer = [0; 4096];
        while let byte_count @ 1.. = input.read(&mut buffer)?
            && is_forwarded(&mut buffer[..byte_count])
        {
            output.write_all(&buffer[..byte_count])?;
        }
        output.shutdown(Shutdown::Both)
    });
}

/// Returns the URL of a proxy that closes the connection in place of the first response to a POST.
fn start_lossy_proxy(gateway_url: &str) -> String {
    let address = gateway_url.replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let [has_posted, has_dropped] = <[Arc<AtomicBool>; 2]>::default();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, gateway) = (listener.accept()?.0, TcpStream::connect(&address)?);
            let posted = has_posted.clone();
            let forward_call = move |bytes: &mut [u8]| {
                posted.fetch_or(bytes.starts_with(b"POST"), SeqCst);
                true
            };
            relay_bytes(client.try_clone()?, gateway.try_clone()?, forward_call);
            let (posted, dropped) = (has_posted.clone(), has_dropped.clone());
            let forward_response =
                move |_: &mut [u8]| !posted.load(SeqCst) || dropped.swap(true, SeqCst);
            relay_bytes(gateway, client, forward_response);
        }
    });
    url
}

#[test]
fn retry_refused_does_not_replace_its_own_request_after_a_lost_response() {
    let mut harness = Harness::start_with(|options| {
        let settings = toml::toml! { policy.default.name_patterns = ["stable-*"] };
        options.settings.insert("signer".into(), settings);
    });
    harness.cluster.gateway_urls = vec![start_lossy_proxy(&harness.cluster.gateway_urls[0])];
    let file = harness.write_files("nightly", 1);
    harness.run_command(&format!("sign --group group-0 --retry-refused {file}"), 3);
    assert_eq!(harness.list_request_ids("").len(), 1);
}

#[test]
fn rate_limit_delays_requests_until_the_signers_raise_it() {
    let harness = Harness::start_with(|options| {
        let settings = toml::toml! { policy.rate_limit.statements_per_minute = 1 };
        options.settings.insert("signer".to_owned(), settings);
    });
    let command = format!(
        "sign --group group-0 {}",
        harness.write_files("package", 50)
    );
    let mut signing = harness
        .create_command(&command)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let signers = harness
        .cluster
        .nodes
        .iter()
        .filter(|node| node.role == NodeRole::Signer);
    wait_until(|| {
        signers.clone().any(|node| {
            let (_, metrics) = call_gateway(node.get_metrics_address(), "", "/metrics", None);
            metrics
                .lines()
                .any(|line| line.contains("RateLimited") && !line.ends_with(" 0"))
        })
    });
    assert_eq!(signing.try_wait().unwrap(), None);

    for node in signers {
        let config = fs::read_to_string(&node.config).unwrap();
        fs::write(
            &node.config,
            config.replace("per_minute = 1", "per_minute = 1000"),
        )
        .unwrap();
        harness
            .supervisor
            .send_signal(&node.name, Signal::HUP)
            .unwrap();
    }
    assert!(signing.wait().unwrap().success());
    assert_eq!(harness.list_request_ids("").len(), 50);
}

#[test]
fn token_that_reaches_no_reader_is_an_error() {
    let harness = Harness::start_default();
    let mut command = harness.create_command("tokens issue --name pipeline --all-groups");
    let writer = io::pipe().unwrap().1;
    let output = command.stdout(writer).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(
        &String::from_utf8_lossy(&output.stderr),
        "the token is lost",
    );
}

#[test]
fn closed_standard_error_does_not_change_the_exit_status() {
    let harness = Harness::start_default();
    harness.write_files("package", 2);
    for (arguments, expected_status) in [
        ("sign --group group-0 package-0 package-1", 0),
        ("sign --group group-0 missing", 1),
        ("requests --limit 1", 0),
        ("groups group-9", 1),
    ] {
        let writer = io::pipe().unwrap().1;
        let output = harness.create_command(arguments).stderr(writer).output();
        assert_eq!(
            output.unwrap().status.code(),
            Some(expected_status),
            "{arguments}"
        );
    }
}
