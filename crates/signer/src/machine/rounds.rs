//! From a queued sign request to its approval or its decline.
//!
//! Verification is pure and may run in parallel. Approval reads and changes the signer's state.

use frostproof_protocol::{
    MAX_MEMBER_COUNT, PolicyDecline, PolicyReason, PublicKey,
    wire::{DeclineReason, RoundOutcome, SignRequest, SignerToCoordinator, WireCommitment},
};
use rayon::prelude::*;

use super::{
    Output, Signer, Time,
    shares::ApprovedRound,
    verification::{VerifiedRound, verify_request},
};
use crate::{PolicyQuery, PolicyVerdict, audit::StatementSummary};

enum Rejection {
    Transient(DeclineReason),
    Policy(PolicyReason),
    NeedsPolicyHook,
}

impl From<DeclineReason> for Rejection {
    fn from(reason: DeclineReason) -> Self {
        Self::Transient(reason)
    }
}

impl Signer {
    /// Continues the round of an [`Output::QueryPolicyHook`], unless its link has ended.
    pub fn handle_policy_verdict(&mut self, now: Time, query_id: u64, verdict: PolicyVerdict) {
        self.advance_time(now);
        let round = (self.links.values_mut()).find_map(|link| link.remove_waiting_round(query_id));
        if let Some(round) = round {
            self.approve_round(round, Some(verdict));
            self.start_audit_sync();
        }
    }

    pub(super) fn process_rounds(&mut self, requests: Vec<(PublicKey, Box<SignRequest>)>) {
        let keyring = &*self.keyring;
        let results = self.map_in_parallel(requests, |(peer, request)| {
            verify_request(keyring, peer, &request).map_err(|reason| (peer, request, reason))
        });
        for result in results {
            match result {
                Ok(round) => {
                    self.record_header(&round.header);
                    self.approve_round(round, None);
                }
                Err((peer, request, reason)) => self.decline_round(peer, &request, reason),
            }
        }
        self.start_audit_sync();
    }

    pub(super) fn decline_round(
        &mut self,
        peer: PublicKey,
        request: &SignRequest,
        reason: DeclineReason,
    ) {
        tracing::debug!(request_id = %request.request_id, ?reason, "declining a round");
        self.metrics.count_decline(reason);
        self.reply_without_share(peer, request, RoundOutcome::Decline(reason));
    }

    /// Records the round and queues it for signing, or else replies or starts the policy hook.
    fn approve_round(&mut self, round: VerifiedRound, hook_verdict: Option<PolicyVerdict>) {
        match self.check_round(&round, hook_verdict) {
            Ok(()) => {
                let batch_number = self.record_statement(&round, None);
                self.approved_round_count += 1;
                if let Some(link) = self.links.get_mut(&round.get_coordinator()) {
                    link.insert_approved_round(ApprovedRound {
                        round,
                        batch_number,
                        sequence_number: self.approved_round_count,
                    });
                }
            }
            Err(Rejection::Transient(reason)) => {
                self.decline_round(round.get_coordinator(), &round.request, reason);
            }
            Err(Rejection::Policy(reason)) => self.decline_by_policy(&round, reason),
            Err(Rejection::NeedsPolicyHook) => self.query_policy_hook(round),
        }
    }

    fn check_round(
        &mut self,
        round: &VerifiedRound,
        hook_verdict: Option<PolicyVerdict>,
    ) -> Result<(), Rejection> {
        let request = &round.request;
        let descriptor_hash = request.descriptor_hash;
        if self.bans.contains_key(&round.get_coordinator()) {
            return Err(DeclineReason::BannedCoordinator.into());
        }
        if !self.evidence_sync.is_group_synced(&descriptor_hash) {
            return Err(DeclineReason::NotReady.into());
        }
        let mut member_indexes = request.commitments.iter().map(|(index, _)| *index);
        if member_indexes.any(|index| self.exclusions.contains(&(descriptor_hash, index))) {
            return Err(DeclineReason::ExcludedMember.into());
        }
        let commitment = &request.commitments[round.commitment_index].1;
        (self.links.get(&round.get_coordinator()))
            .filter(|link| link.pool.contains(commitment))
            .ok_or(DeclineReason::UnknownCommitment)?;
        if !self.is_audit_log_available {
            return Err(DeclineReason::AuditLogUnavailable.into());
        }

        let group_id = self.keyring.memberships[&descriptor_hash].group.get_id();
        let format = request.statement.get_format();
        (self.policy)
            .check_rules(group_id, &round.requester, format, &round.names)
            .map_err(Rejection::Policy)?;
        let is_approved = self.approvals.get(&round.authorization_hash).is_some();
        match hook_verdict {
            None if self.policy.hook.is_some() && !is_approved => {
                return Err(Rejection::NeedsPolicyHook);
            }
            None | Some(PolicyVerdict::Allow) => {}
            Some(PolicyVerdict::Deny) => return Err(Rejection::Policy(PolicyReason::DeniedByHook)),
            Some(PolicyVerdict::Unavailable) => return Err(DeclineReason::HookUnavailable.into()),
        }
        if let Some(bucket) = &mut self.statement_bucket
            && !is_approved
            && !bucket.try_take(self.now.monotonic, 1.0)
        {
            return Err(DeclineReason::RateLimited.into());
        }
        if self.policy.hook.is_some() || self.statement_bucket.is_some() {
            self.approvals.insert(round.authorization_hash, ());
        }
        Ok(())
    }

