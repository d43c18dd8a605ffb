//! Repairs damaged values of recent requests from the gateway's own log, when no peer has a copy.
//!
//! The log does not say which commands took effect, and a wrong value would be served as the stored one.
//! So a candidate is used only if the damaged record confirms it, or if no other command can have written it.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    ops::Range,
};

use bytes::Bytes;
use frostproof_protocol::RequestId;
use frostproof_replication::ValueStore;
use itertools::Itertools;

use crate::{
    Command, RequestHeader, Scrubber,
    backend::StoredRecord,
    checkpoint::read_checkpoint,
    keys::{Key, Table, encode_value, parse_sequence},
    records::StoredHeader,
    segments::ArchiveAccess,
    transaction::Transaction,
    unpack_command,
};

/// The index and the encoded commands of each of some consecutive entries.
pub type LoggedEntries = Vec<(u64, Vec<Bytes>)>;

/// The index of an entry, and that of a command within it.
type CommandIndex = (u64, usize);

struct LogSearch<'a, F> {
    scrubber: &'a Scrubber,
    read_entries: F,
    applied_index: u64,
    accepted_count: u64,
    /// Those that are not repaired yet.
    records: BTreeMap<Key, StoredRecord>,
}

/// What the log has about a request whose header is intact.
struct LoggedRequest {
    sequence: u64,
    header: RequestHeader,
    /// Whether the log has every command that can have finished it.
    has_all_outcomes: bool,
    outcomes: Vec<Bytes>,
}

impl Scrubber {
    /// Returns how many of `keys`, which name values of requests, it has repaired. `read_entries` returns
    /// some entries from an index on, and none at the end of the log.
    pub fn repair_from_log(
        &self,
        keys: &[Bytes],
        read_entries: impl Fn(u64) -> io::Result<LoggedEntries>,
    ) -> io::Result<usize> {
        let Some((applied_index, checkpoint)) = read_checkpoint(&*self.get_reader().backend)?
        else {
            return Ok(0);
        };
        let mut records = BTreeMap::new();
        for key in keys {
            records.extend((self.read_record(key)?).map(|record| (Key::from_slice(key), record)));
        }
        let damaged_count = records.len();
        let mut search = LogSearch {
            scrubber: self,
            read_entries,
            applied_index,
            accepted_count: checkpoint.totals.accepted_count,
            records,
        };
        search.repair_headers()?;
        search.repair_statements_and_outcomes()?;
        Ok(damaged_count - search.records.len())
    }
}

