//! One signer: its link, and the record that outlasts links.

use std::time::Duration;

use frostproof_flow::Cost;
use frostproof_node::TokenBucket;
use frostproof_protocol::PublicKey;

use super::{demotion::Demotion, link::Link, waiters::Waiters};
use crate::{failure::Failure, selection::Health};

/// Far more than an honest signer sends unasked, and too few to load the coordinator.
const UNSOLICITED_KIB_PER_SECOND: f64 = 100.0;
/// After a long stall, a signer sends many obsolete pongs and offers at once.
const UNSOLICITED_BURST_KIB: f64 = 2048.0;

#[derive(Debug)]
pub struct Signer {
    pub key: PublicKey,
    pub demotion: Demotion,
    /// The last share of this signer that was checked was invalid, provably or not.
    pub has_failed_check: bool,
    /// It failed the last large package that it was sent. Shares of small packages end a demotion,
    /// so without this a member could spoil each large attempt.
    pub has_failed_large_package: bool,
    pub(super) waiters: Waiters,
    pub(super) link: Option<Link>,
    pub(super) last_failure: Option<Failure>,
    pub(super) is_cheater: bool,
    unsolicited_budget: TokenBucket,
}

impl Signer {
    pub(super) fn new(key: PublicKey) -> Self {
        Self {
            key,
            demotion: Demotion::default(),
            has_failed_check: false,
            has_failed_large_package: false,
            waiters: Waiters::default(),
            link: None,
            last_failure: None,
            is_cheater: false,
            unsolicited_budget: TokenBucket::new(UNSOLICITED_KIB_PER_SECOND, UNSOLICITED_BURST_KIB),
        }
    }

    /// Returns whether an invalid share of this signer was proven, in any group.
    pub fn is_cheater(&self) -> bool {
        self.is_cheater
    }

    /// Returns whether this signer is the likely cause of an invalid signature.
    pub fn is_suspect(&self) -> bool {
        self.is_cheater || self.has_failed_check
    }

    pub fn is_demoted_for_timeout(&self) -> bool {
        self.demotion.is_demoted() && self.last_failure == Some(Failure::Timeout)
    }

    pub fn get_ready_link(&self) -> Option<&Link> {
        self.link.as_ref().filter(|link| link.is_ready)
    }

    /// The signer must be connected.
    pub fn get_link_mut(&mut self) -> &mut Link {
        self.link.as_mut().expect("the signer is connected")
    }

    pub fn list_pending_rounds(&self) -> Vec<u64> {
        self.link
            .iter()
            .flat_map(Link::get_pending_rounds)
            .copied()
            .collect()
    }

    /// Returns the round counter and the cost of each attempt in which it is an expired member.
    pub fn iter_expired_rounds(&self) -> impl Iterator<Item = (&u64, &Cost)> {
        self.link.iter().flat_map(|link| &link.expired_rounds)
    }

    pub fn get_health(&self, now: Duration) -> Health {
        if self.link.as_ref().is_none_or(|link| link.is_silent(now)) {
            Health::Silent
        } else if self.demotion.is_demoted() {
            Health::Demoted
        } else {
            Health::Healthy
        }
    }

    /// Charges a message that is no awaited reply or pong. Returns false if the budget is spent.
    pub fn try_charge_message(&mut self, now: Duration, size_bytes: usize) -> bool {
        self.unsolicited_budget
            .try_take(now, size_bytes.div_ceil(1024).max(1) as f64)
    }

    /// Allows one more message, in which a used commitment may be replaced.
    pub fn refund_message(&mut self, now: Duration) {
        self.unsolicited_budget.add_tokens(now, 1.0);
    }
}
