//! The signers' policies and audit logs, and `frostproof audit`.

use std::{fs, path::Path, process::Command};

use frostproof_protocol::{Hash, PublicKey, RequesterSignature, Signature};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;

/// Returns standard output, or standard error after a failure.
fn run_audit(data_dir: &Path, arguments: &str) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_frostproof"))
        .arg("audit")
        .args(arguments.split(' '))
        .arg("--data-dir")
        .arg(data_dir)
        .output()
        .unwrap();
    if output.status.success() {
        Ok(String::from_utf8(output.stdout).unwrap())
    } else {
        Err(String::from_utf8(output.stderr).unwrap())
    }
}

fn search_log(data_dir: &Path, filter: &str) -> Vec<Value> {
    let json = run_audit(data_dir, &format!("search --json {filter}")).unwrap();
    serde_json::from_str(&json).unwrap()
}

#[test]
fn signs_around_declining_members_and_audits_a_log() {
    let mut harness = Harness::start_with(|options| {
        let settings = toml::toml! { policy.default.requesters = ["client-0"] };
        options.settings.insert("signer-0".to_owned(), settings);
    });
    // A regular file instead of the directory makes every write of signer-1's log fail.
    let audit_path = harness
        .cluster
        .get_node("signer-1")
        .unwrap()
        .data_dir
        .join("audit");
    harness.supervisor.kill_node("signer-1").unwrap();
    fs::remove_dir_all(&audit_path).unwrap();
    fs::write(&audit_path, "").unwrap();
    harness.supervisor.restart_node("signer-1").unwrap();
    let files = harness.write_files("package", 3);
    harness.run_command(&format!("sign --group group-0 {files}"), 0);

    // Exactly t members could sign, so signer-2 signed every file.
    let node = harness.cluster.get_node("signer-2").unwrap().clone();
    let data_dir = &node.data_dir;
    wait_until(|| search_log(data_dir, "--event signed").len() == 3);
    let found = search_log(
        data_dir,
        "--group group-0 --name age-1 --since 2020-01-01T00:00:00Z",
    );
    assert_eq!(found.len(), 1);
    assert_eq!(found[0]["record"]["names"][0], "package-1");
    assert!(
        harness
            .list_request_ids("")
            .iter()
            .any(|id| found[0]["record"]["request_id"] == **id)
    );
    for filter in [
        "--group group-1",
        "--until 2020-01-01T00:00:00Z",
        "--requester client-0",
    ] {
        assert_eq!(search_log(data_dir, filter), [] as [Value; 0]);
    }
    assert_eq!(search_log(data_dir, "--limit 2").len(), 2);
    let digest = Hash::digest(&fs::read(harness.get_path("package-1")).unwrap());
    for filter in [
        &format!("--subject sha256:{digest}"),
        "--subject package-1 --full-scan",
    ] {
        assert_eq!(search_log(data_dir, filter), found);
    }

    let mut config: toml::Table = fs::read_to_string(&node.config).unwrap().parse().unwrap();
    config.extend(toml::toml! { policy.hook = { program = "/bin/echo", arguments = ["deny"] } });
    fs::write(&node.config, config.to_string()).unwrap();
    harness
        .supervisor
        .send_signal(&node.name, Signal::HUP)
        .unwrap();
    wait_until(|| fs::read_to_string(&node.log).unwrap().contains("reloaded"));
    harness.write_files("denied", 1);
    let mut signing = harness
        .create_command("sign --group group-0 denied-0")
        .spawn()
        .unwrap();
    wait_until(|| !search_log(data_dir, "--event declined").is_empty());
    assert_contains(
        &run_audit(data_dir, "search --name denied").unwrap(),
        "DeniedByHook",
    );
    // Two policy declines leave t members, and the third decline is transient.
    assert_eq!(signing.try_wait().unwrap(), None);
    fs::remove_file(&audit_path).unwrap();
    assert!(signing.wait().unwrap().success());

    harness.kill_signers();
    let summary: Value =
        serde_json::from_str(&run_audit(data_dir, "verify --json").unwrap()).unwrap();
    let verify_head = format!(
        "verify --expect-hash {}",
        summary["head_hash"].as_str().unwrap()
    );
    assert_contains(&run_audit(data_dir, &verify_head).unwrap(), "intact");
    let segment_path = data_dir.join("audit/00000001.jsonl");
    let text = fs::read_to_string(&segment_path).unwrap();
    let first_line = &text[..=text.find('\n').unwrap()];
    fs::write(&segment_path, first_line).unwrap();
    assert_contains(
        &run_audit(data_dir, "verify").unwrap_err(),
        "was truncated: it ends after line 1",
    );
    fs::write(&segment_path, first_line.to_owned() + &" ".repeat(8192)).unwrap();
    assert_contains(
        &run_audit(data_dir, &verify_head).unwrap_err(),
        "truncated or replaced",
    );
    fs::write(&segment_path, text.replace("package-1", "package-9")).unwrap();
    assert_contains(
        &run_audit(data_dir, "verify").unwrap_err(),
        "the hash does not match",
    );
}

