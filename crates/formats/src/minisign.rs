//! minisign's prehashed signatures and its key files.

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_protocol::{Hash, PublicKey, Signature};

pub(crate) const UNTRUSTED_PREFIX: &str = "untrusted comment: ";
const TRUSTED_PREFIX: &str = "trusted comment: ";
const KEY_ALGORITHM: &[u8] = b"Ed";
const PREHASHED_ALGORITHM: &[u8] = b"ED";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ParsedSignature {
    pub key_id: [u8; 8],
    pub file_signature: Signature,
    pub trusted_comment: String,
    pub comment_signature: Signature,
}

/// minisign draws key ids at random. This one is derived, so that no node has to store it.
pub(crate) fn compute_key_id(key: &PublicKey) -> [u8; 8] {
    *(Hash::digest(&key.0).0.first_chunk()).expect("a hash has 32 bytes")
}

pub(crate) fn encode_comment_message(file_signature: &[u8], trusted_comment: &str) -> Vec<u8> {
    [file_signature, trusted_comment.as_bytes()].concat()
}

pub(crate) fn encode_public_key(key: &PublicKey) -> String {
    let key_id = compute_key_id(key);
    let line = STANDARD.encode([KEY_ALGORITHM, &key_id, &key.0].concat());
    let key_number = u64::from_le_bytes(key_id);
    format!("{UNTRUSTED_PREFIX}minisign public key {key_number:016X}\n{line}\n")
}

pub(crate) fn parse_public_key(text: &str) -> Option<PublicKey> {
    let (_, key) = parse_line(KEY_ALGORITHM, text.lines().nth(1)?)?;
    Some(PublicKey(key))
}

pub(crate) fn encode_file(
    key: &PublicKey,
    file_signature: &[u8],
    trusted_comment: &str,
    comment_signature: &Signature,
) -> String {
    format!(
        "{UNTRUSTED_PREFIX}signature of a frostproof group\n{}\n{TRUSTED_PREFIX}{trusted_comment}\n{}\n",
        STANDARD.encode([PREHASHED_ALGORITHM, &compute_key_id(key), file_signature].concat()),
        STANDARD.encode(comment_signature.0),
    )
}

impl ParsedSignature {
    pub fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines().skip(1);
        let (key_id, file_signature) = parse_line(PREHASHED_ALGORITHM, lines.next()?)?;
        let trusted_comment = lines.next()?.strip_prefix(TRUSTED_PREFIX)?.to_owned();
        let comment_signature = STANDARD.decode(lines.next()?.trim()).ok()?;
        Some(Self {
            key_id,
            file_signature: Signature(file_signature),
            trusted_comment,
            comment_signature: Signature(comment_signature.try_into().ok()?),
        })
    }
}

/// Returns the key id and the value.
fn parse_line<const N: usize>(algorithm: &[u8], line: &str) -> Option<([u8; 8], [u8; N])> {
    let bytes = STANDARD.decode(line.trim()).ok()?;
    let (key_id, value) = bytes.strip_prefix(algorithm)?.split_first_chunk()?;
    Some((*key_id, value.try_into().ok()?))
}
