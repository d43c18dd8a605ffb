//! Chooses one signing set. Ranking only orders members; it removes none (S2).

use std::time::Duration;

use frostproof_protocol::MemberIndex;

/// Lower is better. A request waits for capacity within a rank, and never moves to a worse rank
/// only because the better one is busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Grows with the member's failures for this request. Proven cheaters start above zero.
    pub penalty: u16,
    pub health: Health,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy,
    Demoted,
    /// Nothing has arrived from the signer since it missed a timeout.
    Unresponsive,
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub member: MemberIndex,
    pub rank: Rank,
    /// Orders the members of one rank: the expected latency plus a random term.
    pub cost: Duration,
    /// Whether the signer has a commitment and room in its window.
    pub has_capacity: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    /// `worst_rank` is the highest rank in `mask`.
    Selected { mask: u64, worst_rank: Rank },
    /// A set exists once some members of `mask` have capacity.
    Blocked { mask: u64 },
    /// There are fewer than `count` candidates.
    Unavailable,
}

/// Chooses `count` members, which must be at least 1.
pub fn select_members(candidates: &mut [Candidate], count: usize) -> Selection {
    candidates.sort_unstable_by_key(|candidate| (candidate.rank, candidate.cost, candidate.member));
    let Some(worst_rank) = candidates.get(count - 1).map(|candidate| candidate.rank) else {
        return Selection::Unavailable;
    };
    let (mut selected_mask, mut blocked_mask) = (0_u64, 0);
    for candidate in candidates.iter() {
        if candidate.rank > worst_rank {
            break;
        }
        if !candidate.has_capacity {
            blocked_mask |= 1 << candidate.member;
            continue;
        }
        selected_mask |= 1 << candidate.member;
        if selected_mask.count_ones() as usize == count {
            return Selection::Selected {
                mask: selected_mask,
                worst_rank,
            };
        }
    }
    Selection::Blocked { mask: blocked_mask }
}

/// Returns the indices of the set bits of `mask`, in ascending order.
pub fn iter_members(mut mask: u64) -> impl Iterator<Item = MemberIndex> {
    std::iter::from_fn(move || {
        let member = (mask != 0).then(|| mask.trailing_zeros() as MemberIndex)?;
        mask &= mask - 1;
        Some(member)
    })
}

pub fn has_member(mask: u64, member: MemberIndex) -> bool {
    mask >> member & 1 == 1
}
