//! The commands that set up and run nodes, one file each.

pub mod keys;
pub mod manifest;
