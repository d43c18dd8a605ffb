//! The path of one request: prepare (synchronous), commit, then wait for the outcome.

use std::sync::Arc;

use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    Authorization, Canonical, Group, Hash, Name, RequestId, RequesterSignature, Signature,
    Statement, get_public_key, verify_signature,
};
use frostproof_store::{
    Command, Outcome, Request, RequestHeader, RequestOrigin, RequestStatus, Response,
    derive_request_id,
};
use tokio::time::{Instant, timeout_at};

use crate::{
    admission::Reservation,
    authentication::Caller,
    context::Api,
    group_binding::{create_mismatch_problem, resolve_request_group},
    problem::{ErrorCode, Problem},
    request_body::NewRequest,
};

/// A request that the caller may submit, and what remains to be done for it.
pub(crate) struct Prepared {
    id: RequestId,
    statement: Statement,
    statement_hash: Hash,
    step: Step,
}

impl Prepared {
    /// Returns `None` unless the request has to be proposed.
    pub fn get_proposed_group(&self) -> Option<&Name> {
        match &self.step {
            Step::Propose(request, ..) => Some(&request.header.group),
            Step::Reattach(_) | Step::RejectUnlessStored(_) => None,
        }
    }
}

enum Step {
    Propose(Arc<Request>, Arc<Group>, RequestOrigin, Reservation),
    /// The request is stored under this idempotency key.
    Reattach(Box<RequestStatus>),
    /// Applies unless another gateway has stored the request and the local state lags.
    RejectUnlessStored(Problem),
}

/// A request that is durable (D1).
pub(crate) struct Acknowledged {
    pub header: RequestHeader,
    pub origin: Option<RequestOrigin>,
    pub outcome: Option<Outcome>,
    pub group: Arc<Group>,
    /// If absent, the response omits the fields that repeat the payload.
    pub statement: Option<Statement>,
    /// Whether a submission found the request stored already.
    pub is_replayed: bool,
}

impl Api {
    pub fn prepare_request(
        &self,
        caller: &Caller,
        request: NewRequest,
    ) -> Result<Prepared, Problem> {
        let group = caller.get_accessible_group(self, &request.group);
        // Another gateway, with a newer manifest, may have stored the request.
        let group_id = match (&group, request.group.parse()) {
            (Ok(group), _) => group.get_id().clone(),
            (Err(_), Ok(group_id)) if caller.can_access(&group_id) => group_id,
            (Err(problem), _) => return Err(problem.clone()),
        };
        let statement = request.statement.clone();
        let statement_hash = statement.compute_hash();
        let derived_id = request
            .idempotency_key
            .as_deref()
            .map(|key| derive_request_id(&group_id, key));
        let id = derived_id.unwrap_or_else(|| RequestId(rand::random()));
        // The look-up comes first, so that neither load nor a manifest change fails a retry (P7).
        let step = if derived_id.is_some()
            && let Some(stored) = self.context.reader.get_request(&id)?
        {
            Step::Reattach(Box::new(stored))
        } else {
            match group
                .and_then(|group| self.admit_request(caller, id, &group, statement_hash, request))
            {
                Ok(step) => step,
                Err(problem) if derived_id.is_some() => Step::RejectUnlessStored(problem),
                Err(problem) => return Err(problem),
            }
        };
        Ok(Prepared {
            id,
            statement,
            statement_hash,
            step,
        })
    }

