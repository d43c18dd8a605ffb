//! The checkpoints that witnesses have reported, and whether each one objects to a history.

use std::collections::{BTreeMap, BTreeSet};

use frostproof_protocol::{
    GatewayEntry, Name, PublicKey,
    wire::{Checkpoint, CheckpointIndex, CheckpointRecord},
};
use frostproof_replication::History;

use super::{DigestSource, WitnessEdition};

/// A checkpoint with a valid signature.
#[derive(Clone, Debug)]
pub struct Claim {
    witness_name: Name,
    gateway_key: PublicKey,
    checkpoint: Checkpoint,
    /// Of a registry-signed header that lists `gateway_key`, or 0.
    header_serial: u64,
}

impl Claim {
    fn get_index(&self) -> u64 {
        CheckpointIndex::decode(self.checkpoint.index).index
    }
}

#[derive(Default)]
pub(super) struct Reports {
    reporter_keys: BTreeSet<PublicKey>,
    stolen_keys: BTreeSet<PublicKey>,
    /// By witness, from its last report. Only those that the committed history does not settle.
    claims: BTreeMap<PublicKey, Vec<Claim>>,
}

/// What a checkpoint is compared with.
#[derive(Clone, Copy)]
pub(super) struct LogView<'a> {
    pub history: &'a History,
    pub digests: &'a DigestSource,
    /// Of the edition that the log has reached.
    pub serial: u64,
}

impl LogView<'_> {
    fn contains_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let position = CheckpointIndex::decode(checkpoint.index);
        self.history
            .contains_position(checkpoint.term_id, position.index)
            && !(self.digests)(self.history, position.index)
                .is_some_and(|digest| position.contradicts_digest(digest))
    }
}

fn lists_key(gateways: &[GatewayEntry], key: &PublicKey) -> bool {
    gateways.iter().any(|entry| entry.key == *key)
}

impl WitnessEdition {
    fn get_serial(&self) -> u64 {
        self.manifest.get_document().serial
    }

    /// A replaced key must not stop the cluster, so a header counts only if its serial is higher.
    fn is_valid(&self, claim: &Claim) -> bool {
        claim.header_serial > self.get_serial()
            || lists_key(&self.manifest.get_document().gateways, &claim.gateway_key)
    }

    /// A restore or a declaration accepts the loss of entries, but not that of an edition.
    fn is_settled(&self, checkpoint: &Checkpoint, log: LogView) -> bool {
        match checkpoint.incarnation < log.history.get_incarnation() {
            true => checkpoint.serial <= self.get_serial().max(log.serial),
            false => log.contains_checkpoint(checkpoint),
        }
    }

    fn verify_record(&self, witness_name: &Name, record: CheckpointRecord) -> Option<Claim> {
        let deployment_id = &self.manifest.get_document().deployment_id;
        let header = record.header.filter(|header| {
            header.body.serial > self.get_serial()
                && header.body.deployment_id == *deployment_id
                && lists_key(&header.body.gateways, &record.gateway_key)
                && (self.registry_keys.as_ref())
                    .is_some_and(|keys| keys.verify_edition_header(header).is_ok())
        });
        let claim = Claim {
            witness_name: witness_name.clone(),
            gateway_key: record.gateway_key,
            checkpoint: record.checkpoint.body.clone(),
            header_serial: header.map_or(0, |header| header.body.serial),
        };
        (claim.checkpoint.deployment_id == *deployment_id
            && self.is_valid(&claim)
            && record.checkpoint.verify(&claim.gateway_key).is_ok())
        .then_some(claim)
    }

    fn describe_later_serial(&self, claim: &Claim) -> String {
        format!(
            "the manifest has serial {}, but {} holds a checkpoint of serial {}",
            self.get_serial(),
            claim.witness_name,
            claim.checkpoint.serial
        )
    }
}

impl Reports {
    /// A checkpoint that `log` contains costs no verification.
    pub fn insert_report(
        &mut self,
        witness_key: PublicKey,
        records: Vec<CheckpointRecord>,
        edition: &WitnessEdition,
        log: LogView,
    ) {
        let Some(witness) = edition.manifest.get_peer(&witness_key) else {
            return;
        };
        self.reporter_keys.insert(witness_key);
        let claims = Vec::from_iter(
            (records.into_iter())
                .filter(|record| !self.stolen_keys.contains(&record.gateway_key))
                .filter(|record| !edition.is_settled(&record.checkpoint.body, log))
                .filter_map(|record| edition.verify_record(&witness.name, record)),
        );
        if !claims.is_empty() {
            self.claims.insert(witness_key, claims);
        }
    }

    pub fn add_stolen_keys(&mut self, is_stolen: impl Fn(&PublicKey) -> bool) {
        for claims in self.claims.values_mut() {
            let stolen_claims = claims.extract_if(.., |claim| is_stolen(&claim.gateway_key));
            (self.stolen_keys).extend(stolen_claims.map(|claim| claim.gateway_key));
        }
    }

    pub fn drop_settled_claims(&mut self, edition: &WitnessEdition, log: LogView) {
        self.claims.retain(|_, claims| {
            claims.retain(|claim| {
                edition.is_valid(claim) && !edition.is_settled(&claim.checkpoint, log)
            });
            !claims.is_empty()
        });
    }

    pub fn has_reported(&self, witness_key: &PublicKey) -> bool {
        self.reporter_keys.contains(witness_key)
    }

    pub fn iter_claims(&self) -> impl Iterator<Item = &Claim> {
        self.claims.values().flatten()
    }

    pub fn get_highest_incarnation(&self, edition: &WitnessEdition) -> Result<u64, String> {
        (self.iter_claims().filter(|claim| edition.is_valid(claim))).try_fold(
            0,
            |highest, claim| match claim.checkpoint.serial > edition.get_serial() {
                true => Err(format!(
                    "{}: restore with the latest manifest, and install that on every gateway",
                    edition.describe_later_serial(claim)
                )),
                false => Ok(claim.checkpoint.incarnation.max(highest)),
            },
        )
    }

    /// Names the latest checkpoint that objects to `log`.
    pub fn check_claims<'a>(
        &self,
        claims: impl Iterator<Item = &'a Claim>,
        edition: &WitnessEdition,
        log: LogView,
    ) -> Result<(), String> {
        let Some(claim) = claims
            .filter(|claim| !self.stolen_keys.contains(&claim.gateway_key))
            .filter(|claim| edition.is_valid(claim) && !edition.is_settled(&claim.checkpoint, log))
            .max_by_key(|claim| (claim.checkpoint.incarnation, claim.get_index()))
        else {
            return Ok(());
        };
        let (incarnation, index) = (claim.checkpoint.incarnation, claim.get_index());
        Err(match incarnation < log.history.get_incarnation() {
            true => format!(
                "{}, from before a restore or a declaration; restore with the latest manifest",
                edition.describe_later_serial(claim)
            ),
            false => format!(
                "{} holds a checkpoint of log entry {index} of incarnation {incarnation} and serial {}, which this cluster lacks; start the gateways with their latest data and manifest, or accept the loss with `frostproof gateway restore`",
                claim.witness_name, claim.checkpoint.serial
            ),
        })
    }
}
