//! Checks requests against their token and the manifest.

use std::{mem, sync::Arc};

use frostproof_frost::MessageSigner;
use frostproof_protocol::{
    Authorization, Canonical, Group, Hash, JobAuthorization, Manifest, MemberMask, Name, Priority,
    PublicKey, RequestId, RequesterSignature, Signature, SigningKey, get_public_key,
    verify_signature,
};
use frostproof_store::{
    CallerIdentity, CommandExpiry, JobRecord, RuleChoice, StoreReader, TokenRecord,
    derive_request_id,
};
use rand::{Rng, RngExt};

use super::look_up::WaitingRequest;
use crate::{
    authentication::check_scope,
    group_binding::{check_group_ready, create_unknown_group_problem, resolve_group},
    problem::{ErrorCode, Problem},
    request_body::NewRequest,
};

/// The requests of one call, or of one chunk of a batch.
pub struct Submission {
    pub(super) token_hash: Hash,
    pub(super) requests: Vec<Result<SubmittedRequest, Problem>>,
}

/// A request in a group that its token may use.
pub(super) struct SubmittedRequest {
    pub id: RequestId,
    pub statement_hash: Hash,
    pub priority: Priority,
    pub has_idempotency_key: bool,
    /// False proves that the local store did not have `id` when the call arrived.
    pub may_be_stored: bool,
    /// An error applies only if the request is new.
    pub request: Result<ValidRequest, Problem>,
}

/// A valid request that is not admitted yet.
pub(super) struct QueuedRequest {
    pub waiting: WaitingRequest,
    pub request: ValidRequest,
}

pub(super) struct ValidRequest {
    pub id: RequestId,
    pub group: Arc<Group>,
    pub unenrolled_mask: MemberMask,
    /// Of the manifest.
    pub group_count: usize,
    pub fields: NewRequest,
    pub statement_hash: Hash,
    pub token: Arc<TokenRecord>,
    pub caller: Option<Arc<CallerIdentity>>,
    /// Set if its key has signed `fields.authorization`.
    pub job: Option<(Arc<JobRecord>, Box<RuleChoice>)>,
    pub expiry: CommandExpiry,
    pub call_id: u64,
    pub accepted_at_unix_ms: u64,
}

/// Authorizes the statements of clients that have no requester key, with the node key (P8).
pub struct Authorizer {
    signer: MessageSigner,
    requester_key: PublicKey,
}

/// The checks that depend only on the group. Consecutive requests of a group share them.
struct GroupCheck {
    name: String,
    /// An error applies even to the retry of a stored request.
    id: Result<Name, Problem>,
    group: Result<Arc<Group>, Problem>,
    unenrolled_mask: Result<MemberMask, Problem>,
}

impl GroupCheck {
    fn new(name: String, token: &TokenRecord, manifest: &Manifest, reader: &StoreReader) -> Self {
        let group = resolve_group(manifest, reader, &name);
        let id = (name
            .parse()
            .map_err(|_| create_unknown_group_problem(&name)))
        .and_then(|id| match check_scope(token, &id) {
            Ok(()) => Ok(id),
            Err(problem) => Err(group.clone().err().unwrap_or(problem)),
        });
        let unenrolled_mask = match (&id, &group) {
            (Ok(_), Ok(group)) => check_group_ready(manifest, reader, group),
            _ => Ok(MemberMask::EMPTY),
        };
        Self {
            name,
            id,
            group,
            unenrolled_mask,
        }
    }
}

