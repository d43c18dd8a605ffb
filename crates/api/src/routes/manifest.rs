//! The registry's calls: publishing an edition, following its delivery, and collecting uploads.

use std::{sync::Arc, time::Duration};

use axum::{Json, body::Body, extract::State, http::HeaderMap, response::Response};
use frostproof_distribution::Publisher;
use frostproof_protocol::{Enrollment, PublicKey, Role, Signed};
use frostproof_provision::PublicShares;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::page::Page;
use crate::{
    authentication::Admin,
    body::{BodyReader, parse_body},
    edition_service::PublicationError,
    extract::{Query, WaitQuery, parse_cursor, parse_header},
    jobs::Jobs,
    limits::LOG_TIMEOUT,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
};

/// Room for about 20,000 groups of 15 as JSON, or for 70,000 new ones in an incremental edition.
const MAX_PUBLICATION_BYTES: usize = 96 << 20;
/// A page ends with the upload that reaches this size, far below the clients' limit for a response.
const UPLOADS_PAGE_BYTES: usize = 8 << 20;
/// A hash's digits, two quotes and a comma.
const HASH_JSON_BYTES: usize = 67;
const LOAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Outside the body, in which release 0.3.0 rejects an unknown field.
const HEADER_SIGNATURE_FIELD: &str = "Edition-Header-Signature";
const REINSTATED_ENTRIES_FIELD: &str = "Reinstated-Entries";

#[derive(Serialize, ToSchema)]
pub(super) struct ManifestStatus {
    /// Of the edition that this gateway has loaded.
    serial: u64,
    /// Of the signed edition that it offers to other nodes.
    #[schema(required)]
    published_serial: Option<u64>,
    /// Every node that is not retired.
    nodes: Vec<NodeSerial>,
    /// The gateways that have loaded another edition under the same serial, from a file.
    conflicting_gateways: Vec<String>,
    /// The coordinators that report another edition under the same serial.
    conflicting_coordinators: Vec<String>,
    /// The same for signers, if the edition is signed. One of release 0.3.0 reports only its serial.
    conflicting_signers: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct NodeSerial {
    name: String,
    /// `gateway`, `coordinator` or `signer`.
    role: &'static str,
    /// Null if the node has no link to this gateway.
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
        let conflicting_keys = publisher.list_conflicting_nodes(&manifest);
        let list_conflicting_names = |role| {
            let peers = conflicting_keys
                .iter()
                .filter_map(|key| manifest.get_peer(key));
            let mut peers = Vec::from_iter(peers.filter(|peer| peer.role == role && !peer.retired));
            peers.sort_by_key(|peer| peer.index);
            Vec::from_iter(peers.iter().map(|peer| peer.name.to_string()))
        };
        Self {
            serial: document.serial,
            published_serial: publisher.get_published_serial(),
            nodes: nodes.collect(),
            conflicting_gateways: list_conflicting_names(Role::Gateway),
            conflicting_coordinators: list_conflicting_names(Role::Coordinator),
            conflicting_signers: list_conflicting_names(Role::Signer),
        }
    }
}

