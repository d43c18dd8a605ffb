//! `frostproof exclusions`.

use anyhow::Result;
use frostproof_client::{Client, Equivocation, Exclusion};
use frostproof_protocol::Name;

use super::{connection::Connection, output::*};

#[derive(clap::Args)]
pub struct Arguments {
    /// Only exclusions from this group. A ban applies to every group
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
        let (exclusions, equivocations) = list_misconduct(&client, self.group.as_ref()).await?;
        let document = serde_json::json!({"items": exclusions, "equivocations": equivocations});
        self.output.print_result(&document, || {
            let exclusion_rows = exclusions.iter().map(|exclusion| {
                [
                    exclusion.member.to_string(),
                    format!("excluded from {}", exclusion.group),
                    format_time(Some(exclusion.excluded_at_unix_ms)),
                    exclusion.evidence_id.to_string(),
                ]
            });
            let ban_rows = equivocations.iter().map(|ban| {
                [
                    ban.coordinator.to_string(),
                    "banned".to_owned(),
                    format_time(Some(ban.banned_at_unix_ms)),
                    ban.evidence_id.to_string(),
                ]
            });
            format_table(
                ["NODE", "STATE", "SINCE", "EVIDENCE ID"],
                exclusion_rows.chain(ban_rows),
            )
        })
    }
}

/// Returns the exclusions from `group`, or from all groups, and the bans.
pub async fn list_misconduct(
    client: &Client,
    group: Option<&Name>,
) -> Result<(Vec<Exclusion>, Vec<Equivocation>)> {
    let (mut exclusions, equivocations) =
        tokio::try_join!(client.list_exclusions(), client.list_equivocations())?;
    if let Some(group) = group {
        // A misspelled group must be an error, not an empty list.
        client.get_group(group).await?;
        exclusions.retain(|exclusion| exclusion.group == *group);
    }
    Ok((exclusions, equivocations))
}
