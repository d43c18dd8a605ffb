//! Proves that the union of members' signed lists holds every statement that a group has signed.
//!
//! A member records a statement before its first share leaves (P10), and any t signers include
//! r - f of any r reporters. So one list has the statement unless r - f reporters omit it.

mod files;
mod report;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};

use frostproof_protocol::{
    Authorization, Canonical, Group, Hash, JobAuthorization, MemberIndex, Name, RequesterSignature,
    Signed, verify_signature,
    wire::{HistoryEntry, HistoryPage, HistoryQuery},
};
use frostproof_provision::{map_in_parallel, validate_group};

use self::{
    files::read_lines,
    report::{Description, ListReport, ListedStatement},
};
pub use self::{
    files::{HISTORY_VERSION, HistoryDirectory, HistoryHeader, RegistryEntry, RegistryState},
    report::HistoryReport,
};
use crate::{Checker, KeyHolder, Outcome, Role};

const MIN_ENTRIES_PER_THREAD: usize = 64;

/// By statement hash. Only entries whose authorization verifies get here.
type Descriptions = BTreeMap<Hash, Vec<Description>>;

/// Returns 2f + 1. So many lists have every statement even if f of them omit it.
pub fn count_required_lists(group: &Group) -> usize {
    2 * group.descriptor.get_fault_tolerance() + 1
}

/// Verifies that the pages of one member answer one query from its start to its end.
pub struct ListVerifier<'a> {
    group: &'a Group,
    member_index: MemberIndex,
    nonce: Hash,
    next_cursor: Option<u64>,
}

impl<'a> ListVerifier<'a> {
    pub fn new(group: &'a Group, member_index: MemberIndex, nonce: Hash) -> Self {
        Self {
            group,
            member_index,
            nonce,
            next_cursor: Some(0),
        }
    }

    /// Returns `None` once the list has ended.
    pub fn get_next_query(&self) -> Option<HistoryQuery> {
        Some(HistoryQuery {
            group: self.group.get_id().clone(),
            descriptor_hash: self.group.descriptor_hash,
            nonce: self.nonce,
            cursor: self.next_cursor?,
        })
    }

    pub fn verify_page(&mut self, page: &Signed<HistoryPage>) -> Result<(), String> {
        let expected = self.get_next_query().ok_or("a page follows the last one")?;
        let member = &self.group.descriptor.members[usize::from(self.member_index)];
        (page.verify(&member.operator_key)).map_err(|error| error.to_string())?;
        let describe = |query: &HistoryQuery| {
            format!(
                "group {}, descriptor_hash {}, nonce {} and cursor {}",
                query.group, query.descriptor_hash, query.nonce, query.cursor
            )
        };
        if page.body.query != expected {
            return Err(format!(
                "the page has {}, expected {}",
                describe(&page.body.query),
                describe(&expected)
            ));
        }
        if (page.body.next_cursor).is_some_and(|cursor| cursor <= expected.cursor) {
            return Err("next_cursor does not advance".to_owned());
        }
        self.next_cursor = page.body.next_cursor;
        Ok(())
    }
}

