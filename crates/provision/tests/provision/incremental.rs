//! Incremental editions: what they cost, by counts, and what a node's files keep of them.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{Canonical, EditionChange, Manifest, ManifestDocument, Record};
use frostproof_provision::*;

/// Enough for a manifest to be cached.
const GROUP_COUNT: usize = 600;

fn generate_document(group_count: usize) -> ManifestDocument {
    let options = DealerOptions {
        group_count,
        signer_count: 6,
        threshold: 3,
        member_count: 4,
        ..DealerOptions::default()
    };
    Deployment::generate(&options).unwrap().document
}

fn change_edition(base: &Manifest, change: impl FnOnce(&mut ManifestDocument)) -> Arc<Manifest> {
    let mut document = base.get_document().clone();
    document.serial += 1;
    change(&mut document);
    Arc::new(Manifest::with_base(document, Some(base)).unwrap())
}

/// A node whose `manifest` file lacks the last of the generated groups.
struct Node {
    directory: tempfile::TempDir,
    manifest: Arc<Manifest>,
    spare_groups: Vec<Record<frostproof_protocol::GroupEntry>>,
}

impl Node {
    fn start(spare_count: usize) -> Self {
        let mut document = generate_document(GROUP_COUNT + spare_count);
        let spare_groups = document.groups.split_off(GROUP_COUNT);
        let directory = tempfile::tempdir().unwrap();
        save_manifest(directory.path().join("manifest.json"), &document).unwrap();
        Self {
            manifest: load_files(directory.path(), None).unwrap(),
            directory,
            spare_groups,
        }
    }

    fn deliver(&mut self, change: impl FnOnce(&mut ManifestDocument)) -> Result<()> {
        let update = ManifestUpdate {
            current: self.manifest.clone(),
            delivered: Some(change_edition(&self.manifest, change)),
            is_incremental: true,
        };
        self.manifest = load_files(self.directory.path(), Some(&update))?;
        Ok(())
    }

    fn add_group(&mut self) {
        let group = self.spare_groups.pop().unwrap();
        self.deliver(|document| document.groups.push(group))
            .unwrap();
    }

    fn restart(&self) -> Result<Arc<Manifest>> {
        load_files(self.directory.path(), None)
    }

    fn read_files(&self) -> BTreeMap<String, Vec<u8>> {
        let entries = self.directory.path().read_dir().unwrap().flatten();
        entries
            .map(|entry| {
                (
                    entry.file_name().into_string().unwrap(),
                    fs::read(entry.path()).unwrap(),
                )
            })
            .collect()
    }
}

fn load_files(directory: &Path, update: Option<&ManifestUpdate>) -> Result<Arc<Manifest>> {
    load_node_manifest(directory.join("manifest.json"), directory, update, Ok)
}

#[test]
fn added_group_is_the_only_one_that_is_resolved_sent_and_written() {
    let mut node = Node::start(1);
    let (base, files) = (node.manifest.clone(), node.read_files());
    node.add_group();
    assert_eq!(node.manifest.iter_changed_groups(Some(&base)).count(), 1);
    let restarted = node.restart().unwrap();
    let groups = restarted.get_ordered_groups().iter();
    assert_eq!(
        groups
            .filter_map(|group| LazyLock::get(&group.descriptor))
            .count(),
        0
    );

    let [old, new] = [&*base, &*node.manifest].map(Extractor::new);
    let record_counts = (0..6).map(|index| {
        let [old, new] = [&old, &new].map(|extractor| extractor.get_signer_content(index));
        EditionChange::new(&old, node.manifest.get_document(), &new).count_records()
    });
    assert_eq!(record_counts.sum::<usize>(), 4);

    let mut written = node.read_files();
    written.retain(|name, bytes| files.get(name) != Some(bytes));
    assert_eq!(
        Vec::from_iter(written.keys()),
        [CHANGES_FILE_NAME, MINIMUM_SERIAL_FILE_NAME]
    );
    assert!(written[CHANGES_FILE_NAME].len() < 2000);
}

#[test]
fn only_new_descriptors_are_validated() {
    let mut document = generate_document(3);
    let added = document.groups.pop().unwrap();
    document.groups[0].members[0].verifying_share = added.members[0].verifying_share;
    let base = Manifest::new(document).unwrap();
    let next = change_edition(&base, |document| document.groups.push(added.clone()));
    // The invalid group of `base` shows which groups each call checks.
    validate_manifest(&next).unwrap_err();
    validate_manifest_update(&base, &next).unwrap();
    let invalid = change_edition(&base, |document| {
        document.groups.push(added.clone());
        document.groups[2].members[0].verifying_share = added.members[1].verifying_share;
    });
    let error = validate_manifest_update(&base, &invalid).unwrap_err();
    assert!(error.to_string().starts_with("group group-2"), "{error}");
}

