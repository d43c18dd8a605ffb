//! P4's limit on the attempts of a request while its case is undecided.

use std::{collections::BTreeMap, time::Duration};

use frostproof_flow::Timers;
use frostproof_protocol::{Hash, RequestId};

/// P4: the attempts that a request may start after its invalid share was observed.
const FURTHER_ATTEMPT_COUNT: u32 = 2;
/// P4: how long a request waits for the outcome of a case. Until then, another report of the member
/// would add nothing.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(1);

/// A hold's id is the package hash of an unacknowledged transcript, or the id of an open case.
#[derive(Default)]
pub struct Holds {
    /// The request, and the attempts that it may still start.
    holds: BTreeMap<Hash, (RequestId, u32)>,
    timers: Timers<Hash>,
}

impl Holds {
    /// The further attempts belong to the coordinator that observed the share.
    pub fn add_hold(&mut self, now: Duration, id: Hash, request_id: RequestId, is_observer: bool) {
        self.holds
            .entry(id)
            .or_insert((request_id, FURTHER_ATTEMPT_COUNT * u32::from(is_observer)));
        match is_observer {
            // Each cheater of a round gets the whole time.
            true => self.timers.set(id, now + HOLD_TIME),
            false => self.timers.advance(id, now + HOLD_TIME),
        }
    }

    pub fn remove_hold(&mut self, id: Hash) -> Option<RequestId> {
        self.timers.cancel(id);
        Some(self.holds.remove(&id)?.0)
    }

    /// Returns `None` if the request has no hold.
    pub fn get_remaining_attempt_count(&self, request_id: RequestId) -> Option<u32> {
        self.holds
            .values()
            .filter(|hold| hold.0 == request_id)
            .map(|hold| hold.1)
            .min()
    }

    pub fn record_attempt(&mut self, request_id: RequestId) {
        for hold in self.holds.values_mut().filter(|hold| hold.0 == request_id) {
            hold.1 = hold
                .1
                .checked_sub(1)
                .expect("a held request starts no attempt");
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timers.get_next_deadline()
    }

    pub fn pop_expired(&mut self, now: Duration) -> Option<Hash> {
        self.timers.pop_expired(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_further_observation_extends_a_hold() {
        let (id, later) = (Hash([1; 32]), Duration::from_millis(15));
        for (is_observer, expected) in [(true, later + HOLD_TIME), (false, HOLD_TIME)] {
            let mut holds = Holds::default();
            for now in [Duration::ZERO, later] {
                holds.add_hold(now, id, RequestId([2; 16]), is_observer);
            }
            assert_eq!(holds.get_next_timeout(), Some(expected));
        }
    }
}
