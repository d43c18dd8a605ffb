//! `frostproof cancel`.

use std::cell::Cell;

use anyhow::{Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use frostproof_client::{Client, Error, RequestFilter, RequestState};
use frostproof_protocol::{Name, RequestId};
use futures::{StreamExt, stream};
use serde_json::json;

use super::{
    connection::Connection,
    output::{OutputOptions, print_diagnostic},
    requests::format_requests,
};

/// Concurrent calls share commits. Each may need a connection of its own.
const MAX_CONCURRENT_CALLS: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    /// The requests to cancel
    #[arg(value_name = "ID", required_unless_present = "release", conflicts_with_all = ["release", "group"])]
    ids: Vec<RequestId>,
    /// Cancel all pending requests with this release label
    // The API takes an empty label as no filter.
    #[arg(long, value_name = "LABEL", value_parser = NonEmptyStringValueParser::new())]
    release: Option<String>,
    /// Only the release's requests in this group
    #[arg(long)]
    group: Option<Name>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let ids = match self.release {
            None => self.ids,
            release => {
                let filter = RequestFilter {
                    group: self.group,
                    release,
                    state: Some("pending".to_owned()),
                    ..RequestFilter::default()
                };
                list_request_ids(&client, &filter).await?
            }
        };
        let request_count = ids.len();
        // Without a gateway, each further round of calls would take a whole timeout.
        let consecutive_timeout_count = Cell::new(0);
        let cancel_request = async |id| {
            if consecutive_timeout_count.get() >= MAX_CONCURRENT_CALLS {
                return Err(format!(
                    "cannot cancel request {id}: the previous calls timed out"
                ));
            }
            let result = client.cancel_request(&id).await;
            consecutive_timeout_count.update(|count| match result {
                Err(Error::Timeout { .. }) => count + 1,
                _ => 0,
            });
            let mut request =
                result.map_err(|error| format!("cannot cancel request {id}: {error}"))?;
            request.other_fields.remove("envelope");
            Ok(request)
        };
        let mut results = stream::iter(ids)
            .map(cancel_request)
            .buffered(MAX_CONCURRENT_CALLS);
        let mut requests = Vec::new();
        while let Some(result) = results.next().await {
            match result {
                Ok(request) => requests.push(request),
                Err(message) => print_diagnostic(&message),
            }
        }
        (self.output).print_result(&json!({"items": requests}), || format_requests(&requests))?;
        let is_signed = |state: &RequestState| matches!(state, RequestState::Signed { .. });
        let signed_count = (requests.iter().filter(|request| is_signed(&request.state))).count();
        if signed_count > 0 {
            print_diagnostic(&format!(
                "{signed_count} of {request_count} requests were signed before their cancellation."
            ));
        }
        let failure_count = request_count - requests.len();
        ensure!(
            failure_count == 0,
            "{failure_count} of {request_count} cancellations failed"
        );
        Ok(())
    }
}

async fn list_request_ids(client: &Client, filter: &RequestFilter) -> Result<Vec<RequestId>> {
    let (mut ids, mut cursor) = (Vec::new(), None);
    loop {
        let page = client.list_requests(filter, cursor.as_deref()).await?;
        ids.extend(page.items.iter().map(|request| request.id));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(ids);
        }
    }
}
