//! Tells signers and coordinators about committed exclusions and bans.

use std::collections::HashMap;

use frostproof_protocol::{
    Hash, PublicKey,
    wire::{GatewayToCoordinator, GatewayToSigner, MAX_EVIDENCE_FETCH_COUNT},
};
use frostproof_store::{BanRecord, ExclusionRecord, StoreReader};

use crate::context::{Context, Output};

/// How often a signer may fetch each announced bundle on one link.
const FETCHES_PER_BUNDLE: usize = 4;

pub(crate) struct Announcements {
    reader: StoreReader,
    bans: Vec<BanRecord>,
    exclusions: Vec<ExclusionRecord>,
    /// The exclusions of each signer's groups.
    evidence_ids_by_signer: HashMap<PublicKey, Vec<Hash>>,
    remaining_fetch_counts: HashMap<PublicKey, usize>,
}

impl Announcements {
    pub(crate) fn new(reader: StoreReader) -> Self {
        Self {
            reader,
            bans: Vec::new(),
            exclusions: Vec::new(),
            evidence_ids_by_signer: HashMap::new(),
            remaining_fetch_counts: HashMap::new(),
        }
    }

    pub(crate) fn add_exclusion(&mut self, context: &mut Context, record: ExclusionRecord) {
        context.send_to_all_coordinators(&create_exclusion_message(&record));
        if let Some(group) = context
            .manifest
            .get_group_by_hash(&record.key.descriptor_hash)
        {
            self.send_evidence(
                context,
                context.list_connected_members(group, 0),
                &record.evidence_id,
            );
        }
        index_exclusion(&mut self.evidence_ids_by_signer, context, &record);
        self.exclusions.push(record);
    }

    pub(crate) fn add_ban(&mut self, context: &mut Context, record: BanRecord) {
        context.send_to_all_coordinators(&GatewayToCoordinator::Banned {
            coordinator_key: record.coordinator_key,
        });
        self.send_evidence(
            context,
            context.connected_signers.iter().copied().collect(),
            &record.evidence_id,
        );
        self.bans.push(record);
    }

    pub(crate) fn rebuild_index(&mut self, context: &Context) {
        self.evidence_ids_by_signer.clear();
        for record in &self.exclusions {
            index_exclusion(&mut self.evidence_ids_by_signer, context, record);
        }
    }

    pub(crate) fn announce_to_coordinator(&self, context: &mut Context, key: PublicKey, term: u64) {
        let bans = self.bans.iter().map(|ban| GatewayToCoordinator::Banned {
            coordinator_key: ban.coordinator_key,
        });
        let exclusions = self.exclusions.iter().map(create_exclusion_message);
        for message in [GatewayToCoordinator::Leader { term }]
            .into_iter()
            .chain(bans)
            .chain(exclusions)
        {
            context.send_to_coordinator(key, message);
        }
    }

    pub(crate) fn announce_to_signer(&mut self, context: &mut Context, key: PublicKey, term: u64) {
        let evidence_ids: Vec<Hash> = self.iter_evidence_ids(&key).collect();
        self.remaining_fetch_counts
            .insert(key, evidence_ids.len() * FETCHES_PER_BUNDLE);
        context.send_to_signers(vec![key], GatewayToSigner::Leader { term, evidence_ids });
    }

    /// A signer that has used up its fetches is disconnected, and gets new ones with its next link.
    pub(crate) fn handle_fetch(
        &mut self,
        context: &mut Context,
        signer: PublicKey,
        evidence_ids: &[Hash],
    ) {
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
            if self
                .iter_evidence_ids(&signer)
                .any(|permitted| permitted == *evidence_id)
            {
                self.send_evidence(context, vec![signer], evidence_id);
            }
        }
    }

    fn iter_evidence_ids(&self, signer: &PublicKey) -> impl Iterator<Item = Hash> {
        let exclusions = self
            .evidence_ids_by_signer
            .get(signer)
            .into_iter()
            .flatten()
            .copied();
        self.bans
            .iter()
            .map(|ban| ban.evidence_id)
            .chain(exclusions)
    }

    fn send_evidence(&self, context: &mut Context, signers: Vec<PublicKey>, evidence_id: &Hash) {
        if signers.is_empty() {
            return;
        }
        match self.reader.get_evidence(evidence_id) {
            Ok(Some(evidence)) => {
                context.send_to_signers(signers, GatewayToSigner::Evidence(evidence))
            }
            Ok(None) => {
                tracing::error!(%evidence_id, "a committed bundle is missing from the store")
            }
            Err(error) => tracing::error!(%evidence_id, %error, "cannot read a bundle"),
        }
    }
}

fn index_exclusion(
    index: &mut HashMap<PublicKey, Vec<Hash>>,
    context: &Context,
    record: &ExclusionRecord,
) {
    let group = context
        .manifest
        .get_group_by_hash(&record.key.descriptor_hash);
    for member in group.iter().flat_map(|group| &group.descriptor.members) {
        index
            .entry(member.operator_key)
            .or_default()
            .push(record.evidence_id);
    }
}

fn create_exclusion_message(record: &ExclusionRecord) -> GatewayToCoordinator {
    GatewayToCoordinator::Excluded {
        descriptor_hash: record.key.descriptor_hash,
        member: record.key.member,
    }
}
