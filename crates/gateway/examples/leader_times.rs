//! Times each step of the leader's state machine, without sockets, on a virtual clock, for single
//! requests and for a backlog of backfill:
//! `cargo run --release -p frostproof-gateway --example leader_times`.

use std::{
    collections::{BTreeMap, VecDeque},
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use frostproof_evidence::fixture::{Fixture, derive_node_key};
use frostproof_gateway::{Gateway, Metrics, Output, Time, Verification};
use frostproof_protocol::{wire::*, *};
use frostproof_store::{Request, RequestHeader, Store, StoreEvent};

const GROUP_COUNT: usize = 4000;
const SIGNER_COUNT: usize = 2500;
const REQUESTS_PER_MS: u64 = 20;
const LATENCY_MS: usize = 90;
/// The header log is full after 16 s.
const WARM_UP_MS: u64 = 18_000;
const MEASURED_MS: u64 = 5000;
const BACKLOG_SIZE: u64 = 32_000;
/// The consecutive backfill requests of one group.
const BACKFILL_RUN_SIZE: u64 = 200;

struct Benchmark {
    manifest: Arc<Manifest>,
    statement: Statement,
    /// By descriptor hash.
    signatures: BTreeMap<Hash, Signature>,
}

#[derive(Default)]
struct Times(BTreeMap<&'static str, Duration>);

impl Times {
    fn measure<T>(&mut self, step: &'static str, run: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let result = run();
        *self.0.entry(step).or_default() += started_at.elapsed();
        result
    }
}

fn get_now(unix_ms: u64) -> Time {
    let monotonic = Duration::from_millis(unix_ms);
    Time { monotonic, unix_ms }
}

/// Spreads consecutive numbers over `0..count`.
fn scatter_index(number: u64, count: usize) -> usize {
    (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % count
}

impl Benchmark {
    /// Each group key is a plain Ed25519 key, so that no signers are needed.
    fn new() -> Self {
        let mut document = Fixture::new(GROUP_COUNT, SIGNER_COUNT, 10, 15)
            .manifest
            .get_document()
            .clone();
        let requester: Name = "client".parse().unwrap();
        document.requesters.push(
            RequesterEntry {
                name: requester.clone(),
                key: get_public_key(&derive_node_key(&requester)),
                retired: false,
                former_gateway: None,
            }
            .into(),
        );
        for group in &mut document.groups {
            group.requesters.push(requester.clone());
            group.group_key = get_public_key(&derive_node_key(&group.id));
        }
        let manifest = Arc::new(Manifest::new(document).unwrap());
        let statement = Statement::Dsse {
            payload_type: "text/plain".to_owned(),
            payload: vec![0; 2048].into(),
        };
        let message = frostproof_formats::build_message(&statement);
        let signatures = (manifest.get_groups().iter())
            .map(|(id, group)| {
                (
                    group.descriptor_hash,
                    sign_message(&derive_node_key(id), &message),
                )
            })
            .collect();
        Self {
            manifest,
            statement,
            signatures,
        }
    }

    fn create_standby(&self) -> Gateway {
        let document = self.manifest.get_document();
        let peers = (document.signers.iter().map(|entry| entry.key))
            .chain(document.coordinators.iter().map(|entry| entry.key));
        let reader = Store::create_in_memory().get_reader();
        Gateway::new(
            self.manifest.clone(),
            &frostproof_protocol::SigningKey::from_bytes(&[0; 32]),
            reader,
            Metrics::default(),
            get_now(0),
            peers,
        )
        .0
    }

    fn create_acceptance(&self, sequence: u64, priority: Priority) -> StoreEvent {
        let call_index = match priority {
            Priority::Normal => sequence,
            Priority::Backfill => sequence / BACKFILL_RUN_SIZE,
        };
        let statement_hash = Hash::digest(&sequence.to_le_bytes());
        let header = RequestHeader {
            id: RequestId(*statement_hash.0.first_chunk().unwrap()),
            group: self.manifest.get_document().groups[scatter_index(call_index, GROUP_COUNT)]
                .id
                .clone(),
            accepted_at_unix_ms: call_index,
            deadline_unix_ms: call_index + 86_400_000,
            statement_hash,
            authorization: RequesterSignature {
                requester_key: self.manifest.get_document().requesters.last().unwrap().key,
                signature: Signature([0; 64]),
            },
            priority,
            idempotency_key: None,
            release: None,
        };
        let request = Arc::new(Request {
            header,
            statement: self.statement.clone(),
        });
        StoreEvent::Accepted {
            sequence,
            request,
            origin: Default::default(),
        }
    }

    fn encode_result(&self, batch: &DispatchBatch) -> Bytes {
        let results = batch.requests.iter().map(|request| SignedRequest {
            request_id: request.request_id,
            signature: self.signatures[&batch.descriptor_hash],
            attempt_count: 1,
            attempts: Vec::new(),
        });
        encode_message(&CoordinatorToGateway::SignedBatch(results.collect()))
    }

    /// Returns the times and the number of signatures.
    fn time_steady_load(&self, priority: Priority) -> (Times, u32) {
        let (mut gateway, mut times) = (self.create_standby(), Times::default());
        let document = self.manifest.get_document();
        let mut results = VecDeque::from(vec![Vec::<(PublicKey, Bytes)>::new(); LATENCY_MS]);
        let mut reports = vec![Vec::new(); SIGNER_COUNT];
        let (mut signed_count, mut next_sequence, mut pending_count) = (0, 0, 0);
        gateway.start_term(get_now(0), 1);
        for now in (0..WARM_UP_MS + MEASURED_MS).map(get_now) {
            if now.unix_ms == WARM_UP_MS {
                (times, signed_count) = Default::default();
            }
            for coordinator in document
                .coordinators
                .iter()
                .filter(|_| now.unix_ms % 20 == 0)
            {
                let credit = Credit {
                    request_count: 4096,
                    size_bytes: u64::MAX,
                };
                let status = CoordinatorToGateway::Status {
                    ready_signer_count: 1,
                    credit,
                };
                gateway.handle_coordinator_message(now, coordinator.key, status);
            }
            let arrival_count = match priority {
                Priority::Normal => REQUESTS_PER_MS,
                Priority::Backfill => {
                    (BACKLOG_SIZE - pending_count) / BACKFILL_RUN_SIZE * BACKFILL_RUN_SIZE
                }
            };
            let sequences = next_sequence..next_sequence + arrival_count;
            (next_sequence, pending_count) = (sequences.end, pending_count + arrival_count);
            let events = Vec::from_iter(
                sequences
                    .clone()
                    .map(|sequence| self.create_acceptance(sequence, priority)),
            );
            times.measure("queue the request", || {
                events
                    .into_iter()
                    .for_each(|event| gateway.handle_store_event(now, event));
                gateway.handle_timeout(now);
            });
            let verifications = times.measure("receive the result", || {
                for (sender, frame) in results.pop_front().unwrap() {
                    gateway.handle_coordinator_message(
                        now,
                        sender,
                        decode_message(&frame).unwrap(),
                    );
                }
                Vec::from_iter(std::iter::from_fn(|| gateway.poll_verification()))
            });
            let verdicts = times.measure("run the jobs, on any thread", || {
                Vec::from_iter(verifications.into_iter().map(Verification::run))
            });
            times.measure("take the verdict", || {
                verdicts
                    .into_iter()
                    .for_each(|verdict| gateway.handle_verdict(now, verdict))
            });
            let mut dispatches = Vec::new();
            times.measure("dispatch, and encode the outputs", || {
                while let Some(output) = gateway.poll_output() {
                    if let Output::ProposeResults(_, commands) = output {
                        signed_count += commands.len() as u32;
                        pending_count -= commands.len() as u64;
                        commands
                            .iter()
                            .for_each(|command| drop(black_box(command.encode())));
                    } else if let Output::SendToCoordinator(
                        key,
                        GatewayToCoordinator::DispatchBatch(dispatch),
                    ) = output
                    {
                        black_box(encode_message(&dispatch));
                        dispatches.push((key, dispatch));
                    }
                }
            });
            results.push_back(
                dispatches
                    .iter()
                    .map(|(key, dispatch)| (*key, self.encode_result(dispatch)))
                    .collect(),
            );

            for counter in sequences {
                let round_id = RoundId {
                    coordinator_key: document.coordinators[0].key,
                    boot_id: BootId([0; 16]),
                    counter,
                };
                let body = RoundHeader {
                    round_id,
                    package_hash: Hash([0; 32]),
                };
                for member in 0..10 {
                    reports[scatter_index(10 * counter + member, SIGNER_COUNT)].push(Signed {
                        body,
                        signature: Signature([0; 64]),
                    });
                }
            }
            for index in (now.unix_ms as usize % 1000..SIGNER_COUNT).step_by(1000) {
                let frame = encode_message(&SignerToGateway::Headers(std::mem::take(
                    &mut reports[index],
                )));
                times.measure("compare ten header reports", || {
                    gateway.handle_signer_message(
                        now,
                        document.signers[index].key,
                        decode_message(&frame).unwrap(),
                    );
                });
            }
        }
        (times, signed_count)
    }

    fn time_first_dispatch(&self) -> Times {
        let (mut gateway, mut times) = (self.create_standby(), Times::default());
        let events = Vec::from_iter(
            (0..BACKLOG_SIZE).map(|sequence| self.create_acceptance(sequence, Priority::Normal)),
        );
        times.measure("queue them all, as a standby", || {
            events
                .into_iter()
                .for_each(|event| gateway.handle_store_event(get_now(0), event));
        });
        times.measure("start the term, and dispatch", || {
            gateway.start_term(get_now(0), 1);
            let is_dispatch = |output| {
                matches!(
                    output,
                    Output::SendToCoordinator(_, GatewayToCoordinator::DispatchBatch(_))
                )
            };
            assert!(std::iter::from_fn(|| gateway.poll_output()).any(is_dispatch));
        });
        times
    }
}

fn main() {
    let benchmark = Benchmark::new();
    for priority in [Priority::Normal, Priority::Backfill] {
        let (times, signed_count) = benchmark.time_steady_load(priority);
        let rate = u64::from(signed_count) * 1000 / MEASURED_MS;
        println!("Per signature of priority {priority:?}, at {rate} a second:");
        for (step, time) in times.0 {
            println!("{:>10.2?}  {step}", time / signed_count);
        }
    }
    println!("With {BACKLOG_SIZE} requests pending:");
    for (step, time) in benchmark.time_first_dispatch().0 {
        println!("{time:>10.2?}  {step}");
    }
}
