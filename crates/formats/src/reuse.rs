//! Whether an existing signature file makes a new request unnecessary.

use frostproof_protocol::{OpenpgpStatement, PublicKey, Signature, Statement, verify_signature};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{
    FileContent, HashAlgorithm, SignatureFile, build_dsse_envelope, build_message,
    create_next_statement, encode_signature_file,
    openpgp_file::OpenpgpFile,
    signature_file::{Content, trim_text},
};

/// A signature file of unknown origin, which is not yet verified.
pub struct ExistingSignature {
    bytes: Vec<u8>,
    content: Content,
}

/// A signature file that holds the group's signature of the expected statement.
pub struct VerifiedSignature {
    /// In the encoding that stock verifiers read, with other parties' signatures.
    pub bytes: Vec<u8>,
    pub dated: Option<DatedSignature>,
}

/// The group's signature in an OpenPGP file.
pub struct DatedSignature {
    pub created_unix_seconds: u32,
    file: OpenpgpFile,
    index: usize,
}

impl DatedSignature {
    /// Returns its file, in which the signature of the file `replacement` replaces this one.
    pub fn encode_replaced(&self, replacement: &[u8]) -> Option<Vec<u8>> {
        let source = OpenpgpFile::parse(replacement)?;
        Some(self.file.replace_signature(self.index, &source).encode())
    }
}

impl ExistingSignature {
    pub fn parse(bytes: Vec<u8>) -> Option<Self> {
        let content = match SignatureFile::parse(&bytes) {
            Ok(file) => file.0,
            Err(_) => Content::Openpgp(OpenpgpFile::recover_signatures(&bytes)?),
        };
        Some(Self { bytes, content })
    }

    /// Returns the algorithm of the digest that [`Self::encode_verified`] takes from the content.
    pub fn get_hash_algorithm(&self) -> Option<HashAlgorithm> {
        match &self.content {
            Content::Sshsig(parsed) => Some(parsed.hash_algorithm.into()),
            _ => None,
        }
    }

    /// Returns the unverified creation time of an OpenPGP file with one signature.
    pub fn get_created_unix_seconds(&self) -> Option<u32> {
        match &self.content {
            Content::Openpgp(file) => file.get_created_unix_seconds(),
            _ => None,
        }
    }

    /// Returns the file in the encoding that stock verifiers read, if `group_key` signed `statement`
    /// in it. Only an SSH signature's hash algorithm and an OpenPGP signature's creation time may
    /// differ. `file_name` and `content` are those of `statement`.
    pub fn encode_verified(
        &self,
        mut statement: Statement,
        group_key: &PublicKey,
        file_name: &str,
        content: impl FileContent,
    ) -> Option<VerifiedSignature> {
        let is_valid = |statement: &Statement, signature: &Signature| {
            verify_signature(group_key, &build_message(statement), signature).is_ok()
        };
        let signature = match (&self.content, &mut statement) {
            (
                Content::Dsse(envelope),
                Statement::Dsse {
                    payload_type,
                    payload,
                },
            ) if envelope.payload_type == *payload_type && envelope.payload == *payload => {
                let (index, signature) = (envelope.signatures.iter().enumerate())
                    .filter_map(|(index, entry)| {
                        Some((index, Signature(entry.sig[..].try_into().ok()?)))
                    })
                    .find(|(_, signature)| is_valid(&statement, signature))?;
                let expected = build_dsse_envelope(
                    &envelope.payload_type,
                    &envelope.payload,
                    group_key,
                    &signature,
                );
                let bytes = self.update_envelope(index, &json!(expected))?;
                return Some(VerifiedSignature { bytes, dated: None });
            }
            (
                Content::Sshsig(parsed),
                Statement::Sshsig {
                    hash_algorithm,
                    digest,
                    ..
                },
            ) => {
                *hash_algorithm = parsed.hash_algorithm;
                *digest = content.compute_digest(parsed.hash_algorithm.into()).ok()?;
                parsed.signature
            }
            (Content::Openpgp(file), Statement::Openpgp(statement)) => {
                let (index, signature) = file.find_signature(statement, group_key)?;
                let file = file.repair_signature(index, statement, group_key, &signature);
                let (OpenpgpStatement::Detached(document) | OpenpgpStatement::Cleartext(document)) =
                    statement
                else {
                    return None;
                };
                return Some(VerifiedSignature {
                    bytes: file.encode(),
                    dated: Some(DatedSignature {
                        created_unix_seconds: document.created_unix_seconds,
                        file,
                        index,
                    }),
                });
            }
            (Content::Minisign(parsed), Statement::Minisign(_)) => {
                if !is_valid(&statement, &parsed.file_signature) {
                    return None;
                }
                statement = create_next_statement(&statement, &parsed.file_signature, file_name)?;
                parsed.comment_signature
            }
            (Content::Raw(signature), Statement::Raw { .. }) => *signature,
            _ => return None,
        };
        is_valid(&statement, &signature).then(|| VerifiedSignature {
            bytes: encode_signature_file(&statement, group_key, &signature),
            dated: None,
        })
    }

    /// Takes the payload and the signature at `index` from `expected`, and keeps other parties'
    /// signatures and fields.
    fn update_envelope(&self, index: usize, expected: &Value) -> Option<Vec<u8>> {
        let mut envelope: Value = serde_json::from_slice(trim_text(&self.bytes)).ok()?;
        *envelope.get_mut("payload")? = expected["payload"].clone();
        let entry = envelope.get_mut("signatures")?.get_mut(index)?;
        (entry.as_object_mut()?).extend(expected["signatures"][0].as_object()?.clone());
        Some(match serde_json::from_slice::<Value>(&self.bytes) {
            Ok(original) if original == envelope => self.bytes.clone(),
            _ => encode_envelope(envelope)?,
        })
    }
}

/// Writes `payloadType` first, by which `is_signature_file` recognizes a truncated envelope.
fn encode_envelope(mut envelope: Value) -> Option<Vec<u8>> {
    #[derive(Serialize)]
    struct OrderedEnvelope {
        #[serde(rename = "payloadType")]
        payload_type: Value,
        #[serde(flatten)]
        other_fields: Value,
    }
    let ordered = OrderedEnvelope {
        payload_type: envelope.as_object_mut()?.remove("payloadType")?,
        other_fields: envelope,
    };
    Some((serde_json::to_string(&ordered).ok()? + "\n").into())
}
