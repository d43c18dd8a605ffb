//! The route table. The OpenAPI document is generated from the same table.

mod batches;
mod evidence;
mod groups;
mod manifest;
mod requests;
mod status;
mod submit;
mod tokens;
pub(crate) mod uploads;

use std::sync::Arc;

use axum::{
    Router,
    http::{Method, Uri, header},
    middleware,
    routing::get,
};
use bytes::Bytes;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    context::Api,
    extract::{reject_unexpected_query, validate_page_size},
    metrics, openapi,
    problem::{ErrorCode, Problem},
    response_meter::meter_response,
};

pub(crate) fn build_router(api: Arc<Api>) -> Router {
    let (router, document) = OpenApiRouter::with_openapi(openapi::create_base_document())
        .routes(routes!(submit::submit_request))
        .routes(routes!(batches::submit_batch))
        .routes(routes!(requests::get_request))
        .routes(routes!(requests::cancel_request))
        .routes(routes!(requests::list_attempts))
        .routes(routes!(requests::list_requests))
        .routes(routes!(groups::list_groups))
        .routes(routes!(groups::get_group))
        .routes(routes!(groups::get_public_key))
        .routes(routes!(evidence::list_exclusions))
        .routes(routes!(evidence::list_equivocations))
        .routes(routes!(evidence::get_evidence))
        .routes(routes!(evidence::get_evidence_manifest))
        .routes(routes!(tokens::create_token, tokens::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(manifest::publish_manifest))
        .routes(routes!(manifest::get_manifest_status))
        .routes(routes!(manifest::list_uploads))
        .routes(routes!(uploads::get_signer_manifest))
        .routes(routes!(uploads::upload_public_shares))
        .routes(routes!(uploads::upload_enrollment))
        .routes(routes!(status::get_status))
        .routes(routes!(status::get_health))
        .routes(routes!(status::get_readiness))
        .routes(routes!(status::get_metrics))
        .split_for_parts();
    let document = openapi::complete_document(&document);
    let operations_without_query = Arc::new(openapi::list_operations_without_query(&document));
    let document = Bytes::from(document.to_string());
    let get_document =
        move || async move { ([(header::CONTENT_TYPE, "application/json")], document) };
    router
        .route_layer(middleware::map_request_with_state(
            operations_without_query,
            reject_unexpected_query,
        ))
        .route_layer(middleware::from_fn_with_state(api.clone(), meter_response))
        .route("/openapi.json", get(get_document))
        .route_layer(middleware::from_fn_with_state(
            api.context.metrics.clone(),
            metrics::record_call,
        ))
        .with_state(api.clone())
        .merge(api.context.extra_routes.clone())
        .method_not_allowed_fallback(|method: Method, uri: Uri| async move {
            Problem::new(
                ErrorCode::MethodNotAllowed,
                format!("{} does not accept {method}", uri.path()),
            )
        })
        .fallback(|uri: Uri| async move {
            Problem::new(
                ErrorCode::PathNotFound,
                format!(
                    "{} is not a path of this API; see /openapi.json",
                    uri.path()
                ),
            )
        })
}

#[derive(Serialize, ToSchema)]
struct Page<T> {
    items: Vec<T>,
    /// Null on the last page. Any other page may be short or empty.
    #[schema(required)]
    next_cursor: Option<String>,
}

impl<T> Page<T> {
    fn try_map<U>(self, view: impl FnMut(T) -> Result<U, Problem>) -> Result<Page<U>, Problem> {
        Ok(Page {
            items: self.items.into_iter().map(view).collect::<Result<_, _>>()?,
            next_cursor: self.next_cursor,
        })
    }

    /// Pages through `entries`, whose keys ascend. A cursor is the key of the next visible entry,
    /// so a key must not change when other entries are added or removed. `view` returns `None`
    /// for a hidden entry.
    fn from_entries<K: Ord + ToString, E>(
        entries: impl Iterator<Item = (K, E)>,
        cursor: Option<K>,
        limit: Option<usize>,
        mut view: impl FnMut(E) -> Option<T>,
    ) -> Result<Self, Problem> {
        let page_size = validate_page_size(limit)?;
        let mut visible = entries
            .skip_while(|(key, _)| Some(key) < cursor.as_ref())
            .filter_map(|(key, entry)| Some((key, view(entry)?)));
        Ok(Self {
            items: visible
                .by_ref()
                .take(page_size)
                .map(|(_, item)| item)
                .collect(),
            next_cursor: visible.next().map(|(key, _)| key.to_string()),
        })
    }
}
