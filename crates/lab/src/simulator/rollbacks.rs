//! Rollbacks of all gateways' disks. They lose acknowledged requests by design, so they run after a
//! seed's verdict: its nodes keep only their part in witnessing a log of opaque entries.
//!
//! The verdict does not use [`History`]: each entry has an id that no fork repeats.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use frostproof_dealer::Deployment;
use frostproof_gateway::{CHECKPOINT_INTERVAL, WITNESS_TIMEOUT, WitnessEdition, WitnessMonitor};
use frostproof_protocol::{
    Manifest, PublicKey, get_public_key,
    wire::{CheckpointSet, WitnessMessage},
};
use frostproof_replication::{BeginTerm, History, WitnessObjection, compute_incarnation_term};
use rand::{RngExt, rngs::StdRng};

use super::{Counters, simulation::Simulation};

const FAULT_STEP_COUNT: u32 = 150;
/// Covers the cold start, and a repeated checkpoint.
const HEALED_STEP_COUNT: u32 = 70;

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    id: u64,
    incarnation: u64,
    term: u64,
    begin_term: Option<BeginTerm>,
}

/// Each message has the entries that its sender has signed, or durably stored, by index.
type Frame = (WitnessMessage, Vec<(usize, Entry)>);

#[derive(Default)]
struct Link {
    to_witness: VecDeque<Frame>,
    to_gateway: VecDeque<Frame>,
}

#[derive(Default)]
struct Witness {
    checkpoints: CheckpointSet,
    durable_checkpoints: CheckpointSet,
    /// With the index of the gateway that awaits each confirmation.
    unsynced_frames: Vec<(usize, Frame)>,
    stored_entries: Vec<(usize, Entry)>,
    /// By gateway index.
    links: BTreeMap<usize, Link>,
    is_down: bool,
}

struct Gateway {
    monitor: WitnessMonitor,
    started_at: Duration,
    is_open: bool,
    /// What the witnesses had stored when they sent their reports.
    heard_entries: Vec<(usize, Entry)>,
}

pub(super) struct RollbackPhase<'a> {
    deployment: &'a Deployment,
    manifest: Arc<Manifest>,
    rng: &'a mut StdRng,
    counters: &'a mut Counters,
    /// False only in the test that shows that the verdict can fail.
    pub are_checkpoints_reported: bool,
    now: Duration,
    /// The highest log of the gateways. All of it is committed.
    log: Vec<Entry>,
    history: History,
    next_entry_id: u64,
    /// Until then, no gateway may stop.
    has_lost_entries: bool,
    leader_index: Option<usize>,
    gateways: Vec<Gateway>,
    witnesses: BTreeMap<PublicKey, Witness>,
}

impl Simulation {
    pub fn create_rollback_phase(&mut self) -> RollbackPhase<'_> {
        let deployment = &self.deployment;
        let witness_keys = (deployment.coordinator_keys.iter()).chain(&deployment.signer_keys);
        let mut phase = RollbackPhase {
            witnesses: witness_keys
                .map(|key| (get_public_key(key), Witness::default()))
                .collect(),
            deployment,
            manifest: self.manifest.clone(),
            rng: &mut self.rng,
            counters: &mut self.counters,
            are_checkpoints_reported: true,
            now: Duration::ZERO,
            log: Vec::new(),
            history: History::default(),
            next_entry_id: 0,
            has_lost_entries: false,
            leader_index: None,
            gateways: Vec::new(),
        };
        phase.restart_gateways();
        phase
    }
}

