//! `frostproof publishers`.

use anyhow::{Result, ensure};
use frostproof_client::Publisher;
use frostproof_protocol::{Claims, Name, PublisherRule};
use serde_json::json;

use super::{connection::Connection, output::*};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let the CI jobs whose ID tokens have these claims sign
    Add {
        #[arg(long)]
        name: Name,
        /// The iss claim, such as https://token.actions.githubusercontent.com or https://gitlab.com
        #[arg(long, value_name = "URL")]
        issuer: String,
        /// Require a claim; may be repeated. One must be repository_id, repository_owner_id, project_id
        /// or namespace_id. In the others, * matches any text
        #[arg(long = "claim", value_name = "NAME=VALUE", value_parser = parse_claim)]
        claims: Vec<(String, String)>,
        /// Grant this group. Repeat it, or separate groups by commas
        #[arg(
            long = "group",
            value_name = "GROUP",
            value_delimiter = ',',
            required_unless_present = "all_groups"
        )]
        groups: Vec<Name>,
        /// Grant all groups, including future ones
        #[arg(long, conflicts_with = "groups")]
        all_groups: bool,
        /// How long the authorizations that a job signs outlive its token
        #[arg(long, value_name = "SECONDS", default_value_t = PublisherRule::DEFAULT_AUTHORIZATION_SECONDS)]
        authorization_seconds: u32,
        #[command(flatten)]
        output: OutputOptions,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the trusted publishers
    List {
        #[command(flatten)]
        output: OutputOptions,
        #[command(flatten)]
        connection: Connection,
    },
    /// Remove a trusted publisher
    Remove {
        /// Its id, or the name of all that are to be removed
        publisher: String,
        #[command(flatten)]
        connection: Connection,
    },
}

fn parse_claim(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Add {
                name,
                issuer,
                claims: pairs,
                groups,
                all_groups,
                authorization_seconds,
                output,
                connection,
            } => {
                let mut claims = Claims::new();
                for (name, value) in pairs {
                    ensure!(
                        !claims.contains_key(&name),
                        "--claim names {name} twice; add one publisher for each value"
                    );
                    claims.insert(name, value);
                }
                let rule = PublisherRule {
                    issuer,
                    claims,
                    authorization_seconds,
                };
                let groups = (!all_groups).then_some(&groups[..]);
                let publisher = connection
                    .create_client()?
                    .add_publisher(&name, groups, &rule)
                    .await?;
                output.print_result(&publisher, || {
                    format!(
                        "Added the publisher {name} with the id {:?}.\nRequester key: {}\n",
                        publisher.id, publisher.requester_key
                    )
                })
            }
            Self::List { output, connection } => {
                let publishers = connection.create_client()?.list_publishers().await?;
                output.print_result(&json!({"items": publishers}), || {
                    format_table(
                        ["ID", "NAME", "GROUPS", "ISSUER", "CLAIMS"],
                        publishers.iter().map(format_row),
                    )
                })
            }
            Self::Remove {
                publisher,
                connection,
            } => {
                let removed = connection
                    .create_client()?
                    .remove_publishers(&publisher)
                    .await?;
                ensure!(
                    !removed.is_empty(),
                    "no publisher has the id or the name {publisher:?}"
                );
                for Publisher { id, name, .. } in removed {
                    print_diagnostic(&format!("Removed the publisher {name} with the id {id:?}."));
                }
                Ok(())
            }
        }
    }
}

fn format_row(publisher: &Publisher) -> [String; 5] {
    let claims = publisher
        .claims
        .iter()
        .map(|(name, value)| format!("{name}={value}"));
    [
        publisher.id.clone(),
        publisher.name.to_string(),
        match &publisher.groups {
            Some(groups) => format_value(Some(&json!(groups))),
            None => "(all groups)".to_owned(),
        },
        publisher.issuer.clone(),
        Vec::from_iter(claims).join(" "),
    ]
}
