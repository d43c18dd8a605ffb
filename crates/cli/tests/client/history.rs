//! `history export`, `audit history` and `frostproof-check --history`.

use std::{fs, process::ExitCode};

use frostproof::cluster::NodeRole;
use frostproof_check::{Checker, HistoryDirectory, RegistryState};
use frostproof_provision::{approvals::Approvals, read_manifest};

use crate::harness::{Harness, assert_contains, wait_until};

#[test]
fn operators_supply_the_lists_that_the_registry_cannot_collect() {
    let mut harness = Harness::start_default();
    let names = harness.write_files("package", 3);
    harness.run_command(&format!("sign --group group-0 {names}"), 0);
    harness.kill_signers();
    let nonce = "ab".repeat(32);
    let export =
        format!("history export --group group-0 --output-directory history --nonce {nonce}");
    assert_contains(
        &harness.run_command(&export, 1).stderr,
        "a proof needs 5 lists",
    );
    assert_contains(
        &harness.run_command(&export, 1).stderr,
        "history is not empty",
    );
    let check_history = |nonce: &str| {
        let [manifest, directory] = ["history/manifest-extract.json", "history"]
            .map(|name| harness.get_path(name).display().to_string());
        frostproof_check::run_from([
            "check",
            "--manifest",
            &manifest,
            "--history",
            &directory,
            "--nonce",
            nonce,
        ])
    };
    for node in (harness.cluster.nodes.iter()).filter(|node| node.role == NodeRole::Signer) {
        assert_eq!(check_history(&nonce), ExitCode::from(1));
        let arguments = format!(
            "audit history --config {} --group group-0 --nonce {nonce}",
            node.config.display()
        );
        let output = harness
            .create_command_without_timeout(&arguments)
            .output()
            .unwrap();
        fs::write(
            harness.get_path(&format!("history/members/{}.jsonl", node.name)),
            output.stdout,
        )
        .unwrap();
    }
    assert_eq!(check_history(&nonce), ExitCode::SUCCESS);
    assert_eq!(check_history(&"cd".repeat(32)), ExitCode::from(1));
}

#[test]
fn list_that_is_added_later_accuses_no_registry_and_counts_after_an_update() {
    let mut harness = Harness::start_default();
    let names = harness.write_files("earlier", 1);
    harness.run_command(&format!("sign --group group-0 {names}"), 0);
    harness.kill_signers();
    let export = "history export --group group-0 --output-directory history";
    let nonce = "ab".repeat(32);
    harness.run_command(&format!("{export} --nonce {nonce}"), 1);
    harness.restart_signers();
    let names = harness.write_files("later", 1);
    harness.run_command(&format!("sign --group group-0 {names}"), 0);
    for node in (harness.cluster.nodes.iter()).filter(|node| node.role == NodeRole::Signer) {
        let config = node.config.display();
        let arguments = format!("audit history --config {config} --group group-0 --nonce {nonce}");
        let output = (harness.create_command_without_timeout(&arguments).output()).unwrap();
        let path = harness.get_path(&format!("history/members/{}.jsonl", node.name));
        fs::write(path, output.stdout).unwrap();
    }
    let [manifest_path, directory] =
        ["history/manifest-extract.json", "history"].map(|name| harness.get_path(name));
    let manifest = read_manifest(&manifest_path).unwrap();
    let report = Checker::new(&manifest)
        .check_history(&HistoryDirectory(directory.clone()), None)
        .unwrap();
    let mut states = Vec::from_iter(report.statements.iter().map(|item| item.registry_state));
    states.sort();
    assert_eq!(states, [RegistryState::NotCompared, RegistryState::Signed]);
    assert_contains(
        &report.to_string(),
        "NOT PROVEN: lists of group group-0 were added",
    );

    harness.run_command(&format!("{export} --update"), 0);
    for (group, expected_status) in [("group-0", 0), ("group-1", 2)] {
        let [manifest, directory] = [&manifest_path, &directory].map(|path| path.to_str().unwrap());
        let arguments = [
            "check",
            "--manifest",
            manifest,
            "--history",
            directory,
            "--group",
            group,
        ];
        assert_eq!(
            frostproof_check::run_from(arguments),
            ExitCode::from(expected_status)
        );
    }
}

/// A signer of another deployment can have the same operator key, and a manifest with a copy of the group.
#[test]
fn member_gives_no_list_for_a_group_that_its_operator_has_not_accepted() {
    let mut harness = Harness::start_default();
    harness.kill_signers();
    let node = harness.cluster.get_node("signer-0").unwrap().clone();
    fs::remove_file(Approvals::get_default_path(&node.key_file)).unwrap();
    harness.restart_signers();
    wait_until(|| {
        let _ = fs::remove_dir_all(harness.get_path("history"));
        let output = harness.run_command(
            "history export --group group-0 --output-directory history",
            1,
        );
        output
            .stderr
            .contains("no list of signer-0: its manifest or its approvals lack this group")
    });
    let arguments = format!(
        "audit history --config {} --group group-0 --nonce {}",
        node.config.display(),
        "ab".repeat(32)
    );
    let output = (harness.create_command_without_timeout(&arguments).output()).unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
}
