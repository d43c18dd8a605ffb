//! What the API needs from the part of the gateway that commits and loads editions of the manifest.

use bytes::Bytes;
use frostproof_protocol::{Hash, Name, Signature};
use futures::future::BoxFuture;

#[derive(Clone, Debug, thiserror::Error)]
pub enum PublicationError {
    /// The edition is not committed, and a repetition alone does not help.
    #[error("{0}")]
    Refused(String),
    /// The edition may be committed.
    #[error("{0}")]
    Unavailable(String),
    #[error("the token was revoked")]
    Unauthorized,
}

pub trait EditionService: Send + Sync + 'static {
    /// Commits the `SignedManifest` or `IncrementalPublication` in `body` unless the token is revoked first, and returns its
    /// serial once this gateway has loaded it. It may undo the retirement of only `reinstated_names`.
    fn publish_edition(
        &self,
        body: Bytes,
        header_signature: Option<Signature>,
        token_hash: Hash,
        reinstated_names: Vec<Name>,
    ) -> BoxFuture<'static, Result<u64, PublicationError>>;

    /// Returns once the load of the edition in the local state has ended, even if it has failed.
    fn wait_for_load(&self) -> BoxFuture<'_, ()>;

    /// Returns why this gateway cannot run the committed edition.
    fn get_load_failure(&self) -> Option<String>;
}
