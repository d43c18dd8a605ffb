//! From commitment lists to binding factors, group commitments and challenges.

use std::ops::Range;
use std::rc::Rc;

use curve25519_dalek::Scalar;

use super::{Hint, OwnPoints, Round, process_successes};
use crate::commitment::decode_commitments;
use crate::curve::{
    Arithmetic, ENCODED_IDENTITY, HintedPoint, MIN_BUCKET_TERM_COUNT, with_backend,
};
use crate::participant::create_participants;
use crate::scalar::derive_weights;
use crate::simd::LANE_COUNT;
use crate::{Error, KeyShare, Result, WireCommitment, hash};

/// The hints of the binding sum precede those of the wire points.
const SUM_HINT_COUNT: usize = 2;

/// One input of [`build_rounds`].
#[derive(Clone, Copy)]
pub struct RoundInput<'a> {
    group_key: &'a [u8; 32],
    message: &'a [u8],
    participants: &'a [([u8; 32], WireCommitment)],
    own_identifier: Option<[u8; 32]>,
    hints: &'a [Hint],
}

impl<'a> RoundInput<'a> {
    /// `participants` are sorted by the scalar value of the identifier. The round will have hints.
    pub fn new(
        group_key: &'a [u8; 32],
        message: &'a [u8],
        participants: &'a [([u8; 32], WireCommitment)],
    ) -> Self {
        Self {
            group_key,
            message,
            participants,
            own_identifier: None,
            hints: &[],
        }
    }

    /// Like `new`, but prepares the self-check of `key_share`, and reads `hints`, which may be untrusted.
    pub fn for_signer(
        key_share: &'a KeyShare,
        message: &'a [u8],
        participants: &'a [([u8; 32], WireCommitment)],
        hints: &'a [Hint],
    ) -> Self {
        Self {
            own_identifier: Some(key_share.get_identifier()),
            hints,
            ..Self::new(&key_share.group_key, message, participants)
        }
    }

    fn list_wire_commitments(&self) -> impl Iterator<Item = [HintedPoint; 2]> {
        self.participants.iter().enumerate().map(|(index, entry)| {
            [0, 1].map(|offset| HintedPoint {
                encoding: entry.1[offset],
                x_hint: *(self.hints.get(SUM_HINT_COUNT + 2 * index + offset))
                    .unwrap_or(&HintedPoint::NO_HINT),
            })
        })
    }

    fn get_claimed_binding_sum(&self) -> Option<HintedPoint> {
        Some(HintedPoint {
            encoding: *self.hints.first()?,
            x_hint: *self.hints.get(1).unwrap_or(&HintedPoint::NO_HINT),
        })
    }

    /// Returns a round that has only its identifiers and wire commitments.
    fn start_round(&self) -> Result<Round> {
        let own_points = self.own_identifier.map(|identifier| {
            let index = self
                .participants
                .iter()
                .position(|entry| entry.0 == identifier);
            Ok(OwnPoints {
                index: index.ok_or(Error::MissingIdentifier)?,
                x_hints: [HintedPoint::NO_HINT; 2],
                commitment_share: None,
            })
        });
        Ok(Round {
            own_points: own_points.transpose()?,
            group_key: *self.group_key,
            participants: create_participants(self.participants)?,
            group_commitment: [0; 32],
            challenge: Scalar::ZERO,
            message_digest: [0; 64],
            challenge_digest: [0; 64],
            hints: Vec::new(),
        })
    }
}

/// A round whose commitments are decoded.
struct Draft<'a, P> {
    input: &'a RoundInput<'a>,
    round: Round,
    /// The wire points of all rounds that were decoded together.
    shared_points: Rc<Vec<P>>,
    pair_indices: Range<usize>,
}

