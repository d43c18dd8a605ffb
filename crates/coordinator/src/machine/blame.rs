//! Failure reports, exclusions, and the limit on attempts while a case is undecided (P4).

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use frostproof_evidence::ProvenInvalid;
use frostproof_protocol::{
    Hash, Identifier, MemberIndex, RequestId, ShareEnvelope, Signed, Transcript,
    wire::CoordinatorToGateway,
};

use super::{Coordinator, Timer, queues::Class, request::RequestState};
use crate::{Event, Output, PreparedRound, selection::has_member};

/// P4: the attempts that a request may start after its invalid share was observed here.
const FURTHER_ATTEMPT_COUNT: u32 = 2;
/// P4: how long a request waits for the outcome of a case.
const HOLD_TIME: Duration = Duration::from_secs(1);
/// For this long, further shares of a reported member in the same group are not checked.
const REPORT_SUPPRESSION_TIME: Duration = Duration::from_secs(1);
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_TRANSCRIPT_COUNT: usize = 2048;
/// Half of the send queue of a link, so that resending all transcripts does not close it.
const MAX_TRANSCRIPT_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Blame {
    /// The unacknowledged transcripts and their last send times, by package hash.
    transcripts: BTreeMap<Hash, (Transcript, Duration)>,
    transcript_bytes: usize,
    /// By group index and member index.
    report_times: HashMap<(usize, MemberIndex), Duration>,
    holds: HashMap<RequestId, Vec<Hold>>,
    held_request_ids: HashMap<Hash, RequestId>,
    /// Exclusions in groups that only a later manifest lists.
    pub unresolved_exclusions: BTreeSet<(Hash, MemberIndex)>,
}

/// Limits the attempts of one request.
pub struct Hold {
    /// The package hash of an unacknowledged transcript, or the id of an open case.
    id: Hash,
    pub expires_at: Duration,
    remaining_attempt_count: u32,
}

impl Blame {
    pub fn has_holds(&self, request_id: RequestId) -> bool {
        self.holds.contains_key(&request_id)
    }

    pub fn record_attempt(&mut self, request_id: RequestId) {
        for hold in self.holds.get_mut(&request_id).into_iter().flatten() {
            hold.remaining_attempt_count = hold.remaining_attempt_count.saturating_sub(1);
        }
    }
}

impl Coordinator {
    pub(super) fn report_invalid_shares(
        &mut self,
        now: Duration,
        group_index: usize,
        prepared: &PreparedRound,
        proven_envelopes: Vec<(ProvenInvalid, Signed<ShareEnvelope>)>,
    ) {
        let package = &prepared.package;
        let package_hash = prepared.header.body.package_hash;
        let mut envelopes = Vec::new();
        for (proof, envelope) in proven_envelopes {
            let member = proof.get_accused_index();
            let group = &prepared.input.group;
            tracing::warn!(
                group = %group.get_id(),
                signer = %group.member_names[usize::from(member)],
                request_id = %package.request_id,
                "a member signed an invalid share"
            );
            self.metrics.invalid_shares.inc();
            self.mark_cheater(group_index, member);
            self.blame.report_times.insert((group_index, member), now);
            let event = Event::InvalidShareObserved {
                request_id: package.request_id,
                descriptor_hash: package.descriptor_hash,
                round_id: package.round_id,
                package_hash,
                member,
            };
            self.outputs.push_back(Output::Event(event));
            envelopes.push(envelope);
        }
        self.add_hold(now, package.request_id, package_hash, FURTHER_ATTEMPT_COUNT);

        // Suspects are checked first, so one round can be reported twice.
        envelopes.extend(self.remove_transcript(package_hash).into_iter().flatten());
        let transcript = Transcript {
            header: prepared.header,
            package: package.clone(),
            envelopes,
        };
        let blame = &mut self.blame;
        let transcript_bytes = blame.transcript_bytes + package.message.len();
        if blame.transcripts.len() < MAX_TRANSCRIPT_COUNT
            && transcript_bytes <= MAX_TRANSCRIPT_BYTES
        {
            blame.transcript_bytes = transcript_bytes;
            (blame.transcripts).insert(package_hash, (transcript.clone(), now));
        }
        self.send_to_leader(CoordinatorToGateway::Transcript(Box::new(transcript)));
    }

    /// Returns the envelopes of the removed transcript.
    fn remove_transcript(&mut self, package_hash: Hash) -> Option<Vec<Signed<ShareEnvelope>>> {
        let (transcript, _) = self.blame.transcripts.remove(&package_hash)?;
        self.blame.transcript_bytes -= transcript.package.message.len();
        Some(transcript.envelopes)
    }

