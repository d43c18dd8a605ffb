//! Issuing, listing and revoking tokens.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Hash, Name};
use frostproof_store::{Command, TokenLimits, TokenRecord, TokenScope};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::page::Page;
use crate::{
    authentication::{Admin, Caller, create_token_record, generate_token},
    body::{BodyReader, parse_body},
    extract::{PageQuery, Path, Query, parse_header},
    jobs::Jobs,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
    request_body::{validate_integer, validate_label},
};

const MAX_TOKEN_BODY_BYTES: usize = 1 << 20;
/// A header, since release 0.4.0 rejects an unknown field.
const TOKEN_HASH_FIELD: &str = "Token-Hash";
/// A gateway of release 0.3.0 trusts its token table for 1 s. The margin covers clock rates.
const LEGACY_LEASE_DURATION: Duration = Duration::from_millis(1050);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
struct NewToken {
    name: String,
    /// Null grants all groups, including future ones. The field is required, so that this is explicit.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required, min_items = 1)]
    groups: Option<Vec<String>>,
    /// An admin token also manages tokens. Its `groups` must be null.
    #[serde(default)]
    admin: bool,
    /// Allows only GET calls.
    #[serde(default)]
    read_only: bool,
    /// Without it, the token does not expire.
    #[schema(value_type = Option<u64>, minimum = 1, maximum = 4294967295u64)]
    expires_in_seconds: Option<f64>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Token)]
pub(super) struct TokenView {
    id: String,
    name: String,
    /// Null means all groups.
    groups: Option<Vec<String>>,
    admin: bool,
    read_only: bool,
    created_at_unix_ms: u64,
    expires_at_unix_ms: Option<u64>,
    /// Present if the token is revoked.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    revoked_at_unix_ms: Option<u64>,
}

#[derive(Serialize, ToSchema)]
struct IssuedToken {
    /// The secret. Only its hash is stored, so it cannot be shown again. Absent if the call has `Token-Hash`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    token: Option<String>,
    #[serde(flatten)]
    view: TokenView,
}

impl From<&TokenRecord> for TokenView {
    fn from(record: &TokenRecord) -> Self {
        Self {
            id: record.id.clone(),
            name: record.name.clone(),
            groups: (record.scope.get_groups())
                .map(|groups| groups.iter().map(Name::to_string).collect()),
            admin: record.scope == TokenScope::Admin,
            read_only: record.limits.is_read_only,
            created_at_unix_ms: record.created_at_unix_ms,
            expires_at_unix_ms: record.limits.expires_at_unix_ms,
            revoked_at_unix_ms: None,
        }
    }
}

async fn resolve_scope(
    state: &LocalState,
    caller: &Caller,
    request: &NewToken,
) -> Result<TokenScope, Problem> {
    match (request.groups.as_deref(), request.admin) {
        (None, true) => Ok(TokenScope::Admin),
        (Some(_), true) => Err(Problem::from_malformed(
            "groups must be null when admin is true",
        )),
        (ids, false) => Ok((resolve_groups(state, caller, ids).await?)
            .map_or(TokenScope::AllGroups, TokenScope::Groups)),
    }
}

/// `None` means all groups.
pub(super) async fn resolve_groups(
    state: &LocalState,
    caller: &Caller,
    ids: Option<&[String]>,
) -> Result<Option<Vec<Name>>, Problem> {
    match ids {
        None => Ok(None),
        Some([]) => Err(Problem::from_malformed(
            "groups is empty: expected group ids, or null for all groups",
        )),
        Some(ids) => {
            let mut groups = Vec::new();
            for id in ids {
                let group = state.load_group(id, caller.received_at).await?;
                groups.push(group.get_id().clone());
            }
            Ok(Some(groups))
        }
    }
}

/// Stores `record` unless a record with its hash was ever stored, and returns the stored one. So a
/// repeated call has no effect if it yields the same hash, even after the record's revocation.
pub(super) async fn add_record_once(
    state: &LocalState,
    proposer: &Proposer,
    caller: &Caller,
    record: TokenRecord,
) -> Result<Arc<TokenRecord>, Problem> {
    let command = Command::AddToken(record.clone());
    if proposer.propose_authorized(&caller.token, command).await?
        == frostproof_store::Response::Applied
    {
        return Ok(Arc::new(record));
    }
    state.barrier.synchronize(Instant::now()).await?;
    let id = &record.id;
    let Some(stored) = state.reader.get_token(&record.token_hash) else {
        let code = match record.scope.get_rule() {
            Some(_) => ErrorCode::PublisherNotFound,
            None => ErrorCode::TokenNotFound,
        };
        let detail = format!("an earlier attempt of this call stored {id}, which is now revoked");
        return Err(Problem::new(code, detail));
    };
    let get_limits = |record: &TokenRecord| {
        let lifetime_ms = (record.limits.expires_at_unix_ms)
            .map(|unix_ms| unix_ms.saturating_sub(record.created_at_unix_ms));
        (record.limits.is_read_only, lifetime_ms)
    };
    if stored.name != record.name
        || stored.scope != record.scope
        || get_limits(&stored) != get_limits(&record)
    {
        let detail = format!("an earlier call stored {id} with different content");
        return Err(Problem::new(ErrorCode::IdempotencyKeyReused, detail));
    }
    Ok(stored)
}

