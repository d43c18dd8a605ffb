//! Which members have enrolled in a group. No checker proves a bundle that names any other (P3).

use std::{
    io,
    sync::{Arc, Mutex, OnceLock},
};

use foldhash::HashMap;
use frostproof_protocol::{
    Enrollment, Group, Hash, Manifest, MemberMask, Name, PublicKey, Record, Signed, SignerEntry,
    map_in_parallel,
};

use crate::{Command, Response, StoreReader, group_census::GroupCensus};

const MIN_GROUPS_PER_THREAD: usize = 16384;

/// The descriptor hashes of an enrollment, sorted.
type AcceptedHashes = Arc<[Hash]>;

/// Keeps the store's reads, and searches in long enrollments, off the signing path.
#[derive(Default)]
pub(crate) struct EnrollmentCache {
    /// Increases after each write of an enrollment.
    revision: u64,
    /// By descriptor hash.
    entries: HashMap<Hash, CacheEntry>,
    /// By operator key, the entry whose enrollment was indexed last.
    listed: HashMap<PublicKey, (Record<SignerEntry>, AcceptedHashes)>,
    /// By operator key.
    uploaded: HashMap<PublicKey, AcceptedHashes>,
    pub(crate) census: Arc<Mutex<GroupCensus>>,
}

/// An enrollment in a batch of commands.
pub(crate) struct IndexedUpload {
    command_index: usize,
    operator_key: PublicKey,
    hashes: AcceptedHashes,
}

/// The writer indexes each upload, or else the first request in a new group would, on the leader's thread.
pub(crate) fn index_uploads(commands: &[Command]) -> Vec<IndexedUpload> {
    let index_upload = |(command_index, command): (usize, &Command)| match command {
        Command::SaveEnrollment(enrollment) => Some(IndexedUpload {
            command_index,
            operator_key: enrollment.body.operator_key,
            hashes: sort_hashes(enrollment.body.descriptor_hashes.clone()),
        }),
        _ => None,
    };
    commands
        .iter()
        .enumerate()
        .filter_map(index_upload)
        .collect()
}

fn sort_hashes(mut hashes: Vec<Hash>) -> AcceptedHashes {
    hashes.sort_unstable_by_key(get_sort_key);
    hashes.into()
}

/// An integer compares several times faster than the bytes, which break its ties.
fn get_sort_key(hash: &Hash) -> (u64, Hash) {
    let prefix = hash.0.first_chunk().expect("a hash has 32 bytes");
    (u64::from_le_bytes(*prefix), *hash)
}

fn contains_hash(hashes: &AcceptedHashes, hash: &Hash) -> bool {
    (hashes.binary_search_by_key(&get_sort_key(hash), get_sort_key)).is_ok()
}

struct CacheEntry {
    manifest_serial: u64,
    revision: u64,
    unenrolled_mask: MemberMask,
}

impl EnrollmentCache {
    /// Call it after the batch with `uploads` and `responses` is readable.
    pub(crate) fn record_uploads(&mut self, uploads: Vec<IndexedUpload>, responses: &[Response]) {
        for upload in uploads {
            if responses[upload.command_index] == Response::Applied {
                self.revision += 1;
                self.uploaded.insert(upload.operator_key, upload.hashes);
            }
        }
    }

    /// An upload never retracts an enrollment, so it cannot outdate a complete group's entry.
    fn find_mask(&self, descriptor_hash: &Hash, manifest_serial: u64) -> Option<MemberMask> {
        let entry = self.entries.get(descriptor_hash)?;
        (entry.manifest_serial == manifest_serial
            && (entry.revision == self.revision || entry.unenrolled_mask.is_empty()))
        .then_some(entry.unenrolled_mask)
    }
}

pub struct GroupEnrollment {
    /// Bit i is member index i.
    pub unenrolled_mask: MemberMask,
    /// How many more enrollments the group needs before it accepts requests.
    pub missing_count: usize,
}

