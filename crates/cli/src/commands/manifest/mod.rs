//! `frostproof manifest`.

mod approve;
mod consent;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use frostproof_node::load_config;
use frostproof_protocol::{Manifest, get_public_key};
use frostproof_provision::{
    approvals::{Approvals, Terms},
    check_enrollments, check_manifest_update, check_own_shares, create_enrollment,
    edition::{Plan, build_manifest, read_submissions, save_signer_extracts},
    load_key_shares, load_manifest, load_signing_key, read_manifest, save_manifest,
};
use serde::de::DeserializeOwned;

use self::consent::{Consent, print_review};
use super::keys::{SignerSecrets, write_public_output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Merge the registry's plan with the signers' public shares and enrollments
    Build(BuildArguments),
    /// Check a signer's shares against a manifest or an extract, approve its terms, and sign its enrollment
    Enroll(EnrollArguments),
    /// Show the requesters and formats that a signer's operator has not approved, and approve them
    Approve(approve::Arguments),
    /// Validate a manifest, or with --key-file a signer's extract
    Check(CheckArguments),
}

#[derive(clap::Args)]
pub struct BuildArguments {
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
}

#[derive(clap::Args)]
pub struct EnrollArguments {
    #[arg(value_name = "MANIFEST")]
    manifest: PathBuf,
    /// The name under which the organization accepts these groups; the manifest must agree
    #[arg(long, value_name = "NAME")]
    organization: String,
    #[command(flatten)]
    secrets: SignerSecrets,
    /// The signer's approvals [default: node.approvals.json beside node.key]
    #[arg(long, value_name = "FILE")]
    approvals_file: Option<PathBuf>,
    #[command(flatten)]
    consent: Consent,
    /// Receives the enrollment, for the registry
    #[arg(long, value_name = "FILE", default_value = "enrollment.json")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct CheckArguments {
    #[arg(value_name = "MANIFEST")]
    manifest: PathBuf,
    /// Also check that a node that runs with this edition would accept the update
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Check this signer's secret shares and approvals instead of everyone's enrollments
    #[arg(long, value_name = "FILE", requires = "shares_file")]
    key_file: Option<PathBuf>,
    /// The secret shares of that signer
    #[arg(long, value_name = "FILE", requires = "key_file")]
    shares_file: Option<PathBuf>,
    /// The approvals of that signer [default: node.approvals.json beside node.key]
    #[arg(long, value_name = "FILE", requires = "key_file")]
    approvals_file: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Build(arguments) => build_edition(&arguments)?,
            Self::Enroll(arguments) => enroll_signer(&arguments)?,
            Self::Approve(arguments) => arguments.run()?,
            Self::Check(arguments) => check_edition(&arguments)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn build_edition(arguments: &BuildArguments) -> Result<()> {
    let manifest_path = arguments.output_directory.join("manifest.json");
    ensure!(
        !manifest_path.exists(),
        "{} exists; each edition needs its own --output-directory",
        manifest_path.display()
    );
    let plan: Plan = load_config(&arguments.plan)?;
    let previous = arguments.previous.as_deref().map(read_manifest);
    let manifest = build_manifest(
        &plan,
        &read_optional_directory(arguments.public_shares.as_deref())?,
        &read_optional_directory(arguments.enrollments.as_deref())?,
        previous.transpose()?.as_ref(),
    )?;
    let enrollment_result = check_enrollments(&manifest);
    if !arguments.draft {
        enrollment_result.clone()?;
    }

    let extracts_directory = arguments.output_directory.join("signers");
    save_signer_extracts(&extracts_directory, &manifest)?;
    println!("{}", describe_manifest(&manifest));
    println!("Wrote the extracts to {}.", extracts_directory.display());
    if !arguments.draft {
        // Last, so that its presence means that the edition is complete.
        save_manifest(&manifest_path, manifest.get_document())?;
        println!("Wrote {}.", manifest_path.display());
    } else if let Err(missing_enrollments) = enrollment_result {
        println!("The draft has {missing_enrollments}");
    }
    Ok(())
}

fn read_optional_directory<T: DeserializeOwned + Send>(path: Option<&Path>) -> Result<Vec<T>> {
    Ok(path.map(read_submissions).transpose()?.unwrap_or_default())
}

fn enroll_signer(arguments: &EnrollArguments) -> Result<()> {
    let manifest = load_manifest(&arguments.manifest)?;
    let key = load_signing_key(&arguments.secrets.key_file)?;
    let shares = load_key_shares(&arguments.secrets.shares_file)?;
    let file = create_enrollment(&manifest, &arguments.organization, &key, &shares)
        .with_context(|| arguments.manifest.display().to_string())?;
    let path = (arguments.approvals_file.clone())
        .unwrap_or_else(|| Approvals::get_default_path(&arguments.secrets.key_file));
    let mut approvals = Approvals::load(&path)?;
    let mut reviews = approvals.review_terms(&manifest, &get_public_key(&key));
    // The signer may still run an earlier edition, which needs its approvals.
    for review in &mut reviews {
        review.withdrawn = Terms::default();
    }
    let changes = arguments.consent.show_changes(reviews);
    if arguments.consent.is_unattended() {
        // Running this command accepts the new groups, but not a change to any other.
        for review in changes {
            if review.is_new_group {
                approvals.apply_review(review);
            } else {
                let id = review.group.get_id();
                println!(
                    "The change to {id} is NOT approved: pass --yes, or run `manifest approve`."
                );
            }
        }
    } else {
        arguments.consent.confirm_changes(changes, &mut approvals)?;
    }
    approvals.save(&path)?;
    write_public_output(&arguments.output, &file)?;
    println!(
        "Enrolled in {} group(s). Send {} to the registry.",
        file.enrollment.body.descriptor_hashes.len(),
        arguments.output.display()
    );
    Ok(())
}

fn check_edition(arguments: &CheckArguments) -> Result<()> {
    let manifest = load_manifest(&arguments.manifest)?;
    let get_path = || arguments.manifest.display().to_string();
    if let Some(previous) = &arguments.previous {
        check_manifest_update(&read_manifest(previous)?, &manifest).with_context(get_path)?;
    }
    let conclusion = match (&arguments.key_file, &arguments.shares_file) {
        (Some(key_file), Some(shares_file)) => {
            let key = get_public_key(&load_signing_key(key_file)?);
            let shares = load_key_shares(shares_file)?;
            let (signer, _) = check_own_shares(&manifest, &key, &shares).with_context(get_path)?;
            let path = (arguments.approvals_file.clone())
                .unwrap_or_else(|| Approvals::get_default_path(key_file));
            let mut reviews = Approvals::load(&path)?.review_terms(&manifest, &key);
            reviews.retain(|review| !review.added.is_empty());
            reviews.iter().for_each(print_review);
            ensure!(
                reviews.is_empty(),
                "{} lacks the terms above, so the signer declines them; see `manifest approve`",
                path.display()
            );
            format!("the shares of {} match", signer.name)
        }
        _ => {
            check_enrollments(&manifest).with_context(get_path)?;
            "every member has enrolled".to_owned()
        }
    };
    println!("{}", describe_manifest(&manifest));
    println!("The manifest is valid, and {conclusion}.");
    Ok(())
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
