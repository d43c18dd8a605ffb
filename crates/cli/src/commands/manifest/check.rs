//! `frostproof manifest check`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use frostproof_node::load_config;
use frostproof_protocol::{Manifest, get_public_key};
use frostproof_provision::{
    Transition,
    approvals::Approvals,
    check_enrollments, check_enrollments_remain, check_extract_update, check_manifest_update,
    check_own_shares,
    edition::{Plan, report_providers},
    load_key_shares, load_signing_key, summarize_names, validate_manifest,
};

use super::{consent::print_review, describe_manifest, read_edition};

#[derive(clap::Args)]
pub struct Arguments {
    /// A file, or the directory of an edition
    #[arg(value_name = "MANIFEST")]
    manifest: PathBuf,
    /// Also check that a node that runs with this edition would accept the update
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Name the groups that the loss of each `provider` of this plan's signers would stop
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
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

pub fn check_edition(arguments: &Arguments) -> Result<()> {
    let manifest = read_edition(&arguments.manifest)?;
    let get_path = || arguments.manifest.display().to_string();
    validate_manifest(&manifest).with_context(get_path)?;
    if let Some(path) = &arguments.plan {
        print_providers(&load_config(path)?, &manifest)?;
    }
    let key = arguments
        .key_file
        .as_ref()
        .map(load_signing_key)
        .transpose()?;
    let key = key.as_ref().map(get_public_key);
    if let Some(previous) = arguments
        .previous
        .as_deref()
        .map(read_edition)
        .transpose()?
    {
        match &key {
            Some(key) => check_extract_update(&previous, &manifest, key),
            None => check_manifest_update(&previous, &manifest)
                .and_then(|()| check_enrollments_remain(&previous, &manifest)),
        }
        .with_context(get_path)?;
        // An extract has only the entries that its groups list.
        if key.is_none() {
            print!("{}", Transition::new(&previous, &manifest));
        }
    }
    let conclusion = match (key, &arguments.key_file, &arguments.shares_file) {
        (Some(key), Some(key_file), Some(shares_file)) => {
            let shares = load_key_shares(shares_file)?;
            let (signer, _) = check_own_shares(&manifest, &key, &shares, &[], &Default::default())
                .with_context(get_path)?;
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
            check_enrollments(&manifest).with_context(|| {
                format!(
                    "{} (an extract needs --key-file and --shares-file)",
                    get_path()
                )
            })?;
            "every member has enrolled".to_owned()
        }
    };
    println!("{}", describe_manifest(&manifest));
    println!("The manifest is valid, and {conclusion}.");
    Ok(())
}

fn print_providers(plan: &Plan, manifest: &Manifest) -> Result<()> {
    let report = report_providers(plan, manifest)?;
    for (provider, ids) in &report.stopped_groups {
        match ids.len() {
            0 => println!("The loss of provider {provider} stops no group."),
            count => println!("The loss of provider {provider} stops {count} group(s):"),
        }
        ids.iter().for_each(|id| println!("  {id}"));
    }
    if let Some(names) = summarize_names(report.unlabelled_signers) {
        println!("These signers have no provider in the plan, and count as unaffected: {names}.");
    }
    Ok(())
}
