//! P4's limit on the attempts of a request while its case is undecided.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use frostproof_flow::Timers;
use frostproof_protocol::{Hash, RequestId};

/// P4: the attempts that a request may start after its invalid share was observed.
const FURTHER_ATTEMPT_COUNT: u32 = 2;
/// P4: how long a request waits for the outcome of a case. Until then, another report of the member
/// would add nothing.
pub(super) const HOLD_TIME: Duration = Duration::from_secs(1);

struct Hold {
    /// The attempts that the request may still start.
    remaining_count: u32,
    /// The ids of the cases that the leader may open for this transcript.
    case_ids: Vec<Hash>,
}

/// A hold's id is the package hash of an unacknowledged transcript, or the id of an open case.
#[derive(Default)]
pub struct Holds {
    holds: BTreeMap<(RequestId, Hash), Hold>,
    /// By the hold's id.
    request_ids: BTreeMap<Hash, RequestId>,
    timers: Timers<Hash>,
}

fn get_key_range(request_id: RequestId) -> RangeInclusive<(RequestId, Hash)> {
    (request_id, Hash([0; 32]))..=(request_id, Hash([u8::MAX; 32]))
}

impl Holds {
    /// For an invalid share that this coordinator has observed. `case_id` is the hash of its proof.
    pub fn add_observation(
        &mut self,
        now: Duration,
        package_hash: Hash,
        case_id: Hash,
        request_id: RequestId,
    ) {
        let request_id = *self.request_ids.entry(package_hash).or_insert(request_id);
        let hold = self
            .holds
            .entry((request_id, package_hash))
            .or_insert(Hold {
                remaining_count: FURTHER_ATTEMPT_COUNT,
                case_ids: Vec::new(),
            });
        hold.case_ids.push(case_id);
        // Each cheater of a round gets the whole time.
        self.timers.set(package_hash, now + HOLD_TIME);
    }

    /// The further attempts belong to the coordinator that observed the share.
    pub fn add_case(&mut self, now: Duration, case_id: Hash, request_id: RequestId) {
        let request_id = *self.request_ids.entry(case_id).or_insert(request_id);
        let observation = (self.holds.range(get_key_range(request_id)))
            .map(|(_, hold)| hold)
            .find(|hold| hold.case_ids.contains(&case_id));
        let remaining_count = observation.map_or(0, |hold| hold.remaining_count);
        self.holds.entry((request_id, case_id)).or_insert(Hold {
            remaining_count,
            case_ids: Vec::new(),
        });
        self.timers.advance(case_id, now + HOLD_TIME);
    }

    pub fn remove_hold(&mut self, id: Hash) -> Option<RequestId> {
        self.timers.cancel(id);
        let request_id = self.request_ids.remove(&id)?;
        self.holds.remove(&(request_id, id));
        Some(request_id)
    }

    /// Returns `None` if the request has no hold.
    pub fn get_remaining_attempt_count(&self, request_id: RequestId) -> Option<u32> {
        (self.holds.range(get_key_range(request_id)))
            .map(|(_, hold)| hold.remaining_count)
            .min()
    }

    pub fn record_attempt(&mut self, request_id: RequestId) {
        for (_, hold) in self.holds.range_mut(get_key_range(request_id)) {
            hold.remaining_count =
                (hold.remaining_count.checked_sub(1)).expect("a held request starts no attempt");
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
                match is_observer {
                    true => holds.add_observation(now, id, Hash([3; 32]), RequestId([2; 16])),
                    false => holds.add_case(now, id, RequestId([2; 16])),
                }
            }
            assert_eq!(holds.get_next_timeout(), Some(expected));
        }
    }
}
