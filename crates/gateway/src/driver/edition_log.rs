//! Commits editions to the replicated log, and waits for their loads.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use frostproof_api::{EditionService, PublicationError};
use frostproof_distribution::Publisher;
use frostproof_protocol::{
    Canonical, Hash, Manifest, Name, PublicKey, Signature, json::parse_json,
};
use frostproof_provision::{
    IncrementalPublication, Transition, publication::SignedManifest, summarize_names,
};
use frostproof_replication::{PrepareError, ReadBarrierError, Replica};
use frostproof_store::{Command, EDITION_COMMAND_VERSION, EditionCommands, Response, StoreReader};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
};

use super::{
    edition_files::EditionFiles,
    edition_loader::{LoadState, offer_header},
    setup::list_peers,
};
use crate::{Edition, EditionSignatures, check_successor, editions::FileReports};

/// About 1 MiB in the log ahead of a new request.
const MAX_CONCURRENT_CHUNK_COUNT: usize = 16;
/// A conflict is followed by an attempt that finds the edition committed, or refuses it.
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Clone)]
pub(super) struct EditionLog {
    pub own_key: PublicKey,
    pub replica: Replica,
    pub reader: StoreReader,
    pub files: EditionFiles,
    pub publisher: Arc<Publisher>,
    pub manifest: watch::Receiver<Arc<Manifest>>,
    pub load_state: watch::Receiver<LoadState>,
    /// A publication holds several copies of a manifest, so they run in turn.
    pub publication_lock: Arc<Mutex<()>>,
}

/// Who vouches for an edition.
#[derive(Clone)]
pub(super) enum Authority {
    /// The registry's signature, and the admin token with this hash, whose holder has named the
    /// retirements that the edition may undo.
    Token {
        token_hash: Hash,
        reinstated_names: Vec<Name>,
    },
    /// The gateways' files.
    Files,
}

fn create_unavailable_error(cause: impl std::fmt::Display) -> PublicationError {
    PublicationError::Unavailable(format!("{cause:#}"))
}

fn create_refusal(cause: anyhow::Error) -> PublicationError {
    PublicationError::Refused(format!("{cause:#}"))
}

async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, PublicationError> + Send + 'static,
) -> Result<T, PublicationError> {
    spawn_blocking(work)
        .await
        .map_err(create_unavailable_error)?
}

impl EditionLog {
    pub(super) fn is_ready(&self) -> bool {
        frostproof_api::find_unreadiness(self.replica.get_status(), &self.reader, self).is_none()
    }

    /// Like [`Replica::read_barrier`], and waits until the load of the committed edition has ended.
    pub async fn read_barrier(&self) -> Result<(), ReadBarrierError> {
        self.replica.read_barrier().await?;
        self.wait_for_load().await;
        Ok(())
    }

