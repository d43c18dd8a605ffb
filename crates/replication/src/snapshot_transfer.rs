//! Streams a snapshot from one replica to another.
//!
//! The receiver always pulls, over a link of its own, so a transfer delays no commit. It fills
//! a sink before it tells openraft, because openraft treats a failed installation as fatal.

use std::io::{self, BufWriter, Read, Write};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use openraft::{Snapshot, SnapshotMeta};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::applier::{AppliedState, Raft};
use crate::blocking::run_blocking;
use crate::catch_up::fetch_entries;
use crate::error::{CallError, CopyError};
use crate::membership_history::copy_membership_history;
use crate::open_snapshots::announce_snapshot;
use crate::peer_table::PeerTable;
use crate::rpc::{Append, PeerClient, PeerConnection, PeerDialer, Request, Response};
use crate::snapshot_parts::copy_parts;
use crate::snapshot_space::{DownloadPurpose, DownloadSpace};
use crate::state_machine::{SnapshotSink, SnapshotSource};
use crate::storage::Storage;
use crate::types::{LogId, Vote, get_next_index};

const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_IN_FLIGHT: usize = 8;

/// The sending side of one link's transfer. Dropping it ends the thread that reads the view.
#[derive(Default)]
pub(crate) struct SnapshotExport(Mutex<Option<mpsc::Receiver<Response>>>);

impl SnapshotExport {
    pub async fn open(
        &self,
        storage: &Arc<Storage>,
        peers: &Arc<PeerTable>,
    ) -> Result<Response, CallError> {
        let announcement = announce_snapshot(Arc::downgrade(storage), Arc::downgrade(peers));
        let announcement = AbortOnDropHandle::new(tokio::spawn(announcement));
        let applier = storage.applier.clone();
        let view = run_blocking(move || applier.create_view()).await?;
        let (state, view) =
            view.ok_or_else(|| CallError::Rejected("nothing is applied".to_owned()))?;
        let (chunks, receiver) = mpsc::channel(CHUNKS_IN_FLIGHT);
        // Not a blocking task: it waits for the network, and must not delay a runtime's shutdown.
        std::thread::Builder::new()
            .name("snapshot-export".to_owned())
            .spawn(move || {
                export_view(&*view, &chunks);
                drop((view, announcement));
            })?;
        *self.0.lock().await = Some(receiver);
        Ok(Response::SnapshotOpened(state))
    }

    pub async fn read_chunk(&self) -> Result<Response, CallError> {
        let not_open = || CallError::Rejected("no snapshot is open on this link".to_owned());
        self.0
            .lock()
            .await
            .as_mut()
            .ok_or_else(not_open)?
            .recv()
            .await
            .ok_or_else(not_open)
    }
}

fn export_view(view: &dyn SnapshotSource, chunks: &mpsc::Sender<Response>) {
    let mut writer = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter { chunks, offset: 0 });
    let last_response = match view.write_to(&mut writer).and_then(|()| writer.flush()) {
        Ok(()) => Response::SnapshotChunk {
            offset: writer.get_ref().offset,
            bytes: Bytes::new(),
        },
        Err(error) => Response::Failed(format!("cannot read the snapshot: {error}")),
    };
    let _ = chunks.blocking_send(last_response);
}

struct ChunkWriter<'a> {
    chunks: &'a mpsc::Sender<Response>,
    offset: u64,
}

impl Write for ChunkWriter<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let Some(chunk) = buffer.chunks(CHUNK_BYTES).next() else {
            return Ok(0);
        };
        let response = Response::SnapshotChunk {
            offset: self.offset,
            bytes: Bytes::copy_from_slice(chunk),
        };
        self.chunks
            .blocking_send(response)
            .map_err(|_| io::ErrorKind::BrokenPipe)?;
        self.offset += chunk.len() as u64;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Downloads the current state of a peer, and pins the entries after it in the peers' logs.
pub(crate) async fn download_snapshot(
    storage: &Storage,
    dialer: &PeerDialer,
    source: &PeerClient,
    purpose: DownloadPurpose,
) -> Result<(AppliedState, Box<dyn SnapshotSink>), CopyError> {
    storage.check_snapshot_space()?;
    let peer = &source.name;
    tracing::info!(peer, "downloading a snapshot");
    copy_membership_history(storage, &source.data).await?;
    let space = DownloadSpace::new(storage, purpose);
    let result = download_state_and_parts(&space, dialer, source).await;
    if result.is_err() && space.is_exhausted() {
        storage.record_snapshot_shortage()?;
    }
    match &result {
        Ok((state, _)) => tracing::info!(peer, index = state.log_id.index, "downloaded a snapshot"),
        Err(_) => drop(storage.log_pins.requested.send_replace(None)),
    }
    result
}

