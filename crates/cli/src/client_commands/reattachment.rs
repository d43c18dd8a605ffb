//! The idempotency keys of `frostproof sign`, by which a run attaches to earlier runs' requests.

use std::{
    cell::RefCell,
    collections::HashSet,
    time::{Duration, Instant, SystemTime},
};

use frostproof_client::{
    Client, ClockReading, Error, RequestState, RequestStatus, SignRequest, SignedRequest,
};
use frostproof_formats::{ExistingSignature, OPENPGP_KEY_UNIX_SECONDS};
use frostproof_protocol::{Canonical, Hash, OpenpgpStatement, RequestId, Statement};
use frostproof_store::{RefusalCode, derive_request_id};
use tokio::sync::{OnceCell, Semaphore};

use super::{cancellation_order::compare_cancellation_age, replacement_index::ReplacementIndex};

/// How often `--retry-refused` can replace the request of one statement, over all runs.
const MAX_RETRY_COUNT: u32 = 100;
/// Each reading of the gateways' clocks bounds the start of a run. The fastest gives the best bound.
const CLOCK_READING_COUNT: usize = 3;
/// An outage delays the reading of the files by at most this.
const INITIAL_CLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A slower reading dates the start before a `cancel` that has just exited.
const MAX_INITIAL_ROUND_TRIP: Duration = Duration::from_millis(500);
/// After its start, a gateway reads its peers' clocks once their links are up.
const PEER_CLOCK_TIMEOUT: Duration = Duration::from_secs(10);
const PEER_CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the uncertainty of a run's start, so that a retry can directly follow a refusal. It does
/// not apply to a cancellation.
const REFUSAL_TOLERANCE_MS: u64 = 1000;
/// A creation time may be ahead by this much, so that ordinary clock skew causes no second request.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// The start of the command, before any file was read.
pub struct StartTime {
    instant: Instant,
    system_time: SystemTime,
    /// A lower bound of the start on the slowest gateway clock, from before the files were read.
    initial_earliest_unix_ms: Option<u64>,
    gateway_times: OnceCell<ClockReading>,
    final_gateway_times: OnceCell<ClockReading>,
}

impl StartTime {
    pub fn now() -> Self {
        Self {
            instant: Instant::now(),
            system_time: SystemTime::now(),
            initial_earliest_unix_ms: None,
            gateway_times: OnceCell::new(),
            final_gateway_times: OnceCell::new(),
        }
    }

    /// Reads a gateway's clock while the run is too young for this machine's clocks to have drifted.
    pub async fn read_initial_clock(&mut self, client: &Client) {
        let deadline = Instant::now() + INITIAL_CLOCK_TIMEOUT;
        for _ in 0..CLOCK_READING_COUNT {
            let sent_at = Instant::now();
            let timeout = deadline.saturating_duration_since(sent_at);
            let Ok(reading) = client.read_clock(timeout).await else {
                return;
            };
            // Each further call shortens the time in which a cancellation's age decides.
            if lacks_peer_clock(reading) {
                return;
            }
            if sent_at.elapsed() < MAX_INITIAL_ROUND_TRIP {
                self.initial_earliest_unix_ms = Some(self.subtract_age(reading.earliest_unix_ms));
                return;
            }
        }
    }

    /// Returns the run's age on the gateways' clocks, which run while this machine is paused.
    /// It is 0 without an initial reading.
    async fn read_gateway_age(&self, run: &Run<'_>) -> Result<Duration, Error> {
        let Some(start_unix_ms) = self.initial_earliest_unix_ms else {
            return Ok(Duration::ZERO);
        };
        let reading = run.client.read_clock(run.get_remaining_timeout()).await?;
        let age_ms = reading.earliest_unix_ms.saturating_sub(start_unix_ms);
        Ok(Duration::from_millis(age_ms))
    }

    fn subtract_age(&self, unix_ms: u64) -> u64 {
        unix_ms.saturating_sub(self.get_age().as_millis() as u64 + 1)
    }

    /// The monotonic clock stops while the machine is suspended, so the wall clock counts too.
    fn get_age(&self) -> Duration {
        (self.instant.elapsed()).max(self.system_time.elapsed().unwrap_or_default())
    }

