//! Payloads and their messages. Nothing here uses frostproof's own format or signature code, so
//! that a fault there cannot hide itself.

use std::cell::RefCell;

use base64::{Engine, engine::general_purpose::STANDARD};
use ed25519_dalek::{Signature, VerifyingKey};
use frostproof_protocol::Hash;
use rand::{Rng, RngExt, SeedableRng, rngs::StdRng};

pub const PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";

thread_local! {
    /// Temporary buffers of thousands of different sizes make `malloc` the generator's main cost.
    static SCRATCH_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Returns an in-toto statement about `key`, filled to `payload_bytes` with random text that
/// depends on `key` alone. The smallest statement has 178 bytes plus the length of `key`.
pub fn build_payload(key: &str, payload_bytes: usize) -> String {
    with_payload(key, payload_bytes, |payload| {
        String::from_utf8_lossy(payload).into_owned()
    })
}

/// Returns the DSSE pre-authentication encoding of the payload.
pub fn build_message(key: &str, payload_bytes: usize) -> Vec<u8> {
    with_message(key, payload_bytes, <[u8]>::to_vec)
}

pub(super) fn with_payload<T>(key: &str, payload_bytes: usize, read: impl FnOnce(&[u8]) -> T) -> T {
    SCRATCH_BUFFER.with_borrow_mut(|buffer| {
        write_payload(buffer, key, payload_bytes);
        read(buffer)
    })
}

pub(super) fn with_message<T>(key: &str, payload_bytes: usize, read: impl FnOnce(&[u8]) -> T) -> T {
    SCRATCH_BUFFER.with_borrow_mut(|buffer| {
        write_payload(buffer, key, payload_bytes);
        let (type_length, payload_length) = (PAYLOAD_TYPE.len(), buffer.len());
        let prefix = format!("DSSEv1 {type_length} {PAYLOAD_TYPE} {payload_length} ");
        buffer.splice(..0, prefix.bytes());
        read(buffer)
    })
}

fn write_payload(buffer: &mut Vec<u8>, key: &str, payload_bytes: usize) {
    const SUFFIX: &[u8] = br#""}}"#;
    let mut rng = StdRng::from_seed(Hash::digest(key.as_bytes()).0);
    let digest = hex::encode(rng.random::<[u8; 20]>());
    buffer.clear();
    for part in [
        r#"{"_type":"https://in-toto.io/Statement/v1","subject":[{"name":""#,
        key,
        r#"","digest":{"sha1":""#,
        &digest,
        r#""}}],"predicateType":"urn:lab:v1","predicate":{"x":""#,
    ] {
        buffer.extend_from_slice(part.as_bytes());
    }
    let padding_start = buffer.len();
    buffer.resize(
        padding_start.max(payload_bytes.saturating_sub(SUFFIX.len())),
        0,
    );
    rng.fill_bytes(&mut buffer[padding_start..]);
    let alphabet = base64::alphabet::STANDARD.as_str().as_bytes();
    for byte in &mut buffer[padding_start..] {
        *byte = alphabet[usize::from(*byte % 64)];
    }
    buffer.extend_from_slice(SUFFIX);
}

pub fn is_signature_valid(key: &VerifyingKey, message: &[u8], signature_base64: &str) -> bool {
    STANDARD
        .decode(signature_base64)
        .ok()
        .and_then(|bytes| Signature::from_slice(&bytes).ok())
        .is_some_and(|signature| key.verify_strict(message, &signature).is_ok())
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    #[test]
    fn payload_is_json_of_the_requested_size() {
        for payload_bytes in [200, 201, 4096] {
            let payload = build_payload("0123456789-20000000", payload_bytes);
            assert_eq!(payload.len(), payload_bytes);
            serde_json::from_str::<serde_json::Value>(&payload).unwrap();
        }
        assert_eq!(build_payload("", 0).len(), 178);
    }

    #[test]
    fn signature_of_another_request_is_invalid() {
        let key = SigningKey::from_bytes(&[7; 32]);
        let signature = STANDARD.encode(key.sign(&build_message("a", 300)).to_bytes());
        let is_valid_for =
            |name| is_signature_valid(&key.verifying_key(), &build_message(name, 300), &signature);
        assert!(is_valid_for("a"));
        assert!(!is_valid_for("b"));
    }
}
