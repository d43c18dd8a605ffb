//! From verified rounds to their approval or their decline: the signer's state and its policy.
//!
//! A batch that has waited for the policy hook or the rate limit passes all checks again.

use std::{mem, time::Duration};

use frostproof_formats::Subjects;
use frostproof_protocol::{
    Format, PolicyDecline, PolicyReason,
    wire::{DeclineReason, RoundOutcome, SLOW_HOOK_DURATION, SignerToGateway},
};

use super::{
    Output, Signer, Time,
    hook_queue::HookEvent,
    rate_limiter::Admission,
    replays::ReplayStatus,
    verification::{RoundBatch, Verification, VerifiedRound},
};
use crate::{PolicyVerdict, audit::StatementSummary};

impl Signer {
    /// Continues the rounds of an [`Output::QueryPolicyHook`], unless their links have ended.
    pub fn handle_policy_verdict(&mut self, now: Time, query_id: u64, verdict: PolicyVerdict) {
        self.advance_time(now);
        let hook_duration = (self.hook_queue.find_start_time(query_id))
            .map_or(Duration::ZERO, |time| {
                self.now.monotonic.saturating_sub(time)
            });
        for batch in self.hook_queue.finish_query(query_id, verdict) {
            match verdict {
                PolicyVerdict::Allow => self.approve_batch(batch),
                PolicyVerdict::Deny => {
                    if let Some(batch) = self.check_batch(batch) {
                        self.decline_by_policy(batch, PolicyReason::DeniedByHook, hook_duration);
                    }
                }
                PolicyVerdict::Unavailable => {
                    self.decline_batch(&batch, DeclineReason::HookUnavailable)
                }
            }
        }
        self.start_hook_queries();
        self.start_audit_sync();
    }

    pub(super) fn apply_verification(&mut self, verification: Verification) {
        for (request, reason) in &verification.rejections {
            self.decline_round(verification.coordinator, request, *reason);
        }
        if let Some(batch) = verification.batch {
            self.metrics.authorization_checks.inc();
            for round in &batch.rounds {
                self.record_header(&round.header);
            }
            self.approve_batch(batch);
        }
    }

    pub(super) fn resume_rate_limited_rounds(&mut self) {
        if let Some(limiter) = &mut self.rate_limiter {
            for batch in limiter.take_admitted_batches(self.now.monotonic) {
                self.approve_batch(batch);
            }
        }
    }

    pub(super) fn approve_batch(&mut self, batch: RoundBatch) {
        let Some(batch) = self.check_batch(batch) else {
            return;
        };
        let (statement, now) = (&batch.statement, self.now.monotonic);
        let format = batch.rounds[0].request.statement.get_format();
        if statement.is_ambiguous {
            // No policy could tell which names and digests it allows.
            return self.decline_by_policy(batch, PolicyReason::NameNotAllowed, Duration::ZERO);
        }
        if let Err(reason) = self.policy.check_rules(
            statement.group.get_id(),
            &statement.requester,
            format,
            &statement.subjects.names,
        ) {
            return self.decline_by_policy(batch, reason, Duration::ZERO);
        }
        if self.policy.hook.is_some() && !self.hook_queue.is_allowed(&statement.get_key()) {
            self.hook_queue.push_batch(now, batch);
            return self.start_hook_queries();
        }
        let admission = match &mut self.rate_limiter {
            Some(limiter) => limiter.admit_batch(now, batch),
            None => Admission::Admitted(batch),
        };
        match admission {
            Admission::Admitted(mut batch) => {
                let audit_batch_number = self.record_statement(&mut batch, None);
                self.share_queue.push_batch(batch, audit_batch_number);
            }
            Admission::Queued => {}
            Admission::Declined(batch) => self.decline_batch(&batch, DeclineReason::RateLimited),
        }
    }

    /// Declines the rounds that fail `check_round`, and returns the others, unless they wait for a lookup.
    fn check_batch(&mut self, mut batch: RoundBatch) -> Option<RoundBatch> {
        let status = self.get_replay_status(&batch);
        let is_over_quota = status == ReplayStatus::Replay
            && (self.audit_quota)
                .check_replays_exceeded(self.now.monotonic, batch.owner.coordinator);
        batch.rounds.retain(|round| {
            (self.check_round(round, is_over_quota))
                .inspect_err(|reason| {
                    self.decline_round(batch.owner.coordinator, &round.request, *reason)
                })
                .is_ok()
        });
        let batch = (!batch.rounds.is_empty()).then_some(batch)?;
        if status == ReplayStatus::NeedsLookup {
            self.queue_lookup(batch);
            return None;
        }
        Some(batch)
    }

