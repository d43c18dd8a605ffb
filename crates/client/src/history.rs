//! The calls that collect a group's history for an offline check.

use bytes::Bytes;
use frostproof_protocol::{
    Name,
    wire::{HISTORY_ANSWER_TIMEOUT, HistoryAnswer, HistoryQuery},
};
use reqwest::Method;
use serde::Deserialize;

use crate::{
    Client, Error,
    http::{Call, compute_deadline},
};

impl Client {
    /// Returns an unverified page of the statements that `member` has signed, or why it gave none.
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
        let call = Call::new(Method::GET, &["groups", &query.group, "history"])
            .add_query("member", Some(member))
            .add_query("nonce", Some(query.nonce))
            .add_query("cursor", Some(query.cursor))
            // A member answers one query at a time, so a repetition would only wait behind this one.
            .set_implicit_wait(HISTORY_ANSWER_TIMEOUT);
        let deadline = compute_deadline(HISTORY_ANSWER_TIMEOUT.saturating_add(self.lookup_timeout));
        let Body { page, detail } = self.gateways.execute(&call, deadline).await?.parse_body()?;
        Ok(page.ok_or(detail.unwrap_or_default()))
    }

    /// Returns the unverified manifest extract of `group`, with enrollments.
    pub async fn get_group_manifest(&self, group: &Name) -> Result<Bytes, Error> {
        Ok(self.fetch(&["groups", group, "manifest"]).await?.body)
    }
}