impl RollbackPhase<'_> {
    pub fn run_until_verdict(&mut self) -> Result<(), String> {
        for _ in 0..FAULT_STEP_COUNT {
            self.inject_fault();
            self.run_step(0.5)?;
        }
        (self.witnesses.values_mut()).for_each(|witness| witness.is_down = false);
        (0..HEALED_STEP_COUNT).try_for_each(|_| self.run_step(1.0))?;
        if self.leader_index.is_none() && self.has_lost_entries {
            self.restore_cluster();
            (0..HEALED_STEP_COUNT).try_for_each(|_| self.run_step(1.0))?;
        }
        match self.leader_index {
            Some(_) => Ok(()),
            None => Err("the gateways stay closed although all witnesses have reported".to_owned()),
        }
    }

    fn inject_fault(&mut self) {
        let name = match self.rng.random_range(0..100) {
            0..3 => {
                // Up to a disk from before the first checkpoint.
                let length = self.rng.random_range(0..=self.log.len());
                self.has_lost_entries |= length < self.log.len();
                self.history = History::default();
                let log = std::mem::take(&mut self.log);
                log[..length]
                    .iter()
                    .for_each(|entry| self.push_entry(*entry));
                self.restart_gateways();
                "rollback"
            }
            3 => {
                self.restart_gateways();
                "cold start"
            }
            4 if self.leader_index.is_none() => {
                self.restore_cluster();
                "restore"
            }
            5..10 => {
                self.leader_index = None;
                "leader change"
            }
            10..20 => {
                let probability = self.rng.random();
                for (key, witness) in &mut self.witnesses {
                    witness.is_down = self.rng.random_bool(probability);
                    if witness.is_down {
                        witness.checkpoints = witness.durable_checkpoints.clone();
                        witness.unsynced_frames.clear();
                        for gateway_index in std::mem::take(&mut witness.links).into_keys() {
                            self.gateways[gateway_index].monitor.handle_disconnect(key);
                        }
                    }
                }
                "witnesses crash"
            }
            _ => return,
        };
        self.counters.add(&format!("witness: {name}"), 1);
    }

    fn restart_gateways(&mut self) {
        self.leader_index = None;
        self.gateways = Vec::from_iter(
            (0..self.deployment.gateway_keys.len()).map(|index| self.create_gateway(index)),
        );
        for witness in self.witnesses.values_mut() {
            witness.links.clear();
        }
    }

    fn create_gateway(&self, index: usize) -> Gateway {
        let edition = WitnessEdition {
            manifest: self.manifest.clone(),
            header: None,
            registry_keys: None,
        };
        Gateway {
            monitor: WitnessMonitor::new(self.deployment.gateway_keys[index].clone(), edition),
            started_at: self.now,
            is_open: false,
            heard_entries: Vec::new(),
        }
    }

    fn restore_cluster(&mut self) {
        let reported = self.gateways[0].monitor.get_reported_incarnation();
        let term =
            reported.and_then(|reported| compute_incarnation_term(self.get_term(), reported));
        self.append_entry(term.expect("there is one edition"), None);
        self.restart_gateways();
    }

    fn get_term(&self) -> u64 {
        self.log.last().map_or(0, |entry| entry.term)
    }

    fn append_entry(&mut self, term: u64, begin_term: Option<BeginTerm>) {
        self.next_entry_id += 1;
        let id = self.next_entry_id;
        self.push_entry(Entry {
            id,
            incarnation: 0,
            term,
            begin_term,
        });
    }

    fn push_entry(&mut self, entry: Entry) {
        self.history.push_entry(entry.term, entry.begin_term);
        let incarnation = self.history.get_incarnation();
        self.log.push(Entry {
            incarnation,
            ..entry
        });
    }

    /// Each link, frame and sync proceeds with `probability`.
    fn run_step(&mut self, probability: f64) -> Result<(), String> {
        self.now += CHECKPOINT_INTERVAL;
        self.run_witnesses(probability);
        for index in 0..self.gateways.len() {
            self.run_gateway(index)?;
        }
        let open_indexes =
            Vec::from_iter((0..self.gateways.len()).filter(|index| self.gateways[*index].is_open));
        if 2 * open_indexes.len() <= self.gateways.len() {
            self.leader_index = None;
            return Ok(());
        }
        for &index in &open_indexes {
            if let Some((lost_index, _)) = self.find_lost_entry(&self.gateways[index].heard_entries)
            {
                return Err(format!(
                    "gateway {index} serves without entry {lost_index}, which a witness that it hears has stored"
                ));
            }
        }
        let is_elected = self
            .leader_index
            .is_none_or(|index| !self.gateways[index].is_open);
        if is_elected {
            self.leader_index = Some(open_indexes[self.rng.random_range(0..open_indexes.len())]);
            self.append_entry(self.get_term() + 1, None);
        }
        self.run_leader(
            self.leader_index.expect("it was just elected"),
            is_elected,
            probability,
        );
        Ok(())
    }

    fn find_lost_entry(&self, entries: &[(usize, Entry)]) -> Option<(usize, Entry)> {
        entries.iter().copied().find(|(index, entry)| {
            entry.incarnation >= self.history.get_incarnation()
                && self.log.get(*index) != Some(entry)
        })
    }

    fn run_witnesses(&mut self, probability: f64) {
        for (key, witness) in self
            .witnesses
            .iter_mut()
            .filter(|(_, witness)| !witness.is_down)
        {
            let is_reported = self.are_checkpoints_reported;
            for (index, gateway) in self.gateways.iter_mut().enumerate() {
                if !self.rng.random_bool(probability) {
                    continue;
                }
                let Some(link) = witness.links.get_mut(&index) else {
                    gateway.monitor.handle_connect(*key, true);
                    let report = witness.build_report(is_reported);
                    witness
                        .links
                        .entry(index)
                        .or_default()
                        .to_gateway
                        .push_back(report);
                    continue;
                };
                for (message, entries) in link.to_gateway.drain(..) {
                    gateway.monitor.handle_message(*key, message);
                    gateway.heard_entries.extend(entries);
                }
                for (message, entries) in std::mem::take(&mut link.to_witness) {
                    witness.store_checkpoint(index, message, entries, is_reported);
                }
            }
            if self.rng.random_bool(probability) {
                witness.sync_checkpoints();
            }
        }
    }

    /// A gateway that stops is restarted, as by a service manager.
    fn run_gateway(&mut self, index: usize) -> Result<(), String> {
        let gateway = &mut self.gateways[index];
        let (claims, uptime) = (gateway.monitor.list_claims(), self.now - gateway.started_at);
        gateway.monitor.update_history(self.history.clone());
        let result = match gateway.is_open {
            true => (gateway.monitor.check_claims(&claims)).map_err(WitnessObjection::RolledBack),
            false => gateway.monitor.check_cold_start(uptime, &self.history, 0),
        };
        match result {
            Ok(()) => gateway.is_open = true,
            // An operator skips the wait.
            Err(WitnessObjection::Waiting(_)) => {
                gateway.is_open = uptime >= WITNESS_TIMEOUT && self.rng.random_bool(0.1)
            }
            Err(WitnessObjection::RolledBack(cause)) if !self.has_lost_entries => {
                return Err(format!("gateway {index} stops without a rollback: {cause}"));
            }
            Err(WitnessObjection::RolledBack(_)) if gateway.is_open => {
                self.counters.add("witness: running gateway stopped", 1);
                self.gateways[index] = self.create_gateway(index);
                for witness in self.witnesses.values_mut() {
                    witness.links.remove(&index);
                }
            }
            Err(WitnessObjection::RolledBack(_)) => {
                self.counters.add("witness: gate stays closed", 1)
            }
        }
        Ok(())
    }

    fn run_leader(&mut self, index: usize, is_elected: bool, probability: f64) {
        let has_member_witnesses = self.gateways[index].monitor.has_member_checkpoints();
        if is_elected || has_member_witnesses && !self.history.has_member_witnesses() {
            let term_id = self.rng.random();
            self.append_entry(
                self.get_term(),
                Some(BeginTerm {
                    term_id,
                    has_member_witnesses,
                }),
            );
        } else if !self.rng.random_bool(probability) {
            self.append_entry(self.get_term(), None);
        }
        let (gateway, last_index) = (&mut self.gateways[index], self.log.len() - 1);
        gateway.monitor.update_history(self.history.clone());
        let checkpoint = (gateway.monitor).poll_checkpoint(
            self.now - gateway.started_at,
            last_index as u64,
            self.manifest.get_document().serial,
        );
        let Some((recipients, message)) = checkpoint else {
            return;
        };
        for key in recipients {
            let witness = self.witnesses.get_mut(&key).expect("it has connected");
            let link = witness.links.get_mut(&index).expect("it is connected");
            (link.to_witness)
                .push_back((message.clone(), vec![(last_index, self.log[last_index])]));
        }
    }
}

