//! The least wait that the regions allow, and figures on how far the requests were above it.
//!
//! A request's floor is R + 2M + S: the round trips from its client to the leader, twice from the
//! leader to its majority, and from the leader through a coordinator to the last member of a
//! signing set. The leader is the one with the least mean floor under the faults of that moment.
//! Cheaters, bans and faults of signers' processes do not raise the floor.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use frostproof::cluster::{Cluster, NodeRole};

use super::{Figures, figures::FAULT_WINDOW_LEAD_S};
use crate::{
    faults::{CLIENTS, Fault, FaultAction, FaultRecord},
    load::{LoadReport, Percentiles, Sample},
    network::{LinkRule, combine_rules},
    regions::{Regions, locate_nodes},
};

/// The time that the cluster gets to reach the floor after a fault's start.
const FAULT_ADAPTATION_S: f64 = 3.0;
/// The same after a fault's end, when the leader may wait for the region to be stable.
const RETURN_ADAPTATION_S: f64 = 10.0;

pub(super) struct FloorModel<'a> {
    pub cluster: &'a Cluster,
    pub regions: &'a Regions,
    /// From a signer outside the regions to each of them.
    pub distant_round_trip_ms: f64,
    pub threshold: usize,
    pub link_rules: &'a [LinkRule],
    pub fault_records: &'a [FaultRecord],
}

/// A node or the clients, and its region.
type Endpoint<'a> = (&'a str, Option<usize>);

impl FloorModel<'_> {
    /// Returns the floor of each sample, in the order of `load.samples`.
    pub fn compute_floors_ms(&self, load: &LoadReport) -> Vec<f64> {
        let outages = self.list_outages();
        let intervals = (self.link_rules.iter().map(|rule| &rule.unix_ms))
            .chain(outages.iter().map(|(_, interval)| interval));
        let changes =
            BTreeSet::from_iter(intervals.flat_map(|interval| [interval.start, interval.end]));
        let mut sample_indexes = BTreeMap::<u64, Vec<usize>>::new();
        for (index, sample) in load.samples.iter().enumerate() {
            let unix_ms = load.start_unix_ms + sample.offset.as_millis() as u64;
            let last_change = changes.range(..=unix_ms).next_back().copied();
            (sample_indexes.entry(last_change.unwrap_or(0)).or_default()).push(index);
        }
        let mut floors_ms = vec![0.0; load.samples.len()];
        for (unix_ms, indexes) in sample_indexes {
            let outages = outages
                .iter()
                .filter(|(_, interval)| interval.contains(&unix_ms));
            let stopped_nodes = Vec::from_iter(outages.map(|(name, _)| *name));
            let samples = Vec::from_iter(indexes.iter().map(|index| &load.samples[*index]));
            let best =
                self.compute_best_floors_ms(&samples, &load.group_ids, &stopped_nodes, unix_ms);
            for (index, floor_ms) in indexes.into_iter().zip(best) {
                floors_ms[index] = floor_ms;
            }
        }
        floors_ms
    }

    /// Returns each interval in which a gateway or a coordinator did not run.
    fn list_outages(&self) -> Vec<(&str, Range<u64>)> {
        let outages = self.fault_records.iter().filter_map(|record| {
            let FaultRecord { fault, unix_ms, .. } = record;
            let is_stopped = matches!(
                fault.action,
                FaultAction::Kill | FaultAction::Stop | FaultAction::Wipe | FaultAction::Pause
            );
            let end_unix_ms = (fault.duration_s).map_or(u64::MAX, |duration_s| {
                unix_ms + (duration_s * 1000.0) as u64
            });
            (is_stopped && !fault.node.starts_with("signer-"))
                .then_some((fault.node.as_str(), *unix_ms..end_unix_ms))
        });
        outages.collect()
    }

    fn compute_best_floors_ms(
        &self,
        samples: &[&Sample],
        group_ids: &[String],
        stopped_nodes: &[&str],
        unix_ms: u64,
    ) -> Vec<f64> {
        let node_regions = locate_nodes(self.cluster);
        let locate = |name| (name, node_regions.get(name).copied());
        let list_running = |role| {
            let nodes = self.cluster.nodes.iter().filter(|node| node.role == role);
            let names = nodes.map(|node| node.name.as_str());
            Vec::from_iter(
                names
                    .filter(|name| !stopped_nodes.contains(name))
                    .map(locate),
            )
        };
        let [gateways, coordinators] = [NodeRole::Gateway, NodeRole::Coordinator].map(list_running);
        let measure_ms = |first, second| self.compute_round_trip_ms(first, second, unix_ms);

        // For each group, the round trip from each coordinator to a signing set.
        let signing_ms = HashMap::<_, _>::from_iter(self.cluster.groups.iter().map(|group| {
            let values_ms = coordinators.iter().map(|coordinator| {
                let members = group.members.iter().map(|name| locate(name));
                select_smallest(
                    members.map(|member| measure_ms(*coordinator, member)),
                    self.threshold,
                )
            });
            (&group.id, Vec::from_iter(values_ms))
        }));
        let majority = self.cluster.gateway_urls.len() / 2 + 1;
        let candidates = gateways.iter().map(|leader| {
            let commit_ms = select_smallest(
                gateways.iter().map(|peer| measure_ms(*leader, *peer)),
                majority,
            );
            let dispatch_ms =
                Vec::from_iter(coordinators.iter().map(|peer| measure_ms(*leader, *peer)));
            Vec::from_iter(samples.iter().map(|sample| {
                let client_ms = measure_ms(*leader, (CLIENTS, Some(sample.client_region)));
                let paths = dispatch_ms
                    .iter()
                    .zip(&signing_ms[&group_ids[sample.group_index]]);
                let round_ms = select_smallest(paths.map(|(first, second)| first + second), 1);
                client_ms + 2.0 * commit_ms + round_ms
            }))
        });
        let sum = |floors_ms: &Vec<f64>| floors_ms.iter().sum::<f64>();
        let best = candidates.min_by(|first, second| sum(first).total_cmp(&sum(second)));
        best.unwrap_or_else(|| vec![f64::INFINITY; samples.len()])
    }

    fn compute_round_trip_ms(&self, first: Endpoint, second: Endpoint, unix_ms: u64) -> f64 {
        if first == second {
            return 0.0;
        }
        let base_ms = match (first.1, second.1) {
            (Some(first), Some(second)) => {
                self.regions.list_round_trips(first)[second].as_micros() as f64 / 1000.0
            }
            _ => self.distant_round_trip_ms,
        };
        let added_ms = [(first.0, second.0), (second.0, first.0)].map(|(sender, receiver)| {
            let conditions = combine_rules(self.link_rules, sender, receiver, unix_ms);
            match conditions.is_cut {
                true => f64::INFINITY,
                false => conditions.delay.as_micros() as f64 / 1000.0,
            }
        });
        base_ms + added_ms[0] + added_ms[1]
    }
}

