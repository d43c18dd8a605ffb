//! Which witnesses get the next checkpoint, and which one each has stored.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use frostproof_protocol::{Manifest, PublicKey};
use frostproof_replication::LogPosition;

/// Each coordinator gets a checkpoint this often while the log changes.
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
        let (start, end) = match &self.last_signer_key {
            Some(key) => (
                self.witnesses.range((Excluded(key), Unbounded)),
                self.witnesses.range(..=key),
            ),
            None => (self.witnesses.range(..), Default::default()),
        };
        let mut keys = Vec::from_iter(
            (start.chain(end))
                .filter(|(key, witness)| {
                    witness.is_due(now, last_change_index, MIN_SIGNER_INTERVAL)
                        && manifest.get_signer(key).is_some()
                })
                .map(|(key, _)| *key)
                .take(MAX_SIGNER_COUNT),
        );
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
}
