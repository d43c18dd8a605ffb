//! The JSON file of a bundle. It holds nothing but the version and the verified objects.

use frostproof_protocol::{
    Evidence,
    json::{JsonError, parse_json},
};
use serde::{Deserialize, Serialize};

pub const BUNDLE_VERSION: u32 = 1;

/// More than five times the file of the largest message and group.
pub const MAX_BUNDLE_BYTES: usize = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum BundleFileError {
    #[error("the bundle is larger than the limit of {MAX_BUNDLE_BYTES} bytes")]
    TooLarge,
    #[error("version is {0}, but this release reads bundle version {BUNDLE_VERSION}")]
    Version(u32),
    #[error(transparent)]
    Json(#[from] JsonError),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BundleFile<E> {
    version: u32,
    evidence: E,
}

pub fn encode_bundle_json(evidence: &Evidence) -> String {
    let file = BundleFile {
        version: BUNDLE_VERSION,
        evidence,
    };
    serde_json::to_string_pretty(&file).expect("a bundle has only string keys") + "\n"
}

/// Parses a bundle without verifying it.
pub fn parse_bundle_json(bytes: &[u8]) -> Result<Evidence, BundleFileError> {
    #[derive(Deserialize)]
    struct VersionField {
        version: u32,
    }
    if bytes.len() > MAX_BUNDLE_BYTES {
        return Err(BundleFileError::TooLarge);
    }
    let VersionField { version } = parse_json(bytes)?;
    if version != BUNDLE_VERSION {
        return Err(BundleFileError::Version(version));
    }
    Ok(parse_json::<BundleFile<Evidence>>(bytes)?.evidence)
}
