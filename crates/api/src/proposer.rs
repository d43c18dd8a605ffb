//! Commits commands, within a timeout.

use std::sync::Arc;

use bytes::Bytes;
use frostproof_store::{Command, Response, TokenRecord};

use crate::{
    command_log::CommandLog,
    isolation::{ISOLATED_CAUSE, IsolationMonitor},
    limits::LOG_TIMEOUT,
    problem::{ErrorCode, Problem},
};

pub(crate) struct Proposer {
    log: Arc<dyn CommandLog>,
    isolation: Arc<IsolationMonitor>,
}

impl Proposer {
    pub fn new(log: Arc<dyn CommandLog>, isolation: Arc<IsolationMonitor>) -> Arc<Self> {
        Arc::new(Self { log, isolation })
    }

    /// `command` takes effect only if `token` is not revoked first.
    pub async fn propose_authorized(
        &self,
        token: &TokenRecord,
        command: Command,
    ) -> Result<Response, Problem> {
        let command = command.require_token(token.token_hash);
        match self.propose_commands(vec![command.encode()]).await?[0] {
            Response::Unauthorized => Err(Problem::from_revoked_token()),
            response => Ok(response),
        }
    }

    /// Returns one response for each command.
    pub async fn propose_commands(&self, commands: Vec<Bytes>) -> Result<Vec<Response>, Problem> {
        let command_count = commands.len();
        if command_count == 0 {
            return Ok(Vec::new());
        }
        let proposal = self.log.propose(commands);
        let isolation = self.isolation.get_token();
        let proposal = isolation.run_until_cancelled(proposal);
        let cause = match tokio::time::timeout(LOG_TIMEOUT, proposal).await {
            Ok(Some(Ok(responses))) if responses.len() == command_count => {
                return responses
                    .iter()
                    .map(|response| Ok(Response::decode(response)?))
                    .collect();
            }
            Ok(Some(Ok(_))) => "the leader returned another number of responses".to_owned(),
            Ok(Some(Err(error))) => error.to_string(),
            Ok(None) => ISOLATED_CAUSE.to_owned(),
            Err(_) => format!("no majority of gateways confirmed it within {LOG_TIMEOUT:?}"),
        };
        let detail = format!("the commit is not confirmed: {cause}");
        Err(Problem::new(ErrorCode::Unavailable, detail))
    }
}
