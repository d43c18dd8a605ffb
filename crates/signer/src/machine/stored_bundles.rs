//! Keeps each verified exclusion and ban on disk, and returns those that a leader does not list.
//!
//! A registry that was restored from a backup would otherwise select members that the others decline.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use frostproof_flow::SizeClass;
use frostproof_protocol::{
    Canonical, Evidence, Hash, Identifier, InvalidShareProof, MemberIndex, PublicKey,
    wire::SignerToGateway,
};

use super::{Output, Signer, Time};

/// A leader that does not commit a bundle may be busy, or may never be able to verify it.
const MIN_RETURN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETURN_TIMEOUT: Duration = Duration::from_secs(60);
/// Between two bundles of one pass, unless the leader commits the first sooner.
const MIN_RETURN_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps large bundles that the leader does not commit from filling the link.
const RETURN_BYTES_PER_SECOND: u32 = 256 << 10;

/// The driver reports no unreadable bundle, so a case waits this long for the next load to finish.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time a member accuses again, so that a bundle which is never committed blocks no case (P4).
const ABSTENTION_TIMEOUT: Duration = MAX_RETURN_TIMEOUT.saturating_mul(2);

/// A request to the driver, by evidence id. Operations run in order, and nothing waits for them.
#[derive(Debug)]
pub enum BundleOperation {
    Save(Hash, Evidence),
    /// Answer with [`Signer::handle_loaded_bundle`], unless the bundle is unreadable.
    Load(Hash),
    Delete(Hash),
    /// For the next process's [`super::SignerOptions::verified_exclusions`]. It may be lost.
    MarkVerified(Hash, ExcludedMember),
}

/// A descriptor hash and a member index.
pub type ExcludedMember = (Hash, MemberIndex);

/// Whom a bundle convicts. One bundle is kept for each.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Member(Hash, Identifier),
    Coordinator(PublicKey),
}

impl From<&InvalidShareProof> for Subject {
    fn from(proof: &InvalidShareProof) -> Self {
        Self::Member(
            proof.package.descriptor_hash,
            proof.envelope.body.identifier,
        )
    }
}

impl From<&Evidence> for Subject {
    fn from(evidence: &Evidence) -> Self {
        match evidence {
            Evidence::Exclusion(bundle) => Self::from(&bundle.proof),
            Evidence::Equivocation(proof) => {
                Self::Coordinator(proof.first.body.round_id.coordinator_key)
            }
        }
    }
}

#[derive(Default)]
pub(super) struct StoredBundles {
    evidence_ids: BTreeSet<Hash>,
    /// Of the bundles that this process has received, loaded or restored.
    ids_by_subject: BTreeMap<Subject, Hash>,
    /// Those of them whose size class is large.
    large_ids: BTreeSet<Hash>,
    /// By size class, so that bans and small bundles never wait for the byte rate of large ones.
    /// A bundle counts as small until it is first loaded.
    queues: [ReturnQueue; 2],
    /// The bundles of an earlier process whose subject is unknown, and that no case has asked for.
    unloaded_ids: BTreeSet<Hash>,
    /// Those that a case has asked for, and the time of the last request or load of one.
    loading_ids: BTreeSet<Hash>,
    last_load_at: Duration,
    /// For each unlisted bundle about whose member a case has arrived. A new leader extends none.
    abstention_deadlines: BTreeMap<Hash, Duration>,
    /// The present leader's listing.
    listed_ids: BTreeSet<Hash>,
    listing_number: ListingNumber,
}

/// Counts the listings that this process has applied.
pub(super) type ListingNumber = u64;

#[derive(Default)]
struct ReturnQueue {
    /// Those that the leader lacks, before and after their turn in the current pass over all of them.
    unreturned_ids: VecDeque<Hash>,
    returned_ids: VecDeque<Hash>,
    /// Follows a whole pass, so that a bundle which the leader cannot commit delays no other by it.
    return_timeout: Duration,
    next_return_at: Duration,
}

