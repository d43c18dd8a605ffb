//! Gives members the ID token of a job whose key has authorized a request, so that they verify it themselves.
//!
//! It leaves before the request's dispatch, and takes one hop less. A member that lacks it asks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use frostproof_protocol::{Hash, MemberMask, Name, PublicKey, wire::GatewayToSigner};
use frostproof_store::{JobRecord, RequestHeader};

use crate::{Output, context::Context};

/// The store's jobs, by their keys.
#[derive(Default)]
pub(crate) struct JobTokens(BTreeMap<PublicKey, Job>);

struct Job {
    record: Arc<JobRecord>,
    /// Those whose members this leader has sent the token to.
    groups: BTreeSet<Name>,
}

impl JobTokens {
    pub(crate) fn remove_job(&mut self, job_key: &PublicKey) {
        self.0.remove(job_key);
    }

    pub(crate) fn find_job(&self, header: &RequestHeader) -> Option<Arc<JobRecord>> {
        Some(
            self.0
                .get(&header.authorization.requester_key)?
                .record
                .clone(),
        )
    }

    pub(crate) fn save_job(&mut self, record: Arc<JobRecord>) {
        let job_key = record.token.job_key;
        if self.0.get(&job_key).is_none_or(|job| job.record != record) {
            self.0.insert(
                job_key,
                Job {
                    record,
                    groups: BTreeSet::new(),
                },
            );
        }
    }
}

impl Context {
    /// Does nothing unless a job has authorized the request.
    pub(crate) fn send_job_token(&mut self, header: &RequestHeader) {
        if let Some(job) = self
            .job_tokens
            .0
            .get_mut(&header.authorization.requester_key)
            && job.groups.insert(header.group.clone())
            && let Some(group) = self.manifest.get_group(&header.group)
        {
            let message = GatewayToSigner::JobToken(Arc::new(job.record.token.clone()));
            for key in self.list_connected_members(group, MemberMask::EMPTY) {
                self.outputs
                    .push_back(Output::SendToSigner(key, message.clone()));
            }
        }
    }

    /// The claims can name a private repository, so only a member of one of the publisher's groups gets them.
    pub(crate) fn answer_token_fetch(
        &mut self,
        signer: PublicKey,
        descriptor_hash: &Hash,
        job_key: &PublicKey,
    ) {
        if let Some(Job { record, .. }) = self.job_tokens.0.get(job_key)
            && let Some(group) = self.manifest.get_group_by_hash(descriptor_hash)
            && group.descriptor.find_operator(&signer).is_some()
            && group.requester_keys.contains(&record.token.publisher_key)
        {
            let message = GatewayToSigner::JobToken(Arc::new(record.token.clone()));
            self.outputs
                .push_back(Output::SendToSigner(signer, message));
        }
    }
}
