//! The part of the open-file limit that strangers can use. A node exits if it cannot open its files.

use std::io;

/// A gateway has four listeners, and needs most descriptors for its links and its files.
const LISTENER_SHARE_DIVISOR: usize = 16;
/// Enough for the members of a large registry to reconnect within two handshake durations.
const MAX_LISTENER_SHARE: usize = 2048;

pub fn get_open_file_limit() -> io::Result<usize> {
    let soft_limit = rlimit::Resource::NOFILE.get_soft()?;
    Ok(soft_limit.try_into().unwrap_or(usize::MAX))
}

/// Returns how many connections one listener may hold for peers that have not authenticated.
pub fn get_max_unauthenticated_connections() -> io::Result<usize> {
    Ok((get_open_file_limit()? / LISTENER_SHARE_DIVISOR).clamp(1, MAX_LISTENER_SHARE))
}
