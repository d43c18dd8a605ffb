use frostproof_protocol::{wire::*, *};

use crate::harness::{Harness, get_node_key};

fn create_bundle(harness: &Harness, counter: u64) -> ExclusionBundle {
    let round = harness
        .fixture
        .create_round("group-0", 0..10, b"m", counter);
    round.create_bundle(round.create_invalid_proof(0))
}

fn return_bundle(harness: &mut Harness, signer_index: u64, bundle: ExclusionBundle) {
    let sender = get_node_key(&format!("signer-{signer_index}"));
    harness.send_as_signer(sender, SignerToGateway::Exclusion(Box::new(bundle)));
}

#[test]
fn returned_exclusion_is_stored_once_despite_a_later_ban_for_its_round() {
    let mut harness = Harness::new();
    let [first, second] = [b"m", b"n"].map(|message| {
        harness
            .fixture
            .create_round("group-0", 0..10, message, 0)
            .header
    });
    let proof = Box::new(EquivocationProof { first, second });
    harness.send_as_signer(
        get_node_key("signer-1"),
        SignerToGateway::Equivocation(proof),
    );
    for index in 0..10 {
        let bundle = create_bundle(&harness, index);
        return_bundle(&mut harness, index, bundle);
    }
    let expected_id = Evidence::Exclusion(Box::new(create_bundle(&harness, 0))).compute_hash();
    let evidence_id = harness
        .reader
        .read_exclusions(|records| records[0].evidence_id);
    assert_eq!(evidence_id, expected_id);
    assert_eq!(harness.reader.get_totals().evidence_count, 2);
    assert_eq!(harness.metrics.share_verifications.get(), 1);
}

#[test]
fn returned_bundle_that_the_checker_rejects_stores_nothing() {
    let mut harness = Harness::new();
    let round = harness.fixture.create_round("group-0", 0..10, b"m", 0);
    let valid_share = round.create_bundle(round.create_proof(0, round.shares[0]));
    let mut five_accusers = create_bundle(&harness, 0);
    five_accusers.accusations.truncate(5);
    for bundle in [valid_share, five_accusers].iter().cycle().take(100) {
        return_bundle(&mut harness, 1, bundle.clone());
    }
    assert_eq!(harness.reader.get_totals().evidence_bytes, 0);
    assert_eq!(harness.metrics.share_verifications.get(), 8);
}

#[test]
fn returned_bundles_become_verification_jobs_one_at_a_time() {
    let mut harness = Harness::new();
    let now = harness.get_now();
    for sender in ["signer-1", "signer-2"].map(get_node_key) {
        let message = SignerToGateway::Exclusion(Box::new(create_bundle(&harness, 0)));
        harness.gateway.handle_signer_message(now, sender, message);
        harness.gateway.handle_timeout(now);
    }
    assert_eq!(harness.gateway.poll_output(), None);
    let verification = harness.gateway.poll_verification().unwrap();
    assert!(harness.gateway.poll_verification().is_none());
    assert!(
        harness
            .gateway
            .get_next_timeout()
            .is_none_or(|time| time > now.monotonic)
    );
    harness.deliver_verdict(verification.run());
    assert_eq!(harness.reader.get_totals().evidence_count, 1);
    assert_eq!(harness.metrics.share_verifications.get(), 1);
}
