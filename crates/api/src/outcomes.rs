//! Long polling: the wait of a call for the outcomes of its requests.

use std::sync::Arc;

use frostproof_store::{Outcome, RequestHeader};
use futures::future::join_all;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::{
    acceptance::Answer, authentication::Caller, isolation::IsolationMonitor,
    local_state::LocalState,
};

pub(crate) struct OutcomeWaiter {
    state: Arc<LocalState>,
    isolation: Arc<IsolationMonitor>,
    shutdown: CancellationToken,
}

impl OutcomeWaiter {
    pub fn new(
        state: Arc<LocalState>,
        isolation: Arc<IsolationMonitor>,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(Self {
            state,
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
        let is_authorized = || {
            self.state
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
                && !self.state.reader.is_pending(&request.header.id)
            {
                match self.state.read_request(request.header.id).await {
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
    async fn wait_for_outcome(&self, header: &RequestHeader) -> Option<Outcome> {
        let (id, reader) = (header.id, &self.state.reader);
        loop {
            if (reader.get_pending_request(&id)).is_some_and(|pending| pending.header == *header)
                && let Some(outcome) = reader.wait_for_outcome(&id).await
            {
                return Some(outcome);
            }
            // The request has finished, or this gateway has not applied it yet.
            let stored = self
                .state
                .load_request(id, Instant::now(), |_| true)
                .await
                .ok()?
                .filter(|stored| stored.header == *header)?;
            if stored.outcome.is_some() {
                return stored.outcome;
            }
        }
    }
}
