//! One group of the manifest, with its names resolved.

use std::sync::{Arc, LazyLock};

use foldhash::{HashMap, HashMapExt};

use super::{GroupEntry, ManifestDocument, Record};
use crate::{
    Canonical, Format, GroupDescriptor, Hash, MAX_MEMBER_COUNT, MAX_PAYLOAD_BYTES, Member,
    MemberMask, Name, OpenpgpStatement, PayloadLimit, PublicKey, Statement,
};

#[derive(Debug)]
pub struct Group {
    /// In a large manifest it is built at its first use, since it takes as much memory as all the rest.
    /// A scan of all groups reads `entry` and `signer_indexes` instead.
    pub descriptor: LazyLock<GroupDescriptor, Box<dyn FnOnce() -> GroupDescriptor + Send>>,
    pub descriptor_hash: Hash,
    /// The signer name of each member, by member index.
    pub member_names: Vec<Name>,
    /// Bit i is set if the signer of member index i is retired.
    pub retired_member_mask: MemberMask,
    pub formats: Vec<Format>,
    pub max_payload_bytes: PayloadLimit,
    /// The keys of the group's requesters that are not retired.
    pub requester_keys: Vec<PublicKey>,
    pub retired: bool,
    pub entry: Record<GroupEntry>,
    /// The index in the document's `signers` of each member, by member index.
    pub signer_indexes: Box<[u32]>,
    /// The indexes in the document's `requesters`, of the retired ones too.
    pub requester_indexes: Box<[u32]>,
}

/// Resolves the names in a document's groups.
pub(super) struct NameIndex<'a> {
    document: &'a ManifestDocument,
    signers: Arc<SignerTable>,
    requesters: HashMap<&'a str, u32>,
    /// Whether enough groups share `signers` that keeping it costs less than their descriptors.
    defers_descriptors: bool,
}

struct SignerTable {
    deployment_id: Name,
    /// The index, the key, and the organization, which has one allocation for each text.
    signers: HashMap<Name, (u32, PublicKey, Arc<str>)>,
}

impl<'a> NameIndex<'a> {
    /// Prepares for `group_count` groups. Fails with the repeated name of a requester.
    pub fn new(document: &'a ManifestDocument, group_count: usize) -> Result<Self, &'a Name> {
        let mut organizations = HashMap::<&str, Arc<str>>::with_capacity(document.signers.len());
        let signers = document.signers.iter().zip(0..).map(|(entry, index)| {
            let text = entry.organization.as_str();
            let organization = organizations.entry(text).or_insert_with(|| text.into());
            (entry.name.clone(), (index, entry.key, organization.clone()))
        });
        let mut requesters = HashMap::with_capacity(document.requesters.len());
        for (entry, index) in document.requesters.iter().zip(0..) {
            if requesters.insert(&*entry.name, index).is_some() {
                return Err(&entry.name);
            }
        }
        Ok(Self {
            document,
            signers: Arc::new(SignerTable {
                deployment_id: document.deployment_id.clone(),
                signers: signers.collect(),
            }),
            requesters,
            defers_descriptors: group_count > document.signers.len(),
        })
    }
}

impl SignerTable {
    /// Also returns the name and the signer index of each member.
    fn build_descriptor(
        &self,
        entry: &GroupEntry,
    ) -> Result<(GroupDescriptor, Vec<Name>, Vec<u32>), String> {
        let mut sorted_entries: Vec<_> = entry.members.iter().collect();
        sorted_entries.sort_by_key(|member| member.identifier.get_sort_key());
        let mut signer_indexes = Vec::with_capacity(sorted_entries.len());
        let mut members: Vec<Member> = Vec::with_capacity(sorted_entries.len());
        let mut member_names = Vec::with_capacity(sorted_entries.len());
        for member in sorted_entries {
            let (signer_index, operator_key, organization) = (self.signers.get(&member.signer))
                .ok_or_else(|| format!("member {} is not listed in signers", member.signer))?;
            if (members.iter()).any(|other| Arc::ptr_eq(&other.organization, organization)) {
                return Err(format!(
                    "organization {organization:?} has more than one member"
                ));
            }
            if (members.last()).is_some_and(|previous| previous.identifier == member.identifier) {
                return Err(format!("identifier {} is repeated", member.identifier));
            }
            member_names.push(member.signer.clone());
            signer_indexes.push(*signer_index);
            members.push(Member {
                identifier: member.identifier,
                organization: organization.clone(),
                operator_key: *operator_key,
                verifying_share: member.verifying_share,
            });
        }
        let descriptor = GroupDescriptor {
            deployment_id: self.deployment_id.clone(),
            group_id: entry.id.clone(),
            threshold: entry.threshold,
            group_key: entry.group_key,
            members,
        };
        Ok((descriptor, member_names, signer_indexes))
    }
}

impl Group {
    pub fn get_id(&self) -> &Name {
        &self.entry.id
    }

