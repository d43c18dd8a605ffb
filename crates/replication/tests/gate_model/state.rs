//! The state of the model.

/// Ballots start at 1.
pub type Ballot = u8;

/// Ordered like log ids. Entry 0 is the initial entry, which an empty log is taken to contain.
pub type EntryId = u8;

pub const MAX_ENTRY_COUNT: usize = 8;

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
    pub acknowledged: u8,
    pub probed_by: u8,
}

impl Replica {
    pub fn is_open(&self) -> bool {
        !matches!(self.phase, Phase::Probing { .. } | Phase::Copying { .. })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    pub replicas: [Replica; N],
    /// The predecessor of each entry that exists.
    pub parents: [Option<EntryId>; MAX_ENTRY_COUNT],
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
