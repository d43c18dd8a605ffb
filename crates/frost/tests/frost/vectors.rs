//! Published known answers of RFC 9591 and RFC 8032.

use std::convert::Infallible;

use curve25519_dalek::Scalar;
use frostproof_frost::{KeyShare, NonceGenerator, Round, SignatureVerifier};
use serde_json::Value;

/// Returns the randomness that a vector prescribes.
struct ReplayRng(Vec<u8>);

impl rand::TryCryptoRng for ReplayRng {}

impl rand::TryRng for ReplayRng {
    type Error = Infallible;
    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!("nonce generation reads only bytes")
    }
    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        unreachable!("nonce generation reads only bytes")
    }
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.copy_from_slice(self.0.drain(..bytes.len()).as_slice());
        Ok(())
    }
}

fn read_file(name: &str) -> String {
    let directory =
        std::env::var("FROSTPROOF_VECTORS_DIR").expect("FROSTPROOF_VECTORS_DIR is not set");
    std::fs::read_to_string(std::path::Path::new(&directory).join(name)).unwrap()
}

fn decode_bytes(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn decode_array<const N: usize>(value: &Value) -> [u8; N] {
    decode_bytes(value).try_into().unwrap()
}

fn check_frost_vector(name: &str, group_key_field: &str) {
    let vector: Value = serde_json::from_str(&read_file(name)).unwrap();
    let inputs = &vector["inputs"];
    let group_key = decode_array(&inputs[group_key_field]);
    let outputs = vector["round_one_outputs"]["outputs"].as_array().unwrap();
    let mut signers = Vec::new();
    let mut list = Vec::new();
    for output in outputs {
        let participants = inputs["participant_shares"].as_array().unwrap();
        let participant = participants
            .iter()
            .find(|entry| entry["identifier"] == output["identifier"])
            .unwrap();
        let identifier = Scalar::from(output["identifier"].as_u64().unwrap()).to_bytes();
        let secret = decode_array(&participant["participant_share"]);
        let verifying_share =
            crate::common::encode_public_key(&Scalar::from_bytes_mod_order(secret));
        let randomness = ["hiding_nonce_randomness", "binding_nonce_randomness"]
            .map(|field| decode_bytes(&output[field]));
        let generator = NonceGenerator::from_secret_share(&secret).unwrap();
        let nonce = generator
            .generate(1, &mut ReplayRng(randomness.concat()))
            .remove(0);
        list.push((identifier, nonce.get_commitment()));
        signers.push((
            nonce,
            KeyShare::new(&identifier, &secret, &verifying_share, &group_key).unwrap(),
        ));
    }
    let round = Round::from_wire(&group_key, &decode_bytes(&inputs["message"]), &list).unwrap();
    let mut shares = Vec::new();
    for (index, (nonce, key_share)) in signers.into_iter().enumerate() {
        let expected = ["hiding_nonce_commitment", "binding_nonce_commitment"]
            .map(|field| decode_array(&outputs[index][field]));
        assert_eq!(
            round.list_encoded_commitments().collect::<Vec<_>>()[index],
            expected
        );
        shares.push(round.sign(nonce, &key_share).unwrap());
        assert_eq!(
            shares[index],
            decode_array(&vector["round_two_outputs"]["outputs"][index]["sig_share"])
        );
    }
    assert_eq!(
        round.aggregate(&shares),
        Ok(decode_array(&vector["final_output"]["sig"]))
    );
}

fn check_ed25519_vector(public_key: &[u8], message: &[u8], signature: &[u8]) {
    let verifier = SignatureVerifier::new(public_key.try_into().unwrap()).unwrap();
    let signature = signature.try_into().unwrap();
    assert!(verifier.verify(message, signature));
    assert!(!verifier.verify(&[message, b"x"].concat(), signature));
}

#[test]
#[ignore = "needs FROSTPROOF_VECTORS_DIR"]
fn matches_rfc_9591_vector() {
    check_frost_vector("frost-ed25519-sha512.json", "group_public_key");
}

#[test]
#[ignore = "needs FROSTPROOF_VECTORS_DIR"]
fn matches_big_identifier_vector() {
    check_frost_vector("zf-frost-ed25519-big-identifier.json", "verifying_key_key");
}

#[test]
#[ignore = "needs FROSTPROOF_VECTORS_DIR"]
fn matches_rfc_8032_vectors() {
    let vectors: Vec<Value> = serde_json::from_str(&read_file("rfc8032-ed25519.json")).unwrap();
    assert_eq!(vectors.len(), 4);
    for vector in vectors {
        let [public_key, message, signature] =
            ["public_key", "message", "signature"].map(|field| decode_bytes(&vector[field]));
        check_ed25519_vector(&public_key, &message, &signature);
    }
}

#[test]
#[ignore = "needs FROSTPROOF_VECTORS_DIR"]
fn matches_sign_input_vectors() {
    let text = read_file("ed25519-sign-input-128.txt");
    assert_eq!(text.lines().count(), 128);
    for line in text.lines() {
        let fields: Vec<_> = line
            .split(':')
            .map(|field| hex::decode(field).unwrap())
            .collect();
        check_ed25519_vector(&fields[1], &fields[2], &fields[3][..64]);
    }
}
