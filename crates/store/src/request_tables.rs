//! Where the commands find and store requests.

use std::{io, sync::Arc};

use frostproof_protocol::{Hash, Name, RequestId};

use crate::{
    Outcome, Request, RequestHeader, RequestOrigin, RequestResult,
    apply::Applier,
    keys::{Key, Table, append_sequence},
    records::StoredHeader,
    retention::Tombstone,
};

/// What tells a repeated request from a conflicting one with the same id.
pub(crate) struct StoredIdentity {
    pub(crate) statement_hash: Hash,
    pub(crate) group: Name,
}

impl Applier<'_> {
    pub(crate) fn find_stored_request(&self, id: &RequestId) -> io::Result<Option<StoredIdentity>> {
        let Some(sequence) = self.transaction.read(&Table::RequestId.build_key(id))? else {
            return Ok(None);
        };
        let header_key = Table::Header.build_sequence_key(sequence);
        let header = match self.transaction.read::<StoredHeader>(&header_key)? {
            Some(stored) => stored.header,
            None => {
                let key = Table::Tombstone.build_sequence_key(sequence);
                self.transaction.read_required::<Tombstone>(&key)?.header
            }
        };
        Ok(Some(StoredIdentity {
            statement_hash: header.statement_hash,
            group: header.group,
        }))
    }

    pub(crate) fn store_request(
        &mut self,
        sequence: u64,
        request: &Arc<Request>,
        origin: Option<&RequestOrigin>,
    ) {
        let header = &request.header;
        self.transaction
            .put(Table::RequestId.build_key(&header.id), &sequence);
        let header_key = Table::Header.build_sequence_key(sequence);
        match origin {
            Some(origin) => self.transaction.put(header_key, &(header, origin)),
            None => self.transaction.put(header_key, header),
        };
        self.transaction.put(
            Table::Statement.build_sequence_key(sequence),
            &request.statement,
        );
        self.transaction
            .put(Table::Pending.build_sequence_key(sequence), &());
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
        self.transaction
            .delete(Table::Pending.build_sequence_key(sequence));
        self.transaction
            .put(Table::Outcome.build_sequence_key(sequence), outcome);
        if matches!(outcome.result, RequestResult::Refused { .. }) {
            self.transaction
                .put(Table::Refused.build_sequence_key(sequence), &());
        }
        Ok(())
    }

    pub(crate) fn find_pending_sequence(&self, request_id: &RequestId) -> io::Result<Option<u64>> {
        let build_pending_key = |sequence| Table::Pending.build_sequence_key(sequence);
        // The working set holds the state before this batch.
        let cached = (self.reader.lock().pending.get(request_id)).map(|pending| pending.sequence);
        if cached.is_some_and(|sequence| !self.transaction.is_changed(&build_pending_key(sequence)))
        {
            return Ok(cached);
        }
        match self
            .transaction
            .read(&Table::RequestId.build_key(request_id))?
        {
            Some(sequence) if self.transaction.contains(&build_pending_key(sequence))? => {
                Ok(Some(sequence))
            }
            _ => Ok(None),
        }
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
