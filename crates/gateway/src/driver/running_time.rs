//! Retention that reads no wall clock: a request expires once this gateway has run for the retention
//! period since it saw that request finished. A single gateway has no other trustworthy measure, and
//! in a cluster it overrides a finish time in the future.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_node::ClusterClock;
use frostproof_protocol::Hash;
use frostproof_provision::files::{Access, replace_file};
use frostproof_replication::Replica;
use frostproof_store::{Command, StoreReader};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

/// Kept in the log's directory, since its sequences apply only to the history of that log.
pub(super) const RUNNING_TIME_FILE_NAME: &str = "running-time";
const FORMAT_VERSION: u8 = 1;
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A longer tick counts only for this much, so a jump of the monotonic clock expires nothing.
const MAX_TICK_DURATION: Duration = Duration::from_secs(10);
const SAVE_INTERVAL_MS: u64 = 60_000;
const WARNING_INTERVAL_MS: u64 = 3_600_000;
/// The interval between two marks grows to this fraction of their age, which bounds their number.
const AGE_PER_INTERVAL: u64 = 100;

/// All requests below `end_sequence` had finished when the gateway had run for `running_ms`.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Mark {
    running_ms: u64,
    end_sequence: u64,
}

#[derive(Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct RunningTime {
    /// The sum over all starts.
    running_ms: u64,
    /// In ascending order.
    marks: Vec<Mark>,
}

impl RunningTime {
    fn add_tick(&mut self, duration: Duration) {
        self.running_ms += duration.min(MAX_TICK_DURATION).as_millis() as u64;
    }

    fn add_mark(&mut self, end_sequence: u64) {
        if end_sequence <= self.marks.last().map_or(0, |mark| mark.end_sequence) {
            return;
        }
        let running_ms = self.running_ms;
        self.marks.push(Mark {
            running_ms,
            end_sequence,
        });
        // The requests of a removed mark expire with the next one.
        let mut index = 1;
        while let Some(&[previous, _, next]) = self.marks.get(index - 1..index + 2) {
            let age_ms = running_ms - next.running_ms;
            match next.running_ms - previous.running_ms <= age_ms / AGE_PER_INTERVAL {
                true => drop(self.marks.remove(index)),
                false => index += 1,
            }
        }
    }

    /// Returns the sequence below which all requests finished at least `retention` ago.
    fn get_expired_end_sequence(&self, retention: Duration) -> u64 {
        let is_expired =
            |mark: &&Mark| u128::from(self.running_ms - mark.running_ms) >= retention.as_millis();
        (self.marks.iter().rfind(is_expired)).map_or(0, |mark| mark.end_sequence)
    }

    fn encode(&self) -> Vec<u8> {
        let content = borsh::to_vec(&(FORMAT_VERSION, self)).expect("the marks are few");
        [&content[..], &Hash::digest(&content).0].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let (version, running_time): (u8, Self) = borsh::from_slice(content).ok()?;
        (Hash::digest(content).0 == *checksum && version == FORMAT_VERSION).then_some(running_time)
    }

    /// Without a usable file, the count starts again, which only delays deletion.
    fn load(path: &Path) -> Self {
        let result = fs::read(path).and_then(|bytes| {
            Self::decode(&bytes).ok_or_else(|| io::Error::other("wrong checksum or version"))
        });
        result.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {}; counting from 0", path.display());
            }
            Self::default()
        })
    }
}

/// Keeps a cluster from trusting the finish times of the single gateway that it has grown from.
fn create_confirmation_command(reader: &StoreReader, clock: &ClusterClock) -> Option<Command> {
    let is_confirmed = clock.has_peers();
    let is_known = !is_confirmed || clock.get_confirmed_unix_ms().is_some();
    (is_known
        && reader.get_command_version() >= 3
        && reader.is_clock_confirmed().ok()? != is_confirmed)
        .then_some(Command::SetClockConfirmation { is_confirmed })
}

/// Returns whether the wall clocks would delete the oldest request if its finish time were confirmed.
fn is_retention_delayed(reader: &StoreReader, clock: &ClusterClock, retention: Duration) -> bool {
    let now_unix_ms = clock.get_confirmed_unix_ms().unwrap_or(0);
    let cutoff_unix_ms = now_unix_ms.saturating_sub(retention.as_millis() as u64);
    let finish_time = reader.read_oldest_finish_time();
    matches!(finish_time, Ok(Some((unix_ms, false))) if unix_ms < cutoff_unix_ms)
}

