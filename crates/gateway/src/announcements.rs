//! Tells signers and coordinators about a new term, and about committed exclusions and bans.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use frostproof_protocol::{
    Hash, MemberMask, PublicKey,
    wire::{GatewayToCoordinator, GatewayToSigner, MAX_EVIDENCE_FETCH_COUNT},
};
use frostproof_store::{BanRecord, ExclusionRecord};

use crate::{
    Document,
    context::{Context, Output},
};

/// How often a signer may fetch each announced bundle on one link.
const FETCHES_PER_BUNDLE: usize = 4;

/// A term or a ban goes to every signer, and no request waits for it. At this rate, the messages and
/// their answers take less than half of the thread that serves the signers' links.
const ANNOUNCEMENTS_PER_MILLISECOND: usize = 4;

#[derive(Default)]
pub(crate) struct Announcements {
    /// Connected signers that have not been told of this term.
    unannounced_signers: BTreeSet<PublicKey>,
    /// Each signer that was connected at a ban and has not been sent its bundle.
    unsent_bans: VecDeque<(PublicKey, Document)>,
    next_announcement_at: Duration,
    bans: Vec<BanRecord>,
    exclusions: Vec<ExclusionRecord>,
    /// The index in `exclusions` of each evidence id.
    exclusion_indexes: HashMap<Hash, usize>,
    /// The exclusions of each signer's groups, as ascending indexes into `exclusions`.
    exclusions_by_signer: HashMap<PublicKey, Vec<usize>>,
    remaining_fetch_counts: HashMap<PublicKey, usize>,
}

