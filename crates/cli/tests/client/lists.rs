//! `frostproof sign --from`.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::Stdio,
};

use serde_json::{Value, json};

use crate::harness::*;

fn create_line(group: &str, index: usize) -> String {
    let digest = format!("sha256:{index:064x}");
    json!({"group": group, "name": format!("package-{index}"), "digest": digest}).to_string()
}

fn write_list(harness: &Harness, line_count: usize) {
    let create = |index| create_line(&format!("group-{}", index / 7 % 2), index) + "\n";
    let text = String::from_iter((1..=line_count).map(create));
    fs::write(harness.get_path("list"), text).unwrap();
}

fn parse_lines(text: &str) -> Vec<Value> {
    Vec::from_iter(text.lines().map(|line| serde_json::from_str(line).unwrap()))
}

#[test]
fn bad_lines_are_reported_by_number_and_the_others_are_signed_in_order() {
    let harness = Harness::start_default();
    let lines: [(Vec<u8>, &str); 11] = [
        (format!("\u{feff}{}", create_line("group-0", 1)).into(), ""),
        (b"{\"group\": ".into(), "EOF while parsing"),
        (create_line("group-9", 3).into(), "group_not_found"),
        (
            create_line("group-0", 4)
                .replace("sha256:0", "sha256:")
                .into(),
            "64 hex digits",
        ),
        (vec![b'x'; 200_000], "exceeds 65536 bytes"),
        (b"{\"name\": \"\xe9\"}".into(), "not UTF-8"),
        (br#"["group-0", "a", "b"]"#.into(), "expected a JSON object"),
        (br#"{"group": "group-0"}"#.into(), "name is missing"),
        (
            create_line("group-0", 9)
                .replace("package-9", "pkg:npm/@é/\\\"a@1")
                .into(),
            "",
        ),
        (
            create_line("group-1", 10)
                .replace('}', ",\"size\":3}")
                .into(),
            "",
        ),
        (create_line("group-0", 1).into(), ""),
    ];
    let text = Vec::from_iter(lines.iter().map(|(line, _)| line.clone())).join(&b"\r\n\r\n"[..]);
    fs::write(harness.get_path("list"), text).unwrap();
    let output = harness.run_command("sign --from list", 1);
    let results = parse_lines(&output.stdout);
    assert_eq!(results.len(), lines.len());
    for (index, (result, (_, cause))) in results.iter().zip(lines).enumerate() {
        assert_eq!(result["line"], 2 * index + 1);
        assert_eq!(result["state"] == "signed", cause.is_empty(), "{result}");
        if !cause.is_empty() {
            assert_contains(result["detail"].as_str().unwrap(), cause);
            assert_contains(&output.stderr, &format!("line {}: ", 2 * index + 1));
        }
    }
    assert_contains(&output.stderr, "4 signed, 7 failed");
    assert_eq!(results[8]["name"], "pkg:npm/@é/\"a@1");
    assert_eq!(results[0]["envelope"], results[10]["envelope"]);

    // The envelope and the request are those of `sign --digest`.
    let arguments = format!("--group group-0 --digest sha256:{:064x} package-1", 1);
    let signature_path = harness.get_path("package-1.dsse.json");
    fs::write(&signature_path, results[0]["envelope"].to_string()).unwrap();
    harness.run_command(&format!("verify {arguments}"), 0);
    fs::remove_file(signature_path).unwrap();
    let report = harness.run_json_command(&format!("sign {arguments}"), 0);
    assert_eq!(report["files"][0]["request_id"], results[0]["request_id"]);
    let listing = harness.run_json_command("requests", 0);
    assert_eq!(
        collect_sorted(&listing["items"], "priority"),
        ["backfill"; 3]
    );

    for (bytes, cause) in [(&b"\xff\xfe{\0"[..], "UTF-16"), (b"[\n", "JSON array")] {
        fs::write(harness.get_path("list"), bytes).unwrap();
        assert_contains(&harness.run_command("sign --from list", 1).stderr, cause);
    }
    harness.run_command("sign --from list --format sshsig", 2);
    harness.run_command("sign --from list package-1", 2);
    harness.run_command("sign --from list --public-key list", 2);
}

#[test]
fn results_arrive_while_the_input_is_open_and_a_rerun_after_a_kill_signs_nothing_twice() {
    let harness = Harness::start_default();
    write_list(&harness, 1200);
    let mut command = harness.create_command("sign --from -");
    let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
    let list = fs::read_to_string(harness.get_path("list")).unwrap();
    for line in list.lines().take(100) {
        writeln!(child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }
    let first_lines = BufReader::new(child.stdout.take().unwrap())
        .lines()
        .take(50);
    let first_lines = Vec::from_iter(first_lines.map(Result::unwrap));
    child.kill().unwrap();
    child.wait().unwrap();

    let resumed = harness.run_command("sign --from list --start-line 51", 0);
    let complete = harness.run_command("sign --from list", 0).stdout;
    assert_eq!(first_lines.join("\n") + "\n" + &resumed.stdout, complete);
    let results = parse_lines(&complete);
    assert!(
        (1..=1200).eq(results
            .iter()
            .map(|result| result["line"].as_u64().unwrap()))
    );
    assert_eq!(harness.list_request_ids("").len(), 1200);
    let output = harness.run_command("sign --from list --start-line 1300", 1);
    assert_contains(&output.stderr, "has 1200 lines");
}

#[test]
fn pinned_keys_apply_to_every_line() {
    let harness = Harness::start_default();
    write_list(&harness, 14);
    let manifest = harness.cluster.manifest.display();
    harness.run_command(&format!("sign --from list --manifest {manifest}"), 0);
    let key = harness.run_command("public-key --group group-1", 0).stdout;
    fs::write(harness.get_path("key"), key).unwrap();
    let output = harness.run_command("sign --from list --group group-0 --public-key key", 1);
    assert!(!output.stdout.contains("envelope"));
    assert_contains(&output.stderr, "not verified: line 1: ");
    assert_contains(
        &output.stderr,
        "line 7: group is \"group-1\", but --group is",
    );
}

#[test]
fn cause_that_fails_every_line_stops_the_run() {
    let mut harness = Harness::start_default();
    write_list(&harness, 300_000);
    harness.kill_signers();
    for (option, expected_status, cause) in [
        ("--token=wrong", 1, "HTTP 401"),
        ("--timeout-seconds=1", 4, "no line was signed for 1 s"),
    ] {
        let output = harness.run_command(&format!("sign --from list {option}"), expected_status);
        assert!(output.stdout.lines().count() < 300_000);
        assert_contains(&output.stderr, &format!("was not read: {cause}"));
        assert_contains(&output.stderr, "--start-line 1.");
    }
}

#[test]
fn lost_output_is_an_error() {
    let harness = Harness::start_default();
    write_list(&harness, 3);
    let mut command = harness.create_command("sign --from list");
    let full_device = fs::File::create("/dev/full").unwrap();
    let output = command.stdout(full_device).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(&String::from_utf8_lossy(&output.stderr), "cannot write");
}
