//! What a restore and a declared loss do to the state that has survived. The lost entries may have
//! cancelled any pending request, revoked any credential, extended the retention period and decided any case.

use std::{io, sync::Arc};

use crate::{CaseAnswers, CaseRecord, StoreEvent, apply::Applier, keys::Table};

/// From this command version, an accepted loss does more than refuse the pending requests.
pub(crate) const LOSS_COMMAND_VERSION: u32 = 5;

impl Applier<'_> {
    pub(crate) fn accept_loss(&mut self, unix_ms: Option<u64>) -> io::Result<bool> {
        // A replica of release 0.4.0 may apply the same entry.
        if self.command_version < LOSS_COMMAND_VERSION {
            return self.refuse_pending_requests(0);
        }
        let tick_unix_ms = self.transaction.read(&Table::LeaderTime.get_prefix())?;
        let unix_ms = unix_ms.or(tick_unix_ms).unwrap_or(0);
        self.refuse_pending_requests(unix_ms)?;

        // The working set holds the state before this batch.
        let mut tokens = self.reader.list_tokens();
        tokens.extend(self.events.iter().filter_map(|event| match event {
            StoreEvent::TokenAdded(token) => Some(token.clone()),
            _ => None,
        }));
        // The order of the feed's events must not depend on the batches.
        tokens.sort_by_cached_key(|token| token.get_sort_key());
        for token in tokens {
            self.archive_token(token.token_hash, unix_ms.max(token.created_at_unix_ms))?;
        }

        let policy = self.read_retention_policy()?.with_admin_period(None);
        self.set_retention(policy)?;
        self.discard_case_answers()?;
        Ok(true)
    }

    /// An accuser may hold the bundle of a lost exclusion. Asked again, it abstains and returns that, while
    /// its stored accusation would help to form a second bundle.
    fn discard_case_answers(&mut self) -> io::Result<()> {
        let records: Vec<CaseRecord> = self.transaction.read_prefix(Table::Case.get_prefix())?;
        for record in records {
            let answers_key = Table::CaseAnswers.build_key(&record.key);
            if self.transaction.contains(&answers_key)? {
                self.transaction.delete(answers_key);
                let answers = Arc::new(CaseAnswers::default());
                (self.events).push(StoreEvent::AnswersSaved(record.key, answers));
            }
        }
        Ok(())
    }
}
