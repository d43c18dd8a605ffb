//! Connections: HTTP/1.1 and HTTP/2, TLS, timeouts, and graceful shutdown.

use std::{
    io,
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{
    Router,
    body::HttpBody,
    http::{HeaderValue, Request, Version, header},
    response::Response,
};
use frostproof_transport::{BoxedStream, bind_tcp_listener};
use futures::TryFutureExt;
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::TaskTracker,
};

use crate::{
    HttpConfig,
    executor::{ConnectionThreads, StreamExecutor},
    lingering_stream::LingeringStream,
    tls::TlsServer,
};

/// Applies to the TLS handshake, and again to the headers of the first request.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Longer than the pool timeouts of common clients, so that the client closes first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_STREAMS: u32 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error(
        "http_listen is {0}, which is not a loopback address: set http.tls.certificate_file and http.tls.key_file, or http.tls_terminated_by_proxy = true"
    )]
    PlaintextOnPublicAddress(SocketAddr),
    #[error("{setting}: {cause}")]
    Setting {
        setting: &'static str,
        cause: String,
    },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Dropping the server stops it without waiting for calls in progress.
#[must_use = "dropping the server stops it"]
pub struct ApiServer {
    local_address: SocketAddr,
    server: Arc<Server>,
    stop_on_drop: DropGuard,
}

impl ApiServer {
    pub(crate) fn start(
        config: &HttpConfig,
        router: Router,
        shutdown: CancellationToken,
    ) -> Result<Self, ServeError> {
        let HttpConfig { listen, options } = config;
        if options.tls.is_none() && !options.tls_terminated_by_proxy && !listen.ip().is_loopback() {
            return Err(ServeError::PlaintextOnPublicAddress(*listen));
        }
        let tls = options.tls.clone().map(TlsServer::load).transpose()?;
        let listener = bind_tcp_listener(*listen)?;
        let local_address = listener.local_addr()?;

        let server = Arc::new(Server {
            threads: ConnectionThreads::start()?,
            tls,
            service: TowerToHyperService::new(router),
            tasks: TaskTracker::new(),
            shutdown: shutdown.clone(),
        });
        let accept_loop = server
            .clone()
            .accept_connections(listener, options.max_connections.get());
        server
            .tasks
            .spawn(shutdown.clone().run_until_cancelled_owned(accept_loop));
        Ok(Self {
            local_address,
            server,
            stop_on_drop: shutdown.drop_guard(),
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Reads the certificate and key files again. On an error the previous certificate stays.
    pub fn reload_certificate(&self) -> Result<(), ServeError> {
        self.server.tls.as_ref().map_or(Ok(()), TlsServer::reload)
    }

    /// Stops accepting, ends each `wait` with the request's current state, and waits briefly for
    /// the responses to be written. Call it before stopping the replica.
    pub async fn stop(self) {
        drop(self.stop_on_drop);
        self.server.tasks.close();
        if timeout(SHUTDOWN_TIMEOUT, self.server.tasks.wait())
            .await
            .is_err()
        {
            tracing::debug!(
                connection_count = self.server.tasks.len(),
                "stopping with open connections"
            );
        }
    }
}

struct Server {
    threads: ConnectionThreads,
    tls: Option<TlsServer>,
    service: TowerToHyperService<Router>,
    tasks: TaskTracker,
    shutdown: CancellationToken,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, max_connections: u32) {
        let connections = Arc::new(Semaphore::new(max_connections as usize));
        for runtime in self.threads.cycle_runtimes() {
            let Ok(permit) = connections.clone().acquire_owned().await else {
                return;
            };
            match listener.accept().await {
                Ok((stream, address)) => {
                    let server = self.clone();
                    let connection = async move {
                        if let Err(error) = server.serve_connection(stream).await {
                            tracing::debug!(%address, %error, "HTTP connection failed");
                        }
                        drop(permit);
                    };
                    self.tasks.spawn_on(connection, runtime);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an HTTP connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(&self, stream: TcpStream) -> Result<(), axum::BoxError> {
        // Registers the socket with this thread's runtime.
        let stream = TcpStream::from_std(stream.into_std()?)?;
        stream.set_nodelay(true)?;
        let stream = LingeringStream::new(stream);
        let stream: BoxedStream = match &self.tls {
            Some(tls) => {
                let handshake = Box::pin(tls.get_acceptor().accept(stream));
                Box::new(timeout(FIRST_REQUEST_TIMEOUT, handshake).await??)
            }
            None => Box::new(stream),
        };
        let has_request = AtomicBool::new(false);
        let service = service_fn(|request: Request<Incoming>| {
            has_request.store(true, Ordering::Relaxed);
            let has_http1_body =
                request.version() < Version::HTTP_2 && !request.body().is_end_stream();
            self.service.call(request).map_ok(move |mut response| {
                if has_http1_body {
                    close_after_rejection(&mut response);
                }
                response
            })
        });
        let http = configure_http(self.threads.create_executor());
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        // A child token has its own lock, so connections do not contend when they poll it.
        let shutdown = self.shutdown.child_token();
        let first_request_timeout = async {
            sleep(FIRST_REQUEST_TIMEOUT).await;
            if has_request.load(Ordering::Relaxed) {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            result = connection.as_mut() => return result,
            () = first_request_timeout => return Err("no request received".into()),
            () = shutdown.cancelled() => connection.as_mut().graceful_shutdown(),
        }
        connection.await
    }
}

fn configure_http(executor: StreamExecutor) -> auto::Builder<StreamExecutor> {
    let mut http = auto::Builder::new(executor);
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_TIMEOUT)
        .max_concurrent_streams(MAX_CONCURRENT_STREAMS);
    http
}

/// hyper closes an HTTP/1 connection whose request body is unread, but does not announce it, and
/// the client's next call on that connection would fail.
fn close_after_rejection(response: &mut Response) {
    // 409, 422 and 429 always follow a complete read.
    if matches!(response.status().as_u16(), 400..=408 | 413 | 503) {
        response
            .headers_mut()
            .insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
}
