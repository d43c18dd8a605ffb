//! Checks of shares, drawn from token buckets so that cheaters cannot exceed a fixed cost.
//!
//! Most stalled rounds have no invalid share, so a background check first verifies the sum of the
//! shares. That takes one token per absent member (`journal/many-machines.md`).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use frostproof_node::TokenBucket;
use frostproof_protocol::MemberIndex;

use super::Coordinator;
use crate::{
    Job, PreparedRound,
    job::{MemberEnvelope, ShareStatus, Work},
};

const MAX_URGENT_QUEUE_LENGTH: usize = 4096;
/// Above this length, a round with a known suspect is retried before it is checked.
const BACKLOG_LENGTH: usize = 8;
const MAX_DEFERRED_BYTES: usize = 64 << 20;
/// The approximate memory of a check, beyond its message.
const BYTES_PER_CHECK: usize = 16 << 10;
const MAX_BACKGROUND_QUEUE_LENGTH: usize = 128;
/// A burst whose attempts all stall must not displace the checks of other groups.
const MAX_BACKGROUND_CHECKS_PER_GROUP: usize = 4;

pub struct ShareChecks {
    /// Rounds whose joint signature failed. Their attempts stay until the culprit is known.
    urgent_queue: VecDeque<Check>,
    /// Failed rounds with a known suspect, which no request waits for. They are checked for evidence.
    deferred_queue: VecDeque<Check>,
    deferred_bytes: usize,
    /// Rounds that stalled, and the remaining shares of rounds with a known culprit.
    background_queue: VecDeque<Check>,
    /// One job runs at a time, so that each check knows the suspects that the last one found.
    running: Option<RunningCheck>,
    /// One token per share equation, for all checks.
    total_budget: TokenBucket,
    background_budget: TokenBucket,
}

struct Check {
    round_counter: u64,
    request_serial: u64,
    group_index: usize,
    sent_at: Duration,
    prepared: Arc<PreparedRound>,
    envelopes: Vec<MemberEnvelope>,
    /// The sum of the shares did not verify, and no culprit has been found since.
    has_invalid_sum: bool,
}

impl Check {
    fn get_absent_count(&self) -> usize {
        self.prepared.input.commitments.len() - self.envelopes.len()
    }

    fn get_size_bytes(&self) -> usize {
        BYTES_PER_CHECK + self.prepared.package.message.len()
    }
}

struct RunningCheck {
    /// Holds the envelopes that are not part of the job.
    check: Check,
    envelopes: Vec<MemberEnvelope>,
    is_urgent: bool,
}

impl Default for ShareChecks {
    fn default() -> Self {
        Self {
            urgent_queue: VecDeque::new(),
            deferred_queue: VecDeque::new(),
            deferred_bytes: 0,
            background_queue: VecDeque::new(),
            running: None,
            total_budget: TokenBucket::new(600.0, 300.0),
            background_budget: TokenBucket::new(150.0, 150.0),
        }
    }
}

impl Coordinator {
    fn create_check(&mut self, round_counter: u64) -> Option<Check> {
        let attempt = self.attempts.get_mut(&round_counter)?;
        Some(Check {
            round_counter,
            request_serial: attempt.request_serial,
            group_index: attempt.group_index,
            sent_at: attempt.sent_at,
            prepared: attempt.prepared.clone()?,
            envelopes: attempt.take_unchecked_envelopes(),
            has_invalid_sum: false,
        })
    }

    /// Called when a stalled attempt completes: its joint signature now tells more than they would.
    pub(super) fn cancel_background_checks(&mut self, round_counter: u64) {
        if let Some(attempt) = self.attempts.get_mut(&round_counter)
            && std::mem::take(&mut attempt.checked_mask) != 0
        {
            (self.share_checks.background_queue)
                .retain(|check| check.round_counter != round_counter);
        }
    }

    pub(super) fn queue_urgent_check(&mut self, now: Duration, round_counter: u64) {
        let Some(check) = self.create_check(round_counter) else {
            return;
        };
        if self.share_checks.urgent_queue.len() < MAX_URGENT_QUEUE_LENGTH {
            self.share_checks.urgent_queue.push_back(check);
        } else {
            self.finish_urgent_check(now, check);
        }
    }

