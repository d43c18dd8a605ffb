//! `frostproof tokens`.

use anyhow::{Context, Result};
use frostproof_client::{TokenInfo, TokenLimits, TokenScope};
use frostproof_node::output::check_complete_output;
use frostproof_protocol::Name;
use serde_json::{Value, json};

use super::{connection::Connection, output::*};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issue a token and print it. It cannot be shown again
    Issue {
        /// A description of the token's holder
        #[arg(long)]
        name: String,
        #[command(flatten)]
        scope: ScopeArguments,
        /// Allow only look-ups, as for the console
        #[arg(long)]
        read_only: bool,
        /// Let the token expire after this long [default: never]
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
        expires_in_seconds: Option<u32>,
        #[command(flatten)]
        output: OutputOptions,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the tokens that are not revoked
    List {
        /// List the revoked tokens instead
        #[arg(long)]
        revoked: bool,
        #[command(flatten)]
        output: OutputOptions,
        #[command(flatten)]
        connection: Connection,
    },
    /// Revoke a token
    Revoke {
        /// The token's id, as `tokens list` prints it
        id: String,
        #[command(flatten)]
        connection: Connection,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct ScopeArguments {
    /// Grant this group. Repeat it, or separate groups by commas
    #[arg(long = "group", value_name = "GROUP", value_delimiter = ',')]
    groups: Vec<Name>,
    /// Grant all groups, including future ones
    #[arg(long)]
    all_groups: bool,
    /// Grant all groups and the management of tokens
    #[arg(long)]
    admin: bool,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Issue {
                name,
                scope,
                read_only,
                expires_in_seconds,
                output,
                connection,
            } => {
                let scope = match scope {
                    ScopeArguments { admin: true, .. } => TokenScope::Admin,
                    ScopeArguments {
                        all_groups: true, ..
                    } => TokenScope::AllGroups,
                    ScopeArguments { groups, .. } => TokenScope::Groups(groups),
                };
                let limits = TokenLimits {
                    is_read_only: read_only,
                    expires_in_seconds,
                };
                let issued = connection
                    .create_client()?
                    .issue_limited_token(&name, &scope, limits)
                    .await?;
                print_diagnostic(&format!("Issued the token with the id {:?}.", issued.id));
                output.print_result(&issued, || format!("{}\n", issued.token))?;
                check_complete_output().context("the token is lost: revoke it, and issue another")
            }
            Self::List {
                revoked,
                output,
                connection,
            } => {
                let client = connection.create_client()?;
                let (tokens, end_heading, end_field) = match revoked {
                    true => (
                        client.list_revoked_tokens().await?,
                        "REVOKED",
                        "revoked_at_unix_ms",
                    ),
                    false => (client.list_tokens().await?, "EXPIRES", "expires_at_unix_ms"),
                };
                output.print_result(&json!({"items": tokens}), || {
                    format_table(
                        ["ID", "NAME", "ISSUED", end_heading, "ACCESS", "SCOPE"],
                        tokens.iter().map(|token| format_row(token, end_field)),
                    )
                })
            }
            Self::Revoke { id, connection } => {
                connection.create_client()?.revoke_token(&id).await?;
                print_diagnostic(&format!("Revoked the token with the id {id:?}."));
                Ok(())
            }
        }
    }
}

fn format_row(token: &TokenInfo, end_field: &str) -> [String; 6] {
    let format_field = |name| format_time(token.other_fields.get(name).and_then(Value::as_u64));
    let is_read_only = token.other_fields.get("read_only") == Some(&Value::Bool(true));
    [
        token.id.clone(),
        token.name.clone(),
        format_field("created_at_unix_ms"),
        format_field(end_field),
        if is_read_only {
            "read-only"
        } else {
            "read-write"
        }
        .to_owned(),
        match &token.groups {
            Some(groups) => format_value(Some(&json!(groups))),
            None if token.admin => "(admin)".to_owned(),
            None => "(all groups)".to_owned(),
        },
    ]
}
