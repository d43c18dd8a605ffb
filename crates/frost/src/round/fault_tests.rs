//! Corrupts each stored value of a round that waits for its nonce. No invalid share may result.

use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{SeedableRng, rngs::StdRng};

use super::Round;
use crate::{KeyShare, Nonce, NonceGenerator, get_backend_name};

const OWN_INDEX: usize = 1;
const IDENTIFIERS: [u8; 3] = [2, 3, 7];

/// Returns the same nonces on each call.
fn generate_nonces() -> Vec<Nonce> {
    NonceGenerator::new(&[1; 32]).generate(IDENTIFIERS.len(), &mut StdRng::seed_from_u64(1))
}

fn create_key_share(identifier: u8) -> KeyShare {
    let (identifier, secret) = (Scalar::from(identifier), Scalar::from(5u8));
    let key = EdwardsPoint::mul_base(&secret).compress().0;
    KeyShare::new(identifier.as_bytes(), secret.as_bytes(), &key, &key).unwrap()
}

/// Participant `i` commits to the nonce with the index `nonce_indices[i]`.
fn create_round(nonce_indices: [usize; 3]) -> (Round, KeyShare) {
    let (key_share, nonces) = (create_key_share(IDENTIFIERS[OWN_INDEX]), generate_nonces());
    let participants: Vec<_> = (IDENTIFIERS.into_iter().zip(nonce_indices))
        .map(|(id, index)| (Scalar::from(id).to_bytes(), nonces[index].get_commitment()))
        .collect();
    let round = Round::from_wire_for_signer(&key_share, b"message", &participants).unwrap();
    (round, key_share)
}

fn flip_bit(bytes: &mut [u8], bit_index: usize) {
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
}

/// Flips one bit in the concatenation of all scalars and byte strings, and returns the name of its
/// field. The pattern lists every field, so a new one does not compile until it is covered.
fn flip_stored_bit(round: &mut Round, mut bit_index: usize) -> Option<&'static str> {
    let Round {
        group_key,
        identifiers,
        wire_commitments,
        encoded_commitments,
        binding_factors,
        group_commitment,
        challenge,
        message_digest,
        challenge_digest,
        // `corrupt_point_yields_no_share` covers these.
        commitments: _,
        binding_term: _,
    } = round;
    for (name, scalars) in [
        ("challenge", std::slice::from_mut(challenge)),
        ("binding_factors", binding_factors),
        ("identifiers", identifiers),
    ] {
        if let Some(scalar) = scalars.get_mut(bit_index / 256) {
            let mut bytes = scalar.to_bytes();
            flip_bit(&mut bytes, bit_index % 256);
            *scalar = Scalar::from_bytes_mod_order(bytes);
            return Some(name);
        }
        bit_index -= 256 * scalars.len();
    }
    let [wire_bytes, encoded_bytes] = [wire_commitments, encoded_commitments]
        .map(|list| list.as_flattened_mut().as_flattened_mut());
    for (name, bytes) in [
        ("wire_commitments", wire_bytes),
        ("encoded_commitments", encoded_bytes),
        ("group_key", group_key),
        ("group_commitment", group_commitment),
        ("message_digest", message_digest),
        ("challenge_digest", challenge_digest),
    ] {
        if bit_index < 8 * bytes.len() {
            flip_bit(bytes, bit_index);
            return Some(name);
        }
        bit_index -= 8 * bytes.len();
    }
    None
}

fn generate_own_nonce() -> Nonce {
    generate_nonces().remove(OWN_INDEX)
}

#[test]
fn flipped_bit_yields_the_valid_share_or_none() {
    let (round, key_share) = create_round([0, 1, 2]);
    let expected = round.sign(generate_own_nonce(), &key_share).unwrap();
    // Only the IFMA backend stores a binding term.
    for binding_term in [round.binding_term, None] {
        for bit_index in 0.. {
            let mut corrupt_round = Round {
                binding_term,
                ..round.clone()
            };
            let Some(field) = flip_stored_bit(&mut corrupt_round, bit_index) else {
                break;
            };
            if let Ok(share) = corrupt_round.sign(generate_own_nonce(), &key_share) {
                assert_eq!(share, expected, "bit {bit_index}, in {field}");
            }
        }
    }
}

#[test]
fn corrupt_point_yields_no_share() {
    let (round, key_share) = create_round([0, 1, 2]);
    let other_point = round.commitments[0][0];
    let mut corrupt_rounds = [round.clone(), round];
    corrupt_rounds[0].commitments[OWN_INDEX][0] = other_point;
    corrupt_rounds[1].commitments[OWN_INDEX][1] = other_point;
    corrupt_rounds[1].binding_term = None;
    for corrupt_round in corrupt_rounds {
        assert!(
            corrupt_round
                .sign(generate_own_nonce(), &key_share)
                .is_err()
        );
    }
}

/// The IFMA backend stores the binding term. The portable one computes it from the binding commitment.
#[test]
fn corrupt_source_of_the_binding_term_yields_no_share() {
    let (mut round, key_share) = create_round([0, 1, 2]);
    let other_point = round.commitments[0][0];
    let is_portable = get_backend_name() == "portable";
    assert_eq!(round.binding_term.is_none(), is_portable);
    match &mut round.binding_term {
        Some((_, point)) => *point = other_point,
        None => round.commitments[OWN_INDEX][1] = other_point,
    }
    assert!(round.sign(generate_own_nonce(), &key_share).is_err());
}

#[test]
fn bit_flipped_during_wrapping_yields_no_share() {
    let (round, key_share) = create_round([0, 1, 2]);
    for bit_index in 0..512 {
        let result = round.sign_and_wrap(generate_own_nonce(), &key_share, |share| {
            let mut fields = [key_share.get_identifier(), share];
            flip_bit(fields.as_flattened_mut(), bit_index);
            Ok((fields[0], fields[1]))
        });
        assert!(result.is_err(), "bit {bit_index}");
    }
}

/// The coordinator lists the member's commitment twice, so the nonce matches the wrong entry too.
#[test]
fn corrupt_identifier_of_the_key_share_yields_no_share() {
    let (mut round, key_share) = create_round([1, 1, 2]);
    round.binding_term = None;
    let corrupt_key_share = create_key_share(IDENTIFIERS[OWN_INDEX] ^ 1);
    let wrap = |share| Ok((key_share.get_identifier(), share));
    assert!(
        round
            .sign_and_wrap(generate_own_nonce(), &corrupt_key_share, wrap)
            .is_err()
    );
}
