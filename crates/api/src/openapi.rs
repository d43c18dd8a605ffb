//! The parts of the OpenAPI document that are not derived from a handler or its types.

use std::collections::HashMap;

use axum::http::Method;
use frostproof_protocol::MAX_PAYLOAD_BYTES;
use serde_json::{Value, json};
use utoipa::{OpenApi, ToSchema};

use crate::{
    problem::{PROBLEM_CONTENT_TYPE, Problem},
    request_body::{
        DEFAULT_DEADLINE_SECONDS, MAX_BATCH_REQUEST_COUNT, MAX_DEADLINE_SECONDS, MAX_LABEL_BYTES,
    },
};

/// The canonical encoding only: the unused bits of the last character are zero.
const BASE64_PATTERN: &str =
    "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/][AQgw]==|[A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=)?$";

/// Names the schema that [`complete_document`] defines.
#[derive(ToSchema)]
pub(crate) struct NewRequest;

/// Names the schema that [`complete_document`] defines.
#[derive(ToSchema)]
pub(crate) struct Batch;

pub(crate) fn create_base_document() -> utoipa::openapi::OpenApi {
    #[derive(OpenApi)]
    #[openapi(
        info(title = "frostproof", description = "Threshold signing of releases. Any gateway answers any call."),
        components(schemas(Problem)),
        security(("token" = [])),
    )]
    struct BaseDocument;
    BaseDocument::openapi()
}

