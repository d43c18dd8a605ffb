//! The running time, the retention policy and tombstones.

use std::num::NonZeroU64;

use super::*;

fn create_start(local: LocalRunningTime, unix_ms: u64) -> [Command; 2] {
    [
        Command::RaiseCommandVersion(4),
        Command::StartRunningTime { local, unix_ms },
    ]
}

/// Its running time is 1 ms.
fn open_started_store() -> (tempfile::TempDir, Store) {
    let (directory, mut store) = open_store();
    apply(&mut store, &create_start(LocalRunningTime::default(), 0));
    (directory, store)
}

fn create_tick(expected_running_ms: u64, elapsed_ms: u64) -> Command {
    Command::Tick {
        expected_running_ms,
        elapsed_ms,
        unix_ms: 0,
    }
}

fn create_accept(request: &Arc<Request>) -> Command {
    Command::Accept {
        request: request.clone(),
        origin: create_origin(1),
    }
}

fn create_cancellation(request: &Request) -> Command {
    let result = RequestResult::Refused {
        code: RefusalCode::Cancelled,
        detail: String::new(),
    };
    Command::Finish {
        request_id: request.header.id,
        outcome: Outcome {
            finished_at_unix_ms: 7,
            result,
        },
    }
}

fn create_prune(policy_revision: u64) -> Command {
    Command::PruneExpired {
        end_sequence: u64::MAX,
        policy_revision,
    }
}

fn create_token(marker: u8, created_at_unix_ms: u64, lifetime_ms: u64) -> TokenRecord {
    TokenRecord {
        token_hash: Hash([marker; 32]),
        id: marker.to_string(),
        name: String::new(),
        scope: TokenScope::AllGroups,
        created_at_unix_ms,
        limits: TokenLimits {
            is_read_only: false,
            expires_at_unix_ms: Some(created_at_unix_ms + lifetime_ms),
        },
    }
}

fn write_snapshot(store: &mut Store) -> Vec<u8> {
    let mut bytes = Vec::new();
    store
        .create_snapshot()
        .unwrap()
        .write_to(&mut bytes)
        .unwrap();
    bytes
}

#[test]
fn tick_applies_once_and_for_at_most_ten_seconds() {
    use Response::*;
    let (directory, mut store) = open_started_store();
    let [_, second_start] = create_start(
        LocalRunningTime {
            running_ms: 99_999,
            marks: vec![],
        },
        0,
    );
    let commands = [
        create_tick(1, 500),
        create_tick(1, 500),
        create_tick(501, 86_400_000),
        second_start,
    ];
    assert_eq!(
        apply(&mut store, &commands),
        [Applied, Unchanged, Applied, Unchanged]
    );
    let reader = reopen_store(store, directory.path()).get_reader();
    assert_eq!(reader.get_running_ms(), 10_501);
}

#[test]
fn ages_start_after_the_next_tick() {
    let (directory, mut store) = open_started_store();
    let request = create_request("g", "key", b"");
    apply(
        &mut store,
        &[create_accept(&request), create_finish(&request, 1)],
    );
    assert_eq!(store.get_reader().get_acceptance_running_ms(0), None);
    apply(&mut store, &[create_tick(1, 9000), create_tick(9001, 2000)]);
    let reader = reopen_store(store, directory.path()).get_reader();
    assert_eq!(reader.get_acceptance_running_ms(0), Some(9001));
    assert_eq!(
        [2000, 2001].map(|age_ms| reader.get_finished_end_sequence(age_ms)),
        [1, 0]
    );
}

