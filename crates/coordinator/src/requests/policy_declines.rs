//! The verified policy declines of one request. A member may change its policy at any time, so
//! only declines that held at the same time may refuse the request (S3).

use std::{collections::BTreeMap, time::Duration};

use frostproof_protocol::{MemberIndex, PolicyDecline, Signed};

use crate::member_mask::{build_mask, has_member};

/// A member whose decline is older than this when the last one arrives is asked again.
const MAX_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PolicyDeclines {
    /// Each with the time of its arrival.
    declines: BTreeMap<MemberIndex, (Duration, Signed<PolicyDecline>)>,
    /// The members that have been asked again. Their answers may take any time.
    expired_mask: u64,
}

impl PolicyDeclines {
    pub fn get_mask(&self) -> u64 {
        build_mask(self.declines.keys().copied())
    }

    /// Returns whether several members have declined, counting those that are being asked again.
    pub fn is_refusal_likely(&self) -> bool {
        (self.get_mask() | self.expired_mask).count_ones() > 1
    }

    pub fn list_declines(&self) -> Vec<(MemberIndex, Signed<PolicyDecline>)> {
        (self.declines.iter())
            .map(|(member, (_, decline))| (*member, *decline))
            .collect()
    }

    pub(super) fn add_decline(
        &mut self,
        now: Duration,
        member: MemberIndex,
        decline: Signed<PolicyDecline>,
    ) {
        self.declines.insert(member, (now, decline));
    }

    /// The member has not repeated its decline, so the others need a new confirmation.
    pub(super) fn end_confirmation(&mut self, member: MemberIndex) {
        if has_member(self.expired_mask, member) {
            self.expired_mask = 0;
        }
    }

    pub(super) fn record_share(&mut self, member: MemberIndex) {
        self.declines.remove(&member);
        self.end_confirmation(member);
    }

    /// Call it when the declines suffice for a refusal. Removes the old ones and returns their
    /// members, unless the declines are the result of such a confirmation.
    pub(super) fn remove_old_declines(&mut self, now: Duration) -> u64 {
        if self.expired_mask != 0 && self.expired_mask & !self.get_mask() == 0 {
            return 0;
        }
        let old =
            (self.declines).extract_if(.., |_, (received_at, _)| *received_at + MAX_AGE < now);
        let mask = build_mask(old.map(|(member, _)| member));
        self.expired_mask = mask;
        mask
    }
}
