//! Key files, manifest validation, extracts, editions and approvals.
//!
//! This crate owns every file that a node is given before it starts. Of the frostproof crates it
//! depends only on `protocol`. Its functions block, and leave no thread behind.
//!
//! - For the registry, `edition` builds an edition from its plan, `transition` says whom it lets in,
//!   and `publication` signs it.
//! - For a signer's operator, there are `key_files`, `import`, `enrollment` and `approvals`.
//! - For every node, `loader` loads an edition, `validation` checks it, `update` limits what it may
//!   change, and `edition_copy` stores it.

pub mod approvals;
pub mod edition;
mod edition_copy;
mod enrollment;
mod error;
mod extract;
pub mod files;
mod import;
mod key_files;
mod loader;
mod manifest_files;
mod minimum_serial;
mod polynomial;
pub mod publication;
mod sector_file;
mod signed_change;
mod signer_token;
mod transition;
mod unsaved_edition;
mod update;
mod validation;

pub use edition_copy::{CHANGES_FILE_NAME, ChainedChange, EditionCopy};
pub use enrollment::{
    EnrollmentFile, check_enrollments, check_new_enrollments, check_own_shares, create_enrollment,
    list_groups_by_signer, sign_enrollment,
};
pub use error::{Error, Result, summarize_names};
pub use extract::{Extractor, extract_manifest};
pub use frostproof_protocol::map_in_parallel;
pub use import::{ImportedPackage, PublicShare, PublicShares, import_key_packages};
pub use key_files::{
    SecretShare, load_key_shares, load_signing_key, save_key_shares, save_signing_key,
};
pub use loader::{
    LOADED_EDITION_FILE_NAME, ManifestUpdate, SignerFiles, is_last_edition_incremental,
    load_coordinator_manifest, load_node_manifest, load_signer_manifest, read_loaded_serial,
};
pub use manifest_files::{
    MAX_MANIFEST_BYTES, ManifestPreamble, is_edition_in_files, load_manifest,
    read_delivered_manifest, read_installed_manifest, read_manifest, read_manifest_with_base,
    read_node_manifest, save_manifest,
};
pub use minimum_serial::{MINIMUM_SERIAL_FILE_NAME, MinimumSerial};
pub use sector_file::SectorFile;
pub use signed_change::{IncrementalPublication, SignedChange};
pub use signer_token::{create_signer_token, verify_signer_token};
pub use transition::{Transition, check_enrollments_remain, iter_groups_below_threshold};
pub use unsaved_edition::{has_unsaved_edition, mark_unsaved_edition};
pub use update::{check_extract_update, check_manifest_update};
pub use validation::{
    check_address, validate_changes, validate_enrollment, validate_group, validate_manifest,
    validate_manifest_update, validate_signer,
};