#[test]
fn loss_refuses_the_pending_requests_of_any_batch_from_version_4() {
    let requests =
        ["earlier", "cancelled", "new", "later"].map(|key| create_request("g", key, b""));
    let refusal = Command::RefusePending { unix_ms: 0 };
    let (_directory, mut store) = open_store();
    let commands = [
        Command::RaiseCommandVersion(3),
        create_accept(&requests[0]),
        create_accept(&requests[1]),
        refusal.clone(),
    ];
    assert_eq!(apply(&mut store, &commands)[3], Response::Unchanged);
    let commands = [
        Command::RaiseCommandVersion(4),
        create_cancellation(&requests[1]),
        create_accept(&requests[2]),
        refusal,
        create_accept(&requests[3]),
    ];
    apply(&mut store, &commands);
    let codes = requests.map(|request| {
        let stored = store.get_reader().get_request(&request.header.id).unwrap();
        match stored.unwrap().outcome?.result {
            RequestResult::Refused { code, .. } => Some(code.as_str()),
            RequestResult::Signed { .. } => panic!("no request is signed"),
        }
    });
    assert_eq!(
        codes,
        [Some("restored"), Some("cancelled"), Some("restored"), None]
    );
}

#[test]
fn accepted_loss_revokes_all_tokens_and_ends_retention_from_version_5() {
    let request = create_request("g", "pending", b"");
    let policy = frostproof_store::RetentionPolicy::default().with_admin_period(NonZeroU64::new(1));
    let tick_unix_ms = request.header.accepted_at_unix_ms + 5000;
    let apply_in_batches = |version, loss: Command, batch_size| {
        let commands = [
            Command::RaiseCommandVersion(version),
            Command::AddToken(create_token(2, 20, 1000)),
            Command::AddToken(create_token(1, 10, 1000)),
            Command::SetRetention(policy.clone()),
            create_accept(&request),
            Command::Tick {
                expected_running_ms: 1,
                elapsed_ms: 1,
                unix_ms: tick_unix_ms,
            },
            loss,
            Command::AddToken(create_token(3, 30, 1000)),
        ];
        let (directory, mut store) = open_started_store();
        for batch in commands.chunks(batch_size) {
            apply(&mut store, batch);
        }
        let position = AppliedPosition {
            index: 99,
            metadata: vec![],
        };
        store.apply_commands(vec![], position).unwrap();
        (write_snapshot(&mut store), store, directory)
    };
    let loss = || Command::AcceptLoss { unix_ms: None };
    let (snapshot, store, _directory) = apply_in_batches(5, loss(), 1);
    let reader = store.get_reader();
    assert!(store.can_accept_loss());
    assert_eq!(reader.list_tokens(), [create_token(3, 30, 1000).into()]);
    assert_eq!(reader.list_revoked_tokens().unwrap().len(), 2);
    assert_eq!(reader.get_retention_policy().admin_period, Some(None));
    let stored = reader.get_request(&request.header.id).unwrap().unwrap();
    assert_eq!(stored.outcome.unwrap().finished_at_unix_ms, tick_unix_ms);
    for batch_size in [2, 8] {
        assert!(apply_in_batches(5, loss(), batch_size).0 == snapshot);
    }

    // A replica of release 0.4.0 applies `RefusePending` with the same entry.
    let (snapshot, store, _directory) = apply_in_batches(4, loss(), 1);
    assert!(!store.can_accept_loss());
    assert!(apply_in_batches(4, Command::RefusePending { unix_ms: 0 }, 1).0 == snapshot);
}

#[test]
fn state_does_not_depend_on_the_batches() {
    let requests = ["a", "b", "c"].map(|key| create_request("g", key, b""));
    let mut reused_request = Request::clone(&requests[1]);
    reused_request.header.accepted_at_unix_ms += 2000;
    let token = create_token(1, 0, 1000);
    let commands = [
        create_accept(&requests[0]),
        Command::AddToken(token.clone()),
        create_accept(&requests[1]).require_token(token.token_hash),
        create_cancellation(&requests[0]),
        Command::AddToken(create_token(2, 0, 1000)),
        Command::RevokeToken {
            token_hash: Hash([2; 32]),
        },
        create_tick(1, 1000),
        create_prune(0),
        create_finish(&requests[1], 1),
        create_tick(1001, 1000),
        create_accept(&requests[2]).require_token(token.token_hash),
        create_accept(&requests[0]),
        create_prune(0),
        create_accept(&Arc::new(reused_request)),
        Command::RefusePending { unix_ms: 0 },
    ];
    let apply_in_batches = |batch_size: usize| {
        let (_directory, mut store) = open_started_store();
        let batches = commands.chunks(batch_size);
        let responses = Vec::from_iter(batches.flat_map(|batch| apply(&mut store, batch)));
        let position = AppliedPosition {
            index: 99,
            metadata: vec![],
        };
        store.apply_commands(vec![], position).unwrap();
        (responses, write_snapshot(&mut store))
    };
    let expected = apply_in_batches(1);
    assert_eq!(
        expected.0[10..],
        [
            Response::Unauthorized,
            Response::Unchanged,
            Response::Applied,
            Response::Applied,
            Response::Applied
        ]
    );
    for batch_size in 2..=commands.len() {
        assert!(apply_in_batches(batch_size) == expected, "{batch_size}");
    }
}

