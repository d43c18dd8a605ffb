//! Shows changes to a signer's approvals in plain words, and asks its operator to confirm them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, IsTerminal},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use frostproof_client::Publisher;
use frostproof_formats::compute_key_id;
use frostproof_node::output::check_complete_output;
use frostproof_oidc::validate_rule;
use frostproof_protocol::{Format, Manifest, Name, PublicKey, PublisherRule, json::parse_json};
use frostproof_provision::{
    approvals::{Decisions, Requester, Review},
    files::{Access, read_file},
};

const MAX_PUBLISHERS_BYTES: u64 = 256 << 20;

#[derive(clap::Args)]
pub struct Consent {
    /// Approve the terms that are shown without asking
    #[arg(long)]
    yes: bool,
    /// In groups that serve bearer tokens, approve the registry's present and future gateways
    #[arg(long)]
    registry_gateways: bool,
    /// The output of `publishers list --json`, to show and approve the requesters that are trusted publishers
    #[arg(long, value_name = "FILE", value_parser = read_rules)]
    publishers: Option<BTreeMap<PublicKey, PublisherRule>>,
}

/// The file needs no trust: a rule counts only for the requester whose key is derived from it.
fn read_rules(path: &str) -> Result<BTreeMap<PublicKey, PublisherRule>, String> {
    #[derive(serde::Deserialize)]
    struct PublisherList {
        items: Vec<Publisher>,
    }
    let bytes = read_file(Path::new(path), Access::Public, MAX_PUBLISHERS_BYTES)
        .map_err(|error| error.to_string())?;
    let list: PublisherList = parse_json(&bytes).map_err(|error| error.to_string())?;
    (list.items.iter())
        .map(|publisher| {
            let rule = publisher.get_rule();
            validate_rule(&rule)
                .map_err(|cause| format!("publisher {}: {cause}", publisher.name))?;
            Ok((rule.compute_requester_key(), rule))
        })
        .collect()
}

impl Consent {
    /// Returns whether nobody is there to confirm a change.
    pub fn is_unattended(&self) -> bool {
        !self.yes && !io::stdin().is_terminal()
    }

    /// Prints and returns those of `reviews` that would change the approvals. An enrollment also
    /// accepts a new group that has no terms, such as a retired one.
    pub fn show_changes(&self, mut reviews: Vec<Review>, is_enrolling: bool) -> Vec<Review> {
        if self.registry_gateways {
            reviews.iter_mut().for_each(Review::add_registry_gateways);
        }
        if let Some(rules) = &self.publishers {
            reviews
                .iter_mut()
                .for_each(|review| review.add_rules(rules));
        }
        if self.publishers.is_none() {
            print_plain_requesters(&reviews);
        }
        reviews.retain(|review| review.has_changes() || is_enrolling && review.is_new_group);
        reviews.iter().for_each(print_review);
        reviews
    }

    /// Fails if the operator does not confirm `changes`.
    pub fn confirm_changes(&self, changes: &[Review]) -> Result<()> {
        if !self.yes && !changes.is_empty() {
            print!("Apply these changes to {} group(s)? [y/N] ", changes.len());
            check_complete_output().context("nothing was approved")?;
            let mut answer = String::new();
            io::stdin().read_line(&mut answer)?;
            ensure!(
                ["y", "yes"].contains(&&*answer.trim().to_lowercase()),
                "nothing was approved; answer yes, or pass --yes"
            );
        }
        Ok(())
    }
}

/// Loads the decisions at `path`, and fails if `reviews` would undo a later withdrawal.
pub fn load_checked_decisions(
    manifest: &Manifest,
    reviews: &[Review],
    path: &Path,
) -> Result<Decisions> {
    let load = |path: &Path| {
        let decisions = Decisions::load(path)?;
        for review in reviews {
            check_withdrawal_serial(manifest, review, &decisions, path)?;
        }
        anyhow::Ok(decisions)
    };
    load(&Decisions::get_fallback_path(path))?;
    load(path)
}

