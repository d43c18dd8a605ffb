//! Fetches an issuer's keys (OpenID Connect Discovery 1.0, section 4), from its own origin only.

use std::{sync::Arc, thread, time::Duration};

use serde::Deserialize;
use ureq::{
    Agent, Proxy,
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
    let agent = create_agent(&issuer_uri);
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

fn create_agent(issuer: &Uri) -> Agent {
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
        // A proxy could replace the keys in a plain HTTP response.
        .proxy(Proxy::try_from_env().filter(|_| issuer.scheme_str() == Some("https")))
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
