//! The setup calls of a signer's operator. The provision crate defines their documents and their token.

use bytes::Bytes;
use frostproof_protocol::{
    Enrollment, Hash, Name, PublicSharesUpload, Signed, SigningKey, TokenBinding,
};
use reqwest::Method;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Client, Error,
    http::{Call, compute_deadline},
};

/// A signer's operator key, and the deployment in which its calls count.
#[derive(Clone)]
pub struct OperatorIdentity {
    pub key: SigningKey,
    pub deployment_id: Name,
}

/// These calls need a token that a signer's operator key has signed, and
/// [`ClientOptions::operator_identity`](crate::ClientOptions::operator_identity).
impl Client {
    /// Returns the deployment that the gateway claims to serve, or `None` from one of release 0.4.0.
    /// It needs only the token.
    pub async fn get_claimed_deployment(&self) -> Result<Option<Name>, Error> {
        #[derive(Deserialize)]
        struct Body {
            deployment_id: Name,
        }
        let body: Option<Body> = self.fetch_if_supported(&["signer", "deployment"]).await?;
        Ok(body.map(|body| body.deployment_id))
    }

    /// Returns the signer's extract with the registry's signature, unverified.
    pub async fn get_signer_manifest(&self) -> Result<Bytes, Error> {
        let call = self.create_operator_call(Method::GET, &["signer", "manifest"])?;
        Ok(self.execute_lookup(call).await?.body)
    }

    /// Like [`Self::get_signer_manifest`], but returns an incremental edition as a `SignedChange`
    /// from the extract whose content has `base_hash`.
    pub async fn get_signer_manifest_or_change(&self, base_hash: Hash) -> Result<Bytes, Error> {
        let call = (self.create_operator_call(Method::GET, &["signer", "manifest"])?)
            .add_header("base-content-hash", &base_hash.to_string())?;
        Ok(self.execute_lookup(call.mark_extract()).await?.body)
    }

    pub async fn upload_public_shares(&self, public_shares: &impl Serialize) -> Result<(), Error> {
        let deadline = compute_deadline(self.lookup_timeout);
        let body = serde_json::to_vec(public_shares).expect("a request body has only string keys");
        loop {
            let revision = self.get_public_shares_revision().await?;
            let mut call = (self
                .create_operator_call(Method::POST, &["signer", "public-shares"])?)
            .require_revision(revision)
            .set_encoded_body("application/json", body.clone());
            if let Some((OperatorIdentity { key, deployment_id }, _)) = &self.operator {
                let upload = PublicSharesUpload::new(deployment_id, revision, &body);
                let signature = Signed::sign(upload, key).signature.to_string();
                call = call.add_header(PublicSharesUpload::SIGNATURE_FIELD, &signature)?;
            }
            match (self.gateways.execute(&call.mark_idempotent(), deadline)).await {
                // Another upload was stored meanwhile, and this one adds to it.
                Err(error) if error.is_revision_changed() => {}
                result => return result.map(drop),
            }
        }
    }

    /// Returns `None` from a gateway of release 0.4.0.
    async fn get_public_shares_revision(&self) -> Result<Option<u64>, Error> {
        #[derive(Deserialize)]
        struct Body {
            revision: u64,
        }
        let body: Option<Body> =
            (self.fetch_if_supported(&["signer", "public-shares", "revision"])).await?;
        Ok(body.map(|body| body.revision))
    }

    /// Returns the signer's enrollments that the gateways hold, unverified. Release 0.4.0 returns none.
    pub async fn list_own_enrollments(&self) -> Result<Vec<Signed<Enrollment>>, Error> {
        #[derive(Deserialize)]
        struct Body {
            enrollments: Vec<Signed<Enrollment>>,
        }
        let body: Option<Body> = self.fetch_if_supported(&["signer", "enrollments"]).await?;
        Ok(body.map_or(Vec::new(), |body| body.enrollments))
    }

    pub async fn upload_enrollment(&self, enrollment: &Signed<Enrollment>) -> Result<(), Error> {
        let call = self.create_operator_call(Method::PUT, &["signer", "enrollment"])?;
        (self
            .execute_lookup(call.set_body(enrollment).mark_idempotent())
            .await)
            .map(drop)
    }

    /// Returns `None` if the gateway's release lacks `path`.
    async fn fetch_if_supported<T: DeserializeOwned>(
        &self,
        path: &[&str],
    ) -> Result<Option<T>, Error> {
        match (self.execute_lookup(self.create_operator_call(Method::GET, path)?)).await {
            Err(Error::Rejected(problem)) if problem.code == "path_not_found" => Ok(None),
            result => Ok(Some(result?.parse_body()?)),
        }
    }

    fn create_operator_call(&self, method: Method, path: &[&str]) -> Result<Call, Error> {
        let call = Call::new(method, path);
        let Some((OperatorIdentity { key, deployment_id }, token)) = &self.operator else {
            return Ok(call);
        };
        let binding = Signed::sign(TokenBinding::new(deployment_id, token), key);
        call.add_header(
            TokenBinding::SIGNATURE_FIELD,
            &binding.signature.to_string(),
        )
    }
}
