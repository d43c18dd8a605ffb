//! The calls that read state or manage tokens.

use std::{collections::HashMap, sync::MutexGuard, time::Duration};

use bytes::Bytes;
use frostproof_formats::parse_public_key;
use frostproof_protocol::{Hash, Name, PublicKey, RequestId};
use reqwest::Method;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    Client, ClusterStatus, Equivocation, Error, Exclusion, GroupInfo, IssuedToken, Page,
    RequestStatus, TokenInfo,
    http::{Call, Response, compute_deadline},
};

/// Exceeds the time for which a gateway that is cut off can still accept a revoked token.
const REVOCATION_DELAY: Duration = Duration::from_secs(2);
pub(crate) const PAGE_SIZE: usize = 1000;
/// The bound on the pages of one listing, should a gateway never end it.
const MAX_PAGE_COUNT: usize = 100_000;

#[derive(Clone, Debug, Default)]
pub struct RequestFilter {
    pub group: Option<Name>,
    pub release: Option<String>,
    /// `pending`, `signed` or `refused`.
    pub state: Option<String>,
    /// The id of the token that submitted the request.
    pub token_id: Option<String>,
    /// `ALGORITHM:HEX`: of an in-toto subject, of the file in an `sshsig` or minisign statement, or
    /// else the SHA-256 of the payload.
    pub digest: Option<String>,
    /// The whole name of an in-toto subject.
    pub name: Option<String>,
    /// A requester's key or name, or the name of a token or a trusted publisher.
    pub requester: Option<String>,
    /// The earliest time of acceptance, in RFC 3339.
    pub since: Option<String>,
    /// The time of acceptance before which the list ends, in RFC 3339.
    pub until: Option<String>,
}

#[derive(Clone, Debug)]
pub enum TokenScope {
    Groups(Vec<Name>),
    /// Includes groups that are added later.
    AllGroups,
    /// All groups, and the management of tokens.
    Admin,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TokenLimits {
    pub is_read_only: bool,
    pub expires_in_seconds: Option<u32>,
}

impl Client {
    pub async fn get_status(&self) -> Result<ClusterStatus, Error> {
        self.fetch(&["status"]).await?.parse_body()
    }

    /// Returns the Unix time on the clock of the gateway that responds.
    pub async fn read_clock(&self, timeout: Duration) -> Result<Duration, Error> {
        #[derive(Deserialize)]
        struct Clock {
            now_unix_ms: u64,
        }
        let call = Call::new(Method::GET, &["status"]);
        let response = self.gateways.execute(&call, compute_deadline(timeout));
        let clock: Clock = response.await?.parse_body()?;
        Ok(Duration::from_millis(clock.now_unix_ms))
    }

    pub async fn get_group(&self, group: &Name) -> Result<GroupInfo, Error> {
        self.fetch(&["groups", group]).await?.parse_body()
    }

    /// Returns the pinned key, or else the key that a gateway reported first. Needs no token.
    pub async fn get_group_key(&self, group: &Name) -> Result<PublicKey, Error> {
        self.fetch_group_key(group, compute_deadline(self.lookup_timeout))
            .await
    }

    pub(crate) fn lock_group_keys(&self) -> MutexGuard<'_, HashMap<Name, PublicKey>> {
        (self.group_keys.lock()).expect("no holder of the lock panics")
    }

    pub(crate) async fn fetch_group_key(
        &self,
        group: &Name,
        deadline: Instant,
    ) -> Result<PublicKey, Error> {
        let get_known_key = || self.lock_group_keys().get(group).copied();
        if let Some(key) = get_known_key() {
            return Ok(key);
        }
        // The first response serves a whole burst. A call that gets no permit times out below.
        let permit = self.gateways.limits.key_lookups.acquire_permit(group);
        let _permit = tokio::time::timeout_at(deadline, permit).await;
        if let Some(key) = get_known_key() {
            return Ok(key);
        }
        let call = Call::new(Method::GET, &["groups", group, "public-key"])
            .add_query("format", Some("pem"));
        let response = Box::pin(self.gateways.execute(&call, deadline)).await?;
        let key = parse_public_key(&response.body)
            .map_err(|error| Error::InvalidResponse(error.to_string()))?;
        Ok(*self.lock_group_keys().entry(group.clone()).or_insert(key))
    }