impl<P> Draft<'_, P> {
    /// Sums of these are multiplied by the cofactor last, which also removes their torsion.
    fn get_wire_points(&self) -> &[[P; 2]] {
        &self.shared_points.as_chunks().0[self.pair_indices.clone()]
    }

    fn list_binding_terms(&self) -> impl Iterator<Item = (Scalar, &P)> {
        (self.round.participants.iter().zip(self.get_wire_points()))
            .map(|(entry, pair)| (entry.binding_factor, &pair[1]))
    }
}

/// Returns one round or error per input.
pub fn build_rounds(inputs: &[RoundInput]) -> Vec<Result<Round>> {
    with_backend!(|backend| {
        // These chunks fill the lanes, and their buffers stay in the cache.
        let mut drafts = Vec::with_capacity(inputs.len());
        for inputs in inputs.chunks(LANE_COUNT) {
            let rounds = inputs.iter().map(|input| Ok((input, input.start_round()?)));
            drafts.extend(process_successes(rounds, |rounds| {
                decode_rounds(backend, rounds)
            }));
        }
        process_successes(drafts, |mut drafts| {
            compute_group_commitments(backend, &mut drafts);
            compute_challenges(backend, drafts)
        })
    })
}

fn decode_rounds<'a, A: Arithmetic>(
    backend: A,
    rounds: Vec<(&'a RoundInput<'a>, Round)>,
) -> Vec<Result<Draft<'a, A::Point>>> {
    let pair_count = rounds
        .iter()
        .map(|(_, round)| round.participants.len())
        .sum();
    let mut wire_commitments = Vec::with_capacity(pair_count);
    for (input, _) in &rounds {
        wire_commitments.extend(input.list_wire_commitments());
    }
    let (points, commitments) = decode_commitments(backend, &mut wire_commitments);
    let (points, mut offset) = (Rc::new(points), 0);
    let create_draft = |(input, mut round): (_, Round)| {
        let pair_indices = offset..offset + round.participants.len();
        offset = pair_indices.end;
        for (index, commitment) in commitments[pair_indices.clone()].iter().enumerate() {
            let [hiding, binding] = commitment.as_ref().map_err(|error| *error)?;
            round.participants[index].encoded_commitment = [hiding.encoding, binding.encoding];
            if let Some(own) = round.own_points.as_mut().filter(|own| own.index == index) {
                own.x_hints = [hiding.x_hint, binding.x_hint];
            }
        }
        let wire_points = wire_commitments[pair_indices.clone()].as_flattened();
        if round.own_points.is_none() && wire_points[0].x_hint != HintedPoint::NO_HINT {
            let x_hints = wire_points.iter().map(|point| point.x_hint);
            round.hints = [HintedPoint::NO_HINT; SUM_HINT_COUNT]
                .into_iter()
                .chain(x_hints)
                .collect();
        }
        Ok(Draft {
            input,
            round,
            shared_points: points.clone(),
            pair_indices,
        })
    };
    let mut drafts: Vec<_> = rounds.into_iter().map(create_draft).collect();
    compute_binding_factors(backend, drafts.iter_mut().flatten().collect());
    drafts
}

fn compute_binding_factors<A: Arithmetic>(backend: A, mut drafts: Vec<&mut Draft<A::Point>>) {
    let digests = hash::hash_messages(backend, drafts.iter().map(|draft| draft.input.message));
    for (draft, digest) in drafts.iter_mut().zip(digests) {
        draft.round.message_digest = digest;
    }
    let inputs: Vec<_> = (drafts.iter())
        .map(|draft| {
            draft
                .round
                .get_binding_input(0..draft.round.participants.len())
        })
        .collect();
    let factors = hash::compute_binding_factors(backend, &inputs);
    let participants = drafts
        .into_iter()
        .flat_map(|draft| &mut draft.round.participants);
    for (participant, factor) in participants.zip(factors) {
        participant.binding_factor = factor;
    }
}

