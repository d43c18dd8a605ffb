//! The Dead Simple Signing Envelope, version 1.

use std::io::{self, Write};

use base64::{
    Engine, alphabet,
    engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig},
};
use bytes::Bytes;
use frostproof_protocol::{PublicKey, Signature, json::base64_bytes};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::compute_key_id;

/// The specification requires readers to ignore unknown fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DsseEnvelope {
    #[serde(rename = "payloadType")]
    pub payload_type: String,
    #[serde(
        serialize_with = "base64_bytes::serialize",
        deserialize_with = "deserialize_base64"
    )]
    pub payload: Bytes,
    pub signatures: Vec<DsseSignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DsseSignature {
    /// An unauthenticated hint. Never empty in our output, since securesystemslib rejects that.
    #[serde(default, deserialize_with = "deserialize_key_id")]
    pub keyid: String,
    #[serde(
        serialize_with = "base64_bytes::serialize",
        deserialize_with = "deserialize_base64"
    )]
    pub sig: Bytes,
}

pub fn build_dsse_envelope(
    payload_type: &str,
    payload: &[u8],
    group_key: &PublicKey,
    signature: &Signature,
) -> DsseEnvelope {
    DsseEnvelope {
        payload_type: payload_type.to_owned(),
        payload: Bytes::copy_from_slice(payload),
        signatures: vec![DsseSignature {
            keyid: compute_key_id(group_key),
            sig: Bytes::copy_from_slice(&signature.0),
        }],
    }
}

/// Returns the pre-authentication encoding, which is the signed message.
pub(crate) fn encode_message(payload_type: &str, payload: &[u8]) -> Vec<u8> {
    let [mut type_digits, mut payload_digits] = [[0; 20]; 2];
    [
        b"DSSEv1 ",
        format_decimal(payload_type.len(), &mut type_digits),
        b" ",
        payload_type.as_bytes(),
        b" ",
        format_decimal(payload.len(), &mut payload_digits),
        b" ",
        payload,
    ]
    .concat()
}

fn format_decimal(value: usize, buffer: &mut [u8; 20]) -> &[u8] {
    let mut cursor = io::Cursor::new(&mut buffer[..]);
    write!(cursor, "{value}").expect("a length has at most 20 digits");
    let length = cursor.position() as usize;
    &buffer[..length]
}

/// The envelope is protobuf's JSON, in which null is a field's default.
fn deserialize_key_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

/// The specification requires readers to accept both the standard and the URL-safe alphabet.
fn deserialize_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    const ENGINE: GeneralPurpose = GeneralPurpose::new(
        &alphabet::STANDARD,
        GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
    );
    let text = String::deserialize(deserializer)?;
    ENGINE
        .decode(text.replace('-', "+").replace('_', "/"))
        .map(Bytes::from)
        .map_err(|error| de::Error::custom(format_args!("invalid base64: {error}")))
}
