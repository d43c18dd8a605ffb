//! Reports of invalid shares, which are sent until the leader acknowledges them.

use std::{collections::HashMap, time::Duration};

use frostproof_flow::{Cost, FairQueue, SizeClass, Timers, compute_cost};
use frostproof_protocol::{Hash, Identifier, MemberIndex, MemberMask, Transcript};

use crate::{PreparedRound, blame::holds::HOLD_TIME, job::MemberEnvelope};

/// By size class, so that a small report never waits for large ones. With one more transcript of the
/// largest size, both fit the send queue of a link.
const WINDOWS: [Cost; 2] = [8 << 20, 16 << 20];

#[derive(Default)]
pub struct Transcripts {
    /// By package hash.
    transcripts: HashMap<Hash, Transcript>,
    /// Package hashes by size class and descriptor hash. Each transcript is here, in `deferred` or in
    /// `in_flight`.
    queues: [FairQueue<Hash, Hash>; 2],
    deferred: Timers<Hash>,
    in_flight: Timers<Hash>,
    in_flight_costs: [Cost; 2],
    /// No large transcript times out before this, since a copy would only queue behind the original.
    min_large_deadline: Duration,
    /// By descriptor hash, member index, and whether the report is deferred.
    recent_reports: Timers<(Hash, MemberIndex, bool)>,
    /// By descriptor hash: each transcript's package hash, with each member that it reports.
    reported_members: HashMap<Hash, Vec<(Hash, MemberIndex)>>,
}

fn get_cost(transcript: &Transcript) -> Cost {
    compute_cost(transcript.package.message.len())
}

fn get_class_index(transcript: &Transcript) -> usize {
    SizeClass::from_size_bytes(transcript.package.message.len()) as usize
}

impl Transcripts {
    /// A deferred report counts only against a proof that has a late member too.
    pub fn is_recently_reported(
        &self,
        descriptor_hash: Hash,
        member: MemberIndex,
        has_late_member: bool,
    ) -> bool {
        ([false, has_late_member].into_iter()).any(|is_deferred| {
            (self.recent_reports).contains(&(descriptor_hash, member, is_deferred))
        })
    }

    /// The transcript is not sent before `deferred_until`.
    pub fn add_envelope(
        &mut self,
        now: Duration,
        prepared: &PreparedRound,
        (member, envelope): MemberEnvelope,
        deferred_until: Option<Duration>,
    ) {
        let report = (
            prepared.package.descriptor_hash,
            member,
            deferred_until.is_some(),
        );
        self.recent_reports.set(report, now + HOLD_TIME);
        (self
            .reported_members
            .entry(prepared.package.descriptor_hash))
        .or_default()
        .push((prepared.header.body.package_hash, member));
        let earlier = self.remove_transcript(prepared.header.body.package_hash);
        let envelopes = earlier
            .into_iter()
            .flat_map(|transcript| transcript.envelopes);
        let transcript = Transcript {
            header: prepared.header,
            package: prepared.package.clone(),
            envelopes: envelopes.chain([envelope]).collect(),
        };
        match deferred_until {
            Some(deadline) => {
                self.deferred
                    .set(prepared.header.body.package_hash, deadline);
                (self.transcripts).insert(prepared.header.body.package_hash, transcript);
            }
            None => self.queue_transcript(transcript),
        }
    }

    /// P4: returns the group's members whose reports are unacknowledged. The leader may have no case
    /// about them yet, and then repeats its dispatches.
    pub fn compute_omitted_mask(&self, descriptor_hash: &Hash) -> MemberMask {
        let reports = self.reported_members.get(descriptor_hash);
        MemberMask::from_iter(reports.into_iter().flatten().map(|(_, member)| *member))
    }

    /// Returns whether the leader has acknowledged every transcript.
    pub fn is_empty(&self) -> bool {
        self.transcripts.is_empty()
    }

    /// Returns the cost of the transcripts that wait for the window.
    pub fn get_total_cost(&self) -> Cost {
        self.queues.iter().map(FairQueue::get_total_cost).sum()
    }

    pub fn get_group_cost(&self, descriptor_hash: &Hash) -> Cost {
        self.queues
            .iter()
            .map(|queue| queue.get_owner_cost(descriptor_hash))
            .sum()
    }

