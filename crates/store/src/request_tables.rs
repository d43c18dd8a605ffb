//! Where the commands find and store requests. Below command version 4 a request is *indexed*: it has
//! entries in the tables of ids and labels. Later ones are found in memory, and then in segments.

use std::{io, sync::Arc};

use frostproof_protocol::RequestId;

use crate::{
    Outcome, Request, RequestHeader, RequestOrigin, RequestResult, RequestSummary,
    apply::Applier,
    keys::{Key, Table, append_sequence},
    recent_requests::RecentRequest,
    records::StoredHeader,
    retention::Tombstone,
    segments::ArchiveAccess,
};

impl Applier<'_> {
    /// Reads the archive only to rebuild a damaged index file.
    pub(crate) fn find_stored_request(&self, id: &RequestId) -> io::Result<Option<RequestSummary>> {
        let pruned_count = self.totals.pruned_count;
        if let Some((sequence, recent)) = self.reader.lock_recent().find_request(id)
            && sequence >= pruned_count
        {
            return Ok(Some(RequestSummary::from_header(
                sequence,
                &recent.request.header,
            )));
        }
        if let Some(sequence) = self.transaction.read(&Table::RequestId.build_key(id))? {
            let header = if sequence < pruned_count {
                let key = Table::Tombstone.build_sequence_key(sequence);
                self.transaction.read_required::<Tombstone>(&key)?.header
            } else {
                let key = Table::Header.build_sequence_key(sequence);
                self.transaction.read_required::<StoredHeader>(&key)?.header
            };
            return Ok(Some(RequestSummary::from_header(sequence, &header)));
        }
        let Some(segments) = self.reader.backend.get_segments() else {
            return Ok(None);
        };
        for sequence in segments.terms.find_id(id)? {
            if sequence >= pruned_count
                && let Some(location) = self.reader.read_with_repair(|| {
                    (self.transaction).find_segment_row(segments, sequence, ArchiveAccess::Allowed)
                })?
                && location.row.id == *id
            {
                return Ok(Some((&location).into()));
            }
        }
        Ok(None)
    }

    pub(crate) fn store_request(
        &mut self,
        sequence: u64,
        request: &Arc<Request>,
        origin: Option<&RequestOrigin>,
    ) {
        let header = &request.header;
        let header_key = Table::Header.build_sequence_key(sequence);
        match origin {
            Some(origin) => self.transaction.put(header_key, &(header, origin)),
            None => self.transaction.put(header_key, header),
        };
        (self.transaction).put(
            Table::Statement.build_sequence_key(sequence),
            &request.statement,
        );
        if self.enable_segments(sequence) {
            let recent = RecentRequest {
                request: request.clone(),
                origin: origin.cloned().map(Arc::new),
                outcome: None,
                subject_terms: Arc::default(),
            };
            return self.reader.lock_recent().insert_request(sequence, recent);
        }
        (self.transaction).put(Table::RequestId.build_key(&header.id), &sequence);
        (self.transaction).put(Table::Pending.build_sequence_key(sequence), &());
        for key in build_label_keys(header, origin, sequence) {
            self.transaction.put(key, &());
        }
    }

    /// The request at `sequence` must be pending.
    pub(crate) fn store_outcome(
        &mut self,
        sequence: u64,
        outcome: &Arc<Outcome>,
    ) -> io::Result<()> {
        (self.transaction).put(Table::Outcome.build_sequence_key(sequence), outcome);
        if self.segment_writer.is_indexed(sequence) {
            (self.transaction).delete(Table::Pending.build_sequence_key(sequence));
            if matches!(outcome.result, RequestResult::Refused { .. }) {
                (self.transaction).put(Table::Refused.build_sequence_key(sequence), &());
            }
            return Ok(());
        }
        let mut recent = self.reader.lock_recent();
        let request = (recent.by_sequence.get_mut(&sequence)).expect("the request is pending");
        request.outcome = Some(outcome.clone());
        let finished = request.clone();
        drop(recent);
        self.add_to_open_segment(sequence, finished)
    }

    pub(crate) fn find_pending_sequence(&self, id: &RequestId) -> io::Result<Option<u64>> {
        if let Some((sequence, recent)) = self.reader.lock_recent().find_request(id) {
            return Ok(recent.outcome.is_none().then_some(sequence));
        }
        let build_pending_key = |sequence| Table::Pending.build_sequence_key(sequence);
        // The working set holds the state before this batch.
        let cached = (self.reader.lock().pending.get(id)).map(|pending| pending.sequence);
        if cached.is_some_and(|sequence| !self.transaction.is_changed(&build_pending_key(sequence)))
        {
            return Ok(cached);
        }
        match self.transaction.read(&Table::RequestId.build_key(id))? {
            Some(sequence) if self.transaction.contains(&build_pending_key(sequence))? => {
                Ok(Some(sequence))
            }
            _ => Ok(None),
        }
    }

    /// The result does not depend on where this batch starts, which differs between replicas.
    pub(crate) fn find_first_pending_sequence(&self) -> u64 {
        // The working set holds the state before this batch.
        let working_set = self.reader.lock();
        let new_sequences = working_set.totals.accepted_count..self.totals.accepted_count;
        let has_outcome = |sequence: &u64| {
            (self.transaction).is_changed(&Table::Outcome.build_sequence_key(*sequence))
        };
        (working_set
            .pending_order
            .keys()
            .copied()
            .chain(new_sequences))
        .find(|sequence| !has_outcome(sequence))
        .unwrap_or(self.totals.accepted_count)
    }
}

pub(crate) fn build_label_keys<'a>(
    header: &'a RequestHeader,
    origin: Option<&'a RequestOrigin>,
    sequence: u64,
) -> impl Iterator<Item = Key> {
    let release = header
        .release
        .as_deref()
        .map(|release| (Table::ByRelease, release));
    [(Table::ByGroup, &*header.group)]
        .into_iter()
        .chain(release)
        .chain(origin.map(|origin| (Table::ByToken, &*origin.token_id)))
        .map(move |(table, label)| append_sequence(&table.build_label_prefix(label), sequence))
}
