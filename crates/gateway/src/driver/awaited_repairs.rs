//! Obtains the values without which the store applies no command.

use std::{fs, io, path::Path, time::Duration};

use bytes::Bytes;
use frostproof_replication::{RepairError, Replica};
use frostproof_store::{Scrubber, ValueQuery};
use futures::{StreamExt, stream};
use tokio::{
    runtime::Handle,
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::scrub::ScrubTask;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const REPAIRS_IN_FLIGHT: usize = 8;
/// A peer that has not applied a deletion yet has this long to supply its copy.
const DELETION_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Each attempt may download the state without its segments.
const MAX_DOWNLOAD_INTERVAL: Duration = Duration::from_secs(30);
/// After a restart that may have failed to replace the state, since each can interrupt the signing.
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(60);
/// In the store's directory. Passes the key of [`Unrepairable::DeletedAtPeer`] to the next process.
const OUTDATED_FILE_NAME: &str = "outdated";

/// Why no copy of an awaited value will arrive.
pub(super) enum Unrepairable {
    /// Retention has deleted it at each peer that has a value for this key.
    DeletedAtPeer(Bytes),
    /// This many are of recent requests, which no backup's segment has, and this gateway has no peer.
    OnlyCopy(usize),
}

impl ScrubTask {
    /// `has_restarted` tells whether the previous process ended with [`Unrepairable::DeletedAtPeer`].
    pub(super) async fn repair_awaited_values(self, has_restarted: bool) -> Unrepairable {
        tokio::select! {
            value_count = self.repair_until_loss() => Unrepairable::OnlyCopy(value_count),
            key = self.wait_for_replacement(has_restarted) => Unrepairable::DeletedAtPeer(key),
        }
    }

    /// Like [`wait_for_deletion`], but also waits until a restart can replace the state.
    async fn wait_for_replacement(&self, has_restarted: bool) -> Bytes {
        let earliest_restart = Instant::now() + MIN_RESTART_INTERVAL * u32::from(has_restarted);
        let (mut interval, mut last_cause) = (DELETION_CHECK_INTERVAL, None);
        let set_status = |status: &str| {
            let status = format!("a peer has deleted that data, and this gateway {status}");
            self.scrubber.set_replacement_status(status);
        };
        loop {
            let key = wait_for_deletion(&self.scrubber, &self.replica).await;
            if last_cause.is_none() {
                set_status("copies that peer's state");
            }
            match self.replica.prepare_state_replacement(key.clone()).await {
                // A repair may have arrived during the download.
                Ok(()) if !self.scrubber.is_apply_blocked() => last_cause = None,
                Ok(()) if Instant::now() >= earliest_restart => return key,
                Ok(()) => {
                    set_status("will restart to replace its state");
                    sleep_until(earliest_restart).await;
                }
                Err(cause) => {
                    set_status(&format!("cannot replace its state yet: {cause}"));
                    if last_cause.replace(cause.clone()).as_ref() != Some(&cause) {
                        tracing::error!(cause, "cannot replace this gateway's state yet");
                    }
                    sleep(interval).await;
                    interval = MAX_DOWNLOAD_INTERVAL.min(2 * interval);
                }
            }
        }
    }

    async fn repair_until_loss(&self) -> usize {
        let (mut interval, mut searched_keys) = (CHECK_INTERVAL, Vec::new());
        loop {
            let keys = self.scrubber.list_awaited_keys();
            if keys.is_empty() {
                interval = CHECK_INTERVAL;
                sleep(interval).await;
                continue;
            }
            self.damaged_values.set(keys.len() as i64);
            let mut repairs = stream::iter(keys)
                .map(async |key| (key.clone(), self.repair_value(key).await))
                .buffer_unordered(REPAIRS_IN_FLIGHT);
            let (mut failure_count, mut lost_keys) = (0, Vec::new());
            while let Some((key, result)) = repairs.next().await {
                failure_count += i64::from(result.is_err());
                if matches!(result, Err(RepairError::NoCopy)) && Scrubber::is_request_key(&key) {
                    lost_keys.push(key);
                }
            }
            self.damaged_values.set(failure_count);
            lost_keys.sort();
            if lost_keys
                .iter()
                .any(|key| searched_keys.binary_search(key).is_err())
            {
                match self.repair_from_log(lost_keys.clone()).await {
                    Ok(()) => searched_keys = lost_keys,
                    Err(error) => {
                        tracing::error!(%error, "cannot search the log for the damaged values")
                    }
                }
            } else if !lost_keys.is_empty() && !self.replica.has_peers() {
                return lost_keys.len();
            }
            sleep(interval).await;
            interval = MAX_RETRY_INTERVAL.min(interval * 3 / 2);
        }
    }

    async fn repair_from_log(&self, keys: Vec<Bytes>) -> io::Result<()> {
        let (scrubber, replica, runtime) = (
            self.scrubber.clone(),
            self.replica.clone(),
            Handle::current(),
        );
        let read_entries = move |index| runtime.block_on(replica.read_logged_commands(index));
        let repaired_count =
            spawn_blocking(move || scrubber.repair_from_log(&keys, read_entries)).await??;
        if repaired_count > 0 {
            self.repaired_values.inc_by(repaired_count as u64);
            tracing::warn!(
                repaired_count,
                "replaced damaged values from the log; check this disk"
            );
        }
        Ok(())
    }
}

/// Returns the key of a peer's proof that it has deleted a value for which a command keeps waiting.
/// No command waits while the boot gate downloads a snapshot, so this never interrupts that.
///
/// The first key suffices: retention deletes in
/// the order of the keys of each kind, and a repaired key makes room for the next.
async fn wait_for_deletion(scrubber: &Scrubber, replica: &Replica) -> Bytes {
    let find_first_key = || {
        (scrubber.list_awaited_keys().into_iter().next()).filter(|_| scrubber.is_apply_blocked())
    };
    loop {
        let key = find_first_key();
        sleep(DELETION_CHECK_INTERVAL).await;
        if let Some(key) = key.filter(|key| find_first_key().as_ref() == Some(key)) {
            let deletion_key = ValueQuery::Deletion(&key).build_key();
            let has_deletion = replica.has_peer_value(deletion_key.clone());
            if timeout(MAX_RETRY_INTERVAL, has_deletion).await == Ok(true) {
                return deletion_key;
            }
        }
    }
}

/// Needs no sync: a start without the file waits for the same value, and restarts again.
pub(super) fn write_outdated_state_key(state_directory: &Path, key: &[u8]) -> io::Result<()> {
    fs::write(state_directory.join(OUTDATED_FILE_NAME), key)
}

/// Returns what the previous process has passed to [`write_outdated_state_key`], and removes it.
pub(super) fn take_outdated_state_key(state_directory: &Path) -> io::Result<Option<Bytes>> {
    let path = state_directory.join(OUTDATED_FILE_NAME);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        key => {
            fs::remove_file(path)?;
            Ok(Some(key?.into()))
        }
    }
}
