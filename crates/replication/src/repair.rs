//! Copies one value of the applied state from a peer, in place of a damaged one.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;

use crate::applier::Applier;
use crate::blocking::run_blocking;
use crate::error::CallError;
use crate::peer_table::PeerTable;
use crate::rpc::{Request, Response};

pub(crate) async fn answer_read(applier: &Applier, key: Bytes) -> Result<Response, CallError> {
    let applier = applier.clone();
    let read_value = move || match applier.create_view()? {
        Some((_, view)) => view.read_value(&key),
        None => Ok(None),
    };
    Ok(Response::Value(run_blocking(read_value).await?))
}

pub(crate) async fn fetch_value(
    peers: &PeerTable,
    key: Bytes,
    peer_timeout: Duration,
) -> Option<Bytes> {
    for (_, peer) in peers.list_members() {
        if peer.bulk.get_feature_version() >= 4
            && let Ok(Ok(Response::Value(Some(value)))) = timeout(
                peer_timeout,
                peer.bulk.call(Request::ReadValue(key.clone())),
            )
            .await
        {
            return Some(value);
        }
    }
    None
}
