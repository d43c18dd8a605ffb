//! `frostproof manifest`.

mod approve;
mod build;
mod check;
mod consent;
mod enroll;
mod export;
mod publish;
mod published_extract;

use std::{path::Path, process::ExitCode};

use anyhow::{Result, ensure};
use frostproof_protocol::Manifest;
use frostproof_provision::{
    CHANGES_FILE_NAME, EditionCopy, iter_groups_below_threshold, read_manifest, summarize_names,
};

/// In an edition's directory, and in a signer's.
pub(super) const MANIFEST_FILE_NAME: &str = "manifest.json";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Merge the registry's plan with the signers' public shares and enrollments
    Build(build::Arguments),
    /// Sign an edition with the registry's key, offline
    Sign(publish::SignArguments),
    /// Send a signed edition to the gateways, which deliver it to every node
    Publish(publish::PublishArguments),
    /// Write an incremental edition as manifest.json and extracts, for checkers and installation by hand
    Export(export::Arguments),
    /// Show which serial each node has loaded
    Status(publish::StatusArguments),
    /// Check a signer's shares against its extract, approve the terms, and sign its enrollment
    Enroll(enroll::Arguments),
    /// Show the requesters and formats that a signer's operator has not approved, and approve them
    Approve(approve::Arguments),
    /// Validate a manifest, or with --key-file a signer's extract
    Check(check::Arguments),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        // With glibc, the threads that decode a large manifest wait for each other's page faults.
        crate::RoleAllocator::enable_mimalloc();
        match self {
            Self::Build(arguments) => arguments.run(),
            Self::Sign(arguments) => arguments.run(),
            Self::Publish(arguments) => arguments.run(),
            Self::Export(arguments) => arguments.run(),
            Self::Status(arguments) => arguments.run(),
            Self::Enroll(arguments) => arguments.run(),
            Self::Approve(arguments) => arguments.run(),
            Self::Check(arguments) => check::check_edition(&arguments),
        }
        .map(|()| ExitCode::SUCCESS)
    }
}

/// Returns the copy in the directory `path`, unless that has [`MANIFEST_FILE_NAME`] or is a file.
fn find_incremental_edition(path: &Path) -> Result<Option<EditionCopy>> {
    Ok(
        match path.is_dir() && !path.join(MANIFEST_FILE_NAME).exists() {
            true => EditionCopy::read(path)?,
            false => None,
        },
    )
}

/// Reads a manifest file, or the directory of an edition of either kind. Validates no entry.
fn read_edition(path: &Path) -> Result<Manifest> {
    Ok(match find_incremental_edition(path)? {
        Some(copy) => copy.load_manifest(path)?,
        None if path.is_dir() => read_manifest(&path.join(MANIFEST_FILE_NAME))?,
        None => read_manifest(path)?,
    })
}

fn check_output_directory(directory: &Path) -> Result<()> {
    for path in [MANIFEST_FILE_NAME, CHANGES_FILE_NAME].map(|name| directory.join(name)) {
        ensure!(
            !path.exists(),
            "{} exists; each edition needs its own --output-directory",
            path.display()
        );
    }
    Ok(())
}

fn describe_changes(previous: &Manifest, manifest: &Manifest) -> String {
    let (mut added_ids, mut changed_ids) = (Vec::new(), Vec::new());
    for group in manifest.iter_changed_groups(Some(previous)) {
        match previous.get_group(group.get_id()) {
            None => added_ids.push(group.get_id()),
            Some(earlier) if earlier.entry != group.entry => changed_ids.push(group.get_id()),
            Some(_) => {}
        }
    }
    let unchanged_count = manifest.get_groups().len() - added_ids.len() - changed_ids.len();
    let [added, changed] = [added_ids, changed_ids]
        .map(|ids| summarize_names(ids).unwrap_or_else(|| "none".to_owned()));
    format!(
        "Groups since serial {}: added {added}; changed {changed}; {unchanged_count} unchanged.",
        previous.get_document().serial
    )
}

/// Also names each group that cannot sign because of retirements.
fn describe_manifest(manifest: &Manifest) -> String {
    let document = manifest.get_document();
    let summary = format!(
        "Deployment {}, serial {}: {} group(s), {} signer(s), {} coordinator(s), {} gateway(s), {} requester(s).",
        document.deployment_id,
        document.serial,
        document.groups.len(),
        document.signers.len(),
        document.coordinators.len(),
        document.gateways.len(),
        document.requesters.len()
    );
    let warnings = iter_groups_below_threshold(manifest)
        .map(|id| format!("\nGroup {id} CANNOT SIGN: too many of its members are retired."));
    summary + &String::from_iter(warnings)
}
