//! P4's limit on the attempts that select a member while a case about it is open.
//!
//! The member is suspended at first. If the case outlasts that, f + 1 members may or may not have
//! accused it: their answers may be stuck. So S2 applies again, but only for a few attempts of each
//! request. Each of those belongs to one coordinator, so that the limit needs no message.

use std::{collections::HashMap, time::Duration};

use frostproof_protocol::{
    Hash, Manifest, MemberIndex, MemberMask, PublicKey, RequestId, wire::OBJECTION_TIMEOUT,
};

/// Covers the leader's wait for objections and the commit of the exclusion.
const SUSPENSION_TIME: Duration = OBJECTION_TIMEOUT.saturating_add(Duration::from_secs(1));
/// Of one request, at all coordinators together. The attempt that opened the case is the third.
const ATTEMPT_COUNT: usize = 2;
/// For one group. While it has this many, its accused members join no attempt.
const MAX_SELECTION_COUNT: usize = 1024;

struct OpenCase {
    case_id: Hash,
    accused: MemberIndex,
    suspended_until: Duration,
    /// Set until the current leader has announced the case, which may have closed meanwhile.
    expires_at: Option<Duration>,
}

/// An attempt with an accused member, which has neither declined it nor sent a valid share.
struct Selection {
    round_counter: u64,
    request_id: RequestId,
    accused: MemberIndex,
}

#[derive(Default)]
struct GroupCases {
    cases: Vec<OpenCase>,
    selections: Vec<Selection>,
}

impl GroupCases {
    /// Returns whether any case remains.
    fn retain_cases(&mut self, is_kept: impl Fn(&OpenCase) -> bool) -> bool {
        self.cases.retain(is_kept);
        let accused_mask = MemberMask::from_iter(self.cases.iter().map(|case| case.accused));
        (self.selections).retain(|selection| accused_mask.contains(selection.accused));
        !accused_mask.is_empty()
    }

    fn iter_cases(&self, now: Duration) -> impl Iterator<Item = &OpenCase> {
        (self.cases.iter()).filter(move |case| case.expires_at.is_none_or(|time| now < time))
    }
}

#[derive(Default)]
pub struct OpenCases {
    /// By group index.
    groups: HashMap<usize, GroupCases>,
    /// By case id.
    group_indices: HashMap<Hash, usize>,
    /// For each coordinator that is not retired, in the order of the keys: whether it is this one.
    is_own_key: Vec<bool>,
}

impl OpenCases {
    pub fn index_manifest(&mut self, manifest: &Manifest, own_key: PublicKey) {
        let entries = manifest.get_document().coordinators.iter();
        let mut keys = Vec::from_iter(entries.filter(|item| !item.retired).map(|item| item.key));
        keys.sort_unstable();
        self.is_own_key = Vec::from_iter(keys.into_iter().map(|key| key == own_key));
    }

    /// Starts or renews the suspension of `accused`.
    pub fn add_case(
        &mut self,
        now: Duration,
        case_id: Hash,
        group_index: usize,
        accused: MemberIndex,
    ) {
        self.group_indices.insert(case_id, group_index);
        let cases = &mut self.groups.entry(group_index).or_default().cases;
        cases.retain(|case| case.case_id != case_id);
        cases.push(OpenCase {
            case_id,
            accused,
            suspended_until: now + SUSPENSION_TIME,
            expires_at: None,
        });
    }

    pub fn remove_case(&mut self, case_id: Hash) {
        if let Some(group_index) = self.group_indices.remove(&case_id)
            && let Some(group) = self.groups.get_mut(&group_index)
            && !group.retain_cases(|case| case.case_id != case_id)
        {
            self.groups.remove(&group_index);
        }
    }

    /// The announcements of all open cases follow.
    pub fn handle_new_leader(&mut self, now: Duration) {
        let mut expired_ids = Vec::new();
        for case in self.groups.values_mut().flat_map(|group| &mut group.cases) {
            if *case.expires_at.get_or_insert(now + SUSPENSION_TIME) <= now {
                expired_ids.push(case.case_id);
            }
        }
        expired_ids.into_iter().for_each(|id| self.remove_case(id));
    }

    pub fn has_case(&self, group_index: usize) -> bool {
        self.groups.contains_key(&group_index)
    }

    /// Leaves out the cases that a new leader has not announced in time.
    pub fn has_current_case(&self, now: Duration, group_index: usize) -> bool {
        (self.groups.get(&group_index)).is_some_and(|group| group.iter_cases(now).next().is_some())
    }

    /// Returns the members that may not join the next attempt of the request.
    pub fn compute_omitted_mask(
        &self,
        now: Duration,
        group_index: usize,
        request_id: RequestId,
    ) -> MemberMask {
        let Some(group) = self.groups.get(&group_index) else {
            return MemberMask::EMPTY;
        };
        let own_count = self.count_own_attempts(request_id);
        let omitted_cases = group.iter_cases(now).filter(|case| {
            let selections = (group.selections.iter())
                .filter(|item| item.request_id == request_id && item.accused == case.accused);
            now < case.suspended_until
                || group.selections.len() >= MAX_SELECTION_COUNT
                || selections.count() >= own_count
        });
        MemberMask::from_iter(omitted_cases.map(|case| case.accused))
    }

    pub fn add_selections(
        &mut self,
        now: Duration,
        group_index: usize,
        round_counter: u64,
        request_id: RequestId,
        selected_mask: MemberMask,
    ) {
        if let Some(group) = self.groups.get_mut(&group_index) {
            let accused_mask =
                MemberMask::from_iter(group.iter_cases(now).map(|case| case.accused));
            let selections = (selected_mask & accused_mask)
                .iter()
                .map(|accused| Selection {
                    round_counter,
                    request_id,
                    accused,
                });
            group.selections.extend(selections);
        }
    }

    /// The members of `mask` have not spoiled that attempt with an invalid share, and no longer can.
    pub fn remove_selections(&mut self, group_index: usize, round_counter: u64, mask: MemberMask) {
        if let Some(group) = self.groups.get_mut(&group_index) {
            (group.selections)
                .retain(|item| item.round_counter != round_counter || !mask.contains(item.accused));
        }
    }

    /// The request id selects consecutive coordinators, which may be the same one.
    fn count_own_attempts(&self, request_id: RequestId) -> usize {
        let first_index = u128::from_le_bytes(request_id.0) % self.is_own_key.len().max(1) as u128;
        let owners = self.is_own_key.iter().cycle().skip(first_index as usize);
        owners.take(ATTEMPT_COUNT).filter(|is_own| **is_own).count()
    }
}
