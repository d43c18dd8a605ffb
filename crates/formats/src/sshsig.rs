//! OpenSSH's detached signatures (`PROTOCOL.sshsig`).

use frostproof_protocol::{DigestAlgorithm, PublicKey, Signature};
use ssh_key::{Algorithm, HashAlg, LineEnding, SshSig};

use crate::public_key::{convert_from_ssh, convert_to_ssh};

/// The namespace that `ssh-keygen` recommends for files.
pub const FILE_NAMESPACE: &str = "file";

pub(crate) const ARMOR_HEADER: &[u8] = b"-----BEGIN SSH SIGNATURE-----";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ArmoredSignature {
    pub key: PublicKey,
    pub namespace: String,
    pub hash_algorithm: DigestAlgorithm,
    pub signature: Signature,
}

pub(crate) fn convert_algorithm(algorithm: DigestAlgorithm) -> HashAlg {
    match algorithm {
        DigestAlgorithm::Sha256 => HashAlg::Sha256,
        DigestAlgorithm::Sha512 => HashAlg::Sha512,
    }
}

/// Unlike the library's encoder this accepts any statement, so that unvalidated input cannot panic.
pub(crate) fn encode_message(
    namespace: &str,
    algorithm: DigestAlgorithm,
    digest: &[u8],
) -> Vec<u8> {
    let algorithm = convert_algorithm(algorithm);
    let reserved = b"";
    let mut message = b"SSHSIG".to_vec();
    for field in [
        namespace.as_bytes(),
        reserved,
        algorithm.as_str().as_bytes(),
        digest,
    ] {
        let length = u32::try_from(field.len()).expect("no statement field reaches 4 GiB");
        message.extend_from_slice(&length.to_be_bytes());
        message.extend_from_slice(field);
    }
    message
}

impl ArmoredSignature {
    pub fn encode(&self) -> ssh_key::Result<String> {
        SshSig::new(
            convert_to_ssh(&self.key),
            &self.namespace,
            convert_algorithm(self.hash_algorithm),
            ssh_key::Signature::new(Algorithm::Ed25519, self.signature.0)?,
        )?
        .to_pem(LineEnding::LF)
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, String> {
        let parsed = SshSig::from_pem(bytes).map_err(|error| error.to_string())?;
        let hash_algorithm = match parsed.hash_alg() {
            HashAlg::Sha256 => DigestAlgorithm::Sha256,
            HashAlg::Sha512 => DigestAlgorithm::Sha512,
            other => return Err(format!("unsupported hash algorithm {other}")),
        };
        let key = convert_from_ssh(parsed.public_key())?;
        let signature = match (parsed.algorithm(), parsed.signature_bytes().try_into()) {
            (Algorithm::Ed25519, Ok(bytes)) => Signature(bytes),
            (algorithm, _) => {
                return Err(format!(
                    "the signature type is {algorithm}, expected ssh-ed25519"
                ));
            }
        };
        Ok(Self {
            key,
            namespace: parsed.namespace().to_owned(),
            hash_algorithm,
            signature,
        })
    }
}
