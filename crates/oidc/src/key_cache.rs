//! The keys of the trusted issuers, and when to fetch them. It reads no clock and does no I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::{IssuerKey, KeySet, TokenError};

/// A key that an issuer has withdrawn stays trusted for this long.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(600);
/// How long cached keys bridge an issuer's outage.
pub(crate) const MAX_KEY_AGE: Duration = Duration::from_secs(24 * 3600);
/// After a failed fetch that no token waits for.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// Limits the fetches that tokens with invented key ids can cause.
pub(crate) const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// A fetch that a token waits for ignores this limit, so no issuer's outage delays another's tokens.
const MAX_REFRESH_COUNT: usize = 16;

#[derive(Default)]
pub struct KeyCache {
    issuers: BTreeMap<String, Issuer>,
    running_count: usize,
}

#[derive(Default)]
struct Issuer {
    keys: KeySet,
    fetched_at: Duration,
    /// The start of the last finished fetch, and its result.
    last_fetch: Option<(Duration, Result<(), String>)>,
    running_since: Option<Duration>,
    /// A token waits for the next fetch.
    is_requested: bool,
}

impl Issuer {
    fn get_fetch_time(&self, can_refresh: bool) -> Option<Duration> {
        if self.running_since.is_some() || !self.is_requested && !can_refresh {
            return None;
        }
        Some(match &self.last_fetch {
            None => Duration::ZERO,
            Some((started_at, _)) if self.is_requested => *started_at + MIN_FETCH_INTERVAL,
            Some((started_at, Ok(()))) => *started_at + REFRESH_INTERVAL,
            Some((started_at, Err(_))) => *started_at + RETRY_INTERVAL,
        })
    }
}

impl KeyCache {
    /// Only these issuers are ever fetched.
    pub fn set_issuers(&mut self, issuers: BTreeSet<String>) {
        self.issuers.retain(|issuer, _| issuers.contains(issuer));
        for issuer in issuers {
            self.add_issuer(&issuer);
        }
    }

    pub fn add_issuer(&mut self, issuer: &str) {
        if !self.issuers.contains_key(issuer) {
            self.issuers.insert(issuer.to_owned(), Issuer::default());
        }
    }

    pub fn get_keys(&self, now: Duration, issuer: &str, key_id: &str) -> Option<&[Arc<IssuerKey>]> {
        let state = self.issuers.get(issuer)?;
        (state.keys.get_keys(key_id)).filter(|_| now < state.fetched_at + MAX_KEY_AGE)
    }

    /// Returns the keys with `key_id`, or `None` if the caller must ask again after the next fetch. Only
    /// a fetch that began after the token was `received_at` shows that the issuer lacks its key, which
    /// may be new.
    pub fn request_key(
        &mut self,
        now: Duration,
        received_at: Duration,
        issuer: &str,
        key_id: &str,
    ) -> Result<Option<Vec<Arc<IssuerKey>>>, TokenError> {
        if let Some(keys) = self.get_keys(now, issuer, key_id) {
            return Ok(Some(keys.to_vec()));
        }
        let state = (self.issuers.get_mut(issuer))
            .ok_or_else(|| TokenError::UntrustedIssuer(issuer.to_owned()))?;
        match (state.last_fetch.as_ref()).filter(|(started_at, _)| *started_at >= received_at) {
            Some((_, Ok(()))) => Err(TokenError::Invalid(format!(
                "the issuer {issuer} has no key {key_id:?}"
            ))),
            Some((_, Err(cause))) => Err(TokenError::IssuerUnavailable {
                issuer: issuer.to_owned(),
                cause: cause.clone(),
            }),
            None => {
                state.is_requested |= state.running_since.is_none_or(|time| time < received_at);
                Ok(None)
            }
        }
    }

    /// Returns the error of the last fetch, if that has failed.
    pub fn find_failure(&self, issuer: &str) -> Option<TokenError> {
        let cause = self
            .issuers
            .get(issuer)?
            .last_fetch
            .as_ref()?
            .1
            .clone()
            .err()?;
        Some(TokenError::IssuerUnavailable {
            issuer: issuer.to_owned(),
            cause,
        })
    }

    /// Returns an issuer to fetch. Answer with [`Self::finish_fetch`], exactly once.
    pub fn poll_fetch(&mut self, now: Duration) -> Option<String> {
        let can_refresh = self.running_count < MAX_REFRESH_COUNT;
        let (issuer, state) = (self.issuers.iter_mut()).find(|(_, state)| {
            state
                .get_fetch_time(can_refresh)
                .is_some_and(|time| time <= now)
        })?;
        (state.running_since, state.is_requested) = (Some(now), false);
        self.running_count += 1;
        Some(issuer.clone())
    }

    pub fn get_next_fetch_time(&self) -> Option<Duration> {
        let can_refresh = self.running_count < MAX_REFRESH_COUNT;
        (self.issuers.values())
            .filter_map(|state| state.get_fetch_time(can_refresh))
            .min()
    }

    pub fn finish_fetch(&mut self, issuer: &str, result: Result<KeySet, String>) {
        self.running_count = (self.running_count.checked_sub(1)).expect("the fetch was started");
        let Some(state) = self.issuers.get_mut(issuer) else {
            return;
        };
        let Some(started_at) = state.running_since.take() else {
            return;
        };
        if let Err(cause) = &result
            && !matches!(state.last_fetch, Some((_, Err(_))))
        {
            tracing::warn!(issuer, cause, "cannot fetch the issuer's keys");
        }
        let result = result.map(|keys| {
            if !matches!(state.last_fetch, Some((_, Ok(()))))
                || !keys.0.keys().eq(state.keys.0.keys())
            {
                tracing::info!(issuer, key_ids = ?keys.0.keys(), "fetched the issuer's keys");
            }
            (state.keys, state.fetched_at) = (keys, started_at);
        });
        state.last_fetch = Some((started_at, result));
    }
}
