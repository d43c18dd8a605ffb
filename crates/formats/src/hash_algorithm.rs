//! The hash functions that can bind a signature to a file.

use frostproof_protocol::DigestAlgorithm;
use sha2::digest::DynDigest;

/// A hash function without a known collision attack. It compares by name.
#[derive(Clone, Copy, Debug)]
pub struct HashAlgorithm {
    /// As in an in-toto digest set.
    pub name: &'static str,
    pub(crate) create_hasher: fn() -> Box<dyn DynDigest>,
}

impl HashAlgorithm {
    pub const SHA256: Self = Self::new::<sha2::Sha256>("sha256");
    pub const SHA512: Self = Self::new::<sha2::Sha512>("sha512");
    pub const BLAKE2B: Self = Self::new::<blake2::Blake2b512>("blake2b");

    pub const ALL: [Self; 12] = [
        Self::new::<sha2::Sha224>("sha224"),
        Self::SHA256,
        Self::new::<sha2::Sha384>("sha384"),
        Self::SHA512,
        Self::new::<sha2::Sha512_224>("sha512_224"),
        Self::new::<sha2::Sha512_256>("sha512_256"),
        Self::new::<sha3::Sha3_224>("sha3_224"),
        Self::new::<sha3::Sha3_256>("sha3_256"),
        Self::new::<sha3::Sha3_384>("sha3_384"),
        Self::new::<sha3::Sha3_512>("sha3_512"),
        Self::BLAKE2B,
        Self::new::<blake2::Blake2s256>("blake2s"),
    ];

    const fn new<D: DynDigest + Default + 'static>(name: &'static str) -> Self {
        Self {
            name,
            create_hasher: || Box::new(D::default()),
        }
    }

    pub fn get_digest_bytes(self) -> usize {
        (self.create_hasher)().output_size()
    }
}

impl PartialEq for HashAlgorithm {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl From<DigestAlgorithm> for HashAlgorithm {
    fn from(algorithm: DigestAlgorithm) -> Self {
        match algorithm {
            DigestAlgorithm::Sha256 => Self::SHA256,
            DigestAlgorithm::Sha512 => Self::SHA512,
        }
    }
}
