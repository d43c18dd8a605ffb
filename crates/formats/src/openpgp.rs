//! Version 4 OpenPGP signatures and keys with the algorithm EdDSALegacy (RFC 9580).
//!
//! All members must hash the same bytes in every release, so each packet has one fixed layout.

use frostproof_protocol::{OpenpgpStatement, PublicKey, Signature};
use sha1::Sha1;
use sha2::{Digest, Sha512};

use crate::armor::*;

/// The creation time of every key, 2020-01-01. It is fixed, because the fingerprint covers it.
pub const OPENPGP_KEY_UNIX_SECONDS: u32 = 1_577_836_800;

const VERSION: u8 = 4;
const EDDSA_LEGACY: u8 = 22;
const SHA512: u8 = 10;
/// With its length.
const ED25519_OID: [u8; 10] = [9, 0x2b, 6, 1, 4, 1, 0xda, 0x47, 0x0f, 1];
/// The bit count of the point, and the prefix of its native encoding.
const POINT_PREFIX: [u8; 3] = [1, 7, 0x40];

// The first byte of a packet.
const SIGNATURE_PACKET: u8 = 0xc2;
const PUBLIC_KEY_PACKET: u8 = 0xc6;
const USER_ID_PACKET: u8 = 0xcd;

// Signature types.
const BINARY_DOCUMENT: u8 = 0x00;
const TEXT_DOCUMENT: u8 = 0x01;
const POSITIVE_CERTIFICATION: u8 = 0x13;

// Each subpacket starts with its length and type.
const CREATION_TIME_SUBPACKET: [u8; 2] = [5, 2];
const ISSUER_KEY_ID_SUBPACKET: [u8; 2] = [9, 16];
const ISSUER_FINGERPRINT_SUBPACKET: [u8; 3] = [22, 33, VERSION];
/// The key may certify and sign.
const KEY_FLAGS_SUBPACKET: [u8; 3] = [2, 27, 0b11];

/// Returns the digest that the group signs (section 5.2.4).
pub(crate) fn compute_message(statement: &OpenpgpStatement) -> [u8; 64] {
    let mut hasher = Sha512::new();
    match statement {
        OpenpgpStatement::Detached(document) => hasher.update(&document.payload),
        OpenpgpStatement::Cleartext(document) => {
            hasher.update(canonicalize_cleartext(&document.payload))
        }
        OpenpgpStatement::Certification {
            public_key,
            user_id,
        } => {
            hasher.update(encode_hashed_key(public_key));
            hasher.update([0xb4]);
            hasher.update((user_id.len() as u32).to_be_bytes());
            hasher.update(user_id.as_bytes());
        }
    }
    let hashed_fields = encode_hashed_fields(statement);
    hasher.update(&hashed_fields);
    hasher.update([VERSION, 0xff]);
    hasher.update((hashed_fields.len() as u32).to_be_bytes());
    hasher.finalize().into()
}

/// Returns the armored signature, the signed text, or the key with its self-certification.
pub(crate) fn encode_file(
    statement: &OpenpgpStatement,
    key: &PublicKey,
    signature: &Signature,
) -> String {
    let packet = encode_openpgp_signature(statement, key, signature);
    match statement {
        OpenpgpStatement::Detached(_) => encode_armor(SIGNATURE_LABEL, &packet),
        OpenpgpStatement::Cleartext(document) => {
            Cleartext::new(&document.payload).encode() + &encode_armor(SIGNATURE_LABEL, &packet)
        }
        OpenpgpStatement::Certification { user_id, .. } => {
            let key_packet = encode_packet(PUBLIC_KEY_PACKET, &encode_key(key));
            let user_id_packet = encode_packet(USER_ID_PACKET, user_id.as_bytes());
            encode_armor(KEY_LABEL, &[key_packet, user_id_packet, packet].concat())
        }
    }
}

/// Its last 8 bytes are the key id.
pub fn compute_openpgp_fingerprint(key: &PublicKey) -> [u8; 20] {
    Sha1::digest(encode_hashed_key(key)).into()
}

