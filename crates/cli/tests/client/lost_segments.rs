//! Lists after every gateway has lost the data of a segment.

use std::{fs, path::PathBuf, process::ExitCode};

use frostproof::cluster::{Node, NodeRole};
use frostproof_protocol::Format;
use serde_json::Value;

use crate::harness::{Harness, assert_contains, collect_sorted, wait_until};

/// Two of these do not fit into one segment.
const PAYLOAD_BYTES: usize = 5 << 20;

/// By ascending number.
fn list_data_files(gateway: &Node) -> Vec<PathBuf> {
    let entries = fs::read_dir(gateway.data_dir.join("state/segments"))
        .into_iter()
        .flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == "data")
    });
    paths.sort();
    paths
}

#[test]
fn lists_serve_what_survived_and_name_the_lost_requests() {
    let harness = Harness::start_with_formats(&[Format::Raw]);
    let sign_file = |index: u8| {
        fs::write(
            harness.get_path(&index.to_string()),
            vec![index; PAYLOAD_BYTES],
        )
        .unwrap();
        let output =
            harness.run_json_command(&format!("sign --group group-0 --format raw {index}"), 0);
        output["files"][0]["request_id"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let mut ids = Vec::from_iter((0..5).map(sign_file));
    let gateways = Vec::from_iter(
        (harness.cluster.nodes.iter()).filter(|node| node.role == NodeRole::Gateway),
    );
    // Segment 1 is recorded before the files of segment 3 are written.
    wait_until(|| {
        gateways
            .iter()
            .all(|gateway| list_data_files(gateway).len() == 4)
    });
    // A repair needs a read first, so none restores a file in between.
    for gateway in gateways {
        fs::remove_file(&list_data_files(gateway)[1]).unwrap();
    }
    let lost_id = ids.remove(1);
    ids.sort();

    // The value log answers for a recorded request until its next flush.
    wait_until(|| {
        let output = harness.create_command("requests --json").output().unwrap();
        if output.status.success() {
            return false;
        }
        assert_contains(
            &String::from_utf8_lossy(&output.stderr),
            "the list is incomplete",
        );
        let listing: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(collect_sorted(&listing["items"], "id"), ids);
        assert_eq!(collect_sorted(&listing["lost_items"], "id"), [&*lost_id]);
        true
    });
    assert!(
        harness
            .list_request_ids("--group group-0 --state pending")
            .is_empty()
    );

    let nonce = "ab".repeat(32);
    harness.run_command(
        &format!("history export --group group-0 --output-directory history --nonce {nonce}"),
        0,
    );
    let [manifest, directory] = ["history/manifest-extract.json", "history"]
        .map(|name| harness.get_path(name).display().to_string());
    let arguments = [
        "check",
        "--manifest",
        &manifest,
        "--history",
        &directory,
        "--nonce",
        &nonce,
    ];
    assert_eq!(frostproof_check::run_from(arguments), ExitCode::SUCCESS);
}
