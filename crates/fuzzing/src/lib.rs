//! The properties that the fuzz targets in `fuzz/` and this crate's seeded tests share.
//!
//! Each module has `check_input`, which panics if arbitrary bytes violate its properties, and
//! `create_seed_inputs`, which returns valid inputs to mutate. This crate may depend on any
//! production crate, and none depends on it.

pub mod attestations;
pub mod bundles;
mod deployment;
pub mod frames;
pub mod id_tokens;
pub mod manifests;
pub mod signer;
pub mod subjects;
