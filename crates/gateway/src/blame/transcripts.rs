//! Judges submitted transcripts at a bounded rate, and opens a case for each invalid share.

use std::{collections::BTreeMap, sync::Arc};

use frostproof_evidence::ProvenInvalid;
use frostproof_flow::{Cost, FairQueue, compute_cost};
use frostproof_protocol::{
    Case, Group, Hash, Identifier, InvalidShareProof, PublicKey, ShareEnvelope, Signed, Transcript,
    wire::GatewayToCoordinator,
};
use frostproof_store::{CaseKey, CaseRecord, MemberKey};

use super::{Blame, Judgement, Source, cases::CaseState, proposals::ProposalKind};
use crate::context::Context;

const MAX_LANE_COST: Cost = 32 << 20;
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 256;

/// Holds each transcript with its sender. Each coordinator has a lane, and all signers share one.
pub(super) type TranscriptQueue = FairQueue<Option<PublicKey>, (PublicKey, Transcript)>;

fn get_size_bytes(transcript: &Transcript) -> usize {
    let Transcript {
        package, envelopes, ..
    } = transcript;
    package.message.len() + size_of_val(&package.commitments[..]) + size_of_val(&envelopes[..])
}

/// Sent once none of `case_keys` awaits its commit.
#[derive(PartialEq)]
pub(super) struct PendingAcknowledgement {
    coordinator_key: PublicKey,
    package_hash: Hash,
    identifiers: Vec<Identifier>,
    case_keys: Vec<CaseKey>,
}

impl Blame {
    /// A transcript that does not fit is not acknowledged, so its sender repeats it. It must fit
    /// twice, so that large ones leave room for small ones.
    pub(crate) fn submit_transcript(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        transcript: Transcript,
    ) {
        let lane = context
            .connected_coordinators
            .contains(&sender)
            .then_some(sender);
        let cost = compute_cost(get_size_bytes(&transcript));
        let is_repeated = (self.transcripts.iter_items(&lane)).any(|(queued_sender, queued)| {
            *queued_sender == sender
                && (lane.is_none()
                    || queued.header == transcript.header
                        && queued.envelopes == transcript.envelopes)
        });
        if !is_repeated
            && self.transcripts.get_owner_cost(&lane) + 2 * cost <= MAX_LANE_COST
            && !self.budgets.is_exhausted(context, &sender)
        {
            self.transcripts.push_back(lane, (sender, transcript), cost);
        }
    }

    pub(super) fn judge_transcript(&mut self, context: &mut Context) {
        let Some((lane, (sender, mut transcript))) = self.transcripts.pop() else {
            return;
        };
        // An unknown group may come with the next manifest, so its transcript stays unacknowledged.
        let Some(group) = context
            .manifest
            .get_group_by_hash(&transcript.package.descriptor_hash)
            .cloned()
        else {
            return;
        };
        let is_authorized = lane.is_some() || group.descriptor.find_operator(&sender).is_some();
        if !is_authorized || self.budgets.is_exhausted(context, &sender) {
            return;
        }
        let mut keyed_envelopes = list_keyed_envelopes(&group, &transcript);
        // P3: no checker proves a bundle without the enrollment of its accused. Such an envelope
        // stays unacknowledged, so its coordinator omits that member and repeats the report.
        let unenrolled_mask = context.get_unenrolled_mask(&group);
        let unenrolled_count = keyed_envelopes
            .extract_if(.., |key, _| unenrolled_mask.contains(key.accused.member))
            .count();
        if unenrolled_count > 0 && keyed_envelopes.is_empty() {
            return;
        }
        let acknowledgement = PendingAcknowledgement {
            coordinator_key: sender,
            package_hash: transcript.header.body.package_hash,
            identifiers: Vec::from_iter(keyed_envelopes.values().map(|item| item.body.identifier)),
            case_keys: keyed_envelopes.keys().copied().collect(),
        };
        let coordinator_key = transcript.header.body.round_id.coordinator_key;
        keyed_envelopes.retain(|key, _| self.can_open_case(context, key.accused, coordinator_key));
        if keyed_envelopes.is_empty() {
            return self.acknowledge_transcript(context, acknowledgement);
        }
        transcript.envelopes = keyed_envelopes.into_values().collect();
        let judgement = Judgement {
            manifest: context.manifest.clone(),
            reader: context.reader.clone(),
            group,
            transcript,
            source: Source::Submission {
                sender,
                acknowledgement,
            },
        };
        self.start_judgement(context, judgement);
    }

