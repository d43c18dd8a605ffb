//! Compares this gateway's manifest with what the cluster has stored. A difference is this
//! gateway's fault, so it yields 503 and the client tries another.

use std::sync::Arc;

use frostproof_protocol::{Group, Manifest, MemberMask};
use frostproof_provision::summarize_names;
use frostproof_store::{GroupBinding, RequestStatus, StoreReader};

use crate::problem::{ErrorCode, Problem};

pub(crate) fn resolve_group(
    manifest: &Manifest,
    reader: &StoreReader,
    id: &str,
) -> Result<Arc<Group>, Problem> {
    if let Some(binding) = reader.get_group_binding(id) {
        return find_bound_group(manifest, id, binding);
    }
    manifest
        .get_group(id)
        .cloned()
        .ok_or_else(|| create_unknown_group_problem(id))
}

/// Makes a rejection that follows from `manifest` retryable, unless that is the committed edition.
/// `reader` must have passed a read barrier that began after the call.
pub fn confirm_rejection(problem: Problem, manifest: &Manifest, reader: &StoreReader) -> Problem {
    match reader.get_edition_head() {
        Some(head)
            if problem.get_code().depends_on_manifest() && head.digest != manifest.get_digest() =>
        {
            let detail = format!(
                "serial {} is committed, and this gateway had loaded serial {}, by which {problem}",
                head.serial,
                manifest.get_document().serial
            );
            Problem::new(ErrorCode::ManifestMismatch, detail)
        }
        _ => problem,
    }
}

pub(crate) fn create_unknown_group_problem(id: &str) -> Problem {
    Problem::new(
        ErrorCode::GroupNotFound,
        format_args!("group {id:?} is not in the manifest"),
    )
}

/// Returns the group whose key signs `request`.
pub(crate) fn resolve_request_group(
    manifest: &Manifest,
    request: &RequestStatus,
) -> Result<Arc<Group>, Problem> {
    let binding = GroupBinding::from_request(&request.header, request.origin.as_ref());
    find_bound_group(manifest, &request.header.group, binding)
}

pub(crate) fn create_mismatch_problem(id: &str) -> Problem {
    let detail = format!(
        "this gateway's manifest gives group {id} another key or other members than the cluster has stored; a changed group needs a new id"
    );
    Problem::new(ErrorCode::ManifestMismatch, detail)
}

fn find_bound_group(
    manifest: &Manifest,
    id: &str,
    binding: GroupBinding,
) -> Result<Arc<Group>, Problem> {
    match manifest.get_group(id) {
        Some(group) if binding.matches_descriptor(group.descriptor_hash) => Ok(group.clone()),
        Some(_) => Err(create_mismatch_problem(id)),
        None => Err(create_unlisted_group_problem(id)),
    }
}

pub(crate) fn create_unlisted_group_problem(id: &str) -> Problem {
    let detail = format!("this gateway's manifest does not list group {id} yet");
    Problem::new(ErrorCode::ManifestMismatch, detail)
}

/// Returns the mask of the members that have not enrolled.
pub(crate) fn check_group_ready(
    manifest: &Manifest,
    reader: &StoreReader,
    group: &Group,
) -> Result<MemberMask, Problem> {
    let enrollment = reader.get_group_enrollment(manifest, group)?;
    let count = match enrollment.missing_count {
        0 => return Ok(enrollment.unenrolled_mask),
        count if count == enrollment.unenrolled_mask.len() => String::new(),
        count => format!("{count} of "),
    };
    let names = summarize_names(enrollment.iter_unenrolled_names(group)).unwrap_or_default();
    let detail = format!(
        "group {} waits for the enrollment of {count}{names}",
        group.get_id()
    );
    Err(Problem::new(ErrorCode::GroupNotReady, detail))
}
