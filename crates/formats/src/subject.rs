//! Matching a file against the subjects of an in-toto statement.

use crate::{FileContent, HashAlgorithm, SignatureFileError, in_toto::Subject};

/// URI schemes for artifacts that have no `//`. A file name can contain a colon too, as in
/// `tool-1:2.0.pkg`, so the syntax alone does not identify such a URI.
const OPAQUE_URI_SCHEMES: [&str; 4] = ["gitoid", "pkg", "swh", "urn"];

/// What a valid signature says about the name of the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameCheck {
    Matched,
    /// The subject has no file name, and matched by its digests alone.
    Skipped,
    /// The format signs no name.
    NotApplicable,
}

impl Subject {
    fn matches_file_name(&self, file_name: &str) -> bool {
        self.name == file_name
            || is_file_name(&self.name) && get_last_component(&self.name) == file_name
    }

    fn list_algorithms(&self) -> Vec<HashAlgorithm> {
        let digests = self.parse_digests().unwrap_or_default();
        digests.iter().map(|(algorithm, _)| *algorithm).collect()
    }

    /// Returns the digests of supported algorithms, of which there must be one.
    fn parse_digests(&self) -> Result<Vec<(HashAlgorithm, Vec<u8>)>, SignatureFileError> {
        let mut digests = Vec::new();
        for algorithm in HashAlgorithm::ALL {
            let Some(value) = self.digest.get(algorithm.name) else {
                continue;
            };
            match value.as_str().and_then(|text| hex::decode(text).ok()) {
                Some(digest) if digest.len() == algorithm.get_digest_bytes() => {
                    digests.push((algorithm, digest));
                }
                // The output length is a parameter of BLAKE2, so this is another function.
                Some(_) if algorithm.name.starts_with("blake2") => {}
                _ => {
                    return Err(SignatureFileError::MalformedDigest {
                        name: self.name.clone(),
                        algorithm,
                    });
                }
            }
        }
        if digests.is_empty() {
            return Err(SignatureFileError::UnsupportedDigests {
                name: self.name.clone(),
                algorithms: self.digest.keys().cloned().collect(),
            });
        }
        Ok(digests)
    }
}

/// Succeeds if all supported digests of one subject match `content`. Subjects without a file name
/// count only if no subject has `file_name`.
pub(crate) fn match_subjects(
    mut subjects: Vec<Subject>,
    file_name: &str,
    content: impl FileContent,
) -> Result<NameCheck, SignatureFileError> {
    let is_named = |subject: &Subject| subject.matches_file_name(file_name);
    let name_check = if subjects.iter().any(is_named) {
        subjects.retain(is_named);
        NameCheck::Matched
    } else {
        subjects.retain(|subject| !is_file_name(&subject.name));
        NameCheck::Skipped
    };
    if let Some(required) = content.get_required_algorithm() {
        let is_checkable = |subject: &Subject| subject.list_algorithms() == [required];
        if subjects.iter().any(is_checkable) {
            subjects.retain(is_checkable);
        }
    }
    let signed_algorithms = Vec::from_iter(subjects.iter().flat_map(Subject::list_algorithms));
    let mut algorithms = HashAlgorithm::ALL.to_vec();
    algorithms.retain(|algorithm| signed_algorithms.contains(algorithm));
    let file_digests = if algorithms.is_empty() {
        Vec::new()
    } else {
        content.compute_digests(&algorithms)?
    };
    let compare_digests = |subject: &Subject| {
        let signed_digests = subject.parse_digests()?;
        let mismatch = algorithms
            .iter()
            .zip(&file_digests)
            .find(|&(algorithm, digest)| {
                (signed_digests.iter())
                    .any(|signed| signed.0 == *algorithm && signed.1 != digest[..])
            });
        mismatch.map_or(Ok(name_check), |(&algorithm, digest)| {
            Err(SignatureFileError::SubjectDigest {
                name: subject.name.clone(),
                algorithm,
                digest: hex::encode(digest),
            })
        })
    };
    (subjects.iter().map(compare_digests).reduce(Result::or))
        .unwrap_or_else(|| Err(SignatureFileError::SubjectName(file_name.to_owned())))
}

/// Returns the part of a subject's `name` that is compared with a file's name.
pub fn get_last_component(name: &str) -> &str {
    name.rsplit(['/', '\\']).next().unwrap_or(name)
}

/// Returns false for a subject `name` that is empty, `_` or a URI. It can match a file of any name.
pub fn is_file_name(name: &str) -> bool {
    let is_uri = name.split_once(':').is_some_and(|(scheme, rest)| {
        let is_scheme_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte);
        // One letter is a Windows drive.
        let is_scheme = scheme.len() > 1 && scheme.bytes().all(is_scheme_byte);
        is_scheme && rest.starts_with("//") || OPAQUE_URI_SCHEMES.contains(&scheme)
    });
    !is_uri && !["", "_"].contains(&name)
}
