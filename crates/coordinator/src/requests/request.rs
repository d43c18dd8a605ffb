//! One dispatched request, and what its members have done so far.

use std::{cell::OnceCell, collections::BTreeMap, sync::Arc, time::Duration};

use frostproof_flow::{Cost, SizeClass, compute_cost};
use frostproof_protocol::{
    Canonical, Hash, MemberIndex, MemberMask, PolicyDecline, PublicKey, Signed,
    wire::{
        AttemptSummary, CoordinatorToGateway, Dispatch, MAX_ATTEMPT_SUMMARY_COUNT, TrafficClass,
    },
};

use super::policy_declines::PolicyDeclines;
use crate::{AttemptKind, failure::Failure};

pub struct Request {
    pub dispatch: Arc<Dispatch>,
    pub group_index: usize,
    pub class: TrafficClass,
    /// Probes are not counted.
    pub attempt_count: u32,
    pub summaries: Vec<AttemptSummary>,
    pub policy_declines: PolicyDeclines,
    pub answered_mask: MemberMask,
    pub since_dispatch: SinceDispatch,
    /// Each member's failure count and last failure.
    failures: BTreeMap<MemberIndex, (u16, Failure)>,
    /// The members whose next share would not show that they have recovered.
    distrusted_mask: MemberMask,
    /// Those of them that are more than suspects.
    culprit_mask: MemberMask,
    statement_hash: OnceCell<Hash>,
    received_at: Duration,
    pub(super) is_queued: bool,
    /// From then on, an attempt needs no budget, and may include members that have failed.
    pub(super) backoff_ends_at: Option<Duration>,
    pub(super) backoff: Duration,
}

/// What a repeated dispatch resets, so that all members are asked again.
#[derive(Default)]
pub struct SinceDispatch {
    pub has_started: bool,
    pub has_reported_blocked: bool,
    /// The members that have failed, and have not recovered.
    pub failed_mask: MemberMask,
    /// These are selected only to fill a set that asks other members for their declines.
    pub policy_declined_mask: MemberMask,
    pub permit_state: PermitState,
}

/// What has become of the last request for a permit of the leader (P4).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum PermitState {
    #[default]
    NotRequested,
    Requested,
    Denied,
}

