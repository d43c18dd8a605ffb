//! The object store that holds the data files of older segments.
//!
//! A cluster writes and deletes only below its own prefix, which is its incarnation id. Until it has its
//! own copy of an object, it reads one below another prefix, or in a store that it has used before.

use std::{
    collections::HashSet,
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
};

use bytes::Bytes;
use frostproof_protocol::Hash;
use itertools::Itertools;
use object_store::{ObjectStore, path::Path};

use super::{
    SegmentName, SegmentRecord, check_failures, object_client::ObjectClient, run_in_parallel,
};

/// Blocks in every method. `None` means that an object is proven absent, and an error of kind
/// `InvalidData` that it is damaged. After any other error it may be intact.
pub struct Archive {
    client: ObjectClient,
    /// The incarnation id of this cluster. A gateway with an empty disk learns it with its first state.
    owner: OnceLock<u128>,
    previous_stores: Mutex<Vec<Arc<PreviousStore>>>,
    /// The newest data files stay on the gateway, up to this size.
    pub(super) max_local_bytes: u64,
}

/// A store that may hold the only copy of an object. It is only read.
struct PreviousStore {
    description: String,
    client: Result<ObjectClient, String>,
}

/// Names an object below any prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct ObjectName {
    pub(super) number: u64,
    pub(super) data_hash: Hash,
}

impl Archive {
    pub fn new(store: Arc<dyn ObjectStore>, max_local_bytes: u64) -> io::Result<Self> {
        Ok(Self {
            client: ObjectClient::new(store)?,
            owner: OnceLock::new(),
            previous_stores: Mutex::default(),
            max_local_bytes,
        })
    }

    /// The store counts as down while `directory` is missing. A write would otherwise create it below an
    /// empty mount point, and the next mount would hide the only copy.
    pub fn require_directory(mut self, directory: PathBuf) -> Self {
        self.client.set_directory(directory);
        self
    }

    /// The first call counts. A restore makes it before it opens the state of the old cluster.
    pub fn set_owner(&self, incarnation_id: u128) {
        self.owner.get_or_init(|| incarnation_id);
    }

    /// No object counts as absent while `store` cannot be asked. `description` starts each such error.
    pub fn add_previous_store(&self, description: String, store: Result<Self, String>) {
        self.lock_previous_stores().push(Arc::new(PreviousStore {
            description,
            client: store.map(|store| store.client),
        }));
    }

    /// For a restore that has failed, so that no cluster has the owner's incarnation id.
    pub fn delete_own_objects(&self) -> io::Result<()> {
        let names = Vec::from_iter(self.list_objects(self.require_owner()?)?);
        check_failures(run_in_parallel(&names, |name| self.delete_object(*name)))
    }

    /// Returns whether there was one.
    pub(super) fn remove_previous_stores(&self) -> bool {
        !std::mem::take(&mut *self.lock_previous_stores()).is_empty()
    }

    /// Fails unless each previous store proves that it has no object of `record`, not even a damaged one.
    pub(super) fn check_absence_in_previous_stores(
        &self,
        record: &SegmentRecord,
    ) -> io::Result<()> {
        let previous_stores = self.lock_previous_stores().clone();
        previous_stores.iter().try_for_each(|store| {
            store.run_query(|client| {
                let prefixes = list_prefixes(client)?;
                if prefixes.is_empty() {
                    return Err(io::Error::other("it is empty, so it may be unmounted"));
                }
                for prefix in prefixes {
                    let path = build_object_path(prefix, record.get_name().into());
                    if client.check_presence(path.clone())?.is_some() {
                        return Err(io::Error::other(format!(
                            "it has {path}, of which some requests may be intact"
                        )));
                    }
                }
                Ok(())
            })
        })
    }

    pub(super) fn get_owner(&self) -> Option<u128> {
        self.owner.get().copied()
    }

    /// Reads the whole object if `range` is `None`. Of a truncated object it returns fewer bytes, or none.
    pub(super) fn read_object(
        &self,
        record: &SegmentRecord,
        range: Option<Range<u64>>,
    ) -> io::Result<Option<Bytes>> {
        self.find_object(record, |client, path| {
            client.read_object(path, range.clone(), record.data)
        })
    }

    pub(super) fn check_presence(&self, record: &SegmentRecord) -> io::Result<Option<()>> {
        self.find_object(record, ObjectClient::check_presence)
    }

    /// Returns once it has read a valid object below the own prefix. Another gateway may have written it.
    pub(super) fn store_object(
        &self,
        record: &SegmentRecord,
        load_file: impl FnOnce() -> io::Result<Bytes>,
    ) -> io::Result<()> {
        let path = build_object_path(self.require_owner()?, record.get_name().into());
        let verify_object = || read_verified_object(&self.client, path.clone(), record);
        match verify_object() {
            Ok(Some(_)) => return Ok(()),
            Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
            Ok(None) | Err(_) => {}
        }
        self.client.write_object(path.clone(), load_file()?)?;
        (verify_object()?.map(drop))
            .ok_or_else(|| io::Error::other(format!("{path} is missing after its upload")))
    }

    /// Returns an intact copy from any prefix or previous store.
    pub(super) fn find_intact_object(&self, record: &SegmentRecord) -> io::Result<Option<Bytes>> {
        self.find_object(record, |client, path| {
            read_verified_object(client, path, record)
        })
    }

