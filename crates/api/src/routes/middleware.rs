//! What surrounds each operation's handler. It is one layer, since the router clones and allocates
//! each layer for each call.

use std::{collections::HashMap, sync::Arc};

use axum::{
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::{IntoResponse, Response},
};

use crate::{
    extract::reject_query,
    metrics::{ApiMetrics, measure_call},
    response_meter::{ResponseMeter, meter_response},
};

pub(super) struct Middleware {
    pub metrics: ApiMetrics,
    pub meter: Arc<ResponseMeter>,
    /// The methods of each route that take no query.
    pub operations_without_query: HashMap<String, Vec<Method>>,
}

pub(super) async fn run_operation(
    State(middleware): State<Arc<Middleware>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let takes_no_query = (middleware.operations_without_query.get(route.as_str()))
        .is_some_and(|methods| methods.contains(request.method()));
    let authenticator = &middleware.meter.authenticator;
    let handle = async move |request: Request| {
        if takes_no_query && let Err(problem) = reject_query(request.uri()) {
            return problem.into_response();
        }
        (authenticator.guard_read(request, |request| next.run(request))).await
    };
    let meter = |request| meter_response(middleware.meter.clone(), request, handle);
    measure_call(&middleware.metrics, &route, request, meter).await
}
