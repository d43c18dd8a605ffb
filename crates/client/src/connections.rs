//! The connection pools of a client, and their settings.

use std::{
    env,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use reqwest::{
    NoProxy, Proxy, Url, Version,
    header::{AUTHORIZATION, HeaderMap},
    redirect,
};

use crate::{
    ClientOptions, Error, failover::MAX_TIMEOUT, http::describe_error,
    job_identity::create_bearer_header, tls::load_tls_config,
};

const MAX_SMALL_BODY_BYTES: usize = 8 << 10;
/// An attempt's own timeout, which doubles, normally ends it first.
const RESPONSE_TIMEOUTS_PER_CONNECT_TIMEOUT: u32 = 10;
const UPLOAD_PING_TIMEOUT: Duration = Duration::from_secs(20);
/// RFC 9113 recommends that a server allow 100 streams, and proxies allow few more. One is for probes.
const MAX_CALLS_PER_CONNECTION: usize = 99;

/// The connections to one gateway.
pub(crate) struct Connections {
    small_bodies: Pool,
    /// Probes and pings wait behind a large body on an HTTP/2 connection, as if it were lost.
    large_bodies: Pool,
    options: ClientOptions,
    /// `None` for plain HTTP.
    tls_config: Option<rustls::ClientConfig>,
    /// Whether the last response came over HTTP/2.
    is_http2: AtomicBool,
}

/// Each client has one HTTP/2 connection, on which calls beyond the server's limit would queue. With
/// HTTP/1, the first has a connection for each call.
struct Pool {
    /// Each call in flight holds a reference. The client's limits bound the length.
    clients: Mutex<Vec<Arc<reqwest::Client>>>,
    ping_timeout: Duration,
}

impl Pool {
    fn lock_clients(&self) -> MutexGuard<'_, Vec<Arc<reqwest::Client>>> {
        self.clients.lock().expect("no holder of the lock panics")
    }
}

pub(crate) fn is_large_body(body_bytes: usize) -> bool {
    body_bytes > MAX_SMALL_BODY_BYTES
}

impl Connections {
    /// Returns one for each of `urls`.
    pub fn create_all(options: &ClientOptions, urls: &[Url]) -> Result<Arc<[Self]>, Error> {
        // An error means that the application has installed a provider, which then applies.
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but needs no cmake"
        )]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let is_encrypted = |url: &Url| url.scheme() != "http";
        let tls_config = (urls.iter().any(is_encrypted))
            .then(|| load_tls_config(options.ca_file.as_deref()))
            .transpose()
            .map_err(|error| {
                Error::Configuration(match &options.ca_file {
                    Some(path) => format!("ca_file {}: {error}", path.display()),
                    None => format!("cannot load the system's trust roots: {error}"),
                })
            })?;
        (urls.iter())
            .map(|url| Self::new(options, tls_config.clone().filter(|_| is_encrypted(url))))
            .collect()
    }

    fn new(
        options: &ClientOptions,
        tls_config: Option<rustls::ClientConfig>,
    ) -> Result<Self, Error> {
        let create_pool = |ping_timeout| {
            let client = create_http_client(options, tls_config.clone(), ping_timeout, false)?;
            Ok::<_, Error>(Pool {
                clients: Mutex::new(vec![client.into()]),
                ping_timeout,
            })
        };
        Ok(Self {
            small_bodies: create_pool(options.response_timeout.min(MAX_TIMEOUT))?,
            large_bodies: create_pool(UPLOAD_PING_TIMEOUT)?,
            options: options.clone(),
            tls_config,
            is_http2: AtomicBool::new(false),
        })
    }

    pub fn get_probe_client(&self) -> reqwest::Client {
        reqwest::Client::clone(&self.small_bodies.lock_clients()[0])
    }

    /// The caller keeps the result until it has read the response.
    pub fn select_client(&self, body_bytes: usize) -> Arc<reqwest::Client> {
        let pool = match is_large_body(body_bytes) {
            true => &self.large_bodies,
            false => &self.small_bodies,
        };
        let mut clients = pool.lock_clients();
        if self.is_http2.load(Ordering::Relaxed) {
            let has_stream =
                |client: &&Arc<_>| Arc::strong_count(client) <= MAX_CALLS_PER_CONNECTION;
            if let Some(client) = clients.iter().find(has_stream) {
                return client.clone();
            }
            if let Some(client) = self.create_client(pool, clients.len()) {
                clients.push(client.clone());
                return client;
            }
        }
        clients[0].clone()
    }

    pub fn record_version(&self, version: Version) {
        (self.is_http2).store(version == Version::HTTP_2, Ordering::Relaxed);
    }

    /// After an upload through `client` has timed out, gives later ones a new connection, since a
    /// ping finds a lost one too late. Uploads in progress keep theirs.
    pub fn report_timeout(&self, client: &Arc<reqwest::Client>) {
        let mut clients = self.large_bodies.lock_clients();
        if let Some(index) = clients.iter().position(|other| Arc::ptr_eq(other, client))
            && let Some(replacement) = self.create_client(&self.large_bodies, index)
        {
            clients[index] = replacement;
        }
    }

    /// A client that does not know the protocol opens a connection for each call of a burst. So only
    /// the first, at `index` 0, negotiates it.
    fn create_client(&self, pool: &Pool, index: usize) -> Option<Arc<reqwest::Client>> {
        let tls_config = self.tls_config.clone();
        let client = create_http_client(&self.options, tls_config, pool.ping_timeout, index > 0);
        client.ok().map(Arc::new)
    }
}

fn create_http_client(
    options: &ClientOptions,
    tls_config: Option<rustls::ClientConfig>,
    ping_timeout: Duration,
    is_http2: bool,
) -> Result<reqwest::Client, Error> {
    let mut headers = HeaderMap::new();
    if let Some(token) = &options.token {
        headers.insert(AUTHORIZATION, create_bearer_header("token", token)?);
    }
    let response_timeout = options.response_timeout.min(MAX_TIMEOUT);
    let mut builder = reqwest::Client::builder()
        .default_headers(headers)
        .redirect(redirect::Policy::none())
        .connect_timeout(response_timeout * RESPONSE_TIMEOUTS_PER_CONNECT_TIMEOUT)
        .http2_adaptive_window(true)
        // Replaces a dead connection, which would otherwise carry every later call and probe.
        .http2_keep_alive_interval(response_timeout)
        .http2_keep_alive_timeout(ping_timeout);
    if is_http2 {
        builder = builder.http2_prior_knowledge();
    }
    if tls_config.is_none() {
        // A proxy would read the token, and no trust root is needed.
        builder = builder.no_proxy().tls_certs_only([]);
    } else if let Some(proxy) = find_https_proxy()? {
        builder = builder.proxy(proxy);
    }
    if let Some(config) = tls_config {
        builder = builder.tls_backend_preconfigured(config);
    }
    (builder.build()).map_err(|error| Error::Configuration(describe_error(&error)))
}

/// The HTTP library's own look-up ignores a value with white space around it, and connects directly.
fn find_https_proxy() -> Result<Option<Proxy>, Error> {
    for name in ["HTTPS_PROXY", "https_proxy"] {
        let value = env::var(name).unwrap_or_default();
        if !value.trim().is_empty() {
            // The library's error would quote a password.
            let proxy = Proxy::https(value.trim())
                .map_err(|_| Error::Configuration(format!("{name} is not a URL")))?;
            return Ok(Some(proxy.no_proxy(NoProxy::from_env())));
        }
    }
    Ok(None)
}
