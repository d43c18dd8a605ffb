//! The JSON of a signing request, and its validation.

use std::fmt;

use bytes::Bytes;
use frostproof_formats::{StatementError, check_unambiguous, validate_statement};
use frostproof_protocol::{
    DigestAlgorithm, Format, MinisignStatement, Name, OpenpgpDocument, OpenpgpStatement, Priority,
    PublicKey, RequesterSignature, Statement, json::base64_bytes,
};
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;

use crate::{
    body::parse_body,
    problem::{ErrorCode, Problem},
};

pub(crate) const MAX_BATCH_REQUEST_COUNT: usize = 10_000;
pub(crate) const MAX_LABEL_BYTES: usize = 512;
pub(crate) const DEFAULT_DEADLINE_SECONDS: u64 = 24 * 60 * 60;
pub(crate) const MAX_DEADLINE_SECONDS: u64 = 365 * DEFAULT_DEADLINE_SECONDS;

/// Flat instead of an enum tagged by `format`: serde buffers a tagged enum, and its errors then
/// name no field. `openapi.rs` describes the valid combinations.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a JSON object")]
struct RequestBody {
    group: Option<String>,
    idempotency_key: Option<String>,
    format: Format,
    payload_type: Option<String>,
    payload: Option<Base64Bytes>,
    namespace: Option<String>,
    hash_algorithm: Option<DigestAlgorithm>,
    digest: Option<Base64Bytes>,
    signature_type: Option<SignatureType>,
    created_unix_seconds: Option<f64>,
    public_key: Option<PublicKey>,
    user_id: Option<Name>,
    file_signature: Option<Base64Bytes>,
    trusted_comment: Option<String>,
    authorization: Option<RequesterSignature>,
    deadline_seconds: Option<f64>,
    priority: Option<Priority>,
    release: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum SignatureType {
    Detached,
    Cleartext,
    Certification,
    File,
    Comment,
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Base64Bytes(#[serde(with = "base64_bytes")] Bytes);

/// A well-formed request, not yet checked against the manifest or the caller.
#[derive(Clone)]
pub struct NewRequest {
    pub group: String,
    pub idempotency_key: Option<String>,
    pub statement: Statement,
    pub authorization: Option<RequesterSignature>,
    pub deadline_seconds: u64,
    pub priority: Priority,
    pub release: Option<String>,
}

impl NewRequest {
    pub(crate) fn parse_single(
        bytes: &[u8],
        group: String,
        idempotency_key: Option<String>,
    ) -> Result<Self, Problem> {
        let body: RequestBody = parse_body(bytes)?;
        if body.group.is_some() || body.idempotency_key.is_some() {
            return Err(Problem::from_malformed(
                "group and idempotency_key are fields of batch items; this call takes the group from the path and the key from the Idempotency-Key header",
            ));
        }
        RequestBody {
            group: Some(group),
            idempotency_key,
            ..body
        }
        .validate()
    }

    pub(crate) fn parse_batch_item(bytes: &[u8]) -> Result<Self, Problem> {
        parse_body::<RequestBody>(bytes)?.validate()
    }
}

impl RequestBody {
    fn validate(mut self) -> Result<NewRequest, Problem> {
        let statement = self.take_statement()?;
        validate_statement(&statement).map_err(|error| match error {
            StatementError::PayloadTooLarge => {
                Problem::new(ErrorCode::PayloadTooLarge, error.to_string())
            }
            StatementError::NotText(_) => Problem::new(ErrorCode::PayloadNotText, error),
            _ => Problem::from_malformed(error.to_string()),
        })?;
        check_unambiguous(&statement)
            .map_err(|error| Problem::from_malformed(error.to_string()))?;
        for (field, label) in [
            ("idempotency_key", &self.idempotency_key),
            ("release", &self.release),
        ] {
            label
                .as_deref()
                .map_or(Ok(()), |label| validate_label(field, label))?;
        }
        Ok(NewRequest {
            group: take_required("group", &mut self.group)?,
            idempotency_key: self.idempotency_key,
            statement,
            authorization: self.authorization,
            deadline_seconds: self
                .deadline_seconds
                .map_or(Ok(DEFAULT_DEADLINE_SECONDS), |seconds| {
                    validate_integer("deadline_seconds", seconds, MAX_DEADLINE_SECONDS)
                })?,
            priority: self.priority.unwrap_or_default(),
            release: self.release,
        })
    }

    fn take_typed_statement(&mut self) -> Result<Statement, Problem> {
        let mut take_document = || {
            let field = "created_unix_seconds";
            Ok::<_, Problem>(OpenpgpDocument {
                created_unix_seconds: validate_integer(
                    field,
                    take_required(field, &mut self.created_unix_seconds)?,
                    u32::MAX.into(),
                )? as u32,
                payload: take_required("payload", &mut self.payload)?.0,
            })
        };
        let signature_type = take_required("signature_type", &mut self.signature_type)?;
        Ok(match signature_type {
            SignatureType::Detached => {
                Statement::Openpgp(OpenpgpStatement::Detached(take_document()?))
            }
            SignatureType::Cleartext => {
                Statement::Openpgp(OpenpgpStatement::Cleartext(take_document()?))
            }
            SignatureType::Certification => Statement::Openpgp(OpenpgpStatement::Certification {
                public_key: take_required("public_key", &mut self.public_key)?,
                user_id: take_required("user_id", &mut self.user_id)?,
            }),
            SignatureType::File => Statement::Minisign(MinisignStatement::File {
                digest: take_required("digest", &mut self.digest)?.0,
            }),
            SignatureType::Comment => Statement::Minisign(MinisignStatement::Comment {
                file_signature: take_required("file_signature", &mut self.file_signature)?.0,
                trusted_comment: take_required("trusted_comment", &mut self.trusted_comment)?,
            }),
        })
    }

    fn take_statement(&mut self) -> Result<Statement, Problem> {
        let statement = match self.format {
            Format::Dsse => Statement::Dsse {
                payload_type: take_required("payload_type", &mut self.payload_type)?,
                payload: take_required("payload", &mut self.payload)?.0,
            },
            Format::Sshsig => Statement::Sshsig {
                namespace: take_required("namespace", &mut self.namespace)?,
                hash_algorithm: take_required("hash_algorithm", &mut self.hash_algorithm)?,
                digest: take_required("digest", &mut self.digest)?.0,
            },
            Format::Raw => Statement::Raw {
                payload: take_required("payload", &mut self.payload)?.0,
            },
            Format::Openpgp | Format::Minisign => self.take_typed_statement()?,
        };
        let remaining_fields = [
            (
                "signature_type",
                self.signature_type.is_some() || statement.get_format() != self.format,
            ),
            ("created_unix_seconds", self.created_unix_seconds.is_some()),
            ("public_key", self.public_key.is_some()),
            ("user_id", self.user_id.is_some()),
            ("file_signature", self.file_signature.is_some()),
            ("trusted_comment", self.trusted_comment.is_some()),
            ("payload_type", self.payload_type.is_some()),
            ("payload", self.payload.is_some()),
            ("namespace", self.namespace.is_some()),
            ("hash_algorithm", self.hash_algorithm.is_some()),
            ("digest", self.digest.is_some()),
        ];
        match remaining_fields.iter().find(|(_, is_present)| *is_present) {
            Some((field, _)) => Err(Problem::from_malformed(format!(
                "field `{field}` does not belong to format {}",
                self.format
            ))),
            None => Ok(statement),
        }
    }
}

fn take_required<T>(field: &str, value: &mut Option<T>) -> Result<T, Problem> {
    value
        .take()
        .ok_or_else(|| Problem::from_malformed(format!("missing field `{field}`")))
}

/// JSON has one number type, so `30.0` is as valid as `30`.
pub(crate) fn validate_integer(field: &str, value: f64, maximum: u64) -> Result<u64, Problem> {
    if value.fract() == 0.0 && (1.0..=maximum as f64).contains(&value) {
        return Ok(value as u64);
    }
    Err(Problem::from_malformed(format!(
        "{field} is {value}: expected an integer from 1 to {maximum}"
    )))
}

/// Checks an idempotency key, a release label or a token name.
pub(crate) fn validate_label(field: &str, label: &str) -> Result<(), Problem> {
    if !(1..=MAX_LABEL_BYTES).contains(&label.len()) {
        return Err(Problem::from_malformed(format!(
            "{field} has {} bytes: expected 1 to {MAX_LABEL_BYTES}",
            label.len()
        )));
    }
    if label.contains(char::is_control) {
        return Err(Problem::from_malformed(format!(
            "{field} {label:?} contains a control character"
        )));
    }
    Ok(())
}

/// Splits a batch into the JSON of its items, so that a malformed item fails alone.
pub(crate) fn split_batch(bytes: &Bytes) -> Result<Vec<Bytes>, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, expecting = "a JSON object")]
    struct BatchBody<'a> {
        #[serde(borrow, deserialize_with = "deserialize_items")]
        requests: Vec<&'a RawValue>,
    }
    let BatchBody { requests } = parse_body(bytes)?;
    if requests.len() > MAX_BATCH_REQUEST_COUNT {
        let detail = format!("requests has more than {MAX_BATCH_REQUEST_COUNT} items");
        return Err(Problem::new(ErrorCode::PayloadTooLarge, detail));
    }
    Ok(requests
        .iter()
        .map(|item| bytes.slice_ref(item.get().as_bytes()))
        .collect())
}

