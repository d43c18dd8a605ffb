//! Listing and searching requests.

use std::{io, ops::RangeInclusive, sync::Arc};

use axum::{Json, extract::State, response::Response};
use frostproof_formats::HashAlgorithm;
use frostproof_protocol::{Hash, Manifest, PublicKey, RequestId};
use frostproof_store::{RequestFilter, RequesterFilter, StoreReader};
use jiff::{civil::date, fmt::temporal::Pieces, tz::Offset};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    attribution::{Attribution, TokenNames},
    page::Page,
    subjects::{SubjectList, SubjectView},
};
use crate::{
    acceptance::Acknowledged,
    authentication::Caller,
    extract::{Query, validate_page_size},
    jobs::Jobs,
    local_state::LocalState,
    problem::Problem,
    request_view::{RequestState, RequestView},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ListQuery {
    group: Option<String>,
    release: Option<String>,
    /// `ALGORITHM:HEX`: the digest of an in-toto subject, that of the file in an `sshsig` or minisign
    /// statement, or else the SHA-256 of the payload.
    #[param(example = "sha256:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855")]
    digest: Option<String>,
    /// The whole name of an in-toto subject. With `digest`, one subject must have both.
    name: Option<String>,
    /// A requester's key or its name in the manifest, or the name of a token or a trusted publisher.
    requester: Option<String>,
    /// The earliest time of acceptance, in RFC 3339.
    #[param(example = "2030-01-31T00:00:00Z")]
    since: Option<String>,
    /// The time of acceptance before which the list ends, in RFC 3339.
    #[param(example = "2030-02-01T00:00:00Z")]
    until: Option<String>,
    /// The id of the token that submitted the request, even if it is revoked.
    #[param(min_length = 1)]
    token_id: Option<String>,
    /// The first 8 to 32 hex digits of a request id.
    #[param(pattern = "^([0-9a-fA-F]{8,32})?$")]
    id_prefix: Option<String>,
    #[param(value_type = Option<String>, pattern = "^(pending|signed|refused|)$")]
    state: Option<RequestState>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>, pattern = "^[0-9]{0,18}$")]
    cursor: Option<u64>,
    /// The most items in the page.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
struct ListedRequest {
    #[serde(flatten)]
    request: RequestView,
    #[serde(flatten)]
    attribution: Attribution,
    /// The hash of the typed statement, which the authorization covers and members log.
    #[schema(value_type = String)]
    statement_hash: Hash,
    /// Present if the query has `digest` or `name`: the subjects that match.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<SubjectView>>)]
    subjects: Option<SubjectList>,
}

#[derive(Serialize, ToSchema)]
struct RequestPage {
    #[serde(flatten)]
    page: Page<ListedRequest>,
    /// Present if the page is incomplete: the requests that may match, and whose segment every gateway has lost.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    lost_items: Vec<LostRequest>,
}

/// Both fields are null if the segment's index file is lost too.
#[derive(Serialize, ToSchema)]
struct LostRequest {
    #[schema(value_type = Option<String>, required)]
    id: Option<RequestId>,
    #[schema(value_type = Option<String>, required)]
    statement_hash: Option<Hash>,
}