/// Returns the `rank`th smallest value, counted from 1, or infinity if there are fewer.
fn select_smallest(values: impl Iterator<Item = f64>, rank: usize) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(rank - 1).copied().unwrap_or(f64::INFINITY)
}

impl Figures {
    /// Returns the median floor of each second.
    pub(super) fn add_floors(
        &mut self,
        load: &LoadReport,
        floors_ms: &[f64],
        faults: &[Fault],
    ) -> Vec<f64> {
        let select = |is_included: &dyn Fn(&f64) -> bool| {
            let pairs = load.samples.iter().zip(floors_ms.iter().copied());
            Vec::from_iter(pairs.filter(|(sample, _)| {
                sample.is_ordinary() && is_included(&sample.offset.as_secs_f64())
            }))
        };
        let named_faults = Vec::from_iter(faults.iter().filter_map(|fault| {
            let end_s = fault.at_s + fault.duration_s.unwrap_or(f64::INFINITY);
            Some((fault.name.as_ref()?, fault.at_s, end_s))
        }));
        let control = select(&|offset_s| {
            !(named_faults.iter()).any(|(_, start_s, end_s)| {
                (start_s - FAULT_WINDOW_LEAD_S..end_s + RETURN_ADAPTATION_S).contains(offset_s)
            })
        });
        self.insert_floor_figures("", &control);
        for (name, start_s, end_s) in named_faults {
            let adapted_s = start_s + FAULT_ADAPTATION_S..end_s - FAULT_WINDOW_LEAD_S;
            let adapted = select(&|offset_s| adapted_s.contains(offset_s));
            self.insert_floor_figures(&format!("{name}."), &adapted);
            // The leader may stay where the fault has moved it.
            let baseline_ms = (self.get_value(&format!("{name}.floor.p50_ms")))
                .max(self.get_value("control.p50_ms"));
            let returned = load.compute_latency(end_s..end_s + RETURN_ADAPTATION_S);
            self.insert(
                format!("{name}.return_added_wait_ms"),
                returned.max_ms - baseline_ms,
            );
        }
        let mut seconds = vec![Vec::new(); load.latency_by_second.len()];
        for (sample, floor_ms) in select(&|_| true) {
            if let Some(second) = seconds.get_mut(sample.offset.as_secs() as usize) {
                second.push(floor_ms);
            }
        }
        Vec::from_iter(
            seconds
                .into_iter()
                .map(|second| Percentiles::from_iter(second).p50_ms),
        )
    }

