//! Recognizes the signature files of any signer or tool, without verifying them.

use base64::{Engine, engine::general_purpose::STANDARD};
use ed25519_dalek::VerifyingKey;
use frostproof_protocol::{Format, Signature, SigningKey, get_public_key, json::parse_json};

use crate::{
    DsseEnvelope, FileContent,
    armor::{CLEARTEXT_PREFIX, canonicalize_cleartext, parse_cleartext},
    minisign::UNTRUSTED_PREFIX,
    signature_file::trim_text,
    sshsig::ARMOR_HEADER,
};

/// Of "SIGNATURE" and "SIGNED MESSAGE".
const OPENPGP_PREFIX: &[u8] = b"-----BEGIN PGP SIGN";
const MINISIGN_PUBLIC_KEY_BYTES: usize = 42;
const MINISIGN_SIGNATURE_BYTES: usize = 74;

/// Returns whether `bytes` start like a signature file that has the extension of `format`. It may
/// be invalid, or truncated or zeroed as after a power loss.
pub fn is_signature_file(bytes: &[u8], format: Format) -> bool {
    let text = trim_text(bytes);
    let has_prefix = |prefix: &[u8]| text.starts_with(prefix) || prefix.starts_with(bytes);
    let is_recognized = match format {
        Format::Dsse => {
            has_prefix(br#"{"payloadType""#) || parse_json::<DsseEnvelope>(text).is_ok()
        }
        // GnuPG, signify, OpenSSL and cosign use this extension too.
        Format::Sshsig | Format::Raw => {
            [ARMOR_HEADER, OPENPGP_PREFIX, UNTRUSTED_PREFIX.as_bytes()]
                .into_iter()
                .any(has_prefix)
                || is_binary_signature(bytes)
                || decode_base64(text).is_some_and(|bytes| is_binary_signature(&bytes))
        }
        Format::Openpgp => has_prefix(OPENPGP_PREFIX) || is_openpgp_signature(bytes),
        Format::Minisign => has_prefix(UNTRUSTED_PREFIX.as_bytes()),
    };
    is_recognized || bytes.iter().all(|&byte| byte == 0)
}

/// Returns whether `bytes`, which pass [`is_signature_file`], could be a key or another secret too.
pub fn may_be_key_file(bytes: &[u8]) -> bool {
    let text = trim_text(bytes);
    if text.starts_with(UNTRUSTED_PREFIX.as_bytes()) {
        // minisign's and signify's keys start like their signatures, of which the line may be truncated.
        let line = text.split(|byte| *byte == b'\n').nth(1).unwrap_or_default();
        return decode_base64(line).is_some_and(|decoded| {
            decoded.len() == MINISIGN_PUBLIC_KEY_BYTES || decoded.len() > MINISIGN_SIGNATURE_BYTES
        });
    }
    let is_unstructured = |bytes: &[u8]| {
        // The first integer of a private key in DER is a version of one byte.
        let is_der_key = matches!(bytes, [0x30, 0x81, _, 0x02, 1, ..] | [0x30, _, 0x02, 1, ..]);
        is_binary_signature(bytes)
            && bytes.iter().any(|byte| *byte != 0)
            && !(is_ed25519_signature(bytes)
                || is_ecdsa_signature(bytes) && !is_der_key
                || is_openpgp_signature(bytes))
    };
    is_unstructured(bytes) || decode_base64(text).is_some_and(|bytes| is_unstructured(&bytes))
}

/// About one in 32 random strings of 64 bytes has a point and a scalar below 2^252, as a signature does.
fn is_ed25519_signature(bytes: &[u8]) -> bool {
    let ([first, second], []) = bytes.as_chunks::<32>() else {
        return false;
    };
    let is_key_pair = get_public_key(&SigningKey::from_bytes(first)).0 == *second;
    VerifyingKey::from_bytes(first).is_ok() && second[31] < 0x10 && !is_key_pair
}

fn decode_base64(text: &[u8]) -> Option<Vec<u8>> {
    let digits = text
        .iter()
        .copied()
        .filter(|byte| !byte.is_ascii_whitespace());
    STANDARD.decode(Vec::from_iter(digits)).ok()
}

fn is_binary_signature(bytes: &[u8]) -> bool {
    let is_rsa = matches!(bytes.len(), 256 | 384 | 512) && str::from_utf8(bytes).is_err();
    bytes.len() == size_of::<Signature>()
        || is_rsa
        || is_ecdsa_signature(bytes)
        || is_openpgp_signature(bytes)
}

/// Matches a DER sequence that starts with an integer.
fn is_ecdsa_signature(bytes: &[u8]) -> bool {
    matches!(
        bytes,
        [0x30, 0x81, length, 0x02, rest @ ..] | [0x30, length, 0x02, rest @ ..]
            if usize::from(*length) == rest.len() + 1
    )
}

/// Matches each form of the header of a signature packet, and then its version (RFC 9580, 4.2).
pub(crate) fn is_openpgp_signature(bytes: &[u8]) -> bool {
    matches!(
        bytes,
        [0x88, _, 3..=6, ..]
            | [0x89, _, _, 3..=6, ..]
            | [0x8a, 0, _, _, _, 3..=6, ..]
            | [0xc2, 0..192, 3..=6, ..]
            | [0xc2, 192..224, _, 3..=6, ..]
            | [0xc2, 255, 0, _, _, _, 3..=6, ..]
    )
}

/// Returns whether `bytes` hold an OpenPGP cleartext signature, and any text but that of `content`.
pub fn has_different_cleartext(bytes: &[u8], content: impl FileContent) -> bool {
    let file = String::from_utf8_lossy(trim_text(bytes));
    let compare_texts = || {
        let (cleartext, _) =
            parse_cleartext(&file).filter(|(_, packets)| is_openpgp_signature(packets))?;
        let expected = canonicalize_cleartext(&content.read_payload().ok()?);
        Some(cleartext.text.trim() == expected.trim())
    };
    file.contains(CLEARTEXT_PREFIX) && compare_texts() != Some(true)
}
