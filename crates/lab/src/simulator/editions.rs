//! Publishes editions under faults, and compares each answer that follows from one with the log.
//!
//! Only the gateways load them. The other nodes keep the first edition, which allows everything.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use frostproof_api::{
    NewRequest,
    acceptance::{Answer, CallSize},
    confirm_rejection,
};
use frostproof_gateway::{Edition, check_successor};
use frostproof_protocol::{Format, Hash, Manifest, PublicKey, RequestId, get_public_key};
use frostproof_provision::publication::{DigestScheme, RegistryKeys, Signatures};
use frostproof_store::{EditionHead, RefusalCode, RequestResult, StoreEvent, StoreReader};
use rand::RngExt;

use super::{
    clients::Call,
    node::{NodeEvent, NodeIndex, Process},
    plan::{choose_item, draw_duration},
    simulation::Simulation,
};

const PHASE_DURATION: Duration = Duration::from_secs(6);
/// The idle timeout of a half-open link is 80 s.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(240);

#[derive(Default)]
pub(super) struct EditionMonitor {
    /// By digest, the editions that the registry has signed.
    signed_manifests: BTreeMap<Hash, Arc<Manifest>>,
    /// Each committed head, in log order.
    heads: Vec<EditionHead>,
    /// By node index and boot count.
    loads: BTreeMap<(NodeIndex, u32), Load>,
    calls: Vec<EditionCall>,
    pub violation: Option<String>,
}

struct Load {
    /// Of the last attempt.
    head: EditionHead,
    manifest: Arc<Manifest>,
}

struct EditionCall {
    request: NewRequest,
    /// What the gateway had loaded when the call arrived.
    manifest: Arc<Manifest>,
    /// The index in `heads` at that time.
    first_head_index: usize,
}

fn is_permitted(manifest: &Manifest, group: &str, requester_key: &PublicKey) -> bool {
    let group = manifest
        .get_group(group)
        .expect("no edition deletes a group");
    !group.retired
        && group.formats.contains(&Format::Dsse)
        && group.requester_keys.contains(requester_key)
}

impl EditionMonitor {
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    /// Sees each commit with the state after it.
    pub fn record_commit(&mut self, reader: &StoreReader) {
        let head = reader.get_edition_head();
        self.heads
            .extend(head.filter(|head| self.heads.last() != Some(head)));
    }

    pub fn record_event(&mut self, event: &StoreEvent, reader: &StoreReader) {
        if let StoreEvent::Finished {
            request_id,
            outcome,
        } = event
            && let RequestResult::Refused {
                code: code @ (RefusalCode::GroupRetired | RefusalCode::AuthorizationRevoked),
                ..
            } = outcome.result
            && !self.is_refusal_correct(request_id, reader)
        {
            let head = self.heads.last();
            self.violation = Some(format!(
                "{request_id} was refused as {code:?} under {head:?}"
            ));
        }
    }

    fn is_refusal_correct(&self, id: &RequestId, reader: &StoreReader) -> bool {
        let stored = reader.get_request(id).expect("memory does not fail");
        let header = stored.expect("it has just finished").header;
        (self.heads.last())
            .and_then(|head| self.signed_manifests.get(&head.digest))
            .is_some_and(|manifest| {
                !is_permitted(manifest, &header.group, &header.authorization.requester_key)
            })
    }
}

impl Simulation {
    /// A second fault phase. It starts as an upgrade ends, with the commit of the running edition.
    pub fn run_edition_phase(&mut self) -> Result<(), String> {
        self.commit_edition(self.manifest.clone());
        self.plan.heal_time = self.now + PHASE_DURATION;
        let fault_probability = choose_item(&mut self.rng, &[0.0, 0.01, 0.04]);
        while self.now < self.plan.heal_time {
            let delay = draw_duration(&mut self.rng, 1..200);
            self.run_until(self.now + delay)?;
            let gateway_index = self.rng.random_range(0..self.plan.dealer.gateway_count);
            match self.rng.random_bool(0.3) {
                true => self.publish_edition(gateway_index),
                false => self.call_under_edition(gateway_index),
            }
            if self.rng.random_bool(fault_probability) {
                self.inject_fault();
            }
        }

        // Refusals that an edition has overtaken must not leave their requests pending.
        let deadline = self.now + CONVERGENCE_TIMEOUT;
        let mut document = self.manifest.get_document().clone();
        document.serial = u64::MAX;
        self.commit_edition(Arc::new(
            Manifest::new(document).expect("only the serial differs"),
        ));
        while self.log.get_reader().get_total_pending_load().request_count > 0 {
            if self.now >= deadline {
                return Err(format!(
                    "a request is pending {CONVERGENCE_TIMEOUT:?} after the last edition"
                ));
            }
            self.run_until(self.now + Duration::from_secs(1))?;
        }
        Ok(())
    }

    pub fn get_loaded_manifest(&self, index: NodeIndex) -> Arc<Manifest> {
        (self
            .editions
            .loads
            .get(&(index, self.nodes[index].boot_count)))
        .map_or(&self.manifest, |load| &load.manifest)
        .clone()
    }

    /// Called after the gateway has applied commands. The load follows on another thread.
    pub fn schedule_edition_load(&mut self, index: NodeIndex) {
        if self.find_unloaded_edition(index).is_some() {
            let delay = draw_duration(&mut self.rng, 1..500);
            self.schedule_node_event(delay, index, NodeEvent::LoadEdition);
        }
    }

