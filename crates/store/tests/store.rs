mod damaged_files;
mod running_time;
mod segments;

use std::{fs, path::Path, sync::Arc};

use frostproof_protocol::*;
use frostproof_replication::{
    AppliedPosition, SnapshotSink, SnapshotSource, StateMachine, ValueStore,
};
use frostproof_store::*;

fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

fn create_request(group: &str, key: &str, payload: &[u8]) -> Arc<Request> {
    let statement = Statement::Raw {
        payload: payload.to_vec().into(),
    };
    let header = RequestHeader {
        id: derive_request_id(&parse_name(group), key),
        group: parse_name(group),
        idempotency_key: Some(key.to_owned()),
        release: Some(format!("release-{}", key.len())),
        priority: Priority::Normal,
        statement_hash: statement.compute_hash(),
        authorization: RequesterSignature {
            requester_key: PublicKey([1; 32]),
            signature: Signature([2; 64]),
        },
        accepted_at_unix_ms: 1,
        deadline_unix_ms: 2,
    };
    Arc::new(Request { header, statement })
}

fn create_origin(descriptor_marker: u8) -> RequestOrigin {
    RequestOrigin {
        descriptor_hash: Hash([descriptor_marker; 32]),
        call_id: 1,
        token_id: "token".to_owned(),
        caller: None,
    }
}

fn create_finish(request: &Request, marker: u8) -> Command {
    let result = RequestResult::Signed {
        signature: Signature([marker; 64]),
        coordinator: parse_name("c"),
        attempt_count: 1,
        attempts: vec![],
    };
    Command::Finish {
        request_id: request.header.id,
        outcome: Outcome {
            finished_at_unix_ms: marker.into(),
            result,
        },
    }
}

fn create_case(member: u8, coordinator: u8, counter: u64) -> Arc<CaseRecord> {
    let round_id = RoundId {
        coordinator_key: PublicKey([coordinator; 32]),
        boot_id: BootId([0; 16]),
        counter,
    };
    let package = CommitmentPackage {
        descriptor_hash: Hash([3; 32]),
        round_id,
        request_id: RequestId([0; 16]),
        message: vec![].into(),
        commitments: vec![],
        challenge: ScalarBytes([0; 32]),
    };
    let package_hash = package.compute_hash();
    let key = SigningKey::from_bytes(&[9; 32]);
    let envelope = Signed::sign(
        ShareEnvelope {
            package_hash,
            identifier: Identifier([member; 32]),
            share: ScalarBytes([0; 32]),
        },
        &key,
    );
    let proof = InvalidShareProof { package, envelope };
    Arc::new(CaseRecord {
        key: CaseKey {
            accused: MemberKey {
                descriptor_hash: Hash([3; 32]),
                member,
            },
            coordinator_key: round_id.coordinator_key,
        },
        case_id: proof.compute_hash(),
        case: Case {
            header: Signed::sign(
                RoundHeader {
                    round_id,
                    package_hash,
                },
                &key,
            ),
            proof,
        },
    })
}

fn create_exclude(record: &CaseRecord) -> Command {
    let bundle = Box::new(ExclusionBundle {
        proof: record.case.proof.clone(),
        accusations: vec![],
    });
    Command::Exclude {
        key: record.key,
        group: parse_name("g"),
        member: parse_name("m"),
        bundle,
        unix_ms: 5,
    }
}

fn apply(store: &mut Store, commands: &[Command]) -> Vec<Response> {
    let index = store
        .get_applied_position()
        .unwrap()
        .map_or(0, |position| position.index + 1);
    let commands: Vec<_> = commands.iter().map(Command::encode).collect();
    let responses = store
        .apply(
            &commands,
            AppliedPosition {
                index,
                metadata: vec![7],
            },
        )
        .unwrap();
    responses
        .iter()
        .map(|bytes| Response::decode(bytes).unwrap())
        .collect()
}

fn open_store() -> (tempfile::TempDir, Store) {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    (directory, store)
}

fn reopen_store(store: Store, directory: &Path) -> Store {
    drop(store);
    Store::open(directory).unwrap()
}