impl Checker<'_> {
    /// Fails if the input cannot be read. A list that does not verify only lowers the count.
    pub fn check_history(
        &self,
        directory: &HistoryDirectory,
        nonce: Option<Hash>,
    ) -> Result<HistoryReport, String> {
        let header = directory.read_header()?;
        let nonce = nonce.unwrap_or(header.nonce);
        let group = (self.manifest.get_group(&header.group))
            .ok_or_else(|| format!("the manifest has no group {}", header.group))?;
        validate_group(group).map_err(|error| format!("the manifest is invalid: {error}"))?;

        let mut descriptions = Descriptions::new();
        let lists = Vec::from_iter(group.descriptor.iter_members().map(|(member_index, _)| {
            let mut list = ListReport::new(group.member_names[usize::from(member_index)].clone());
            let verifier = ListVerifier::new(group, member_index, nonce);
            list.error = (self.read_list(directory, verifier, &mut list, &mut descriptions)).err();
            list
        }));
        let mut registry_states = HashMap::new();
        read_lines(&directory.get_registry_path(), |entry: RegistryEntry| {
            let state = registry_states
                .entry(entry.statement_hash)
                .or_insert(entry.state);
            *state = entry.state.max(*state);
            Ok(())
        })?;
        let requesters = HashMap::<_, &Name>::from_iter(
            (self.manifest.get_document().requesters.iter()).map(|entry| (entry.key, &entry.name)),
        );
        let statements = Vec::from_iter(descriptions.into_iter().map(
            |(statement_hash, descriptions)| {
                let is_compared = (header.compared_members.as_ref()).is_none_or(|compared| {
                    (descriptions.iter().flat_map(|item| &item.members))
                        .any(|member| compared.contains(member))
                });
                ListedStatement {
                    statement_hash,
                    registry_state: registry_states.remove(&statement_hash).unwrap_or(
                        match is_compared {
                            true => RegistryState::Absent,
                            false => RegistryState::NotCompared,
                        },
                    ),
                    authorized_by: (descriptions.iter()).find_map(|item| {
                        Some((*requesters.get(&item.entry.authorization.requester_key)?).clone())
                    }),
                    descriptions,
                }
            },
        ));
        let unlisted_signed_count = registry_states
            .values()
            .filter(|state| **state == RegistryState::Signed)
            .count();

        let list_count = lists.iter().filter(|list| list.error.is_none()).count();
        let fault_tolerance = group.descriptor.get_fault_tolerance();
        let required_list_count = count_required_lists(group);
        let is_complete = list_count >= required_list_count && unlisted_signed_count == 0;
        let is_logged =
            |statement: &ListedStatement| statement.registry_state > RegistryState::NotCompared;
        Ok(HistoryReport {
            version: HISTORY_VERSION,
            verdict: match is_complete && statements.iter().all(is_logged) {
                true => Outcome::Proven,
                false => Outcome::NotProven,
            },
            group: KeyHolder::new(Role::Group, group.get_id(), group.descriptor.group_key),
            descriptor_hash: group.descriptor_hash,
            nonce,
            is_complete,
            list_count,
            required_list_count,
            tolerated_omitter_count: list_count.checked_sub(fault_tolerance + 1),
            unlisted_signed_count,
            lists,
            statements,
        })
    }

    /// The pages before an error still add their statements.
    fn read_list(
        &self,
        directory: &HistoryDirectory,
        mut verifier: ListVerifier,
        list: &mut ListReport,
        descriptions: &mut Descriptions,
    ) -> Result<(), String> {
        let (group, member) = (verifier.group, list.member.clone());
        read_lines(
            &directory.get_list_path(&member),
            |page: Signed<HistoryPage>| {
                verifier.verify_page(&page)?;
                list.start_unix_ms.get_or_insert(page.body.start_unix_ms);
                let entries = page.body.entries;
                let validities = map_in_parallel(&entries, MIN_ENTRIES_PER_THREAD, |entry| {
                    let mut known = descriptions
                        .get(&entry.statement_hash)
                        .into_iter()
                        .flatten();
                    known.any(|known| known.entry.authorization == entry.authorization)
                        || is_authorized(group, entry)
                });
                for (entry, is_valid) in entries.into_iter().zip(validities) {
                    list.entry_count += 1;
                    match is_valid {
                        true => add_description(
                            descriptions.entry(entry.statement_hash).or_default(),
                            entry,
                            &member,
                        ),
                        false => list.invalid_entry_count += 1,
                    }
                }
                Ok(())
            },
        )?;
        if verifier.get_next_query().is_some() {
            return Err("the list lacks its last page".to_owned());
        }
        let holder = self.check_enrollment(group, verifier.member_index, Role::Reporter);
        list.key = Some(holder.map_err(|error| error.to_string())?);
        Ok(())
    }
}

fn is_authorized(group: &Group, entry: &HistoryEntry) -> bool {
    let authorization = Authorization {
        descriptor_hash: group.descriptor_hash,
        statement_hash: entry.statement_hash,
    };
    let RequesterSignature {
        requester_key,
        signature,
    } = &entry.authorization;
    let is_signed = |message: Vec<u8>| verify_signature(requester_key, &message, signature).is_ok();
    is_signed(authorization.to_canonical_bytes())
        || is_signed(
            JobAuthorization::new(&group.descriptor, entry.statement_hash).to_canonical_bytes(),
        )
}

/// Keeps a member's first entry for each statement.
fn add_description(descriptions: &mut Vec<Description>, entry: HistoryEntry, member: &Name) {
    if (descriptions.iter()).any(|known| known.members.contains(member)) {
        return;
    }
    let is_equal = |known: &&mut Description| {
        (
            &known.entry.authorization,
            &known.entry.requester,
            &known.entry.subject,
        ) == (&entry.authorization, &entry.requester, &entry.subject)
    };
    match descriptions.iter_mut().find(is_equal) {
        Some(known) => known.members.push(member.clone()),
        None => descriptions.push(Description {
            entry,
            members: vec![member.clone()],
        }),
    }
}
