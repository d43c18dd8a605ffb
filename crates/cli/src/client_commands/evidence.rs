//! `frostproof evidence export` and `publish`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use frostproof_check::Checker;
use frostproof_client::Client;
use frostproof_evidence::parse_bundle_json;
use frostproof_protocol::{Canonical, Evidence, Hash, Manifest, Name};
use frostproof_provision::{
    MAX_MANIFEST_BYTES,
    files::{Access, read_file, replace_file},
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::{connection::Connection, exclusions::list_misconduct};

const BUNDLE_FILE_NAME: &str = "bundle.json";
/// Not `manifest.json`, which could replace a full manifest in the output directory.
const EXTRACT_FILE_NAME: &str = "manifest-extract.json";
const MAX_CONCURRENT_DOWNLOADS: usize = 8;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a bundle and the manifest extract that frostproof-check needs for it
    Export(ExportArguments),
    /// Write the manifest, and the evidence of every exclusion and ban, as static files for a web site
    Publish(PublishArguments),
}

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The evidence id, as `frostproof exclusions` prints it
    id: Hash,
    /// Receives bundle.json and manifest-extract.json [default: evidence-ID]
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[command(
    after_help = "An exclusion's bundle contains the message of its round, which may be an unpublished release."
)]
pub struct PublishArguments {
    /// The current edition's manifest.json, with which all evidence must agree
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// Receives manifest.json, index.json and a directory for each evidence id
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Only exclusions from this group. A ban applies to every group
    #[arg(long)]
    group: Option<Name>,
    #[command(flatten)]
    connection: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Export(arguments) => arguments.run().await,
            Self::Publish(arguments) => arguments.run().await,
        }
    }
}

impl ExportArguments {
    async fn run(self) -> Result<()> {
        let files = EvidenceFiles::fetch(&self.connection.create_client()?, &self.id).await?;
        let directory =
            (self.output_directory).unwrap_or_else(|| format!("evidence-{}", self.id).into());
        files.write_to(&directory)?;
        let summary = (files.check_evidence())
            .with_context(|| format!("the check of the files in {} failed", directory.display()))?;
        print!(
            "{summary}.\nFor the full explanation, run:\n  frostproof-check --manifest {:?} {:?}\n",
            directory.join(EXTRACT_FILE_NAME),
            directory.join(BUNDLE_FILE_NAME)
        );
        Ok(())
    }
}

/// Its paths are relative to the index.
#[derive(Serialize)]
struct IndexItem {
    evidence_id: Hash,
    summary: String,
    bundle: String,
    manifest_extract: String,
}

impl PublishArguments {
    async fn run(self) -> Result<()> {
        // One read, so that the published bytes are the checked ones.
        let manifest_bytes = read_file(&self.manifest, Access::Public, MAX_MANIFEST_BYTES)?;
        let manifest = Manifest::from_json(&manifest_bytes)
            .with_context(|| self.manifest.display().to_string())?;
        let client = self.connection.create_client()?;
        let (exclusions, bans) = list_misconduct(&client, self.group.as_ref()).await?;
        let ids = (exclusions.iter().map(|exclusion| exclusion.evidence_id))
            .chain(bans.iter().map(|ban| ban.evidence_id));
        let fetch_all = || {
            let fetch_evidence = async |id| {
                (self.fetch_proven_evidence(&client, &manifest, id).await)
                    .with_context(|| format!("evidence {id}"))
            };
            (stream::iter(ids.clone()).map(fetch_evidence)).buffered(MAX_CONCURRENT_DOWNLOADS)
        };
        // A refusal must leave no bundle, since each discloses its message. They may not all fit the memory.
        fetch_all().try_for_each(async |_| Ok(())).await?;
        let write_evidence = async |(files, item): (EvidenceFiles, IndexItem)| {
            files.write_to(&self.output_directory.join(item.evidence_id.to_string()))?;
            Ok(item)
        };
        let items: Vec<_> = fetch_all().and_then(write_evidence).try_collect().await?;
        // The index is last, so that it never lists a missing file.
        let directory = &self.output_directory;
        let index = serde_json::json!({"manifest": "manifest.json", "items": items});
        for (name, bytes) in [
            ("manifest.json", manifest_bytes),
            ("index.json", format!("{index:#}\n").into()),
        ] {
            replace_file(&directory.join(name), Access::Public, &bytes)?;
        }
        println!(
            "Wrote the manifest, {} exclusion(s) and {} ban(s) to {}.",
            exclusions.len(),
            bans.len(),
            directory.display()
        );
        Ok(())
    }

