//! `frostproof groups`.

use anyhow::Result;
use frostproof_client::GroupInfo;
use frostproof_protocol::Name;
use serde_json::json;

use super::{connection::Connection, output::*};

#[derive(clap::Args)]
pub struct Arguments {
    /// Show this group and its members
    group: Option<Name>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let Some(group_id) = &self.group else {
            let groups = client.list_groups().await?;
            return self
                .output
                .print_result(&json!({"items": groups}), || format_groups(&groups));
        };
        let group = client.get_group(group_id).await?;
        self.output.print_result(&group, || {
            let rows = group.members.iter().map(|member| {
                let state = if member.excluded {
                    "excluded"
                } else {
                    "active"
                };
                [
                    member.name.to_string(),
                    member.organization.clone(),
                    state.to_owned(),
                ]
            });
            let members = format_table(["MEMBER", "ORGANIZATION", "STATE"], rows);
            format!("{}\n{members}", format_groups(std::slice::from_ref(&group)))
        })
    }
}

fn format_groups(groups: &[GroupInfo]) -> String {
    let rows = groups.iter().map(|group| {
        [
            group.id.to_string(),
            format!("{} of {}", group.threshold, group.members.len()),
            group.spare_member_count.to_string(),
            format_value(Some(&json!(group.formats))),
            group.key_id.clone(),
        ]
    });
    format_table(["GROUP", "THRESHOLD", "SPARE", "FORMATS", "KEY ID"], rows)
}
