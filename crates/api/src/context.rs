//! The state that all handlers share.

use std::{
    cell::LazyCell,
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Router,
    response::{IntoResponse, Response as HttpResponse},
};
use bytes::Bytes;
use frostproof_distribution::Publisher;
use frostproof_protocol::{Group, Manifest, Name, PublicKey, RequestId, SigningKey};
use frostproof_store::{ClusterView, Command, RequestStatus, Response, StoreReader};
use prometheus_client::registry::Registry;
use tokio::{sync::watch, time::Instant};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    ApiMetrics, CommandLog, HttpOptions,
    acceptance::{Acceptor, Authorizer, CallSize},
    acceptance_driver::AnswerSender,
    authentication::{Caller, create_revoked_problem},
    barrier::ReadBarrier,
    cancellation_age::ReadinessMonitor,
    disk_space::DiskMonitor,
    group_binding::resolve_group,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    job_queue::{JobOwner, JobQueue},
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
    pub publisher: Arc<Publisher>,
    /// Authorizes token clients' statements, in groups that list it as a requester.
    pub node_key: SigningKey,
    /// Served at `/metrics`.
    pub registry: Arc<Registry>,
    pub metrics: ApiMetrics,
    pub cluster_view: watch::Receiver<Arc<ClusterView>>,
    /// New requests are rejected when this directory's file system is nearly full.
    pub data_dir: PathBuf,
    pub clock: Arc<frostproof_node::ClusterClock>,
    /// Served without authentication beside the API, such as the console's static files.
    pub extra_routes: Router,
}

pub(crate) struct Api {
    pub context: ApiContext,
    pub authorizer: Authorizer,
    pub acceptor: Mutex<Acceptor<AnswerSender>>,
    pub disk_monitor: DiskMonitor,
    /// How many jobs of large calls run at once. The other half of the threads' cores stays free
    /// for small calls, replication and dispatch.
    pub max_job_count: usize,
    /// The three queues bound the blocking threads, each of which holds about a megabyte of heap.
    job_queue: Arc<JobQueue>,
    read_queue: Arc<JobQueue>,
    list_queue: Arc<JobQueue>,
    /// Uploads commit one at a time, so each is checked against its signer's previous one.
    /// Holds the earliest time of each signer's next upload of public shares.
    pub upload_lock: tokio::sync::Mutex<HashMap<PublicKey, Instant>>,
    pub barrier: Arc<ReadBarrier>,
    pub isolation: Arc<IsolationMonitor>,
    pub readiness: Arc<ReadinessMonitor>,
    pub call_budget: Arc<MemoryBudget>,
    pub request_budget: Arc<MemoryBudget>,
    pub response_budget: Arc<MemoryBudget>,
    /// The calls that are being handled, or whose large response is being written.
    pub calls: TaskTracker,
    pub shutdown: CancellationToken,
}

impl Api {
    pub fn new(context: ApiContext, options: &HttpOptions, thread_count: usize) -> Arc<Self> {
        let isolation = IsolationMonitor::start(context.replica.clone());
        let max_job_count = thread_count.div_ceil(2);
        Arc::new(Self {
            authorizer: Authorizer::new(&context.node_key),
            acceptor: Mutex::new(Acceptor::new(options.admission, context.reader.clone())),
            disk_monitor: DiskMonitor::new(
                context.data_dir.clone(),
                options.admission.min_free_disk_bytes,
            ),
            max_job_count,
            job_queue: JobQueue::new(max_job_count),
            read_queue: JobQueue::new(2 * thread_count),
            list_queue: JobQueue::new(max_job_count),
            upload_lock: Default::default(),
            barrier: ReadBarrier::new(context.replica.clone(), isolation.clone()),
            isolation,
            readiness: ReadinessMonitor::start(context.replica.clone()),
            calls: TaskTracker::new(),
            call_budget: MemoryBudget::new(options.max_call_memory_bytes),
            request_budget: MemoryBudget::new(options.max_buffered_body_bytes),
            response_budget: MemoryBudget::new(options.max_buffered_body_bytes),
            shutdown: CancellationToken::new(),
            context,
        })
    }

    pub fn get_manifest(&self) -> Arc<Manifest> {
        self.context.manifest.borrow().clone()
    }

    /// Returns the group, unless the cluster had bound `id` to another descriptor by `instant`.
    pub async fn load_group(&self, id: &str, instant: Instant) -> Result<Arc<Group>, Problem> {
        // A binding is immutable.
        if self.context.reader.get_group_binding(id).is_none() {
            self.barrier.synchronize(instant).await?;
        }
        let manifest = self.get_manifest();
        let mut group = resolve_group(&manifest, &self.context.reader, id);
        self.replace_outdated_rejections(&manifest, group.as_mut().err());
        group
    }

