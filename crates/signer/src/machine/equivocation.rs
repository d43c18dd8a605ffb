//! Round headers on their way to the disk and the leader, and the conflicts among them (P6, B4).

use std::{collections::BTreeSet, sync::Arc};

use frostproof_protocol::{
    EquivocationProof, PublicKey, RoundHeader, Signed,
    wire::{MAX_HEADER_BATCH_SIZE, SignerToGateway, TrafficClass},
};

use super::{
    FLUSH_DELAY, Job, Output, Signer,
    header_blocks::{BlockSlice, SpillStore},
    headers::Insertion,
};

pub(super) enum Conflict {
    Proven(Box<EquivocationProof>),
    /// The other header is in a block.
    AwaitingRead,
}

/// The jobs that write and read blocks of headers.
pub(super) struct HeaderJobs {
    spill_store: Option<Arc<dyn SpillStore>>,
    /// One write runs at a time, so a hung disk does not take all workers.
    is_spilling: bool,
    /// The coordinators for whose proof a block is being read.
    conflicting_coordinators: BTreeSet<PublicKey>,
}

impl HeaderJobs {
    pub fn new(spill_store: Option<Arc<dyn SpillStore>>) -> Self {
        Self {
            spill_store,
            is_spilling: false,
            conflicting_coordinators: BTreeSet::new(),
        }
    }

    pub fn has_conflict(&self, coordinator: &PublicKey) -> bool {
        self.conflicting_coordinators.contains(coordinator)
    }
}

impl Signer {
    /// Without a leader, the headers stay unreported until one announces itself.
    pub(super) fn report_headers(&mut self) {
        if self.get_leader().is_none() {
            return;
        }
        let report = self.headers.take_report(self.now.monotonic);
        self.send_headers(&report.headers);
        for slice in report.block_slices {
            self.read_block(TrafficClass::Backfill, slice, |signer, headers| {
                signer.send_headers(&headers);
            });
        }
        if self.headers.is_resending() {
            self.flush_deadline = Some(self.now.monotonic + FLUSH_DELAY);
        }
    }

    /// Stores a verified header. On a conflict, bans its coordinator here and reports the proof.
    pub(super) fn record_header(&mut self, header: &Signed<RoundHeader>) -> Option<Conflict> {
        let insertion = self.headers.insert(self.now.monotonic, header);
        // While the log is unavailable, the round is declined.
        if self.is_audit_log_available && matches!(insertion, Insertion::New) {
            self.audit_buffer.record_header(*header);
        }
        self.schedule_flush();
        match insertion {
            Insertion::New | Insertion::Repeated => None,
            Insertion::Conflict(proof) => {
                if !(self.bans).contains_key(&header.body.round_id.coordinator_key)
                    && self.apply_ban(&proof, false)
                {
                    self.send_to_leader(SignerToGateway::Equivocation(proof.clone()));
                }
                Some(Conflict::Proven(proof))
            }
            Insertion::ConflictInBlock(slice) => {
                self.recall_conflicting_header(slice, *header);
                Some(Conflict::AwaitingRead)
            }
        }
    }

    /// Records a verified header, and returns any known equivocation in its round.
    pub(super) fn find_conflict(&mut self, header: &Signed<RoundHeader>) -> Option<Conflict> {
        let round_id = header.body.round_id;
        self.record_header(header).or_else(|| {
            let ban = self.bans.get(&round_id.coordinator_key)?;
            (ban.proof.first.body.round_id == round_id)
                .then(|| Conflict::Proven(Box::new(ban.proof.clone())))
        })
    }

    /// Moves the blocks out of memory, one at a time. One whose write fails stays there.
    pub(super) fn spill_header_block(&mut self) {
        if !self.header_jobs.is_spilling
            && let Some(store) = &self.header_jobs.spill_store
            && let Some(bytes) = self.headers.take_unspilled_block()
        {
            self.header_jobs.is_spilling = true;
            let store = store.clone();
            let write = move || {
                let result = (bytes.read_bytes()).and_then(|content| store.write_bytes(&content));
                (bytes, result)
            };
            let job = Job::new(TrafficClass::Backfill, write, |signer, (bytes, result)| {
                match result {
                    Ok(spilled_bytes) => signer.headers.replace_block_bytes(&bytes, spilled_bytes),
                    Err(error) => tracing::warn!(%error, "cannot move round headers to the disk"),
                }
                signer.header_jobs.is_spilling = false;
                signer.spill_header_block();
            });
            self.actions.outputs.push_back(Output::RunJob(job));
        }
    }

    fn recall_conflicting_header(&mut self, slice: BlockSlice, second: Signed<RoundHeader>) {
        let round_id = second.body.round_id;
        if !(self.header_jobs.conflicting_coordinators).insert(round_id.coordinator_key) {
            return;
        }
        self.read_block(TrafficClass::Single, slice, move |signer, headers| {
            (signer.header_jobs.conflicting_coordinators).remove(&round_id.coordinator_key);
            match (headers.into_iter()).find(|first| first.body.round_id == round_id) {
                Some(first) => {
                    signer.headers.recall_header(first);
                    signer.record_header(&second);
                }
                // The first header was reported, so the leader can still find the conflict.
                None => signer.send_headers(&[second]),
            }
        });
    }

    /// `apply` gets no headers if the read fails.
    fn read_block(
        &mut self,
        class: TrafficClass,
        slice: BlockSlice,
        apply: impl FnOnce(&mut Signer, Vec<Signed<RoundHeader>>) + Send + 'static,
    ) {
        let read = || {
            slice.read_headers().unwrap_or_else(|error| {
                tracing::error!(%error, "cannot read round headers from the disk");
                Vec::new()
            })
        };
        (self.actions.outputs).push_back(Output::RunJob(Job::new(class, read, apply)));
    }

    fn send_headers(&mut self, headers: &[Signed<RoundHeader>]) {
        for batch in headers.chunks(MAX_HEADER_BATCH_SIZE) {
            self.send_to_leader(SignerToGateway::Headers(batch.to_vec()));
        }
    }
}
