//! A byte stream splits into the same frames however it arrives, each message has one encoding,
//! and no message makes a signer panic or sign anything but the one valid request.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{
    Canonical, ShareEnvelope, Signature, Transcript,
    wire::{
        CaseAnswer, CoordinatorToGateway, CoordinatorToSigner, Dispatch, GatewayToCoordinator,
        GatewayToSigner, HistoryAnswer, HistoryMessage, RoundOutcome, SignRequest,
        SignerToCoordinator, SignerToGateway, decode_message, encode_message,
    },
};
use frostproof_signer::Policy;
use frostproof_transport::split_frames;

use crate::deployment::{PEERS, create_valid_evidence, create_valid_request, start_signer};

const MAX_FRAME_BYTES: usize = 4096;
const MAX_FRAME_COUNT: usize = 8;

static VALID_REQUEST: LazyLock<SignRequest> = LazyLock::new(create_valid_request);

/// Returns whether a frame of `stream` was a message.
pub fn check_input(stream: &[u8]) -> bool {
    let (frames, is_valid) = split_frames([stream], MAX_FRAME_BYTES);
    let chunks = stream.chunks(1 + stream.len() % 7);
    assert_eq!(
        split_frames(chunks, MAX_FRAME_BYTES),
        (frames.clone(), is_valid)
    );

    let mut has_message = false;
    let mut harness = None;
    let create_harness = || start_signer(Policy::default());
    for frame in frames.iter().take(MAX_FRAME_COUNT) {
        assert!(frame.len() <= MAX_FRAME_BYTES);
        has_message |= decode_strictly::<SignerToCoordinator>(frame).is_some()
            | decode_strictly::<SignerToGateway>(frame).is_some()
            | decode_strictly::<HistoryMessage>(frame).is_some()
            | decode_strictly::<HistoryAnswer>(frame).is_some()
            | decode_strictly::<GatewayToCoordinator>(frame).is_some()
            | decode_strictly::<CoordinatorToGateway>(frame).is_some();
        if let Some(message) = decode_strictly(frame) {
            (harness.get_or_insert_with(create_harness)).send_from_gateway(0, message);
        }
        if let Some(message) = decode_strictly::<CoordinatorToSigner>(frame) {
            let harness = harness.get_or_insert_with(create_harness);
            harness.queue_from_coordinator(0, message.clone());
            harness.run_until_idle();
            for reply in harness.replies.drain(..) {
                if let RoundOutcome::Share(envelope) = reply.outcome {
                    assert_signs_valid_package(message.clone(), envelope.body);
                }
            }
        }
    }
    has_message || harness.is_some()
}

/// Packages are compared, because several wire points stand for one commitment.
fn assert_signs_valid_package(message: CoordinatorToSigner, envelope: ShareEnvelope) {
    let requests = match message {
        CoordinatorToSigner::Sign(request) => vec![*request],
        CoordinatorToSigner::SignBatch(batch) => batch.into_requests(),
        CoordinatorToSigner::SignRounds(batch) => batch.into_rounds(),
        _ => panic!("a share without a request"),
    };
    let expected = PEERS.build_header(&VALID_REQUEST);
    assert!(
        requests
            .iter()
            .any(|request| PEERS.build_header(request) == expected)
    );
    assert_eq!(
        Some(envelope.package_hash),
        expected.map(|header| header.body.package_hash)
    );
    assert_eq!(requests[0].authorization, VALID_REQUEST.authorization);
}

fn decode_strictly<T: BorshSerialize + BorshDeserialize>(frame: &[u8]) -> Option<T> {
    let message = decode_message(frame).ok()?;
    assert_eq!(encode_message(&message), frame);
    Some(message)
}

fn encode_frame(message: &impl BorshSerialize) -> Vec<u8> {
    let body = encode_message(message);
    [&(body.len() as u32).to_be_bytes()[..], &body].concat()
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    let request = VALID_REQUEST.clone();
    let case = PEERS.create_case(&request, 1).unwrap();
    let [exclusion, ban] = create_valid_evidence();
    let transcript = Transcript {
        header: case.header,
        package: case.proof.package.clone(),
        envelopes: vec![case.proof.envelope],
    };
    let dispatch = Dispatch {
        request_id: request.request_id,
        descriptor_hash: request.descriptor_hash,
        statement: request.statement.clone(),
        authorization: request.authorization,
        priority: Default::default(),
    };
    vec![
        encode_frame(&GatewayToCoordinator::Dispatch(Box::new(dispatch))),
        encode_frame(&CoordinatorToGateway::Transcript(Box::new(transcript))),
        encode_frame(&CoordinatorToGateway::Signed {
            request_id: request.request_id,
            signature: Signature([1; 64]),
            attempt_count: 1,
            attempts: Vec::new(),
        }),
        encode_frame(&SignerToCoordinator::Reply {
            round_counter: 0,
            outcome: RoundOutcome::Share(case.proof.envelope),
            replacement: Some(PEERS.member_commitments[0]),
        }),
        encode_frame(&SignerToGateway::Headers(vec![case.header])),
        encode_frame(&SignerToGateway::CaseAnswer {
            case_id: case.proof.compute_hash(),
            answer: CaseAnswer::Abstain,
        }),
        [
            encode_frame(&GatewayToSigner::Leader {
                term: 2,
                evidence_ids: vec![ban.compute_hash()],
            }),
            encode_frame(&GatewayToSigner::Evidence(ban)),
        ]
        .concat(),
        encode_frame(&GatewayToSigner::Evidence(exclusion)),
        encode_frame(&GatewayToSigner::Case(Box::new(case))),
        [
            encode_frame(&CoordinatorToSigner::RequestCommitments { count: 1 }),
            encode_frame(&CoordinatorToSigner::Sign(Box::new(request))),
        ]
        .concat(),
    ]
}
