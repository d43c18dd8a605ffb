//! HTTPS certificates.

use std::{
    path::Path,
    sync::{Arc, Mutex},
};

use frostproof_provision::files::{Access, read_file};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::ParsedCertificate,
};
use tokio_rustls::TlsAcceptor;

use crate::{ServeError, TlsFiles};

const MAX_PEM_BYTES: u64 = 1 << 20;

pub(crate) struct TlsServer {
    files: TlsFiles,
    acceptor: Mutex<TlsAcceptor>,
}

impl TlsServer {
    pub fn load(files: TlsFiles) -> Result<Self, ServeError> {
        Ok(Self {
            acceptor: Mutex::new(load_acceptor(&files)?),
            files,
        })
    }

    pub fn reload(&self) -> Result<(), ServeError> {
        let acceptor = load_acceptor(&self.files)?;
        *self.acceptor.lock().expect("TLS lock is poisoned") = acceptor;
        Ok(())
    }

    pub fn get_acceptor(&self) -> TlsAcceptor {
        self.acceptor.lock().expect("TLS lock is poisoned").clone()
    }
}

fn load_acceptor(files: &TlsFiles) -> Result<TlsAcceptor, ServeError> {
    let chain = parse_file(
        "http.tls.certificate_file",
        &files.certificate_file,
        Access::Public,
        |pem| {
            let chain: Vec<_> = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>()?;
            let leaf = chain
                .first()
                .ok_or("the file contains no PEM certificate")?;
            ParsedCertificate::try_from(leaf).map_err(|error| {
                format!("the first certificate is damaged or has X.509 version 1; issue it with a subjectAltName extension, which makes it version 3 ({error})")
            })?;
            Ok(chain)
        },
    )?;
    let mut config = parse_file(
        "http.tls.key_file",
        &files.key_file,
        Access::Secret,
        |pem| {
            #[expect(
                deprecated,
                reason = "ring lacks post-quantum key exchange, but needs only a C compiler"
            )]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            let key = PrivateKeyDer::from_pem_slice(pem)?;
            (provider.key_provider.load_private_key(key.clone_key())).map_err(|_| {
                "the key is damaged or of an unsupported type, such as P-521 or Ed448; expected P-256, P-384, Ed25519, or RSA of 2,048 to 4,096 bits"
            })?;
            Ok(ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain, key)?)
        },
    )?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

fn parse_file<T>(
    setting: &'static str,
    path: &Path,
    access: Access,
    parse: impl FnOnce(&[u8]) -> Result<T, axum::BoxError>,
) -> Result<T, ServeError> {
    let create_error = |cause| ServeError::Setting { setting, cause };
    let bytes = read_file(path, access, MAX_PEM_BYTES)
        .map_err(|error| create_error(format!("{error:#}")))?;
    // Each of several concatenated files can start with a byte order mark, which hides its first line.
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "\n");
    parse(text.as_bytes()).map_err(|error| create_error(format!("{}: {error}", path.display())))
}
