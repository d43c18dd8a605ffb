//! Validates and commits what signers upload: public shares and enrollments.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use frostproof_protocol::{Enrollment, Hash, Manifest, PublicKey, Signed, SignerEntry};
use frostproof_provision::{PublicShares, validate_enrollment};
use frostproof_store::{Command, PublicSharesRecord, Response};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    body::parse_body,
    jobs::{JobClass, Jobs},
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
};

/// Room for about 10,000 groups.
pub(crate) const MAX_UPLOAD_BYTES: usize = 4 << 20;
/// Bounds what one signer can write to the log through one gateway. An enrollment needs no such bound, since each must add a group.
const PUBLIC_SHARE_BYTES_PER_MS: u64 = 16;

pub(crate) struct Uploader {
    /// The earliest time of each signer's next upload of public shares. An upload holds the lock
    /// until its commit, so each is checked against its signer's previous one.
    next_upload_times: Mutex<HashMap<PublicKey, Instant>>,
    state: Arc<LocalState>,
    proposer: Arc<Proposer>,
    jobs: Arc<Jobs>,
}

impl Uploader {
    pub fn new(state: Arc<LocalState>, proposer: Arc<Proposer>, jobs: Arc<Jobs>) -> Arc<Self> {
        Arc::new(Self {
            next_upload_times: Mutex::default(),
            state,
            proposer,
            jobs,
        })
    }

    /// Runs `create_command` on the local state, which may lag.
    pub async fn prepare_command(
        &self,
        create_command: impl FnOnce(&LocalState) -> Result<Option<Command>, Problem> + Send + 'static,
    ) -> Result<Option<Command>, Problem> {
        let state = self.state.clone();
        self.jobs
            .run_computation(None, JobClass::LargeCall, move || create_command(&state))
            .await
    }

    /// Commits the command that `create_command` makes from the current state, if it makes one.
    pub async fn commit_upload(
        &self,
        create_command: impl FnOnce(&LocalState) -> Result<Option<Command>, Problem> + Send + 'static,
    ) -> Result<(), Problem> {
        let mut next_upload_times = self.next_upload_times.lock().await;
        self.state.load_manifest(Instant::now()).await?;
        let Some(command) = self.prepare_command(create_command).await? else {
            return Ok(());
        };
        if let Command::SavePublicShares(record) = &command {
            let now = Instant::now();
            let next_upload_at = next_upload_times.entry(record.operator_key).or_insert(now);
            if now < *next_upload_at {
                let wait_ms = (*next_upload_at - now).as_millis();
                let detail = format!("this signer may upload again in {wait_ms} ms");
                return Err(Problem::new(ErrorCode::Overloaded, detail));
            }
            *next_upload_at =
                now + Duration::from_millis(record.json.len() as u64 / PUBLIC_SHARE_BYTES_PER_MS);
        }
        if self
            .proposer
            .propose_commands(vec![command.encode()])
            .await?[0]
            == Response::Conflict
        {
            let detail = "another upload of this signer was stored meanwhile";
            return Err(Problem::new(ErrorCode::Unavailable, detail));
        }
        Ok(())
    }
}

/// Returns the stored shares, and their revision.
pub(crate) fn load_public_shares(
    state: &LocalState,
    operator_key: &PublicKey,
) -> Result<Option<(PublicShares, u64)>, Problem> {
    let Some(record) = state.reader.get_public_shares(operator_key)? else {
        return Ok(None);
    };
    Ok(Some((parse_body(&record.json)?, record.revision)))
}

pub(crate) fn create_public_shares_command(
    state: &LocalState,
    signer: &SignerEntry,
    json: &[u8],
) -> Result<Option<Command>, Problem> {
    let mut upload: PublicShares = parse_body(json)?;
    upload
        .check_origin(&signer.key)
        .map_err(Problem::from_malformed)?;
    let mut revision = 1;
    if let Some((stored, stored_revision)) = load_public_shares(state, &signer.key)? {
        upload.add_earlier_shares(stored.clone());
        if upload == stored {
            return Ok(None);
        }
        revision += stored_revision;
    }
    let manifest = state.get_manifest();
    upload
        .shares
        .retain(|id, _| manifest.get_group(id).is_none());
    let json = serde_json::to_vec(&upload).expect("every map has string keys");
    if json.len() > MAX_UPLOAD_BYTES {
        let detail = format!(
            "the signer's shares of unpublished groups are over the limit of {MAX_UPLOAD_BYTES} bytes"
        );
        return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
    }
    Ok(Some(Command::SavePublicShares(PublicSharesRecord {
        operator_key: signer.key,
        revision,
        json: json.into(),
    })))
}

pub(crate) fn create_enrollment_command(
    state: &LocalState,
    signer: &SignerEntry,
    upload: Signed<Enrollment>,
) -> Result<Option<Command>, Problem> {
    validate_enrollment(signer, &upload).map_err(Problem::from_malformed)?;
    let manifest = state.get_manifest();
    let uploaded_hashes = list_known_descriptors(&manifest, &upload);
    if uploaded_hashes.len() < upload.body.descriptor_hashes.len() {
        let detail = "the enrollment repeats a descriptor, or has one that this gateway's manifest does not list for the signer";
        return Err(Problem::new(ErrorCode::ManifestMismatch, detail));
    }
    let stored = state.reader.get_uploaded_enrollment(&signer.key)?;
    let mut is_new = true;
    for earlier in signer.enrollment.iter().chain(&stored) {
        let earlier_hashes = list_known_descriptors(&manifest, earlier);
        if !uploaded_hashes.is_superset(&earlier_hashes) {
            return Err(Problem::from_malformed(
                "the enrollment omits a group that the signer has accepted",
            ));
        }
        is_new &= uploaded_hashes != earlier_hashes;
    }
    Ok(is_new.then(|| Command::SaveEnrollment(Box::new(upload))))
}

/// Returns the accepted descriptors that `manifest` lists with the enrolling signer as a member.
fn list_known_descriptors<'a>(
    manifest: &Manifest,
    enrollment: &'a Signed<Enrollment>,
) -> HashSet<&'a Hash> {
    let Enrollment {
        operator_key,
        descriptor_hashes,
        ..
    } = &enrollment.body;
    let is_known = |hash: &&Hash| {
        (manifest.get_group_by_hash(hash))
            .is_some_and(|group| group.descriptor.find_operator(operator_key).is_some())
    };
    descriptor_hashes.iter().filter(is_known).collect()
}