    pub(super) fn queue_background_check(&mut self, now: Duration, round_counter: u64) {
        if let Some(check) = self.create_check(round_counter) {
            self.push_background_check(now, check);
        }
    }

    /// Lets the request retry, and leaves the unchecked shares to the background.
    fn finish_urgent_check(&mut self, now: Duration, check: Check) {
        self.remove_attempt(check.round_counter);
        self.push_background_check(now, check);
    }

    fn push_background_check(&mut self, now: Duration, mut check: Check) {
        let group_index = check.group_index;
        (check.envelopes).retain(|(member, _)| !self.is_reported(now, group_index, *member));
        if check.envelopes.is_empty() {
            return;
        }
        let has_suspect =
            (check.envelopes.iter()).any(|(member, _)| self.is_suspect(group_index, *member));
        let queue = &mut self.share_checks.background_queue;
        let group_checks = queue
            .iter()
            .filter(|other| other.group_index == group_index);
        if group_checks.count() >= MAX_BACKGROUND_CHECKS_PER_GROUP {
            return self.drop_check(&check);
        }
        if has_suspect || check.has_invalid_sum {
            queue.push_front(check);
        } else {
            queue.push_back(check);
        }
        if queue.len() > MAX_BACKGROUND_QUEUE_LENGTH
            && let Some(check) = queue.pop_back()
        {
            self.drop_check(&check);
        }
    }

    /// If the attempt is still retained, its shares are queued again when it expires.
    fn drop_check(&mut self, check: &Check) {
        self.metrics.dropped_share_checks.inc();
        if let Some(attempt) = self.attempts.get_mut(&check.round_counter) {
            for (member, _) in &check.envelopes {
                attempt.checked_mask &= !(1 << member);
            }
        }
    }

    fn is_suspect(&self, group_index: usize, member: MemberIndex) -> bool {
        let signer = self.get_member_signer(group_index, member);
        signer.is_cheater || signer.is_suspect
    }

    /// In a backlog, spends the budget on finding new culprits: the rounds at the front that have a
    /// known suspect retry without it at once. Their checks resume when no request waits for one.
    fn defer_suspect_checks(&mut self, now: Duration) {
        while self.share_checks.urgent_queue.len() > BACKLOG_LENGTH
            && self.share_checks.deferred_bytes < MAX_DEFERRED_BYTES
        {
            let check = &self.share_checks.urgent_queue[0];
            let (group_index, round_counter) = (check.group_index, check.round_counter);
            let members = check.envelopes.iter().map(|(member, _)| *member);
            let suspects: Vec<_> =
                (members.filter(|member| self.is_suspect(group_index, *member))).collect();
            if suspects.is_empty() {
                return;
            }
            for member in suspects {
                self.fail_member(now, round_counter, member);
            }
            self.remove_attempt(round_counter);
            let checks = &mut self.share_checks;
            checks.deferred_bytes += checks.urgent_queue[0].get_size_bytes();
            checks
                .deferred_queue
                .extend(checks.urgent_queue.pop_front());
        }
        let checks = &mut self.share_checks;
        if checks.urgent_queue.is_empty()
            && let Some(check) = checks.deferred_queue.pop_front()
        {
            checks.deferred_bytes -= check.get_size_bytes();
            checks.urgent_queue.push_back(check);
        }
    }

