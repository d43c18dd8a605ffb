//! Blocking calls to one object store, each of which ends once it makes no progress.

use std::{
    io,
    num::NonZeroUsize,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, path::Path};
use tokio::{
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};

use super::block_file::FileSummary;

/// For a response, and for each further part of its body.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// For a page of a listing and the end of a transfer, over which a store may take long.
const PROCESSING_TIMEOUT: Duration = Duration::from_secs(90);
/// An upload reports no progress, and a download must not hold its thread forever. Eight transfers
/// at this rate share 1 Mbit/s.
const MIN_BYTES_PER_SECOND: u64 = 16_000;
const THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(2).unwrap();
/// No such object exists. Any response shows that the store is up.
const PROBE_PATH: &str = "probe";

/// `None` stands for a status of 404, which proves no absence: a proxy without a route sends it too, and
/// so does a store without the bucket. No error is of kind `NotFound`, and only a damaged object causes
/// one of kind `InvalidData`.
pub(super) struct ObjectClient {
    connection: Connection,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

#[derive(Clone)]
struct Connection {
    store: Arc<dyn ObjectStore>,
    /// The root of a store in a file system.
    directory: Option<PathBuf>,
    /// Until this time calls fail at once, so that those in a queue do not each wait for a timeout.
    outage_end: Arc<Mutex<Option<Instant>>>,
}

impl ObjectClient {
    pub(super) fn new(store: Arc<dyn ObjectStore>) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name("archive")
            .worker_threads(THREAD_COUNT.get())
            .enable_all()
            .build()?;
        Ok(Self {
            connection: Connection {
                store,
                directory: None,
                outage_end: Arc::default(),
            },
            runtime: Some(runtime),
        })
    }

    pub(super) fn set_directory(&mut self, directory: PathBuf) {
        self.connection.directory = Some(directory);
    }

    /// Reads the whole object if `range` is `None`. Of a truncated object it returns fewer bytes, or none.
    /// It reads no more than `summary` allows.
    pub(super) fn read_object(
        &self,
        path: Path,
        range: Option<Range<u64>>,
        summary: FileSummary,
    ) -> io::Result<Option<Bytes>> {
        self.run_call(move |connection| async move {
            connection.download_object(&path, range, summary).await
        })
    }

    pub(super) fn check_presence(&self, path: Path) -> io::Result<Option<()>> {
        self.run_call(move |connection| async move {
            let response = connection.await_response(IDLE_TIMEOUT, connection.store.head(&path));
            convert_not_found(response.await?.map(drop))
        })
    }

    pub(super) fn write_object(&self, path: Path, bytes: Bytes) -> io::Result<()> {
        self.run_call(move |connection| async move {
            let upload_timeout = compute_transfer_timeout(bytes.len() as u64);
            let upload = connection.store.put(&path, bytes.into());
            let response = connection.await_response(upload_timeout, upload).await?;
            response.map(drop).map_err(io::Error::other)
        })
    }

    pub(super) fn delete_object(&self, path: Path) -> io::Result<Option<()>> {
        self.run_call(move |connection| async move {
            let response = connection.await_response(IDLE_TIMEOUT, connection.store.delete(&path));
            convert_not_found(response.await?)
        })
    }

    /// Returns the names at the top of the store, some of them repeatedly. Success proves that the
    /// bucket exists and answers.
    pub(super) fn list_top_level(&self) -> io::Result<Vec<String>> {
        self.run_call(|connection| async move {
            let listing = connection.store.list_with_delimiter(None);
            let response = connection.await_response(IDLE_TIMEOUT, listing).await?;
            let listing = response.map_err(io::Error::other)?;
            let object_paths = listing.objects.into_iter().map(|object| object.location);
            Ok((listing.common_prefixes.into_iter().chain(object_paths))
                .filter_map(|path| Some(path.parts().next()?.as_ref().to_owned()))
                .collect())
        })
    }