#[test]
fn tombstone_keeps_a_refusal_across_a_snapshot() {
    use Response::*;
    let (_directory, mut store) = open_started_store();
    let [refused, signed, pending] = ["a", "b", "c"].map(|key| create_request("g", key, b"1"));
    apply(
        &mut store,
        &[&refused, &signed, &pending].map(create_accept),
    );
    apply(
        &mut store,
        &[
            create_cancellation(&refused),
            create_finish(&signed, 1),
            create_prune(0),
        ],
    );

    let (_other_directory, mut other) = open_store();
    let mut sink = other.create_snapshot_sink().unwrap();
    sink.read_from(&mut &write_snapshot(&mut store)[..])
        .unwrap();
    other.install_snapshot(sink).unwrap();
    let reader = other.get_reader();
    assert_eq!(reader.get_totals().pruned_count, 2);
    assert!(reader.may_contain_request(&refused.header.id));
    let stored = reader.get_request(&refused.header.id).unwrap().unwrap();
    assert_eq!(
        (&stored.header, stored.origin),
        (&refused.header, Some(create_origin(1)))
    );
    assert!(matches!(
        stored.outcome,
        Some(Outcome {
            finished_at_unix_ms: 7,
            result: RequestResult::Refused {
                code: RefusalCode::Cancelled,
                ..
            }
        })
    ));
    assert_eq!(reader.get_statement(stored.sequence).unwrap(), None);
    assert_eq!(reader.get_request(&signed.header.id).unwrap(), None);
    let commands = [
        create_accept(&refused),
        create_accept(&create_request("g", "a", b"2")),
        create_finish(&refused, 1),
        create_accept(&signed),
    ];
    assert_eq!(
        apply(&mut other, &commands),
        [Unchanged, Conflict, Unchanged, Applied]
    );
}

#[test]
fn new_policy_voids_earlier_deletions_and_late_duplicates() {
    use Response::*;
    let (directory, mut store) = open_started_store();
    let request = create_request("g", "key", b"");
    apply(
        &mut store,
        &[create_accept(&request), create_finish(&request, 1)],
    );
    let short = RetentionPolicy::default().with_admin_period(NonZeroU64::new(1));
    let long = short.with_admin_period(NonZeroU64::new(1000));
    let commands =
        [&short, &long, &short, &long].map(|policy| Command::SetRetention(policy.clone()));
    assert_eq!(
        apply(&mut store, &commands),
        [Applied, Applied, Conflict, Unchanged]
    );
    let mut store = reopen_store(store, directory.path());
    assert_eq!(*store.get_reader().get_retention_policy(), long);
    let commands = [short.revision, long.revision].map(create_prune);
    assert_eq!(apply(&mut store, &commands), [Unchanged, Applied]);
}

#[test]
fn token_ends_by_either_time() {
    let (directory, mut store) = open_started_store();
    // The issuer's clock was far ahead.
    let token = create_token(1, 5_000_000, 3000);
    apply(
        &mut store,
        &[
            Command::AddToken(token.clone()),
            create_tick(1, 9000),
            create_tick(9001, 2999),
        ],
    );
    let mut store = reopen_store(store, directory.path());
    let reader = store.get_reader();
    assert_eq!(
        [0, 5_003_000].map(|unix_ms| reader.has_token_expired(&token, unix_ms)),
        [false, true]
    );
    apply(&mut store, &[create_tick(12_000, 1)]);
    assert!(reader.has_token_expired(&token, 0));
}