/// List or search requests, newest first
///
/// A request must match each parameter. No request matches only if no page has one or has `lost_items`, up to the page whose `next_cursor` is null.
#[utoipa::path(
    get, path = "/v1/requests", tag = "requests", params(ListQuery),
    responses((status = 200, description = "Requests in the token's scope", body = RequestPage), (status = 403), (status = 404)),
)]
pub(super) async fn list_requests(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Response, Problem> {
    let page_size = validate_page_size(query.limit)?;
    let group = match &query.group {
        Some(id) => Some(caller.get_accessible_group(&state, id).await?),
        None => None,
    };
    let since_unix_ms = parse_time("since", query.since.as_deref())?;
    let until_unix_ms = parse_time("until", query.until.as_deref())?;
    if since_unix_ms
        .zip(until_unix_ms)
        .is_some_and(|(since, until)| since > until)
    {
        return Err(Problem::from_malformed(
            "query parameter since is later than until",
        ));
    }
    if query.token_id.as_deref() == Some("") {
        return Err(Problem::from_malformed(
            "query parameter token_id is empty: expected a token's id",
        ));
    }
    let filter = RequestFilter {
        group: group.map(|group| group.get_id().clone()),
        release: query.release,
        token_id: query.token_id,
        ids: query
            .id_prefix
            .as_deref()
            .map(parse_id_prefix)
            .transpose()?,
        state: query.state.map(|state| match state {
            RequestState::Pending => frostproof_store::RequestState::Pending,
            RequestState::Signed => frostproof_store::RequestState::Signed,
            RequestState::Refused => frostproof_store::RequestState::Refused,
        }),
        digest: query.digest.as_deref().map(parse_digest).transpose()?,
        name: query.name,
        requester: None,
        accepted_unix_ms: (since_unix_ms.or(until_unix_ms))
            .map(|_| since_unix_ms.unwrap_or(0)..until_unix_ms.unwrap_or(u64::MAX)),
    };
    let (token_hash, reader) = (caller.token.token_hash, state.reader.clone());
    let build_page = move |reader: &StoreReader| {
        let filter = RequestFilter {
            requester: (query.requester.as_deref())
                .map(|text| resolve_requester(text, &state.get_manifest(), reader))
                .transpose()?,
            ..filter.clone()
        };
        let mut page =
            reader.list_requests(&filter, query.cursor, page_size, &caller.token.scope)?;
        let (manifest, mut token_names) = (state.get_manifest(), TokenNames::new(reader));
        let items = page.items.into_iter().map(|status| {
            let subjects = page.subjects.remove(&status.sequence).map(SubjectList);
            Ok(ListedRequest {
                attribution: Attribution::new(&status, &mut token_names)?,
                statement_hash: status.header.statement_hash,
                subjects,
                request: RequestView::new(
                    &state,
                    Acknowledged::from_stored(status, &manifest)?,
                    None,
                    false,
                ),
            })
        });
        let lost_items = page.lost_items.iter().map(|summary| LostRequest {
            id: summary.as_ref().map(|summary| summary.id),
            statement_hash: summary.as_ref().map(|summary| summary.statement_hash),
        });
        Ok(Json(RequestPage {
            page: Page {
                items: items.collect::<Result<_, Problem>>()?,
                next_cursor: page.next_cursor.map(|cursor| cursor.to_string()),
            },
            lost_items: lost_items.collect(),
        }))
    };
    jobs.build_request_list(token_hash, &reader, build_page)
        .await
}

fn resolve_requester(
    text: &str,
    manifest: &Manifest,
    reader: &StoreReader,
) -> io::Result<RequesterFilter> {
    let find_listed_key = || {
        let mut requesters = manifest.get_document().requesters.iter();
        requesters.find_map(|entry| (*entry.name == *text).then_some(entry.key))
    };
    let mut filter = RequesterFilter {
        key: text.parse::<PublicKey>().ok().or_else(find_listed_key),
        caller_name: text.to_owned(),
        ..RequesterFilter::default()
    };
    let has_earlier_requests = reader.may_have_earlier_requests();
    if has_earlier_requests || filter.key.is_some() {
        // In this order, so that a concurrent revocation hides no token.
        let tokens = reader.list_tokens();
        let revoked_tokens = reader.list_revoked_tokens()?;
        let records = (tokens.iter().map(|token| &**token))
            .chain(revoked_tokens.iter().map(|token| &token.record));
        for record in records {
            if has_earlier_requests && record.name == text {
                filter.token_ids.push(record.id.clone());
            }
            if (record.scope.get_rule())
                .is_some_and(|rule| Some(rule.compute_requester_key()) == filter.key)
            {
                filter.publisher_ids.push(record.id.clone());
            }
        }
    }
    Ok(filter)
}

fn parse_id_prefix(prefix: &str) -> Result<RangeInclusive<RequestId>, Problem> {
    match (
        format!("{prefix:0<32}").parse(),
        format!("{prefix:f<32}").parse(),
    ) {
        (Ok(first), Ok(last)) if prefix.len() >= 8 => Ok(first..=last),
        _ => Err(Problem::from_malformed(format!(
            "query parameter id_prefix is {prefix:?}: expected 8 to 32 hex digits"
        ))),
    }
}

/// An empty list says that nothing was signed, so a digest that cannot be meant is an error.
fn parse_digest(text: &str) -> Result<String, Problem> {
    let create_error = |expected: &str| {
        Problem::from_malformed(format!(
            "query parameter digest is {text:?}: expected {expected}"
        ))
    };
    let is_hex =
        |digits: &str| !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    let (name, digits) = (text.split_once(':'))
        .filter(|(name, digits)| !name.is_empty() && is_hex(digits))
        .ok_or_else(|| create_error("ALGORITHM:HEX, such as sha256: and 64 hex digits"))?;
    let normalize_name = |name: &str| name.replace(['-', '_', '/'], "").to_ascii_lowercase();
    let is_named =
        |algorithm: &HashAlgorithm| normalize_name(algorithm.name) == normalize_name(name);
    match HashAlgorithm::ALL.into_iter().find(is_named) {
        Some(algorithm) if algorithm.name != name => Err(create_error(&format!(
            "the algorithm's name {}",
            algorithm.name
        ))),
        // The output length is a parameter of BLAKE2.
        Some(algorithm)
            if digits.len() != 2 * algorithm.get_digest_bytes() && !name.starts_with("blake2") =>
        {
            Err(create_error(&format!(
                "{} hex digits",
                2 * algorithm.get_digest_bytes()
            )))
        }
        _ => Ok(format!("{name}:{}", digits.to_ascii_lowercase())),
    }
}

fn parse_time(parameter: &str, text: Option<&str>) -> Result<Option<u64>, Problem> {
    let parse_unix_ms = |text: &str| {
        // A `jiff::Timestamp` ends before the last day of 9999, which callers write for "no limit".
        let pieces = Pieces::parse(text).ok()?;
        let local_time = pieces.date().to_datetime(pieces.time()?);
        let since_epoch = local_time.duration_since(date(1970, 1, 1).into())
            - pieces.to_numeric_offset()?.duration_since(Offset::UTC);
        // Rounded up, since stored times are whole milliseconds.
        Some(
            u128::try_from(since_epoch.as_nanos())
                .map_or(0, |unix_ns| unix_ns.div_ceil(1_000_000) as u64),
        )
    };
    let create_error = |text| {
        Problem::from_malformed(format!(
            "query parameter {parameter} is {text:?}: expected an RFC 3339 time such as 2030-01-31T00:00:00Z, with a + written as %2B"
        ))
    };
    (text.map(|text| parse_unix_ms(text).ok_or_else(|| create_error(text)))).transpose()
}