    fn can_open_case(
        &self,
        context: &Context,
        accused: MemberKey,
        coordinator_key: PublicKey,
    ) -> bool {
        (self.iter_member_cases(accused))
            .all(|(_, case)| case.get_coordinator_key() != coordinator_key)
            && !context
                .get_excluded_mask(&accused.descriptor_hash)
                .contains(accused.member)
            && !context.banned_coordinators.contains(&coordinator_key)
    }

    /// The header of `transcript` is verified, and `convictions` belong to its first envelopes.
    pub(super) fn open_cases(
        &mut self,
        context: &mut Context,
        group: &Group,
        transcript: &Transcript,
        convictions: Vec<ProvenInvalid>,
    ) {
        let coordinator_key = transcript.header.body.round_id.coordinator_key;
        self.record_header(context, coordinator_key, transcript.header);
        for (conviction, &envelope) in convictions.into_iter().zip(&transcript.envelopes) {
            let accused = MemberKey {
                descriptor_hash: group.descriptor_hash,
                member: conviction.get_accused_index(),
            };
            let key = create_case_key(accused, coordinator_key);
            if !self.can_open_case(context, accused, coordinator_key) {
                continue;
            }
            let case = Case {
                header: transcript.header,
                proof: InvalidShareProof {
                    package: transcript.package.clone(),
                    envelope,
                },
            };
            let record = Arc::new(CaseRecord {
                key,
                case_id: conviction.get_proof_hash(),
                case,
            });
            let kind = match self.iter_member_cases(accused).next() {
                None => ProposalKind::FirstCase,
                Some(_) => ProposalKind::FurtherCase,
            };
            self.insert_case(context, CaseState::new(record, Some(conviction)));
            self.submit_proposal(context, key, kind);
        }
    }

    pub(super) fn acknowledge_transcript(
        &mut self,
        context: &mut Context,
        acknowledgement: PendingAcknowledgement,
    ) {
        if context
            .connected_coordinators
            .contains(&acknowledgement.coordinator_key)
            && self.acknowledgements.len() < MAX_ACKNOWLEDGEMENT_COUNT
            && !self.acknowledgements.contains(&acknowledgement)
        {
            self.acknowledgements.push(acknowledgement);
            self.send_acknowledgements(context);
        }
    }

    pub(super) fn send_acknowledgements(&mut self, context: &mut Context) {
        let is_settled = |pending: &mut PendingAcknowledgement| {
            pending
                .case_keys
                .iter()
                .all(|key| self.cases.get(key).is_none_or(|case| case.is_committed))
        };
        for PendingAcknowledgement {
            coordinator_key,
            package_hash,
            identifiers,
            ..
        } in self.acknowledgements.extract_if(.., is_settled)
        {
            context.send_to_coordinator(
                coordinator_key,
                GatewayToCoordinator::TranscriptAcknowledged {
                    package_hash,
                    identifiers,
                },
            );
        }
    }
}

/// A ban dismisses every case whose key holds the coordinator's key. Under the hash of that key, a case
/// is dismissed only by a ban for its own round (P4).
fn create_case_key(accused: MemberKey, coordinator_key: PublicKey) -> CaseKey {
    CaseKey {
        accused,
        coordinator_key: PublicKey(Hash::digest(&coordinator_key.0).0),
    }
}

/// Returns at most one envelope for each member of `group`.
fn list_keyed_envelopes(
    group: &Group,
    transcript: &Transcript,
) -> BTreeMap<CaseKey, Signed<ShareEnvelope>> {
    let coordinator_key = transcript.header.body.round_id.coordinator_key;
    (transcript.envelopes.iter())
        .filter_map(|envelope| {
            let (member, _) = group.descriptor.find_member(&envelope.body.identifier)?;
            let accused = MemberKey {
                descriptor_hash: group.descriptor_hash,
                member,
            };
            Some((create_case_key(accused, coordinator_key), *envelope))
        })
        .collect()
}
