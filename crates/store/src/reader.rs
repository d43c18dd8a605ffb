//! Look-ups in the local applied state. A caller that needs the latest state passes a read barrier first.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard},
};

use frostproof_protocol::{Evidence, Hash, MemberMask, Name, RequestId};
use tokio::sync::watch;

use crate::{
    BanRecord, CaseAnswers, CaseKey, CaseRecord, ExclusionRecord, GroupBinding, LoadTable,
    PendingLoad, PriorityLoads, Subscription, Totals, backend::Backend, keys::Table,
    recent_requests::RecentRequests, repair_wait::Repairs, segments::ArchiveAccess,
    working_set::WorkingSet,
};

/// Methods that return `io::Result` may read the disk; the others use memory only.
#[derive(Clone)]
pub struct StoreReader {
    pub(crate) backend: Arc<dyn Backend>,
    working_set: Arc<Mutex<WorkingSet>>,
    pub(crate) recent: Arc<Mutex<RecentRequests>>,
    pub(crate) repairs: Arc<Repairs>,
    pub(crate) feed_changes: watch::Sender<()>,
    pub(crate) archive_access: ArchiveAccess,
}

impl StoreReader {
    pub(crate) fn new(backend: Arc<dyn Backend>) -> Self {
        Self {
            backend,
            working_set: Arc::default(),
            recent: Arc::default(),
            repairs: Arc::default(),
            feed_changes: watch::Sender::default(),
            archive_access: ArchiveAccess::Denied,
        }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, WorkingSet> {
        self.working_set.lock().expect("lock is not poisoned")
    }

    pub fn get_pending_request(&self, id: &RequestId) -> Option<Arc<crate::Request>> {
        Some(self.lock().pending.get(id)?.request.clone())
    }

    pub fn is_pending(&self, id: &RequestId) -> bool {
        self.lock().pending.contains_key(id)
    }

    /// Returns `None` until the group's first request.
    pub fn get_group_binding(&self, group: &str) -> Option<GroupBinding> {
        self.lock().group_bindings.get(group).copied()
    }

    /// Returns the load of all groups together, and that of `group`.
    pub fn get_pending_loads(&self, group: &Name) -> (PriorityLoads, PriorityLoads) {
        self.lock().loads.get_loads(group)
    }

    /// Calls `read` under the store's lock.
    pub fn read_pending_loads<T>(&self, read: impl FnOnce(&LoadTable) -> T) -> T {
        read(&self.lock().loads)
    }

    pub fn get_total_pending_load(&self) -> PendingLoad {
        self.lock().loads.total.all
    }

    /// Every request with a lower sequence has finished.
    pub fn get_first_pending_sequence(&self) -> u64 {
        self.lock().get_first_pending_sequence()
    }

    pub fn get_oldest_pending_unix_ms(&self) -> Option<u64> {
        let working_set = self.lock();
        let id = working_set.pending_order.values().next()?;
        Some(working_set.pending[id].request.header.accepted_at_unix_ms)
    }

    /// Returns the highest command version that all gateways are known to apply.
    pub fn get_command_version(&self) -> u32 {
        self.lock().command_version
    }

    pub fn get_totals(&self) -> Totals {
        self.lock().totals
    }

    pub fn get_open_case(&self, key: &CaseKey) -> Option<Arc<CaseRecord>> {
        self.lock().cases.get(key).cloned()
    }

    pub fn get_case_answers(&self, key: &CaseKey) -> Arc<CaseAnswers> {
        self.lock()
            .case_answers
            .get(key)
            .cloned()
            .unwrap_or_default()
    }

    pub fn get_open_case_count(&self) -> usize {
        self.lock().cases.len()
    }

    /// Counts the open cases of the groups whose descriptor hash `is_selected` accepts.
    pub fn count_open_cases(&self, is_selected: impl Fn(&Hash) -> bool) -> usize {
        (self.lock().cases.keys())
            .filter(|key| is_selected(&key.accused.descriptor_hash))
            .count()
    }

    /// Bit i is set if member index i is excluded.
    pub fn get_excluded_mask(&self, descriptor_hash: &Hash) -> MemberMask {
        self.lock()
            .excluded_masks
            .get(descriptor_hash)
            .copied()
            .unwrap_or_default()
    }

    /// Calls `read` with all exclusions in commit order. The list only grows, so an index is a cursor.
    pub fn read_exclusions<T>(&self, read: impl FnOnce(&[ExclusionRecord]) -> T) -> T {
        read(&self.lock().exclusions)
    }

    /// Returns all bans in commit order.
    pub fn list_bans(&self) -> Vec<BanRecord> {
        self.lock().bans.clone()
    }

    pub fn get_evidence(&self, evidence_id: &Hash) -> io::Result<Option<Evidence>> {
        self.backend.read(&Table::Evidence.build_key(evidence_id))
    }

    /// Starts the event stream of the gateway leader, and ends any earlier one.
    pub fn subscribe(&self) -> Subscription {
        self.lock().subscribe()
    }
}