    pub fn load_edition(&mut self, index: NodeIndex) {
        let Some(reader) = self.find_unloaded_edition(index) else {
            return;
        };
        let head = reader.get_edition_head().expect("it has a head");
        let running = self.get_loaded_manifest(index);
        let registry_key = get_public_key(&self.deployment.registry_key);
        let registry_keys = RegistryKeys::new("registry.pub".into(), vec![registry_key]);
        let manifest = match Edition::from_committed(&reader, &[&running], Ok(registry_keys)) {
            Ok(Edition { manifest, .. }) => {
                if !self
                    .editions
                    .signed_manifests
                    .contains_key(&manifest.get_digest())
                {
                    self.editions.violation = Some(format!("a gateway runs the forged {head:?}"));
                }
                (self.nodes[index].process)
                    .update_replica(|replica| replica.gateway.handle_manifest(manifest.clone()));
                manifest
            }
            Err(_) => {
                self.record_occurrence("edition: not verified", index);
                running
            }
        };
        let load = Load { head, manifest };
        (self.editions.loads).insert((index, self.nodes[index].boot_count), load);
    }

    /// A final rejection must follow from an edition that was the committed one during the call.
    pub fn check_edition_answer(
        &mut self,
        gateway_index: NodeIndex,
        call_index: usize,
        answer: Answer,
    ) {
        let (Err(problem), Process::Gateway(replica)) =
            (answer, &self.nodes[gateway_index].process)
        else {
            return;
        };
        let call = &self.editions.calls[call_index];
        let problem = confirm_rejection(problem, &call.manifest, &replica.get_reader());
        let requester_key = (call.request.authorization)
            .map_or(self.nodes[gateway_index].key, |signature| {
                signature.requester_key
            });
        let is_correct = self.editions.heads[call.first_head_index..]
            .iter()
            .filter_map(|head| self.editions.signed_manifests.get(&head.digest))
            .any(|manifest| !is_permitted(manifest, &call.request.group, &requester_key));
        let status = problem.get_status();
        if status != 503 && status != 429 && !is_correct {
            self.editions.violation =
                Some(format!("no edition during the call justifies {problem:?}"));
        }
        self.record_occurrence(&format!("edition: rejection with {status}"), gateway_index);
    }

    fn find_unloaded_edition(&self, index: NodeIndex) -> Option<StoreReader> {
        let node = &self.nodes[index];
        let Process::Gateway(replica) = &node.process else {
            return None;
        };
        let loaded_head =
            (self.editions.loads.get(&(index, node.boot_count))).map(|load| load.head);
        Some(replica.get_reader()).filter(|reader| reader.get_edition_head() != loaded_head)
    }

    fn call_under_edition(&mut self, gateway_index: NodeIndex) {
        // The first call of a process passes a read barrier, which may load an edition.
        if !self.nodes[gateway_index].is_running() || !self.start_api(gateway_index) {
            return;
        }
        let call_index = self.editions.calls.len();
        let request = self
            .create_request(self.plan.request_count + call_index)
            .request;
        self.editions.calls.push(EditionCall {
            request: request.clone(),
            manifest: self.get_loaded_manifest(gateway_index),
            first_head_index: self.editions.heads.len() - 1,
        });
        let call = Call::from_edition_call(call_index);
        self.submit_request(gateway_index, Some(call), CallSize::Small, request);
    }

    /// Concurrent publications draw different content for one serial. A few are a stolen key's.
    fn publish_edition(&mut self, gateway_index: NodeIndex) {
        let Some(reader) = self.read_replica(gateway_index) else {
            return;
        };
        let running = self.get_loaded_manifest(gateway_index);
        let mut document = self.manifest.get_document().clone();
        document.serial = (reader.get_edition_head())
            .expect("the phase has committed one")
            .serial
            + 1;
        let client_key = get_public_key(&self.deployment.client_key);
        let group_index = self.rng.random_range(0..document.groups.len());
        match self.rng.random_range(0..6) {
            0 => document.groups[group_index].retired = true,
            1 => document.groups[group_index].formats = vec![Format::Sshsig],
            2 => (document.requesters.iter_mut())
                .for_each(|entry| entry.retired = entry.key == client_key),
            _ => {}
        }
        let manifest = Arc::new(Manifest::new(document).expect("the structure is unchanged"));
        check_successor(&running, &manifest).expect("an edition may change these settings");
        let edition = match self.rng.random_bool(0.05) {
            true => manifest.into(),
            false => self.sign_edition(manifest),
        };
        let commands = edition
            .create_commands(&reader, Some(&running))
            .expect("memory does not fail")
            .expect("the serial is new");
        for chunk in commands.chunks {
            self.append_command(gateway_index, chunk);
        }
        self.propose_command(gateway_index, None, commands.commit);
    }

    fn commit_edition(&mut self, manifest: Arc<Manifest>) {
        let commands = (self
            .sign_edition(manifest)
            .create_commands(&self.log.get_reader(), None))
        .expect("memory does not fail");
        for command in commands.expect("the edition is new").into_sequence() {
            self.append_command(0, command);
        }
    }

    fn sign_edition(&mut self, manifest: Arc<Manifest>) -> Edition {
        (self.editions.signed_manifests).insert(manifest.get_digest(), manifest.clone());
        let key = &self.deployment.registry_key;
        let records = Signatures::sign_with_scheme(DigestScheme::Records, &manifest, key);
        let mut edition = Edition::from(manifest);
        edition.signatures.records = Some(records);
        edition
    }
}
