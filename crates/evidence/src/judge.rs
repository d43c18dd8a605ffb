//! B1: decides whether a member signed an invalid share.

use std::collections::BTreeMap;

use frost_core::{BindingFactorList, Challenge, FieldError, GroupCommitment};
use frost_ed25519::{
    Ed25519Sha512, Error, SigningPackage, VerifyingKey,
    keys::VerifyingShare,
    round1::{NonceCommitment, SigningCommitments},
    round2::SignatureShare,
};
use frostproof_protocol::{
    Canonical, CommitmentPackage, Group, Hash, Identifier, InvalidShareProof, Member, MemberIndex,
    Point, PublicKey, ScalarBytes, ShareEnvelope, Signed,
};

use crate::{IndeterminateReason, ShareFault, Verdict};

/// The result of a conviction under B1. Only [`PackageJudge`] constructs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenInvalid {
    descriptor_hash: Hash,
    accused: Identifier,
    accused_index: MemberIndex,
    proof_hash: Hash,
    fault: ShareFault,
}

impl ProvenInvalid {
    pub fn get_descriptor_hash(&self) -> Hash {
        self.descriptor_hash
    }

    pub fn get_accused(&self) -> Identifier {
        self.accused
    }

    pub fn get_accused_index(&self) -> MemberIndex {
        self.accused_index
    }

    /// Returns the hash of the [`InvalidShareProof`], which is also the case id.
    pub fn get_proof_hash(&self) -> Hash {
        self.proof_hash
    }

    pub fn get_fault(&self) -> ShareFault {
        self.fault
    }
}

/// Judges one proof. `group` must come from the caller's own manifest.
pub fn judge_share(group: &Group, proof: &InvalidShareProof) -> Verdict {
    let InvalidShareProof { package, envelope } = proof;
    let package_hash = package.compute_hash();
    // The envelope comes first, so that a forged proof costs one signature verification and not
    // the 2t subgroup checks of the package.
    authenticate_envelope(group, package, package_hash, envelope)
        .and_then(|sender| PackageJudge::parse(group, package, package_hash)?.decide(&sender))
        .unwrap_or_else(Verdict::Indeterminate)
}

/// A well-formed package, parsed once for any number of envelopes.
pub struct PackageJudge<'a> {
    group: &'a Group,
    package: &'a CommitmentPackage,
    package_hash: Hash,
    round: ReferenceRound,
}

impl<'a> PackageJudge<'a> {
    /// Checks that `package` is well-formed. `group` must come from the caller's own manifest.
    pub fn new(
        group: &'a Group,
        package: &'a CommitmentPackage,
    ) -> Result<Self, IndeterminateReason> {
        Self::parse(group, package, package.compute_hash())
    }

    pub fn judge(&self, envelope: &Signed<ShareEnvelope>) -> Verdict {
        authenticate_envelope(self.group, self.package, self.package_hash, envelope)
            .and_then(|sender| self.decide(&sender))
            .unwrap_or_else(Verdict::Indeterminate)
    }

    fn parse(
        group: &'a Group,
        package: &'a CommitmentPackage,
        package_hash: Hash,
    ) -> Result<Self, IndeterminateReason> {
        check_participants(group, package)?;
        let round = ReferenceRound::new(&group.descriptor.group_key, package)?;
        if round.get_challenge() != package.challenge {
            return Err(IndeterminateReason::ChallengeMismatch);
        }
        Ok(Self {
            group,
            package,
            package_hash,
            round,
        })
    }

    /// B2: exactly two library errors are guilt, and each is matched by name.
    fn decide(&self, sender: &AuthenticatedEnvelope) -> Result<Verdict, IndeterminateReason> {
        let identifier = decode_identifier(&sender.member.identifier)?;
        let verifying_share = VerifyingShare::deserialize(&sender.member.verifying_share.0)
            .map_err(map_library_error("verifying share"))?;
        let share = match SignatureShare::deserialize(&sender.envelope.body.share.0) {
            Ok(share) => share,
            Err(Error::FieldError(FieldError::MalformedScalar)) => {
                return Ok(self.convict(sender, ShareFault::NonCanonicalScalar));
            }
            Err(error) => return Err(map_library_error("share encoding")(error)),
        };
        match frost_core::verify_signature_share_precomputed(
            identifier,
            &self.round.signing_package,
            &self.round.binding_factors,
            &self.round.group_commitment,
            &share,
            &verifying_share,
            self.round.challenge,
        ) {
            Ok(()) => Ok(Verdict::Valid),
            Err(Error::InvalidSignatureShare { culprits }) if culprits == [identifier] => {
                Ok(self.convict(sender, ShareFault::EquationFailed))
            }
            Err(error) => Err(map_library_error("inputs of the share equation")(error)),
        }
    }

    fn convict(&self, sender: &AuthenticatedEnvelope, fault: ShareFault) -> Verdict {
        let proof = InvalidShareProof {
            package: self.package.clone(),
            envelope: *sender.envelope,
        };
        Verdict::Invalid(ProvenInvalid {
            descriptor_hash: self.group.descriptor_hash,
            accused: sender.member.identifier,
            accused_index: sender.member_index,
            proof_hash: proof.compute_hash(),
            fault,
        })
    }
}

