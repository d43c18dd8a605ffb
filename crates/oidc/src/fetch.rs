//! Fetches an issuer's keys (OpenID Connect Discovery 1.0, section 4), from its own origin only.

use std::{env, sync::Arc, thread, time::Duration};

use hyper_util::client::proxy::matcher::Matcher;
use serde::Deserialize;
use ureq::{
    Agent, Proxy, ProxyProtocol,
    http::Uri,
    tls::{RootCerts, TlsConfig},
};

use crate::{KeySet, rule::parse_issuer};

/// For each of the two documents.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOCUMENT_BYTES: u64 = 256 << 10;

/// Fetches on a thread of its own, and calls `finish` there. If no thread can start, it calls `finish` at once.
pub fn start_fetch(
    issuer: String,
    finish: impl FnOnce(String, Result<KeySet, String>) + Clone + Send + 'static,
) {
    let (own_issuer, own_finish) = (issuer.clone(), finish.clone());
    let fetch = move || {
        let result = fetch_keys(&issuer);
        finish(issuer, result);
    };
    if let Err(error) = thread::Builder::new()
        .name("issuer-keys".to_owned())
        .spawn(fetch)
    {
        own_finish(own_issuer, Err(format!("cannot start a thread: {error}")));
    }
}

pub(crate) fn fetch_keys(issuer: &str) -> Result<KeySet, String> {
    #[derive(Deserialize)]
    struct Discovery {
        issuer: String,
        jwks_uri: String,
    }
    let issuer_uri = parse_issuer(issuer)?;
    let agent = create_agent(find_proxy(&issuer_uri, |name| env::var(name).ok())?);
    let url = format!(
        "{}/.well-known/openid-configuration",
        issuer.trim_end_matches('/')
    );
    let discovery: Discovery = serde_json::from_slice(&fetch_document(&agent, &url)?)
        .map_err(|error| format!("{url} is malformed: {error}"))?;
    if discovery.issuer != issuer {
        return Err(format!("{url} names another issuer"));
    }
    let has_same_origin = discovery.jwks_uri.parse().is_ok_and(|uri: Uri| {
        (uri.scheme(), uri.authority()) == (issuer_uri.scheme(), issuer_uri.authority())
    });
    if !has_same_origin {
        return Err(format!("{url} has a jwks_uri outside the issuer's origin"));
    }
    KeySet::parse(&fetch_document(&agent, &discovery.jwks_uri)?)
}

/// Follows the clients' rules. `ureq`'s own look-up takes any scheme's variable, and does not apply
/// an entry of `NO_PROXY` to its subdomains.
pub(crate) fn find_proxy(
    issuer: &Uri,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<Option<Proxy>, String> {
    let read_first = |names: [&str; 2]| {
        (names.into_iter().filter_map(&read_variable)).find(|value| !value.trim().is_empty())
    };
    // `ALL_PROXY` often names a SOCKS proxy for other programs.
    let fallback = read_first(["ALL_PROXY", "all_proxy"]).filter(|url| !url.starts_with("socks"));
    let Some(url) = read_first(["HTTPS_PROXY", "https_proxy"]).or(fallback) else {
        return Ok(None);
    };
    let excluded_hosts = read_first(["NO_PROXY", "no_proxy"]).unwrap_or_default();
    // The matcher only decides whether to use a proxy. It excludes plain HTTP, in whose responses a
    // proxy could replace the keys.
    let matcher = Matcher::builder()
        .https("http://proxy")
        .no(excluded_hosts.replace("*.", "."));
    if matcher.build_lossy().intercept(issuer).is_none() {
        return Ok(None);
    }
    // The value can hold a password, so the error omits it.
    (Proxy::new(url.trim()).ok())
        .filter(|proxy| matches!(proxy.protocol(), ProxyProtocol::Http | ProxyProtocol::Https))
        .map(Some)
        .ok_or_else(|| "HTTPS_PROXY or ALL_PROXY is not an http or https URL".to_owned())
}

fn create_agent(proxy: Option<Proxy>) -> Agent {
    #[expect(
        deprecated,
        reason = "ring has no post-quantum key exchange, but needs no cmake"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls_config = TlsConfig::builder()
        .root_certs(RootCerts::PlatformVerifier)
        .unversioned_rustls_crypto_provider(provider);
    Agent::config_builder()
        .tls_config(tls_config.build())
        .proxy(proxy)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_global(Some(FETCH_TIMEOUT))
        .build()
        .new_agent()
}

fn fetch_document(agent: &Agent, url: &str) -> Result<Vec<u8>, String> {
    let describe_error = |error| format!("GET {url}: {error}");
    let mut response = agent.get(url).call().map_err(describe_error)?;
    if response.status() != 200 {
        return Err(format!("GET {url}: status {}", response.status()));
    }
    (response
        .body_mut()
        .with_config()
        .limit(MAX_DOCUMENT_BYTES)
        .read_to_vec())
    .map_err(describe_error)
}
