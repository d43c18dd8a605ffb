//! Applies the admission limits to the pending requests, together with those that this gateway has
//! admitted and not committed yet.

use std::{mem, sync::Arc};

use foldhash::HashMap;
use frostproof_protocol::{Group, Manifest, Name, Priority, RequestId};
use frostproof_store::{ClusterView, LoadTable, PriorityLoads, Request, StoreReader};

use super::{
    admission::{AdmissionRequest, Overload},
    stalled_loads::StalledLoads,
    submission::ValidRequest,
};
use crate::AdmissionLimits;

pub(super) struct LoadTracker {
    limits: AdmissionLimits,
    reader: StoreReader,
    cluster_view: Arc<ClusterView>,
    /// `None` until a view is set.
    stalled_loads: Option<StalledLoads>,
    admitted_count: u64,
    /// Of the admitted requests, until the store counts them.
    uncommitted_loads: LoadTable,
    /// Indexed by `Priority`.
    proposed_loads: [ProposedLoads; 2],
    /// Of the last request in this pass, since consecutive requests mostly share their group.
    group_state: Option<GroupState>,
}

/// The proposed requests of one priority that are in `uncommitted_loads`.
#[derive(Default)]
struct ProposedLoads {
    /// The group and size of each.
    requests: HashMap<RequestId, (Name, usize)>,
    /// The store's `accepted_count` at the last `release_applied_loads`.
    checked_accepted_count: u64,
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
            stalled_loads: None,
            admitted_count: 0,
            uncommitted_loads: LoadTable::default(),
            proposed_loads: Default::default(),
            group_state: None,
        }
    }

    pub fn set_cluster_view(&mut self, view: Arc<ClusterView>, manifest: Arc<Manifest>) {
        (self.stalled_loads).take_if(|loads| !loads.is_based_on(&view, &manifest));
        (self.stalled_loads).get_or_insert_with(|| StalledLoads::new(view.clone(), manifest));
        self.cluster_view = view;
    }

    /// Call it before a series of `admit_request`, which may read the store only once.
    pub fn start_pass(&mut self) {
        self.group_state = None;
    }

    /// Counts `request` if it is within the limits. With `may_wait`, the caller offers it again after an
    /// error, which may therefore result from requests that are briefly counted twice.
    pub fn admit_request(
        &mut self,
        request: &ValidRequest,
        may_wait: bool,
    ) -> Result<(), Overload> {
        let ValidRequest { group, fields, .. } = request;
        while let Err(overload) = self.check_limits(request) {
            if may_wait || !self.release_applied_loads(fields.priority) {
                return Err(overload);
            }
        }
        let size_bytes = fields.statement.get_size_bytes();
        (self.uncommitted_loads).add_request(group.get_id(), fields.priority, size_bytes);
        self.admitted_count += 1;
        Ok(())
    }

    /// Returns whether the leader reports that the group of `request` lacks members.
    pub fn is_group_stalled(&mut self, request: &ValidRequest) -> bool {
        self.load_group_state(request).is_stalled
    }

    pub fn record_proposal(&mut self, requests: &[ValidRequest]) {
        for ValidRequest {
            id, group, fields, ..
        } in requests
        {
            let load = (group.get_id().clone(), fields.statement.get_size_bytes());
            (self.proposed_loads[fields.priority as usize].requests).insert(*id, load);
        }
    }

    pub fn release_queued_request(&mut self, request: &ValidRequest) {
        let ValidRequest { group, fields, .. } = request;
        let size_bytes = fields.statement.get_size_bytes();
        (self.uncommitted_loads).remove_request(group.get_id(), fields.priority, size_bytes);
    }

    pub fn release_proposed_request(&mut self, Request { header, statement }: &Request) {
        let proposed = &mut self.proposed_loads[header.priority as usize];
        if proposed.requests.remove(&header.id).is_some() {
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
        let mut admission_request = AdmissionRequest {
            priority: request.fields.priority,
            size_bytes: request.fields.statement.get_size_bytes(),
            is_group_stalled: state.is_stalled,
            group_count: request.group_count,
            stalled_loads: PriorityLoads::default(),
        };
        let (uncommitted_total, uncommitted_group) =
            self.uncommitted_loads.get_loads(request.group.get_id());
        let loads = (
            pending_total + uncommitted_total,
            pending_group + uncommitted_group,
        );
        let result = self.limits.check_request(&admission_request, loads);
        // The sum can only turn a rejection into an admission, so most requests do not need it.
        if let (Err(overload), Some(stalled_loads)) = (&result, &mut self.stalled_loads)
            && overload.is_cluster_limit()
            && !admission_request.is_group_stalled
        {
            admission_request.stalled_loads = stalled_loads.compute_sum(
                &self.reader,
                &self.uncommitted_loads,
                self.admitted_count,
            );
            return self.limits.check_request(&admission_request, loads);
        }
        result
    }

    /// A request is pending in the store before its proposal ends, unless this gateway lags.
    /// Returns whether any request was counted twice.
    fn release_applied_loads(&mut self, priority: Priority) -> bool {
        let proposed = &mut self.proposed_loads[priority as usize];
        let accepted_count = self.reader.get_totals().accepted_count;
        if mem::replace(&mut proposed.checked_accepted_count, accepted_count) == accepted_count {
            return false;
        }
        let mut is_any_applied = false;
        for (_, (group, size_bytes)) in
            (proposed.requests).extract_if(|id, _| self.reader.is_pending(id))
        {
            (self.uncommitted_loads).remove_request(&group, priority, size_bytes);
            is_any_applied = true;
        }
        // The store's loads may have been read before those requests were applied.
        self.group_state = None;
        is_any_applied
    }
}
