//! `frostproof groups`.

use anyhow::Result;
use frostproof_check::escape_control_characters;
use frostproof_client::{GroupInfo, MemberInfo};
use frostproof_protocol::Name;
use serde_json::{Value, json};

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
            let headings = ["MEMBER", "ORGANIZATION", "STATE", "SINCE", "REASON"];
            let members = format_table(headings, group.members.iter().map(format_member));
            let detail = (group.other_fields.get("detail").and_then(Value::as_str))
                .map(|detail| format!("Cannot sign: {}\n\n", escape_control_characters(detail)));
            format!(
                "{}\n{}{members}",
                format_groups(std::slice::from_ref(&group)),
                detail.unwrap_or_default()
            )
        })
    }
}

fn format_member(member: &MemberInfo) -> [String; 5] {
    let fields = &member.other_fields;
    [
        member.name.to_string(),
        member.organization.clone(),
        format_value(fields.get("state")),
        format_time(fields.get("since_unix_ms").and_then(Value::as_u64)),
        format_value(fields.get("reason")),
    ]
}

fn format_groups(groups: &[GroupInfo]) -> String {
    let rows = groups.iter().map(|group| {
        [
            group.id.to_string(),
            format!("{} of {}", group.threshold, group.members.len()),
            format_value(group.other_fields.get("online_member_count")),
            group.spare_member_count.to_string(),
            match group.other_fields.get("can_sign").and_then(Value::as_bool) {
                Some(true) => "can sign",
                Some(false) => "cannot sign",
                None => "unknown",
            }
            .to_owned(),
            format_value(Some(&json!(group.formats))),
            group.key_id.clone(),
        ]
    });
    format_table(
        [
            "GROUP",
            "THRESHOLD",
            "ONLINE",
            "SPARE",
            "STATE",
            "FORMATS",
            "KEY ID",
        ],
        rows,
    )
}