/// Returns the claimed binding sum of each round that has one, or none at all if one of them is wrong
/// or they are too few to gain from a batch check.
fn verify_claimed_binding_sums<A: Arithmetic>(
    backend: A,
    drafts: &[Draft<A::Point>],
) -> Vec<Option<A::Point>> {
    let mut verified_sums = vec![None; drafts.len()];
    let (indices, mut claims): (Vec<_>, Vec<_>) = (drafts.iter().enumerate())
        .filter_map(|(index, draft)| Some((index, draft.input.get_claimed_binding_sum()?)))
        .unzip();
    let term_count = indices
        .iter()
        .map(|index| drafts[*index].pair_indices.len() + 1)
        .sum();
    if term_count < MIN_BUCKET_TERM_COUNT {
        return verified_sums;
    }
    // An invalid encoding yields the identity, which is checked like any other claim.
    let (sums, _) = backend.decode_points(&mut claims);
    // One binding factor is a hash of everything that the true sum depends on.
    let transcript = (indices.iter().zip(&claims)).flat_map(|(index, claim)| {
        [
            drafts[*index].round.participants[0]
                .binding_factor
                .as_bytes(),
            &claim.encoding,
        ]
    });
    let mut terms = Vec::with_capacity(term_count);
    for ((index, sum), weight) in indices.iter().zip(&sums).zip(derive_weights(transcript)) {
        let negated_weight = -weight;
        terms.push((weight, sum));
        terms.extend(
            (drafts[*index].list_binding_terms())
                .map(|(factor, point)| (negated_weight * factor, point)),
        );
    }
    if backend.is_sum_small_order(terms) {
        for (index, sum) in indices.into_iter().zip(sums) {
            verified_sums[index] = Some(sum);
        }
    }
    verified_sums
}

/// `compute_group_commitment` of section 4.5, with the by-products that the round keeps.
fn compute_group_commitments<A: Arithmetic>(backend: A, drafts: &mut [Draft<A::Point>]) {
    let verified_sums = verify_claimed_binding_sums(backend, drafts);
    let has_idle_lanes =
        drafts.len() <= A::MAX_SPLIT_ROUND_COUNT && verified_sums.iter().all(Option::is_none);
    let get_split_index = |round: &Round| Some(round.own_points.filter(|_| has_idle_lanes)?.index);

    let mut term_lists = Vec::with_capacity(drafts.len() + 1);
    for (draft, _) in drafts
        .iter()
        .zip(&verified_sums)
        .filter(|entry| entry.1.is_none())
    {
        let mut terms: Vec<_> = draft.list_binding_terms().collect();
        let own_terms = get_split_index(&draft.round).map(|index| vec![terms.swap_remove(index)]);
        term_lists.push(terms);
        term_lists.extend(own_terms);
    }
    let computed_sums = backend.sum_products(&term_lists);
    let mut computed_sums = computed_sums.iter();
    let mut take_sum = || computed_sums.next().expect("each list has a sum");

    let (mut point_lists, mut hinted_sums) = (Vec::with_capacity(drafts.len() + 1), Vec::new());
    for (draft, verified_sum) in drafts.iter().zip(&verified_sums) {
        let binding_sum = verified_sum.as_ref().unwrap_or_else(&mut take_sum);
        let wire_points = draft.get_wire_points();
        let own_points =
            get_split_index(&draft.round).map(|index| vec![&wire_points[index][0], take_sum()]);
        let own_binding_term = own_points.as_ref().map(|points| points[1]);
        let hiding_points = wire_points.iter().map(|pair| &pair[0]);
        point_lists.push(
            hiding_points
                .chain([binding_sum])
                .chain(own_binding_term)
                .collect(),
        );
        point_lists.extend(own_points);
        if !draft.round.hints.is_empty() {
            hinted_sums.push(*binding_sum);
        }
    }
    let mut points = backend.multiply_by_cofactor(&backend.sum_points(&point_lists));
    points.extend(hinted_sums);
    let encoded_points = backend.encode_points(&points);

    let (commitments, hinted_sums) = encoded_points.split_at(point_lists.len());
    let mut commitments = commitments.iter().map(|point| point.encoding);
    let mut hinted_sums = hinted_sums.iter();
    for Draft { round, .. } in drafts {
        round.group_commitment = commitments.next().expect("each list has a sum");
        if let Some(own) = round.own_points.as_mut().filter(|_| has_idle_lanes) {
            own.commitment_share = commitments.next();
        }
        if let Some(hints) = round.hints.first_chunk_mut::<SUM_HINT_COUNT>() {
            let sum = hinted_sums.next().expect("each round with hints has a sum");
            *hints = [sum.encoding, sum.x_hint];
        }
    }
}