    /// Returns when the budget allows the next check, if one waits for that.
    pub(super) fn start_share_checks(&mut self, now: Duration) -> Option<Duration> {
        while self.share_checks.running.is_none() {
            self.defer_suspect_checks(now);
            let checks = &self.share_checks;
            let is_urgent = !checks.urgent_queue.is_empty();
            let check = (checks.urgent_queue.front()).or(checks.background_queue.front())?;
            let group_index = check.group_index;
            let members = check.envelopes.iter().map(|(member, _)| *member);
            // A member that was just reported in this group explains the failure without a check.
            let is_explained = is_urgent
                && (members.clone()).any(|member| self.is_reported(now, group_index, member));
            if is_explained || check.envelopes.is_empty() {
                let check = self.share_checks.urgent_queue.pop_front()?;
                for &(member, _) in &check.envelopes {
                    if self.is_reported(now, group_index, member) {
                        self.fail_member(now, check.round_counter, member);
                    }
                }
                self.finish_urgent_check(now, check);
                continue;
            }

            let suspect_count =
                (members.filter(|member| self.is_suspect(group_index, *member))).count();
            let is_sum_check = !is_urgent
                && suspect_count == 0
                && !check.has_invalid_sum
                && check.get_absent_count() < check.envelopes.len();
            let token_count = match suspect_count {
                0 if is_sum_check => check.get_absent_count().max(1),
                0 => check.envelopes.len(),
                _ => suspect_count,
            } as f64;
            let background_budget = (!is_urgent).then_some(&checks.background_budget);
            let refill_at = (background_budget.into_iter().chain([&checks.total_budget]))
                .filter(|budget| !budget.has_tokens(now, token_count))
                .map(|budget| budget.get_refill_time(token_count))
                .max();
            if refill_at.is_some() {
                return refill_at;
            }

            let checks = &mut self.share_checks;
            checks.total_budget.add_tokens(now, -token_count);
            let mut check = if is_urgent {
                checks.urgent_queue.pop_front()?
            } else {
                checks.background_budget.add_tokens(now, -token_count);
                checks.background_queue.pop_front()?
            };
            let envelopes: Vec<_> = (check.envelopes)
                .extract_if(.., |(member, _)| {
                    suspect_count == 0 || self.is_suspect(group_index, *member)
                })
                .collect();
            let work = if is_sum_check {
                self.metrics.share_verifications.inc_by(token_count as u64);
                Work::CheckShareSum(check.prepared.clone(), envelopes.clone())
            } else {
                Work::CheckShares(check.prepared.clone(), envelopes.clone())
            };
            self.jobs.push_back(Job {
                round_counter: check.round_counter,
                work,
            });
            self.share_checks.running = Some(RunningCheck {
                check,
                envelopes,
                is_urgent,
            });
        }
        None
    }

    /// An invalid sum implies an invalid share, so the shares are checked singly before other rounds.
    pub(super) fn handle_share_sum(&mut self, is_valid: bool) {
        if let Some(running) = self.share_checks.running.take().filter(|_| !is_valid) {
            self.share_checks.background_queue.push_front(Check {
                envelopes: running.envelopes,
                has_invalid_sum: true,
                ..running.check
            });
        }
    }

    pub(super) fn handle_share_statuses(
        &mut self,
        now: Duration,
        round_counter: u64,
        statuses: Vec<ShareStatus>,
    ) {
        let Some(running) = self.share_checks.running.take() else {
            return;
        };
        let mut check = running.check;
        let mut has_culprit = false;
        let mut proven_envelopes = Vec::new();
        for ((member, envelope), status) in running.envelopes.into_iter().zip(statuses) {
            let signer_index = self.groups[check.group_index].get_signer_index(member);
            let signer = &mut self.signers[signer_index];
            let is_invalid = match status {
                ShareStatus::Valid => {
                    self.metrics.share_verifications.inc();
                    signer.is_suspect = false;
                    continue;
                }
                ShareStatus::Malformed => {
                    self.metrics.malformed_messages.inc();
                    signer.is_suspect = true;
                    false
                }
                ShareStatus::Invalid(proof) => {
                    // One check by the tuned code and one by the judge.
                    self.metrics.share_verifications.inc_by(2);
                    self.share_checks.total_budget.add_tokens(now, -1.0);
                    proven_envelopes.push((*proof, envelope));
                    true
                }
            };
            has_culprit = true;
            if let Some(summary) = self.get_summary(round_counter) {
                summary.invalid_mask |= u64::from(is_invalid) << member;
                summary.silent_mask |= u64::from(!is_invalid) << member;
            }
            let (request_serial, group_index) = (check.request_serial, check.group_index);
            self.record_failure(now, check.sent_at, request_serial, group_index, member);
        }
        if !proven_envelopes.is_empty() {
            self.report_invalid_shares(now, check.group_index, &check.prepared, proven_envelopes);
        }
        check.has_invalid_sum &= !has_culprit;
        match (running.is_urgent, has_culprit) {
            (true, true) => self.finish_urgent_check(now, check),
            (true, false) => self.share_checks.urgent_queue.push_front(check),
            (false, _) => self.push_background_check(now, check),
        }
    }
}
