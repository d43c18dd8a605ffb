//! The event feed.

use std::sync::Arc;

use axum::{Json, extract::State};
use frostproof_protocol::{Hash, Name};
use frostproof_store::{EventCursor, EventKind, EventPage, FeedEvent, TokenSummary};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use crate::{
    authentication::{Authenticator, Caller},
    extract::{Query, compute_wait_deadline, validate_page_size},
    jobs::Jobs,
    local_state::LocalState,
    outcomes::OutcomeWaiter,
    problem::{ErrorCode, Problem},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct EventQuery {
    /// An earlier `next_cursor`, an event's `cursor`, or `end` for only the events after this call's start. Without it, the feed starts with its oldest event.
    #[param(pattern = "^(end|[0-9]{1,18}-[0-9a-f]{8}|)$")]
    cursor: Option<String>,
    /// Seconds to wait for an event. Values over 300 are treated as 300.
    #[serde(default)]
    #[param(minimum = 0, default = 0)]
    wait: f64,
    /// The most items in the page.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = EventPage)]
pub(super) struct EventPageView {
    items: Vec<EventView>,
    /// Never null. Any gateway continues from it.
    next_cursor: String,
    /// Whether stored events follow, so that the next call need not wait. They may be outside the token's scope.
    has_more: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Event)]
struct EventView {
    /// The position after this event.
    cursor: String,
    /// By the clock of the gateway that proposed the change. Null for an edition before the leader's first tick.
    unix_ms: Option<u64>,
    #[serde(flatten)]
    fields: EventFields,
}

/// Later releases may add types.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
enum EventFields {
    MemberExcluded {
        #[schema(value_type = String)]
        group: Name,
        #[schema(value_type = String)]
        member: Name,
        #[schema(value_type = String)]
        evidence_id: Hash,
    },
    CoordinatorBanned {
        #[schema(value_type = String)]
        coordinator: Name,
        #[schema(value_type = String)]
        evidence_id: Hash,
    },
    EditionCommitted {
        serial: u64,
        #[schema(value_type = String)]
        digest: Hash,
    },
    TokenIssued(TokenFields),
    TokenRevoked(TokenFields),
    SpareMemberLost(SpareFields),
    SpareMemberReturned(SpareFields),
}

#[derive(Serialize, ToSchema)]
#[schema(as = TokenEvent)]
struct TokenFields {
    token_id: String,
    token_name: String,
    admin: bool,
    /// Whether it is a trusted publisher.
    publisher: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = SpareMemberEvent)]
struct SpareFields {
    #[schema(value_type = String)]
    group: Name,
    #[schema(value_type = String)]
    member: Name,
    /// Of a loss: `excluded`, `retired`, `offline`, `declining` or `silent`.
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<&'static str>,
    /// The available members after the change, minus the threshold. The group cannot sign below 0.
    spare_member_count: i32,
}

impl From<TokenSummary> for TokenFields {
    fn from(token: TokenSummary) -> Self {
        Self {
            token_id: token.id,
            token_name: token.name,
            admin: token.is_admin,
            publisher: token.is_publisher,
        }
    }
}

impl From<(EventCursor, FeedEvent)> for EventView {
    fn from((cursor, FeedEvent { unix_ms, kind }): (EventCursor, FeedEvent)) -> Self {
        let fields = match kind {
            EventKind::MemberExcluded {
                group,
                member,
                evidence_id,
            } => EventFields::MemberExcluded {
                group,
                member,
                evidence_id,
            },
            EventKind::CoordinatorBanned {
                coordinator,
                evidence_id,
            } => EventFields::CoordinatorBanned {
                coordinator,
                evidence_id,
            },
            EventKind::EditionCommitted { serial, digest } => {
                EventFields::EditionCommitted { serial, digest }
            }
            EventKind::TokenAdded(token) => EventFields::TokenIssued(token.into()),
            EventKind::TokenRevoked(token) => EventFields::TokenRevoked(token.into()),
            EventKind::SpareChanged(group, change) => {
                let fields = SpareFields {
                    group,
                    member: change.member,
                    cause: change.cause.map(|cause| cause.as_str()),
                    spare_member_count: change.spare_count,
                };
                match change.cause {
                    Some(_) => EventFields::SpareMemberLost(fields),
                    None => EventFields::SpareMemberReturned(fields),
                }
            }
        };
        Self {
            cursor: cursor.to_string(),
            unix_ms,
            fields,
        }
    }
}

/// List events, oldest first
///
/// Every gateway has the same events in the same order.
#[utoipa::path(
    get, path = "/v1/events", tag = "events", params(EventQuery),
    responses((status = 200, description = "Events in the token's scope", body = EventPageView), (status = 404)),
)]
pub(super) async fn list_events(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    State(waiter): State<Arc<OutcomeWaiter>>,
    State(authenticator): State<Arc<Authenticator>>,
    caller: Caller,
    Query(query): Query<EventQuery>,
) -> Result<Json<EventPageView>, Problem> {
    let page_size = validate_page_size(query.limit)?;
    let deadline = compute_wait_deadline(query.wait, caller.received_at)?;
    if state.reader.get_command_version() < 4 {
        return Err(Problem::from_unavailable(
            "the event feed starts once all gateways are upgraded from 0.3.0",
        ));
    }
    let mut changes = state.reader.watch_events();
    let mut cursor = match query.cursor.as_deref() {
        None => EventCursor::default(),
        Some("end") => {
            let reader = state.reader.clone();
            jobs.run_read(move || reader.read_feed_end()).await?
        }
        Some(text) => (text.parse()).map_err(|cause| {
            Problem::from_malformed(format!(
                "query parameter cursor is {text:?}: {cause}, or end"
            ))
        })?,
    };
    loop {
        let (reader, token) = (state.reader.clone(), caller.token.clone());
        let page = jobs
            .run_read(move || reader.list_events(cursor, page_size, &token.scope))
            .await?;
        authenticator.check_token(&caller.token.token_hash)?;
        let EventPage { items, next_cursor, has_more } = page.ok_or_else(|| {
            let detail = format!("cursor {cursor} is of another cluster, or of events that a restore has undone: start again without it");
            Problem::new(ErrorCode::CursorNotFound, detail)
        })?;
        if !items.is_empty()
            || has_more
            || deadline <= Instant::now()
            || waiter
                .run_until(deadline, changes.changed())
                .await
                .is_none()
        {
            return Ok(Json(EventPageView {
                items: items.into_iter().map(Into::into).collect(),
                next_cursor: next_cursor.to_string(),
                has_more,
            }));
        }
        cursor = next_cursor;
    }
}
