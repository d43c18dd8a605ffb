//! Sorts the changes of the write buffer, and expands the short form of a segment's deletions.
//!
//! Recording a segment deletes three values of each of its requests. `apply` would pause for
//! milliseconds to enter those in the buffer, so it writes one entry that lists the sequences. Until the
//! engine has that entry, a point read still returns the values, which equal those in the segment.

use std::cmp::Ordering;

use super::locator_page::PAGED_TABLES;
use crate::keys::{Key, Table};

pub(super) fn is_release(key: &[u8]) -> bool {
    key[0] == Table::ReleasedSequences as u8
}

/// Returns one change for each key, in ascending order. Of `changes` to one key, the last wins.
pub(super) fn sort_changes<V: AsRef<[u8]>>(
    changes: impl Iterator<Item = (Key, Option<V>)>,
) -> Vec<(Key, Option<V>)> {
    let (releases, mut sorted): (Vec<_>, Vec<_>) = changes.partition(|(key, _)| is_release(key));
    for value in releases.iter().filter_map(|(_, value)| value.as_ref()) {
        let sequences: Vec<u64> =
            borsh::from_slice(value.as_ref()).expect("`apply` has encoded them");
        for table in PAGED_TABLES {
            sorted.extend(
                (sequences.iter()).map(|sequence| (table.build_sequence_key(*sequence), None)),
            );
        }
    }
    sorted.sort_by(|(left, _), (right, _)| compare_keys(left, right));
    sorted.dedup_by(|later, earlier| {
        let is_same_key = later.0 == earlier.0;
        if is_same_key {
            std::mem::swap(later, earlier);
        }
        is_same_key
    });
    sorted
}

/// Most keys are a table and a sequence, which compare faster as integers.
fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let split_key = |key: &[u8]| Some((key[0], u64::from_be_bytes(key[1..].try_into().ok()?)));
    (split_key(left).zip(split_key(right)))
        .map_or_else(|| left.cmp(right), |(left, right)| left.cmp(&right))
}
