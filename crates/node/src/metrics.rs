//! The HTTP endpoint for monitoring: `/metrics`, `/healthz` and `/readyz`.

use std::{io, net::SocketAddr, sync::Arc};

use axum::{
    Router,
    http::{StatusCode, header},
    routing::get,
};
use prometheus_client::registry::Registry;
use tokio_util::task::AbortOnDropHandle;

pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Dropping this stops accepting connections.
#[derive(Debug)]
#[must_use = "dropping the server stops it"]
pub struct MetricsServer {
    local_address: SocketAddr,
    _task: AbortOnDropHandle<io::Result<()>>,
}

impl MetricsServer {
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// Renders `registry` in the OpenMetrics text format.
pub fn encode_metrics(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)
        .expect("writing to a String cannot fail");
    text
}

/// Binds `listen` and serves in a background task. `/readyz` answers 503 while `is_ready` is false.
pub async fn serve_metrics(
    listen: SocketAddr,
    registry: Arc<Registry>,
    is_ready: impl Fn() -> bool + Send + Sync + 'static,
) -> io::Result<MetricsServer> {
    let listener = frostproof_transport::bind_tcp_listener(listen)?;
    let is_ready = Arc::new(is_ready);
    let get_metrics = move || async move {
        (
            [(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)],
            encode_metrics(&registry),
        )
    };
    let get_readiness = move || async move {
        if is_ready() {
            (StatusCode::OK, "ready\n")
        } else {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
        }
    };
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(get_readiness));
    Ok(MetricsServer {
        local_address: listener.local_addr()?,
        _task: AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, router).into_future())),
    })
}
