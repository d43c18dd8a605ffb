//! Groups and their public keys.

use std::{collections::BTreeSet, ops::Bound, sync::Arc};

use axum::{Json, extract::State, response::Response};
use frostproof_formats::{KeyFormat, compute_key_id, encode_public_key};
use frostproof_protocol::{Group, Name};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::{evidence::ExclusionView, page::Page};
use crate::{
    authentication::Caller,
    extract::{Path, Query, validate_page_size},
    group_binding::{check_group_ready, resolve_group},
    jobs::Jobs,
    local_state::LocalState,
    problem::Problem,
};

#[derive(Serialize, ToSchema)]
#[schema(as = Group)]
pub(super) struct GroupView {
    id: String,
    threshold: u8,
    /// The Ed25519 group key, in hex.
    public_key: String,
    key_id: String,
    /// What a client-signed authorization refers to, in hex.
    descriptor_hash: String,
    formats: Vec<String>,
    members: Vec<MemberView>,
    exclusions: Vec<ExclusionView>,
    /// Members whose `state` is `active`, minus the threshold. The group cannot sign if it is negative.
    spare_member_count: i32,
    /// Members that are neither excluded nor offline. Null until a leader has reported.
    online_member_count: Option<usize>,
    /// Null until a leader has reported, unless the group can never sign.
    can_sign: Option<bool>,
    /// Why the group cannot sign.
    detail: Option<String>,
    retired: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Member)]
struct MemberView {
    name: String,
    organization: String,
    excluded: bool,
    /// `active`, `excluded`, `offline`, `declining` or `silent`.
    state: &'static str,
    /// What a declining member answers. For an offline one, `retired`, `not_enrolled` or null.
    reason: Option<String>,
    /// When `state` began. Null for an active, retired or unenrolled member.
    since_unix_ms: Option<u64>,
}

impl GroupView {
    fn new(state: &LocalState, group: &Group) -> Self {
        let (reader, descriptor) = (&state.reader, &group.descriptor);
        let mut exclusions = Vec::new();
        if !reader.get_excluded_mask(&group.descriptor_hash).is_empty() {
            reader.read_exclusions(|records| {
                let records = records
                    .iter()
                    .filter(|record| record.key.descriptor_hash == group.descriptor_hash);
                exclusions.extend(records.map(ExclusionView::from));
            });
        }
        let view = state.get_cluster_view();
        let manifest = state.get_manifest();
        let unenrolled_mask = reader
            .get_unenrolled_mask(&manifest, group)
            .unwrap_or_default();
        let availability = view.get_availability(group, reader, unenrolled_mask);
        let detail = match group.retired {
            true => Some(format!("group {} is retired", group.get_id())),
            false => (check_group_ready(&manifest, reader, group)
                .err()
                .map(Problem::into_detail))
            .or_else(|| Some(availability.find_obstacle()?.1)),
        };
        let members = group
            .member_names
            .iter()
            .zip(&descriptor.members)
            .map(|(name, member)| {
                let exclusion = exclusions
                    .iter()
                    .find(|exclusion| exclusion.member == *name);
                let (member_state, reason, since_unix_ms) =
                    match (exclusion, availability.get_outage(name)) {
                        (Some(exclusion), _) => {
                            ("excluded", None, Some(exclusion.excluded_at_unix_ms))
                        }
                        (None, Some(outage)) => (
                            outage.state.into(),
                            outage.reason.clone(),
                            Some(outage.since_unix_ms).filter(|time| *time > 0),
                        ),
                        (None, None) => ("active", None, None),
                    };
                MemberView {
                    name: name.to_string(),
                    organization: member.organization.to_string(),
                    excluded: exclusion.is_some(),
                    state: member_state,
                    reason,
                    since_unix_ms,
                }
            });
        Self {
            id: group.get_id().to_string(),
            threshold: descriptor.threshold,
            public_key: descriptor.group_key.to_string(),
            key_id: compute_key_id(&descriptor.group_key),
            descriptor_hash: group.descriptor_hash.to_string(),
            formats: group.formats.iter().map(ToString::to_string).collect(),
            members: members.collect(),
            spare_member_count: availability.count_spare_members(),
            online_member_count: view
                .is_reported()
                .then(|| availability.count_online_members()),
            can_sign: (view.is_reported() || detail.is_some()).then_some(detail.is_none()),
            detail,
            exclusions,
            retired: group.retired,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ListQuery {
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
    /// The most items in the page.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
}

/// List groups, ordered by id
#[utoipa::path(
    get, path = "/v1/groups", tag = "groups", params(ListQuery),
    responses((status = 200, description = "Groups in the token's scope", body = Page<GroupView>)),
)]
pub(super) async fn list_groups(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Response, Problem> {
    let manifest = state.load_manifest(caller.received_at).await?;
    jobs.build_list_response(caller.token.token_hash, move || {
        let reader = &state.reader;
        let (cursor, page_size) = (query.cursor.as_deref(), validate_page_size(query.limit)?);
        let ids = match caller.token.scope.get_groups() {
            Some(ids) => {
                let exists = |id: &&Name| {
                    manifest.get_group(id).is_some() || reader.get_group_binding(id).is_some()
                };
                ids.iter().filter(exists).cloned().collect()
            }
            None => {
                let start = cursor.map_or(Bound::Unbounded, Bound::Included);
                let listed = manifest
                    .get_groups()
                    .range::<str, _>((start, Bound::Unbounded));
                let mut ids =
                    BTreeSet::from_iter(listed.take(page_size + 1).map(|(id, _)| id.clone()));
                // A group with requests that the manifest lacks makes its page fail.
                if !reader.is_committed_edition(&manifest) {
                    ids.extend(reader.list_bound_groups());
                }
                ids
            }
        };
        let entries = ids.iter().map(|id| (&**id, id));
        let page = Page::from_entries(entries, cursor, query.limit, Some)?;
        page.try_map(|id| {
            Ok(GroupView::new(
                &state,
                &*resolve_group(&manifest, reader, id)?,
            ))
        })
        .map(Json)
    })
    .await
}

/// Get a group
#[utoipa::path(
    get, path = "/v1/groups/{group}", tag = "groups", params(("group" = String, Path)),
    responses((status = 200, description = "The group", body = GroupView), (status = 403), (status = 404)),
)]
pub(super) async fn get_group(
    State(state): State<Arc<LocalState>>,
    caller: Caller,
    Path(group): Path<String>,
) -> Result<Json<GroupView>, Problem> {
    state.load_manifest(caller.received_at).await?;
    let group = caller.get_accessible_group(&state, &group).await?;
    Ok(Json(GroupView::new(&state, &group)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct KeyQuery {
    #[param(value_type = Option<String>, pattern = "^(pem|ssh|hex|minisign|)$", default = "pem")]
    format: Option<KeyFormat>,
}

/// Get a group's public key
#[utoipa::path(
    get, path = "/v1/groups/{group}/public-key", tag = "groups", security(()), params(("group" = String, Path), KeyQuery),
    responses((status = 200, description = "The content of a key file", body = String), (status = 404), (status = 503)),
)]
pub(super) async fn get_public_key(
    State(state): State<Arc<LocalState>>,
    Path(group): Path<String>,
    Query(query): Query<KeyQuery>,
) -> Result<String, Problem> {
    let group = state.load_group(&group, Instant::now()).await?;
    Ok(encode_public_key(
        &group.descriptor.group_key,
        query.format.unwrap_or(KeyFormat::Pem),
    ))
}
