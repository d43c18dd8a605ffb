//! The keys under which a peer or an operator's command reads a fact about the store, in place of a value.
//! Release 0.4.0 answers each with no value.

use bytes::Bytes;

/// No table has these numbers.
const DELETION_TAG: u8 = 0xff;
const SEGMENT_LIST_TAG: u8 = 0xfe;

pub enum ValueQuery<'a> {
    /// Has an empty value if retention has deleted the request or the segment of this key, and otherwise none.
    Deletion(&'a [u8]),
    /// Its value holds the next `SegmentRecord`s from this number on, as a Borsh list that is empty after the last.
    SegmentList(u64),
}

impl<'a> ValueQuery<'a> {
    pub fn build_key(&self) -> Bytes {
        match self {
            Self::Deletion(key) => [&[DELETION_TAG], *key].concat().into(),
            Self::SegmentList(number) => [&[SEGMENT_LIST_TAG][..], &number.to_be_bytes()]
                .concat()
                .into(),
        }
    }

    pub(crate) fn parse_key(key: &'a [u8]) -> Option<Self> {
        match key.split_first()? {
            (&DELETION_TAG, key) => Some(Self::Deletion(key)),
            (&SEGMENT_LIST_TAG, number) => Some(Self::SegmentList(u64::from_be_bytes(
                number.try_into().ok()?,
            ))),
            _ => None,
        }
    }
}
