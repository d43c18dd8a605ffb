//! `frostproof manifest sign`, `publish` and `status`.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, bail};
use frostproof_client::{ManifestStatus, PublicationOptions};
use frostproof_formats::compute_key_id;
use frostproof_protocol::{Canonical, Hash, Name, Signed};
use frostproof_provision::{
    IncrementalPublication, Transition, load_signing_key,
    publication::{
        DigestScheme, EDITION_HEADER_FILE_NAME, SIGNATURES_FILE_NAME, Signatures, SignedManifest,
        load_edition_header, save_edition_header,
    },
    summarize_names, validate_changes,
};

use super::{describe_changes, describe_manifest, find_incremental_edition, read_edition};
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
    /// Sign an incremental edition faster with many groups; a node of release 0.3.0 then cannot load it
    // Off by default, since no gateway knows the release of a node that is offline, and that node
    // would miss the edition's revocations. See `journal/decisions/incremental-editions.md`.
    #[arg(long)]
    upgraded_nodes_only: bool,
}

impl SignArguments {
    pub fn run(self) -> Result<()> {
        let key = load_signing_key(&self.key_file)?;
        let (previous, manifest, mut schemes) = match find_incremental_edition(&self.directory)? {
            Some(copy) => {
                let (previous, manifest) = copy.load_last_two_manifests(&self.directory)?;
                (previous, manifest, vec![DigestScheme::Records])
            }
            None => (None, read_edition(&self.directory)?, Vec::new()),
        };
        validate_changes(previous.as_ref(), &manifest, |_| false)
            .with_context(|| self.directory.display().to_string())?;
        // A file that stayed would keep an earlier key's signatures in the publication.
        if schemes.is_empty()
            || !self.upgraded_nodes_only
            || self.directory.join(SIGNATURES_FILE_NAME).exists()
        {
            schemes.push(DigestScheme::Json);
        }
        println!("{}", describe_manifest(&manifest));
        if let Some(previous) = &previous {
            println!("{}", describe_changes(previous, &manifest));
            print!("{}", Transition::new(previous, &manifest));
        }
        for gateway in &manifest.get_document().gateways {
            println!(
                "Gateway {} has the key {}.",
                gateway.name,
                compute_key_id(&gateway.key)
            );
        }
        for scheme in &schemes {
            Signatures::sign_with_scheme(*scheme, &manifest, &key)
                .save(*scheme, &self.directory)?;
        }
        let header = Signed::sign(manifest.build_edition_header(), &key);
        save_edition_header(&self.directory, &header)?;
        let names = schemes.into_iter().map(DigestScheme::get_file_name);
        for name in names.chain([EDITION_HEADER_FILE_NAME]) {
            println!("Wrote {}.", self.directory.join(name).display());
        }
        // The process ends, and freeing them would take as long as signing.
        std::mem::forget((previous, manifest));
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct PublishArguments {
    /// The directory that `manifest sign` has signed
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Let the edition undo the committed retirement of this entry; may be repeated
    #[arg(long = "reinstate", value_name = "NAME")]
    reinstated_names: Vec<Name>,
    #[command(flatten)]
    connection: Connection,
}

impl PublishArguments {
    pub fn run(self) -> Result<()> {
        let timeout = self.connection.get_setup_timeout();
        let (serial, status) = match find_incremental_edition(&self.directory)? {
            Some(copy) => {
                let options = self.load_options(copy.digest)?;
                let groups = copy.list_changed_groups()?;
                let publication = IncrementalPublication {
                    record_signatures: self.load_signatures(DigestScheme::Records)?,
                    json_signatures: Signatures::load(DigestScheme::Json, &self.directory)?,
                    changes: copy.changes,
                };
                let status = call_gateways(&self.connection, async |client| {
                    export_keys_before_retirement(client, &groups, &self.directory, timeout).await;
                    let body = publication.to_canonical_bytes();
                    client.publish_incremental_edition(body, options).await
                })?;
                (copy.serial, status)
            }
            None => {
                let manifest = read_edition(&self.directory)?;
                let options = self.load_options(manifest.get_digest())?;
                let edition = SignedManifest {
                    manifest: manifest.get_document(),
                    signatures: self.load_signatures(DigestScheme::Json)?,
                };
                let status = call_gateways(&self.connection, async |client| {
                    let groups = &edition.manifest.groups;
                    export_keys_before_retirement(client, groups, &self.directory, timeout).await;
                    client.publish_edition(&edition, options).await
                })?;
                (edition.manifest.serial, status)
            }
        };
        check_conflicts(&status)?;
        println!("Published serial {serial}. `manifest status` shows which nodes have loaded it.");
        Ok(())
    }

    fn load_signatures(&self, scheme: DigestScheme) -> Result<Signatures> {
        Signatures::load(scheme, &self.directory)?.with_context(|| {
            format!(
                "{} has no {}; run `manifest sign` first",
                self.directory.display(),
                scheme.get_file_name()
            )
        })
    }

    fn load_options(&self, digest: Hash) -> Result<PublicationOptions> {
        // Release 0.3.0 signs no header, and leaves that of an earlier edition in the directory.
        let header =
            load_edition_header(&self.directory)?.filter(|header| header.body.digest == digest);
        Ok(PublicationOptions {
            header_signature: header.map(|header| header.signature),
            reinstated_names: self.reinstated_names.clone(),
        })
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
        let status = call_gateways(&self.connection, async |client| {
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