    /// Returns lower bounds of the start on the gateways' clocks, which may differ from this machine's.
    async fn get_gateway_times(&self, run: &Run<'_>) -> Result<ClockReading, Error> {
        let read_clocks = || self.read_gateway_times(run);
        (self.gateway_times.get_or_try_init(read_clocks).await).copied()
    }

    /// As `get_gateway_times`, but waits for a gateway that has not read all its peers' clocks yet.
    async fn wait_for_peer_clocks(&self, run: &Run<'_>) -> Result<ClockReading, Error> {
        let poll_clocks = async || {
            let deadline = Instant::now() + PEER_CLOCK_TIMEOUT.min(run.get_remaining_timeout() / 2);
            loop {
                let start = self.read_gateway_times(run).await?;
                if !lacks_peer_clock(start) || Instant::now() >= deadline {
                    return Ok(start);
                }
                tokio::time::sleep(PEER_CLOCK_POLL_INTERVAL).await;
            }
        };
        (self.final_gateway_times.get_or_try_init(poll_clocks).await).copied()
    }

    async fn read_gateway_times(&self, run: &Run<'_>) -> Result<ClockReading, Error> {
        let mut start = ClockReading::default();
        for _ in 0..CLOCK_READING_COUNT {
            let reading = run.client.read_clock(run.get_remaining_timeout()).await?;
            start.unix_ms = start.unix_ms.max(self.subtract_age(reading.unix_ms));
            start.earliest_unix_ms =
                (start.earliest_unix_ms).max(self.subtract_age(reading.earliest_unix_ms));
        }
        Ok(start)
    }
}

/// An unknown clock puts `earliest_unix_ms` at least a minute behind the median clock.
fn lacks_peer_clock(reading: ClockReading) -> bool {
    reading.unix_ms.saturating_sub(reading.earliest_unix_ms) > 30_000
}

/// How a request gets its result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Submit,
    /// An `openpgp` request is pending under the key, possibly with another creation time.
    Reattach,
    /// Such a request is already signed.
    Signed(SignedRequest),
}

/// One execution of `frostproof sign`.
pub struct Run<'a> {
    pub client: &'a Client,
    pub retry_refused: bool,
    pub started_at: StartTime,
    pub max_concurrent_lookups: usize,
    pub signing_started_at: Instant,
    pub signing_timeout: Duration,
    pub file_count: usize,
    /// Files with equal content can share a key.
    pub assigned_keys: RefCell<HashSet<String>>,
    pub replacement_index: OnceCell<ReplacementIndex>,
}

