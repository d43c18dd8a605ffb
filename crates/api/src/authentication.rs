//! Bearer tokens. Only their SHA-256 digests are stored.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::{FromRef, FromRequestParts},
    http::{HeaderValue, header, request::Parts},
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Group, Hash, Name};
use frostproof_store::{Command, StoreReader, TokenLimits, TokenRecord, TokenScope};
use tokio::time::{Instant, sleep};

use crate::{
    barrier::ReadBarrier,
    isolation::IsolationMonitor,
    local_state::LocalState,
    problem::{ErrorCode, Problem},
    token_clocks::TokenClock,
};

/// How often a diagnostic call that waits for the lease checks whether a leader is known.
const LEADER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Returns 256 random bits, with a prefix that secret scanners can match.
pub fn generate_token() -> String {
    format!("frostproof_{}", hex::encode(rand::random::<[u8; 32]>()))
}

/// Returns the command that makes `token` the admin token of a new cluster.
pub fn create_admin_token_command(token: &str) -> Command {
    Command::AddToken(create_token_record(
        token,
        "admin",
        TokenScope::Admin,
        TokenLimits::default(),
        get_unix_ms(),
    ))
}

pub(crate) fn create_token_record(
    token: &str,
    name: &str,
    scope: TokenScope,
    limits: TokenLimits,
    created_at_unix_ms: u64,
) -> TokenRecord {
    let token_hash = Hash::digest(token.as_bytes());
    TokenRecord {
        token_hash,
        id: hex::encode(&Hash::digest(&token_hash.0).0[..8]),
        name: name.to_owned(),
        scope,
        created_at_unix_ms,
        limits,
    }
}

/// Proves that the call carries a token that is neither revoked nor expired, and that is not
/// read-only unless the method is safe.
#[derive(Clone)]
pub(crate) struct Caller {
    pub token: Arc<TokenRecord>,
    pub received_at: Instant,
}

impl Caller {
    pub fn can_access(&self, group: &Name) -> bool {
        self.token.scope.includes(group)
    }

    pub fn check_access(&self, group: &Name) -> Result<(), Problem> {
        check_scope(&self.token, group)
    }

    pub async fn get_accessible_group(
        &self,
        state: &LocalState,
        id: &str,
    ) -> Result<Arc<Group>, Problem> {
        let group = state.load_group(id, self.received_at).await?;
        self.check_access(group.get_id())?;
        Ok(group)
    }
}

pub(crate) fn check_scope(token: &TokenRecord, group: &Name) -> Result<(), Problem> {
    if token.scope.includes(group) {
        return Ok(());
    }
    let detail = format!(
        "the scope of token {} does not include group {group}",
        token.id
    );
    Err(Problem::new(ErrorCode::Forbidden, detail))
}

impl<S: Sync> FromRequestParts<S> for Caller
where
    Arc<Authenticator>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let received_at = Instant::now();
        let token = Arc::<Authenticator>::from_ref(state)
            .authenticate_token(&compute_token_hash(parts)?, received_at)
            .await?;
        if token.limits.is_read_only && !parts.method.is_safe() {
            let detail = format!("token {} is read-only", token.id);
            return Err(Problem::new(ErrorCode::Forbidden, detail));
        }
        Ok(Self { token, received_at })
    }
}

pub(crate) struct Authenticator {
    reader: StoreReader,
    barrier: Arc<ReadBarrier>,
    isolation: Arc<IsolationMonitor>,
    clock: Arc<TokenClock>,
}

impl Authenticator {
    pub fn new(
        reader: StoreReader,
        barrier: Arc<ReadBarrier>,
        isolation: Arc<IsolationMonitor>,
        clock: Arc<TokenClock>,
    ) -> Arc<Self> {
        Arc::new(Self {
            reader,
            barrier,
            isolation,
            clock,
        })
    }

    /// Fails if the token has expired, or a call that revoked it has returned.
    pub async fn authenticate_token(
        &self,
        token_hash: &Hash,
        received_at: Instant,
    ) -> Result<Arc<TokenRecord>, Problem> {
        let get_token = || self.reader.get_token(token_hash);
        loop {
            self.barrier.acquire_lease().await?;
            let token = match get_token() {
                Some(token) => token,
                None => {
                    // Another gateway may have issued the token a moment ago.
                    self.barrier.synchronize(received_at).await?;
                    get_token().ok_or_else(Problem::from_revoked_token)?
                }
            };
            if !self.clock.needs_peer_clock(&token) {
                return self.clock.check_expiry(token);
            }
            // The lease can expire during this wait, so the check repeats.
            self.clock.wait_for_peer_clock(&token).await?;
        }
    }

    /// Fails if the token's revocation has been committed, which the lease does not rule out.
    pub async fn confirm_token(&self, token: &TokenRecord) -> Result<(), Problem> {
        self.barrier.synchronize(Instant::now()).await?;
        let token = self.reader.get_token(&token.token_hash);
        token.map(drop).ok_or_else(Problem::from_revoked_token)
    }

    /// Judges by the local token table, which may lag.
    pub fn is_token_valid(&self, token_hash: &Hash) -> bool {
        let token = self.reader.get_token(token_hash);
        token.is_some_and(|token| self.clock.check_expiry(token).is_ok())
    }
}

/// A [`Caller`] whose token is an admin token.
pub(crate) struct Admin(pub Caller);

impl<S: Sync> FromRequestParts<S> for Admin
where
    Arc<Authenticator>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(parts, state).await?;
        if caller.token.scope != TokenScope::Admin {
            return Err(Problem::new(
                ErrorCode::Forbidden,
                "this call needs an admin token",
            ));
        }
        Ok(Self(caller))
    }
}

/// Like [`Caller`], but a gateway without a leader relies on its local token table: status and
/// metrics are needed most during an outage, and contain no client's data.
pub(crate) struct DiagnosticCaller(pub Arc<TokenRecord>);

impl<S: Sync> FromRequestParts<S> for DiagnosticCaller
where
    Arc<Authenticator>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let token_hash = compute_token_hash(parts)?;
        let authenticator = Arc::<Authenticator>::from_ref(state);
        let Authenticator {
            reader,
            barrier,
            isolation,
            clock,
        } = &*authenticator;
        let get_token = || reader.get_token(&token_hash);
        if get_token().is_some() {
            let wait_until_leaderless = async {
                while isolation.has_leader() {
                    sleep(LEADER_CHECK_INTERVAL).await;
                }
            };
            tokio::select! {
                lease = barrier.acquire_lease() => if isolation.has_leader() { lease? },
                () = wait_until_leaderless => {}
            }
            if let Some(token) = get_token()
                && !(isolation.has_leader() && clock.needs_peer_clock(&token))
            {
                return clock.check_expiry(token).map(Self);
            }
        }
        Ok(Self(Caller::from_request_parts(parts, state).await?.token))
    }
}

fn compute_token_hash(parts: &Parts) -> Result<Hash, Problem> {
    parts
        .headers
        .get(header::AUTHORIZATION)
        .and_then(hash_bearer_token)
        .ok_or_else(|| {
            Problem::new(
                ErrorCode::Unauthenticated,
                "expected the header `Authorization: Bearer TOKEN`",
            )
        })
}

pub(crate) fn parse_bearer_token(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim())
}

pub(crate) fn hash_bearer_token(authorization: &HeaderValue) -> Option<Hash> {
    parse_bearer_token(authorization).map(|token| Hash::digest(token.as_bytes()))
}
