//! The Sigstore bundle, as a container of one DSSE envelope.
//!
//! Nothing outside the envelope is signed, so no certificate, key hint, log entry or timestamp is
//! trusted or checked.

use base64::{Engine, engine::general_purpose::STANDARD};
use ed25519_dalek::pkcs8::{EncodePublicKey, PublicKeyBytes};
use frostproof_protocol::{
    PublicKey,
    json::{JsonError, parse_json},
};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::Value;
use sha2::{Digest, Sha256};
use sigstore_types::bundle::{
    Bundle, MediaType, PublicKeyIdentifier, SignatureContent, VerificationMaterial,
    VerificationMaterialContent,
};

use crate::{DsseEnvelope, signature_file::trim_text};

const MEDIA_TYPE_PREFIX: &str = "application/vnd.dev.sigstore.bundle";

#[derive(Debug, thiserror::Error)]
pub enum SigstoreBundleError {
    #[error("invalid Sigstore bundle: {0}")]
    Json(JsonError),
    #[error("the Sigstore bundle must hold a dsseEnvelope, and no messageSignature")]
    NoEnvelope,
    #[error("the envelope of a Sigstore bundle has {0} signatures, expected one")]
    SignatureCount(usize),
}

/// Not the library's `Bundle`, which rejects a null `keyid` and log entries of unknown kinds, and
/// accepts unknown fields. With those, one file could be both a valid bundle and an unsigned envelope.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct BundleFile {
    #[serde(rename = "mediaType")]
    _media_type: MediaType,
    #[serde(rename = "verificationMaterial")]
    _verification_material: IgnoredAny,
    dsse_envelope: Option<DsseEnvelope>,
    message_signature: Option<IgnoredAny>,
}

/// Returns the bundle of the DSSE `envelope`, which must have exactly one signature.
pub fn encode_sigstore_bundle(
    envelope: &[u8],
    group_key: &PublicKey,
) -> Result<Vec<u8>, SigstoreBundleError> {
    let der = (PublicKeyBytes(group_key.0).to_public_key_der())
        .expect("32 bytes always have an encoding");
    // The hint that cosign writes.
    let hint = PublicKeyIdentifier::new(STANDARD.encode(Sha256::digest(der.as_bytes())));
    let bundle = Bundle::new(
        MediaType::Bundle0_3,
        VerificationMaterial::new(VerificationMaterialContent::PublicKey(hint)),
        SignatureContent::DsseEnvelope(parse_json(envelope).map_err(SigstoreBundleError::Json)?),
    );
    Ok((serde_json::to_string(&bundle).expect("a bundle holds only strings") + "\n").into())
}

/// Returns `bundle` with the DSSE `envelope`, in an encoding that cosign reads. It keeps the
/// verification material, to which another tool can have added a log entry or a timestamp.
pub fn repair_sigstore_bundle(
    bundle: &[u8],
    envelope: &[u8],
    group_key: &PublicKey,
) -> Result<Vec<u8>, SigstoreBundleError> {
    /// `mediaType` is first, for [`is_sigstore_bundle`].
    #[derive(Serialize, Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct BundleFields {
        media_type: Value,
        verification_material: Value,
        dsse_envelope: Value,
    }
    let parse_fields = |bytes| parse_json::<BundleFields>(bytes).map_err(SigstoreBundleError::Json);
    let new_bundle = encode_sigstore_bundle(envelope, group_key)?;
    let mut fields = parse_fields(bundle)?;
    let has_key = ["publicKey", "certificate", "x509CertificateChain"]
        .iter()
        .any(|name| fields.verification_material[name].is_object());
    if !has_key {
        return Ok(new_bundle);
    }
    fields.dsse_envelope = parse_fields(&new_bundle)?.dsse_envelope;
    let repaired = serde_json::to_string(&fields).expect("the fields are JSON values") + "\n";
    let parse_value = |bytes| serde_json::from_slice::<Value>(bytes).ok();
    let is_intact = parse_value(bundle) == parse_value(repaired.as_bytes());
    Ok(if is_intact {
        bundle.to_vec()
    } else {
        repaired.into()
    })
}

/// Returns the unverified DSSE envelope of `bundle`, as the content of a signature file.
pub fn extract_sigstore_envelope(bundle: &[u8]) -> Result<Vec<u8>, SigstoreBundleError> {
    let bundle: BundleFile = parse_json(bundle).map_err(SigstoreBundleError::Json)?;
    let (Some(envelope), None) = (bundle.dsse_envelope, bundle.message_signature) else {
        return Err(SigstoreBundleError::NoEnvelope);
    };
    match envelope.signatures.len() {
        1 => Ok(serde_json::to_vec(&envelope).expect("an envelope holds only strings")),
        count => Err(SigstoreBundleError::SignatureCount(count)),
    }
}

/// Returns whether `bytes` are a bundle of any signer, or the start of one. It may be invalid.
pub fn is_sigstore_bundle(bytes: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Header {
        #[serde(rename = "mediaType")]
        media_type: String,
    }
    let (text, prefix) = (
        trim_text(bytes),
        format!(r#"{{"mediaType":"{MEDIA_TYPE_PREFIX}"#),
    );
    text.starts_with(prefix.as_bytes())
        || serde_json::from_slice::<Header>(text)
            .is_ok_and(|header| header.media_type.starts_with(MEDIA_TYPE_PREFIX))
}