impl Submission {
    /// `requests` must not be empty. `job` is set if the call has a bound ID token.
    pub fn new(
        requests: Vec<Result<NewRequest, Problem>>,
        (token, job): (&Arc<TokenRecord>, Option<Arc<JobRecord>>),
        manifest: &Manifest,
        reader: &StoreReader,
        authorizer: &Authorizer,
        unix_ms: u64,
        rng: &mut impl Rng,
    ) -> Self {
        let mut last_check: Option<GroupCheck> = None;
        let mut call_id: u64 = rng.random();
        let expiry = reader.create_command_expiry(job.as_deref());
        let check_request = |fields: Result<NewRequest, Problem>| {
            let mut fields = fields?;
            // An invalid name can fill the whole body, so it is not copied.
            let name = mem::take(&mut fields.group);
            last_check.take_if(|check| check.name != name);
            let check =
                last_check.get_or_insert_with(|| GroupCheck::new(name, token, manifest, reader));
            let group_id = check.id.as_ref().map_err(Problem::clone)?;
            let statement_hash = fields.statement.compute_hash();
            let derived_id =
                (fields.idempotency_key.as_deref()).map(|key| derive_request_id(group_id, key));
            let id = derived_id.unwrap_or_else(|| RequestId(rng.random()));
            let priority = fields.priority;
            call_id = call_id.wrapping_add(1);
            let request = check.group.clone().and_then(|group| {
                check_group_settings(&group, &fields)?;
                let unenrolled_mask = check.unenrolled_mask.clone()?;
                let job = select_job(&group, job.as_ref(), &mut fields.authorization);
                authorizer
                    .check_authorization(
                        &group,
                        statement_hash,
                        fields.authorization,
                        job.is_some(),
                    )
                    .map_err(|problem| {
                        match manifest.find_former_gateway(&authorizer.requester_key) {
                            Some(_) => Problem::new(
                                ErrorCode::ManifestMismatch,
                                "this gateway is being removed",
                            ),
                            None => problem,
                        }
                    })?;
                Ok(ValidRequest {
                    id,
                    group,
                    unenrolled_mask,
                    group_count: manifest.count_active_groups().max(1),
                    fields,
                    statement_hash,
                    token: token.clone(),
                    caller: None,
                    job: job.map(|job| {
                        let choice = RuleChoice::new(&job, manifest.get_digest());
                        (job, Box::new(choice))
                    }),
                    expiry,
                    call_id,
                    accepted_at_unix_ms: unix_ms,
                })
            });
            Ok(SubmittedRequest {
                id,
                statement_hash,
                priority,
                has_idempotency_key: derived_id.is_some(),
                may_be_stored: derived_id.is_some() && reader.may_contain_request(&id),
                request,
            })
        };
        Self {
            token_hash: token.token_hash,
            requests: requests.into_iter().map(check_request).collect(),
        }
    }

    /// Has no effect below command version 4, since release 0.3.0 could not read the commands.
    pub(crate) fn set_caller(&mut self, caller: &Arc<CallerIdentity>, reader: &StoreReader) {
        if reader.get_command_version() >= 4 {
            (self.requests.iter_mut().flatten())
                .flat_map(|submitted| &mut submitted.request)
                .for_each(|request| request.caller = Some(caller.clone()));
        }
    }

    /// Rejects the requests that are new.
    pub(crate) fn reject_requests(&mut self, problem: &Problem) {
        (self.requests.iter_mut().flatten())
            .for_each(|submitted| submitted.reject_request(problem));
    }

    /// Returns whether `reject_finished_requests` reads the disk.
    pub(crate) fn may_have_stored_request(&self) -> bool {
        (self.requests.iter().flatten()).any(|submitted| submitted.may_be_stored)
    }

    /// Leaves the retry of a finished request to a look-up, so that it neither counts against the
    /// admission limits nor passes through the log. Only the look-up's read barrier shows whether
    /// retention has deleted that request since.
    pub(crate) fn reject_finished_requests(&mut self, reader: &StoreReader) {
        for submitted in self.requests.iter_mut().flatten() {
            if !submitted.may_be_stored {
                continue;
            }
            match reader.is_finished(&submitted.id) {
                Ok(false) => {}
                Ok(true) => {
                    let detail =
                        "the request with this idempotency key was deleted during the call";
                    submitted.reject_request(&Problem::from_unavailable(detail));
                }
                // Its command would make each replica wait for the same read.
                Err(error) => submitted.reject_request(&error.into()),
            }
        }
    }
}

impl SubmittedRequest {
    fn reject_request(&mut self, problem: &Problem) {
        if self.request.is_ok() {
            self.request = Err(problem.clone());
        }
    }
}

