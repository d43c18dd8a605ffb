//! `frostproof manifest build`.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use frostproof_node::load_config;
use frostproof_protocol::{Manifest, Name};
use frostproof_provision::{
    EditionCopy, EnrollmentFile, PublicShares, Transition, check_enrollments,
    check_new_enrollments,
    edition::{
        Plan, build_manifest, check_successors, read_submissions, remove_unready_groups,
        save_signer_extracts,
    },
    save_manifest,
};
use serde::de::DeserializeOwned;

use super::{
    MANIFEST_FILE_NAME, check_output_directory, describe_changes, describe_manifest,
    find_incremental_edition, read_edition,
};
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
    /// The file or directory of the edition in use; it supplies the shares and enrollments that have not changed
    #[arg(long, value_name = "PATH")]
    previous: Option<PathBuf>,
    /// Keep the groups that the plan omits, and write only the changes from --previous
    #[arg(long, requires = "previous", conflicts_with = "draft")]
    incremental: bool,
    /// Add the uploaded enrollments to an incremental edition too, which takes time with many groups
    #[arg(long, requires_all = ["incremental", "online"])]
    collect_enrollments: bool,
    /// Write only the extracts, for the signers to enroll in
    #[arg(long)]
    draft: bool,
    /// Receives manifest.json and signers/NAME.json, or with --incremental a snapshot and its changes
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Also take the signers' uploads from the gateways, and leave out new groups that lack a valid share
    #[arg(long, requires = "previous")]
    online: bool,
    /// Leave out such groups although the plan retires or restricts another, which they do not succeed
    #[arg(long, requires = "online")]
    no_successors: bool,
    /// Let the plan undo the retirement of this entry of --previous; may be repeated
    #[arg(long = "reinstate", value_name = "NAME", requires = "previous")]
    reinstated_names: Vec<Name>,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let manifest_path = self.output_directory.join(MANIFEST_FILE_NAME);
        check_output_directory(&self.output_directory)?;
        let previous = self.previous.as_deref().map(read_edition).transpose()?;
        let manifest = self.build_edition(previous.as_ref())?;
        // Online, members enroll after the publication, so only the gateways may hold the enrollments
        // in an earlier group. They may be down until this edition is installed.
        if !self.draft && !self.online {
            check_new_enrollments(&manifest, previous.as_ref())?;
        }
        if let Some(previous) = &previous {
            let transition = Transition::new(previous, &manifest);
            transition.check_reinstatements(&self.reinstated_names)?;
            print!("{transition}");
        }
        if let Some(previous) = previous.filter(|_| self.incremental) {
            return self.save_changes(previous, manifest);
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

    fn save_changes(&self, previous: Manifest, manifest: Manifest) -> Result<()> {
        let source = self.previous.as_deref().expect("--incremental requires it");
        let stored = find_incremental_edition(source)?.map(|copy| (copy, source));
        EditionCopy::write(
            &self.output_directory,
            stored,
            Some(&previous),
            &manifest,
            true,
        )?;
        println!("{}", describe_manifest(&manifest));
        println!("{}", describe_changes(&previous, &manifest));
        println!("Wrote {}.", self.output_directory.display());
        // The process ends, and freeing them would take as long as the build.
        std::mem::forget((previous, manifest));
        Ok(())
    }

    fn build_edition(&self, previous: Option<&Manifest>) -> Result<Manifest> {
        let mut plan: Plan = load_config(&self.plan)?;
        plan.keeps_omitted_groups = self.incremental;
        let mut public_shares: Vec<PublicShares> =
            read_optional_directory(self.public_shares.as_deref())?;
        let files: Vec<EnrollmentFile> = read_optional_directory(self.enrollments.as_deref())?;
        let mut enrollments = Vec::from_iter(files.into_iter().map(|file| file.enrollment));
        if self.online {
            for uploads in call_gateways(&self.connection, async |client| {
                match self.incremental && !self.collect_enrollments {
                    true => client.list_public_shares::<PublicShares>().await,
                    false => client.list_uploads().await,
                }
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