/// A leader with a new disk has too little running time, so a follower applies its own, but only if
/// the oldest request blocks the leader's cutoff. The period is never shorter than the leader's.
fn get_follower_retention(
    reader: &StoreReader,
    clock: &ClusterClock,
    retention: Duration,
) -> Option<Duration> {
    let cutoff_unix_ms = reader.get_prune_cutoff_unix_ms()?;
    let now_unix_ms = clock.get_event_unix_ms();
    let leader_retention = Duration::from_millis(now_unix_ms.checked_sub(cutoff_unix_ms)?);
    let (finish_unix_ms, is_confirmed) = reader.read_oldest_finish_time().ok()??;
    let is_blocked =
        finish_unix_ms > now_unix_ms || (!is_confirmed && finish_unix_ms < cutoff_unix_ms);
    (is_blocked && clock.is_event_time_confirmed(now_unix_ms))
        .then_some(retention.max(leader_retention))
}

/// Also counts without `retention`, so that a later setting applies at once. Never returns.
pub(super) async fn expire_requests(
    path: PathBuf,
    retention: Option<Duration>,
    replica: Replica,
    reader: StoreReader,
    clock: Arc<ClusterClock>,
) {
    let mut running_time = RunningTime::load(&path);
    let (mut next_save_ms, mut next_warning_ms) = (0, 0);
    let mut last_tick_at = Instant::now();
    loop {
        sleep(TICK_INTERVAL).await;
        // Before the clock is read, so that no mark precedes the outcomes that it covers.
        let end_sequence = reader.get_first_pending_sequence();
        let now = Instant::now();
        running_time.add_tick(now - std::mem::replace(&mut last_tick_at, now));
        // `gateway init` expects no file in the directory of a gateway without a cluster.
        if end_sequence > 0 && running_time.running_ms >= next_save_ms {
            next_save_ms = running_time.running_ms + SAVE_INTERVAL_MS;
            running_time.add_mark(end_sequence);
            let (path, bytes) = (path.clone(), running_time.encode());
            let save = move || replace_file(&path, Access::Public, &bytes);
            if let Ok(Err(error)) = spawn_blocking(save).await {
                tracing::warn!(%error, "cannot save the running time");
            }
        }
        let is_leading = replica.watch_status().borrow().leading_term.is_some();
        if is_leading && let Some(command) = create_confirmation_command(&reader, &clock) {
            let _ = replica.propose(command.encode()).await;
        }
        let Some(retention) = retention.and_then(|retention| match is_leading {
            true => Some(retention),
            false => get_follower_retention(&reader, &clock, retention),
        }) else {
            continue;
        };
        let expired_end_sequence = running_time.get_expired_end_sequence(retention);
        if let Some(command) = reader.create_expiry_command(expired_end_sequence) {
            // The next tick repeats a failed proposal.
            let _ = replica.propose(command.encode()).await;
        } else if is_leading
            && running_time.running_ms >= next_warning_ms
            && is_retention_delayed(&reader, &clock, retention)
        {
            next_warning_ms = running_time.running_ms + WARNING_INTERVAL_MS;
            tracing::warn!(
                running_hours = running_time.running_ms / 3_600_000,
                "retention deletes nothing: no second clock confirmed the oldest request's finish time, so it expires once a gateway has run for `retention_days` since it saw that request"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_hours(24);

    #[test]
    fn requests_expire_never_early_and_at_most_one_percent_late() {
        const HOUR_COUNT: u64 = 24 * 400;
        let mut running_time = RunningTime::default();
        // One request finishes in each hour.
        for hour_count in 1..=HOUR_COUNT {
            running_time.running_ms += 3_600_000;
            running_time.add_mark(hour_count);
        }
        assert!(running_time.marks.len() < 1000);
        for day_count in 1..400 {
            let end_sequence = running_time.get_expired_end_sequence(DAY * day_count);
            let retention_hours = 24 * u64::from(day_count);
            let expected_ages = retention_hours..=retention_hours * 101 / 100;
            assert!(expected_ages.contains(&(HOUR_COUNT - end_sequence)));
        }
    }

    #[test]
    fn jump_of_the_monotonic_clock_expires_nothing() {
        let mut running_time = RunningTime::default();
        running_time.add_mark(5);
        running_time.add_tick(400 * DAY);
        assert_eq!(running_time.get_expired_end_sequence(DAY), 0);
    }

    #[test]
    fn damaged_file_is_not_used() {
        let mut running_time = RunningTime::default();
        running_time.add_mark(5);
        let bytes = running_time.encode();
        assert_eq!(RunningTime::decode(&bytes), Some(running_time));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert_eq!(RunningTime::decode(&damaged), None);
        }
    }
}
