use std::time::Duration;

use frostproof_client::{Client, SignRequest, Statement};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn cancels_one_request_and_a_release_and_nothing_else() {
    const TIMEOUT: Duration = Duration::from_secs(120);
    let mut harness = Harness::start_default();
    harness.kill_signers();
    let client = Client::new(harness.create_client_options()).unwrap();
    let requests = ["v1", "v1", "v2", "v2"].map(|release| {
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: "package".into(),
        };
        let mut request = SignRequest::new("group-0".parse().unwrap(), statement);
        request.release = Some(release.to_owned());
        request
    });
    let mut ids = Vec::new();
    for request in &requests {
        ids.push(client.submit(request, TIMEOUT).await.unwrap().to_string());
    }
    for arguments in ["cancel", "cancel --group group-0", "cancel --release="] {
        harness.run_command(arguments, 2);
    }

    let output = harness.run_json_command("cancel --release v1", 0);
    ids[..2].sort();
    assert_eq!(collect_sorted(&output["items"], "id"), ids[..2]);
    assert_eq!(collect_sorted(&output["items"], "code"), ["cancelled"; 2]);
    let output = harness.run_command(&format!("cancel {}", ids[2]), 0);
    assert_contains(&output.stdout, "refused (cancelled)");

    harness.restart_signers();
    client.sign(&requests[3], TIMEOUT).await.unwrap();
    assert_eq!(harness.list_request_ids("--state refused").len(), 3);
    let output = harness.run_command(&format!("cancel {} {}", ids[2], ids[3]), 0);
    assert_contains(&output.stderr, "1 of 2 requests were signed");
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_cancellation_does_not_stop_the_others() {
    let mut harness = Harness::start_default();
    harness.kill_signers();
    let client = Client::new(harness.create_client_options()).unwrap();
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: "package".into(),
    };
    let request = SignRequest::new("group-0".parse().unwrap(), statement);
    let id = client.submit(&request, TIMEOUT).await.unwrap();
    let unknown_ids = String::from_iter((0..100).map(|index| format!("{index:032} ")));
    let output = harness.run_command(&format!("cancel {unknown_ids}{id}"), 1);
    assert_eq!(
        harness.list_request_ids("--state refused"),
        [id.to_string()]
    );
    assert_contains(&output.stdout, "refused (cancelled)");
    assert_eq!(output.stderr.matches("request_not_found").count(), 100);
}