impl Run<'_> {
    pub fn get_remaining_timeout(&self) -> Duration {
        (self.signing_timeout).saturating_sub(self.signing_started_at.elapsed())
    }

    /// Sets the idempotency key. With `retry_refused`, skips each key that another run has replaced,
    /// or that was refused before this run. Always skips a key whose signature is postdated.
    pub async fn assign_key(
        &self,
        request: &mut SignRequest,
        file_name: &str,
    ) -> Result<Step, Error> {
        let release = request.release.clone().unwrap_or_default();
        let mut key_hash = compute_key_hash(&request.statement, &release);
        request.idempotency_key = format_key(key_hash, 0);
        let mut undated_statement = request.statement.clone();
        let is_dated = set_creation_time(&mut undated_statement, 0);
        if !is_dated && !self.retry_refused {
            return Ok(Step::Submit);
        }
        // The creation time differs between runs, but the keys of release 0.2.0 cover it.
        let mut oldest = self.find_oldest_request(request, key_hash).await?;
        if is_dated && oldest.is_none() {
            key_hash = compute_key_hash(&undated_statement, &format!("{file_name}/{release}"));
            oldest = self.find_oldest_request(request, key_hash).await?;
        }
        let Some((oldest_retry_count, mut status)) = oldest else {
            return Ok(self.record_key(request, Step::Submit));
        };
        for retry_count in oldest_retry_count + 1..=MAX_RETRY_COUNT {
            let is_postdated = is_dated && self.is_postdated(&status).await?;
            let is_refused = matches!(status.state, RequestState::Refused { .. });
            let is_assigned = (self.assigned_keys.borrow()).contains(&request.idempotency_key);
            if !(is_postdated || self.retry_refused && is_refused && !is_assigned) {
                break;
            }
            let next_key = format_key(key_hash, retry_count);
            let refused_key = std::mem::replace(&mut request.idempotency_key, next_key);
            match self.find_request(request).await? {
                Some(replacement) => status = replacement,
                None if is_postdated || self.was_refused_before_run(&status).await? => {
                    return Ok(self.record_key(request, Step::Submit));
                }
                None => {
                    request.idempotency_key = refused_key;
                    break;
                }
            }
        }
        match status.state {
            _ if !is_dated => Ok(self.record_key(request, Step::Submit)),
            RequestState::Pending => Ok(self.record_key(request, Step::Reattach)),
            _ => self.adopt_result(request, status).await.map(Step::Signed),
        }
    }

    /// Makes a refusal of `request` final for this run, and returns `step`.
    fn record_key(&self, request: &SignRequest, step: Step) -> Step {
        (self.assigned_keys.borrow_mut()).insert(request.idempotency_key.clone());
        step
    }

    /// Gives `request` the first key of `key_hash` that is stored, and returns its retry count and
    /// status. Without one, `request` gets the key with the retry count 0.
    async fn find_oldest_request(
        &self,
        request: &mut SignRequest,
        key_hash: Hash,
    ) -> Result<Option<(u32, RequestStatus)>, Error> {
        for retry_count in 0..=MAX_RETRY_COUNT {
            request.idempotency_key = format_key(key_hash, retry_count);
            if let Some(status) = self.find_request(request).await? {
                return Ok(Some((retry_count, status)));
            }
            if !self.may_have_later_key(request, retry_count).await? {
                break;
            }
        }
        request.idempotency_key = format_key(key_hash, 0);
        Ok(None)
    }

    async fn may_have_later_key(
        &self,
        request: &SignRequest,
        retry_count: u32,
    ) -> Result<bool, Error> {
        if !self.retry_refused {
            return Ok(false);
        }
        let fetch_index = || ReplacementIndex::fetch(self, request);
        let index = self.replacement_index.get_or_try_init(fetch_index).await?;
        Ok(index.may_contain_later_key(&request.idempotency_key, retry_count))
    }

    /// Returns `None` if the signature is postdated, so that `request` needs another key.
    pub async fn reattach_request(
        &self,
        request: &mut SignRequest,
        poll_permits: &Semaphore,
    ) -> Result<Option<SignedRequest>, Error> {
        let id = derive_request_id(&request.group, &request.idempotency_key);
        let status = self
            .client
            .wait_for_request_in_turns(&id, self.get_remaining_timeout(), poll_permits)
            .await?;
        if self.is_postdated(&status).await? {
            return Ok(None);
        }
        self.adopt_result(request, status).await.map(Some)
    }

    async fn is_postdated(&self, status: &RequestStatus) -> Result<bool, Error> {
        self.is_future_time(parse_creation_time(status)).await
    }

    /// Returns whether a signature has a creation time in the future, for which some
    /// verifiers reject it. The gateway must agree, since this machine's clock may be behind.
    pub async fn is_future_time(&self, unix_seconds: Option<u32>) -> Result<bool, Error> {
        let Some(unix_seconds) = unix_seconds.filter(|&time| is_in_future(time)) else {
            return Ok(false);
        };
        let start = self.started_at.get_gateway_times(self).await?;
        let gateway_time = Duration::from_millis(start.unix_ms) + self.started_at.get_age();
        Ok(is_ahead_of(unix_seconds, gateway_time))
    }

    /// Gives `request` the creation time of the stored signature, and verifies that signature.
    async fn adopt_result(
        &self,
        request: &mut SignRequest,
        status: RequestStatus,
    ) -> Result<SignedRequest, Error> {
        if let Some(unix_seconds) = parse_creation_time(&status) {
            set_creation_time(&mut request.statement, unix_seconds);
        }
        SignedRequest::verify(
            request,
            self.client.get_group_key(&request.group).await?,
            status,
        )
    }

    async fn find_request(&self, request: &SignRequest) -> Result<Option<RequestStatus>, Error> {
        let id = derive_request_id(&request.group, &request.idempotency_key);
        self.client
            .find_request(&id, self.get_remaining_timeout())
            .await
    }

    async fn was_cancelled_before_run(
        &self,
        id: &RequestId,
        finished_unix_ms: u64,
        start: ClockReading,
    ) -> Result<bool, Error> {
        // It is 0 unless the wall clocks date the cancellation before this run.
        let wall_clock_lead =
            Duration::from_millis(start.earliest_unix_ms.saturating_sub(finished_unix_ms));
        // A slow or paused clock of this machine makes `start` late, but not the initial reading.
        let is_dated_earlier = !wall_clock_lead.is_zero()
            && (self.started_at.initial_earliest_unix_ms)
                .is_none_or(|unix_ms| finished_unix_ms < unix_ms);
        for _ in 0..CLOCK_READING_COUNT {
            let (timeout, run_age) = (self.get_remaining_timeout(), self.started_at.get_age());
            let Some(age) = self.client.read_cancellation_age(id, timeout).await? else {
                continue;
            };
            let max_run_age = self.started_at.get_age();
            let compare =
                |max_run_age| compare_cancellation_age(age, run_age..max_run_age, wall_clock_lead);
            let mut is_earlier = compare(max_run_age);
            if is_earlier == Some(true) && !is_dated_earlier {
                let gateway_age = self.started_at.read_gateway_age(self).await?;
                is_earlier = compare(max_run_age.max(gateway_age));
            }
            if let Some(is_earlier) = is_earlier {
                return Ok(is_earlier);
            }
        }
        Ok(is_dated_earlier)
    }

    /// Reading large files or an outage can delay the look-up beyond a cancellation. So a
    /// cancellation counts only if it is certain to be earlier.
    async fn was_refused_before_run(&self, status: &RequestStatus) -> Result<bool, Error> {
        let finished_unix_ms =
            (status.other_fields.get("finished_at_unix_ms")).and_then(|value| value.as_u64());
        Ok(match (&status.state, finished_unix_ms) {
            (RequestState::Refused { code, .. }, Some(unix_ms)) => {
                let start = self.started_at.get_gateway_times(self).await?;
                match code == RefusalCode::Cancelled.as_str() {
                    true => {
                        if (self.was_cancelled_before_run(&status.id, unix_ms, start)).await? {
                            true
                        } else if lacks_peer_clock(start) && unix_ms < start.unix_ms {
                            let start = self.started_at.wait_for_peer_clocks(self).await?;
                            (self.was_cancelled_before_run(&status.id, unix_ms, start)).await?
                        } else {
                            false
                        }
                    }
                    false => {
                        unix_ms.saturating_sub(REFUSAL_TOLERANCE_MS)
                            < start.unix_ms.max(start.earliest_unix_ms)
                    }
                }
            }
            _ => false,
        })
    }
}

