//! Connections: HTTP/1.1 and HTTP/2, TLS, timeouts, and graceful shutdown.

use std::{
    io,
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{HeaderValue, Request, Version, header},
    response::Response,
};
use frostproof_node::{BoundedListener, ConnectionPermit};
use frostproof_protocol::Manifest;
use frostproof_transport::{
    BoxedStream, bind_tcp_listener, get_max_unauthenticated_connections, get_open_file_limit,
};
use futures::TryFutureExt;
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
    service::TowerToHyperService,
};
use tokio::{net::TcpStream, runtime::Handle, time::timeout};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::TaskTracker,
};

use crate::{
    authentication::Authenticator,
    call_memory::CallMemory,
    call_source::PeerAddress,
    config::HttpConfig,
    connection_monitor::ConnectionMonitor,
    context::ApiContext,
    extract::MAX_WAIT_SECONDS,
    limits::{IDLE_TIMEOUT, SMALL_BODY_BYTES, STALL_TIMEOUT},
    lingering_stream::LingeringStream,
    response_meter::{RECEIVE_WINDOW_BYTES, SLICE_BYTES},
    returned_enrollments::commit_returned_enrollments,
    routes::{Parts, build_router},
    serve_error::ServeError,
    threads::start_threads,
    tls::TlsServer,
    unread_body::discard_body_on_drop,
};

/// Covers TLS and the first request from the other side of the world.
const AUTHENTICATION_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Below the 30 s after which container runtimes send SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(25);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// For the store's tables, the log's segments and the runtimes.
const RESERVED_FILE_COUNT: usize = 2048;
const MAX_CONCURRENT_STREAMS: u32 = 4096;

/// Dropping the server stops it without waiting for calls in progress.
#[must_use = "dropping the server stops it"]
pub struct ApiServer {
    local_address: SocketAddr,
    server: Arc<Server>,
    stop_on_drop: DropGuard,
    _threads: DropGuard,
}

impl ApiServer {
    pub(crate) fn start(config: &HttpConfig, context: ApiContext) -> Result<Self, ServeError> {
        let HttpConfig { listen, options } = config;
        if options.tls.is_none() && !options.tls_terminated_by_proxy && !listen.ip().is_loopback() {
            return Err(ServeError::PlaintextOnPublicAddress(*listen));
        }
        let tls = options.tls.clone().map(TlsServer::load).transpose()?;
        let thread_count = Handle::current().metrics().num_workers();
        let (runtimes, _threads) = start_threads(thread_count)?;
        let first_runtime = runtimes[0].clone();
        let _runtime_context = first_runtime.enter();
        let shutdown = CancellationToken::new();
        let parts = Parts::new(&context, options, thread_count, &shutdown);
        let listener = bind_tcp_listener(*listen)?;
        let local_address = listener.local_addr()?;

        let max_connections = limit_connections(
            options.max_connections.get() as usize,
            &parts.state.get_manifest(),
        )?;
        let listener = BoundedListener::new(listener, max_connections, AUTHENTICATION_GRACE_PERIOD);

        let enrollments = commit_returned_enrollments(
            parts.publisher.clone(),
            parts.state.clone(),
            parts.uploader.clone(),
        );
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(enrollments));
        let server = Arc::new(Server {
            tls,
            service: TowerToHyperService::new(build_router(parts.clone(), &context)),
            tasks: TaskTracker::new(),
            uncharged_response_count: Arc::default(),
            calls: parts.meter.calls.clone(),
            authenticator: parts.authenticator.clone(),
            memory: parts.memory.clone(),
            shutdown: shutdown.clone(),
        });
        let accept_loop = server.clone().accept_connections(listener, runtimes);
        server
            .tasks
            .spawn(shutdown.clone().run_until_cancelled_owned(accept_loop));
        Ok(Self {
            local_address,
            server,
            stop_on_drop: shutdown.drop_guard(),
            _threads,
        })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Reads the certificate and key files again. On an error the previous certificate stays.
    pub fn reload_certificate(&self) -> Result<(), ServeError> {
        self.server.tls.as_ref().map_or(Ok(()), TlsServer::reload)
    }

    /// Stops accepting, ends each `wait` with the request's current state, and waits until the calls
    /// in progress have their whole responses. Call it before stopping the replica.
    pub async fn stop(self) {
        drop(self.stop_on_drop);
        let Server { calls, tasks, .. } = &*self.server;
        calls.close();
        tasks.close();
        let drain = async {
            loop {
                calls.wait().await;
                // Lets clients read what is in the socket buffers. An idle one may never close.
                let _ = timeout(CLOSE_TIMEOUT, tasks.wait()).await;
                if calls.is_empty() {
                    return;
                }
            }
        };
        if timeout(SHUTDOWN_TIMEOUT, drain).await.is_err() {
            tracing::warn!(call_count = calls.len(), "stopping with calls in progress");
        }
    }
}