    /// Returns the request as stored. Its signature is unverified, since that needs the statement.
    pub async fn get_request(&self, id: &RequestId) -> Result<RequestStatus, Error> {
        self.fetch(&["requests", &id.to_string()])
            .await?
            .parse_body::<RequestStatus>()?
            .require_id(id)
    }

    /// Returns the request's statement and its caller, or `None` from a gateway of release 0.3.0.
    pub async fn get_submission(&self, id: &RequestId) -> Result<Option<serde_json::Value>, Error> {
        match self
            .fetch(&["requests", &id.to_string(), "submission"])
            .await
        {
            Err(Error::Rejected(problem)) if problem.code == "path_not_found" => Ok(None),
            result => result?.parse_body().map(Some),
        }
    }

    /// As [`Client::get_request`], but returns `None` if no request has `id`.
    pub async fn find_request(
        &self,
        id: &RequestId,
        timeout: Duration,
    ) -> Result<Option<RequestStatus>, Error> {
        let call = Call::new(Method::GET, &["requests", &id.to_string()]);
        let response = match (self.gateways.execute(&call, compute_deadline(timeout))).await {
            Err(Error::Rejected(problem)) if problem.status == 404 => return Ok(None),
            result => result?,
        };
        (response.parse_body::<RequestStatus>()?.require_id(id)).map(Some)
    }

    /// Refuses the request with the code `cancelled` unless it has finished, and returns its final
    /// state. Its idempotency key stays used.
    pub async fn cancel_request(&self, id: &RequestId) -> Result<RequestStatus, Error> {
        #[derive(Deserialize)]
        struct Acceptance {
            accepted_at_unix_ms: u64,
        }
        // A delayed attempt must not cancel a later request that reuses the idempotency key.
        let lookup = Call::new(Method::GET, &["requests", &id.to_string()])
            .add_query("envelope", Some(false));
        let request: Acceptance = self.execute_lookup(lookup).await?.parse_body()?;
        let call = Call::new(Method::POST, &["requests", &id.to_string(), "cancel"])
            .add_header("if-accepted-at", &request.accepted_at_unix_ms.to_string())?;
        self.execute_lookup(call.mark_idempotent())
            .await?
            .parse_body::<RequestStatus>()?
            .require_id(id)
    }

    /// Returns one page, with unverified signatures. Any page before the last may be empty.
    pub async fn list_requests(
        &self,
        filter: &RequestFilter,
        cursor: Option<&str>,
    ) -> Result<Page<RequestStatus>, Error> {
        let call = Call::new(Method::GET, &["requests"])
            .add_query("group", filter.group.as_ref())
            .add_query("release", filter.release.as_ref())
            .add_query("state", filter.state.as_ref())
            .add_query("token_id", filter.token_id.as_ref())
            .add_query("digest", filter.digest.as_ref())
            .add_query("name", filter.name.as_ref())
            .add_query("requester", filter.requester.as_ref())
            .add_query("since", filter.since.as_ref())
            .add_query("until", filter.until.as_ref())
            .add_query("cursor", cursor)
            .add_query("limit", Some(PAGE_SIZE));
        self.execute_lookup(call).await?.parse_body()
    }

    pub async fn list_groups(&self) -> Result<Vec<GroupInfo>, Error> {
        self.fetch_all_pages("groups").await
    }

    pub async fn list_exclusions(&self) -> Result<Vec<Exclusion>, Error> {
        self.fetch_all_pages("exclusions").await
    }

    pub async fn list_equivocations(&self) -> Result<Vec<Equivocation>, Error> {
        self.fetch_all_pages("equivocations").await
    }

    /// Returns the unverified bundle file.
    pub async fn get_evidence(&self, evidence_id: &Hash) -> Result<Bytes, Error> {
        Ok(self
            .fetch(&["evidence", &evidence_id.to_string()])
            .await?
            .body)
    }