impl Witness {
    fn build_report(&self, is_reported: bool) -> Frame {
        let report = match is_reported {
            true => self.checkpoints.build_report(),
            false => WitnessMessage::Report(Vec::new()),
        };
        (report, self.stored_entries.clone())
    }

    fn store_checkpoint(
        &mut self,
        gateway_index: usize,
        message: WitnessMessage,
        entries: Vec<(usize, Entry)>,
        is_reported: bool,
    ) {
        let WitnessMessage::Store(record) = message else {
            unreachable!("a gateway sends only checkpoints");
        };
        let confirmation = record.build_confirmation();
        (self.unsynced_frames).push((gateway_index, (confirmation, entries)));
        if self.checkpoints.insert_record(*record) {
            let report = self.build_report(is_reported);
            (self.links.values_mut()).for_each(|link| link.to_gateway.push_back(report.clone()));
        }
    }

    fn sync_checkpoints(&mut self) {
        if !self.unsynced_frames.is_empty() {
            self.durable_checkpoints = self.checkpoints.clone();
        }
        for (gateway_index, (confirmation, entries)) in self.unsynced_frames.drain(..) {
            self.stored_entries.extend(entries);
            if let Some(link) = self.links.get_mut(&gateway_index) {
                link.to_gateway.push_back((confirmation, Vec::new()));
            }
        }
    }
}
