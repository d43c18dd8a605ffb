//! Decides when a former leader closes its links.
//!
//! A node ignores lower terms, such as a restored cluster's, until its link to this gateway ends. After
//! a restore, the old cluster's leader never learns of a successor. A gateway that hears no node is
//! only cut off, and closing its links would add thousands of handshakes to its return.

use std::time::Duration;

use frostproof_flow::MAX_ELECTION_TIME;

#[derive(Default)]
pub(super) struct AnnouncedTerm {
    /// Connected nodes may still follow a term of this gateway.
    is_announced: bool,
    is_leaderless: bool,
    /// The first message of a signer or coordinator since this gateway has known no leader.
    leaderless_contact_at: Option<Duration>,
}

impl AnnouncedTerm {
    pub(super) fn record_announcement(&mut self) {
        self.is_announced = true;
    }

    pub(super) fn set_has_leader(&mut self, has_leader: bool) {
        self.is_leaderless = !has_leader;
        self.leaderless_contact_at.take_if(|_| has_leader);
    }

    pub(super) fn record_node_message(&mut self, now: Duration) {
        if self.is_leaderless {
            self.leaderless_contact_at.get_or_insert(now);
        }
    }

    /// Returns true, once for each announcement, if the links must be closed.
    pub(super) fn poll_withdrawal(&mut self, now: Duration) -> bool {
        (self.leaderless_contact_at).is_some_and(|time| now >= time + MAX_ELECTION_TIME)
            && std::mem::take(&mut self.is_announced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn term_is_withdrawn_only_if_nodes_are_heard_without_a_leader() {
        let get_time = |election_count| MAX_ELECTION_TIME * election_count;
        let mut term = AnnouncedTerm::default();
        term.record_announcement();
        term.record_node_message(get_time(0));
        term.set_has_leader(false);
        assert!(!term.poll_withdrawal(get_time(10)), "it is cut off");

        // At its return, it hears the nodes before it learns of its successor.
        term.record_node_message(get_time(10));
        assert!(!term.poll_withdrawal(get_time(10)));
        term.set_has_leader(true);
        assert!(!term.poll_withdrawal(get_time(20)));

        term.set_has_leader(false);
        term.record_node_message(get_time(20));
        term.record_node_message(get_time(21));
        assert!(term.poll_withdrawal(get_time(21)));
        assert!(!term.poll_withdrawal(get_time(22)));
    }
}