    /// Returns the unverified manifest extract, with enrollments, that the bundle refers to.
    pub async fn get_evidence_manifest(&self, evidence_id: &Hash) -> Result<Bytes, Error> {
        let evidence_id = evidence_id.to_string();
        let call = Call::new(Method::GET, &["evidence", &evidence_id, "manifest"]);
        Ok(self.execute_lookup(call.mark_extract()).await?.body)
    }

    pub async fn list_tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        self.fetch_all_pages("tokens").await
    }

    pub async fn list_revoked_tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        self.fetch_all_pages("revoked-tokens").await
    }

    /// With gateways of release 0.4.0, a retry after a lost response can leave a second token of the
    /// same name, whose secret nobody holds.
    pub async fn issue_token(&self, name: &str, scope: &TokenScope) -> Result<IssuedToken, Error> {
        self.issue_limited_token(name, scope, TokenLimits::default())
            .await
    }

    /// As [`Client::issue_token`], for a token that is read-only or expires.
    pub async fn issue_limited_token(
        &self,
        name: &str,
        scope: &TokenScope,
        limits: TokenLimits,
    ) -> Result<IssuedToken, Error> {
        let mut body = match scope {
            TokenScope::Groups(groups) => json!({"name": name, "groups": groups}),
            TokenScope::AllGroups => json!({"name": name, "groups": null}),
            TokenScope::Admin => json!({"name": name, "groups": null, "admin": true}),
        };
        if limits.is_read_only {
            body["read_only"] = true.into();
        }
        if let Some(seconds) = limits.expires_in_seconds {
            body["expires_in_seconds"] = seconds.into();
        }
        #[derive(Deserialize)]
        struct Body {
            id: String,
            /// A gateway of release 0.4.0 ignores the hash, and generates the secret itself.
            token: Option<String>,
        }
        // All attempts have the same hash, so they store one token.
        let own_token = format!("frostproof_{}", Hash(rand::random()));
        let call = Call::new(Method::POST, &["tokens"])
            .add_header(
                "token-hash",
                &Hash::digest(own_token.as_bytes()).to_string(),
            )?
            .set_body(&body);
        let Body { id, token } = self.execute_lookup(call).await?.parse_body()?;
        let token = token.unwrap_or(own_token);
        Ok(IssuedToken { id, token })
    }

    /// Succeeds if the token existed at the start of the call, and no gateway accepts it at the end.
    pub async fn revoke_token(&self, token_id: &str) -> Result<(), Error> {
        let was_listed = (self.list_tokens().await?.iter()).any(|token| token.id == token_id);
        let call = Call::new(Method::DELETE, &["tokens", token_id]);
        match self.execute_lookup(call).await {
            // The response to an earlier attempt was lost, or another call revoked it.
            Err(Error::Rejected(problem)) if was_listed && problem.code == "token_not_found" => {
                sleep(REVOCATION_DELAY).await;
                Ok(())
            }
            result => result.map(drop),
        }
    }

    pub(crate) async fn fetch(&self, path: &[&str]) -> Result<Response, Error> {
        self.execute_lookup(Call::new(Method::GET, path)).await
    }

    pub(crate) async fn fetch_all_pages<T: DeserializeOwned>(
        &self,
        collection: &str,
    ) -> Result<Vec<T>, Error> {
        (self.fetch_pages_of(|| Call::new(Method::GET, &[collection]), collection)).await
    }

    pub(crate) async fn fetch_pages_of<T: DeserializeOwned>(
        &self,
        create_call: impl Fn() -> Call,
        collection: &str,
    ) -> Result<Vec<T>, Error> {
        let mut items = Vec::new();
        let mut cursor = None;
        for _ in 0..MAX_PAGE_COUNT {
            let call = create_call()
                .add_query("cursor", cursor)
                .add_query("limit", Some(PAGE_SIZE));
            let page: Page<T> = self.execute_lookup(call).await?.parse_body()?;
            items.extend(page.items);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(items);
            }
        }
        Err(Error::InvalidResponse(format!(
            "the listing of {collection} has more than {MAX_PAGE_COUNT} pages"
        )))
    }

    pub(crate) async fn execute_lookup(&self, call: Call) -> Result<Response, Error> {
        let deadline = compute_deadline(self.lookup_timeout);
        self.gateways.execute(&call, deadline).await
    }
}
