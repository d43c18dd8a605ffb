//! P4 where it is hardest: every set has the cheater, each coordinator gets the request in turn, and its
//! shares, their checks and the log are slow. Leaders change, and no link is lost.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;

use super::{
    plan::{MAX_STEADY_LINK_DELAY, Plan, choose_item, draw_delay},
    simulation::Simulation,
};

/// Several leases and backoffs. No request needs to finish, since too few honest members sign.
const RUN_TIME: Duration = Duration::from_secs(20);

impl Simulation {
    pub fn new_for_needed_cheater(seed: u64, is_traced: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut plan = Plan {
            fault_count: 0,
            has_triggered_faults: false,
            has_lasting_partition: false,
            heal_time: Duration::from_secs(2),
            ..Plan::draw(&mut rng)
        };
        plan.request_count = plan.request_count.min(8);
        plan.max_link_delay = plan.max_link_delay.min(MAX_STEADY_LINK_DELAY);
        plan.dealer.coordinator_count = rng.random_range(2..=12);
        plan.dealer.signer_count = plan.dealer.member_count;
        plan.max_commit_delay = Duration::from_millis(choose_item(&mut rng, &[2, 200, 1000]));
        plan.max_job_delay = Duration::from_millis(choose_item(&mut rng, &[1, 30, 300]));
        plan.sync_delay = Duration::from_millis(choose_item(&mut rng, &[0, 0, 2000]));
        Self::from_plan(plan, rng, is_traced, |rng, plan, manifest| {
            let fault_tolerance = plan.dealer.member_count - usize::from(plan.dealer.threshold);
            let mut signers = (manifest.get_document().signers).sample(rng, fault_tolerance + 1);
            let cheater = &signers.next().expect("a group has members").name;
            // With the sync and the check, this stays below the time for which the leader trusts a claim.
            let delay_ms = choose_item(rng, &[0, 0, 150, 1200, 2000]);
            let entries = [
                json!({"node": cheater, "behavior": "invalid_share"}),
                json!({"node": cheater, "behavior": "slow", "delay_ms": delay_ms}),
            ];
            let decliners = signers.map(|entry| json!({"node": entry.name, "behavior": "decline"}));
            (entries.into_iter().chain(decliners))
                .map(|entry| serde_json::from_value(entry).expect("the entry names a behavior"))
                .collect()
        })
    }

    pub fn check_needed_cheater(&mut self) -> Result<(), String> {
        self.schedule_requests();
        for _ in 0..self.rng.random_range(0..=2) {
            let delay = draw_delay(&mut self.rng, RUN_TIME / 4);
            self.run_until(self.now + delay)?;
            self.depose_leader();
            self.schedule_election();
        }
        self.run_until(RUN_TIME)?;
        self.check_safety()
    }
}
