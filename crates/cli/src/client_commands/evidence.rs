//! `frostproof evidence export`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use frostproof_check::Checker;
use frostproof_evidence::parse_bundle_json;
use frostproof_protocol::{Canonical, Hash, Manifest};
use frostproof_provision::files::{Access, replace_file};

use super::connection::Connection;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a bundle and the manifest extract that frostproof-check needs for it
    Export {
        /// The evidence id, as `frostproof exclusions` prints it
        id: Hash,
        /// Receives bundle.json and manifest-extract.json [default: evidence-ID]
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: Option<PathBuf>,
        #[command(flatten)]
        connection: Connection,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let Self::Export {
            id,
            output_directory,
            connection,
        } = self;
        let client = connection.create_client()?;
        let (bundle_bytes, manifest_bytes) =
            tokio::try_join!(client.get_evidence(&id), client.get_evidence_manifest(&id))?;
        let evidence = parse_bundle_json(&bundle_bytes).context("the gateway's bundle")?;
        let manifest =
            Manifest::from_json(&manifest_bytes).context("the gateway's manifest extract")?;
        let actual_id = evidence.compute_hash();
        ensure!(
            actual_id == id,
            "the gateway returned the evidence {actual_id}, expected {id}"
        );

        let directory = output_directory.unwrap_or_else(|| format!("evidence-{id}").into());
        let bundle_path = directory.join("bundle.json");
        // Not `manifest.json`, which could replace a full manifest in the output directory.
        let manifest_path = directory.join("manifest-extract.json");
        replace_file(&bundle_path, Access::Public, &bundle_bytes)?;
        replace_file(&manifest_path, Access::Public, &manifest_bytes)?;
        let finding = (Checker::new(&manifest).check_evidence(&evidence))
            .with_context(|| format!("the check of the files in {} failed", directory.display()))?;
        print!(
            "{}.\nFor the full explanation, run:\n  frostproof-check --manifest {manifest_path:?} {bundle_path:?}\n",
            finding.format_summary()
        );
        Ok(())
    }
}