#[test]
fn start_keeps_the_ages_and_the_remaining_lifetimes_of_release_0_3() {
    // The second file claims that a pending request has finished.
    for (marks, expected_end_sequence) in [(vec![(10, 1)], 1), (vec![(10, 1), (20, 2)], 0)] {
        let (_directory, mut store) = open_store();
        let [finished, pending] = ["a", "b"].map(|key| create_request("g", key, b""));
        let tokens = [create_token(1, 0, 5000), create_token(2, 0, 6000)];
        apply(
            &mut store,
            &[
                create_accept(&finished),
                create_finish(&finished, 1),
                create_accept(&pending),
            ],
        );
        apply(&mut store, &tokens.clone().map(Command::AddToken));
        let local = LocalRunningTime {
            running_ms: 1000,
            marks,
        };
        apply(&mut store, &create_start(local, 5000));
        let reader = store.get_reader();
        assert_eq!(reader.get_finished_end_sequence(900), expected_end_sequence);
        assert_eq!(reader.get_acceptance_running_ms(1), Some(1001));
        assert_eq!(
            tokens
                .each_ref()
                .map(|token| reader.has_token_expired(token, 0)),
            [true, false]
        );
        apply(&mut store, &[create_tick(1001, 1000)]);
        assert!(reader.has_token_expired(&tokens[1], 0));
    }
}

#[test]
fn job_ends_with_its_pending_requests_however_the_commands_are_batched() {
    let create_job_request = |key_byte: u8, idempotency_key, end_unix_ms| {
        let (mut request, job_key) = (
            Request::clone(&create_request("g", idempotency_key, b"")),
            PublicKey([key_byte; 32]),
        );
        request.header.authorization.requester_key = job_key;
        let token = frostproof_protocol::wire::JobToken {
            job_key,
            publisher_key: PublicKey([9; 32]),
            token: String::new(),
        };
        let job = Arc::new(frostproof_store::JobRecord {
            token,
            end_unix_ms,
            lifetime_ms: end_unix_ms,
        });
        let command = Box::new(create_accept(&Arc::new(request)));
        (
            Command::WithJob {
                job: job.clone(),
                command,
            },
            job,
        )
    };
    let (expiring, expiring_job) = create_job_request(101, "expiring", 2000);
    let (renewed, _) = create_job_request(102, "renewed", 2000);
    let (renewal, renewed_job) = create_job_request(102, "renewal", 2001);
    let commands = [
        expiring,
        renewed.clone(),
        create_accept(&create_request("g", "other", b"")),
        create_tick(1, 9000),
        renewal,
        renewed,
        create_tick(9001, 1999),
        create_tick(11_000, 1),
    ];
    for batch_size in [1, 3, commands.len()] {
        let (directory, mut store) = open_started_store();
        for batch in commands.chunks(batch_size) {
            assert_eq!(store.get_reader().get_totals().refused_count, 0);
            apply(&mut store, batch);
            store = reopen_store(store, directory.path());
        }
        let reader = store.get_reader();
        let outcome = reader
            .get_request_by_sequence(0)
            .unwrap()
            .unwrap()
            .outcome
            .unwrap();
        assert!(matches!(
            outcome.result,
            RequestResult::Refused {
                code: RefusalCode::AuthorizationExpired,
                ..
            }
        ));
        assert_eq!(reader.get_total_pending_load().request_count, 3);
        assert_eq!(
            [&expiring_job, &renewed_job].map(|job| reader.has_job(job)),
            [false, true]
        );
        apply(&mut store, &[create_tick(11_001, 1999)]);
        assert!(reader.has_job(&renewed_job));
        apply(&mut store, &[create_tick(13_000, 1)]);
        assert_eq!(
            (
                reader.get_totals().refused_count,
                reader.has_job(&renewed_job)
            ),
            (3, false)
        );
    }
}
