//! Payloads and their messages. Nothing here uses frostproof's own format or signature code, so
//! that a fault there cannot hide itself.

use base64::{Engine, engine::general_purpose::STANDARD};
use ed25519_dalek::{Signature, VerifyingKey};
use frostproof_protocol::Hash;
use rand::{Rng, SeedableRng, rngs::StdRng};

pub const PAYLOAD_TYPE: &str = "application/vnd.in-toto+json";

/// Returns an in-toto statement about `key`, filled to `payload_bytes` with random text that
/// depends on `key` alone. The smallest statement has 178 bytes plus the length of `key`.
pub fn build_payload(key: &str, payload_bytes: usize) -> String {
    const SUFFIX: &str = r#""}}"#;
    let mut rng = StdRng::from_seed(Hash::digest(key.as_bytes()).0);
    let mut random_bytes = vec![0; payload_bytes.max(20)];
    rng.fill_bytes(&mut random_bytes);
    let mut payload = format!(
        r#"{{"_type":"https://in-toto.io/Statement/v1","subject":[{{"name":"{key}","digest":{{"sha1":"{}"}}}}],"predicateType":"urn:lab:v1","predicate":{{"x":""#,
        hex::encode(&random_bytes[..20])
    );
    let unpadded_bytes = payload.len();
    STANDARD.encode_string(&random_bytes, &mut payload);
    payload.truncate(unpadded_bytes.max(payload_bytes.saturating_sub(SUFFIX.len())));
    payload + SUFFIX
}

/// Returns the DSSE pre-authentication encoding of the payload.
pub fn build_message(key: &str, payload_bytes: usize) -> Vec<u8> {
    let payload = build_payload(key, payload_bytes);
    let (type_length, payload_length) = (PAYLOAD_TYPE.len(), payload.len());
    format!("DSSEv1 {type_length} {PAYLOAD_TYPE} {payload_length} {payload}").into_bytes()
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