    fn check_round(&self, round: &VerifiedRound, is_over_quota: bool) -> Result<(), DeclineReason> {
        let (coordinator, descriptor_hash) =
            (round.get_coordinator(), round.request.descriptor_hash);
        let mut member_indexes = round.request.commitments.iter().map(|(index, _)| *index);
        if self.bans.contains_key(&coordinator) || self.header_jobs.has_conflict(&coordinator) {
            Err(DeclineReason::BannedCoordinator)
        } else if !self.evidence_sync.is_group_synced(&descriptor_hash) {
            Err(DeclineReason::NotReady)
        } else if member_indexes.any(|index| self.exclusions.contains(&(descriptor_hash, index))) {
            Err(DeclineReason::ExcludedMember)
        } else if !self.links[&coordinator]
            .pool
            .contains(round.get_own_commitment())
        {
            Err(DeclineReason::UnknownCommitment)
        } else if !self.is_audit_log_available || is_over_quota {
            Err(DeclineReason::AuditLogUnavailable)
        } else {
            Ok(())
        }
    }

    pub(super) fn start_hook_queries(&mut self) {
        while !self.is_shut_down
            && let Some(hook) = &self.policy.hook
            && let Some(event) = self.hook_queue.poll_event(self.now.monotonic, hook)
        {
            match event {
                HookEvent::Query {
                    query_id,
                    query,
                    preempted_id,
                } => {
                    (self.actions.outputs).push_back(Output::QueryPolicyHook {
                        query_id,
                        query,
                        preempted_id,
                    });
                }
                HookEvent::TimedOut(batch) => {
                    self.decline_batch(&batch, DeclineReason::HookUnavailable)
                }
            }
        }
    }

    fn decline_batch(&mut self, batch: &RoundBatch, reason: DeclineReason) {
        for round in &batch.rounds {
            self.decline_round(batch.owner.coordinator, &round.request, reason);
        }
    }

    fn decline_by_policy(
        &mut self,
        mut batch: RoundBatch,
        reason: PolicyReason,
        hook_duration: Duration,
    ) {
        self.record_statement(&mut batch, Some(reason));
        let decline = self.keyring.sign_object(PolicyDecline {
            descriptor_hash: batch.owner.group,
            statement_hash: batch.statement.statement_hash,
            requester_key: batch.statement.requester_key,
            request_id: batch.rounds[0].request.request_id,
            reason,
        });
        (self.recent_declines).record_decline(self.now.monotonic, &decline.body, hook_duration);
        if hook_duration >= SLOW_HOOK_DURATION {
            self.send_to_leader(SignerToGateway::SlowDenial(decline.body.request_id));
        }
        let peer = batch.owner.coordinator;
        for round in &batch.rounds {
            self.metrics.count_policy_decline(reason);
            self.get_link(&peer).release_request(&round.request);
            self.reply_without_share(
                peer,
                &round.request,
                RoundOutcome::PolicyDecline(Box::new(decline)),
            );
        }
    }

    /// Returns the number of the audit batch that holds the record, which takes the batch's subjects.
    fn record_statement(
        &mut self,
        batch: &mut RoundBatch,
        decline_reason: Option<PolicyReason>,
    ) -> u64 {
        let Subjects { names, digests, .. } = mem::take(&mut batch.statement.subjects);
        let (statement, request) = (&batch.statement, &batch.rounds[0].request);
        let is_sshsig = request.statement.get_format() == Format::Sshsig;
        let summary = StatementSummary {
            group: statement.group.get_id().clone(),
            format: request.statement.get_format(),
            statement_hash: statement.statement_hash,
            name_count: names.len(),
            names: StatementSummary::truncate_list(&names),
            digest: digests.get(0).filter(|_| is_sshsig).map(str::to_owned),
            digest_count: Some(digests.len()),
            digests: StatementSummary::truncate_list(&digests),
            requester: statement.requester.clone(),
            authorization: request.authorization,
            job: statement.job.as_ref().map(|job| job.summary.clone()),
            request_id: request.request_id,
            coordinator: self.keyring.coordinators[&batch.owner.coordinator]
                .name
                .clone(),
            package_hash: batch.rounds[0].header.body.package_hash,
            headers: batch.rounds.iter().map(|round| round.header).collect(),
        };
        let proof_bytes = (statement.job.as_ref()).map_or(0, |job| self.job_tokens.record_use(job));
        let key = (statement.get_key(), decline_reason);
        let status = self.get_replay_status(batch);
        let can_log_repeats = status == ReplayStatus::Unlimited;
        let (batch_number, record_bytes) =
            (self.audit_buffer).record_statement(self.now, key, summary, can_log_repeats);
        self.audit_quota.add_bytes(
            self.now.monotonic,
            batch.owner.coordinator,
            proof_bytes + record_bytes,
            status == ReplayStatus::Replay,
        );
        if self.audit_quota.low_free_bytes.is_some() {
            self.replay_detector
                .add_logged_statement(statement.statement_hash);
        }
        self.schedule_flush();
        batch_number
    }
}
