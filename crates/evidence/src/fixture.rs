//! Deterministic deployments, rounds and bundles for tests, built on `frost-ed25519` alone.
//!
//! Every secret is the hash of a public label.

use frost_core::{Ciphersuite, Field, round1::Nonce};
use frost_ed25519::{
    Ed25519ScalarField, Ed25519Sha512, VerifyingKey,
    keys::{KeyPackage, SigningShare, VerifyingShare},
    round1::{NonceCommitment, SigningNonces},
};
use frostproof_protocol::*;
use std::sync::Arc;

use crate::judge::ReferenceRound;

type Scalar = <Ed25519ScalarField as Field>::Scalar;

/// An enrolled deployment with two coordinators. Group `g` consists of the `member_count` signers
/// from index `g * member_count`, modulo the signer count.
pub struct Fixture {
    pub manifest: Manifest,
    threshold: u8,
}

/// A signed round with the valid share of each participant, in the order of the commitment list.
#[derive(Clone)]
pub struct FixtureRound {
    pub group: Arc<Group>,
    pub header: Signed<RoundHeader>,
    pub package: CommitmentPackage,
    pub shares: Vec<ScalarBytes>,
}

/// Returns the key of the fixture node called `name`.
pub fn derive_node_key(name: &str) -> SigningKey {
    SigningKey::from_bytes(&Hash::digest(format!("fixture key {name}").as_bytes()).0)
}

/// Returns the operator key of the member with `identifier`.
pub fn derive_member_key(group: &Group, identifier: &Identifier) -> SigningKey {
    let (member_index, _) = group.descriptor.find_member(identifier).unwrap();
    derive_node_key(&group.member_names[usize::from(member_index)])
}

/// Returns the challenge that the message and the commitments of `package` yield.
pub fn compute_package_challenge(group: &Group, package: &CommitmentPackage) -> ScalarBytes {
    ReferenceRound::new(&group.descriptor.group_key, package)
        .unwrap()
        .get_challenge()
}

/// Replaces the enrollment of each signer by one that accepts its groups in `document`.
pub fn enroll_signers(document: &mut ManifestDocument) {
    let manifest = Manifest::new(document.clone()).unwrap();
    let mut hashes_by_signer = vec![Vec::new(); document.signers.len()];
    for group in manifest.get_groups().values() {
        for member in &group.descriptor.members {
            let signer_index = manifest.get_peer(&member.operator_key).unwrap().index;
            hashes_by_signer[signer_index].push(group.descriptor_hash);
        }
    }
    for (signer, mut descriptor_hashes) in document.signers.iter_mut().zip(hashes_by_signer) {
        descriptor_hashes.sort();
        let enrollment = Enrollment {
            organization: signer.organization.clone(),
            operator_key: signer.key,
            descriptor_hashes,
        };
        signer.enrollment = Some(Signed::sign(enrollment, &derive_node_key(&signer.name)));
    }
}

impl Fixture {
    pub fn new(
        group_count: usize,
        signer_count: usize,
        threshold: u8,
        member_count: usize,
    ) -> Self {
        let create_name =
            |role: &str, index: usize| -> Name { format!("{role}-{index}").parse().unwrap() };
        let create_group = |group_index| {
            let id = create_name("group", group_index);
            let create_member = |index| {
                // Even indexes have small identifiers and odd ones full-size scalars, so that
                // numeric order differs from byte order and from the order in the document.
                let identifier = match index % 2 {
                    0 => Scalar::from(100 * index as u64 + 1),
                    _ => derive_scalar(&format!("{id} identifier {index}")),
                };
                MemberEntry {
                    signer: create_name(
                        "signer",
                        (group_index * member_count + index) % signer_count,
                    ),
                    identifier: Identifier(identifier.to_bytes()),
                    verifying_share: multiply_base(evaluate_polynomial(&id, threshold, identifier)),
                }
            };
            GroupEntry {
                threshold,
                group_key: PublicKey(
                    multiply_base(evaluate_polynomial(&id, threshold, Scalar::ZERO)).0,
                ),
                formats: vec![Format::Dsse],
                max_payload_bytes: Default::default(),
                requesters: Vec::new(),
                members: (0..member_count).map(create_member).collect(),
                retired: false,
                id,
            }
        };
        let create_coordinator = |index| {
            let name = create_name("coordinator", index);
            CoordinatorEntry {
                key: get_public_key(&derive_node_key(&name)),
                address: format!("127.0.0.1:{}", 7100 + index),
                retired: false,
                name,
            }
        };
        let create_signer = |index| {
            let name = create_name("signer", index);
            SignerEntry {
                organization: format!("Organization {index}"),
                key: get_public_key(&derive_node_key(&name)),
                enrollment: None,
                retired: false,
                name,
            }
        };
        let mut document = ManifestDocument {
            version: MANIFEST_VERSION,
            deployment_id: "fixture".parse().unwrap(),
            serial: 1,
            gateways: Vec::new(),
            coordinators: (0..2).map(create_coordinator).collect(),
            requesters: Vec::new(),
            signers: (0..signer_count)
                .map(create_signer)
                .map(Into::into)
                .collect(),
            groups: (0..group_count).map(create_group).map(Into::into).collect(),
        };
        enroll_signers(&mut document);
        Self {
            manifest: Manifest::new(document).unwrap(),
            threshold,
        }
    }

