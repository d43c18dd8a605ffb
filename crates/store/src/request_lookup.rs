//! Reads one request. It moves from the indexed tables to the memory, then to a segment, and perhaps to
//! a tombstone, and is in the next before it leaves the last. So a look-up visits them in that order.

use std::{io, ops::Range};

use frostproof_protocol::{Hash, Name, RequestId, Statement};

use crate::{
    RequestHeader, RequestStatus, StoreReader,
    keys::Table,
    records::StoredHeader,
    retention::Tombstone,
    segments::{ArchiveAccess, RowLocation, SegmentStore},
    transaction::Transaction,
};

/// What a gateway knows about a request without the object store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestSummary {
    pub sequence: u64,
    pub id: RequestId,
    pub group: Name,
    pub statement_hash: Hash,
}

pub(crate) enum FoundRequest<'a> {
    Loaded(RequestStatus),
    InSegment(&'a SegmentStore, RowLocation),
}

impl RequestSummary {
    pub(crate) fn from_header(sequence: u64, header: &RequestHeader) -> Self {
        Self {
            sequence,
            id: header.id,
            group: header.group.clone(),
            statement_hash: header.statement_hash,
        }
    }
}

impl From<&RowLocation> for RequestSummary {
    fn from(RowLocation { row, .. }: &RowLocation) -> Self {
        Self {
            sequence: row.sequence,
            id: row.id,
            group: row.group.clone(),
            statement_hash: row.statement_hash,
        }
    }
}

impl FoundRequest<'_> {
    pub(crate) fn get_summary(&self) -> RequestSummary {
        match self {
            Self::Loaded(status) => RequestSummary::from_header(status.sequence, &status.header),
            Self::InSegment(_, location) => location.into(),
        }
    }

    pub(crate) fn into_status(self, access: ArchiveAccess) -> io::Result<RequestStatus> {
        match self {
            Self::Loaded(status) => Ok(status),
            Self::InSegment(segments, location) => segments.read_status(&location, access),
        }
    }
}

impl StoreReader {
    /// Returns a reader that waits for the object store. Where it would, any other fails with an
    /// error of kind `WouldBlock`.
    pub fn with_archive_access(&self) -> Self {
        let mut reader = self.clone();
        reader.archive_access = ArchiveAccess::Allowed;
        reader
    }

    /// Returns true for each stored request, and for a few other ids. Reads only filters.
    pub fn may_contain_request(&self, id: &RequestId) -> bool {
        let is_tabled = || self.backend.may_contain_id(&Table::RequestId.build_key(id));
        let may_be_recent = || {
            let recent = self.lock_recent();
            recent.damaged_keys.is_some() || recent.find_sequence(id).is_some()
        };
        is_tabled()
            || may_be_recent()
            || (self.backend.get_segments())
                .is_some_and(|segments| segments.terms.may_contain_id(id))
    }

    pub fn get_request(&self, id: &RequestId) -> io::Result<Option<RequestStatus>> {
        (self
            .find_by_id(id)?
            .map(|found| found.into_status(self.archive_access)))
        .transpose()
    }

    /// Needs no archived data.
    pub fn get_request_summary(&self, id: &RequestId) -> io::Result<Option<RequestSummary>> {
        Ok(self.find_by_id(id)?.map(|found| found.get_summary()))
    }

    /// Needs no archived data.
    pub fn is_finished(&self, id: &RequestId) -> io::Result<bool> {
        Ok(self.find_by_id(id)?.is_some_and(|found| match found {
            FoundRequest::Loaded(status) => status.outcome.is_some(),
            FoundRequest::InSegment(..) => true,
        }))
    }

    pub fn get_request_by_sequence(&self, sequence: u64) -> io::Result<Option<RequestStatus>> {
        (self
            .find_by_sequence(sequence)?
            .map(|found| found.into_status(self.archive_access)))
        .transpose()
    }

    /// Returns `None` for a deleted request, also if it has a tombstone.
    pub fn get_statement(&self, sequence: u64) -> io::Result<Option<Statement>> {
        if let Some(statement) = self.read_unarchived_statement(sequence)? {
            return Ok(Some(statement));
        }
        (self.find_in_segment(sequence)?)
            .map(|(segments, location)| segments.read_statement(&location, self.archive_access))
            .transpose()
    }

