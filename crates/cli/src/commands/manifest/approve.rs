//! `frostproof manifest approve`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use frostproof_protocol::{Name, get_public_key};
use frostproof_provision::{
    approvals::{Approvals, Decisions, Terms},
    has_unsaved_edition, load_manifest, load_signing_key, read_node_manifest,
};
use frostproof_signer::Config;

use super::consent::{Consent, describe_skipped_group, load_checked_decisions};

#[derive(clap::Args)]
pub struct Arguments {
    /// The signer's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Add the terms of an edition that is not installed yet, and withdraw none
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Change only this group; may be repeated
    #[arg(long = "group", value_name = "ID")]
    groups: Vec<Name>,
    #[command(flatten)]
    consent: Consent,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let manifest = match &self.manifest {
            Some(path) => Arc::new(load_manifest(path)?),
            None => {
                ensure!(
                    !has_unsaved_edition(&config.key_file)?,
                    "the signer runs an edition that it cannot save in data_dir {}; repair that disk or install the edition as {}, and try again after 5 s",
                    config.data_dir.display(),
                    config.manifest.display()
                );
                read_node_manifest(&config.manifest, &config.data_dir)?
            }
        };
        let operator_key = get_public_key(&load_signing_key(&config.key_file)?);
        (manifest.get_signer(&operator_key))
            .with_context(|| format!("the manifest lists no signer with the key {operator_key}"))?;
        let path = config.get_approvals_path();
        let approvals = Approvals::load(&path)?;

        let mut reviews = approvals.review_terms(&manifest, &operator_key);
        for id in &self.groups {
            ensure!(
                reviews.iter().any(|review| review.group.get_id() == id),
                "--group is {id}, but the manifest lists this signer in no such group"
            );
        }
        reviews
            .retain(|review| self.groups.is_empty() || self.groups.contains(review.group.get_id()));
        let mut has_omitted_group = false;
        if self.manifest.is_some() {
            // A group key has one approval, which the running edition may need.
            for review in reviews.extract_if(.., |review| review.is_redefined) {
                has_omitted_group = true;
                println!(
                    "Group {} is NOT approved: you approved its key under another id, threshold or member list.",
                    review.group.get_id()
                );
            }
            for review in &mut reviews {
                review.withdrawn = Terms::default();
            }
        }
        // An invalid file, or a manifest that precedes a withdrawal, blocks each addition and no withdrawal.
        let decisions_path = Decisions::get_path(&config.key_file, &path);
        let decisions = load_checked_decisions(&manifest, &reviews, &decisions_path);
        for review in &mut reviews {
            match &decisions {
                Ok(decisions) if !decisions.is_skipped(&review.group) => continue,
                Ok(_) => {
                    let notice = describe_skipped_group(review.group.get_id());
                    ensure!(self.groups.is_empty() || !review.is_new_group, notice);
                    println!("{notice}");
                }
                Err(_) => {}
            }
            has_omitted_group = true;
            review.discard_additions();
        }
        let changes = self.consent.show_changes(reviews, false);
        let serial = manifest.get_document().serial;
        if changes.is_empty() {
            decisions?;
            let qualifier = if has_omitted_group { "other " } else { "" };
            println!("The {qualifier}terms of serial {serial} are already approved.");
            return Ok(());
        }
        self.consent.confirm_changes(&changes)?;
        let has_withdrawal = changes.iter().any(|review| !review.withdrawn.is_empty());
        let record_withdrawals = |path: &Path| {
            Decisions::update_file(path, |decisions| {
                decisions.record_withdrawals(serial, &changes)
            })
        };
        // Recorded first: once the approvals are written, no later run sees these withdrawals.
        let record_result = match has_withdrawal {
            true => record_withdrawals(&decisions_path)
                .or_else(|_| record_withdrawals(&Decisions::get_fallback_path(&decisions_path))),
            false => Ok(()),
        };
        Approvals::update_file(&path, changes)?;
        println!(
            "Wrote {}. A running signer reads it by itself.",
            path.display()
        );
        record_result.context("the withdrawals were applied, but not recorded")?;
        decisions.context("only the withdrawals were applied")?;
        Ok(())
    }
}
