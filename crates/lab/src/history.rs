//! What the load generator sent and received: the clients' side of the history checker's input.

use std::{
    path::Path,
    sync::mpsc::{self, SyncSender, TryRecvError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use serde::{Deserialize, Serialize};

use crate::json_lines::{JsonLinesWriter, read_json_lines};

pub const HISTORY_VERSION: u32 = 1;
const MAX_QUEUED_EVENT_COUNT: usize = 1 << 18;
const WRITE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum HistoryEvent {
    /// Starts each run of the load generator. Several runs may share a file.
    Start { version: u32, unix_ms: u64 },
    /// Precedes the first transmission of a request, and of each deliberate resubmission.
    /// `load::build_message(key, payload_bytes)` is the message to be signed.
    Sent {
        unix_ms: u64,
        group: String,
        key: String,
        payload_bytes: usize,
    },
    /// One response, or one item of a batch response.
    Received {
        unix_ms: u64,
        key: String,
        gateway_index: usize,
        reply: Reply,
    },
    /// A call ended without a response, so its outcome is unknown.
    Failed {
        unix_ms: u64,
        key: String,
        gateway_index: usize,
        error: String,
    },
}

/// The fields of a response that the promises speak of. Any reply with an `id` acknowledges.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Reply {
    pub status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<RequestState>,
    /// Base64, as received.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signature: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attempt_count: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    Pending,
    Signed,
    Refused,
}

/// Writes on its own thread, so that a stalled disk does not show up as request latency.
pub struct HistoryWriter {
    sender: SyncSender<HistoryEvent>,
    thread: JoinHandle<Result<()>>,
}

impl HistoryWriter {
    pub fn open(path: &Path) -> Result<Self> {
        let file = JsonLinesWriter::open(path)?;
        file.append_lines([HistoryEvent::Start {
            version: HISTORY_VERSION,
            unix_ms: crate::clock::get_unix_ms(),
        }])?;
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_EVENT_COUNT);
        let thread = thread::spawn(move || {
            loop {
                // Polling spares the senders a wake-up call for each event.
                thread::sleep(WRITE_INTERVAL);
                let first = match receiver.try_recv() {
                    Ok(event) => event,
                    Err(TryRecvError::Empty) => continue,
                    Err(TryRecvError::Disconnected) => return Ok(()),
                };
                let rest = receiver.try_iter().take(MAX_QUEUED_EVENT_COUNT);
                file.append_lines(std::iter::once(first).chain(rest))?;
            }
        });
        Ok(Self { sender, thread })
    }

    pub fn append_event(&self, event: HistoryEvent) {
        // The thread ends early only after a write error, which `close` returns.
        let _ = self.sender.send(event);
    }

    pub fn close(self) -> Result<()> {
        drop(self.sender);
        self.thread
            .join()
            .map_err(|_| anyhow!("the history writer panicked"))?
    }
}

pub fn read_history(path: &Path) -> Result<Vec<HistoryEvent>> {
    let events = read_json_lines(path)?;
    for event in &events {
        if let HistoryEvent::Start { version, .. } = event
            && *version != HISTORY_VERSION
        {
            let path = path.display();
            bail!("{path}: version is {version}, but this release reads version {HISTORY_VERSION}");
        }
    }
    Ok(events)
}
