//! The committed edition of the manifest, as opaque blobs. A *record* is one chunk of a blob.
//!
//! A publication stages the records that differ, and then commits them by compare-and-swap. A value
//! is written once, under its publication's version, so the commit changes only the index.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{Hash, Manifest};
use frostproof_replication::LARGE_COMMAND_BYTES;

use crate::{
    Command, EventKind, FeedEvent, Response, StoreReader,
    apply::Applier,
    backend::{Order, create_corruption_error},
    keys::{Key, Table, encode_value, get_prefix_range},
};

/// The first command version with editions in the log.
pub const EDITION_COMMAND_VERSION: u32 = 4;
/// A command with one chunk is not large, so it delays no request.
pub const EDITION_CHUNK_BYTES: usize = LARGE_COMMAND_BYTES / 2;

/// The variant index is stored: add variants, never change one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlobKey {
    /// The registry's signatures of the committed edition.
    Signatures,
    /// Of the edition with this digest.
    Link(Hash),
    Change(Hash),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RecordKey {
    blob: BlobKey,
    chunk_index: u32,
}

/// Names the committed edition. The store verifies none of it: each gateway does when it loads the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EditionHead {
    /// Counts the commits from 1. New signatures of the same edition are a commit too.
    pub revision: u64,
    pub serial: u64,
    /// [`Manifest::get_digest`].
    pub digest: Hash,
}

/// Tells concurrent publications apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicationId {
    /// The revision that the publication creates.
    revision: u64,
    changes_hash: Hash,
}

/// `None` deletes the record.
pub type RecordChange = (RecordKey, Option<Bytes>);

#[derive(BorshSerialize, BorshDeserialize)]
struct StagedChange {
    id: PublicationId,
    key: RecordKey,
    is_deletion: bool,
}

/// See [`StoreReader::read_edition`].
pub struct StoredEdition<'a> {
    pub head: EditionHead,
    reader: &'a StoreReader,
}

impl StoredEdition<'_> {
    pub fn read_blob(&self, blob: BlobKey) -> io::Result<Option<Vec<u8>>> {
        let mut records = self.list_records(Table::EditionIndex.build_key(&blob))?;
        records.sort_by_key(|(key, _)| *key);
        let mut bytes = Vec::with_capacity(records.len().saturating_sub(1) * EDITION_CHUNK_BYTES);
        for (key, id) in &records {
            let chunk: Bytes = (self.reader.backend.read(&build_value_key(*key, *id))?)
                .ok_or_else(|| {
                    create_corruption_error(format_args!("the edition lacks {key:?}"))
                })?;
            bytes.extend_from_slice(&chunk);
        }
        Ok((!records.is_empty()).then_some(bytes))
    }

    fn list_records(&self, prefix: Key) -> io::Result<Vec<(RecordKey, PublicationId)>> {
        (self
            .reader
            .backend
            .scan(get_prefix_range(prefix), Order::Ascending))
        .map(|entry| {
            let (index_key, id) = entry?;
            Ok((borsh::from_slice(&index_key[1..])?, borsh::from_slice(&id)?))
        })
        .collect()
    }
}

/// The commands that replace one stored edition by another.
pub struct EditionCommands {
    /// In any order, and all before `commit`.
    pub chunks: Vec<Command>,
    pub commit: Command,
    /// The revision that `commit` creates.
    pub revision: u64,
}

