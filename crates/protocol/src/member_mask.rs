//! A set of one group's members.

use std::{
    fmt,
    ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Not},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::MemberIndex;

/// A set of member indexes. It is encoded as a `u64` whose bit i is member index i.
///
/// Every index must be below [`MAX_MEMBER_COUNT`](crate::MAX_MEMBER_COUNT).
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct MemberMask(u64);

impl MemberMask {
    pub const EMPTY: Self = Self(0);

    pub const fn from_bits(bits: u64) -> Self {
        Self(bits)
    }

    pub const fn to_bits(self) -> u64 {
        self.0
    }

    #[inline]
    pub fn from_member(member: impl Into<usize>) -> Self {
        Self(1 << member.into())
    }

    #[inline]
    pub fn contains(self, member: impl Into<usize>) -> bool {
        self.0 >> member.into() & 1 == 1
    }

    #[inline]
    pub fn insert(&mut self, member: impl Into<usize>) {
        *self |= Self::from_member(member);
    }

    #[inline]
    pub fn remove(&mut self, member: impl Into<usize>) {
        *self &= !Self::from_member(member);
    }

    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns the members in ascending order.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = MemberIndex> {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let member = (bits != 0).then(|| bits.trailing_zeros() as MemberIndex)?;
            bits &= bits - 1;
            Some(member)
        })
    }
}

impl<T: Into<usize>> FromIterator<T> for MemberMask {
    fn from_iter<I: IntoIterator<Item = T>>(members: I) -> Self {
        (members.into_iter()).fold(Self::EMPTY, |mask, member| mask | Self::from_member(member))
    }
}

impl fmt::Debug for MemberMask {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

impl BitOr for MemberMask {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for MemberMask {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// The complement also has the indexes beyond the group's size.
impl Not for MemberMask {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl BitOrAssign for MemberMask {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAndAssign for MemberMask {
    #[inline]
    fn bitand_assign(&mut self, other: Self) {
        self.0 &= other.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mask_is_encoded_as_the_bits_of_its_members() {
        let mask = MemberMask::from_iter([63_u8, 0, 9]);
        let bits: u64 = 1 << 63 | 1 << 9 | 1;
        assert_eq!(borsh::to_vec(&mask).unwrap(), bits.to_le_bytes());
        assert_eq!(serde_json::to_string(&mask).unwrap(), bits.to_string());
        assert_eq!(Vec::from_iter(mask.iter()), [0, 9, 63]);
    }
}
