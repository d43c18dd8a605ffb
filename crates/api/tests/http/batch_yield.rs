//! A batch call shares its connection's thread with other calls (`journal/large-releases.md`).

use std::{future::poll_fn, task::Poll};

use frostproof_store::derive_request_id;
use prometheus_client::{encoding::text::encode, registry::Registry};
use serde_json::json;

use crate::cluster::*;

/// Several times tokio's budget of 128 operations for one poll of a task.
const FINISHED_ITEM_COUNT: usize = 500;

fn read_rejection_count(registry: &Registry) -> u32 {
    let mut text = String::new();
    encode(&mut text, registry).unwrap();
    let prefix = r#"frostproof_http_rejected_requests_total{status="400"} "#;
    let count = text.lines().find_map(|line| line.strip_prefix(prefix));
    count.map_or(0, |count| count.parse().unwrap())
}

/// The call goes through its items in order, and counts each rejected one. One rejected item precedes
/// the finished items and one follows them. Another task of that thread therefore reads a count of 1
/// only if the call yields in between.
#[tokio::test]
async fn batch_call_yields_while_it_looks_up_finished_items() {
    let (cluster, leader, _) = Cluster::start(Default::default()).await;
    let keys: Vec<_> = (0..=FINISHED_ITEM_COUNT)
        .map(|index| format!("package-{index}"))
        .collect();
    let create_item = |key| {
        let fields = json!({"group": "group-0", "idempotency_key": key});
        merge_fields(create_dsse_body(key), fields)
    };
    let mut items: Vec<_> = keys.iter().map(create_item).collect();
    items.insert(1, json!("malformed"));
    items.push(json!("malformed"));

    let call = (leader.client).post("/v1/batches?wait=300", json!({"requests": items}));
    let observe = async {
        cluster.wait_until_pending(keys.len()).await;
        let registry = leader.registry.clone();
        let connection_runtime = leader.replica.first_caller_runtime.get().unwrap();
        assert_eq!(connection_runtime.metrics().num_workers(), 1);
        let observer = connection_runtime.spawn(async move {
            // The call waits for the first item, which finishes last.
            for key in keys.iter().rev() {
                let id = derive_request_id(&"group-0".parse().unwrap(), key);
                cluster.sign_request(&id.to_string());
            }
            // Unlike `yield_now`, an immediate wake-up runs this task between any two polls of the call.
            poll_fn(|context| match read_rejection_count(&registry) {
                0 => {
                    context.waker().wake_by_ref();
                    Poll::Pending
                }
                rejection_count => Poll::Ready(rejection_count),
            })
            .await
        });
        observer.await.unwrap()
    };
    let (reply, first_rejection_count) = tokio::join!(call, observe);

    let body = reply.expect_status(200);
    let results = body["results"].as_array().unwrap();
    let signed_results = results.iter().filter(|result| result["status"] == 200);
    assert_eq!(signed_results.count(), FINISHED_ITEM_COUNT + 1);
    assert_eq!(read_rejection_count(&leader.registry), 2);
    assert_eq!(first_rejection_count, 1, "the batch call did not yield");
}
