//! `frostproof requests`.

use anyhow::{Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use frostproof_client::{RequestFilter, RequestState, RequestStatus};
use frostproof_protocol::{Name, RequestId};
use jiff::Timestamp;
use serde_json::{Value, json};

use super::{connection::Connection, output::*};

#[derive(clap::Args)]
pub struct Arguments {
    /// Show this request, what it signed and for whom
    #[arg(conflicts_with_all = ["group", "release", "state", "token_id", "digest", "name", "requester", "since", "until", "limit"])]
    id: Option<RequestId>,
    /// Only requests of this group
    #[arg(long)]
    group: Option<Name>,
    /// Only requests with this release label
    #[arg(long, value_name = "LABEL", value_parser = NonEmptyStringValueParser::new())]
    release: Option<String>,
    /// Only requests in this state
    #[arg(long, value_parser = ["pending", "signed", "refused"])]
    state: Option<String>,
    /// Only requests that this token submitted, even if it is revoked
    #[arg(long, value_name = "ID", value_parser = NonEmptyStringValueParser::new())]
    token_id: Option<String>,
    /// Only requests about this digest of a file or payload, such as sha256:HEX
    #[arg(long, value_name = "ALGORITHM:HEX")]
    digest: Option<String>,
    /// Only requests with an in-toto subject of this whole name
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Only requests of this requester's key or name, or of a token or trusted publisher of this name
    #[arg(long, value_name = "KEY|NAME", value_parser = NonEmptyStringValueParser::new())]
    requester: Option<String>,
    /// Only requests accepted from this time on, such as 2030-01-31T00:00:00Z
    #[arg(long, value_name = "TIME")]
    since: Option<Timestamp>,
    /// Only requests accepted before this time
    #[arg(long, value_name = "TIME")]
    until: Option<Timestamp>,
    /// The most requests to list, newest first
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        if let Some(id) = &self.id {
            let mut request = json!(client.get_request(id).await?);
            request["submission"] = json!(client.get_submission(id).await?);
            if !self.output.json
                && let Some(Value::Object(statement)) = request.pointer_mut("/submission/statement")
            {
                // Its size and digest are shown.
                statement.remove("payload");
            }
            return self
                .output
                .print_result(&request, || format_fields(&request));
        }
        let filter = RequestFilter {
            group: self.group,
            release: self.release,
            state: self.state,
            token_id: self.token_id,
            digest: self.digest,
            name: self.name,
            requester: self.requester,
            since: self.since.map(|time| time.to_string()),
            until: self.until.map(|time| time.to_string()),
        };
        let (mut requests, mut lost_items, mut cursor) = (Vec::new(), Vec::new(), None);
        loop {
            let page = client.list_requests(&filter, cursor.as_deref()).await?;
            requests.extend(page.items);
            lost_items.extend(page.lost_items);
            cursor = page.next_cursor;
            if cursor.is_none() || requests.len() > self.limit {
                break;
            }
        }
        let is_truncated = requests.len() > self.limit;
        requests.truncate(self.limit);
        let mut result = json!({"items": requests, "truncated": is_truncated});
        if !lost_items.is_empty() {
            result["lost_items"] = json!(lost_items);
        }
        (self.output).print_result(&result, || format_listing(&requests))?;
        if is_truncated {
            print_diagnostic(&format!(
                "More than {} requests match. Raise --limit to list more.",
                self.limit
            ));
        }
        ensure!(
            lost_items.is_empty(),
            "the list is incomplete: the gateways have lost {} requests that may match",
            lost_items.len()
        );
        Ok(())
    }
}

pub(super) fn format_requests(requests: &[RequestStatus]) -> String {
    let headings = ["ID", "GROUP", "STATE", "ACCEPTED", "TOKEN ID", "RELEASE"];
    format_table(headings, requests.iter().map(format_row))
}

/// Only a listing says for whom each request was made.
fn format_listing(requests: &[RequestStatus]) -> String {
    let headings = [
        "ID",
        "GROUP",
        "STATE",
        "ACCEPTED",
        "TOKEN ID",
        "TOKEN NAME",
        "SOURCE",
        "RELEASE",
    ];
    let format_listed_row = |request: &RequestStatus| {
        let ([id, group, state, accepted, token_id, release], fields) =
            (format_row(request), &request.other_fields);
        let mut source = format_value(fields.get("source_address"));
        if let Some(address) = fields
            .get("forwarded_for")
            .and_then(|list| list.as_array()?.last())
        {
            source = format!("{} via {source}", format_value(Some(address)));
        }
        let token_name = format_value(fields.get("token_name"));
        [
            id, group, state, accepted, token_id, token_name, source, release,
        ]
    };
    format_table(headings, requests.iter().map(format_listed_row))
}

fn format_row(request: &RequestStatus) -> [String; 6] {
    let fields = &request.other_fields;
    [
        request.id.to_string(),
        request.group.to_string(),
        match &request.state {
            RequestState::Pending => {
                format!("pending ({})", format_value(fields.get("pending_cause")))
            }
            RequestState::Signed { .. } => "signed".to_owned(),
            RequestState::Refused { code, .. } => format!("refused ({code})"),
        },
        format_time(fields.get("accepted_at_unix_ms").and_then(Value::as_u64)),
        format_value(fields.get("token_id")),
        format_value(fields.get("release")),
    ]
}
