//! Reads the final state from a running cluster.

use std::{
    collections::HashSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_client::{Client, Hash, RequestFilter, RequestStatus};
use futures::{StreamExt, TryStreamExt, stream};

use super::{FinalState, StoredBan, StoredExclusion, StoredRequest, files};
use crate::history::{HistoryEvent, RequestState};

const CONCURRENT_DOWNLOAD_COUNT: usize = 16;
/// Exceeds the intervals at which headers, transcripts and cases are first sent again.
const QUIET_TIME: Duration = Duration::from_secs(3);

/// Waits until no request is pending and no evidence has been added for a while, or for `timeout`.
pub async fn settle_cluster(client: &Client, timeout: Duration) -> Result<()> {
    let filter = RequestFilter {
        state: Some("pending".to_owned()),
        ..RequestFilter::default()
    };
    let deadline = Instant::now() + timeout;
    let mut previous_count = None;
    while Instant::now() < deadline {
        let is_idle = client.list_requests(&filter, None).await?.items.is_empty();
        let evidence_count =
            client.list_exclusions().await?.len() + client.list_equivocations().await?.len();
        if is_idle && previous_count == Some(evidence_count) {
            break;
        }
        previous_count = is_idle.then_some(evidence_count);
        tokio::time::sleep(QUIET_TIME).await;
    }
    Ok(())
}

/// Lists requests from the newest on, until all that `events` shows acknowledged have appeared.
pub async fn collect_final_state(client: &Client, events: &[HistoryEvent]) -> Result<FinalState> {
    let mut missing_ids: HashSet<&str> = (events.iter())
        .filter_map(|event| match event {
            HistoryEvent::Received { reply, .. } => reply.id.as_deref(),
            _ => None,
        })
        .collect();
    let (mut requests, mut cursor) = (Vec::new(), None::<String>);
    loop {
        let filter = RequestFilter::default();
        let page = client.list_requests(&filter, cursor.as_deref()).await;
        let page = page.context("cannot list the requests")?;
        for item in page.items {
            missing_ids.remove(item.id.to_string().as_str());
            requests.push(convert_request(item));
        }
        cursor = page.next_cursor;
        if cursor.is_none() || missing_ids.is_empty() {
            break;
        }
    }
    let fetch_bundle = async |id: Hash| {
        let bundle = client.get_evidence(&id).await;
        let bundle = bundle.with_context(|| format!("cannot fetch the bundle {id}"))?;
        anyhow::Ok(String::from_utf8_lossy(&bundle).into_owned())
    };
    let exclusions = stream::iter(client.list_exclusions().await?).map(async |item| {
        anyhow::Ok(StoredExclusion {
            bundle_json: fetch_bundle(item.evidence_id).await?,
            group: item.group,
            member: item.member,
            unix_ms: item.excluded_at_unix_ms,
        })
    });
    let exclusions = exclusions
        .buffered(CONCURRENT_DOWNLOAD_COUNT)
        .try_collect()
        .await?;
    let mut bans = Vec::new();
    for item in client.list_equivocations().await? {
        bans.push(StoredBan {
            bundle_json: fetch_bundle(item.evidence_id).await?,
            coordinator: item.coordinator,
            unix_ms: item.banned_at_unix_ms,
        });
    }
    Ok(FinalState {
        requests,
        exclusions,
        bans,
    })
}

/// Saves the final state for the client history in `directory`, and returns it.
pub async fn write_final_state(client: &Client, directory: &Path) -> Result<FinalState> {
    let events = tokio::task::block_in_place(|| files::read_client_events(directory))?;
    let state = collect_final_state(client, &events).await?;
    files::write_versioned_json(&directory.join(files::FINAL_STATE_FILE_NAME), &state)?;
    Ok(state)
}

fn convert_request(item: RequestStatus) -> StoredRequest {
    use frostproof_client::RequestState as Listed;

    let (state, signature, code) = match item.state {
        Listed::Pending => (RequestState::Pending, None, None),
        Listed::Signed { signature, .. } => (
            RequestState::Signed,
            Some(STANDARD.encode(signature.0)),
            None,
        ),
        Listed::Refused { code, .. } => (RequestState::Refused, None, Some(code)),
    };
    let key = item.other_fields.get("idempotency_key");
    StoredRequest {
        id: item.id,
        group: item.group,
        idempotency_key: key.and_then(|key| key.as_str()).map(str::to_owned),
        state,
        signature,
        code,
    }
}
