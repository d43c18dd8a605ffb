//! The result of a history's check, as text and as JSON.

use std::fmt;

use frostproof_protocol::{Hash, Name, wire::HistoryEntry};
use serde::Serialize;

use super::RegistryState;
use crate::{KeyHolder, Outcome, escape_control_characters};

/// Of each kind, in the text.
const MAX_PRINTED_COUNT: usize = 100;

#[derive(Debug, Serialize)]
pub struct HistoryReport {
    pub version: u32,
    /// Proven if the lists are complete, and the registry's log has each of their statements.
    pub verdict: Outcome,
    pub group: KeyHolder,
    pub descriptor_hash: Hash,
    pub nonce: Hash,
    pub is_complete: bool,
    pub list_count: usize,
    pub required_list_count: usize,
    /// How many of the lists may omit a statement. `None` if there are too few for any bound.
    pub tolerated_omitter_count: Option<usize>,
    /// The statements that the registry reports as signed, and no list has.
    pub unlisted_signed_count: usize,
    pub lists: Vec<ListReport>,
    pub statements: Vec<ListedStatement>,
}

#[derive(Debug, Serialize)]
pub struct ListReport {
    pub member: Name,
    /// Why the list does not count.
    pub error: Option<String>,
    pub key: Option<KeyHolder>,
    /// When the member's audit log starts, by its own word.
    pub start_unix_ms: Option<u64>,
    pub entry_count: usize,
    /// The entries whose authorization does not verify. They are ignored.
    pub invalid_entry_count: usize,
}

#[derive(Debug, Serialize)]
pub struct ListedStatement {
    pub statement_hash: Hash,
    pub registry_state: RegistryState,
    /// `None` if the manifest lists the key of no authorization.
    pub authorized_by: Option<Name>,
    pub descriptions: Vec<Description>,
}

#[derive(Debug, Serialize)]
pub struct Description {
    /// With the time of the first of `members`.
    #[serde(flatten)]
    pub entry: HistoryEntry,
    pub members: Vec<Name>,
}

impl ListReport {
    pub(super) fn new(member: Name) -> Self {
        Self {
            member,
            error: None,
            key: None,
            start_unix_ms: None,
            entry_count: 0,
            invalid_entry_count: 0,
        }
    }
}

impl HistoryReport {
    fn write_statements(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        state: RegistryState,
        heading: &str,
    ) -> fmt::Result {
        let mut statements = Vec::from_iter(
            self.statements
                .iter()
                .filter(|item| item.registry_state == state),
        );
        // Invented statements cannot push an authorized one out of the text.
        statements.sort_by_key(|statement| statement.authorized_by.is_none());
        writeln!(formatter, "\n{heading}: {}", statements.len())?;
        for statement in statements.iter().take(MAX_PRINTED_COUNT) {
            let hash = statement.statement_hash;
            match &statement.authorized_by {
                Some(requester) => writeln!(formatter, "  {hash}, authorized by {requester}")?,
                None => writeln!(
                    formatter,
                    "  {hash}, authorized by a key that the manifest lacks: a CI job's, a removed requester's, or a lying member's"
                )?,
            }
            for Description { entry, members } in &statement.descriptions {
                let names = Vec::from_iter(members.iter().map(|name| &**name)).join(", ");
                let (subject, requester, time) =
                    (&entry.subject, &entry.requester, format_time(entry.unix_ms));
                writeln!(
                    formatter,
                    "    {subject:?} for {requester} at {time}, according to {names}"
                )?;
            }
        }
        match statements.len().saturating_sub(MAX_PRINTED_COUNT) {
            0 => Ok(()),
            count => writeln!(formatter, "  and {count} more, which --json lists"),
        }
    }
}

impl fmt::Display for HistoryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (group, list_count) = (&self.group.name, self.list_count);
        let has_state = |state| (self.statements.iter()).any(|item| item.registry_state == state);
        match (self.verdict, self.is_complete) {
            (Outcome::Proven, _) => writeln!(
                formatter,
                "PROVEN: the registry's log has every statement that group {group} has signed."
            ),
            (_, true) if !has_state(RegistryState::Absent) => writeln!(
                formatter,
                "NOT PROVEN: lists of group {group} were added after the export, and have statements that may be later than it. Run `frostproof history export --update`."
            ),
            (_, true) => writeln!(
                formatter,
                "NOT PROVEN: the lists of group {group} are complete, and have statements that the registry's log lacks."
            ),
            _ if list_count < self.required_list_count => writeln!(
                formatter,
                "NOT PROVEN: group {group} has {list_count} valid lists, and needs {}.",
                self.required_list_count
            ),
            _ => writeln!(
                formatter,
                "NOT PROVEN: {} statements that the registry reports as signed are in no list of group {group}.",
                self.unlisted_signed_count
            ),
        }?;
        writeln!(
            formatter,
            "\n{list_count} of {} members signed a whole list, for the nonce {}.",
            self.lists.len(),
            self.nonce
        )?;
        writeln!(
            formatter,
            "The lists have {} statements. Some may be of rounds that failed.",
            self.statements.len()
        )?;
        if let Some(count) = self.tolerated_omitter_count {
            writeln!(
                formatter,
                "The group signed no other before that nonce was chosen, unless more than {count} of these members lie or have lost records."
            )?;
        }
        self.write_statements(
            formatter,
            RegistryState::Absent,
            "Statements that the registry's log lacks",
        )?;
        if has_state(RegistryState::NotCompared) {
            self.write_statements(
                formatter,
                RegistryState::NotCompared,
                "Statements of added lists that the export lacks",
            )?;
        }
        self.write_statements(
            formatter,
            RegistryState::Refused,
            "Statements that it has refused, for which a signature may exist",
        )?;
        self.write_statements(
            formatter,
            RegistryState::Unfinished,
            "Statements that it had not finished",
        )?;

        writeln!(formatter, "\nKey fingerprints that this result relies on:")?;
        writeln!(formatter, "  {}  group {group}", self.group.fingerprint)?;
        for list in &self.lists {
            let Some(holder) = &list.key else { continue };
            let start = format_time(list.start_unix_ms.unwrap_or(0));
            write!(
                formatter,
                "  {}  {holder}: {} entries since {start}",
                holder.fingerprint, list.entry_count
            )?;
            match list.invalid_entry_count {
                0 => writeln!(formatter),
                count => writeln!(
                    formatter,
                    ", of which {count} have an invalid authorization and are ignored"
                ),
            }?;
        }
        for list in &self.lists {
            if let Some(error) = &list.error {
                writeln!(
                    formatter,
                    "No valid list of {}: {}",
                    list.member,
                    escape_control_characters(error)
                )?;
            }
        }
        Ok(())
    }
}

fn format_time(unix_ms: u64) -> String {
    jiff::Timestamp::from_second((unix_ms / 1000) as i64)
        .map_or_else(|_| "an invalid time".to_owned(), |time| time.to_string())
}
