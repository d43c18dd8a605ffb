//! Runs the [`Acceptor`] on the thread of whichever call has an input for it.
//!
//! Proposals and look-ups are tasks of their own, so they end even if their clients disconnect.

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use frostproof_node::get_unix_ms;
use frostproof_protocol::{Manifest, Priority};
use frostproof_replication::ProposalClass;
use frostproof_store::{
    CallerIdentity, Command, JobRecord, Response, RuleChoice, TokenRecord, pack_commands,
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    acceptance::{
        Acceptor, Answer, AuthorizedProposal, Authorizer, CallSize, LookUp, Output, Proposal,
        Submission, WindowPermit,
    },
    authentication::Caller,
    config::AdmissionLimits,
    context::ApiContext,
    disk_space::DiskMonitor,
    group_binding::{confirm_rejection, create_unlisted_group_problem},
    isolation::IsolationMonitor,
    jobs::{JobClass, Jobs},
    local_state::LocalState,
    memory_budget::MemoryPermit,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
    request_body::NewRequest,
};

/// The next look-up waits this long for an earlier one's barrier, which on a long link takes round trips.
const LOOK_UP_INTERVAL: Duration = Duration::from_millis(10);
/// A look-up outlives its calls, so a slow object store must not make them queue without bound.
const MAX_ARCHIVE_WAIT: Duration = Duration::from_secs(10);

/// Backfill waits for admission as long as its call waits for results, within these bounds. The
/// first paces a client that does not wait, and the second limits how long a stuck group holds memory.
const MIN_ADMISSION_WAIT: Duration = Duration::from_secs(2);
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(30);

/// What the requests of one HTTP call share.
#[derive(Clone)]
pub(crate) struct SubmittingCall {
    pub caller: Caller,
    pub identity: Arc<CallerIdentity>,
    pub call_size: CallSize,
    /// The end of the wait for results.
    pub deadline: Instant,
    /// Covers the backfill that waits for admission, even after its client has disconnected.
    pub backfill_permit: Option<Arc<MemoryPermit>>,
}

struct AnswerSender {
    sender: oneshot::Sender<Vec<Answer>>,
    _backfill_permit: Option<Arc<MemoryPermit>>,
}

pub(crate) struct AcceptanceDriver {
    acceptor: Mutex<Acceptor<AnswerSender>>,
    authorizer: Authorizer,
    disk_monitor: DiskMonitor,
    state: Arc<LocalState>,
    proposer: Arc<Proposer>,
    jobs: Arc<Jobs>,
    isolation: Arc<IsolationMonitor>,
    shutdown: CancellationToken,
    started_at: Instant,
}

impl AcceptanceDriver {
    pub fn new(
        context: &ApiContext,
        limits: AdmissionLimits,
        state: Arc<LocalState>,
        proposer: Arc<Proposer>,
        jobs: Arc<Jobs>,
        isolation: Arc<IsolationMonitor>,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(Self {
            acceptor: Mutex::new(Acceptor::new(limits, context.reader.clone())),
            authorizer: Authorizer::new(&context.node_key),
            disk_monitor: DiskMonitor::new(context.data_dir.clone(), limits.min_free_disk_bytes),
            state,
            proposer,
            jobs,
            isolation,
            shutdown,
            started_at: Instant::now(),
        })
    }

    /// Starts the submission of `requests`, which must not be empty, and returns a future for their
    /// answers, in order. With `CallSize::Large` it reads the disk.
    pub fn submit_requests(
        self: &Arc<Self>,
        call: &SubmittingCall,
        requests: Vec<Result<NewRequest, Problem>>,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        let (manifest, reader) = (self.state.get_manifest(), &self.state.reader);
        let unlisted_groups =
            Vec::from_iter(requests.iter().enumerate().filter_map(|(index, request)| {
                let group = &request.as_ref().ok()?.group;
                // An invalid name is in no edition, and can fill the whole body.
                (manifest.get_group(group).is_none()
                    && group.parse::<frostproof_protocol::Name>().is_ok())
                .then(|| (index, group.clone()))
            }));
        let request_count = requests.len();
        let job = (call.caller.job.as_ref())
            .and_then(|job| job.create_record(&manifest, reader, get_unix_ms()));
        let mut submission = Submission::new(
            requests,
            (&call.caller.token, job.clone()),
            &manifest,
            reader,
            &self.authorizer,
            get_unix_ms(),
            &mut rand::rng(),
        );
        submission.set_caller(&call.identity, reader);
        if let Err(problem) = self.state.check_edition(&manifest) {
            submission.reject_requests(&problem);
        }
        let (sender, receiver) = oneshot::channel();
        let read_job = if call.call_size == CallSize::Small && submission.may_have_stored_request()
        {
            let (driver, call) = (self.clone(), call.clone());
            Some(move || driver.start_submission(&call, sender, submission))
        } else {
            self.start_submission(call, sender, submission);
            None
        };
        let renewal = job.map(|job| (call.caller.token.clone(), job));
        let (driver, received_at) = (self.clone(), call.caller.received_at);
        async move {
            if let Some(read_job) = read_job {
                Box::pin(driver.jobs.run_read(read_job)).await;
            }
            let mut answers = receiver.await.unwrap_or_else(|_| {
                let problem = Problem::from_unavailable("this gateway is stopping");
                Vec::from_iter((0..request_count).map(|_| Err(problem.clone())))
            });
            if !unlisted_groups.is_empty() {
                Box::pin(driver.confirm_unknown_groups(&mut answers, unlisted_groups, received_at))
                    .await;
            }
            if let Some((token, job)) = renewal {
                Box::pin(driver.renew_job(&mut answers, &token, job, &manifest)).await;
            }
            // Each rejection follows the read barrier of a look-up, or the apply of its own command.
            for problem in answers
                .iter_mut()
                .filter_map(|answer| answer.as_mut().err())
            {
                *problem = confirm_rejection(problem.clone(), &manifest, &driver.state.reader);
            }
            answers
        }
    }

