//! Pending requests that a retired key authorized, which signers no longer honour.
//!
//! A new authorization is not stored, since each leader makes its own.

use std::{collections::BTreeSet, sync::Arc};

use frostproof_protocol::{
    Authorization, FormerGateway, Group, Name, RequestId, RequesterSignature, get_public_key,
};
use frostproof_store::{RefusalCode, Request, RequestResult};

use super::{Dispatcher, FULL_TIMEOUT};
use crate::context::Context;

/// Returns the names of the group's requesters that are other gateways.
fn iter_other_gateways<'a>(
    context: &'a Context,
    group: &'a Group,
) -> impl Iterator<Item = &'a Name> {
    let own_key = get_public_key(&context.node_key);
    (context.manifest.get_document().gateways.iter())
        .filter(move |entry| entry.key != own_key && group.requester_keys.contains(&entry.key))
        .map(|entry| &entry.name)
}

impl Dispatcher {
    /// Members have declined the request's requester. Returns true if that key is only this
    /// gateway's substitute, and another gateway may have one that they allow.
    pub(crate) fn record_declined_requester(&mut self, context: &Context, id: RequestId) -> bool {
        let has_alternative = (self
            .requests
            .get(&id)
            .filter(|pending| pending.is_reauthorized))
        .and_then(|pending| self.groups[pending.group_index].entry.as_ref())
        .is_some_and(|group| iter_other_gateways(context, group).next().is_some());
        self.unauthorized_ids.extend(has_alternative.then_some(id));
        has_alternative
    }

    /// Returns nothing at the start of a term, so that each leader has time to refuse expired requests.
    pub(crate) fn list_needed_requesters(&self, context: &Context) -> BTreeSet<Name> {
        if context.now.monotonic < self.coordinators.term_started_at + 2 * FULL_TIMEOUT {
            return BTreeSet::new();
        }
        let indexes = (self.unauthorized_ids.iter()).map(|id| self.requests[id].group_index);
        (BTreeSet::from_iter(indexes).into_iter())
            .filter_map(|index| self.groups[index].entry.as_ref())
            .flat_map(|group| iter_other_gateways(context, group).cloned())
            .collect()
    }

    /// Called after a change of the manifest.
    pub(super) fn check_authorizations(&mut self, context: &mut Context) {
        let requesters = context.manifest.get_document().requesters.iter();
        let retired_keys = BTreeSet::from_iter(
            requesters
                .filter(|entry| entry.retired || entry.former_gateway.is_some())
                .map(|entry| entry.key),
        );
        if !self.is_leading || retired_keys.is_empty() {
            return;
        }
        let requests = self.requests.values().filter(|pending| {
            pending.is_reauthorized
                || retired_keys.contains(&pending.request.header.authorization.requester_key)
        });
        for key in BTreeSet::from_iter(requests.map(|pending| pending.key)) {
            self.check_authorization(context, key.id);
        }
    }

    pub(super) fn check_authorization(&mut self, context: &mut Context, id: RequestId) {
        let Some(pending) = self.requests.get(&id).filter(|_| self.is_leading) else {
            return;
        };
        let header = &pending.request.header;
        // A key may be declared stolen after this leader has replaced its authorizations.
        let is_stolen =
            |key: &_| context.manifest.find_former_gateway(key) == Some(FormerGateway::Stolen);
        let key = (context.reader.get_pending_request(&id))
            .map(|stored| stored.header.authorization.requester_key)
            .filter(is_stolen)
            .unwrap_or(header.authorization.requester_key);
        let Some(group) = (context.manifest.get_group(&header.group))
            .filter(|group| !group.requester_keys.contains(&key))
        else {
            return;
        };
        // The signature must be under the key that the request was accepted for.
        let binding = context.reader.get_group_binding(&header.group);
        if !binding.is_some_and(|binding| binding.matches_descriptor(group.descriptor_hash)) {
            return;
        }
        match context.manifest.find_former_gateway(&key) {
            Some(FormerGateway::Stolen) => {
                let result = RequestResult::Refused {
                    code: RefusalCode::AuthorizationRevoked,
                    detail: format!(
                        "the gateway key {key}, which authorized it, was stolen; submit it again with a new idempotency key"
                    ),
                };
                self.refuse_request(context, id, result);
            }
            None if (context.manifest.get_document().requesters.iter())
                .any(|entry| entry.retired && entry.key == key) =>
            {
                let result = RequestResult::Refused {
                    code: RefusalCode::AuthorizationRevoked,
                    detail: format!(
                        "the requester key {key}, which authorized it, is retired; submit it again with a new idempotency key"
                    ),
                };
                self.refuse_request(context, id, result);
            }
            Some(FormerGateway::Replaced) => {
                let body = Authorization {
                    descriptor_hash: group.descriptor_hash,
                    statement_hash: header.statement_hash,
                };
                let authorization = RequesterSignature::sign(&body, &context.node_key);
                if group.requester_keys.contains(&authorization.requester_key) {
                    let (sequence, mut request) =
                        (pending.key.sequence, Request::clone(&pending.request));
                    request.header.authorization = authorization;
                    self.remove_request(context, id, None);
                    self.add_request(context, sequence, Arc::new(request));
                    self.requests
                        .entry(id)
                        .and_modify(|pending| pending.is_reauthorized = true);
                } else {
                    self.unauthorized_ids.insert(id);
                }
            }
            None => {}
        }
    }
}