impl Announcements {
    pub(crate) fn start_term(&mut self, context: &Context) {
        self.unannounced_signers = context.connected_signers.clone();
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Duration> {
        (!self.unannounced_signers.is_empty() || !self.unsent_bans.is_empty())
            .then_some(self.next_announcement_at)
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, term: u64) {
        if context.now.monotonic < self.next_announcement_at {
            return;
        }
        self.next_announcement_at = context.now.monotonic + Duration::from_millis(1);
        for _ in 0..ANNOUNCEMENTS_PER_MILLISECOND {
            if let Some(&key) = self.unannounced_signers.first() {
                context.outputs.extend(self.announce_to_signer(key, term));
            } else if let Some((key, document)) = self.unsent_bans.pop_front()
                && context.connected_signers.contains(&key)
            {
                context.send_document(vec![key], document);
            }
        }
    }

    /// Inserts an announcement that must precede the first of `outputs`, so that its answer comes to this leader.
    pub(crate) fn announce_before(&mut self, outputs: &mut VecDeque<Output>, term: u64) {
        if let Some(Output::SendDocument(keys, Document::Case(_))) = outputs.front()
            && let Some(&key) = (keys.iter()).find(|key| self.unannounced_signers.contains(key))
        {
            for output in self.announce_to_signer(key, term).rev() {
                outputs.push_front(output);
            }
        }
    }

    pub(crate) fn add_exclusion(&mut self, context: &mut Context, record: ExclusionRecord) {
        context.send_to_all_coordinators(&create_exclusion_message(&record));
        if let Some(group) = context
            .manifest
            .get_group_by_hash(&record.key.descriptor_hash)
        {
            context.send_document(
                context.list_connected_members(group, MemberMask::EMPTY),
                name_exclusion(&record),
            );
        }
        index_exclusion(
            &mut self.exclusions_by_signer,
            context,
            self.exclusions.len(),
            &record,
        );
        (self.exclusion_indexes).insert(record.evidence_id, self.exclusions.len());
        self.exclusions.push(record);
    }

    pub(crate) fn add_ban(&mut self, context: &mut Context, record: BanRecord) {
        context.send_to_all_coordinators(&GatewayToCoordinator::Banned {
            coordinator_key: record.coordinator_key,
        });
        let keys = context.connected_signers.iter();
        (self.unsent_bans).extend(keys.map(|key| (*key, name_ban(&record))));
        self.bans.push(record);
    }

    pub(crate) fn rebuild_index(&mut self, context: &Context) {
        self.exclusions_by_signer.clear();
        for (index, record) in self.exclusions.iter().enumerate() {
            index_exclusion(&mut self.exclusions_by_signer, context, index, record);
        }
    }

    pub(crate) fn announce_to_coordinator(&self, context: &mut Context, key: PublicKey, term: u64) {
        context.omissions.reset_coordinator(&key);
        let bans = self.bans.iter().map(|ban| GatewayToCoordinator::Banned {
            coordinator_key: ban.coordinator_key,
        });
        let exclusions = self.exclusions.iter().map(create_exclusion_message);
        for message in [
            GatewayToCoordinator::Leader { term },
            GatewayToCoordinator::CountsAttempts,
        ]
        .into_iter()
        .chain(bans)
        .chain(exclusions)
        {
            context.send_to_coordinator(key, message);
        }
    }

    pub(crate) fn announce_to_signer(
        &mut self,
        key: PublicKey,
        term: u64,
    ) -> impl DoubleEndedIterator<Item = Output> + use<> {
        self.unannounced_signers.remove(&key);
        let exclusion_ids = self.iter_exclusions(&key).map(|record| record.evidence_id);
        let evidence_ids = Vec::from_iter(
            self.bans
                .iter()
                .map(|ban| ban.evidence_id)
                .chain(exclusion_ids),
        );
        self.remaining_fetch_counts
            .insert(key, evidence_ids.len() * FETCHES_PER_BUNDLE);
        let messages = GatewayToSigner::create_announcement(term, evidence_ids);
        if messages.len() > 1 {
            tracing::info!(
                signer = %key,
                part_count = messages.len(),
                "listing exclusions in parts, which a signer or forwarding gateway of 0.4.0 or earlier does not receive"
            );
        }
        (messages.into_iter()).map(move |message| Output::SendToSigner(key, message))
    }

    /// A signer that has used up its fetches is disconnected, and gets new ones with its next link.
    pub(crate) fn handle_fetch(
        &mut self,
        context: &mut Context,
        signer: PublicKey,
        evidence_ids: &[Hash],
    ) {
        // The fetch was meant for an earlier term, and the announcement will cause another.
        if self.unannounced_signers.contains(&signer) {
            return;
        }
        for evidence_id in evidence_ids.iter().take(MAX_EVIDENCE_FETCH_COUNT) {
            let Some(remaining_count) = self
                .remaining_fetch_counts
                .get_mut(&signer)
                .filter(|count| **count > 0)
            else {
                return context.outputs.push_back(Output::Disconnect(signer));
            };
            *remaining_count -= 1;
            // A bundle contains the message, which only the group's members may read.
            let exclusion = (self.exclusion_indexes.get(evidence_id))
                .filter(|index| {
                    (self.exclusions_by_signer.get(&signer))
                        .is_some_and(|indexes| indexes.binary_search(index).is_ok())
                })
                .map(|index| &self.exclusions[*index]);
            let ban = self
                .bans
                .iter()
                .find(|record| record.evidence_id == *evidence_id);
            if let Some(document) = exclusion.map(name_exclusion).or(ban.map(name_ban)) {
                context.send_document(vec![signer], document);
            }
        }
    }

    fn iter_exclusions(&self, signer: &PublicKey) -> impl Iterator<Item = &ExclusionRecord> {
        (self.exclusions_by_signer.get(signer).into_iter().flatten())
            .map(|index| &self.exclusions[*index])
    }
}

fn index_exclusion(
    exclusions_by_signer: &mut HashMap<PublicKey, Vec<usize>>,
    context: &Context,
    index: usize,
    record: &ExclusionRecord,
) {
    let group = context
        .manifest
        .get_group_by_hash(&record.key.descriptor_hash);
    for member in group.iter().flat_map(|group| &group.descriptor.members) {
        exclusions_by_signer
            .entry(member.operator_key)
            .or_default()
            .push(index);
    }
}

fn name_exclusion(record: &ExclusionRecord) -> Document {
    Document::Evidence {
        evidence_id: record.evidence_id,
        descriptor_hash: Some(record.key.descriptor_hash),
    }
}

fn name_ban(record: &BanRecord) -> Document {
    Document::Evidence {
        evidence_id: record.evidence_id,
        descriptor_hash: None,
    }
}

fn create_exclusion_message(record: &ExclusionRecord) -> GatewayToCoordinator {
    GatewayToCoordinator::Excluded {
        descriptor_hash: record.key.descriptor_hash,
        member: record.key.member,
    }
}
