//! How a manifest document becomes descriptors, and what each structural error says.

use std::collections::BTreeMap;

use frostproof_protocol::*;
use proptest::prelude::*;
use serde_json::{Value, json};

fn encode_bytes(byte: u8) -> String {
    hex::encode([byte; 32])
}

fn encode_identifier(value: u16) -> String {
    hex::encode(value.to_le_bytes()) + &"00".repeat(30)
}

fn create_document() -> Value {
    let create_signer = |index: u8| json!({"name": format!("signer-{index}"), "organization": format!("Organization {index}"), "key": encode_bytes(index)});
    let create_group = |id: &str, key_byte| {
        let members = [(0, 256), (1, 2), (2, 3)].map(|(index, identifier)| {
            json!({"signer": format!("signer-{index}"), "identifier": encode_identifier(identifier), "verifying_share": encode_bytes(0x30 + index)})
        });
        json!({"id": id, "threshold": 2, "group_key": encode_bytes(key_byte), "formats": ["dsse"], "requesters": ["client", "former"], "members": members})
    };
    json!({
        "version": 1, "deployment_id": "registry", "serial": 1, "gateways": [],
        "coordinators": [{"name": "coordinator-0", "key": encode_bytes(0x10), "address": "host:1"}],
        "requesters": [{"name": "client", "key": encode_bytes(0x20)}, {"name": "former", "key": encode_bytes(0x21), "retired": true}],
        "signers": ([0, 1, 2].map(create_signer)),
        "groups": [create_group("group-0", 0x40), create_group("group-1", 0x41)],
    })
}

fn parse_modified(pointer: &str, value: Value) -> Result<Manifest, ManifestError> {
    let mut document = create_document();
    *document.pointer_mut(pointer).unwrap() = value;
    Manifest::from_json(document.to_string().as_bytes())
}

fn get_descriptor_hash(manifest: &Manifest) -> Hash {
    manifest.get_groups()["group-0"].descriptor_hash
}

#[test]
fn members_are_sorted_by_numeric_identifier_and_retired_requesters_are_dropped() {
    let manifest = parse_modified("/serial", json!(1)).unwrap();
    let group = manifest
        .get_group_by_hash(&get_descriptor_hash(&manifest))
        .unwrap();
    let names: Vec<&str> = group.member_names.iter().map(|name| &**name).collect();
    assert_eq!(names, ["signer-1", "signer-2", "signer-0"]);
    assert_eq!(&*group.descriptor.members[2].organization, "Organization 0");
    assert_eq!(group.requester_keys, [PublicKey([0x20; 32])]);
    assert_eq!(group.descriptor.get_required_accuser_count(), 2);
}

#[test]
fn descriptor_hash_covers_exactly_the_immutable_fields() {
    let original_hash = get_descriptor_hash(&parse_modified("/serial", json!(1)).unwrap());
    for (pointer, value, is_covered) in [
        ("/serial", json!(2), false),
        ("/groups/0/formats", json!(["raw"]), false),
        ("/groups/0/requesters", json!([]), false),
        ("/deployment_id", json!("other"), true),
        ("/groups/0/group_key", json!(encode_bytes(9)), true),
        (
            "/groups/0/members/0/identifier",
            json!(encode_identifier(9)),
            true,
        ),
        (
            "/groups/0/members/0/verifying_share",
            json!(encode_bytes(9)),
            true,
        ),
        ("/signers/0/organization", json!("Other"), true),
        ("/signers/0/key", json!(encode_bytes(9)), true),
    ] {
        let hash = get_descriptor_hash(&parse_modified(pointer, value).unwrap());
        assert_eq!(hash != original_hash, is_covered, "{pointer}");
    }

    let resaved = format!("\u{feff}{:#}", create_document()).replace('\n', "\r\n");
    assert_eq!(
        get_descriptor_hash(&Manifest::from_json(resaved.as_bytes()).unwrap()),
        original_hash
    );
}

