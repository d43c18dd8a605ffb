//! Raises the command version at the end of a rolling upgrade, and brings the editions in the gateways'
//! files into the log: the first one, and later ones that the operator installs by hand.

use std::{sync::Arc, time::Duration};

use frostproof_api::PublicationError;
use frostproof_distribution::GatewayFiles;
use frostproof_protocol::PublicKey;
use frostproof_store::{ClusterView, Command, EDITION_COMMAND_VERSION};
use tokio::sync::watch;

use super::edition_log::{Authority, EditionLog};
use crate::{
    Edition,
    editions::{FileReports, has_exact_voters},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Never returns.
pub(super) async fn commit_installed_editions(
    log: Arc<EditionLog>,
    cluster_view: watch::Receiver<Arc<ClusterView>>,
) {
    let mut last_failure = None;
    loop {
        let view = cluster_view.borrow().clone();
        let failure = (take_step(&log, &view).await.err()).map(|error| error.to_string());
        if let Some(error) = failure.as_ref().filter(|_| failure != last_failure) {
            tracing::warn!(error, "cannot commit the installed edition yet");
        }
        last_failure = failure;
        tokio::time::sleep(
            last_failure
                .as_ref()
                .map_or(CHECK_INTERVAL, |_| RETRY_DELAY),
        )
        .await;
    }
}

async fn take_step(log: &EditionLog, view: &ClusterView) -> Result<(), PublicationError> {
    let (status, version) = (log.replica.get_status(), log.reader.get_command_version());
    let voter_keys = Vec::from_iter(status.voter_keys.iter().copied().map(PublicKey));
    let running = log.manifest.borrow().clone();
    let candidate = log.load_state.borrow().candidate.clone();
    let list_reports = || {
        let own_files = GatewayFiles {
            digest: candidate.as_ref().unwrap_or(&running).get_digest(),
            registry_keys: Vec::new(),
        };
        let mut reports = log.publisher.list_reported_files();
        reports.insert(log.own_key, Some(own_files));
        FileReports(reports)
    };

    let offline_keys = (running.get_document().gateways.iter())
        .filter(|entry| entry.key != log.own_key && view.offline_gateways.contains_key(&entry.name))
        .map(|entry| entry.key);

    let is_leading = status.leading_term.is_some();
    let has_edition = log.reader.get_edition_head().is_some();
    let is_settled = || match has_edition {
        true => has_exact_voters(&running, &voter_keys),
        false => list_reports().is_unanimous(&running, &voter_keys),
    };
    let next_version = is_leading
        .then(|| select_next_version(version, status.common_feature_version, is_settled))
        .flatten();

    if is_leading && version >= EDITION_COMMAND_VERSION && !has_edition {
        let mut edition = Edition::from(running);
        edition.signatures.json =
            (log.publisher).get_signatures(edition.manifest.get_document().serial);
        log.commit_edition(edition, Authority::Files).await?;
    } else if let Some(version) = next_version {
        log.propose_command(Command::RaiseCommandVersion(version))
            .await?;
        tracing::info!(version, "raised the command version");
    } else if let Some(manifest) = &candidate
        && (!is_leading || has_edition)
        && (list_reports().without_offline_gateways(manifest, offline_keys))
            .is_installed(manifest, &voter_keys)
    {
        log.commit_edition(manifest.clone().into(), Authority::Files)
            .await?;
    }
    Ok(())
}

/// Returns the command version that follows `version`, if all gateways know it. `common_version` covers
/// only the replicas, so `is_settled` must show that no gateway is joining or leaving.
fn select_next_version(
    version: u32,
    common_version: u32,
    is_settled: impl FnOnce() -> bool,
) -> Option<u32> {
    // Every gateway that can connect knows the version before editions.
    let min_version = EDITION_COMMAND_VERSION - 1;
    let next_version = version.max(min_version) + 1;
    if common_version >= next_version && is_settled() {
        return Some(next_version);
    }
    (version < min_version).then_some(min_version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_rises_to_the_highest_that_all_gateways_know() {
        let raise_fully = |version, common_version, is_settled| {
            let select_next =
                |version: &u32| select_next_version(*version, common_version, || is_settled);
            std::iter::successors(Some(version), select_next).last()
        };
        for version in 1..=5 {
            // A gateway of release 0.3.0, or one that is not connected, counts as 0.
            for (common_version, expected) in [(0, 3), (4, 4), (5, 5)] {
                let expected = Some(version.max(expected));
                assert_eq!(raise_fully(version, common_version, true), expected);
                assert_eq!(
                    raise_fully(version, common_version, false),
                    Some(version.max(3))
                );
            }
        }
    }
}
