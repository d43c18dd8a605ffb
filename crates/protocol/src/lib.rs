//! The manifest, the signed objects, the wire messages and their canonical encoding.
