//! The seeded search for isolation faults (P9).
//!
//! Three groups sign a steady load. A fourth, with the same members, then gets a random burst while
//! some of its members and a coordinator misbehave in it. The others' tail must hardly change, and
//! a request of theirs with the burst's payload size must finish. All requests pass through acceptance.

use std::time::Duration;

use frostproof_api::{NewRequest, acceptance::CallSize};
use frostproof_protocol::{MAX_PAYLOAD_BYTES, Priority, RequestId};
use frostproof_store::derive_request_id;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::{
    plan::{Plan, choose_item},
    simulation::Simulation,
};

/// Links, pools and latency estimates have settled by then.
const WARM_UP_TIME: Duration = Duration::from_secs(2);
const CONTROL_TIME: Duration = Duration::from_secs(1);
/// Longer than the lease of a dispatch, so that it includes the retries.
const DISTURBED_TIME: Duration = Duration::from_secs(8);
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
/// T17.
const MAX_TAIL_RATIO: f64 = 1.5;

/// Requests for `group-0`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Burst {
    pub request_count: usize,
    pub payload_bytes: usize,
    pub priority: Priority,
    pub deadline: Duration,
    pub is_allowed: bool,
}

impl Default for Burst {
    fn default() -> Self {
        Self {
            request_count: 1,
            payload_bytes: 200,
            priority: Priority::Normal,
            deadline: Duration::from_hours(24),
            is_allowed: true,
        }
    }
}

impl Simulation {
    pub fn new_for_isolation(seed: u64, is_traced: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (threshold, member_count) = choose_item(&mut rng, &[(3, 5), (3, 5), (5, 7), (10, 15)]);
        let plan = Plan::draw_with_resource_limits(&mut rng, threshold, member_count);
        Self::from_plan(plan, rng, is_traced, |rng, _, manifest| {
            let group = manifest.get_group("group-0").expect("the plan has groups");
            let fault_tolerance = group.descriptor.get_fault_tolerance();
            let (faulty_count, member_behavior) = choose_item(
                rng,
                &[
                    (0, Value::Null),
                    (0, Value::Null),
                    (fault_tolerance, json!({"behavior": "invalid_share"})),
                    (fault_tolerance + 1, json!({"behavior": "decline"})),
                    (
                        fault_tolerance + 1,
                        json!({"behavior": "silent", "phase": "share"}),
                    ),
                ],
            );
            let members = group.member_names.sample(rng, faulty_count);
            let mut entries =
                Vec::from_iter(members.map(|name| (name.to_string(), member_behavior.clone())));
            if rng.random_bool(0.3) {
                entries.push((
                    "coordinator-0".to_owned(),
                    choose_item(
                        rng,
                        &[
                            json!({"behavior": "drop_request"}),
                            json!({"behavior": "invalid_signature"}),
                            json!({"behavior": "slow_result", "delay_ms": 2000}),
                            json!({"behavior": "replay_authorization", "interval_ms": 5}),
                        ],
                    ),
                ));
            }
            Vec::from_iter(entries.into_iter().map(|(node, mut entry)| {
                entry["node"] = json!(node);
                entry["group"] = json!("group-0");
                serde_json::from_value(entry).expect("the entry names a behavior and its fields")
            }))
        })
    }

