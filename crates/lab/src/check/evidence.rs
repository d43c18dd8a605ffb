//! Passes each stored bundle to the offline checker, and compares its finding with the listing.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use frostproof_check::{Checker, Finding};
use frostproof_evidence::parse_bundle_json;
use frostproof_protocol::{Evidence, Manifest};
use rayon::prelude::*;

use super::{
    Digest, FinalState, Promise, StoredBan, StoredExclusion,
    digest::{Exclusion, RoundFingerprint, compute_round_fingerprint},
};
use crate::records::format_round_id;

pub(super) fn check_bundles(digest: &mut Digest, manifest: &Manifest, final_state: &FinalState) {
    let FinalState {
        exclusions, bans, ..
    } = final_state;
    let checker = Checker::new(manifest);
    let results: Vec<_> = (exclusions.par_iter())
        .map(|exclusion| verify_exclusion(&checker, exclusion))
        .collect();
    digest.report.add_checked(Promise::P3, exclusions.len());
    for (exclusion, result) in exclusions.iter().zip(results) {
        let StoredExclusion { group, member, .. } = exclusion;
        if let Err(error) = &result {
            let description =
                format!("the exclusion of {member} from {group} is not proven: {error}");
            digest.report.add_violation(Promise::P3, description);
        }
        if let Err(error) = count_accusers(manifest, exclusion) {
            let description = format!("the exclusion of {member} from {group}: {error}");
            digest
                .report
                .add_violation(Promise::P4Exclusion, description);
        }
        digest.exclusions.push(Exclusion {
            excluded: (group.clone(), member.clone()),
            unix_ms: exclusion.unix_ms,
            round: result.ok(),
        });
    }
    digest.report.add_checked(Promise::P6, bans.len());
    for ban in bans {
        if let Err(error) = verify_ban(&checker, ban) {
            let description = format!("the ban of {} is not proven: {error}", ban.coordinator);
            digest.report.add_violation(Promise::P6, description);
        }
        digest.bans.insert(ban.coordinator.clone(), ban.unix_ms);
    }
}

fn verify_exclusion(checker: &Checker, exclusion: &StoredExclusion) -> Result<RoundFingerprint> {
    let evidence = parse_bundle_json(exclusion.bundle_json.as_bytes())?;
    let (Finding::Exclusion { group, accused, .. }, Evidence::Exclusion(bundle)) =
        (checker.check_evidence(&evidence)?, &evidence)
    else {
        bail!("its bundle is about a coordinator");
    };
    ensure!(
        group == exclusion.group && accused.name == exclusion.member,
        "its bundle is about {} in {group}",
        accused.name
    );
    Ok(compute_round_fingerprint(&format_round_id(
        &bundle.proof.package.round_id,
    )))
}

/// P4: f + 1 other members accuse the member of one and the same attempt. This count does not use
/// the evidence crate, whose threshold the gateway shares.
fn count_accusers(manifest: &Manifest, exclusion: &StoredExclusion) -> Result<()> {
    use frostproof_protocol::Canonical;

    let evidence = parse_bundle_json(exclusion.bundle_json.as_bytes());
    let (Ok(Evidence::Exclusion(bundle)), Some(group)) =
        (evidence, manifest.get_group(&exclusion.group))
    else {
        // P3 reports it.
        return Ok(());
    };
    let (proof_hash, accused) = (
        bundle.proof.compute_hash(),
        bundle.proof.envelope.body.identifier,
    );
    let accusers: BTreeSet<_> = (bundle.accusations.iter().map(|accusation| &accusation.body))
        .filter(|body| body.proof_hash == proof_hash && body.accuser != accused)
        .map(|body| body.accuser)
        .collect();
    let expected_count = group.member_names.len() - usize::from(group.descriptor.threshold) + 1;
    ensure!(
        accusers.len() >= expected_count,
        "{} members accuse it of one attempt: expected {expected_count}",
        accusers.len()
    );
    Ok(())
}

fn verify_ban(checker: &Checker, ban: &StoredBan) -> Result<()> {
    match checker.check_evidence(&parse_bundle_json(ban.bundle_json.as_bytes())?)? {
        Finding::Equivocation { coordinator, .. } if coordinator.name == ban.coordinator => Ok(()),
        _ => bail!("its bundle is about another node"),
    }
}