    /// Returns nothing that is not proven, since a published accusation is hard to retract.
    async fn fetch_proven_evidence(
        &self,
        client: &Client,
        manifest: &Manifest,
        id: Hash,
    ) -> Result<(EvidenceFiles, IndexItem)> {
        let files = EvidenceFiles::fetch(client, &id).await?;
        check_extract(&files.extract, manifest).with_context(|| {
            format!(
                "the gateway's extract disagrees with {}",
                self.manifest.display()
            )
        })?;
        let summary = files.check_evidence()?;
        let item = IndexItem {
            evidence_id: id,
            summary,
            bundle: format!("{id}/{BUNDLE_FILE_NAME}"),
            manifest_extract: format!("{id}/{EXTRACT_FILE_NAME}"),
        };
        Ok((files, item))
    }
}

/// Succeeds if `manifest` binds each name in `extract` to the same keys and organization.
fn check_extract(extract: &Manifest, manifest: &Manifest) -> Result<()> {
    let document = extract.get_document();
    for coordinator in &document.coordinators {
        let name = &coordinator.name;
        let listed = manifest.get_coordinator(&coordinator.key);
        ensure!(
            listed.is_some_and(|listed| listed.name == *name),
            "the coordinator {name} is missing or differs"
        );
    }
    for signer in &document.signers {
        let (name, organization) = (&signer.name, &signer.organization);
        let listed = manifest.get_signer(&signer.key);
        ensure!(
            listed
                .is_some_and(|listed| listed.name == *name && listed.organization == *organization),
            "the signer {name} is missing or differs"
        );
    }
    let get_hash =
        |manifest: &Manifest, id| manifest.get_group(id).map(|group| group.descriptor_hash);
    for group in &document.groups {
        let id = &group.id;
        ensure!(
            get_hash(manifest, id) == get_hash(extract, id),
            "the group {id} is missing or differs"
        );
    }
    Ok(())
}

/// A bundle and its manifest extract, as a gateway sent them.
struct EvidenceFiles {
    bundle_bytes: Bytes,
    extract_bytes: Bytes,
    evidence: Evidence,
    extract: Manifest,
}

impl EvidenceFiles {
    async fn fetch(client: &Client, id: &Hash) -> Result<Self> {
        let (bundle_bytes, extract_bytes) =
            tokio::try_join!(client.get_evidence(id), client.get_evidence_manifest(id))?;
        let evidence = parse_bundle_json(&bundle_bytes).context("the gateway's bundle")?;
        let extract =
            Manifest::from_json(&extract_bytes).context("the gateway's manifest extract")?;
        let actual_id = evidence.compute_hash();
        ensure!(
            actual_id == *id,
            "the gateway returned the evidence {actual_id}, expected {id}"
        );
        Ok(Self {
            bundle_bytes,
            extract_bytes,
            evidence,
            extract,
        })
    }

    /// Returns the summary of what the files prove.
    fn check_evidence(&self) -> Result<String> {
        let finding = Checker::new(&self.extract).check_evidence(&self.evidence)?;
        Ok(finding.format_summary())
    }

    fn write_to(&self, directory: &Path) -> Result<()> {
        replace_file(
            &directory.join(BUNDLE_FILE_NAME),
            Access::Public,
            &self.bundle_bytes,
        )?;
        replace_file(
            &directory.join(EXTRACT_FILE_NAME),
            Access::Public,
            &self.extract_bytes,
        )?;
        Ok(())
    }
}