    /// Equals [`GroupDescriptor::get_fault_tolerance`], and does not build the descriptor.
    pub fn get_fault_tolerance(&self) -> usize {
        self.signer_indexes.len() - usize::from(self.entry.threshold)
    }

    /// Returns whether `statement` certifies another key or name, which no member may sign.
    pub fn is_foreign_certification(&self, statement: &Statement) -> bool {
        matches!(
            statement,
            Statement::Openpgp(OpenpgpStatement::Certification { public_key, user_id })
                if *public_key != self.descriptor.group_key || user_id != self.get_id()
        )
    }

    pub(super) fn resolve(
        entry: &Record<GroupEntry>,
        names: &NameIndex<'_>,
    ) -> Result<Self, String> {
        check_size(usize::from(entry.threshold), entry.members.len())?;
        let PayloadLimit(max_payload_bytes) = entry.max_payload_bytes;
        if !(1024..=MAX_PAYLOAD_BYTES).contains(&max_payload_bytes) {
            return Err(format!(
                "max_payload_bytes is {max_payload_bytes}: expected 1024 to {MAX_PAYLOAD_BYTES}"
            ));
        }
        if entry.formats.is_empty() {
            return Err("formats is empty".to_owned());
        }
        if let Some(exclusive) = entry.formats.iter().find(|format| format.is_exclusive())
            && entry.formats.iter().any(|format| format != exclusive)
        {
            return Err(format!(
                "formats lists {exclusive} beside another format, but a {exclusive} signature can pass as any format"
            ));
        }

        let (descriptor, member_names, signer_indexes) = names.signers.build_descriptor(entry)?;
        let retired_member_mask = (0..signer_indexes.len())
            .filter(|member| names.document.signers[signer_indexes[*member] as usize].retired)
            .collect();

        let mut requester_keys = Vec::with_capacity(entry.requesters.len());
        let mut requester_indexes = Vec::with_capacity(entry.requesters.len());
        for name in &entry.requesters {
            let index = *(names.requesters.get(&**name))
                .ok_or_else(|| format!("requester {name} is not listed in requesters"))?;
            requester_indexes.push(index);
            let requester = &names.document.requesters[index as usize];
            if !requester.retired {
                requester_keys.push(requester.key);
            }
        }

        // One call of the hash function is faster than one for each field.
        let descriptor_hash = Hash::digest(&descriptor.to_canonical_bytes());
        let get_descriptor: Box<dyn FnOnce() -> GroupDescriptor + Send> =
            if names.defers_descriptors {
                let (signers, entry) = (names.signers.clone(), entry.clone());
                Box::new(move || {
                    signers
                        .build_descriptor(&entry)
                        .expect("it was built before")
                        .0
                })
            } else {
                Box::new(move || descriptor)
            };
        Ok(Self {
            descriptor_hash,
            descriptor: LazyLock::new(get_descriptor),
            member_names,
            retired_member_mask,
            formats: entry.formats.clone(),
            max_payload_bytes: entry.max_payload_bytes,
            requester_keys,
            retired: entry.retired,
            entry: entry.clone(),
            signer_indexes: signer_indexes.into(),
            requester_indexes: requester_indexes.into(),
        })
    }
}

fn check_size(threshold: usize, member_count: usize) -> Result<(), String> {
    if 2 * threshold > member_count && threshold < member_count && member_count <= MAX_MEMBER_COUNT
    {
        return Ok(());
    }
    Err(format!(
        "threshold t = {threshold} with n = {member_count} members: expected 2t > n, t < n and n <= {MAX_MEMBER_COUNT}"
    ))
}
