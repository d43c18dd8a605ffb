//! Finds the members that cannot have signed another package of a case's round (P6). An exclusion
//! does not wait for their answers.

use std::collections::HashSet;

use frostproof_protocol::{CommitmentPackage, Group, Manifest, PublicKey};
use frostproof_transport::LinkVersion;

#[derive(Default)]
pub(crate) struct Bystanders {
    /// The peers whose latest link was open during this term, and shows that they check a round's
    /// binding. A signer that restarts with release 0.3.0 signs nothing until it has reached a leader.
    binding_peers: HashSet<PublicKey>,
}

impl Bystanders {
    pub(crate) fn record_link(&mut self, peer: PublicKey, version: LinkVersion) {
        match version {
            LinkVersion::V3 => self.binding_peers.remove(&peer),
            LinkVersion::V4 => self.binding_peers.insert(peer),
        };
    }

    /// For a link that ends before the term: the peer may come back with another release, and
    /// reach only another leader.
    pub(crate) fn remove_peer(&mut self, peer: &PublicKey) {
        self.binding_peers.remove(peer);
    }

    /// Returns whether each member of `member_mask` declines all packages of the round of `package`.
    pub(super) fn contains_members(
        &self,
        manifest: &Manifest,
        group: &Group,
        package: &CommitmentPackage,
        member_mask: u64,
    ) -> bool {
        let (round_id, descriptor) = (&package.round_id, &group.descriptor);
        let package_mask = (package.commitments.iter())
            .filter_map(|entry| descriptor.find_member(&entry.identifier))
            .fold(0, |mask, (index, _)| mask | 1 << index);
        member_mask & package_mask == 0
            && round_id.get_bound_mask(group) == Some(package_mask)
            && descriptor.iter_members().all(|(index, member)| {
                member_mask >> index & 1 == 0 || self.binding_peers.contains(&member.operator_key)
            })
            // The more members the groups have, the likelier it is that one id fits two of them.
            && (manifest.get_groups().values()).all(|other| {
                other.descriptor_hash == group.descriptor_hash
                    || round_id.get_bound_mask(other).is_none()
            })
    }
}
