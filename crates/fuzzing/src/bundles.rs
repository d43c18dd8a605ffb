//! A bundle, as JSON or in its canonical encoding, reads back equal, and proves nothing that the
//! keys' owners did not sign.

use std::sync::LazyLock;

use frostproof_check::Checker;
use frostproof_evidence::{encode_bundle_json, parse_bundle_json};
use frostproof_protocol::{Canonical, Evidence};

use crate::deployment::{PEERS, create_valid_evidence};

static VALID_EVIDENCE: LazyLock<[Evidence; 2]> = LazyLock::new(create_valid_evidence);

/// Returns whether `bytes` was a bundle.
pub fn check_input(bytes: &[u8]) -> bool {
    let canonical = Evidence::from_canonical_bytes(bytes).ok();
    if let Some(evidence) = &canonical {
        assert_eq!(evidence.to_canonical_bytes(), bytes);
    }
    let Some(evidence) = canonical.or_else(|| parse_bundle_json(bytes).ok()) else {
        return false;
    };
    let json = encode_bundle_json(&evidence);
    assert_eq!(parse_bundle_json(json.as_bytes()).unwrap(), evidence);

    let result = Checker::new(&PEERS.manifest).check_evidence(&evidence);
    let normalized = sort_signatures(evidence);
    let is_genuine =
        (VALID_EVIDENCE.iter()).any(|valid| sort_signatures(valid.clone()) == normalized);
    match result {
        Ok(finding) => assert!(is_genuine, "forged: {:?}", finding.list_proven_facts()),
        Err(reason) => assert!(!is_genuine, "genuine, but: {reason}"),
    }
    true
}

/// The order of accusations and of headers has no meaning.
fn sort_signatures(mut evidence: Evidence) -> Evidence {
    match &mut evidence {
        Evidence::Exclusion(bundle) => bundle.accusations.sort_by_key(|item| item.signature),
        Evidence::Equivocation(proof) if proof.first.signature > proof.second.signature => {
            std::mem::swap(&mut proof.first, &mut proof.second);
        }
        Evidence::Equivocation(_) => {}
    }
    evidence
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    (VALID_EVIDENCE.iter())
        .flat_map(|evidence| {
            [
                evidence.to_canonical_bytes(),
                encode_bundle_json(evidence).into(),
            ]
        })
        .collect()
}