fn compute_challenges<A: Arithmetic>(
    backend: A,
    drafts: Vec<Draft<A::Point>>,
) -> Vec<Result<Round>> {
    let inputs = (drafts.iter()).map(|draft| {
        (
            &draft.round.group_commitment,
            &draft.round.group_key,
            draft.input.message,
        )
    });
    let digests = hash::compute_challenge_digests(backend, inputs);
    let finish_round = |(Draft { round, .. }, challenge_digest)| match round.group_commitment {
        ENCODED_IDENTITY => Err(Error::IdentityGroupCommitment),
        _ => Ok(Round {
            challenge: Scalar::from_bytes_mod_order_wide(&challenge_digest),
            challenge_digest,
            ..round
        }),
    };
    drafts.into_iter().zip(digests).map(finish_round).collect()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;
    use curve25519_dalek::{EdwardsPoint, traits::Identity};

    use super::*;
    use crate::NonceGenerator;

    /// Returns whether the claims of a batch are accepted after `errors` are added to the first ones.
    fn are_claims_accepted(errors: &[EdwardsPoint]) -> bool {
        let decode = |encoding| CompressedEdwardsY(encoding).decompress().unwrap();
        let nonces =
            NonceGenerator::new(&[1; 32]).generate(MIN_BUCKET_TERM_COUNT / 2, &mut rand::rng());
        let cases = Vec::from_iter(nonces.iter().enumerate().map(|(index, nonce)| {
            let participants = [(Scalar::ONE.to_bytes(), nonce.get_commitment())];
            let round = Round::from_wire(&[9; 32], b"", &participants).unwrap();
            let sum = round.participants[0].binding_factor * decode(participants[0].1[1]);
            let claim = sum + errors.get(index).unwrap_or(&EdwardsPoint::identity());
            (participants, round, [claim.compress().0])
        }));
        let inputs = Vec::from_iter(cases.iter().map(|(participants, _, hints)| RoundInput {
            hints,
            ..RoundInput::new(&[9; 32], b"", participants)
        }));
        let is_accepted = with_backend!(|backend| {
            let rounds = inputs
                .iter()
                .map(|input| (input, input.start_round().unwrap()));
            let drafts = Vec::from_iter(
                decode_rounds(backend, rounds.collect())
                    .into_iter()
                    .flatten(),
            );
            (verify_claimed_binding_sums(backend, &drafts).iter()).any(Option::is_some)
        });
        for (round, case) in build_rounds(&inputs).into_iter().zip(&cases) {
            assert_eq!(round.unwrap().challenge, case.1.challenge);
        }
        is_accepted
    }

    #[test]
    fn only_claims_that_yield_the_true_group_commitment_are_accepted() {
        let (zero, error) = (
            EdwardsPoint::identity(),
            EdwardsPoint::mul_base(&Scalar::ONE),
        );
        assert!(are_claims_accepted(&[]));
        assert!(are_claims_accepted(&EIGHT_TORSION));
        for errors in [
            &[error][..],
            &[zero, error],
            &[error, -error],
            &[zero, error, -error],
        ] {
            assert!(!are_claims_accepted(errors));
        }
    }
}
