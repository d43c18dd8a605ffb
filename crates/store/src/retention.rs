//! The replicated retention period, the deletion of requests, and the tombstones of refused ones.

use std::{collections::BTreeMap, io, num::NonZeroU64, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Manifest, PublicKey, RequestId};

use crate::{
    Command, FINISH_AT_COMMAND_VERSION, Outcome, RefusalCode, RequestHeader, RequestOrigin,
    RequestResult, RequestStatus, Response, StoreEvent, StoreReader, apply::Applier,
    group_binding::save_authorization_binding, keys::Table, records::StoredHeader,
    request_tables::build_label_keys,
};

/// Part of the meaning of each command that deletes requests.
pub const MAX_PRUNE_COUNT: u64 = 1000;

/// In seconds of running time. `None` keeps requests forever.
pub type RetentionPeriod = Option<NonZeroU64>;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetentionPolicy {
    /// One more than that of the policy which this one replaces.
    pub revision: u64,
    /// Once an admin has set a period, `configured_periods` has no effect.
    pub admin_period: Option<RetentionPeriod>,
    /// The `retention_days` of each gateway that has one, in seconds.
    pub configured_periods: BTreeMap<PublicKey, NonZeroU64>,
}

/// What remains of a refused request, so that its idempotency key never signs. It is in the index,
/// and so keeps no value segment.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Tombstone {
    pub(crate) header: RequestHeader,
    origin: Option<RequestOrigin>,
    code: RefusalCode,
    finished_at_unix_ms: u64,
}

impl RetentionPolicy {
    /// Returns the admin's period, or else the longest of the listed gateways' settings.
    pub fn get_period(&self, manifest: &Manifest) -> RetentionPeriod {
        self.admin_period.unwrap_or_else(|| {
            let gateways = manifest.get_document().gateways.iter();
            let periods: Option<Vec<_>> = gateways
                .map(|gateway| self.configured_periods.get(&gateway.key).copied())
                .collect();
            periods?.into_iter().max()
        })
    }

    /// Returns the next revision.
    pub fn with_admin_period(&self, period: RetentionPeriod) -> Self {
        Self {
            revision: self.revision + 1,
            admin_period: Some(period),
            ..self.clone()
        }
    }

    /// Returns `None` if the policy already holds this setting of the gateway.
    pub fn create_setting_command(
        &self,
        key: PublicKey,
        period: RetentionPeriod,
    ) -> Option<Command> {
        (self.configured_periods.get(&key).copied() != period).then(|| {
            let mut policy = self.clone();
            policy.revision += 1;
            match period {
                Some(period) => policy.configured_periods.insert(key, period),
                None => policy.configured_periods.remove(&key),
            };
            Command::SetRetention(policy)
        })
    }
}

impl Tombstone {
    /// Returns `None` for a signed request.
    pub(crate) fn from_refusal(
        header: &RequestHeader,
        origin: Option<&RequestOrigin>,
        outcome: &Outcome,
    ) -> Option<Self> {
        let RequestResult::Refused { code, .. } = outcome.result else {
            return None;
        };
        Some(Self {
            header: header.clone(),
            origin: origin.map(|origin| RequestOrigin {
                // Retention deletes claims and addresses.
                caller: None,
                ..origin.clone()
            }),
            code,
            finished_at_unix_ms: outcome.finished_at_unix_ms,
        })
    }

    pub(crate) fn into_status(self, sequence: u64) -> RequestStatus {
        let result = RequestResult::Refused {
            code: self.code,
            detail: "retention has deleted the statement and the details".to_owned(),
        };
        RequestStatus {
            sequence,
            header: self.header,
            origin: self.origin,
            outcome: Some(Outcome {
                finished_at_unix_ms: self.finished_at_unix_ms,
                result,
            }),
        }
    }
}

