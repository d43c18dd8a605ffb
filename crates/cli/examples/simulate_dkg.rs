//! Runs `frost-ed25519`'s distributed key generation with every participant in this process, and
//! writes the key packages that `frostproof keys import` reads.
//!
//! One process sees every secret, so this is for trials only. In production each organization runs
//! its own `part1`, `part2` and `part3`, over authenticated and confidential channels.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use clap::Parser;
use frost_ed25519::{
    Identifier,
    keys::{KeyPackage, dkg},
};
use frostproof_provision::files::{Access, create_file};
use rand_core::OsRng;

/// Generate one group's key packages, for trials only
#[derive(Parser)]
pub struct Arguments {
    group_id: String,
    threshold: u16,
    /// One directory for each member; it receives GROUP_ID.json
    #[arg(required = true)]
    directories: Vec<PathBuf>,
}

fn main() -> Result<()> {
    Arguments::parse().write_key_packages()
}

impl Arguments {
    pub fn write_key_packages(&self) -> Result<()> {
        let packages = generate_key_packages(self.threshold, self.directories.len().try_into()?)?;
        for (directory, package) in self.directories.iter().zip(packages) {
            let path = directory.join(format!("{}.json", self.group_id));
            create_file(&path, Access::Secret, &serde_json::to_vec_pretty(&package)?)?;
        }
        Ok(())
    }
}

fn generate_key_packages(threshold: u16, member_count: u16) -> Result<Vec<KeyPackage>> {
    let mut first_secrets = Vec::new();
    let mut broadcasts = BTreeMap::new();
    for index in 0..member_count {
        let identifier = Identifier::derive(format!("member-{index}").as_bytes())?;
        let (secret, broadcast) = dkg::part1(identifier, member_count, threshold, OsRng)?;
        first_secrets.push((identifier, secret));
        broadcasts.insert(identifier, broadcast);
    }
    let get_others_broadcasts = |identifier| {
        let mut others = broadcasts.clone();
        others.remove(&identifier);
        others
    };

    let mut second_secrets = Vec::new();
    let mut messages_by_recipient: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for (sender, secret) in first_secrets {
        let (secret, messages) = dkg::part2(secret, &get_others_broadcasts(sender))?;
        second_secrets.push((sender, secret));
        for (recipient, message) in messages {
            let received = messages_by_recipient.entry(recipient).or_default();
            received.insert(sender, message);
        }
    }

    second_secrets
        .iter()
        .map(|(identifier, secret)| {
            let broadcasts = get_others_broadcasts(*identifier);
            Ok(dkg::part3(secret, &broadcasts, &messages_by_recipient[identifier])?.0)
        })
        .collect()
}
