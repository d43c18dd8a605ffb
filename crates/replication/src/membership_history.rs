//! Which committed membership was in effect at each log index. Unlike the log, it is not purged.
//!
//! Replicas of one history agree on that at every index. So a difference proves two histories, even
//! if a [fork](crate::fork) has reused the log ids and the node ids of its cluster. A history may have
//! gaps, since some earlier releases record none, and a gap proves nothing. Only the memberships before
//! the first [term id](crate::history) are stored, since term ids tell the rest apart.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::blocking::run_blocking;
use crate::error::{CallError, CopyError};
use crate::membership::Membership;
use crate::rpc::{PeerConnection, Request, Response};
use crate::storage::Storage;
use crate::types::{LogId, get_next_index};

/// Each edition adds a span. The first and the last ones are kept.
const MAX_SPAN_COUNT: usize = 256;

/// The committed entries from a membership entry up to `end_index`, of which no other is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MembershipSpan {
    first_index: u64,
    end_index: u64,
    /// SHA-256 of the membership entry's log id and payload.
    entry_hash: [u8; 32],
}

impl MembershipSpan {
    pub fn new(log_id: LogId, membership: &Membership, end_index: u64) -> Self {
        let entry = borsh::to_vec(&(log_id, membership)).expect("a membership is small");
        Self {
            first_index: log_id.index,
            end_index,
            entry_hash: Sha256::digest(entry).into(),
        }
    }
}

/// Disjoint spans, by ascending index.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MembershipHistory(Vec<MembershipSpan>);

impl MembershipHistory {
    /// Replaces all spans that do not precede `span`. A crash can leave such spans on the disk, since
    /// the applied state is not fsynced with them.
    pub fn push_span(&mut self, span: MembershipSpan) {
        self.0.retain(|other| other.end_index <= span.first_index);
        if self.0.len() >= MAX_SPAN_COUNT {
            self.0.remove(MAX_SPAN_COUNT / 2);
        }
        self.0.push(span);
    }

    /// Returns the index that follows the last span.
    pub fn get_end_index(&self) -> u64 {
        self.0.last().map_or(0, |span| span.end_index)
    }

    pub fn contains_last_entry(&self, other: &Self) -> bool {
        (other.0.last())
            .is_some_and(|last| self.0.iter().any(|own| own.entry_hash == last.entry_hash))
    }

    pub fn conflicts_with(&self, other: &Self) -> bool {
        other.0.iter().any(|span| {
            let start = (self.0).partition_point(|own| own.end_index <= span.first_index);
            (self.0[start..].iter())
                .take_while(|own| own.first_index < span.end_index)
                .any(|own| own.entry_hash != span.entry_hash)
        })
    }
}

/// Covers the entries that are known to be committed. After a crash, some are not applied yet.
pub(crate) fn read_membership_history(storage: &Storage, is_sole_voter: bool) -> MembershipHistory {
    let applied = storage.applier.get_applied_state();
    let applied_end_index = get_next_index(applied.as_ref().map(|state| state.log_id));
    let mut entries = Vec::from_iter(applied.and_then(|state| state.get_membership()));
    let end_index = get_next_index(storage.find_committed_log_id(is_sole_voter));
    let index = storage.log.lock_index();
    // Only a log that continues the applied state holds all later memberships.
    let end_index = match index.get_first_index() <= applied_end_index {
        true => end_index.max(applied_end_index),
        false => applied_end_index,
    };
    entries.extend(
        (index.iter_memberships())
            .filter(|(log_id, _)| (applied_end_index..end_index).contains(&log_id.index)),
    );
    drop(index);
    if entries.is_empty() {
        return MembershipHistory::default();
    }
    let mut history = storage.gate.get_membership_history();
    for (position, (log_id, membership)) in entries.iter().enumerate() {
        let end_index = (entries.get(position + 1)).map_or(end_index, |(next, _)| next.index);
        history.push_span(MembershipSpan::new(*log_id, membership, end_index));
    }
    history
}

/// Call it before the download of a snapshot, which has only the last membership.
pub(crate) async fn copy_membership_history(
    storage: &Storage,
    source: &PeerConnection,
) -> Result<(), CopyError> {
    let (spans, gate) = (
        fetch_membership_history(source).await?.0,
        storage.gate.clone(),
    );
    run_blocking(move || {
        gate.add_membership_spans(&spans);
        Ok(())
    })
    .await?;
    Ok(())
}

pub(crate) async fn fetch_membership_history(
    peer: &PeerConnection,
) -> Result<MembershipHistory, CallError> {
    match peer.call(Request::GetMembershipHistory).await? {
        Response::MembershipHistory(history) => Ok(history),
        _ => Err(CallError::from_unexpected_response()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_span(first_index: u64, end_index: u64, voter_id: u64) -> MembershipSpan {
        let log_id = LogId {
            ballot: crate::types::Ballot {
                term: 1,
                node_id: 0,
            },
            index: first_index,
        };
        MembershipSpan::new(log_id, &Membership::from_voter_ids(&[voter_id]), end_index)
    }

    /// An entry is 0 for a command, and otherwise the voter of a membership. Omits the span that
    /// starts at `gap_index`.
    fn build_history(log: &[u64], gap_index: usize) -> MembershipHistory {
        let mut history = MembershipHistory::default();
        for (index, &voter_id) in log.iter().enumerate() {
            if voter_id != 0 && index != gap_index {
                let command_count = log[index + 1..].iter().take_while(|id| **id == 0).count();
                let end_index = index + 1 + command_count;
                history.push_span(build_span(index as u64, end_index as u64, voter_id));
            }
        }
        history
    }

    #[test]
    fn histories_conflict_exactly_if_neither_log_is_a_prefix_of_the_other() {
        let mut logs = vec![vec![1]];
        for index in 0..40 {
            let log = logs[index].clone();
            logs.extend((0..3).map(|entry| [&log[..], &[entry]].concat()));
        }
        for own_log in &logs {
            for other_log in &logs {
                let is_forked = own_log
                    .iter()
                    .zip(other_log)
                    .any(|(own, other)| own != other);
                let other = build_history(other_log, usize::MAX);
                let has_conflict =
                    |gap_index| build_history(own_log, gap_index).conflicts_with(&other);
                assert_eq!(has_conflict(usize::MAX), is_forked);
                assert!(is_forked || !(0..own_log.len()).any(has_conflict));
            }
        }
    }

    #[test]
    fn span_replaces_those_that_were_recorded_ahead_of_the_applied_state() {
        let mut history = build_history(&[1, 0, 2, 0, 1], usize::MAX);
        history.push_span(build_span(0, 4, 1));
        assert_eq!(history, build_history(&[1, 0, 0, 0], usize::MAX));
    }

    #[test]
    fn long_history_keeps_its_first_and_last_spans() {
        let log = [1; 4 * MAX_SPAN_COUNT];
        let history = build_history(&log, usize::MAX);
        assert_eq!(history.0.len(), MAX_SPAN_COUNT);
        for fork_index in [1, log.len() - 1] {
            let forked_log = [&log[..fork_index], &[2]].concat();
            assert!(history.conflicts_with(&build_history(&forked_log, usize::MAX)));
        }
    }
}
