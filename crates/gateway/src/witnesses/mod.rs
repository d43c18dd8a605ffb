//! Signers and coordinators witness the log, so that a cluster whose disks were rolled back stops.
//!
//! The leader sends them signed checkpoints, and they report those to each gateway that they connect
//! to. Only a checkpoint that a current gateway key has signed can stop a gateway, so no set of
//! witnesses can. `docs/internals/replication.md` gives the rules.

mod reports;
mod schedule;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use frostproof_flow::{WIDE_AREA_ROUND_TRIP, compute_reconnect_time};
use frostproof_protocol::{
    EditionHeader, Group, Manifest, PublicKey, Signed, SigningKey, get_public_key,
    wire::{Checkpoint, CheckpointIndex, CheckpointRecord, MAX_HEADER_BYTES, WitnessMessage},
};
use frostproof_provision::{publication::RegistryKeys, summarize_names};
use frostproof_replication::{History, WitnessObjection};

pub use self::reports::Claim;
pub use self::schedule::CHECKPOINT_INTERVAL;
use self::{
    reports::{LogView, Reports},
    schedule::Schedule,
};

/// A witness that misses it goes unheard, so it allows for twice the usual round trip.
pub const WITNESS_TIMEOUT: Duration =
    compute_reconnect_time(WIDE_AREA_ROUND_TRIP.saturating_mul(2));

/// Returns the digest of the log's entries up to an index of a history, if the log has them.
pub type DigestSource = dyn Fn(&History, u64) -> Option<u32> + Send;

/// What decides whether a checkpoint is valid, and who has to report.
pub struct WitnessEdition {
    pub manifest: Arc<Manifest>,
    /// Of `manifest`. An edition that was never signed has none.
    pub header: Option<Signed<EditionHeader>>,
    pub registry_keys: Option<RegistryKeys>,
}

/// One gateway's side. Times count from the moment at which it began to accept links.
pub struct WitnessMonitor {
    node_key: SigningKey,
    edition: WitnessEdition,
    /// The committed history at the last `update_history`.
    history: History,
    /// Above the serial of `edition` while this gateway cannot load the committed one.
    committed_serial: u64,
    digests: Box<DigestSource>,
    sends_digests: bool,
    reports: Reports,
    schedule: Schedule,
}

impl WitnessMonitor {
    pub fn new(node_key: SigningKey, edition: WitnessEdition) -> Self {
        Self {
            node_key,
            edition,
            history: History::default(),
            committed_serial: 0,
            digests: Box::new(|_, _| None),
            sends_digests: false,
            reports: Reports::default(),
            schedule: Schedule::default(),
        }
    }

    /// Call it before the first `update_history`.
    pub fn set_digest_source(&mut self, digests: Box<DigestSource>) {
        self.digests = digests;
    }

    /// Call it once no gateway runs release 0.4.0, which would take a digest for a part of the index.
    pub fn enable_digests(&mut self) {
        self.sends_digests = true;
    }

    pub fn get_edition_mut(&mut self) -> &mut WitnessEdition {
        &mut self.edition
    }

    /// A later edition than this gateway's may list the key of a claim as stolen.
    pub fn update_stolen_keys(&mut self, is_stolen: impl Fn(&PublicKey) -> bool) {
        self.reports.add_stolen_keys(is_stolen);
    }

    pub fn set_committed_serial(&mut self, serial: u64) {
        self.committed_serial = serial;
    }

    /// `history` must be committed.
    pub fn update_history(&mut self, history: History) {
        self.history = history;
        let log = LogView {
            history: &self.history,
            digests: &self.digests,
            serial: self.committed_serial,
        };
        self.reports.drop_settled_claims(&self.edition, log);
    }

    /// A node of release 0.3.0 cannot witness.
    pub fn handle_connect(&mut self, peer: PublicKey, can_witness: bool) {
        self.schedule.handle_connect(peer, can_witness);
    }

    pub fn handle_disconnect(&mut self, peer: &PublicKey) {
        self.schedule.handle_disconnect(peer);
    }