/// While much is missing, it pins nothing and afterwards takes a newer state, which is cheaper than
/// the entries since. So the peers' logs do not grow with the size of the history.
async fn download_state_and_parts(
    space: &DownloadSpace<'_>,
    dialer: &PeerDialer,
    source: &PeerClient,
) -> Result<(AppliedState, Box<dyn SnapshotSink>), CopyError> {
    let storage = space.storage;
    loop {
        let (state, state_bytes, sink) = download_state(space, dialer, source).await?;
        let (sink, parts) =
            run_blocking(move || sink.list_missing_parts().map(|parts| (sink, parts))).await?;
        let missing_bytes: u64 = parts.iter().map(|part| part.size_bytes).sum();
        tracing::info!(
            state_bytes,
            part_count = parts.len(),
            missing_bytes,
            "received the state"
        );
        space.check_part_space(missing_bytes)?;
        let is_last_round = missing_bytes <= state_bytes.max(storage.max_log_bytes);
        if !is_last_round {
            storage.log_pins.requested.send_replace(None);
        }
        let sink = Arc::new(sink);
        copy_parts(space, dialer, source, &sink, parts).await?;
        if is_last_round {
            return Ok((state, Arc::into_inner(sink).expect("each part is stored")));
        }
    }
}

/// Returns the length of the stream too.
async fn download_state(
    space: &DownloadSpace<'_>,
    dialer: &PeerDialer,
    source: &PeerClient,
) -> Result<(AppliedState, u64, Box<dyn SnapshotSink>), CopyError> {
    let (storage, client) = (space.storage, source.connect_again(dialer));
    client.wait_for_link(dialer.options.handshake_timeout).await;
    let Response::SnapshotOpened(state) = client.call(Request::OpenSnapshot).await? else {
        return Err(CallError::from_unexpected_response().into());
    };
    if Some(state.identity) != storage.log.lock_index().metadata.identity {
        return Err(CallError::Failed("the snapshot belongs to another cluster".to_owned()).into());
    }
    (storage.log_pins.requested).send_replace(Some(state.log_id.index + 1));

    let (applier, purpose) = (storage.applier.clone(), space.purpose);
    let create_sink = move || match purpose {
        DownloadPurpose::CatchUp | DownloadPurpose::Replacement => applier.create_sink(),
        DownloadPurpose::Trial => applier.create_trial_sink(),
    };
    let mut sink = run_blocking(create_sink).await?;
    let (chunk_sender, chunks) = mpsc::channel(CHUNKS_IN_FLIGHT);
    let (result_sender, result) = oneshot::channel();
    // Not a blocking task, for the same reason as the export.
    std::thread::Builder::new()
        .name("snapshot-import".to_owned())
        .spawn(move || {
            let result = sink.read_from(&mut ChunkReader {
                chunks,
                chunk: Bytes::new(),
                is_complete: false,
            });
            let _ = result_sender.send(result.map(|()| sink));
        })?;
    let transfer_result = forward_chunks(&client, chunk_sender, || space.check_free_space()).await;
    let sink_result = match result.await.map_err(io::Error::other)? {
        Err(error) if !is_stream_error(&error) => return Err(CopyError::Storage(error)),
        result => result.map_err(CallError::from),
    };
    Ok((state, transfer_result?, sink_result?))
}

fn is_stream_error(error: &io::Error) -> bool {
    use io::ErrorKind::{ConnectionAborted, InvalidData, UnexpectedEof};
    matches!(
        error.kind(),
        ConnectionAborted | InvalidData | UnexpectedEof
    )
}

/// Returns the number of bytes, after the empty last chunk or once the receiver stops reading.
pub(crate) async fn forward_chunks(
    client: &PeerConnection,
    chunks: mpsc::Sender<Bytes>,
    mut check_free_space: impl FnMut() -> Result<(), CallError>,
) -> Result<u64, CallError> {
    let mut responses = futures::stream::repeat_with(|| client.call(Request::ReadSnapshot))
        .buffered(CHUNKS_IN_FLIGHT);
    let mut length = 0;
    loop {
        let bytes = match responses.next().await.transpose()? {
            Some(Response::SnapshotChunk { offset, bytes }) if offset == length => bytes,
            _ => return Err(CallError::from_unexpected_response()),
        };
        check_free_space()?;
        length += bytes.len() as u64;
        let is_last = bytes.is_empty();
        if chunks.send(bytes).await.is_err() || is_last {
            return Ok(length);
        }
    }
}

