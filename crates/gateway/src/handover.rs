//! Finds a follower that reaches a coordinator or a member which the leader needs and lacks (P2).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Group, PublicKey, Role};

use crate::context::Context;

/// How often followers report, and the leader compares.
pub const REACHABILITY_INTERVAL: Duration = Duration::from_millis(25);
/// Exceeds the age of a follower's report, which may still list a peer that is lost to all.
const CONFIRMATION_TIME: Duration = REACHABILITY_INTERVAL.saturating_mul(3);
/// A stall that earlier handovers did not end causes them ever more rarely, down to this interval.
const MAX_CONFIRMATION_TIME: Duration = Duration::from_secs(10);

/// The peers that one gateway reaches. Followers report it to the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reachability {
    coordinators: Vec<PublicKey>,
    manifest_serial: u64,
    /// Bit i is set if the signer at index i of that manifest has a link.
    signer_bits: Vec<u8>,
}

/// Work that makes no progress at the leader.
pub(crate) struct Stall<'a> {
    pub(crate) needs_coordinator: bool,
    /// Its members fetch the exclusions from the leader before they sign, and answer its cases.
    pub(crate) group: Option<&'a Group>,
    /// Across leaders.
    pub(crate) age: Duration,
}

#[derive(Default)]
pub(crate) struct Handover {
    own: Reachability,
    /// Since when some follower has reached a peer that a stall needs.
    has_candidate_since: Option<Duration>,
}

impl Reachability {
    fn has_signer(&self, index: usize) -> bool {
        (self.signer_bits.get(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    fn has_other_coordinator(&self, own: &Self) -> bool {
        (self.coordinators.iter()).any(|key| !own.coordinators.contains(key))
    }

    fn has_other_member(&self, own: &Self, context: &Context, group: &Group) -> bool {
        self.manifest_serial == own.manifest_serial
            && (group.descriptor.members.iter())
                .filter_map(|member| context.manifest.get_peer(&member.operator_key))
                .any(|peer| self.has_signer(peer.index) && !own.has_signer(peer.index))
    }
}

impl Handover {
    /// Must follow each change of the manifest.
    pub(crate) fn index_signers(&mut self, context: &Context) {
        let document = context.manifest.get_document();
        self.own.manifest_serial = document.serial;
        self.own.signer_bits = vec![0; document.signers.len().div_ceil(8)];
        (context.connected_signers.iter()).for_each(|key| self.record_link(context, key, true));
    }

    pub(crate) fn record_link(&mut self, context: &Context, key: &PublicKey, is_connected: bool) {
        if let Some(peer) = context
            .manifest
            .get_peer(key)
            .filter(|peer| peer.role == Role::Signer)
        {
            let (byte, bit_index) = (&mut self.own.signer_bits[peer.index / 8], peer.index % 8);
            *byte = *byte & !(1 << bit_index) | u8::from(is_connected) << bit_index;
        }
    }

    pub(crate) fn update_reachability(&mut self, coordinators: Vec<PublicKey>) -> &Reachability {
        self.own.coordinators = coordinators;
        &self.own
    }

    /// Takes the first candidate after `own_index`, cyclically. A gateway that reaches all the needed
    /// peers is a candidate of every other, so successive handovers cannot pass it.
    pub(crate) fn select_successor<'a>(
        &mut self,
        context: &Context,
        own_index: usize,
        mut reports: Vec<(usize, Reachability)>,
        stalls: impl Iterator<Item = Stall<'a>>,
    ) -> Option<usize> {
        let (own, now) = (&self.own, context.now.monotonic);
        let since = self.has_candidate_since.take().unwrap_or(now);
        reports.retain(|(_, report)| {
            report.has_other_coordinator(own) || report.signer_bits != own.signer_bits
        });
        if reports.is_empty() {
            return None;
        }
        let mut successors = Vec::new();
        for stall in stalls {
            let is_due =
                now >= since + (stall.age / 4).clamp(CONFIRMATION_TIME, MAX_CONFIRMATION_TIME);
            for (index, report) in &reports {
                if stall.needs_coordinator && report.has_other_coordinator(own)
                    || stall
                        .group
                        .is_some_and(|group| report.has_other_member(own, context, group))
                {
                    self.has_candidate_since = Some(since);
                    successors.extend(is_due.then_some(*index));
                }
            }
        }
        let successor = successors
            .into_iter()
            .min_by_key(|index| index.wrapping_sub(own_index));
        successor.inspect(|_| self.has_candidate_since = None)
    }
}
