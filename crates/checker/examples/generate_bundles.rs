//! Writes input for timing the checker: a manifest of 4,000 10-of-15 groups over 2,500 signers,
//! and 2,000 exclusion bundles, each for another group.

use std::{error::Error, fs, path::PathBuf};

use frostproof_evidence::{encode_bundle_json, fixture::Fixture};
use frostproof_protocol::Evidence;
use frostproof_provision::save_manifest;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = std::env::args_os().nth(1).map(PathBuf::from);
    let directory = directory.ok_or("usage: generate_bundles OUTPUT_DIRECTORY")?;
    let fixture = Fixture::new(4000, 2500, 10, 15);
    save_manifest(
        directory.join("manifest.json"),
        fixture.manifest.get_document(),
    )?;
    for index in 0..2000 {
        let round = fixture.create_round(&format!("group-{index}"), 0..10, &[b'm'; 300], index);
        let bundle = round.create_bundle(round.create_invalid_proof(3));
        let text = encode_bundle_json(&Evidence::Exclusion(bundle.into()));
        fs::write(directory.join(format!("bundle-{index}.json")), text)?;
    }
    Ok(())
}
