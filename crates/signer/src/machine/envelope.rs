//! The only code that signs a share envelope.

use std::hint::black_box;

use frostproof_frost::{Error, Nonce, ShareInput, WrappedShare, sign_rounds};
use frostproof_protocol::{Canonical, ScalarBytes, ShareEnvelope, Signature, Signed};

use super::verification::VerifiedRound;
use crate::Keyring;

struct SignedEnvelope(Signed<ShareEnvelope>);

impl WrappedShare for SignedEnvelope {
    fn get_identifier_and_share(&self) -> ([u8; 32], [u8; 32]) {
        (self.0.body.identifier.0, self.0.body.share.0)
    }
}

/// Returns one result per round, in order. The rounds may be of any groups and links.
///
/// The self-check runs last, on the bytes that the operator key signed, because those are what a
/// judge sees. A corrupt package hash needs no check: no package matches it, so it proves nothing.
pub(super) fn create_envelopes(
    keyring: &Keyring,
    rounds: Vec<(&VerifiedRound, Nonce)>,
) -> Vec<Result<Signed<ShareEnvelope>, Error>> {
    let (rounds, inputs): (Vec<_>, Vec<_>) = (rounds.into_iter())
        .map(|(round, nonce)| {
            let membership = &keyring.memberships[&round.package.descriptor_hash];
            let input = ShareInput {
                round: &round.round,
                nonce,
                key_share: (membership.key_share.as_ref())
                    .expect("a verified round has a key share"),
            };
            ((round, membership), input)
        })
        .unzip();
    let sign_envelope = |index: usize, share| {
        let (round, membership) = rounds[index];
        let bytes = ShareEnvelope {
            package_hash: round.header.body.package_hash,
            identifier: membership.identifier,
            share: ScalarBytes(share),
        }
        .to_canonical_bytes();
        let signature = Signature(keyring.message_signer.sign(&bytes));
        let body = ShareEnvelope::from_canonical_bytes(black_box(&bytes)).map_err(|_| {
            Error::SelfCheckFailed {
                subject: "envelope",
            }
        })?;
        Ok(SignedEnvelope(Signed { body, signature }))
    };
    (sign_rounds(inputs, sign_envelope).into_iter())
        .map(|result| Ok(result?.0))
        .collect()
}

#[cfg(test)]
mod tests {
    use frostproof_dealer::DealerOptions;
    use frostproof_evidence::{Verdict, judge_share};
    use frostproof_frost::NonceGenerator;
    use frostproof_protocol::InvalidShareProof;

    use super::*;
    use crate::{
        fixture::{Peers, create_statement},
        keyring::Membership,
        machine::{owner_queue::Owner, verification::verify_messages},
    };

    /// The fields of `frostproof_frost::Round` are covered in its own crate.
    #[test]
    fn corrupt_waiting_round_is_never_convicted() {
        let faults: [fn(&mut VerifiedRound, &mut Membership); 11] = [
            |_, _| {},
            |_, membership| membership.identifier.0[0] ^= 2,
            |_, membership| membership.member_index ^= 1,
            |round, _| round.commitment_index ^= 1,
            |round, _| round.header.body.package_hash.0[0] ^= 1,
            |round, _| round.package.challenge.0[0] ^= 1,
            |round, _| round.package.round_id.counter ^= 1,
            |round, _| round.package.message.truncate(1),
            |round, _| round.package.commitments[0].hiding.0[0] ^= 1,
            |round, _| round.package.commitments[0].binding.0[0] ^= 1,
            |round, _| round.package.commitments[1].identifier.0[0] ^= 1,
        ];
        let peers = Peers::new(&DealerOptions::default());
        for (index, inject_fault) in faults.into_iter().enumerate() {
            let mut keyring = peers.create_keyring(0);
            let nonce = (NonceGenerator::new(&[1; 32]).generate(1, &mut rand::rng())).remove(0);
            let request = peers.create_request(0, 0, nonce.get_commitment(), create_statement("a"));
            let owner = Owner {
                coordinator: peers.get_coordinator(0),
                group: request.descriptor_hash,
            };
            let verification = verify_messages(
                &keyring,
                &Default::default(),
                vec![(owner, vec![request.clone()])],
            )
            .remove(0);
            let mut round = verification.batch.unwrap().rounds.remove(0);
            let sent_package = round.package.clone();
            let membership = keyring.memberships.get_mut(&request.descriptor_hash);
            inject_fault(
                &mut round,
                membership.and_then(std::sync::Arc::get_mut).unwrap(),
            );
            let result = create_envelopes(&keyring, vec![(&round, nonce)]).remove(0);
            let verdicts = result.map(|envelope| {
                [sent_package, round.package].map(|package| {
                    judge_share(peers.get_group(0), &InvalidShareProof { package, envelope })
                })
            });
            assert!(index > 0 || matches!(verdicts, Ok([Verdict::Valid, _])));
            let mut verdicts = verdicts.iter().flatten();
            assert!(
                !verdicts.any(|verdict| matches!(verdict, Verdict::Invalid(_))),
                "fault {index}"
            );
        }
    }
}