fn get_size_bytes(evidence: &Evidence) -> usize {
    match evidence {
        Evidence::Exclusion(bundle) => bundle.proof.package.message.len(),
        Evidence::Equivocation(_) => 0,
    }
}

impl StoredBundles {
    pub fn new(evidence_ids: BTreeSet<Hash>) -> Self {
        Self {
            unloaded_ids: evidence_ids.clone(),
            evidence_ids,
            ..Self::default()
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (self.queues.iter().filter_map(ReturnQueue::get_deadline)).min()
    }

    /// Each `operator_key` yields another order, so the members of a group share a long pass.
    pub fn set_listing(&mut self, listed_ids: &[Hash], operator_key: &PublicKey) {
        self.listed_ids = listed_ids.iter().copied().collect();
        self.listing_number += 1;
        (self.abstention_deadlines).retain(|id, _| !self.listed_ids.contains(id));
        let mut unlisted_ids =
            Vec::from_iter(self.evidence_ids.difference(&self.listed_ids).copied());
        let first_index = unlisted_ids.partition_point(|id| id.0 < operator_key.0);
        unlisted_ids.rotate_left(first_index);
        self.queues = Default::default();
        for evidence_id in unlisted_ids {
            self.queue_return(evidence_id);
        }
    }

    fn queue_return(&mut self, evidence_id: Hash) {
        self.queues[usize::from(self.large_ids.contains(&evidence_id))].push_id(evidence_id);
    }

    pub fn get_listing_number(&self) -> ListingNumber {
        self.listing_number
    }

    /// Returns whether the present leader has a bundle that arrived from the leader of `listing_number`,
    /// or from no leader. A restore may have come between.
    pub fn is_listed(&self, evidence_id: &Hash, listing_number: Option<ListingNumber>) -> bool {
        listing_number == Some(self.listing_number) || self.listed_ids.contains(evidence_id)
    }

    pub fn has_other_bundle(&self, evidence_id: &Hash, evidence: &Evidence) -> bool {
        (self.ids_by_subject.get(&evidence.into())).is_some_and(|other| other != evidence_id)
    }

    /// Stops returning a bundle. The leader's announcement of it is the acknowledgement.
    pub fn mark_listed(&mut self, evidence_id: &Hash) {
        self.abstention_deadlines.remove(evidence_id);
        for queue in &mut self.queues {
            queue.remove_id(evidence_id);
        }
    }

    fn iter_unlisted_ids(&self) -> impl Iterator<Item = &Hash> {
        (self.queues.iter())
            .flat_map(|queue| queue.unreturned_ids.iter().chain(&queue.returned_ids))
    }

    /// Returns whether the bundle is large and was not known to be.
    fn record_size(&mut self, evidence_id: Hash, evidence: &Evidence) -> bool {
        SizeClass::from_size_bytes(get_size_bytes(evidence)) == SizeClass::Large
            && self.large_ids.insert(evidence_id)
    }
}

impl ReturnQueue {
    fn get_deadline(&self) -> Option<Duration> {
        (!self.unreturned_ids.is_empty() || !self.returned_ids.is_empty())
            .then_some(self.next_return_at)
    }

    fn push_id(&mut self, evidence_id: Hash) {
        self.unreturned_ids.push_back(evidence_id);
        self.return_timeout = MIN_RETURN_TIMEOUT;
    }

    /// Returns false if the queue lacks the id.
    fn prioritize_id(&mut self, evidence_id: Hash) -> bool {
        match self.unreturned_ids.iter().position(|id| *id == evidence_id) {
            Some(index) => {
                self.unreturned_ids.rotate_left(index);
                true
            }
            None => self.returned_ids.contains(&evidence_id),
        }
    }

    fn remove_id(&mut self, evidence_id: &Hash) {
        if self.returned_ids.back() == Some(evidence_id) {
            self.next_return_at = Duration::ZERO;
        }
        if self.returned_ids.contains(evidence_id) {
            self.return_timeout = MIN_RETURN_TIMEOUT;
        }
        self.unreturned_ids.retain(|other| other != evidence_id);
        self.returned_ids.retain(|other| other != evidence_id);
    }

