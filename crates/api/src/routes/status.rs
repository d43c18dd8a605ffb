//! Status, health and metrics. They describe the answering gateway.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use axum::{Json, extract::State, http::header, response::IntoResponse};
use frostproof_node::{METRICS_CONTENT_TYPE, encode_metrics, get_unix_ms};
use frostproof_protocol::Name;
use frostproof_store::ClusterView;
use prometheus_client::registry::Registry;
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::ToSchema;

use crate::{
    authentication::Caller,
    command_log::CommandLog,
    jobs::Jobs,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    readiness::find_unreadiness,
    routing::build_route_headers,
};

/// Counts cover only the groups in the token's scope, and their members.
#[derive(Serialize, ToSchema)]
pub(super) struct Status {
    /// The name of the Raft leader, or null if this gateway knows none.
    #[schema(required)]
    leader: Option<String>,
    /// The name of the answering gateway.
    gateway: Option<String>,
    gateways: Vec<String>,
    /// The gateways that vote. They differ from `gateways` until a change is complete.
    voters: Vec<String>,
    ready: bool,
    /// `open`. A gateway that waits to join the cluster answers 503, and names what it waits for.
    boot_gate: String,
    term: u64,
    version: &'static str,
    deployment_id: String,
    manifest_serial: u64,
    group_count: usize,
    /// Groups that are not retired and have fewer available members than their threshold.
    unavailable_group_count: usize,
    signer_count: usize,
    now_unix_ms: u64,
    /// Always 0. Without it, the `sign` command of release 0.3.0 would trust one clock.
    earliest_now_unix_ms: u64,
    /// True for a token with a list of groups: finished requests are counted from when this gateway loaded its state.
    is_counted_from_start: bool,
    /// Whether retention has deleted a request of any group.
    has_deleted_requests: bool,
    accepted_request_count: u64,
    signed_request_count: u64,
    refused_request_count: u64,
    pending_request_count: usize,
    /// The part of `pending_request_count` that is backfill.
    pending_backfill_count: usize,
    pending_bytes: usize,
    oldest_pending_unix_ms: Option<u64>,
    /// The same without backfill.
    oldest_live_pending_unix_ms: Option<u64>,
    /// Over the last 5 s.
    signatures_per_second: f64,
    /// From acceptance to the signature, of the requests that were signed in the last 5 s, without backfill.
    p50_wait_ms: Option<u64>,
    p99_wait_ms: Option<u64>,
    /// The same for backfill alone.
    backfill_p99_wait_ms: Option<u64>,
    /// Of the requests that are pending, or finished within `max_wait_period_ms`, without backfill.
    max_wait_ms: Option<u64>,
    /// 5 min, or less after this gateway has started or has installed a snapshot.
    max_wait_period_ms: u64,
    open_case_count: usize,
    exclusion_count: usize,
    banned_coordinator_count: usize,
    /// While it is false, `cluster` is empty and `unavailable_group_count` counts only exclusions and retirements.
    has_leader_report: bool,
    /// Whether the leader hears a coordinator that is not banned. While it is false, `slow_signers` and `stalled_groups` are unknown.
    has_coordinator_report: bool,
    /// What the leader observes: `connected_signer_count`, `coordinators`, `slow_signers`,
    /// `offline_gateways`, `offline_signers` and `stalled_groups`.
    #[schema(value_type = Object)]
    cluster: Value,
}

/// Removes what describes other groups, or signers other than `members`.
fn restrict_view(
    view: &ClusterView,
    members: &HashSet<&Name>,
    is_visible: impl Fn(&Name) -> bool,
) -> Value {
    let coordinators = view.coordinators.iter().map(|entry| {
        json!({"name": entry.name, "is_connected": entry.is_connected, "is_banned": entry.is_banned})
    });
    let offline_signers = BTreeMap::from_iter(
        view.offline_signers
            .iter()
            .filter(|(name, _)| members.contains(name)),
    );
    let slow_signers = view.slow_signers.iter();
    json!({
        "coordinators": Vec::from_iter(coordinators),
        "offline_gateways": view.offline_gateways,
        "offline_signers": offline_signers,
        "connected_signer_count": if view.is_reported() { members.len() - offline_signers.len() } else { 0 },
        "stalled_groups": BTreeMap::from_iter(view.stalled_groups.iter().filter(|(id, _)| is_visible(id))),
        "slow_signers": Vec::from_iter(slow_signers.filter(|signer| members.contains(&signer.name))),
    })
}

fn compute_percentile(values: &mut [u64], percent: usize) -> Option<u64> {
    let index = (values.len() * percent).div_ceil(100).checked_sub(1)?;
    Some(*values.select_nth_unstable(index).1)
}

