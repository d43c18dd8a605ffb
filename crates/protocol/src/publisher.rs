//! Trusted publishers: which CI jobs may sign, and what such a job signs with its ephemeral key.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use crate::{
    Canonical, GroupDescriptor, Hash, Name, PublicKey, SigningKey, get_public_key, sign_message,
};

/// The claims of an ID token whose values are strings, numbers or booleans, each as text.
pub type Claims = BTreeMap<String, String>;

/// The claims that identify a repository or its owner, and that no later owner of a name inherits.
/// The first two are those of GitHub Actions, and the others those of GitLab CI.
pub const IMMUTABLE_CLAIM_NAMES: [&str; 4] = [
    "repository_id",
    "repository_owner_id",
    "project_id",
    "namespace_id",
];

/// The ID tokens that one publisher's jobs get.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublisherRule {
    pub issuer: String,
    /// A token must have each. In a value, `*` matches any text and `?` any character.
    pub claims: Claims,
    /// How long a job's authorizations outlive its token.
    pub authorization_seconds: u32,
}

impl Canonical for PublisherRule {
    const DOMAIN_TAG: &'static str = "frostproof/v1/publisher-rule";
}

impl PublisherRule {
    pub const DEFAULT_AUTHORIZATION_SECONDS: u32 = 3600;

    /// Returns the key under which a manifest lists this publisher as a requester. It is the rule's
    /// hash, mapped to the curve, so it commits to the rule and nobody has its private key.
    pub fn compute_requester_key(&self) -> PublicKey {
        let mut hash = self.compute_hash();
        loop {
            if let Some(point) = CompressedEdwardsY(hash.0).decompress()
                && !point.is_small_order()
            {
                return PublicKey(point.mul_by_cofactor().compress().0);
            }
            hash = Hash::digest(&hash.0);
        }
    }

    /// Returns the name of the first required claim that `claims` does not satisfy.
    pub fn find_mismatch(&self, claims: &Claims) -> Option<&str> {
        if claims.get("iss") != Some(&self.issuer) {
            return Some("iss");
        }
        (self.claims.keys().map(String::as_str))
            .find(|&name| !(claims.get(name)).is_some_and(|value| self.matches_claim(name, value)))
    }

    /// Returns whether the rule requires the claim `name`, and `value` satisfies it.
    pub fn matches_claim(&self, name: &str, value: &str) -> bool {
        (self.claims.get(name))
            .is_some_and(|pattern| value == pattern || WildMatch::new(pattern).matches(value))
    }
}

/// Yields the name and the value of each of [`IMMUTABLE_CLAIM_NAMES`] in `claims`.
pub fn iter_immutable_claims(claims: &Claims) -> impl Iterator<Item = (&'static str, &str)> {
    (IMMUTABLE_CLAIM_NAMES.into_iter()).filter_map(|name| Some((name, claims.get(name)?.as_str())))
}

/// Returns the audience of a job's ID token. With `job_key`, the token is bound to that key.
pub fn format_audience(deployment_id: &Name, job_key: Option<&PublicKey>) -> String {
    match job_key {
        Some(key) => format!("frostproof:{deployment_id}:{}", Hash::digest(&key.0)),
        None => format!("frostproof:{deployment_id}"),
    }
}

/// Signed by a job's key, for the gateways alone. Members see a bound token, but never this signature.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PossessionProof {
    pub token_hash: Hash,
}

impl Canonical for PossessionProof {
    const DOMAIN_TAG: &'static str = "frostproof/v1/possession-proof";
}

/// Returns the bearer value with which the holder of `job_key` presents a token that is bound to it.
pub fn format_bound_bearer(token: &str, job_key: &SigningKey) -> String {
    let proof = PossessionProof {
        token_hash: Hash::digest(token.as_bytes()),
    };
    let signature = sign_message(job_key, &proof.to_canonical_bytes());
    format!("{token}~{}~{signature}", get_public_key(job_key))
}

/// What a job's key signs in place of an [`Authorization`](crate::Authorization). It names the group
/// by its id, since a job has no manifest, and a gateway could give it another group's descriptor hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobAuthorization {
    pub deployment_id: Name,
    pub group_id: Name,
    pub statement_hash: Hash,
}

impl Canonical for JobAuthorization {
    const DOMAIN_TAG: &'static str = "frostproof/v1/job-authorization";
}

impl JobAuthorization {
    pub fn new(descriptor: &GroupDescriptor, statement_hash: Hash) -> Self {
        Self {
            deployment_id: descriptor.deployment_id.clone(),
            group_id: descriptor.group_id.clone(),
            statement_hash,
        }
    }
}