    /// Returns whether no envelope of the transcript remains unacknowledged.
    pub fn acknowledge_envelopes(
        &mut self,
        package_hash: Hash,
        identifiers: &[Identifier],
    ) -> bool {
        if let Some(transcript) = self.transcripts.get_mut(&package_hash) {
            transcript
                .envelopes
                .retain(|item| !identifiers.contains(&item.body.identifier));
            if !transcript.envelopes.is_empty() {
                return false;
            }
        }
        if let Some(transcript) = self.remove_transcript(package_hash)
            && let descriptor_hash = transcript.package.descriptor_hash
            && let Some(reports) = self.reported_members.get_mut(&descriptor_hash)
        {
            reports.retain(|(other_hash, _)| *other_hash != package_hash);
            if reports.is_empty() {
                self.reported_members.remove(&descriptor_hash);
            }
        }
        true
    }

    /// Returns the next transcript to send, if the window has room.
    pub fn poll_transcript(&mut self, now: Duration) -> Option<Transcript> {
        let (index, (_, package_hash)) = (0..WINDOWS.len())
            .filter(|index| self.in_flight_costs[*index] < WINDOWS[*index])
            .find_map(|index| Some((index, self.queues[index].pop()?)))?;
        let transcript = self.transcripts[&package_hash].clone();
        self.in_flight_costs[index] += get_cost(&transcript);
        // A full window takes about as long again to transfer.
        let timeout =
            HOLD_TIME.mul_f64(1.0 + self.in_flight_costs[index] as f64 / WINDOWS[index] as f64);
        self.in_flight.set(package_hash, now + timeout);
        Some(transcript)
    }

    /// Records that the leader is still receiving a large transcript.
    pub fn record_transfer(&mut self, now: Duration) {
        self.min_large_deadline = now + HOLD_TIME;
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        (self.in_flight.get_next_deadline().into_iter())
            .chain(self.deferred.get_next_deadline())
            .chain(self.recent_reports.get_next_deadline())
            .min()
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        while self.recent_reports.pop_expired(now).is_some() {}
        self.queue_deferred(now);
        self.requeue_in_flight(now);
    }

    /// Queues the transcripts that are deferred to `until` at the latest.
    pub fn queue_deferred(&mut self, until: Duration) {
        while let Some(package_hash) = self.deferred.pop_expired(until) {
            let transcript = self.transcripts.remove(&package_hash);
            self.queue_transcript(transcript.expect("a timer has its transcript"));
        }
    }

    pub fn handle_new_leader(&mut self) {
        self.min_large_deadline = Duration::ZERO;
        self.requeue_in_flight(Duration::MAX);
        assert_eq!(self.in_flight_costs, [0; 2]);
    }

    fn requeue_in_flight(&mut self, until: Duration) {
        while let Some(package_hash) = self.in_flight.pop_expired(until) {
            if until < self.min_large_deadline
                && get_class_index(&self.transcripts[&package_hash]) == SizeClass::Large as usize
            {
                self.in_flight.set(package_hash, self.min_large_deadline);
                continue;
            }
            let transcript = self
                .transcripts
                .remove(&package_hash)
                .expect("a timer has its transcript");
            self.in_flight_costs[get_class_index(&transcript)] -= get_cost(&transcript);
            self.queue_transcript(transcript);
        }
    }

    fn queue_transcript(&mut self, transcript: Transcript) {
        let package_hash = transcript.header.body.package_hash;
        self.queues[get_class_index(&transcript)].push_back(
            transcript.package.descriptor_hash,
            package_hash,
            get_cost(&transcript),
        );
        assert!(self.transcripts.insert(package_hash, transcript).is_none());
    }

    fn remove_transcript(&mut self, package_hash: Hash) -> Option<Transcript> {
        let transcript = self.transcripts.remove(&package_hash)?;
        if self.deferred.contains(&package_hash) {
            self.deferred.cancel(package_hash);
        } else if self.in_flight.contains(&package_hash) {
            self.in_flight.cancel(package_hash);
            self.in_flight_costs[get_class_index(&transcript)] -= get_cost(&transcript);
        } else {
            self.queues[get_class_index(&transcript)]
                .remove_items(&transcript.package.descriptor_hash, |hash| {
                    *hash == package_hash
                });
        }
        Some(transcript)
    }
}
