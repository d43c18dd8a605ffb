//! TLS 1.3 configuration with raw Ed25519 public keys (RFC 7250) in both directions.

use std::{fmt, sync::Arc};

use ed25519_dalek::{Signature, Signer as _, VerifyingKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    ServerConfig, SignatureAlgorithm, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, Signer, SigningKey},
    version::TLS13,
};

use crate::{Authorizer, LinkVersion};

/// An Ed25519 public key in the encoding of RFC 8032.
pub type PeerKey = [u8; 32];

/// The DER bytes of an Ed25519 `SubjectPublicKeyInfo` that precede the key (RFC 8410, section 4).
const SPKI_PREFIX: [u8; 12] = [
    0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00,
];

/// The ALPN protocol (RFC 7301) of each version, newest first, at a listener without and with
/// [`crate::LinkOptions::is_replication`]. A dialer offers all, and so learns which listener it reached.
const PROTOCOLS: [(LinkVersion, [&[u8]; 2]); 3] = [
    (
        LinkVersion::V5,
        [b"frostproof/5", b"frostproof-replication/5"],
    ),
    (
        LinkVersion::V4,
        [b"frostproof/4", b"frostproof-replication/4"],
    ),
    (
        LinkVersion::V3,
        [b"frostproof/3", b"frostproof-replication/3"],
    ),
];
/// Of release 0.2.0. It only completes the TLS handshake, so that the refusal can name the peer's key.
const UNSUPPORTED_PROTOCOL: &[u8] = b"frostproof/2";

/// Returns the link's version, and the listener's `is_replication`.
pub(crate) fn parse_protocol(protocol: &[u8]) -> Option<(LinkVersion, bool)> {
    PROTOCOLS.iter().find_map(|(version, names)| {
        let index = names.iter().position(|name| *name == protocol)?;
        Some((*version, index == 1))
    })
}

/// The key with which a node authenticates its links.
///
/// TLS 1.3 signs only messages that start with 64 spaces (RFC 8446, section 4.4.3), so the same
/// key can sign objects that start with a domain tag.
#[derive(Clone)]
pub struct Identity {
    public_key: PeerKey,
    certified_key: Arc<CertifiedKey>,
}

impl Identity {
    pub fn new(signing_key: &ed25519_dalek::SigningKey) -> Self {
        Self::from_parts(signing_key.verifying_key().to_bytes(), signing_key)
    }

    pub(crate) fn from_parts(public_key: PeerKey, signing_key: &ed25519_dalek::SigningKey) -> Self {
        let spki = [SPKI_PREFIX.as_slice(), &public_key].concat();
        let signer = HandshakeSigner(Arc::new(signing_key.clone()));
        Self {
            public_key,
            certified_key: Arc::new(CertifiedKey::new(vec![spki.into()], Arc::new(signer))),
        }
    }

    pub fn get_public_key(&self) -> PeerKey {
        self.public_key
    }

    pub(crate) fn build_client_config(&self, peer_key: PeerKey) -> Arc<ClientConfig> {
        let verifier = PinnedKeyVerifier(Arc::new(move |key| *key == peer_key));
        let resolver = AlwaysResolvesClientRawPublicKeys::new(self.certified_key.clone());
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has a TLS 1.3 cipher suite")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(Arc::new(resolver));
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        let protocols = PROTOCOLS.into_iter().flat_map(|(_, names)| names);
        config.alpn_protocols = protocols
            .chain([UNSUPPORTED_PROTOCOL])
            .map(Vec::from)
            .collect();
        Arc::new(config)
    }

    pub(crate) fn build_server_config(
        &self,
        is_authorized: Authorizer,
        is_replication: bool,
    ) -> Arc<ServerConfig> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.certified_key.clone());
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has a TLS 1.3 cipher suite")
            .with_client_cert_verifier(Arc::new(PinnedKeyVerifier(is_authorized)))
            .with_cert_resolver(Arc::new(resolver));
        // A resumed session would skip the authorization of the key.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        let protocols = PROTOCOLS
            .map(|(_, names)| names[usize::from(is_replication)])
            .into_iter();
        config.alpn_protocols = protocols
            .chain([UNSUPPORTED_PROTOCOL])
            .map(Vec::from)
            .collect();
        Arc::new(config)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Identity({})", hex::encode(self.public_key))
    }
}

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange; links carry no key shares or nonces"
)]
fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
}

pub(crate) fn parse_peer_key(spki: &CertificateDer<'_>) -> Result<PeerKey, Error> {
    spki.strip_prefix(&SPKI_PREFIX)
        .and_then(|key| key.try_into().ok())
        .ok_or(CertificateError::BadEncoding.into())
}

/// Signs with ed25519-dalek, which zeroizes the key on drop.
#[derive(Clone)]
struct HandshakeSigner(Arc<ed25519_dalek::SigningKey>);

impl fmt::Debug for HandshakeSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HandshakeSigner")
    }
}

impl SigningKey for HandshakeSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered
            .contains(&SignatureScheme::ED25519)
            .then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for HandshakeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).to_bytes().to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(thiserror::Error)]
#[error("the peer's key {} is not authorized for this link", hex::encode(.0))]
struct UnauthorizedKey(PeerKey);

// rustls prints certificate errors with `Debug`.
impl fmt::Debug for UnauthorizedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

struct PinnedKeyVerifier(Authorizer);

impl fmt::Debug for PinnedKeyVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PinnedKeyVerifier")
    }
}

impl PinnedKeyVerifier {
    fn authorize_key(&self, spki: &CertificateDer<'_>) -> Result<(), Error> {
        let key = parse_peer_key(spki)?;
        if (self.0)(&key) {
            return Ok(());
        }
        Err(CertificateError::Other(OtherError(Arc::new(UnauthorizedKey(key)))).into())
    }
}

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _spki: &CertificateDer<'_>,
            _signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            spki: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_handshake_signature(message, spki, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

fn verify_handshake_signature(
    message: &[u8],
    spki: &CertificateDer<'_>,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    if signed.scheme != SignatureScheme::ED25519 {
        return Err(rustls::PeerMisbehaved::SignedHandshakeWithUnadvertisedSigScheme.into());
    }
    VerifyingKey::from_bytes(&parse_peer_key(spki)?)
        .and_then(|key| key.verify_strict(message, &Signature::from_slice(signed.signature())?))
        .map(|()| HandshakeSignatureValid::assertion())
        .map_err(|_| CertificateError::BadSignature.into())
}

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        spki: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.authorize_key(spki)
            .map(|()| ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for PinnedKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.authorize_key(spki)
            .map(|()| ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
