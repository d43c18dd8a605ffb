//! `apply` waits for a peer's copy of what it needs. Exiting would not help: the next start replays the
//! same command before any repair.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use crate::{SegmentError, StoreReader, segments::parts::Part};

/// Without progress. Commands are applied only while a majority is connected, so it suffices for a call to each peer.
pub(crate) const REPAIR_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_COUNT: u32 = 100;

impl StoreReader {
    /// Returns why the store applies no command, if that is damage.
    pub fn describe_awaited_repair(&self) -> Option<String> {
        let recent = self.lock_recent();
        let Some(keys) = recent.damaged_keys.as_ref().filter(|keys| !keys.is_empty()) else {
            return recent.awaited_segment.clone();
        };
        Some(match keys.iter().find_map(|key| Part::parse_key(key)) {
            Some((number, _)) => format!("both files of segment {number} are damaged or missing"),
            None => format!(
                "{} values of recent requests fail their checksum",
                keys.len()
            ),
        })
    }

    /// Repeats `read` while it can neither read an index file nor build it again. Its failure has noted
    /// the damage, for which the maintenance asks the peers.
    pub(crate) fn read_with_repair<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut deadline = None;
        let result = loop {
            let result = read();
            let Some(error) = (result.as_ref().err())
                .and_then(|error| error.get_ref()?.downcast_ref::<SegmentError>())
            else {
                break result;
            };
            if deadline.is_none() {
                tracing::error!(%error, "a command needs a damaged index file; asking the peers for it");
                let cause = format!(
                    "an index file is damaged, and {}",
                    error.describe_for_client()
                );
                self.lock_recent().awaited_segment = Some(cause);
            }
            if Instant::now() >= *deadline.get_or_insert_with(|| Instant::now() + REPAIR_TIMEOUT) {
                break result;
            }
            thread::sleep(REPAIR_TIMEOUT / RETRY_COUNT);
        };
        if deadline.is_some() {
            self.lock_recent().awaited_segment = None;
        }
        result
    }
}
