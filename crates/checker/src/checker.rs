//! Verifies a bundle together with the descriptor and the enrollments that it relies on.

use std::{collections::HashMap, sync::OnceLock};

use frostproof_evidence::{
    EquivocationError, ExclusionError, HeaderError, IndeterminateReason, ShareFault,
    verify_equivocation, verify_exclusion,
};
use frostproof_formats::compute_key_id;
use frostproof_protocol::{
    Canonical, EquivocationProof, Evidence, ExclusionBundle, Group, Hash, Manifest, MemberIndex,
    Name, PublicKey, RequestId, RoundId, SignerEntry,
};
use frostproof_provision::{validate_group, validate_signer};
use serde::{Serialize, Serializer};

#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error(transparent)]
    Exclusion(#[from] ExclusionError),
    #[error(transparent)]
    Equivocation(#[from] EquivocationError),
    #[error("the manifest is invalid: {0}")]
    Manifest(#[from] frostproof_provision::Error),
    /// No verdict: every step that this manifest permits has succeeded.
    #[error(
        "the manifest has no {missing_entry}; use the registry's full manifest, or the extract that `frostproof evidence export` writes"
    )]
    IncompleteManifest { missing_entry: String },
}

/// What a verified bundle establishes.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Finding {
    Exclusion {
        group: Name,
        descriptor_hash: Hash,
        threshold: u8,
        member_count: usize,
        required_accuser_count: usize,
        #[serde(serialize_with = "serialize_fault")]
        fault: ShareFault,
        request_id: RequestId,
        message_sha256: Hash,
        package_hash: Hash,
        accused: KeyHolder,
        accusers: Vec<KeyHolder>,
        group_key: KeyHolder,
    },
    Equivocation {
        coordinator: KeyHolder,
        round_id: RoundId,
        package_hashes: [Hash; 2],
    },
}

/// A public key that a finding relies on.
#[derive(Clone, Debug, Serialize)]
pub struct KeyHolder {
    pub role: Role,
    pub name: Name,
    /// From the verified enrollment. Only members have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub organization: Option<String>,
    pub key: PublicKey,
    pub fingerprint: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Accused,
    Accuser,
    Coordinator,
    Group,
    /// A member that has signed a list of its statements.
    Reporter,
}

impl KeyHolder {
    pub(crate) fn new(role: Role, name: &Name, key: PublicKey) -> Self {
        Self {
            role,
            name: name.clone(),
            organization: None,
            key,
            fingerprint: compute_key_id(&key),
        }
    }
}

type CachedValidation = OnceLock<frostproof_provision::Result<()>>;

/// Validates a manifest entry when a bundle first relies on it, so one bundle costs the same
/// curve arithmetic with any manifest size.
pub struct Checker<'a> {
    pub(crate) manifest: &'a Manifest,
    group_validations: HashMap<Hash, CachedValidation>,
    signer_validations: HashMap<PublicKey, CachedValidation>,
}

impl<'a> Checker<'a> {
    pub fn new(manifest: &'a Manifest) -> Self {
        Self {
            manifest,
            group_validations: (manifest.get_groups().values())
                .map(|group| (group.descriptor_hash, OnceLock::new()))
                .collect(),
            signer_validations: (manifest.get_document().signers.iter())
                .map(|signer| (signer.key, OnceLock::new()))
                .collect(),
        }
    }

    pub fn check_evidence(&self, evidence: &Evidence) -> Result<Finding, CheckError> {
        match evidence {
            Evidence::Exclusion(bundle) => self.check_exclusion(bundle),
            Evidence::Equivocation(proof) => self.check_equivocation(proof),
        }
    }

