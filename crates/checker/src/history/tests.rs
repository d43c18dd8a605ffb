use std::fs;

use frostproof_evidence::fixture::{Fixture, derive_node_key};
use frostproof_protocol::{Manifest, SigningKey, sign_message};

use super::*;

const NONCE: Hash = Hash([7; 32]);
const LOGGED: Hash = Hash([1; 32]);
const HIDDEN: Hash = Hash([2; 32]);

/// A group of 10-of-15, whose registry has logged one statement.
struct Export {
    manifest: Manifest,
    directory: HistoryDirectory,
    _root: tempfile::TempDir,
}

impl Export {
    /// The first `list_count` members list the logged statement.
    fn new(list_count: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("members")).unwrap();
        let mut document = Fixture::new(1, 15, 10, 15).manifest.get_document().clone();
        let requester = serde_json::json!({"name": "publisher", "key": frostproof_protocol::get_public_key(&derive_node_key("publisher"))});
        document
            .requesters
            .push(serde_json::from_value(requester).unwrap());
        let export = Self {
            manifest: Manifest::new(document).unwrap(),
            directory: HistoryDirectory(root.path().to_owned()),
            _root: root,
        };
        let header = HistoryHeader {
            version: HISTORY_VERSION,
            group: export.get_group().get_id().clone(),
            nonce: NONCE,
            compared_members: None,
        };
        fs::write(
            export.directory.get_header_path(),
            serde_json::to_vec(&header).unwrap(),
        )
        .unwrap();
        let entry = RegistryEntry {
            statement_hash: LOGGED,
            state: RegistryState::Signed,
        };
        fs::write(
            export.directory.get_registry_path(),
            serde_json::to_vec(&entry).unwrap(),
        )
        .unwrap();
        (0..list_count)
            .for_each(|index| export.write_list(index, export.create_pages(index, &[LOGGED])));
        export
    }

    fn get_group(&self) -> &Group {
        self.manifest.get_group("group-0").unwrap()
    }

    fn get_member_key(&self, index: usize) -> SigningKey {
        derive_node_key(&self.get_group().member_names[index])
    }

    /// One for each statement, and an empty one at the end.
    fn create_pages(&self, index: usize, statement_hashes: &[Hash]) -> Vec<Signed<HistoryPage>> {
        let requester = &self.manifest.get_document().requesters[0].name;
        let create_entry = |&statement_hash| HistoryEntry {
            statement_hash,
            authorization: RequesterSignature::sign(
                &Authorization {
                    descriptor_hash: self.get_group().descriptor_hash,
                    statement_hash,
                },
                &derive_node_key(requester),
            ),
            unix_ms: 0,
            requester: requester.clone(),
            subject: "package\n".to_owned(),
        };
        Vec::from_iter((0..=statement_hashes.len()).map(|cursor| {
            let page = HistoryPage {
                query: HistoryQuery {
                    group: self.get_group().get_id().clone(),
                    descriptor_hash: self.get_group().descriptor_hash,
                    nonce: NONCE,
                    cursor: cursor as u64,
                },
                start_unix_ms: 0,
                entries: Vec::from_iter(statement_hashes.get(cursor).map(create_entry)),
                next_cursor: (cursor < statement_hashes.len()).then_some(cursor as u64 + 1),
            };
            Signed::sign(page, &self.get_member_key(index))
        }))
    }

    /// As an editor on Windows saves it.
    fn write_list(&self, index: usize, pages: Vec<Signed<HistoryPage>>) {
        let lines = Vec::from_iter(
            pages
                .iter()
                .map(|page| serde_json::to_string(page).unwrap()),
        );
        let path = self
            .directory
            .get_list_path(&self.get_group().member_names[index]);
        fs::write(path, format!("\u{feff}{}\r\n\r\n", lines.join("\r\n"))).unwrap();
    }

    fn check_history(&self) -> HistoryReport {
        Checker::new(&self.manifest)
            .check_history(&self.directory, None)
            .unwrap()
    }
}

#[test]
fn eleven_lists_prove_a_history_and_ten_do_not() {
    for (list_count, verdict, tolerated_count) in [
        (15, Outcome::Proven, Some(9)),
        (11, Outcome::Proven, Some(5)),
        (10, Outcome::NotProven, Some(4)),
        (5, Outcome::NotProven, None),
    ] {
        let report = Export::new(list_count).check_history();
        assert_eq!(
            (report.verdict, report.tolerated_omitter_count),
            (verdict, tolerated_count),
            "{report}"
        );
    }
}

