//! Text encodings of a group key.

use std::str::FromStr;

use ed25519_dalek::pkcs8::{
    DecodePublicKey, EncodePublicKey, PublicKeyBytes, spki::der::pem::LineEnding,
};
use frostproof_protocol::PublicKey;
use serde::{Deserialize, Serialize};
use ssh_key::{
    HashAlg,
    public::{Ed25519PublicKey, KeyData},
};

use crate::{minisign, openpgp_file};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyFormat {
    /// A SubjectPublicKeyInfo of RFC 8410.
    Pem,
    /// One line in the format of OpenSSH's `authorized_keys`.
    Ssh,
    Hex,
    Minisign,
}

impl FromStr for KeyFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "pem" => Ok(Self::Pem),
            "ssh" => Ok(Self::Ssh),
            "hex" => Ok(Self::Hex),
            "minisign" => Ok(Self::Minisign),
            _ => Err(format!(
                "unknown key format {text:?}: expected pem, ssh, hex or minisign"
            )),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("invalid Ed25519 public key (read as {format}): {cause}")]
pub struct PublicKeyError {
    format: &'static str,
    cause: String,
}

/// Returns the OpenSSH SHA-256 fingerprint.
///
/// Go's DSSE verifiers, cosign among them, derive this id and skip a signature that has another.
pub fn compute_key_id(key: &PublicKey) -> String {
    convert_to_ssh(key).fingerprint(HashAlg::Sha256).to_string()
}

/// Returns the content of a key file, with a final newline.
pub fn encode_public_key(key: &PublicKey, format: KeyFormat) -> String {
    const CAUSE: &str = "32 bytes always have an encoding";
    match format {
        KeyFormat::Pem => PublicKeyBytes(key.0)
            .to_public_key_pem(LineEnding::LF)
            .expect(CAUSE),
        KeyFormat::Ssh => {
            let key = ssh_key::PublicKey::from(convert_to_ssh(key));
            key.to_openssh().expect(CAUSE) + "\n"
        }
        KeyFormat::Minisign => minisign::encode_public_key(key),
        KeyFormat::Hex => format!("{key}\n"),
    }
}

/// Parses any [`KeyFormat`], ignoring a byte order mark and white space around each line, or a
/// group's OpenPGP key, which may be binary or in a keyring.
pub fn parse_public_key(bytes: impl AsRef<[u8]>) -> Result<PublicKey, PublicKeyError> {
    let bytes = bytes.as_ref();
    let text = String::from_utf8_lossy(bytes);
    let text = text.trim_start_matches('\u{feff}').trim();
    let (format, result) = if openpgp_file::is_armored(bytes) || openpgp_file::is_binary_key(bytes)
    {
        ("OpenPGP", openpgp_file::parse_public_key(bytes))
    } else if text.starts_with(minisign::UNTRUSTED_PREFIX) {
        let cause = "the second line is not a public key";
        (
            "minisign",
            minisign::parse_public_key(text).ok_or(cause.into()),
        )
    } else if text.starts_with("-----") {
        let lines: Vec<_> = text.lines().map(str::trim).collect();
        let result = PublicKeyBytes::from_public_key_pem(&lines.join("\n"));
        let result = result.map(|key| PublicKey(key.0));
        ("PEM", result.map_err(|error| error.to_string()))
    } else if text.contains(' ') {
        let result = ssh_key::PublicKey::from_openssh(text).map_err(|error| error.to_string());
        (
            "OpenSSH",
            result.and_then(|key| convert_from_ssh(key.key_data())),
        )
    } else {
        ("hex", text.parse())
    };
    result.map_err(|cause| PublicKeyError { format, cause })
}

pub(crate) fn convert_to_ssh(key: &PublicKey) -> KeyData {
    KeyData::Ed25519(Ed25519PublicKey(key.0))
}

pub(crate) fn convert_from_ssh(key: &KeyData) -> Result<PublicKey, String> {
    key.ed25519()
        .map(|key| PublicKey(key.0))
        .ok_or_else(|| format!("the key type is {}, expected ssh-ed25519", key.algorithm()))
}
