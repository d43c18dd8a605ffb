//! What a signer's operator key signs in a setup call. One key can serve several deployments, so
//! each object names the deployment, and a registry can use none of them at another.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Canonical, Hash, Name};

/// Makes a signer's bearer token valid in one deployment. The token alone authorizes nothing, and
/// keeps the form that a gateway of release 0.4.0 accepts.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct TokenBinding {
    pub deployment_id: Name,
    pub token_hash: Hash,
}

impl TokenBinding {
    pub const SIGNATURE_FIELD: &str = "deployment-signature";

    pub fn new(deployment_id: &Name, token: &str) -> Self {
        Self {
            deployment_id: deployment_id.clone(),
            token_hash: Hash::digest(token.as_bytes()),
        }
    }
}

impl Canonical for TokenBinding {
    const DOMAIN_TAG: &'static str = "frostproof/v1/signer-token-binding";
}

/// One upload of public shares. The holder of a token can neither change it nor repeat it after a later one.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PublicSharesUpload {
    pub deployment_id: Name,
    /// The call's `If-Revision`.
    pub expected_revision: Option<u64>,
    pub body_hash: Hash,
}

impl PublicSharesUpload {
    pub const SIGNATURE_FIELD: &str = "upload-signature";

    pub fn new(deployment_id: &Name, expected_revision: Option<u64>, body: &[u8]) -> Self {
        Self {
            deployment_id: deployment_id.clone(),
            expected_revision,
            body_hash: Hash::digest(body),
        }
    }
}

impl Canonical for PublicSharesUpload {
    const DOMAIN_TAG: &'static str = "frostproof/v1/public-shares-upload";
}
