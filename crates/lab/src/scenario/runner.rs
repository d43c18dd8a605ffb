//! Runs a scenario's stages, on this machine's own cluster or against one on other machines.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use frostproof_client::{Client, Exclusion};
use frostproof_evidence::parse_bundle_json;
use frostproof_protocol::Evidence;
use frostproof_provision::files::{Access, write_json};
use futures::future::try_join_all;
use rand::{SeedableRng, rngs::StdRng};
use tokio::{task::block_in_place, time::sleep};

use super::{
    Figures, REPORT_VERSION, Report, Scenario, capacity::search_capacity, definition::Burst,
    floor::FloorModel, peers::insert_peer_figures, prefill::History,
};
use crate::{
    adversary::{BehaviorEntry, validate_behaviors},
    check::{Conditions, check_directory, settle_cluster, write_conditions, write_final_state},
    clock::{get_unix_ms, sleep_until_unix_ms},
    directory::{
        BEHAVIORS_FILE_NAME, HISTORY_FILE_NAME, Placement, create_client, create_cluster,
        create_load_target, write_time_zero,
    },
    faults::{Fault, FaultRecord, inject_faults, validate_faults},
    harness::{Harness, StartOptions},
    load::{LoadOptions, LoadReport, LoadTarget, Outcome, Workload, run_load},
    network::read_link_rules,
    regions::{get_registry_region, move_leader},
    stats::{SHARE_VERIFICATIONS_METRIC, Scraper, sum_metric},
    usage::{Usage, read_machine_cpu_s},
};

pub const FAULTS_FILE_NAME: &str = "faults.json";
/// Leaves time to arm the behaviors and to take the first samples.
const START_DELAY_MS: u64 = 1000;
/// The same with a fixed time zero, where it also has to cover the warm-up's last requests.
const ATTACHED_START_DELAY_MS: u64 = 2 * START_DELAY_MS;
/// The longest wait for the last requests and their cases.
const MAX_SETTLING_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a case may take to reach a coordinator if neither it nor a gateway has a fault.
const CASE_DELIVERY_MS: u64 = 500;

/// A scenario with its random choices made. They depend only on its seed.
pub struct Plan {
    scenario: Scenario,
    cluster: Cluster,
    behaviors: Vec<BehaviorEntry>,
    faults: Vec<Fault>,
}

/// The state of one run.
struct Run<'a> {
    plan: &'a Plan,
    /// `None` if the nodes run elsewhere.
    harness: Option<&'a Harness>,
    target: LoadTarget,
    figures: Figures,
    violations: Vec<String>,
}

impl Plan {
    /// Writes the cluster, `behaviors.json` and `faults.json` into `directory`.
    pub fn prepare(scenario: Scenario, directory: &Path, placement: &Placement) -> Result<Self> {
        let (topology, settings) = (&scenario.topology, scenario.settings.clone());
        let cluster = create_cluster(directory, topology, scenario.seed, placement, settings)?;
        let plan = Self::draw(scenario, cluster)?;
        write_json(
            &directory.join(BEHAVIORS_FILE_NAME),
            Access::Public,
            &plan.behaviors,
        )?;
        write_json(
            &directory.join(FAULTS_FILE_NAME),
            Access::Public,
            &plan.faults,
        )?;
        plan.write_conditions(&[])?;
        Ok(plan)
    }

    /// Tells the history checker what is injected. The nodes of `failing_hosts` count as crashed.
    pub fn write_conditions(&self, failing_hosts: &[String]) -> Result<()> {
        let mut conditions = Conditions::from_behaviors(&self.behaviors);
        let mut faulty_nodes = Vec::new();
        for fault in &self.faults {
            let names = fault.list_possible_nodes(&self.cluster)?;
            conditions.add_fault(fault, &names);
            faulty_nodes.extend(names);
        }
        for host in failing_hosts {
            let nodes = self.cluster.nodes.iter().filter(|node| node.host == *host);
            let names: Vec<_> = nodes.map(|node| node.name.clone()).collect();
            ensure!(
                !names.is_empty(),
                "--failing-host is {host:?}: no node runs there"
            );
            (conditions.crashed_nodes).extend(names.iter().cloned());
            faulty_nodes.extend(names);
        }
        let is_delivery_reliable = faulty_nodes.iter().all(|name| name.starts_with("signer-"));
        conditions.case_delivery_ms = is_delivery_reliable.then_some(CASE_DELIVERY_MS);
        write_conditions(&self.cluster.directory, &conditions)
    }

