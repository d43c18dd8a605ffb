//! The options of `frostproof sign` that fill in an in-toto statement.

use std::{fs::File, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use frostproof_formats::{FileContent, Predicate, PredicateType, StatementError};
use frostproof_protocol::MAX_PAYLOAD_BYTES;

#[derive(clap::Args)]
pub struct AttestationOptions {
    /// The subject name of the one FILE, such as a package URL [default: the file's name]
    #[arg(long, conflicts_with = "from", value_parser = NonEmptyStringValueParser::new())]
    pub name: Option<String>,
    /// What the statement attests, such as https://slsa.dev/provenance/v1 [default: a release]
    #[arg(
        long,
        value_name = "URI",
        requires = "predicate",
        conflicts_with = "from"
    )]
    pub predicate_type: Option<PredicateType>,
    /// The JSON object to attest, such as provenance or an SBOM
    #[arg(
        long,
        value_name = "FILE",
        requires = "predicate_type",
        conflicts_with = "from"
    )]
    predicate: Option<PathBuf>,
}

impl AttestationOptions {
    pub fn load_predicate(&self) -> Result<Predicate> {
        let Some((predicate_type, path)) = self.predicate_type.clone().zip(self.predicate.as_ref())
        else {
            return Ok(Predicate::default());
        };
        let read_predicate = || {
            let document = File::open(path)?.read_payload()?;
            ensure!(
                document.len() <= MAX_PAYLOAD_BYTES,
                StatementError::PayloadTooLarge
            );
            Ok(Predicate::new(predicate_type, &document)?)
        };
        read_predicate().with_context(|| format!("--predicate {}", path.display()))
    }
}
