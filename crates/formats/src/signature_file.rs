//! The detached signature file of each format: writing, parsing and verification.

use std::io;

use frostproof_protocol::{
    Format, MAX_PAYLOAD_BYTES, MinisignStatement, PublicKey, Signature, SignatureError, Statement,
    json::{JsonError, parse_json},
    verify_signature,
};

use crate::{
    AmbiguityError, DsseEnvelope, FileContent, HashAlgorithm, NameCheck, OPENPGP_KEY_UNIX_SECONDS,
    StatementError, armor, build_dsse_envelope, build_message, compute_key_id,
    create_openpgp_statement, create_statement, dsse, in_toto, minisign, openpgp,
    openpgp_file::{self, OpenpgpFile},
    recognition::is_openpgp_signature,
    sshsig::{self, ARMOR_HEADER, ArmoredSignature},
    subject::match_subjects,
    validate_statement,
};

/// Dash-escaping can double the largest payload.
pub const MAX_SIGNATURE_FILE_BYTES: usize = 2 * MAX_PAYLOAD_BYTES + 1024;

/// Of a DSSE envelope or an OpenPGP file.
pub(crate) const MAX_SIGNATURE_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum SignatureFileError {
    #[error("the signature file is larger than the limit of {MAX_SIGNATURE_FILE_BYTES} bytes")]
    TooLarge,
    #[error(
        "expected a DSSE envelope, an SSH, OpenPGP or minisign signature, or a raw signature of 64 bytes"
    )]
    UnknownFormat,
    #[error("invalid DSSE envelope: {0}")]
    Dsse(JsonError),
    #[error("the DSSE envelope has {0} signatures: expected 1 to {MAX_SIGNATURE_COUNT}")]
    SignatureCount(usize),
    #[error("invalid SSH signature: {0}")]
    Sshsig(String),
    #[error("the {0} signature is malformed, or was not made by a frostproof group")]
    Malformed(Format),
    #[error("the text in the signature file differs from the file")]
    Cleartext,
    #[error("no group signs such a file")]
    Statement(#[from] StatementError),
    #[error("the signature names the key {actual}, expected {expected}")]
    Key { actual: String, expected: String },
    #[error("the signature has the namespace {actual:?}, expected {expected:?}")]
    Namespace { actual: String, expected: String },
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("the signed payload, of type {0:?}, is not a well-formed in-toto statement")]
    NotInToto(String),
    #[error(transparent)]
    Ambiguous(#[from] AmbiguityError),
    #[error("no signed subject has the name {0:?}")]
    SubjectName(String),
    #[error("the file's {} digest is {digest}, which is not the signed digest of {name:?}", algorithm.name)]
    SubjectDigest {
        name: String,
        algorithm: HashAlgorithm,
        digest: String,
    },
    #[error(
        "the file cannot be checked: the signed {} digest of {name:?} is not {} bytes in hex",
        algorithm.name,
        algorithm.get_digest_bytes()
    )]
    MalformedDigest {
        name: String,
        algorithm: HashAlgorithm,
    },
    #[error(
        "the file cannot be checked: the subject {name:?} has the digests {algorithms:?}, expected one of {}",
        HashAlgorithm::ALL.map(|algorithm| algorithm.name).join(", ")
    )]
    UnsupportedDigests {
        name: String,
        algorithms: Vec<String>,
    },
    #[error("cannot read the signed file")]
    Read(#[from] io::Error),
}

/// Returns the extension, without a leading dot, that is appended to the signed file's name.
pub fn get_signature_extension(format: Format) -> &'static str {
    match format {
        Format::Dsse => "dsse.json",
        Format::Sshsig | Format::Raw => "sig",
        Format::Openpgp => "asc",
        Format::Minisign => "minisig",
    }
}