    /// Passes the submission to the acceptor, after the checks that read the disk.
    fn start_submission(
        self: &Arc<Self>,
        call: &SubmittingCall,
        sender: oneshot::Sender<Vec<Answer>>,
        mut submission: Submission,
    ) {
        submission.reject_finished_requests(&self.state.reader);
        if let Err(problem) = self.disk_monitor.check_disk_space() {
            submission.reject_requests(&problem);
        }
        let received_at = call.caller.received_at;
        // Only a batch that starts with a live request has backfill without a permit.
        let admission_deadline = match call.backfill_permit {
            Some(_) => (call.deadline.min(received_at + MAX_ADMISSION_WAIT))
                .max(received_at + MIN_ADMISSION_WAIT),
            None => received_at,
        };
        let sender = AnswerSender {
            sender,
            _backfill_permit: call.backfill_permit.clone(),
        };
        let mut acceptor = self.lock_acceptor();
        acceptor.set_cluster_view(self.state.get_cluster_view(), self.state.get_manifest());
        acceptor.handle_submission(
            sender,
            call.call_size,
            admission_deadline - self.started_at,
            submission,
        );
        drop(acceptor);
        // The calls that this thread has already received run first, and share the proposal.
        let driver = self.clone();
        tokio::spawn(async move { driver.update_acceptor(|_| {}) });
    }

    /// Stores the job's renewed ID token if the call has repeated a pending request of that job. Such a
    /// repetition has no command of its own, and its request would be refused when the earlier token ends.
    async fn renew_job(
        &self,
        answers: &mut [Answer],
        token: &TokenRecord,
        job: Arc<JobRecord>,
        manifest: &Manifest,
    ) {
        let needs_job = |answer: &Answer| {
            answer.as_ref().is_ok_and(|request| {
                request.is_replayed
                    && request.outcome.is_none()
                    && request.header.authorization.requester_key == job.token.job_key
                    && (request.group.requester_keys).contains(&job.token.publisher_key)
            })
        };
        if !answers.iter().any(needs_job) || self.state.reader.has_job(&job) {
            return;
        }
        let reader = &self.state.reader;
        let command = Command::from_job(job.clone()).guard_submission(
            reader.create_command_expiry(Some(&job)),
            Some(RuleChoice::new(&job, manifest.get_digest())),
            reader.get_command_version(),
        );
        let problem = match self.proposer.propose_authorized(token, command).await {
            Ok(Response::Conflict) => {
                Problem::from_unavailable("an edition was committed during the call")
            }
            Ok(_) => return,
            Err(problem) => problem,
        };
        (answers.iter_mut().filter(|answer| needs_job(answer)))
            .for_each(|answer| *answer = Err(problem.clone()));
    }

    /// Replaces `group_not_found` for each group that the cluster had used by `instant`.
    async fn confirm_unknown_groups(
        &self,
        answers: &mut [Answer],
        groups: Vec<(usize, String)>,
        instant: Instant,
    ) {
        let barrier = self.state.barrier.synchronize(instant).await;
        for (index, group) in groups {
            if let Err(problem) = &mut answers[index]
                && problem.get_code() == ErrorCode::GroupNotFound
            {
                if let Err(cause) = &barrier {
                    *problem = cause.clone();
                } else if self.state.reader.get_group_binding(&group).is_some() {
                    *problem = create_unlisted_group_problem(&group);
                }
            }
        }
    }

