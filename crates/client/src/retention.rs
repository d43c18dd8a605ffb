//! The admin's calls for the retention period.

use std::collections::BTreeMap;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Client, Error,
    http::{Call, compute_deadline},
};

/// A period of `None` keeps requests forever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub period_seconds: Option<u64>,
    /// If false, the period is the longest of `configured_seconds`.
    pub set_by_admin: bool,
    /// The `retention_days` of each gateway, in seconds, by its name.
    pub configured_seconds: BTreeMap<String, Option<u64>>,
    /// Increases with each change. Release 0.4.0 omits the field.
    pub revision: Option<u64>,
}

impl Retention {
    fn get_admin_period(&self) -> Option<Option<u64>> {
        self.set_by_admin.then_some(self.period_seconds)
    }
}

impl Client {
    pub async fn get_retention(&self) -> Result<Retention, Error> {
        let call = Call::new(Method::GET, &["retention"]);
        self.execute_lookup(call).await?.parse_body()
    }

    /// The period also applies to the requests that have finished. Fails with `revision_changed` if
    /// another call sets another period meanwhile.
    pub async fn set_retention(&self, period_seconds: Option<u64>) -> Result<Retention, Error> {
        let body = json!({"period_seconds": period_seconds});
        let deadline = compute_deadline(self.lookup_timeout);
        let mut expected = self.get_retention().await?;
        loop {
            let call = Call::new(Method::PUT, &["retention"])
                .require_revision(expected.revision)
                .set_body(&body);
            let error = match self.gateways.execute(&call, deadline).await {
                Err(error) if error.is_revision_changed() => error,
                result => return result?.parse_body(),
            };
            let latest = self.get_retention().await?;
            // The response to an earlier attempt may have been lost.
            if latest.get_admin_period() == Some(period_seconds) {
                return Ok(latest);
            }
            // A gateway's `retention_days` changes the revision too.
            if latest.get_admin_period() != expected.get_admin_period()
                || latest.configured_seconds == expected.configured_seconds
            {
                return Err(error);
            }
            expected = latest;
        }
    }
}