#[test]
fn keeps_the_first_statement_and_the_first_signature_of_a_key() {
    use Response::*;
    let (_directory, mut store) = open_store();
    let request = create_request("g", "k", b"one");
    let submit = Command::Submit(request.clone());
    let commands = [
        submit.clone(),
        submit.clone(),
        create_finish(&request, 1),
        create_finish(&request, 2),
        submit,
        Command::Submit(create_request("g", "k", b"two")),
        Command::Submit(create_request("h", "k", b"two")),
    ];
    assert_eq!(
        apply(&mut store, &commands),
        [
            Applied, Unchanged, Applied, Unchanged, Unchanged, Conflict, Applied
        ]
    );
    let status = store
        .get_reader()
        .get_request(&request.header.id)
        .unwrap()
        .unwrap();
    assert_eq!(status.outcome.unwrap().finished_at_unix_ms, 1);
}

#[test]
fn restart_and_snapshot_restore_the_working_set() {
    let (directory, mut store) = open_store();
    let requests: Vec<_> = (0..5)
        .map(|index| create_request("g", &index.to_string(), b"abc"))
        .collect();
    for request in &requests {
        apply(&mut store, &[Command::Submit(request.clone())]);
    }
    let (first, second) = (create_case(4, 1, 0), create_case(2, 1, 1));
    apply(
        &mut store,
        &[
            create_finish(&requests[0], 1),
            create_finish(&requests[3], 1),
            Command::OpenCase(first.clone()),
            Command::OpenCase(second.clone()),
            Command::OpenCase(create_case(7, 1, 2)),
        ],
    );
    apply(
        &mut store,
        &[create_exclude(&first), create_exclude(&second)],
    );
    let expected_events = store.get_reader().subscribe().initial_events;
    let expected_totals = store.get_reader().get_totals();
    assert_eq!(expected_events.len(), 6);

    let mut store = reopen_store(store, directory.path());
    assert_eq!(
        store.get_reader().subscribe().initial_events,
        expected_events
    );

    let snapshot = store.create_snapshot().unwrap();
    let position = store.get_applied_position().unwrap();
    apply(&mut store, &[create_finish(&requests[1], 1)]);
    let mut stream = Vec::new();
    snapshot.write_to(&mut stream).unwrap();

    let (other_directory, mut other) = open_store();
    apply(
        &mut other,
        &[Command::Submit(create_request("old", "k", b""))],
    );
    let mut corrupt = stream.clone();
    corrupt[stream.len() / 2] ^= 1;
    for mut damaged in [&corrupt[..], &stream[..stream.len() - 1]] {
        let mut sink = other.create_snapshot_sink().unwrap();
        assert!(sink.read_from(&mut damaged).is_err());
    }
    // `CURRENT` and one generation: the failed transfers left nothing.
    assert_eq!(fs::read_dir(other_directory.path()).unwrap().count(), 2);
    let mut sink = other.create_snapshot_sink().unwrap();
    sink.read_from(&mut &stream[..]).unwrap();
    assert_eq!(other.get_reader().get_totals().accepted_count, 1);
    other.install_snapshot(sink).unwrap();
    let other = reopen_store(other, other_directory.path());
    assert_eq!(
        other.get_reader().subscribe().initial_events,
        expected_events
    );
    assert_eq!(other.get_reader().get_totals(), expected_totals);
    assert_eq!(other.get_applied_position().unwrap(), position);
    assert_eq!(
        other.get_reader().get_excluded_mask(&Hash([3; 32])),
        MemberMask::from_bits(0b10100)
    );
}

fn create_ban(record: &CaseRecord) -> Command {
    let header = record.case.header;
    Command::Ban {
        coordinator: parse_name("c"),
        proof: Box::new(EquivocationProof {
            first: header,
            second: header,
        }),
        unix_ms: 1,
    }
}

