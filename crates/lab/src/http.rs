//! The lab's own HTTP clients, which speak plain HTTP and never use a proxy.

use reqwest::{ClientBuilder, redirect, retry};

pub fn create_client_builder() -> ClientBuilder {
    // reqwest needs a provider even without TLS. An error means that one is installed.
    #[expect(deprecated, reason = "ring is the provider of this workspace")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    ClientBuilder::new()
        .no_proxy()
        .redirect(redirect::Policy::none())
        .retry(retry::never())
        .tls_certs_only([])
}
