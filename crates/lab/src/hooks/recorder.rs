//! Turns what the hooks see into records.

use frostproof_coordinator::Event;
use frostproof_protocol::{
    Canonical, Case, Hash, Manifest, PublicKey, get_public_key, wire::CaseAnswer,
};

use super::{HookContext, Interceptor, SignerPacket, SignerRole, Step, Time};
use crate::records::{
    AnnouncementRecord, AttemptRecord, CaseRecord, EnvelopeRecord, InvalidShareRecord, Record,
    RecordedAnswer, format_round_id,
};

/// The last stage of a signer's chain, so that it sees exactly the envelopes that are sent.
pub(super) struct EnvelopeRecorder;

impl Interceptor<SignerRole> for EnvelopeRecorder {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<SignerRole>,
        peer: PublicKey,
        mut packet: SignerPacket,
    ) {
        if let Some((envelope, round)) = packet.get_share_mut() {
            (step.node.sink)(Record::Envelope(EnvelopeRecord {
                unix_ms: step.now.unix_ms,
                group: round.group.get_id().clone(),
                request_id: round.package.request_id,
                round_id: format_round_id(&round.package.round_id),
                package_hash: envelope.body.package_hash,
                statement_hash: round.statement_hash,
                message_hash: Hash::digest(&round.package.message),
                hiding_commitment: round.commitment.hiding,
                binding_commitment: round.commitment.binding,
                injected_invalid: round.injected_invalid,
            }));
        }
        step.send(peer, packet);
    }
}

pub(super) fn record_case(context: &HookContext, now: Time, case: &Case, answer: &CaseAnswer) {
    let package = &case.proof.package;
    let Some(group) = context.manifest.get_group_by_hash(&package.descriptor_hash) else {
        return;
    };
    let accused = &case.proof.envelope.body.identifier;
    let Some((accused_index, _)) = group.descriptor.find_member(accused) else {
        return;
    };
    (context.sink)(Record::Case(CaseRecord {
        unix_ms: now.unix_ms,
        group: group.get_id().clone(),
        request_id: package.request_id,
        round_id: format_round_id(&package.round_id),
        case_id: case.proof.compute_hash(),
        accused: group.member_names[usize::from(accused_index)].clone(),
        answer: match answer {
            CaseAnswer::Accuse(_) => RecordedAnswer::Accuse,
            CaseAnswer::Equivocation(_) => RecordedAnswer::Equivocation,
            CaseAnswer::Abstain => RecordedAnswer::Abstain,
        },
    }));
}

pub(super) fn record_event(context: &HookContext, manifest: &Manifest, now: Time, event: &Event) {
    let record = match *event {
        Event::AttemptStarted {
            descriptor_hash,
            request_id,
            round_id,
            selected_mask,
            usable_mask,
            kind,
        } => manifest.get_group_by_hash(&descriptor_hash).map(|group| {
            Record::Attempt(AttemptRecord {
                unix_ms: now.unix_ms,
                group: group.get_id().clone(),
                request_id,
                round_id: format_round_id(&round_id),
                members: (group.member_names.iter().enumerate())
                    .filter(|(index, _)| selected_mask.contains(*index))
                    .map(|(_, name)| name.clone())
                    .collect(),
                usable_mask,
                kind: kind.get_name().to_owned(),
            })
        }),
        Event::InvalidShareObserved {
            descriptor_hash,
            request_id,
            round_id,
            package_hash,
            member,
        } => manifest.get_group_by_hash(&descriptor_hash).map(|group| {
            Record::InvalidShare(InvalidShareRecord {
                unix_ms: now.unix_ms,
                group: group.get_id().clone(),
                request_id,
                round_id: format_round_id(&round_id),
                package_hash,
                member: group.member_names[usize::from(member)].clone(),
            })
        }),
        Event::CaseAnnounced { boot_id, case_id } => {
            Some(Record::Announcement(AnnouncementRecord {
                unix_ms: now.unix_ms,
                process_id: format!("{}:{boot_id}", get_public_key(&context.key)),
                case_id,
            }))
        }
    };
    record.into_iter().for_each(&*context.sink);
}