pub(crate) fn complete_document(document: &utoipa::openapi::OpenApi) -> Value {
    let mut document = json!(document);
    let components = &mut document["components"];
    components["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    components["schemas"]["NewRequest"] = describe_request(false);
    components["schemas"]["BatchItem"] = describe_request(true);
    components["schemas"]["Batch"] = describe_object(
        json!({"requests": {"type": "array", "maxItems": MAX_BATCH_REQUEST_COUNT, "items": {"$ref": "#/components/schemas/BatchItem"}}}),
        json!({}),
    );
    components["schemas"]["NewToken"]["properties"]["name"] =
        describe_label(json!("string"), MAX_LABEL_BYTES);
    components["schemas"]["NewToken"]["anyOf"] = json!([
        {"properties": {"admin": {"const": false}}},
        {"properties": {"groups": {"type": "null"}}},
    ]);
    for path in iterate_values(&mut document["paths"]) {
        iterate_values(path).for_each(describe_errors);
    }
    document
}

/// Returns, for each path under `/v1/`, the methods that take no query parameter.
pub(crate) fn list_operations_without_query(document: &Value) -> HashMap<String, Vec<Method>> {
    let mut methods = HashMap::<_, Vec<_>>::new();
    for (path, operations) in document["paths"].as_object().into_iter().flatten() {
        for (method, operation) in operations.as_object().into_iter().flatten() {
            let mut parameters = operation["parameters"].as_array().into_iter().flatten();
            if path.starts_with("/v1/") && parameters.all(|parameter| parameter["in"] != "query") {
                let method = method
                    .to_uppercase()
                    .parse()
                    .expect("a path has only methods");
                methods.entry(path.clone()).or_default().push(method);
            }
        }
    }
    methods
}

fn iterate_values(object: &mut Value) -> impl Iterator<Item = &mut Value> {
    object
        .as_object_mut()
        .into_iter()
        .flat_map(|object| object.values_mut())
}

/// Adds the errors that follow from an operation's inputs, and gives each error its body.
fn describe_errors(operation: &mut Value) {
    let needs_token = operation.get("security").is_none();
    let has_input = operation.get("parameters").is_some() || operation.get("requestBody").is_some();
    for (status, is_implied, description) in [
        ("400", has_input, "Malformed"),
        (
            "401",
            needs_token,
            "The token is missing, unknown, expired or revoked",
        ),
        (
            "403",
            false,
            "The token or the authorization does not permit the call",
        ),
        ("404", false, "Not found"),
        ("412", false, "The revision is not that of If-Revision"),
        ("413", false, "Over a size limit"),
        (
            "422",
            false,
            "The idempotency key was used with different content, or a cleartext payload is not text",
        ),
        ("429", false, "Not accepted because of load"),
        (
            "503",
            needs_token,
            "The outcome is unknown; a retry with the same idempotency key is safe",
        ),
    ] {
        if !is_implied && operation["responses"].get(status).is_none() {
            continue;
        }
        let response = &mut operation["responses"][status];
        *response = json!({
            "description": description,
            "content": {PROBLEM_CONTENT_TYPE: {"schema": {"$ref": "#/components/schemas/Problem"}}},
        });
        if matches!(status, "429" | "503") {
            response["headers"] =
                json!({"Retry-After": {"required": true, "schema": {"type": "integer"}}});
        }
    }
}

fn describe_object(mut required: Value, mut optional: Value) -> Value {
    let names: Vec<_> = required
        .as_object()
        .into_iter()
        .flat_map(|object| object.keys().cloned())
        .collect();
    if let (Some(required), Some(optional)) = (required.as_object_mut(), optional.as_object_mut()) {
        required.append(optional);
    }
    json!({"type": "object", "required": names, "properties": required, "additionalProperties": false})
}

fn describe_label(types: Value, max_bytes: usize) -> Value {
    json!({
        "type": types, "minLength": 1, "maxLength": max_bytes, "pattern": r"^[^\x00-\x1f\x7f-\x9f]+$",
        "description": format!("At most {max_bytes} bytes of UTF-8."),
    })
}

/// The valid combinations of the fields of `request_body::RequestBody`.
fn describe_request(is_batch_item: bool) -> Value {
    let describe_hex = |byte_count: usize| json!({"type": "string", "pattern": format!("^[0-9a-fA-F]{{{}}}$", 2 * byte_count)});
    let statement_label = describe_label(json!("string"), frostproof_formats::MAX_LABEL_BYTES);
    let optional_label = describe_label(json!(["string", "null"]), MAX_LABEL_BYTES);
    let payload = json!({"type": "string", "pattern": BASE64_PATTERN, "description": format!("Base64 of at most {MAX_PAYLOAD_BYTES} bytes.")});
    let describe_sshsig = |algorithm: &str, digest_pattern: &str| {
        json!({
            "format": {"const": "sshsig"}, "namespace": statement_label, "hash_algorithm": {"const": algorithm},
            "digest": {"type": "string", "pattern": digest_pattern, "description": "Base64 of the file's digest."},
        })
    };
    let pattern_of_64_bytes = "^[A-Za-z0-9+/]{85}[AQgw]==$";
    let minisign_bytes = json!({"type": "string", "pattern": pattern_of_64_bytes});
    let creation_time = json!({"type": "integer", "minimum": frostproof_formats::OPENPGP_KEY_UNIX_SECONDS, "maximum": u32::MAX});
    let statements = [
        json!({"format": {"const": "dsse"}, "payload_type": statement_label, "payload": payload}),
        describe_sshsig("sha512", pattern_of_64_bytes),
        describe_sshsig("sha256", "^[A-Za-z0-9+/]{42}[AEIMQUYcgkosw048]=$"),
        json!({"format": {"const": "raw"}, "payload": payload}),
        json!({
            "format": {"const": "openpgp"}, "signature_type": {"enum": ["detached", "cleartext"]},
            "created_unix_seconds": creation_time, "payload": payload,
        }),
        json!({
            "format": {"const": "openpgp"}, "signature_type": {"const": "certification"}, "public_key": describe_hex(32),
            "user_id": {"type": "string", "pattern": "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$", "description": "The group id."},
        }),
        json!({"format": {"const": "minisign"}, "signature_type": {"const": "file"}, "digest": minisign_bytes}),
        json!({
            "format": {"const": "minisign"}, "signature_type": {"const": "comment"}, "file_signature": minisign_bytes,
            "trusted_comment": {"type": "string", "minLength": 1, "maxLength": frostproof_formats::MAX_COMMENT_BYTES, "pattern": r"^[^\x00-\x08\x0a-\x1f\x7f-\x9f]*$"},
        }),
    ];
    let mut authorization = describe_object(
        json!({"requester_key": describe_hex(32), "signature": describe_hex(64)}),
        json!({}),
    );
    authorization["type"] = json!(["object", "null"]);
    let variants = statements.map(|mut required| {
        let mut optional = json!({
            "authorization": authorization,
            "deadline_seconds": {"type": ["integer", "null"], "minimum": 1, "maximum": MAX_DEADLINE_SECONDS, "default": DEFAULT_DEADLINE_SECONDS},
            "priority": {"enum": ["normal", "backfill", null], "default": "normal"},
            "release": optional_label,
        });
        if is_batch_item {
            required["group"] = json!({"type": "string"});
            optional["idempotency_key"] = optional_label.clone();
        }
        describe_object(required, optional)
    });
    json!({"oneOf": variants})
}
