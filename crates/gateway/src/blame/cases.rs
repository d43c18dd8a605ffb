//! Collects the members' answers to each open case, and commits the exclusion (P3, P4).

use std::{sync::Arc, time::Duration};

use frostproof_evidence::{ProvenInvalid, verify_accusation};
use frostproof_flow::{Cost, compute_cost};
use frostproof_protocol::{
    Accusation, ExclusionBundle, Group, Hash, Manifest, MemberMask, PublicKey, Signed, Transcript,
    wire::{CaseAnswer, GatewayToCoordinator, OBJECTION_TIMEOUT},
};
use frostproof_store::{CaseAnswers, CaseKey, CaseRecord, Command, MemberKey};

use super::{Blame, Bystanders, Judgement, Source, proposals::ProposalKind};
use crate::{Document, context::Context};

/// `OBJECTION_TIMEOUT` is timed in this many parts, so that a pause of the leader uses up only one.
const OBJECTION_INTERVAL_COUNT: u32 = 8;
/// On stored accusations, `OBJECTION_TIMEOUT` starts once f + 1 members have answered this leader, or
/// this many such parts after the first has: a member takes up to 17 s to reconnect.
const RECONNECT_INTERVAL_COUNT: u32 = 40;
/// Most cases are decided sooner, and store no answers.
const SAVE_DELAY: Duration = Duration::from_millis(100);
const MIN_RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct CaseState {
    pub(super) record: Arc<CaseRecord>,
    pub(super) is_proposed: bool,
    pub(super) is_committed: bool,
    /// An exclusion or a dismissal has been proposed.
    pub(super) is_decided: bool,
    /// The ban for its round, if that was proposed before the case was committed.
    pub(super) early_dismissal: Option<Box<Command>>,
    /// Until its exclusion is proposed, an equivocation still dismisses the case (P6).
    is_exclusion_submitted: bool,
    /// `None` until this leader has judged a case that it inherited.
    conviction: Option<ProvenInvalid>,
    accusations: Vec<Signed<Accusation>>,
    /// These three masks include the accused, whose answer is never awaited.
    accuser_mask: MemberMask,
    /// In any term.
    answered_mask: MemberMask,
    /// The members that have answered this leader.
    heard_mask: MemberMask,
    is_awaiting_objections: bool,
    is_objection_timeout_expired: bool,
    reconnect_interval_count: u32,
    objection_interval_count: u32,
    send_count: u32,
    /// Whether it has waited once for another case of the same member.
    was_deferred: bool,
}

