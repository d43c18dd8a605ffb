//! The reference for benchmarks: the CPU time that other FROST libraries need for one 10-of-15
//! signature. Each library has a module, and only the lab uses this crate.
//!
//! A measurement adds up all parties on the calling thread: both rounds of ten signers, the
//! coordinator's aggregation, and the encoding and decoding of every message between them. Key
//! generation, network and disk are left out. This crate depends on no other of the workspace.

mod with_crrl;
mod with_frost_ed25519;

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Context, Result};
use ed25519_dalek::{Signature, VerifyingKey};
use rand_core::{OsRng, RngCore};
use rustix::time::{ClockId, clock_gettime};

pub use with_crrl::measure_crrl;
pub use with_frost_ed25519::measure_frost_ed25519;

const THRESHOLD: u16 = 10;
const MEMBER_COUNT: u16 = 15;
const MESSAGE_BYTES: usize = 300;

/// Returns the mean thread CPU time of `sign`, and verifies each signature outside that time.
fn measure_signing(
    signature_count: NonZeroU32,
    group_key: &[u8],
    sign: impl Fn(&[u8]) -> Result<Vec<u8>>,
) -> Result<Duration> {
    let group_key = VerifyingKey::try_from(group_key)?;
    let mut total = Duration::ZERO;
    for index in 0..signature_count.get() {
        let mut message = [0; MESSAGE_BYTES];
        OsRng.fill_bytes(&mut message);
        let start = clock_gettime(ClockId::ThreadCPUTime);
        let signature = sign(&message)?;
        total += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start)?;
        (group_key.verify_strict(&message, &Signature::from_slice(&signature)?))
            .with_context(|| format!("signature {index} does not verify under the group key"))?;
    }
    Ok(total / signature_count.get())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_produce_valid_signatures() {
        for measure in [measure_crrl, measure_frost_ed25519] {
            assert!(measure(NonZeroU32::new(3).unwrap()).unwrap() > Duration::ZERO);
        }
    }

    #[test]
    fn invalid_signature_fails_the_measurement() {
        let group_key = ed25519_dalek::SigningKey::from_bytes(&[1; 32]).verifying_key();
        let result = measure_signing(NonZeroU32::MIN, group_key.as_bytes(), |_| Ok(vec![0; 64]));
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains("signature 0 does not verify")
        );
    }
}