#[test]
fn each_error_names_the_entry_and_the_cause() {
    for (pointer, value, expected_message) in [
        ("", json!({"version": 2, "future": []}), "version is 2"),
        ("/version", json!(0), "version is 0"),
        (
            "/groups/1/threshold",
            json!("two"),
            "groups[1].threshold: invalid type",
        ),
        (
            "/groups/1/threshold",
            json!(1),
            "group group-1: threshold t = 1 with n = 3",
        ),
        (
            "/groups/1/threshold",
            json!(3),
            "group group-1: threshold t = 3 with n = 3",
        ),
        (
            "/groups/1/id",
            json!("group-0"),
            "group group-0: the id is repeated",
        ),
        (
            "/groups/1/id",
            json!("../group"),
            "groups[1].id: invalid name",
        ),
        (
            "/groups/1/group_key",
            json!(encode_bytes(0x40)),
            "group group-1: another group has the same group_key",
        ),
        (
            "/groups/1/group_key",
            json!("abcd"),
            "groups[1].group_key: expected 64 hex digits",
        ),
        (
            "/groups/0/formats",
            json!([]),
            "group group-0: formats is empty",
        ),
        (
            "/groups/0/formats",
            json!(["raw", "dsse"]),
            "raw beside another format",
        ),
        (
            "/groups/0/formats",
            json!(["openpgp", "minisign"]),
            "minisign beside another format",
        ),
        (
            "/groups/0/requesters/0",
            json!("nobody"),
            "requester nobody is not listed",
        ),
        (
            "/groups/0/members/0/signer",
            json!("nobody"),
            "member nobody is not listed",
        ),
        (
            "/groups/0/members/0/signer",
            json!("signer-1"),
            "\"Organization 1\" has more than one member",
        ),
        (
            "/groups/0/members/0/identifier",
            json!(encode_identifier(2)),
            "is repeated",
        ),
        (
            "/signers/0/organization",
            json!("Organization 1"),
            "has more than one member",
        ),
        (
            "/signers/1/name",
            json!("coordinator-0"),
            "node coordinator-0: the name is repeated",
        ),
        (
            "/signers/1/key",
            json!(encode_bytes(0x10)),
            "node signer-1: node coordinator-0 has the same key",
        ),
        (
            "/requesters/1/name",
            json!("client"),
            "requester client: the name is repeated",
        ),
        (
            "/requesters/1",
            json!({"name": "former", "key": encode_bytes(1), "retird": true}),
            "unknown field `retird`",
        ),
    ] {
        let message = parse_modified(pointer, value).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{pointer}: {message}");
    }
}

fn parse_manifest(document: &Value) -> Manifest {
    Manifest::from_json(document.to_string().as_bytes()).unwrap()
}

/// `entries` maps the index in each name to the entry's rank in the list, and to its `retired`.
fn build_requesters(entries: &BTreeMap<u8, (u8, bool)>) -> ManifestDocument {
    let mut document = parse_manifest(&create_document())
        .get_document()
        .copy_header();
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|(_, (rank, _))| *rank);
    document.requesters = Vec::from_iter(entries.into_iter().map(|(index, (_, retired))| {
        let entry =
            json!({"name": format!("r{index}"), "key": encode_bytes(1), "retired": retired});
        serde_json::from_value(entry).unwrap()
    }));
    document
}

proptest! {
    #[test]
    fn change_turns_its_base_into_the_next_document(
        lists in prop::array::uniform2(prop::collection::btree_map(0..12u8, (0..2u8, any::<bool>()), 0..12)),
        chunk_bytes in 1..200usize,
    ) {
        let [base, next] = lists.each_ref().map(build_requesters);
        let chunks = EditionChange::between(Some(&base), &next).into_chunks(chunk_bytes);
        let bytes = Vec::from_iter(chunks).concat();
        prop_assert_eq!(EditionChange::decode(&bytes).unwrap().apply(Some(base)).unwrap(), next);
        prop_assert!(EditionChange::decode(&bytes[..bytes.len() - 1]).is_err());
        prop_assert!(EditionChange::decode(&[&bytes[..], &[0]].concat()).is_err());
    }
}

#[test]
fn insertion_changes_one_record_and_needs_its_base() {
    let mut document = create_document();
    let original = parse_manifest(&document);
    let added = json!({"name": "added", "organization": "Added", "key": encode_bytes(9)});
    document["signers"].as_array_mut().unwrap().insert(1, added);
    let changed = parse_manifest(&document);
    let change = EditionChange::between(Some(original.get_document()), changed.get_document());
    assert_eq!(change.count_records(), 1);
    assert_ne!(original.get_digest(), changed.get_digest());
    assert!(matches!(change.apply(None), Err(ManifestError::Change(_))));
}

#[test]
fn digest_is_stable_and_covers_the_serial_and_the_order() {
    let mut document = create_document();
    let digest = parse_manifest(&document).get_digest();
    // Stores and signed headers hold it.
    assert_eq!(
        digest.to_string(),
        "f5ef3e38df8986a14103560f38aafc6d684daf21c943560a75c4bba88ccb2b74"
    );
    assert_ne!(
        parse_modified("/serial", json!(2)).unwrap().get_digest(),
        digest
    );
    document["groups"].as_array_mut().unwrap().reverse();
    assert_ne!(parse_manifest(&document).get_digest(), digest);
}
