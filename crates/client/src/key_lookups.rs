//! The look-ups of a batch's group keys. One that keeps failing delays only its own group.

use std::{collections::HashMap, time::Duration};

use frostproof_protocol::{Name, PublicKey};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error, SignRequest, http::compute_deadline};

/// For all batches of a client.
pub(crate) const MAX_CONCURRENT_LOOKUPS: usize = 64;
const MIN_TURN_DURATION: Duration = Duration::from_secs(1);

type KeyResult = Result<PublicKey, Error>;

pub(crate) struct KeyLookups<'a> {
    client: &'a Client,
    deadline: Instant,
    lookups: FuturesUnordered<BoxFuture<'a, (&'a Name, KeyResult)>>,
    /// The requests that wait for each of `lookups`, with their indexes.
    waiting_requests: HashMap<&'a Name, Vec<(usize, &'a SignRequest)>>,
    results: Vec<(usize, &'a SignRequest, KeyResult)>,
}

impl<'a> KeyLookups<'a> {
    pub fn new(client: &'a Client, deadline: Instant) -> Self {
        Self {
            client,
            deadline,
            lookups: FuturesUnordered::new(),
            waiting_requests: HashMap::new(),
            results: Vec::new(),
        }
    }

    pub fn add_request(&mut self, index: usize, request: &'a SignRequest) {
        let group = &request.group;
        if let Some(key) = self.client.lock_group_keys().get(group) {
            return self.results.push((index, request, Ok(*key)));
        }
        let requests = self.waiting_requests.entry(group).or_default();
        if requests.is_empty() {
            let lookup = fetch_key(self.client, group, self.deadline);
            (self.lookups).push(lookup.map(move |result| (group, result)).boxed());
        }
        requests.push((index, request));
    }

    /// Returns `None` if no look-up is in progress. Cancelling it loses no result.
    pub async fn wait_for_lookup(&mut self) -> Option<()> {
        let (group, result) = self.lookups.next().await?;
        for (index, request) in self.waiting_requests.remove(group).unwrap_or_default() {
            self.results.push((index, request, result.clone()));
        }
        Some(())
    }

    /// Returns the requests whose key is known or has failed, with their indexes.
    pub fn take_results(&mut self) -> Vec<(usize, &'a SignRequest, KeyResult)> {
        std::mem::take(&mut self.results)
    }
}

impl Client {
    /// As [`Client::get_group_key`], for a caller that is about to sign. It waits for a gateway as
    /// long as the signing call would.
    pub async fn wait_for_group_key(&self, group: &Name, timeout: Duration) -> KeyResult {
        fetch_key(self, group, compute_deadline(timeout)).await
    }
}

/// Gives its permit to the next group after each look-up timeout.
async fn fetch_key(client: &Client, group: &Name, deadline: Instant) -> KeyResult {
    loop {
        // Other batches may hold the permits beyond `deadline`.
        let _permit = timeout_at(deadline, client.key_lookup_permits.acquire()).await;
        let turn_deadline = compute_deadline(client.lookup_timeout.max(MIN_TURN_DURATION));
        match (client.fetch_group_key(group, turn_deadline.min(deadline))).await {
            Err(Error::Timeout { .. }) if turn_deadline < deadline => {}
            result => return result,
        }
    }
}
