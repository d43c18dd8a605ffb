//! Trusting the certificates of `ca_file`, or else the system's.

use std::{error::Error, fs, path::Path, sync::Arc};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};

/// Also accepts a server whose own certificate is in the file. WebPKI alone rejects the output of
/// `openssl req -x509`, because that has `CA:TRUE` and may have no subject alternative name.
#[derive(Debug)]
struct FileVerifier {
    certificates: Vec<CertificateDer<'static>>,
    web_pki: Arc<WebPkiServerVerifier>,
}

/// All connections share it, since reading the system's certificates takes tens of milliseconds.
pub(crate) fn load_tls_config(ca_file: Option<&Path>) -> Result<ClientConfig, Box<dyn Error>> {
    let provider = CryptoProvider::get_default().ok_or("no TLS provider is installed")?;
    let verifier: Arc<dyn ServerCertVerifier> = match ca_file {
        Some(path) => Arc::new(load_file_verifier(path, provider)?),
        None => Arc::new(rustls_platform_verifier::Verifier::new(provider.clone())?),
    };
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(config)
}

fn load_file_verifier(
    ca_file: &Path,
    provider: &Arc<CryptoProvider>,
) -> Result<FileVerifier, Box<dyn Error>> {
    // Each of several concatenated files can start with a byte order mark, which hides its first line.
    let text = String::from_utf8_lossy(&fs::read(ca_file)?).replace('\u{feff}', "\n");
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if certificates.is_empty() {
        return Err("the file holds no PEM certificate".into());
    }
    let mut roots = RootCertStore::empty();
    (certificates.iter().cloned()).try_for_each(|certificate| roots.add(certificate))?;
    let web_pki =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    Ok(FileVerifier {
        certificates,
        web_pki,
    })
}

/// Checks the validity period and the name of a certificate that is trusted itself.
fn verify_listed_certificate(
    der: &CertificateDer,
    server_name: &ServerName,
    now: UnixTime,
) -> Result<(), rustls::Error> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|_| CertificateError::BadEncoding)?;
    let (validity, unix_seconds) = (certificate.validity(), now.as_secs() as i64);
    if unix_seconds < validity.not_before.timestamp() {
        return Err(CertificateError::NotValidYet.into());
    }
    if unix_seconds > validity.not_after.timestamp() {
        return Err(CertificateError::Expired.into());
    }
    if !matches!(certificate.subject_alternative_name(), Ok(None)) {
        return verify_server_name(&ParsedCertificate::try_from(der)?, server_name);
    }
    let mut common_names =
        (certificate.subject().iter_common_name()).filter_map(|name| name.as_str().ok());
    match common_names.any(|name| name.eq_ignore_ascii_case(&server_name.to_str())) {
        true => Ok(()),
        false => Err(CertificateError::NotValidForName.into()),
    }
}

impl ServerCertVerifier for FileVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer,
        intermediates: &[CertificateDer],
        server_name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.certificates.iter().any(|listed| listed == end_entity) {
            verify_listed_certificate(end_entity, server_name, now)?;
            return Ok(ServerCertVerified::assertion());
        }
        (self.web_pki).verify_server_cert(
            end_entity,
            intermediates,
            server_name,
            ocsp_response,
            now,
        )
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        (self.web_pki).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        (self.web_pki).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.web_pki.supported_verify_schemes()
    }
}