    pub fn check_isolation(&mut self) -> Result<(), String> {
        let (request_count, payload_bytes) = choose_item(
            &mut self.rng,
            &[
                (3000, 200),
                (500, 4096),
                (200, 64 << 10),
                (45, 1 << 20),
                (9, MAX_PAYLOAD_BYTES),
            ],
        );
        let burst = Burst {
            request_count,
            payload_bytes,
            priority: choose_item(&mut self.rng, &[Priority::Normal, Priority::Backfill]),
            deadline: choose_item(
                &mut self.rng,
                &[Duration::from_secs(1), Burst::default().deadline],
            ),
            is_allowed: self.rng.random_bool(0.85),
        };
        self.run_steady_load(WARM_UP_TIME)?;
        let control_requests = self.run_steady_load(CONTROL_TIME)?;
        self.submit_burst("group-0", burst);
        let mut disturbed_requests = self.run_steady_load(DISTURBED_TIME / 4)?;
        // It competes with the burst for the same bytes.
        let rival_id = self.submit_burst(
            "group-1",
            Burst {
                payload_bytes,
                ..Burst::default()
            },
        )[0];
        disturbed_requests.extend(self.run_steady_load(DISTURBED_TIME * 3 / 4)?);
        self.run_until(self.now + CONTROL_TIME)?;
        let [control, disturbed] =
            [control_requests, disturbed_requests].map(|requests| self.compute_p99(&requests));
        let is_rival_finished = self.log.finish_times.contains_key(&rival_id);
        if !is_rival_finished
            || control > CONTROL_TIME
            || disturbed > control.mul_f64(MAX_TAIL_RATIO)
        {
            let behaviors =
                Vec::from_iter(self.behaviors.iter().map(|entry| entry.behavior.get_name()));
            return Err(format!(
                "the other groups' p99 rose from {control:.0?} to {disturbed:.0?} with {burst:?} and {behaviors:?}; is_rival_finished is {is_rival_finished}"
            ));
        }
        Ok(())
    }

    /// Returns the ids of the requests.
    pub fn submit_burst(&mut self, group: &str, burst: Burst) -> Vec<RequestId> {
        let group = self
            .manifest
            .get_group(group)
            .expect("the plan has the group")
            .clone();
        let gateway_index = self.rng.random_range(0..self.plan.dealer.gateway_count);
        let call_size = CallSize::from_body_bytes(burst.request_count * burst.payload_bytes);
        let prefix = if burst.is_allowed {
            "allowed"
        } else {
            "denied"
        };
        Vec::from_iter((0..burst.request_count).map(|index| {
            let key = format!("{prefix}-{}-{index}", self.now.as_micros());
            let (statement, authorization) =
                self.build_statement(&group, &key, burst.payload_bytes);
            let id = derive_request_id(group.get_id(), &key);
            let request = NewRequest {
                group: group.get_id().to_string(),
                idempotency_key: Some(key),
                statement,
                release: None,
                priority: burst.priority,
                authorization: Some(authorization),
                deadline_seconds: burst.deadline.as_secs(),
            };
            self.submit_request(gateway_index, None, call_size, request);
            id
        }))
    }

    /// Returns each request with the time of its submission.
    pub fn run_steady_load(
        &mut self,
        duration: Duration,
    ) -> Result<Vec<(RequestId, Duration)>, String> {
        let (mut requests, end_time) = (Vec::new(), self.now + duration);
        while self.now < end_time {
            let group = format!(
                "group-{}",
                self.rng.random_range(1..self.plan.dealer.group_count)
            );
            requests.push((self.submit_burst(&group, Burst::default())[0], self.now));
            self.run_until(self.now + REQUEST_INTERVAL)?;
        }
        Ok(requests)
    }

    fn compute_p99(&self, requests: &[(RequestId, Duration)]) -> Duration {
        let mut latencies = Vec::from_iter(requests.iter().map(|(id, submitted_at)| {
            (self.log.finish_times.get(id)).map_or(Duration::MAX, |time| *time - *submitted_at)
        }));
        latencies.sort_unstable();
        latencies[(latencies.len() * 99).div_ceil(100) - 1]
    }
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::Role;

    use super::*;
    use crate::{records::Record, simulator::node::NodeEvent};

    fn start_cluster(edit_plan: impl FnOnce(&mut Plan)) -> Simulation {
        start_cluster_with_withholders(0, edit_plan)
    }

