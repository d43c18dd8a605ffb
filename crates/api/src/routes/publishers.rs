//! Adding, listing and removing trusted publishers. Each is a record of the token table that has no secret.

use std::sync::Arc;

use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
};
use frostproof_node::get_unix_ms;
use frostproof_oidc::validate_rule;
use frostproof_protocol::{Claims, Hash, Name, PublisherRule};
use frostproof_store::{Command, TokenLimits, TokenRecord, TokenScope};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    page::Page,
    submit::parse_idempotency_key,
    tokens::{add_record_once, resolve_groups},
};
use crate::{
    arrival::Arrival,
    authentication::{Admin, Caller, create_token_record},
    body::{BodyReader, parse_body},
    extract::{PageQuery, Path, Query},
    jobs::Jobs,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
    request_body::{validate_integer, validate_label},
};

const MAX_BODY_BYTES: usize = 1 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
struct NewPublisher {
    #[schema(value_type = String, pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$")]
    name: Name,
    /// Null grants all groups, including future ones. The field is required, so that this is explicit.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required, min_items = 1)]
    groups: Option<Vec<String>>,
    /// The `iss` claim of the publisher's ID tokens.
    issuer: String,
    /// The claims that a token must have. One of them must be `repository_id`, `repository_owner_id`,
    /// `project_id` or `namespace_id`. In the others, `*` matches any text and `?` any character.
    #[schema(value_type = BTreeMap<String, String>)]
    claims: Claims,
    /// How long the authorizations that a job signs outlive its token. The default is one hour.
    #[schema(value_type = Option<u64>, minimum = 1, maximum = 86400)]
    authorization_seconds: Option<f64>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Publisher)]
pub(super) struct PublisherView {
    /// The `token_id` of its requests.
    id: String,
    name: String,
    /// Null means all groups.
    groups: Option<Vec<String>>,
    issuer: String,
    #[schema(value_type = BTreeMap<String, String>)]
    claims: Claims,
    authorization_seconds: u32,
    /// The key under which a manifest lists this publisher as a requester.
    requester_key: String,
    created_at_unix_ms: u64,
}

impl PublisherView {
    /// Returns `None` for a bearer token.
    fn from_record(record: &TokenRecord) -> Option<Self> {
        let rule = record.scope.get_rule()?;
        Some(Self {
            id: record.id.clone(),
            name: record.name.clone(),
            groups: (record.scope.get_groups())
                .map(|groups| groups.iter().map(Name::to_string).collect()),
            issuer: rule.issuer.clone(),
            claims: rule.claims.clone(),
            authorization_seconds: rule.authorization_seconds,
            requester_key: rule.compute_requester_key().to_string(),
            created_at_unix_ms: record.created_at_unix_ms,
        })
    }
}

/// Of two publishers with equal claims only the newer one counts, so it must not lack a group.
fn check_shadowing(
    state: &LocalState,
    rule: &PublisherRule,
    scope: &TokenScope,
) -> Result<(), Problem> {
    let mut claims = rule.claims.clone();
    claims.insert("iss".to_owned(), rule.issuer.clone());
    let is_granted = scope.create_filter();
    let shadowed = state
        .reader
        .list_candidate_publishers(&claims)
        .into_iter()
        .find(|other| {
            other
                .scope
                .get_rule()
                .is_some_and(|other| other.claims == rule.claims)
                && match other.scope.get_groups() {
                    Some(groups) => !groups.iter().all(&is_granted),
                    None => scope.get_groups().is_some(),
                }
        });
    shadowed.map_or(Ok(()), |other| {
        Err(Problem::from_malformed(format_args!(
            "groups lacks a group of publisher {} ({}), which has the same issuer and claims: list its groups too, or remove it first",
            other.name, other.id
        )))
    })
}

/// Returns the hash under which the call's publisher is stored. No bearer token has this hash, since a
/// header cannot contain the zero byte of its preimage. So only an ID token leads to the record.
fn derive_record_hash(caller: &Caller, idempotency_key: Option<String>) -> Hash {
    let key = idempotency_key.map_or_else(|| rand::random::<[u8; 32]>().into(), String::into_bytes);
    let tag = b"frostproof/v1/publisher-call\0";
    Hash::digest(&[tag, &caller.token.token_hash.0[..], &key].concat())
}

