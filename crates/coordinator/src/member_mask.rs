//! Sets of a group's members. Bit i of a mask is member index i.

use frostproof_protocol::MemberIndex;

/// Returns the members of `mask`, in ascending order.
pub fn iter_members(mut mask: u64) -> impl Iterator<Item = MemberIndex> {
    std::iter::from_fn(move || {
        let member = (mask != 0).then(|| mask.trailing_zeros() as MemberIndex)?;
        mask &= mask - 1;
        Some(member)
    })
}

pub fn build_mask(members: impl IntoIterator<Item = MemberIndex>) -> u64 {
    members
        .into_iter()
        .fold(0, |mask, member| mask | 1 << member)
}

pub fn has_member(mask: u64, member: MemberIndex) -> bool {
    mask >> member & 1 == 1
}
