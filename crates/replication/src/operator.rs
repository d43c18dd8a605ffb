//! An operator's commands to a running replica. The replica's own key authorizes them.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_transport::TcpConnector;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};

use crate::ReplicaSettings;
use crate::error::CallError;
use crate::gate::{LOSS_VERSION, UNSUPPORTED_LOSS_CAUSE};
use crate::history::HISTORY_VERSION;
use crate::rpc::{OperatorRequest, PeerConnection, PeerDialer, Request, Response};
use crate::snapshot_parts::read_value;
use crate::snapshot_transfer::forward_chunks;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OperatorError(String);

impl From<CallError> for OperatorError {
    fn from(error: CallError) -> Self {
        Self(error.to_string())
    }
}

/// The link has a thread of its own, so a caller that blocks on a file cannot delay its heartbeats. That
/// thread ends when the sender is dropped.
pub struct OperatorClient(PeerConnection, #[expect(dead_code)] oneshot::Sender<()>);

impl OperatorClient {
    /// Connects to the replica that listens on `listen` with `signing_key`.
    pub async fn connect(
        signing_key: &SigningKey,
        listen: SocketAddr,
    ) -> Result<Self, OperatorError> {
        let dialer = PeerDialer::new(
            signing_key,
            &ReplicaSettings::default(),
            Arc::new(TcpConnector),
        );
        let (key, address) = (signing_key.verifying_key().to_bytes(), listen.to_string());
        let (runtime, stop_sender) = start_link_thread().await?;
        let connection = {
            let _context = runtime.enter();
            dialer.connect(&address, key, watch::channel(vec![address.clone()]).1)
        };
        connection
            .wait_for_link(dialer.options.handshake_timeout)
            .await;
        if !connection.is_connected() {
            return Err(OperatorError(format!(
                "no gateway with this key answers on {listen}"
            )));
        }
        Ok(Self(connection, stop_sender))
    }

    /// Returns once `command` is committed.
    pub async fn propose(&self, command: Bytes) -> Result<(), OperatorError> {
        self.send_request(OperatorRequest::Propose(command)).await
    }

    /// Lets the running replicas pass the boot gate without the peers in `names`.
    pub async fn declare_lost(
        &self,
        names: Vec<String>,
        accepts_data_loss: bool,
    ) -> Result<(), OperatorError> {
        if accepts_data_loss && self.0.get_feature_version() < LOSS_VERSION {
            return Err(OperatorError(format!(
                "the running gateway is of an earlier release: {UNSUPPORTED_LOSS_CAUSE}"
            )));
        }
        self.send_request(OperatorRequest::DeclareLost {
            names,
            accepts_data_loss,
        })
        .await
    }

    /// Ends the wait of this start for witnesses. A checkpoint that one has reported still counts.
    pub async fn skip_witnesses(&self) -> Result<(), OperatorError> {
        if self.0.get_feature_version() < HISTORY_VERSION {
            return Err(OperatorError(
                "the running gateway is of an earlier release, which waits for no witness"
                    .to_owned(),
            ));
        }
        self.send_request(OperatorRequest::SkipWitnesses).await
    }

    /// Writes a snapshot with every command that was committed before the call, and returns the
    /// index of its last entry.
    pub async fn write_snapshot(
        &self,
        mut writer: impl Write + Send + 'static,
    ) -> Result<u64, OperatorError> {
        self.send_request(OperatorRequest::WaitForBarrier).await?;
        let Response::SnapshotOpened(state) = self.0.call(Request::OpenSnapshot).await? else {
            return Err(CallError::from_unexpected_response().into());
        };
        let (sender, mut chunks) = mpsc::channel::<Bytes>(1);
        let write_chunks = crate::blocking::run_blocking(move || {
            std::iter::from_fn(|| chunks.blocking_recv())
                .try_for_each(|chunk| writer.write_all(&chunk))
        });
        let (write_result, read_result) =
            tokio::join!(write_chunks, forward_chunks(&self.0, sender, || Ok(())));
        write_result.map_err(CallError::from).and(read_result)?;
        Ok(state.log_id.index)
    }

    /// Calls the replica's [`ValueStore::read_value`](crate::ValueStore::read_value).
    pub async fn read_value(&self, key: Bytes) -> Result<Option<Bytes>, OperatorError> {
        Ok(read_value(&self.0, key).await?)
    }

    /// Calls the replica's [`ValueStore::repair_value`](crate::ValueStore::repair_value).
    pub async fn repair_value(&self, key: Bytes, value: Bytes) -> Result<(), OperatorError> {
        self.send_request(OperatorRequest::RepairValue { key, value })
            .await
    }

    async fn send_request(&self, request: OperatorRequest) -> Result<(), OperatorError> {
        Ok(self.0.call(Request::Operator(request)).await.map(drop)?)
    }
}

/// Returns the thread's runtime, which runs until the sender is dropped.
async fn start_link_thread() -> Result<(Handle, oneshot::Sender<()>), CallError> {
    let ((handle_sender, handle), (stop_sender, stop)) = (oneshot::channel(), oneshot::channel());
    let run_link = move || match Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => {
            drop(handle_sender.send(Ok(runtime.handle().clone())));
            let _ = runtime.block_on(stop);
        }
        Err(error) => drop(handle_sender.send(Err(error))),
    };
    (std::thread::Builder::new().name("operator-link".to_owned())).spawn(run_link)?;
    Ok((handle.await.map_err(CallError::from_failure)??, stop_sender))
}