    pub(super) fn handle_transcript_acknowledgement(
        &mut self,
        package_hash: Hash,
        identifiers: &[Identifier],
    ) {
        if let Some((transcript, _)) = self.blame.transcripts.get_mut(&package_hash) {
            (transcript.envelopes).retain(|item| !identifiers.contains(&item.body.identifier));
            if !transcript.envelopes.is_empty() {
                return;
            }
        }
        self.remove_transcript(package_hash);
        self.remove_hold(package_hash);
    }

    pub(super) fn resend_transcripts(&mut self, now: Duration, is_new_link: bool) {
        for (transcript, sent_at) in self.blame.transcripts.values_mut() {
            if is_new_link || now >= *sent_at + RESEND_INTERVAL {
                *sent_at = now;
                let message = CoordinatorToGateway::Transcript(Box::new(transcript.clone()));
                self.gateways.send_to_leader(message);
            }
        }
    }

    /// Returns whether another proof against the member would add nothing now.
    pub(super) fn is_reported(
        &self,
        now: Duration,
        group_index: usize,
        member: MemberIndex,
    ) -> bool {
        has_member(self.groups[group_index].excluded_mask, member)
            || (self.blame.report_times.get(&(group_index, member)))
                .is_some_and(|reported_at| now < *reported_at + REPORT_SUPPRESSION_TIME)
    }

    /// Makes the signer the last choice in all of its groups.
    fn mark_cheater(&mut self, group_index: usize, member: MemberIndex) {
        let signer_index = self.groups[group_index].get_signer_index(member);
        self.signers[signer_index].is_cheater = true;
        self.wake_waiting_groups(signer_index);
    }

    /// Returns the group index, if the group is known and has this member.
    fn find_member_group(&self, descriptor_hash: Hash, member: MemberIndex) -> Option<usize> {
        (self.group_indices.get(&descriptor_hash).copied())
            .filter(|index| usize::from(member) < self.groups[*index].signer_indices.len())
    }

    pub(super) fn exclude_member(&mut self, descriptor_hash: Hash, member: MemberIndex) {
        if let Some(group_index) = self.find_member_group(descriptor_hash, member) {
            self.groups[group_index].excluded_mask |= 1 << member;
            self.blame.report_times.remove(&(group_index, member));
            self.mark_cheater(group_index, member);
        } else {
            (self.blame.unresolved_exclusions).insert((descriptor_hash, member));
        }
    }

    pub(super) fn handle_open_case(
        &mut self,
        now: Duration,
        case_id: Hash,
        descriptor_hash: Hash,
        accused: MemberIndex,
        request_id: RequestId,
    ) {
        if let Some(group_index) = self.find_member_group(descriptor_hash, accused) {
            self.mark_cheater(group_index, accused);
        }
        // The further attempts belong to the coordinator that observed the share.
        self.add_hold(now, request_id, case_id, 0);
    }

    fn add_hold(&mut self, now: Duration, request_id: RequestId, id: Hash, attempt_count: u32) {
        if self.blame.held_request_ids.contains_key(&id) {
            return;
        }
        let expires_at = now + HOLD_TIME;
        self.blame.held_request_ids.insert(id, request_id);
        self.blame.holds.entry(request_id).or_default().push(Hold {
            id,
            expires_at,
            remaining_attempt_count: attempt_count,
        });
        self.set_timer(expires_at, Timer::Hold { request_id });
    }

    pub(super) fn is_held(&self, request_id: RequestId) -> bool {
        (self.blame.holds.get(&request_id).into_iter().flatten())
            .any(|hold| hold.remaining_attempt_count == 0)
    }

    pub(super) fn remove_hold(&mut self, id: Hash) {
        if let Some(&request_id) = self.blame.held_request_ids.get(&id) {
            self.remove_holds(request_id, |hold| hold.id == id);
        }
    }

    /// Removes the request's holds that match `is_removed`, and queues it if it was held.
    pub(super) fn remove_holds(
        &mut self,
        request_id: RequestId,
        is_removed: impl Fn(&Hold) -> bool,
    ) {
        let Some(holds) = self.blame.holds.get_mut(&request_id) else {
            return;
        };
        for hold in holds.extract_if(.., |hold| is_removed(hold)) {
            self.blame.held_request_ids.remove(&hold.id);
        }
        if holds.is_empty() {
            self.blame.holds.remove(&request_id);
        }
        if let Some(&request_serial) = self.request_serials.get(&request_id)
            && self.requests[&request_serial].state == RequestState::Held
        {
            self.enqueue_request(request_serial, Class::Retry);
        }
    }
}