/// Returns the file that the format's stock verifiers read.
///
/// # Panics
/// If an `sshsig` statement has an empty namespace, which `validate_statement` rejects.
pub fn encode_signature_file(
    statement: &Statement,
    group_key: &PublicKey,
    signature: &Signature,
) -> Vec<u8> {
    match statement {
        Statement::Dsse {
            payload_type,
            payload,
        } => {
            let envelope = build_dsse_envelope(payload_type, payload, group_key, signature);
            let mut bytes = serde_json::to_vec(&envelope).expect("an envelope holds only strings");
            bytes.push(b'\n');
            bytes
        }
        Statement::Sshsig {
            namespace,
            hash_algorithm,
            ..
        } => ArmoredSignature {
            key: *group_key,
            namespace: namespace.clone(),
            hash_algorithm: *hash_algorithm,
            signature: *signature,
        }
        .encode()
        .expect("a validated statement has a namespace")
        .into_bytes(),
        Statement::Raw { .. } | Statement::Minisign(MinisignStatement::File { .. }) => {
            signature.0.to_vec()
        }
        Statement::Openpgp(statement) => {
            openpgp::encode_file(statement, group_key, signature).into()
        }
        Statement::Minisign(MinisignStatement::Comment {
            file_signature,
            trusted_comment,
        }) => minisign::encode_file(group_key, file_signature, trusted_comment, signature).into(),
    }
}

pub(crate) fn trim_text(bytes: &[u8]) -> &[u8] {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    text.trim_ascii()
}

/// A parsed signature file that is not yet verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignatureFile(pub(crate) Content);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    Dsse(DsseEnvelope),
    Sshsig(ArmoredSignature),
    Raw(Signature),
    Openpgp(OpenpgpFile),
    Minisign(minisign::ParsedSignature),
}

impl SignatureFile {
    /// Takes the format from the content. A signature file of any other format exceeds 64 bytes.
    pub fn parse(bytes: &[u8]) -> Result<Self, SignatureFileError> {
        if bytes.len() > MAX_SIGNATURE_FILE_BYTES {
            return Err(SignatureFileError::TooLarge);
        }
        if let Ok(signature) = bytes.try_into() {
            return Ok(Self(Content::Raw(Signature(signature))));
        }
        let text = trim_text(bytes);
        if text.starts_with(ARMOR_HEADER) {
            let signature = ArmoredSignature::parse(text).map_err(SignatureFileError::Sshsig)?;
            Ok(Self(Content::Sshsig(signature)))
        } else if text.starts_with(b"{") {
            let envelope: DsseEnvelope = parse_json(text).map_err(SignatureFileError::Dsse)?;
            match envelope.signatures.len() {
                1..=MAX_SIGNATURE_COUNT => Ok(Self(Content::Dsse(envelope))),
                count => Err(SignatureFileError::SignatureCount(count)),
            }
        } else if openpgp_file::is_armored(bytes) || is_openpgp_signature(bytes) {
            OpenpgpFile::parse(bytes)
                .map(|file| Self(Content::Openpgp(file)))
                .ok_or(SignatureFileError::Malformed(Format::Openpgp))
        } else if text.starts_with(minisign::UNTRUSTED_PREFIX.as_bytes()) {
            (str::from_utf8(text).ok())
                .and_then(minisign::ParsedSignature::parse)
                .map(|signature| Self(Content::Minisign(signature)))
                .ok_or(SignatureFileError::Malformed(Format::Minisign))
        } else {
            Err(SignatureFileError::UnknownFormat)
        }
    }

    pub fn get_format(&self) -> Format {
        match self.0 {
            Content::Dsse(_) => Format::Dsse,
            Content::Sshsig(_) => Format::Sshsig,
            Content::Raw(_) => Format::Raw,
            Content::Openpgp(_) => Format::Openpgp,
            Content::Minisign(_) => Format::Minisign,
        }
    }

    /// Returns the predicate type of an in-toto statement, unless it is missing or ambiguous. It is
    /// authentic once [`Self::verify`] has succeeded.
    pub fn get_predicate_type(&self) -> Option<String> {
        match &self.0 {
            Content::Dsse(envelope) => in_toto::parse_predicate_type(&envelope.payload),
            _ => None,
        }
    }

