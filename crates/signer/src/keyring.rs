//! One edition of the manifest, joined with this signer's keys and approvals.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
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
    approvals::{Approvals, Decisions, Requester, Terms},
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

pub(crate) struct Membership {
    pub group: Arc<Group>,
    pub member_index: MemberIndex,
    pub identifier: Identifier,
    /// `None` if the group or the signer is retired, or the share is missing. The signer then only
    /// observes.
    pub key_share: Option<KeyShare>,
    /// What both the manifest and the approvals list (P8).
    pub terms: Terms,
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
    /// By descriptor hash.
    pub(crate) memberships: BTreeMap<Hash, Membership>,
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
        let public_key = get_public_key(&operator_key);
        let signer = (manifest.get_signer(&public_key))
            .ok_or(KeyringError::UnknownOperatorKey(public_key))?;
        if signer.retired {
            tracing::warn!(signer = %signer.name, "the manifest retires this signer");
        }
        let document = manifest.get_document();
        let shares: HashMap<_, _> = shares.iter().map(|item| (item.group_key, item)).collect();

        let mut memberships = BTreeMap::new();
        let mut requesters = HashMap::new();
        let mut publishers = BTreeMap::new();
        let mut unapproved_groups = Vec::new();
        for review in approvals.review_terms(&manifest, &public_key) {
            let group = &review.group;
            let (member_index, member) = (group.descriptor.find_operator(&public_key))
                .expect("only the signer's own groups are reviewed");
            if !review.added.is_empty() {
                unapproved_groups.push(group.clone());
            }
            let group_key = group.descriptor.group_key;
            let key_share = match shares.get(&group_key) {
                _ if group.retired || signer.retired => None,
                None => {
                    tracing::warn!(group = %group.get_id(), "shares_file has no share for this group; declining its rounds");
                    None
                }
                Some(share) => KeyShare::new(
                    &member.identifier.0,
                    &share.secret,
                    &member.verifying_share.0,
                    &group_key.0,
                )
                .map(Some)
                .map_err(|cause| KeyringError::InvalidShare {
                    group: group.get_id().clone(),
                    cause,
                })?,
            };
            for Requester { name, key } in &review.honoured.requesters {
                if let Entry::Vacant(entry) = requesters.entry(*key) {
                    entry.insert(Principal::new(name, key)?);
                    publishers.extend(review.known_rules.get(key).map(|rule| (*key, rule.clone())));
                }
            }
            let membership = Membership {
                group: group.clone(),
                member_index,
                identifier: member.identifier,
                key_share,
                terms: review.honoured,
            };
            memberships.insert(group.descriptor_hash, membership);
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

    /// Signs `body` with the operator key.
    pub(crate) fn sign_object<T: Canonical>(&self, body: T) -> Signed<T> {
        let signature = Signature(self.message_signer.sign(&body.to_canonical_bytes()));
        Signed { body, signature }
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
