//! Pending requests that a retired or stolen key authorized.
//!
//! A new authorization is not stored, since each leader makes its own.

use std::{collections::BTreeSet, sync::Arc};

use frostproof_protocol::{Authorization, FormerGateway, RequestId, RequesterSignature};
use frostproof_store::{RefusalCode, Request, RequestResult};

use super::Dispatcher;
use crate::context::Context;

impl Dispatcher {
    pub(crate) fn handle_stolen_keys(&mut self, context: &mut Context) {
        self.may_have_unlisted_requests |=
            (self.requests.values()).any(|pending| pending.has_stolen_key(context));
        self.check_authorizations(context);
    }

    /// Called after a change of the manifest, or of the stolen keys.
    pub(super) fn check_authorizations(&mut self, context: &mut Context) {
        let requesters = context.manifest.get_document().requesters.iter();
        let retired_keys = BTreeSet::from_iter(
            requesters
                .filter(|entry| entry.retired || entry.former_gateway.is_some())
                .map(|entry| entry.key)
                .chain(context.stolen_keys.iter().copied()),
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
        let stored_key = (context.reader.get_pending_request(&id))
            .map(|stored| stored.header.authorization.requester_key);
        let key = header.authorization.requester_key;
        let is_stolen = |key: &_| {
            context.stolen_keys.contains(key)
                || context.manifest.find_former_gateway(key) == Some(FormerGateway::Stolen)
        };
        if let Some(key) = stored_key.into_iter().chain([key]).find(is_stolen) {
            let result = RequestResult::Refused {
                code: RefusalCode::AuthorizationRevoked,
                detail: format!(
                    "the gateway key {key}, which authorized it, was stolen; submit it again with a new idempotency key"
                ),
            };
            return self.refuse_or_withhold_request(context, id, result);
        }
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
                    self.substitutes.require_other_key(id, BTreeSet::new());
                }
            }
            Some(FormerGateway::Stolen) | None => {}
        }
    }
}
