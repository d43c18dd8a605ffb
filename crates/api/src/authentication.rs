//! Bearer tokens, of which only SHA-256 digests are stored, and the ID tokens of trusted publishers.
//!
//! No call that starts after a committed revocation gets data. The local token table may lag, so it
//! is only a filter. A response leaves after a read barrier that began after the call, or after the
//! commit of the call's own `Authorized` command (`journal/decisions/token-lease.md`). A read can then
//! wait for any time, so [`Authenticator::guard_read`] checks its token again.

use std::sync::{Arc, OnceLock};

use axum::{
    extract::{FromRef, FromRequestParts, Request},
    http::{HeaderMap, HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use frostproof_node::get_unix_ms;
use frostproof_protocol::{Group, Hash, Name};
use frostproof_store::{Command, StoreReader, TokenLimits, TokenRecord, TokenScope};
use tokio::time::Instant;

use crate::{
    barrier::ReadBarrier,
    call_memory::UnreadBody,
    id_tokens::{IdTokenVerifier, Job, is_id_token},
    local_state::LocalState,
    problem::{ErrorCode, Problem},
};

/// Returns 256 random bits, with a prefix that secret scanners can match.
pub fn generate_token() -> String {
    format!("frostproof_{}", hex::encode(rand::random::<[u8; 32]>()))
}

/// Returns the command that makes `token` the admin token of a new cluster.
pub fn create_admin_token_command(token: &str) -> Command {
    Command::AddToken(create_token_record(
        Hash::digest(token.as_bytes()),
        "admin",
        TokenScope::Admin,
        TokenLimits::default(),
        get_unix_ms(),
    ))
}

pub(crate) fn create_token_record(
    token_hash: Hash,
    name: &str,
    scope: TokenScope,
    limits: TokenLimits,
    created_at_unix_ms: u64,
) -> TokenRecord {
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
/// read-only unless the method is safe. As an extractor, it also proves that the local state has
/// everything that was committed before `received_at`.
#[derive(Clone)]
pub(crate) struct Caller {
    pub token: Arc<TokenRecord>,
    /// Set if `token` is the record of a trusted publisher.
    pub job: Option<Arc<Job>>,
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
        let authenticator = Arc::<Authenticator>::from_ref(state);
        (authenticator.authenticate_call(parts, &Bearer::require(parts)?)).await
    }
}

/// The caller of a submission, whose token may have passed only the local filter. So a new request
/// waits for nothing but its commit.
pub(crate) struct Submitter {
    caller: Caller,
    authenticator: Arc<Authenticator>,
}

impl<S: Sync> FromRequestParts<S> for Submitter
where
    Arc<Authenticator>: FromRef<S>,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let authenticator = Arc::<Authenticator>::from_ref(state);
        let bearer = Bearer::require(parts)?;
        let caller = match authenticator.check_bearer(&bearer) {
            Ok((token, job))
                if !token.limits.is_read_only && !authenticator.barrier.is_lagging() =>
            {
                Caller {
                    token,
                    job,
                    received_at: Instant::now(),
                }
            }
            _ => authenticator.authenticate_call(parts, &bearer).await?,
        };
        Ok(Self {
            caller,
            authenticator,
        })
    }
}

impl Submitter {
    /// Confirms the token before an error of `submit` leaves. A success must consist of answers of
    /// the acceptor, which confirms the token itself, or follow a call of [`Self::confirm_token`].
    pub async fn run<T>(
        &self,
        submit: impl AsyncFnOnce(&Caller) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let result = submit(&self.caller).await;
        // `Unavailable` has no data, and a client should not wait for a second timeout.
        if let Err(problem) = &result
            && !matches!(
                problem.get_code(),
                ErrorCode::Unavailable | ErrorCode::Unauthenticated
            )
        {
            self.confirm_token().await?;
        }
        result
    }

    pub async fn confirm_token(&self) -> Result<(), Problem> {
        let Caller {
            token, received_at, ..
        } = &self.caller;
        self.authenticator.barrier.synchronize(*received_at).await?;
        self.authenticator.check_token(&token.token_hash).map(drop)
    }
}

/// An extension of a call that only reads. Authentication stores the hash of its token's record.
#[derive(Clone, Default)]
struct ReaderToken(Arc<OnceLock<Hash>>);

pub(crate) struct Authenticator {
    reader: StoreReader,
    barrier: Arc<ReadBarrier>,
    id_tokens: Arc<IdTokenVerifier>,
}

