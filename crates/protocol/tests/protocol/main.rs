//! Encodings and the manifest.

mod encoding;
mod hints;
mod json;
mod manifest;
