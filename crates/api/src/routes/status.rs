//! Status, health and metrics. They describe the answering gateway and need no leader.

use std::sync::Arc;

use axum::{Json, extract::State, http::header, response::IntoResponse};
use frostproof_node::{METRICS_CONTENT_TYPE, encode_metrics, get_unix_ms};
use frostproof_protocol::{Manifest, get_public_key};
use frostproof_store::ClusterView;
use serde::Serialize;
use utoipa::ToSchema;

use crate::{
    authentication::DiagnosticCaller,
    context::Api,
    problem::{ErrorCode, Problem},
};

#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    /// The name of the Raft leader, or null if this gateway knows none.
    #[schema(required)]
    leader: Option<String>,
    /// The name of the answering gateway.
    gateway: Option<String>,
    gateways: Vec<String>,
    ready: bool,
    /// `open`, or what this gateway is waiting for before it joins the cluster.
    boot_gate: String,
    term: u64,
    version: &'static str,
    deployment_id: String,
    manifest_serial: u64,
    group_count: usize,
    signer_count: usize,
    now_unix_ms: u64,
    accepted_request_count: u64,
    signed_request_count: u64,
    refused_request_count: u64,
    pending_request_count: usize,
    pending_bytes: usize,
    oldest_pending_unix_ms: Option<u64>,
    open_case_count: usize,
    exclusion_count: usize,
    banned_coordinator_count: usize,
    /// What the leader observes: `connected_signer_count`, `coordinators` and `slow_signers`.
    #[schema(value_type = Object)]
    cluster: ClusterView,
}

fn list_gateway_names(
    manifest: &Manifest,
    indexes: impl IntoIterator<Item = usize>,
) -> Vec<String> {
    let gateways = &manifest.get_document().gateways;
    indexes
        .into_iter()
        .filter_map(|index| Some(gateways.get(index)?.name.to_string()))
        .collect()
}

/// Get this gateway's view of the cluster
#[utoipa::path(get, path = "/v1/status", tag = "operations", responses((status = 200, description = "The status", body = Status)))]
pub(super) async fn get_status(State(api): State<Arc<Api>>, _: DiagnosticCaller) -> Json<Status> {
    let (manifest, reader) = (api.get_manifest(), &api.context.reader);
    let document = manifest.get_document();
    let log = api.context.replica.get_status();
    let (totals, pending) = (reader.get_totals(), reader.get_total_pending_load());
    let cluster = ClusterView::clone(&api.context.cluster_view.borrow());
    Json(Status {
        leader: list_gateway_names(&manifest, log.leader_index).pop(),
        gateway: manifest
            .get_peer(&get_public_key(&api.context.node_key))
            .map(|peer| peer.name.to_string()),
        gateways: list_gateway_names(&manifest, 0..document.gateways.len()),
        ready: check_readiness(&log).is_ok(),
        boot_gate: log.gate.to_string(),
        term: log.term,
        version: env!("CARGO_PKG_VERSION"),
        deployment_id: document.deployment_id.to_string(),
        manifest_serial: document.serial,
        group_count: document.groups.len(),
        signer_count: document.signers.len(),
        now_unix_ms: get_unix_ms(),
        accepted_request_count: totals.accepted_count,
        signed_request_count: totals.signed_count,
        refused_request_count: totals.refused_count,
        pending_request_count: pending.request_count,
        pending_bytes: pending.size_bytes,
        oldest_pending_unix_ms: reader.get_oldest_pending_unix_ms(),
        open_case_count: reader.get_open_case_count(),
        exclusion_count: reader.read_exclusions(<[_]>::len),
        banned_coordinator_count: reader.list_bans().len(),
        cluster,
    })
}

/// Check that the process is running
#[utoipa::path(get, path = "/healthz", tag = "operations", security(()), responses((status = 200, description = "Running", body = String)))]
pub(super) async fn get_health() -> &'static str {
    "ok\n"
}

/// Check that this gateway has joined the cluster and knows a leader
#[utoipa::path(
    get, path = "/readyz", tag = "operations", security(()),
    responses((status = 200, description = "Ready", body = String), (status = 503)),
)]
pub(super) async fn get_readiness(State(api): State<Arc<Api>>) -> Result<&'static str, Problem> {
    check_readiness(&api.context.replica.get_status()).map(|()| "ready\n")
}

fn check_readiness(log: &frostproof_replication::Status) -> Result<(), Problem> {
    let detail = match (log.gate.is_open(), log.leader_index) {
        _ if log.is_ready() => return Ok(()),
        (true, Some(_)) => "this gateway's disk is blocked".to_owned(),
        (true, None) => "this gateway knows no leader".to_owned(),
        (false, _) => format!("this gateway has not joined the cluster: {}", log.gate),
    };
    Err(Problem::new(ErrorCode::Unavailable, detail))
}

/// Get metrics in the OpenMetrics text format
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text")),
)]
pub(super) async fn get_metrics(
    State(api): State<Arc<Api>>,
    _: DiagnosticCaller,
) -> impl IntoResponse {
    (
        [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
        encode_metrics(&api.context.registry),
    )
}
