//! Judges submitted transcripts at a bounded rate, and opens a case for each invalid share.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use frostproof_evidence::{PackageJudge, Verdict, verify_header};
use frostproof_protocol::{
    Case, Group, Hash, Identifier, InvalidShareProof, PublicKey, ShareEnvelope, Signed, Transcript,
    wire::GatewayToCoordinator,
};
use frostproof_store::{CaseKey, CaseRecord, Command, MemberKey};

use super::{Blame, cases::CaseState};
use crate::context::Context;

const MAX_LANE_LENGTH: usize = 256;
const MAX_LANE_BYTES: usize = 16 << 20;

/// Each coordinator has a lane, and all signers share one. Lanes are served in rotation.
#[derive(Default)]
pub(super) struct TranscriptQueue {
    lanes: BTreeMap<Option<PublicKey>, VecDeque<(PublicKey, Transcript)>>,
    last_lane: Option<PublicKey>,
}

impl TranscriptQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    /// A transcript that does not fit is not acknowledged, so its sender repeats it.
    fn push(&mut self, lane_key: Option<PublicKey>, sender: PublicKey, transcript: Transcript) {
        let lane = self.lanes.entry(lane_key).or_default();
        let lane_bytes: usize = lane.iter().map(|(_, queued)| get_size_bytes(queued)).sum();
        let is_repeated = lane.iter().any(|(queued_sender, queued)| {
            *queued_sender == sender && (lane_key.is_none() || *queued == transcript)
        });
        if !is_repeated && lane.len() < MAX_LANE_LENGTH && lane_bytes < MAX_LANE_BYTES {
            lane.push_back((sender, transcript));
        }
    }

    pub(super) fn pop(&mut self) -> Option<(PublicKey, Transcript)> {
        let lane_key = *self
            .lanes
            .keys()
            .find(|key| **key > self.last_lane)
            .or(self.lanes.keys().next())?;
        self.last_lane = lane_key;
        let lane = self.lanes.get_mut(&lane_key)?;
        let item = lane.pop_front();
        if lane.is_empty() {
            self.lanes.remove(&lane_key);
        }
        item
    }
}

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
    pub(crate) fn submit_transcript(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        transcript: Transcript,
    ) {
        if !self.budgets.is_exhausted(context, &sender) {
            let lane_key = context
                .connected_coordinators
                .contains(&sender)
                .then_some(sender);
            self.transcripts.push(lane_key, sender, transcript);
        }
    }

    pub(super) fn judge_transcript(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        transcript: Transcript,
    ) {
        let is_coordinator = context.connected_coordinators.contains(&sender);
        // An unknown group may come with the next manifest, so its transcript stays unacknowledged.
        let Some(group) = context
            .manifest
            .get_group_by_hash(&transcript.package.descriptor_hash)
            .cloned()
        else {
            return;
        };
        let is_authorized = is_coordinator || group.descriptor.find_operator(&sender).is_some();
        if !is_authorized || self.budgets.is_exhausted(context, &sender) {
            return;
        }
        let keyed_envelopes = list_keyed_envelopes(&group, &transcript);
        if self
            .open_cases(context, &group, &transcript, &keyed_envelopes)
            .is_none()
        {
            self.budgets.charge(context, sender);
        }
        let acknowledgement = PendingAcknowledgement {
            coordinator_key: sender,
            package_hash: transcript.header.body.package_hash,
            identifiers: Vec::from_iter(keyed_envelopes.values().map(|item| item.body.identifier)),
            case_keys: keyed_envelopes.into_keys().collect(),
        };
        if is_coordinator
            && self.acknowledgements.len() < MAX_LANE_LENGTH
            && !self.acknowledgements.contains(&acknowledgement)
        {
            self.acknowledgements.push(acknowledgement);
            self.send_acknowledgements(context);
        }
    }

    /// Returns `None` at the first part of the transcript that fails verification.
    fn open_cases(
        &mut self,
        context: &mut Context,
        group: &Group,
        transcript: &Transcript,
        keyed_envelopes: &BTreeMap<CaseKey, Signed<ShareEnvelope>>,
    ) -> Option<()> {
        let Transcript {
            header, package, ..
        } = transcript;
        let coordinator_key = header.body.round_id.coordinator_key;
        let excluded_mask = context.get_excluded_mask(&group.descriptor_hash);
        let new_envelopes: Vec<_> = (keyed_envelopes.iter())
            .filter(|(key, _)| {
                !self.cases.contains_key(key) && excluded_mask >> key.accused.member & 1 == 0
            })
            .collect();
        if new_envelopes.is_empty() || context.banned_coordinators.contains(&coordinator_key) {
            return Some(());
        }
        verify_header(&context.manifest, header, package).ok()?;
        self.record_header(context, coordinator_key, *header);
        if context.banned_coordinators.contains(&coordinator_key) {
            return Some(());
        }

        let judge = PackageJudge::new(group, package);
        for (&key, &envelope) in new_envelopes {
            self.verification_budget
                .add_tokens(context.now.monotonic, -1.0);
            let judge = judge.as_ref().ok()?;
            context.metrics.share_verifications.inc();
            let Verdict::Invalid(conviction) = judge.judge(&envelope) else {
                // Going on would let one charged failure take n tokens from the real cases.
                return None;
            };
            let case = Case {
                header: *header,
                proof: InvalidShareProof {
                    package: package.clone(),
                    envelope,
                },
            };
            let record = Arc::new(CaseRecord {
                key,
                case_id: conviction.get_proof_hash(),
                case,
            });
            context.propose(Command::OpenCase(record.clone()));
            self.insert_case(CaseState::new(record, Some(conviction)));
        }
        Some(())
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
            Some((
                CaseKey {
                    accused,
                    coordinator_key,
                },
                *envelope,
            ))
        })
        .collect()
}