    pub fn handle_message(&mut self, peer: PublicKey, message: WitnessMessage) {
        match message {
            WitnessMessage::Report(records) => {
                let log = LogView {
                    history: &self.history,
                    digests: &self.digests,
                    serial: 0,
                };
                (self.reports).insert_report(peer, records, &self.edition, log);
                self.schedule.handle_report(&peer);
            }
            WitnessMessage::Stored { term_id, index } => {
                self.schedule
                    .handle_stored(&peer, term_id, CheckpointIndex::decode(index).index);
            }
            WitnessMessage::Store(_) => {}
        }
    }

    /// While this gateway leads, call it after a change and every [`CHECKPOINT_INTERVAL`]. Returns a checkpoint
    /// for the witnesses whose last one precedes `last_change_index`, or lacks the committed `serial`.
    pub fn poll_checkpoint(
        &mut self,
        now: Duration,
        last_change_index: u64,
        serial: u64,
    ) -> Option<(Vec<PublicKey>, WitnessMessage)> {
        // A checkpoint would replace the one that exposes this history.
        let position = (self.history.get_last_position()).filter(|_| !self.has_claims())?;
        let manifest = &self.edition.manifest;
        let recipients =
            (self.schedule).select_recipients(now, manifest, position, last_change_index, serial);
        if recipients.is_empty() {
            return None;
        }
        let digest = (self.digests)(&self.history, position.index).filter(|_| self.sends_digests);
        let checkpoint = Checkpoint {
            deployment_id: manifest.get_document().deployment_id.clone(),
            incarnation: position.incarnation,
            term_id: position.term_id,
            index: CheckpointIndex::new(position.index, digest).encode(),
            serial,
        };
        let record = CheckpointRecord {
            gateway_key: get_public_key(&self.node_key),
            checkpoint: Signed::sign(checkpoint, &self.node_key),
            // A witness closes the link after a longer message.
            header: (self.edition.header.clone()).filter(|header| {
                borsh::object_length(header).is_ok_and(|length| length <= MAX_HEADER_BYTES)
            }),
        };
        Some((recipients, WitnessMessage::Store(record.into())))
    }

    pub fn has_claims(&self) -> bool {
        self.reports.iter_claims().next().is_some()
    }

    /// Returns the reported checkpoints that the committed history lacks. A follower's may only lag,
    /// so pass a read barrier, update the edition and the history, and call [`Self::check_claims`].
    pub fn list_claims(&self) -> Vec<Claim> {
        self.reports.iter_claims().cloned().collect()
    }

    /// Fails with the cause if this gateway has to stop.
    pub fn check_claims(&self, claims: &[Claim]) -> Result<(), String> {
        let log = LogView {
            history: &self.history,
            digests: &self.digests,
            serial: self.committed_serial,
        };
        self.reports.check_claims(claims.iter(), &self.edition, log)
    }

