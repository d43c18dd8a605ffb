//! Long polling: the wait of a call for the outcomes of its requests.

use std::{io, sync::Arc};

use frostproof_store::{RequestHeader, RequestStatus};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::{
    acceptance::{Acknowledged, Answer},
    authentication::Caller,
    isolation::IsolationMonitor,
    jobs::Jobs,
    local_state::LocalState,
    problem::Problem,
};

pub(crate) struct OutcomeWaiter {
    state: Arc<LocalState>,
    jobs: Arc<Jobs>,
    isolation: Arc<IsolationMonitor>,
    shutdown: CancellationToken,
}

impl OutcomeWaiter {
    pub fn new(
        state: Arc<LocalState>,
        jobs: Arc<Jobs>,
        isolation: Arc<IsolationMonitor>,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(Self {
            state,
            jobs,
            isolation,
            shutdown,
        })
    }

    /// Fills in the outcomes that arrive before `deadline`, shutdown, isolation and the revocation of
    /// the caller's token. Each other request was pending at some time during the call.
    pub async fn wait_for_outcomes(
        &self,
        caller: &Caller,
        answers: &mut [Answer],
        deadline: Instant,
    ) {
        if deadline <= Instant::now() {
            return;
        }
        if let Some(Ok(())) = self
            .run_until(deadline, self.collect_outcomes(caller, answers))
            .await
        {
            return;
        }
        Box::pin(self.read_applied_outcomes(caller, answers)).await
    }

    /// Returns `None` if `deadline`, isolation or shutdown comes before the end of `wait`.
    pub async fn run_until<T>(
        &self,
        deadline: Instant,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let isolation = self.isolation.get_token();
        tokio::select! {
            biased;
            result = timeout_at(deadline, wait) => result.ok(),
            () = isolation.cancelled() => None,
            () = self.shutdown.cancelled() => None,
        }
    }

    /// Returns when each request has finished, or retention has deleted it.
    async fn collect_outcomes(
        &self,
        caller: &Caller,
        answers: &mut [Answer],
    ) -> Result<(), Problem> {
        let mut requests = Vec::from_iter(
            (answers.iter_mut().flatten()).filter(|request| request.outcome.is_none()),
        );
        while !requests.is_empty() {
            let headers = requests.iter().map(|request| &request.header);
            let watch = self.state.reader.watch_outcomes(headers);
            watch.wait_for_all().await;
            if !self.is_authorized(caller) {
                return Ok(());
            }
            let mut outcomes = watch.into_outcomes().into_iter();
            requests.retain_mut(|request| {
                request.outcome = outcomes.next().flatten().map(Arc::unwrap_or_clone);
                request.outcome.is_none()
            });
            if !requests.is_empty() {
                Box::pin(self.load_outcomes(caller, &mut requests)).await?;
            }
        }
        Ok(())
    }

    /// For requests that have finished, or that this gateway has not applied yet. Retains those
    /// that are pending.
    async fn load_outcomes(
        &self,
        caller: &Caller,
        requests: &mut Vec<&mut Box<Acknowledged>>,
    ) -> Result<(), Problem> {
        let headers = || Vec::from_iter(requests.iter().map(|request| request.header.clone()));
        let mut statuses = self.read_requests(headers()).await;
        if statuses.iter().any(|status| matches!(status, Ok(None))) {
            self.state.barrier.synchronize(Instant::now()).await?;
            statuses = self.read_requests(headers()).await;
        }
        let mut statuses = statuses
            .into_iter()
            .collect::<io::Result<Vec<_>>>()?
            .into_iter();
        let is_authorized = self.is_authorized(caller);
        requests.retain_mut(|request| {
            let status = statuses.next().flatten().filter(|_| is_authorized);
            status.is_some_and(|status| {
                request.outcome = status.outcome;
                request.outcome.is_none()
            })
        });
        Ok(())
    }

    /// Fills in what this gateway has applied. A request whose read fails is not reported as pending.
    async fn read_applied_outcomes(&self, caller: &Caller, answers: &mut [Answer]) {
        let (answers, headers): (Vec<_>, Vec<_>) = (answers.iter_mut())
            .filter_map(|answer| {
                let Acknowledged {
                    header, outcome, ..
                } = &**answer.as_ref().ok()?;
                let header = (outcome.is_none() && !self.state.reader.is_pending(&header.id))
                    .then(|| header.clone())?;
                Some((answer, header))
            })
            .unzip();
        if headers.is_empty() {
            return;
        }
        let statuses = self.read_requests(headers).await;
        let is_authorized = self.is_authorized(caller);
        for (answer, status) in answers.into_iter().zip(statuses) {
            match (answer.as_mut(), status) {
                (Ok(request), Ok(Some(status))) if is_authorized => {
                    request.outcome = status.outcome
                }
                (_, Err(error)) => *answer = Err(error.into()),
                _ => {}
            }
        }
    }

    /// Under retention, the store can hold an earlier or later request with the id of a header.
    async fn read_requests(
        &self,
        headers: Vec<RequestHeader>,
    ) -> Vec<io::Result<Option<RequestStatus>>> {
        let read_all = |reader: frostproof_store::StoreReader, headers: &[RequestHeader]| {
            let read_request = |header: &RequestHeader| {
                Ok((reader.get_request(&header.id)?).filter(|stored| stored.header == *header))
            };
            Vec::<io::Result<_>>::from_iter(headers.iter().map(read_request))
        };
        let reader = self.state.reader.clone();
        let (statuses, headers) = self
            .jobs
            .run_read(move || (read_all(reader, &headers), headers))
            .await;
        if !(statuses.iter()).any(|status| {
            status
                .as_ref()
                .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        }) {
            return statuses;
        }
        let reader = self.state.reader.with_archive_access();
        self.jobs
            .run_archive_read(move || read_all(reader, &headers))
            .await
    }

    fn is_authorized(&self, caller: &Caller) -> bool {
        (self.state.reader.get_token(&caller.token.token_hash)).is_some()
    }
}
