//! What shows a third party that a publisher's job authorized a statement.

use frostproof_protocol::{
    Canonical, Claims, GroupDescriptor, Hash, JobAuthorization, PublisherRule, RequesterSignature,
    format_audience, verify_signature,
};
use jsonwebtoken::jwk::Jwk;
use serde::{Deserialize, Serialize};

use crate::{IdToken, IssuerKey, TokenError};

/// The content of a signer's `jobs/TOKEN_HASH.json`. The token is bound, so it is no credential.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobProof {
    pub version: u32,
    pub rule: PublisherRule,
    pub token: String,
    /// As the member fetched it from `rule.issuer`. Nothing here proves that it is the issuer's.
    pub issuer_key: Jwk,
}

impl JobProof {
    pub const VERSION: u32 = 1;

    /// Returns the job's claims. The caller checks that the group lists `rule.compute_requester_key()`,
    /// and that `issuer_key` is the issuer's. No time is checked, since an authorization has none.
    pub fn verify(
        &self,
        descriptor: &GroupDescriptor,
        statement_hash: Hash,
        authorization: &RequesterSignature,
    ) -> Result<Claims, TokenError> {
        let fail = |cause: String| Err(TokenError::Invalid(cause));
        if self.version != Self::VERSION {
            return fail(format!(
                "its proof has version {}, expected {}",
                self.version,
                Self::VERSION
            ));
        }
        let job_key = &authorization.requester_key;
        let token = IdToken::parse(
            &self.token,
            &format_audience(&descriptor.deployment_id, Some(job_key)),
        )?;
        let Some(key) = IssuerKey::from_jwk(self.issuer_key.clone()) else {
            return fail("issuer_key is no RS256 or ES256 key".to_owned());
        };
        token.check_signature(&key)?;
        let claims = token.select_claims(&self.rule);
        if let Some(name) = self.rule.find_mismatch(&claims) {
            return fail(format!("its claim {name} does not match the rule"));
        }
        let message = JobAuthorization::new(descriptor, statement_hash).to_canonical_bytes();
        match verify_signature(job_key, &message, &authorization.signature) {
            Ok(()) => Ok(claims.into_owned()),
            Err(_) => fail(format!(
                "its key has not authorized the statement {statement_hash}"
            )),
        }
    }
}
