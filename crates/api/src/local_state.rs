//! What this gateway has applied, loaded and heard from the leader, and the look-ups that need a
//! read barrier only if the local answer can be outdated.

use std::{io, sync::Arc};

use frostproof_protocol::{Group, Manifest, Name, PublicKey, RequestId, get_public_key};
use frostproof_store::{ClusterView, RequestStatus, StoreReader};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    barrier::ReadBarrier,
    context::ApiContext,
    edition_service::EditionService,
    group_binding::{confirm_rejection, resolve_group},
    jobs::Jobs,
    limits::LOG_TIMEOUT,
    problem::{ErrorCode, Problem},
};

pub(crate) struct LocalState {
    pub reader: StoreReader,
    pub barrier: Arc<ReadBarrier>,
    pub editions: Arc<dyn EditionService>,
    /// This gateway's node key.
    pub own_key: PublicKey,
    manifest: watch::Receiver<Arc<Manifest>>,
    cluster_view: watch::Receiver<Arc<ClusterView>>,
    jobs: Arc<Jobs>,
}

impl LocalState {
    pub fn new(context: &ApiContext, barrier: Arc<ReadBarrier>, jobs: Arc<Jobs>) -> Arc<Self> {
        Arc::new(Self {
            reader: context.reader.clone(),
            barrier,
            own_key: get_public_key(&context.node_key),
            manifest: context.manifest.clone(),
            cluster_view: context.cluster_view.clone(),
            editions: context.editions.clone(),
            jobs,
        })
    }

    pub fn get_cluster_view(&self) -> Arc<ClusterView> {
        self.cluster_view.borrow().clone()
    }

    pub fn get_manifest(&self) -> Arc<Manifest> {
        self.manifest.borrow().clone()
    }

    /// Fails if the answers of `manifest` would be wrong for longer than a load takes.
    pub fn check_edition(&self, manifest: &Manifest) -> Result<(), Problem> {
        // The file that seeds an empty disk may never be committed.
        let describe_uncommitted = || {
            let (head, serial) = (
                self.reader.get_edition_head()?,
                manifest.get_document().serial,
            );
            (serial >= head.serial && manifest.get_digest() != head.digest).then(|| {
                format!(
                    "this gateway has not loaded the committed serial {}",
                    head.serial
                )
            })
        };
        match self
            .editions
            .get_load_failure()
            .or_else(describe_uncommitted)
        {
            Some(cause) => Err(Problem::new(ErrorCode::ManifestMismatch, cause)),
            None => Ok(()),
        }
    }

    /// The read barrier omits this wait, since a large edition would stop all signing for seconds.
    pub async fn wait_for_load(&self) -> Result<(), Problem> {
        (timeout(LOG_TIMEOUT, self.editions.wait_for_load()).await)
            .map_err(|_| Problem::from_unavailable("this gateway is loading an edition"))
    }

    /// Returns an edition that was the committed one at some time after `instant`.
    pub async fn load_manifest(&self, instant: Instant) -> Result<Arc<Manifest>, Problem> {
        self.barrier.synchronize(instant).await?;
        self.wait_for_load().await?;
        let manifest = self.get_manifest();
        self.check_edition(&manifest).map(|()| manifest)
    }

    /// Returns the group, unless the cluster had bound `id` to another descriptor by `instant`.
    pub async fn load_group(&self, id: &str, instant: Instant) -> Result<Arc<Group>, Problem> {
        // A binding is immutable.
        let manifest = match self.reader.get_group_binding(id) {
            Some(_) => self.get_manifest(),
            None => self.load_manifest(instant).await?,
        };
        resolve_group(&manifest, &self.reader, id)
            .map_err(|problem| confirm_rejection(problem, &manifest, &self.reader))
    }

    /// Returns the request as it was at some time after `instant`, if `is_visible` accepts its group.
    pub async fn load_request(
        &self,
        id: RequestId,
        instant: Instant,
        is_visible: impl Fn(&Name) -> bool,
    ) -> Result<Option<RequestStatus>, Problem> {
        let stored = self.read_request(id, &is_visible).await?;
        // A finished request is immutable, but retention frees an id that is derived from a key.
        if (stored.as_ref()).is_some_and(|stored| {
            stored.outcome.is_some() && stored.header.idempotency_key.is_none()
        }) {
            return Ok(stored);
        }
        self.barrier.synchronize(instant).await?;
        self.read_request(id, is_visible).await
    }

    /// Returns the request as this gateway has applied it, if `is_visible` accepts its group.
    pub async fn read_request(
        &self,
        id: RequestId,
        is_visible: impl Fn(&Name) -> bool,
    ) -> Result<Option<RequestStatus>, Problem> {
        let reader = self.reader.clone();
        let read_locally = move || match reader.get_request(&id) {
            Ok(stored) => Ok(stored.map(|stored| (stored.header.group.clone(), Ok(stored)))),
            // An error must not reveal another group's request either.
            Err(error) => io::Result::Ok(
                (reader.get_request_summary(&id)?).map(|summary| (summary.group, Err(error))),
            ),
        };
        let Some((_, result)) =
            (self.jobs.run_read(read_locally).await?).filter(|(group, _)| is_visible(group))
        else {
            return Ok(None);
        };
        match result.map_err(Problem::from) {
            Err(problem) if problem.needs_archive => {
                let reader = self.reader.with_archive_access();
                let stored = self
                    .jobs
                    .run_archive_read(move || reader.get_request(&id))
                    .await?;
                Ok(stored.filter(|stored| is_visible(&stored.header.group)))
            }
            result => result.map(Some),
        }
    }
}
