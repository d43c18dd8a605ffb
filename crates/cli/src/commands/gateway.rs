//! The subcommands of `frostproof gateway`, which an operator runs on a gateway's machine.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use frostproof_gateway::{self as gateway, BackupOptions, BackupSummary, Config};
use frostproof_node::output::check_complete_output;
use frostproof_node::wait_for_shutdown;
use jiff::Timestamp;

use super::node::NodeArguments;

const DECLARATION_NOTICE: &str = "\
The declaration is durable, and the gateways that are waiting now start.
It assumes that the lost gateways, together with any whose disk is empty or was rolled back, are a minority:
of three gateways, the other two disks must be intact. Otherwise acknowledged requests may be lost.
A lost gateway can return only with an empty data directory. Until it does, or leaves the manifest, a later start
without a leader needs a new declaration.";

const LOSS_NOTICE: &str = "\
Requests that were pending are refused with the code `restored`. Any of them may have been cancelled later.
All tokens and trusted publishers are revoked. Once a gateway is ready, `frostproof gateway recover-token` prints an admin token.
No request is deleted until you set a period again with `frostproof retention`.";

const RESTORE_NOTICE: &str = "\
Lost: every later request and outcome. A pipeline that repeats one gets a second, different signature.
Requests that were pending are refused with the code `restored`. Any of them may have been cancelled later.
Later exclusions and bans are lost until a signer that holds their bundles connects.
No request is deleted until you set a period again with `frostproof retention`.
All tokens are revoked. Store this admin token: it is shown only once.
Now start all gateways, the others with empty data directories. A disk of the old cluster is refused.";

#[derive(clap::Subcommand)]
pub enum GatewayCommand {
    /// Create the gateway cluster and print its admin token; run it once, on one stopped gateway
    Init(NodeArguments),
    /// Write a backup through the running gateway, and verify it by a trial restore
    Backup {
        #[command(flatten)]
        node: NodeArguments,
        /// A directory of incremental backups, or a new file that holds everything
        #[arg(long, value_name = "PATH")]
        output: PathBuf,
        /// Of the segments that the directory already has, read only a sample; this is quicker, and may miss damage
        #[arg(long, conflicts_with = "verify_all")]
        verify_sample: bool,
        /// The default; accepted for scripts of release 0.4.0
        #[arg(long, hide = true)]
        verify_all: bool,
        /// Continue without the data of segments that the gateway cannot supply, and succeed although an earlier backup is damaged
        #[arg(long)]
        skip_lost_segments: bool,
    },
    /// Replace missing or damaged segments and objects from a backup, through the running gateway
    Repair {
        #[command(flatten)]
        node: NodeArguments,
        /// A file from `gateway backup`
        #[arg(long, value_name = "FILE")]
        from: PathBuf,
        /// The segments to check, as errors name them; without any, it reads all
        #[arg(value_name = "SEGMENT")]
        numbers: Vec<u64>,
    },
    /// Create a new cluster from a backup and print its admin token; run it on one stopped, empty gateway
    Restore {
        #[command(flatten)]
        node: NodeArguments,
        /// A file from `gateway backup`, or a stopped gateway's data directory
        #[arg(long, value_name = "PATH")]
        from: PathBuf,
        /// Continue although a segment's data is lost, or the directory's log is missing, damaged or was being recovered
        #[arg(long)]
        accept_data_loss: bool,
        /// Accepted for scripts of release 0.3.0, whose nodes reported serials without a signature
        #[arg(long, hide = true)]
        ignore_node_serials: bool,
    },
    /// Print a new admin token, issued through the running gateway
    RecoverToken(NodeArguments),
    /// Let a gateway that is waiting for witnesses start without them; this holds for one start
    ///
    /// If its cluster's disks were rolled back, it serves the old state until a witness connects.
    SkipWitnesses(NodeArguments),
    /// Let the running gateways pass the boot gate without gateways that are gone
    ///
    /// This assumes that the lost gateways, together with any whose disk is empty or was rolled back, are a
    /// minority. A lost gateway can return only with an empty data directory.
    DeclareLost {
        #[command(flatten)]
        node: NodeArguments,
        /// The lost gateways, as the manifest names them
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Continue although a remaining disk was found empty, damaged or rolled back; refuses the pending requests and revokes all tokens
        #[arg(long)]
        accept_data_loss: bool,
    },
}

