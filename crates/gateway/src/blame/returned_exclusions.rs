//! Commits the exclusions that signers hold and the store lacks, as after a restore from a backup.
//!
//! A bundle is judged as the offline checker judges it, so a later ban does not void it (B5).

use std::collections::HashSet;

use frostproof_evidence::verify_exclusion;
use frostproof_flow::{Cost, FairQueue, compute_cost};
use frostproof_protocol::{ExclusionBundle, PublicKey};
use frostproof_store::{Command, MemberKey};

use super::Blame;
use crate::context::Context;

/// A bundle that does not fit is dropped, and its sender repeats it.
const MAX_QUEUED_COST: Cost = 64 << 20;

#[derive(Default)]
pub(super) struct ReturnedExclusions {
    /// Holds at most one bundle of each signer.
    queue: FairQueue<PublicKey, Box<ExclusionBundle>>,
    proposed_keys: HashSet<MemberKey>,
}

impl ReturnedExclusions {
    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns the accused, if `sender` is in its group and its exclusion is not known.
    fn find_new_accused(
        &self,
        context: &Context,
        sender: &PublicKey,
        bundle: &ExclusionBundle,
    ) -> Option<MemberKey> {
        let descriptor_hash = bundle.proof.package.descriptor_hash;
        let descriptor = &context
            .manifest
            .get_group_by_hash(&descriptor_hash)?
            .descriptor;
        descriptor.find_operator(sender)?;
        let (member, _) = descriptor.find_member(&bundle.proof.envelope.body.identifier)?;
        let key = MemberKey {
            descriptor_hash,
            member,
        };
        let is_excluded = context.get_excluded_mask(&descriptor_hash) >> member & 1 == 1;
        (!is_excluded && !self.proposed_keys.contains(&key)).then_some(key)
    }
}

impl Blame {
    pub(crate) fn submit_exclusion(
        &mut self,
        context: &Context,
        sender: PublicKey,
        bundle: Box<ExclusionBundle>,
    ) {
        let returned = &mut self.returned_exclusions;
        if returned.queue.count_items(&sender) == 0
            && returned.queue.get_total_cost() < MAX_QUEUED_COST
            && returned
                .find_new_accused(context, &sender, &bundle)
                .is_some()
            && !self.budgets.is_exhausted(context, &sender)
        {
            let package = &bundle.proof.package;
            let size_bytes = package.message.len()
                + size_of_val(&package.commitments[..])
                + size_of_val(&bundle.accusations[..]);
            returned
                .queue
                .push_back(sender, bundle, compute_cost(size_bytes));
        }
    }

    /// Verifies at most one bundle. Every member returns the same one, and the copies cost nothing.
    pub(super) fn judge_returned_exclusion(&mut self, context: &mut Context) {
        let returned = &mut self.returned_exclusions;
        let Some((sender, bundle)) = returned.queue.pop() else {
            return;
        };
        let Some(accused) = returned.find_new_accused(context, &sender, &bundle) else {
            return;
        };
        self.verification_budget
            .add_tokens(context.now.monotonic, -1.0);
        context.metrics.share_verifications.inc();
        let Ok(exclusion) = verify_exclusion(&context.manifest, &bundle) else {
            return self.budgets.charge(context, sender);
        };
        let (group, member) = (
            exclusion.get_group().get_id().clone(),
            exclusion.get_accused_name().clone(),
        );
        tracing::warn!(%group, %member, "a signer returned an exclusion that the store lacks");
        returned.proposed_keys.insert(accused);
        context.propose(Command::ImportExclusion {
            accused,
            group,
            member,
            bundle,
            unix_ms: context.now.unix_ms,
        });
    }
}
