//! From a byte stream to an authenticated session: the TLS handshake, then one hello each way.
//!
//! A hello is the tag `frostproof`, then big-endian integers: its own version (u16), the sender's
//! `max_frame_bytes` (u32) and its `idle_timeout` in milliseconds (u32). A client that the server
//! rejects learns it only on its first read, so neither end reports a link before the peer's hello.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{BoxedStream, LinkOptions, LinkVersion, PeerKey, error::LinkError, frame, tls};

const HELLO_TAG: [u8; 10] = *b"frostproof";
const HELLO_VERSION: u16 = 1;

pub(crate) struct Session {
    pub stream: BoxedStream,
    pub tls: Box<rustls::Connection>,
    pub peer_key: PeerKey,
    pub version: LinkVersion,
    pub peer_max_frame_bytes: usize,
    pub peer_idle_timeout: Duration,
}

/// Authenticates the listener, which reports no link before [`exchange_hellos`].
pub(crate) async fn connect_tls(
    stream: BoxedStream,
    config: Arc<ClientConfig>,
) -> Result<TlsStream<BoxedStream>, LinkError> {
    // The pinned key identifies the server; the name is neither sent nor checked.
    let server_name = Ipv4Addr::UNSPECIFIED.into();
    let stream = TlsConnector::from(config)
        .connect(
            rustls::pki_types::ServerName::IpAddress(server_name),
            stream,
        )
        .await?;
    Ok(stream.into())
}

pub(crate) async fn accept_session(
    stream: BoxedStream,
    config: Arc<ServerConfig>,
    options: &LinkOptions,
) -> Result<Session, LinkError> {
    let stream = TlsAcceptor::from(config).accept(stream).await?;
    exchange_hellos(stream.into(), options).await
}

/// Boxes `handshake`, so that its state is not part of the link's task for the life of the link.
pub(crate) fn limit_duration(
    options: &LinkOptions,
    handshake: impl Future<Output = Result<Session, LinkError>>,
) -> impl Future<Output = Result<Session, LinkError>> {
    let timeout = options.handshake_timeout;
    let handshake = Box::pin(handshake);
    async move {
        tokio::time::timeout(timeout, handshake)
            .await
            .unwrap_or(Err(LinkError::HandshakeTimeout(timeout)))
    }
}

fn encode_hello(options: &LinkOptions) -> Vec<u8> {
    let max_frame_bytes = u32::try_from(options.max_frame_bytes).unwrap_or(u32::MAX);
    let idle_timeout_ms = u32::try_from(options.idle_timeout.as_millis()).unwrap_or(u32::MAX);
    [
        HELLO_TAG.as_slice(),
        &HELLO_VERSION.to_be_bytes(),
        &max_frame_bytes.to_be_bytes(),
        &idle_timeout_ms.to_be_bytes(),
    ]
    .concat()
}

pub(crate) async fn exchange_hellos(
    mut stream: TlsStream<BoxedStream>,
    options: &LinkOptions,
) -> Result<Session, LinkError> {
    let (_, state) = stream.get_ref();
    let spki = state.peer_certificates().and_then(<[_]>::first);
    let peer_key = tls::parse_peer_key(spki.ok_or(rustls::Error::NoCertificatesPresented)?)?;
    let (version, is_replication) = (state.alpn_protocol().and_then(tls::parse_protocol))
        .ok_or(LinkError::UnsupportedRelease(peer_key))?;
    if is_replication != options.is_replication {
        return Err(LinkError::OtherListener);
    }

    stream.write_all(&encode_hello(options)).await?;
    stream.flush().await?;

    let mut tag = [0; HELLO_TAG.len()];
    stream.read_exact(&mut tag).await?;
    if tag != HELLO_TAG {
        return Err(LinkError::InvalidHello);
    }
    let hello_version = stream.read_u16().await?;
    if hello_version != HELLO_VERSION {
        return Err(LinkError::UnsupportedVersion {
            actual: hello_version,
            expected: HELLO_VERSION,
        });
    }
    let peer_max_frame_bytes = stream.read_u32().await?.min(frame::MAX_LENGTH) as usize;
    let peer_idle_timeout = Duration::from_millis(stream.read_u32().await?.into());

    let (stream, tls) = match stream {
        TlsStream::Client(stream) => {
            let (stream, tls) = stream.into_inner();
            (stream, rustls::Connection::from(tls))
        }
        TlsStream::Server(stream) => {
            let (stream, tls) = stream.into_inner();
            (stream, rustls::Connection::from(tls))
        }
    };
    Ok(Session {
        stream,
        peer_key,
        version,
        tls: Box::new(tls),
        peer_max_frame_bytes,
        peer_idle_timeout,
    })
}
