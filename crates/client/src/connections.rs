//! The connection pools of a client, and their settings.

use std::{
    env,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use reqwest::{
    NoProxy, Proxy, Url,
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

#[derive(Clone)]
pub(crate) struct Connections {
    small_bodies: Arc<reqwest::Client>,
    /// Probes and pings wait behind a large body on an HTTP/2 connection, as if it were lost.
    large_bodies: Arc<Mutex<Arc<reqwest::Client>>>,
    create_upload_client: Arc<dyn Fn() -> Result<reqwest::Client, Error> + Send + Sync>,
}

impl Connections {
    /// Returns one for each of `urls`.
    pub fn create_all(options: &ClientOptions, urls: &[Url]) -> Result<Vec<Self>, Error> {
        // An error means that the application has installed a provider, which then applies.
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but needs no cmake"
        )]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let plaintext = Self::new(options, true, None)?;
        if urls.iter().all(|url| url.scheme() == "http") {
            return Ok(vec![plaintext; urls.len()]);
        }
        let tls_config = options.ca_file.as_ref().map(|path| {
            load_tls_config(path).map_err(|error| {
                Error::Configuration(format!("ca_file {}: {error}", path.display()))
            })
        });
        let encrypted = Self::new(options, false, tls_config.transpose()?)?;
        let select_connections = |url: &Url| match url.scheme() {
            "http" => plaintext.clone(),
            _ => encrypted.clone(),
        };
        Ok(urls.iter().map(select_connections).collect())
    }

    fn new(
        options: &ClientOptions,
        is_plaintext: bool,
        tls_config: Option<rustls::ClientConfig>,
    ) -> Result<Self, Error> {
        let small_ping_timeout = options.response_timeout.min(MAX_TIMEOUT);
        let options = options.clone();
        let create_client = move |ping_timeout| {
            create_http_client(&options, is_plaintext, tls_config.clone(), ping_timeout)
        };
        Ok(Self {
            small_bodies: create_client(small_ping_timeout)?.into(),
            large_bodies: Arc::new(Mutex::new(create_client(UPLOAD_PING_TIMEOUT)?.into())),
            create_upload_client: Arc::new(move || create_client(UPLOAD_PING_TIMEOUT)),
        })
    }

    pub fn select_client(&self, body_bytes: usize) -> Arc<reqwest::Client> {
        match body_bytes {
            ..=MAX_SMALL_BODY_BYTES => self.small_bodies.clone(),
            _ => self.lock_large_bodies().clone(),
        }
    }

    /// After an upload through `client` has timed out, gives later ones new connections, since a
    /// ping finds a lost one too late. Uploads in progress keep theirs.
    pub fn report_timeout(&self, client: &Arc<reqwest::Client>) {
        let mut current = self.lock_large_bodies();
        if Arc::ptr_eq(&current, client)
            && let Ok(replacement) = (self.create_upload_client)()
        {
            *current = replacement.into();
        }
    }

    fn lock_large_bodies(&self) -> MutexGuard<'_, Arc<reqwest::Client>> {
        (self.large_bodies.lock()).expect("no holder of the lock panics")
    }
}

fn create_http_client(
    options: &ClientOptions,
    is_plaintext: bool,
    tls_config: Option<rustls::ClientConfig>,
    ping_timeout: Duration,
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
    if is_plaintext {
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
