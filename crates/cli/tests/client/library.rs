//! The client library while responses are lost and gateways fail.

use frostproof::cluster::Signal;
use frostproof_client::{Client, Error, Problem, SignRequest, Statement};
use tokio::{
    io::{self, AsyncReadExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::*;

fn create_request(payload: &str) -> SignRequest {
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: payload.to_owned().into(),
    };
    SignRequest::new("group-0".parse().unwrap(), statement)
}

/// Forwards one connection to `address`, and closes it instead of forwarding the response, whose
/// first bytes it returns.
async fn drop_response(listener: &TcpListener, address: &str) -> [u8; 10] {
    let (mut client_stream, _) = listener.accept().await.unwrap();
    let (mut reader, mut writer) = TcpStream::connect(address).await.unwrap().into_split();
    let mut status_prefix = [0; 10];
    tokio::select! {
        result = io::copy(&mut client_stream, &mut writer) => panic!("the client closed first: {result:?}"),
        result = reader.read_exact(&mut status_prefix) => result.unwrap(),
    };
    status_prefix
}

async fn forward_connections(listener: TcpListener, address: String) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        let mut outbound = TcpStream::connect(&address).await.unwrap();
        tokio::spawn(async move { io::copy_bidirectional(&mut inbound, &mut outbound).await });
    }
}

#[tokio::test]
async fn dropped_response_yields_the_same_request_and_signature() {
    let harness = Harness::start_default();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = harness.create_client_options();
    // With one URL there is no probe, so the first connection carries the submission.
    options.gateway_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    options.response_timeout = TIMEOUT;
    let mut request = create_request("release");
    options
        .pinned_keys
        .insert(request.group.clone(), harness.cluster.groups[0].public_key);
    let client = Client::new(options).unwrap();

    let urls = &harness.cluster.gateway_urls;
    let [first, last] = [urls.first(), urls.last()].map(|url| url.unwrap().replace("http://", ""));
    let (status_prefix, signed) = tokio::join!(
        async {
            let status_prefix = drop_response(&listener, &first).await;
            tokio::spawn(forward_connections(listener, last));
            status_prefix
        },
        client.sign(&request, TIMEOUT)
    );
    let signed = signed.unwrap();
    assert_eq!(&status_prefix, b"HTTP/1.1 2");
    assert_eq!(harness.list_request_ids(""), [signed.id.to_string()]);
    assert_eq!(client.submit(&request, TIMEOUT).await, Ok(signed.id));
    assert_eq!(client.sign(&request, TIMEOUT).await, Ok(signed));

    request.statement = create_request("other").statement;
    let result = client.sign(&request, TIMEOUT).await;
    assert!(
        matches!(result, Err(Error::Rejected(Problem { status: 422, .. }))),
        "{result:?}"
    );
}

#[tokio::test]
async fn batch_survives_a_paused_and_then_killed_gateway() {
    let mut harness = Harness::start_default();
    let create_client = |harness: &Harness| Client::new(harness.create_client_options()).unwrap();
    let requests: Vec<_> = (0..2200)
        .map(|index| create_request(&index.to_string()))
        .collect();
    let mut signed_ids = Vec::new();
    // More requests than are in flight at once, so some are submitted after the pause.
    let handle_result = |_, result: Result<frostproof_client::SignedRequest, _>| {
        if signed_ids.is_empty() {
            harness
                .supervisor
                .send_signal("gateway-0", Signal::STOP)
                .unwrap();
        }
        signed_ids.push(result.unwrap().id.to_string());
    };
    create_client(&harness)
        .sign_batch(&requests, TIMEOUT, handle_result)
        .await;

    harness.supervisor.kill_node("gateway-0").unwrap();
    let signed = create_client(&harness)
        .sign(&create_request("last"), TIMEOUT)
        .await
        .unwrap();
    signed_ids.push(signed.id.to_string());
    signed_ids.sort();
    assert_eq!(signed_ids.len(), 2201);
    assert_eq!(harness.list_request_ids(""), signed_ids);
}

#[tokio::test(flavor = "multi_thread")]
async fn spaces_around_an_idempotency_key_are_part_of_it_in_every_call() {
    let harness = Harness::start_default();
    let client = Client::new(harness.create_client_options()).unwrap();
    for key in [" v1", "v1 ", "v1", "café"] {
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: key.into(),
        };
        let mut request = SignRequest::new("group-0".parse().unwrap(), statement);
        request.idempotency_key = key.to_owned();
        let id = client.submit(&request, TIMEOUT).await.unwrap();
        assert_eq!(client.sign(&request, TIMEOUT).await.unwrap().id, id);
        (client.sign_batch(&[request], TIMEOUT, |_, result| {
            assert_eq!(result.unwrap().id, id)
        }))
        .await;
    }
}