    fn admit_request(
        &self,
        caller: &Caller,
        id: RequestId,
        group: &Arc<Group>,
        statement_hash: Hash,
        request: NewRequest,
    ) -> Result<Step, Problem> {
        let group_id = group.get_id();
        if group.retired {
            return Err(Problem::new(
                ErrorCode::GroupRetired,
                format!("group {group_id} is retired"),
            ));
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
        // Before the signature operation, so that a rejection under overload is cheap.
        let reservation = self.admission.reserve_capacity(
            group_id,
            request.priority,
            request.statement.get_size_bytes(),
        )?;
        let authorization =
            self.authorize_statement(group, statement_hash, request.authorization)?;
        self.batch_pacer.record_request(group_id, Instant::now());
        let accepted_at_unix_ms = get_unix_ms();
        let header = RequestHeader {
            id,
            group: group_id.clone(),
            idempotency_key: request.idempotency_key,
            release: request.release,
            priority: request.priority,
            statement_hash,
            authorization,
            accepted_at_unix_ms,
            deadline_unix_ms: accepted_at_unix_ms + 1000 * request.deadline_seconds,
        };
        Ok(Step::Propose(
            Arc::new(Request {
                header,
                statement: request.statement,
            }),
            group.clone(),
            RequestOrigin {
                descriptor_hash: group.descriptor_hash,
                call_id: rand::random(),
                token_id: caller.token.id.clone(),
            },
            reservation,
        ))
    }

    /// Verifies the client's authorization, or creates one with the node key (P8).
    fn authorize_statement(
        &self,
        group: &Group,
        statement_hash: Hash,
        supplied: Option<RequesterSignature>,
    ) -> Result<RequesterSignature, Problem> {
        let group_id = group.get_id();
        let descriptor_hash = group.descriptor_hash;
        let message = Authorization {
            descriptor_hash,
            statement_hash,
        }
        .to_canonical_bytes();
        let Some(supplied) = supplied else {
            let requester_key = get_public_key(&self.context.node_key);
            if !group.requester_keys.contains(&requester_key) {
                let detail = format!(
                    "group {group_id} does not list this gateway as a requester, so the request needs the field `authorization`"
                );
                return Err(Problem::new(ErrorCode::AuthorizationRequired, detail));
            }
            let signature = Signature(self.authorization_signer.sign(&message));
            return Ok(RequesterSignature {
                requester_key,
                signature,
            });
        };
        let key = &supplied.requester_key;
        let detail = if !group.requester_keys.contains(key) {
            format!("authorization.requester_key {key} is not a requester of group {group_id}")
        } else if verify_signature(key, &message, &supplied.signature).is_err() {
            format!(
                "authorization.signature does not verify for descriptor hash {descriptor_hash} and statement hash {statement_hash}"
            )
        } else {
            return Ok(supplied);
        };
        Err(Problem::new(ErrorCode::InvalidAuthorization, detail))
    }

    pub async fn commit_request(
        &self,
        caller: &Caller,
        prepared: Prepared,
    ) -> Result<Acknowledged, Problem> {
        let Prepared {
            id,
            statement,
            statement_hash,
            step,
        } = prepared;
        let load_stored = async |synchronized_at, problem: Problem| {
            self.barrier.synchronize(synchronized_at).await?;
            self.context.reader.get_request(&id)?.ok_or(problem)
        };
        let create_deleted_problem = || {
            let detail = "retention deleted the request with this idempotency key during the call";
            Problem::new(ErrorCode::Unavailable, detail)
        };
        let (status, is_replayed) = match step {
            // A finished request is immutable.
            Step::Reattach(stored) if stored.outcome.is_some() => (*stored, true),
            Step::Reattach(_) => (
                load_stored(caller.received_at, create_deleted_problem()).await?,
                true,
            ),
            Step::RejectUnlessStored(problem) => {
                (load_stored(caller.received_at, problem).await?, true)
            }
            Step::Propose(request, group, origin, _reservation) => {
                let header = request.header.clone();
                let origin = (self.context.reader.get_command_version() >= 2).then_some(origin);
                let command = match origin.clone() {
                    Some(origin) => Command::Accept { request, origin },
                    None => Command::Submit(request),
                };
                let problem = match self.propose_command(&command).await? {
                    Response::Applied => {
                        return Ok(Acknowledged {
                            header,
                            origin,
                            outcome: None,
                            group,
                            statement: Some(statement),
                            is_replayed: false,
                        });
                    }
                    Response::Conflict => create_mismatch_problem(&header.group),
                    _ => create_deleted_problem(),
                };
                let stored = load_stored(Instant::now(), problem).await?;
                // The log may commit a proposal twice, so `Unchanged` does not imply an earlier call.
                let is_replayed = stored.header != header || stored.origin != origin;
                (stored, is_replayed)
            }
        };
        if status.header.statement_hash != statement_hash {
            let key = status.header.idempotency_key.unwrap_or_default();
            let detail = format!(
                "idempotency key {key:?} was used in group {} with different content",
                status.header.group
            );
            return Err(Problem::new(ErrorCode::IdempotencyKeyReused, detail));
        }
        Ok(Acknowledged {
            is_replayed,
            statement: Some(statement),
            ..self.acknowledge_stored(status)?
        })
    }

    pub fn acknowledge_stored(&self, status: RequestStatus) -> Result<Acknowledged, Problem> {
        Ok(Acknowledged {
            group: resolve_request_group(&self.get_manifest(), &status)?,
            header: status.header,
            origin: status.origin,
            outcome: status.outcome,
            statement: None,
            is_replayed: false,
        })
    }

    /// Fills in the outcome if it arrives before `deadline`, shutdown and isolation. This cannot
    /// fail: the request is durable, so "pending" is a true answer whatever happens to this gateway.
    ///
    /// Returns whether the request has its outcome.
    pub async fn wait_for_outcome(&self, request: &mut Acknowledged, deadline: Instant) -> bool {
        if request.outcome.is_some() || deadline <= Instant::now() {
            return request.outcome.is_some();
        }
        let (reader, id) = (&self.context.reader, request.header.id);
        let wait = async {
            match reader.wait_for_request(&id).await? {
                Some(stored) => Ok::<_, Problem>(stored.outcome),
                None => {
                    // The leader has committed the request and this gateway has not applied it.
                    self.barrier.synchronize(Instant::now()).await?;
                    Ok(reader
                        .wait_for_request(&id)
                        .await?
                        .and_then(|stored| stored.outcome))
                }
            }
        };
        let isolation = self.isolation.get_token();
        let wait = isolation.run_until_cancelled(wait);
        if let Some(Ok(Some(Ok(outcome)))) = self
            .shutdown
            .run_until_cancelled(timeout_at(deadline, wait))
            .await
        {
            request.outcome = outcome;
        }
        request.outcome.is_some()
    }
}