#[test]
fn shared_groups_equal_those_that_are_resolved_again() {
    let base = Manifest::new(generate_document(8)).unwrap();
    let changes: [fn(&mut ManifestDocument); 9] = [
        |d| d.signers[2].retired = true,
        |d| d.signers[2].organization = "renamed".into(),
        |d| d.signers.swap(0, 5),
        |d| d.requesters[1].retired = true,
        |d| d.requesters.swap(0, 3),
        |d| d.groups.reverse(),
        |d| drop(d.groups.remove(3)),
        |d| d.groups[4].retired = true,
        |d| d.deployment_id = "other".parse().unwrap(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let shared = change_edition(&base, change);
        let json = serde_json::to_vec(shared.get_document()).unwrap();
        let expected = Manifest::from_json(&json).unwrap();
        assert_eq!(shared.get_digest(), expected.get_digest());
        let active_groups = expected
            .get_groups()
            .values()
            .filter(|group| !group.retired);
        assert_eq!(shared.count_active_groups(), active_groups.count());
        let describe_groups = |manifest: &Manifest| {
            for group in manifest.get_ordered_groups() {
                assert_eq!(group.descriptor.compute_hash(), group.descriptor_hash);
            }
            let groups = manifest.get_groups().values();
            let indexed = groups.map(|group| manifest.get_group_by_hash(&group.descriptor_hash));
            format!(
                "{:?} {:?}",
                manifest.get_ordered_groups(),
                Vec::from_iter(indexed)
            )
        };
        assert!(
            describe_groups(&shared) == describe_groups(&expected),
            "change {index}"
        );
    }
    let mut document = base.get_document().clone();
    document.groups.push(document.groups[0].clone());
    let error = Manifest::with_base(document.clone(), Some(&base)).unwrap_err();
    assert!(error.to_string().contains("the id is repeated"), "{error}");
    document.groups[8].id = "copy".parse().unwrap();
    let error = Manifest::with_base(document, Some(&base)).unwrap_err();
    assert!(error.to_string().contains("the same group_key"), "{error}");
}

#[test]
fn restart_finds_the_last_edition_across_compactions_and_keeps_its_rules() {
    let mut node = Node::start(1);
    let list_snapshots = |node: &Node| {
        Vec::from_iter(
            node.read_files()
                .into_keys()
                .filter(|name| name.ends_with(".snapshot")),
        )
    };
    let first_snapshots = list_snapshots(&node);
    for range in [0..1, 1..300, 300..301] {
        let retire = |d: &mut ManifestDocument| {
            d.groups[range]
                .iter_mut()
                .for_each(|group| group.retired = true)
        };
        node.deliver(retire).unwrap();
        assert_eq!(
            node.restart().unwrap().get_document(),
            node.manifest.get_document()
        );
    }
    assert_eq!(list_snapshots(&node).len(), 1);
    assert_ne!(list_snapshots(&node), first_snapshots);

    let before = node.manifest.clone();
    node.add_group();
    assert_eq!(read_loaded_serial(node.directory.path()), Some(5));
    let error = node
        .deliver(|document| drop(document.groups.pop()))
        .unwrap_err();
    assert!(
        error.to_string().contains("the entry was deleted"),
        "{error}"
    );
    // No JSON record has the added group.
    let path = node.directory.path().join("manifest.json");
    for (serial, expected) in [(5, "needs a serial above 5"), (6, "the entry was deleted")] {
        let file = change_edition(&before, |document| document.serial = serial);
        save_manifest(&path, file.get_document()).unwrap();
        let error = node.restart().unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    save_manifest(&path, change_edition(&node.manifest, |_| ()).get_document()).unwrap();
    assert_eq!(node.restart().unwrap().get_document().serial, 6);
}

#[test]
fn cached_file_is_read_again_after_any_change() {
    let node = Node::start(0);
    let files = node.read_files();
    assert_eq!(
        node.restart().unwrap().get_digest(),
        node.manifest.get_digest()
    );
    assert!(node.read_files() == files);
    let mut document = node.manifest.get_document().clone();
    document.groups[GROUP_COUNT - 1].retired = true;
    save_manifest(node.directory.path().join("manifest.json"), &document).unwrap();
    let error = node.restart().unwrap_err();
    assert!(
        error.to_string().contains("needs a serial above 1"),
        "{error}"
    );
}

/// Release 0.4.0 wrote no minimum serial, so the copy is the only record of its own.
#[test]
fn damaged_copy_stops_a_start_unless_it_is_only_a_cache() {
    let mut node = Node::start(1);
    for is_cache in [true, false] {
        let mut files = node.read_files();
        files.retain(|name, _| name == CHANGES_FILE_NAME || name.ends_with(".snapshot"));
        for (name, bytes) in files {
            let path = node.directory.path().join(&name);
            let mut flipped = bytes.clone();
            flipped[bytes.len() / 2] ^= 1;
            for damaged in [flipped, bytes[..bytes.len() - 1].to_vec()] {
                fs::write(&path, damaged).unwrap();
                match node.restart() {
                    Ok(manifest) => {
                        assert!(is_cache && name != CHANGES_FILE_NAME, "{name}");
                        assert_eq!(manifest.get_digest(), node.manifest.get_digest());
                        assert!(fs::read(&path).unwrap() == bytes, "the cache is rebuilt");
                    }
                    Err(error) => {
                        assert!(!is_cache || name == CHANGES_FILE_NAME, "{error}");
                        let message = error.to_string();
                        assert!(
                            message.contains(&name) && message.contains("damaged"),
                            "{error}"
                        );
                    }
                }
                fs::write(&path, &bytes).unwrap();
            }
        }
        if is_cache {
            node.add_group();
            fs::remove_file(node.directory.path().join(MINIMUM_SERIAL_FILE_NAME)).unwrap();
        }
    }
}

fn load_coordinator_files(
    directory: &Path,
    update: Option<&ManifestUpdate>,
) -> Result<Arc<Manifest>> {
    load_coordinator_manifest(&directory.join("manifest.json"), directory, update, Ok)
}

#[test]
fn node_that_has_lost_its_copy_acts_under_no_earlier_edition_and_saves_the_copy_again() {
    let mut node = Node::start(0);
    node.deliver(|document| document.groups[0].retired = true)
        .unwrap();
    let (directory, mut files) = (node.directory.path(), node.read_files());
    files.retain(|name, _| name == CHANGES_FILE_NAME || name.ends_with(".snapshot"));
    for (name, mut bytes) in files {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        for is_deleted in [false, true] {
            match is_deleted {
                true => fs::remove_file(directory.join(&name)).unwrap(),
                false => fs::write(directory.join(&name), &bytes).unwrap(),
            }
            let path = directory.join("manifest.json");
            for result in [node.restart(), read_node_manifest(&path, directory)] {
                let error = result.map(drop).unwrap_err().to_string();
                assert!(error.contains("has run serial 2"), "{name}: {error}");
            }
            assert!(read_delivered_manifest(directory).unwrap().is_none());

            let current = load_coordinator_files(directory, None).unwrap();
            let minimum_serial = MinimumSerial::read(directory);
            minimum_serial.check_edition(&current).unwrap_err();
            let update = ManifestUpdate {
                current,
                delivered: Some(node.manifest.clone()),
                is_incremental: true,
            };
            let loaded = load_coordinator_files(directory, Some(&update)).unwrap();
            minimum_serial.check_edition(&loaded).unwrap();
            let restarted = node.restart().unwrap();
            assert_eq!(restarted.get_digest(), node.manifest.get_digest());
        }
    }
}

#[test]
#[should_panic(expected = "known issue: an empty data directory has no minimum serial")]
fn known_issue_k74_node_that_has_lost_its_data_directory_acts_under_its_manifest_file() {
    let mut node = Node::start(0);
    node.deliver(|document| document.groups[0].retired = true)
        .unwrap();
    let directory = node.directory.path();
    for name in node.read_files().into_keys() {
        if name != "manifest.json" {
            fs::remove_file(directory.join(name)).unwrap();
        }
    }
    let loaded = load_coordinator_files(directory, None).unwrap();
    assert_eq!(loaded.get_document().serial, 1);
    assert!(
        MinimumSerial::read(directory)
            .check_edition(&loaded)
            .is_err(),
        "known issue: an empty data directory has no minimum serial"
    );
}

#[test]
fn edition_that_cannot_be_saved_raises_the_minimum_serial_only_where_it_runs() {
    let node = Node::start(0);
    let directory = node.directory.path();
    fs::remove_file(directory.join(CHANGES_FILE_NAME)).unwrap();
    fs::create_dir(directory.join(CHANGES_FILE_NAME)).unwrap();
    let update = ManifestUpdate {
        current: node.manifest.clone(),
        delivered: Some(change_edition(&node.manifest, |_| ())),
        is_incremental: true,
    };
    assert!(load_files(directory, Some(&update)).is_err());
    assert_eq!(MinimumSerial::read(directory), MinimumSerial(0));
    assert!(load_coordinator_files(directory, Some(&update)).is_err());
    assert_eq!(MinimumSerial::read(directory), MinimumSerial(2));
}
