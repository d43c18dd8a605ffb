//! Encodings and the manifest.

mod encoding;
mod json;
mod manifest;
