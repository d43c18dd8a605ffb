//! Typed statements: their limits, their message bytes, and their creation from a file.

use std::io;

use bytes::Bytes;
use frostproof_protocol::{
    DigestAlgorithm, Format, MAX_PAYLOAD_BYTES, MinisignStatement, OpenpgpDocument,
    OpenpgpStatement, Signature, Statement,
};

use crate::{
    FileContent, HashAlgorithm, OPENPGP_KEY_UNIX_SECONDS, Predicate, armor, dsse, in_toto,
    minisign, openpgp, sshsig,
};

/// The limit for `payload_type` and `namespace`.
pub const MAX_LABEL_BYTES: usize = 256;
/// The limit for `trusted_comment`, which holds a file name.
pub const MAX_COMMENT_BYTES: usize = 1024;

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
    #[error("{field} has {length_bytes} bytes: expected 64")]
    MinisignLength {
        field: &'static str,
        length_bytes: usize,
    },
    #[error("trusted_comment has {0} bytes: expected at most {MAX_COMMENT_BYTES}")]
    CommentLength(usize),
    #[error("created_unix_seconds is {0}, before the key's creation at {OPENPGP_KEY_UNIX_SECONDS}")]
    CreationTime(u32),
    #[error("payload is not text, which a cleartext signature needs: {0}")]
    NotText(String),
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
        Statement::Openpgp(OpenpgpStatement::Detached(document)) => validate_document(document),
        Statement::Openpgp(OpenpgpStatement::Cleartext(document)) => {
            validate_document(document).and_then(|()| armor::validate_cleartext(&document.payload))
        }
        Statement::Openpgp(OpenpgpStatement::Certification { .. }) => Ok(()),
        Statement::Minisign(statement) => validate_minisign(statement),
    }
}

fn validate_document(document: &OpenpgpDocument) -> Result<(), StatementError> {
    if document.created_unix_seconds < OPENPGP_KEY_UNIX_SECONDS {
        return Err(StatementError::CreationTime(document.created_unix_seconds));
    }
    validate_payload(&document.payload)
}

fn validate_minisign(statement: &MinisignStatement) -> Result<(), StatementError> {
    let (field, length_bytes, comment) = match statement {
        MinisignStatement::File { digest } => ("digest", digest.len(), ""),
        MinisignStatement::Comment {
            file_signature,
            trusted_comment,
        } => ("file_signature", file_signature.len(), &**trusted_comment),
    };
    if length_bytes != 64 {
        return Err(StatementError::MinisignLength {
            field,
            length_bytes,
        });
    }
    if comment.len() > MAX_COMMENT_BYTES {
        return Err(StatementError::CommentLength(comment.len()));
    }
    if comment.contains(|character: char| character.is_control() && character != '\t') {
        return Err(StatementError::ControlCharacter {
            field: "trusted_comment",
        });
    }
    Ok(())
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
        Statement::Openpgp(statement) => Bytes::from_owner(openpgp::compute_message(statement)),
        Statement::Minisign(MinisignStatement::File { digest }) => digest.clone(),
        Statement::Minisign(MinisignStatement::Comment {
            file_signature,
            trusted_comment,
        }) => minisign::encode_comment_message(file_signature, trusted_comment).into(),
    }
}

/// Builds the statement for a file. `dsse` uses `file_name`, and `sshsig` uses `namespace`.
///
/// They and `minisign` stream `content` in constant memory. A [`StatementError`], such as a `raw`
/// file over the payload limit, is the inner error of an [`io::ErrorKind::InvalidInput`].
pub fn create_statement(
    format: Format,
    file_name: &str,
    namespace: &str,
    content: impl FileContent,
) -> io::Result<Statement> {
    let required_algorithm = content.get_required_algorithm();
    let statement = match format {
        Format::Dsse => return create_attestation(file_name, &Predicate::default(), content),
        Format::Sshsig => {
            let hash_algorithm = match required_algorithm == Some(HashAlgorithm::SHA256) {
                true => DigestAlgorithm::Sha256,
                false => DigestAlgorithm::Sha512,
            };
            Statement::Sshsig {
                namespace: namespace.to_owned(),
                hash_algorithm,
                digest: content.compute_digest(hash_algorithm.into())?,
            }
        }
        Format::Raw => Statement::Raw {
            payload: content.read_payload()?,
        },
        Format::Openpgp => Statement::Openpgp(create_openpgp_statement(
            false,
            OPENPGP_KEY_UNIX_SECONDS,
            content,
        )?),
        Format::Minisign => Statement::Minisign(MinisignStatement::File {
            digest: content.compute_digest(HashAlgorithm::BLAKE2B)?,
        }),
    };
    require_valid(statement)
}

/// Builds the `dsse` statement that attests `predicate` about `content` under `subject_name`.
/// Its errors are those of [`create_statement`].
pub fn create_attestation(
    subject_name: &str,
    predicate: &Predicate,
    content: impl FileContent,
) -> io::Result<Statement> {
    let algorithm = content
        .get_required_algorithm()
        .unwrap_or(HashAlgorithm::SHA256);
    let digest = content.compute_digest(algorithm)?;
    require_valid(Statement::Dsse {
        payload_type: in_toto::IN_TOTO_PAYLOAD_TYPE.to_owned(),
        payload: in_toto::encode_payload(subject_name, algorithm.name, &digest, predicate).into(),
    })
}

fn require_valid(statement: Statement) -> io::Result<Statement> {
    validate_statement(&statement)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))?;
    Ok(statement)
}

/// Builds a document signature with a chosen creation time. It is not yet validated.
pub fn create_openpgp_statement(
    is_cleartext: bool,
    created_unix_seconds: u32,
    content: impl FileContent,
) -> io::Result<OpenpgpStatement> {
    let document = OpenpgpDocument {
        created_unix_seconds,
        payload: content.read_payload()?,
    };
    Ok(match is_cleartext {
        true => OpenpgpStatement::Cleartext(document),
        false => OpenpgpStatement::Detached(document),
    })
}

/// Returns the statement that must be signed after `statement` to complete the signature file.
pub fn create_next_statement(
    statement: &Statement,
    signature: &Signature,
    file_name: &str,
) -> Option<Statement> {
    matches!(
        statement,
        Statement::Minisign(MinisignStatement::File { .. })
    )
    .then(|| {
        Statement::Minisign(MinisignStatement::Comment {
            file_signature: Bytes::copy_from_slice(&signature.0),
            // Unlike minisign's own, it has no timestamp, so that a rerun yields the same statement.
            trusted_comment: format!("file:{}\thashed", file_name.replace(char::is_control, "?")),
        })
    })
}
