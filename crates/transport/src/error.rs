//! Why a link ended or could not be established.

use std::{io, time::Duration};

use crate::PeerKey;

#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Before the TCP handshake had ended.
    #[error(transparent)]
    Connect(io::Error),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    #[error("the handshake did not finish within handshake_timeout ({0:?})")]
    HandshakeTimeout(Duration),
    #[error("max_pending_handshakes is reached, and a new connection replaced this handshake")]
    HandshakeEvicted,
    #[error(
        "this is the gateway's other listener: check address and replication_address in the manifest"
    )]
    OtherListener,
    #[error(
        "the peer with key {} runs a release before 0.3.0, whose link version is below 3: upgrade it to 0.3.0 or later. A running cluster must be at 0.3.0 before any node goes beyond it",
        hex::encode(.0)
    )]
    UnsupportedRelease(PeerKey),
    #[error("the hello frame does not start with the frostproof tag")]
    InvalidHello,
    #[error("the peer uses hello version {actual}, expected {expected}")]
    UnsupportedVersion { actual: u16, expected: u16 },
    #[error("received a frame of {frame_bytes} bytes, over max_frame_bytes ({max_frame_bytes})")]
    FrameTooLarge {
        frame_bytes: usize,
        max_frame_bytes: usize,
    },
    #[error("received a piece of {piece_bytes} bytes, over the peer's credit ({credit_bytes})")]
    CreditExceeded {
        piece_bytes: usize,
        credit_bytes: usize,
    },
    #[error("nothing received within idle_timeout ({0:?})")]
    IdleTimeout(Duration),
    #[error("closed by the peer")]
    ClosedByPeer,
    #[error("closed locally")]
    ClosedLocally,
}