    /// The first `count` signers, of which the first is near, withhold their shares in `group-0`.
    fn start_cluster_with_withholders(
        count: usize,
        edit_plan: impl FnOnce(&mut Plan),
    ) -> Simulation {
        let entries = (0..count).map(|index| json!({"node": format!("signer-{index}"), "group": "group-0", "behavior": "silent", "phase": "share"}));
        let behaviors = serde_json::from_value(entries.collect()).unwrap();
        let mut rng = StdRng::seed_from_u64(0);
        let mut plan = Plan::draw_with_resource_limits(&mut rng, 10, 15);
        plan.dealer.coordinator_count = 6;
        edit_plan(&mut plan);
        let mut simulation = Simulation::from_plan(plan, rng, false, |_, _, _| behaviors);
        simulation.run_steady_load(WARM_UP_TIME).unwrap();
        simulation
    }

    fn run_for(simulation: &mut Simulation, seconds: u64) {
        simulation
            .run_until(simulation.now + Duration::from_secs(seconds))
            .unwrap();
    }

    fn set_six_members_declining(simulation: &mut Simulation, is_declining: bool) {
        let first_signer = simulation
            .nodes
            .partition_point(|node| node.role != Role::Signer);
        for index in first_signer..first_signer + 6 {
            simulation.handle_node_event(index, NodeEvent::SetAuditLogAvailable(!is_declining));
        }
    }

    fn count_attempts(simulation: &Simulation) -> usize {
        let records = simulation
            .nodes
            .iter()
            .map(|node| node.records.lock().unwrap());
        records
            .map(|records| {
                records
                    .iter()
                    .filter(|record| matches!(record, Record::Attempt(_)))
                    .count()
            })
            .sum()
    }

    fn count_finished(simulation: &Simulation, ids: &[RequestId]) -> usize {
        ids.iter()
            .filter(|id| simulation.log.finish_times.contains_key(id))
            .count()
    }

    #[test]
    fn declining_group_gets_ten_attempts_a_second_and_signs_within_two_seconds_of_the_return() {
        let mut simulation = start_cluster(|_| ());
        run_for(&mut simulation, 1);
        set_six_members_declining(&mut simulation, true);
        let ids = simulation.submit_burst(
            "group-0",
            Burst {
                request_count: 8000,
                ..Burst::default()
            },
        );
        run_for(&mut simulation, 5);
        let initial_count = count_attempts(&simulation);
        run_for(&mut simulation, 20);
        let attempt_count = count_attempts(&simulation) - initial_count;
        assert!(
            (1..=200).contains(&attempt_count),
            "{attempt_count} attempts"
        );
        assert_eq!(count_finished(&simulation, &ids), 0);
        set_six_members_declining(&mut simulation, false);
        run_for(&mut simulation, 2);
        assert!(count_finished(&simulation, &ids) > 0);
    }

    #[test]
    fn expired_requests_are_refused_within_ten_seconds_with_six_coordinators() {
        let mut simulation = start_cluster(|_| ());
        set_six_members_declining(&mut simulation, true);
        let burst = Burst {
            request_count: 12_000,
            deadline: Duration::from_secs(10),
            ..Burst::default()
        };
        let ids = simulation.submit_burst("group-0", burst);
        run_for(&mut simulation, 10);
        assert_eq!(count_finished(&simulation, &ids), 0);
        run_for(&mut simulation, 10);
        assert_eq!(count_finished(&simulation, &ids), 12_000);
    }

    fn submit_payloads(
        simulation: &mut Simulation,
        group: &str,
        request_count: usize,
        payload_bytes: usize,
    ) -> Vec<RequestId> {
        simulation.submit_burst(
            group,
            Burst {
                request_count,
                payload_bytes,
                ..Burst::default()
            },
        )
    }

