//! The byte streams under TLS. Production uses TCP; tests substitute delayed or simulated streams.

use std::{any::Any, io, net::SocketAddr, pin::Pin};

use tokio::io::{AsyncRead, AsyncWrite};

/// A reliable, ordered stream of bytes.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> ByteStream for T {}

pub type BoxedStream = Box<dyn ByteStream>;

pub type StreamFuture<'a> = Pin<Box<dyn Future<Output = io::Result<BoxedStream>> + Send + 'a>>;

pub type LookupFuture<'a> = Pin<Box<dyn Future<Output = io::Result<Vec<String>>> + Send + 'a>>;

/// Opens outgoing streams.
pub trait Connector: Send + Sync + 'static {
    /// Returns the socket addresses of `address` (`host:port`), in the order in which to try them.
    fn resolve_address<'a>(&'a self, address: &'a str) -> LookupFuture<'a> {
        Box::pin(async { Ok(vec![address.to_owned()]) })
    }

    /// Connects to one result of [`Connector::resolve_address`].
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a>;
}

/// Accepts incoming streams.
pub trait Acceptor: Send + 'static {
    /// Returns the next stream and its remote address.
    fn accept(&mut self) -> impl Future<Output = io::Result<(BoxedStream, SocketAddr)>> + Send;

    fn get_local_address(&self) -> io::Result<SocketAddr>;
}
