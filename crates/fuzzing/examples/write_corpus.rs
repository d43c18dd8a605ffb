//! Writes each fuzz target's seed inputs to `fuzz/corpus/TARGET/`.

use std::{fs, io, path::Path};

use frostproof_fuzzing::{attestations, bundles, frames, id_tokens, manifests, signer, subjects};

fn main() -> io::Result<()> {
    let corpus_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/corpus");
    for (target, inputs) in [
        ("attestations", attestations::create_seed_inputs()),
        ("bundles", bundles::create_seed_inputs()),
        ("frames", frames::create_seed_inputs()),
        ("id_tokens", id_tokens::create_seed_inputs()),
        ("manifests", manifests::create_seed_inputs()),
        ("signer", signer::create_seed_inputs()),
        ("subjects", subjects::create_seed_inputs()),
    ] {
        let directory = corpus_directory.join(target);
        fs::create_dir_all(&directory)?;
        for (index, input) in inputs.iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), input)?;
        }
    }
    Ok(())
}
