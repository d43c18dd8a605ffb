//! The registry's calls: publishing an edition, following its delivery, and collecting uploads.

use std::{sync::Arc, time::Duration};

use axum::{Json, body::Body, extract::State, response::Response};
use frostproof_distribution::{InstallationFailure, Publisher};
use frostproof_protocol::{Enrollment, Name, PublicKey, Signed};
use frostproof_provision::PublicShares;
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use super::page::Page;
use crate::{
    authentication::{Admin, Authenticator},
    body::BodyReader,
    command_log::CommandLog,
    extract::{PageQuery, Query, WaitQuery},
    jobs::Jobs,
    limits::LOG_TIMEOUT,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    uploader::load_public_shares,
};

/// Room for about 20,000 groups of 15.
const MAX_PUBLICATION_BYTES: usize = 96 << 20;
const REPLICATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize, ToSchema)]
pub(super) struct ManifestStatus {
    /// Of the edition that this gateway has loaded.
    serial: u64,
    /// Of the signed edition that it offers to other nodes.
    #[schema(required)]
    published_serial: Option<u64>,
    /// Every node that is not retired.
    nodes: Vec<NodeSerial>,
    /// The gateways that have loaded another edition under the same serial. Any node may have either one.
    conflicting_gateways: Vec<String>,
    /// The coordinators that report another edition under the same serial.
    conflicting_coordinators: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct NodeSerial {
    name: String,
    /// `gateway`, `coordinator` or `signer`.
    role: &'static str,
    /// Null if the node has no link to this gateway, or runs release 0.1.
    #[schema(required)]
    serial: Option<u64>,
}

impl ManifestStatus {
    fn new(state: &LocalState, publisher: &Publisher) -> Self {
        let manifest = state.get_manifest();
        let document = manifest.get_document();
        let mut serials = publisher.list_loaded_serials();
        serials.insert(state.own_key, document.serial);
        let gateways = document.gateways.iter().map(|node| ("gateway", node.key));
        let coordinators = document
            .coordinators
            .iter()
            .map(|node| ("coordinator", node.key));
        let signers = document.signers.iter().map(|node| ("signer", node.key));
        let nodes = gateways
            .chain(coordinators)
            .chain(signers)
            .filter_map(|(role, key)| {
                let peer = manifest.get_peer(&key).filter(|peer| !peer.retired)?;
                Some(NodeSerial {
                    name: peer.name.to_string(),
                    role,
                    serial: serials.get(&key).copied(),
                })
            });
        let mut conflicting_keys = publisher.list_conflicting_nodes(&manifest);
        conflicting_keys.retain(|key| serials.get(key) <= Some(&document.serial));
        let conflicting_gateways = (document.gateways.iter())
            .filter(|node| conflicting_keys.contains(&node.key))
            .map(|node| node.name.to_string());
        let conflicting_coordinators = (document.coordinators.iter())
            .filter(|node| !node.retired && conflicting_keys.contains(&node.key))
            .map(|node| node.name.to_string());
        Self {
            serial: document.serial,
            published_serial: publisher.get_published_serial(),
            nodes: nodes.collect(),
            conflicting_gateways: conflicting_gateways.collect(),
            conflicting_coordinators: conflicting_coordinators.collect(),
        }
    }

    /// A majority of the voters that stay suffices: added gateways start after the publication, and
    /// removed ones may never receive the edition. Those in `stale_names` lack its signatures.
    fn has_majority(&self, serial: u64, voter_names: &[&String], stale_names: &[Name]) -> bool {
        let has_stored = |node: &&NodeSerial| {
            node.serial >= Some(serial) && stale_names.iter().all(|name| **name != *node.name)
        };
        let gateways = Vec::from_iter(self.nodes.iter().filter(|node| node.role == "gateway"));
        let mut voters = gateways.clone();
        voters.retain(|node| voter_names.contains(&&node.name));
        [gateways, voters]
            .iter()
            .any(|nodes| 2 * nodes.iter().copied().filter(has_stored).count() > nodes.len())
    }