    #[test]
    fn withholder_that_answers_small_packages_spoils_one_large_attempt_of_each_coordinator() {
        let mut simulation =
            start_cluster_with_withholders(1, |plan| plan.dealer.coordinator_count = 3);
        let mut ids = Vec::new();
        for _ in 0..10 {
            ids.extend(submit_payloads(&mut simulation, "group-0", 1, 1 << 20));
            simulation.run_steady_load(Duration::from_secs(2)).unwrap();
        }
        assert_eq!(count_finished(&simulation, &ids), 10);
        let copy_count = simulation.counters.0["coordinator: large frame"];
        let mut counters = crate::simulator::Counters::default();
        for node in &simulation.nodes {
            node.count_metrics(&mut counters);
        }
        let withheld_count = counters.0["behavior: silent"];
        assert!((1..=3).contains(&withheld_count), "{counters:?}");
        // Each request and each spoiled attempt needs one set of copies. A hedge would add another.
        assert_eq!(copy_count, 10 * (10 + withheld_count));
    }

    #[test]
    fn withheld_packages_of_the_largest_size_block_no_other_group() {
        // With ten, a set that has all five honest members would allow one retry, by chance.
        let mut simulation =
            start_cluster_with_withholders(11, |plan| plan.dealer.coordinator_count = 3);
        submit_payloads(&mut simulation, "group-0", 6, MAX_PAYLOAD_BYTES);
        run_for(&mut simulation, 6);
        let ids = submit_payloads(&mut simulation, "group-1", 1, MAX_PAYLOAD_BYTES);
        run_for(&mut simulation, 1);
        assert_eq!(count_finished(&simulation, &ids), 1);
        run_for(&mut simulation, 20);
        // One attempt of each coordinator in each retention time of 10 s, and the other group's.
        let copy_count = simulation.counters.0["coordinator: large frame"];
        assert!(copy_count <= 70, "{copy_count} copies");
    }

    /// Returns how many of 20 requests finish within three syncs.
    fn count_finished_with_slow_syncs(sync_seconds: u64) -> usize {
        let mut simulation = start_cluster(|plan| plan.dealer.coordinator_count = 2);
        simulation.plan.sync_delay = Duration::from_secs(sync_seconds);
        let ids = submit_payloads(&mut simulation, "group-0", 20, 200);
        run_for(&mut simulation, 3 * sync_seconds);
        count_finished(&simulation, &ids)
    }

    #[test]
    fn members_with_syncs_of_four_seconds_sign_every_request() {
        assert_eq!(count_finished_with_slow_syncs(4), 20);
    }

    #[test]
    fn members_with_syncs_of_seven_seconds_sign_every_request() {
        assert_eq!(count_finished_with_slow_syncs(7), 20);
    }

    /// A share can wait for two syncs, so 14 s stand for a disk that takes 7 s.
    #[test]
    fn members_with_slow_syncs_keep_up_with_a_steady_load() {
        let mut simulation = start_cluster(|plan| plan.dealer.coordinator_count = 4);
        simulation.plan.sync_delay = Duration::from_secs(14);
        let mut ids = Vec::new();
        for _ in 0..60 {
            ids.extend(submit_payloads(&mut simulation, "group-0", 5, 200));
            run_for(&mut simulation, 1);
        }
        run_for(&mut simulation, 30);
        let finished_count = count_finished(&simulation, &ids);
        assert!(
            finished_count >= ids.len() * 3 / 4,
            "{finished_count} are finished"
        );
    }

    #[test]
    fn rate_limited_members_sign_at_their_limit() {
        let mut simulation = start_cluster(|plan| {
            plan.rate_limit =
                serde_json::from_value(json!({"statements_per_minute": 600})).unwrap();
        });
        let ids = simulation.submit_burst(
            "group-0",
            Burst {
                request_count: 3000,
                ..Burst::default()
            },
        );
        run_for(&mut simulation, 10);
        let initial_count = count_finished(&simulation, &ids);
        run_for(&mut simulation, 20);
        let signed_count = count_finished(&simulation, &ids) - initial_count;
        // The limit allows 200, and signatures come in bursts of about ten.
        assert!(signed_count >= 180, "{signed_count} signatures in 20 s");
    }
}
