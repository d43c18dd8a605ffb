//! The checks between a sign request and a share.

use frostproof_evidence::{Verdict, judge_share};
use frostproof_formats::build_message;
use frostproof_protocol::{
    Format, Hash, InvalidShareProof, MemberMask, OpenpgpStatement, RoundId, Signature, SigningKey,
    Statement, verify_signature,
    wire::{DeclineReason::*, SignRequest},
};
use frostproof_signer::{Keyring, KeyringError, NoHooks, Policy, fixture::create_statement};

use super::*;

/// Applies `change` to a valid request, and expects a decline that burns the nonce.
#[track_caller]
fn assert_change_declined(reason: DeclineReason, change: impl FnOnce(&Peers, &mut SignRequest)) {
    let mut harness = start_signer();
    let valid_request = harness.create_request(0, "a");
    let mut request = valid_request.clone();
    change(&harness.peers, &mut request);
    let reply = harness.submit_request(0, &request);
    assert_declined(&reply, reason);
    assert_eq!(harness.metrics.self_checks.get(), 0);

    let own_commitment = valid_request.commitments[0].1;
    let is_listed = (request.commitments.iter()).any(|entry| entry.1 == own_commitment);
    assert_eq!(reply.replacement.is_some(), is_listed);
    let retry = (harness.peers).create_request(0, 0, own_commitment, create_statement("a"));
    let reply = harness.submit_request(0, &retry);
    if is_listed {
        assert_declined(&reply, UnknownCommitment);
    } else {
        expect_share(&reply);
    }
}

#[track_caller]
fn assert_list_declined(reason: DeclineReason, change: impl FnOnce(&Peers, &mut SignRequest)) {
    assert_change_declined(reason, |peers, request| {
        change(peers, request);
        peers.complete_request(request);
    });
}

#[test]
fn ten_signers_produce_a_valid_signature() {
    let peers = create_peers(1);
    let mut signers: Vec<_> = (5..15)
        .map(|index| Harness::connect(peers.clone(), index, SignerOptions::default(), NoHooks))
        .collect();
    let mut request =
        peers.create_request(0, 0, peers.member_commitments[0], create_statement("a"));
    for ((index, harness), entry) in (5..).zip(&mut signers).zip(&mut request.commitments) {
        harness.announce_leader(0, 1);
        *entry = (index, harness.get_pool(0)[0]);
    }
    peers.complete_request(&mut request);

    let group = peers.get_group(0);
    let mut shares = Vec::new();
    for harness in &mut signers {
        let reply = harness.submit_request(0, &request);
        assert!(reply.replacement.is_some());
        assert_eq!(reply.round_counter, request.round_id.counter);
        let proof = InvalidShareProof {
            package: peers.build_package(&request).unwrap(),
            envelope: expect_share(&reply),
        };
        assert!(matches!(judge_share(group, &proof), Verdict::Valid));
        shares.push(proof.envelope.body.share.0);
    }
    let signature = peers.build_round(&request).unwrap().aggregate(&shares);
    let message = build_message(&request.statement);
    let group_key = &group.descriptor.group_key;
    verify_signature(group_key, &message, &Signature(signature.unwrap())).unwrap();
}

#[test]
fn declines_list_without_own_commitment() {
    assert_list_declined(MalformedPackage, |peers, request| {
        request.commitments.remove(0);
        request.commitments.push((10, peers.member_commitments[10]));
    });
}

#[test]
fn declines_short_and_empty_lists() {
    assert_list_declined(MalformedPackage, |_, request| {
        request.commitments.truncate(9)
    });
    assert_list_declined(MalformedPackage, |_, request| request.commitments.clear());
}

#[test]
fn declines_surplus_commitment() {
    assert_list_declined(MalformedPackage, |peers, request| {
        request.commitments.push((10, peers.member_commitments[10]));
    });
}

#[test]
fn declines_repeated_member() {
    assert_list_declined(MalformedPackage, |_, request| {
        request.commitments[1] = request.commitments[0];
    });
}

#[test]
fn declines_unsorted_commitments() {
    assert_list_declined(MalformedPackage, |_, request| {
        request.commitments.swap(3, 4)
    });
}

#[test]
fn declines_member_index_out_of_range() {
    assert_list_declined(MalformedPackage, |_, request| request.commitments[9].0 = 15);
}

#[test]
fn declines_replaced_commitment_point() {
    for point_index in 0..2 {
        let mut harness = start_signer();
        let mut commitment = harness.get_pool(0)[0];
        commitment[point_index] = harness.get_pool(0)[1][point_index];
        let request = (harness.peers).create_request(0, 0, commitment, create_statement("a"));
        let reply = harness.submit_request(0, &request);
        assert_declined(&reply, UnknownCommitment);
        assert_eq!(reply.replacement, None);
    }
}

#[test]
fn declines_own_commitment_under_another_member() {
    assert_list_declined(UnknownCommitment, |peers, request| {
        request.commitments[1].1 = request.commitments[0].1;
        request.commitments[0].1 = peers.member_commitments[1];
    });
}

#[test]
fn declines_point_of_small_order() {
    let mut identity = [0; 32];
    identity[0] = 1;
    assert_list_declined(MalformedPackage, |_, request| {
        request.commitments[4].1[1] = identity;
    });
}

#[test]
fn declines_wrong_challenge_under_valid_header() {
    assert_change_declined(MalformedPackage, |peers, request| {
        request.challenge.0[0] ^= 1;
        peers.sign_header(request);
    });
}