/// Lowers `max_connections` to what the open-file limit leaves beside the gateway's other needs.
fn limit_connections(max_connections: usize, manifest: &Manifest) -> io::Result<usize> {
    let (open_file_limit, listener_share) = (
        get_open_file_limit()?,
        get_max_unauthenticated_connections()?,
    );
    let link_count =
        manifest.get_document().signers.len() + manifest.get_document().coordinators.len();
    // The other listeners are for links, replication and metrics.
    let reserved_count =
        RESERVED_FILE_COUNT.min(open_file_limit / 2) + link_count + 3 * listener_share;
    let available_count = open_file_limit
        .saturating_sub(reserved_count)
        .max(listener_share);
    if available_count < max_connections {
        tracing::info!(
            open_file_limit,
            max_connections = available_count,
            "the open-file limit lowers http.max_connections"
        );
    }
    Ok(max_connections.min(available_count))
}

struct Server {
    tls: Option<TlsServer>,
    service: TowerToHyperService<Router>,
    tasks: TaskTracker,
    uncharged_response_count: Arc<AtomicUsize>,
    calls: TaskTracker,
    authenticator: Arc<Authenticator>,
    memory: Arc<CallMemory>,
    shutdown: CancellationToken,
}

impl Server {
    async fn accept_connections(
        self: Arc<Self>,
        mut listener: BoundedListener,
        runtimes: Vec<Handle>,
    ) {
        for runtime in runtimes.iter().cycle() {
            let (stream, address, permit) = listener.accept_connection().await;
            let server = self.clone();
            let connection = async move {
                let serve = server.serve_connection(stream, PeerAddress(address.ip()), &permit);
                if let Some(Err(error)) = permit.closing.run_until_cancelled(serve).await {
                    tracing::debug!(%address, %error, "HTTP connection failed");
                }
            };
            self.tasks.spawn_on(connection, runtime);
        }
    }

    async fn serve_connection(
        &self,
        stream: TcpStream,
        peer_address: PeerAddress,
        permit: &ConnectionPermit,
    ) -> Result<(), axum::BoxError> {
        // Registers the socket with this thread's runtime.
        let stream = TcpStream::from_std(stream.into_std()?)?;
        stream.set_nodelay(true)?;
        // Otherwise megabytes of one HTTP/2 response wait in the kernel, ahead of a probe's answer.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(SMALL_BODY_BYTES as u32)?;
        let stream = LingeringStream::new(stream);
        let needs_large_window = stream.needs_large_window.clone();
        let stream: BoxedStream = match &self.tls {
            Some(tls) => {
                let handshake = Box::pin(tls.get_acceptor().accept(stream));
                Box::new(timeout(STALL_TIMEOUT, handshake).await??)
            }
            None => Box::new(stream),
        };
        let monitor = ConnectionMonitor::new(
            permit.closing.clone(),
            self.uncharged_response_count.clone(),
        );
        let service = service_fn(|request: Request<Incoming>| {
            let call = monitor.start_call(request.headers());
            if monitor.record_token(&self.authenticator, request.headers()) {
                permit.mark_authenticated();
                needs_large_window.store(true, Ordering::Relaxed);
            }
            let mut request = request.map(Body::new);
            request.extensions_mut().insert(peer_address);
            let has_body = !request.body().is_end_stream();
            let is_http1 = request.version() < Version::HTTP_2;
            let progress_callback =
                (has_body && !is_http1).then(|| discard_body_on_drop(request.body_mut()));
            self.service.call(request).map_ok(move |mut response| {
                if has_body && is_http1 {
                    close_after_rejection(&mut response);
                }
                let (response, record_progress) = call.track_response(response);
                if let Some(callback) = progress_callback {
                    callback.get_or_init(|| Box::new(record_progress));
                }
                response
            })
        });
        let http = configure_http();
        let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
        // A child token has its own lock, so connections do not contend when they poll it.
        let shutdown = self.shutdown.child_token();
        tokio::select! {
            biased;
            result = connection.as_mut() => return result,
            result = monitor.watch_connection(&self.authenticator, &self.memory) => result?,
            () = shutdown.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        // Outlasts the longest wait and the transfer of its response.
        timeout(
            Duration::from_secs_f64(MAX_WAIT_SECONDS) + IDLE_TIMEOUT,
            connection,
        )
        .await?
    }
}

fn configure_http() -> auto::Builder<TokioExecutor> {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        // This also bounds the headers.
        .max_buf_size(SLICE_BYTES)
        .header_read_timeout(IDLE_TIMEOUT);
    http.http2()
        .timer(TokioTimer::new())
        .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
        .max_send_buf_size(SLICE_BYTES)
        .max_header_list_size(SLICE_BYTES as u32)
        .keep_alive_interval(IDLE_TIMEOUT)
        // A client cancels all its calls when it moves on from a gateway that has stalled.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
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