    fn insert_floor_figures(&mut self, prefix: &str, samples: &[(&Sample, f64)]) {
        let floors = Percentiles::from_iter(samples.iter().map(|(_, floor_ms)| *floor_ms));
        self.insert(format!("{prefix}floor.p50_ms"), floors.p50_ms);
        // A request that was sent while none could be signed has no floor.
        let samples = samples.iter().filter(|(_, floor_ms)| floor_ms.is_finite());
        let excesses_ms = samples.map(|(sample, floor_ms)| sample.get_latency_ms() - floor_ms);
        self.insert_percentiles(&format!("{prefix}above_floor"), excesses_ms.collect());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{
        directory::{Placement, Topology, create_cluster},
        network::{Direction, LinkConditions},
    };

    #[test]
    fn floor_follows_the_best_leader_under_each_fault() {
        let topology = Topology {
            gateways: 5,
            coordinators: 3,
            ..Topology::default()
        };
        let directory = tempfile::tempdir().unwrap();
        let (placement, settings) = (Placement::default(), Default::default());
        let cluster = create_cluster(directory.path(), &topology, 1, &placement, settings).unwrap();
        let node_regions = locate_nodes(&cluster);
        let list_nodes = |region| {
            let nodes = node_regions.iter().filter(|(_, other)| **other == region);
            BTreeSet::from_iter(nodes.map(|(name, _)| (*name).to_owned()))
        };
        let cut_region_1 = |unix_ms, peers| LinkRule {
            unix_ms,
            nodes: list_nodes(1),
            peers,
            direction: Direction::Both,
            conditions: LinkConditions {
                is_cut: true,
                ..LinkConditions::default()
            },
        };
        let model = FloorModel {
            cluster: &cluster,
            regions: &Regions {
                round_trips_ms: [90.0, 140.0, 60.0],
                clients: vec![1],
                first_leader: 0,
            },
            distant_round_trip_ms: 80.0,
            threshold: 10,
            link_rules: &[
                cut_region_1(1..2, BTreeSet::new()),
                cut_region_1(2..3, list_nodes(2)),
            ],
            fault_records: &[],
        };
        let sample = Sample {
            offset: Duration::ZERO,
            group_index: 0,
            client_region: 1,
            is_release: false,
            has_fresh_client: false,
            send_delay: Duration::ZERO,
            elapsed: Duration::ZERO,
            attempt_count: 1,
            outcomes: Vec::new(),
        };
        let compute_floor_ms = |stopped_nodes: &[&str], unix_ms| {
            model.compute_best_floors_ms(
                &[&sample],
                &["group-0".to_owned()],
                stopped_nodes,
                unix_ms,
            )[0]
        };
        assert_eq!(compute_floor_ms(&[], 0), 2.0 * 60.0 + 80.0);
        assert_eq!(compute_floor_ms(&[], 1), 60.0 + 2.0 * 140.0 + 80.0);
        assert_eq!(compute_floor_ms(&[], 2), 2.0 * 90.0 + 80.0);
        assert_eq!(
            compute_floor_ms(&["coordinator-1"], 0),
            2.0 * 60.0 + 60.0 + 80.0
        );
        assert_eq!(compute_floor_ms(&["gateway-2"], 1), f64::INFINITY);
    }
}
