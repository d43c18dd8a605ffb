//! Checks the shares of attempts that have failed or stalled, and reports the invalid ones.

use std::time::Duration;

use frostproof_flow::Cost;
use frostproof_protocol::{MemberMask, RequestId, wire::TrafficClass};

use super::Coordinator;
use crate::{
    Event, Job, Output,
    attempts::{Aggregation, Attempt, MAX_RETAINED_COST},
    blame::{Culprit, Findings, ShareCheck, Urgency},
    failure::Failure,
    job::Work,
};

/// The longest that a proof waits for a better one.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(500);

impl Coordinator {
    /// A known suspect most likely explains an invalid signature, so the request retries without it
    /// at once. The budget then goes first to the attempts that have an unknown culprit.
    pub(super) fn triage_failed_attempt(&mut self, now: Duration, round_counter: u64) {
        let attempt = &self.attempts[round_counter];
        let suspect_mask = self.compute_suspect_mask(attempt);
        let is_explained = !suspect_mask.is_empty() || attempt.has_culprit;
        for member in suspect_mask.iter() {
            self.fail_member(now, round_counter, member, Failure::SuspectedShare);
        }
        self.checks.remove(round_counter);
        self.queue_check(
            round_counter,
            if is_explained {
                Urgency::Background
            } else {
                Urgency::Retry
            },
        );
        self.advance_attempt(round_counter);
    }

    /// A suspect's share that may yield new evidence raises `urgency`.
    pub(super) fn queue_check(&mut self, round_counter: u64, mut urgency: Urgency) {
        let attempt = &self.attempts[round_counter];
        if !(self.compute_suspect_mask(attempt) & !self.compute_reported_mask(attempt)).is_empty() {
            urgency = urgency.min(Urgency::Evidence);
        }
        if !attempt.unchecked_mask.is_empty() {
            self.checks
                .push(round_counter, attempt.group_index, attempt.cost, urgency);
        }
    }

    /// P4: the request's next attempt needs members whose earlier shares must first prove valid.
    pub(super) fn expedite_checks(&mut self, request_id: RequestId) {
        for round_counter in Vec::from_iter(self.attempts.iter_rounds_of_all_dispatches(request_id))
        {
            self.queue_check(round_counter, Urgency::Retry);
        }
    }

    /// No check or transcript is dropped. While they take too much memory, a group that holds more than
    /// an equal part starts no attempt, which bounds them at about twice `MAX_RETAINED_COST`.
    pub(super) fn has_blame_backlog(&self, group_index: usize) -> bool {
        let descriptor_hash = &self.groups[group_index].group.descriptor_hash;
        self.checks.get_total_cost() + self.transcripts.get_total_cost() > MAX_RETAINED_COST
            && self.checks.get_group_cost(group_index)
                + self.transcripts.get_group_cost(descriptor_hash)
                > MAX_RETAINED_COST / self.manifest.count_active_groups().max(1) as Cost
    }

    pub(super) fn start_check(&mut self, now: Duration) {
        let Some(round_counter) = self.checks.start_check(now) else {
            return;
        };
        let attempt = &self.attempts[round_counter];
        let (suspect_mask, reported_mask) = (
            self.compute_suspect_mask(attempt),
            self.compute_reported_mask(attempt),
        );
        for member in reported_mask.iter() {
            self.fail_member(now, round_counter, member, Failure::SuspectedShare);
        }
        let attempt = &mut self.attempts[round_counter];
        attempt.unchecked_mask &= !reported_mask;
        attempt.has_culprit |= !reported_mask.is_empty();
        let (request_id, group_index) = (attempt.request_id, attempt.group_index);
        (self.permits).record_spoiled_attempt(now, request_id, group_index, reported_mask);
        let work = Work::CheckShares(ShareCheck {
            prepared: attempt
                .prepared
                .clone()
                .expect("only a sent package has shares"),
            envelopes: attempt.envelopes.clone(),
            mask: attempt.unchecked_mask,
            suspect_mask,
            is_sum_invalid: attempt.aggregation == Aggregation::Failed && !attempt.has_culprit,
        });
        self.jobs[TrafficClass::Single as usize].push_back(Job {
            round_counter,
            work,
        });
    }

