//! Hints travel only in a `RoundBatch`, and a receiver keeps no more than it can use.

use frostproof_protocol::wire::{RoundBatch, SignRequest, TrafficClass};
use frostproof_protocol::*;

/// Two consecutive rounds belong to one request, and each has one commitment.
fn create_rounds(hint_count: u8) -> Vec<SignRequest> {
    let create_round = |index: u8| SignRequest {
        descriptor_hash: Hash([1; 32]),
        round_id: RoundId {
            coordinator_key: PublicKey([2; 32]),
            boot_id: BootId([3; 16]),
            counter: index.into(),
        },
        request_id: RequestId([index / 2; 16]),
        statement: Statement::Raw {
            payload: vec![4].into(),
        },
        authorization: RequesterSignature {
            requester_key: PublicKey([5; 32]),
            signature: Signature([6; 64]),
        },
        commitments: vec![(0, [[7; 32]; 2])],
        challenge: ScalarBytes([8; 32]),
        header_signature: Signature([9; 64]),
        hints: Vec::from_iter((0..hint_count).map(|offset| [10 * index + offset; 32])),
    };
    (0..5).map(create_round).collect()
}

fn receive_rounds(batch: &RoundBatch) -> Vec<SignRequest> {
    let batch: RoundBatch = borsh::from_slice(&borsh::to_vec(batch).unwrap()).unwrap();
    batch.into_rounds()
}

#[test]
fn each_round_keeps_its_useful_hints() {
    for hint_count in [0, 1, 4, 9] {
        let batch = RoundBatch::new(TrafficClass::Backfill, create_rounds(hint_count));
        assert_eq!(receive_rounds(&batch), create_rounds(hint_count.min(4)));
        assert_eq!(
            receive_rounds(&batch.strip_hints()),
            create_rounds(hint_count.min(1))
        );
    }
}

#[test]
fn hints_do_not_change_the_messages_of_release_0_3_0() {
    let [hinted, plain] =
        [4, 0].map(|hint_count| borsh::to_vec(&create_rounds(hint_count)).unwrap());
    assert_eq!(hinted, plain);
}
