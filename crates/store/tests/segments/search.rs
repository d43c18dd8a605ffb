//! A search finds what a scan of all requests finds, wherever they are stored.

use std::ops::Range;

use object_store::memory::InMemory;

use super::*;

const EARLIER_COUNT: u64 = 700;
const REQUEST_COUNT: u64 = 4 * 8192 + 1000;
const FIRST_UNIX_MS: u64 = 1 << 40;

/// The fields of a request are functions of its sequence.
#[derive(Clone, Copy)]
struct Sample(u64);

impl Sample {
    fn get_group(self) -> &'static str {
        ["g0", "g1", "g2"][self.0 as usize % 3]
    }

    fn get_name(self) -> String {
        format!("package-{}", self.0 % 1009)
    }

    /// Three requests share each.
    fn get_digest(self) -> String {
        format!("sha256:{:064x}", self.0 % 9000)
    }

    fn get_requester_key(self) -> PublicKey {
        PublicKey([(self.0 % 251) as u8; 32])
    }

    fn get_token_name(self) -> String {
        format!("pipeline-{}", self.0 % 211)
    }

    /// A few are from a gateway whose clock is wrong.
    fn get_unix_ms(self) -> u64 {
        match self.0 % 5000 {
            4999 => self.0,
            _ => FIRST_UNIX_MS + self.0 + self.0 % 7,
        }
    }

    fn create_commands(self) -> [Command; 2] {
        let (name, digest) = (self.get_name(), self.get_digest());
        let payload = format!(
            r#"{{"_type":"https://in-toto.io/Statement/v1","subject":[{{"name":"shared"}},{{"name":"{name}","digest":{{"sha256":"{}"}}}}]}}"#,
            digest[7..].to_uppercase()
        );
        let mut request = (*create_request(self.get_group(), &self.0.to_string(), b"")).clone();
        request.statement = Statement::Dsse {
            payload_type: "application/vnd.in-toto+json".to_owned(),
            payload: payload.into(),
        };
        request.header.accepted_at_unix_ms = self.get_unix_ms();
        request.header.authorization.requester_key = self.get_requester_key();
        let caller = CallerIdentity {
            name: self.get_token_name(),
            claims: Default::default(),
            source_address: [192, 0, 2, 1].into(),
            forwarded_for: Vec::new(),
        };
        let origin = RequestOrigin {
            token_id: format!("id-of-{}", caller.name),
            caller: (self.0 >= EARLIER_COUNT).then(|| Arc::new(caller)),
            ..create_origin(1)
        };
        let (finish, request) = (create_finish(&request, 1), Arc::new(request));
        [Command::Accept { request, origin }, finish]
    }

    fn matches(self, filter: &RequestFilter) -> bool {
        let is_requester = |requester: &RequesterFilter| {
            requester.key == Some(self.get_requester_key())
                || requester.caller_name == self.get_token_name()
        };
        (filter.digest.as_ref()).is_none_or(|digest| *digest == self.get_digest())
            && (filter.name.as_ref()).is_none_or(|name| *name == self.get_name())
            && (filter.group.as_ref()).is_none_or(|group| &**group == self.get_group())
            && filter.requester.as_ref().is_none_or(is_requester)
            && (filter.accepted_unix_ms.as_ref())
                .is_none_or(|times| times.contains(&self.get_unix_ms()))
    }
}

fn apply_batch(store: &mut Store, commands: Vec<Command>) {
    let index = (store.get_applied_position().unwrap()).map_or(0, |position| position.index + 1);
    (store.apply_commands(commands, create_position(index as usize, INCARNATION))).unwrap();
}

fn add_requests(store: &mut Store, sequences: Range<u64>) {
    apply_batch(
        store,
        sequences
            .flat_map(|sequence| Sample(sequence).create_commands())
            .collect(),
    );
}

fn list_filters() -> Vec<RequestFilter> {
    let any = RequestFilter::default;
    let by_requester = |key, caller_name: String| RequestFilter {
        requester: Some(RequesterFilter {
            publisher_ids: Vec::new(),
            key,
            token_ids: vec![format!("id-of-{caller_name}")],
            caller_name,
        }),
        ..any()
    };
    let by_time = |times| RequestFilter {
        accepted_unix_ms: Some(times),
        ..any()
    };
    let mut filters = vec![by_time(0..FIRST_UNIX_MS), by_time(0..0)];
    for sample in [600, 4095, 12_000, REQUEST_COUNT - 1].map(Sample) {
        let (digest, name) = (Some(sample.get_digest()), Some(sample.get_name()));
        let unix_ms = sample.get_unix_ms();
        filters.extend([
            RequestFilter {
                digest: digest.clone(),
                ..any()
            },
            RequestFilter {
                name: name.clone(),
                ..any()
            },
            RequestFilter {
                digest,
                name,
                ..by_time(unix_ms..u64::MAX)
            },
            by_time(unix_ms - 20..unix_ms + 20),
            by_requester(None, sample.get_token_name()),
            RequestFilter {
                group: Some(parse_name("g1")),
                accepted_unix_ms: Some(unix_ms - 9000..unix_ms),
                ..by_requester(Some(sample.get_requester_key()), String::new())
            },
        ]);
    }
    filters
}

