//! The difference between one group's terms in a manifest and its approval.

use std::{collections::BTreeMap, sync::Arc};

use frostproof_protocol::{Group, PublicKey, PublisherRule};

use super::{GroupApproval, Requester, Terms};

#[derive(Clone, Debug)]
pub struct Review {
    pub group: Arc<Group>,
    /// Nothing was ever approved for this group key.
    pub is_new_group: bool,
    /// This group key was approved with another descriptor, so that approval does not apply.
    pub is_redefined: bool,
    /// Listed and approved.
    pub honoured: Terms,
    /// Listed and not approved.
    pub added: Terms,
    /// Approved and not listed.
    pub withdrawn: Terms,
    /// The listed requesters that are gateways.
    pub gateways: Vec<Requester>,
    /// The approved rules of the listed requesters that are trusted publishers, by requester key.
    pub known_rules: BTreeMap<PublicKey, PublisherRule>,
    /// Likewise, those that are not approved yet. A publisher's key authorizes nothing without its rule.
    pub added_rules: BTreeMap<PublicKey, PublisherRule>,
    accepts_rules: bool,
}

impl Review {
    pub(super) fn new(
        group: Arc<Group>,
        listed: Terms,
        approval: Option<&GroupApproval>,
        is_gateway: impl Fn(&Requester) -> bool,
    ) -> Self {
        let no_terms = Terms::default();
        let matching =
            approval.filter(|approval| approval.descriptor_hash == group.descriptor_hash);
        let approved = matching.map_or(&no_terms, |approval| &approval.terms);
        let gateways: Vec<_> = (listed.requesters.iter())
            .filter(|requester| is_gateway(requester))
            .cloned()
            .collect();
        let withdrawn = Terms {
            formats: &approved.formats - &listed.formats,
            requesters: &approved.requesters - &listed.requesters,
            registry_gateways: approved.registry_gateways && gateways.is_empty(),
        };
        let (honoured_requesters, added_requesters) =
            listed.requesters.into_iter().partition(|requester| {
                approved.requesters.contains(requester)
                    || approved.registry_gateways && gateways.contains(requester)
            });
        Self {
            is_new_group: approval.is_none(),
            is_redefined: approval.is_some() && matching.is_none(),
            honoured: Terms {
                formats: &listed.formats & &approved.formats,
                requesters: honoured_requesters,
                registry_gateways: approved.registry_gateways && !gateways.is_empty(),
            },
            added: Terms {
                formats: &listed.formats - &approved.formats,
                requesters: added_requesters,
                registry_gateways: false,
            },
            withdrawn,
            gateways,
            known_rules: BTreeMap::new(),
            added_rules: BTreeMap::new(),
            accepts_rules: true,
            group,
        }
    }

    /// Proposes the registry's gateways instead of single gateway keys, if the group lists one.
    pub fn add_registry_gateways(&mut self) {
        self.added.registry_gateways =
            !self.gateways.is_empty() && !self.honoured.registry_gateways;
        (self.added.requesters).retain(|requester| !self.gateways.contains(requester));
    }

    /// Proposes those of `rules` that are of listed requesters. Each must be under its own requester key.
    pub fn add_rules(&mut self, rules: &BTreeMap<PublicKey, PublisherRule>) {
        if self.accepts_rules {
            self.added_rules = self.select_rules(rules);
            self.added_rules
                .retain(|key, _| !self.known_rules.contains_key(key));
        }
    }

    pub(super) fn select_rules(
        &self,
        rules: &BTreeMap<PublicKey, PublisherRule>,
    ) -> BTreeMap<PublicKey, PublisherRule> {
        (self
            .honoured
            .requesters
            .iter()
            .chain(&self.added.requesters))
        .filter_map(|requester| Some((requester.key, rules.get(&requester.key)?.clone())))
        .collect()
    }

    /// Leaves only the withdrawals, also after [`Self::add_registry_gateways`].
    pub fn discard_additions(&mut self) {
        self.added = Terms::default();
        self.gateways.clear();
        self.accepts_rules = false;
    }

    /// Returns whether the approvals have this descriptor, even with no term left.
    pub fn is_accepted(&self) -> bool {
        !self.is_new_group && !self.is_redefined
    }

    pub fn has_changes(&self) -> bool {
        !self.added.is_empty() || !self.withdrawn.is_empty() || !self.added_rules.is_empty()
    }
}
