//! Commits the exclusions that signers hold and the store lacks, as after a restore from a backup.
//!
//! A bundle is judged as the offline checker judges it, so a later ban does not void it (B5).

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use frostproof_evidence::verify_exclusion;
use frostproof_flow::{Cost, FairQueue, compute_cost};
use frostproof_protocol::{ExclusionBundle, Manifest, Name, PayloadLimit, PublicKey};
use frostproof_store::{Command, MemberKey, StoreReader};

use super::Blame;
use crate::context::Context;

/// A bundle that does not fit is dropped, and its sender repeats it.
const MAX_QUEUED_COST: Cost = 64 << 20;
/// How long a bundle waits for its accusers' enrollments, or for a copy whose accusers have them. A
/// member takes up to 17 s to reconnect.
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct ReturnedExclusions {
    /// Holds at most one bundle of each signer.
    queue: FairQueue<PublicKey, Box<ExclusionBundle>>,
    proposed_keys: HashSet<MemberKey>,
    /// When this leader first verified a bundle for the member.
    first_verified_at: HashMap<MemberKey, Duration>,
    unpolled_check: Option<ExclusionCheck>,
    /// One check runs at a time, so the copies of a valid bundle need none.
    is_checking: bool,
}

pub(crate) struct ExclusionCheck {
    manifest: Arc<Manifest>,
    reader: StoreReader,
    sender: PublicKey,
    accused: MemberKey,
    bundle: Box<ExclusionBundle>,
}

pub(crate) struct ExclusionVerdict {
    check: ExclusionCheck,
    /// The group and the accused, if the bundle is valid.
    names: Option<(Name, Name)>,
    has_enrollments: bool,
}

impl ExclusionCheck {
    pub(crate) fn run(self) -> ExclusionVerdict {
        let names = verify_exclusion(&self.manifest, &self.bundle)
            .ok()
            .map(|exclusion| {
                let group = exclusion.get_group().get_id().clone();
                (group, exclusion.get_accused_name().clone())
            });
        let has_enrollments = names.is_some() && self.has_enrollments();
        ExclusionVerdict {
            check: self,
            names,
            has_enrollments,
        }
    }

    /// Returns whether the registry can show the enrollments of the accusers (P3). The accused's is not
    /// awaited: only the accused returns it, and could thus keep its exclusion out of the registry.
    fn has_enrollments(&self) -> bool {
        let ExclusionBundle { proof, accusations } = &*self.bundle;
        let descriptor_hash = &proof.package.descriptor_hash;
        let is_enrolled = |identifier| {
            let group = self.manifest.get_group_by_hash(descriptor_hash)?;
            let (_, member) = group.descriptor.find_member(identifier)?;
            let signer = self.manifest.get_signer(&member.operator_key)?;
            self.reader.is_enrolled(signer, descriptor_hash).ok()
        };
        (accusations.iter()).all(|accusation| is_enrolled(&accusation.body.accuser) == Some(true))
    }
}

impl ReturnedExclusions {
    pub(super) fn can_start_check(&self) -> bool {
        !self.queue.is_empty() && !self.is_checking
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
        let is_excluded = context.get_excluded_mask(&descriptor_hash).contains(member);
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
            && bundle.proof.package.message.len() <= PayloadLimit::MAX.get_message_bytes()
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

    pub(super) fn judge_returned_exclusion(&mut self, context: &Context) {
        let returned = &mut self.returned_exclusions;
        if returned.is_checking {
            return;
        }
        let Some((sender, bundle)) = returned.queue.pop() else {
            return;
        };
        let Some(accused) = returned.find_new_accused(context, &sender, &bundle) else {
            return;
        };
        self.verification_budget
            .add_tokens(context.now.monotonic, -1.0);
        returned.is_checking = true;
        returned.unpolled_check = Some(ExclusionCheck {
            manifest: context.manifest.clone(),
            reader: context.reader.clone(),
            sender,
            accused,
            bundle,
        });
    }

    pub(crate) fn poll_exclusion_check(&mut self) -> Option<ExclusionCheck> {
        self.returned_exclusions.unpolled_check.take()
    }

    pub(crate) fn handle_exclusion_verdict(
        &mut self,
        context: &mut Context,
        verdict: ExclusionVerdict,
    ) {
        let (returned, check) = (&mut self.returned_exclusions, verdict.check);
        returned.is_checking = false;
        context.metrics.share_verifications.inc();
        let Some((group, member)) = verdict.names else {
            return self.budgets.charge(context, check.sender);
        };
        let now = context.now.monotonic;
        let first_verified_at = *returned
            .first_verified_at
            .entry(check.accused)
            .or_insert(now);
        if !verdict.has_enrollments && now < first_verified_at + ENROLLMENT_TIMEOUT {
            // The signer repeats the bundle.
            context.omissions.add_unrecorded_exclusion(check.accused);
            return tracing::info!(%group, %member, "a returned exclusion waits for its accusers' enrollments");
        }
        tracing::warn!(%group, %member, "a signer returned an exclusion that the store lacks");
        returned.first_verified_at.remove(&check.accused);
        returned.proposed_keys.insert(check.accused);
        context.propose(Command::ImportExclusion {
            accused: check.accused,
            group,
            member,
            bundle: check.bundle,
            unix_ms: context.now.unix_ms,
        });
    }
}
