//! The gateway side: observer duty, and exclusions and bans.
//!
//! The gateway is trusted for none of these. Each is verified against the signer's own manifest.

use frostproof_evidence::{
    ExclusionError, ProvenExclusion, ProvenInvalid, create_accusation, encode_bundle_json,
    verify_equivocation,
};
use frostproof_protocol::{
    Accusation, Case, EquivocationProof, Evidence, ExclusionBundle, Group, Hash, MAX_MEMBER_COUNT,
    PublicKey, Signed,
    wire::{CaseAnswer, GatewayToSigner, LeaderPart, MAX_LEADER_ID_COUNT, SignerToGateway},
};

use super::{
    Ban, FLUSH_DELAY, Output, Signer,
    equivocation::Conflict,
    evidence_sync::PartialListing,
    proof_checks::{BundleCheck, CaseCheck, Proof},
};
use crate::{Cause, Outgoing, audit::Event};

impl Signer {
    pub(super) fn handle_gateway_message(&mut self, peer: PublicKey, message: GatewayToSigner) {
        match message {
            GatewayToSigner::Leader { term, evidence_ids } => {
                self.handle_announcement(peer, term, evidence_ids)
            }
            GatewayToSigner::LeaderPart(part) => self.handle_announcement_part(peer, part),
            GatewayToSigner::Evidence(evidence) => {
                let listing_number = (self.get_leader() == Some(peer))
                    .then(|| self.stored_bundles.get_listing_number());
                self.handle_proof(Proof::Bundle(evidence, listing_number))
            }
            GatewayToSigner::Ping => {
                self.send_message(peer, Outgoing::Gateway(SignerToGateway::Pong), None)
            }
            GatewayToSigner::QueryDecline { query, sent_at_us } => {
                let decline = self.find_current_decline(&query);
                let message = SignerToGateway::DeclineStatus {
                    query,
                    sent_at_us,
                    decline,
                };
                self.send_message(peer, Outgoing::Gateway(message), None)
            }
            GatewayToSigner::JobToken(token) => {
                self.check_job_token(peer, token, self.now.monotonic)
            }
            GatewayToSigner::Case(case) => self.handle_proof(Proof::Case(case)),
        }
    }

    fn handle_announcement(&mut self, peer: PublicKey, term: u64, evidence_ids: Vec<Hash>) {
        self.partial_listings.remove(&peer);
        self.gateway_terms.retain(|(key, _)| *key != peer);
        self.gateway_terms.push((peer, term));
        self.deferred_listings.insert(peer, evidence_ids);
        self.apply_leader_listing();
    }

    fn handle_announcement_part(&mut self, peer: PublicKey, part: LeaderPart) {
        // The first term allows for bans, and for groups that only a later manifest lists.
        let max_count =
            MAX_LEADER_ID_COUNT + MAX_MEMBER_COUNT * self.keyring.manifest.get_groups().len();
        let LeaderPart {
            term,
            start_index,
            total_count,
            ..
        } = part;
        let previous = self.partial_listings.remove(&peer);
        let listing =
            PartialListing::join_part(previous, part).filter(|_| total_count <= max_count as u64);
        match listing.map(PartialListing::try_into_ids) {
            Some(Ok(evidence_ids)) => self.handle_announcement(peer, term, evidence_ids),
            Some(Err(listing)) => drop(self.partial_listings.insert(peer, listing)),
            None => tracing::warn!(
                %peer, start_index, total_count, max_count,
                "ignoring a part of a list of exclusions that is out of order, or whose total_count exceeds max_count"
            ),
        }
    }

    /// A restore lowers the term, so a gateway whose announcement was outranked may be the leader.
    pub(super) fn remove_gateway(&mut self, peer: &PublicKey) {
        self.gateway_terms.retain(|(key, _)| key != peer);
        self.deferred_listings.remove(peer);
        self.partial_listings.remove(peer);
        self.apply_leader_listing();
    }

    fn apply_leader_listing(&mut self) {
        if let Some(leader) = self.get_leader()
            && let Some(evidence_ids) = self.deferred_listings.remove(&leader)
        {
            let operator_key = self.get_operator_key();
            (self.stored_bundles).set_listing(&evidence_ids, &operator_key);
            self.evidence_sync.set_listing(evidence_ids);
            self.resend_to_leader();
        }
    }

