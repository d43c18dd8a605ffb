//! Refuses pending requests whose requester or format an edition has removed from their group.
//!
//! Another gateway may instead have accepted them under a later edition that adds it. So they are
//! refused only while every gateway reports that it has no later edition than the leader.

use std::collections::BTreeSet;

use frostproof_protocol::{FormerGateway, RequestId};
use frostproof_store::{RefusalCode, RequestResult};

use super::{Dispatcher, FULL_TIMEOUT};
use crate::{Reachability, context::Context};

impl Dispatcher {
    /// Called after a change of the manifest.
    pub(super) fn find_withdrawn_requests(&mut self, context: &Context) {
        let requests = (self.requests.iter())
            .filter(|(id, _)| self.describe_unlisted_term(context, **id).is_some());
        self.withdrawn_requests =
            BTreeSet::from_iter(requests.map(|(id, pending)| (pending.received_at, *id)));
    }

    pub(super) fn check_withdrawal(&mut self, context: &Context, id: RequestId) {
        if self.describe_unlisted_term(context, id).is_some() {
            (self.withdrawn_requests).insert((self.requests[&id].received_at, id));
        }
    }

    pub(crate) fn refuse_withdrawn_requests(
        &mut self,
        context: &mut Context,
        reports: &[(usize, Reachability)],
    ) {
        let document = context.manifest.get_document();
        let serial = document.serial;
        if reports.len() + 1 < document.gateways.len()
            || !(reports.iter()).all(|(_, report)| report.excludes_later_edition(serial))
        {
            return;
        }
        // The delay ensures that each report is newer than the request.
        while let Some(&(received_at, id)) = self.withdrawn_requests.first()
            && received_at + FULL_TIMEOUT <= context.now.monotonic
        {
            self.withdrawn_requests.pop_first();
            if let Some(term) = self.describe_unlisted_term(context, id) {
                let result = RequestResult::Refused {
                    code: RefusalCode::AuthorizationRevoked,
                    detail: format!(
                        "serial {serial} of the manifest does not list {term} for the group"
                    ),
                };
                self.refuse_request(context, id, result);
            }
        }
    }

    fn describe_unlisted_term(&self, context: &Context, id: RequestId) -> Option<String> {
        let pending = self.requests.get(&id)?;
        let group = self.groups[pending.group_index].entry.as_ref()?;
        let format = pending.request.statement.get_format();
        if !group.formats.contains(&format) {
            return Some(format!("the format {format}"));
        }
        let (key, manifest) = (
            pending.request.header.authorization.requester_key,
            &context.manifest,
        );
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
