//! openraft's log storage interface over [`LogStore`].

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::{ENTRY_BATCH_BYTES, LogStore, Record};
use crate::types::TypeConfig;

impl LogStore {
    async fn read_raft_entries(
        &self,
        range: Range<u64>,
        limit_bytes: u64,
    ) -> io::Result<Vec<EntryOf<TypeConfig>>> {
        let entries = Self::read_entries(&self.lock_index(), range, limit_bytes);
        Ok(entries.await?.into_iter().map(Into::into).collect())
    }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<EntryOf<TypeConfig>>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => index.saturating_add(1),
            Bound::Excluded(index) => *index,
            Bound::Unbounded => u64::MAX,
        };
        self.read_raft_entries(start..end, u64::MAX).await
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<TypeConfig>>> {
        self.read_raft_entries(start..end, ENTRY_BATCH_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<TypeConfig>>> {
        Ok(self.lock_index().metadata.vote.map(Into::into))
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let index = self.lock_index();
        Ok(LogState {
            last_purged_log_id: index.metadata.purged.map(Into::into),
            last_log_id: index.get_last_log_id().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<TypeConfig>) -> io::Result<()> {
        self.write_records(vec![Record::Vote((*vote).into())]).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<TypeConfig>> + Send,
    {
        let records = entries
            .into_iter()
            .map(|entry| Record::Entry(entry.into()))
            .collect();
        self.submit_records(records, Box::new(|result| callback.io_completed(result)))?;
        self.wait_for_queue_capacity().await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogIdOf<TypeConfig>>) -> io::Result<()> {
        self.write_records(vec![Record::Truncate {
            first_index: last_log_id.next_index(),
        }])
        .await
    }

    async fn purge(&mut self, log_id: LogIdOf<TypeConfig>) -> io::Result<()> {
        // Not awaited, so compaction does not pause Raft. The record precedes all later writes,
        // and a write error is permanent, so the next awaited write reports it.
        self.submit_records(vec![Record::Purge(log_id.into())], Box::new(drop))
    }
}
