//! Seeded sequences of faults, followed by a healed phase in which everything must finish.

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{
    Hash, Priority, RequestId,
    wire::{DeclineReason, GatewayToCoordinator, RoundOutcome, SignerToCoordinator},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    network::{Cryptography, Network, ms},
    scripted_signer::Behavior,
};
use crate::{ExtraSets, Input, SchedulingConfig};

const GROUP_COUNT: usize = 4;
const SIGNER_COUNT: usize = 20;

/// Sends messages that no honest peer would, about rounds and requests that may exist.
fn send_arbitrary_messages(network: &mut Network, rng: &mut StdRng) {
    let (id, member) = (
        Hash([rng.random_range(0..4); 32]),
        rng.random_range(15..=u8::MAX),
    );
    let descriptor_hash = network.get_group(0).descriptor_hash;
    let request_id =
        RequestId((rng.random_range(0..=network.requests.len()) as u128).to_le_bytes());
    let messages = [
        GatewayToCoordinator::CaseOpened {
            case_id: id,
            descriptor_hash,
            accused: member,
            request_id,
        },
        GatewayToCoordinator::CaseClosed { case_id: id },
        GatewayToCoordinator::Excluded {
            descriptor_hash,
            member,
        },
        GatewayToCoordinator::TranscriptAcknowledged {
            package_hash: id,
            identifiers: Vec::new(),
        },
        GatewayToCoordinator::Cancel { request_id },
    ];
    network.broadcast_from_gateway(messages.choose(rng).unwrap().clone());
    for _ in 0..20 {
        let commitment = [[0; 32]; 2];
        let messages = [
            SignerToCoordinator::Pong {
                token: u64::MAX >> rng.random_range(0..64),
            },
            SignerToCoordinator::Commitments {
                commitments: vec![commitment; *[0, 1, 2000].choose(rng).unwrap()],
                replaces_pool: rng.random(),
            },
            SignerToCoordinator::Reply {
                round_counter: (network.events.len() as u64).wrapping_sub(rng.random_range(0..20)),
                outcome: RoundOutcome::Decline(DeclineReason::NotReady),
                replacement: rng.random::<bool>().then_some(commitment),
            },
        ];
        let key = network.get_signer_key(rng.random_range(0..SIGNER_COUNT));
        network.deliver_input(0, Input::Signer(key, messages.choose(rng).unwrap().clone()));
    }
}

fn inject_random_fault(network: &mut Network, rng: &mut StdRng) {
    let signer_index = rng.random_range(0..SIGNER_COUNT);
    match rng.random_range(0..14) {
        12 | 13 => send_arbitrary_messages(network, rng),
        0 => network.deliver_input(0, Input::Disconnected(network.get_signer_key(signer_index))),
        1 | 2 => network.connect_signer(signer_index),
        3 => {
            network.signers[signer_index].busy_until = network.now + ms(rng.random_range(0..15_000))
        }
        4 => network.signers[signer_index].round_trip = ms(1 << rng.random_range(0..11)),
        5 | 6 => {
            let behaviors = [
                Behavior::Honest,
                Behavior::Silent,
                Behavior::WithholdShares,
                Behavior::WithholdCommitments,
                Behavior::InvalidEnvelope,
                Behavior::WrongPackageHash,
                Behavior::Decline,
                Behavior::PolicyDecline,
            ];
            network.signers[signer_index].behavior = *behaviors.choose(rng).unwrap();
        }
        7 if rng.random_bool(0.2) => {
            network.broadcast_from_gateway(GatewayToCoordinator::Leader { term: 1 });
        }
        8 => {
            if let Some(request) = network.requests.last() {
                let request_id = request.dispatch.request_id;
                network.broadcast_from_gateway(GatewayToCoordinator::Cancel { request_id });
            }
        }
        _ => {
            let group_index = rng.random_range(0..GROUP_COUNT);
            let priority = *[Priority::Normal, Priority::Backfill].choose(rng).unwrap();
            for _ in 0..1 << rng.random_range(0..7) {
                let request_index = network.create_request(group_index, priority);
                network.dispatch_request(0, request_index);
            }
        }
    }
}

#[test]
fn signs_everything_and_frees_all_attempts_after_random_faults() {
    let deployment = Deployment::generate(&DealerOptions {
        group_count: GROUP_COUNT,
        signer_count: SIGNER_COUNT,
        coordinator_count: 1,
        ..DealerOptions::default()
    })
    .unwrap();
    for seed in 0..60 {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        let extra_sets = [ExtraSets::Never, ExtraSets::Adaptive, ExtraSets::Always];
        let config = SchedulingConfig {
            pool_size: *[1, 2, 8, 64].choose(&mut rng).unwrap(),
            timeout_margin_ms: *[1, 10].choose(&mut rng).unwrap(),
            extra_sets: *extra_sets.choose(&mut rng).unwrap(),
            max_pending_requests: *[100, 400, 2048].choose(&mut rng).unwrap(),
            ..SchedulingConfig::default()
        };
        let mut network =
            Network::with_deployment(config, &deployment, Cryptography::Modelled, seed);
        network.start();
        for _ in 0..100 {
            inject_random_fault(&mut network, &mut rng);
            network.run_for(ms(1 << rng.random_range(0..10)) / 10);
        }

        // Five signers stay faulty.
        network.set_behavior(5..SIGNER_COUNT, Behavior::Honest);
        network.set_round_trip(0..SIGNER_COUNT, ms(20));
        for signer_index in 5..SIGNER_COUNT {
            network.connect_signer(signer_index);
        }
        // The gateway repeats each dispatch until it has a result.
        for _ in 0..60 {
            for request_index in 0..network.requests.len() {
                if network.requests[request_index].latency.is_none() {
                    network.dispatch_request(0, request_index);
                }
            }
            network.run_for(ms(5000));
        }
        assert_eq!(network.signed_count, network.requests.len());
        let metrics = network.get_metrics();
        assert_eq!(metrics.pending_requests.get(), 0);
        assert_eq!(metrics.live_attempts.get(), 0);
        assert_eq!(metrics.retained_attempts.get(), 0);
    }
}