    pub(super) fn handle_case(&mut self, case: &Case, check: CaseCheck) {
        let (case_id, answer) = (check.case_id, self.answer_case(case, check));
        if let Some((answer, leader)) = answer.zip(self.get_leader()) {
            let message = Outgoing::Gateway(SignerToGateway::CaseAnswer { case_id, answer });
            self.send_message(leader, message, Some(Cause::Case(case)));
        }
    }

    pub(super) fn fetch_evidence(&mut self) {
        while self.get_leader().is_some()
            && let Some(evidence_ids) = self.evidence_sync.take_next_request(self.now.monotonic)
        {
            self.send_to_leader(SignerToGateway::FetchEvidence { evidence_ids });
        }
    }

    fn resend_to_leader(&mut self) {
        let proofs: Vec<_> = (self.bans.values())
            .filter(|ban| !ban.is_committed)
            .map(|ban| Box::new(ban.proof.clone()))
            .collect();
        for proof in proofs {
            self.send_to_leader(SignerToGateway::Equivocation(proof));
        }
        if !self.headers.is_empty() {
            self.headers.start_resend();
            // All signers learn of a leader at the same moment.
            let delay = FLUSH_DELAY.mul_f64(self.nonce_source.draw_fraction());
            self.flush_deadline
                .get_or_insert(self.now.monotonic + delay);
        }
        self.fetch_evidence();
    }

    /// Returns `None` until a conflicting header or the stored bundles have been read. The leader resends
    /// the case.
    fn answer_case(&mut self, case: &Case, check: CaseCheck) -> Option<CaseAnswer> {
        if !check.is_header_valid {
            return Some(CaseAnswer::Abstain);
        }
        let case_id = check.case_id;
        self.convictions.insert(case_id, check.conviction.clone());
        // P6: a conflict in this round blames the coordinator and no member.
        match self.find_conflict(&case.header) {
            Some(Conflict::Proven(proof)) => return Some(CaseAnswer::Equivocation(proof)),
            Some(Conflict::AwaitingRead) => return None,
            None => {}
        }
        if self.is_returning_exclusion(&case.proof)? {
            return Some(CaseAnswer::Abstain);
        }
        if self.case_verdicts.get(&case_id).is_none()
            && let Some(conviction) = check.conviction
        {
            let accusation = self.accuse_member(case, conviction);
            self.case_verdicts.insert(case_id, accusation);
        }
        let accusation = self.case_verdicts.get(&case_id).cloned().flatten();
        Some(accusation.map_or(CaseAnswer::Abstain, CaseAnswer::Accuse))
    }

    fn accuse_member(
        &mut self,
        case: &Case,
        conviction: ProvenInvalid,
    ) -> Option<Box<Signed<Accusation>>> {
        let keyring = self.keyring.clone();
        let membership = (keyring.memberships).get(&case.proof.package.descriptor_hash)?;
        if conviction.get_accused() == membership.identifier {
            self.record_own_case(&membership.group, &conviction, case);
            return None;
        }
        let group = &membership.group;
        let member = group.member_names[usize::from(conviction.get_accused_index())].clone();
        let (group, case_id) = (group.get_id().clone(), conviction.get_proof_hash());
        tracing::info!(%group, %member, %case_id, "accusing a member of an invalid share");
        self.metrics.accusations.inc();
        self.record_event(Event::AccusedMember {
            group,
            member,
            case_id,
        });
        let accusation =
            create_accusation(&conviction, membership.identifier, &keyring.operator_key);
        Some(Box::new(accusation))
    }

    /// Keeps the first proof of each group, as a bundle that has no accusations yet.
    fn record_own_case(&mut self, group: &Group, conviction: &ProvenInvalid, case: &Case) {
        if !self.accused_groups.insert(group.descriptor_hash) {
            return;
        }
        let (group, case_id) = (group.get_id().clone(), conviction.get_proof_hash());
        tracing::error!(%group, %case_id, "this signer is accused: its operator key signed an invalid share");
        self.metrics.accused_groups.inc();
        let bundle = ExclusionBundle {
            proof: case.proof.clone(),
            accusations: Vec::new(),
        };
        self.actions.outputs.push_back(Output::SaveEvidence {
            file_name: format!("case-{case_id}.json"),
            json: encode_bundle_json(&Evidence::Exclusion(Box::new(bundle))),
        });
        self.record_event(Event::Accused { group, case_id });
    }