impl Applier<'_> {
    pub(crate) fn read_retention_policy(&self) -> io::Result<RetentionPolicy> {
        let key = Table::RetentionPolicy.get_prefix();
        Ok(self.transaction.read(&key)?.unwrap_or_default())
    }

    pub(crate) fn set_retention(&mut self, policy: RetentionPolicy) -> io::Result<Response> {
        let stored = self.read_retention_policy()?;
        if stored == policy {
            return Ok(Response::Unchanged);
        }
        if stored.revision + 1 != policy.revision {
            return Ok(Response::Conflict);
        }
        (self.transaction).put(Table::RetentionPolicy.get_prefix(), &policy);
        self.events.push(StoreEvent::RetentionSet(Arc::new(policy)));
        Ok(Response::Applied)
    }

    pub(crate) fn prune_expired_requests(
        &mut self,
        end_sequence: u64,
        policy_revision: u64,
    ) -> io::Result<bool> {
        if self.read_retention_policy()?.revision != policy_revision {
            return Ok(false);
        }
        let (start, indexed) = (self.totals.pruned_count, self.get_indexed_sequences());
        let end =
            (end_sequence.min(self.find_first_pending_sequence())).min(start + MAX_PRUNE_COUNT);
        if start >= end {
            return Ok(false);
        }
        // One command deletes either indexed requests or others.
        let tombstones = if indexed.contains(&start) {
            self.delete_indexed_requests(start..end.min(indexed.end))?
        } else if start < indexed.start && !indexed.is_empty() {
            self.delete_from_segments(start..end.min(indexed.start))?
        } else {
            self.delete_from_segments(start..end)?
        };
        for (sequence, tombstone) in &tombstones {
            (self.transaction).put(Table::RequestId.build_key(&tombstone.header.id), sequence);
            (self.transaction).put(Table::Tombstone.build_sequence_key(*sequence), tombstone);
        }
        if !tombstones.is_empty() {
            let key = Table::TombstoneCount.get_prefix();
            let stored_count: u64 = self.transaction.read(&key)?.unwrap_or(0);
            self.transaction
                .put(key, &(stored_count + tombstones.len() as u64));
        }
        Ok(true)
    }

    /// Returns the tombstones of the refused ones.
    fn delete_indexed_requests(
        &mut self,
        sequences: Range<u64>,
    ) -> io::Result<Vec<(u64, Tombstone)>> {
        let mut tombstones = Vec::new();
        for sequence in sequences {
            let outcome_key = Table::Outcome.build_sequence_key(sequence);
            let refusal = (self.delete_index_entry(Table::Refused, sequence)?)
                .then(|| self.transaction.read_required(&outcome_key))
                .transpose()?;
            let StoredHeader { header, origin } = self.delete_oldest_request(true)?;
            (self.transaction).delete(Table::RequestId.build_key(&header.id));
            let tombstone = refusal
                .and_then(|outcome| Tombstone::from_refusal(&header, origin.as_ref(), &outcome));
            tombstones.extend(tombstone.map(|tombstone| (sequence, tombstone)));
        }
        Ok(tombstones)
    }

    /// Empty unless the oldest request is indexed.
    fn get_oldest_indexed_sequences(&self) -> Range<u64> {
        Some(self.get_indexed_sequences())
            .filter(|indexed| indexed.start == self.totals.pruned_count)
            .unwrap_or_default()
    }

    /// Applies the commands of versions 1 to 3, which leave no tombstones and delete only indexed
    /// requests. `is_expired` gets the sequence, the outcome, and whether a second clock confirmed the finish time.
    pub(crate) fn prune_requests(
        &mut self,
        is_expired: impl Fn(u64, &Outcome, bool) -> bool,
        keeps_bindings: bool,
    ) -> io::Result<bool> {
        let first_sequence = self.totals.pruned_count;
        for sequence in (self.get_oldest_indexed_sequences()).take(MAX_PRUNE_COUNT as usize) {
            let outcome: Option<Outcome> =
                (self.transaction).read(&Table::Outcome.build_sequence_key(sequence))?;
            let unconfirmed_key = Table::UnconfirmedFinishTime.build_sequence_key(sequence);
            let is_time_confirmed = !self.transaction.contains(&unconfirmed_key)?;
            if outcome.is_none_or(|outcome| !is_expired(sequence, &outcome, is_time_confirmed)) {
                break;
            }
            self.delete_index_entry(Table::Refused, sequence)?;
            let header = self.delete_oldest_request(keeps_bindings)?.header;
            (self.transaction).delete(Table::RequestId.build_key(&header.id));
        }
        Ok(self.totals.pruned_count > first_sequence)
    }

    /// Returns whether `table` had the entry. Few requests have one, and a deletion costs a write.
    pub(crate) fn delete_index_entry(&mut self, table: Table, sequence: u64) -> io::Result<bool> {
        let key = table.build_sequence_key(sequence);
        let is_present = self.transaction.contains(&key)?;
        if is_present {
            self.transaction.delete(key);
        }
        Ok(is_present)
    }

    /// Leaves the request's entries in `Table::RequestId` and `Table::Refused` to the caller.
    fn delete_oldest_request(&mut self, keeps_binding: bool) -> io::Result<StoredHeader> {
        let sequence = self.totals.pruned_count;
        self.totals.pruned_count += 1;
        self.update_segment_state(|state| state.indexed_sequences.start += 1);
        let stored: StoredHeader =
            (self.transaction).read_required(&Table::Header.build_sequence_key(sequence))?;
        if keeps_binding && stored.origin.is_none() {
            save_authorization_binding(&mut self.transaction, &stored.header);
        }
        self.delete_index_entry(Table::UnconfirmedFinishTime, sequence)?;
        [Table::Header, Table::Statement, Table::Outcome]
            .map(|table| table.build_sequence_key(sequence))
            .into_iter()
            .chain(build_label_keys(
                &stored.header,
                stored.origin.as_ref(),
                sequence,
            ))
            .for_each(|key| self.transaction.delete(key));
        Ok(stored)
    }
}

impl StoreReader {
    pub fn get_retention_policy(&self) -> Arc<RetentionPolicy> {
        self.lock().retention_policy.clone()
    }

    /// At command version 3, the leader may run release 0.3.0, whose retention trusts the time of a
    /// plain `Finish`. That time is from one clock.
    pub fn create_finish_command(
        &self,
        sequence: u64,
        request_id: RequestId,
        outcome: Outcome,
    ) -> Command {
        match self.get_command_version() {
            FINISH_AT_COMMAND_VERSION.. => Command::FinishAt {
                sequence,
                request_id,
                outcome,
            },
            3 => Command::FinishWithUnconfirmedTime {
                request_id,
                outcome,
            },
            _ => Command::Finish {
                request_id,
                outcome,
            },
        }
    }
}
