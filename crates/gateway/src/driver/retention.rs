//! The local inputs of retention: this gateway's `retention_days`, and the running time that it
//! counted under release 0.3.0.

use std::{
    fs, io,
    num::{NonZeroU32, NonZeroU64},
    path::Path,
    time::Duration,
};

use frostproof_protocol::{Hash, PublicKey};
use frostproof_replication::Replica;
use frostproof_store::{LocalRunningTime, StoreReader};

/// Kept in the log's directory, since its sequences apply only to the history of that log.
pub(super) const RUNNING_TIME_FILE_NAME: &str = "running-time";
const FORMAT_VERSION: u8 = 1;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Keeps this gateway's setting in the replicated policy. Never returns.
pub(super) async fn publish_setting(
    own_key: PublicKey,
    retention_days: Option<NonZeroU32>,
    replica: Replica,
    reader: StoreReader,
) {
    let period = retention_days.and_then(|days| NonZeroU64::new(86_400 * u64::from(days.get())));
    let mut has_warned = false;
    loop {
        let policy = reader.get_retention_policy();
        if reader.get_command_version() >= 4
            && let Some(command) = policy.create_setting_command(own_key, period)
        {
            // The next check repeats a proposal that fails or conflicts.
            let _ = replica.propose(command.encode()).await;
        }
        if !has_warned && period.is_some() && policy.admin_period.is_some_and(|set| set != period) {
            has_warned = true;
            tracing::warn!(
                "retention_days has no effect, since an admin has set another period with `frostproof retention`"
            );
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Without a usable file, the count starts at 0, which only delays deletion.
pub(super) fn load_local_running_time(log_directory: &Path) -> LocalRunningTime {
    let path = log_directory.join(RUNNING_TIME_FILE_NAME);
    let result = fs::read(&path).and_then(|bytes| {
        decode_running_time(&bytes).ok_or_else(|| io::Error::other("wrong checksum or version"))
    });
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read {}; ignoring it", path.display());
        }
        LocalRunningTime::default()
    })
}

fn decode_running_time(bytes: &[u8]) -> Option<LocalRunningTime> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (version, running_time): (u8, LocalRunningTime) = borsh::from_slice(content).ok()?;
    (Hash::digest(content).0 == *checksum && version == FORMAT_VERSION).then_some(running_time)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_of_release_0_3_is_read_unless_it_is_damaged() {
        let content = borsh::to_vec(&(1_u8, 90_u64, vec![(60_u64, 5_u64)])).unwrap();
        let bytes = [&content[..], &Hash::digest(&content).0].concat();
        let expected = LocalRunningTime {
            running_ms: 90,
            marks: vec![(60, 5)],
        };
        assert_eq!(decode_running_time(&bytes), Some(expected));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert_eq!(decode_running_time(&damaged), None);
        }
    }
}
