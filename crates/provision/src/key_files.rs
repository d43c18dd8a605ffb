//! A node's key file and a signer's shares file.

use std::{collections::HashSet, fmt, path::Path};

use curve25519_dalek::{EdwardsPoint, Scalar};
use frostproof_protocol::{Identifier, Point, PublicKey, SigningKey, get_public_key};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Result,
    error::ensure,
    files::{Access, FILE_VERSION, create_file, encode_json, read_versioned_json, write_json},
};

const MAX_KEY_FILE_BYTES: u64 = 4 << 10;
const MAX_SHARES_FILE_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    public_key: PublicKey,
    #[serde(with = "secret_hex")]
    secret_key: Zeroizing<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SharesFile<T> {
    version: u32,
    shares: T,
}

/// One signer's share of one group's secret key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretShare {
    pub group_key: PublicKey,
    pub identifier: Identifier,
    /// A little-endian scalar.
    #[serde(with = "secret_hex")]
    pub secret: Zeroizing<[u8; 32]>,
}

impl SecretShare {
    pub fn compute_verifying_share(&self) -> Point {
        let secret = Zeroizing::new(Scalar::from_bytes_mod_order(*self.secret));
        Point(EdwardsPoint::mul_base(&secret).compress().0)
    }
}

impl fmt::Debug for SecretShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretShare")
            .field("group_key", &self.group_key)
            .field("identifier", &self.identifier)
            .finish_non_exhaustive()
    }
}

pub fn load_signing_key(path: impl AsRef<Path>) -> Result<SigningKey> {
    let path = path.as_ref();
    let file: KeyFile = read_versioned_json(path, Access::Secret, MAX_KEY_FILE_BYTES)?;
    let key = SigningKey::from_bytes(&file.secret_key);
    ensure!(
        get_public_key(&key) == file.public_key,
        path.display(),
        "secret_key does not match public_key: the file is corrupt"
    );
    Ok(key)
}

/// Fails if `path` exists: a key cannot be recomputed.
pub fn save_signing_key(path: impl AsRef<Path>, key: &SigningKey) -> Result<()> {
    let file = KeyFile {
        version: FILE_VERSION,
        public_key: get_public_key(key),
        secret_key: Zeroizing::new(key.to_bytes()),
    };
    create_file(path.as_ref(), Access::Secret, &encode_json(&file))
}

/// The caller checks each share against its verifying share in the manifest.
pub fn load_key_shares(path: impl AsRef<Path>) -> Result<Vec<SecretShare>> {
    let path = path.as_ref();
    let file: SharesFile<Vec<SecretShare>> =
        read_versioned_json(path, Access::Secret, MAX_SHARES_FILE_BYTES)?;
    let mut group_keys = HashSet::with_capacity(file.shares.len());
    for (index, share) in file.shares.iter().enumerate() {
        ensure!(
            group_keys.insert(share.group_key),
            path.display(),
            "shares[{index}]: group_key {} is repeated",
            share.group_key
        );
    }
    Ok(file.shares)
}

/// Replaces the file, so `shares` must include the shares that it already holds.
pub fn save_key_shares(path: impl AsRef<Path>, shares: &[SecretShare]) -> Result<()> {
    let file = SharesFile {
        version: FILE_VERSION,
        shares,
    };
    write_json(path.as_ref(), Access::Secret, &file)
}

/// Serde adapter that zeroizes its temporary text and keeps the value out of errors.
mod secret_hex {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use zeroize::Zeroizing;

    pub fn serialize<S: Serializer>(secret: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&Zeroizing::new(hex::encode(secret)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Zeroizing<[u8; 32]>, D::Error> {
        let text = Zeroizing::new(String::deserialize(deserializer)?);
        let mut secret = Zeroizing::new([0; 32]);
        hex::decode_to_slice(&*text, &mut *secret)
            .map_err(|_| de::Error::custom("expected 64 hex digits"))?;
        Ok(secret)
    }
}
