//! The route table. The OpenAPI document is generated from the same table.

mod attribution;
mod batches;
mod events;
mod evidence;
mod groups;
mod history;
mod manifest;
mod middleware;
mod page;
mod parts;
mod publishers;
mod requests;
mod retention;
mod search;
mod status;
mod subjects;
mod submission;
mod submit;
mod tokens;
mod uploads;

use std::sync::Arc;

use axum::{
    Router,
    http::{Method, Uri, header},
    middleware::from_fn_with_state,
    routing::get,
};
use bytes::Bytes;
use utoipa_axum::{router::OpenApiRouter, routes};

pub(crate) use self::parts::Parts;
use self::{
    middleware::{Middleware, run_operation},
    parts::RouterState,
};
use crate::{
    context::ApiContext,
    metrics, openapi,
    problem::{ErrorCode, Problem},
};

pub(crate) fn build_router(parts: Arc<Parts>, context: &ApiContext) -> Router {
    let (router, document) = OpenApiRouter::with_openapi(openapi::create_base_document())
        .routes(routes!(submit::submit_request))
        .routes(routes!(batches::submit_batch))
        .routes(routes!(requests::get_request))
        .routes(routes!(requests::cancel_request))
        .routes(routes!(requests::list_attempts))
        .routes(routes!(submission::get_submission))
        .routes(routes!(search::list_requests))
        .routes(routes!(groups::list_groups))
        .routes(routes!(groups::get_group))
        .routes(routes!(groups::get_public_key))
        .routes(routes!(history::get_history_page))
        .routes(routes!(history::get_group_manifest))
        .routes(routes!(events::list_events))
        .routes(routes!(evidence::list_exclusions))
        .routes(routes!(evidence::list_equivocations))
        .routes(routes!(evidence::get_evidence))
        .routes(routes!(evidence::get_evidence_manifest))
        .routes(routes!(tokens::create_token, tokens::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(tokens::list_revoked_tokens))
        .routes(routes!(
            publishers::add_publisher,
            publishers::list_publishers
        ))
        .routes(routes!(publishers::remove_publisher))
        .routes(routes!(retention::get_retention, retention::set_retention))
        .routes(routes!(manifest::publish_manifest))
        .routes(routes!(manifest::get_manifest_status))
        .routes(routes!(manifest::list_uploads))
        .routes(routes!(uploads::get_deployment))
        .routes(routes!(uploads::get_signer_manifest))
        .routes(routes!(uploads::get_public_shares_revision))
        .routes(routes!(uploads::upload_public_shares))
        .routes(routes!(uploads::list_enrollments))
        .routes(routes!(uploads::upload_enrollment))
        .routes(routes!(status::get_status))
        .routes(routes!(status::get_health))
        .routes(routes!(status::get_readiness))
        .routes(routes!(status::get_metrics))
        .split_for_parts();
    let document = openapi::complete_document(&document);
    let middleware = Arc::new(Middleware {
        metrics: context.metrics.clone(),
        meter: parts.meter.clone(),
        operations_without_query: openapi::list_operations_without_query(&document),
    });
    let document = Bytes::from(document.to_string());
    let get_document =
        move || async move { ([(header::CONTENT_TYPE, "application/json")], document) };
    router
        .route_layer(from_fn_with_state(middleware, run_operation))
        .route(
            "/openapi.json",
            get(get_document).route_layer(from_fn_with_state(
                context.metrics.clone(),
                metrics::record_call,
            )),
        )
        .with_state(RouterState(parts))
        .merge(context.extra_routes.clone())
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