impl<F: Fn(u64) -> io::Result<LoggedEntries>> LogSearch<'_, F> {
    /// Sequences follow the order of the log. So if as many submissions lie between those of two intact
    /// neighbors as sequences do, each of them took effect.
    fn repair_headers(&mut self) -> io::Result<()> {
        let damaged_ranges = crate::term_index::join_ranges(
            (self.list_sequences(Table::Header)).map(|sequence| sequence..sequence + 1),
        );
        if damaged_ranges.is_empty() {
            return Ok(());
        }
        let mut submissions = Vec::new();
        let is_log_whole = self.scan_commands(|_, index, command| {
            submissions.extend(encode_header(command).map(|(id, _)| (id, index)));
            Ok(())
        })?;
        let mut candidates = HashMap::<_, Vec<_>>::new();
        for sequences in damaged_ranges {
            let offsets = self.find_offsets(&sequences, &submissions, is_log_whole)?;
            let is_proven = offsets[0].is_some() && offsets[0] == offsets[1];
            for offset in offsets.into_iter().flatten() {
                for (sequence, (_, index)) in sequences.clone().zip(&submissions[offset..]) {
                    candidates
                        .entry(*index)
                        .or_default()
                        .push((sequence, is_proven));
                }
            }
        }
        self.scan_commands(|search, index, command| {
            for (sequence, is_proven) in candidates.get(&index).into_iter().flatten() {
                let (_, value) = encode_header(command).expect("the command is a submission");
                search.offer_value(Table::Header, *sequence, value, *is_proven)?;
            }
            Ok(())
        })
        .map(drop)
    }

    /// Returns where `sequences` start in `submissions`, as counted from the previous and from the next request.
    fn find_offsets(
        &self,
        sequences: &Range<u64>,
        submissions: &[(RequestId, CommandIndex)],
        is_log_whole: bool,
    ) -> io::Result<[Option<usize>; 2]> {
        let find_submission = |sequence| {
            let id = self.read_id(sequence)?;
            let offsets = submissions
                .iter()
                .positions(|(logged_id, _)| Some(*logged_id) == id);
            io::Result::Ok(offsets.exactly_one().ok())
        };
        let start = match sequences.start.checked_sub(1) {
            Some(previous) => find_submission(previous)?.map(|offset| offset + 1),
            None => is_log_whole.then_some(0),
        };
        let end = match sequences.end == self.accepted_count {
            true => Some(submissions.len()),
            false => find_submission(sequences.end)?,
        };
        Ok([
            start,
            end.and_then(|end| end.checked_sub(sequences.clone().count())),
        ])
    }

    fn repair_statements_and_outcomes(&mut self) -> io::Result<()> {
        let mut requests = HashMap::new();
        for sequence in self
            .list_sequences(Table::Statement)
            .chain(self.list_sequences(Table::Outcome))
        {
            requests.extend(self.read_header(sequence)?.map(|header| {
                let (id, outcomes) = (header.id, Vec::new());
                (
                    id,
                    LoggedRequest {
                        sequence,
                        header,
                        has_all_outcomes: false,
                        outcomes,
                    },
                )
            }));
        }
        self.scan_commands(|search, _, command| {
            match command {
                Command::Submit(request) | Command::Accept { request, .. } => {
                    if let Some(logged) = requests.get_mut(&request.header.id)
                        && logged.header.statement_hash == request.header.statement_hash
                    {
                        // A tick refuses the request of an expired job, with an outcome that no command holds.
                        logged.has_all_outcomes |=
                            logged.header == request.header && !has_id_token(command);
                        let value = encode_value(&request.statement);
                        search.offer_value(Table::Statement, logged.sequence, value, true)?;
                    }
                }
                Command::Finish {
                    request_id,
                    outcome,
                }
                | Command::FinishWithUnconfirmedTime {
                    request_id,
                    outcome,
                }
                | Command::FinishAt {
                    request_id,
                    outcome,
                    ..
                } => {
                    if let Some(logged) = requests.get_mut(request_id) {
                        logged.outcomes.push(encode_value(outcome));
                    }
                }
                _ => {}
            }
            Ok(())
        })?;
        for logged in requests.into_values() {
            let is_proven = logged.has_all_outcomes && logged.outcomes.iter().all_equal();
            for value in logged.outcomes {
                self.offer_value(Table::Outcome, logged.sequence, value, is_proven)?;
            }
        }
        Ok(())
    }

    fn offer_value(
        &mut self,
        table: Table,
        sequence: u64,
        value: Bytes,
        is_proven: bool,
    ) -> io::Result<()> {
        let key = table.build_sequence_key(sequence);
        if (self.records.get(&key)).is_some_and(|record| {
            record.confirms_value(&key, &value) || is_proven && record.has_length_of(&value)
        }) {
            self.scrubber.repair_value(&key, value)?;
            self.records.remove(&key);
        }
        Ok(())
    }

    /// Visits each applied command without its conditions. Returns whether the log starts with its first entry.
    fn scan_commands(
        &mut self,
        mut visit: impl FnMut(&mut Self, CommandIndex, &Command) -> io::Result<()>,
    ) -> io::Result<bool> {
        let (mut next_index, mut is_log_whole) = (0, false);
        while next_index <= self.applied_index {
            let mut entries = (self.read_entries)(next_index)?;
            let Some((last_index, _)) = entries.last() else {
                break;
            };
            if next_index > 0 && entries[0].0 != next_index {
                return Err(io::Error::other("the log was purged during the search"));
            }
            next_index = last_index + 1;
            entries.retain(|(index, _)| *index <= self.applied_index);
            for (index, encoded_commands) in entries {
                is_log_whole |= index == 0;
                let mut commands = Vec::new();
                for encoded in encoded_commands {
                    unpack_command(&encoded, &mut commands)?;
                }
                for (offset, command) in commands.iter().enumerate() {
                    visit(self, (index, offset), remove_conditions(command))?;
                }
            }
        }
        Ok(is_log_whole)
    }

    fn list_sequences(&self, table: Table) -> impl Iterator<Item = u64> {
        (self.records.keys().filter(move |key| key[0] == table as u8))
            .map(|key| parse_sequence(key))
    }

    /// Returns `None` if the value log has no intact header.
    fn read_header(&self, sequence: u64) -> io::Result<Option<RequestHeader>> {
        let key = Table::Header.build_sequence_key(sequence);
        let record = self.scrubber.read_record(&key)?;
        (record
            .as_ref()
            .and_then(|record| record.get_intact_value(&key)))
        .map(|value| Ok(borsh::from_slice::<StoredHeader>(value)?.header))
        .transpose()
    }

    /// Returns `None` for a request that is deleted or cannot be read, which then proves nothing.
    fn read_id(&self, sequence: u64) -> io::Result<Option<RequestId>> {
        if let Some(header) = self.read_header(sequence)? {
            return Ok(Some(header.id));
        }
        let backend = &*self.scrubber.get_reader().backend;
        let location = backend.get_segments().and_then(|segments| {
            (Transaction::new(backend).find_segment_row(segments, sequence, ArchiveAccess::Denied))
                .ok()?
        });
        Ok(location.map(|location| location.row.id))
    }
}

fn has_id_token(submission: &Command) -> bool {
    matches!(submission, Command::Accept { origin, .. }
        if origin.caller.as_ref().is_some_and(|caller| !caller.claims.is_empty()))
}

fn remove_conditions(command: &Command) -> &Command {
    match command {
        Command::Authorized { command, .. }
        | Command::InEdition { command, .. }
        | Command::UnlessExpired { command, .. }
        | Command::UnlessRuleReplaced { command, .. }
        | Command::WithJob { command, .. } => remove_conditions(command),
        command => command,
    }
}

/// Returns the id and the value of `Table::Header` that a submission stores.
fn encode_header(command: &Command) -> Option<(RequestId, Bytes)> {
    match command {
        Command::Submit(request) => Some((request.header.id, encode_value(&request.header))),
        Command::Accept { request, origin } => {
            Some((request.header.id, encode_value(&(&request.header, origin))))
        }
        _ => None,
    }
}
