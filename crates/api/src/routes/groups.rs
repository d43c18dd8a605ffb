//! Groups and their public keys.

use std::sync::Arc;

use axum::{Json, extract::State};
use frostproof_formats::{KeyFormat, compute_key_id, encode_public_key};
use frostproof_protocol::Group;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Page, evidence::ExclusionView};
use crate::{
    authentication::Caller,
    context::Api,
    extract::{Path, Query},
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
    /// Members that are not excluded, minus the threshold. The group cannot sign if it is negative.
    spare_member_count: i32,
    retired: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Member)]
struct MemberView {
    name: String,
    organization: String,
    excluded: bool,
}

impl GroupView {
    fn new(api: &Api, group: &Group) -> Self {
        let (reader, descriptor) = (&api.context.reader, &group.descriptor);
        let mut exclusions = Vec::new();
        if reader.get_excluded_mask(&group.descriptor_hash) != 0 {
            reader.read_exclusions(|records| {
                let records = records
                    .iter()
                    .filter(|record| record.key.descriptor_hash == group.descriptor_hash);
                exclusions.extend(records.map(ExclusionView::from));
            });
        }
        let members = group
            .member_names
            .iter()
            .zip(&descriptor.members)
            .map(|(name, member)| MemberView {
                name: name.to_string(),
                organization: member.organization.clone(),
                excluded: exclusions.iter().any(|exclusion| exclusion.member == *name),
            });
        Self {
            id: group.get_id().to_string(),
            threshold: descriptor.threshold,
            public_key: descriptor.group_key.to_string(),
            key_id: compute_key_id(&descriptor.group_key),
            descriptor_hash: group.descriptor_hash.to_string(),
            formats: group.formats.iter().map(ToString::to_string).collect(),
            members: members.collect(),
            spare_member_count: descriptor.get_fault_tolerance() as i32 - exclusions.len() as i32,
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
    State(api): State<Arc<Api>>,
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<Page<GroupView>>, Problem> {
    api.barrier.synchronize(caller.received_at).await?;
    api.run_blocking(move |api| {
        let manifest = api.get_manifest();
        let groups = (manifest.get_groups().iter()).map(|(id, group)| (&**id, group));
        Page::from_entries(groups, query.cursor.as_deref(), query.limit, |group| {
            (caller.can_access(group.get_id())).then(|| GroupView::new(api, group))
        })
    })
    .await
    .map(Json)
}

/// Get a group
#[utoipa::path(
    get, path = "/v1/groups/{group}", tag = "groups", params(("group" = String, Path)),
    responses((status = 200, description = "The group", body = GroupView), (status = 403), (status = 404)),
)]
pub(super) async fn get_group(
    State(api): State<Arc<Api>>,
    caller: Caller,
    Path(group): Path<String>,
) -> Result<Json<GroupView>, Problem> {
    let group = caller.get_accessible_group(&api, &group)?;
    api.barrier.synchronize(caller.received_at).await?;
    Ok(Json(GroupView::new(&api, &group)))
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
    responses((status = 200, description = "The content of a key file", body = String), (status = 404)),
)]
pub(super) async fn get_public_key(
    State(api): State<Arc<Api>>,
    Path(group): Path<String>,
    Query(query): Query<KeyQuery>,
) -> Result<String, Problem> {
    let group_key = api.get_group(&group)?.descriptor.group_key;
    Ok(encode_public_key(
        &group_key,
        query.format.unwrap_or(KeyFormat::Pem),
    ))
}