#[test]
fn declines_header_of_another_package() {
    assert_change_declined(InvalidHeader, |_, request| request.request_id.0[0] ^= 1);
}

#[test]
fn declines_round_of_another_coordinator() {
    assert_list_declined(InvalidHeader, |peers, request| {
        request.round_id.coordinator_key = peers.get_coordinator(1);
    });
}

#[test]
fn declines_round_counter_that_a_json_number_may_not_hold() {
    assert_list_declined(InvalidHeader, |_, request| {
        request.round_id.counter = 1 << 53
    });
}

fn bind_round(peers: &Peers, request: &mut SignRequest, group_index: usize, member_bits: u64) {
    request.round_id.counter += RoundId::MIN_BOUND_COUNTER;
    request.round_id = (request.round_id).bind_members(
        peers.get_group(group_index),
        MemberMask::from_bits(member_bits),
    );
    peers.complete_request(request);
}

#[test]
fn signs_a_bound_round_only_for_its_group_and_members() {
    let mut harness = start_signer();
    let mut request = harness.create_request(0, "a");
    bind_round(&harness.peers, &mut request, 0, 0b11_1111_1111);
    expect_share(&harness.submit_request(0, &request));

    for (group_index, member_bits) in [
        (1, 0b11_1111_1111),
        (0, 0b111_1111_1110),
        (0, 0b101_1111_1111),
        (0, 0b111_1111_1111),
    ] {
        assert_change_declined(InvalidHeader, |peers, request| {
            bind_round(peers, request, group_index, member_bits)
        });
    }
}

#[test]
fn declines_unauthorized_statement() {
    assert_list_declined(Unauthorized, |_, request| {
        request.statement = create_statement("other");
    });
}

#[test]
fn declines_unlisted_requester() {
    assert_change_declined(Unauthorized, |_, request| {
        Peers::authorize_request(request, &SigningKey::from_bytes(&[3; 32]));
    });
    assert_change_declined(Unauthorized, |peers, request| {
        Peers::authorize_request(request, &peers.deployment.coordinator_keys[0]);
    });
}

#[test]
fn declines_statement_authorized_for_another_group() {
    assert_list_declined(Unauthorized, |peers, request| {
        request.descriptor_hash = peers.get_group(1).descriptor_hash;
    });
}

#[test]
fn declines_format_that_the_group_does_not_allow() {
    assert_list_declined(Unauthorized, |peers, request| {
        let payload = build_message(&request.statement);
        request.statement = Statement::Raw { payload };
        Peers::authorize_request(request, &peers.deployment.client_key);
    });
}

#[test]
fn declines_invalid_statement() {
    assert_list_declined(MalformedPackage, |peers, request| {
        request.statement = Statement::Dsse {
            payload_type: String::new(),
            payload: vec![1].into(),
        };
        Peers::authorize_request(request, &peers.deployment.client_key);
    });
}

#[test]
fn declines_unknown_group() {
    assert_change_declined(UnknownGroup, |_, request| {
        request.descriptor_hash = Hash([1; 32]);
    });
}

#[test]
fn refuses_to_load_corrupt_share() {
    let peers = create_peers(2);
    let mut shares = peers.deployment.shares[0].clone();
    shares[1].secret[0] ^= 1;
    let key = peers.deployment.signer_keys[0].clone();
    let error = Keyring::new(
        peers.manifest.clone(),
        key,
        &shares,
        &peers.create_approvals(0),
    )
    .err();
    assert!(
        matches!(error, Some(KeyringError::InvalidShare { group, .. }) if &*group == "group-1")
    );
}

#[test]
fn reload_applies_missing_shares_and_requester_lists_per_group() {
    let mut harness = Harness::start(create_peers(3), SignerOptions::default());
    let peers = harness.peers.clone();
    let mut document = peers.deployment.document.clone();
    document.groups[1]
        .requesters
        .retain(|name| &**name != "client-0");
    let manifest = Arc::new(frostproof_protocol::Manifest::new(document).unwrap());
    let key = peers.deployment.signer_keys[0].clone();
    let keyring = Keyring::new(
        manifest,
        key,
        &peers.deployment.shares[0][..2],
        &peers.create_approvals(0),
    )
    .unwrap();
    (harness.signer).handle_reload(harness.now, keyring, Policy::default());

    let [first, second, third] = [0, 1, 2].map(|group_index| {
        let commitment = harness.get_pool(0).pop_front().unwrap();
        let request = peers.create_request(0, group_index, commitment, create_statement("a"));
        harness.submit_request(0, &request)
    });
    expect_share(&first);
    assert_declined(&second, Unauthorized);
    assert_declined(&third, UnknownGroup);
}

#[test]
fn certifies_only_the_groups_own_openpgp_key_and_id() {
    let peers = Arc::new(Peers::new(&DealerOptions {
        group_count: 2,
        formats: vec![Format::Openpgp],
        ..Default::default()
    }));
    let mut harness = Harness::start(peers.clone(), Default::default());
    let mut request_certification = |key_group_index, id_group_index| {
        let statement = Statement::Openpgp(OpenpgpStatement::Certification {
            public_key: peers.get_group(key_group_index).descriptor.group_key,
            user_id: peers.get_group(id_group_index).get_id().clone(),
        });
        let commitment = harness.get_pool(0).pop_front().unwrap();
        harness.submit_request(0, &peers.create_request(0, 0, commitment, statement))
    };
    expect_share(&request_certification(0, 0));
    for reply in [request_certification(1, 0), request_certification(0, 1)] {
        assert_declined(&reply, Unauthorized);
    }
}
