//! The segments that no gateway can supply. Only these may be left out of a listing: for any other
//! damage the caller gets an error, and finds the requests at another gateway.

use std::{collections::BTreeSet, io};

use bytes::Bytes;

use crate::{SegmentError, StoreReader, segments::parts::Part};

#[derive(Default)]
pub(crate) struct LostSegments {
    /// Then each loss of this gateway is one of the cluster, without the delay of a repair.
    is_only_gateway: bool,
    numbers: BTreeSet<u64>,
}

impl StoreReader {
    /// `lost_keys` are the damaged files of which each peer has just answered that it has no copy.
    pub fn set_lost_segments(&self, lost_keys: &[Bytes], is_only_gateway: bool) {
        let numbers = (lost_keys.iter().filter_map(|key| Part::parse_key(key)))
            .filter_map(|(number, part)| (part == Part::Data).then_some(number))
            .collect();
        self.repairs.lock_state().lost_segments = LostSegments {
            is_only_gateway,
            numbers,
        };
    }

    /// Returns the segment's number if `error` is the loss of one that no gateway has, and otherwise `error`.
    pub(crate) fn require_lost_segment(&self, error: io::Error) -> io::Result<u64> {
        (error
            .get_ref()
            .and_then(|cause| cause.downcast_ref::<SegmentError>()))
        .filter(|cause| cause.is_loss())
        .map(SegmentError::get_number)
        .filter(|number| self.has_no_peer_copy(*number))
        .ok_or(error)
    }

    /// Returns whether no peer can supply the data of a segment that this gateway has lost.
    pub(crate) fn has_no_peer_copy(&self, number: u64) -> bool {
        let lost = &self.repairs.lock_state().lost_segments;
        lost.is_only_gateway || lost.numbers.contains(&number)
    }
}