    fn query_policy_hook(&mut self, round: VerifiedRound) {
        let request = &round.request;
        let group = &self.keyring.memberships[&request.descriptor_hash].group;
        let query = Box::new(PolicyQuery {
            version: 1,
            group: group.get_id().clone(),
            requester: round.requester.clone(),
            requester_key: request.authorization.requester_key,
            request_id: request.request_id,
            statement_hash: round.statement_hash,
            names: round.names.clone(),
            statement: request.statement.clone(),
        });
        let query_id = self.next_query_id;
        self.next_query_id += 1;
        if let Some(link) = self.links.get_mut(&round.get_coordinator()) {
            link.insert_waiting_round(query_id, round);
            (self.actions.outputs).push_back(Output::QueryPolicyHook { query_id, query });
        }
    }

    fn decline_by_policy(&mut self, round: &VerifiedRound, reason: PolicyReason) {
        self.metrics.count_policy_decline(reason);
        self.record_statement(round, Some(reason));
        let decline = PolicyDecline {
            descriptor_hash: round.request.descriptor_hash,
            statement_hash: round.statement_hash,
            requester_key: round.request.authorization.requester_key,
            request_id: round.request.request_id,
            reason,
        };
        let outcome = RoundOutcome::PolicyDecline(Box::new(self.keyring.sign_object(decline)));
        self.reply_without_share(round.get_coordinator(), &round.request, outcome);
    }

    /// N2: burns the request's nonce. It is searched among all entries, because the signer's own
    /// entry is unknown in a malformed request or an unknown group.
    fn reply_without_share(
        &mut self,
        peer: PublicKey,
        request: &SignRequest,
        outcome: RoundOutcome,
    ) {
        let mut entries = request.commitments.iter().take(MAX_MEMBER_COUNT);
        let has_burned_nonce = self.links.get_mut(&peer).is_some_and(|link| {
            entries.any(|(_, commitment)| link.pool.take_nonce(commitment).is_some())
        });
        let reply = SignerToCoordinator::Reply {
            round_counter: request.round_id.counter,
            outcome,
            replacement: (has_burned_nonce.then(|| self.create_replacement(peer))).flatten(),
        };
        self.send_to_coordinator(peer, reply);
    }

    pub(super) fn create_replacement(&mut self, peer: PublicKey) -> Option<WireCommitment> {
        let pool = &mut self.links.get_mut(&peer)?.pool;
        pool.create_replacement(self.now.monotonic, &mut self.nonce_source)
    }

    /// Returns the number of the audit batch that holds the record.
    fn record_statement(
        &mut self,
        round: &VerifiedRound,
        decline_reason: Option<PolicyReason>,
    ) -> u64 {
        let request = &round.request;
        let keyring = &self.keyring;
        let summary = StatementSummary {
            group: (keyring.memberships[&request.descriptor_hash].group.get_id()).clone(),
            format: request.statement.get_format(),
            statement_hash: round.statement_hash,
            names: StatementSummary::truncate_names(&round.names),
            name_count: round.names.len(),
            requester: round.requester.clone(),
            authorization: request.authorization,
            request_id: request.request_id,
            coordinator: keyring.coordinators[&round.get_coordinator()].name.clone(),
            package_hash: round.header.body.package_hash,
        };
        let batch_number = self.audit_buffer.record_statement(
            self.now,
            round.authorization_hash,
            summary,
            decline_reason,
        );
        self.schedule_flush();
        batch_number
    }

    /// Keeps the order of `items`. A single item is not worth waking another thread.
    pub(super) fn map_in_parallel<T: Send, U: Send>(
        &self,
        items: Vec<T>,
        map: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        match &self.thread_pool {
            Some(pool) if items.len() > 1 => {
                pool.install(|| items.into_par_iter().map(map).collect())
            }
            _ => items.into_iter().map(map).collect(),
        }
    }
}
