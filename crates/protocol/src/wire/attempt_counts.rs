//! P4: how many attempts of one request each member has spoiled, or may turn out to have spoiled.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::MemberMask;

/// For one member and one request, at all coordinators together.
pub const MAX_SPOILED_ATTEMPT_COUNT: usize = 3;
/// At one coordinator, apart from covering sets. The remaining attempt is for the next coordinator, which
/// then waits for no report.
pub const MAX_LOCAL_ATTEMPT_COUNT: usize = MAX_SPOILED_ATTEMPT_COUNT - 1;

/// A count for each member, which saturates at [`MAX_SPOILED_ATTEMPT_COUNT`]. Element i has the
/// members whose count exceeds i.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttemptCounts([MemberMask; MAX_SPOILED_ATTEMPT_COUNT]);

impl AttemptCounts {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn add_attempt(&mut self, mut member_mask: MemberMask) {
        for mask in &mut self.0 {
            (*mask, member_mask) = (*mask | member_mask, *mask & member_mask);
        }
    }

    /// Adds at most `max_count` for each member of `member_mask`, whatever bits `other` has.
    pub fn add_counts(&mut self, other: &Self, member_mask: MemberMask, max_count: usize) {
        for mask in other.0.iter().take(max_count) {
            self.add_attempt(*mask & member_mask);
        }
    }

    /// Returns the members whose count is at least `min_count`, which must be 1, 2 or 3.
    pub fn get_mask(&self, min_count: usize) -> MemberMask {
        self.0[min_count - 1]
    }
}

impl FromIterator<MemberMask> for AttemptCounts {
    fn from_iter<I: IntoIterator<Item = MemberMask>>(member_masks: I) -> Self {
        let mut counts = Self::default();
        (member_masks.into_iter()).for_each(|mask| counts.add_attempt(mask));
        counts
    }
}
