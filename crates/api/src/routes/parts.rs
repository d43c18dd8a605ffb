//! Constructs the API's parts. No part and no handler imports this file: a handler names the parts
//! that it needs with `State`.

use std::sync::Arc;

use axum::extract::FromRef;
use frostproof_distribution::Publisher;
use prometheus_client::registry::Registry;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::submit::SubmissionParts;
use crate::{
    acceptance_driver::AcceptanceDriver, authentication::Authenticator, barrier::ReadBarrier,
    body::BodyReader, call_memory::CallMemory, command_log::CommandLog, config::HttpOptions,
    context::ApiContext, isolation::IsolationMonitor, jobs::Jobs, local_state::LocalState,
    metrics::ApiMetrics, outcomes::OutcomeWaiter, proposer::Proposer,
    response_meter::ResponseMeter, uploader::Uploader,
};

/// One reference, because the router clones its state for each call.
#[derive(Clone)]
pub(super) struct RouterState(pub Arc<Parts>);

/// Declares `Parts`, and lets `State` extract each field by its type.
macro_rules! declare_parts {
    ($($field:ident: $part:ty,)*) => {
        pub(crate) struct Parts {
            $(pub $field: $part,)*
        }

        $(impl FromRef<RouterState> for $part {
            fn from_ref(state: &RouterState) -> Self {
                state.0.$field.clone()
            }
        })*
    };
}

declare_parts! {
    authenticator: Arc<Authenticator>,
    bodies: Arc<BodyReader>,
    history: Arc<crate::HistoryRelay>,
    jobs: Arc<Jobs>,
    log: Arc<dyn CommandLog>,
    memory: Arc<CallMemory>,
    meter: Arc<ResponseMeter>,
    metrics: ApiMetrics,
    outcomes: Arc<OutcomeWaiter>,
    proposer: Arc<Proposer>,
    publisher: Arc<Publisher>,
    registry: Arc<Registry>,
    state: Arc<LocalState>,
    submission: Arc<SubmissionParts>,
    uploader: Arc<Uploader>,
}

impl Parts {
    /// `shutdown` ends the waits of calls.
    pub fn new(
        context: &ApiContext,
        options: &HttpOptions,
        thread_count: usize,
        shutdown: &CancellationToken,
    ) -> Arc<Self> {
        let log = context.replica.clone();
        let isolation = IsolationMonitor::start(log.clone());
        let barrier = ReadBarrier::new(log.clone(), isolation.clone());
        let memory = CallMemory::new(options);
        let jobs = Jobs::new(thread_count, memory.clone());
        let state = LocalState::new(context, barrier.clone(), jobs.clone());
        let proposer = Proposer::new(log.clone(), isolation.clone(), state.clone());
        let deployment_id = state.get_manifest().get_document().deployment_id.clone();
        let authenticator = Authenticator::new(context.reader.clone(), barrier, deployment_id);
        let bodies = BodyReader::new(options.max_buffered_body_bytes, authenticator.clone());
        let outcomes = OutcomeWaiter::new(
            state.clone(),
            jobs.clone(),
            isolation.clone(),
            shutdown.clone(),
        );
        let acceptance = AcceptanceDriver::new(
            context,
            options.admission,
            state.clone(),
            proposer.clone(),
            jobs.clone(),
            isolation,
            shutdown.clone(),
        );
        Arc::new(Self {
            meter: Arc::new(ResponseMeter {
                authenticator: authenticator.clone(),
                memory: memory.clone(),
                calls: TaskTracker::new(),
            }),
            submission: Arc::new(SubmissionParts {
                bodies: bodies.clone(),
                jobs: jobs.clone(),
                memory: memory.clone(),
                acceptance,
                outcomes: outcomes.clone(),
                state: state.clone(),
            }),
            uploader: Uploader::new(state.clone(), proposer.clone(), jobs.clone()),
            metrics: context.metrics.clone(),
            history: context.history.clone(),
            publisher: context.publisher.clone(),
            registry: context.registry.clone(),
            authenticator,
            bodies,
            jobs,
            log,
            memory,
            outcomes,
            proposer,
            state,
        })
    }
}
