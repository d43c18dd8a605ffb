//! Compares what the running time decides with the true time, and runs retention under faults.

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc, time::Duration};

use frostproof_api::{acceptance::CallSize, create_admin_token_command};
use frostproof_protocol::RequestId;
use frostproof_store::{
    Command, RefusalCode, RequestResult, RequestState, RetentionPeriod, StoreEvent, StoreReader,
    TokenRecord,
};
use rand::RngExt;

use super::{
    node::Process,
    plan::{choose_item, draw_duration},
    simulation::{Simulation, to_unix_ms},
};

const RETENTION_PHASE_DURATION: Duration = Duration::from_secs(30);
/// The idle timeout of a half-open link is 80 s.
const DELETION_TIMEOUT: Duration = Duration::from_secs(240);
const MAX_PERIOD_SECONDS: u64 = 12;

/// Sees each commit at its true time.
#[derive(Default)]
pub(super) struct TimeMonitor {
    /// By sequence.
    requests: Vec<RequestTimes>,
    sequences: BTreeMap<RequestId, usize>,
    pruned_count: usize,
    /// The tokens that the running time has not ended, each with the true end of its lifetime.
    tokens: Vec<(Arc<TokenRecord>, Duration)>,
    /// Each gateway's `retention_days`.
    settings: Vec<RetentionPeriod>,
    pub violation: Option<String>,
}

struct RequestTimes {
    id: RequestId,
    deadline: Duration,
    finished_at: Option<Duration>,
    is_refused: bool,
}

impl TimeMonitor {
    pub fn record_event(&mut self, now: Duration, event: &StoreEvent) {
        match event {
            StoreEvent::Accepted { request, .. } => {
                let header = &request.header;
                let timeout_ms = header.deadline_unix_ms - header.accepted_at_unix_ms;
                self.sequences.insert(header.id, self.requests.len());
                self.requests.push(RequestTimes {
                    id: header.id,
                    deadline: now + Duration::from_millis(timeout_ms),
                    finished_at: None,
                    is_refused: false,
                });
            }
            StoreEvent::Finished {
                request_id,
                outcome,
            } => {
                let request = &mut self.requests[self.sequences[request_id]];
                request.finished_at = Some(now);
                if let RequestResult::Refused { code, .. } = outcome.result {
                    request.is_refused = true;
                    if code == RefusalCode::DeadlineExceeded && now < request.deadline {
                        self.violation =
                            Some(format!("{request_id} was refused before its deadline"));
                    }
                }
            }
            StoreEvent::TokenAdded(token) => {
                if let Some(expiry_unix_ms) = token.limits.expires_at_unix_ms {
                    let lifetime = Duration::from_millis(expiry_unix_ms - token.created_at_unix_ms);
                    self.tokens.push((token.clone(), now + lifetime));
                }
            }
            // It starts at 1 ms.
            StoreEvent::Ticked { running_ms, .. } if running_ms - 1 > now.as_millis() as u64 => {
                self.violation = Some(format!("the running time is {running_ms} ms at {now:?}"));
            }
            _ => {}
        }
    }

    pub fn check_state(&mut self, now: Duration, reader: &StoreReader) {
        // A wall clock that shows 0 ends no token.
        let has_expired =
            |(token, _): &mut (Arc<TokenRecord>, _)| reader.has_token_expired(token, 0);
        for (token, end) in self.tokens.extract_if(.., has_expired) {
            if now < end {
                self.violation = Some(format!(
                    "token {} ended at {now:?}, before {end:?}",
                    token.id
                ));
            }
        }
        let pruned_count = reader.get_totals().pruned_count as usize;
        for request in &self.requests[self.pruned_count..pruned_count] {
            let period = self.get_expected_period(reader);
            let (id, age) = (request.id, request.finished_at.map(|time| now - time));
            if (age.zip(period)).is_none_or(|(age, period)| age.as_secs() < period.get()) {
                self.violation = Some(format!(
                    "{id} was deleted at the age {age:?}, with the period {period:?}"
                ));
            }
            let stored = reader.get_request(&id).expect("memory does not fail");
            let state = stored.map(|stored| stored.get_state());
            if state != request.is_refused.then_some(RequestState::Refused) {
                self.violation = Some(format!("{id} has the state {state:?} after its deletion"));
            }
        }
        self.pruned_count = pruned_count;
    }