    /// Returns the size of what [`Self::get_statement`] returns. Needs no archived data.
    pub fn get_statement_bytes(&self, sequence: u64) -> io::Result<Option<usize>> {
        if let Some(statement) = self.read_unarchived_statement(sequence)? {
            return Ok(Some(statement.get_size_bytes()));
        }
        Ok((self.find_in_segment(sequence)?)
            .map(|(_, location)| location.row.statement_bytes as usize))
    }

    /// Returns the requests of earlier versions that wait for [`Command::MoveToSegments`](crate::Command).
    pub fn get_indexed_sequences(&self) -> Range<u64> {
        let working_set = self.lock();
        let (totals, state) = (working_set.totals, self.lock_recent().segment_state.clone());
        state.map_or(totals.pruned_count..totals.accepted_count, |state| {
            state.indexed_sequences
        })
    }

    /// Returns whether retention may have kept a request from below command version 4.
    pub fn may_have_earlier_requests(&self) -> bool {
        self.get_indexed_sequences().end > self.get_totals().pruned_count
    }

    pub(crate) fn find_by_sequence(&self, sequence: u64) -> io::Result<Option<FoundRequest<'_>>> {
        self.check_recent_loaded()?;
        let recent = self.lock_recent().get_visible_request(sequence);
        if let Some(recent) = recent {
            return Ok(Some(FoundRequest::Loaded(recent.to_status(sequence))));
        }
        if self.is_deleted(sequence) {
            return self.find_tombstone(sequence);
        }
        // The outcome is read first: a deletion between the two reads then yields no pending request.
        let outcome = (self.backend).read(&Table::Outcome.build_sequence_key(sequence))?;
        if let Some(StoredHeader { header, origin }) =
            (self.backend).read(&Table::Header.build_sequence_key(sequence))?
        {
            return Ok(Some(FoundRequest::Loaded(RequestStatus {
                sequence,
                header,
                origin,
                outcome,
            })));
        }
        if let Some((segments, location)) = self.find_in_segment(sequence)? {
            return Ok(Some(FoundRequest::InSegment(segments, location)));
        }
        self.find_tombstone(sequence)
    }

    /// The tables may still hold its values.
    fn is_deleted(&self, sequence: u64) -> bool {
        sequence < self.lock_recent().visible_sequences.start
    }

    fn find_tombstone(&self, sequence: u64) -> io::Result<Option<FoundRequest<'_>>> {
        let tombstone: Option<Tombstone> =
            (self.backend).read(&Table::Tombstone.build_sequence_key(sequence))?;
        Ok(tombstone.map(|tombstone| FoundRequest::Loaded(tombstone.into_status(sequence))))
    }

    fn find_by_id(&self, id: &RequestId) -> io::Result<Option<FoundRequest<'_>>> {
        self.check_recent_loaded()?;
        let read_table = || self.backend.read(&Table::RequestId.build_key(id));
        if let Some(sequence) = read_table()?.or_else(|| self.lock_recent().find_sequence(id)) {
            return self.find_by_sequence(sequence);
        }
        if let Some(segments) = self.backend.get_segments() {
            for sequence in segments.terms.find_id(id)? {
                let found = self.find_by_sequence(sequence)?;
                if found
                    .as_ref()
                    .is_some_and(|found| found.get_summary().id == *id)
                {
                    return Ok(found);
                }
            }
        }
        // A tombstone may have replaced the request since the first read.
        read_table()?.map_or(Ok(None), |sequence| self.find_by_sequence(sequence))
    }

    fn read_unarchived_statement(&self, sequence: u64) -> io::Result<Option<Statement>> {
        self.check_recent_loaded()?;
        let recent = self.lock_recent().get_visible_request(sequence);
        match recent {
            Some(recent) => Ok(Some(recent.request.statement.clone())),
            None if self.is_deleted(sequence) => Ok(None),
            None => (self.backend).read(&Table::Statement.build_sequence_key(sequence)),
        }
    }

    fn find_in_segment(&self, sequence: u64) -> io::Result<Option<(&SegmentStore, RowLocation)>> {
        let Some(segments) = (self.backend.get_segments()).filter(|_| !self.is_deleted(sequence))
        else {
            return Ok(None);
        };
        let location = Transaction::new(&*self.backend).find_segment_row(
            segments,
            sequence,
            self.archive_access,
        )?;
        Ok(location.map(|location| (&**segments, location)))
    }
}