    /// Succeeds if `group_key` signed `content`: under `file_name` for `dsse`, in `namespace` for `sshsig`.
    pub fn verify(
        &self,
        group_key: &PublicKey,
        file_name: &str,
        namespace: &str,
        content: impl FileContent,
    ) -> Result<NameCheck, SignatureFileError> {
        match &self.0 {
            Content::Dsse(envelope) => return verify_dsse(envelope, group_key, file_name, content),
            Content::Sshsig(signature) => verify_sshsig(signature, group_key, namespace, content)?,
            Content::Openpgp(file) => verify_openpgp(file, group_key, content)?,
            Content::Minisign(signature) => verify_minisign(signature, group_key, content)?,
            Content::Raw(signature) => {
                let statement = create_statement(Format::Raw, file_name, namespace, content)?;
                verify_signature(group_key, &build_message(&statement), signature)?;
            }
        }
        Ok(NameCheck::NotApplicable)
    }
}

fn verify_dsse(
    envelope: &DsseEnvelope,
    group_key: &PublicKey,
    file_name: &str,
    content: impl FileContent,
) -> Result<NameCheck, SignatureFileError> {
    let message = dsse::encode_message(&envelope.payload_type, &envelope.payload);
    let is_signed = envelope
        .signatures
        .iter()
        .filter_map(|entry| entry.sig[..].try_into().ok())
        .any(|bytes| verify_signature(group_key, &message, &Signature(bytes)).is_ok());
    if !is_signed {
        return Err(SignatureError(*group_key).into());
    }

    in_toto::check_unambiguous(&envelope.payload_type, &envelope.payload)?;
    match_subjects(envelope, file_name, content)
}

fn verify_sshsig(
    signature: &ArmoredSignature,
    group_key: &PublicKey,
    namespace: &str,
    content: impl FileContent,
) -> Result<(), SignatureFileError> {
    if signature.key != *group_key {
        return Err(SignatureFileError::Key {
            actual: compute_key_id(&signature.key),
            expected: compute_key_id(group_key),
        });
    }
    if signature.namespace != namespace {
        return Err(SignatureFileError::Namespace {
            actual: signature.namespace.clone(),
            expected: namespace.to_owned(),
        });
    }
    let digest = content.compute_digest(signature.hash_algorithm.into())?;
    let message = sshsig::encode_message(namespace, signature.hash_algorithm, &digest);
    Ok(verify_signature(group_key, &message, &signature.signature)?)
}

fn verify_openpgp(
    file: &OpenpgpFile,
    group_key: &PublicKey,
    content: impl FileContent,
) -> Result<(), SignatureFileError> {
    let payload = content.read_payload()?;
    let is_cleartext = file.cleartext.is_some();
    let mut statement =
        create_openpgp_statement(is_cleartext, OPENPGP_KEY_UNIX_SECONDS, &payload[..])?;
    let found = file.find_signature(&mut statement, group_key);
    validate_statement(&Statement::Openpgp(statement.clone()))?;
    if (file.cleartext.as_ref())
        .is_some_and(|cleartext| cleartext.text != armor::canonicalize_cleartext(&payload))
    {
        return Err(SignatureFileError::Cleartext);
    }
    let (index, signature) = found.ok_or(SignatureError(*group_key))?;
    if file.repair_signature(index, &statement, group_key, &signature) != *file {
        return Err(SignatureFileError::Malformed(Format::Openpgp));
    }
    Ok(())
}

fn verify_minisign(
    parsed: &minisign::ParsedSignature,
    group_key: &PublicKey,
    content: impl FileContent,
) -> Result<(), SignatureFileError> {
    let digest = content.compute_digest(HashAlgorithm::BLAKE2B)?;
    verify_signature(group_key, &digest, &parsed.file_signature)?;
    let message =
        minisign::encode_comment_message(&parsed.file_signature.0, &parsed.trusted_comment);
    verify_signature(group_key, &message, &parsed.comment_signature)?;
    if parsed.key_id != minisign::compute_key_id(group_key) {
        return Err(SignatureFileError::Malformed(Format::Minisign));
    }
    Ok(())
}