#[test]
fn name_search_includes_the_records_whose_names_are_incomplete() {
    let (key, long_name) = ("01".repeat(32), "a".repeat(256));
    let authorization = RequesterSignature {
        requester_key: PublicKey([1; 32]),
        signature: Signature([0; 64]),
    };
    let mut hash = Hash([0; 32]);
    let header = json!({"unix_ms": 0, "event": "segment", "version": 1, "operator_key": key, "previous_hash": hash});
    let statements = [
        (vec!["a"; 16], 16),
        (vec!["a"; 16], 17),
        (vec![&*long_name], 1),
    ];
    let records = statements.map(|(names, name_count)| {
        json!({
            "unix_ms": 0, "event": "signed", "group": "g", "format": "dsse", "statement_hash": key,
            "names": names, "name_count": name_count, "requester": "r", "authorization": authorization,
            "request_id": key[..32], "coordinator": "c", "package_hash": key,
        })
    });
    let mut text = String::new();
    for record in [header].iter().chain(&records).map(Value::to_string) {
        hash = Hash::digest(&[&hash.0, record.as_bytes()].concat());
        text += &format!("{{\"hash\":\"{hash}\",\"record\":{record}}}\n");
    }
    let data_dir = tempfile::tempdir().unwrap();
    fs::create_dir(data_dir.path().join("audit")).unwrap();
    fs::write(data_dir.path().join("audit/00000001.jsonl"), text).unwrap();

    let found = search_log(data_dir.path(), "--name left-pad");
    let name_counts = Vec::from_iter(found.iter().map(|entry| &entry["record"]["name_count"]));
    assert_eq!(name_counts, [17, 1]);
    assert!(search_log(data_dir.path(), "--name left-pad --group other").is_empty());
    assert_contains(
        &run_audit(data_dir.path(), "search").unwrap(),
        "incomplete list of 17",
    );
}

