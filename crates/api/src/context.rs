//! The API's inputs.

use std::{path::PathBuf, sync::Arc};

use axum::Router;
use frostproof_distribution::Publisher;
use frostproof_protocol::{Manifest, SigningKey};
use frostproof_store::{ClusterView, StoreReader};
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use crate::{
    command_log::CommandLog, edition_service::EditionService, history_relay::HistoryRelay,
    metrics::ApiMetrics,
};

/// What the gateway supplies to the API.
pub struct ApiContext {
    pub replica: Arc<dyn CommandLog>,
    pub reader: StoreReader,
    pub manifest: watch::Receiver<Arc<Manifest>>,
    pub editions: Arc<dyn EditionService>,
    pub history: Arc<HistoryRelay>,
    pub publisher: Arc<Publisher>,
    /// Authorizes token clients' statements, in groups that list it as a requester.
    pub node_key: SigningKey,
    /// Served at `/metrics`.
    pub registry: Arc<Registry>,
    pub metrics: ApiMetrics,
    pub cluster_view: watch::Receiver<Arc<ClusterView>>,
    /// New requests are rejected when this directory's file system is nearly full.
    pub data_dir: PathBuf,
    /// Served without authentication beside the API, such as the console's static files.
    pub extra_routes: Router,
}
