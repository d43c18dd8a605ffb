//! Accusations, and the bundle of f + 1 of them that excludes a member.

use std::sync::Arc;

use frostproof_protocol::{
    Accusation, Canonical, ExclusionBundle, Group, Hash, Identifier, Manifest, MemberIndex, Name,
    SignatureError, Signed, SigningKey,
};

use crate::{IndeterminateReason, ProvenInvalid, Verdict, judge_share};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccusationError {
    #[error("{0} does not match the proof")]
    FieldMismatch(&'static str),
    #[error("the accuser is the accused member")]
    SelfAccusation,
    #[error("accuser {0} is not a member of the group")]
    UnknownAccuser(Identifier),
    #[error(transparent)]
    Signature(#[from] SignatureError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExclusionError {
    #[error("the manifest has no group with the descriptor hash {0}")]
    UnknownDescriptor(Hash),
    #[error("the bundle has {actual} accusations, but an exclusion needs f + 1 = {required}")]
    TooFewAccusations { required: usize, actual: usize },
    #[error("the share is valid: it satisfies the share equation")]
    ValidShare,
    #[error(transparent)]
    Indeterminate(IndeterminateReason),
    #[error("accusations[{index}]: {source}")]
    Accusation {
        index: usize,
        source: AccusationError,
    },
    #[error("accusations[{index}] repeats the accuser of an earlier accusation")]
    RepeatedAccuser { index: usize },
}

/// A conviction with at least f + 1 verified accusations.
#[derive(Clone, Debug)]
pub struct ProvenExclusion {
    group: Arc<Group>,
    conviction: ProvenInvalid,
    accuser_indexes: Vec<MemberIndex>,
}

impl ProvenExclusion {
    pub fn get_group(&self) -> &Arc<Group> {
        &self.group
    }

    pub fn get_conviction(&self) -> &ProvenInvalid {
        &self.conviction
    }

    pub fn get_accused_index(&self) -> MemberIndex {
        self.conviction.get_accused_index()
    }

    /// Returns the signer name of the excluded member.
    pub fn get_accused_name(&self) -> &Name {
        &self.group.member_names[usize::from(self.get_accused_index())]
    }

    /// Returns the accusers in the order of the bundle.
    pub fn get_accuser_indexes(&self) -> &[MemberIndex] {
        &self.accuser_indexes
    }
}

pub fn create_accusation(
    conviction: &ProvenInvalid,
    accuser: Identifier,
    operator_key: &SigningKey,
) -> Signed<Accusation> {
    let accusation = Accusation {
        descriptor_hash: conviction.get_descriptor_hash(),
        accused: conviction.get_accused(),
        accuser,
        proof_hash: conviction.get_proof_hash(),
    };
    Signed::sign(accusation, operator_key)
}

/// Verifies that another member of `group` signed an accusation of `conviction`, and returns the
/// accuser's index.
pub fn verify_accusation(
    group: &Group,
    conviction: &ProvenInvalid,
    accusation: &Signed<Accusation>,
) -> Result<MemberIndex, AccusationError> {
    let Accusation {
        descriptor_hash,
        accused,
        accuser,
        proof_hash,
    } = accusation.body;
    if descriptor_hash != conviction.get_descriptor_hash()
        || descriptor_hash != group.descriptor_hash
    {
        return Err(AccusationError::FieldMismatch("descriptor_hash"));
    }
    if accused != conviction.get_accused() {
        return Err(AccusationError::FieldMismatch("accused"));
    }
    if proof_hash != conviction.get_proof_hash() {
        return Err(AccusationError::FieldMismatch("proof_hash"));
    }
    if accuser == accused {
        return Err(AccusationError::SelfAccusation);
    }
    let (accuser_index, member) =
        (group.descriptor.find_member(&accuser)).ok_or(AccusationError::UnknownAccuser(accuser))?;
    accusation.verify(&member.operator_key)?;
    Ok(accuser_index)
}

/// Verifies a bundle. Every accusation must hold, even beyond f + 1, so no part of an accepted
/// bundle is unverified. The work is bounded by the group size.
pub fn verify_exclusion(
    manifest: &Manifest,
    bundle: &ExclusionBundle,
) -> Result<ProvenExclusion, ExclusionError> {
    let descriptor_hash = bundle.proof.package.descriptor_hash;
    let group = (manifest.get_group_by_hash(&descriptor_hash))
        .ok_or(ExclusionError::UnknownDescriptor(descriptor_hash))?;
    let conviction = match judge_share(group, &bundle.proof) {
        Verdict::Invalid(conviction) => conviction,
        Verdict::Valid => return Err(ExclusionError::ValidShare),
        Verdict::Indeterminate(reason) => return Err(ExclusionError::Indeterminate(reason)),
    };
    verify_accusations(group, conviction, bundle)
}

/// Like [`verify_exclusion`], but does not judge again a proof for whose hash `find_conviction` has
/// the judge's earlier result.
pub fn verify_exclusion_of_known_proof(
    manifest: &Manifest,
    bundle: &ExclusionBundle,
    find_conviction: impl FnOnce(&Hash) -> Option<ProvenInvalid>,
) -> Result<ProvenExclusion, ExclusionError> {
    let proof_hash = bundle.proof.compute_hash();
    let conviction =
        find_conviction(&proof_hash).filter(|item| item.get_proof_hash() == proof_hash);
    match conviction.zip(manifest.get_group_by_hash(&bundle.proof.package.descriptor_hash)) {
        Some((conviction, group)) => verify_accusations(group, conviction, bundle),
        None => verify_exclusion(manifest, bundle),
    }
}

fn verify_accusations(
    group: &Arc<Group>,
    conviction: ProvenInvalid,
    bundle: &ExclusionBundle,
) -> Result<ProvenExclusion, ExclusionError> {
    let mut accuser_indexes = Vec::new();
    for (index, accusation) in bundle.accusations.iter().enumerate() {
        let accuser_index = verify_accusation(group, &conviction, accusation)
            .map_err(|source| ExclusionError::Accusation { index, source })?;
        if accuser_indexes.contains(&accuser_index) {
            return Err(ExclusionError::RepeatedAccuser { index });
        }
        accuser_indexes.push(accuser_index);
    }
    let required = group.descriptor.get_required_accuser_count();
    if accuser_indexes.len() < required {
        return Err(ExclusionError::TooFewAccusations {
            required,
            actual: accuser_indexes.len(),
        });
    }
    Ok(ProvenExclusion {
        group: group.clone(),
        conviction,
        accuser_indexes,
    })
}
