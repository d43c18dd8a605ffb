//! Backfill waits here for admission, unacknowledged. So the delay of its answers paces a client.

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use frostproof_protocol::Name;

use super::submission::QueuedRequest;

/// A group's requests are admitted in runs of this length, which keeps batches together.
const QUANTUM: usize = 256;
/// The requests that one pass admits or expires, so that the acceptor's lock is held briefly.
const MAX_PASS_REQUEST_COUNT: usize = 1024;
/// The groups that one pass skips, for the same reason.
const MAX_PASS_BLOCKED_COUNT: usize = 64;
/// A search for expired requests visits all, so deadlines are rounded up to this.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(250);

/// A request that cannot be admitted yet.
pub(super) struct BlockedRequest {
    pub queued: Box<QueuedRequest>,
    /// Whether a group with less load may still be admitted.
    pub is_specific_to_group: bool,
}

struct GroupQueue {
    /// With their deadlines. Never empty.
    requests: VecDeque<(Duration, Box<QueuedRequest>)>,
    /// What the group may still take before the next one is served.
    deficit: usize,
}

/// Serves the groups in round robin. The caller bounds the memory.
#[derive(Default)]
pub(super) struct BackfillQueue {
    groups: HashMap<Name, GroupQueue>,
    /// The keys of `groups`.
    rotation: VecDeque<Name>,
    /// No request's deadline is earlier.
    next_deadline: Duration,
}

impl BackfillQueue {
    pub fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    pub fn push_request(&mut self, queued: Box<QueuedRequest>, deadline: Duration) {
        self.next_deadline = self.next_deadline.min(deadline);
        let group = queued.request.group.get_id();
        let queue = (self.groups.entry(group.clone())).or_insert_with(|| {
            self.rotation.push_back(group.clone());
            GroupQueue {
                requests: VecDeque::new(),
                deficit: QUANTUM,
            }
        });
        queue.requests.push_back((deadline, queued));
    }

    /// Offers requests to `admit`, which returns those that must remain.
    pub fn admit_requests(
        &mut self,
        mut admit: impl FnMut(Box<QueuedRequest>) -> Option<BlockedRequest>,
    ) {
        let (mut admitted_count, mut blocked_count) = (0, 0);
        while admitted_count < MAX_PASS_REQUEST_COUNT
            && blocked_count < self.rotation.len().min(MAX_PASS_BLOCKED_COUNT)
        {
            let queue = (self.groups.get_mut(&self.rotation[0])).expect("each group has a queue");
            while queue.deficit > 0
                && let Some((deadline, queued)) = queue.requests.pop_front()
            {
                let Some(blocked) = admit(queued) else {
                    queue.deficit -= 1;
                    admitted_count += 1;
                    continue;
                };
                queue.requests.push_front((deadline, blocked.queued));
                if !blocked.is_specific_to_group {
                    return;
                }
                blocked_count += 1;
                break;
            }
            let group = self.rotation.pop_front().expect("a group was served");
            queue.deficit = QUANTUM;
            match queue.requests.is_empty() {
                true => drop(self.groups.remove(&group)),
                false => self.rotation.push_back(group),
            }
        }
    }

    /// Removes requests whose deadline has passed, and passes them to `expire`. More may remain.
    pub fn expire_requests(&mut self, now: Duration, mut expire: impl FnMut(Box<QueuedRequest>)) {
        if now < self.next_deadline {
            return;
        }
        let (mut expired_count, mut next_deadline) = (0, Duration::MAX);
        self.rotation.retain(|group| {
            let queue = self.groups.get_mut(group).expect("each group has a queue");
            for _ in 0..queue.requests.len() {
                let (deadline, queued) = queue.requests.pop_front().expect("the length was read");
                if deadline <= now && expired_count < MAX_PASS_REQUEST_COUNT {
                    expired_count += 1;
                    expire(queued);
                } else {
                    next_deadline = next_deadline.min(deadline);
                    queue.requests.push_back((deadline, queued));
                }
            }
            !queue.requests.is_empty() || self.groups.remove(group).is_none()
        });
        self.next_deadline = match next_deadline <= now {
            true => next_deadline,
            false => next_deadline.max(now + EXPIRY_INTERVAL),
        };
    }
}