#[test]
fn verify_fails_after_a_lost_end_until_a_later_hash_accepts_it() {
    let mut harness = Harness::start_with(|_| ());
    let data_dir = (harness.cluster.get_node("signer-0").unwrap().data_dir).clone();
    let directory = data_dir.join("audit");
    harness.supervisor.kill_node("signer-0").unwrap();
    let summary: Value =
        serde_json::from_str(&run_audit(&data_dir, "verify --json").unwrap()).unwrap();
    let earlier_hash = summary["head_hash"].as_str().unwrap();

    // A torn write makes the next start begin segment 2, which is then lost.
    let path = directory.join("00000001.jsonl");
    let text = fs::read_to_string(&path).unwrap();
    let torn_text = format!("{}\n{{{}", text.trim_end(), " ".repeat(1024));
    fs::write(&path, torn_text).unwrap();
    harness.supervisor.restart_node("signer-0").unwrap();
    wait_until(|| !path.exists());
    harness.supervisor.kill_node("signer-0").unwrap();
    fs::remove_file(directory.join("00000002.jsonl")).unwrap();
    let error = run_audit(&data_dir, "verify").unwrap_err();
    assert_contains(&error, "records are missing after");

    harness.supervisor.restart_node("signer-0").unwrap();
    wait_until(|| directory.join("00000004.jsonl").exists());
    let error = run_audit(&data_dir, &format!("verify --expect-hash {earlier_hash}")).unwrap_err();
    let (_, advice) = error.split_once("--expect-hash ").unwrap();
    let output = run_audit(
        &data_dir,
        &format!("verify --expect-hash {}", &advice[..64]),
    )
    .unwrap();
    assert_contains(&output, "note: records are missing after");

    harness.supervisor.kill_node("signer-0").unwrap();
    fs::remove_dir_all(&directory).unwrap();
    harness.supervisor.restart_node("signer-0").unwrap();
    wait_until(|| run_audit(&data_dir, "search").is_ok());
    let error = run_audit(&data_dir, "verify").unwrap_err();
    assert_contains(&error, "records are missing from the start of");
    let (_, advice) = error.split_once("--expect-hash ").unwrap();
    let arguments = format!("verify --expect-hash {}", &advice[..64]);
    run_audit(&data_dir, &arguments).unwrap();
}

#[test]
fn gateway_shows_a_signer_that_its_whole_data_directory_went_back() {
    let mut harness = Harness::start_default();
    // Each of the others must now sign every file.
    for name in ["signer-3", "signer-4"] {
        harness.supervisor.kill_node(name).unwrap();
    }
    let [data_dir, gateway_dir] = ["signer-0", "gateway-0"]
        .map(|name| harness.cluster.get_node(name).unwrap().data_dir.clone());
    let sign_file = |harness: &Harness, prefix| {
        let name = harness.write_files(prefix, 1);
        harness.run_command(&format!("sign --group group-0 {name}"), 0);
    };
    let read_last_hash = |data_dir: &Path| -> Hash {
        serde_json::from_value(search_log(data_dir, "--limit 1")[0]["hash"].clone()).unwrap()
    };
    sign_file(&harness, "kept");
    harness.supervisor.kill_node("signer-0").unwrap();
    let (backup_dir, kept_hash) = (harness.get_path("backup"), read_last_hash(&data_dir));
    let copy = Command::new("cp")
        .arg("-a")
        .args([&data_dir, &backup_dir])
        .status();
    assert!(copy.unwrap().success());
    harness.supervisor.restart_node("signer-0").unwrap();
    sign_file(&harness, "lost");
    wait_until(|| {
        let bytes = fs::read(gateway_dir.join("audit-heads")).unwrap_or_default();
        let last_hash = read_last_hash(&data_dir);
        bytes.windows(32).any(|window| window == last_hash.0)
    });

    let node_names = ["signer-0", "gateway-0", "gateway-1", "gateway-2"];
    for name in node_names {
        harness.supervisor.kill_node(name).unwrap();
    }
    fs::remove_dir_all(&data_dir).unwrap();
    fs::rename(&backup_dir, &data_dir).unwrap();
    assert_contains(&run_audit(&data_dir, "verify").unwrap(), "intact");
    for name in node_names {
        harness.supervisor.restart_node(name).unwrap();
    }
    wait_until(|| run_audit(&data_dir, "verify").is_err());
    let verify_from = |hash| run_audit(&data_dir, &format!("verify --expect-hash {hash}"));
    assert_contains(
        &verify_from(kept_hash).unwrap_err(),
        "data_dir was rolled back",
    );
    sign_file(&harness, "later");
    assert_contains(
        &verify_from(read_last_hash(&data_dir)).unwrap(),
        "note: records are missing",
    );
    let export = harness.run_command(
        "history export --group group-0 --output-directory history",
        1,
    );
    assert_contains(
        &export.stderr,
        "no list of signer-0: its audit log is incomplete",
    );
}