impl EditionCommands {
    /// Writes each of `blobs` from its chunks. With `deletes_others`, no other blob remains.
    pub fn new(
        current: Option<&StoredEdition<'_>>,
        manifest: &Manifest,
        blobs: Vec<(BlobKey, Vec<Bytes>)>,
        deletes_others: bool,
    ) -> io::Result<Self> {
        let mut changes = BTreeMap::new();
        if let Some(current) = current {
            let prefixes = match deletes_others {
                true => vec![Table::EditionIndex.get_prefix()],
                false => Vec::from_iter(
                    blobs
                        .iter()
                        .map(|(key, _)| Table::EditionIndex.build_key(key)),
                ),
            };
            for prefix in prefixes {
                changes.extend(
                    current
                        .list_records(prefix)?
                        .into_iter()
                        .map(|(key, _)| (key, None)),
                );
            }
        }
        for (blob, chunks) in blobs {
            for (chunk, chunk_index) in chunks.into_iter().zip(0..) {
                changes.insert(RecordKey { blob, chunk_index }, Some(chunk));
            }
        }
        let hashes = Vec::from_iter(
            (changes.iter()).map(|(key, value)| (key, value.as_deref().map(Hash::digest))),
        );
        let id = PublicationId {
            revision: current.map_or(0, |edition| edition.head.revision) + 1,
            changes_hash: Hash::digest(&encode_value(&hashes)),
        };
        let commit = Command::CommitEdition {
            id,
            change_count: changes.len() as u64,
            serial: manifest.get_document().serial,
            digest: manifest.get_digest(),
        };
        let get_size = |change: &RecordChange| {
            size_of::<RecordKey>() + change.1.as_ref().map_or(0, Bytes::len)
        };
        let (mut chunks, mut changes) = (Vec::new(), changes.into_iter().peekable());
        while let Some(first) = changes.next() {
            let (mut size_bytes, mut chunk) = (get_size(&first), vec![first]);
            while let Some(change) =
                changes.next_if(|change| size_bytes + get_size(change) <= EDITION_CHUNK_BYTES)
            {
                size_bytes += get_size(&change);
                chunk.push(change);
            }
            chunks.push(Command::StageEdition { id, changes: chunk });
        }
        Ok(Self {
            chunks,
            commit,
            revision: id.revision,
        })
    }

    pub fn into_sequence(self) -> impl Iterator<Item = Command> {
        self.chunks.into_iter().chain([self.commit])
    }
}

fn build_value_key(key: RecordKey, id: PublicationId) -> Key {
    Table::EditionValue.build_key(&(key, id))
}

impl Applier<'_> {
    pub(crate) fn apply_in_edition(
        &mut self,
        digest: Hash,
        command: Command,
    ) -> io::Result<Response> {
        match self.read_edition_head()? {
            Some(head) if head.digest == digest => self.apply(command),
            _ => Ok(Response::Conflict),
        }
    }

    /// Returns the head if this batch has committed an edition.
    pub(crate) fn read_new_edition_head(&self) -> io::Result<Option<EditionHead>> {
        match self
            .transaction
            .is_changed(&Table::EditionHead.get_prefix())
        {
            true => self.read_edition_head(),
            false => Ok(None),
        }
    }

    fn read_edition_head(&self) -> io::Result<Option<EditionHead>> {
        self.transaction.read(&Table::EditionHead.get_prefix())
    }

    fn is_next_revision(&self, id: PublicationId) -> io::Result<bool> {
        Ok(id.revision == self.read_edition_head()?.map_or(0, |head| head.revision) + 1)
    }

    pub(crate) fn stage_edition(
        &mut self,
        id: PublicationId,
        changes: Vec<RecordChange>,
    ) -> io::Result<Response> {
        if !self.is_next_revision(id)? {
            return Ok(Response::Conflict);
        }
        for (key, value) in changes {
            let is_deletion = value.is_none();
            self.transaction.put(
                Table::StagedChange.build_key(&(id, key)),
                &StagedChange {
                    id,
                    key,
                    is_deletion,
                },
            );
            if let Some(value) = value {
                self.transaction.put(build_value_key(key, id), &value);
            }
        }
        Ok(Response::Applied)
    }

    pub(crate) fn commit_edition(
        &mut self,
        id: PublicationId,
        change_count: u64,
        serial: u64,
        digest: Hash,
    ) -> io::Result<Response> {
        if !self.is_next_revision(id)? {
            return Ok(Response::Conflict);
        }
        let staged: Vec<StagedChange> =
            (self.transaction).read_prefix(Table::StagedChange.get_prefix())?;
        if staged.iter().filter(|change| change.id == id).count() as u64 != change_count {
            return Ok(Response::Conflict);
        }
        for change in staged {
            (self.transaction).delete(Table::StagedChange.build_key(&(change.id, change.key)));
            if change.id != id {
                // Its publication has lost the compare-and-swap.
                self.transaction
                    .delete(build_value_key(change.key, change.id));
                continue;
            }
            let index_key = Table::EditionIndex.build_key(&change.key);
            if let Some(previous_id) = self.transaction.read(&index_key)? {
                self.transaction
                    .delete(build_value_key(change.key, previous_id));
            }
            if change.is_deletion {
                self.transaction.delete(index_key);
            } else {
                self.transaction.put(index_key, &id);
            }
        }
        if (self.read_edition_head()?).is_none_or(|head| head.digest != digest) {
            let kind = EventKind::EditionCommitted { serial, digest };
            self.append_event(FeedEvent {
                unix_ms: None,
                kind,
            })?;
        }
        let head = EditionHead {
            revision: id.revision,
            serial,
            digest,
        };
        self.transaction.put(Table::EditionHead.get_prefix(), &head);
        Ok(Response::Applied)
    }
}

