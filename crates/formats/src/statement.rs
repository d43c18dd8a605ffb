//! Typed statements: their limits, their message bytes, and their creation from a file.

use std::io;

use bytes::Bytes;
use frostproof_protocol::{DigestAlgorithm, Format, MAX_PAYLOAD_BYTES, Statement};

use crate::{FileContent, HashAlgorithm, dsse, in_toto, sshsig};

/// The limit for `payload_type` and `namespace`.
pub const MAX_LABEL_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("payload is larger than the limit of {MAX_PAYLOAD_BYTES} bytes")]
    PayloadTooLarge,
    #[error("{field} has {length_bytes} bytes: expected 1 to {MAX_LABEL_BYTES}")]
    LabelLength {
        field: &'static str,
        length_bytes: usize,
    },
    #[error("{field} contains a control character")]
    ControlCharacter { field: &'static str },
    #[error("digest has {length_bytes} bytes, but hash_algorithm yields {expected_bytes}")]
    DigestLength {
        length_bytes: usize,
        expected_bytes: usize,
    },
}

pub fn validate_statement(statement: &Statement) -> Result<(), StatementError> {
    match statement {
        Statement::Dsse {
            payload_type,
            payload,
        } => validate_payload(payload).and_then(|()| validate_label("payload_type", payload_type)),
        Statement::Sshsig {
            namespace,
            hash_algorithm,
            digest,
        } => {
            let expected_bytes = sshsig::convert_algorithm(*hash_algorithm).digest_size();
            if digest.len() != expected_bytes {
                return Err(StatementError::DigestLength {
                    length_bytes: digest.len(),
                    expected_bytes,
                });
            }
            validate_label("namespace", namespace)
        }
        Statement::Raw { payload } => validate_payload(payload),
    }
}

fn validate_payload(payload: &[u8]) -> Result<(), StatementError> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(StatementError::PayloadTooLarge);
    }
    Ok(())
}

fn validate_label(field: &'static str, label: &str) -> Result<(), StatementError> {
    if !(1..=MAX_LABEL_BYTES).contains(&label.len()) {
        return Err(StatementError::LabelLength {
            field,
            length_bytes: label.len(),
        });
    }
    if label.contains(char::is_control) {
        return Err(StatementError::ControlCharacter { field });
    }
    Ok(())
}

/// Returns the bytes that the group signs.
pub fn build_message(statement: &Statement) -> Bytes {
    match statement {
        Statement::Dsse {
            payload_type,
            payload,
        } => dsse::encode_message(payload_type, payload).into(),
        Statement::Sshsig {
            namespace,
            hash_algorithm,
            digest,
        } => sshsig::encode_message(namespace, *hash_algorithm, digest).into(),
        Statement::Raw { payload } => payload.clone(),
    }
}

/// Returns the subject names of an in-toto statement; a subject without a name yields `""`.
///
/// The list is empty for every other statement, including one that is malformed or ambiguous, so a
/// policy that restricts names must treat an empty list as a mismatch.
pub fn get_subject_names(statement: &Statement) -> Vec<String> {
    let Statement::Dsse {
        payload_type,
        payload,
    } = statement
    else {
        return Vec::new();
    };
    let subjects = in_toto::parse_subjects(payload_type, payload).unwrap_or_default();
    subjects.into_iter().map(|subject| subject.name).collect()
}

/// Builds the statement for a file. `dsse` uses `file_name`, and `sshsig` uses `namespace`.
///
/// Those two stream `content` in constant memory. A [`StatementError`], such as a `raw` file over
/// the payload limit, is the inner error of an [`io::ErrorKind::InvalidInput`].
pub fn create_statement(
    format: Format,
    file_name: &str,
    namespace: &str,
    content: impl FileContent,
) -> io::Result<Statement> {
    let statement = match format {
        Format::Dsse => {
            let digest = content.compute_digest(HashAlgorithm::SHA256)?;
            Statement::Dsse {
                payload_type: in_toto::IN_TOTO_PAYLOAD_TYPE.to_owned(),
                payload: in_toto::encode_payload(file_name, &digest).into(),
            }
        }
        Format::Sshsig => Statement::Sshsig {
            namespace: namespace.to_owned(),
            hash_algorithm: DigestAlgorithm::Sha512,
            digest: content.compute_digest(HashAlgorithm::SHA512)?,
        },
        Format::Raw => Statement::Raw {
            payload: content.read_payload()?,
        },
    };
    validate_statement(&statement)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))?;
    Ok(statement)
}
