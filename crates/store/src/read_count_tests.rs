//! Counts the values that listings read from the backend.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use frostproof_protocol::*;
use frostproof_replication::AppliedPosition;

use crate::{
    backend::{Backend, Entries, Order, WriteBatch},
    keys::Key,
    *,
};

#[derive(Default)]
struct CountingBackend {
    inner: MemoryBackend,
    read_count: Arc<AtomicUsize>,
}

impl Backend for CountingBackend {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.read_count.fetch_add(1, Relaxed);
        self.inner.get(key)
    }

    fn may_contain_id(&self, key: &[u8]) -> bool {
        self.inner.may_contain_id(key)
    }

    fn scan(&self, range: Range<Key>, order: Order) -> Entries {
        let read_count = self.read_count.clone();
        Box::new(self.inner.scan(range, order).inspect(move |_| {
            read_count.fetch_add(1, Relaxed);
        }))
    }

    fn write(&self, batch: WriteBatch) -> io::Result<()> {
        self.inner.write(batch)
    }
}

fn create_store(command_version: u32, commands: Vec<Command>) -> Store<CountingBackend> {
    let mut store = Store::load(CountingBackend::default()).unwrap();
    store.get_reader().lock().command_version = command_version;
    let position = AppliedPosition {
        index: 0,
        metadata: Vec::new(),
    };
    store.apply_commands(commands, position).unwrap();
    store.backend.read_count.store(0, Relaxed);
    store
}

fn create_group_name(index: usize) -> Name {
    format!("group-{index}").parse().unwrap()
}

#[test]
#[should_panic(expected = "known issue: each follower reads every event")]
fn known_issue_k39_each_follower_of_one_group_reads_the_events_of_all_groups() {
    const GROUP_COUNT: usize = 100;
    let reports = (0..GROUP_COUNT).map(|index| SpareReport {
        group: create_group_name(index),
        previous_mask: MemberMask::EMPTY,
        unavailable_mask: MemberMask::from_bits(1),
        changes: vec![SpareChange {
            member: "signer".parse().unwrap(),
            cause: Some(Unavailability::Offline),
            spare_count: 0,
        }],
    });
    // Unit tests keep only the last few of these events.
    let command = Command::ReportSpareMembers {
        unix_ms: 0,
        reports: reports.collect(),
    };
    let store = create_store(COMMAND_VERSION, vec![command]);
    let count_events = |scope| {
        let page = (store.get_reader()).list_events(EventCursor::default(), GROUP_COUNT, &scope);
        page.unwrap().unwrap().items.len()
    };
    let event_count = count_events(TokenScope::AllGroups);
    assert!(event_count > 1);
    let expected_read_count = store.backend.read_count.swap(0, Relaxed);
    let scope = TokenScope::Groups(vec![create_group_name(GROUP_COUNT - 1)]);
    assert_eq!(count_events(scope), 1);
    assert!(
        store.backend.read_count.load(Relaxed) < expected_read_count,
        "known issue: each follower reads every event"
    );
}

/// At command version 3, finished requests are in the backend's tables, where their reads can be counted.
#[test]
#[should_panic(expected = "known issue: one page reads all requests of other groups")]
fn known_issue_k41_search_page_of_a_token_with_1001_groups_reads_all_matches_of_others() {
    let (group, release) = ("other".parse::<Name>().unwrap(), Some("1.0".to_owned()));
    let statement = Statement::Raw {
        payload: Bytes::new(),
    };
    let commands = (0..25_000u128).flat_map(|index| {
        let header = RequestHeader {
            id: RequestId(index.to_be_bytes()),
            group: group.clone(),
            idempotency_key: None,
            release: release.clone(),
            priority: Priority::Normal,
            statement_hash: statement.compute_hash(),
            authorization: RequesterSignature {
                requester_key: PublicKey([1; 32]),
                signature: Signature([2; 64]),
            },
            accepted_at_unix_ms: 0,
            deadline_unix_ms: 1,
        };
        let result = RequestResult::Refused {
            code: RefusalCode::Cancelled,
            detail: String::new(),
        };
        let finish = Command::Finish {
            request_id: header.id,
            outcome: Outcome {
                finished_at_unix_ms: 0,
                result,
            },
        };
        let statement = statement.clone();
        [
            Command::Submit(Arc::new(Request { header, statement })),
            finish,
        ]
    });
    let store = create_store(3, commands.collect());
    let filter = RequestFilter {
        release,
        ..RequestFilter::default()
    };
    let [narrow_read_count, wide_read_count] = [1000, 1001].map(|group_count| {
        let scope = TokenScope::Groups((0..group_count).map(create_group_name).collect());
        let page = store.get_reader().list_requests(&filter, None, 100, &scope);
        assert!(page.unwrap().items.is_empty());
        store.backend.read_count.swap(0, Relaxed)
    });
    assert!(
        wide_read_count <= 2 * narrow_read_count,
        "known issue: one page reads all requests of other groups: {wide_read_count} reads"
    );
}
