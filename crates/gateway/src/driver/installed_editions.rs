//! Brings the editions in the gateways' files into the log: the first one, which ends a rolling
//! upgrade, and later ones that the operator installs by hand.

use std::{sync::Arc, time::Duration};

use frostproof_api::PublicationError;
use frostproof_distribution::GatewayFiles;
use frostproof_protocol::PublicKey;
use frostproof_store::{COMMAND_VERSION, Command, EDITION_COMMAND_VERSION};

use super::edition_log::{Authority, EditionLog};
use crate::{Edition, editions::FileReports};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Never returns.
pub(super) async fn commit_installed_editions(log: Arc<EditionLog>) {
    let mut last_failure = None;
    loop {
        let failure = (take_step(&log).await.err()).map(|error| error.to_string());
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

async fn take_step(log: &EditionLog) -> Result<(), PublicationError> {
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

    if status.leading_term.is_some() && version < COMMAND_VERSION {
        let is_upgraded = status.common_feature_version >= COMMAND_VERSION
            && list_reports().is_unanimous(&running, &voter_keys);
        // Every gateway that can connect knows the version before editions.
        let next_version = if is_upgraded {
            COMMAND_VERSION
        } else {
            EDITION_COMMAND_VERSION - 1
        };
        if next_version > version {
            log.propose_command(Command::RaiseCommandVersion(next_version))
                .await?;
            tracing::info!(version = next_version, "raised the command version");
        }
    } else if status.leading_term.is_some() && log.reader.get_edition_head().is_none() {
        let mut edition = Edition::from(running);
        edition.signatures.json =
            (log.publisher).get_signatures(edition.manifest.get_document().serial);
        log.commit_edition(edition, Authority::Files).await?;
    } else if let Some(manifest) = &candidate
        && list_reports().is_installed(manifest, &voter_keys)
    {
        log.commit_edition(manifest.clone().into(), Authority::Files)
            .await?;
    }
    Ok(())
}
