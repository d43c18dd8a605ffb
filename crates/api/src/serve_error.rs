//! Why the server cannot start, or cannot reload its certificate.

use std::{io, net::SocketAddr};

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
