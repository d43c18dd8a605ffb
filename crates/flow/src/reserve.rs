//! The one rule for what bulk traffic leaves of a limit to other traffic.

/// The reserve is this fraction. It holds thousands of small items, and costs bulk traffic little.
const RESERVE_DIVISOR: usize = 8;

/// Returns the part of `limit` that bulk traffic may use.
pub const fn subtract_reserve(limit: usize) -> usize {
    limit - limit / RESERVE_DIVISOR
}
