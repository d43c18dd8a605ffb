//! The object store that holds the data files of older segments.

use std::{
    collections::HashSet,
    io,
    num::NonZeroUsize,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};
use tokio::runtime::{Builder, Runtime};

use super::SegmentName;

/// For a block that a client waits for.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// For a whole object, at about 1 Mbit/s, and for a listing.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(90);
const THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(2).unwrap();

/// Blocks in every method, for a bounded time. A missing object is an error of kind `NotFound`.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The root of a store in a file system.
    directory: Option<PathBuf>,
    /// The newest data files stay on the gateway, up to this size.
    pub(super) max_local_bytes: u64,
    /// Until this time calls fail at once, so that those in a queue do not each wait for a timeout.
    outage_end: Mutex<Option<Instant>>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

impl Archive {
    pub fn new(store: Arc<dyn ObjectStore>, max_local_bytes: u64) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name("archive")
            .worker_threads(THREAD_COUNT.get())
            .enable_all()
            .build()?;
        Ok(Self {
            store,
            directory: None,
            max_local_bytes,
            outage_end: Mutex::default(),
            runtime: Some(runtime),
        })
    }

    /// The store counts as down while `directory` is missing. A write would otherwise create it below an
    /// empty mount point, and the next mount would hide the only copy.
    pub fn require_directory(mut self, directory: PathBuf) -> Self {
        self.directory = Some(directory);
        self
    }

    /// Reads the whole object if `range` is `None`. Of a truncated object it returns fewer bytes, or none.
    pub(super) fn read_object(
        &self,
        name: SegmentName,
        range: Option<Range<u64>>,
    ) -> io::Result<Bytes> {
        let (store, path) = (self.store.clone(), build_object_path(name));
        match range {
            Some(range) => self.run_call(READ_TIMEOUT, async move {
                let ends_before_range = |object: ObjectMeta| object.size <= range.start;
                match store.get_range(&path, range.clone()).await {
                    // That error cannot be told from an outage.
                    Err(_) if store.head(&path).await.is_ok_and(ends_before_range) => {
                        Ok(Bytes::new())
                    }
                    result => result,
                }
            }),
            None => self.run_call(TRANSFER_TIMEOUT, async move {
                store.get(&path).await?.bytes().await
            }),
        }
    }

    pub(super) fn check_presence(&self, name: SegmentName) -> io::Result<()> {
        let (store, path) = (self.store.clone(), build_object_path(name));
        self.run_call(
            READ_TIMEOUT,
            async move { store.head(&path).await.map(drop) },
        )
    }

    pub(super) fn write_object(&self, name: SegmentName, bytes: Bytes) -> io::Result<()> {
        let (store, path) = (self.store.clone(), build_object_path(name));
        self.run_call(TRANSFER_TIMEOUT, async move {
            store.put(&path, bytes.into()).await.map(drop)
        })
    }

    pub(super) fn delete_object(&self, name: SegmentName) -> io::Result<()> {
        let (store, path) = (self.store.clone(), build_object_path(name));
        match self.run_call(READ_TIMEOUT, async move { store.delete(&path).await }) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Returns the segments of `incarnation` that have an object.
    pub(super) fn list_objects(&self, incarnation: u128) -> io::Result<HashSet<SegmentName>> {
        let objects = self.store.list(Some(&format!("{incarnation:032x}").into()));
        let names = objects.try_filter_map(async |object| {
            let name = object.location.as_ref().replacen('/', "-", 1);
            Ok(name
                .strip_suffix(".data")
                .and_then(|name| name.parse::<SegmentName>().ok()))
        });
        self.run_call(10 * TRANSFER_TIMEOUT, names.try_collect())
    }

    fn run_call<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let lock_outage_end = || self.outage_end.lock().expect("lock is not poisoned");
        if lock_outage_end().is_some_and(|end| Instant::now() < end) {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "a recent call has timed out",
            ));
        }
        let (sender, receiver) = mpsc::channel();
        let runtime = self.runtime.as_ref().expect("the archive is not dropped");
        let directory = self.directory.clone();
        let run_call = async move {
            if let Some(directory) = directory
                && let Err(error) = tokio::fs::metadata(&directory).await
            {
                return Err(io::Error::other(format!(
                    "{}: {error}",
                    directory.display()
                )));
            }
            call.await.map_err(|error| match error {
                object_store::Error::NotFound { .. } => {
                    io::Error::new(io::ErrorKind::NotFound, "the object is missing")
                }
                error => io::Error::other(error),
            })
        };
        let task = runtime.spawn(async move { drop(sender.send(run_call.await)) });
        match receiver.recv_timeout(timeout) {
            Ok(result) => result,
            Err(_) => {
                task.abort();
                *lock_outage_end() = Some(Instant::now() + READ_TIMEOUT);
                Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    format!("no response in {timeout:?}"),
                ))
            }
        }
    }
}

impl Drop for Archive {
    /// A plain drop panics inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Each incarnation has its own prefix, which an operator can delete as a whole.
fn build_object_path(name: SegmentName) -> Path {
    format!("{name}.data").replacen('-', "/", 1).into()
}
