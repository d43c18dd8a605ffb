//! `apply` waits for what it lacks: a peer's or a backup's copy of a damaged value, or room for a segment.
//!
//! No timeout ends the wait. The next start would apply the same command again, so an exit would only
//! take away the process through which the copy arrives.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    SegmentError, StoreReader, backend::create_corruption_error, lost_segments::LostSegments,
    segments::parts::Part,
};

/// For causes that end without a repair, such as a full disk. The interval doubles between these.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const SEGMENT_REMEDY: &str = "it waits for a peer's copy, or for `frostproof gateway repair`";

/// While it exists, `apply` waits for repairs. Otherwise it fails at once, since nothing would end the wait.
#[must_use]
pub struct RepairGuard(Arc<Repairs>);

#[derive(Default)]
pub(crate) struct Repairs {
    state: Mutex<RepairState>,
    changed: Condvar,
}

#[derive(Default)]
pub(crate) struct RepairState {
    has_guard: bool,
    blocker: Option<Blocker>,
    /// Why the state is not replaced yet, if peers have deleted the value of `blocker`.
    replacement_status: Option<String>,
    /// Retention can delete the requests below it without a damaged file or value.
    pub(crate) deletable_end_sequence: u64,
    pub(crate) lost_segments: LostSegments,
}

/// What the running command waits for.
pub(crate) struct Blocker {
    pub(crate) description: String,
    /// Of the value whose repair ends the wait, if there is one.
    pub(crate) key: Option<Bytes>,
}

impl Drop for RepairGuard {
    fn drop(&mut self) {
        self.0.lock_state().has_guard = false;
        self.0.notify_change();
    }
}

impl Repairs {
    pub(crate) fn create_guard(self: &Arc<Self>) -> RepairGuard {
        self.lock_state().has_guard = true;
        RepairGuard(self.clone())
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, RepairState> {
        self.state.lock().expect("lock is not poisoned")
    }

    pub(crate) fn is_blocked(&self) -> bool {
        self.lock_state().blocker.is_some()
    }

    pub(crate) fn set_replacement_status(&self, status: String) {
        let mut state = self.lock_state();
        state.replacement_status = state.blocker.is_some().then_some(status);
    }

    pub(crate) fn notify_change(&self) {
        self.changed.notify_all();
    }

    /// Repeats `operation` while `find_blocker` accepts its error, and a [`RepairGuard`] exists.
    pub(crate) fn retry_while_blocked<T>(
        &self,
        mut operation: impl FnMut() -> io::Result<T>,
        find_blocker: impl Fn(&io::Error) -> Option<Blocker>,
    ) -> io::Result<T> {
        let mut result = operation();
        if result.is_ok() {
            return result;
        }
        let mut interval = MIN_RETRY_INTERVAL;
        while let Err(error) = &result
            && let Some(blocker) = find_blocker(error)
            && let mut state = self.lock_state()
            && state.has_guard
        {
            if state.blocker.replace(blocker).is_none() {
                tracing::error!(%error, "applying no command until this is repaired");
            }
            drop(self.changed.wait_timeout(state, interval));
            interval = MAX_RETRY_INTERVAL.min(2 * interval);
            result = operation();
        }
        let mut state = self.lock_state();
        (state.blocker, state.replacement_status) = (None, None);
        result
    }
}

impl StoreReader {
    /// Returns why the store applies no command, if that is damage or a full disk.
    pub fn describe_awaited_repair(&self) -> Option<String> {
        let describe_blocker = || {
            Some(
                self.repairs
                    .lock_state()
                    .blocker
                    .as_ref()?
                    .description
                    .clone(),
            )
        };
        let cause = self.describe_damaged_keys().or_else(describe_blocker)?;
        Some(match &self.repairs.lock_state().replacement_status {
            Some(status) => format!("{cause}; {status}"),
            None => cause,
        })
    }

    /// Returns the values without which the store applies no command.
    pub(crate) fn list_awaited_keys(&self) -> BTreeSet<Bytes> {
        let mut keys = self.lock_recent().damaged_keys.clone().unwrap_or_default();
        let state = self.repairs.lock_state();
        keys.extend(
            state
                .blocker
                .iter()
                .filter_map(|blocker| blocker.key.clone()),
        );
        keys
    }

    /// Returns once each value that was damaged at the load is repaired.
    pub(crate) fn wait_for_damaged_keys(&self) -> io::Result<()> {
        let check_keys = || {
            (self.describe_damaged_keys())
                .map_or(Ok(()), |cause| Err(create_corruption_error(cause)))
        };
        let find_blocker = |error: &io::Error| {
            let description = error.to_string();
            Some(Blocker {
                description,
                key: None,
            })
        };
        self.repairs.retry_while_blocked(check_keys, find_blocker)
    }

    /// Repeats `read` while it can neither read an index file nor build it again.
    pub(crate) fn read_with_repair<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        self.repairs.retry_while_blocked(read, |error| {
            let error = error.get_ref()?.downcast_ref::<SegmentError>()?;
            Some(Blocker {
                description: format!(
                    "a command needs a damaged index file, and {}; {SEGMENT_REMEDY}",
                    error.describe_for_client()
                ),
                key: Some(Part::Index.build_key(error.get_number())),
            })
        })
    }

    fn describe_damaged_keys(&self) -> Option<String> {
        let recent = self.lock_recent();
        let keys = recent
            .damaged_keys
            .as_ref()
            .filter(|keys| !keys.is_empty())?;
        Some(match keys.iter().find_map(|key| Part::parse_key(key)) {
            Some((number, _)) => {
                format!("both files of segment {number} are damaged or missing; {SEGMENT_REMEDY}")
            }
            None => format!(
                "{} values of recent requests fail their checksum; it waits for a peer's copy",
                keys.len()
            ),
        })
    }
}
