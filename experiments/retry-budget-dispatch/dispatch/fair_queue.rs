//! Serves groups in rotation, and limits each group's requests in flight.

use std::collections::{HashMap, VecDeque};

use frostproof_protocol::{Name, RequestId};

pub(super) struct FairQueue {
    window_size: usize,
    in_flight_count: usize,
    lanes: HashMap<Name, Lane>,
    /// The groups that have a queued request and room in their window.
    ready_groups: VecDeque<Name>,
}

#[derive(Default)]
struct Lane {
    queued: VecDeque<RequestId>,
    in_flight_count: usize,
}

impl FairQueue {
    pub(super) fn new(window_size: usize) -> Self {
        Self {
            window_size,
            in_flight_count: 0,
            lanes: HashMap::new(),
            ready_groups: VecDeque::new(),
        }
    }

    pub(super) fn is_ready(&self) -> bool {
        !self.ready_groups.is_empty()
    }

    pub(super) fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }

    pub(super) fn push_back(&mut self, group: &Name, id: RequestId) {
        self.update_lane(group, |lane| lane.queued.push_back(id));
    }

    pub(super) fn push_front(&mut self, group: &Name, id: RequestId) {
        self.update_lane(group, |lane| lane.queued.push_front(id));
    }

    /// Returns the next group with fewer than `limit` requests in flight, and moves it to the end of
    /// the rotation.
    pub(super) fn start_turn(&mut self, limit: usize) -> Option<Name> {
        if limit == 0 {
            return None;
        }
        let mut groups = self.ready_groups.iter();
        let index = groups.position(|group| self.lanes[group].in_flight_count < limit)?;
        let group = self.ready_groups.remove(index)?;
        self.ready_groups.push_back(group.clone());
        Some(group)
    }

    /// The request is in flight until `release` is called for `group`.
    pub(super) fn pop(&mut self, group: &Name) -> Option<RequestId> {
        let lane = (self.lanes.get_mut(group)).filter(|lane| lane.is_ready(self.window_size))?;
        let id = lane.queued.pop_front()?;
        lane.in_flight_count += 1;
        self.in_flight_count += 1;
        if !lane.is_ready(self.window_size) {
            let index = self.ready_groups.iter().rposition(|ready| ready == group);
            self.ready_groups
                .remove(index.expect("the group was ready"));
        }
        Some(id)
    }

    pub(super) fn release(&mut self, group: &Name) {
        self.in_flight_count -= 1;
        self.update_lane(group, |lane| lane.in_flight_count -= 1);
    }

    fn update_lane(&mut self, group: &Name, update: impl FnOnce(&mut Lane)) {
        let lane = self.lanes.entry(group.clone()).or_default();
        let was_ready = lane.is_ready(self.window_size);
        update(lane);
        if !was_ready && lane.is_ready(self.window_size) {
            self.ready_groups.push_back(group.clone());
        } else if lane.queued.is_empty() && lane.in_flight_count == 0 {
            self.lanes.remove(group);
        }
    }
}

impl Lane {
    fn is_ready(&self, window_size: usize) -> bool {
        !self.queued.is_empty() && self.in_flight_count < window_size
    }
}
