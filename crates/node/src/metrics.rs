//! The HTTP endpoint for monitoring: `/metrics`, `/healthz` and `/readyz`.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{StatusCode, header},
    routing::get,
};
use frostproof_transport::{bind_tcp_listener, get_max_unauthenticated_connections};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use prometheus_client::registry::Registry;
use tokio_util::task::AbortOnDropHandle;

use crate::BoundedListener;

/// Without TLS, the request directly follows the connection.
const GRACE_PERIOD: Duration = Duration::from_millis(250);
pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Dropping this stops accepting connections.
#[derive(Debug)]
#[must_use = "dropping the server stops it"]
pub struct MetricsServer {
    local_address: SocketAddr,
    _task: AbortOnDropHandle<()>,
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
    let listener = bind_tcp_listener(listen)?;
    let local_address = listener.local_addr()?;
    let listener = BoundedListener::new(
        listener,
        get_max_unauthenticated_connections()?,
        GRACE_PERIOD,
    );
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
        local_address,
        _task: AbortOnDropHandle::new(tokio::spawn(serve_connections(listener, router))),
    })
}

async fn serve_connections(mut listener: BoundedListener, router: Router) {
    loop {
        let (stream, _, permit) = listener.accept_connection().await;
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            permit.closing.run_until_cancelled(connection).await;
            drop(permit);
        });
    }
}
