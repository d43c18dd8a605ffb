//! The verified policy declines of one request. A member may change its policy at any time, so
//! only declines that held at the same time may refuse the request (S3).

use std::{collections::BTreeMap, time::Duration};

use frostproof_protocol::{MemberIndex, MemberMask, PolicyDecline, Signed};

/// A member whose decline is older than this when the last one arrives is asked again.
const MAX_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PolicyDeclines {
    /// Each with the time of its arrival.
    declines: BTreeMap<MemberIndex, (Duration, Signed<PolicyDecline>)>,
    /// The members that have been asked again. Their answers may take any time.
    expired_mask: MemberMask,
}

impl PolicyDeclines {
    pub fn get_mask(&self) -> MemberMask {
        MemberMask::from_iter(self.declines.keys().copied())
    }

    /// Returns whether several members have declined, counting those that are being asked again.
    pub fn is_refusal_likely(&self) -> bool {
        (self.get_mask() | self.expired_mask).len() > 1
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
        if self.expired_mask.contains(member) {
            self.expired_mask = MemberMask::EMPTY;
        }
    }

    pub(super) fn record_share(&mut self, member: MemberIndex) {
        self.declines.remove(&member);
        self.end_confirmation(member);
    }

    /// Call it when the declines suffice for a refusal. Removes the old ones and returns their
    /// members, unless the declines are the result of such a confirmation.
    pub(super) fn remove_old_declines(&mut self, now: Duration) -> MemberMask {
        if !self.expired_mask.is_empty() && (self.expired_mask & !self.get_mask()).is_empty() {
            return MemberMask::EMPTY;
        }
        let old =
            (self.declines).extract_if(.., |_, (received_at, _)| *received_at + MAX_AGE < now);
        let mask = MemberMask::from_iter(old.map(|(member, _)| member));
        self.expired_mask = mask;
        mask
    }
}
