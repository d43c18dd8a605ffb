//! Concurrent uploads of one signer's public shares.

use frostproof_protocol::PublicKey;
use frostproof_replication::AppliedPosition;
use frostproof_store::{Command, PublicSharesRecord, Response, Store};

/// A gateway of release 0.2.0 proposes the Unix time as the revision, so the record that it extends is unknown.
#[test]
#[should_panic(expected = "known issue: an acknowledged upload was overwritten")]
fn known_issue_gateways_of_release_0_2_overwrite_each_others_uploads() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::open(&directory.path().join("state")).unwrap();
    let operator_key = PublicKey([1; 32]);
    let create_upload = |revision, group_id| {
        Command::SavePublicShares(PublicSharesRecord {
            operator_key,
            revision,
            json: format!(r#"{{"shares":{{"{group_id}":{{}}}}}}"#).into(),
        })
    };
    let commands = vec![
        Command::RaiseCommandVersion(2),
        create_upload(1_800_000_000_000, "first"),
        create_upload(1_800_000_000_001, "second"),
    ];
    let position = AppliedPosition {
        index: 2,
        metadata: Vec::new(),
    };
    let responses = store.apply_commands(commands, position).unwrap();
    assert_eq!(responses[1], Response::Applied);
    let stored = store
        .get_reader()
        .get_public_shares(&operator_key)
        .unwrap()
        .unwrap();
    assert!(
        str::from_utf8(&stored.json).unwrap().contains("first"),
        "known issue: an acknowledged upload was overwritten"
    );
}
