//! `frostproof manifest build`.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use frostproof_node::load_config;
use frostproof_protocol::Manifest;
use frostproof_provision::{
    EnrollmentFile, PublicShares, check_enrollments, check_new_enrollments,
    edition::{
        Plan, build_manifest, check_successors, read_submissions, remove_unready_groups,
        save_signer_extracts,
    },
    read_manifest, save_manifest,
};
use serde::de::DeserializeOwned;

use super::{MANIFEST_FILE_NAME, describe_manifest};
use crate::{client_commands::connection::Connection, commands::online::call_gateways};

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file that lists the nodes, requesters and groups
    #[arg(value_name = "PLAN")]
    plan: PathBuf,
    /// Holds the files that the signers wrote with `keys import`
    #[arg(long, value_name = "DIR")]
    public_shares: Option<PathBuf>,
    /// Holds the files that the signers wrote with `manifest enroll`
    #[arg(long, value_name = "DIR")]
    enrollments: Option<PathBuf>,
    /// The edition in use; it supplies the shares and enrollments that have not changed
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Write only the extracts, for the signers to enroll in
    #[arg(long)]
    draft: bool,
    /// Receives manifest.json and signers/NAME.json
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Also take the signers' uploads from the gateways, and leave out new groups that lack a valid share
    #[arg(long, requires = "previous")]
    online: bool,
    /// Leave out such groups although the plan retires or restricts another, which they do not succeed
    #[arg(long, requires = "online")]
    no_successors: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let manifest_path = self.output_directory.join(MANIFEST_FILE_NAME);
        ensure!(
            !manifest_path.exists(),
            "{} exists; each edition needs its own --output-directory",
            manifest_path.display()
        );
        let previous = self.previous.as_deref().map(read_manifest).transpose()?;
        let manifest = self.build_edition(previous.as_ref())?;
        // Online, members enroll after the publication, so only the gateways may hold the enrollments
        // in an earlier group. They may be down until this edition is installed.
        if !self.draft && !self.online {
            check_new_enrollments(&manifest, previous.as_ref())?;
        }

        let extracts_directory = self.output_directory.join("signers");
        save_signer_extracts(&extracts_directory, &manifest)?;
        println!("{}", describe_manifest(&manifest));
        println!("Wrote the extracts to {}.", extracts_directory.display());
        if !self.draft {
            // Last, so that its presence means that the edition is complete.
            save_manifest(&manifest_path, manifest.get_document())?;
            println!("Wrote {}.", manifest_path.display());
        }
        if let Err(missing_enrollments) = check_enrollments(&manifest) {
            let kind = if self.draft { "draft" } else { "edition" };
            println!("The {kind} has {missing_enrollments}");
        }
        Ok(())
    }

    fn build_edition(&self, previous: Option<&Manifest>) -> Result<Manifest> {
        let mut plan: Plan = load_config(&self.plan)?;
        let mut public_shares: Vec<PublicShares> =
            read_optional_directory(self.public_shares.as_deref())?;
        let files: Vec<EnrollmentFile> = read_optional_directory(self.enrollments.as_deref())?;
        let mut enrollments = Vec::from_iter(files.into_iter().map(|file| file.enrollment));
        if self.online {
            for uploads in call_gateways(&self.connection, None, async |client| {
                client.list_uploads::<PublicShares>().await
            })? {
                public_shares.extend(uploads.public_shares);
                enrollments.extend(uploads.enrollment);
            }
            let unready_groups = remove_unready_groups(&mut plan, &mut public_shares, previous)?;
            for group in &unready_groups {
                println!("Left out {}.", group.cause);
            }
            if let Some(previous) = previous.filter(|_| !self.no_successors) {
                check_successors(&plan, &unready_groups, previous).map_err(|error| {
                    anyhow!("{error}: wait for the missing shares, or pass --no-successors")
                })?;
            }
        }
        Ok(build_manifest(
            &plan,
            &public_shares,
            &enrollments,
            previous,
        )?)
    }
}

fn read_optional_directory<T: DeserializeOwned + Send>(path: Option<&Path>) -> Result<Vec<T>> {
    Ok(path.map(read_submissions).transpose()?.unwrap_or_default())
}