impl GroupEnrollment {
    pub fn iter_unenrolled_names<'a>(&self, group: &'a Group) -> impl Iterator<Item = &'a Name> {
        (group.member_names.iter().enumerate())
            .filter_map(|(index, name)| self.unenrolled_mask.contains(index).then_some(name))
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
        Ok(GroupEnrollment {
            unenrolled_mask,
            missing_count: self.count_missing_enrollments(group, unenrolled_mask),
        })
    }

    pub(crate) fn count_missing_enrollments(
        &self,
        group: &Group,
        unenrolled_mask: MemberMask,
    ) -> usize {
        let member_count = group.signer_indexes.len();
        // A leader of release 0.3.0 opens no case until all members have enrolled.
        let required_count = match self.get_command_version() {
            ..4 => member_count,
            4.. => group.descriptor.get_required_enrollment_count(),
        };
        required_count.saturating_sub(member_count - unenrolled_mask.len())
    }

    pub fn get_enrollment_revision(&self) -> u64 {
        self.lock().enrollments.revision
    }

    /// Returns whether the signer's listed or uploaded enrollment accepts the descriptor.
    pub fn is_enrolled(
        &self,
        signer: &Record<SignerEntry>,
        descriptor_hash: &Hash,
    ) -> io::Result<bool> {
        Ok(
            contains_hash(&self.get_listed_hashes(signer), descriptor_hash)
                || contains_hash(&self.get_uploaded_hashes(&signer.key)?, descriptor_hash),
        )
    }

    /// Like [`Self::compute_unenrolled_mask`] for each of `groups`, which `manifest` lists. It takes the
    /// store's lock once for each signer, and not for each member. `None` is an unreadable upload.
    pub(crate) fn compute_unenrolled_masks(
        &self,
        manifest: &Manifest,
        groups: &[&Group],
    ) -> Vec<Option<MemberMask>> {
        let signers = &manifest.get_document().signers;
        let indexes = vec![(OnceLock::new(), OnceLock::new()); signers.len()];
        map_in_parallel(groups, MIN_GROUPS_PER_THREAD, |group| {
            let mut unenrolled_mask = MemberMask::EMPTY;
            for (index, signer_index) in group.signer_indexes.iter().enumerate() {
                let (signer, (listed, uploaded)) = (
                    &signers[*signer_index as usize],
                    &indexes[*signer_index as usize],
                );
                let get_uploaded =
                    || uploaded.get_or_init(|| self.get_uploaded_hashes(&signer.key).ok());
                let is_enrolled =
                    contains_hash(
                        listed.get_or_init(|| self.get_listed_hashes(signer)),
                        &group.descriptor_hash,
                    ) || contains_hash(get_uploaded().as_ref()?, &group.descriptor_hash);
                unenrolled_mask |= MemberMask::from_iter((!is_enrolled).then_some(index));
            }
            Some(unenrolled_mask)
        })
    }

    fn get_listed_hashes(&self, signer: &Record<SignerEntry>) -> AcceptedHashes {
        if let Some((entry, hashes)) = self.lock().enrollments.listed.get(&signer.key)
            && entry.is_shared_with(signer)
        {
            return hashes.clone();
        }
        let listed = signer.enrollment.as_ref();
        let hashes =
            sort_hashes(listed.map_or(Vec::new(), |listed| listed.body.descriptor_hashes.clone()));
        (self.lock().enrollments.listed).insert(signer.key, (signer.clone(), hashes.clone()));
        hashes
    }

    fn get_uploaded_hashes(&self, operator_key: &PublicKey) -> io::Result<AcceptedHashes> {
        if let Some(hashes) = self.lock().enrollments.uploaded.get(operator_key) {
            return Ok(hashes.clone());
        }
        let uploaded = self.get_uploaded_enrollment(operator_key)?;
        let hashes =
            sort_hashes(uploaded.map_or(Vec::new(), |uploaded| uploaded.body.descriptor_hashes));
        // The writer may have stored a later one meanwhile.
        let mut working_set = self.lock();
        let entry = working_set.enrollments.uploaded.entry(*operator_key);
        Ok(entry.or_insert(hashes).clone())
    }

    fn compute_unenrolled_mask(
        &self,
        manifest: &Manifest,
        group: &Group,
    ) -> io::Result<MemberMask> {
        let mut unenrolled_mask = MemberMask::EMPTY;
        for (index, member) in group.descriptor.iter_members() {
            let is_enrolled = match manifest.get_signer(&member.operator_key) {
                Some(signer) => self.is_enrolled(signer, &group.descriptor_hash)?,
                None => false,
            };
            unenrolled_mask |= MemberMask::from_iter((!is_enrolled).then_some(index));
        }
        Ok(unenrolled_mask)
    }

    pub fn get_unenrolled_mask(
        &self,
        manifest: &Manifest,
        group: &Group,
    ) -> io::Result<MemberMask> {
        let (descriptor_hash, manifest_serial) =
            (group.descriptor_hash, manifest.get_document().serial);
        let revision = {
            let cache = &self.lock().enrollments;
            if let Some(mask) = cache.find_mask(&descriptor_hash, manifest_serial) {
                return Ok(mask);
            }
            cache.revision
        };
        let unenrolled_mask = self.compute_unenrolled_mask(manifest, group)?;
        let entry = CacheEntry {
            manifest_serial,
            revision,
            unenrolled_mask,
        };
        (self.lock().enrollments.entries).insert(descriptor_hash, entry);
        Ok(unenrolled_mask)
    }

    /// For display and alerts, in which a group that is still enrolling is no outage. Returns 0 on an error.
    pub fn get_unenrolled_mask_if_ready(&self, manifest: &Manifest, group: &Group) -> MemberMask {
        (self.get_group_enrollment(manifest, group).ok())
            .filter(|enrollment| enrollment.missing_count == 0)
            .map_or(MemberMask::EMPTY, |enrollment| enrollment.unenrolled_mask)
    }
}
