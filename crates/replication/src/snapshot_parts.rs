//! Copies the immutable parts that a snapshot names. The sink keeps each, so a transfer that is
//! interrupted resumes, from any source.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::blocking::run_blocking;
use crate::error::{CallError, CopyError};
use crate::rpc::{PeerClient, PeerConnection, PeerDialer, RESPONSE_TIMEOUT, Request, Response};
use crate::snapshot_space::{DownloadPurpose, DownloadSpace};
use crate::state_machine::{MissingPart, SnapshotSink};

/// Linux sends at most 4 MiB per connection and round trip. One link for each such time allows 250 MB/s.
const ROUND_TRIP_PER_LINK: Duration = Duration::from_millis(16);
/// Half of the links that a listener accepts from one peer.
const MAX_LINK_COUNT: usize = 8;
/// Two of the largest parts, so that a link is busy while one of them is read or stored.
const WINDOW_BYTES_PER_LINK: usize = 16 << 20;
const MAX_PARTS_IN_FLIGHT: usize = 256;
const STORING_THREAD_COUNT: usize = 4;
/// For a source with a blocked disk. A link's window arrives in this time at 0.5 Mbit/s.
const PART_TIMEOUT: Duration = Duration::from_secs(600);

struct PartCopier<'a> {
    space: &'a DownloadSpace<'a>,
    sink: &'a Arc<Box<dyn SnapshotSink>>,
    window: Semaphore,
    storing_threads: Semaphore,
}

/// Copies all the parts that `source` can supply, and then fails if any is left.
pub(crate) async fn copy_parts(
    space: &DownloadSpace<'_>,
    dialer: &PeerDialer,
    source: &PeerClient,
    sink: &Arc<Box<dyn SnapshotSink>>,
    parts: Vec<MissingPart>,
) -> Result<(), CopyError> {
    if parts.is_empty() {
        return Ok(());
    }
    let started_at = Instant::now();
    source.control.call(Request::Probe).await?;
    let link_count = started_at.elapsed().div_duration_f64(ROUND_TRIP_PER_LINK) as usize + 1;
    let links =
        Vec::from_iter((0..link_count.min(MAX_LINK_COUNT)).map(|_| source.connect_again(dialer)));
    for link in &links {
        link.wait_for_link(dialer.options.handshake_timeout).await;
    }
    let copier = PartCopier {
        space,
        sink,
        window: Semaphore::new((links.len() + 1) * WINDOW_BYTES_PER_LINK),
        storing_threads: Semaphore::new(STORING_THREAD_COUNT),
    };
    let (copier, links) = (&copier, &links);
    let missing_count = stream::iter(parts.into_iter().enumerate())
        .map(|(index, part)| copier.copy_part(&links[index % links.len()], part))
        .buffer_unordered(MAX_PARTS_IN_FLIGHT)
        .try_fold(
            0,
            async |count, is_copied| Ok(count + u64::from(!is_copied)),
        )
        .await?;
    match missing_count {
        0 => Ok(()),
        // Most often, retention has deleted them since the snapshot.
        count => {
            space.check_free_space()?;
            Err(CallError::Failed(format!("the source lacks {count} parts of its snapshot")).into())
        }
    }
}

impl PartCopier<'_> {
    /// Returns false if the source has no intact value for any of the part's keys, or if the disk is full. An
    /// error would leave the other parts' threads with the sink, whose removal frees space.
    async fn copy_part(&self, link: &PeerConnection, part: MissingPart) -> Result<bool, CopyError> {
        let size_bytes = part.size_bytes.min(WINDOW_BYTES_PER_LINK as u64) as u32;
        let _bytes = self.window.acquire_many(size_bytes).await;
        let part_timeout = match self.space.purpose {
            // The cluster may be waiting for this replica's vote, and a trial can copy the part later.
            DownloadPurpose::Replacement => RESPONSE_TIMEOUT,
            DownloadPurpose::CatchUp | DownloadPurpose::Trial => PART_TIMEOUT,
        };
        for key in part.keys {
            if self.space.check_free_space().is_err() {
                break;
            }
            let Some(value) = read_value_with_timeout(link, key.clone(), part_timeout).await?
            else {
                continue;
            };
            let (_thread, sink) = (self.storing_threads.acquire().await, self.sink.clone());
            match run_blocking(move || sink.store_part(&key, value)).await {
                Ok(()) => return Ok(true),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%error, "the source has sent a damaged part of its snapshot");
                }
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    self.space.mark_exhausted()
                }
                Err(error) => return Err(CopyError::Storage(error)),
            }
        }
        Ok(false)
    }
}

/// Allows for a large value behind others on a slow link.
pub(crate) async fn read_value(
    link: &PeerConnection,
    key: Bytes,
) -> Result<Option<Bytes>, CallError> {
    read_value_with_timeout(link, key, PART_TIMEOUT).await
}

async fn read_value_with_timeout(
    link: &PeerConnection,
    key: Bytes,
    value_timeout: Duration,
) -> Result<Option<Bytes>, CallError> {
    match timeout(value_timeout, link.send_request(Request::ReadValue(key))).await {
        Ok(Ok(Response::Value(value))) => Ok(value),
        Ok(Ok(_)) => Err(CallError::from_unexpected_response()),
        Ok(Err(error)) => Err(error),
        Err(_) => Err(CallError::Failed(format!(
            "no value has arrived in {value_timeout:?}"
        ))),
    }
}