    /// Returns the results of `parse_name` for the objects below `prefix`.
    pub(super) fn list_objects<T: Send + 'static>(
        &self,
        prefix: Path,
        parse_name: fn(&str) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        self.run_call(move |connection| async move {
            let (mut objects, mut items) = (connection.store.list(Some(&prefix)), Vec::new());
            loop {
                let response = connection.await_response(PROCESSING_TIMEOUT, objects.try_next());
                let Some(object) = response.await?.map_err(io::Error::other)? else {
                    return Ok(items);
                };
                if object.location.parent().as_ref() == Some(&prefix) {
                    items.extend(object.location.filename().and_then(parse_name));
                }
            }
        })
    }

    /// A store in a file system writes `NAME#N` and renames it. Its listing hides those that a killed
    /// process has left. Returns each with its `NAME`.
    pub(super) fn list_staged_files(&self, prefix: &Path) -> io::Result<Vec<(String, PathBuf)>> {
        let Some(directory) = &self.connection.directory else {
            return Ok(Vec::new());
        };
        let entries = match std::fs::read_dir(directory.join(prefix.as_ref())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result?,
        };
        let mut files = Vec::new();
        for entry in entries {
            let entry = entry?;
            if let Some((name, _)) = entry.file_name().to_string_lossy().split_once('#') {
                files.push((name.to_owned(), entry.path()));
            }
        }
        Ok(files)
    }

    fn run_call<T: Send + 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
        &self,
        create_call: impl FnOnce(Connection) -> F,
    ) -> io::Result<T> {
        let connection = self.connection.clone();
        let outage_end = *connection.outage_end.lock().expect("lock is not poisoned");
        if outage_end.is_some_and(|end| Instant::now() < end) {
            return Err(create_timeout_error("a recent call has timed out".into()));
        }
        let (call, (sender, receiver)) = (create_call(connection.clone()), mpsc::channel());
        let run_call = async move {
            connection.check_directory().await?;
            let value = call.await?;
            // A directory that has vanished during the call reads as an empty one.
            connection.check_directory().await.map(|()| value)
        };
        let runtime = self.runtime.as_ref().expect("the client is not dropped");
        runtime.spawn(async move { drop(sender.send(run_call.await)) });
        receiver.recv().map_err(io::Error::other)?
    }
}

impl Connection {
    async fn download_object(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        summary: FileSummary,
    ) -> io::Result<Option<Bytes>> {
        let start = range.as_ref().map(|range| range.start);
        let request = (self.store).get_opts(path, GetOptions::new().with_range(range));
        let object = match convert_not_found(self.await_response(IDLE_TIMEOUT, request).await?) {
            Ok(Some(object)) => object,
            Ok(None) => return Ok(None),
            Err(error) => {
                // The error for a range beyond the end cannot be told from an outage.
                if let Some(start) = start
                    && let Ok(Ok(object)) =
                        (self.await_response(IDLE_TIMEOUT, self.store.head(path))).await
                    && object.size <= start
                {
                    return Ok(Some(Bytes::new()));
                }
                return Err(error);
            }
        };
        let size_bytes = object.range.end - object.range.start;
        summary.check_file_size(size_bytes)?;
        let deadline = Instant::now() + compute_transfer_timeout(size_bytes);
        let (mut chunks, mut bytes) = (object.into_stream(), Vec::new());
        bytes.reserve_exact(size_bytes as usize);
        while (bytes.len() as u64) < size_bytes {
            if Instant::now() > deadline {
                return Err(create_timeout_error(format!(
                    "it sends fewer than {MIN_BYTES_PER_SECOND} bytes per second"
                )));
            }
            let response = self.await_response(IDLE_TIMEOUT, chunks.try_next()).await?;
            let chunk = response.map_err(io::Error::other)?.ok_or_else(|| {
                io::Error::other(format!(
                    "the response ends after {} of {size_bytes} bytes",
                    bytes.len()
                ))
            })?;
            bytes.extend_from_slice(&chunk);
        }
        Ok(Some(bytes.into()))
    }

    /// A timeout starts an outage only if the store does not answer a probe either, so that one stuck
    /// call fails no other.
    async fn await_response<T>(
        &self,
        response_timeout: Duration,
        response: impl Future<Output = T>,
    ) -> io::Result<T> {
        let probe_store = async {
            sleep(response_timeout - IDLE_TIMEOUT / 2).await;
            let path = PROBE_PATH.into();
            let probe = timeout(IDLE_TIMEOUT / 2, self.store.head(&path));
            let (probe, ()) = tokio::join!(probe, sleep(IDLE_TIMEOUT / 2));
            probe.is_ok()
        };
        tokio::select! {
            biased;
            value = response => Ok(value),
            is_store_up = probe_store => {
                if !is_store_up {
                    *self.outage_end.lock().expect("lock is not poisoned") = Some(Instant::now() + IDLE_TIMEOUT);
                }
                Err(create_timeout_error(format!("no response in {response_timeout:?}")))
            }
        }
    }

    async fn check_directory(&self) -> io::Result<()> {
        let Some(directory) = &self.directory else {
            return Ok(());
        };
        let response = self.await_response(IDLE_TIMEOUT, tokio::fs::metadata(directory));
        (response.await?.map(drop))
            .map_err(|error| io::Error::other(format!("{}: {error}", directory.display())))
    }
}

impl Drop for ObjectClient {
    /// A plain drop panics inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn compute_transfer_timeout(size_bytes: u64) -> Duration {
    PROCESSING_TIMEOUT + Duration::from_secs(size_bytes / MIN_BYTES_PER_SECOND)
}

fn convert_not_found<T>(result: object_store::Result<T>) -> io::Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(io::Error::other(error)),
    }
}

fn create_timeout_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, message)
}
