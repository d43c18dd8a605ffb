//! The admin's calls for the retention period.

use std::collections::BTreeMap;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Client, Error, http::Call};

/// A period of `None` keeps requests forever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub period_seconds: Option<u64>,
    /// If false, the period is the longest of `configured_seconds`.
    pub set_by_admin: bool,
    /// The `retention_days` of each gateway, in seconds, by its name.
    pub configured_seconds: BTreeMap<String, Option<u64>>,
}

impl Client {
    pub async fn get_retention(&self) -> Result<Retention, Error> {
        let call = Call::new(Method::GET, &["retention"]);
        self.execute_lookup(call).await?.parse_body()
    }

    /// The period also applies to the requests that have finished.
    pub async fn set_retention(&self, period_seconds: Option<u64>) -> Result<Retention, Error> {
        let body = json!({"period_seconds": period_seconds});
        let call = Call::new(Method::PUT, &["retention"]).set_body(&body);
        self.execute_lookup(call).await?.parse_body()
    }
}