/// Returns the priority of a batch's first item, if `prefix` holds all of that item and it is valid.
pub(crate) fn find_first_priority(prefix: &[u8]) -> Option<Priority> {
    #[derive(Deserialize)]
    struct Item {
        #[serde(default)]
        priority: Option<Priority>,
    }
    // `requests` is the only field of a valid body.
    let item_start = prefix.iter().position(|byte| *byte == b'[')? + 1;
    let mut deserializer = serde_json::Deserializer::from_slice(&prefix[item_start..]);
    Some(
        Item::deserialize(&mut deserializer)
            .ok()?
            .priority
            .unwrap_or_default(),
    )
}

/// Keeps at most one item over the limit: 64 MiB of JSON can hold 32 million items.
fn deserialize_items<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<&'de RawValue>, D::Error> {
    struct ItemsVisitor;

    impl<'de> de::Visitor<'de> for ItemsVisitor {
        type Value = Vec<&'de RawValue>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an array of requests")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut array: A) -> Result<Self::Value, A::Error> {
            let mut items = Vec::new();
            while let Some(item) = array.next_element::<&RawValue>()? {
                if items.len() <= MAX_BATCH_REQUEST_COUNT {
                    items.push(item);
                }
            }
            Ok(items)
        }
    }

    deserializer.deserialize_seq(ItemsVisitor)
}
