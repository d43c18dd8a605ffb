//! The state that all handlers share.

use std::{path::PathBuf, sync::Arc, time::Duration};

use axum::Router;
use frostproof_frost::MessageSigner;
use frostproof_protocol::{Group, Manifest, SigningKey};
use frostproof_store::{ClusterView, Command, Response, StoreReader};
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    ApiMetrics, CommandLog, HttpOptions,
    admission::Admission,
    barrier::ReadBarrier,
    batch_pacer::BatchPacer,
    group_binding::resolve_group,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    memory_budget::MemoryBudget,
    problem::{ErrorCode, Problem},
};

/// Covers an election, and is short enough that a client tries another gateway in time.
pub(crate) const LOG_TIMEOUT: Duration = Duration::from_secs(5);

/// What the gateway supplies to the API.
pub struct ApiContext {
    pub replica: Arc<dyn CommandLog>,
    pub reader: StoreReader,
    pub manifest: watch::Receiver<Arc<Manifest>>,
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

pub(crate) struct Api {
    pub context: ApiContext,
    /// Signs with `context.node_key`.
    pub authorization_signer: MessageSigner,
    pub admission: Arc<Admission>,
    pub barrier: Arc<ReadBarrier>,
    pub batch_pacer: BatchPacer,
    pub isolation: Arc<IsolationMonitor>,
    pub request_budget: Arc<MemoryBudget>,
    pub response_budget: Arc<MemoryBudget>,
    /// The calls that are being handled, or whose large response is being written.
    pub calls: TaskTracker,
    pub shutdown: CancellationToken,
}

impl Api {
    pub fn new(context: ApiContext, options: &HttpOptions) -> Arc<Self> {
        let isolation = IsolationMonitor::start(context.replica.clone());
        Arc::new(Self {
            authorization_signer: MessageSigner::new(context.node_key.as_bytes()),
            admission: Admission::new(
                options.admission,
                context.reader.clone(),
                context.data_dir.clone(),
            ),
            batch_pacer: BatchPacer::new(options.admission.batch_items_per_second),
            barrier: ReadBarrier::new(context.replica.clone(), isolation.clone()),
            isolation,
            calls: TaskTracker::new(),
            request_budget: MemoryBudget::new(options.max_buffered_body_bytes),
            response_budget: MemoryBudget::new(options.max_buffered_body_bytes),
            shutdown: CancellationToken::new(),
            context,
        })
    }

    pub fn get_manifest(&self) -> Arc<Manifest> {
        self.context.manifest.borrow().clone()
    }

    pub fn get_group(&self, id: &str) -> Result<Arc<Group>, Problem> {
        resolve_group(&self.get_manifest(), &self.context.reader, id)
    }

    pub async fn propose_command(&self, command: &Command) -> Result<Response, Problem> {
        let proposal = self.context.replica.propose(command.encode());
        let isolation = self.isolation.get_token();
        let proposal = isolation.run_until_cancelled(proposal);
        let cause = match tokio::time::timeout(LOG_TIMEOUT, proposal).await {
            Ok(Some(Ok(response))) => return Ok(Response::decode(&response)?),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) => format!("no majority of gateways confirmed it within {LOG_TIMEOUT:?}"),
        };
        let detail = format!("the commit is not confirmed: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    /// Runs disk reads or long computations off the runtime's worker threads.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Problem> + Send + 'static,
    ) -> Result<T, Problem> {
        let api = self.clone();
        tokio::task::spawn_blocking(move || work(&api))
            .await
            .map_err(|error| Problem::new(ErrorCode::Unavailable, error.to_string()))?
    }
}
