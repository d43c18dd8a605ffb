//! Whatever its peers send, an honest signer emits only envelopes that the judge finds valid (B1),
//! for authorized statements (P8), under a nonce of the same link that signs once (P5).

mod step;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use arbitrary::Unstructured;
use frostproof_evidence::{Verdict, judge_share, verify_header};
use frostproof_protocol::{
    Authorization, Canonical, InvalidShareProof, Point, ShareEnvelope, Signed,
    wire::{
        CaseAnswer, CoordinatorToSigner, GatewayToSigner, RoundOutcome, SignRequest,
        SignerToGateway,
    },
};
use frostproof_signer::{
    Policy, PolicyHook, PolicyVerdict,
    fixture::{Harness, create_statement},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use self::step::{Disturbance, Request, Step};
use crate::deployment::{COORDINATOR_COUNT, MEMBER_COUNT, PEERS, start_signer};

const MAX_STEP_COUNT: usize = 48;

/// How often each kind of reply occurred, by name.
pub type OutcomeCounts = BTreeMap<String, usize>;

struct Execution {
    harness: Harness,
    /// Each request with the index of the coordinator that sent it.
    requests: Vec<(usize, SignRequest)>,
    used_points: BTreeSet<Point>,
    /// By coordinator: the length of `offered_commitments` when its link started.
    link_start_offers: [usize; COORDINATOR_COUNT],
    outcome_counts: OutcomeCounts,
}

pub fn check_input(bytes: &[u8]) -> OutcomeCounts {
    let mut execution = Execution {
        harness: start_signer(Policy::default()),
        requests: Vec::new(),
        used_points: BTreeSet::new(),
        link_start_offers: [0; COORDINATOR_COUNT],
        outcome_counts: OutcomeCounts::new(),
    };
    let mut input = Unstructured::new(bytes);
    for _ in 0..MAX_STEP_COUNT {
        let (false, Ok(step)) = (input.is_empty(), input.arbitrary()) else {
            break;
        };
        execution.perform_step(step);
        execution.harness.run_until_idle();
        execution.check_replies();
    }
    let offered = &execution.harness.offered_commitments;
    let distinct_points: BTreeSet<_> = offered.as_flattened().iter().collect();
    assert_eq!(distinct_points.len(), 2 * offered.len());
    execution.outcome_counts
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(0);
    (0..16).map(|_| rng.random::<[u8; 256]>().into()).collect()
}

impl Execution {
    fn perform_step(&mut self, step: Step) {
        match step {
            Step::Sign(request) => self.send_new_request(&request),
            Step::SignTogether(first, second, third) => {
                for request in [first, second, third] {
                    self.send_new_request(&request);
                }
            }
            Step::Replay { index, change } => {
                if let Some((coordinator, mut request)) = self.get_earlier_request(index) {
                    if let Some(change) = change {
                        change.apply(&mut request, &self.harness.offered_commitments);
                    }
                    self.send_request(coordinator, request);
                }
            }
            Step::RequestCommitments { coordinator, count } => {
                let count = u16::from(count % 4);
                let message = CoordinatorToSigner::RequestCommitments { count };
                (self.harness).queue_from_coordinator(coordinator.into(), message);
            }
            Step::AnswerHookQuery { index, verdict } => {
                // Answered queries stay listed, so that a verdict can arrive twice.
                let harness = &mut self.harness;
                let query = harness
                    .hook_queries
                    .iter()
                    .rev()
                    .nth(usize::from(index % 4));
                let verdict = match verdict % 4 {
                    0 => PolicyVerdict::Deny,
                    1 => PolicyVerdict::Unavailable,
                    _ => PolicyVerdict::Allow,
                };
                if let Some((query_id, _)) = query {
                    (harness.signer).handle_policy_verdict(harness.now, *query_id, verdict);
                }
            }
            Step::Blame {
                index,
                accused,
                excludes,
            } => {
                self.blame_member(
                    index,
                    1 + usize::from(accused) % (MEMBER_COUNT - 1),
                    excludes,
                );
            }
            Step::Disturb(disturbance) => self.apply_disturbance(disturbance),
        }
    }

    fn apply_disturbance(&mut self, disturbance: Disturbance) {
        let harness = &mut self.harness;
        match disturbance {
            Disturbance::Reconnect { coordinator } => {
                self.link_start_offers[usize::from(coordinator)] =
                    harness.offered_commitments.len();
                harness.reconnect_coordinator(coordinator.into());
            }
            Disturbance::AdvanceTime { milliseconds } => {
                harness.advance_time(Duration::from_millis(milliseconds.into()));
            }
            Disturbance::Pause { seconds } => {
                harness.advance_time(Duration::from_secs(u64::from(seconds) % 700));
            }
            Disturbance::StepClock { milliseconds } => {
                harness.now.unix_ms = harness.now.unix_ms.strict_add_signed(milliseconds.into());
            }
            Disturbance::Reload { uses_hook } => {
                let hook: PolicyHook = serde_json::from_str(r#"{"program": "unused"}"#).unwrap();
                let policy = Policy {
                    hook: uses_hook.then_some(hook),
                    ..Policy::default()
                };
                (harness.signer).handle_reload(harness.now, PEERS.create_keyring(0), policy);
            }
            Disturbance::SetAuditLogAvailable(is_available) => {
                harness.signer.set_audit_log_available(is_available);
            }
            Disturbance::AnnounceLeader { term } => {
                harness.announce_leader(usize::from(term % 3), term.into());
            }
        }
    }

    fn send_new_request(&mut self, description: &Request) {
        let coordinator = usize::from(description.coordinator);
        let pooled = self.harness.get_pool(coordinator).pop_front();
        let mut request = PEERS.create_request(
            coordinator,
            description.group.into(),
            pooled.unwrap_or(self.harness.offered_commitments[0]),
            create_statement(&description.file_number.to_string()),
        );
        // The counter of `PEERS` depends on earlier inputs.
        request.round_id.counter = self.requests.len() as u64;
        PEERS.complete_request(&mut request);
        for change in description.changes.iter().flatten() {
            change.apply(&mut request, &self.harness.offered_commitments);
        }
        self.send_request(coordinator, request);
    }

    fn send_request(&mut self, coordinator: usize, request: SignRequest) {
        self.harness.queue_request(coordinator, &request);
        self.requests.push((coordinator, request));
    }

    fn get_earlier_request(&self, index: u8) -> Option<(usize, SignRequest)> {
        let index = usize::from(index).checked_rem(self.requests.len())?;
        Some(self.requests[index].clone())
    }

    fn blame_member(&mut self, request_index: u8, accused: usize, excludes: bool) {
        let request = self.get_earlier_request(request_index);
        let Some(case) = request.and_then(|(_, request)| PEERS.create_case(&request, accused))
        else {
            return;
        };
        (self.harness).send_from_gateway(0, GatewayToSigner::Case(Box::new(case.clone())));
        let Some((_, SignerToGateway::CaseAnswer { answer, .. })) =
            self.harness.gateway_messages.pop()
        else {
            panic!("the case has no answer");
        };
        if let CaseAnswer::Accuse(accusation) = answer {
            let descriptor_hash = accusation.body.descriptor_hash;
            let group = PEERS.manifest.get_group_by_hash(&descriptor_hash).unwrap();
            assert!(matches!(
                judge_share(group, &case.proof),
                Verdict::Invalid(_)
            ));
            assert_eq!(accusation.body.accused, case.proof.envelope.body.identifier);
            self.count_outcome("Accusation".to_owned());
        }
        if excludes {
            let exclusion = PEERS.create_exclusion(case.proof);
            (self.harness).send_from_gateway(0, GatewayToSigner::Evidence(exclusion));
        }
    }

    fn check_replies(&mut self) {
        for reply in mem::take(&mut self.harness.replies) {
            let name = match reply.outcome {
                RoundOutcome::Share(envelope) => {
                    self.check_envelope(reply.round_counter, envelope);
                    "Share".to_owned()
                }
                RoundOutcome::PolicyDecline(_) => "PolicyDecline".to_owned(),
                RoundOutcome::Decline(reason) => format!("{reason:?}"),
            };
            // The self-check would hide an input that leads to an invalid share.
            assert_ne!(name, "SelfCheckFailed");
            self.count_outcome(name);
        }
    }

    fn check_envelope(&mut self, round_counter: u64, envelope: Signed<ShareEnvelope>) {
        let (coordinator, request) = (self.requests.iter())
            .filter(|(_, request)| request.round_id.counter == round_counter)
            .find(|(coordinator, request)| is_signable(*coordinator, request, &envelope))
            .expect("no authorized request under a valid header has the envelope's package");
        let group = PEERS
            .manifest
            .get_group_by_hash(&request.descriptor_hash)
            .unwrap();
        let package = PEERS.build_package(request).unwrap();
        let own_entry = package.commitments[0];
        let verdict = judge_share(group, &InvalidShareProof { package, envelope });
        assert!(matches!(verdict, Verdict::Valid), "{verdict:?}");

        assert_eq!(own_entry.identifier, envelope.body.identifier);
        let is_fresh =
            self.used_points.insert(own_entry.hiding) && self.used_points.insert(own_entry.binding);
        assert!(is_fresh, "a nonce signed twice");
        let link_offers = &self.harness.offered_commitments[self.link_start_offers[*coordinator]..];
        assert!(
            link_offers.contains(&request.commitments[0].1),
            "a nonce outlived its link"
        );
    }

    fn count_outcome(&mut self, name: String) {
        *self.outcome_counts.entry(name).or_default() += 1;
    }
}

/// Uses the reference checks, and none of the signer's.
fn is_signable(
    coordinator: usize,
    request: &SignRequest,
    envelope: &Signed<ShareEnvelope>,
) -> bool {
    let (Some(group), Some(package), Some(header)) = (
        PEERS.manifest.get_group_by_hash(&request.descriptor_hash),
        PEERS.build_package(request),
        PEERS.build_header(request),
    ) else {
        return false;
    };
    let authorization = Signed {
        body: Authorization {
            descriptor_hash: request.descriptor_hash,
            statement_hash: request.statement.compute_hash(),
        },
        signature: request.authorization.signature,
    };
    header.body.package_hash == envelope.body.package_hash
        && request.round_id.coordinator_key == PEERS.get_coordinator(coordinator)
        && verify_header(&PEERS.manifest, &header, &package).is_ok()
        && group.formats.contains(&request.statement.get_format())
        && (group.requester_keys.iter()).any(|key| authorization.verify(key).is_ok())
}