impl GatewayCommand {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Init(node) => {
                print_admin_token(&gateway::initialize(Config::load(node.config)?)?)?;
                eprintln!("Created the cluster. Store this admin token: it is shown only once.");
            }
            Self::Backup {
                node,
                output,
                verify_sample,
                verify_all: _,
                skip_lost_segments,
            } => {
                let config = Config::load(node.config)?;
                let options = BackupOptions {
                    verifies_sample: verify_sample,
                    skips_lost_segments: skip_lost_segments,
                };
                let result = tokio::select! {
                    () = wait_for_shutdown() => Err(anyhow!("interrupted by a signal")),
                    result = gateway::write_backup_with(&config, &output, options) => result,
                };
                let report = result.context("cannot write the backup")?;
                let content = describe_backup(&report.summary)?;
                let path = report.path.display();
                match verify_sample {
                    true => {
                        eprintln!("Wrote {path}, and verified a sample of its segments: {content}.")
                    }
                    false => eprintln!("Wrote and verified {path}: {content}."),
                }
                if report.segment_count > 0 {
                    eprintln!(
                        "Copied {} of its {} segments.",
                        report.copied_count, report.segment_count
                    );
                }
                if report.lost_count > 0 {
                    eprintln!("It lacks the data of {} segments.", report.lost_count);
                }
                for description in &report.damaged_backups {
                    eprintln!("Earlier backups: {description}.");
                }
                ensure!(
                    report.damaged_backups.is_empty() || skip_lost_segments,
                    "the new backup is complete, but earlier ones are damaged: repair them from another copy, \
                     delete them, or pass --skip-lost-segments"
                );
            }
            Self::Repair {
                node,
                from,
                numbers,
            } => {
                let result =
                    gateway::repair_segments(&Config::load(node.config)?, &from, &numbers).await;
                let report =
                    result.with_context(|| format!("cannot repair from {}", from.display()))?;
                eprintln!(
                    "Checked {} segments, and repaired {}.",
                    report.checked_count, report.repaired_count
                );
                ensure!(
                    report.lost_numbers.is_empty(),
                    "the backup has no intact copy of the segments {:?}",
                    report.lost_numbers
                );
            }
            Self::Restore {
                node,
                from,
                accept_data_loss,
                ignore_node_serials: _,
            } => {
                let result =
                    gateway::restore_source(&Config::load(node.config)?, &from, accept_data_loss)
                        .await;
                let (token, summary) =
                    result.with_context(|| format!("cannot restore {}", from.display()))?;
                eprintln!("Restored {}.\n{RESTORE_NOTICE}", describe_backup(&summary)?);
                print_admin_token(&token)?;
            }
            Self::RecoverToken(node) => {
                print_admin_token(
                    &gateway::recover_admin_token(&Config::load(node.config)?).await?,
                )?;
                eprintln!(
                    "Store this admin token: it is shown only once. The lost one stays valid until you revoke it."
                );
            }
            Self::SkipWitnesses(node) => {
                gateway::skip_witnesses(&Config::load(node.config)?).await?;
                eprintln!(
                    "This start no longer waits for witnesses. A checkpoint that one reports still stops it."
                );
            }
            Self::DeclareLost {
                node,
                names,
                accept_data_loss,
            } => {
                gateway::declare_lost(&Config::load(node.config)?, names, accept_data_loss).await?;
                eprintln!("{DECLARATION_NOTICE}");
                if accept_data_loss {
                    eprintln!("{LOSS_NOTICE}");
                }
            }
        }
        Ok(())
    }
}

fn print_admin_token(token: &str) -> Result<()> {
    println!("{token}");
    check_complete_output().context(
        "the command has taken effect, but its admin token is lost: once the gateway runs, `frostproof gateway recover-token` prints another",
    )
}

fn describe_backup(summary: &BackupSummary) -> Result<String> {
    Ok(match summary.last_request_unix_ms {
        Some(unix_ms) => format!(
            "{} requests, the last accepted at {}",
            summary.request_count,
            Timestamp::from_millisecond(unix_ms as i64)?
        ),
        None => "no requests".to_owned(),
    })
}