    fn take_due_id(&mut self, now: Duration) -> Option<Hash> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        if self.unreturned_ids.is_empty() {
            mem::swap(&mut self.unreturned_ids, &mut self.returned_ids);
        }
        let evidence_id = self.unreturned_ids.pop_front()?;
        self.returned_ids.push_back(evidence_id);
        if self.unreturned_ids.is_empty() {
            self.next_return_at = now + self.return_timeout;
            self.return_timeout = (2 * self.return_timeout).min(MAX_RETURN_TIMEOUT);
        } else {
            // Applies only if the bundle is unreadable, or the disk slow.
            self.next_return_at = now + MIN_RETURN_TIMEOUT;
        }
        Some(evidence_id)
    }

    fn schedule_next_return(&mut self, now: Duration, size_bytes: usize) {
        let interval = (Duration::from_secs(size_bytes as u64) / RETURN_BYTES_PER_SECOND)
            .clamp(MIN_RETURN_INTERVAL, MAX_RETURN_TIMEOUT);
        self.next_return_at = match self.unreturned_ids.is_empty() {
            true => self.next_return_at.max(now + interval),
            false => now + interval,
        };
    }
}

impl Signer {
    /// Applies stored exclusions, so that a start neither fetches nor verifies their bundles again.
    pub(super) fn restore_exclusions(&mut self, exclusions: BTreeMap<Hash, ExcludedMember>) {
        let bundles = &mut self.stored_bundles;
        for (evidence_id, (descriptor_hash, member_index)) in exclusions {
            if bundles.evidence_ids.contains(&evidence_id)
                && let Some(membership) = self.keyring.memberships.get(&descriptor_hash)
                && let Some(member) = (membership.group.descriptor.members).get(usize::from(member_index))
                // A second bundle for one member is deleted once it is fetched or loaded.
                && self.exclusions.insert((descriptor_hash, member_index))
            {
                let subject = Subject::Member(descriptor_hash, member.identifier);
                bundles.ids_by_subject.insert(subject, evidence_id);
                bundles.unloaded_ids.remove(&evidence_id);
                self.evidence_sync.mark_received(evidence_id, true);
            }
        }
    }

    /// Returns `None` for a ban and for this signer's own exclusion, whose proofs each process needs.
    fn find_excluded_member(&self, evidence: &Evidence) -> Option<ExcludedMember> {
        let Subject::Member(descriptor_hash, identifier) = evidence.into() else {
            return None;
        };
        let membership = self.keyring.memberships.get(&descriptor_hash)?;
        let (member_index, _) = membership.group.descriptor.find_member(&identifier)?;
        (member_index != membership.member_index).then_some((descriptor_hash, member_index))
    }

    /// Continues a [`BundleOperation::Load`].
    pub fn handle_loaded_bundle(&mut self, now: Time, evidence: Evidence) {
        self.advance_time(now);
        let (bundles, evidence_id) = (&mut self.stored_bundles, evidence.compute_hash());
        let queue_index =
            (bundles.queues.iter()).position(|queue| queue.returned_ids.contains(&evidence_id));
        if bundles.loading_ids.remove(&evidence_id) {
            bundles.last_load_at = now.monotonic;
        } else if queue_index.is_none() {
            return;
        }
        bundles.unloaded_ids.remove(&evidence_id);
        let entry = bundles.ids_by_subject.entry(Subject::from(&evidence));
        if *entry.or_insert(evidence_id) != evidence_id {
            return self.delete_bundle(evidence_id);
        }
        let Some(queue_index) = queue_index else {
            return;
        };
        if bundles.record_size(evidence_id, &evidence) {
            let [small_queue, large_queue] = &mut bundles.queues;
            small_queue.returned_ids.retain(|id| *id != evidence_id);
            small_queue.schedule_next_return(now.monotonic, 0);
            return large_queue.push_id(evidence_id);
        }
        bundles.queues[queue_index].schedule_next_return(now.monotonic, get_size_bytes(&evidence));
        self.send_to_leader(match evidence {
            Evidence::Exclusion(bundle) => SignerToGateway::Exclusion(bundle),
            Evidence::Equivocation(proof) => SignerToGateway::Equivocation(proof),
        });
    }

