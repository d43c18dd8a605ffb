//! Collects the members' answers to each open case, and commits the exclusion (P3, P4).

use std::{sync::Arc, time::Duration};

use frostproof_evidence::{ProvenInvalid, Verdict, judge_share, verify_accusation};
use frostproof_protocol::{
    Accusation, ExclusionBundle, Group, Hash, PublicKey, Signed,
    wire::{CaseAnswer, GatewayToCoordinator, GatewayToSigner},
};
use frostproof_store::{CaseKey, CaseRecord, Command};

use super::Blame;
use crate::context::Context;

/// After f + 1 accusations, the time that the other members have to show equivocation (P6).
const OBJECTION_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct CaseState {
    pub(super) record: Arc<CaseRecord>,
    pub(super) is_committed: bool,
    /// An exclusion or a dismissal has been proposed.
    pub(super) is_decided: bool,
    /// `None` until this leader has judged a case that it inherited.
    conviction: Option<ProvenInvalid>,
    accusations: Vec<Signed<Accusation>>,
    /// These two masks include the accused, whose answer is never awaited.
    accuser_mask: u64,
    answered_mask: u64,
    resend_interval: Duration,
}

impl CaseState {
    pub(super) fn new(record: Arc<CaseRecord>, conviction: Option<ProvenInvalid>) -> Self {
        let accused_mask = 1 << record.key.accused.member;
        Self {
            record,
            is_committed: false,
            is_decided: false,
            conviction,
            accusations: Vec::new(),
            accuser_mask: accused_mask,
            answered_mask: accused_mask,
            resend_interval: MIN_RESEND_INTERVAL,
        }
    }

    pub(super) fn create_announcement(&self) -> GatewayToCoordinator {
        GatewayToCoordinator::CaseOpened {
            case_id: self.record.case_id,
            descriptor_hash: self.record.key.accused.descriptor_hash,
            accused: self.record.key.accused.member,
            request_id: self.record.case.proof.package.request_id,
        }
    }

    fn create_message(&self) -> GatewayToSigner {
        GatewayToSigner::Case(Box::new(self.record.case.clone()))
    }

    fn is_collecting(&self) -> bool {
        self.is_committed && !self.is_decided && self.conviction.is_some()
    }
}

impl Blame {
    /// Sends the case to the members that have not accused. The accused gets it once.
    pub(super) fn send_case(&mut self, context: &mut Context, key: CaseKey) {
        let Some(case) = self.cases.get_mut(&key).filter(|case| !case.is_decided) else {
            return;
        };
        let is_first_send = case.resend_interval == MIN_RESEND_INTERVAL;
        self.send_timers
            .set(key, context.now.monotonic + case.resend_interval);
        case.resend_interval = (case.resend_interval * 2).min(MAX_RESEND_INTERVAL);
        let Some(group) = find_group(context, &key) else {
            return;
        };
        self.verification_budget
            .add_tokens(context.now.monotonic, -1.0);
        if case.conviction.is_none() {
            context.metrics.share_verifications.inc();
            let Verdict::Invalid(conviction) = judge_share(&group, &case.record.case.proof) else {
                return tracing::error!(case = %case.record.case_id, "a stored case does not satisfy B1");
            };
            case.conviction = Some(conviction);
        }
        let skipped_mask = if is_first_send { 0 } else { case.accuser_mask };
        context.send_to_signers(
            context.list_connected_members(&group, skipped_mask),
            case.create_message(),
        );
    }

    pub(crate) fn send_cases_to_signer(&self, context: &mut Context, signer: PublicKey) {
        for (key, case) in self.cases.iter().filter(|(_, case)| case.is_collecting()) {
            let member = find_group(context, key)
                .and_then(|group| Some(group.descriptor.find_operator(&signer)?.0));
            if member.is_some_and(|member| case.accuser_mask >> member & 1 == 0) {
                context.send_to_signers(vec![signer], case.create_message());
            }
        }
    }

    pub(crate) fn handle_answer(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        case_id: Hash,
        answer: CaseAnswer,
    ) {
        let accusation = match answer {
            // The case may be closed by now, and the proof still bans the coordinator (B5).
            CaseAnswer::Equivocation(proof) => {
                self.submit_equivocation(context, sender, proof);
                None
            }
            CaseAnswer::Accuse(accusation) => Some(*accusation),
            CaseAnswer::Abstain => None,
        };
        let Some(&key) = self.case_keys_by_id.get(&case_id) else {
            return;
        };
        let (Some(case), Some(group)) = (
            self.cases.get_mut(&key).filter(|case| case.is_collecting()),
            find_group(context, &key),
        ) else {
            return;
        };
        let Some((member, _)) = group.descriptor.find_operator(&sender) else {
            return;
        };
        case.answered_mask |= 1 << member;
        if let Some(accusation) = accusation
            && let Some(conviction) = &case.conviction
            && case.accuser_mask >> member & 1 == 0
            && !self.budgets.is_exhausted(context, &sender)
        {
            if verify_accusation(&group, conviction, &accusation)
                .is_ok_and(|accuser| accuser == member)
            {
                case.accuser_mask |= 1 << member;
                case.accusations.push(accusation);
            } else {
                self.budgets.charge(context, sender);
            }
        }

        if case.accusations.len() < group.descriptor.get_required_accuser_count() {
            return;
        }
        if context
            .list_connected_members(&group, case.answered_mask)
            .is_empty()
        {
            self.exclude_accused(context, key);
        } else if !self.decision_timers.contains(&key) {
            self.decision_timers
                .set(key, context.now.monotonic + OBJECTION_TIMEOUT);
        }
    }

    pub(super) fn exclude_accused(&mut self, context: &mut Context, key: CaseKey) {
        let (Some(case), Some(group)) = (
            self.cases.get_mut(&key).filter(|case| case.is_collecting()),
            find_group(context, &key),
        ) else {
            return;
        };
        case.is_decided = true;
        let mut accusations =
            case.accusations[..group.descriptor.get_required_accuser_count()].to_vec();
        accusations.sort_by_key(|accusation| accusation.body.accuser.get_sort_key());
        context.propose(Command::Exclude {
            key,
            group: group.get_id().clone(),
            member: group.member_names[usize::from(key.accused.member)].clone(),
            bundle: Box::new(ExclusionBundle {
                proof: case.record.case.proof.clone(),
                accusations,
            }),
            unix_ms: context.now.unix_ms,
        });
    }
}

fn find_group(context: &Context, key: &CaseKey) -> Option<Arc<Group>> {
    context
        .manifest
        .get_group_by_hash(&key.accused.descriptor_hash)
        .cloned()
}
