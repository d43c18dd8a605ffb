//! Links between nodes: TLS 1.3 with both raw Ed25519 keys pinned, carrying bounded frames.
//!
//! Frames are opaque to this crate, and it depends on no frostproof crate but `flow`.
//! `docs/internals/transport.md` describes the design.
//!
//! - `dialer` and `listener` create links, and `handshake` and `tls` authenticate them.
//! - `connection` is a link's task, which detects a dead peer. `send_queue` orders its frames.
//! - `copies` hides packet loss by repeating small writes as datagrams.
//!
//! Within one [`Link`], frames arrive at most once and, except for [`Link::send_bulk`], in order.
//! Frames that are queued or in flight when a link ends are lost; a reconnection is a new link with
//! a new [`LinkId`].

mod connection;
mod connection_table;
mod copies;
mod dialer;
mod error;
mod event_sink;
mod frame;
mod handshake;
mod link;
mod listener;
mod open_files;
mod options;
mod send_queue;
mod stream;
mod task;
mod tcp;
#[cfg(test)]
mod tests;
mod tls;

pub use connection_table::{ConnectionPermit, ConnectionTable};
pub use dialer::{DialerGroup, spawn_dialer, spawn_dialer_in_group};
pub use event_sink::{EventHandler, EventSink};
#[cfg(feature = "fuzzing")]
pub use frame::split_frames;
pub use link::{Link, LinkEvent, LinkId, LinkVersion, SendError};
pub use listener::{
    ACCEPT_RETRY_DELAY, Authorizer, EventRouter, ListenerGuard, spawn_listener,
    spawn_listener_with_acceptor,
};
pub use open_files::{get_max_unauthenticated_connections, get_open_file_limit};
pub use options::{ADDRESS_DIRECTORY_NAME, LinkOptions};
pub use stream::{Acceptor, BoxedStream, ByteStream, Connector, LookupFuture, StreamFuture};
pub use task::TaskGuard;
pub use tcp::{TcpAcceptor, TcpConnector, bind_tcp_listener, enlarge_receive_window};
pub use tls::{Identity, PeerKey};