    fn get_expected_period(&self, reader: &StoreReader) -> RetentionPeriod {
        let settings: Option<Vec<_>> = self.settings.iter().copied().collect();
        (reader.get_retention_policy().admin_period).unwrap_or_else(|| settings?.into_iter().max())
    }
}

impl Simulation {
    /// A second fault phase. It follows the history check, which expects that no request is deleted.
    pub fn run_retention_phase(&mut self) -> Result<(), String> {
        let gateway_count = self.plan.dealer.gateway_count;
        self.time.settings = Vec::from_iter((0..gateway_count).map(|_| self.draw_period()));
        self.plan.heal_time = self.now + RETENTION_PHASE_DURATION;
        let fault_probability = choose_item(&mut self.rng, &[0.0, 0.1, 0.3]);
        let mut request_index = self.plan.request_count;
        while self.now < self.plan.heal_time {
            let delay = draw_duration(&mut self.rng, 100..1000);
            self.run_until(self.now + delay)?;
            let gateway_index = self.rng.random_range(0..gateway_count);
            self.propose_setting(gateway_index);
            match self.rng.random_range(0..20) {
                0..6 => {
                    request_index += 1;
                    let request = self.create_request(request_index).request;
                    self.submit_request(gateway_index, None, CallSize::Small, request);
                }
                6 => self.issue_expiring_token(gateway_index),
                _ => {}
            }
            if self.rng.random_bool(fault_probability) {
                self.inject_fault();
            }
        }
        let end_sequence = self.time.requests.len();
        let deadline = self.now + DELETION_TIMEOUT;
        while self.time.pruned_count < end_sequence || !self.time.tokens.is_empty() {
            if self.now >= deadline {
                return Err(format!(
                    "a request or a token has not expired after {DELETION_TIMEOUT:?}"
                ));
            }
            (0..gateway_count).for_each(|index| self.propose_setting(index));
            if (self.time.get_expected_period(&self.log.get_reader())).is_none() {
                self.set_admin_period(NonZeroU64::new(1));
            }
            self.run_until(self.now + Duration::from_secs(1))?;
        }
        (self.counters).add("checked: deletions", self.time.pruned_count as u64);
        Ok(())
    }

    /// Lets an admin's new period overtake a deletion that the old one allowed.
    pub fn race_with_deletion(&mut self, proposed_command: &Command) {
        if matches!(proposed_command, Command::PruneExpired { .. })
            && self.now < self.plan.heal_time
            && self.rng.random_bool(0.1)
        {
            let period = self.draw_period();
            self.set_admin_period(period);
        }
    }

    fn draw_period(&mut self) -> RetentionPeriod {
        NonZeroU64::new(self.rng.random_range(0..=MAX_PERIOD_SECONDS))
    }

    fn set_admin_period(&mut self, period: RetentionPeriod) {
        let policy = (self.log.get_reader().get_retention_policy()).with_admin_period(period);
        self.append_command(0, Command::SetRetention(policy));
    }

    /// Uses the gateway's own state, which lags.
    fn propose_setting(&mut self, index: usize) {
        let node = &self.nodes[index];
        if let Process::Gateway(replica) = &node.process
            && let Some(command) = (replica.get_reader().get_retention_policy())
                .create_setting_command(node.key, self.time.settings[index])
        {
            self.propose_command(index, None, command);
            self.read_replica(index);
        }
    }

    fn issue_expiring_token(&mut self, gateway_index: usize) {
        let mut command = create_admin_token_command(&format!("token-{:?}", self.now));
        if let Command::AddToken(record) = &mut command {
            let lifetime = draw_duration(&mut self.rng, 100..10_000);
            record.created_at_unix_ms = to_unix_ms(self.now);
            record.limits.expires_at_unix_ms = Some(to_unix_ms(self.now + lifetime));
        }
        self.propose_command(gateway_index, None, command);
    }
}
