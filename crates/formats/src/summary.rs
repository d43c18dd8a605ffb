//! What a statement is about, for policies, audit records and searches.

use frostproof_protocol::{DigestAlgorithm, Hash, MinisignStatement, OpenpgpStatement, Statement};

use crate::in_toto;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Subjects {
    /// Of an in-toto statement; a subject without a name yields `""`.
    ///
    /// The list is empty for every other statement, including one that is malformed or ambiguous, so a
    /// policy that restricts names must treat an empty list as a mismatch.
    pub names: Vec<String>,
    /// Each as `ALGORITHM:HEX`: those of an in-toto statement's subjects, the file's digest in an
    /// `sshsig` or `minisign` statement, or else the SHA-256 of the payload, if there is one.
    pub digests: Vec<String>,
}

/// One subject of an in-toto statement, or the file or payload of any other statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubjectSummary {
    /// `None` unless the statement is in-toto's.
    pub name: Option<String>,
    /// As in [`Subjects`].
    pub digests: Vec<String>,
}

pub fn get_subjects(statement: &Statement) -> Subjects {
    let mut summary = Subjects::default();
    for subject in list_subjects(statement) {
        summary.names.extend(subject.name);
        summary.digests.extend(subject.digests);
    }
    summary
}

/// The gateways' segments are indexed by the result, and all must compute the same files. So it must
/// never change for a statement that a release has accepted.
pub fn list_subjects(statement: &Statement) -> Vec<SubjectSummary> {
    let hash_payload = |payload| format!("sha256:{}", Hash::digest(payload));
    let digest = match statement {
        Statement::Dsse {
            payload_type,
            payload,
        } => match in_toto::parse_subjects(payload_type, payload) {
            Some(subjects) => return subjects.into_iter().map(summarize_subject).collect(),
            None => hash_payload(payload),
        },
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
        | Statement::Minisign(MinisignStatement::Comment { .. }) => return Vec::new(),
    };
    vec![SubjectSummary {
        name: None,
        digests: vec![digest],
    }]
}

fn summarize_subject(subject: in_toto::Subject) -> SubjectSummary {
    let digests = subject.digest.iter().filter_map(|(algorithm, value)| {
        Some([algorithm, ":", &value.as_str()?.to_ascii_lowercase()].concat())
    });
    SubjectSummary {
        digests: digests.collect(),
        name: Some(subject.name),
    }
}
