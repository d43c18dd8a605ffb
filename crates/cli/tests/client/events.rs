//! `frostproof events`.

use std::{cell::RefCell, fs, os::unix::process::CommandExt, process::Stdio};

use frostproof::cluster::ProcessGroup;
use serde_json::Value;

use crate::harness::*;

#[test]
fn follower_prints_the_loss_and_return_of_a_member_once_across_a_gateway_failure() {
    let mut harness = Harness::start_default();
    let (path, process_group) = (
        harness.get_path("events.jsonl"),
        ProcessGroup::new().unwrap(),
    );
    let mut follower = (harness.create_command("events --follow --json"))
        .process_group(process_group.get_id())
        .stdout(fs::File::create(&path).unwrap())
        .spawn()
        .unwrap();
    let read_complete_lines = || {
        let mut text = fs::read_to_string(&path).unwrap();
        text.truncate(text.rfind('\n').map_or(0, |index| index + 1));
        text
    };
    // On a busy machine, any member may be lost for a while.
    let list_changes = || {
        let events = Vec::from_iter(
            read_complete_lines()
                .lines()
                .map(|line| serde_json::from_str::<Value>(line).unwrap()),
        );
        Vec::from_iter(
            events
                .into_iter()
                .filter(|event| event["group"] == "group-1" && event["member"] == "signer-4"),
        )
    };
    let has_last_change = |expected: &str| {
        list_changes()
            .last()
            .is_some_and(|event| event["type"] == expected)
    };

    harness.supervisor.kill_node("signer-4").unwrap();
    wait_until(|| has_last_change("spare_member_lost"));
    harness.supervisor.kill_node("gateway-0").unwrap();
    (harness.supervisor)
        .start_nodes(|node| (node.name == "signer-4").then(|| node.command.clone()))
        .unwrap();
    wait_until(|| has_last_change("spare_member_returned"));
    follower.kill().unwrap();
    follower.wait().unwrap();

    let changes = list_changes();
    assert_eq!(changes[0]["cause"], "offline");
    assert!(changes[0]["spare_member_count"].as_i64().unwrap() <= 1);
    assert!(
        changes.is_sorted_by(|earlier, later| earlier["type"] != later["type"]),
        "{changes:?}"
    );
    let followed = read_complete_lines();
    assert_contains(&followed, r#""type":"edition_committed""#);
    assert!((harness.run_command("events --json", 0).stdout).starts_with(&followed));
    let resume = format!("events --cursor {}", changes[0]["cursor"].as_str().unwrap());
    assert_contains(
        &harness.run_command(&resume, 0).stdout,
        "spare_member_returned group=group-1 member=signer-4 spare_member_count=",
    );
    assert_contains(
        &harness
            .run_command("events --follow --cursor 999999-00000000", 1)
            .stderr,
        "HTTP 404",
    );
}

#[test]
fn follower_ends_when_its_output_fails() {
    let harness = Harness::start_default();
    let (reader, closed_pipe) = std::io::pipe().unwrap();
    drop(reader);
    let full_device = fs::File::create("/dev/full").unwrap();
    let process_group = ProcessGroup::new().unwrap();
    for (output, expected_status) in [(Stdio::from(closed_pipe), 0), (full_device.into(), 1)] {
        let mut command = harness.create_command("events --follow");
        command.process_group(process_group.get_id()).stdout(output);
        let follower = RefCell::new(command.spawn().unwrap());
        harness.run_command("tokens issue --name event --all-groups", 0);
        wait_until(|| follower.borrow_mut().try_wait().unwrap().is_some());
        let status = follower.into_inner().wait().unwrap();
        assert_eq!(status.code(), Some(expected_status));
    }
}