/// Get this gateway's view of the cluster
#[utoipa::path(get, path = "/v1/status", tag = "operations", responses((status = 200, description = "The status", body = Status)))]
pub(super) async fn get_status(
    State(state): State<Arc<LocalState>>,
    State(log): State<Arc<dyn CommandLog>>,
    State(jobs): State<Arc<Jobs>>,
    Caller { token, .. }: Caller,
) -> Json<Status> {
    let (manifest, reader) = (state.get_manifest(), &state.reader);
    let document = manifest.get_document();
    let log = log.get_status();
    let now_unix_ms = get_unix_ms();
    let mut activity = reader.summarize_activity(&token.scope, now_unix_ms);
    let signature_count = activity.recent_waits_ms.len() + activity.recent_backfill_waits_ms.len();
    let is_visible = token.scope.create_filter();
    let view = state.get_cluster_view();
    let (group_count, unavailable_group_count, signer_count, cluster) = match token
        .scope
        .get_groups()
    {
        Some(ids) => {
            let ids = HashSet::<_>::from_iter(ids);
            let groups = Vec::from_iter(ids.into_iter().filter_map(|id| manifest.get_group(id)));
            let unavailable_groups =
                (groups.iter().filter(|group| !group.retired)).filter(|group| {
                    let unenrolled_mask = reader.get_unenrolled_mask_if_ready(&manifest, group);
                    (view.get_availability(group, reader, unenrolled_mask)).count_spare_members()
                        < 0
                });
            let members = HashSet::from_iter(groups.iter().flat_map(|group| &group.member_names));
            let cluster = restrict_view(&view, &members, &is_visible);
            (
                groups.len(),
                unavailable_groups.count(),
                members.len(),
                cluster,
            )
        }
        None => {
            let (reader, counted, shared_view) = (reader.clone(), manifest.clone(), view.clone());
            // It waits while the enrollments of a large manifest are indexed.
            let count_groups = move || reader.count_groups_by_spare_members(&counted, &shared_view);
            let counts = jobs.run_read(count_groups).await;
            let unavailable_count = counts.range(..0).map(|(_, count)| count).sum();
            (
                document.groups.len(),
                unavailable_count,
                document.signers.len(),
                json!(*view),
            )
        }
    };
    let open_case_count = reader.count_open_cases(|descriptor_hash| {
        (manifest.get_group_by_hash(descriptor_hash))
            .is_some_and(|group| is_visible(group.get_id()))
    });
    Json(Status {
        leader: log.get_leader_name().map(str::to_owned),
        gateway: manifest
            .get_peer(&state.own_key)
            .map(|peer| peer.name.to_string()),
        gateways: (document.gateways.iter())
            .map(|gateway| gateway.name.to_string())
            .collect(),
        voters: log.voter_names.values().cloned().collect(),
        ready: find_unreadiness(log.clone(), reader, &*state.editions).is_none(),
        boot_gate: log.gate.to_string(),
        term: log.term,
        version: env!("CARGO_PKG_VERSION"),
        deployment_id: document.deployment_id.to_string(),
        manifest_serial: document.serial,
        group_count,
        unavailable_group_count,
        signer_count,
        now_unix_ms,
        earliest_now_unix_ms: 0,
        is_counted_from_start: token.scope.get_groups().is_some(),
        has_deleted_requests: reader.get_totals().pruned_count > 0,
        accepted_request_count: activity.signed_count
            + activity.refused_count
            + activity.pending.request_count as u64,
        signed_request_count: activity.signed_count,
        refused_request_count: activity.refused_count,
        pending_request_count: activity.pending.request_count,
        pending_backfill_count: activity.pending_backfill_count,
        pending_bytes: activity.pending.size_bytes,
        oldest_pending_unix_ms: activity.oldest_pending_unix_ms,
        oldest_live_pending_unix_ms: activity.oldest_live_pending_unix_ms,
        signatures_per_second: signature_count as f64 * 1000.0 / activity.rate_period_ms as f64,
        p50_wait_ms: compute_percentile(&mut activity.recent_waits_ms, 50),
        p99_wait_ms: compute_percentile(&mut activity.recent_waits_ms, 99),
        backfill_p99_wait_ms: compute_percentile(&mut activity.recent_backfill_waits_ms, 99),
        max_wait_ms: activity.max_wait_ms,
        max_wait_period_ms: activity.max_wait_period_ms,
        open_case_count,
        exclusion_count: reader.read_exclusions(|records| {
            records
                .iter()
                .filter(|record| is_visible(&record.group))
                .count()
        }),
        banned_coordinator_count: reader.list_bans().len(),
        has_leader_report: view.is_reported(),
        has_coordinator_report: view.has_coordinator(),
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
    responses(
        (status = 200, description = "Ready", body = String, headers(
            ("frostproof-gateway-id" = u64, description = "This gateway's id in a submission's `frostproof-round-trips-ms`"),
            ("frostproof-leader-round-trip-ms" = u64, description = "From this gateway to the leader"),
        )),
        (status = 503),
    ),
)]
pub(super) async fn get_readiness(
    State(state): State<Arc<LocalState>>,
    State(log): State<Arc<dyn CommandLog>>,
) -> Result<impl IntoResponse, Problem> {
    match find_unreadiness(log.get_status(), &state.reader, &*state.editions) {
        None => Ok((log.get_route().map(build_route_headers), "ready\n")),
        Some(cause) => Err(Problem::from_unavailable(format!(
            "this gateway is not ready: {cause}"
        ))),
    }
}

/// Get metrics in the OpenMetrics text format
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text"), (status = 403)),
)]
pub(super) async fn get_metrics(
    State(registry): State<Arc<Registry>>,
    Caller { token, .. }: Caller,
) -> Result<impl IntoResponse, Problem> {
    if token.scope.get_groups().is_some() {
        let detail = "metrics cover all groups, so this call needs a token for all groups";
        return Err(Problem::new(ErrorCode::Forbidden, detail));
    }
    Ok((
        [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
        encode_metrics(&registry),
    ))
}