/// Publish a signed edition of the manifest
///
/// `frostproof manifest publish` makes this call. Repeating it is safe.
#[utoipa::path(
    put, path = "/v1/manifest", tag = "manifest",
    params(
        ("Edition-Header-Signature" = Option<String>, Header, nullable = false,
            description = "The `header.signature` in the `edition-header.json` of `manifest sign`."),
        ("Reinstated-Entries" = Option<String>, Header, nullable = false,
            description = "The names, separated by commas, of the entries whose retirement the edition may undo."),
        WaitQuery,
    ),
    request_body(
        description = "The signed manifest, or the changes and signatures of an incremental edition",
        content((Object = "application/json"), ("application/octet-stream")),
    ),
    responses(
        (status = 200, description = "The edition is committed", body = ManifestStatus),
        (status = 403), (status = 413),
    ),
)]
#[expect(clippy::too_many_arguments, reason = "each is an extractor")]
pub(super) async fn publish_manifest(
    State(state): State<Arc<LocalState>>,
    State(publisher): State<Arc<Publisher>>,
    State(jobs): State<Arc<Jobs>>,
    State(bodies): State<Arc<BodyReader>>,
    Admin(caller): Admin,
    Query(query): Query<WaitQuery>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<ManifestStatus>, Problem> {
    let deadline = query.compute_deadline(caller.received_at)?;
    let header_signature = parse_header(&headers, HEADER_SIGNATURE_FIELD)?;
    let names: Option<String> = parse_header(&headers, REINSTATED_ENTRIES_FIELD)?;
    let reinstated_names = (names.iter().flat_map(|names| names.split(',')))
        .map(|name| name.trim().parse())
        .collect::<Result<_, _>>()
        .map_err(|cause| {
            Problem::from_malformed(format_args!(
                "the {REINSTATED_ENTRIES_FIELD} header: {cause}"
            ))
        })?;
    let (body, body_permit) = bodies
        .read_body(&caller, body, MAX_PUBLICATION_BYTES)
        .await?;
    let publication = (state.editions).publish_edition(
        body,
        header_signature,
        caller.token.token_hash,
        reinstated_names,
    );
    // A task, so that a client's timeout does not restart a long publication.
    let publication = tokio::spawn(async move {
        let _body_permit = body_permit;
        let serial = publication.await?;
        tracing::info!(
            serial,
            admin_token_id = caller.token.id,
            "published an edition"
        );
        Ok(serial)
    });
    let serial = match publication.await {
        Ok(Ok(serial)) => serial,
        Ok(Err(PublicationError::Refused(cause))) => {
            return Err(Problem::new(ErrorCode::ManifestRefused, cause));
        }
        Ok(Err(PublicationError::Unauthorized)) => return Err(Problem::from_revoked_token()),
        Ok(Err(PublicationError::Unavailable(cause))) => {
            return Err(Problem::from_unavailable(&cause));
        }
        Err(_) => return Err(Problem::from_unavailable("this gateway is stopping")),
    };

    // A new request passes no read barrier, so a gateway that lags could accept it under the old edition.
    let deadline = deadline.max(Instant::now() + LOG_TIMEOUT);
    let has_lagging_gateway = || {
        let serials = publisher.list_loaded_serials();
        (state.get_manifest().get_document().gateways.iter()).any(|gateway| {
            serials
                .get(&gateway.key)
                .is_some_and(|loaded| *loaded < serial)
        })
    };
    while has_lagging_gateway() && Instant::now() < deadline {
        tokio::time::sleep(LOAD_POLL_INTERVAL).await;
    }
    let read_status = move || ManifestStatus::new(&state, &publisher);
    Ok(Json(jobs.run_read(read_status).await))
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
    state.wait_for_load().await?;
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

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct UploadsQuery {
    /// The `next_cursor` of the previous page.
    #[param(pattern = "^[0-9]{0,38}$")]
    cursor: Option<String>,
    /// The most items in the page.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
    /// If false, each `enrollment` is null. Enrollments grow with the number of groups.
    #[param(default = true)]
    enrollments: Option<bool>,
}

/// List what each signer has uploaded, ordered by key
#[utoipa::path(
    get, path = "/v1/uploads", tag = "manifest", params(UploadsQuery),
    responses((status = 200, description = "One item for each signer", body = Page<Uploads>), (status = 403)),
)]
pub(super) async fn list_uploads(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    Admin(caller): Admin,
    Query(query): Query<UploadsQuery>,
) -> Result<Response, Problem> {
    let manifest = state.load_manifest(caller.received_at).await?;
    jobs.build_list_response(caller.token.token_hash, move || {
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
        let page = Page::from_entries(
            entries,
            parse_cursor(query.cursor.as_deref())?,
            query.limit,
            Some,
        )?;
        let (mut items, mut next_cursor, mut size_bytes) = (Vec::new(), page.next_cursor, 0);
        for operator_key in page.items {
            if size_bytes >= UPLOADS_PAGE_BYTES {
                next_cursor = Some(get_cursor(&operator_key).to_string());
                break;
            }
            let record = state.reader.get_public_shares(&operator_key)?;
            let enrollment = match query.enrollments {
                Some(false) => None,
                _ => state.reader.get_uploaded_enrollment(&operator_key)?,
            };
            size_bytes += record.as_ref().map_or(0, |record| record.json.len())
                + (enrollment.as_ref()).map_or(0, |signed| {
                    signed.body.descriptor_hashes.len() * HASH_JSON_BYTES
                });
            items.push(Uploads {
                operator_key,
                public_shares: record.map(|record| parse_body(&record.json)).transpose()?,
                enrollment,
            });
        }
        Ok(Json(Page { items, next_cursor }))
    })
    .await
}
