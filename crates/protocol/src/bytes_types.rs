//! Fixed-size byte strings. Each is raw bytes in the canonical encoding and hex in JSON.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest, Sha256};

/// Has no branch and no table, so the compiler uses vector instructions.
fn encode_hex<'a, const N: usize>(bytes: &[u8; N], digits: &'a mut [[u8; 2]; N]) -> &'a str {
    for (pair, byte) in digits.iter_mut().zip(bytes) {
        *pair =
            [byte >> 4, byte & 15].map(|digit| digit + if digit < 10 { b'0' } else { b'a' - 10 });
    }
    str::from_utf8(digits.as_flattened()).expect("hex digits are ASCII")
}

macro_rules! define_bytes_type {
    ($(#[$documentation:meta])* $name:ident, $length:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(encode_hex(&self.0, &mut [[0; 2]; $length]))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)
                    .map_err(|error| format!("expected {} hex digits: {error}", 2 * $length))?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(encode_hex(&self.0, &mut [[0; 2]; $length]))
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as Deserialize>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    };
}

define_bytes_type!(
    /// A SHA-256 digest.
    Hash, 32
);
define_bytes_type!(
    /// An RFC 8032 public key.
    PublicKey, 32
);
define_bytes_type!(
    /// An RFC 8032 signature.
    Signature, 64
);
define_bytes_type!(
    /// An unvalidated point in the encoding of RFC 9591, section 6.1.
    Point, 32
);
define_bytes_type!(
    /// An unvalidated little-endian scalar.
    ScalarBytes, 32
);
define_bytes_type!(
    /// A participant identifier: a little-endian non-zero scalar. `Ord` is byte order; lists of
    /// members are sorted by [`Identifier::get_sort_key`].
    Identifier, 32
);
define_bytes_type!(
    /// Identifies one acknowledged request.
    RequestId, 16
);
define_bytes_type!(
    /// Random bits that a coordinator draws at each process start.
    BootId, 16
);

impl Hash {
    pub fn digest(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

impl Identifier {
    /// Returns big-endian bytes, whose order is the numeric order of RFC 9591 commitment lists.
    pub fn get_sort_key(&self) -> [u8; 32] {
        let mut key = self.0;
        key.reverse();
        key
    }
}
