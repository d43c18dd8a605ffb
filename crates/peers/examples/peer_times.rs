//! Prints the CPU time per signature of each library, three times alternately.
//!
//! `cargo run --release -p frostproof-peers --example peer_times`

use std::num::NonZeroU32;

use frostproof_peers::{measure_crrl, measure_frost_ed25519};

const SIGNATURE_COUNT: NonZeroU32 = NonZeroU32::new(50).unwrap();

fn main() -> anyhow::Result<()> {
    for _ in 0..3 {
        println!(
            "frost-ed25519 {:.1?}, crrl {:.1?}",
            measure_frost_ed25519(SIGNATURE_COUNT)?,
            measure_crrl(SIGNATURE_COUNT)?
        );
    }
    Ok(())
}