/// Depends on neither the machine nor the directory, so that a rerun anywhere reattaches. A change
/// to this derivation makes a rerun with a newer release of frostproof submit duplicates.
fn compute_key_hash(statement: &Statement, label: &str) -> Hash {
    Hash::digest(&[&statement.compute_hash().0, label.as_bytes()].concat())
}

fn format_key(key_hash: Hash, retry_count: u32) -> String {
    format!("sign-{key_hash}-{retry_count}")
}

fn parse_creation_time(status: &RequestStatus) -> Option<u32> {
    let text = status.other_fields.get("signature_file")?.as_str()?;
    ExistingSignature::parse(text.into())?.get_created_unix_seconds()
}

/// Compares a creation time with this machine's clock. No signature can be older than its key.
pub fn is_in_future(unix_seconds: u32) -> bool {
    let local_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_seconds > OPENPGP_KEY_UNIX_SECONDS && is_ahead_of(unix_seconds, local_time)
}

fn is_ahead_of(unix_seconds: u32, unix_time: Duration) -> bool {
    Duration::from_secs(unix_seconds.into()) > unix_time + MAX_CLOCK_SKEW
}

/// Returns whether `statement` has a creation time.
fn set_creation_time(statement: &mut Statement, unix_seconds: u32) -> bool {
    let Statement::Openpgp(
        OpenpgpStatement::Detached(document) | OpenpgpStatement::Cleartext(document),
    ) = statement
    else {
        return false;
    };
    document.created_unix_seconds = unix_seconds;
    true
}
