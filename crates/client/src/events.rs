//! The event feed.

use frostproof_protocol::Name;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{
    Client, Error,
    http::{Call, compute_deadline},
    lookups::PAGE_SIZE,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The position after this event.
    pub cursor: String,
    pub unix_ms: Option<u64>,
    /// Such as `member_excluded`. Later releases may add types.
    #[serde(rename = "type")]
    pub event_type: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member: Option<Name>,
    #[serde(flatten)]
    pub other_fields: Map<String, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPage {
    /// Oldest first.
    pub items: Vec<Event>,
    pub next_cursor: String,
    /// Whether stored events follow.
    pub has_more: bool,
}

impl Client {
    /// Returns the events after `cursor`, which may be `end`, or else the oldest. If there is none and
    /// `waits` is set, the gateway waits a few seconds for one, so a loop of calls follows the feed.
    ///
    /// With `end` it never waits, since a repetition at another gateway would skip the events of that time.
    pub async fn list_events(&self, cursor: Option<&str>, waits: bool) -> Result<EventPage, Error> {
        let deadline = compute_deadline(self.lookup_timeout);
        let mut call = Call::new(Method::GET, &["events"])
            .add_query("cursor", cursor)
            .add_query("limit", Some(PAGE_SIZE));
        if waits && cursor != Some("end") {
            call = call.set_wait_until(deadline).set_repeated_poll(true);
        }
        self.gateways.execute(&call, deadline).await?.parse_body()
    }
}
