//! What a statement is about, for policies, audit records and searches.

use frostproof_protocol::{DigestAlgorithm, Hash, MinisignStatement, OpenpgpStatement, Statement};

use crate::{
    TextList,
    in_toto::{self, Subject},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmbiguityError {
    #[error("payload is an in-toto statement that verifiers can read differently: {0}")]
    InToto(String),
    #[error(
        "trusted_comment is empty, so its signature would also be that of a file with the digest file_signature"
    )]
    EmptyComment,
}

/// It takes at most three times the size of its statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Subjects {
    /// Of an in-toto statement; a subject without a name yields `""`.
    ///
    /// The list is empty for every other statement, including a malformed one, so a policy that
    /// restricts names must treat an empty list as a mismatch.
    pub names: TextList,
    /// Each as `ALGORITHM:HEX`: those of an in-toto statement's subjects, the file's digest in an
    /// `sshsig` or `minisign` statement, or else the SHA-256 of the payload, if there is one.
    pub digests: TextList,
    /// For each subject, the index in `digests` after its last one.
    digest_ends: Vec<u32>,
}

/// One subject of an in-toto statement, or the file or payload of any other statement.
#[derive(Clone, Copy)]
pub struct SubjectSummary<'a> {
    subjects: &'a Subjects,
    index: usize,
}

impl<'a> SubjectSummary<'a> {
    /// Returns `None` unless the statement is in-toto's.
    pub fn get_name(self) -> Option<&'a str> {
        self.subjects.names.get(self.index)
    }

    pub fn iter_digests(self) -> impl Iterator<Item = &'a str> {
        let ends = &self.subjects.digest_ends;
        let start = self.index.checked_sub(1).map_or(0, |index| ends[index]);
        (start..ends[self.index]).filter_map(|index| self.subjects.digests.get(index as usize))
    }
}

impl Subjects {
    pub fn iter(&self) -> impl Iterator<Item = SubjectSummary<'_>> {
        (0..self.digest_ends.len()).map(|index| SubjectSummary {
            subjects: self,
            index,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.digest_ends.is_empty()
    }

    pub fn select_subjects(&self, is_selected: impl Fn(SubjectSummary) -> bool) -> Self {
        let mut selected = Self::default();
        for subject in self.iter().filter(|subject| is_selected(*subject)) {
            selected.push_subject(subject.get_name(), subject.iter_digests());
        }
        selected
    }

    /// Either all subjects have a `name`, or there is only one.
    fn push_subject<'a>(&mut self, name: Option<&str>, digests: impl IntoIterator<Item = &'a str>) {
        name.into_iter().for_each(|name| self.names.push(name));
        (digests.into_iter()).for_each(|digest| self.digests.push(digest));
        self.digest_ends.push(self.digests.len() as u32);
    }
}

/// Fails for a statement in which a verifier could find other subjects than [`get_subjects`].
/// No such statement is accepted or signed, but earlier releases may have stored one.
pub fn check_unambiguous(statement: &Statement) -> Result<(), AmbiguityError> {
    match statement {
        Statement::Dsse {
            payload_type,
            payload,
        } => in_toto::check_unambiguous(payload_type, payload),
        Statement::Minisign(MinisignStatement::Comment {
            trusted_comment, ..
        }) if trusted_comment.is_empty() => Err(AmbiguityError::EmptyComment),
        _ => Ok(()),
    }
}

/// The gateways' segments are indexed by the result, and all must compute the same files. So it must
/// never change for a statement that a release has accepted.
pub fn get_subjects(statement: &Statement) -> Subjects {
    let hash_payload = |payload| format!("sha256:{}", Hash::digest(payload));
    let digest = match statement {
        Statement::Dsse {
            payload_type,
            payload,
        } => {
            let mut subjects = Subjects::default();
            let add_subject = |subject: &Subject| {
                subjects.push_subject(Some(subject.name), subject.digest.iter_labels());
            };
            if in_toto::visit_subjects(payload_type, payload, add_subject) {
                return subjects;
            }
            hash_payload(payload)
        }
        Statement::Sshsig {
            hash_algorithm,
            digest,
            ..
        } => match hash_algorithm {
            DigestAlgorithm::Sha256 => format!("sha256:{}", hex::encode(digest)),
            DigestAlgorithm::Sha512 => format!("sha512:{}", hex::encode(digest)),
        },
        Statement::Raw { payload } => hash_payload(payload),
        Statement::Openpgp(
            OpenpgpStatement::Detached(document) | OpenpgpStatement::Cleartext(document),
        ) => hash_payload(&document.payload),
        Statement::Minisign(MinisignStatement::File { digest }) => {
            format!("blake2b:{}", hex::encode(digest))
        }
        Statement::Openpgp(OpenpgpStatement::Certification { .. })
        | Statement::Minisign(MinisignStatement::Comment { .. }) => return Subjects::default(),
    };
    let mut subjects = Subjects::default();
    subjects.push_subject(None, [&*digest]);
    subjects
}
