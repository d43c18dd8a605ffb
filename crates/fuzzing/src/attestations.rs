//! A Sigstore bundle verifies only with the statement that the key signed, and a predicate cannot
//! change the subject or the predicate type of the statement that embeds it.

use std::sync::LazyLock;

use frostproof_formats::*;
use frostproof_protocol::{SigningKey, Statement, get_public_key, sign_message};

const NAME: &str = "pkg:npm/left-pad@1.3.0";
const CONTENT: &[u8] = b"release";
const PREDICATE_TYPE: &str = "https://slsa.dev/provenance/v1";
const PREDICATE: &[u8] =
    br#"{"subject": [{"name": "other"}], "predicateType": "urn:other", "size": 1e300}"#;

static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_bytes(&[1; 32]));
static VALID_BUNDLE: LazyLock<Vec<u8>> =
    LazyLock::new(|| sign_bundle(&attest_document(PREDICATE).unwrap()));

fn attest_document(document: &[u8]) -> Option<Statement> {
    let predicate = Predicate::new(PREDICATE_TYPE.parse().unwrap(), document).ok()?;
    create_attestation(NAME, &predicate, CONTENT).ok()
}

fn sign_bundle(statement: &Statement) -> Vec<u8> {
    let signature = sign_message(&KEY, &build_message(statement));
    let key = get_public_key(&KEY);
    encode_sigstore_bundle(&encode_signature_file(statement, &key, &signature), &key).unwrap()
}

/// Returns the signed payload, if the bundle verifies.
fn verify_bundle(bundle: &[u8]) -> Option<Vec<u8>> {
    let envelope = extract_sigstore_envelope(bundle).ok()?;
    let file = SignatureFile::parse(&envelope).ok()?;
    let name_check = file.verify(&get_public_key(&KEY), NAME, "", CONTENT).ok()?;
    assert_eq!(name_check, NameCheck::Matched);
    assert_eq!(file.get_predicate_type().unwrap(), PREDICATE_TYPE);
    let envelope: DsseEnvelope = serde_json::from_slice(&envelope).unwrap();
    Some(envelope.payload.into())
}

/// Returns whether `bytes` was a predicate, which every bundle is too.
pub fn check_input(bytes: &[u8]) -> bool {
    if let Some(payload) = verify_bundle(bytes) {
        assert_eq!(payload, verify_bundle(&VALID_BUNDLE).unwrap());
        assert!(is_sigstore_bundle(bytes));
    }
    let Some(statement) = attest_document(bytes) else {
        return false;
    };
    assert_eq!(get_subjects(&statement).names, [NAME]);
    assert!(verify_bundle(&sign_bundle(&statement)).is_some());
    true
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    vec![VALID_BUNDLE.clone(), PREDICATE.to_vec()]
}
