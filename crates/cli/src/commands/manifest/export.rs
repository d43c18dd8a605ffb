//! `frostproof manifest export`.

use std::path::PathBuf;

use anyhow::Result;
use frostproof_provision::{
    edition::save_signer_extracts,
    publication::{load_edition_header, save_edition_header},
    save_manifest,
};

use super::{MANIFEST_FILE_NAME, check_output_directory, describe_manifest, read_edition};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output directory of `manifest build --incremental`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Receives manifest.json, and edition-header.json if the edition is signed
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Also write signers/NAME.json
    #[arg(long)]
    extracts: bool,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        check_output_directory(&self.output_directory)?;
        let manifest = read_edition(&self.directory)?;
        println!("{}", describe_manifest(&manifest));
        if self.extracts {
            save_signer_extracts(&self.output_directory.join("signers"), &manifest)?;
        }
        if let Some(header) = load_edition_header(&self.directory)? {
            save_edition_header(&self.output_directory, &header)?;
        }
        let path = self.output_directory.join(MANIFEST_FILE_NAME);
        save_manifest(&path, manifest.get_document())?;
        println!("Wrote {}.", path.display());
        Ok(())
    }
}