impl Request {
    pub(super) fn new(now: Duration, dispatch: Dispatch, group_index: usize) -> Self {
        Self {
            dispatch: Arc::new(dispatch),
            group_index,
            class: TrafficClass::Single,
            attempt_count: 0,
            summaries: Vec::new(),
            policy_declines: PolicyDeclines::default(),
            answered_mask: MemberMask::EMPTY,
            since_dispatch: SinceDispatch::default(),
            failures: BTreeMap::new(),
            distrusted_mask: MemberMask::EMPTY,
            culprit_mask: MemberMask::EMPTY,
            statement_hash: OnceCell::new(),
            received_at: now,
            is_queued: false,
            backoff_ends_at: None,
            backoff: Duration::ZERO,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.dispatch.statement.get_size_bytes()
    }

    pub fn get_size_class(&self) -> SizeClass {
        SizeClass::from_size_bytes(self.get_size_bytes())
    }

    pub fn get_cost(&self) -> Cost {
        compute_cost(self.get_size_bytes())
    }

    pub fn get_failure_count(&self, member: MemberIndex) -> u16 {
        self.failures.get(&member).map_or(0, |(count, _)| *count)
    }

    /// Returns whether a share of `member` has spoiled an attempt since the last dispatch.
    pub fn is_spoiled_by(&self, member: MemberIndex) -> bool {
        (self.distrusted_mask & self.since_dispatch.failed_mask).contains(member)
    }

    pub fn is_backoff_over(&self, now: Duration) -> bool {
        self.backoff_ends_at.is_some_and(|time| time <= now)
    }

    /// Returns the index of the attempt's summary.
    pub fn record_attempt(
        &mut self,
        now: Duration,
        selected_mask: MemberMask,
        kind: AttemptKind,
    ) -> usize {
        self.since_dispatch.has_started = true;
        self.backoff_ends_at = None;
        self.attempt_count = self
            .attempt_count
            .saturating_add((kind != AttemptKind::Probe).into());
        let summary_index = self.summaries.len();
        if summary_index < MAX_ATTEMPT_SUMMARY_COUNT {
            self.summaries.push(AttemptSummary {
                start_offset_ms: (now - self.received_at)
                    .as_millis()
                    .try_into()
                    .unwrap_or(u32::MAX),
                selected_mask,
                silent_mask: selected_mask,
                declined_mask: MemberMask::EMPTY,
                invalid_mask: MemberMask::EMPTY,
            });
        }
        summary_index
    }

    pub fn record_share(&mut self, summary_index: usize, member: MemberIndex) {
        self.answered_mask.insert(member);
        // Members that are only late thus rank before those that never answer, in the end.
        if let Some((count, _)) = self.failures.get_mut(&member)
            && !self.distrusted_mask.contains(member)
        {
            *count = count.saturating_sub(1);
        }
        self.since_dispatch.failed_mask &= !MemberMask::from_member(member) | self.distrusted_mask;
        self.policy_declines.record_share(member);
        if let Some(summary) = self.summaries.get_mut(summary_index) {
            summary.silent_mask.remove(member);
        }
    }

    pub fn record_failure(&mut self, summary_index: usize, member: MemberIndex, failure: Failure) {
        let count = self.get_failure_count(member).saturating_add(1);
        self.failures.insert(member, (count, failure));
        let to_mask = |holds: bool| MemberMask::from_iter(holds.then_some(member));
        let invalid_mask = to_mask(failure == Failure::InvalidShare);
        let declined_mask = to_mask(is_decline(failure));
        if !matches!(failure, Failure::PolicyDecline | Failure::Timeout) {
            self.policy_declines.end_confirmation(member);
        }
        self.since_dispatch.failed_mask.insert(member);
        self.since_dispatch.policy_declined_mask |= to_mask(failure == Failure::PolicyDecline);
        self.culprit_mask |= invalid_mask | to_mask(failure == Failure::MalformedEnvelope);
        self.distrusted_mask |= self.culprit_mask | to_mask(failure == Failure::SuspectedShare);
        if let Some(summary) = self.summaries.get_mut(summary_index) {
            summary.silent_mask = summary.silent_mask & !declined_mask
                | to_mask(failure == Failure::MalformedEnvelope);
            summary.declined_mask |= declined_mask;
            summary.invalid_mask |= invalid_mask;
        }
    }

    /// The shares of `valid_mask` have proven valid. Withdraws each such member's last failure, if it was a suspicion.
    pub fn clear_suspicions(&mut self, valid_mask: MemberMask) {
        for member in (valid_mask & self.distrusted_mask & !self.culprit_mask).iter() {
            self.distrusted_mask.remove(member);
            if let Some((count, Failure::SuspectedShare)) = self.failures.get_mut(&member) {
                *count = count.saturating_sub(1);
                self.since_dispatch.failed_mask.remove(member);
            }
        }
    }

    /// Keeps `decline` for the gateway, if it verifies.
    pub fn add_policy_decline(
        &mut self,
        now: Duration,
        member: MemberIndex,
        operator_key: &PublicKey,
        decline: Signed<PolicyDecline>,
    ) {
        let (dispatch, body) = (&self.dispatch, &decline.body);
        if body.descriptor_hash == dispatch.descriptor_hash
            && body.requester_key == dispatch.authorization.requester_key
            && body.request_id == dispatch.request_id
            && body.statement_hash
                == *self
                    .statement_hash
                    .get_or_init(|| dispatch.statement.compute_hash())
            && decline.verify(operator_key).is_ok()
        {
            self.policy_declines.add_decline(now, member, decline);
        }
    }

    /// Treats the members whose declines are old as if they had not been asked.
    pub fn remove_old_policy_declines(&mut self, now: Duration) {
        let mask = self.policy_declines.remove_old_declines(now);
        self.answered_mask &= !mask;
        self.since_dispatch.policy_declined_mask &= !mask;
        self.since_dispatch.failed_mask &= !mask | self.distrusted_mask;
    }

    /// `unusable_mask` has the connected members that no attempt could select.
    pub fn build_blocked_message(
        &self,
        offline_mask: MemberMask,
        unusable_mask: MemberMask,
    ) -> CoordinatorToGateway {
        let failed_mask = unusable_mask & self.since_dispatch.failed_mask;
        let declines = (self.failures.iter())
            .map(|(member, (_, failure))| (*member, *failure))
            .filter(|(member, failure)| failed_mask.contains(*member) && is_decline(*failure));
        let declined_mask = MemberMask::from_iter(declines.clone().map(|entry| entry.0));
        CoordinatorToGateway::Blocked {
            request_id: self.dispatch.request_id,
            offline_mask,
            declined_mask,
            silent_mask: unusable_mask & !declined_mask,
            declines: self.policy_declines.list_declines(),
            decline_reasons: declines
                .filter_map(|(member, failure)| match failure {
                    Failure::Decline(reason) => Some((member, reason)),
                    _ => None,
                })
                .collect(),
        }
    }
}

fn is_decline(failure: Failure) -> bool {
    matches!(failure, Failure::Decline(_) | Failure::PolicyDecline)
}
