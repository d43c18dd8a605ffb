//! Which members have enrolled in a group. No checker proves a bundle that names any other (P3).

use std::{collections::HashMap, io};

use frostproof_protocol::{Enrollment, Group, Hash, Manifest, Name, PublicKey, Signed};

use crate::StoreReader;

/// Keeps the store's reads off the signing path.
#[derive(Default)]
pub(crate) struct EnrollmentCache {
    /// Increases after each write of an enrollment.
    pub(crate) revision: u64,
    /// By descriptor hash.
    entries: HashMap<Hash, CacheEntry>,
}

struct CacheEntry {
    manifest_serial: u64,
    revision: u64,
    unenrolled_mask: u64,
}

impl EnrollmentCache {
    /// An upload never retracts an enrollment, so it cannot outdate a complete group's entry.
    fn find_mask(&self, descriptor_hash: &Hash, manifest_serial: u64) -> Option<u64> {
        let entry = self.entries.get(descriptor_hash)?;
        (entry.manifest_serial == manifest_serial
            && (entry.revision == self.revision || entry.unenrolled_mask == 0))
            .then_some(entry.unenrolled_mask)
    }
}

pub struct GroupEnrollment {
    /// Bit i is member index i.
    pub unenrolled_mask: u64,
    /// How many more enrollments the group needs before it accepts requests.
    pub missing_count: usize,
}

impl GroupEnrollment {
    pub fn iter_unenrolled_names<'a>(&self, group: &'a Group) -> impl Iterator<Item = &'a Name> {
        (group.member_names.iter().enumerate())
            .filter_map(|(index, name)| (self.unenrolled_mask >> index & 1 == 1).then_some(name))
    }
}

impl StoreReader {
    /// Returns an enrollment, from `manifest` or an upload, in which the signer accepts the descriptor.
    pub fn find_enrollment(
        &self,
        manifest: &Manifest,
        operator_key: &PublicKey,
        descriptor_hash: &Hash,
    ) -> io::Result<Option<Signed<Enrollment>>> {
        let is_accepting = |enrollment: &Signed<Enrollment>| {
            enrollment.body.descriptor_hashes.contains(descriptor_hash)
        };
        match manifest
            .get_signer(operator_key)
            .and_then(|signer| signer.enrollment.as_ref())
        {
            Some(listed) if is_accepting(listed) => Ok(Some(listed.clone())),
            _ => Ok(self
                .get_uploaded_enrollment(operator_key)?
                .filter(is_accepting)),
        }
    }

    pub fn get_group_enrollment(
        &self,
        manifest: &Manifest,
        group: &Group,
    ) -> io::Result<GroupEnrollment> {
        let unenrolled_mask = self.get_unenrolled_mask(manifest, group)?;
        let member_count = group.descriptor.members.len();
        // A leader of release 0.3.0 opens no case until all members have enrolled.
        let required_count = match self.get_command_version() {
            ..4 => member_count,
            4.. => group.descriptor.get_required_enrollment_count(),
        };
        let enrolled_count = member_count - unenrolled_mask.count_ones() as usize;
        Ok(GroupEnrollment {
            unenrolled_mask,
            missing_count: required_count.saturating_sub(enrolled_count),
        })
    }

    pub fn get_unenrolled_mask(&self, manifest: &Manifest, group: &Group) -> io::Result<u64> {
        let (descriptor_hash, manifest_serial) =
            (group.descriptor_hash, manifest.get_document().serial);
        let revision = {
            let cache = &self.lock().enrollments;
            if let Some(mask) = cache.find_mask(&descriptor_hash, manifest_serial) {
                return Ok(mask);
            }
            cache.revision
        };
        let mut unenrolled_mask = 0;
        for (index, member) in group.descriptor.iter_members() {
            let enrollment =
                self.find_enrollment(manifest, &member.operator_key, &descriptor_hash)?;
            unenrolled_mask |= u64::from(enrollment.is_none()) << index;
        }
        let entry = CacheEntry {
            manifest_serial,
            revision,
            unenrolled_mask,
        };
        (self.lock().enrollments.entries).insert(descriptor_hash, entry);
        Ok(unenrolled_mask)
    }

    /// For display and alerts, in which a group that is still enrolling is no outage. Returns 0 on an error.
    pub fn get_unenrolled_mask_if_ready(&self, manifest: &Manifest, group: &Group) -> u64 {
        (self.get_group_enrollment(manifest, group).ok())
            .filter(|enrollment| enrollment.missing_count == 0)
            .map_or(0, |enrollment| enrollment.unenrolled_mask)
    }
}
