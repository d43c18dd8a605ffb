//! Decides whether a new request is accepted, before it is acknowledged.
//!
//! The load is the replicated pending requests plus this gateway's proposals in flight. The upper
//! half of the total limits is reserved for groups with few pending requests, so that groups that
//! are busy, or that cannot sign, do not block the others.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use frostproof_protocol::{Name, Priority};
use frostproof_store::{PendingLoad, StoreReader};

use crate::{
    AdmissionLimits,
    problem::{ErrorCode, Problem},
};

/// A group below this fraction of its limits may use the reserved half.
const LIGHT_GROUP_DIVISOR: usize = 64;
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Admission {
    limits: AdmissionLimits,
    reader: StoreReader,
    data_dir: PathBuf,
    in_flight: Mutex<InFlightLoad>,
    last_disk_check: Mutex<Option<(Instant, Result<(), Problem>)>>,
}

#[derive(Default)]
struct InFlightLoad {
    total: PendingLoad,
    groups: HashMap<Name, PendingLoad>,
}

/// Counts one request as in flight until it is dropped.
pub(crate) struct Reservation {
    admission: Arc<Admission>,
    group: Name,
    size_bytes: usize,
}

impl Admission {
    pub fn new(limits: AdmissionLimits, reader: StoreReader, data_dir: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            limits,
            reader,
            data_dir,
            in_flight: Mutex::default(),
            last_disk_check: Mutex::default(),
        })
    }

    pub fn reserve_capacity(
        self: &Arc<Self>,
        group: &Name,
        priority: Priority,
        size_bytes: usize,
    ) -> Result<Reservation, Problem> {
        self.check_disk_space()?;
        // The store is read under the lock, so a request that moves from in flight to pending is
        // counted at least once.
        let mut in_flight = self.lock_in_flight();
        let (pending_total, pending_group) = self.reader.get_pending_loads(group);
        let InFlightLoad { total, groups } = &mut *in_flight;
        let group_load = groups.entry(group.clone()).or_default();
        check_limits(
            &self.limits,
            priority,
            size_bytes,
            add_loads(pending_total, *total),
            add_loads(pending_group, *group_load),
        )?;
        for load in [total, group_load] {
            *load = add_loads(
                *load,
                PendingLoad {
                    request_count: 1,
                    size_bytes,
                },
            );
        }
        Ok(Reservation {
            admission: self.clone(),
            group: group.clone(),
            size_bytes,
        })
    }

    fn check_disk_space(&self) -> Result<(), Problem> {
        let mut last_check = self
            .last_disk_check
            .lock()
            .expect("disk check lock is poisoned");
        last_check.take_if(|(checked_at, _)| checked_at.elapsed() >= DISK_CHECK_INTERVAL);
        last_check
            .get_or_insert_with(|| (Instant::now(), self.measure_disk_space()))
            .1
            .clone()
    }

    fn measure_disk_space(&self) -> Result<(), Problem> {
        let free_bytes = frostproof_node::get_free_disk_bytes(&self.data_dir)?;
        let min_bytes = self.limits.min_free_disk_bytes;
        if free_bytes >= min_bytes {
            return Ok(());
        }
        let detail = format!(
            "this gateway's disk has {free_bytes} bytes free, below http.admission.min_free_disk_bytes ({min_bytes})"
        );
        Err(Problem::new(ErrorCode::DiskFull, detail))
    }

    fn lock_in_flight(&self) -> MutexGuard<'_, InFlightLoad> {
        self.in_flight.lock().expect("admission lock is poisoned")
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut in_flight = self.admission.lock_in_flight();
        let InFlightLoad { total, groups } = &mut *in_flight;
        for load in groups.get_mut(&self.group).into_iter().chain([total]) {
            load.request_count -= 1;
            load.size_bytes -= self.size_bytes;
        }
    }
}

fn add_loads(left: PendingLoad, right: PendingLoad) -> PendingLoad {
    PendingLoad {
        request_count: left.request_count + right.request_count,
        size_bytes: left.size_bytes + right.size_bytes,
    }
}

/// `total` and `group` are the loads without the new request of `size_bytes`.
fn check_limits(
    limits: &AdmissionLimits,
    priority: Priority,
    size_bytes: usize,
    total: PendingLoad,
    group: PendingLoad,
) -> Result<(), Problem> {
    let is_light_group = group.request_count
        <= limits.max_pending_requests_per_group / LIGHT_GROUP_DIVISOR
        && group.size_bytes <= limits.max_pending_bytes_per_group / LIGHT_GROUP_DIVISOR;
    let (total_eighths, group_eighths) = match priority {
        Priority::Normal if is_light_group => (8, 8),
        Priority::Normal => (4, 8),
        Priority::Backfill => (3, 6),
    };
    let check = |code, owner, load: PendingLoad, max_count: usize, max_bytes: usize, eighths| {
        let [max_count, max_bytes] =
            [max_count, max_bytes].map(|limit| limit.saturating_mul(eighths).div_ceil(8));
        if load.request_count < max_count && load.size_bytes + size_bytes <= max_bytes {
            return Ok(());
        }
        let detail = format!(
            "{owner} has {} pending requests of {} bytes; the limits for this request are {max_count} requests and {max_bytes} bytes",
            load.request_count, load.size_bytes
        );
        Err(Problem::new(code, detail))
    };
    check(
        ErrorCode::GroupOverloaded,
        "the group",
        group,
        limits.max_pending_requests_per_group,
        limits.max_pending_bytes_per_group,
        group_eighths,
    )?;
    check(
        ErrorCode::Overloaded,
        "the cluster",
        total,
        limits.max_pending_requests,
        limits.max_pending_bytes,
        total_eighths,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills one group after another, none of which ever signs, and returns what each got in.
    fn fill_groups(priority: Priority, size_bytes: usize) -> Vec<usize> {
        let limits = AdmissionLimits::default();
        let request = PendingLoad {
            request_count: 1,
            size_bytes,
        };
        let mut total = PendingLoad::default();
        let fill_group = || {
            let mut group = PendingLoad::default();
            while check_limits(&limits, priority, size_bytes, total, group).is_ok() {
                (total, group) = (add_loads(total, request), add_loads(group, request));
            }
            (group.request_count > 0).then_some(group.request_count)
        };
        std::iter::from_fn(fill_group).collect()
    }

    #[test]
    fn stuck_groups_leave_capacity_for_other_groups() {
        let counts = fill_groups(Priority::Normal, 4096);
        assert_eq!(counts[..3], [12_000, 4000, 188]);
        assert_eq!((counts.len(), counts.iter().sum()), (88, 32_000));
    }

    #[test]
    fn bounds_pending_bytes() {
        let counts = fill_groups(Priority::Normal, 1 << 20);
        assert_eq!(counts[..3], [128, 128, 3]);
        assert_eq!(counts.iter().sum::<usize>(), 512);
    }

    #[test]
    fn backfill_leaves_capacity_for_normal_requests() {
        assert_eq!(fill_groups(Priority::Backfill, 4096), [9000, 3000]);
    }
}