#[test]
fn ban_dismisses_all_cases_of_its_coordinator_and_no_others() {
    use Response::*;
    let (_directory, mut store) = open_store();
    let (other_round, other_coordinator) = (create_case(2, 1, 1), create_case(2, 2, 1));
    let commands = [
        Command::RaiseCommandVersion(2),
        Command::OpenCase(other_round.clone()),
        Command::OpenCase(other_coordinator.clone()),
        create_ban(&create_case(1, 1, 0)),
        create_exclude(&other_round),
        create_exclude(&other_coordinator),
    ];
    assert_eq!(
        apply(&mut store, &commands),
        [Applied, Applied, Applied, Applied, Unchanged, Applied]
    );
}

#[test]
fn ban_at_version_1_dismisses_only_the_equivocated_round_and_blocks_new_cases() {
    use Response::*;
    let (_directory, mut store) = open_store();
    let (equivocated, unrelated) = (create_case(1, 1, 0), create_case(2, 1, 1));
    let ban = create_ban(&equivocated);
    let commands = [
        Command::OpenCase(equivocated.clone()),
        Command::OpenCase(unrelated.clone()),
        ban,
        create_exclude(&equivocated),
        create_exclude(&unrelated),
        Command::OpenCase(create_case(3, 1, 2)),
        Command::OpenCase(create_case(2, 2, 2)),
    ];
    assert_eq!(
        apply(&mut store, &commands),
        [
            Applied, Applied, Applied, Unchanged, Applied, Unchanged, Unchanged
        ]
    );
    assert_eq!(store.get_reader().get_open_case_count(), 0);
}

#[test]
fn late_duplicate_does_not_restore_a_revoked_token() {
    let (_directory, mut store) = open_store();
    let token_hash = Hash([1; 32]);
    let add = Command::AddToken(TokenRecord {
        limits: TokenLimits::default(),
        token_hash,
        id: "i".into(),
        name: "n".into(),
        scope: TokenScope::AllGroups,
        created_at_unix_ms: 0,
    });
    apply(&mut store, std::slice::from_ref(&add));
    assert!(store.get_reader().get_token(&token_hash).is_some());
    apply(&mut store, &[Command::RevokeToken { token_hash }, add]);
    assert!(store.get_reader().get_token(&token_hash).is_none());
}

#[test]
fn pages_cover_each_filter_and_retention_stops_at_a_pending_request() {
    let (_directory, mut store) = open_store();
    for index in 0..30 {
        let request = create_request(["g", "h"][index % 2], &index.to_string(), b"");
        apply(&mut store, &[Command::Submit(request.clone())]);
        if index % 10 != 4 {
            apply(&mut store, &[create_finish(&request, 1)]);
        }
    }
    let reader = store.get_reader();
    let list_sequences = |filter: RequestFilter| {
        let (mut sequences, mut cursor) = (Vec::new(), None);
        loop {
            let page = reader
                .list_requests(&filter, cursor, 2, &TokenScope::AllGroups)
                .unwrap();
            sequences.extend(page.items.iter().map(|status| status.sequence));
            cursor = page.next_cursor;
            if cursor.is_none() {
                return sequences;
            }
        }
    };
    assert_eq!(
        list_sequences(RequestFilter::default()),
        (0..30).rev().collect::<Vec<_>>()
    );
    assert_eq!(
        list_sequences(RequestFilter {
            state: Some(RequestState::Pending),
            ..Default::default()
        }),
        [24, 14, 4]
    );
    let filter = RequestFilter {
        group: Some(parse_name("g")),
        release: Some("release-1".into()),
        state: Some(RequestState::Signed),
        ..Default::default()
    };
    assert_eq!(list_sequences(filter.clone()), [8, 6, 2, 0]);
    apply(
        &mut store,
        &[Command::Prune {
            finished_before_unix_ms: 2,
        }],
    );
    assert_eq!(list_sequences(filter), [8, 6]);
    assert_eq!(list_sequences(RequestFilter::default()).last(), Some(&4));
}

