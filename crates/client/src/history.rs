//! The calls that collect a group's history for an offline check.

use std::time::Duration;

use bytes::Bytes;
use frostproof_protocol::{
    Name,
    wire::{
        BUSY_MEMBER_SUFFIX, CLOSED_LINK_CAUSE, HISTORY_ANSWER_TIMEOUT, HistoryAnswer, HistoryQuery,
        MISSING_LINK_CAUSE,
    },
};
use reqwest::Method;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error,
    http::{Call, compute_deadline},
};

/// About the time of one page at a member.
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(250);
/// One URL can be that of a proxy for several gateways.
const MIN_LINK_ATTEMPT_COUNT: usize = 3;

impl Client {
    /// Returns an unverified page of the statements that `member` has signed, or why it gave none.
    /// Waits for a busy member, and asks the other gateways for one that a gateway has no link to.
    pub async fn get_history_page(
        &self,
        member: &Name,
        query: &HistoryQuery,
    ) -> Result<HistoryAnswer, Error> {
        #[derive(Deserialize)]
        struct Body<Page> {
            page: Option<Page>,
            detail: Option<String>,
        }
        let mut call = Call::new(Method::GET, &["groups", &query.group, "history"])
            .add_query("member", Some(member))
            .add_query("nonce", Some(query.nonce))
            .add_query("cursor", Some(query.cursor))
            // A member answers one query at a time, so a repetition would only wait behind this one.
            .set_implicit_wait(HISTORY_ANSWER_TIMEOUT);
        let deadline = compute_deadline(HISTORY_ANSWER_TIMEOUT.saturating_add(self.lookup_timeout));
        let max_unlinked_count = self.gateways.count_urls().max(MIN_LINK_ATTEMPT_COUNT);
        let (mut unlinked_gateways, mut last_cause) = (Vec::new(), None);
        loop {
            let response = match (self.gateways.execute(&call, deadline).await, last_cause) {
                (Err(Error::Timeout { .. }), Some(cause)) => return Ok(Err(cause)),
                (result, _) => result?,
            };
            let Body { page, detail } = response.parse_body()?;
            let cause = match page {
                Some(page) => return Ok(Ok(page)),
                None => detail.unwrap_or_default(),
            };
            if [MISSING_LINK_CAUSE, CLOSED_LINK_CAUSE].contains(&&*cause)
                && unlinked_gateways.len() + 1 < max_unlinked_count
            {
                unlinked_gateways.push(response.gateway_index);
                call = call
                    .set_retry(true)
                    .avoid_gateways(unlinked_gateways.clone());
            } else if cause.ends_with(BUSY_MEMBER_SUFFIX)
                && Instant::now() + BUSY_RETRY_DELAY < deadline
            {
                sleep(BUSY_RETRY_DELAY).await;
            } else {
                return Ok(Err(cause));
            }
            last_cause = Some(cause);
        }
    }

    /// Returns the unverified manifest extract of `group`, with enrollments.
    pub async fn get_group_manifest(&self, group: &Name) -> Result<Bytes, Error> {
        Ok(self.fetch(&["groups", group, "manifest"]).await?.body)
    }
}
