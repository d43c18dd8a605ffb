//! A coordinator that has just started asks for no requests while its signers are still connecting.
//!
//! It gets some if no other works. It reports none of those as blocked, since the leader would then
//! back off from their groups.

use std::time::Duration;

use frostproof_flow::MAX_RECONNECT_BACKOFF;
use frostproof_protocol::Manifest;

use crate::signers::Signers;

const GROUP_SAMPLE_SIZE: usize = 1024;

#[derive(Default)]
pub struct WarmUp {
    is_over: bool,
    /// Unlike `is_over`, it is also set while no signer has come for long.
    is_warm: bool,
    /// Only a new maximum counts, so a signer that keeps reconnecting delays nothing.
    max_ready_count: u32,
    last_signer_at: Duration,
}

impl WarmUp {
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// Call it with each heartbeat. The fewer groups lack members, the shorter is the pause in new
    /// signers that ends the warm-up. If none can sign, that is a signer's whole backoff.
    pub fn update_state(&mut self, now: Duration, manifest: &Manifest, signers: &Signers) {
        if self.is_over {
            return;
        }
        if signers.get_ready_count() == 0 {
            // An operator may start the first signer only once the coordinator is ready.
            self.is_warm = now >= MAX_RECONNECT_BACKOFF;
        } else {
            if signers.get_ready_count() > self.max_ready_count {
                (self.max_ready_count, self.last_signer_at) = (signers.get_ready_count(), now);
            }
            let quiet_time =
                MAX_RECONNECT_BACKOFF.mul_f32(estimate_blocked_fraction(manifest, signers));
            self.is_over = now >= self.last_signer_at + quiet_time;
            self.is_warm = self.is_over;
        }
    }
}

/// Returns the fraction of the groups that have fewer than t ready members.
fn estimate_blocked_fraction(manifest: &Manifest, signers: &Signers) -> f32 {
    let groups = manifest.get_groups();
    let sample = groups
        .values()
        .step_by(groups.len() / GROUP_SAMPLE_SIZE + 1);
    let (mut group_count, mut blocked_count) = (0, 0);
    for group in sample.filter(|group| !group.retired) {
        let ready_members = (group.descriptor.members.iter()).filter_map(|member| {
            signers[signers.find_index(&member.operator_key)?].get_ready_link()
        });
        group_count += 1;
        blocked_count += u32::from(ready_members.count() < group.descriptor.threshold.into());
    }
    blocked_count as f32 / group_count.max(1) as f32
}
