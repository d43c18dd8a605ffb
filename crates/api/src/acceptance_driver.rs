//! Runs the [`Acceptor`] on the thread of whichever call has an input for it.
//!
//! Proposals and look-ups are tasks of their own, so they end even if their clients disconnect.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use frostproof_node::get_unix_ms;
use futures::{FutureExt, future::join_all};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    acceptance::{
        Acceptor, Answer, Authorizer, CallSize, LookUp, Output, Proposal, Submission, WindowPermit,
    },
    authentication::Caller,
    config::AdmissionLimits,
    context::ApiContext,
    disk_space::DiskMonitor,
    group_binding::{confirm_rejection, create_unlisted_group_problem},
    jobs::Jobs,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
    request_body::NewRequest,
};

type AnswerSender = oneshot::Sender<Answer>;

pub(crate) struct AcceptanceDriver {
    acceptor: Mutex<Acceptor<AnswerSender>>,
    authorizer: Authorizer,
    disk_monitor: DiskMonitor,
    state: Arc<LocalState>,
    proposer: Arc<Proposer>,
    jobs: Arc<Jobs>,
    shutdown: CancellationToken,
}

impl AcceptanceDriver {
    pub fn new(
        context: &ApiContext,
        limits: AdmissionLimits,
        state: Arc<LocalState>,
        proposer: Arc<Proposer>,
        jobs: Arc<Jobs>,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(Self {
            acceptor: Mutex::new(Acceptor::new(limits, context.reader.clone())),
            authorizer: Authorizer::new(&context.node_key),
            disk_monitor: DiskMonitor::new(context.data_dir.clone(), limits.min_free_disk_bytes),
            state,
            proposer,
            jobs,
            shutdown,
        })
    }

    /// Starts the submissions, and returns a future for their answers, in order. With
    /// `CallSize::Large` it reads the disk.
    pub fn submit_requests(
        self: &Arc<Self>,
        caller: &Caller,
        call_size: CallSize,
        requests: Vec<Result<NewRequest, Problem>>,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        let (manifest, reader) = (self.state.get_manifest(), &self.state.reader);
        let unlisted_groups =
            Vec::from_iter(requests.iter().enumerate().filter_map(|(index, request)| {
                let group = &request.as_ref().ok()?.group;
                (manifest.get_group(group).is_none()).then(|| (index, group.clone()))
            }));
        let edition_check = self.state.check_edition(&manifest);
        let mut submissions = Vec::with_capacity(requests.len());
        let mut rejections = Vec::new();
        let answers = join_all(requests.into_iter().map(|request| {
            let (sender, receiver) = oneshot::channel();
            let submission = request.and_then(|request| {
                Submission::new(
                    request,
                    &caller.token,
                    &manifest,
                    reader,
                    &self.authorizer,
                    get_unix_ms(),
                    &mut rand::rng(),
                )
            });
            match submission {
                Err(problem) => rejections.push((sender, problem)),
                Ok(mut submission) => {
                    if let Err(problem) = &edition_check {
                        submission.reject_request(problem);
                    }
                    submissions.push((sender, submission))
                }
            }
            receiver.map(|answer| {
                answer
                    .map_err(|_| Problem::new(ErrorCode::Unavailable, "this gateway is stopping"))?
            })
        }));
        if !rejections.is_empty() {
            self.update_acceptor(|acceptor| {
                for (sender, problem) in rejections {
                    acceptor.handle_rejection(sender, caller.token.token_hash, problem);
                }
            });
        }
        let reads_disk = |(_, submission): &(_, Submission)| submission.may_be_stored(reader);
        if call_size == CallSize::Large || !submissions.iter().any(reads_disk) {
            self.start_submissions(call_size, std::mem::take(&mut submissions));
        }
        let (driver, received_at) = (self.clone(), caller.received_at);
        async move {
            if !submissions.is_empty() {
                let job_driver = driver.clone();
                driver
                    .jobs
                    .run_read(move || job_driver.start_submissions(call_size, submissions))
                    .await;
            }
            let mut answers = answers.await;
            if !unlisted_groups.is_empty() {
                Box::pin(driver.confirm_unknown_groups(&mut answers, unlisted_groups, received_at))
                    .await;
            }
            // Each rejection has passed the read barrier of a look-up.
            for problem in answers
                .iter_mut()
                .filter_map(|answer| answer.as_mut().err())
            {
                *problem = confirm_rejection(problem.clone(), &manifest, &driver.state.reader);
            }
            answers
        }
    }

    /// Passes the submissions to the acceptor, after the checks that read the disk.
    fn start_submissions(
        self: &Arc<Self>,
        call_size: CallSize,
        mut submissions: Vec<(AnswerSender, Submission)>,
    ) {
        let disk_check = self.disk_monitor.check_disk_space();
        for (_, submission) in &mut submissions {
            submission.reject_if_finished(&self.state.reader);
            if let Err(problem) = &disk_check {
                submission.reject_request(problem);
            }
        }
        self.update_acceptor(|acceptor| {
            acceptor.set_cluster_view(self.state.get_cluster_view());
            for (sender, submission) in submissions {
                acceptor.handle_submission(sender, call_size, submission);
            }
        });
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

    fn update_acceptor(self: &Arc<Self>, update: impl FnOnce(&mut Acceptor<AnswerSender>)) {
        let mut acceptor = self.acceptor.lock().expect("acceptor lock is poisoned");
        update(&mut acceptor);
        let outputs = Vec::from_iter(std::iter::from_fn(|| acceptor.poll_output()));
        drop(acceptor);
        for output in outputs {
            match output {
                Output::Answer(sender, answer) => drop(sender.send(answer)),
                Output::Propose(proposal) => {
                    drop(tokio::spawn(self.clone().commit_proposal(proposal)))
                }
                Output::Pause(duration, permit) => {
                    drop(tokio::spawn(self.clone().hold_permit(duration, permit)))
                }
                Output::LookUp(look_up) => drop(tokio::spawn(self.clone().run_look_up(look_up))),
            }
        }
    }

    async fn commit_proposal(self: Arc<Self>, proposal: Proposal) {
        let driver = self.clone();
        let (proposal, commands) = self
            .jobs
            .run_computation(None, proposal.get_call_size(), move || {
                let proposal =
                    proposal.authorize_requests(&driver.authorizer, &driver.state.reader);
                let commands = proposal
                    .create_commands()
                    .map(|command| command.encode())
                    .collect();
                (proposal, commands)
            })
            .await;
        let started_at = Instant::now();
        let result = self.proposer.propose_commands(commands).await;
        self.update_acceptor(|acceptor| {
            acceptor.handle_commit(proposal, result, started_at.elapsed())
        });
    }

    async fn hold_permit(self: Arc<Self>, duration: Duration, permit: WindowPermit) {
        self.shutdown.run_until_cancelled(sleep(duration)).await;
        self.update_acceptor(|acceptor| acceptor.release_permit(permit));
    }

    async fn run_look_up(self: Arc<Self>, look_up: LookUp<AnswerSender>) {
        let barrier = self.state.barrier.synchronize(Instant::now()).await;
        let state = self.state.clone();
        let answers = self.jobs.run_read(move || {
            let reader = barrier.map(|()| state.reader.clone());
            look_up.run(reader, &state.get_manifest())
        });
        for (sender, answer) in answers.await {
            drop(sender.send(answer));
        }
        self.update_acceptor(Acceptor::handle_look_up_end);
    }
}