/// An envelope that a member of the package's commitment list signed over that package's hash.
struct AuthenticatedEnvelope<'a> {
    member_index: MemberIndex,
    member: &'a Member,
    envelope: &'a Signed<ShareEnvelope>,
}

fn authenticate_envelope<'a>(
    group: &'a Group,
    package: &CommitmentPackage,
    package_hash: Hash,
    envelope: &'a Signed<ShareEnvelope>,
) -> Result<AuthenticatedEnvelope<'a>, IndeterminateReason> {
    if envelope.body.package_hash != package_hash {
        return Err(IndeterminateReason::PackageHashMismatch {
            expected: package_hash,
            actual: envelope.body.package_hash,
        });
    }
    let identifier = envelope.body.identifier;
    let is_listed = (package.commitments.iter()).any(|entry| entry.identifier == identifier);
    let (member_index, member) = (group.descriptor.find_member(&identifier))
        .filter(|_| is_listed)
        .ok_or(IndeterminateReason::UnlistedSender(identifier))?;
    envelope
        .verify(&member.operator_key)
        .map_err(IndeterminateReason::EnvelopeSignature)?;
    Ok(AuthenticatedEnvelope {
        member_index,
        member,
        envelope,
    })
}

/// Checks that `package` is for `group`, and lists exactly t of its members in increasing order.
fn check_participants(
    group: &Group,
    package: &CommitmentPackage,
) -> Result<(), IndeterminateReason> {
    if package.descriptor_hash != group.descriptor_hash {
        return Err(IndeterminateReason::DescriptorMismatch {
            expected: group.descriptor_hash,
            actual: package.descriptor_hash,
        });
    }
    let threshold = usize::from(group.descriptor.threshold);
    if package.commitments.len() != threshold {
        return Err(IndeterminateReason::CommitmentCount {
            expected: threshold,
            actual: package.commitments.len(),
        });
    }
    let mut previous_sort_key = None;
    for (index, entry) in package.commitments.iter().enumerate() {
        if group.descriptor.find_member(&entry.identifier).is_none() {
            return Err(IndeterminateReason::UnknownParticipant { index });
        }
        let sort_key = Some(entry.identifier.get_sort_key());
        if sort_key <= previous_sort_key {
            return Err(IndeterminateReason::UnsortedCommitments { index });
        }
        previous_sort_key = sort_key;
    }
    Ok(())
}

/// The values of RFC 9591, sections 4.4 to 4.6, as `frost-ed25519` computes them.
pub(crate) struct ReferenceRound {
    pub(crate) signing_package: SigningPackage,
    binding_factors: BindingFactorList<Ed25519Sha512>,
    group_commitment: GroupCommitment<Ed25519Sha512>,
    challenge: Challenge<Ed25519Sha512>,
}

impl ReferenceRound {
    /// Reads only the message and the commitments of `package`.
    pub(crate) fn new(
        group_key: &PublicKey,
        package: &CommitmentPackage,
    ) -> Result<Self, IndeterminateReason> {
        let group_key =
            VerifyingKey::deserialize(&group_key.0).map_err(map_library_error("group key"))?;
        let mut commitments = BTreeMap::new();
        for (index, entry) in package.commitments.iter().enumerate() {
            let decode_point = |field, point: &Point| {
                NonceCommitment::deserialize(&point.0).map_err(|source| {
                    IndeterminateReason::InvalidCommitment {
                        index,
                        field,
                        source,
                    }
                })
            };
            commitments.insert(
                decode_identifier(&entry.identifier)?,
                SigningCommitments::new(
                    decode_point("hiding", &entry.hiding)?,
                    decode_point("binding", &entry.binding)?,
                ),
            );
        }
        let signing_package = SigningPackage::new(commitments, &package.message);
        let binding_factors =
            frost_core::compute_binding_factor_list(&signing_package, &group_key, &[])
                .map_err(map_library_error("inputs of the binding factors"))?;
        let group_commitment =
            frost_core::compute_group_commitment(&signing_package, &binding_factors)
                .map_err(map_library_error("commitment list"))?;
        let challenge = frost_core::challenge(
            &group_commitment.clone().to_element(),
            &group_key,
            &package.message,
        )
        .map_err(map_library_error("group commitment"))?;
        Ok(Self {
            signing_package,
            binding_factors,
            group_commitment,
            challenge,
        })
    }

    pub(crate) fn get_challenge(&self) -> ScalarBytes {
        ScalarBytes(self.challenge.to_scalar().to_bytes())
    }
}

fn decode_identifier(
    identifier: &Identifier,
) -> Result<frost_ed25519::Identifier, IndeterminateReason> {
    frost_ed25519::Identifier::deserialize(&identifier.0).map_err(map_library_error("identifier"))
}

fn map_library_error(subject: &'static str) -> impl Fn(Error) -> IndeterminateReason {
    move |source| IndeterminateReason::Library { subject, source }
}
