//! The state of the model.

/// Ballots start at 1.
pub type Ballot = u8;

/// Ordered like log ids. Entry 0 is the initial entry, which an empty log is taken to contain.
pub type EntryId = u8;

pub const MAX_ENTRY_COUNT: usize = 10;

/// A bit set of the two voter sets of a membership change.
pub type Halves = u8;
pub const OLD: Halves = 1;
pub const NEW: Halves = 2;
pub const BOTH: Halves = OLD | NEW;
/// The old voters, before the entry that adds the other replicas as learners.
pub const OLD_WITHOUT_LEARNERS: Halves = OLD | 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    Follower,
    Candidate,
    Leader {
        flushed: EntryId,
    },
    /// `sweep_bit` marks the probed peers in their `probed_by`.
    Probing {
        sweep_bit: u8,
        highest_vote: Ballot,
        target: EntryId,
    },
    Copying {
        target: EntryId,
    },
    Stopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub phase: Phase,
    pub vote: Ballot,
    pub last: EntryId,
    pub purged: EntryId,
    /// From a rollback until the gate opens. Not visible to the protocol.
    pub is_stale: bool,
    /// Bit sets of ballots: those that this replica used, and those whose candidate holds its vote.
    pub owned: u8,
    pub granted: u8,
    /// Bit set of the entries whose leader holds this replica's acknowledgement.
    pub acknowledged: u16,
    pub probed_by: u8,
    /// Bit set of the entries that existed when it started, until its gate opens.
    pub earlier_entries: u16,
    /// The voter sets that contain it.
    pub halves: Halves,
    /// Declared lost, although it may still run.
    pub is_lost: bool,
    /// It exchanges no message with the lost replica.
    pub has_fence: bool,
    /// It has received the declaration since its start.
    pub skips_lost_peer: bool,
}

impl Replica {
    pub fn can_reach(&self, other: &Self) -> bool {
        !(self.is_lost && other.has_fence || other.is_lost && self.has_fence)
    }

    pub fn is_open(&self) -> bool {
        !matches!(
            self.phase,
            Phase::Probing { .. } | Phase::Copying { .. } | Phase::Stopped
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    pub replicas: [Replica; N],
    /// The predecessor of each entry that exists.
    pub parents: [Option<EntryId>; MAX_ENTRY_COUNT],
    /// The voter sets in effect for the log that ends at each entry.
    pub memberships: [Halves; MAX_ENTRY_COUNT],
    /// A replica has been stopped or declared lost.
    pub has_removed_replica: bool,
    pub committed: EntryId,
    pub restart_count: u8,
    pub compaction_count: u8,
    pub has_lost_entry: bool,
    pub has_reused_ballot: bool,
}

impl<const N: usize> State<N> {
    /// Returns the entries of the log that ends at `last`, newest first.
    pub fn list_entries(&self, last: EntryId) -> impl Iterator<Item = EntryId> {
        std::iter::successors(Some(last), |entry| self.parents[*entry as usize])
    }

    pub fn contains_entry(&self, last: EntryId, entry: EntryId) -> bool {
        self.list_entries(last).any(|other| other == entry)
    }

    pub fn count_replicas(&self, is_match: impl Fn(&Replica) -> bool) -> usize {
        self.replicas
            .iter()
            .filter(|replica| is_match(replica))
            .count()
    }

    /// Returns whether the matching replicas are a majority of each voter set in effect at `last`.
    pub fn has_quorum(&self, last: EntryId, is_match: impl Fn(&Replica) -> bool) -> bool {
        let membership = self.memberships[last as usize];
        [OLD, NEW]
            .into_iter()
            .filter(|half| membership & half != 0)
            .all(|half| {
                let is_voter = |replica: &Replica| replica.halves & half != 0;
                2 * self.count_replicas(|replica| is_voter(replica) && is_match(replica))
                    > self.count_replicas(is_voter)
            })
    }

    pub fn list_created_entries(&self) -> impl Iterator<Item = EntryId> {
        (0..MAX_ENTRY_COUNT as u8)
            .filter(|entry| *entry == 0 || self.parents[*entry as usize].is_some())
    }

    /// Makes the log of replica `index` contain `entry`, truncating it if they conflict.
    pub fn store_entry(&mut self, index: usize, entry: EntryId) {
        if !self.contains_entry(self.replicas[index].last, entry) {
            self.replicas[index].last = entry;
        }
    }

    pub fn start_sweep(&mut self, index: usize, sweep_bit: u8) {
        self.replicas[index].phase = Phase::Probing {
            sweep_bit,
            highest_vote: 0,
            target: 0,
        };
        self.replicas
            .iter_mut()
            .for_each(|replica| replica.probed_by &= !sweep_bit);
    }

    pub fn find_free_sweep_bit(&self) -> u8 {
        let is_used = |bit| {
            self.count_replicas(|replica| matches!(replica.phase, Phase::Probing { sweep_bit, .. } if sweep_bit == bit)) > 0
        };
        (0..N)
            .map(|shift| 1 << shift)
            .find(|bit| !is_used(*bit))
            .unwrap()
    }
}
