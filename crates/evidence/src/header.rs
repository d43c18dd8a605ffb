//! Round headers, and the pair of them that proves equivocation (B4).

use frostproof_protocol::{
    Canonical, CommitmentPackage, CoordinatorEntry, EquivocationProof, Manifest, Name, PublicKey,
    RoundHeader, RoundId, SignatureError, Signed,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error("the manifest has no coordinator with the key {0}")]
    UnknownCoordinator(PublicKey),
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("the header's {0} does not match the package")]
    FieldMismatch(&'static str),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EquivocationError {
    #[error("the two headers have different round ids")]
    DifferentRounds,
    #[error("the two headers have the same package hash")]
    SamePackage,
    #[error("{field} header: {source}")]
    Header {
        field: &'static str,
        source: HeaderError,
    },
}

/// A listed coordinator signed two package hashes for one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenEquivocation {
    coordinator_name: Name,
    round_id: RoundId,
}

impl ProvenEquivocation {
    pub fn get_coordinator_name(&self) -> &Name {
        &self.coordinator_name
    }

    pub fn get_coordinator_key(&self) -> PublicKey {
        self.round_id.coordinator_key
    }

    pub fn get_round_id(&self) -> RoundId {
        self.round_id
    }
}

/// Verifies that a listed coordinator, which may be retired or banned, signed `header` for `package`.
pub fn verify_header(
    manifest: &Manifest,
    header: &Signed<RoundHeader>,
    package: &CommitmentPackage,
) -> Result<(), HeaderError> {
    if header.body.round_id != package.round_id {
        return Err(HeaderError::FieldMismatch("round_id"));
    }
    authenticate_header(manifest, header)?;
    if header.body.package_hash != package.compute_hash() {
        return Err(HeaderError::FieldMismatch("package_hash"));
    }
    Ok(())
}

pub fn verify_equivocation(
    manifest: &Manifest,
    proof: &EquivocationProof,
) -> Result<ProvenEquivocation, EquivocationError> {
    let EquivocationProof { first, second } = proof;
    if first.body.round_id != second.body.round_id {
        return Err(EquivocationError::DifferentRounds);
    }
    if first.body.package_hash == second.body.package_hash {
        return Err(EquivocationError::SamePackage);
    }
    let authenticate_field = |field, header| {
        authenticate_header(manifest, header)
            .map_err(|source| EquivocationError::Header { field, source })
    };
    let coordinator = authenticate_field("first", first)?;
    authenticate_field("second", second)?;
    Ok(ProvenEquivocation {
        coordinator_name: coordinator.name.clone(),
        round_id: first.body.round_id,
    })
}

/// Verifies that a listed coordinator signed `header`, for whatever package.
pub fn authenticate_header<'a>(
    manifest: &'a Manifest,
    header: &Signed<RoundHeader>,
) -> Result<&'a CoordinatorEntry, HeaderError> {
    let key = header.body.round_id.coordinator_key;
    let coordinator =
        (manifest.get_coordinator(&key)).ok_or(HeaderError::UnknownCoordinator(key))?;
    header.verify(&key)?;
    Ok(coordinator)
}