    fn lock_acceptor(&self) -> MutexGuard<'_, Acceptor<AnswerSender>> {
        self.acceptor.lock().expect("acceptor lock is poisoned")
    }

    fn update_acceptor(self: &Arc<Self>, update: impl FnOnce(&mut Acceptor<AnswerSender>)) {
        let mut acceptor = self.lock_acceptor();
        update(&mut acceptor);
        let outputs = Vec::from_iter(std::iter::from_fn(|| acceptor.poll_output()));
        drop(acceptor);
        for output in outputs {
            match output {
                Output::Answers(call, answers) => drop(call.sender.send(answers)),
                Output::Propose(proposal) => {
                    drop(tokio::spawn(self.clone().commit_proposal(proposal)))
                }
                Output::Pause(duration, permit) => {
                    drop(tokio::spawn(self.clone().hold_permit(duration, permit)))
                }
                Output::LookUp(look_up) => drop(tokio::spawn(self.clone().run_look_up(look_up))),
                Output::SetTimer(duration) => drop(tokio::spawn(self.clone().run_timer(duration))),
            }
        }
    }

    async fn commit_proposal(self: Arc<Self>, proposal: Proposal) {
        let (driver, priority) = (self.clone(), proposal.get_priority());
        let job_class = JobClass::new(proposal.get_call_size(), priority);
        let (proposal, command_count, commands) = self
            .jobs
            .run_computation(None, job_class, move || {
                let proposal =
                    proposal.authorize_requests(&driver.authorizer, &driver.state.reader);
                let mut commands =
                    Vec::from_iter(proposal.create_commands().map(|command| command.encode()));
                let command_count = commands.len();
                // Replication paces its commits by the number of live commands.
                if job_class != JobClass::SmallCall {
                    commands = pack_commands(commands, driver.state.reader.get_command_version());
                }
                (proposal, command_count, commands)
            })
            .await;
        let class = match priority {
            Priority::Normal => ProposalClass::Live,
            Priority::Backfill => ProposalClass::Backfill,
        };
        if let Err(problem) = self.check_expiries(&proposal).await {
            let handle_failure = |acceptor: &mut Acceptor<_>| {
                acceptor.handle_commit(proposal, Err(problem), Duration::ZERO)
            };
            return self.update_acceptor(handle_failure);
        }
        let started_at = Instant::now();
        let result = self
            .proposer
            .propose_in_class(class, command_count, commands)
            .await;
        let duration = started_at.elapsed();
        self.update_acceptor(|acceptor| acceptor.handle_commit(proposal, result, duration));
    }

    /// During an upgrade, stops a proposal that has waited here while retention may have deleted another
    /// gateway's copy of one of its requests.
    async fn check_expiries(&self, proposal: &AuthorizedProposal) -> Result<(), Problem> {
        if !proposal.lacks_expiries() {
            return Ok(());
        }
        Box::pin(self.state.barrier.bound_lag()).await?;
        match proposal.has_expired(&self.state.reader) {
            true => Err(Problem::from_unavailable(
                "the call has outlasted the retention period or its job",
            )),
            false => Ok(()),
        }
    }

    async fn hold_permit(self: Arc<Self>, duration: Duration, permit: WindowPermit) {
        self.shutdown.run_until_cancelled(sleep(duration)).await;
        self.update_acceptor(|acceptor| acceptor.release_permit(permit));
    }

    async fn run_timer(self: Arc<Self>, duration: Duration) {
        sleep(duration).await;
        let mut now = self.started_at.elapsed();
        // The client should try another gateway.
        if self.shutdown.is_cancelled() || self.isolation.get_token().is_cancelled() {
            now += MAX_ADMISSION_WAIT;
        }
        self.update_acceptor(|acceptor| {
            acceptor.set_cluster_view(self.state.get_cluster_view(), self.state.get_manifest());
            acceptor.handle_timeout(now)
        });
    }

    async fn pass_barrier(self: &Arc<Self>, look_up: &mut LookUp) -> Result<(), Problem> {
        if !look_up.needs_barrier() {
            return Ok(());
        }
        let mut barrier = pin!(self.state.barrier.synchronize(Instant::now()));
        match timeout(LOOK_UP_INTERVAL, &mut barrier).await {
            Ok(result) => result,
            Err(_) => {
                self.update_acceptor(|acceptor| acceptor.handle_look_up(look_up.detach()));
                barrier.await
            }
        }
    }

    async fn run_look_up(self: Arc<Self>, mut look_up: LookUp) {
        let barrier = self.pass_barrier(&mut look_up).await;
        let driver = self.clone();
        let job = move || {
            let reader = barrier.map(|()| driver.state.reader.clone());
            let mut result = look_up.run(reader, &driver.state.get_manifest());
            let archive_look_up = result.take_archive_look_up();
            driver.update_acceptor(|acceptor| acceptor.handle_look_up(result));
            archive_look_up
        };
        let Some(look_up) = self.jobs.run_read(job).await else {
            return;
        };
        let (driver, deadline) = (self.clone(), Instant::now() + MAX_ARCHIVE_WAIT);
        let job = move || {
            let (local_reader, archive_reader) = (
                &driver.state.reader,
                driver.state.reader.with_archive_access(),
            );
            let get_reader = || {
                if Instant::now() < deadline {
                    &archive_reader
                } else {
                    local_reader
                }
            };
            let result = look_up.run(get_reader, &driver.state.get_manifest());
            driver.update_acceptor(|acceptor| acceptor.handle_look_up(result));
        };
        self.jobs.run_archive_read(job).await;
    }
}
