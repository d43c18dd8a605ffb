//! What a request asked the group to sign, and which token asked. This has a call of its own, so
//! that submissions and polls neither hash payloads nor look up tokens.

use std::sync::Arc;

use axum::{Json, extract::State, response::Response};
use frostproof_formats::{check_unambiguous, get_subjects};
use frostproof_protocol::{Hash, OpenpgpStatement, Statement};
use serde::Serialize;
use utoipa::ToSchema;

use super::{
    attribution::{Attribution, TokenNames},
    requests::load_request,
    subjects::{SubjectList, SubjectView},
};
use crate::{
    authentication::Caller, extract::Path, jobs::Jobs, local_state::LocalState, problem::Problem,
    request_view::get_file_digest,
};

#[derive(Serialize, ToSchema)]
#[schema(as = Submission)]
struct SubmissionView {
    /// Null if release 0.1.0 accepted the request.
    token_id: Option<String>,
    token_revoked_at_unix_ms: Option<u64>,
    #[serde(flatten)]
    attribution: Attribution,
    #[serde(flatten)]
    content: ContentView,
}

#[derive(Default, Serialize, ToSchema)]
#[schema(as = SubmittedContent)]
struct ContentView {
    /// `sha256` if the statement has a payload, and otherwise that of its digest.
    hash_algorithm: Option<&'static str>,
    /// Of the payload or the file. Null for an OpenPGP certification and a minisign comment.
    digest_hex: Option<String>,
    payload_bytes: Option<usize>,
    /// What a search finds the request by: the subjects of an in-toto statement, or else the file or
    /// the payload. Null once retention has deleted the statement.
    #[schema(value_type = Option<Vec<SubjectView>>)]
    subjects: Option<SubjectList>,
    /// Present if a verifier can find other subjects in the statement. Only earlier releases accepted one.
    #[serde(skip_serializing_if = "Option::is_none")]
    ambiguity: Option<String>,
    /// `format` and its fields, as they were submitted. Null once retention has deleted them.
    #[schema(value_type = Option<Object>)]
    statement: Option<Statement>,
}

impl ContentView {
    fn from_statement(statement: Statement) -> Self {
        let payload = match &statement {
            Statement::Dsse { payload, .. } | Statement::Raw { payload } => Some(payload),
            Statement::Openpgp(
                OpenpgpStatement::Detached(document) | OpenpgpStatement::Cleartext(document),
            ) => Some(&document.payload),
            Statement::Openpgp(OpenpgpStatement::Certification { .. })
            | Statement::Sshsig { .. }
            | Statement::Minisign(_) => None,
        };
        let (hash_algorithm, digest_hex) = match payload {
            Some(payload) => Some(("sha256", Hash::digest(payload).to_string())),
            None => get_file_digest(&statement),
        }
        .unzip();
        Self {
            hash_algorithm,
            digest_hex,
            payload_bytes: payload.map(|payload| payload.len()),
            subjects: Some(SubjectList(get_subjects(&statement))),
            ambiguity: (check_unambiguous(&statement).err()).map(|error| error.to_string()),
            statement: Some(statement),
        }
    }
}

/// Get a request's statement and its caller
#[utoipa::path(
    get, path = "/v1/requests/{id}/submission", tag = "requests", params(("id" = String, Path)),
    responses((status = 200, description = "What was submitted", body = SubmissionView), (status = 404)),
)]
pub(super) async fn get_submission(
    State(state): State<Arc<LocalState>>,
    State(jobs): State<Arc<Jobs>>,
    caller: Caller,
    Path(id): Path<String>,
) -> Result<Response, Problem> {
    let stored = load_request(&state, &caller, &id).await?;
    jobs.build_large_response(caller.token.token_hash, &state.reader, move |reader| {
        let statement = reader.get_statement(stored.sequence)?;
        let token_id = (stored.origin.as_ref()).map(|origin| origin.token_id.clone());
        let revoked_token = token_id.as_ref().map(|id| reader.find_revoked_token(id));
        Ok(Json(SubmissionView {
            token_revoked_at_unix_ms: (revoked_token.transpose()?.flatten())
                .map(|token| token.revoked_at_unix_ms),
            token_id,
            attribution: Attribution::new(&stored, &mut TokenNames::new(reader))?,
            content: statement
                .map(ContentView::from_statement)
                .unwrap_or_default(),
        }))
    })
    .await
}
