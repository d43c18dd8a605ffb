//! The one unit in which rounds and bytes are charged to their owner.

/// In bytes of payload.
pub type Cost = u64;

/// A round's fixed work takes about as long as sending and hashing this many bytes.
pub const ROUND_COST: Cost = 16 << 10;

/// Returns the cost of one round whose payload has `size_bytes`.
pub const fn compute_cost(size_bytes: usize) -> Cost {
    ROUND_COST + size_bytes as Cost
}