/// Returns `job` if it has signed `authorization`, and the group's members verify its publisher. A job
/// cannot know whether they do, so in any other group its authorization is dropped for the gateway's.
fn select_job(
    group: &Group,
    job: Option<&Arc<JobRecord>>,
    authorization: &mut Option<RequesterSignature>,
) -> Option<Arc<JobRecord>> {
    let job = job.filter(|job| {
        authorization.is_some_and(|signed| signed.requester_key == job.token.job_key)
    })?;
    let is_listed = group.requester_keys.contains(&job.token.publisher_key);
    authorization.take_if(|_| !is_listed);
    is_listed.then(|| job.clone())
}

fn check_group_settings(group: &Group, request: &NewRequest) -> Result<(), Problem> {
    let group_id = group.get_id();
    if group.retired {
        return Err(Problem::new(
            ErrorCode::GroupRetired,
            format!("group {group_id} is retired"),
        ));
    }
    let (payload_bytes, max_bytes) = (
        request.statement.get_payload_bytes(),
        group.max_payload_bytes.0,
    );
    if payload_bytes > max_bytes {
        let detail = format!(
            "payload has {payload_bytes} bytes, but max_payload_bytes of group {group_id} is {max_bytes}"
        );
        return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
    }
    let format = request.statement.get_format();
    if !group.formats.contains(&format) {
        let allowed: Vec<_> = group.formats.iter().map(ToString::to_string).collect();
        let detail = format!(
            "format is {format}, but group {group_id} allows only {}",
            allowed.join(", ")
        );
        return Err(Problem::new(ErrorCode::FormatNotAllowed, detail));
    }
    if group.is_foreign_certification(&request.statement) {
        let detail =
            format!("public_key and user_id must be the key and the id of group {group_id}");
        return Err(Problem::new(ErrorCode::FormatNotAllowed, detail));
    }
    Ok(())
}

impl Authorizer {
    pub fn new(node_key: &SigningKey) -> Self {
        Self {
            signer: MessageSigner::new(node_key.as_bytes()),
            requester_key: get_public_key(node_key),
        }
    }

    pub(super) fn sign_authorization(
        &self,
        group: &Group,
        statement_hash: Hash,
    ) -> RequesterSignature {
        RequesterSignature {
            requester_key: self.requester_key,
            signature: Signature(
                self.signer
                    .sign(&encode_authorization(group, statement_hash)),
            ),
        }
    }

    /// Verifies the client's authorization, or checks that this gateway may create one.
    fn check_authorization(
        &self,
        group: &Group,
        statement_hash: Hash,
        supplied: Option<RequesterSignature>,
        is_of_job: bool,
    ) -> Result<(), Problem> {
        let group_id = group.get_id();
        let Some(RequesterSignature {
            requester_key: key,
            signature,
        }) = supplied
        else {
            if group.requester_keys.contains(&self.requester_key) {
                return Ok(());
            }
            let detail = format!(
                "group {group_id} does not list this gateway as a requester, so the request needs the field `authorization`, from a listed key or from a job of a listed publisher"
            );
            return Err(Problem::new(ErrorCode::AuthorizationRequired, detail));
        };
        let message = match is_of_job {
            true => JobAuthorization::new(&group.descriptor, statement_hash).to_canonical_bytes(),
            false => encode_authorization(group, statement_hash),
        };
        let detail = if !is_of_job && !group.requester_keys.contains(&key) {
            format!("authorization.requester_key {key} is not a requester of group {group_id}")
        } else if verify_signature(&key, &message, &signature).is_err() {
            format!(
                "authorization.signature does not verify for descriptor hash {} and statement hash {statement_hash}",
                group.descriptor_hash
            )
        } else {
            return Ok(());
        };
        Err(Problem::new(ErrorCode::InvalidAuthorization, detail))
    }
}

fn encode_authorization(group: &Group, statement_hash: Hash) -> Vec<u8> {
    let descriptor_hash = group.descriptor_hash;
    Authorization {
        descriptor_hash,
        statement_hash,
    }
    .to_canonical_bytes()
}