#[test]
fn cursor_does_not_reveal_a_release_of_over_250_000_requests_in_another_group() {
    let mut store = Store::create_in_memory();
    // The length of the key selects the release.
    let mut requests = vec![
        create_request("own", "oldest", b""),
        create_request("own", "other-release", b""),
    ];
    requests.extend((0..250_001).map(|index| create_request("other", &format!("{index:06}"), b"")));
    requests.push(create_request("own", "newest", b""));
    let position = AppliedPosition {
        index: 1,
        metadata: vec![],
    };
    let commands = requests.into_iter().map(Command::Submit).collect();
    store.apply_commands(commands, position).unwrap();
    let filter = RequestFilter {
        release: Some("release-6".into()),
        ..Default::default()
    };
    for (group, expected_sequences) in [("unused", vec![]), ("own", vec![250_003, 0])] {
        let scope = TokenScope::Groups(vec![parse_name(group)]);
        let reader = store.get_reader();
        let page = reader.list_requests(&filter, None, 2, &scope).unwrap();
        let sequences = Vec::from_iter(page.items.iter().map(|status| status.sequence));
        assert_eq!((sequences, page.next_cursor), (expected_sequences, None));
    }
}

#[tokio::test]
async fn waiter_receives_the_outcome() {
    let (_directory, mut store) = open_store();
    let request = create_request("g", "k", b"");
    apply(&mut store, &[Command::Submit(request.clone())]);
    let reader = store.get_reader();
    let other = create_request("g", "other", b"");
    let watch = reader.watch_outcomes([&other.header, &request.header].into_iter());
    tokio::join!(biased; watch.wait_for_all(), async { apply(&mut store, &[create_finish(&request, 9)]) });
    let outcomes = watch.into_outcomes().into_iter();
    assert!(
        outcomes
            .map(|outcome| Some(outcome?.finished_at_unix_ms))
            .eq([None, Some(9)])
    );
    let watch = reader.watch_outcomes([&request.header].into_iter());
    watch.wait_for_all().await;
    assert_eq!(watch.into_outcomes(), [None]);
}

#[test]
fn finish_time_from_a_single_clock_expires_no_request() {
    use Response::*;
    let (_directory, mut store) = open_store();
    let [first, second] = ["first", "second"].map(|key| create_request("g", key, b""));
    let prune = Command::PruneAndKeepBindings {
        finished_before_unix_ms: 2,
    };
    let commands = [
        Command::Submit(first.clone()),
        create_finish(&first, 1),
        Command::SetClockConfirmation {
            is_confirmed: false,
        },
        Command::SetClockConfirmation { is_confirmed: true },
        Command::Submit(second.clone()),
        create_finish(&second, 1),
    ];
    apply(&mut store, &commands);
    let commands = [
        prune.clone(),
        Command::PruneBySequence { end_sequence: 1 },
        prune,
    ];
    assert_eq!(apply(&mut store, &commands), [Unchanged, Applied, Applied]);
}

#[test]
fn unconfirmed_finish_time_keeps_only_its_request_from_expiring() {
    let (directory, mut store) = open_store();
    let requests = ["first", "second", "third"].map(|key| create_request("g", key, b""));
    let create_command =
        |index: usize, is_time_confirmed: bool| match create_finish(&requests[index], 1) {
            Command::Finish {
                request_id,
                outcome,
            } if !is_time_confirmed => Command::FinishWithUnconfirmedTime {
                request_id,
                outcome,
            },
            command => command,
        };
    apply(&mut store, &[Command::RaiseCommandVersion(3)]);
    apply(&mut store, &requests.clone().map(Command::Submit));
    // Only the first outcome of a request counts.
    let commands = [(0, true), (0, false), (1, false), (1, true), (2, true)]
        .map(|(index, is_time_confirmed)| create_command(index, is_time_confirmed));
    apply(&mut store, &commands);
    let mut store = reopen_store(store, directory.path());
    let prune = Command::PruneAndKeepBindings {
        finished_before_unix_ms: 2,
    };
    let expiry = Command::PruneBySequence { end_sequence: 2 };
    for (command, expected_pruned_count) in [(prune.clone(), 1), (expiry, 2), (prune, 3)] {
        apply(&mut store, &[command]);
        assert_eq!(
            store.get_reader().get_totals().pruned_count,
            expected_pruned_count
        );
    }
}