    /// Returns whether to abstain, since the accused has a bundle that the leader lacks. Accusations would
    /// form a second bundle, and the first that the leader commits is final. Returns `None` while the
    /// bundles that could be that one are loading.
    pub(super) fn is_returning_exclusion(&mut self, proof: &InvalidShareProof) -> Option<bool> {
        let (bundles, now) = (&mut self.stored_bundles, self.now.monotonic);
        if let Some(&evidence_id) = bundles.ids_by_subject.get(&proof.into()) {
            let is_unlisted =
                (bundles.queues.iter_mut()).any(|queue| queue.prioritize_id(evidence_id));
            let deadlines = &mut bundles.abstention_deadlines;
            return Some(
                is_unlisted
                    && now
                        < *deadlines
                            .entry(evidence_id)
                            .or_insert(now + ABSTENTION_TIMEOUT),
            );
        }
        let unloaded_ids = Vec::from_iter(
            (bundles.iter_unlisted_ids().copied()).filter(|id| bundles.unloaded_ids.contains(id)),
        );
        for evidence_id in unloaded_ids {
            let bundles = &mut self.stored_bundles;
            bundles.unloaded_ids.remove(&evidence_id);
            bundles.loading_ids.insert(evidence_id);
            bundles.last_load_at = now;
            self.push_bundle_operation(BundleOperation::Load(evidence_id));
        }
        let bundles = &self.stored_bundles;
        (bundles.loading_ids.is_empty() || now >= bundles.last_load_at + LOAD_TIMEOUT)
            .then_some(false)
    }

    /// Keeps a verified bundle from a gateway, in place of any other for its subject. Returns it
    /// to the leader unless `is_listed`.
    pub(super) fn store_bundle(&mut self, evidence_id: Hash, evidence: &Evidence, is_listed: bool) {
        let bundles = &mut self.stored_bundles;
        let previous_id = bundles.ids_by_subject.insert(evidence.into(), evidence_id);
        bundles.record_size(evidence_id, evidence);
        bundles.unloaded_ids.remove(&evidence_id);
        if bundles.evidence_ids.insert(evidence_id) {
            if !is_listed {
                bundles.queue_return(evidence_id);
            }
            self.push_bundle_operation(BundleOperation::Save(evidence_id, evidence.clone()));
        }
        if let Some(member) = self.find_excluded_member(evidence) {
            self.push_bundle_operation(BundleOperation::MarkVerified(evidence_id, member));
        }
        if let Some(previous_id) = previous_id.filter(|id| *id != evidence_id) {
            self.delete_bundle(previous_id);
        }
    }

    pub(super) fn load_unlisted_bundle(&mut self) {
        let queues = self.stored_bundles.queues.each_mut();
        let due_ids = queues.map(|queue| queue.take_due_id(self.now.monotonic));
        for evidence_id in due_ids.into_iter().flatten() {
            self.push_bundle_operation(BundleOperation::Load(evidence_id));
        }
    }

    fn delete_bundle(&mut self, evidence_id: Hash) {
        self.stored_bundles.mark_listed(&evidence_id);
        self.stored_bundles.evidence_ids.remove(&evidence_id);
        self.stored_bundles.large_ids.remove(&evidence_id);
        self.stored_bundles.loading_ids.remove(&evidence_id);
        self.evidence_sync.forget_applied(&evidence_id);
        self.push_bundle_operation(BundleOperation::Delete(evidence_id));
    }

    fn push_bundle_operation(&mut self, operation: BundleOperation) {
        self.actions.outputs.push_back(Output::Bundle(operation));
    }
}
