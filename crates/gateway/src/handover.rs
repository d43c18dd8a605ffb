//! What each gateway reaches, and the few causes for which the leader needs a successor (P2).

use std::{collections::BTreeMap, mem, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{PublicKey, SignerEntry};

use crate::{FollowerReport, context::Context};

/// How often followers report, and the leader compares.
pub const REACHABILITY_INTERVAL: Duration = Duration::from_millis(25);
/// A follower may load a committed edition before the leader does.
const EDITION_TIMEOUT: Duration = Duration::from_secs(5);
/// A pong counts for two intervals.
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// The peers that one gateway reaches. Followers report it to the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reachability {
    coordinators: Vec<PublicKey>,
    /// 0 while its manifest differs from the committed edition, since a file can have any serial.
    manifest_serial: u64,
    /// Bit i is set if the signer at index i of that manifest answers this gateway's pings.
    signer_bits: Vec<u8>,
    /// Whether it has a link to a signer that the leader lacks, answered or not. Only release 0.3.0 reads it.
    has_further_links: bool,
}

#[derive(Default)]
pub(crate) struct Handover {
    own: Reachability,
    /// A follower's links to the signers that the leader lacks. An idle link stays open long after
    /// its peer's host has failed, so it proves nothing by itself.
    link_probes: BTreeMap<PublicKey, LinkProbe>,
    /// Since when work has waited for a peer that only a follower without forwarding reaches.
    stalled_since: Option<Duration>,
    /// The leader's serial, and the time since which a follower has had a higher one.
    outdated_since: Option<(u64, Duration)>,
}

struct LinkProbe {
    next_ping_at: Duration,
    answered_at: Option<Duration>,
}

impl LinkProbe {
    fn is_confirmed(&self, now: Duration) -> bool {
        (self.answered_at).is_some_and(|answered_at| now < answered_at + 2 * PING_INTERVAL)
    }
}

impl Reachability {
    pub(crate) fn can_dispatch(&self, manifest_serial: u64) -> bool {
        !self.coordinators.is_empty() && self.manifest_serial >= manifest_serial
    }

    pub(crate) fn has_coordinator(&self, key: &PublicKey) -> bool {
        self.coordinators.contains(key)
    }

    pub(crate) fn has_signer(&self, context: &Context, index: usize) -> bool {
        self.manifest_serial == context.manifest.get_document().serial
            && (self.signer_bits.get(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Returns the index and the key of each listed signer that the leader lacks.
    pub(crate) fn iter_further_signers(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (usize, PublicKey)> {
        let signers = context.manifest.get_document().signers.iter().enumerate();
        (signers.take(8 * self.signer_bits.len()))
            .filter(|(index, entry)| self.has_signer(context, *index) && !entry.retired)
            .filter(|(_, entry)| !context.is_signer_reachable(&entry.key))
            .map(|(index, entry)| (index, entry.key))
    }
}

impl Handover {
    pub(crate) fn select_ping_targets(
        &mut self,
        context: &Context,
        is_offline_at_leader: impl Fn(&SignerEntry) -> bool,
    ) -> Vec<PublicKey> {
        let (mut previous_probes, now) = (mem::take(&mut self.link_probes), context.now.monotonic);
        let mut targets = Vec::new();
        for entry in &context.manifest.get_document().signers {
            if !is_offline_at_leader(entry) || !context.connected_signers.contains(&entry.key) {
                continue;
            }
            let mut probe = previous_probes.remove(&entry.key).unwrap_or(LinkProbe {
                next_ping_at: now,
                answered_at: None,
            });
            if now >= probe.next_ping_at {
                probe.next_ping_at = now + PING_INTERVAL;
                targets.push(entry.key);
            }
            self.link_probes.insert(entry.key, probe);
        }
        targets
    }

    pub(crate) fn record_pong(&mut self, now: Duration, key: &PublicKey) {
        if let Some(probe) = self.link_probes.get_mut(key) {
            probe.answered_at = Some(now);
        }
    }

    pub(crate) fn remove_link(&mut self, key: &PublicKey) {
        self.link_probes.remove(key);
    }

    pub(crate) fn set_own_reachability(
        &mut self,
        context: &Context,
        coordinators: Vec<PublicKey>,
    ) -> &Reachability {
        let mut signer_bits = Vec::new();
        for (key, probe) in &self.link_probes {
            if probe.is_confirmed(context.now.monotonic)
                && let Some(peer) = context.manifest.get_peer(key)
            {
                signer_bits.resize(signer_bits.len().max(peer.index / 8 + 1), 0);
                signer_bits[peer.index / 8] |= 1 << (peer.index % 8);
            }
        }
        self.own = Reachability {
            coordinators,
            manifest_serial: match context.has_current_edition() {
                true => context.manifest.get_document().serial,
                false => 0,
            },
            signer_bits,
            has_further_links: !self.link_probes.is_empty(),
        };
        &self.own
    }

    /// A leader that cannot verify the committed edition lacks groups, signers and revocations.
    pub(crate) fn select_later_edition(
        &mut self,
        context: &Context,
        reports: &[FollowerReport],
    ) -> Option<usize> {
        let (own, now) = (&self.own, context.now.monotonic);
        let previous = self.outdated_since.take();
        let (index, report) = (reports.iter())
            .map(|report| (&report.node_index, &report.reachability))
            .filter(|(_, report)| report.manifest_serial > own.manifest_serial)
            .max_by_key(|(_, report)| (!report.coordinators.is_empty(), report.manifest_serial))?;
        let since = (previous.filter(|(serial, _)| *serial == own.manifest_serial))
            .map_or(now, |(_, since)| since);
        self.outdated_since = Some((own.manifest_serial, since));
        let can_sign = own.coordinators.is_empty() || !report.coordinators.is_empty();
        (can_sign && now >= since + EDITION_TIMEOUT).then_some(*index)
    }

    /// `reports` are from the followers that cannot forward, as those of release 0.3.0. Takes the
    /// first after `own_index`, cyclically, so that successive transfers pass none. `get_stall_timeout`
    /// returns `None` while no work is stalled.
    pub(crate) fn select_further_peers<'a>(
        &mut self,
        context: &Context,
        own_index: usize,
        reports: impl Iterator<Item = &'a FollowerReport>,
        get_stall_timeout: impl FnOnce() -> Option<Duration>,
    ) -> Option<usize> {
        let (previous, now) = (self.stalled_since.take(), context.now.monotonic);
        let candidates = reports.filter(|FollowerReport { reachability, .. }| {
            (reachability.coordinators.iter()).any(|key| !self.own.has_coordinator(key))
                || reachability.iter_further_signers(context).next().is_some()
        });
        let index = (candidates.map(|report| report.node_index))
            .min_by_key(|index| index.wrapping_sub(own_index))?;
        let timeout = get_stall_timeout()?;
        (now >= *self.stalled_since.insert(previous.unwrap_or(now)) + timeout).then_some(index)
    }
}