    pub fn draw(scenario: Scenario, cluster: Cluster) -> Result<Self> {
        let mut rng = StdRng::seed_from_u64(scenario.seed);
        let behaviors = scenario.draw_behaviors(&cluster.groups, &mut rng)?;
        validate_behaviors(&behaviors, &cluster)?;
        let mut faults = scenario.faults.clone();
        for rule in &scenario.random_faults {
            rule.extend_schedule(&mut faults, &cluster, scenario.load.duration_s, &mut rng)?;
        }
        validate_faults(&faults, &cluster)?;
        Ok(Self {
            scenario,
            cluster,
            behaviors,
            faults,
        })
    }

    /// Writes the scenario's `prefill` into the gateways of a cluster that was just prepared.
    pub async fn prefill_stores(&self) -> Result<()> {
        match &self.scenario.prefill {
            Some(prefill) => History::new(prefill, &self.cluster)?.fill_stores().await,
            None => Ok(()),
        }
    }

    /// Starts the nodes, runs the scenario, and stops them.
    pub async fn run_locally(&self, signer_program: Option<PathBuf>) -> Result<Report> {
        let options = StartOptions {
            program: None,
            signer_program,
            behaviors: self.behaviors.clone(),
            round_trip_ms: self.scenario.round_trip_ms,
            regions: self.scenario.regions.clone(),
            record: self.scenario.record,
            host: None,
            faults: self.faults.clone(),
        };
        eprintln!("starting {} nodes", self.cluster.nodes.len());
        let started_at = Instant::now();
        let harness = Harness::start(self.cluster.clone(), &options).await?;
        let startup_s = started_at.elapsed().as_secs_f64();
        let mut report = self.run_stages(Some(&harness), None).await?;
        harness.stop();
        report.check = Some(block_in_place(|| check_directory(&self.cluster, &[]))?);
        report.figures.insert("startup_s", startup_s);
        self.finish_report(report)
    }

    /// Drives nodes that `up` runs elsewhere and that are armed for `start_unix_ms`.
    pub async fn run_attached(&self, start_unix_ms: Option<u64>) -> Result<Report> {
        ensure!(
            start_unix_ms.is_some() || (self.behaviors.is_empty() && self.faults.is_empty()),
            "the scenario has behaviors or faults, so it needs --attach-at with the time of `arm`"
        );
        ensure!(
            self.scenario.regions.is_none() && self.scenario.backfill.is_none(),
            "the scenario has regions or a backfill, which need a cluster that `run` starts itself"
        );
        self.finish_report(self.run_stages(None, start_unix_ms).await?)
    }

    async fn run_stages(
        &self,
        harness: Option<&Harness>,
        start_unix_ms: Option<u64>,
    ) -> Result<Report> {
        let mut run = Run {
            plan: self,
            harness,
            target: match harness {
                Some(harness) => harness.create_load_target()?,
                None => create_load_target(&self.cluster)?,
            },
            figures: Figures::default(),
            violations: Vec::new(),
        };
        let workload = run.run_preliminary_stages(start_unix_ms).await?;
        run.run_measured_load(&workload, start_unix_ms).await
    }

    fn finish_report(&self, mut report: Report) -> Result<Report> {
        if self.scenario.measure_peers {
            insert_peer_figures(&mut report.figures)?;
        }
        report.evaluate(&self.cluster.directory)?;
        Ok(report)
    }
}

