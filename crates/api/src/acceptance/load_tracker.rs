//! Applies the admission limits to the pending requests, together with those that this gateway has
//! admitted and not committed yet.

use std::{mem, sync::Arc};

use foldhash::HashMap;
use frostproof_protocol::{Group, Name, Priority, RequestId};
use frostproof_store::{ClusterView, LoadTable, PriorityLoads, Request, StoreReader};

use super::{
    admission::{AdmissionRequest, Overload},
    submission::ValidRequest,
};
use crate::AdmissionLimits;

pub(super) struct LoadTracker {
    limits: AdmissionLimits,
    reader: StoreReader,
    cluster_view: Arc<ClusterView>,
    /// Of the admitted requests, until the store counts them.
    uncommitted_loads: LoadTable,
    /// The group and size of each proposed live request in `uncommitted_loads`. Backfill can wait
    /// until it is no longer counted twice.
    proposed_loads: HashMap<RequestId, (Name, usize)>,
    /// The store's `accepted_count` at the last `release_applied_loads`.
    checked_accepted_count: u64,
    /// Of the last request in this pass, since consecutive requests mostly share their group.
    group_state: Option<GroupState>,
}

struct GroupState {
    group: Arc<Group>,
    is_stalled: bool,
    /// Of all groups, and of this one.
    pending_loads: (PriorityLoads, PriorityLoads),
}

impl LoadTracker {
    pub fn new(limits: AdmissionLimits, reader: StoreReader) -> Self {
        Self {
            limits,
            reader,
            cluster_view: Arc::default(),
            uncommitted_loads: LoadTable::default(),
            proposed_loads: HashMap::default(),
            checked_accepted_count: 0,
            group_state: None,
        }
    }

    pub fn set_cluster_view(&mut self, view: Arc<ClusterView>) {
        self.cluster_view = view;
    }

    /// Call it before a series of `admit_request`, which may read the store only once.
    pub fn start_pass(&mut self) {
        self.group_state = None;
    }

    /// Counts `request` if it is within the limits.
    pub fn admit_request(&mut self, request: &ValidRequest) -> Result<(), Overload> {
        let ValidRequest { group, fields, .. } = request;
        while let Err(overload) = self.check_limits(request) {
            if fields.priority == Priority::Backfill || !self.release_applied_loads() {
                return Err(overload);
            }
        }
        let size_bytes = fields.statement.get_size_bytes();
        (self.uncommitted_loads).add_request(group.get_id(), fields.priority, size_bytes);
        Ok(())
    }

    /// Returns whether the leader reports that the group of `request` lacks members.
    pub fn is_group_stalled(&mut self, request: &ValidRequest) -> bool {
        self.load_group_state(request).is_stalled
    }

    pub fn record_proposal(&mut self, requests: &[ValidRequest]) {
        let is_live = |request: &&ValidRequest| request.fields.priority == Priority::Normal;
        self.proposed_loads
            .extend(requests.iter().filter(is_live).map(|request| {
                let size_bytes = request.fields.statement.get_size_bytes();
                (request.id, (request.group.get_id().clone(), size_bytes))
            }));
    }

    pub fn release_queued_request(&mut self, request: &ValidRequest) {
        let ValidRequest { group, fields, .. } = request;
        let size_bytes = fields.statement.get_size_bytes();
        (self.uncommitted_loads).remove_request(group.get_id(), fields.priority, size_bytes);
    }

    pub fn release_proposed_request(&mut self, Request { header, statement }: &Request) {
        if header.priority == Priority::Backfill || self.proposed_loads.remove(&header.id).is_some()
        {
            (self.uncommitted_loads).remove_request(
                &header.group,
                header.priority,
                statement.get_size_bytes(),
            );
        }
    }

    fn load_group_state(&mut self, request: &ValidRequest) -> &GroupState {
        let group = &request.group;
        (self.group_state).take_if(|state| !Arc::ptr_eq(&state.group, group));
        self.group_state.get_or_insert_with(|| {
            let availability =
                (self.cluster_view).get_availability(group, &self.reader, request.unenrolled_mask);
            GroupState {
                group: group.clone(),
                is_stalled: availability.count_spare_members() < 0,
                pending_loads: self.reader.get_pending_loads(group.get_id()),
            }
        })
    }

    fn check_limits(&mut self, request: &ValidRequest) -> Result<(), Overload> {
        let state = self.load_group_state(request);
        let (pending_total, pending_group) = state.pending_loads;
        let admission_request = AdmissionRequest {
            priority: request.fields.priority,
            size_bytes: request.fields.statement.get_size_bytes(),
            is_group_stalled: state.is_stalled,
            group_count: request.group_count,
        };
        let (uncommitted_total, uncommitted_group) =
            self.uncommitted_loads.get_loads(request.group.get_id());
        let loads = (
            pending_total + uncommitted_total,
            pending_group + uncommitted_group,
        );
        self.limits.check_request(&admission_request, loads)
    }

    /// A request is pending in the store before its proposal ends, unless this gateway lags.
    /// Returns whether any request was counted twice.
    fn release_applied_loads(&mut self) -> bool {
        let accepted_count = self.reader.get_totals().accepted_count;
        if mem::replace(&mut self.checked_accepted_count, accepted_count) == accepted_count {
            return false;
        }
        let mut is_any_applied = false;
        for (_, (group, size_bytes)) in
            (self.proposed_loads).extract_if(|id, _| self.reader.is_pending(id))
        {
            (self.uncommitted_loads).remove_request(&group, Priority::Normal, size_bytes);
            is_any_applied = true;
        }
        // The store's loads may have been read before those requests were applied.
        self.group_state = None;
        is_any_applied
    }
}