    /// Counts the gateways whose serial `is_selected` accepts.
    fn count_gateways(&self, is_selected: impl Fn(Option<u64>) -> bool) -> usize {
        self.nodes
            .iter()
            .filter(|node| node.role == "gateway" && is_selected(node.serial))
            .count()
    }
}

/// Lists the other gateways that have `serial` in `status`, but have not confirmed its signatures.
fn list_stale_gateways(
    state: &LocalState,
    publisher: &Publisher,
    status: &ManifestStatus,
    serial: u64,
) -> Vec<Name> {
    let mut confirmed_keys = publisher.list_confirmed_peers(serial);
    confirmed_keys.insert(state.own_key);
    let has_serial = |name: &Name| {
        (status.nodes.iter()).any(|node| *node.name == **name && node.serial == Some(serial))
    };
    (state.get_manifest().get_document().gateways.iter())
        .filter(|gateway| !confirmed_keys.contains(&gateway.key) && has_serial(&gateway.name))
        .map(|gateway| gateway.name.clone())
        .collect()
}

/// Publish a signed edition of the manifest
///
/// `frostproof manifest publish` makes this call. Repeating it is safe.
#[utoipa::path(
    put, path = "/v1/manifest", tag = "manifest", params(WaitQuery),
    request_body(content = Object, content_type = "application/json"),
    responses(
        (status = 200, description = "A majority of the gateways has stored it", body = ManifestStatus),
        (status = 403), (status = 413),
    ),
)]
#[expect(clippy::too_many_arguments, reason = "each is an extractor")]
pub(super) async fn publish_manifest(
    State(state): State<Arc<LocalState>>,
    State(publisher): State<Arc<Publisher>>,
    State(jobs): State<Arc<Jobs>>,
    State(bodies): State<Arc<BodyReader>>,
    State(authenticator): State<Arc<Authenticator>>,
    State(log): State<Arc<dyn CommandLog>>,
    Admin(caller): Admin,
    Query(query): Query<WaitQuery>,
    body: Body,
) -> Result<Json<ManifestStatus>, Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let (json, body_permit) = bodies
        .read_body(&caller, body, MAX_PUBLICATION_BYTES)
        .await?;
    let authorization = {
        let token = caller.token.clone();
        async move {
            // The publisher holds the body until now, even if the call has ended.
            drop(body_permit);
            Ok(authenticator.confirm_token(&token).await?)
        }
    };
    let publication = publisher.publish_edition(json, authorization);
    let serial = publication.await.map_err(|error| {
        error.downcast().unwrap_or_else(|error| {
            let code = match error.is::<InstallationFailure>() {
                true => ErrorCode::Unavailable,
                false => ErrorCode::ManifestRefused,
            };
            Problem::new(code, format_args!("{error:#}"))
        })
    })?;
    tracing::info!(
        serial,
        admin_token_id = caller.token.id,
        "published an edition"
    );
    let deadline = deadline.max(Instant::now() + LOG_TIMEOUT);
    loop {
        let parts = (state.clone(), publisher.clone());
        let status = jobs
            .run_read(move || ManifestStatus::new(&parts.0, &parts.1))
            .await;
        let voter_names = log.get_status().voter_names;
        let stale_names = list_stale_gateways(&state, &publisher, &status, serial);
        let has_majority =
            status.has_majority(serial, &Vec::from_iter(voter_names.values()), &stale_names);
        // The caller's next call may reach any gateway, so it waits for all that are connected.
        let lagging_count = status
            .count_gateways(|loaded| loaded.is_some_and(|loaded| loaded < serial))
            + stale_names.len();
        let is_expired = Instant::now() >= deadline;
        if has_majority && (lagging_count == 0 || is_expired) {
            return Ok(Json(status));
        } else if is_expired {
            break;
        }
        tokio::time::sleep(REPLICATION_POLL_INTERVAL).await;
    }
    let detail = format!(
        "this gateway has loaded serial {serial} and offers it, but no majority of gateways has; each must run, pin the registry key, and hold no signatures of this serial by a key that it pins later; one of release 0.2.0 must also be reachable at its `address`"
    );
    Err(Problem::new(ErrorCode::Unavailable, detail))
}

/// Get the serial that each node has loaded
#[utoipa::path(
    get, path = "/v1/manifest/status", tag = "manifest",
    responses((status = 200, description = "This gateway's view", body = ManifestStatus), (status = 403)),
)]
pub(super) async fn get_manifest_status(
    State(state): State<Arc<LocalState>>,
    State(publisher): State<Arc<Publisher>>,
    State(jobs): State<Arc<Jobs>>,
    Admin(caller): Admin,
) -> Result<Response, Problem> {
    jobs.build_list_response(caller.token.token_hash, move || {
        Ok(Json(ManifestStatus::new(&state, &publisher)))
    })
    .await
}

#[derive(Serialize, ToSchema)]
pub(super) struct Uploads {
    #[schema(value_type = String)]
    operator_key: PublicKey,
    /// In the format of `public-shares.json`.
    #[schema(value_type = Option<Object>, required)]
    public_shares: Option<PublicShares>,
    /// As in the manifest.
    #[schema(value_type = Option<Object>, required)]
    enrollment: Option<Signed<Enrollment>>,
}

/// List what each signer has uploaded, ordered by key
#[utoipa::path(
    get, path = "/v1/uploads", tag = "manifest", params(PageQuery),
    responses((status = 200, description = "One item for each signer", body = Page<Uploads>), (status = 403)),
)]
pub(super) async fn list_uploads(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    Admin(caller): Admin,
    Query(query): Query<PageQuery>,
) -> Result<Response, Problem> {
    state.barrier.synchronize(caller.received_at).await?;
    jobs.build_list_response(caller.token.token_hash, move || {
        let manifest = state.get_manifest();
        let mut keys = Vec::from_iter(
            manifest
                .get_document()
                .signers
                .iter()
                .map(|signer| signer.key),
        );
        keys.sort();
        let get_cursor =
            |key: &PublicKey| u128::from_be_bytes(std::array::from_fn(|index| key.0[index])) >> 8;
        let entries = keys.into_iter().map(|key| (get_cursor(&key), key));
        let page = Page::from_entries(entries, query.parse_cursor()?, query.limit, Some)?;
        page.try_map(|operator_key| {
            Ok(Uploads {
                operator_key,
                public_shares: load_public_shares(&state, &operator_key)?.map(|(shares, _)| shares),
                enrollment: state.reader.get_uploaded_enrollment(&operator_key)?,
            })
        })
        .map(Json)
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn publication_waits_for_voters_but_not_for_added_gateways() {
        let names = ["a", "b", "c"].map(str::to_owned);
        let nodes = names
            .iter()
            .zip([Some(2), None, None])
            .map(|(name, serial)| NodeSerial {
                name: name.clone(),
                role: "gateway",
                serial,
            });
        let status = ManifestStatus {
            serial: 2,
            published_serial: Some(2),
            nodes: nodes.collect(),
            conflicting_gateways: Vec::new(),
            conflicting_coordinators: Vec::new(),
        };
        assert!(status.has_majority(2, &[&names[0]], &[]));
        assert!(!status.has_majority(2, &names.each_ref(), &[]));
    }
}