/// Returns the binary signature packet. The issuer is in its unhashed area, so that the message
/// does not depend on the key.
pub fn encode_openpgp_signature(
    statement: &OpenpgpStatement,
    key: &PublicKey,
    signature: &Signature,
) -> Vec<u8> {
    let fingerprint = compute_openpgp_fingerprint(key);
    let issuer = [
        &ISSUER_FINGERPRINT_SUBPACKET[..],
        &fingerprint,
        &ISSUER_KEY_ID_SUBPACKET,
        &fingerprint[12..],
    ];
    let body = [
        encode_hashed_fields(statement),
        prefix_length(&issuer.concat()),
        compute_message(statement)[..2].to_vec(),
        signature.0.chunks(32).flat_map(encode_mpi).collect(),
    ];
    encode_packet(SIGNATURE_PACKET, &body.concat())
}

fn encode_hashed_fields(statement: &OpenpgpStatement) -> Vec<u8> {
    let (signature_type, unix_seconds, key_flags): (_, _, &[u8]) = match statement {
        OpenpgpStatement::Detached(document) => {
            (BINARY_DOCUMENT, document.created_unix_seconds, &[])
        }
        OpenpgpStatement::Cleartext(document) => {
            (TEXT_DOCUMENT, document.created_unix_seconds, &[])
        }
        OpenpgpStatement::Certification { .. } => (
            POSITIVE_CERTIFICATION,
            OPENPGP_KEY_UNIX_SECONDS,
            &KEY_FLAGS_SUBPACKET,
        ),
    };
    let subpackets = [
        &CREATION_TIME_SUBPACKET[..],
        &unix_seconds.to_be_bytes(),
        key_flags,
    ];
    let header = vec![VERSION, signature_type, EDDSA_LEGACY, SHA512];
    [header, prefix_length(&subpackets.concat())].concat()
}

fn encode_key(key: &PublicKey) -> Vec<u8> {
    let creation_time = OPENPGP_KEY_UNIX_SECONDS.to_be_bytes();
    [
        &[VERSION][..],
        &creation_time,
        &[EDDSA_LEGACY],
        &ED25519_OID,
        &POINT_PREFIX,
        &key.0,
    ]
    .concat()
}

fn encode_hashed_key(key: &PublicKey) -> Vec<u8> {
    [vec![0x99], prefix_length(&encode_key(key))].concat()
}

fn encode_packet(first_byte: u8, body: &[u8]) -> Vec<u8> {
    assert!(
        body.len() < 192,
        "the length of each packet fits in one byte"
    );
    [&[first_byte, body.len() as u8], body].concat()
}

fn prefix_length(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

/// A multiprecision integer has its bit count and no leading zeros (section 3.2).
fn encode_mpi(bytes: &[u8]) -> Vec<u8> {
    let digits = &bytes[bytes.iter().take_while(|byte| **byte == 0).count()..];
    let leading_zero_count = digits.first().map_or(0, |byte| byte.leading_zeros() as u16);
    let bit_count = 8 * digits.len() as u16 - leading_zero_count;
    [&bit_count.to_be_bytes(), digits].concat()
}

/// Reads the body of a key packet that [`encode_file`] wrote.
pub(crate) fn parse_key_body(body: &[u8]) -> Option<PublicKey> {
    Some(PublicKey(*body.last_chunk()?)).filter(|key| encode_key(key) == body)
}

/// Reads the creation time and the value of a document signature that [`encode_file`] wrote.
/// Verification encodes the packet again and compares it.
pub(crate) fn parse_signature_body(body: &[u8]) -> Option<(u32, Signature)> {
    let mut rest = body;
    let [VERSION, _, EDDSA_LEGACY, SHA512] = *rest.split_off(..4)? else {
        return None;
    };
    let creation_time = read_field(&mut rest, 1)?.strip_prefix(&CREATION_TIME_SUBPACKET)?;
    let _unhashed_subpackets = read_field(&mut rest, 1)?;
    let _digest_prefix = rest.split_off(..2)?;
    let mut signature = [0; 64];
    for half in signature.chunks_mut(32) {
        let digits = read_field(&mut rest, 8)?;
        half[32usize.checked_sub(digits.len())?..].copy_from_slice(digits);
    }
    let unix_seconds = u32::from_be_bytes(creation_time.try_into().ok()?);
    Some((unix_seconds, Signature(signature)))
}

/// Reads a field whose 16-bit prefix counts bytes (`units_per_byte` is 1) or bits (8).
fn read_field<'a>(input: &mut &'a [u8], units_per_byte: usize) -> Option<&'a [u8]> {
    let length = u16::from_be_bytes(*input.split_off(..2)?.first_chunk()?);
    input.split_off(..usize::from(length).div_ceil(units_per_byte))
}
