//! Refuses pending requests whose requester or format an edition has removed from their group.

use std::collections::BTreeSet;

use frostproof_protocol::{FormerGateway, RequestId};
use frostproof_store::{RefusalCode, RequestResult};

use super::{Dispatcher, terms::get_terms};
use crate::context::Context;

impl Dispatcher {
    /// Called after a change of the manifest.
    pub(super) fn refuse_withdrawn_requests(&mut self, context: &mut Context) {
        let requests = (self.requests.iter())
            .filter(|(id, _)| self.describe_unlisted_term(context, **id).is_some());
        for key in BTreeSet::from_iter(requests.map(|(_, pending)| pending.key)) {
            self.refuse_if_withdrawn(context, key.id);
        }
    }

    pub(super) fn refuse_if_withdrawn(&mut self, context: &mut Context, id: RequestId) {
        if self.is_leading
            && let Some(term) = self.describe_unlisted_term(context, id)
        {
            let serial = context.manifest.get_document().serial;
            let result = RequestResult::Refused {
                code: RefusalCode::AuthorizationRevoked,
                detail: format!(
                    "serial {serial} of the manifest does not list {term} for the group"
                ),
            };
            self.refuse_request(context, id, result);
        }
    }

    fn describe_unlisted_term(&self, context: &Context, id: RequestId) -> Option<String> {
        let pending = self.requests.get(&id)?;
        let group = self.groups[pending.group_index].entry.as_ref()?;
        let format = pending.request.statement.get_format();
        if !group.formats.contains(&format) {
            return Some(format!("the format {format}"));
        }
        let (key, manifest) = (get_terms(pending).0, &context.manifest);
        let can_authorize_again = || {
            (pending.is_reauthorized
                || manifest.find_former_gateway(&key) == Some(FormerGateway::Replaced))
                && (manifest.get_document().gateways.iter())
                    .any(|entry| group.requester_keys.contains(&entry.key))
        };
        (!group.requester_keys.contains(&key) && !can_authorize_again())
            .then(|| format!("the requester key {key}"))
    }
}
