//! What an offline check of a group's history needs: the members' signed lists, and their keys.

use std::sync::Arc;

use axum::{Json, extract::State, response::Response};
use frostproof_protocol::{
    Hash, Signed,
    wire::{HistoryAnswer, HistoryPage, HistoryQuery, decode_message},
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::evidence::build_extract;
use crate::{
    authentication::Caller,
    extract::{Path, Query},
    history_relay::HistoryRelay,
    jobs::Jobs,
    local_state::LocalState,
    problem::Problem,
};

/// Bounds the text that a member chooses.
const MAX_CAUSE_BYTES: usize = 200;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct MemberQuery {
    /// The signer's node name.
    member: String,
    /// 32 random bytes in hex, the same for all pages and members.
    #[param(value_type = String, pattern = "^[0-9a-f]{64}$")]
    nonce: Hash,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^[0-9]{0,18}$")]
    cursor: Option<u64>,
}

/// Exactly one field is null.
#[derive(Serialize, ToSchema)]
#[schema(as = HistoryAnswer)]
struct AnswerView {
    /// Signed by the member. The gateway has not verified it.
    #[schema(value_type = Option<Object>)]
    page: Option<Signed<HistoryPage>>,
    /// Why the member has given no page.
    detail: Option<String>,
}

/// Get a page of a member's signed list of the statements that it has signed
#[utoipa::path(
    get, path = "/v1/groups/{group}/history", tag = "evidence", params(("group" = String, Path), MemberQuery),
    responses((status = 200, description = "The member's answer", body = AnswerView), (status = 403), (status = 404), (status = 429)),
)]
pub(super) async fn get_history_page(
    State(state): State<Arc<LocalState>>,
    State(relay): State<Arc<HistoryRelay>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Path(group_id): Path<String>,
    Query(MemberQuery {
        member,
        nonce,
        cursor,
    }): Query<MemberQuery>,
) -> Result<Response, Problem> {
    let group = caller.get_accessible_group(&state, &group_id).await?;
    let index = (group.member_names.iter().position(|name| **name == member)).ok_or_else(|| {
        Problem::from_malformed(format!(
            "query parameter member is {member:?}, which is no member of group {group_id}"
        ))
    })?;
    let query = HistoryQuery {
        group: group.get_id().clone(),
        descriptor_hash: group.descriptor_hash,
        nonce,
        cursor: cursor.unwrap_or(0),
    };
    let (token_hash, member_key) = (
        caller.token.token_hash,
        group.descriptor.members[index].operator_key,
    );
    let encoded = relay.fetch_answer(token_hash, member_key, query).await?;
    jobs.build_list_response(token_hash, move || {
        let answer = encoded.map_err(str::to_owned).and_then(|bytes| {
            decode_message::<HistoryAnswer>(&bytes)
                .unwrap_or_else(|_| Err("its answer is malformed".to_owned()))
        });
        let (page, detail) = match answer {
            Ok(page) => (Some(page), None),
            Err(cause) => (
                None,
                Some(cause[..cause.floor_char_boundary(MAX_CAUSE_BYTES)].to_owned()),
            ),
        };
        Ok(Json(AnswerView { page, detail }))
    })
    .await
}

/// Get a group's manifest extract
#[utoipa::path(
    get, path = "/v1/groups/{group}/manifest", tag = "evidence", params(("group" = String, Path)),
    responses(
        (status = 200, description = "The group, with its members' enrollments", body = Object, content_type = "application/json"),
        (status = 403),
        (status = 404),
    ),
)]
pub(super) async fn get_group_manifest(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Path(group_id): Path<String>,
) -> Result<Response, Problem> {
    let group = caller.get_accessible_group(&state, &group_id).await?;
    let manifest = state.load_manifest(caller.received_at).await?;
    jobs.build_list_response(caller.token.token_hash, move || {
        build_extract(&state, &manifest, Some(group.get_id().clone())).map(Json)
    })
    .await
}