#[test]
fn finish_time_from_before_the_upgrade_expires_no_request() {
    let (directory, mut store) = open_store();
    let [first, second] = ["first", "second"].map(|key| create_request("g", key, b""));
    let commands = [
        Command::RaiseCommandVersion(2),
        Command::Accept {
            request: first.clone(),
            origin: create_origin(1),
        },
        create_finish(&first, 1),
    ];
    apply(&mut store, &commands);
    let commands = [
        Command::RaiseCommandVersion(3),
        Command::Submit(second.clone()),
        create_finish(&second, 1),
        Command::RaiseCommandVersion(3),
    ];
    apply(&mut store, &commands);
    let mut store = reopen_store(store, directory.path());
    let prune = Command::PruneAndKeepBindings {
        finished_before_unix_ms: 2,
    };
    let expiry = Command::PruneBySequence { end_sequence: 1 };
    assert_eq!(
        apply(&mut store, &[prune.clone(), expiry, prune]),
        [Response::Unchanged, Response::Applied, Response::Applied]
    );
}

#[test]
fn batch_may_finish_prune_and_resubmit_a_pending_request() {
    use Response::*;
    let (_directory, mut store) = open_store();
    let request = create_request("g", "k", b"");
    let submit = Command::Submit(request.clone());
    apply(&mut store, std::slice::from_ref(&submit));
    let commands = [
        create_finish(&request, 1),
        create_finish(&request, 2),
        Command::Prune {
            finished_before_unix_ms: 2,
        },
        submit,
        create_finish(&request, 3),
    ];
    assert_eq!(
        apply(&mut store, &commands),
        [Applied, Unchanged, Applied, Applied, Applied]
    );
    let status = store
        .get_reader()
        .get_request(&request.header.id)
        .unwrap()
        .unwrap();
    assert_eq!(
        (status.sequence, status.outcome.unwrap().finished_at_unix_ms),
        (1, 3)
    );
}

#[test]
fn damaged_sealed_journal_is_refused_or_leaves_a_prefix() {
    let (directory, mut store) = open_store();
    for index in 0..100 {
        // Tokens are stored in the index, so these fill more than one of its journals.
        let token = TokenRecord {
            limits: TokenLimits::default(),
            token_hash: Hash([index; 32]),
            id: index.to_string(),
            name: "n".repeat(1 << 20),
            scope: TokenScope::AllGroups,
            created_at_unix_ms: 0,
        };
        let request = create_request("g", &index.to_string(), b"");
        apply(
            &mut store,
            &[Command::Submit(request), Command::AddToken(token)],
        );
    }
    drop(store);
    let mut journals: Vec<_> = fs::read_dir(directory.path().join("generation-0/index"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "jnl"))
        .collect();
    journals.sort();
    let journal = fs::OpenOptions::new()
        .write(true)
        .open(&journals[0])
        .unwrap();
    journal
        .set_len(journal.metadata().unwrap().len() / 4)
        .unwrap();
    match Store::open(directory.path()) {
        Err(error) => assert!(error.to_string().contains("corrupt"), "{error}"),
        Ok(store) => {
            let applied_count = store
                .get_applied_position()
                .unwrap()
                .map_or(0, |position| position.index + 1);
            assert_eq!(
                store.get_reader().get_total_pending_load().request_count as u64,
                applied_count
            );
        }
    }
}

#[test]
fn group_stays_bound_to_its_first_descriptor_across_restarts_and_retention() {
    let (directory, mut store) = open_store();
    let [first, second] = ["1", "2"].map(|key| create_request("g", key, b""));
    let create_accept = |request: &Arc<Request>, descriptor_marker| Command::Accept {
        request: request.clone(),
        origin: create_origin(descriptor_marker),
    };
    let responses = apply(
        &mut store,
        &[create_accept(&first, 1), create_accept(&second, 2)],
    );
    assert_eq!(responses, [Response::Applied, Response::Conflict]);
    let prune = Command::Prune {
        finished_before_unix_ms: 9,
    };
    assert_eq!(
        apply(&mut store, &[create_finish(&first, 1), prune]),
        [Response::Applied; 2]
    );

    let mut store = reopen_store(store, directory.path());
    let expected = GroupBinding::Descriptor(Hash([1; 32]));
    assert_eq!(store.get_reader().get_group_binding("g"), Some(expected));
    let responses = apply(
        &mut store,
        &[create_accept(&second, 2), create_accept(&second, 1)],
    );
    assert_eq!(responses, [Response::Conflict, Response::Applied]);
}

