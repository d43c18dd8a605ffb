//! Commits commands, within a timeout.

use std::sync::Arc;

use bytes::Bytes;
use frostproof_replication::{Committed, ProposalClass};
use frostproof_store::{Command, Response, TokenRecord, unpack_responses};
use tokio::time::Instant;

use crate::{
    barrier::add_unreadiness,
    command_log::CommandLog,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    limits::LOG_TIMEOUT,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
};

pub(crate) struct Proposer {
    log: Arc<dyn CommandLog>,
    isolation: Arc<IsolationMonitor>,
    state: Arc<LocalState>,
}

impl Proposer {
    pub fn new(
        log: Arc<dyn CommandLog>,
        isolation: Arc<IsolationMonitor>,
        state: Arc<LocalState>,
    ) -> Arc<Self> {
        Arc::new(Self {
            log,
            isolation,
            state,
        })
    }

    /// `command` takes effect only if `token` is not revoked first.
    pub async fn propose_authorized(
        &self,
        token: &TokenRecord,
        command: Command,
    ) -> Result<Response, Problem> {
        let encoded = command.clone().require_token(token.token_hash).encode();
        match self.propose_commands(vec![encoded]).await?[0] {
            // The log may commit a proposal twice, and report the response to the second copy.
            Response::Unauthorized if self.has_taken_effect(&command).await? => {
                Ok(Response::Unchanged)
            }
            Response::Unauthorized => Err(Problem::from_revoked_token()),
            response => Ok(response),
        }
    }

    async fn has_taken_effect(&self, command: &Command) -> Result<bool, Problem> {
        self.state.barrier.synchronize(Instant::now()).await?;
        let has_token = |token_hash| self.state.reader.get_token(token_hash).is_some();
        match command {
            Command::AddToken(record) => Ok(has_token(&record.token_hash)),
            Command::RevokeToken { token_hash } | Command::ArchiveToken { token_hash, .. } => {
                Ok(!has_token(token_hash))
            }
            Command::SetRetention(policy) => {
                Ok(*self.state.reader.get_retention_policy() == *policy)
            }
            Command::Finish {
                request_id,
                outcome,
            }
            | Command::FinishAt {
                request_id,
                outcome,
                ..
            }
            | Command::FinishWithUnconfirmedTime {
                request_id,
                outcome,
            } => {
                let stored = self.state.read_request(*request_id, |_| true).await?;
                Ok(stored.and_then(|stored| stored.outcome).as_ref() == Some(outcome))
            }
            _ => Err(Problem::from_unavailable(
                "the commit is not confirmed: the token was revoked or expired during the call",
            )),
        }
    }

    /// Returns one response for each command.
    pub async fn propose_commands(&self, commands: Vec<Bytes>) -> Result<Vec<Response>, Problem> {
        let commit = self.propose_in_class(ProposalClass::Live, commands.len(), commands);
        Ok(commit.await?.responses)
    }

    /// `command_count` is that before `pack_commands`.
    pub async fn propose_in_class(
        &self,
        class: ProposalClass,
        command_count: usize,
        commands: Vec<Bytes>,
    ) -> Result<Committed<Response>, Problem> {
        if command_count == 0 {
            return Ok(Committed {
                responses: Vec::new(),
                is_applied: false,
            });
        }
        let proposal = self.log.propose(class, commands);
        let isolation = self.isolation.get_token();
        let proposal = isolation.run_until_cancelled(proposal);
        let cause = match tokio::time::timeout(LOG_TIMEOUT, proposal).await {
            Ok(Some(Ok(Committed {
                responses,
                is_applied,
            }))) => match unpack_responses(&responses)? {
                responses if responses.len() == command_count => {
                    return Ok(Committed {
                        responses,
                        is_applied,
                    });
                }
                _ => "the leader returned another number of responses".to_owned(),
            },
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) => format!("no majority of gateways confirmed it within {LOG_TIMEOUT:?}"),
        };
        let cause = add_unreadiness(cause, &self.log.get_status());
        let detail = format!("the commit is not confirmed: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }
}
