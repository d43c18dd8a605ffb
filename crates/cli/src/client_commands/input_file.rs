//! A file to sign or verify.

use std::{fs::File, io, path::Path};

use anyhow::{Context, Result};
use bytes::Bytes;
use frostproof_formats::FileContent;
use frostproof_protocol::DigestAlgorithm;

/// Remembers its digest, so that replacing an outdated signature reads the file once.
pub struct InputFile<'a> {
    path: &'a Path,
    digest: Option<(DigestAlgorithm, Bytes)>,
}

impl<'a> InputFile<'a> {
    pub fn new(path: &'a Path) -> Self {
        Self { path, digest: None }
    }

    /// Returns the name that a DSSE statement records.
    pub fn get_name(&self) -> Result<&'a str> {
        let name = self.path.file_name().context("the path has no file name")?;
        name.to_str().context("the file name is not UTF-8")
    }
}

impl FileContent for &mut InputFile<'_> {
    fn compute_digest(self, algorithm: DigestAlgorithm) -> io::Result<Bytes> {
        let digest = match self.digest.take() {
            Some((known_algorithm, digest)) if known_algorithm == algorithm => digest,
            _ => File::open(self.path)?.compute_digest(algorithm)?,
        };
        self.digest = Some((algorithm, digest.clone()));
        Ok(digest)
    }

    fn read_payload(self) -> io::Result<Bytes> {
        File::open(self.path)?.read_payload()
    }
}
