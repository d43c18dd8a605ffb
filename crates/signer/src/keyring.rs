//! One edition of the manifest, joined with this signer's keys and approvals.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, hash_map::Entry},
    path::Path,
    sync::Arc,
};

use frostproof_frost::{KeyShare, MessageSigner, SignatureVerifier};
use frostproof_protocol::{
    Canonical, Group, Hash, Identifier, Manifest, MemberIndex, Name, PublicKey, PublisherRule,
    Signature, Signed, SigningKey, get_public_key,
};
use frostproof_provision::{
    SecretShare,
    approvals::{Approvals, Decisions, Requester, Review, Terms},
    map_in_parallel,
};

#[derive(Debug, thiserror::Error)]
pub enum KeyringError {
    #[error("the manifest lists no signer with the operator key {0}")]
    UnknownOperatorKey(PublicKey),
    #[error("the key share of group {group} is invalid: {cause}")]
    InvalidShare {
        group: Name,
        cause: frostproof_frost::Error,
    },
    #[error("the key of {name} is invalid: {cause}")]
    InvalidKey {
        name: Name,
        cause: frostproof_frost::Error,
    },
}

const MIN_GROUPS_PER_THREAD: usize = 4096;

/// By descriptor hash. Successive keyrings share those that have not changed.
pub(crate) type Memberships = BTreeMap<Hash, Arc<Membership>>;

pub(crate) struct Membership {
    pub group: Arc<Group>,
    pub member_index: MemberIndex,
    pub identifier: Identifier,
    /// `None` if the group or the signer is retired, or the share is missing. The signer then only
    /// observes.
    pub key_share: Option<KeyShare>,
    /// What `key_share` was made from.
    pub verified_share: Option<SecretShare>,
    /// What both the manifest and the approvals list (P8).
    pub terms: Terms,
    pub is_accepted: bool,
}

/// A requester or a coordinator, with its decompressed key.
pub(crate) struct Principal {
    pub name: Name,
    pub verifier: SignatureVerifier,
}

pub struct Keyring {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) operator_key: SigningKey,
    pub(crate) message_signer: MessageSigner,
    pub(crate) memberships: Memberships,
    pub(crate) requesters: HashMap<PublicKey, Principal>,
    /// The rules of those of `requesters` that are trusted publishers.
    pub(crate) publishers: BTreeMap<PublicKey, PublisherRule>,
    /// Those that are not retired.
    pub(crate) coordinators: HashMap<PublicKey, Principal>,
    /// Those whose terms wait for the operator's approval.
    pub(crate) unapproved_groups: Vec<Arc<Group>>,
}

impl Keyring {
    /// Checks each of `shares` against its verifying share in `manifest`.
    pub fn new(
        manifest: Arc<Manifest>,
        operator_key: SigningKey,
        shares: &[SecretShare],
        approvals: &Approvals,
    ) -> Result<Self, KeyringError> {
        Self::with_previous(
            manifest,
            operator_key,
            shares,
            approvals,
            &Memberships::new(),
        )
    }