/// Members 5 to 14 have signed. Four of them give no list, and five omit the statement.
#[test]
fn one_honest_list_reveals_a_hidden_statement() {
    let export = Export::new(11);
    export.write_list(10, export.create_pages(10, &[LOGGED, HIDDEN, HIDDEN]));
    let report = export.check_history();
    assert!(report.is_complete && report.verdict == Outcome::NotProven);
    let [_, hidden] = &report.statements[..] else {
        panic!("{report:?}")
    };
    assert_eq!(
        (hidden.statement_hash, hidden.registry_state),
        (HIDDEN, RegistryState::Absent)
    );
    assert!(hidden.authorized_by.is_some());
    assert_eq!(
        hidden.descriptions[0].members,
        export.get_group().member_names[10..11]
    );
    let text = report.to_string();
    assert!(
        text.contains(&format!("log lacks: 1\n  {HIDDEN}, authorized by"))
            && text.contains(r#""package\n""#),
        "{text}"
    );
}

#[test]
fn list_that_the_registry_has_changed_does_not_count() {
    type Change = fn(&mut Vec<Signed<HistoryPage>>, &SigningKey);
    let changes: [(Change, &str); 10] = [
        (|pages, _| pages[1].body.entries.clear(), "does not verify"),
        (|pages, _| drop(pages.remove(1)), "cursor 2, expected"),
        (|pages, _| drop(pages.remove(0)), "cursor 1, expected"),
        (|pages, _| pages.truncate(1), "lacks its last page"),
        (|pages, _| pages.clear(), "line 1"),
        (|pages, _| pages.push(pages[2].clone()), "follows the last"),
        (
            |pages, key| {
                pages[2].body.query.nonce = Hash([8; 32]);
                pages[2] = Signed::sign(pages[2].body.clone(), key);
            },
            "nonce 0808",
        ),
        (
            |pages, key| {
                pages[0].body.query.group = "group-1".parse().unwrap();
                pages[0] = Signed::sign(pages[0].body.clone(), key);
            },
            "has group group-1",
        ),
        (
            |pages, key| {
                pages[0].body.query.descriptor_hash = Hash([9; 32]);
                pages[0] = Signed::sign(pages[0].body.clone(), key);
            },
            "descriptor_hash 0909",
        ),
        (
            |pages, _| pages[0] = Signed::sign(pages[0].body.clone(), &derive_node_key("signer-1")),
            "does not verify",
        ),
    ];
    let export = Export::new(11);
    for (change, cause) in changes {
        let mut pages = export.create_pages(10, &[LOGGED, LOGGED]);
        change(&mut pages, &export.get_member_key(10));
        export.write_list(10, pages);
        let report = export.check_history();
        assert_eq!(
            (report.list_count, report.verdict),
            (10, Outcome::NotProven)
        );
        assert!(
            report.lists[10].error.as_ref().unwrap().contains(cause),
            "{cause}: {report}"
        );
    }
}

#[test]
fn lists_for_an_earlier_nonce_do_not_count() {
    let export = Export::new(15);
    let checker = Checker::new(&export.manifest);
    assert_eq!(
        checker
            .check_history(&export.directory, Some(Hash([8; 32])))
            .unwrap()
            .list_count,
        0
    );
}

#[test]
fn member_cannot_invent_an_authorized_statement() {
    let export = Export::new(11);
    let (mut pages, key) = (export.create_pages(0, &[LOGGED]), export.get_member_key(0));
    let mut write_entry = |authorization| {
        let entry = HistoryEntry {
            statement_hash: HIDDEN,
            authorization,
            ..pages[0].body.entries[0].clone()
        };
        pages[1] = Signed::sign(
            HistoryPage {
                entries: vec![entry],
                ..pages[1].body.clone()
            },
            &key,
        );
        export.write_list(0, pages.clone());
        export.check_history()
    };
    let report = write_entry(export.create_pages(0, &[LOGGED])[0].body.entries[0].authorization);
    assert_eq!(
        (report.verdict, report.lists[0].invalid_entry_count),
        (Outcome::Proven, 1)
    );

    let descriptor_hash = export.get_group().descriptor_hash;
    let report = write_entry(RequesterSignature::sign(
        &Authorization {
            descriptor_hash,
            statement_hash: HIDDEN,
        },
        &key,
    ));
    assert_eq!(report.statements[1].authorized_by, None);

    // A CI job's key cannot be told from the member's own, so its statement is kept.
    let message =
        JobAuthorization::new(&export.get_group().descriptor, HIDDEN).to_canonical_bytes();
    let report = write_entry(RequesterSignature {
        requester_key: frostproof_protocol::get_public_key(&key),
        signature: sign_message(&key, &message),
    });
    assert_eq!(report.statements[1].authorized_by, None);
}

#[test]
fn lists_that_lack_a_signed_request_are_not_complete() {
    let export = Export::new(0);
    (0..15).for_each(|index| export.write_list(index, export.create_pages(index, &[])));
    let report = export.check_history();
    assert_eq!(
        (report.is_complete, report.unlisted_signed_count),
        (false, 1)
    );
}
