//! The calls that publish a manifest and enroll in it. The provision crate defines their documents.

use bytes::Bytes;
use frostproof_protocol::{Enrollment, Hash, Name, Signature, Signed};
use reqwest::Method;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Client, Error,
    http::{Call, compute_deadline},
};

/// Covers the validation of a manifest whose groups are all new.
const PUBLICATION_WAIT_SECONDS: u64 = 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestStatus {
    pub serial: u64,
    pub published_serial: Option<u64>,
    pub nodes: Vec<NodeSerial>,
    /// The gateways that have loaded another edition under `serial`.
    pub conflicting_gateways: Vec<Name>,
    /// The same for coordinators.
    pub conflicting_coordinators: Vec<Name>,
    /// The same for signers. Release 0.3.0 omits the field.
    #[serde(default)]
    pub conflicting_signers: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSerial {
    pub name: Name,
    pub role: String,
    /// `None` if the node has no link to the gateway, or runs release 0.1.
    pub serial: Option<u64>,
}

/// What one signer has uploaded. `S` is the type of `public-shares.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Uploads<S> {
    pub public_shares: Option<S>,
    pub enrollment: Option<Signed<Enrollment>>,
}

/// These calls need an admin token.
impl Client {
    /// Returns once the edition is committed.
    ///
    /// A refusal after an attempt with an unknown outcome is returned as [`Error::Timeout`].
    pub async fn publish_manifest(
        &self,
        signed_manifest: &impl Serialize,
    ) -> Result<ManifestStatus, Error> {
        self.publish_edition(signed_manifest, None).await
    }

    /// Like [`Self::publish_manifest`], with the registry's signature of the edition's header.
    pub async fn publish_edition(
        &self,
        signed_manifest: &impl Serialize,
        header_signature: Option<Signature>,
    ) -> Result<ManifestStatus, Error> {
        let call = Call::new(Method::PUT, &["manifest"]).set_body(signed_manifest);
        self.execute_publication(call, header_signature).await
    }

    /// Like [`Self::publish_edition`], with the encoding of an `IncrementalPublication`.
    pub async fn publish_incremental_edition(
        &self,
        publication: Vec<u8>,
        header_signature: Option<Signature>,
    ) -> Result<ManifestStatus, Error> {
        let call = Call::new(Method::PUT, &["manifest"])
            .set_encoded_body("application/octet-stream", publication);
        self.execute_publication(call, header_signature).await
    }

    async fn execute_publication(
        &self,
        mut call: Call,
        header_signature: Option<Signature>,
    ) -> Result<ManifestStatus, Error> {
        if let Some(signature) = header_signature {
            call = call.add_header("edition-header-signature", &signature.to_string())?;
        }
        self.execute_lookup(call.mark_publication().set_wait(PUBLICATION_WAIT_SECONDS))
            .await?
            .parse_body()
    }

    pub async fn get_manifest_status(&self) -> Result<ManifestStatus, Error> {
        self.fetch(&["manifest", "status"]).await?.parse_body()
    }

    pub async fn list_uploads<S: DeserializeOwned>(&self) -> Result<Vec<Uploads<S>>, Error> {
        self.fetch_all_pages("uploads").await
    }

    /// Like [`Self::list_uploads`], without the enrollments.
    pub async fn list_public_shares<T: DeserializeOwned>(&self) -> Result<Vec<Uploads<T>>, Error> {
        let create_call =
            || Call::new(Method::GET, &["uploads"]).add_query("enrollments", Some(false));
        self.fetch_pages_of(create_call, "uploads").await
    }
}

/// These calls need a token that a signer's operator key has signed.
impl Client {
    /// Returns the signer's extract with the registry's signature, unverified.
    pub async fn get_signer_manifest(&self) -> Result<Bytes, Error> {
        Ok(self.fetch(&["signer", "manifest"]).await?.body)
    }

    /// Like [`Self::get_signer_manifest`], but returns an incremental edition as a `SignedChange`
    /// from the extract whose content has `base_hash`.
    pub async fn get_signer_manifest_or_change(&self, base_hash: Hash) -> Result<Bytes, Error> {
        let call = Call::new(Method::GET, &["signer", "manifest"])
            .add_header("base-content-hash", &base_hash.to_string())?;
        Ok(self.execute_lookup(call.mark_extract()).await?.body)
    }

    pub async fn upload_public_shares(&self, public_shares: &impl Serialize) -> Result<(), Error> {
        let deadline = compute_deadline(self.lookup_timeout);
        loop {
            let call = Call::new(Method::POST, &["signer", "public-shares"])
                .require_revision(self.get_public_shares_revision().await?)
                .set_body(public_shares);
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
        match self.fetch(&["signer", "public-shares", "revision"]).await {
            Err(Error::Rejected(problem)) if problem.code == "path_not_found" => Ok(None),
            result => Ok(Some(result?.parse_body::<Body>()?.revision)),
        }
    }

    pub async fn upload_enrollment(&self, enrollment: &Signed<Enrollment>) -> Result<(), Error> {
        let call = Call::new(Method::PUT, &["signer", "enrollment"]).set_body(enrollment);
        self.execute_lookup(call.mark_idempotent()).await.map(drop)
    }
}
