//! Matching a file against the subjects of an in-toto statement.

use crate::{
    DsseEnvelope, FileContent, HashAlgorithm, SignatureFileError,
    in_toto::{Subject, visit_subjects},
};

/// An error lists at most this many of a subject's algorithms.
const MAX_LISTED_ALGORITHM_COUNT: usize = 16;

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

impl Subject<'_> {
    fn matches_file_name(&self, file_name: &str) -> bool {
        self.name == file_name
            || is_file_name(self.name) && get_last_component(self.name) == file_name
    }

    fn list_algorithms(&self) -> Vec<HashAlgorithm> {
        let digests = self.parse_digests().unwrap_or_default();
        digests.iter().map(|(algorithm, _)| *algorithm).collect()
    }

    /// Returns the digests of supported algorithms, of which there must be one.
    fn parse_digests(&self) -> Result<Vec<(HashAlgorithm, Vec<u8>)>, SignatureFileError> {
        let mut digests = Vec::new();
        for algorithm in HashAlgorithm::ALL {
            let Some(value) = self.digest.find_value(algorithm.name) else {
                continue;
            };
            match value.and_then(|text| hex::decode(text).ok()) {
                Some(digest) if digest.len() == algorithm.get_digest_bytes() => {
                    digests.push((algorithm, digest));
                }
                // The output length is a parameter of BLAKE2, so this is another function.
                Some(_) if algorithm.name.starts_with("blake2") => {}
                _ => {
                    return Err(SignatureFileError::MalformedDigest {
                        name: self.name.to_owned(),
                        algorithm,
                    });
                }
            }
        }
        if digests.is_empty() {
            return Err(SignatureFileError::UnsupportedDigests {
                name: self.name.to_owned(),
                algorithms: (self
                    .digest
                    .iter_algorithms()
                    .take(MAX_LISTED_ALGORITHM_COUNT))
                .map(str::to_owned)
                .collect(),
            });
        }
        Ok(digests)
    }
}

/// Succeeds if all supported digests of one subject match `content`. Subjects without a file name
/// count only if no subject has `file_name`.
pub(crate) fn match_subjects(
    envelope: &DsseEnvelope,
    file_name: &str,
    content: impl FileContent,
) -> Result<NameCheck, SignatureFileError> {
    // Each step reads the subjects again, since a list of them can be many times the payload's size.
    let visit_all = |visit_subject: &mut dyn FnMut(&Subject)| {
        visit_subjects(&envelope.payload_type, &envelope.payload, visit_subject)
            .then_some(())
            .ok_or_else(|| SignatureFileError::NotInToto(envelope.payload_type.clone()))
    };
    let mut has_named = false;
    visit_all(&mut |subject| has_named |= subject.matches_file_name(file_name))?;
    let name_check = match has_named {
        true => NameCheck::Matched,
        false => NameCheck::Skipped,
    };
    let has_matching_name = |subject: &Subject| match has_named {
        true => subject.matches_file_name(file_name),
        false => !is_file_name(subject.name),
    };
    let required = content.get_required_algorithm();
    let is_checkable = |subject: &Subject| {
        required.is_some_and(|required| subject.list_algorithms() == [required])
    };
    let mut has_checkable = false;
    visit_all(&mut |subject| has_checkable |= has_matching_name(subject) && is_checkable(subject))?;
    let is_candidate =
        |subject: &Subject| has_matching_name(subject) && (!has_checkable || is_checkable(subject));
    let mut signed_algorithms = Vec::new();
    visit_all(&mut |subject| {
        if is_candidate(subject) {
            let mut algorithms = subject.list_algorithms();
            algorithms.retain(|algorithm| !signed_algorithms.contains(algorithm));
            signed_algorithms.extend(algorithms);
        }
    })?;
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
                name: subject.name.to_owned(),
                algorithm,
                digest: hex::encode(digest),
            })
        })
    };
    let mut result = Err(SignatureFileError::SubjectName(file_name.to_owned()));
    visit_all(&mut |subject| {
        if result.is_err() && is_candidate(subject) {
            result = compare_digests(subject);
        }
    })?;
    result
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