fn check_searches(store: &Store, sequences: Range<u64>) {
    let reader = store.get_reader().with_archive_access();
    for filter in list_filters() {
        for scope in [
            TokenScope::Admin,
            TokenScope::Groups(vec![parse_name("g1")]),
        ] {
            let expected = (sequences.clone().rev().map(Sample))
                .filter(|sample| {
                    sample.matches(&filter) && scope.includes(&parse_name(sample.get_group()))
                })
                .map(|sample| sample.0);
            let actual = list_all(&reader, &filter, &scope).unwrap();
            assert_eq!(
                Vec::from_iter(actual.iter().map(|status| status.sequence)),
                Vec::from_iter(expected),
                "{filter:?} in {scope:?}"
            );
        }
    }
}

#[test]
fn search_finds_earlier_recent_recorded_and_archived_requests() {
    let (directory, mut store) = open_store();
    apply_batch(&mut store, vec![Command::RaiseCommandVersion(3)]);
    add_requests(&mut store, 0..EARLIER_COUNT);
    apply_batch(
        &mut store,
        vec![Command::RaiseCommandVersion(4), Command::MoveToSegments],
    );
    add_requests(&mut store, EARLIER_COUNT..1000);
    check_searches(&store, 0..1000);

    apply_batch(&mut store, vec![Command::MoveToSegments; 2]);
    add_requests(&mut store, 1000..REQUEST_COUNT);
    let prune = Command::PruneExpired {
        end_sequence: 100,
        policy_revision: 0,
    };
    apply_batch(&mut store, vec![prune]);
    store.create_snapshot().unwrap().persist().unwrap();
    drop(store);
    // The term index is built again from the index files.
    fs::remove_dir_all(directory.path().join("terms")).unwrap();
    let archive = Archive::new(Arc::new(InMemory::new()), 0).unwrap();
    let store = Store::open_with_archive(directory.path(), Some(archive)).unwrap();
    let report = SegmentMaintenance::new(&store).run_pass().unwrap().unwrap();
    assert_eq!(report.archived_count, 2);
    check_searches(&store, 100..REQUEST_COUNT);

    // These need no object, and no scan that would end the page.
    let (digest, any) = (Some(Sample(600).get_digest()), RequestFilter::default);
    for filter in [
        RequestFilter {
            digest: Some(format!("sha256:{}", "f".repeat(64))),
            ..any()
        },
        RequestFilter {
            digest,
            name: Some("absent".to_owned()),
            ..any()
        },
        RequestFilter {
            accepted_unix_ms: Some(5000..9000),
            ..any()
        },
    ] {
        let page = (store
            .get_reader()
            .list_requests(&filter, None, 1, &TokenScope::Admin))
        .unwrap();
        assert_eq!(
            (page.items, page.next_cursor),
            (Vec::new(), None),
            "{filter:?}"
        );
    }
}

/// Gateways of different releases must write the same files for the same commands.
#[test]
fn segment_has_the_hashes_of_its_format_version() {
    let (_directory, mut store) = open_store();
    apply_batch(&mut store, vec![Command::RaiseCommandVersion(4)]);
    add_requests(&mut store, EARLIER_COUNT - 1..EARLIER_COUNT + 1);
    for (key, payload_bytes) in [("small", 1), ("large", 8 << 20)] {
        let request = create_request("g0", key, &vec![0; payload_bytes]);
        apply_batch(
            &mut store,
            vec![Command::Submit(request.clone()), create_finish(&request, 1)],
        );
    }
    apply_batch(
        &mut store,
        vec![Command::PruneExpired {
            end_sequence: 1,
            policy_revision: 0,
        }],
    );
    let records = borsh::to_vec(&list_records(&mut store)).unwrap();
    assert_eq!(
        Hash::digest(&records).to_string(),
        "a9d778e9962544faafb5effb85031f4b88850ee1791c0e25c65372be984b5c37"
    );
}