impl StoreReader {
    /// Returns `None` until the first edition is committed.
    pub fn get_edition_head(&self) -> Option<EditionHead> {
        *self.lock().edition_head.borrow()
    }

    /// Whether `manifest` is the committed edition in the local state.
    pub fn is_committed_edition(&self, manifest: &Manifest) -> bool {
        (self.get_edition_head()).is_some_and(|head| head.digest == manifest.get_digest())
    }

    /// Returns once [`Self::get_edition_head`] differs from `known`. Cancel-safe.
    pub async fn wait_for_edition_change(&self, known: Option<EditionHead>) {
        loop {
            let mut heads = self.lock().edition_head.subscribe();
            // A snapshot replaces the sender.
            if heads.wait_for(|head| *head != known).await.is_ok() {
                return;
            }
        }
    }

    /// Passes the committed edition to `read`, and does so again if a commit has overlapped the call.
    pub fn read_edition<T, E: From<io::Error>>(
        &self,
        read: impl Fn(Option<&StoredEdition<'_>>) -> Result<T, E>,
    ) -> Result<T, E> {
        let read_head = || (self.backend).read::<EditionHead>(&Table::EditionHead.get_prefix());
        loop {
            let head = read_head()?;
            let result = read(
                head.map(|head| StoredEdition { head, reader: self })
                    .as_ref(),
            );
            if read_head()? == head {
                return result;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::{EditionChange, ManifestDocument, PublicKey, RequesterEntry};
    use frostproof_replication::{AppliedPosition, SnapshotSink, SnapshotSource, StateMachine};

    use super::*;
    use crate::{COMMAND_VERSION, Store, backend::Backend};

    fn build_manifest(serial: u64, requester_indexes: std::ops::Range<u32>) -> Manifest {
        let requesters = requester_indexes.map(|index| RequesterEntry {
            name: format!("requester-{index}").parse().unwrap(),
            key: PublicKey([1; 32]),
            retired: false,
            former_gateway: None,
        });
        let document = ManifestDocument {
            version: 1,
            deployment_id: "registry".parse().unwrap(),
            serial,
            gateways: Vec::new(),
            coordinators: Vec::new(),
            requesters: requesters.map(Into::into).collect(),
            signers: Vec::new(),
            groups: Vec::new(),
        };
        Manifest::new(document).unwrap()
    }

    fn split_manifest(manifest: &Manifest) -> Vec<Bytes> {
        (EditionChange::between(None, manifest.get_document()).into_chunks(EDITION_CHUNK_BYTES))
            .collect()
    }

    /// Replaces one blob, whatever the manifest.
    fn create_commands(reader: &StoreReader, manifest: &Manifest) -> EditionCommands {
        let blobs = vec![(BlobKey::Signatures, split_manifest(manifest))];
        (reader.read_edition(|stored| EditionCommands::new(stored, manifest, blobs.clone(), false)))
            .unwrap()
    }

    fn apply_commands<B: Backend>(
        store: &mut Store<B>,
        commands: impl IntoIterator<Item = Command>,
    ) -> Vec<Response> {
        let position = AppliedPosition {
            index: store
                .position
                .as_ref()
                .map_or(1, |position| position.index + 1),
            metadata: Vec::new(),
        };
        (store.apply_commands(commands.into_iter().collect(), position)).unwrap()
    }

    #[track_caller]
    fn assert_committed(reader: &StoreReader, expected: &Manifest) {
        let blob = reader.read_edition(|stored| stored.unwrap().read_blob(BlobKey::Signatures));
        let chunks = split_manifest(expected);
        assert!(blob.unwrap() == Some(chunks.concat()));
        assert!(reader.is_committed_edition(expected));
        let count_entries = |table: Table| {
            let range = get_prefix_range(table.get_prefix());
            reader.backend.scan(range, Order::Ascending).count()
        };
        assert_eq!(count_entries(Table::EditionValue), chunks.len());
        assert_eq!(count_entries(Table::StagedChange), 0);
    }

    #[test]
    fn edition_commits_only_once_all_is_staged_and_leaves_no_replaced_chunk() {
        let mut store = Store::create_in_memory();
        let (reader, first) = (store.get_reader(), build_manifest(1, 0..3000));
        let EditionCommands {
            mut chunks, commit, ..
        } = create_commands(&reader, &first);
        let last_chunk = chunks.pop().unwrap();
        assert!(!chunks.is_empty());
        apply_commands(&mut store, [chunks.clone(), chunks].concat());
        assert_eq!(
            apply_commands(&mut store, [commit.clone()]),
            [Response::Conflict]
        );
        assert_eq!(reader.get_edition_head(), None);
        apply_commands(&mut store, [last_chunk, commit]);
        assert_committed(&reader, &first);

        let second = build_manifest(2, 0..10);
        let commands = create_commands(&reader, &second);
        apply_commands(&mut store, commands.into_sequence());
        assert_committed(&reader, &second);
    }

    #[test]
    fn one_of_two_concurrent_publications_commits_and_repetitions_change_nothing() {
        let mut store = Store::create_in_memory();
        let reader = store.get_reader();
        let manifests = [build_manifest(2, 0..3), build_manifest(2, 2..9)];
        let [winner, loser] =
            (manifests.each_ref()).map(|manifest| create_commands(&reader, manifest));
        apply_commands(&mut store, [&winner.chunks[..], &loser.chunks].concat());
        assert_eq!(
            apply_commands(&mut store, [winner.commit.clone()]),
            [Response::Applied]
        );
        let responses = apply_commands(
            &mut store,
            loser.into_sequence().chain(winner.into_sequence()),
        );
        assert_eq!(responses, [Response::Conflict; 4]);
        assert_committed(&reader, &manifests[0]);
    }

    #[test]
    fn conditional_command_sees_the_edition_at_its_index_of_the_batch() {
        let mut store = Store::create_in_memory();
        let [first, second] = [1, 2].map(|serial| build_manifest(serial, 0..1));
        let conditional = Command::InEdition {
            digest: first.get_digest(),
            command: Box::new(Command::RaiseCommandVersion(COMMAND_VERSION)),
        };
        for (manifest, expected) in [
            (first, [Response::Conflict, Response::Unchanged]),
            (second, [Response::Unchanged, Response::Conflict]),
        ] {
            let mut commands = vec![conditional.clone()];
            commands.extend(create_commands(&store.get_reader(), &manifest).into_sequence());
            commands.push(conditional.clone());
            let responses = apply_commands(&mut store, commands);
            assert_eq!([responses[0], responses[3]], expected);
        }
    }

    #[test]
    fn snapshot_holds_the_edition() {
        let directory = tempfile::tempdir().unwrap();
        let [mut source, mut target] =
            ["source", "target"].map(|name| Store::open(&directory.path().join(name)).unwrap());
        let manifest = build_manifest(1, 0..9);
        let commands = create_commands(&source.get_reader(), &manifest).into_sequence();
        apply_commands(&mut source, [Command::RaiseCommandVersion(COMMAND_VERSION)]);
        apply_commands(&mut source, commands);
        let mut stream = Vec::new();
        source
            .create_snapshot()
            .unwrap()
            .write_to(&mut stream)
            .unwrap();
        let mut sink = target.create_snapshot_sink().unwrap();
        sink.read_from(&mut &stream[..]).unwrap();
        target.install_snapshot(sink).unwrap();
        assert_committed(&target.get_reader(), &manifest);
    }
}
