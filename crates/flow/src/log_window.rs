//! How requests and cases share the replicated log with other commits.

/// What one queue may have in the log ahead of a new command: 8 ms of a gigabit link.
pub const WINDOW_BYTES: usize = 1 << 20;
/// Every other commit waits while a large payload is in the log. So if there are others, the next
/// one follows after this many times the duration of its commit.
pub const PAUSE_FACTOR: u32 = 3;