impl Authenticator {
    pub fn new(reader: StoreReader, barrier: Arc<ReadBarrier>, deployment_id: Name) -> Arc<Self> {
        let id_tokens = IdTokenVerifier::start(reader.clone(), deployment_id);
        Arc::new(Self {
            reader,
            barrier,
            id_tokens,
        })
    }

    /// Replaces the response to a read with 401 if its token has been revoked. The store applies in
    /// order, so a response that passes holds nothing that was committed after a revocation.
    ///
    /// A waiting call keeps its 202, which withholds the outcome of a request that it read in time. It
    /// gets its result after the token's expiry, so that is not checked.
    pub async fn guard_read<F: Future<Output = Response>>(
        &self,
        mut request: Request,
        handle: impl FnOnce(Request) -> F,
    ) -> Response {
        let token = request.method().is_safe().then(ReaderToken::default);
        if let Some(token) = &token {
            request.extensions_mut().insert(token.clone());
        }
        let response = handle(request).await;
        let token_hash = (token.and_then(|token| token.0.get().copied()))
            .filter(|_| response.status() != StatusCode::ACCEPTED);
        match token_hash.is_some_and(|token_hash| self.reader.get_token(&token_hash).is_none()) {
            true => Problem::from_revoked_token().into_response(),
            false => response,
        }
    }

    async fn authenticate_call(
        &self,
        parts: &Parts,
        bearer: &Bearer<'_>,
    ) -> Result<Caller, Problem> {
        let received_at = Instant::now();
        let _body_permit = parts.extensions.get().map(UnreadBody::charge).transpose()?;
        self.barrier.synchronize(received_at).await?;
        if is_id_token(bearer.text) {
            self.id_tokens
                .wait_for_key(bearer.text, &bearer.hash)
                .await?;
        }
        let (token, job) = self.check_bearer(bearer)?;
        if token.limits.is_read_only && !parts.method.is_safe() {
            let detail = format!("token {} is read-only", token.id);
            return Err(Problem::new(ErrorCode::Forbidden, detail));
        }
        if let Some(ReaderToken(token_hash)) = parts.extensions.get() {
            token_hash.get_or_init(|| token.token_hash);
        }
        Ok(Caller {
            token,
            job,
            received_at,
        })
    }

    /// Judges by the local token table, which may lag.
    pub fn check_bearer(
        &self,
        bearer: &Bearer,
    ) -> Result<(Arc<TokenRecord>, Option<Arc<Job>>), Problem> {
        if !is_id_token(bearer.text) {
            return Ok((self.check_token(&bearer.hash)?, None));
        }
        let (publisher, job) = self.id_tokens.check_bearer(bearer.text, &bearer.hash)?;
        Ok((publisher, Some(job)))
    }

    /// Judges by the local token table, which may lag.
    pub fn check_token(&self, token_hash: &Hash) -> Result<Arc<TokenRecord>, Problem> {
        let token = (self.reader.get_token(token_hash)).ok_or_else(Problem::from_revoked_token)?;
        let Some(expiry_unix_ms) = token.limits.expires_at_unix_ms else {
            return Ok(token);
        };
        let (id, unix_ms) = (&token.id, get_unix_ms());
        if !self.reader.has_token_expired(&token, unix_ms) {
            return Ok(token);
        }
        let detail = match unix_ms.checked_sub(expiry_unix_ms) {
            Some(age_ms) => format!("token {id} expired {} s ago", age_ms / 1000),
            None => format!("token {id} has expired by the cluster's running time"),
        };
        Err(Problem::new(ErrorCode::Unauthenticated, detail))
    }

    /// Returns whether a bearer value that has passed [`Self::check_bearer`] still would.
    pub fn is_bearer_valid(&self, bearer_hash: &Hash) -> bool {
        self.check_token(bearer_hash).is_ok() || self.id_tokens.is_cached_bearer_valid(bearer_hash)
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

/// The value of a call's `Authorization: Bearer` header.
pub(crate) struct Bearer<'a> {
    text: &'a str,
    pub hash: Hash,
}

impl<'a> Bearer<'a> {
    pub fn find(headers: &'a HeaderMap) -> Option<Self> {
        let text = parse_bearer_token(headers.get(header::AUTHORIZATION)?)?;
        let hash = Hash::digest(text.as_bytes());
        Some(Self { text, hash })
    }

    fn require(parts: &'a Parts) -> Result<Self, Problem> {
        let detail = "expected the header `Authorization: Bearer TOKEN`";
        Self::find(&parts.headers).ok_or_else(|| Problem::new(ErrorCode::Unauthenticated, detail))
    }
}

pub(crate) fn parse_bearer_token(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = authorization.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then(|| token.trim())
}
