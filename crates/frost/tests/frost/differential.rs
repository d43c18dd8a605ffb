//! Compares every output of a round with `frost-ed25519`.

use std::collections::BTreeMap;

use curve25519_dalek::Scalar;
use frost_ed25519::keys::{KeyPackage, SigningShare, VerifyingShare};
use frost_ed25519::round1::SigningNonces;
use frost_ed25519::{Identifier, Signature, SigningPackage, VerifyingKey, round2};
use frostproof_frost::{Error, Round, SignatureVerifier};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::common::{SigningSet, generate_scalar};

/// Adapts `StdRng` to the older `rand_core` of the reference library.
struct ReferenceRng(StdRng);

impl frost_ed25519::rand_core::CryptoRng for ReferenceRng {}

impl frost_ed25519::rand_core::RngCore for ReferenceRng {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }
    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }
    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), frost_ed25519::rand_core::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

fn generate_identifiers(count: usize, rng: &mut StdRng) -> Vec<Scalar> {
    let kind = rng.random_range(0..5);
    let mut identifiers = Vec::new();
    while identifiers.len() < count {
        let identifier = match if kind == 4 {
            rng.random_range(0..4)
        } else {
            kind
        } {
            0 => Scalar::from(rng.random_range(1..=70u64)),
            1 => Scalar::from(rng.random_range(1..=u64::MAX)),
            2 => -Scalar::from(rng.random_range(1..=300u64)),
            _ => generate_scalar(rng),
        };
        if !identifiers.contains(&identifier) {
            identifiers.push(identifier);
        }
    }
    identifiers
}

fn compare_round(threshold: usize, participant_count: usize, message: &[u8], seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let set = SigningSet::generate(
        threshold,
        generate_identifiers(participant_count, &mut rng),
        &mut rng,
    );
    let nonce_seed = rng.random();
    let (nonces, list) = set.generate_nonces(&mut StdRng::from_seed(nonce_seed));

    let mut reference_rng = ReferenceRng(StdRng::from_seed(nonce_seed));
    let group_key = VerifyingKey::deserialize(&set.group_key).unwrap();
    let references: Vec<_> = (set.members.iter())
        .map(|member| {
            let key = KeyPackage::new(
                Identifier::deserialize(&member.identifier).unwrap(),
                SigningShare::deserialize(&member.secret_share).unwrap(),
                VerifyingShare::deserialize(&member.verifying_share).unwrap(),
                group_key,
                threshold as u16,
            );
            (
                SigningNonces::new(key.signing_share(), &mut reference_rng),
                key,
            )
        })
        .collect();
    let commitments: BTreeMap<_, _> = references
        .iter()
        .map(|(nonces, key)| (*key.identifier(), *nonces.commitments()))
        .collect();
    let package = SigningPackage::new(commitments, message);

    let index = rng.random_range(0..participant_count);
    let signer_round =
        Round::from_wire_for_signer(&set.members[index].key_share, message, &list).unwrap();
    let round = Round::from_wire(&set.group_key, message, &list).unwrap();
    assert_eq!(round.get_challenge(), signer_round.get_challenge());
    assert_eq!(
        round.list_encoded_commitments().collect::<Vec<_>>(),
        signer_round.list_encoded_commitments().collect::<Vec<_>>()
    );
    for (actual, expected) in round
        .list_encoded_commitments()
        .collect::<Vec<_>>()
        .iter()
        .zip(package.signing_commitments().values())
    {
        assert_eq!(actual[0], *expected.hiding().serialize().unwrap());
        assert_eq!(actual[1], *expected.binding().serialize().unwrap());
    }

    let mut shares: Vec<_> = (nonces.into_iter().zip(&set.members))
        .map(|(nonce, member)| signer_round.sign(nonce, &member.key_share).unwrap())
        .collect();
    let expected = round2::sign(&package, &references[index].0, &references[index].1).unwrap();
    assert_eq!(shares[index], *expected.serialize());
    let signature = round.aggregate(&shares).unwrap();
    group_key
        .verify(message, &Signature::deserialize(&signature).unwrap())
        .unwrap();
    assert!(
        SignatureVerifier::new(&set.group_key)
            .unwrap()
            .verify(message, &signature)
    );

    shares[index] = generate_scalar(&mut rng).to_bytes();
    assert_eq!(round.aggregate(&shares), Err(Error::InvalidSignature));
    let entries: Vec<_> = (set.members.iter().zip(shares).enumerate())
        .map(|(index, (member, share))| (index, member.verifying_share, share))
        .collect();
    for start in 0..entries.len() {
        assert_eq!(
            round.verify_share_sum(&entries[start..=start]),
            start != index
        );
        assert_eq!(round.verify_share_sum(&entries[start..]), start > index);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]
    #[test]
    fn random_rounds_match_reference(
        threshold in 2..=17usize,
        surplus_count in 0..3usize,
        message in prop::collection::vec(any::<u8>(), 0..400),
        seed: u64,
    ) {
        compare_round(threshold, threshold + surplus_count, &message, seed);
    }
}

#[test]
fn every_participant_count_matches_reference() {
    for count in 1..=frostproof_frost::MAX_PARTICIPANT_COUNT {
        compare_round(count, count, b"release", count as u64);
    }
}
