//! Validates and commits what signers upload: public shares and enrollments.

use std::{collections::HashMap, sync::Arc, time::Duration};

use foldhash::HashSet;
use frostproof_protocol::{Enrollment, Hash, PublicKey, Signed, SignerEntry};
use frostproof_provision::{PublicShares, validate_enrollment};
use frostproof_store::{Command, PublicSharesRecord, Response};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    arrival::ArrivalRevision,
    body::parse_body,
    expected_revision::ExpectedRevision,
    jobs::{JobClass, Jobs},
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    proposer::Proposer,
};

/// Room for about 10,000 groups.
pub(crate) const MAX_UPLOAD_BYTES: usize = 4 << 20;
/// Room for about 200,000 groups, with which an enrollment still fits a frame of a link.
pub(crate) const MAX_ENROLLMENT_BYTES: usize = 13 << 20;
/// Bounds what one signer can write to the log through one gateway. An enrollment needs no such bound, since each must add a group.
const PUBLIC_SHARE_BYTES_PER_MS: u64 = 16;

pub(crate) struct Uploader {
    /// The earliest time of each signer's next upload of public shares. An upload holds its signer's
    /// lock until its commit, so each is checked against the previous one.
    next_upload_times: Mutex<HashMap<PublicKey, Arc<Mutex<Option<Instant>>>>>,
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
        operator_key: PublicKey,
        create_command: impl FnOnce(&LocalState) -> Result<Option<Command>, Problem> + Send + 'static,
    ) -> Result<(), Problem> {
        let signer_lock = (self
            .next_upload_times
            .lock()
            .await
            .entry(operator_key)
            .or_default())
        .clone();
        let mut next_upload_at = signer_lock.lock().await;
        self.state.load_manifest(Instant::now()).await?;
        let Some(command) = self.prepare_command(create_command).await? else {
            return Ok(());
        };
        if let Command::SavePublicShares(record) = &command {
            let now = Instant::now();
            let next_upload_at = next_upload_at.get_or_insert(now);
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
fn load_public_shares(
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
    expected_revision: ExpectedRevision,
    arrival: ArrivalRevision,
) -> Result<Option<Command>, Problem> {
    let mut upload: PublicShares = parse_body(json)?;
    upload
        .check_origin(&signer.key)
        .map_err(Problem::from_malformed)?;
    let (stored, stored_revision) = load_public_shares(state, &signer.key)?.unzip();
    let stored_revision = stored_revision.unwrap_or(0);
    if let Some(stored) = &stored {
        upload.add_earlier_shares(stored.clone());
    }
    let is_stored = stored.as_ref() == Some(&upload);
    let manifest = state.get_manifest();
    upload
        .shares
        .retain(|id, _| manifest.get_group(id).is_none());
    if is_stored || stored.as_ref() == Some(&upload) {
        return Ok(None);
    }
    expected_revision.check_revision(arrival, &state.reader, stored_revision)?;
    let json = serde_json::to_vec(&upload).expect("every map has string keys");
    if json.len() > MAX_UPLOAD_BYTES {
        let detail = format!(
            "the signer's shares of unpublished groups are over the limit of {MAX_UPLOAD_BYTES} bytes"
        );
        return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
    }
    Ok(Some(Command::SavePublicShares(PublicSharesRecord {
        operator_key: signer.key,
        revision: stored_revision + 1,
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
    let signer_index = manifest.get_peer(&signer.key).map(|peer| peer.index as u32);
    let is_known = |hash: &Hash| {
        (manifest.get_group_by_hash(hash).zip(signer_index))
            .is_some_and(|(group, index)| group.signer_indexes.contains(&index))
    };
    let hashes = &upload.body.descriptor_hashes;
    let uploaded_hashes = HashSet::from_iter(hashes);
    if uploaded_hashes.len() < hashes.len() || !hashes.iter().all(is_known) {
        let detail = "the enrollment repeats a descriptor, or has one that this gateway's manifest does not list for the signer";
        return Err(Problem::new(ErrorCode::ManifestMismatch, detail));
    }
    let stored = state.reader.get_uploaded_enrollment(&signer.key)?;
    let mut is_new = true;
    for earlier in signer.enrollment.iter().chain(&stored) {
        let earlier_hashes = HashSet::from_iter(&earlier.body.descriptor_hashes);
        if earlier_hashes
            .difference(&uploaded_hashes)
            .any(|hash| is_known(hash))
        {
            return Err(Problem::from_malformed(
                "the enrollment omits a group that the signer has accepted",
            ));
        }
        is_new &= !uploaded_hashes.is_subset(&earlier_hashes);
    }
    Ok(is_new.then(|| Command::SaveEnrollment(Box::new(upload))))
}