impl Run<'_> {
    /// Returns the workload to measure.
    async fn run_preliminary_stages(&mut self, start_unix_ms: Option<u64>) -> Result<Workload> {
        let scenario = &self.plan.scenario;
        let mut workload = scenario.load.clone();
        let create_step = |rate, duration_s| Workload {
            rate,
            duration_s,
            release_size: 0,
            ..scenario.load.clone()
        };
        if let Some(backfill) = &scenario.backfill {
            let load = self.offer_load(&backfill.load, scenario.seed, None).await?;
            eprintln!("backfill alone: {:.0}/s", load.signed_per_s);
            self.record_violations(&load);
            (self.figures).insert("backfill.alone_signed_per_s", load.signed_per_s);
        }
        if let Some((harness, regions)) = self.harness.zip(scenario.regions.as_ref()) {
            move_leader(harness, regions.first_leader).await?;
        }
        if scenario.warm_up_s > 0.0 {
            // As on one machine, the warm-up directly precedes the measured load.
            if let Some(start_unix_ms) = start_unix_ms.filter(|_| scenario.capacity.is_none()) {
                let lead_ms = (scenario.warm_up_s * 1000.0) as u64 + ATTACHED_START_DELAY_MS;
                sleep_until_unix_ms(start_unix_ms.saturating_sub(lead_ms)).await;
            }
            let step = create_step(workload.rate, scenario.warm_up_s);
            self.run_step("warm-up", &step).await?;
        }
        if let Some(search) = &scenario.capacity {
            let is_sustained = async |rate| {
                let load = self
                    .run_step("search", &create_step(rate, search.step_s))
                    .await?;
                Ok(load.latency.p99_ms <= search.p99_ms)
            };
            let capacity = search_capacity(workload.rate, is_sustained).await?;
            self.figures.insert("capacity_per_s", capacity);
            workload.rate = capacity * search.load_factor;
        }
        Ok(workload)
    }

    async fn run_step(&mut self, label: &str, workload: &Workload) -> Result<LoadReport> {
        // Another seed, so that the measured load does not repeat this sequence of groups.
        let load = self
            .offer_load(workload, !self.plan.scenario.seed, None)
            .await?;
        eprintln!("{label} at {:.0}/s: {}", workload.rate, load.latency);
        self.record_violations(&load);
        Ok(load)
    }

    async fn offer_load(
        &self,
        workload: &Workload,
        seed: u64,
        start_unix_ms: Option<u64>,
    ) -> Result<LoadReport> {
        let history_path = self.plan.cluster.directory.join(HISTORY_FILE_NAME);
        let options = LoadOptions {
            seed,
            start_unix_ms,
            history_path: Some(&history_path),
        };
        let mut target = self.target.clone();
        if workload.group.is_none() {
            for burst in &self.plan.scenario.bursts {
                (target.groups).retain(|group| Some(&group.id) != burst.load.group.as_ref());
            }
        }
        run_load(&target, workload, options).await
    }

    /// Returns one report for each client.
    async fn offer_burst(&self, burst: &Burst, zero_unix_ms: u64) -> Result<Vec<LoadReport>> {
        let start_unix_ms = zero_unix_ms + (burst.at_s * 1000.0) as u64;
        let seeds = 0..burst.client_count.get();
        try_join_all(seeds.map(|seed| self.offer_load(&burst.load, seed, Some(start_unix_ms))))
            .await
    }

    async fn offer_backfill(&self, zero_unix_ms: u64) -> Result<Option<LoadReport>> {
        let scenario = &self.plan.scenario;
        let Some(backfill) = &scenario.backfill else {
            return Ok(None);
        };
        let workload = Workload {
            duration_s: scenario.load.duration_s - backfill.at_s,
            ..backfill.load.clone()
        };
        let start_unix_ms = zero_unix_ms + (backfill.at_s * 1000.0) as u64;
        let load = self.offer_load(&workload, scenario.seed, Some(start_unix_ms));
        load.await.map(Some)
    }

    async fn record_leader_region(&mut self, figure: &str) -> Result<()> {
        if let Some(harness) = self
            .harness
            .filter(|_| self.plan.scenario.regions.is_some())
        {
            let region = get_registry_region(&harness.wait_for_leader().await?);
            (self.figures).insert(figure, region.map_or(f64::NAN, |region| region as f64));
        }
        Ok(())
    }

    fn record_violations(&mut self, load: &LoadReport) {
        for (outcome, count) in &load.outcome_counts {
            if Outcome::is_violation(*outcome) {
                self.violations
                    .push(format!("{count} requests ended as {outcome:?}"));
            }
        }
    }

    async fn run_measured_load(
        mut self,
        workload: &Workload,
        start_unix_ms: Option<u64>,
    ) -> Result<Report> {
        let Plan {
            scenario,
            cluster,
            faults,
            ..
        } = self.plan;
        eprintln!(
            "measuring {:.0}/s for {} s",
            workload.rate, workload.duration_s
        );
        let scraper = Scraper::new()?;
        let gateways = &cluster.nodes[..cluster.gateway_urls.len()];
        let initial_metrics = scraper.scrape_nodes(gateways).await;
        self.record_leader_region("leader_region.initial").await?;
        let zero_unix_ms = start_unix_ms.unwrap_or(get_unix_ms() + START_DELAY_MS);
        let end_unix_ms = zero_unix_ms + (workload.duration_s * 1000.0) as u64;
        write_time_zero(&cluster.directory, zero_unix_ms)?;
        let inject = async {
            match self.harness {
                Some(harness) => inject_faults(harness, faults, zero_unix_ms, end_unix_ms).await,
                None => Ok(Vec::from_iter(faults.iter().map(|fault| FaultRecord {
                    fault: fault.clone(),
                    unix_ms: fault.get_start_unix_ms(zero_unix_ms),
                    recovery_s: None,
                }))),
            }
        };
        let ((load, backfill_load, figures), burst_loads, fault_records, verification_totals) = tokio::try_join!(
            self.offer_metered_load(workload, zero_unix_ms),
            try_join_all(
                (scenario.bursts.iter()).map(|burst| self.offer_burst(burst, zero_unix_ms))
            ),
            inject,
            self.sample_each_second(&scraper, zero_unix_ms, end_unix_ms),
        )?;
        self.record_violations(&load);
        for other_load in burst_loads.iter().flatten().chain(&backfill_load) {
            self.record_violations(other_load);
        }
        self.figures.0.extend(figures.0);
        self.figures
            .add_bursts(&load, &scenario.bursts, &burst_loads);
        self.figures.add_faults(&load, faults, &fault_records);
        if let Some((backfill, backfill_load)) = scenario.backfill.as_ref().zip(backfill_load) {
            (self.figures).add_backfill(&load, &backfill_load, backfill.at_s);
        }
        (self.figures).add_dispatches(&initial_metrics, &scraper.scrape_nodes(gateways).await);
        self.record_leader_region("leader_region.final").await?;
        let mut load_json = serde_json::to_value(&load)?;
        if let Some(regions) = &scenario.regions {
            let model = FloorModel {
                cluster,
                regions,
                distant_round_trip_ms: scenario.round_trip_ms,
                threshold: scenario.topology.threshold.into(),
                link_rules: &read_link_rules(&cluster.directory)?,
                fault_records: &fault_records,
            };
            let floors_ms = block_in_place(|| model.compute_floors_ms(&load));
            load_json["floor_ms_by_second"] =
                self.figures.add_floors(&load, &floors_ms, faults).into();
        }
        self.figures.add_share_verifications(&verification_totals);
        self.figures.insert("round_trip_ms", scenario.round_trip_ms);
        self.figures.insert("duration_s", workload.duration_s);
        self.figures.insert("offered_per_s", workload.rate);

        let client = create_client(cluster)?;
        // Requests of a group without enough honest members stay pending for the whole timeout.
        let timeout = Duration::from_secs_f64(2.0 * workload.timeout_s).min(MAX_SETTLING_TIMEOUT);
        settle_cluster(&client, timeout).await?;
        write_final_state(&client, &cluster.directory).await?;
        if let Some(harness) = self.harness.filter(|_| scenario.idle_s > 0.0) {
            eprintln!("idling for {} s", scenario.idle_s);
            harness.reset_usage();
            sleep(Duration::from_secs_f64(scenario.idle_s)).await;
            let cpu_s: f64 = harness.measure_usage().values().map(Usage::get_cpu_s).sum();
            self.figures.insert("idle_cores", cpu_s / scenario.idle_s);
        }
        if let Some(prefill) = &scenario.prefill {
            let history = History::new(prefill, cluster)?;
            if let Err(error) = history.time_reads(&mut self.figures).await {
                self.violations.push(format!("{error:#}"));
            }
        }
        self.violations.extend(
            self.harness
                .iter()
                .flat_map(|harness| harness.reap_exited_nodes()),
        );
        let exclusions = client
            .list_exclusions()
            .await
            .context("cannot list the exclusions")?;
        // Thousands of remote signers, some of them unreachable, could take minutes to scrape.
        let are_signers_scraped = self.harness.is_some() || scenario.sample_metrics;
        let mut nodes = cluster.nodes.clone();
        nodes.retain(|node| are_signers_scraped || node.role != NodeRole::Signer);
        let stats = scraper.collect_stats(&nodes).await;
        if scenario.sample_metrics && stats.metrics.contains_key(NodeRole::Gateway.as_str()) {
            let stored_bytes = stats.max_evidence_bytes_per_gateway as f64;
            let overhead_bytes =
                stored_bytes - sum_message_bytes(&client, &exclusions).await? as f64;
            self.figures.insert("evidence.bytes", stored_bytes);
            self.figures.insert(
                "evidence.bytes_per_exclusion_beyond_message",
                overhead_bytes / exclusions.len() as f64,
            );
        }
        Ok(Report {
            version: REPORT_VERSION,
            scenario: scenario.clone(),
            violations: self.violations,
            check: None,
            targets: Vec::new(),
            figures: self.figures,
            load: load_json,
            faults: fault_records,
            exclusions,
            equivocations: client.list_equivocations().await?,
            metrics: stats
                .metrics
                .into_iter()
                .map(|(role, series)| (role.to_owned(), series))
                .collect(),
        })
    }

    /// Runs the load and any backfill, and measures CPU time until their last result.
    async fn offer_metered_load(
        &self,
        workload: &Workload,
        zero_unix_ms: u64,
    ) -> Result<(LoadReport, Option<LoadReport>, Figures)> {
        let read_own_cpu_s = || {
            Usage::read_process(std::process::id())
                .unwrap_or_default()
                .get_cpu_s()
        };
        self.harness.inspect(|harness| harness.reset_usage());
        let (started_at, initial_own_s, initial_machine_s) =
            (Instant::now(), read_own_cpu_s(), read_machine_cpu_s()?);
        let (load, backfill_load) = tokio::try_join!(
            self.offer_load(workload, self.plan.scenario.seed, Some(zero_unix_ms)),
            self.offer_backfill(zero_unix_ms),
        )?;
        let mut figures = Figures::default();
        figures.add_load(&load);
        if let Some(harness) = self.harness {
            let (own_s, machine_s) = (
                read_own_cpu_s() - initial_own_s,
                read_machine_cpu_s()? - initial_machine_s,
            );
            let usage = harness.measure_usage();
            let nodes_s: f64 = usage.values().map(Usage::get_cpu_s).sum();
            let elapsed_s = started_at.elapsed().as_secs_f64();
            let loads = backfill_load.iter().chain([&load]);
            let signed_count = loads.map(|load| load.get_count(Outcome::Signed)).sum();
            figures.add_usage(&usage, own_s, signed_count);
            figures.insert("node_cores", nodes_s / elapsed_s);
            figures.insert(
                "other_cores",
                ((machine_s - nodes_s - own_s) / elapsed_s).max(0.0),
            );
        }
        Ok((load, backfill_load, figures))
    }

    /// Tracks peak memory. With `sample_metrics`, returns the cumulative share verifications.
    async fn sample_each_second(
        &self,
        scraper: &Scraper,
        zero_unix_ms: u64,
        end_unix_ms: u64,
    ) -> Result<Vec<(Duration, u64)>> {
        let nodes = &self.plan.cluster.nodes;
        let (mut totals, mut total) = (Vec::new(), 0);
        let mut node_counts = vec![0; nodes.len()];
        for unix_ms in (zero_unix_ms..=end_unix_ms).step_by(1000) {
            if get_unix_ms() > unix_ms + 500 {
                continue;
            }
            sleep_until_unix_ms(unix_ms).await;
            if let Some(harness) = self.harness {
                harness.sample_usage(|node| node.role != NodeRole::Signer);
            }
            if self.plan.scenario.sample_metrics {
                let scraped_at = crate::clock::get_unix_time();
                let texts = scraper.scrape_nodes(nodes).await;
                for (previous_count, text) in node_counts.iter_mut().zip(texts) {
                    let Some(text) = text else { continue };
                    let count = sum_metric(&text, SHARE_VERIFICATIONS_METRIC);
                    // A restarted node counts from zero.
                    total += count.checked_sub(*previous_count).unwrap_or(count);
                    *previous_count = count;
                }
                totals.push((scraped_at, total));
            }
        }
        Ok(totals)
    }
}

async fn sum_message_bytes(client: &Client, exclusions: &[Exclusion]) -> Result<usize> {
    let mut byte_count = 0;
    for exclusion in exclusions {
        let bundle = client.get_evidence(&exclusion.evidence_id).await?;
        if let Evidence::Exclusion(bundle) = parse_bundle_json(&bundle)? {
            byte_count += bundle.proof.package.message.len();
        }
    }
    Ok(byte_count)
}