#[test]
fn requests_of_command_version_1_bind_each_group_when_the_store_opens() {
    let (directory, mut store) = open_store();
    let groups = ["a", "b", "c"];
    for key in ["old", "new"] {
        for request in groups.map(|group| create_request(group, key, key.as_bytes())) {
            apply(
                &mut store,
                &[Command::Submit(request.clone()), create_finish(&request, 1)],
            );
        }
    }
    let reader = reopen_store(store, directory.path()).get_reader();
    for group in groups {
        let expected =
            GroupBinding::from_request(&create_request(group, "new", b"new").header, None);
        assert_eq!(reader.get_group_binding(group), Some(expected));
    }
    assert_eq!(reader.get_group_binding("d"), None);
}

#[test]
fn retention_keeps_the_binding_of_a_request_of_command_version_1() {
    for prune in [
        Command::PruneBySequence { end_sequence: 1 },
        Command::PruneExpired {
            end_sequence: 1,
            policy_revision: 0,
        },
    ] {
        let (directory, mut store) = open_store();
        let request = create_request("g", "key", b"release");
        let commands = [
            Command::Submit(request.clone()),
            create_finish(&request, 1),
            Command::RaiseCommandVersion(4),
            prune,
        ];
        apply(&mut store, &commands);
        let reader = reopen_store(store, directory.path()).get_reader();
        let expected = GroupBinding::from_request(&request.header, None);
        assert_eq!(reader.get_group_binding("g"), Some(expected));
        assert_eq!(reader.get_totals().pruned_count, 1);
    }
}

/// A `Submit` can be in flight while the version is raised.
#[test]
fn retention_by_finish_time_keeps_the_binding_of_a_request_without_origin() {
    let (directory, mut store) = open_store();
    let request = create_request("g", "key", b"release");
    let commands = [
        Command::RaiseCommandVersion(3),
        Command::Submit(request.clone()),
        create_finish(&request, 1),
    ];
    apply(&mut store, &commands);
    let prune = Command::PruneAndKeepBindings {
        finished_before_unix_ms: 9,
    };
    assert_eq!(apply(&mut store, &[prune]), [Response::Applied]);
    let reader = reopen_store(store, directory.path()).get_reader();
    let expected = GroupBinding::from_request(&request.header, None);
    assert_eq!(reader.get_group_binding("g"), Some(expected));
}

#[test]
fn answers_add_up_across_a_restart_and_end_with_their_case() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(directory.path()).unwrap();
    let record = create_case(4, 1, 0);
    let create_answers = |members: &[u8]| CaseAnswers {
        accusations: Vec::from_iter(members.iter().map(|member| Signed {
            body: Accusation {
                descriptor_hash: record.key.accused.descriptor_hash,
                accused: Identifier([4; 32]),
                accuser: Identifier([*member; 32]),
                proof_hash: record.case_id,
            },
            signature: Signature([*member; 64]),
        })),
        answered_mask: members.iter().copied().collect(),
    };
    let create_save = |case_id, members: &[u8]| Command::SaveAnswers {
        key: record.key,
        case_id,
        answers: create_answers(members),
    };
    let commands = [
        create_save(record.case_id, &[0]),
        Command::OpenCase(record.clone()),
        create_save(record.case_id, &[1, 2]),
        create_save(Hash([0xee; 32]), &[5]),
    ];
    apply(&mut store, &commands);
    let mut store = reopen_store(store, directory.path());
    let reader = store.get_reader();
    let read_answers = || Arc::unwrap_or_clone(reader.get_case_answers(&record.key));
    assert_eq!(read_answers(), create_answers(&[1, 2]));
    apply(&mut store, &[create_save(record.case_id, &[2, 3])]);
    assert_eq!(read_answers(), create_answers(&[1, 2, 3]));

    let commands = [create_exclude(&record), create_save(record.case_id, &[6])];
    apply(&mut store, &commands);
    assert_eq!(read_answers(), CaseAnswers::default());
}