impl CaseState {
    pub(super) fn new(record: Arc<CaseRecord>, conviction: Option<ProvenInvalid>) -> Self {
        let accused_mask = MemberMask::from_member(record.key.accused.member);
        Self {
            record,
            is_proposed: false,
            is_committed: false,
            is_decided: false,
            early_dismissal: None,
            is_exclusion_submitted: false,
            conviction,
            accusations: Vec::new(),
            accuser_mask: accused_mask,
            answered_mask: accused_mask,
            heard_mask: accused_mask,
            is_awaiting_objections: false,
            is_objection_timeout_expired: false,
            reconnect_interval_count: 0,
            objection_interval_count: 0,
            send_count: 0,
            was_deferred: false,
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

    pub(super) fn get_coordinator_key(&self) -> PublicKey {
        self.record.case.header.body.round_id.coordinator_key
    }

    fn get_cost(&self) -> Cost {
        compute_cost(self.record.case.proof.package.message.len())
    }

    fn has_accusations(&self, group: &Group) -> bool {
        self.accusations.len() >= group.descriptor.get_required_accuser_count()
    }

    fn has_heard_members(&self, group: &Group) -> bool {
        self.heard_mask.len() > group.descriptor.get_required_accuser_count()
    }

    /// A leader that hears nobody may be cut off, so it cannot call any member silent.
    fn has_heard_any_member(&self) -> bool {
        self.heard_mask.len() > 1
    }

    /// Returns the members for which the case causes no ping and no handover.
    fn get_unneeded_mask(&self) -> MemberMask {
        match self.has_heard_any_member() {
            true => self.answered_mask,
            false => self.heard_mask,
        }
    }

    /// Returns false unless `accusation` verifies, and its accuser is in `accuser_mask`.
    fn try_add_accusation(
        &mut self,
        group: &Group,
        accusation: Signed<Accusation>,
        accuser_mask: MemberMask,
    ) -> bool {
        let accuser = (self.conviction.as_ref())
            .and_then(|conviction| verify_accusation(group, conviction, &accusation).ok())
            .filter(|accuser| (accuser_mask & !self.accuser_mask).contains(*accuser));
        if let Some(accuser) = accuser {
            self.accuser_mask.insert(accuser);
            self.accusations.push(accusation);
        }
        accuser.is_some()
    }

    /// Returns the members from which the case needs nothing more.
    fn get_settled_mask(&self, group: &Group) -> MemberMask {
        match self.has_accusations(group) {
            true => self.heard_mask,
            false => self.heard_mask & self.accuser_mask,
        }
    }

    /// Any member that can sign in the round may hold another header of it, also one that is offline.
    /// One that has answered an earlier leader may have received it since, so it gets the timeout too.
    fn has_all_answers(&self, context: &Context, group: &Group, bystanders: &Bystanders) -> bool {
        let answered_mask = match self.is_objection_timeout_expired {
            true => self.answered_mask,
            false => self.heard_mask,
        };
        let missing_mask = group.descriptor.get_member_mask()
            & !(answered_mask
                | context.get_excluded_mask(&group.descriptor_hash)
                | group.retired_member_mask);
        let package = &self.record.case.proof.package;
        missing_mask.is_empty()
            || bystanders.contains_members(context, group, package, missing_mask)
    }

    fn is_overdue(&self, group: &Group) -> bool {
        self.send_count > 1
            && self.is_collecting()
            && !(self.is_awaiting_objections && self.has_heard_members(group))
    }

    fn is_collecting(&self) -> bool {
        self.send_count > 0
            && !self.is_decided
            && !self.is_exclusion_submitted
            && self.conviction.is_some()
    }
}

impl Blame {
    /// One exclusion closes all cases of the member, so a further case first waits for that outcome.
    pub(super) fn queue_case(&mut self, now: Duration, key: CaseKey) {
        let has_sent_case = self
            .iter_member_cases(key.accused)
            .any(|(_, case)| case.send_count > 0);
        let case = self.cases.get_mut(&key).expect("a timer belongs to a case");
        if case.send_count == 0 && has_sent_case && !std::mem::replace(&mut case.was_deferred, true)
        {
            let is_delayed =
                (self.iter_member_cases(key.accused)).any(|(_, case)| case.is_awaiting_objections);
            let delay = if is_delayed {
                SAVE_DELAY
            } else {
                MIN_RESEND_INTERVAL
            };
            return self.send_timers.set(key, now + delay);
        }
        case.send_count = case.send_count.saturating_add(1);
        self.due_cases
            .push_back(key.accused.descriptor_hash, key, case.get_cost());
    }

    pub(super) fn release_deferred_cases(&mut self, deadline: Duration, accused: MemberKey) {
        let deferred = self
            .iter_member_cases(accused)
            .filter(|(_, case)| case.was_deferred && case.send_count == 0);
        for key in Vec::from_iter(deferred.map(|(key, _)| *key)) {
            self.send_timers.advance(key, deadline);
        }
    }

    pub(super) fn iter_member_cases(
        &self,
        accused: MemberKey,
    ) -> impl Iterator<Item = (&CaseKey, &CaseState)> {
        let [first, last] = [0, u8::MAX].map(|byte| CaseKey {
            accused,
            coordinator_key: PublicKey([byte; 32]),
        });
        self.cases.range(first..=last)
    }

    pub(super) fn send_due_case(&mut self, context: &mut Context, key: CaseKey) {
        let Some(case) = self
            .cases
            .get(&key)
            .filter(|case| case.send_count > 0 && !case.is_decided)
        else {
            return;
        };
        if case.send_count == 1 {
            (context.suspects).record_case(context.now.monotonic, &context.manifest, key.accused);
        }
        let interval =
            MIN_RESEND_INTERVAL.saturating_mul(2_u32.saturating_pow(case.send_count - 1));
        self.send_timers.set(
            key,
            context.now.monotonic + interval.min(MAX_RESEND_INTERVAL),
        );
        let member_count = find_group(context, &key).map_or(1, |group| group.member_names.len());
        self.last_case_cost = member_count as f64;
        (self.case_budget).add_tokens(context.now.monotonic, -self.last_case_cost);
        if case.conviction.is_some() {
            self.send_case(context, key);
        } else if let Some(group) = find_group(context, &key)
            && !context
                .get_unenrolled_mask(&group)
                .contains(key.accused.member)
        {
            let content = &case.record.case;
            let judgement = Judgement {
                manifest: context.manifest.clone(),
                reader: context.reader.clone(),
                group,
                transcript: Transcript {
                    header: content.header,
                    package: content.proof.package.clone(),
                    envelopes: vec![content.proof.envelope],
                },
                source: Source::StoredCase(key),
            };
            self.start_judgement(context, judgement);
        }
    }

    pub(super) fn convict_stored_case(
        &mut self,
        context: &mut Context,
        key: CaseKey,
        conviction: Option<ProvenInvalid>,
    ) {
        let Some(case) = self
            .cases
            .get_mut(&key)
            .filter(|case| case.conviction.is_none())
        else {
            return;
        };
        case.conviction =
            conviction.filter(|proven| proven.get_proof_hash() == case.record.case_id);
        if case.conviction.is_none() {
            tracing::error!(case = %case.record.case_id, "a stored case does not satisfy B1");
        }
        self.load_answers(context, key);
        self.send_case(context, key);
    }

    /// An earlier leader's answers may commit at any time in this term.
    pub(crate) fn load_answers(&mut self, context: &mut Context, key: CaseKey) {
        let (Some(case), Some(group)) = (
            (self.cases.get_mut(&key))
                .filter(|case| case.is_committed && case.conviction.is_some()),
            find_group(context, &key),
        ) else {
            return;
        };
        let answers = context.reader.get_case_answers(&key);
        case.answered_mask |= answers.answered_mask;
        for accusation in &answers.accusations {
            if !case.has_accusations(&group) && !case.accusations.contains(accusation) {
                case.try_add_accusation(&group, *accusation, !context.get_unenrolled_mask(&group));
            }
        }
        self.advance_case(context, key);
    }

    /// Sends the case to the members whose answer it lacks. The accused gets it only at first.
    fn send_case(&mut self, context: &mut Context, key: CaseKey) {
        // A member that it waits for may have been excluded or retired meanwhile.
        self.advance_case(context, key);
        let case = &self.cases[&key];
        if let Some(group) = find_group(context, &key).filter(|_| case.is_collecting()) {
            let accused_mask =
                MemberMask::from_iter((case.send_count == 1).then_some(key.accused.member));
            let skipped_mask = case.get_settled_mask(&group) & !accused_mask;
            if case.is_overdue(&group) {
                // A follower may reach those that stay silent.
                for member_key in context.list_connected_members(&group, case.get_unneeded_mask()) {
                    context.ping_signer(member_key);
                }
            }
            context.send_document(
                context.list_connected_members(&group, skipped_mask),
                Document::Case(key),
            );
        }
    }

    /// Returns whether a case had to be sent again, and lacks accusations or this leader's f + 1 answers.
    pub(crate) fn has_overdue_case(&self, manifest: &Manifest) -> bool {
        self.cases.iter().any(|(key, case)| {
            (manifest.get_group_by_hash(&key.accused.descriptor_hash))
                .is_some_and(|group| case.is_overdue(group))
        })
    }

    /// Makes the cases due that lack this signer's answer. A case without a send timer is due already.
    pub(crate) fn send_cases_to_signer(&mut self, context: &Context, signer: PublicKey) {
        for (&key, case) in self.cases.iter().filter(|(_, case)| case.is_collecting()) {
            if let Some(group) = find_group(context, &key)
                && let Some((member, _)) = group.descriptor.find_operator(&signer)
                && !case.get_settled_mask(&group).contains(member)
                && self.send_timers.contains(&key)
            {
                self.send_timers.cancel(key);
                (self.due_cases).push_back(key.accused.descriptor_hash, key, case.get_cost());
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
                return self.submit_equivocation(context, sender, proof);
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
        let previous_masks = (case.answered_mask, case.accuser_mask);
        case.answered_mask.insert(member);
        case.heard_mask.insert(member);
        if let Some(accusation) = accusation
            // P3: no checker proves a bundle without the enrollments of its accusers.
            && !(case.accuser_mask | context.get_unenrolled_mask(&group)).contains(member)
            && !case.has_accusations(&group)
            && !self.budgets.is_exhausted(context, &sender)
            && !case.try_add_accusation(&group, accusation, MemberMask::from_member(member))
        {
            self.budgets.charge(context, sender);
        }
        if (case.answered_mask, case.accuser_mask) != previous_masks {
            (self.save_timers).advance(key, context.now.monotonic + SAVE_DELAY);
        }
        self.advance_case(context, key);
    }

    /// Lets the next leader add to these answers, whose senders it may never reach (P4).
    pub(super) fn save_answers(&self, context: &mut Context, key: CaseKey) {
        let case = &self.cases[&key];
        if !case.is_decided {
            context.propose(Command::SaveAnswers {
                key,
                case_id: case.record.case_id,
                answers: CaseAnswers {
                    accusations: case.accusations.clone(),
                    answered_mask: case.answered_mask,
                },
            });
        }
    }

    fn advance_case(&mut self, context: &mut Context, key: CaseKey) {
        let case = self.cases.get_mut(&key).expect("the case is open");
        let Some(group) = find_group(context, &key)
            .filter(|group| case.is_collecting() && case.has_accusations(group))
        else {
            return;
        };
        if case.has_all_answers(context, &group, &self.bystanders) {
            self.exclude_accused(context, key);
        } else if case.has_heard_any_member()
            && !std::mem::replace(&mut case.is_awaiting_objections, true)
        {
            // P4: coordinators omit the accused for as long, however late the case was sent.
            context.send_to_all_coordinators(&case.create_announcement());
            // The round of another case may have no silent member.
            self.release_deferred_cases(context.now.monotonic + SAVE_DELAY, key.accused);
            self.await_objections(context, key);
        }
    }

    /// Starts the next part of `OBJECTION_TIMEOUT`, or excludes the accused after the last.
    pub(super) fn await_objections(&mut self, context: &mut Context, key: CaseKey) {
        let case = self.cases.get_mut(&key).expect("a timer belongs to a case");
        if case.objection_interval_count == OBJECTION_INTERVAL_COUNT {
            case.is_objection_timeout_expired = true;
            return self.exclude_accused(context, key);
        }
        if case.reconnect_interval_count == RECONNECT_INTERVAL_COUNT
            || find_group(context, &key).is_some_and(|group| case.has_heard_members(&group))
        {
            case.objection_interval_count += 1;
        } else {
            case.reconnect_interval_count += 1;
        }
        let interval = OBJECTION_TIMEOUT / OBJECTION_INTERVAL_COUNT;
        self.decision_timers
            .set(key, context.now.monotonic + interval);
    }

    fn exclude_accused(&mut self, context: &mut Context, key: CaseKey) {
        if let Some(case) = self.cases.get_mut(&key).filter(|case| case.is_collecting()) {
            case.is_exclusion_submitted = true;
            self.submit_proposal(context, key, ProposalKind::Exclusion);
        }
    }

    /// Returns the exclusion, unless a dismissal has been proposed or a ban requires more answers.
    pub(super) fn decide_case(&mut self, context: &Context, key: CaseKey) -> Option<Command> {
        let case = self.cases.get_mut(&key).filter(|case| !case.is_decided)?;
        let group = find_group(context, &key)?;
        // P6: a proven equivocator may have given any silent member another header of this round.
        if context
            .banned_coordinators
            .contains(&case.get_coordinator_key())
            && !case.has_all_answers(context, &group, &self.bystanders)
        {
            case.is_exclusion_submitted = false;
            return None;
        }
        case.is_decided = true;
        let mut accusations = case.accusations.clone();
        accusations.sort_by_key(|accusation| accusation.body.accuser.get_sort_key());
        Some(Command::Exclude {
            key,
            group: group.get_id().clone(),
            member: group.member_names[usize::from(key.accused.member)].clone(),
            bundle: Box::new(ExclusionBundle {
                proof: case.record.case.proof.clone(),
                accusations,
            }),
            unix_ms: context.now.unix_ms,
        })
    }
}

fn find_group(context: &Context, key: &CaseKey) -> Option<Arc<Group>> {
    context
        .manifest
        .get_group_by_hash(&key.accused.descriptor_hash)
        .cloned()
}
