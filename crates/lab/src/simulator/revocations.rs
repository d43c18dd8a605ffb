//! Revocable tokens. Each request has one, for one call before its revocation and any number after it.

use frostproof_api::{acceptance::Answer, create_admin_token_command};
use frostproof_protocol::Hash;
use frostproof_store::Command;
use rand::RngExt;

use super::{
    clients::Call,
    simulation::{Simulation, to_unix_ms},
};

/// The token of all other calls.
pub(super) const PERMANENT_TOKEN: &str = "token";

pub(super) struct RevocableToken {
    hash: Hash,
    id: String,
    state: TokenState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TokenState {
    Unused,
    Used,
    Revoked,
}

impl Simulation {
    pub fn add_token(&mut self, token: &str) -> RevocableToken {
        let Command::AddToken(mut record) = create_admin_token_command(token) else {
            unreachable!("the command adds a token");
        };
        record.created_at_unix_ms = to_unix_ms(self.now);
        let (hash, id) = (record.token_hash, record.id.clone());
        self.append_command(0, Command::AddToken(record));
        RevocableToken {
            hash,
            id,
            state: TokenState::Unused,
        }
    }

    pub fn add_revocable_tokens(&mut self) {
        let tokens =
            (0..self.clients.requests.len()).map(|index| self.add_token(&format!("token-{index}")));
        self.clients.tokens = tokens.collect();
    }

    /// Returns the state of the request's token if a new call is to carry it.
    pub fn select_token(&mut self, request_index: usize) -> Option<TokenState> {
        if self.clients.tokens.is_empty()
            || self.now >= self.plan.heal_time
            || self.rng.random_bool(0.7)
        {
            return None;
        }
        self.revoke_used_token(request_index);
        let token = &mut self.clients.tokens[request_index];
        match token.state {
            TokenState::Unused => {
                token.state = TokenState::Used;
                Some(TokenState::Unused)
            }
            TokenState::Used => None,
            TokenState::Revoked => Some(TokenState::Revoked),
        }
    }

    pub fn get_token_hash(&self, call: Option<Call>) -> Hash {
        match call.filter(|call| call.token_state.is_some()) {
            Some(call) => self.clients.tokens[call.request_index].hash,
            None => Hash::digest(PERMANENT_TOKEN.as_bytes()),
        }
    }

    pub fn revoke_used_tokens(&mut self) {
        (0..self.clients.tokens.len()).for_each(|index| self.revoke_used_token(index));
    }

    fn revoke_used_token(&mut self, request_index: usize) {
        let is_log_available = self.is_log_available();
        let token = &mut self.clients.tokens[request_index];
        if token.state == TokenState::Used && is_log_available {
            token.state = TokenState::Revoked;
            let token_hash = token.hash;
            self.append_command(0, Command::RevokeToken { token_hash });
        }
    }

    /// Returns whether `answer` is a correct rejection of the call's token.
    pub fn check_token_answer(&mut self, call: Call, answer: &Answer) -> Result<bool, String> {
        let Some(state_before_call) = call.token_state else {
            return Ok(false);
        };
        let token = &self.clients.tokens[call.request_index];
        let client = &self.clients.requests[call.request_index];
        let status = answer.as_ref().err().map(|problem| problem.get_status());
        let stored = self.log.get_reader().get_request(&client.id);
        let origin = stored
            .expect("memory does not fail")
            .and_then(|stored| stored.origin);
        let is_stored = origin.is_some_and(|origin| origin.token_id == token.id);
        let counter_name = match (state_before_call, status) {
            (_, Some(503)) => return Ok(false),
            (TokenState::Revoked, Some(401)) => "revocation: later call rejected",
            (TokenState::Revoked, _) => {
                return Err(format!(
                    "key {} got {answer:?} after its token's revocation",
                    client.key
                ));
            }
            (_, Some(401)) if is_stored => {
                return Err(format!(
                    "key {} got 401 from the call that stored it",
                    client.key
                ));
            }
            _ if token.state != TokenState::Revoked => return Ok(false),
            (_, Some(401)) => "revocation: concurrent call rejected",
            _ => "revocation: concurrent call answered",
        };
        self.counters.add(counter_name, 1);
        Ok(status == Some(401))
    }
}
