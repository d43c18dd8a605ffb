//! One member's long-lived key material for one group.

use curve25519_dalek::{EdwardsPoint, Scalar};
use zeroize::Zeroizing;

use crate::{Error, Result};

/// A secret share that was checked against its verifying share.
pub struct KeyShare {
    pub(crate) identifier: Scalar,
    pub(crate) secret_share: Box<Zeroizing<Scalar>>,
    pub(crate) verifying_share: [u8; 32],
    pub(crate) group_key: [u8; 32],
}

impl KeyShare {
    /// Fails unless `secret_share` is the discrete logarithm of `verifying_share`.
    ///
    /// `group_key` is only compared with the key of each round; the manifest validates it.
    pub fn new(
        identifier: &[u8; 32],
        secret_share: &[u8; 32],
        verifying_share: &[u8; 32],
        group_key: &[u8; 32],
    ) -> Result<Self> {
        let identifier = decode_identifier(identifier)?;
        let secret_share = Box::new(Zeroizing::new(decode_scalar(secret_share, "secret_share")?));
        if EdwardsPoint::mul_base(&secret_share).compress().as_bytes() != verifying_share {
            return Err(Error::KeyShareMismatch);
        }
        Ok(Self {
            identifier,
            secret_share,
            verifying_share: *verifying_share,
            group_key: *group_key,
        })
    }

    /// Returns the member's identifier.
    pub fn get_identifier(&self) -> [u8; 32] {
        self.identifier.to_bytes()
    }
}

pub(crate) fn decode_scalar(bytes: &[u8; 32], field: &'static str) -> Result<Scalar> {
    Option::from(Scalar::from_canonical_bytes(*bytes)).ok_or(Error::InvalidScalar { field })
}

pub(crate) fn decode_identifier(bytes: &[u8; 32]) -> Result<Scalar> {
    if *bytes == [0; 32] {
        return Err(Error::ZeroIdentifier);
    }
    decode_scalar(bytes, "identifier")
}
