//! The feed of what an operator or a publisher should hear of. `apply` appends to it, so it is the same
//! on every gateway. It needs command version 4.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Hash, Name};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    BanRecord, ExclusionRecord, SpareChange, StoreReader, TokenRecord, TokenScope,
    apply::Applier,
    backend::Order,
    keys::{Table, parse_sequence},
};

/// One signer's outage yields an event for each of its groups. So such an event is deleted once this many
/// have followed it. Part of the meaning of the commands.
const SPARE_EVENT_WINDOW: u64 = if cfg!(test) { 4 } else { 1_000_000 };
/// Bounds the work of one page.
const MAX_SCAN_COUNT: usize = 20_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedEvent {
    /// `None` if the command has no time, and precedes the first tick.
    pub unix_ms: Option<u64>,
    pub kind: EventKind,
}

/// The variant index is stored: add variants, never change one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EventKind {
    MemberExcluded {
        group: Name,
        member: Name,
        evidence_id: Hash,
    },
    CoordinatorBanned {
        coordinator: Name,
        evidence_id: Hash,
    },
    EditionCommitted {
        serial: u64,
        digest: Hash,
    },
    TokenAdded(TokenSummary),
    TokenRevoked(TokenSummary),
    SpareChanged(Name, SpareChange),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenSummary {
    pub id: String,
    pub name: String,
    pub is_admin: bool,
    pub is_publisher: bool,
}

/// A position in the feed. A restored cluster reuses numbers, so it also identifies the event before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventCursor {
    next_number: u64,
    previous_checksum: u32,
}

#[derive(Debug)]
pub struct EventPage {
    /// Each with the position after it.
    pub items: Vec<(EventCursor, FeedEvent)>,
    pub next_cursor: EventCursor,
    /// Whether stored events follow `next_cursor`.
    pub has_more: bool,
}

impl From<&ExclusionRecord> for FeedEvent {
    fn from(record: &ExclusionRecord) -> Self {
        Self {
            unix_ms: Some(record.excluded_at_unix_ms),
            kind: EventKind::MemberExcluded {
                group: record.group.clone(),
                member: record.member.clone(),
                evidence_id: record.evidence_id,
            },
        }
    }
}

impl From<&BanRecord> for FeedEvent {
    fn from(record: &BanRecord) -> Self {
        Self {
            unix_ms: Some(record.banned_at_unix_ms),
            kind: EventKind::CoordinatorBanned {
                coordinator: record.coordinator.clone(),
                evidence_id: record.evidence_id,
            },
        }
    }
}

impl From<&TokenRecord> for TokenSummary {
    fn from(record: &TokenRecord) -> Self {
        Self {
            id: record.id.clone(),
            name: record.name.clone(),
            is_admin: record.scope == TokenScope::Admin,
            is_publisher: record.scope.get_rule().is_some(),
        }
    }
}

impl EventCursor {
    fn from_event(number: u64, encoded: &[u8]) -> Self {
        Self {
            next_number: number + 1,
            previous_checksum: xxh3_64(encoded) as u32,
        }
    }
}

impl fmt::Display for EventCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{}-{:08x}",
            self.next_number, self.previous_checksum
        )
    }
}

impl FromStr for EventCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_cursor = || {
            let (number, checksum) = text.split_once('-')?;
            Some(Self {
                next_number: number.parse().ok()?,
                previous_checksum: u32::from_str_radix(checksum, 16).ok()?,
            })
        };
        parse_cursor().ok_or("expected a cursor that the feed has returned")
    }
}

impl Applier<'_> {
    /// Has no effect below command version 4. An event without a time gets that of the last tick.
    pub(crate) fn append_event(&mut self, mut event: FeedEvent) -> io::Result<()> {
        if self.command_version < 4 {
            return Ok(());
        }
        let transaction = &mut self.transaction;
        if event.unix_ms.is_none() {
            event.unix_ms = transaction.read(&Table::LeaderTime.get_prefix())?;
        }
        let number: u64 = (transaction.read(&Table::EventCount.get_prefix())?).unwrap_or(0);
        transaction.put(Table::Event.build_sequence_key(number), &event);
        transaction.put(Table::EventCount.get_prefix(), &(number + 1));
        if let Some(old_number) = number.checked_sub(SPARE_EVENT_WINDOW) {
            let key = Table::Event.build_sequence_key(old_number);
            if let EventKind::SpareChanged(..) = transaction.read_required::<FeedEvent>(&key)?.kind
            {
                transaction.delete(key);
            }
        }
        Ok(())
    }

    /// Starts the feed with the exclusions and bans of earlier command versions.
    pub(crate) fn append_earlier_evidence(&mut self) -> io::Result<()> {
        let exclusions: Vec<(u64, ExclusionRecord)> = self
            .transaction
            .read_prefix(Table::Exclusion.get_prefix())?;
        let bans: Vec<(u64, BanRecord)> = self.transaction.read_prefix(Table::Ban.get_prefix())?;
        let mut events: Vec<(u64, FeedEvent)> = (exclusions.iter())
            .map(|(ordinal, record)| (*ordinal, record.into()))
            .chain(
                bans.iter()
                    .map(|(ordinal, record)| (*ordinal, record.into())),
            )
            .collect();
        events.sort_by_key(|(ordinal, _)| *ordinal);
        (events.into_iter()).try_for_each(|(_, event)| self.append_event(event))
    }
}

