//! Commits the enrollments that signers send on their links, if a restore has lost them.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::http::StatusCode;
use frostproof_distribution::Publisher;
use frostproof_protocol::{Enrollment, Signed};

use crate::{
    local_state::LocalState,
    problem::Problem,
    uploader::{Uploader, create_enrollment_command},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn commit_returned_enrollments(
    publisher: Arc<Publisher>,
    state: Arc<LocalState>,
    uploader: Arc<Uploader>,
) {
    let mut pending = HashMap::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        pending.extend(publisher.take_enrollments());
        for (operator_key, enrollment) in std::mem::take(&mut pending) {
            match commit_enrollment(&state, &uploader, enrollment.clone()).await {
                Ok(()) => {}
                Err(problem) if problem.get_status() == StatusCode::BAD_REQUEST => {
                    let error = problem.into_detail();
                    tracing::warn!(%operator_key, error, "a signer's enrollment is refused");
                }
                // There is no leader yet, or this gateway lacks the group's edition.
                Err(_) => drop(pending.insert(operator_key, enrollment)),
            }
        }
    }
}

async fn commit_enrollment(
    state: &LocalState,
    uploader: &Uploader,
    enrollment: Signed<Enrollment>,
) -> Result<(), Problem> {
    let Some(signer) = state
        .get_manifest()
        .get_signer(&enrollment.body.operator_key)
        .cloned()
    else {
        return Ok(());
    };
    let operator_key = signer.key;
    let create_command =
        move |state: &LocalState| create_enrollment_command(state, &signer, enrollment);
    // Nearly always it is stored already, which needs no call to the leader.
    if uploader
        .prepare_command(create_command.clone())
        .await?
        .is_some()
    {
        uploader.commit_upload(operator_key, create_command).await?;
    }
    Ok(())
}
