//! `frostproof manifest`.

mod approve;
mod build;
mod check;
mod consent;
mod enroll;
mod publish;

use std::process::ExitCode;

use anyhow::Result;
use frostproof_protocol::Manifest;

/// In an edition's directory.
const MANIFEST_FILE_NAME: &str = "manifest.json";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Merge the registry's plan with the signers' public shares and enrollments
    Build(build::Arguments),
    /// Sign an edition with the registry's key, offline
    Sign(publish::SignArguments),
    /// Send a signed edition to the gateways, which deliver it to every node
    Publish(publish::PublishArguments),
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
        match self {
            Self::Build(arguments) => arguments.run(),
            Self::Sign(arguments) => arguments.run(),
            Self::Publish(arguments) => arguments.run(),
            Self::Status(arguments) => arguments.run(),
            Self::Enroll(arguments) => arguments.run(),
            Self::Approve(arguments) => arguments.run(),
            Self::Check(arguments) => check::check_edition(&arguments),
        }
        .map(|()| ExitCode::SUCCESS)
    }
}

fn describe_manifest(manifest: &Manifest) -> String {
    let document = manifest.get_document();
    format!(
        "Deployment {}, serial {}: {} group(s), {} signer(s), {} coordinator(s), {} gateway(s), {} requester(s).",
        document.deployment_id,
        document.serial,
        document.groups.len(),
        document.signers.len(),
        document.coordinators.len(),
        document.gateways.len(),
        document.requesters.len()
    )
}