/// Fails if `review` adds a term that `decisions`, loaded from `path`, records as withdrawn after `manifest`.
fn check_withdrawal_serial(
    manifest: &Manifest,
    review: &Review,
    decisions: &Decisions,
    path: &Path,
) -> Result<()> {
    let serial = manifest.get_document().serial;
    let min_serial = decisions.find_withdrawal_serial(review).unwrap_or(0);
    ensure!(
        serial >= min_serial,
        "the manifest has serial {serial}, but {} records that you withdrew terms under serial {min_serial} that it lists for group {}; \
         use a file or a gateway that has the current edition, or delete that entry if serial {min_serial} was never published",
        path.display(),
        review.group.get_id()
    );
    Ok(())
}

pub fn describe_skipped_group(id: &Name) -> String {
    format!("Group {id} is declined. To accept it, run `manifest enroll --join-group {id}`.")
}

/// The manifest does not say which requesters are trusted publishers.
fn print_plain_requesters(reviews: &[Review]) {
    const MAX_NAME_COUNT: usize = 5;
    let requesters = reviews.iter().flat_map(|review| {
        (review
            .honoured
            .requesters
            .iter()
            .chain(&review.added.requesters))
        .filter(|requester| {
            !review.gateways.contains(requester) && !review.known_rules.contains_key(&requester.key)
        })
    });
    let names = BTreeSet::from_iter(requesters.map(|requester| &*requester.name));
    if !names.is_empty() {
        eprintln!(
            "note: {} requester(s) count as plain keys, such as {}. If one is a CI job's identity, the signer declines its jobs until you run `frostproof manifest approve --publishers FILE`.",
            names.len(),
            Vec::from_iter(names.into_iter().take(MAX_NAME_COUNT)).join(", ")
        );
    }
}

fn print_publisher(Requester { name, key }: &Requester, rule: &PublisherRule) {
    println!(
        "  + Sign whatever a CI job of {name} ({}) authorizes, until {} s after its ID token expires.",
        compute_key_id(key),
        rule.authorization_seconds
    );
    println!(
        "    This signer fetches the keys of {:?}, and requires these claims:",
        rule.issuer
    );
    for (name, value) in &rule.claims {
        println!("      {name:?} = {value:?}");
    }
}

pub fn print_review(review: &Review) {
    let descriptor = &review.group.descriptor;
    println!(
        "Group {} ({}):",
        descriptor.group_id,
        compute_key_id(&descriptor.group_key)
    );
    if review.is_redefined {
        println!(
            "  WARNING: you approved this group key under another id, threshold or member list."
        );
    }
    if review.is_new_group || review.is_redefined {
        println!("  Any {} of these members can sign:", descriptor.threshold);
        for member in &descriptor.members {
            // Debug formatting escapes characters that reorder or hide text.
            println!(
                "    {} {:?}",
                compute_key_id(&member.operator_key),
                member.organization
            );
        }
    }
    if review.group.retired {
        println!("  The group is retired. A later edition can undo that.");
    }
    for format in &review.added.formats {
        let remark = match format {
            Format::Openpgp => {
                ": OpenPGP signatures of documents, and the key's self-certification"
            }
            Format::Raw | Format::Minisign => ": any bytes, which can pass as any other format",
            _ => "",
        };
        println!("  + Sign in the format {format}{remark}.");
    }
    let completed = (review.honoured.requesters.iter())
        .filter(|requester| review.added_rules.contains_key(&requester.key));
    for requester @ Requester { name, key } in review.added.requesters.iter().chain(completed) {
        if let Some(rule) = review.added_rules.get(key).or(review.known_rules.get(key)) {
            print_publisher(requester, rule);
            continue;
        }
        let remark = match review.gateways.contains(requester) {
            true => " It is a gateway, and acts for anyone to whom the registry gives a token.",
            false => "",
        };
        println!(
            "  + Sign whatever {name} ({}) authorizes.{remark}",
            compute_key_id(key)
        );
    }
    if review.added.registry_gateways {
        println!(
            "  + Sign whatever the registry's gateways authorize. The registry chooses their keys, now and later, so it can authorize anything in this group."
        );
    }
    for format in &review.withdrawn.formats {
        println!("  - Withdraw the format {format}, which the manifest does not list.");
    }
    for Requester { name, key } in &review.withdrawn.requesters {
        println!(
            "  - Withdraw {name} ({}), which the manifest does not list.",
            compute_key_id(key)
        );
    }
    if review.withdrawn.registry_gateways {
        println!("  - Withdraw the registry's gateways, none of which the manifest lists here.");
    }
}