impl StoreReader {
    /// Is notified after events have become readable.
    pub fn watch_events(&self) -> watch::Receiver<()> {
        self.feed_changes.subscribe()
    }

    /// Returns the position after the last event.
    pub fn read_feed_end(&self) -> io::Result<EventCursor> {
        let Some(number) = self.read_event_count()?.checked_sub(1) else {
            return Ok(EventCursor::default());
        };
        let encoded = self.backend.get(&Table::Event.build_sequence_key(number))?;
        Ok(EventCursor::from_event(
            number,
            &encoded.unwrap_or_default(),
        ))
    }

    /// Lists up to `limit` events that `scope` may see. Returns `None` if `cursor` is of another history.
    pub fn list_events(
        &self,
        cursor: EventCursor,
        limit: usize,
        scope: &TokenScope,
    ) -> io::Result<Option<EventPage>> {
        let (event_count, build_key) = (self.read_event_count()?, |number| {
            Table::Event.build_sequence_key(number)
        });
        if cursor.next_number > event_count {
            return Ok(None);
        }
        if let Some(number) = cursor.next_number.checked_sub(1)
            && let Some(encoded) = self.backend.get(&build_key(number))?
            && EventCursor::from_event(number, &encoded) != cursor
        {
            return Ok(None);
        }
        let includes_group = scope.create_filter();
        let (mut items, mut next_cursor) = (Vec::new(), cursor);
        // A scan holds the write buffer's lock, and most calls of a follower find nothing.
        if cursor.next_number == event_count {
            return Ok(Some(EventPage {
                items,
                next_cursor,
                has_more: false,
            }));
        }
        let entries = (self.backend).scan(
            build_key(cursor.next_number)..build_key(event_count),
            Order::Ascending,
        );
        for entry in entries.take(MAX_SCAN_COUNT) {
            let (key, encoded) = entry?;
            let event: FeedEvent = borsh::from_slice(&encoded)?;
            let is_visible = match &event.kind {
                EventKind::MemberExcluded { group, .. } | EventKind::SpareChanged(group, _) => {
                    includes_group(group)
                }
                EventKind::CoordinatorBanned { .. } | EventKind::EditionCommitted { .. } => true,
                EventKind::TokenAdded(_) | EventKind::TokenRevoked(_) => {
                    *scope == TokenScope::Admin
                }
            };
            if is_visible && items.len() == limit {
                break;
            }
            next_cursor = EventCursor::from_event(parse_sequence(&key), &encoded);
            items.extend(is_visible.then_some((next_cursor, event)));
        }
        Ok(Some(EventPage {
            items,
            next_cursor,
            has_more: next_cursor.next_number < event_count,
        }))
    }

    fn read_event_count(&self) -> io::Result<u64> {
        Ok((self.backend.read(&Table::EventCount.get_prefix())?).unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use frostproof_replication::AppliedPosition;

    use super::*;
    use crate::{Command, SpareReport, Store, Unavailability};
    use frostproof_protocol::MemberMask;

    #[test]
    fn only_old_spare_events_are_deleted_and_their_cursors_still_work() {
        let (mut store, name) = (Store::create_in_memory(), "name".parse::<Name>().unwrap());
        let reader = store.get_reader();
        let list_from = |cursor| {
            (reader.list_events(cursor, 100, &TokenScope::Admin).unwrap())
                .unwrap()
                .items
        };
        let report_change = |index: u64| {
            let change = SpareChange {
                member: name.clone(),
                cause: index.is_multiple_of(2).then_some(Unavailability::Offline),
                spare_count: 0,
            };
            let report = SpareReport {
                group: name.clone(),
                previous_mask: MemberMask::from_bits(index % 2),
                unavailable_mask: MemberMask::from_bits(1 - index % 2),
                changes: vec![change],
            };
            Command::ReportSpareMembers {
                unix_ms: index,
                reports: vec![report],
            }
        };
        let add_token = Command::AddToken(TokenRecord {
            token_hash: Hash([1; 32]),
            id: String::new(),
            name: String::new(),
            scope: TokenScope::Admin,
            created_at_unix_ms: 100,
            limits: Default::default(),
        });
        let mut apply_at = |index, commands| {
            let metadata = Vec::new();
            store
                .apply_commands(commands, AppliedPosition { index, metadata })
                .unwrap();
        };
        apply_at(0, vec![add_token, report_change(0), report_change(0)]);
        let cursor = reader.read_feed_end().unwrap();
        assert_eq!(list_from(EventCursor::default()).len(), 2);
        apply_at(1, (1..7).map(report_change).collect());
        let list_times = |cursor| {
            Vec::from_iter(
                list_from(cursor)
                    .iter()
                    .map(|(_, event)| event.unix_ms.unwrap()),
            )
        };
        assert_eq!(list_times(EventCursor::default()), [100, 3, 4, 5, 6]);
        assert_eq!(list_times(cursor), [3, 4, 5, 6]);
    }
}
