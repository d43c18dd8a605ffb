//! Path and query parameters, with rejections that are problem documents.

use std::{fmt::Display, str::FromStr, time::Duration};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, Uri, request::Parts},
};
use frostproof_protocol::Statement;
use serde::{Deserialize, de::DeserializeOwned};
use tokio::time::Instant;
use utoipa::IntoParams;

use crate::problem::Problem;

pub(crate) const MAX_WAIT_SECONDS: f64 = 300.0;
const DEFAULT_PAGE_SIZE: usize = 100;
const MAX_PAGE_SIZE: usize = 1000;
/// These count as absent, so `?cursor=` requests the first page. An empty `digest` or `token_id` is an
/// error, since all requests would then seem to have signed it, or be cancelled for a leak.
const EMPTY_PARAMETERS: [&str; 11] = [
    "cursor=",
    "format=",
    "group=",
    "id_prefix=",
    "name=",
    "release=",
    "requester=",
    "since=",
    "state=",
    "until=",
    "wait=",
];

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        axum::extract::Path::from_request_parts(parts, state)
            .await
            .map(|path| Self(path.0))
            .map_err(|rejection| Problem::from_malformed(rejection.body_text()))
    }
}

pub(crate) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, Problem> {
        parse_query(&parts.uri).map(Self)
    }
}

fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Problem> {
    let has_value = |pair: &&str| !EMPTY_PARAMETERS.contains(pair);
    let pairs = Vec::from_iter(uri.query().unwrap_or_default().split('&').filter(has_value));
    let query = pairs.join("&");
    let deserializer =
        serde_urlencoded::Deserializer::new(form_urlencoded::parse(query.as_bytes()));
    serde_path_to_error::deserialize(deserializer)
        .map_err(|error| Problem::from_malformed(format!("query parameter {error}")))
}

/// Rejects any query, for an operation whose handler extracts none.
pub(crate) fn reject_query(uri: &Uri) -> Result<(), Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct EmptyQuery {}

    parse_query::<EmptyQuery>(uri).map(drop)
}

#[derive(Clone, Copy, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct WaitQuery {
    /// Seconds to wait for the result. Values over 300 are treated as 300.
    #[serde(default)]
    #[param(minimum = 0, default = 0)]
    wait: f64,
    /// If false, a signed request omits `envelope`, which repeats the payload, and `signature_file`.
    #[param(default = true)]
    envelope: Option<bool>,
}

impl WaitQuery {
    pub fn has_envelope(&self) -> bool {
        self.envelope != Some(false)
    }

    /// Returns `statement` if the response is built from it.
    pub fn retain_statement(&self, statement: &Statement) -> Option<Statement> {
        let has_digest = matches!(statement, Statement::Sshsig { .. } | Statement::Minisign(_));
        (has_digest || self.has_envelope()).then(|| statement.clone())
    }

    pub fn compute_deadline(&self, received_at: Instant) -> Result<Instant, Problem> {
        compute_wait_deadline(self.wait, received_at)
    }
}

pub(crate) fn compute_wait_deadline(
    wait_seconds: f64,
    received_at: Instant,
) -> Result<Instant, Problem> {
    if wait_seconds >= 0.0 {
        return Ok(received_at + Duration::from_secs_f64(wait_seconds.min(MAX_WAIT_SECONDS)));
    }
    Err(Problem::from_malformed(format!(
        "query parameter wait is {wait_seconds}: expected 0 or more seconds"
    )))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct PageQuery {
    /// The `next_cursor` of the previous page.
    #[param(pattern = "^[0-9]{0,38}$")]
    cursor: Option<String>,
    /// The most items in the page.
    #[param(minimum = 1, maximum = 1000, default = 100)]
    pub limit: Option<usize>,
}

impl PageQuery {
    pub fn parse_cursor(&self) -> Result<Option<u128>, Problem> {
        parse_cursor(self.cursor.as_deref())
    }
}

pub(crate) fn parse_cursor(cursor: Option<&str>) -> Result<Option<u128>, Problem> {
    (cursor.map(str::parse).transpose())
        .map_err(|error| Problem::from_malformed(format!("query parameter cursor: {error}")))
}

pub(crate) fn parse_header<T: FromStr<Err: Display>>(
    headers: &HeaderMap,
    name: &str,
) -> Result<Option<T>, Problem> {
    (headers.get(name))
        .map(|value| String::from_utf8_lossy(value.as_bytes()).parse())
        .transpose()
        .map_err(|cause| Problem::from_malformed(format_args!("the {name} header: {cause}")))
}

pub(crate) fn validate_page_size(limit: Option<usize>) -> Result<usize, Problem> {
    match limit.unwrap_or(DEFAULT_PAGE_SIZE) {
        limit @ 1..=MAX_PAGE_SIZE => Ok(limit),
        limit => Err(Problem::from_malformed(format!(
            "query parameter limit is {limit}: expected 1 to {MAX_PAGE_SIZE}"
        ))),
    }
}
