//! Paces the cases and bundles that hold a large message, as acceptance paces large requests (P9).
//!
//! A command is built only in its turn, so an earlier exclusion or ban makes it needless.

use std::{collections::HashMap, time::Duration};

use frostproof_flow::{
    Cost, FairQueue, PAUSE_FACTOR, SizeClass, Timers, WINDOW_BYTES, compute_cost,
};
use frostproof_protocol::Hash;
use frostproof_store::{CaseKey, Command};

use super::Blame;
use crate::context::Context;

/// A longer pause would follow a stall of the log, and not the command's size.
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// A group's proposals are made in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum ProposalKind {
    Exclusion,
    FirstCase,
    /// The accused has a case from another coordinator.
    FurtherCase,
}

/// The part of the window that one proposal holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Permit {
    key: CaseKey,
    kind: ProposalKind,
    cost: Cost,
    proposed_at: Duration,
}

/// A case has at most one proposal that is queued or uncommitted.
#[derive(Default)]
pub(super) struct LargeProposals {
    /// By descriptor hash.
    queue: FairQueue<Hash, (ProposalKind, CaseKey, Cost)>,
    uncommitted_permits: HashMap<CaseKey, Permit>,
    paused_permits: Timers<Permit>,
    /// Of all permits. Exceeds the window by less than one proposal.
    used_cost: Cost,
}

impl LargeProposals {
    /// Called when the proposal about `key` is committed, or its case is removed.
    pub(super) fn finish_proposal(&mut self, now: Duration, key: CaseKey) {
        (self.queue).remove_items(&key.accused.descriptor_hash, |(_, other, _)| *other == key);
        if let Some(permit) = self.uncommitted_permits.remove(&key) {
            let pause = now.saturating_sub(permit.proposed_at) * PAUSE_FACTOR;
            self.paused_permits.set(permit, now + pause.min(MAX_PAUSE));
        }
    }

    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        if self.queue.is_empty() {
            None
        } else if self.is_window_full() {
            self.paused_permits.get_next_deadline()
        } else {
            Some(Duration::ZERO)
        }
    }

    fn poll_proposal(&mut self, now: Duration) -> Option<(CaseKey, ProposalKind)> {
        while let Some(permit) = self.paused_permits.pop_expired(now) {
            self.used_cost -= permit.cost;
        }
        if self.is_window_full() {
            return None;
        }
        let (_, (kind, key, cost)) = self.queue.pop()?;
        self.used_cost += cost;
        let permit = Permit {
            key,
            kind,
            cost,
            proposed_at: now,
        };
        let previous = self.uncommitted_permits.insert(key, permit);
        assert!(previous.is_none(), "a case has one uncommitted proposal");
        Some((key, kind))
    }

    fn is_window_full(&self) -> bool {
        self.used_cost >= WINDOW_BYTES as Cost
    }
}

impl Blame {
    pub(super) fn submit_proposal(
        &mut self,
        context: &mut Context,
        key: CaseKey,
        kind: ProposalKind,
    ) {
        let size_bytes = self.cases[&key].record.case.proof.package.message.len();
        match SizeClass::from_size_bytes(size_bytes) {
            SizeClass::Small => self.propose_command(context, key, kind),
            SizeClass::Large => {
                let (owner, cost) = (key.accused.descriptor_hash, compute_cost(size_bytes));
                (self.large_proposals.queue).push_sorted(owner, (kind, key, cost), cost);
            }
        }
    }

    pub(super) fn propose_large_commands(&mut self, context: &mut Context) {
        while let Some((key, kind)) = self.large_proposals.poll_proposal(context.now.monotonic) {
            self.propose_command(context, key, kind);
        }
    }

    fn propose_command(&mut self, context: &mut Context, key: CaseKey, kind: ProposalKind) {
        let command = match kind {
            ProposalKind::Exclusion => self.decide_case(context, key),
            ProposalKind::FirstCase | ProposalKind::FurtherCase => {
                let case = self.cases.get_mut(&key).expect("a proposal has its case");
                case.is_proposed = true;
                Some(Command::OpenCase(case.record.clone()))
            }
        };
        match command {
            Some(command) => context.propose(command),
            None => (self.large_proposals).finish_proposal(context.now.monotonic, key),
        }
    }
}
