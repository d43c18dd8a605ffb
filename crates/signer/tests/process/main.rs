//! The driver, in a process of its own.

mod audit_heads;
mod audit_sync;
mod benchmark;
mod cluster;
mod extracts;
mod hook_children;
mod vm_generation;

use std::{fs, time::Duration};

use frostproof_evidence::parse_bundle_json;
use frostproof_protocol::{
    Canonical, PolicyReason,
    wire::{
        DeclineReason::*,
        GatewayToSigner,
        RoundOutcome::{Decline, PolicyDecline, Share},
        SignerToGateway, decode_message, encode_message,
    },
};
use frostproof_provision::{approvals::Decisions, save_key_shares, save_manifest};
use frostproof_signer::{Config, audit::read_log, fixture::write_vm_generation};
use rustix::process::Signal;

use self::cluster::{Cluster, wait_for};

async fn wait_until(is_done: impl Fn() -> bool) {
    wait_for(async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn signs_reports_and_logs_then_flushes_on_sigterm() {
    let mut cluster = Cluster::start("worker_threads = 2").await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    let report = decode_message(&cluster.gateway.receive_frame().await).unwrap();
    assert!(matches!(report, SignerToGateway::Headers(headers) if headers.len() == 1));
    wait_until(|| cluster.read_logged_names() == ["a"]).await;

    assert!(matches!(cluster.request_share(1, "b").await, Share(_)));
    cluster.send_signal(Signal::TERM);
    assert!(cluster.wait_for_exit().await.success());
    assert_eq!(cluster.read_logged_names(), ["a", "b"]);
}

#[tokio::test]
async fn sole_coordinator_is_served_on_a_low_disk_which_is_logged() {
    let settings = format!("limits.min_free_disk_bytes = {}", i64::MAX);
    let mut cluster = Cluster::start(&settings).await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    cluster
        .wait_for_log("below limits.min_free_disk_bytes")
        .await;
    assert!(matches!(cluster.request_share(0, "b").await, Share(_)));
}

#[tokio::test]
async fn log_holds_the_record_after_sigkill_at_the_reply() {
    let mut cluster = Cluster::start("").await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;
    assert_eq!(cluster.read_logged_names(), ["a"]);
}

#[tokio::test]
async fn lost_record_of_a_share_is_reported_also_after_a_restart() {
    let mut cluster = Cluster::start("").await;
    let directory = cluster.get_path("data/audit");
    let path = directory.join("00000001.jsonl");
    let earlier_bytes = fs::read(&path).unwrap();
    for file_name in ["a", "b"] {
        assert!(matches!(
            cluster.request_share(0, file_name).await,
            Share(_)
        ));
        cluster.send_signal(Signal::KILL);
        cluster.wait_for_exit().await;
        fs::write(&path, &earlier_bytes).unwrap();
        assert_eq!(read_log(&directory, drop).unwrap().lost_ends.len(), 1);
        cluster.start_signer().await;
    }
}

/// The second round repeats the statement, so it has no audit record of its own.
#[tokio::test]
async fn reports_its_headers_after_sigkill_at_the_reply() {
    let mut cluster = Cluster::start("").await;
    for _ in 0..2 {
        assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    }
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;
    cluster.start_signer().await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    let report = decode_message(&cluster.gateway.receive_frame().await).unwrap();
    let SignerToGateway::Headers(headers) = report else {
        panic!("{report:?} is no header report");
    };
    let counters = Vec::from_iter(headers.iter().map(|header| header.body.round_id.counter));
    assert!(counters.ends_with(&[1, 0]), "{counters:?}");
}

#[tokio::test]
async fn signer_that_loses_its_disk_reports_only_later_headers() {
    let mut cluster = Cluster::start("").await;
    for _ in 0..2 {
        assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    }
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;
    fs::remove_dir_all(cluster.get_path("data")).unwrap();
    cluster.start_signer().await;
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
    let report = decode_message(&cluster.gateway.receive_frame().await).unwrap();
    let SignerToGateway::Headers(headers) = report else {
        panic!("{report:?} is no header report");
    };
    let counters = Vec::from_iter(headers.iter().map(|header| header.body.round_id.counter));
    assert_eq!(counters, [2]);
}

#[tokio::test]
async fn stops_when_the_configured_vmclock_device_has_no_counter() {
    let mut cluster = Cluster::create("vmclock_device = 'vmclock'");
    fs::write(
        cluster.get_path("vmclock"),
        [b"VCLK".as_slice(), &[0; 108]].concat(),
    )
    .unwrap();
    cluster.spawn_signer();
    cluster
        .wait_for_log("vmclock: the device has no VM generation counter")
        .await;
    assert!(!cluster.wait_for_exit().await.success());
}

#[tokio::test]
async fn withholds_the_share_of_a_round_that_spans_a_restore() {
    let mut cluster = Cluster::create("");
    let [device, started, resumed] =
        ["vmclock", "started", "resumed"].map(|name| cluster.get_path(name));
    let script = r#"touch "$0"; until [ -e "$1" ]; do sleep 0.02; done; echo allow"#;
    cluster.write_config(&format!(
        "vmclock_device = 'vmclock'
        [policy.hook]
        program = '/bin/sh'
        timeout_ms = 100000
        arguments = ['-c', '{script}', {started:?}, {resumed:?}]"
    ));
    write_vm_generation(&device, 1);
    cluster.start_signer().await;
    let request = cluster.create_request(0, "a");
    cluster.send_request(request.clone());
    wait_until(|| started.exists()).await;
    write_vm_generation(&device, 2);
    fs::write(resumed, "").unwrap();

    cluster.coordinator.expect_reconnect().await;
    cluster.pool.clear();
    cluster.announce_leader().await;
    assert_eq!(cluster.receive_message().await, None);
    cluster.send_request(request);
    assert_eq!(cluster.receive_outcome().await, Decline(UnknownCommitment));
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
}

#[tokio::test]
async fn restarts_after_sigkill_and_declines_old_commitments() {
    let mut cluster = Cluster::start("").await;
    let request = cluster.create_request(0, "a");
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;
    cluster.start_signer().await;
    cluster.send_request(request);
    assert_eq!(cluster.receive_outcome().await, Decline(UnknownCommitment));
    assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
}

#[tokio::test]
async fn reconnects_with_a_new_pool_after_a_malformed_frame() {
    let mut cluster = Cluster::start("").await;
    let request = cluster.create_request(0, "a");
    cluster.coordinator.send_frame([0xff; 9]);
    cluster.accept_pool().await;
    cluster.send_request(request);
    assert_eq!(cluster.receive_outcome().await, Decline(UnknownCommitment));
}

#[tokio::test]
async fn stops_with_a_corrupt_share() {
    let mut cluster = Cluster::create("");
    let mut shares = cluster.peers.deployment.shares[0].clone();
    shares[3].secret[0] ^= 1;
    save_key_shares(cluster.get_path("shares.json"), &shares).unwrap();
    cluster.spawn_signer();
    cluster
        .wait_for_log("the key share of group group-3 is invalid")
        .await;
    assert!(!cluster.wait_for_exit().await.success());
}

#[tokio::test]
async fn stops_when_the_policy_has_an_unknown_group() {
    let mut cluster = Cluster::create("policy.groups.typo.formats = []");
    cluster.spawn_signer();
    cluster
        .wait_for_log("typo, but the manifest has no such")
        .await;
    assert!(!cluster.wait_for_exit().await.success());
}

#[tokio::test]
async fn unknown_requester_allows_nothing_and_no_reload_adds_one() {
    let mut cluster = Cluster::start("policy.groups.group-0.requesters = ['removed']").await;
    cluster
        .wait_for_log("removed, but the manifest has no such")
        .await;
    assert!(matches!(
        cluster.request_share(0, "a").await,
        PolicyDecline(_)
    ));

    cluster.write_config("policy.default.requesters = ['removed', 'typo']");
    cluster.send_signal(Signal::HUP);
    let line = cluster.wait_for_log("reload refused").await;
    assert!(
        line.contains("typo, but the manifest has no such"),
        "{line}"
    );
    assert!(matches!(cluster.request_share(1, "a").await, Share(_)));
}

#[tokio::test]
async fn applies_a_withdrawal_without_a_signal_even_if_another_file_is_invalid() {
    for invalid_file in [
        "unused",
        "signer.toml",
        "manifest.json",
        "shares.json",
        "key.json",
    ] {
        let mut cluster = Cluster::start("").await;
        assert!(matches!(cluster.request_share(0, "a").await, Share(_)));
        fs::write(cluster.get_path(invalid_file), "{").unwrap();
        fs::remove_file(cluster.get_path("key.approvals.json")).unwrap();
        cluster.wait_for_log("reloaded").await;
        assert_eq!(cluster.request_share(0, "a").await, Decline(Unauthorized));
    }
}

#[tokio::test]
async fn change_of_the_approvals_keeps_the_policy_in_force() {
    let mut cluster = Cluster::start("policy.default.name_patterns = ['a']").await;
    cluster.write_config("");
    let approvals = cluster.peers.create_approvals(0);
    (approvals.save(&cluster.get_path("key.approvals.json"))).unwrap();
    cluster.wait_for_log("reloaded").await;
    let outcome = cluster.request_share(0, "b").await;
    assert!(matches!(outcome, PolicyDecline(_)), "{outcome:?}");
}

#[tokio::test]
async fn names_an_invalid_setting() {
    for (settings, expected) in [
        ("policy.default.name_pattern = []", "name_pattern"),
        (
            "limits.initial_pool_size = 5000",
            "limits.initial_pool_size is 5000",
        ),
        ("limits.rounds_per_second = 0", "limits.rounds_per_second"),
        (
            "limits.bytes_per_second = 1000",
            "limits.bytes_per_second is 1000",
        ),
    ] {
        let cluster = Cluster::create(settings);
        let error = format!(
            "{:#}",
            Config::load(cluster.get_path("signer.toml")).unwrap_err()
        );
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn reloads_manifest_and_policy_and_keeps_its_pool() {
    let mut cluster = Cluster::create("");
    let manifest_path = cluster.get_path("manifest.json");
    let mut document = cluster.peers.deployment.document.clone();
    let last_group = document.groups.pop().unwrap();
    save_manifest(&manifest_path, &document).unwrap();
    cluster.start_signer().await;
    assert_eq!(cluster.request_share(23, "a").await, Decline(UnknownGroup));

    fs::write(&manifest_path, "{").unwrap();
    cluster.send_signal(Signal::HUP);
    cluster.wait_for_log("reload refused").await;
    assert!(matches!(cluster.request_share(0, "b").await, Share(_)));

    document.groups.push(last_group);
    document.serial += 1;
    save_manifest(&manifest_path, &document).unwrap();
    cluster.write_config("policy.default.name_patterns = ['a']");
    cluster.send_signal(Signal::HUP);
    cluster.wait_for_log("reloaded").await;
    assert!(matches!(cluster.request_share(23, "a").await, Share(_)));
    assert!(matches!(
        cluster.request_share(0, "b").await,
        PolicyDecline(_)
    ));
}

#[tokio::test]
async fn runs_the_policy_hook_beside_other_rounds() {
    let mut cluster = Cluster::start(
        r#"[policy.hook]
        program = "/bin/sh"
        timeout_ms = 100000
        arguments = ["-c", '''case "$(cat)" in
            *'"names":["slow"]'*) while kill -0 $PPID; do sleep 0.1; done;;
            *'"names":["allowed"]'*) printf 'allow\r\n';;
            *'"names":["denied"]'*) echo deny;;
            *'"names":["failed"]'*) echo allow; exit 1;;
            *'"names":["verbose"]'*) yes allow;;
        esac''']"#,
    )
    .await;
    let request = cluster.create_request(0, "slow");
    cluster.send_request(request);
    assert!(matches!(
        cluster.request_share(0, "allowed").await,
        Share(_)
    ));
    let outcome = cluster.request_share(0, "denied").await;
    assert!(
        matches!(outcome, PolicyDecline(item) if item.body.reason == PolicyReason::DeniedByHook)
    );
    for file_name in ["failed", "verbose", "silent"] {
        assert_eq!(
            cluster.request_share(0, file_name).await,
            Decline(HookUnavailable)
        );
    }
}

#[tokio::test]
async fn hook_process_outlasts_a_change_of_the_approvals() {
    let mut cluster = Cluster::create("");
    let [runs, resumed] = ["runs", "resumed"].map(|name| cluster.get_path(name));
    let script = r#"echo run >> "$0"; until [ -e "$1" ] || ! kill -0 $PPID; do sleep 0.02; done; echo allow"#;
    cluster.write_config(&format!(
        "[policy.hook]
        program = '/bin/sh'
        timeout_ms = 100000
        arguments = ['-c', '{script}', {runs:?}, {resumed:?}]"
    ));
    cluster.start_signer().await;
    let request = cluster.create_request(0, "a");
    cluster.send_request(request);
    wait_until(|| fs::read(&runs).is_ok_and(|bytes| !bytes.is_empty())).await;
    let approvals = cluster.peers.create_approvals(0);
    (approvals.save(&cluster.get_path("key.approvals.json"))).unwrap();
    cluster.wait_for_log("reloaded").await;
    fs::write(resumed, "").unwrap();
    assert!(matches!(cluster.receive_outcome().await, Share(_)));
    assert_eq!(fs::read_to_string(runs).unwrap(), "run\n");
}

#[tokio::test]
async fn declines_when_the_policy_hook_times_out_or_is_missing() {
    for (settings, cause) in [
        (
            "program = '/bin/sleep', arguments = ['600'], timeout_ms = 50",
            "timeout_ms (50)",
        ),
        ("program = 'missing'", "cannot start the program"),
        (
            "program = 'missing'",
            "policy.hook.program cannot be executed",
        ),
    ] {
        let mut cluster = Cluster::start(&format!("policy.hook = {{ {settings} }}")).await;
        assert_eq!(
            cluster.request_share(0, "a").await,
            Decline(HookUnavailable)
        );
        cluster.wait_for_log(cause).await;
    }
}

#[tokio::test]
#[ignore = "needs strace"]
async fn survives_a_sighup_that_a_stock_tool_injects_during_the_start() {
    let mut cluster = Cluster::create("");
    let mut command = tokio::process::Command::new("strace");
    // With `-D`, the signer is the child that the test ends.
    command
        .args(["-D", "--trace=flock", "--inject=flock:signal=HUP:when=1"])
        .arg(&cluster.program)
        .arg("--config")
        .arg(cluster.get_path("signer.toml"));
    cluster.spawn_command(&mut command);
    cluster.wait_for_log("signer started").await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn declines_on_a_full_disk_and_loses_no_record() {
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    let mut cluster = Cluster::start("").await;
    let original_limit = getrlimit(Resource::Fsize);
    let zero_limit = Rlimit {
        current: Some(0),
        ..original_limit
    };
    prlimit(Some(cluster.get_pid()), Resource::Fsize, zero_limit).unwrap();
    assert_eq!(
        cluster.request_share(0, "a").await,
        Decline(AuditLogUnavailable)
    );
    cluster.wait_for_log("cannot write the audit log").await;
    assert_eq!(
        cluster.request_share(0, "b").await,
        Decline(AuditLogUnavailable)
    );

    prlimit(Some(cluster.get_pid()), Resource::Fsize, original_limit).unwrap();
    cluster.wait_for_log("writable again").await;
    assert_eq!(cluster.read_logged_names(), ["a"]);
    assert!(matches!(cluster.request_share(0, "b").await, Share(_)));
}

#[tokio::test]
async fn declines_on_a_blocked_disk_and_still_observes() {
    let mut cluster = Cluster::create("");
    // Reading a named pipe that nobody writes blocks like a hung disk.
    fs::create_dir_all(cluster.get_path("data/audit")).unwrap();
    let mut command = std::process::Command::new("mkfifo");
    assert!(
        command
            .arg(cluster.get_path("data/audit/00000001.jsonl"))
            .status()
            .unwrap()
            .success()
    );
    cluster.start_signer().await;
    let request = cluster.create_request(0, "a");
    let case = cluster.peers.create_case(&request, 3).unwrap();
    cluster.send_request(request);
    assert_eq!(
        cluster.receive_outcome().await,
        Decline(AuditLogUnavailable)
    );

    cluster
        .gateway
        .send_frame(encode_message(&GatewayToSigner::Case(Box::new(case))));
    cluster.wait_for_log("accusing a member").await;
}

#[tokio::test]
async fn keeps_the_bundle_of_its_own_exclusion() {
    let mut cluster = Cluster::start("").await;
    let request = cluster.create_request(0, "a");
    let case = cluster.peers.create_case(&request, 0).unwrap();
    let evidence = cluster.peers.create_exclusion(case.proof);
    cluster
        .gateway
        .send_frame(encode_message(&GatewayToSigner::Evidence(evidence.clone())));
    cluster.wait_for_log("this signer is excluded").await;
    let path = cluster.get_path(&format!(
        "data/evidence/exclusion-{}.json",
        evidence.compute_hash()
    ));
    wait_until(|| path.exists()).await;
    assert_eq!(
        parse_bundle_json(&fs::read(path).unwrap()).unwrap(),
        evidence
    );
}

#[tokio::test]
async fn skipped_group_does_not_count_as_unapproved() {
    let mut cluster = Cluster::create("");
    fs::remove_file(cluster.get_path("key.approvals.json")).unwrap();
    let manifest = cluster.peers.manifest.clone();
    let groups = Vec::from_iter(manifest.get_groups().values().map(|group| &**group));
    let path = cluster.get_path("key.decisions.json");
    Decisions::update_file(&path, |decisions| decisions.skip_groups(&groups)).unwrap();
    // The warnings are in this order, so any other would come first.
    let last_group = groups[groups.len() - 1];
    Decisions::update_file(&path, |decisions| decisions.join_groups(&[last_group])).unwrap();
    cluster.spawn_signer();
    for group in [last_group, groups[1]] {
        let line = cluster.wait_for_log("frostproof manifest approve").await;
        assert!(line.ends_with(&group.get_id().to_string()), "{line}");
        Decisions::update_file(&path, |decisions| {
            decisions.skip_groups(&groups);
            decisions.join_groups(&groups[1..2]);
        })
        .unwrap();
    }
}
