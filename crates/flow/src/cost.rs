//! The one unit in which rounds and bytes are charged to their owner.

/// In bytes of payload.
pub type Cost = u64;

/// A round's fixed work takes about as long as sending and hashing this many bytes.
pub const ROUND_COST: Cost = 16 << 10;

/// Returns the cost of one round whose payload has `size_bytes`.
pub const fn compute_cost(size_bytes: usize) -> Cost {
    ROUND_COST + size_bytes as Cost
}

/// Small payloads queue apart from large ones, and never wait for bytes that those hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SizeClass {
    /// The payload costs no more than the round, so a limit on rounds bounds its bytes too.
    Small,
    Large,
}

impl SizeClass {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];

    pub fn from_size_bytes(size_bytes: usize) -> Self {
        match size_bytes as Cost <= ROUND_COST {
            true => Self::Small,
            false => Self::Large,
        }
    }
}
