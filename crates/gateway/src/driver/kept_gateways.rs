//! Checks that an edition keeps a gateway through which the other nodes can fetch it.

use std::time::Duration;

use anyhow::ensure;
use frostproof_distribution::{EditionSource, Reload};
use frostproof_protocol::{FormerGateway, ManifestDocument, PublicKey};
use frostproof_replication::{MembershipNotice, Replica};
use tokio::time::timeout;

use super::subscription::decode_notice_payload;

/// A learner is ready up to 2 s before its promotion.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(3);

/// Applies [`check_reachability`] to a publication at this gateway, after a wait if only the
/// promotion of a learner can make it acceptable.
pub(super) async fn check_publication(
    reload: &Reload,
    own_key: PublicKey,
    replica: &Replica,
) -> anyhow::Result<()> {
    let (Some(next), EditionSource::Operator) = (&reload.update.delivered, reload.source) else {
        return Ok(());
    };
    let (current, next) = (reload.update.current.get_document(), next.get_document());
    let voter_keys = replica.get_status().voter_keys;
    let removes_voter = (voter_keys.iter()).any(|key| !is_listed(next, PublicKey(*key)));
    // A replaced gateway may never receive the edition that removes it.
    let notices = match removes_voter && next.serial.saturating_sub(current.serial) > 1 {
        true => replica.query_notices().await,
        false => Vec::new(),
    };
    let check = |voter_keys: &[[u8; 32]]| {
        if current.gateways != next.gateways {
            check_gateway_remains(current, next, voter_keys)?;
        }
        check_reachability(current, next, &notices, own_key, voter_keys)
    };
    check(&[])?;
    let mut status = replica.watch_status();
    let promotion = status.wait_for(|status| check(&status.voter_keys).is_ok());
    let _ = timeout(PROMOTION_TIMEOUT, promotion).await;
    check(&replica.get_status().voter_keys)
}

/// Nodes fetch editions only from listed gateways, so they could not receive a correction.
/// A gateway accepts only listed keys until it has copied the log, so none could join a list without a voter.
/// Revoking a stolen key takes precedence.
pub(super) fn check_gateway_remains(
    current: &ManifestDocument,
    next: &ManifestDocument,
    voter_keys: &[[u8; 32]],
) -> anyhow::Result<()> {
    if (current.gateways.iter()).any(|entry| is_stolen(next, entry.key)) {
        return Ok(());
    }
    ensure!(
        next.gateways
            .iter()
            .any(|entry| is_listed(current, entry.key)),
        "serial {} keeps no gateway key of serial {}: add the new gateways in one edition, and remove the old ones in the next",
        next.serial,
        current.serial
    );
    ensure!(
        voter_keys.is_empty()
            || (next.gateways.iter()).any(|entry| voter_keys.contains(&entry.key.0)),
        "serial {} keeps no gateway that has joined the cluster: start the gateways of serial {}, and publish it again once they are ready",
        next.serial,
        current.serial
    );
    Ok(())
}

/// Nodes whose edition does not list this gateway get `next` through a listed one that runs, and that
/// one is refused unless `next` keeps it. Their edition is `current`, or a later one in `notices`.
///
/// A notice is its sender's claim, so none can prevent a revocation. A list without a voter is not
/// checked, since no correction could pass.
fn check_reachability(
    current: &ManifestDocument,
    next: &ManifestDocument,
    notices: &[([u8; 32], MembershipNotice)],
    own_key: PublicKey,
    voter_keys: &[[u8; 32]],
) -> anyhow::Result<()> {
    let check_list = |serial: u64, mut keys: Vec<PublicKey>, holder: &str| {
        if keys.contains(&own_key) {
            return Ok(());
        }
        keys.retain(|key| voter_keys.contains(&key.0));
        ensure!(
            keys.is_empty() || keys.iter().any(|key| is_listed(next, *key)),
            "serial {serial}, which {holder} has loaded, does not list this gateway, and serial {} keeps none of its gateways that have joined the cluster, so no other node could fetch it: keep one of them, or publish it at one of them",
            next.serial
        );
        Ok(())
    };
    if list_stolen_keys(next).any(|key| !is_stolen(current, key)) {
        return Ok(());
    }
    let current_keys = current.gateways.iter().map(|entry| entry.key);
    check_list(current.serial, current_keys.collect(), "this gateway")?;
    for (sender_key, notice) in notices {
        let serial = notice.configured_serial;
        if current.serial < serial
            && serial < next.serial
            && !is_stolen(next, PublicKey(*sender_key))
        {
            let keys = decode_notice_payload(notice)
                .into_iter()
                .map(|(key, _)| key);
            let holder = format!("the gateway with the key {}", PublicKey(*sender_key));
            check_list(serial, keys.collect(), &holder)?;
        }
    }
    Ok(())
}

fn is_listed(document: &ManifestDocument, key: PublicKey) -> bool {
    document.gateways.iter().any(|entry| entry.key == key)
}

fn is_stolen(document: &ManifestDocument, key: PublicKey) -> bool {
    list_stolen_keys(document).any(|stolen_key| stolen_key == key)
}

