//! `frostproof manifest sign`, `publish` and `status`.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, bail};
use frostproof_client::ManifestStatus;
use frostproof_formats::compute_key_id;
use frostproof_protocol::Signed;
use frostproof_provision::{
    load_manifest, load_signing_key,
    publication::{
        EDITION_HEADER_FILE_NAME, SIGNATURES_FILE_NAME, Signatures, SignedManifest,
        load_edition_header, save_edition_header,
    },
    read_manifest, summarize_names,
};

use super::{MANIFEST_FILE_NAME, describe_manifest};
use crate::{
    client_commands::{
        connection::Connection,
        openpgp_key::export_keys_before_retirement,
        output::{OutputOptions, format_table},
    },
    commands::online::call_gateways,
};

#[derive(clap::Args)]
pub struct SignArguments {
    /// The output directory of `manifest build`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The registry's key, which every node pins
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
}

impl SignArguments {
    pub fn run(self) -> Result<()> {
        let key = load_signing_key(&self.key_file)?;
        let manifest = load_manifest(self.directory.join(MANIFEST_FILE_NAME))?;
        println!("{}", describe_manifest(&manifest));
        for gateway in &manifest.get_document().gateways {
            println!(
                "Gateway {} has the key {}.",
                gateway.name,
                compute_key_id(&gateway.key)
            );
        }
        Signatures::sign(&manifest, &key).save(&self.directory)?;
        let header = Signed::sign(manifest.build_edition_header(), &key);
        save_edition_header(&self.directory, &header)?;
        for name in [SIGNATURES_FILE_NAME, EDITION_HEADER_FILE_NAME] {
            println!("Wrote {}.", self.directory.join(name).display());
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct PublishArguments {
    /// The directory that `manifest sign` has signed
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl PublishArguments {
    pub fn run(self) -> Result<()> {
        let manifest = read_manifest(&self.directory.join(MANIFEST_FILE_NAME))?;
        let signatures = Signatures::load(&self.directory)?.with_context(|| {
            format!(
                "{} has no {SIGNATURES_FILE_NAME}; run `manifest sign` first",
                self.directory.display()
            )
        })?;
        // Release 0.3.0 signs no header, and leaves that of an earlier edition in the directory.
        let header_signature = (load_edition_header(&self.directory)?)
            .filter(|header| header.body.digest == manifest.get_digest())
            .map(|header| header.signature);
        let edition = SignedManifest {
            manifest: manifest.get_document(),
            signatures,
        };
        let status = call_gateways(&self.connection, None, async |client| {
            let timeout = self.connection.get_setup_timeout();
            export_keys_before_retirement(client, &manifest, &self.directory, timeout).await;
            client.publish_edition(&edition, header_signature).await
        })?;
        check_conflicts(&status)?;
        println!(
            "Published serial {}. `manifest status` shows which nodes have loaded it.",
            edition.manifest.serial
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: Connection,
}

impl StatusArguments {
    pub fn run(self) -> Result<()> {
        let status = call_gateways(&self.connection, None, async |client| {
            client.get_manifest_status().await
        })?;
        self.output
            .print_result(&status, || format_status(&status))?;
        check_conflicts(&status)
    }
}

fn check_conflicts(status: &ManifestStatus) -> Result<()> {
    match summarize_names(
        (status.conflicting_gateways.iter())
            .chain(&status.conflicting_coordinators)
            .chain(&status.conflicting_signers),
    ) {
        None => Ok(()),
        Some(names) => bail!(
            "serial {} names two editions: {names} loaded another one than the answering gateway; publish the intended one under a higher serial",
            status.serial
        ),
    }
}

fn format_status(status: &ManifestStatus) -> String {
    let mut names_by_serial: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for node in &status.nodes {
        names_by_serial
            .entry(node.serial)
            .or_default()
            .push(&node.name);
    }
    if names_by_serial.keys().eq([&Some(status.serial)]) && check_conflicts(status).is_ok() {
        return format!(
            "All {} nodes have loaded serial {}.\n",
            status.nodes.len(),
            status.serial
        );
    }
    let rows = names_by_serial.into_iter().rev().map(|(serial, names)| {
        [
            serial.map_or("offline".to_owned(), |serial| serial.to_string()),
            names.len().to_string(),
            summarize_names(names).unwrap_or_default(),
        ]
    });
    format_table(["SERIAL", "COUNT", "NODES"], rows)
}
