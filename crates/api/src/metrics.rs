//! Metrics of the HTTP API. Labels come from the route table, never from the client.

use std::time::Instant;

use axum::{
    extract::{MatchedPath, Request, State},
    http::Method,
    middleware::Next,
    response::{IntoResponse, Response},
};
use prometheus_client::{
    encoding::EncodeLabelSet,
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

const SUBMISSION_ROUTES: [&str; 2] = ["/v1/groups/{group}/requests", "/v1/batches"];
/// Signed, pending and refused. A batch counts its rejected items itself.
const ACKNOWLEDGEMENT_STATUSES: [u16; 3] = [200, 202, 409];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct CallLabels {
    method: &'static str,
    route: String,
    status: u16,
}

#[derive(Clone, Debug)]
pub struct ApiMetrics {
    call_duration: Family<CallLabels, Histogram, fn() -> Histogram>,
    rejections: Family<[(&'static str, u16); 1], Counter>,
}

impl ApiMetrics {
    /// Registers the metrics under their full names, so `registry` must have no prefix.
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self {
            call_duration: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.001, 2.0, 16))
            }),
            rejections: Family::default(),
        };
        registry.register(
            "frostproof_http_call_duration_seconds",
            "Duration of HTTP calls, including their wait",
            metrics.call_duration.clone(),
        );
        registry.register(
            "frostproof_http_rejected_requests",
            "Signing requests and batch items that were not acknowledged",
            metrics.rejections.clone(),
        );
        metrics
    }

    pub(crate) fn record_rejection(&self, status: u16) {
        self.rejections.get_or_create(&[("status", status)]).inc();
    }
}

pub(crate) async fn record_call(
    State(metrics): State<ApiMetrics>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    measure_call(&metrics, &route, request, |request| next.run(request)).await
}

pub(crate) async fn measure_call<F: Future<Output = impl IntoResponse>>(
    metrics: &ApiMetrics,
    route: &MatchedPath,
    request: Request,
    handle: impl FnOnce(Request) -> F,
) -> Response {
    let started_at = Instant::now();
    let method = match *request.method() {
        Method::GET => "GET",
        Method::POST => "POST",
        Method::DELETE => "DELETE",
        _ => "other",
    };
    let response = handle(request).await.into_response();
    let labels = CallLabels {
        method,
        route: route.as_str().to_owned(),
        status: response.status().as_u16(),
    };
    if method == "POST"
        && SUBMISSION_ROUTES.contains(&route.as_str())
        && !ACKNOWLEDGEMENT_STATUSES.contains(&labels.status)
    {
        metrics.record_rejection(labels.status);
    }
    metrics
        .call_duration
        .get_or_create(&labels)
        .observe(started_at.elapsed().as_secs_f64());
    response
}