    pub(super) fn delete_object(&self, name: ObjectName) -> io::Result<()> {
        let path = build_object_path(self.require_owner()?, name);
        match self.client.delete_object(path)? {
            Some(()) => Ok(()),
            None => self.list_prefixes().map(drop),
        }
    }

    /// Returns the incarnation ids that have objects.
    pub(super) fn list_prefixes(&self) -> io::Result<Vec<u128>> {
        list_prefixes(&self.client)
    }

    pub(super) fn list_objects(&self, incarnation_id: u128) -> io::Result<HashSet<ObjectName>> {
        let prefix = build_prefix(incarnation_id);
        let names = self.client.list_objects(prefix, parse_object_name)?;
        Ok(names.into_iter().collect())
    }

    /// Returns the files of uploads below the own prefix that are running, or were interrupted.
    pub(super) fn list_staged_files(&self) -> io::Result<Vec<(ObjectName, PathBuf)>> {
        let files = (self.client).list_staged_files(&build_prefix(self.require_owner()?))?;
        Ok((files.into_iter())
            .filter_map(|(name, path)| Some((parse_object_name(&name)?, path)))
            .collect())
    }

    /// Returns the first result of `read` for a copy of the object. A 404 counts only after a listing has
    /// shown that the bucket answers.
    fn find_object<T>(
        &self,
        record: &SegmentRecord,
        read: impl Fn(&ObjectClient, Path) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let name = record.get_name().into();
        let read_below = |client: &_, prefix| read(client, build_object_path(prefix, name));
        let own_result =
            (self.get_owner()).map_or(Ok(None), |owner| read_below(&self.client, owner));
        // After a 404 the own prefix is read again, since an outage may have ended before the listing.
        let failed_prefix = self.get_owner().filter(|_| own_result.is_err());
        let search_store = |client: &ObjectClient, skipped_prefix| {
            let prefixes = list_prefixes(client)?.into_iter();
            select_first_copy(
                (prefixes.filter(|prefix| Some(*prefix) != skipped_prefix))
                    .sorted_by_key(|prefix| *prefix != record.incarnation)
                    .map(|prefix| read_below(client, prefix)),
            )
        };
        let search_previous_store =
            |store: Arc<PreviousStore>| store.run_query(|client| search_store(client, None));
        let previous_stores = self.lock_previous_stores().clone();
        select_first_copy(
            std::iter::once(own_result)
                .chain(std::iter::once_with(|| {
                    search_store(&self.client, failed_prefix)
                }))
                .chain(previous_stores.into_iter().map(search_previous_store)),
        )
    }

    fn require_owner(&self) -> io::Result<u128> {
        (self.get_owner()).ok_or_else(|| io::Error::other("the gateway has no incarnation id yet"))
    }

    fn lock_previous_stores(&self) -> MutexGuard<'_, Vec<Arc<PreviousStore>>> {
        self.previous_stores.lock().expect("lock is not poisoned")
    }
}

impl PreviousStore {
    /// Starts each error with `description`.
    fn run_query<T>(&self, query: impl FnOnce(&ObjectClient) -> io::Result<T>) -> io::Result<T> {
        let client = (self.client.as_ref()).map_err(|cause| io::Error::other(cause.clone()));
        (client.and_then(query))
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.description)))
    }
}

impl From<SegmentName> for ObjectName {
    fn from(name: SegmentName) -> Self {
        Self {
            number: name.number,
            data_hash: name.data_hash,
        }
    }
}

/// Without a copy, an outage anywhere outweighs damage, and damage outweighs absence.
fn select_first_copy<T>(
    results: impl Iterator<Item = io::Result<Option<T>>>,
) -> io::Result<Option<T>> {
    let mut errors = Vec::new();
    for result in results {
        match result {
            Ok(Some(value)) => return Ok(Some(value)),
            Ok(None) => {}
            Err(error) => errors.push(error),
        }
    }
    (errors.into_iter())
        .min_by_key(|error| error.kind() == io::ErrorKind::InvalidData)
        .map_or(Ok(None), Err)
}

fn read_verified_object(
    client: &ObjectClient,
    path: Path,
    record: &SegmentRecord,
) -> io::Result<Option<Bytes>> {
    (client.read_object(path, None, record.data)?)
        .map(|file| record.verify_data(&file).map(|()| file))
        .transpose()
}

fn list_prefixes(client: &ObjectClient) -> io::Result<Vec<u128>> {
    Ok((client.list_top_level()?.iter())
        .filter(|name| name.len() == 32)
        .filter_map(|name| u128::from_str_radix(name, 16).ok())
        .unique()
        .collect())
}

fn build_prefix(incarnation_id: u128) -> Path {
    format!("{incarnation_id:032x}").into()
}

pub(super) fn build_object_path(incarnation_id: u128, name: ObjectName) -> Path {
    build_prefix(incarnation_id).join(format!("{:010}-{}.data", name.number, name.data_hash))
}

fn parse_object_name(file_name: &str) -> Option<ObjectName> {
    let (number, data_hash) = file_name.strip_suffix(".data")?.split_once('-')?;
    Some(ObjectName {
        number: number.parse().ok()?,
        data_hash: data_hash.parse().ok()?,
    })
}