    /// `history` and `log_serial` are those of the highest log. Its own account of the witnesses may be rolled back too,
    /// so every cold start waits for the coordinators.
    pub fn check_cold_start(
        &self,
        now: Duration,
        history: &History,
        log_serial: u64,
    ) -> Result<(), WitnessObjection> {
        let log = LogView {
            history,
            digests: &self.digests,
            serial: log_serial,
        };
        self.reports
            .check_claims(self.reports.iter_claims(), &self.edition, log)
            .map_err(WitnessObjection::RolledBack)?;
        let manifest = &self.edition.manifest;
        let has_reported = |key: &PublicKey| self.reports.has_reported(key);
        let silent_names = (manifest.get_document().coordinators.iter())
            .filter(|entry| !entry.retired && !has_reported(&entry.key))
            .map(|entry| &entry.name);
        if let Some(names) = summarize_names(silent_names).filter(|_| now < WITNESS_TIMEOUT) {
            return Err(WitnessObjection::Waiting(format!("no report from {names}")));
        }
        let count_heard_members = |group: &Group| {
            // If t members have stored a checkpoint, at most n - t run release 0.3.0. So any t that
            // include no more of those include one that has stored it.
            let max_legacy_count = group.get_fault_tolerance();
            let is_legacy =
                |key: &PublicKey| self.schedule.is_of_earlier_release(key) && !has_reported(key);
            count_members(&self.edition.manifest, group, has_reported)
                + count_members(&self.edition.manifest, group, is_legacy).min(max_legacy_count)
        };
        match find_closest_group(manifest, count_heard_members) {
            Some((group, missing_count @ 1..)) if history.has_member_witnesses() => {
                Err(WitnessObjection::Waiting(format!(
                    "no group's threshold of members has reported, and {} lacks {missing_count}; start the signers, or run `frostproof gateway skip-witnesses`",
                    group.get_id()
                )))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless a coordinator or the threshold of a group's members has reported. Nodes of release 0.3.0
    /// count once they are connected, since they hold nothing to report.
    pub fn check_edition_reports(&self) -> Result<(), String> {
        let manifest = &self.edition.manifest;
        let is_heard = |key: &PublicKey| {
            self.reports.has_reported(key) || self.schedule.is_of_earlier_release(key)
        };
        let has_coordinator = (manifest.get_document().coordinators.iter())
            .any(|entry| !entry.retired && is_heard(&entry.key));
        match find_closest_group(manifest, |group| count_members(manifest, group, is_heard)) {
            None | Some((_, 1..)) if !has_coordinator => Err(format!(
                "since the restore, no coordinator and no group's threshold of members has reported, so an edition after serial {} may list another gateway's key as stolen; start a coordinator or, if that edition is the latest, run `frostproof gateway skip-witnesses` on this gateway",
                manifest.get_document().serial
            )),
            _ => Ok(()),
        }
    }

    /// Returns whether each active signer and coordinator has reported.
    pub fn have_all_reported(&self) -> bool {
        let document = self.edition.manifest.get_document();
        (document
            .coordinators
            .iter()
            .map(|entry| (entry.key, entry.retired)))
        .chain(
            document
                .signers
                .iter()
                .map(|entry| (entry.key, entry.retired)),
        )
        .all(|(key, is_retired)| is_retired || self.reports.has_reported(&key))
    }

    /// Returns the highest incarnation that a new one has to exceed. Fails if the cluster has had a
    /// later edition, since this one could make a stolen key a voter again.
    pub fn get_reported_incarnation(&self) -> Result<u64, String> {
        self.reports.get_highest_incarnation(&self.edition)
    }

    /// Returns whether the threshold of some group's members has stored a checkpoint of this gateway.
    pub fn has_member_checkpoints(&self) -> bool {
        let has_stored = |key: &PublicKey| self.schedule.get_stored_position(key).is_some();
        matches!(
            find_closest_group(&self.edition.manifest, |group| count_members(
                &self.edition.manifest,
                group,
                has_stored
            )),
            Some((_, 0))
        )
    }

    /// Returns whether the witnesses that a cold start waits for have stored the entry at `index`.
    pub fn is_witnessed(&self, history: &History, index: u64) -> bool {
        let manifest = &self.edition.manifest;
        let has_stored = |key: &PublicKey| {
            (self.schedule.get_stored_position(key)).is_some_and(|(term_id, stored_index)| {
                stored_index >= index && history.contains_position(term_id, stored_index)
            })
        };
        let mut coordinator_keys = (manifest.get_document().coordinators.iter())
            .filter(|entry| !entry.retired)
            .map(|entry| &entry.key);
        (coordinator_keys.clone().any(has_stored)
            || coordinator_keys.all(|key| self.schedule.is_of_earlier_release(key)))
            && (!history.has_member_witnesses()
                || matches!(
                    find_closest_group(manifest, |group| count_members(
                        &self.edition.manifest,
                        group,
                        has_stored
                    )),
                    None | Some((_, 0))
                ))
    }
}

fn count_members(
    manifest: &Manifest,
    group: &Group,
    is_counted: impl Fn(&PublicKey) -> bool,
) -> usize {
    let signers = &manifest.get_document().signers;
    (group.signer_indexes.iter())
        .filter(|index| is_counted(&signers[**index as usize].key))
        .count()
}

/// Returns the active group that lacks the fewest counted members for its threshold, and that number.
fn find_closest_group(
    manifest: &Manifest,
    get_count: impl Fn(&Group) -> usize,
) -> Option<(&Group, usize)> {
    let mut closest: Option<(&Group, usize)> = None;
    for group in manifest
        .get_groups()
        .values()
        .filter(|group| !group.retired)
    {
        let missing_count = usize::from(group.entry.threshold).saturating_sub(get_count(group));
        if closest.is_none_or(|(_, count)| missing_count < count) {
            closest = Some((group, missing_count));
        }
        // Once the members are connected, one of the first groups ends the search.
        if missing_count == 0 {
            break;
        }
    }
    closest
}
