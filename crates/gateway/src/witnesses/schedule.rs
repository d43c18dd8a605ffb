//! Which witnesses get the next checkpoint, and which one each has stored.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use frostproof_protocol::{Manifest, PublicKey};
use frostproof_replication::LogPosition;

/// Signers get their checkpoints in rounds of this length. A coordinator gets one for each change.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
/// A checkpoint costs a signer one sync beside those of its audit log.
const MIN_SIGNER_INTERVAL: Duration = Duration::from_secs(1);
/// In each [`CHECKPOINT_INTERVAL`], so that 2,500 signers take 10 s.
const MAX_SIGNER_COUNT: usize = 25;
/// For a checkpoint that was not confirmed.
const RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default, PartialEq)]
enum LinkState {
    #[default]
    Closed,
    OfEarlierRelease,
    AwaitingReport,
    Reported,
}

#[derive(Default)]
struct Witness {
    link: LinkState,
    /// The time and the index of the last checkpoint on this link.
    sent: Option<(Duration, u64)>,
    /// A term id and an index.
    stored: Option<(u128, u64)>,
}

#[derive(Default)]
pub(super) struct Schedule {
    witnesses: BTreeMap<PublicKey, Witness>,
    /// The rotation continues after it.
    last_signer_key: Option<PublicKey>,
    /// The number of the current [`CHECKPOINT_INTERVAL`], and of the signers that got a checkpoint in it.
    round: (u128, usize),
    /// Of the checkpoints in `Witness::sent`.
    serial: u64,
}

impl Witness {
    fn is_due(&self, now: Duration, last_change_index: u64, min_interval: Duration) -> bool {
        self.link == LinkState::Reported
            && self.sent.is_none_or(|(sent_at, sent_index)| {
                let is_confirmed = self.stored.is_some_and(|(_, index)| index >= sent_index);
                match sent_index < last_change_index {
                    true => now >= sent_at + min_interval,
                    false => !is_confirmed && now >= sent_at + RETRY_DELAY,
                }
            })
    }
}

impl Schedule {
    pub fn handle_connect(&mut self, key: PublicKey, can_witness: bool) {
        let witness = self.witnesses.entry(key).or_default();
        // It may have lost its disk, so it gets a checkpoint on each link.
        (witness.sent, witness.stored) = (None, None);
        witness.link = match can_witness {
            true => LinkState::AwaitingReport,
            false => LinkState::OfEarlierRelease,
        };
    }

    pub fn handle_disconnect(&mut self, key: &PublicKey) {
        if let Some(witness) = self.witnesses.get_mut(key) {
            witness.link = LinkState::Closed;
        }
    }

    pub fn handle_report(&mut self, key: &PublicKey) {
        if let Some(witness) = self.witnesses.get_mut(key)
            && witness.link == LinkState::AwaitingReport
        {
            witness.link = LinkState::Reported;
        }
    }

    pub fn handle_stored(&mut self, key: &PublicKey, term_id: u128, index: u64) {
        if let Some(witness) = self.witnesses.get_mut(key) {
            witness.stored = Some((term_id, index));
        }
    }

    pub fn get_stored_position(&self, key: &PublicKey) -> Option<(u128, u64)> {
        self.witnesses.get(key)?.stored
    }

    pub fn is_of_earlier_release(&self, key: &PublicKey) -> bool {
        (self.witnesses.get(key)).is_some_and(|witness| witness.link == LinkState::OfEarlierRelease)
    }

    pub fn select_recipients(
        &mut self,
        now: Duration,
        manifest: &Manifest,
        position: LogPosition,
        last_change_index: u64,
        serial: u64,
    ) -> Vec<PublicKey> {
        // The history has an edition's entry a moment before the store has its serial.
        if std::mem::replace(&mut self.serial, serial) != serial {
            (self.witnesses.values_mut()).for_each(|witness| witness.sent = None);
        }
        let round_number = now.as_nanos() / CHECKPOINT_INTERVAL.as_nanos();
        if self.round.0 != round_number {
            self.round = (round_number, 0);
        }
        let mut keys = Vec::from_iter(
            (self.iter_due_signers(now, manifest, last_change_index, MIN_SIGNER_INTERVAL))
                .take(MAX_SIGNER_COUNT - self.round.1),
        );
        // Without a coordinator, one signer in each round takes its part.
        if keys.is_empty() && self.round.1 == 0 && !self.is_covered(manifest, last_change_index) {
            keys.extend(
                (self.iter_due_signers(now, manifest, last_change_index, Duration::ZERO)).next(),
            );
        }
        self.round.1 += keys.len();
        self.last_signer_key = keys.last().copied().or(self.last_signer_key);
        let coordinator_keys = (manifest.get_document().coordinators.iter()).map(|entry| entry.key);
        keys.extend(coordinator_keys.filter(|key| {
            (self.witnesses.get(key))
                .is_some_and(|witness| witness.is_due(now, last_change_index, Duration::ZERO))
        }));
        for key in &keys {
            self.witnesses.entry(*key).or_default().sent = Some((now, position.index));
        }
        keys
    }

    /// Continues the rotation.
    fn iter_due_signers(
        &self,
        now: Duration,
        manifest: &Manifest,
        last_change_index: u64,
        min_interval: Duration,
    ) -> impl Iterator<Item = PublicKey> {
        let (start, end) = match &self.last_signer_key {
            Some(key) => (
                self.witnesses.range((Excluded(key), Unbounded)),
                self.witnesses.range(..=key),
            ),
            None => (self.witnesses.range(..), Default::default()),
        };
        (start.chain(end))
            .filter(move |(key, witness)| {
                witness.is_due(now, last_change_index, min_interval)
                    && manifest.get_signer(key).is_some()
            })
            .map(|(key, _)| *key)
    }

    /// Returns whether a coordinator is connected, or a signer has been sent the last change.
    fn is_covered(&self, manifest: &Manifest, last_change_index: u64) -> bool {
        let is_connected = |witness: &&Witness| witness.link == LinkState::Reported;
        (manifest.get_document().coordinators.iter()).any(|entry| {
            self.witnesses
                .get(&entry.key)
                .filter(is_connected)
                .is_some()
        }) || (self.witnesses.values().filter(is_connected)).any(|witness| {
            witness
                .sent
                .is_some_and(|(_, index)| index >= last_change_index)
        })
    }
}