pub(super) fn list_stolen_keys(document: &ManifestDocument) -> impl Iterator<Item = PublicKey> {
    (document.requesters.iter())
        .filter(|entry| entry.former_gateway == Some(FormerGateway::Stolen))
        .map(|entry| entry.key)
}

#[cfg(test)]
mod tests {
    use frostproof_evidence::fixture::{Fixture, derive_node_key};
    use frostproof_protocol::{GatewayEntry, Manifest, RequesterEntry, get_public_key};

    use super::{super::subscription::encode_notice_payload, *};

    fn derive_key(index: &u8) -> PublicKey {
        get_public_key(&derive_node_key(&format!("gateway-{index}")))
    }

    fn build_edition(serial: u64, indexes: &[u8], stolen_indexes: &[u8]) -> ManifestDocument {
        let gateways = indexes.iter().map(|index| GatewayEntry {
            name: format!("gateway-{index}").parse().unwrap(),
            key: derive_key(index),
            address: format!("gateway-{index}:7000"),
            replication_address: format!("gateway-{index}:7001"),
        });
        let requesters = stolen_indexes.iter().map(|index| RequesterEntry {
            name: format!("gateway-{index}").parse().unwrap(),
            key: derive_key(index),
            retired: true,
            former_gateway: Some(FormerGateway::Stolen),
        });
        ManifestDocument {
            serial,
            gateways: gateways.collect(),
            requesters: requesters.collect(),
            signers: Vec::new(),
            groups: Vec::new(),
            ..Fixture::new(1, 15, 10, 15).manifest.get_document().clone()
        }
    }

    /// Gateways 0, 1 and 2 are the voters, and gateway 0 reports `missed`.
    fn is_accepted(
        own_index: u8,
        current: &ManifestDocument,
        missed: Option<&ManifestDocument>,
        next: &ManifestDocument,
    ) -> bool {
        let notices = Vec::from_iter(missed.map(|missed| {
            let notice = MembershipNotice {
                configured_serial: missed.serial,
                payload: encode_notice_payload(&Manifest::new(missed.clone()).unwrap()),
                ..MembershipNotice::default()
            };
            (derive_key(&0).0, notice)
        }));
        let voter_keys = [0, 1, 2].map(|index| derive_key(&index).0);
        check_reachability(current, next, &notices, derive_key(&own_index), &voter_keys).is_ok()
    }

    #[test]
    fn replaced_gateway_requires_a_key_that_is_both_listed_and_a_voter() {
        let original = build_edition(1, &[0, 1, 2], &[]);
        let mistaken = build_edition(2, &[0, 3, 4], &[]);
        for (current, missed) in [(&mistaken, None), (&original, Some(&mistaken))] {
            for (own_index, indexes, expected) in [
                (1, &[1, 2, 3][..], false),
                (1, &[1, 2], false),
                (1, &[0, 1, 2], true),
                (0, &[1, 2, 3], true),
            ] {
                let next = build_edition(3, indexes, &[]);
                let actual = is_accepted(own_index, current, missed, &next);
                assert_eq!(actual, expected, "{indexes:?} at gateway {own_index}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "known issue: no node can fetch the accepted edition")]
    fn known_issue_stolen_key_of_a_missed_edition_skips_the_check() {
        let original = build_edition(1, &[0, 1, 2], &[]);
        let (missed, next) = (
            build_edition(2, &[0, 3, 4], &[2]),
            build_edition(3, &[1, 3], &[2]),
        );
        assert!(
            !is_accepted(1, &original, Some(&missed), &next),
            "known issue: no node can fetch the accepted edition"
        );
    }

    #[test]
    #[should_panic(expected = "known issue: no node can fetch the accepted edition")]
    fn known_issue_replaced_gateway_accepts_the_serial_of_a_missed_edition() {
        let original = build_edition(1, &[0, 1, 2], &[]);
        let (missed, next) = (
            build_edition(2, &[0, 3, 4], &[]),
            build_edition(2, &[1, 2], &[]),
        );
        assert!(
            !is_accepted(1, &original, Some(&missed), &next),
            "known issue: no node can fetch the accepted edition"
        );
    }

    #[test]
    fn list_without_a_voter_can_be_corrected() {
        let [current, next] = [(2, [3, 4, 5]), (3, [1, 2, 3])]
            .map(|(serial, indexes)| build_edition(serial, &indexes, &[]));
        assert!(is_accepted(1, &current, None, &next));
    }

    #[test]
    fn notice_blocks_no_revocation_and_that_of_a_stolen_key_blocks_nothing() {
        let (current, forged) = (
            build_edition(1, &[0, 1, 2], &[]),
            build_edition(2, &[2], &[]),
        );
        let revocation = build_edition(1, &[1, 2], &[0]);
        let is_accepted_after = |current, serial, stolen_indexes| {
            is_accepted(
                1,
                current,
                Some(&forged),
                &build_edition(serial, &[1], stolen_indexes),
            )
        };
        assert!(!is_accepted_after(&current, 3, &[]));
        assert!(is_accepted_after(&current, 2, &[]));
        assert!(is_accepted_after(&current, 3, &[0]));
        assert!(is_accepted_after(&current, 3, &[2]));
        assert!(is_accepted_after(&revocation, 3, &[0]));
    }
}
