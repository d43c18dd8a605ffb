//! Corrupts each stored value of a round that waits for its nonce. No invalid share may result.

use std::sync::LazyLock;

use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{SeedableRng, rngs::StdRng};

use super::{OwnPoints, Round, ShareInput, sign_rounds};
use crate::curve::Key;
use crate::participant::Participant;
use crate::{Error, KeyShare, Nonce, NonceGenerator, Result, get_backend_name};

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
        participants,
        group_commitment,
        challenge,
        message_digest,
        challenge_digest,
        own_points,
        // A signer's round has none.
        hints: _,
    } = round;
    let OwnPoints {
        index,
        x_hints,
        commitment_share,
    } = own_points.as_mut().unwrap();
    if bit_index < 8 {
        *index ^= 1 << bit_index;
        return Some("own_points.index");
    }
    bit_index -= 8;
    let (mut scalars, mut fields) = (vec![("challenge", challenge)], Vec::<(_, &mut [u8])>::new());
    for participant in participants {
        let Participant {
            identifier,
            wire_commitment,
            encoded_commitment,
            binding_factor,
        } = participant;
        scalars.push(("binding_factor", binding_factor));
        fields.push(("identifier", identifier));
        fields.push(("wire_commitment", wire_commitment.as_flattened_mut()));
        fields.push(("encoded_commitment", encoded_commitment.as_flattened_mut()));
    }
    if let Some((name, scalar)) = scalars.get_mut(bit_index / 256) {
        let mut bytes = scalar.to_bytes();
        flip_bit(&mut bytes, bit_index % 256);
        **scalar = Scalar::from_bytes_mod_order(bytes);
        return Some(name);
    }
    bit_index -= 256 * scalars.len();
    fields.extend([
        ("group_key", group_key.as_mut_slice()),
        ("group_commitment", group_commitment),
        ("message_digest", message_digest),
        ("challenge_digest", challenge_digest),
        ("own_points.x_hints", x_hints.as_flattened_mut()),
        (
            "own_points.commitment_share",
            commitment_share.as_mut_slice().as_flattened_mut(),
        ),
    ]);
    for (name, bytes) in fields {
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

/// Returns the round as it is built alone, and as it is built in a batch. Their checks differ.
fn create_both_rounds(nonce_indices: [usize; 3]) -> ([Round; 2], KeyShare) {
    let (round, key_share) = create_round(nonce_indices);
    let mut batched_round = round.clone();
    let commitment_share = (batched_round.own_points.as_mut().unwrap())
        .commitment_share
        .take();
    assert_eq!(commitment_share.is_none(), get_backend_name() == "portable");
    ([round, batched_round], key_share)
}

/// Signs `input` between two sound rounds, whose weighted sum it joins. They must not be affected.
fn sign_among_others(
    input: ShareInput,
    mut wrap: impl FnMut([u8; 32]) -> [[u8; 32]; 2],
) -> Result<[u8; 32]> {
    static OTHER: LazyLock<(Round, KeyShare, [u8; 32])> = LazyLock::new(|| {
        let ([_, round], key_share) = create_both_rounds([2, 1, 0]);
        let share = round.sign(generate_own_nonce(), &key_share).unwrap();
        (round, key_share, share)
    });
    let (round, key_share, expected) = &*OTHER;
    let create_other = || ShareInput {
        round,
        nonce: generate_own_nonce(),
        key_share,
    };
    let results = sign_rounds(
        vec![create_other(), input, create_other()],
        |index, share| {
            Ok(if index == 1 {
                wrap(share).into()
            } else {
                (key_share.get_identifier(), share)
            })
        },
    );
    let shares: Vec<_> = results.into_iter().map(|result| Ok(result?.1)).collect();
    assert_eq!([shares[0], shares[2]], [Ok(*expected); 2]);
    shares[1]
}

fn sign_round(round: &Round, nonce: Nonce, key_share: &KeyShare) -> Result<[u8; 32]> {
    sign_among_others(
        ShareInput {
            round,
            nonce,
            key_share,
        },
        |share| [key_share.get_identifier(), share],
    )
}

const INVALID_SHARE: Result<[u8; 32]> = Err(Error::SelfCheckFailed {
    subject: "signature share",
});

#[test]
fn flipped_bit_yields_the_valid_share_or_none() {
    let (rounds, key_share) = create_both_rounds([0, 1, 2]);
    let expected = rounds[0].sign(generate_own_nonce(), &key_share).unwrap();
    for round in rounds {
        assert_eq!(
            sign_round(&round, generate_own_nonce(), &key_share),
            Ok(expected)
        );
        for bit_index in 0.. {
            let mut corrupt_round = round.clone();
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
fn corrupt_secret_yields_no_share() {
    for errors in [[1u8, 0, 0], [0, 1, 0], [0, 0, 1]] {
        let (rounds, mut key_share) = create_both_rounds([0, 1, 2]);
        **key_share.secret_share += Scalar::from(errors[2]);
        for round in rounds {
            let mut nonce = generate_own_nonce();
            nonce.scalars[0] += Scalar::from(errors[0]);
            nonce.scalars[1] += Scalar::from(errors[1]);
            assert_eq!(sign_round(&round, nonce, &key_share), INVALID_SHARE);
        }
    }
}

/// The share then implies the negated commitment share, which has the same y coordinate.
#[test]
fn negated_nonce_yields_no_share() {
    let (rounds, key_share) = create_both_rounds([0, 1, 2]);
    for round in rounds {
        let mut nonce = generate_own_nonce();
        **nonce.scalars = nonce.scalars.map(|scalar| -scalar);
        assert_eq!(sign_round(&round, nonce, &key_share), INVALID_SHARE);
    }
}

#[test]
fn corrupt_verifying_share_yields_no_share() {
    let (rounds, mut key_share) = create_both_rounds([0, 1, 2]);
    for encoding in [rounds[0].group_commitment, Scalar::from(2u8).to_bytes()] {
        key_share.verifying_share = Key::new(encoding);
        for round in &rounds {
            assert_eq!(
                sign_round(round, generate_own_nonce(), &key_share),
                INVALID_SHARE
            );
        }
    }
}

/// A fault negates one of the member's points while the round is built, and the coordinator has
/// predicted it. The package then lists a commitment that the nonce does not have.
#[test]
fn point_corrupted_during_decoding_yields_no_share() {
    let key_share = create_key_share(IDENTIFIERS[OWN_INDEX]);
    for offset in 0..2 {
        let mut commitment = generate_own_nonce().get_commitment();
        commitment[offset][31] ^= 0x80;
        let participants = [(key_share.get_identifier(), commitment)];
        let mut round = Round::from_wire_for_signer(&key_share, b"", &participants).unwrap();
        round.participants[0].wire_commitment = generate_own_nonce().get_commitment();
        assert_eq!(
            sign_round(&round, generate_own_nonce(), &key_share),
            INVALID_SHARE
        );
        round.own_points.as_mut().unwrap().commitment_share = None;
        assert_eq!(
            sign_round(&round, generate_own_nonce(), &key_share),
            INVALID_SHARE
        );
    }
}

#[test]
fn bit_flipped_during_wrapping_yields_no_share() {
    let (rounds, key_share) = &create_both_rounds([0, 1, 2]);
    for round in rounds {
        for bit_index in 0..512 {
            let input = ShareInput {
                round,
                nonce: generate_own_nonce(),
                key_share,
            };
            let result = sign_among_others(input, |share| {
                let mut fields = [key_share.get_identifier(), share];
                flip_bit(fields.as_flattened_mut(), bit_index);
                fields
            });
            assert!(result.is_err(), "bit {bit_index}");
        }
    }
}

/// A stuck bit can raise one share and lower another by the same amount.
#[test]
fn errors_that_cancel_yield_no_share() {
    let ([_, round], key_share) = &create_both_rounds([0, 1, 2]);
    let inputs = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE].map(|error| {
        let mut nonce = generate_own_nonce();
        nonce.scalars[0] += error;
        ShareInput {
            round,
            nonce,
            key_share,
        }
    });
    let results = sign_rounds(inputs.into(), |_, share| {
        Ok((key_share.get_identifier(), share))
    });
    assert_eq!(
        Vec::from_iter(results.iter().map(Result::is_ok)),
        [true, false, false]
    );
}

/// The coordinator lists the member's commitment twice, so the nonce matches the wrong entry too.
#[test]
fn corrupt_identifier_of_the_key_share_yields_no_share() {
    let (rounds, key_share) = &create_both_rounds([1, 1, 2]);
    let corrupt_key_share = &create_key_share(IDENTIFIERS[OWN_INDEX] ^ 1);
    for round in rounds {
        let input = ShareInput {
            round,
            nonce: generate_own_nonce(),
            key_share: corrupt_key_share,
        };
        assert!(sign_among_others(input, |share| [key_share.get_identifier(), share]).is_err());
    }
}
