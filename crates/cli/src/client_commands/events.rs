//! `frostproof events`.

use std::time::Duration;

use anyhow::Result;
use frostproof_check::escape_control_characters;
use frostproof_client::{Error, Event};
use frostproof_node::output::check_complete_output;
use tokio::time::sleep;

use super::{connection::Connection, output::*};

/// A gateway that stops or has no leader ends a wait at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// Start after the event with this cursor; `end` skips all events so far
    #[arg(long)]
    cursor: Option<String>,
    /// Keep printing new events, also through outages of the gateways
    #[arg(long, short)]
    follow: bool,
    /// Print one JSON line for each event instead of text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let (mut cursor, mut waits) = (self.cursor, false);
        loop {
            let page = match client.list_events(cursor.as_deref(), waits).await {
                Err(error @ Error::Timeout { .. }) if waits => {
                    print_diagnostic(&format!("{error}; trying again"));
                    continue;
                }
                result => result?,
            };
            // No event follows a lost one, so the reader's last cursor is safe to continue from.
            for event in (page.items.iter()).take_while(|_| check_complete_output().is_ok()) {
                match self.json {
                    true => println!("{}", serde_json::to_string(event)?),
                    false => println!("{}", escape_control_characters(&format_event(event))),
                }
            }
            // The program's exit reports a failed write, unless the reader has closed the pipe.
            if !page.has_more && !self.follow || check_complete_output().is_err() {
                return Ok(());
            }
            if !page.has_more && page.items.is_empty() {
                sleep(MIN_POLL_INTERVAL).await;
            }
            (cursor, waits) = (Some(page.next_cursor), self.follow);
        }
    }
}

fn format_event(event: &Event) -> String {
    let names = [("group", &event.group), ("member", &event.member)]
        .into_iter()
        .filter_map(|(field, name)| Some(format!(" {field}={}", name.as_ref()?)));
    let others = (event.other_fields.iter())
        .map(|(field, value)| format!(" {field}={}", format_value(Some(value))));
    let fields: String = names.chain(others).collect();
    format!(
        "{} {} {}{fields}",
        event.cursor,
        format_time(event.unix_ms),
        event.event_type
    )
}