    /// Runs round `counter` of `coordinator-0`. `member_indexes` must be increasing.
    pub fn create_round(
        &self,
        group_id: &str,
        member_indexes: impl IntoIterator<Item = usize>,
        message: &[u8],
        counter: u64,
    ) -> FixtureRound {
        let group = self.manifest.get_group(group_id).unwrap().clone();
        let create_participant = |member_index: usize| {
            let derive_nonce = |purpose| {
                let label = format!("{group_id} {purpose} {counter} {member_index}");
                Nonce::from_scalar(derive_scalar(&label))
            };
            let nonces =
                SigningNonces::from_nonces(derive_nonce("hiding"), derive_nonce("binding"));
            (group.descriptor.members[member_index].identifier, nonces)
        };
        let participants: Vec<_> = member_indexes.into_iter().map(create_participant).collect();
        let encode_point =
            |point: &NonceCommitment| Point(point.serialize().unwrap().try_into().unwrap());
        let coordinator_key = derive_node_key("coordinator-0");
        let mut package = CommitmentPackage {
            descriptor_hash: group.descriptor_hash,
            round_id: RoundId {
                coordinator_key: get_public_key(&coordinator_key),
                boot_id: BootId([0xb0; 16]),
                counter,
            },
            request_id: RequestId(Hash::digest(message).0[..16].try_into().unwrap()),
            message: message.to_vec().into(),
            commitments: (participants.iter())
                .map(|(identifier, nonces)| PackageCommitment {
                    identifier: *identifier,
                    hiding: encode_point(nonces.commitments().hiding()),
                    binding: encode_point(nonces.commitments().binding()),
                })
                .collect(),
            challenge: ScalarBytes([0; 32]),
        };
        let group_key = group.descriptor.group_key;
        let round = ReferenceRound::new(&group_key, &package).unwrap();
        package.challenge = round.get_challenge();

        let compute_share = |(identifier, nonces): &(Identifier, SigningNonces)| {
            let identifier = frost_ed25519::Identifier::deserialize(&identifier.0).unwrap();
            let secret = evaluate_polynomial(group_id, self.threshold, identifier.to_scalar());
            let signing_share = SigningShare::new(secret);
            let verifying_share = VerifyingShare::from(signing_share);
            let verifying_key = VerifyingKey::deserialize(&group_key.0).unwrap();
            // `min_signers` is 1, so that tests can build rounds with too few participants.
            let key = KeyPackage::new(identifier, signing_share, verifying_share, verifying_key, 1);
            let share = frost_ed25519::round2::sign(&round.signing_package, nonces, &key).unwrap();
            ScalarBytes(share.serialize().try_into().unwrap())
        };
        let header = RoundHeader {
            round_id: package.round_id,
            package_hash: package.compute_hash(),
        };
        FixtureRound {
            header: Signed::sign(header, &coordinator_key),
            shares: participants.iter().map(compute_share).collect(),
            package,
            group,
        }
    }
}

impl FixtureRound {
    /// Returns the current package with an envelope in which the participant at `index` signs `share`.
    pub fn create_proof(&self, index: usize, share: ScalarBytes) -> InvalidShareProof {
        let envelope = ShareEnvelope {
            package_hash: self.package.compute_hash(),
            identifier: self.package.commitments[index].identifier,
            share,
        };
        let operator_key = derive_member_key(&self.group, &envelope.identifier);
        InvalidShareProof {
            package: self.package.clone(),
            envelope: Signed::sign(envelope, &operator_key),
        }
    }

    /// Returns a proof in which the participant at `index` signs its valid share plus one.
    pub fn create_invalid_proof(&self, index: usize) -> InvalidShareProof {
        let share = Scalar::from_bytes_mod_order(self.shares[index].0) + Scalar::ONE;
        self.create_proof(index, ScalarBytes(share.to_bytes()))
    }

    /// Signs an accusation of `proof` as the member `accuser`, without judging the proof.
    pub fn sign_accusation(
        &self,
        proof: &InvalidShareProof,
        accuser: Identifier,
    ) -> Signed<Accusation> {
        let accusation = Accusation {
            descriptor_hash: proof.package.descriptor_hash,
            accused: proof.envelope.body.identifier,
            accuser,
            proof_hash: proof.compute_hash(),
        };
        Signed::sign(accusation, &derive_member_key(&self.group, &accuser))
    }

    /// Adds the accusations of the first f + 1 other members to `proof`, without judging it.
    pub fn create_bundle(&self, proof: InvalidShareProof) -> ExclusionBundle {
        let accusations = (self.group.descriptor.members.iter())
            .filter(|member| member.identifier != proof.envelope.body.identifier)
            .take(self.group.descriptor.get_required_accuser_count())
            .map(|member| self.sign_accusation(&proof, member.identifier))
            .collect();
        ExclusionBundle { proof, accusations }
    }
}

fn derive_scalar(label: &str) -> Scalar {
    Ed25519Sha512::H2(format!("fixture scalar {label}").as_bytes())
}

fn evaluate_polynomial(group_id: &str, threshold: u8, argument: Scalar) -> Scalar {
    (0..threshold).rev().fold(Scalar::ZERO, |sum, degree| {
        sum * argument + derive_scalar(&format!("{group_id} coefficient {degree}"))
    })
}

fn multiply_base(scalar: Scalar) -> Point {
    let point = VerifyingShare::from(SigningShare::new(scalar));
    Point(point.serialize().unwrap().try_into().unwrap())
}
