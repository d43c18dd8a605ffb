//! The order in which every role serves requests.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Priority;

/// The most urgent class is the least. A class is only a hint: nothing signs or hashes it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum TrafficClass {
    /// A live request that arrived alone, or with few others of its group.
    #[default]
    Single,
    /// One of many live requests of one group that arrived together.
    Release,
    Backfill,
}

impl TrafficClass {
    /// In the order of the discriminants.
    pub const ALL: [Self; 3] = [Self::Single, Self::Release, Self::Backfill];
}

impl From<Priority> for TrafficClass {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Normal => Self::Single,
            Priority::Backfill => Self::Backfill,
        }
    }
}
