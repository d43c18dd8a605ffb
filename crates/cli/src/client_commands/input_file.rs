//! A file to sign or verify.

use std::{fs::File, io, path::Path};

use anyhow::{Context, Result};
use bytes::Bytes;
use frostproof_formats::{FileContent, HashAlgorithm};

/// Remembers its last digests, so that replacing an outdated signature reads the file once.
pub struct InputFile<'a> {
    path: &'a Path,
    algorithms: Vec<HashAlgorithm>,
    digests: Vec<Bytes>,
}

impl<'a> InputFile<'a> {
    pub fn new(path: &'a Path) -> Self {
        Self {
            path,
            algorithms: Vec::new(),
            digests: Vec::new(),
        }
    }

    /// Returns the name that a DSSE statement records.
    pub fn get_name(&self) -> Result<&'a str> {
        let name = self.path.file_name().context("the path has no file name")?;
        name.to_str().context("the file name is not UTF-8")
    }
}

impl FileContent for &mut InputFile<'_> {
    fn compute_digests(self, algorithms: &[HashAlgorithm]) -> io::Result<Vec<Bytes>> {
        if self.algorithms != algorithms {
            self.digests = File::open(self.path)?.compute_digests(algorithms)?;
            self.algorithms = algorithms.to_vec();
        }
        Ok(self.digests.clone())
    }

    fn read_payload(self) -> io::Result<Bytes> {
        File::open(self.path)?.read_payload()
    }
}