    /// Returns once this gateway has loaded the committed `edition`.
    pub async fn commit_edition(
        &self,
        edition: Edition,
        authority: Authority,
    ) -> Result<(), PublicationError> {
        let _publication = self.publication_lock.lock().await;
        let edition = Arc::new(edition);
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.read_barrier()
                .await
                .map_err(create_unavailable_error)?;
            let (log, planned, planner) = (self.clone(), edition.clone(), authority.clone());
            let Some(EditionCommands { chunks, commit, .. }) =
                run_blocking(move || log.plan_commands(&planned, &planner)).await?
            else {
                return Ok(());
            };
            self.prepare_members(&edition.manifest).await?;
            (stream::iter(chunks).map(|chunk| self.propose_command(chunk)))
                .buffer_unordered(MAX_CONCURRENT_CHUNK_COUNT)
                .try_for_each(async |_| Ok(()))
                .await?;
            let (log, manifest) = (self.clone(), edition.manifest.clone());
            run_blocking(move || {
                log.protect_single_gateway(&manifest)
                    .map_err(create_refusal)
            })
            .await?;
            let commit = match authority {
                Authority::Token { token_hash, .. } => commit.require_token(token_hash),
                Authority::Files => commit,
            };
            match self.propose_command(commit).await? {
                Response::Applied => {
                    return self.read_barrier().await.map_err(create_unavailable_error);
                }
                Response::Unauthorized => {
                    // The log may apply a command twice, and report the second response.
                    self.read_barrier()
                        .await
                        .map_err(create_unavailable_error)?;
                    return (self.reader.is_committed_edition(&edition.manifest))
                        .then_some(())
                        .ok_or(PublicationError::Unauthorized);
                }
                _ => {}
            }
        }
        Err(create_unavailable_error(
            "other publications were committed during the call",
        ))
    }

    async fn publish_signed_manifest(
        self,
        body: Bytes,
        header_signature: Option<Signature>,
        authority: Authority,
    ) -> Result<u64, PublicationError> {
        let verify = || {
            let (log, body) = (self.clone(), body.clone());
            run_blocking(move || {
                log.verify_publication(&body, header_signature)
                    .map_err(create_refusal)
            })
        };
        let mut edition = verify().await?;
        if edition.is_none() {
            // This gateway may not have loaded the base yet.
            self.read_barrier()
                .await
                .map_err(create_unavailable_error)?;
            edition = verify().await?;
        }
        let edition = edition.ok_or_else(|| self.describe_missing_base())?;
        let serial = edition.manifest.get_document().serial;
        self.commit_edition(edition, authority).await?;
        Ok(serial)
    }

    /// Returns `None` for an incremental edition whose base this gateway lacks.
    fn verify_publication(
        &self,
        body: &[u8],
        header_signature: Option<Signature>,
    ) -> anyhow::Result<Option<Edition>> {
        let running = self.manifest.borrow().clone();
        let edition = if IncrementalPublication::is_encoding(body) {
            let candidate = self.load_state.borrow().candidate.clone();
            let bases = Vec::from_iter([&running].into_iter().chain(&candidate));
            let publication = IncrementalPublication::from_canonical_bytes(body)?;
            match Edition::from_publication(&publication, header_signature, &bases)? {
                Some(edition) => edition,
                None => return Ok(None),
            }
        } else {
            let signed: SignedManifest = parse_json(body)?;
            let manifest =
                Manifest::with_base(signed.manifest, Some(&running)).context("manifest")?;
            Edition {
                manifest: Arc::new(manifest),
                signatures: EditionSignatures {
                    json: Some(signed.signatures),
                    records: None,
                    header: header_signature,
                },
            }
        };
        edition.verify(&self.files.load_registry_keys()?)?;
        // A stolen leader does not commit its own revocation.
        offer_header(&self.replica, edition.build_signed_header());
        Ok(Some(edition))
    }

    fn describe_missing_base(&self) -> PublicationError {
        let running = self.manifest.borrow().clone();
        match self.get_load_failure() {
            Some(failure) => PublicationError::Unavailable(failure),
            None => PublicationError::Refused(format!(
                "the edition was not built on the committed serial {}: build it again, with that edition as --previous",
                running.get_document().serial
            )),
        }
    }

    /// Returns `None` if `edition` is committed. The caller has passed a read barrier.
    fn plan_commands(
        &self,
        edition: &Edition,
        authority: &Authority,
    ) -> Result<Option<EditionCommands>, PublicationError> {
        if self.reader.get_command_version() < EDITION_COMMAND_VERSION {
            return Err(create_unavailable_error(
                "this gateway accepts publications once all gateways are upgraded, vote and run the same edition; until then, install an edition by hand",
            ));
        }
        let head = self.reader.get_edition_head();
        let (running, load_state) = (
            self.manifest.borrow().clone(),
            self.load_state.borrow().clone(),
        );
        if let Some(head) = head
            && ![&running, &edition.manifest]
                .iter()
                .any(|manifest| manifest.get_digest() == head.digest)
        {
            // Only the operator can tell that a stolen key has committed it, and replaces it by hand.
            match (
                load_state.failure.filter(|_| load_state.head == Some(head)),
                authority,
            ) {
                (Some(_), Authority::Files)
                    if edition.manifest.get_digest() != running.get_digest() => {}
                (failure, _) => {
                    let cause = failure.unwrap_or_else(|| {
                        format!("serial {} was committed during the call", head.serial)
                    });
                    return Err(PublicationError::Unavailable(cause));
                }
            }
        }
        check_successor(&running, &edition.manifest).map_err(create_refusal)?;
        if let Authority::Token {
            reinstated_names, ..
        } = authority
        {
            // The build may have had an earlier edition as `--previous`.
            (Transition::new(&running, &edition.manifest).check_reinstatements(reinstated_names))
                .map_err(|error| create_refusal(error.into()))?;
            // Not final, since a report can be a second old.
            (FileReports(self.publisher.list_reported_files()).check_pinned_keys(edition))
                .map_err(create_unavailable_error)?;
        }
        if let EditionSignatures {
            json: None,
            records: Some(_),
            ..
        } = edition.signatures
            && let Some(names) = summarize_names(
                &self
                    .publisher
                    .list_nodes_of_earlier_release(&edition.manifest),
            )
        {
            return Err(PublicationError::Refused(format!(
                "{names} cannot load this edition before an upgrade: sign it without --upgraded-nodes-only"
            )));
        }
        let commands = (edition.create_commands(&self.reader, Some(&running)))
            .map_err(create_unavailable_error)?;
        // The commands replace the revision that they have read, which must be the one that was checked.
        match commands.as_ref().map(|commands| commands.revision) {
            Some(revision) if revision != head.map_or(0, |head| head.revision) + 1 => Err(
                create_unavailable_error("another edition was committed during the call"),
            ),
            _ => Ok(commands),
        }
    }

    async fn prepare_members(&self, manifest: &Manifest) -> Result<(), PublicationError> {
        let preparation =
            (self.replica).prepare_members(manifest.get_document().serial, list_peers(manifest));
        preparation.await.map_err(|error| match error {
            PrepareError::Unavailable(_) => create_unavailable_error(error),
            PrepareError::NotReady(_) => create_refusal(error.into()),
        })
    }

    /// With an old `data_dir` and an old `manifest` file, a single gateway would ask nobody and lead alone.
    fn protect_single_gateway(&self, next: &Manifest) -> anyhow::Result<()> {
        let running = self.manifest.borrow().clone();
        let next = next.get_document();
        match &running.get_document().gateways[..] {
            [only] if next.gateways.len() > 1 && only.key == self.own_key => {
                (self.files.check_manifest_outside_data_dir())
                    .and_then(|()| self.files.install_gateway_list(next))
                    .with_context(|| format!(
                        "an edition that adds peers to a single gateway must be stored outside its data_dir: install it by hand as {}, and publish it again",
                        self.files.get_manifest_path().display()
                    ))
            }
            [only] if next.gateways.len() > 1 => Err(anyhow!("publish this edition at {}", only.name)),
            _ => Ok(()),
        }
    }

    pub async fn propose_command(&self, command: Command) -> Result<Response, PublicationError> {
        let response = self.replica.propose(command.encode()).await;
        Response::decode(&response.map_err(create_unavailable_error)?)
            .map_err(create_unavailable_error)
    }
}

impl EditionService for EditionLog {
    fn wait_for_load(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let revision = self.reader.get_edition_head().map(|head| head.revision);
            let has_ended = |state: &LoadState| state.head.map(|head| head.revision) >= revision;
            if self.load_state.clone().wait_for(has_ended).await.is_err() {
                // The gateway is stopping.
                std::future::pending().await
            }
        })
    }

    fn get_load_failure(&self) -> Option<String> {
        self.load_state.borrow().failure.clone()
    }

    fn publish_edition(
        &self,
        body: Bytes,
        header_signature: Option<Signature>,
        token_hash: Hash,
        reinstated_names: Vec<Name>,
    ) -> BoxFuture<'static, Result<u64, PublicationError>> {
        let authority = Authority::Token {
            token_hash,
            reinstated_names,
        };
        (self
            .clone()
            .publish_signed_manifest(body, header_signature, authority))
        .boxed()
    }
}