    /// Makes the rejections that follow from `manifest` retryable, if another gateway has a later edition.
    pub fn replace_outdated_rejections<'a>(
        &self,
        manifest: &Manifest,
        problems: impl IntoIterator<Item = &'a mut Problem>,
    ) {
        let serial = manifest.get_document().serial;
        let is_outdated = LazyCell::new(|| {
            let serials = self.context.publisher.list_loaded_serials();
            (manifest.get_document().gateways.iter())
                .any(|gateway| serials.get(&gateway.key) > Some(&serial))
        });
        for problem in problems {
            if problem.get_code().depends_on_manifest() && *is_outdated {
                let detail = format!(
                    "another gateway has a later edition than serial {serial}, by which {problem}"
                );
                *problem = Problem::new(ErrorCode::ManifestMismatch, detail);
            }
        }
    }

    /// Returns the request as it was at some time after `instant`, if `is_visible` accepts its group.
    pub async fn load_request(
        self: &Arc<Self>,
        id: RequestId,
        instant: Instant,
        is_visible: impl Fn(&Name) -> bool,
    ) -> Result<Option<RequestStatus>, Problem> {
        let read_request = || self.run_blocking(move |api| api.context.reader.get_request(&id));
        let is_visible = |stored: &RequestStatus| is_visible(&stored.header.group);
        let stored = read_request().await?.filter(is_visible);
        // A finished request is immutable, but retention frees an id that is derived from a key.
        if (stored.as_ref()).is_some_and(|stored| {
            stored.outcome.is_some() && stored.header.idempotency_key.is_none()
        }) {
            return Ok(stored);
        }
        self.barrier.synchronize(instant).await?;
        Ok(read_request().await?.filter(is_visible))
    }

    /// `command` takes effect only if the caller's token is not revoked first. At command version 1,
    /// a revocation that commits concurrently goes unnoticed.
    pub async fn propose_command(
        &self,
        caller: &Caller,
        mut command: Command,
    ) -> Result<Response, Problem> {
        if self.context.reader.get_command_version() >= 2 {
            command = command.require_token(caller.token.token_hash);
        } else {
            caller.confirm_token(self).await?;
        }
        match self.propose_commands(vec![command.encode()]).await?[0] {
            Response::Unauthorized => Err(create_revoked_problem()),
            response => Ok(response),
        }
    }

    /// Returns one response for each command.
    pub async fn propose_commands(&self, commands: Vec<Bytes>) -> Result<Vec<Response>, Problem> {
        let command_count = commands.len();
        if command_count == 0 {
            return Ok(Vec::new());
        }
        let proposal = self.context.replica.propose(commands);
        let isolation = self.isolation.get_token();
        let proposal = isolation.run_until_cancelled(proposal);
        let cause = match tokio::time::timeout(LOG_TIMEOUT, proposal).await {
            Ok(Some(Ok(responses))) if responses.len() == command_count => {
                return responses
                    .iter()
                    .map(|response| Ok(Response::decode(response)?))
                    .collect();
            }
            Ok(Some(Ok(_))) => "the leader returned another number of responses".to_owned(),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) => format!("no majority of gateways confirmed it within {LOG_TIMEOUT:?}"),
        };
        let detail = format!("the commit is not confirmed: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }

    /// Runs `work`, which reads a few records from the disk, off the threads that serve connections.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let api = self.clone();
        self.read_queue.run_job(None, move || work(&api)).await
    }

    /// Builds a response from many records. It is encoded and charged before the next job starts.
    pub async fn run_list_job<T: IntoResponse>(
        self: &Arc<Self>,
        caller: Caller,
        work: impl FnOnce(&Arc<Self>, &Caller) -> Result<T, Problem> + Send + 'static,
    ) -> Result<HttpResponse, Problem> {
        let (api, token_hash) = (self.clone(), caller.token.token_hash);
        let job = move || api.charge_response(token_hash, work(&api, &caller)?.into_response());
        self.list_queue.run_job(Some(token_hash), job).await
    }

    /// Runs a computation on this thread for a small call, and in its turn elsewhere for a large one.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        owner: JobOwner,
        call_size: CallSize,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        if call_size == CallSize::Small {
            return work(self);
        }
        let api = self.clone();
        self.job_queue.run_job(owner, move || work(&api)).await
    }
}
