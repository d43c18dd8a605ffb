//! `frostproof cancel`.

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use frostproof_client::{Client, RequestFilter};
use frostproof_protocol::{Name, RequestId};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::{connection::Connection, output::OutputOptions, requests::format_requests};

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
        let cancel_request = async |id| {
            let mut request = (client.cancel_request(&id).await)
                .with_context(|| format!("cannot cancel request {id}"))?;
            request.other_fields.remove("envelope");
            anyhow::Ok(request)
        };
        let calls = stream::iter(ids).map(cancel_request);
        let requests: Vec<_> = calls.buffered(MAX_CONCURRENT_CALLS).try_collect().await?;
        (self.output).print_result(&json!({"items": requests}), || format_requests(&requests))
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
