//! The byte streams under TLS. Production uses TCP; tests substitute delayed or simulated streams.

use std::{any::Any, io, net::SocketAddr, pin::Pin};

use tokio::io::{AsyncRead, AsyncWrite};

/// A reliable, ordered stream of bytes.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> ByteStream for T {}

pub type BoxedStream = Box<dyn ByteStream>;

pub type StreamFuture<'a> = Pin<Box<dyn Future<Output = io::Result<BoxedStream>> + Send + 'a>>;

/// Opens outgoing streams.
pub trait Connector: Send + Sync + 'static {
    /// Resolves `address` (`host:port`) and connects to it.
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a>;
}

/// Accepts incoming streams.
pub trait Acceptor: Send + 'static {
    /// Returns the next stream and its remote address.
    fn accept(&mut self) -> impl Future<Output = io::Result<(BoxedStream, SocketAddr)>> + Send;

    fn get_local_address(&self) -> io::Result<SocketAddr>;
}