struct ChunkReader {
    chunks: mpsc::Receiver<Bytes>,
    chunk: Bytes,
    is_complete: bool,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() && !self.is_complete {
            self.chunk = (self.chunks.blocking_recv()).ok_or(io::ErrorKind::ConnectionAborted)?;
            self.is_complete = self.chunk.is_empty();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

/// Installs the leader's snapshots on a follower, one at a time.
pub(crate) struct SnapshotInstaller {
    storage: Arc<Storage>,
    peers: Arc<PeerTable>,
    /// Held while a snapshot is downloaded and installed.
    installation: Mutex<()>,
}

impl SnapshotInstaller {
    pub fn new(storage: Arc<Storage>, peers: Arc<PeerTable>) -> Self {
        Self {
            storage,
            peers,
            installation: Mutex::default(),
        }
    }

    /// Brings this follower to at least `last_log_id`, at the request of the leader that holds `vote`.
    ///
    /// The leader asks because it has purged the last entry that this follower acknowledged. A transfer may
    /// have taken the follower further since, so only a fetch shows whether the log suffices, as in the boot gate.
    pub async fn install_snapshot<F: Future<Output = Result<Response, CallError>>>(
        &self,
        raft: &Raft,
        leader_key: &[u8; 32],
        vote: Vote,
        last_log_id: Option<LogId>,
        handle_append: impl Fn(Append) -> F,
    ) -> Result<Response, CopyError> {
        let _permit = self
            .installation
            .try_lock()
            .map_err(|_| CallError::Rejected("a snapshot is being installed".to_owned()))?;
        if let Some(own_vote) = self
            .storage
            .log
            .lock_index()
            .metadata
            .vote
            .filter(|own_vote| *own_vote > vote)
        {
            return Ok(Response::CurrentVote(own_vote));
        }
        let applied = self.storage.applier.get_applied_log_id();
        let snapshot = if let Some(target) = last_log_id.filter(|target| applied < Some(*target)) {
            let leader = (self.peers.find_client(leader_key))
                .ok_or_else(|| CallError::Rejected("the sender is not a peer".to_owned()))?;
            if let Some(own_vote) =
                (self.append_missing_entries(&leader, vote, target, handle_append)).await?
            {
                return Ok(Response::CurrentVote(own_vote));
            }
            let (state, sink) = download_snapshot(
                &self.storage,
                &self.peers.dialer,
                &leader,
                DownloadPurpose::CatchUp,
            )
            .await?;
            if Some(state.log_id) < last_log_id || state.log_id.ballot > vote.ballot {
                return Err(CallError::Rejected(
                    "the sender of the request no longer leads".to_owned(),
                )
                .into());
            }
            Snapshot {
                meta: state.to_snapshot_meta(),
                snapshot: Some(sink),
            }
        } else {
            // openraft acknowledges a snapshot that is not ahead of the commit index without reading it.
            Snapshot {
                meta: SnapshotMeta {
                    last_log_id: last_log_id.map(Into::into),
                    ..Default::default()
                },
                snapshot: None,
            }
        };
        let result = raft.install_full_snapshot(vote.into(), snapshot).await;
        Ok(Response::CurrentVote(
            result
                .map_err(|error| CallError::Failed(error.to_string()))?
                .vote
                .into(),
        ))
    }

    /// Passes the leader's entries up to `target`, which it has applied, to Raft as appends of that leader.
    /// Returns `vote` once they are durable, a higher vote if Raft has one, and `None` if they are purged.
    async fn append_missing_entries<F: Future<Output = Result<Response, CallError>>>(
        &self,
        leader: &PeerClient,
        vote: Vote,
        target: LogId,
        handle_append: impl Fn(Append) -> F,
    ) -> Result<Option<Vote>, CopyError> {
        let applier = &self.storage.applier;
        let mut previous = applier.get_applied_log_id();
        while previous < Some(target) {
            let Some((entries, _)) =
                fetch_entries(leader, get_next_index(previous), target).await?
            else {
                return Ok(None);
            };
            // Limits the backlog to one batch, which is applied during the next fetch.
            if let Some(previous) = previous {
                applier.wait_for_index(previous.index).await;
            }
            let last = entries.last().map(|entry| entry.log_id);
            let append = Append {
                vote,
                previous,
                committed: last,
                entries,
            };
            match handle_append(append).await? {
                Response::Appended(matched) if matched == last => previous = last,
                Response::CurrentVote(higher_vote) => return Ok(Some(higher_vote)),
                _ => return Err(CallError::from_unexpected_response().into()),
            }
        }
        Ok(Some(vote))
    }
}