    pub(super) fn handle_findings(
        &mut self,
        now: Duration,
        round_counter: u64,
        findings: Findings,
    ) {
        self.checks.finish_check(now, findings.equation_count);
        self.metrics
            .share_verifications
            .inc_by(findings.equation_count.into());
        let has_new_suspect = self.report_culprits(now, &findings);
        if let Some(attempt) = self.attempts.get_mut(round_counter) {
            attempt.unchecked_mask &= !findings.checked_mask;
            attempt.has_culprit |= !findings.culprits.is_empty();
            let proven_mask =
                MemberMask::from_iter(findings.culprits.iter().filter_map(|(member, culprit)| {
                    matches!(culprit, Culprit::Proven(_)).then_some(*member)
                }));
            let (request_id, group_index) = (attempt.request_id, attempt.group_index);
            (self.permits).record_spoiled_attempt(now, request_id, group_index, proven_mask);
            if attempt.unchecked_mask.is_empty() {
                self.checks.remove(round_counter);
            }
            if let Some(request) = self.requests.get_mut(attempt.request_serial) {
                let culprit_mask =
                    MemberMask::from_iter(findings.culprits.iter().map(|item| item.0));
                request.clear_suspicions(findings.checked_mask & !culprit_mask);
            }
            for (member, culprit) in findings.culprits {
                let failure = match culprit {
                    Culprit::Malformed => Failure::MalformedEnvelope,
                    Culprit::Proven(_) => Failure::InvalidShare,
                };
                self.fail_member(now, round_counter, member, failure);
            }
            self.advance_attempt(round_counter);
        }
        if has_new_suspect {
            let explained = self.attempts.iter().filter(|(_, attempt)| {
                attempt.is_live
                    && attempt.aggregation == Aggregation::Failed
                    && !self.compute_suspect_mask(attempt).is_empty()
            });
            for round_counter in Vec::from_iter(explained.map(|entry| entry.0)) {
                self.triage_failed_attempt(now, round_counter);
            }
        }
    }

    /// Updates the signers' records and the transcripts. Returns whether there is a new suspect.
    fn report_culprits(&mut self, now: Duration, findings: &Findings) -> bool {
        let (prepared, package) = (&findings.prepared, &findings.prepared.package);
        let group = &self.groups[self
            .groups
            .find_index(&prepared.input.group.descriptor_hash)
            .expect("no group is removed")];
        let culprit_mask = MemberMask::from_iter(findings.culprits.iter().map(|entry| entry.0));
        let mut has_new_suspect = false;
        for member in findings.checked_mask.iter() {
            let signer = &mut self.signers[group.get_signer_index(member)];
            has_new_suspect |= culprit_mask.contains(member) && !signer.is_suspect();
            signer.has_failed_check = culprit_mask.contains(member);
        }
        for (_, culprit) in &findings.culprits {
            let Culprit::Proven(conviction) = culprit else {
                continue;
            };
            let (member, envelope) = (conviction.0.get_accused_index(), conviction.1);
            tracing::warn!(
                group = %group.group.get_id(),
                signer = %group.group.member_names[usize::from(member)],
                request_id = %package.request_id,
                "a member signed an invalid share"
            );
            let package_hash = prepared.header.body.package_hash;
            self.metrics.invalid_shares.inc();
            self.signers.mark_cheater(group.get_signer_index(member));
            let margin = self.signers.get_timeout_margin(TrafficClass::Single);
            let deferred_until = (self.attempts)
                .find_better_proof_deadline(package.round_id.counter, member)
                .filter(|_| self.stop_deadline.is_none())
                .map(|deadline| (deadline.max(now) + margin).min(now + MAX_REPORT_DELAY));
            (self.transcripts).add_envelope(now, prepared, (member, envelope), deferred_until);
            let case_id = conviction.0.get_proof_hash();
            (self.holds).add_observation(now, package_hash, case_id, package.request_id);
            self.outputs
                .push_back(Output::Event(Event::InvalidShareObserved {
                    request_id: package.request_id,
                    descriptor_hash: package.descriptor_hash,
                    round_id: package.round_id,
                    package_hash,
                    member,
                }));
        }
        has_new_suspect
    }

    fn compute_suspect_mask(&self, attempt: &Attempt) -> MemberMask {
        let slots = attempt.iter_slots(attempt.unchecked_mask);
        MemberMask::from_iter(
            slots
                .filter(|slot| self.signers[slot.signer_index].is_suspect())
                .map(|slot| slot.member),
        )
    }

    /// Returns the members with an unchecked share against whom another proof would add nothing now.
    fn compute_reported_mask(&self, attempt: &Attempt) -> MemberMask {
        let group = &self.groups[attempt.group_index];
        MemberMask::from_iter(attempt.unchecked_mask.iter().filter(|member| {
            group.excluded_mask.contains(*member)
                || self.transcripts.is_recently_reported(
                    group.group.descriptor_hash,
                    *member,
                    !attempt.pending_mask.is_empty(),
                )
        }))
    }
}