    /// Like [`Self::new`], but keeps each of `previous` whose group, share and terms are the same.
    pub(crate) fn with_previous(
        manifest: Arc<Manifest>,
        operator_key: SigningKey,
        shares: &[SecretShare],
        approvals: &Approvals,
        previous: &Memberships,
    ) -> Result<Self, KeyringError> {
        let public_key = get_public_key(&operator_key);
        let signer = (manifest.get_signer(&public_key))
            .ok_or(KeyringError::UnknownOperatorKey(public_key))?;
        if signer.retired {
            tracing::warn!(signer = %signer.name, "the manifest retires this signer");
        }
        let document = manifest.get_document();
        let shares: HashMap<_, _> = shares.iter().map(|item| (item.group_key, item)).collect();

        let reviews = approvals.review_terms(&manifest, &public_key);
        let memberships = map_in_parallel(&reviews, MIN_GROUPS_PER_THREAD, |review| {
            let group = &review.group;
            let needs_share = !group.retired && !signer.retired;
            let share = (shares.get(&group.descriptor.group_key).copied()).filter(|_| needs_share);
            if needs_share && share.is_none() {
                tracing::warn!(group = %group.get_id(), "shares_file has no share for this group; declining its rounds");
            }
            let kept = previous.get(&group.descriptor_hash).filter(|membership| {
                Arc::ptr_eq(&membership.group, group)
                    && membership.verified_share.as_ref() == share
                    && membership.terms == review.honoured
                    && membership.is_accepted == review.is_accepted()
            });
            let membership = match kept {
                Some(membership) => membership.clone(),
                None => Arc::new(Membership::new(review, &public_key, share)?),
            };
            Ok((group.descriptor_hash, membership))
        });
        let memberships = memberships.into_iter().collect::<Result<_, _>>()?;

        let mut requesters = HashMap::new();
        let mut publishers = BTreeMap::new();
        let mut unapproved_groups = Vec::new();
        for review in reviews {
            if !review.added.is_empty() {
                unapproved_groups.push(review.group.clone());
            }
            for Requester { name, key } in &review.honoured.requesters {
                if let Entry::Vacant(entry) = requesters.entry(*key) {
                    entry.insert(Principal::new(name, key)?);
                    publishers.extend(review.known_rules.get(key).map(|rule| (*key, rule.clone())));
                }
            }
        }
        let coordinators = (document.coordinators.iter())
            .filter(|entry| !entry.retired)
            .map(|entry| Ok((entry.key, Principal::new(&entry.name, &entry.key)?)))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            manifest,
            message_signer: MessageSigner::new(operator_key.as_bytes()),
            operator_key,
            memberships,
            requesters,
            publishers,
            coordinators,
            unapproved_groups,
        })
    }

    /// Drops the groups that the operator has declined from `unapproved_groups`, and logs the rest.
    /// An unreadable `decisions_path` declines no group, and affects nothing that is signed.
    pub(crate) fn report_unapproved_groups(&mut self, decisions_path: &Path) {
        match Decisions::load(decisions_path) {
            Ok(decisions) => (self.unapproved_groups).retain(|group| !decisions.is_skipped(group)),
            Err(error) => tracing::warn!(%error, "cannot read the declined groups"),
        }
        for group in &self.unapproved_groups {
            tracing::warn!(group = %group.get_id(), "declining the requesters or formats that are not approved; run `frostproof manifest approve`");
        }
    }

    /// Returns whether `key` is approved, but not as a trusted publisher. The manifest does not mark those.
    pub(crate) fn lacks_rule(&self, key: &PublicKey) -> bool {
        self.requesters.contains_key(key) && !self.publishers.contains_key(key)
    }

    /// Also counts the groups with a requester among `keys_without_rule`.
    pub(crate) fn count_unapproved_groups(&self, keys_without_rule: &BTreeSet<PublicKey>) -> usize {
        if keys_without_rule.is_empty() {
            return self.unapproved_groups.len();
        }
        let affected_hashes = self.memberships.iter().filter_map(|(hash, membership)| {
            let mut requesters = membership.terms.requesters.iter();
            (requesters.any(|requester| keys_without_rule.contains(&requester.key))).then_some(hash)
        });
        let unapproved_hashes = (self.unapproved_groups.iter()).map(|group| &group.descriptor_hash);
        BTreeSet::from_iter(affected_hashes.chain(unapproved_hashes)).len()
    }

    /// Returns whether the group has a trusted publisher, and no requester with `key`.
    pub(crate) fn may_be_job_key(&self, descriptor_hash: &Hash, key: &PublicKey) -> bool {
        self.memberships
            .get(descriptor_hash)
            .is_some_and(|membership| {
                let mut keys = membership
                    .terms
                    .requesters
                    .iter()
                    .map(|requester| &requester.key);
                keys.clone().all(|other| other != key)
                    && keys.any(|other| self.publishers.contains_key(other))
            })
    }

    /// Returns the descriptor hashes of the groups that `previous` lacks, in one pass over both.
    pub(crate) fn list_added_groups(&self, previous: &Self) -> Vec<Hash> {
        let mut previous_hashes = previous.memberships.keys().peekable();
        let is_added = |hash: &&Hash| {
            while previous_hashes.next_if(|other| other < hash).is_some() {}
            previous_hashes.peek() != Some(hash)
        };
        self.memberships.keys().filter(is_added).copied().collect()
    }

    /// Returns whether the audit log's records of the group `id` are those of `descriptor_hash`. The
    /// manifest alone does not show that: a registry can copy a group into another deployment's.
    pub(crate) fn has_accepted_group(&self, id: &Name, descriptor_hash: &Hash) -> bool {
        (self.memberships.get(descriptor_hash))
            .is_some_and(|membership| membership.is_accepted && membership.group.get_id() == id)
    }

    /// Signs `body` with the operator key.
    pub(crate) fn sign_object<T: Canonical>(&self, body: T) -> Signed<T> {
        let signature = Signature(self.message_signer.sign(&body.to_canonical_bytes()));
        Signed { body, signature }
    }
}

impl Membership {
    fn new(
        review: &Review,
        operator_key: &PublicKey,
        share: Option<&SecretShare>,
    ) -> Result<Self, KeyringError> {
        let group = &review.group;
        let (member_index, member) = (group.descriptor.find_operator(operator_key))
            .expect("only the signer's own groups are reviewed");
        let create_key_share = |share: &SecretShare| {
            KeyShare::new(
                &member.identifier.0,
                &share.secret,
                &member.verifying_share.0,
                &group.descriptor.group_key.0,
            )
            .map_err(|cause| KeyringError::InvalidShare {
                group: group.get_id().clone(),
                cause,
            })
        };
        Ok(Self {
            group: group.clone(),
            member_index,
            identifier: member.identifier,
            key_share: share.map(create_key_share).transpose()?,
            verified_share: share.cloned(),
            terms: review.honoured.clone(),
            is_accepted: review.is_accepted(),
        })
    }
}

impl Principal {
    fn new(name: &Name, key: &PublicKey) -> Result<Self, KeyringError> {
        let name = name.clone();
        match SignatureVerifier::new(&key.0) {
            Ok(verifier) => Ok(Self { name, verifier }),
            Err(cause) => Err(KeyringError::InvalidKey { name, cause }),
        }
    }
}
