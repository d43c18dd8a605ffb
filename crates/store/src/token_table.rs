//! Adds, revokes and finds tokens. Every gateway logs each change, whatever proposed it.

use std::{io, sync::Arc};

use frostproof_protocol::Hash;

use crate::{
    EventKind, FeedEvent, RevokedToken, StoreEvent, StoreReader, TokenRecord,
    apply::Applier,
    keys::{Key, Table},
    transaction::Transaction,
};

fn build_revoked_key(token_id: &str) -> Key {
    Table::RevokedToken.build_key(&Hash::digest(token_id.as_bytes()))
}

impl Applier<'_> {
    pub(crate) fn add_token(&mut self, record: TokenRecord) -> io::Result<bool> {
        let key = Table::Token.build_key(&record.token_hash);
        if self.transaction.contains(&key)? {
            return Ok(false);
        }
        self.transaction.put(key, &Some(&record));
        tracing::info!(token_id = record.id, name = ?record.name, scope = ?record.scope, "stored a token");
        self.append_event(FeedEvent {
            unix_ms: Some(record.created_at_unix_ms),
            kind: EventKind::TokenAdded((&record).into()),
        })?;
        self.events.push(StoreEvent::TokenAdded(Arc::new(record)));
        Ok(true)
    }

    /// Returns false for an unknown or revoked token.
    pub(crate) fn has_token(&self, token_hash: &Hash) -> io::Result<bool> {
        let key = Table::Token.build_key(token_hash);
        // The working set holds the state before this batch.
        if !self.transaction.is_changed(&key) {
            return Ok(self.reader.get_token(token_hash).is_some());
        }
        let record = self.transaction.read::<Option<TokenRecord>>(&key)?;
        Ok(record.flatten().is_some())
    }

    pub(crate) fn revoke_token(&mut self, token_hash: Hash) -> io::Result<bool> {
        Ok(self.remove_token(token_hash, None)?.is_some())
    }

    pub(crate) fn archive_token(&mut self, token_hash: Hash, unix_ms: u64) -> io::Result<bool> {
        let Some(record) = self.remove_token(token_hash, Some(unix_ms))? else {
            return Ok(false);
        };
        let key = build_revoked_key(&record.id);
        (self.transaction).put(
            key,
            &RevokedToken {
                revoked_at_unix_ms: unix_ms,
                record,
            },
        );
        Ok(true)
    }

    fn remove_token(
        &mut self,
        token_hash: Hash,
        unix_ms: Option<u64>,
    ) -> io::Result<Option<TokenRecord>> {
        let key = Table::Token.build_key(&token_hash);
        let Some(record) = self
            .transaction
            .read::<Option<TokenRecord>>(&key)?
            .flatten()
        else {
            return Ok(None);
        };
        // The entry stays, so that a late duplicate of `AddToken` cannot restore the token.
        self.transaction.put(key, &None::<TokenRecord>);
        tracing::info!(token_id = record.id, name = ?record.name, "stored a token's revocation");
        let kind = EventKind::TokenRevoked((&record).into());
        self.append_event(FeedEvent { unix_ms, kind })?;
        self.events.push(StoreEvent::TokenRevoked(token_hash));
        Ok(Some(record))
    }
}

impl StoreReader {
    /// Returns `None` for an unknown or revoked token.
    pub fn get_token(&self, token_hash: &Hash) -> Option<Arc<TokenRecord>> {
        self.lock().tokens.get(token_hash).cloned()
    }

    /// Returns the tokens that are not revoked, oldest first.
    pub fn list_tokens(&self) -> Vec<Arc<TokenRecord>> {
        let mut tokens: Vec<_> = self.lock().tokens.values().cloned().collect();
        tokens.sort_by_key(|token| token.get_sort_key());
        tokens
    }

    /// Returns `None` for an unknown or revoked token.
    pub fn find_token(&self, token_id: &str) -> Option<Arc<TokenRecord>> {
        (self.lock().tokens.values())
            .find(|token| token.id == token_id)
            .cloned()
    }

    /// Returns `None` also for a token that was revoked below command version 4.
    pub fn find_revoked_token(&self, token_id: &str) -> io::Result<Option<RevokedToken>> {
        Transaction::new(&*self.backend).read(&build_revoked_key(token_id))
    }

    /// Returns the tokens that were revoked at command version 4 or later, oldest first.
    pub fn list_revoked_tokens(&self) -> io::Result<Vec<RevokedToken>> {
        let mut tokens: Vec<RevokedToken> =
            Transaction::new(&*self.backend).read_prefix(Table::RevokedToken.get_prefix())?;
        tokens.sort_by_cached_key(|token| token.record.get_sort_key());
        Ok(tokens)
    }
}
