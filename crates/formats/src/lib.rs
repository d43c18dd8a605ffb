//! Signature formats: a typed statement becomes message bytes, and a signature becomes a file.
//!
//! Each format has a module: `dsse` (with `in_toto` and `sigstore`), `sshsig`, `openpgp` and
//! `minisign`. `statement`, `signature_file` and `public_key` select among them, and `summary`
//! extracts the names and digests that policies, audit records and searches use.
//!
//! This crate depends only on `protocol`, which defines `Statement` and `Format`. It opens no file:
//! callers pass readers.

mod armor;
mod content;
mod dsse;
mod hash_algorithm;
mod in_toto;
mod minisign;
mod openpgp;
mod openpgp_file;
mod predicate;
mod public_key;
mod recognition;
mod reuse;
mod signature_file;
#[cfg(feature = "sigstore")]
mod sigstore;
mod sshsig;
mod statement;
mod subject;
mod summary;
mod text_list;

pub use content::FileContent;
pub use dsse::{DsseEnvelope, DsseSignature, build_dsse_envelope};
pub use hash_algorithm::HashAlgorithm;
pub use in_toto::IN_TOTO_PAYLOAD_TYPE;
pub use openpgp::{
    OPENPGP_KEY_UNIX_SECONDS, compute_openpgp_fingerprint, encode_openpgp_signature,
};
pub use predicate::{Predicate, PredicateError, PredicateType, RELEASE_PREDICATE_TYPE};
pub use public_key::{
    KeyFormat, PublicKeyError, compute_key_id, encode_public_key, parse_public_key,
};
pub use recognition::{has_different_cleartext, is_signature_file, may_be_key_file};
pub use reuse::{DatedSignature, ExistingSignature, VerifiedSignature};
pub use signature_file::{
    MAX_SIGNATURE_FILE_BYTES, SignatureFile, SignatureFileError, encode_signature_file,
    get_signature_extension,
};
#[cfg(feature = "sigstore")]
pub use sigstore::{
    SigstoreBundleError, encode_sigstore_bundle, extract_sigstore_envelope, is_sigstore_bundle,
    repair_sigstore_bundle,
};
pub use sshsig::FILE_NAMESPACE;
pub use statement::{
    MAX_COMMENT_BYTES, MAX_LABEL_BYTES, StatementError, build_message, create_attestation,
    create_next_statement, create_openpgp_statement, create_statement, validate_statement,
};
pub use subject::{NameCheck, get_last_component, is_file_name};
pub use summary::{AmbiguityError, SubjectSummary, Subjects, check_unambiguous, get_subjects};
pub use text_list::TextList;
