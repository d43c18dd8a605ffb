//! The calls that publish a manifest and collect the signers' uploads. The provision crate defines their documents.

use frostproof_protocol::{Enrollment, Name, Signature, Signed};
use reqwest::Method;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Client, Error, http::Call};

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

/// What a publication sends beside the edition.
#[derive(Clone, Debug, Default)]
pub struct PublicationOptions {
    /// The registry's signature of the edition's header.
    pub header_signature: Option<Signature>,
    /// The entries whose retirement the edition may undo.
    pub reinstated_names: Vec<Name>,
}

impl From<Option<Signature>> for PublicationOptions {
    fn from(header_signature: Option<Signature>) -> Self {
        Self {
            header_signature,
            ..Self::default()
        }
    }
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

    /// Like [`Self::publish_manifest`], with `options`.
    pub async fn publish_edition(
        &self,
        signed_manifest: &impl Serialize,
        options: impl Into<PublicationOptions>,
    ) -> Result<ManifestStatus, Error> {
        let call = Call::new(Method::PUT, &["manifest"]).set_body(signed_manifest);
        self.execute_publication(call, options.into()).await
    }

    /// Like [`Self::publish_edition`], with the encoding of an `IncrementalPublication`.
    pub async fn publish_incremental_edition(
        &self,
        publication: Vec<u8>,
        options: impl Into<PublicationOptions>,
    ) -> Result<ManifestStatus, Error> {
        let call = Call::new(Method::PUT, &["manifest"])
            .set_encoded_body("application/octet-stream", publication);
        self.execute_publication(call, options.into()).await
    }

    async fn execute_publication(
        &self,
        mut call: Call,
        options: PublicationOptions,
    ) -> Result<ManifestStatus, Error> {
        if !options.reinstated_names.is_empty() {
            let names = Vec::from_iter(options.reinstated_names.iter().map(|name| &**name));
            call = call.add_header("reinstated-entries", &names.join(","))?;
        }
        if let Some(signature) = options.header_signature {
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
