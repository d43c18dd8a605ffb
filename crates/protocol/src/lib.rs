//! The manifest, the signed objects, the wire messages and their canonical encoding.
//!
//! Curve points are opaque bytes here. This crate does no I/O and depends on no other frostproof
//! crate. `docs/protocol.md` describes the protocol, and defines the labels that comments cite,
//! such as P4 and B1.
//!
//! - `manifest` is the document that lists all nodes and groups, with its index and its changes.
//! - `request`, `round`, `blame`, `descriptor`, `publisher` and `operator` have the signed objects,
//!   and `encoding` and `signed` their bytes and signatures.
//! - `wire` has the messages between the roles. `wire/delivery.rs` converts them for older peers.

mod blame;
mod bytes_types;
mod descriptor;
mod encoding;
pub mod json;
mod large_bytes;
mod manifest;
mod member_mask;
mod names;
mod operator;
mod package_builder;
mod parallel;
mod publisher;
mod request;
mod round;
mod signed;
pub mod wire;

pub use blame::{
    Accusation, Case, EquivocationProof, Evidence, ExclusionBundle, InvalidShareProof, Transcript,
};
pub use bytes_types::{
    BootId, Hash, Identifier, Point, PublicKey, RequestId, ScalarBytes, Signature,
};
pub use descriptor::{Enrollment, GroupDescriptor, MAX_MEMBER_COUNT, Member, MemberIndex};
pub use ed25519_dalek::SigningKey;
pub use encoding::{Canonical, DecodeError};
pub use large_bytes::deserialize_large_bytes;
pub use manifest::{
    Content, CoordinatorEntry, EditionChange, EditionHeader, FormerGateway, GatewayEntry, Group,
    GroupEntry, MANIFEST_VERSION, Manifest, ManifestDocument, ManifestError, MemberEntry, Peer,
    Record, RequesterEntry, Role, SignerEntry,
};
pub use member_mask::MemberMask;
pub use names::{Name, NameError};
pub use operator::{PublicSharesUpload, TokenBinding};
pub use package_builder::PackageBuilder;
pub use parallel::map_in_parallel;
pub use publisher::{
    Claims, IMMUTABLE_CLAIM_NAMES, JobAuthorization, PossessionProof, PublisherRule,
    format_audience, format_bound_bearer, iter_immutable_claims,
};
pub use request::{
    Authorization, DigestAlgorithm, Format, MAX_PAYLOAD_BYTES, MinisignStatement, OpenpgpDocument,
    OpenpgpStatement, PayloadLimit, PolicyDecline, PolicyReason, Priority, RefusalCode,
    RequesterSignature, Statement, derive_request_id,
};
pub use round::{CommitmentPackage, PackageCommitment, RoundHeader, RoundId, ShareEnvelope};
pub use signed::{SignatureError, Signed, get_public_key, sign_message, verify_signature};