/// Issue a token
#[utoipa::path(
    post, path = "/v1/tokens", tag = "tokens", request_body = NewToken,
    params(
        ("Token-Hash" = Option<String>, Header, nullable = false, pattern = "^[0-9a-fA-F]{64}$",
            description = "The SHA-256 of a secret that the caller has generated. A retry with the same hash returns the same token."),
    ),
    responses((status = 201, description = "The token", body = IssuedToken), (status = 403), (status = 404), (status = 413), (status = 422)),
)]
pub(super) async fn create_token(
    State(state): State<Arc<LocalState>>,
    State(proposer): State<Arc<Proposer>>,
    State(bodies): State<Arc<BodyReader>>,
    Admin(caller): Admin,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let (token, token_hash) = match parse_header(&headers, TOKEN_HASH_FIELD)? {
        Some(token_hash) => (None, token_hash),
        None => {
            let token = generate_token();
            let token_hash = Hash::digest(token.as_bytes());
            (Some(token), token_hash)
        }
    };
    let (bytes, _body_permit) = bodies
        .read_body(&caller, body, MAX_TOKEN_BODY_BYTES)
        .await?;
    let request: NewToken = parse_body(&bytes)?;
    validate_label("name", &request.name)?;
    let lifetime_seconds = (request.expires_in_seconds)
        .map(|seconds| validate_integer("expires_in_seconds", seconds, u32::MAX.into()))
        .transpose()?;
    let created_at_unix_ms = get_unix_ms();
    let limits = TokenLimits {
        is_read_only: request.read_only,
        expires_at_unix_ms: lifetime_seconds.map(|seconds| created_at_unix_ms + 1000 * seconds),
    };
    let record = create_token_record(
        token_hash,
        &request.name,
        resolve_scope(&state, &caller, &request).await?,
        limits,
        created_at_unix_ms,
    );
    let view = TokenView::from(&*add_record_once(&state, &proposer, &caller, record).await?);
    tracing::info!(token_id = view.id, name = ?view.name, admin_token_id = caller.token.id, "issued a token");
    Ok((
        StatusCode::CREATED,
        [(header::CACHE_CONTROL, "no-store")],
        Json(IssuedToken { token, view }),
    ))
}

/// List tokens, oldest first
#[utoipa::path(
    get, path = "/v1/tokens", tag = "tokens", params(PageQuery),
    responses((status = 200, description = "Tokens that are not revoked, including expired ones", body = Page<TokenView>), (status = 403)),
)]
pub(super) async fn list_tokens(
    State(state): State<Arc<LocalState>>,
    _: Admin,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<TokenView>>, Problem> {
    let tokens = state.reader.list_tokens().into_iter();
    let entries = tokens.map(|record| (record.get_sort_key(), record));
    Page::from_entries(entries, query.parse_cursor()?, query.limit, |record| {
        (record.scope.get_rule().is_none()).then(|| record.as_ref().into())
    })
    .map(Json)
}

/// List revoked tokens, oldest first
#[utoipa::path(
    get, path = "/v1/revoked-tokens", tag = "tokens", params(PageQuery),
    responses((status = 200, description = "Tokens that were revoked after all gateways were upgraded from 0.3.0", body = Page<TokenView>), (status = 403)),
)]
pub(super) async fn list_revoked_tokens(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    Admin(caller): Admin,
    Query(query): Query<PageQuery>,
) -> Result<Response, Problem> {
    jobs.build_list_response(caller.token.token_hash, move || {
        let tokens = state.reader.list_revoked_tokens()?.into_iter();
        let entries = tokens.map(|token| (token.record.get_sort_key(), token));
        Page::from_entries(entries, query.parse_cursor()?, query.limit, |token| {
            Some(TokenView {
                revoked_at_unix_ms: Some(token.revoked_at_unix_ms),
                ..TokenView::from(&token.record)
            })
        })
        .map(Json)
    })
    .await
}

/// Revoke a token
///
/// When it returns, every gateway rejects new calls with the token.
#[utoipa::path(
    delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = 204, description = "Revoked"), (status = 403), (status = 404)),
)]
pub(super) async fn revoke_token(
    State(state): State<Arc<LocalState>>,
    State(proposer): State<Arc<Proposer>>,
    Admin(caller): Admin,
    Path(id): Path<String>,
) -> Result<StatusCode, Problem> {
    if id == caller.token.id {
        let detail = "an admin token cannot revoke itself; issue another admin token and revoke this one with it";
        return Err(Problem::new(ErrorCode::Forbidden, detail));
    }
    let Some(record) = state.reader.find_token(&id) else {
        return Err(Problem::new(
            ErrorCode::TokenNotFound,
            format!("no token has the id {id:?}, or it is revoked"),
        ));
    };
    let (token_hash, is_upgrading) = (record.token_hash, state.reader.get_command_version() < 4);
    let command = match is_upgrading {
        true => Command::RevokeToken { token_hash },
        false => Command::ArchiveToken {
            token_hash,
            unix_ms: frostproof_node::get_unix_ms(),
        },
    };
    proposer.propose_authorized(&caller.token, command).await?;
    tracing::info!(
        token_id = id,
        admin_token_id = caller.token.id,
        "revoked a token"
    );
    if is_upgrading {
        sleep(LEGACY_LEASE_DURATION).await;
    }
    Ok(StatusCode::NO_CONTENT)
}
