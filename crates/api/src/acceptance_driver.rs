//! Runs the [`Acceptor`] on the thread of whichever call has an input for it.
//!
//! Proposals and look-ups are tasks of their own, so they end even if their clients disconnect.

use std::{sync::Arc, time::Duration};

use frostproof_store::{Outcome, RequestHeader};
use futures::{FutureExt, future::join_all};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout_at},
};

use crate::{
    acceptance::{Acceptor, Answer, CallSize, LookUp, Output, Proposal, Submission, WindowPermit},
    authentication::Caller,
    context::Api,
    group_binding::create_unlisted_group_problem,
    problem::{ErrorCode, Problem},
    request_body::NewRequest,
};

pub(crate) type AnswerSender = oneshot::Sender<Answer>;

impl Api {
    /// Starts the submissions, and returns a future for their answers, in order. With
    /// `CallSize::Large` it reads the disk.
    pub fn submit_requests(
        self: &Arc<Self>,
        caller: &Caller,
        call_size: CallSize,
        requests: Vec<Result<NewRequest, Problem>>,
    ) -> impl Future<Output = Vec<Answer>> + use<> {
        let (manifest, reader) = (self.get_manifest(), &self.context.reader);
        let unlisted_groups =
            Vec::from_iter(requests.iter().enumerate().filter_map(|(index, request)| {
                let group = &request.as_ref().ok()?.group;
                (manifest.get_group(group).is_none()).then(|| (index, group.clone()))
            }));
        let mut submissions = Vec::with_capacity(requests.len());
        let answers = join_all(requests.into_iter().map(|request| {
            let (sender, receiver) = oneshot::channel();
            let submission = request.and_then(|request| {
                Submission::new(
                    request,
                    &caller.token,
                    &manifest,
                    reader,
                    &self.authorizer,
                    self.context.clock.get_unix_ms(),
                    &mut rand::rng(),
                )
            });
            match submission {
                Err(problem) => drop(sender.send(Err(problem))),
                Ok(submission) => submissions.push((sender, submission)),
            }
            receiver.map(|answer| {
                answer
                    .map_err(|_| Problem::new(ErrorCode::Unavailable, "this gateway is stopping"))?
            })
        }));
        let reads_disk = |(_, submission): &(_, Submission)| submission.may_be_stored(reader);
        if call_size == CallSize::Large || !submissions.iter().any(reads_disk) {
            self.start_submissions(call_size, std::mem::take(&mut submissions));
        }
        let (api, received_at) = (self.clone(), caller.received_at);
        async move {
            if !submissions.is_empty() {
                api.run_blocking(move |api| api.start_submissions(call_size, submissions))
                    .await;
            }
            let mut answers = answers.await;
            if !unlisted_groups.is_empty() {
                Box::pin(api.confirm_unknown_groups(&mut answers, unlisted_groups, received_at))
                    .await;
            }
            let problems = answers
                .iter_mut()
                .filter_map(|answer| answer.as_mut().err());
            api.replace_outdated_rejections(&manifest, problems);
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
            submission.reject_if_finished(&self.context.reader);
            if let Err(problem) = &disk_check {
                submission.reject_request(problem);
            }
        }
        self.update_acceptor(|acceptor| {
            acceptor.set_cluster_view(self.context.cluster_view.borrow().clone());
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
        let barrier = self.barrier.synchronize(instant).await;
        for (index, group) in groups {
            if let Err(problem) = &mut answers[index]
                && problem.get_code() == ErrorCode::GroupNotFound
            {
                if let Err(cause) = &barrier {
                    *problem = cause.clone();
                } else if self.context.reader.get_group_binding(&group).is_some() {
                    *problem = create_unlisted_group_problem(&group);
                }
            }
        }
    }

    /// Fills in the outcomes that arrive before `deadline`, shutdown, isolation and the revocation of
    /// the caller's token. Each other request was pending at some time during the call.
    pub async fn wait_for_outcomes(
        self: &Arc<Self>,
        caller: &Caller,
        answers: &mut [Answer],
        deadline: Instant,
    ) {
        if deadline <= Instant::now() {
            return;
        }
        let is_authorized = || {
            self.context
                .reader
                .get_token(&caller.token.token_hash)
                .is_some()
        };
        let requests = (answers.iter_mut().flatten()).filter(|request| request.outcome.is_none());
        let waits = join_all(requests.map(|request| async {
            let outcome = self.wait_for_outcome(&request.header).await;
            request.outcome = outcome.filter(|_| is_authorized());
        }));
        let isolation = self.isolation.get_token();
        tokio::select! {
            biased;
            _ = timeout_at(deadline, waits) => {}
            () = isolation.cancelled() => {}
            () = self.shutdown.cancelled() => {}
        }
        // The read of an outcome that this gateway has applied may have failed, or outlasted the wait.
        for answer in answers {
            if let Ok(request) = answer
                && request.outcome.is_none()
                && !self.context.reader.is_pending(&request.header.id)
            {
                let id = request.header.id;
                match self
                    .run_blocking(move |api| api.context.reader.get_request(&id))
                    .await
                {
                    Ok(stored) => {
                        request.outcome = stored
                            .filter(|stored| stored.header == request.header)
                            .and_then(|stored| stored.outcome)
                            .filter(|_| is_authorized())
                    }
                    Err(error) => *answer = Err(error.into()),
                }
            }
        }
    }

    /// Under retention, the store can hold an earlier or later request with the id in `header`.
    async fn wait_for_outcome(self: &Arc<Self>, header: &RequestHeader) -> Option<Outcome> {
        let (id, reader) = (header.id, &self.context.reader);
        loop {
            if (reader.get_pending_request(&id)).is_some_and(|pending| pending.header == *header)
                && let Some(outcome) = reader.wait_for_outcome(&id).await
            {
                return Some(outcome);
            }
            // The request has finished, or this gateway has not applied it yet.
            let stored = self
                .load_request(id, Instant::now(), |_| true)
                .await
                .ok()?
                .filter(|stored| stored.header == *header)?;
            if stored.outcome.is_some() {
                return stored.outcome;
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
        let (proposal, commands) = self
            .run_job(None, proposal.get_call_size(), |api| {
                let proposal = proposal.authorize_requests(&api.authorizer, &api.context.reader);
                let commands = proposal
                    .create_commands()
                    .map(|command| command.encode())
                    .collect();
                (proposal, commands)
            })
            .await;
        let started_at = Instant::now();
        let result = self.propose_commands(commands).await;
        self.update_acceptor(|acceptor| {
            acceptor.handle_commit(proposal, result, started_at.elapsed())
        });
    }

    async fn hold_permit(self: Arc<Self>, duration: Duration, permit: WindowPermit) {
        self.shutdown.run_until_cancelled(sleep(duration)).await;
        self.update_acceptor(|acceptor| acceptor.release_permit(permit));
    }

    async fn run_look_up(self: Arc<Self>, look_up: LookUp<AnswerSender>) {
        let barrier = self.barrier.synchronize(Instant::now()).await;
        let answers = self.run_blocking(|api| {
            let reader = barrier.map(|()| api.context.reader.clone());
            Vec::from_iter(look_up.run(reader, &api.get_manifest()))
        });
        for (sender, answer) in answers.await {
            drop(sender.send(answer));
        }
        self.update_acceptor(Acceptor::handle_look_up_end);
    }
}