    fn check_exclusion(&self, bundle: &ExclusionBundle) -> Result<Finding, CheckError> {
        let exclusion = match verify_exclusion(self.manifest, bundle) {
            Err(ExclusionError::UnknownDescriptor(hash)) => {
                return Err(explain_unknown_descriptor(bundle, hash));
            }
            result => result?,
        };
        let group = exclusion.get_group();
        self.group_validations[&group.descriptor_hash]
            .get_or_init(|| validate_group(group))
            .clone()?;
        // An invalid entry decides the verdict even if an earlier party's enrollment is missing.
        for &member_index in exclusion.get_accuser_indexes() {
            self.validate_member(group, member_index)?;
        }
        let accused = self.check_enrollment(group, exclusion.get_accused_index(), Role::Accused)?;
        let accusers = (exclusion.get_accuser_indexes().iter())
            .map(|&member_index| self.check_enrollment(group, member_index, Role::Accuser))
            .collect::<Result<_, _>>()?;
        Ok(Finding::Exclusion {
            group: group.get_id().clone(),
            descriptor_hash: group.descriptor_hash,
            threshold: group.descriptor.threshold,
            member_count: group.descriptor.members.len(),
            required_accuser_count: group.descriptor.get_required_accuser_count(),
            fault: exclusion.get_conviction().get_fault(),
            request_id: bundle.proof.package.request_id,
            message_sha256: Hash::digest(&bundle.proof.package.message),
            package_hash: bundle.proof.envelope.body.package_hash,
            accused,
            accusers,
            group_key: KeyHolder::new(Role::Group, group.get_id(), group.descriptor.group_key),
        })
    }

    fn validate_member(
        &self,
        group: &Group,
        member_index: MemberIndex,
    ) -> Result<&SignerEntry, CheckError> {
        let operator_key = group.descriptor.members[usize::from(member_index)].operator_key;
        let signer = (self.manifest.get_signer(&operator_key))
            .expect("a descriptor takes its operator keys from the manifest's signers");
        self.signer_validations[&operator_key]
            .get_or_init(|| validate_signer(signer))
            .clone()?;
        Ok(signer)
    }

    pub(crate) fn check_enrollment(
        &self,
        group: &Group,
        member_index: MemberIndex,
        role: Role,
    ) -> Result<KeyHolder, CheckError> {
        let signer = self.validate_member(group, member_index)?;
        let enrollment = (signer.enrollment.as_ref().map(|signed| &signed.body))
            .filter(|enrollment| {
                enrollment
                    .descriptor_hashes
                    .contains(&group.descriptor_hash)
            })
            .ok_or_else(|| CheckError::IncompleteManifest {
                missing_entry: format!(
                    "enrollment in which signer {} accepts group {}",
                    signer.name,
                    group.get_id()
                ),
            })?;
        Ok(KeyHolder {
            organization: Some(enrollment.organization.clone()),
            ..KeyHolder::new(role, &signer.name, signer.key)
        })
    }

    fn check_equivocation(&self, proof: &EquivocationProof) -> Result<Finding, CheckError> {
        let equivocation = match verify_equivocation(self.manifest, proof) {
            // A key keeps its role, so no edition lists another role's key as a coordinator.
            Err(EquivocationError::Header {
                source: HeaderError::UnknownCoordinator(key),
                ..
            }) if self.manifest.get_peer(&key).is_none() => {
                return Err(explain_unknown_coordinator(proof, key));
            }
            result => result?,
        };
        Ok(Finding::Equivocation {
            coordinator: KeyHolder::new(
                Role::Coordinator,
                equivocation.get_coordinator_name(),
                equivocation.get_coordinator_key(),
            ),
            round_id: equivocation.get_round_id(),
            package_hashes: [proof.first, proof.second].map(|header| header.body.package_hash),
        })
    }
}

/// A package that its envelope does not name proves nothing under any manifest.
fn explain_unknown_descriptor(bundle: &ExclusionBundle, descriptor_hash: Hash) -> CheckError {
    let expected = bundle.proof.package.compute_hash();
    let actual = bundle.proof.envelope.body.package_hash;
    if actual != expected {
        let reason = IndeterminateReason::PackageHashMismatch { expected, actual };
        return ExclusionError::Indeterminate(reason).into();
    }
    CheckError::IncompleteManifest {
        missing_entry: format!("group with the descriptor hash {descriptor_hash}"),
    }
}

/// A header that `key` did not sign proves nothing under any manifest.
fn explain_unknown_coordinator(proof: &EquivocationProof, key: PublicKey) -> CheckError {
    for (field, header) in [("first", &proof.first), ("second", &proof.second)] {
        if let Err(error) = header.verify(&key) {
            let source = error.into();
            return EquivocationError::Header { field, source }.into();
        }
    }
    CheckError::IncompleteManifest {
        missing_entry: format!("coordinator with the key {key}"),
    }
}

fn serialize_fault<S: Serializer>(fault: &ShareFault, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(match fault {
        ShareFault::NonCanonicalScalar => "non_canonical_scalar",
        ShareFault::EquationFailed => "equation_failed",
    })
}