/// Add a trusted publisher
///
/// Its CI jobs then use their ID tokens as bearer tokens.
#[utoipa::path(
    post, path = "/v1/publishers", tag = "tokens", request_body = NewPublisher,
    params(
        ("Idempotency-Key" = Option<String>, Header, nullable = false, min_length = 1, max_length = 512,
            description = "Scoped to the admin token. A retry with the same key adds no second publisher, even after a removal."),
    ),
    responses((status = 201, description = "The publisher", body = PublisherView), (status = 403), (status = 404), (status = 413), (status = 422)),
)]
#[expect(clippy::too_many_arguments, reason = "each is an extractor")]
pub(super) async fn add_publisher(
    State(state): State<Arc<LocalState>>,
    State(proposer): State<Arc<Proposer>>,
    State(bodies): State<Arc<BodyReader>>,
    State(jobs): State<Arc<Jobs>>,
    arrival: Arrival,
    Admin(caller): Admin,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<PublisherView>), Problem> {
    let idempotency_key = parse_idempotency_key(&headers)?;
    if let Some(key) = &idempotency_key {
        validate_label("Idempotency-Key", key)?;
    }
    let (bytes, _body_permit) = bodies.read_body(&caller, body, MAX_BODY_BYTES).await?;
    let request: NewPublisher = parse_body(&bytes)?;
    let rule = PublisherRule {
        issuer: request.issuer,
        claims: request.claims,
        authorization_seconds: match request.authorization_seconds {
            Some(seconds) => {
                validate_integer("authorization_seconds", seconds, u32::MAX.into())? as u32
            }
            None => PublisherRule::DEFAULT_AUTHORIZATION_SECONDS,
        },
    };
    validate_rule(&rule).map_err(Problem::from_malformed)?;
    if state.reader.get_command_version() < 4 {
        return Err(Problem::from_unavailable(
            "trusted publishers are available once all gateways are upgraded",
        ));
    }
    let scope = TokenScope::Publisher {
        groups: resolve_groups(&state, &caller, request.groups.as_deref()).await?,
        rule: Box::new(rule.clone()),
    };
    let has_idempotency_key = idempotency_key.is_some();
    let record_hash = derive_record_hash(&caller, idempotency_key);
    if state.reader.get_token(&record_hash).is_none() {
        check_shadowing(&state, &rule, &scope)?;
    }
    let record = create_token_record(
        record_hash,
        &request.name,
        scope,
        TokenLimits::default(),
        get_unix_ms(),
    );
    if !has_idempotency_key {
        let (reader, record) = (state.reader.clone(), record.clone());
        (jobs.run_read(move || arrival.check_publisher(&reader, &record))).await?;
    }
    let record = add_record_once(&state, &proposer, &caller, record).await?;
    let view = PublisherView::from_record(&record).expect("it has a rule");
    tracing::info!(
        token_id = view.id,
        name = view.name,
        admin_token_id = caller.token.id,
        "added a trusted publisher"
    );
    Ok((StatusCode::CREATED, Json(view)))
}

/// List trusted publishers, oldest first
#[utoipa::path(
    get, path = "/v1/publishers", tag = "tokens", params(PageQuery),
    responses((status = 200, description = "Publishers that are not removed", body = Page<PublisherView>), (status = 403)),
)]
pub(super) async fn list_publishers(
    State(state): State<Arc<LocalState>>,
    _: Admin,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<PublisherView>>, Problem> {
    let entries =
        (state.reader.list_tokens().into_iter()).map(|record| (record.get_sort_key(), record));
    Page::from_entries(entries, query.parse_cursor()?, query.limit, |record| {
        PublisherView::from_record(&record)
    })
    .map(Json)
}

/// Remove a trusted publisher
///
/// When it returns, every gateway rejects new calls under it. It is then listed with the revoked tokens.
#[utoipa::path(
    delete, path = "/v1/publishers/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = 204, description = "Removed"), (status = 403), (status = 404)),
)]
pub(super) async fn remove_publisher(
    State(state): State<Arc<LocalState>>,
    State(proposer): State<Arc<Proposer>>,
    Admin(caller): Admin,
    Path(id): Path<String>,
) -> Result<StatusCode, Problem> {
    let record = (state.reader.find_token(&id))
        .filter(|record| record.scope.get_rule().is_some())
        .ok_or_else(|| {
            Problem::new(
                ErrorCode::PublisherNotFound,
                format!("no publisher has the id {id:?}, or it is removed"),
            )
        })?;
    let command = Command::ArchiveToken {
        token_hash: record.token_hash,
        unix_ms: get_unix_ms(),
    };
    proposer.propose_authorized(&caller.token, command).await?;
    tracing::info!(
        token_id = id,
        admin_token_id = caller.token.id,
        "removed a trusted publisher"
    );
    Ok(StatusCode::NO_CONTENT)
}
