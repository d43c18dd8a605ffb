//! A file to sign or verify, or the digest that stands for it.

use std::{fs::File, io, mem, path::Path, str::FromStr, time::SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use frostproof_formats::{FileContent, HashAlgorithm};

/// The value of `--digest`.
#[derive(Clone)]
pub struct GivenDigest {
    pub algorithm: HashAlgorithm,
    digest: Bytes,
}

impl FromStr for GivenDigest {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, digits) = text
            .trim()
            .split_once(':')
            .context("expected ALGORITHM:HEX")?;
        let algorithm = (HashAlgorithm::ALL.into_iter())
            .find(|algorithm| algorithm.name.eq_ignore_ascii_case(name))
            .with_context(|| {
                let names = HashAlgorithm::ALL.map(|algorithm| algorithm.name);
                format!("unknown algorithm {name:?}: expected {}", names.join(", "))
            })?;
        let digit_count = 2 * algorithm.get_digest_bytes();
        ensure!(
            digits.len() == digit_count,
            "a {name} digest has {digit_count} hex digits, not {}",
            digits.len()
        );
        let digest = hex::decode(digits)?.into();
        Ok(Self { algorithm, digest })
    }
}

/// Is opened at most once, since a pipe would be empty the second time. Remembers its digests.
pub struct InputFile<'a> {
    path: &'a Path,
    /// If set, the file is not opened.
    given_digest: Option<&'a GivenDigest>,
    algorithms: Vec<HashAlgorithm>,
    /// One for each of `algorithms`, or none before the file is read.
    digests: Vec<Bytes>,
    is_consumed: bool,
}

impl<'a> InputFile<'a> {
    pub fn new(path: &'a Path, given_digest: Option<&'a GivenDigest>) -> Self {
        let (algorithms, digests) = (given_digest.iter())
            .map(|given| (given.algorithm, given.digest.clone()))
            .unzip();
        Self {
            path,
            given_digest,
            algorithms,
            digests,
            is_consumed: false,
        }
    }

    /// Makes the one pass over the file compute this digest too.
    pub fn include_algorithm(&mut self, algorithm: HashAlgorithm) {
        if self.digests.is_empty() && !self.algorithms.contains(&algorithm) {
            self.algorithms.push(algorithm);
        }
    }

    fn find_digests(&self, algorithms: &[HashAlgorithm]) -> Option<Vec<Bytes>> {
        let find_digest = |algorithm| {
            let index = self
                .algorithms
                .iter()
                .position(|known| known == algorithm)?;
            self.digests.get(index).cloned()
        };
        algorithms.iter().map(find_digest).collect()
    }

    /// Returns the name that a DSSE statement records.
    pub fn get_name(&self) -> Result<&'a str> {
        let name = self.path.file_name().context("the path has no file name")?;
        name.to_str().context("the file name is not UTF-8")
    }

    /// Returns the current time if the modification time is in the future.
    pub fn get_modified_unix_seconds(&self) -> Result<u32> {
        let time = self.path.metadata()?.modified()?.min(SystemTime::now());
        let age = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        Ok(age.as_secs().try_into()?)
    }

    fn open(&mut self) -> io::Result<File> {
        let was_consumed = mem::replace(&mut self.is_consumed, true);
        match self.given_digest {
            None if was_consumed => Err(io::Error::other("the file was already read")),
            None => File::open(self.path),
            Some(given) => Err(io::Error::other(format!(
                "the signature needs more than the {} digest that --digest gives",
                given.algorithm.name
            ))),
        }
    }
}

impl FileContent for &mut InputFile<'_> {
    fn compute_digests(self, algorithms: &[HashAlgorithm]) -> io::Result<Vec<Bytes>> {
        if let Some(digests) = self.find_digests(algorithms) {
            return Ok(digests);
        }
        let file = self.open()?;
        for &algorithm in algorithms {
            self.include_algorithm(algorithm);
        }
        self.digests = file.compute_digests(&self.algorithms)?;
        Ok((self.find_digests(algorithms)).expect("each algorithm was included"))
    }

    fn read_payload(self) -> io::Result<Bytes> {
        self.open()?.read_payload()
    }

    fn get_required_algorithm(&self) -> Option<HashAlgorithm> {
        self.given_digest.map(|given| given.algorithm)
    }
}
