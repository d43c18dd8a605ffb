//! Sums the loads of the groups that the leader reports as lacking members.

use std::sync::Arc;

use foldhash::HashMap;
use frostproof_protocol::{Manifest, MemberMask, Name};
use frostproof_store::{ClusterView, LoadTable, PriorityLoads, StoreReader};

/// A sum is reused until one request has started or ended for this many groups that it visited. That
/// bounds its cost per request, and its error at 100,000 groups to a tenth of the default limit.
const GROUPS_PER_CHANGE: usize = 64;
/// A difference of this many pending bytes counts as one such request.
const BYTES_PER_CHANGE: usize = 16 << 10;

pub(super) struct StalledLoads {
    view: Arc<ClusterView>,
    manifest: Arc<Manifest>,
    /// Whether each group that had load is stalled in `view`.
    verdicts: HashMap<Name, bool>,
    last_sum: Option<LoadSum>,
}

struct LoadSum {
    loads: PriorityLoads,
    group_count: usize,
    change_count: u64,
    /// Of all groups.
    total_bytes: usize,
}

impl StalledLoads {
    pub fn new(view: Arc<ClusterView>, manifest: Arc<Manifest>) -> Self {
        Self {
            view,
            manifest,
            verdicts: HashMap::default(),
            last_sum: None,
        }
    }

    pub fn is_based_on(&self, view: &Arc<ClusterView>, manifest: &Arc<Manifest>) -> bool {
        Arc::ptr_eq(&self.view, view) && Arc::ptr_eq(&self.manifest, manifest)
    }

    /// `admitted_count` counts all requests that were ever added to `uncommitted_loads`.
    pub fn compute_sum(
        &mut self,
        reader: &StoreReader,
        uncommitted_loads: &LoadTable,
        admitted_count: u64,
    ) -> PriorityLoads {
        let (accepted_count, pending) = (
            reader.get_totals().accepted_count,
            reader.get_total_pending_load(),
        );
        let finished_count = accepted_count.saturating_sub(pending.request_count as u64);
        let change_count = admitted_count + accepted_count + finished_count;
        let total_bytes = pending.size_bytes + uncommitted_loads.get_total().all.size_bytes;
        if let Some(sum) = &self.last_sum
            && sum.change_count.abs_diff(change_count) as usize
                + sum.total_bytes.abs_diff(total_bytes) / BYTES_PER_CHANGE
                <= sum.group_count / GROUPS_PER_CHANGE
        {
            return sum.loads;
        }
        let (mut group_loads, mut group_count) = (Vec::new(), 0);
        let mut copy_loads = |table: &LoadTable| {
            group_count += table.iter_groups().len();
            let groups = (table.iter_groups()).filter(|(_, loads)| loads.all.request_count > 0);
            group_loads.extend(groups.map(|(name, loads)| (name.clone(), *loads)));
        };
        reader.read_pending_loads(&mut copy_loads);
        copy_loads(uncommitted_loads);
        let mut loads = PriorityLoads::default();
        for (name, group_load) in group_loads {
            let is_stalled = self.verdicts.entry(name).or_insert_with_key(|name| {
                // Enrollments are on disk. The leader names an unenrolled member once requests fail.
                self.manifest.get_group(name).is_some_and(|group| {
                    let availability =
                        (self.view).get_availability(group, reader, MemberMask::EMPTY);
                    availability.count_spare_members() < 0
                })
            });
            if *is_stalled {
                loads = loads + group_load;
            }
        }
        self.last_sum = Some(LoadSum {
            loads,
            group_count,
            change_count,
            total_bytes,
        });
        loads
    }
}
