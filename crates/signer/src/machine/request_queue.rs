//! Admitted requests before their verification: by class, then by coordinator, then by group (P9).

use frostproof_flow::{Cost, ROUND_COST, compute_cost};
use frostproof_protocol::{
    PublicKey,
    wire::{SignRequest, TrafficClass},
};

use super::{
    jobs::MAX_RELEASE_QUANTUM_ROUND_COUNT,
    link::get_size_bytes,
    owner_queue::{Owner, OwnerQueue},
    verification::RoundBatch,
};

/// A message, a case or a bundle that costs more is hashed by a background job of its own.
pub(super) const MAX_SMALL_COST: Cost = 8 * ROUND_COST;

/// The rounds of one request, which share the check of their authorization. There is at least one.
pub(super) type Message = (Owner, Vec<SignRequest>);

fn compute_total_cost(requests: &[SignRequest]) -> Cost {
    requests.iter().map(get_size_bytes).map(compute_cost).sum()
}

/// A payload counts as further rounds once it takes as long to hash.
fn count_rounds(requests: &[SignRequest]) -> usize {
    (compute_total_cost(requests) / ROUND_COST) as usize
}

/// The small messages of one class.
#[derive(Default)]
struct ClassQueue {
    /// Set only while `messages` is empty. Most requests arrive alone, and need none of its bookkeeping.
    first: Option<Message>,
    messages: OwnerQueue<Vec<SignRequest>>,
    round_count: usize,
}

pub(super) struct RequestQueue {
    classes: [ClassQueue; TrafficClass::ALL.len()],
    large_messages: OwnerQueue<(TrafficClass, Vec<SignRequest>)>,
    is_large_job_running: bool,
}

impl Default for RequestQueue {
    /// A quantum of a release serves few coordinators, so that each link carries a few full replies. TCP
    /// counts its congestion window in packets, and one small reply for each quantum can exhaust it.
    fn default() -> Self {
        let mut classes: [ClassQueue; _] = Default::default();
        classes[TrafficClass::Release as usize].messages =
            OwnerQueue::with_turns(|_| MAX_RELEASE_QUANTUM_ROUND_COUNT as Cost * ROUND_COST);
        Self {
            classes,
            large_messages: OwnerQueue::default(),
            is_large_job_running: false,
        }
    }
}

impl RequestQueue {
    pub fn push_message(&mut self, class: TrafficClass, (owner, requests): Message) {
        let cost = compute_total_cost(&requests);
        if cost > MAX_SMALL_COST {
            return (self.large_messages).push_item(owner, (class, requests), cost);
        }
        let queue = &mut self.classes[class as usize];
        queue.round_count += count_rounds(&requests);
        if queue.first.is_none() && queue.messages.is_empty() {
            queue.first = Some((owner, requests));
            return;
        }
        for (owner, requests) in queue.first.take().into_iter().chain([(owner, requests)]) {
            let cost = compute_total_cost(&requests);
            queue.messages.push_item(owner, requests, cost);
        }
    }

    pub fn requeue_batch(&mut self, batch: RoundBatch) {
        let requests = batch.rounds.into_iter().map(|round| round.request);
        self.push_message(batch.class, (batch.owner, requests.collect()));
    }

    pub fn remove_coordinator(&mut self, coordinator: &PublicKey) {
        self.large_messages.remove_coordinator(coordinator);
        for queue in &mut self.classes {
            let first = (queue.first).take_if(|(owner, _)| owner.coordinator == *coordinator);
            let others = queue.messages.remove_coordinator(coordinator);
            for requests in others
                .into_iter()
                .chain(first.map(|(_, requests)| requests))
            {
                queue.round_count -= count_rounds(&requests);
            }
        }
    }

    /// Counts only the rounds of small messages.
    pub fn get_round_count(&self, class: TrafficClass) -> usize {
        self.classes[class as usize].round_count
    }

    /// Removes small messages until they have `round_count` rounds, or none is left.
    pub fn take_quantum(&mut self, class: TrafficClass, round_count: usize) -> Vec<Message> {
        let queue = &mut self.classes[class as usize];
        let mut messages = Vec::with_capacity(round_count.min(queue.round_count));
        let remaining_count = queue.round_count.saturating_sub(round_count);
        while queue.round_count > remaining_count {
            let message = (queue.first.take())
                .or_else(|| queue.messages.pop_item(|_, _| true))
                .expect("round_count counts queued messages");
            queue.round_count -= count_rounds(&message.1);
            messages.push(message);
        }
        messages
    }

    pub fn can_start_large_job(&self) -> bool {
        !self.is_large_job_running && !self.large_messages.is_empty()
    }

    /// Returns no further message until [`Self::finish_large_job`].
    pub fn start_large_job(&mut self) -> Option<(TrafficClass, Message)> {
        if !self.can_start_large_job() {
            return None;
        }
        let (owner, (class, requests)) = self.large_messages.pop_item(|_, _| true)?;
        self.is_large_job_running = true;
        Some((class, (owner, requests)))
    }

    pub fn finish_large_job(&mut self) {
        self.is_large_job_running = false;
    }
}