    pub(super) fn handle_evidence(&mut self, evidence: &Evidence, check: BundleCheck) {
        let evidence_id = check.evidence_id;
        let is_listed = (self.stored_bundles).is_listed(&evidence_id, check.listing_number);
        if is_listed {
            self.stored_bundles.mark_listed(&evidence_id);
        }
        if self.evidence_sync.is_applied(&evidence_id) {
            return;
        }
        let is_applied = match evidence {
            Evidence::Exclusion(bundle) => check
                .exclusion
                .is_some_and(|result| self.apply_exclusion(evidence_id, evidence, bundle, result)),
            Evidence::Equivocation(proof) => self.apply_ban(proof, true),
        };
        // The leader answers no fetch of a rejected bundle that it lacks. Another bundle for the same
        // subject is the leader's, or is being returned.
        if !is_listed
            && (!is_applied || self.stored_bundles.has_other_bundle(&evidence_id, evidence))
        {
            return;
        }
        if is_applied {
            self.store_bundle(evidence_id, evidence, is_listed);
        }
        self.evidence_sync.mark_received(evidence_id, is_applied);
        self.fetch_evidence();
    }

    fn apply_exclusion(
        &mut self,
        evidence_id: Hash,
        evidence: &Evidence,
        bundle: &ExclusionBundle,
        exclusion: Result<ProvenExclusion, ExclusionError>,
    ) -> bool {
        let keyring = self.keyring.clone();
        let descriptor_hash = bundle.proof.package.descriptor_hash;
        let Some(membership) = keyring.memberships.get(&descriptor_hash) else {
            tracing::warn!(%evidence_id, %descriptor_hash, "ignoring an exclusion in an unknown group; the manifest may be stale");
            return false;
        };
        let exclusion = match exclusion {
            Ok(exclusion) => exclusion,
            Err(error) => {
                tracing::warn!(%evidence_id, %error, "ignoring an exclusion that does not verify");
                return false;
            }
        };
        let conviction = exclusion.get_conviction();
        self.convictions
            .insert(conviction.get_proof_hash(), Some(conviction.clone()));
        let accused_index = exclusion.get_accused_index();
        if !self.exclusions.insert((descriptor_hash, accused_index)) {
            return true;
        }
        let group = membership.group.get_id().clone();
        if accused_index != membership.member_index {
            tracing::debug!(%group, member = %exclusion.get_accused_name(), "a member is excluded");
            return true;
        }
        tracing::error!(%group, %evidence_id, "this signer is excluded from a group");
        self.metrics.excluded_groups.inc();
        self.actions.outputs.push_back(Output::SaveEvidence {
            file_name: format!("exclusion-{evidence_id}.json"),
            json: encode_bundle_json(evidence),
        });
        self.record_event(Event::Excluded { group, evidence_id });
        true
    }

    pub(super) fn apply_ban(&mut self, proof: &EquivocationProof, is_committed: bool) -> bool {
        let equivocation = match verify_equivocation(&self.keyring.manifest, proof) {
            Ok(equivocation) => equivocation,
            Err(error) => {
                tracing::warn!(%error, "ignoring a ban that does not verify");
                return false;
            }
        };
        let coordinator_key = equivocation.get_coordinator_key();
        let ban = self.bans.entry(coordinator_key).or_insert_with(|| {
            let coordinator = equivocation.get_coordinator_name();
            tracing::warn!(%coordinator, "declining all rounds of a coordinator that equivocated");
            Ban {
                proof: proof.clone(),
                is_committed,
            }
        });
        ban.is_committed |= is_committed;
        if let Some(link) = self.links.get_mut(&coordinator_key) {
            link.pool.close();
        }
        self.update_gauges();
        true
    }

    fn record_event(&mut self, event: Event) {
        self.audit_buffer.record_event(self.now, event);
        self.schedule_flush();
    }
}
