//! Copies one value of the applied state from a peer, in place of a damaged one.

use std::io;

use bytes::Bytes;

use crate::applier::Applier;
use crate::blocking::run_blocking;
use crate::error::CallError;
use crate::peer_table::PeerTable;
use crate::rpc::Response;
use crate::snapshot_parts::read_value;

pub(crate) async fn answer_read(applier: &Applier, key: Bytes) -> Result<Response, CallError> {
    let values = applier.get_value_store();
    let read_value = move || values.map_or(Ok(None), |values| values.read_value(&key));
    Ok(Response::Value(run_blocking(read_value).await?))
}

pub(crate) async fn repair_value(
    applier: &Applier,
    key: Bytes,
    value: Bytes,
) -> Result<(), CallError> {
    let values =
        (applier.get_value_store()).ok_or_else(|| io::Error::other("the state has no values"))?;
    Ok(run_blocking(move || values.repair_value(&key, value)).await?)
}

/// Returns false if no connected member has supplied a value that the state accepts.
pub(crate) async fn repair_from_peers(applier: &Applier, peers: &PeerTable, key: Bytes) -> bool {
    for (_, peer) in peers.list_members() {
        if peer.bulk.get_feature_version() >= 4
            && let Ok(Some(value)) = read_value(&peer.bulk, key.clone()).await
        {
            match repair_value(applier, key.clone(), value).await {
                Ok(()) => return true,
                Err(error) => tracing::warn!(peer = peer.name, %error, "cannot use a peer's value"),
            }
        }
    }
    false
}
