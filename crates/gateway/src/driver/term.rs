//! One term of leadership: its state machine, and the tasks that verify results and propose commands.

use std::{future::pending, iter, mem, time::Duration};

use bytes::Bytes;
use frostproof_replication::{MAX_COMMAND_BYTES, Replica};
use frostproof_store::{Command, StoreEvent};
use tokio::{
    sync::mpsc,
    task::{JoinError, JoinSet},
};

use crate::{Gateway, Now, Verdict, Verification};

const PROPOSAL_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Up to this many signatures are verified in the driver's own task, which saves two wake-ups.
/// More arrive together when the driver is busy, and they go to other tasks in jobs of this size.
const VERIFICATION_JOB_SIZE: usize = 8;

pub(super) struct Term {
    pub(super) number: u64,
    pub(super) gateway: Gateway,
    /// The consecutive ticks with pending requests and without a responsive coordinator.
    pub(super) isolated_tick_count: u32,
    replica: Replica,
    store_events: mpsc::UnboundedReceiver<StoreEvent>,
    queued_commands: Vec<Bytes>,
    queued_bytes: usize,
    /// Dropped with the term; the next leader proposes whatever is still needed.
    proposals: JoinSet<()>,
    verifications: JoinSet<Vec<Verdict>>,
}

pub(super) enum TermEvent {
    /// `None` if a snapshot has replaced the state.
    Store(Option<StoreEvent>),
    Verdicts(Vec<Verdict>),
}

impl Term {
    pub(super) fn new(
        number: u64,
        gateway: Gateway,
        replica: Replica,
        store_events: mpsc::UnboundedReceiver<StoreEvent>,
    ) -> Self {
        Self {
            number,
            gateway,
            isolated_tick_count: 0,
            replica,
            store_events,
            queued_commands: Vec::new(),
            queued_bytes: 0,
            proposals: JoinSet::new(),
            verifications: JoinSet::new(),
        }
    }

    pub(super) fn start_verifications(&mut self, now: Now) {
        let mut verifications: Vec<_> =
            iter::from_fn(|| self.gateway.poll_verification()).collect();
        if verifications.len() <= VERIFICATION_JOB_SIZE {
            return (verifications.into_iter())
                .for_each(|verification| self.gateway.handle_verdict(now, verification.run()));
        }
        while !verifications.is_empty() {
            let job =
                verifications.split_off(verifications.len().saturating_sub(VERIFICATION_JOB_SIZE));
            (self.verifications).spawn(async { job.into_iter().map(Verification::run).collect() });
        }
    }

    /// Adds `command` to the next proposal, which holds up to `MAX_COMMAND_BYTES`.
    pub(super) fn queue_command(&mut self, command: &Command) {
        let command = command.encode();
        if self.queued_bytes + command.len() > MAX_COMMAND_BYTES {
            self.propose_queued_commands();
        }
        self.queued_bytes += command.len();
        self.queued_commands.push(command);
    }

    /// Retries the proposal until it is committed or the term ends.
    pub(super) fn propose_queued_commands(&mut self) {
        if self.queued_commands.is_empty() {
            return;
        }
        let commands = mem::take(&mut self.queued_commands);
        self.queued_bytes = 0;
        while self.proposals.try_join_next().is_some() {}
        let replica = self.replica.clone();
        self.proposals.spawn(async move {
            while replica.propose_all(commands.clone()).await.is_err() {
                tokio::time::sleep(PROPOSAL_RETRY_DELAY).await;
            }
        });
    }

    pub(super) fn try_receive_event(&mut self) -> Option<TermEvent> {
        match self.verifications.try_join_next() {
            Some(result) => Some(result.into()),
            None => Some(TermEvent::Store(Some(self.store_events.try_recv().ok()?))),
        }
    }
}

impl From<Result<Vec<Verdict>, JoinError>> for TermEvent {
    fn from(result: Result<Vec<Verdict>, JoinError>) -> Self {
        // A job is cancelled only when the runtime shuts down.
        Self::Verdicts(result.unwrap_or_default())
    }
}

pub(super) async fn receive_term_event(term: &mut Option<Term>) -> TermEvent {
    let Some(term) = term else {
        return pending().await;
    };
    tokio::select! {
        biased;
        Some(result) = term.verifications.join_next() => result.into(),
        event = term.store_events.recv() => TermEvent::Store(event),
    }
}
