//! The keys by which the index finds a segment.

use std::{borrow::Cow, io, path::Path};

use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::{
    AUDIT_LOG_VERSION,
    index_file::OFFSET_MASK,
    record::is_incomplete,
    segment::{SegmentScanner, Tail, open_segment_file},
};

/// Each text is a field's value as a record has it.
pub(super) enum Key<'a> {
    /// The segment does not verify, so each search reads it and reports that.
    Damaged,
    Event(&'a str),
    Group(&'a str),
    Requester(&'a str),
    RequestId(&'a str),
    StatementHash(&'a str),
    /// A name or a digest.
    Subject(&'a str),
    IncompleteSubjects,
    /// A statement's record predates the digests.
    AbsentDigests,
}

impl Key<'_> {
    pub fn compute_fingerprint(self) -> u64 {
        let (tag, text) = match self {
            Self::Damaged => (0, ""),
            Self::Event(text) => (1, text),
            Self::Group(text) => (2, text),
            Self::Requester(text) => (3, text),
            Self::RequestId(text) => (4, text),
            Self::StatementHash(text) => (5, text),
            Self::Subject(text) => (6, text),
            Self::IncompleteSubjects => (7, ""),
            Self::AbsentDigests => (8, ""),
        };
        let digest = Sha256::new()
            .chain_update([tag])
            .chain_update(text)
            .finalize();
        u64::from_le_bytes(std::array::from_fn(|index| digest[index])) & !OFFSET_MASK
    }
}

/// The indexed fields of a [`super::Record`], which takes several times as long to decode.
#[derive(Deserialize)]
struct KeyFields<'a> {
    unix_ms: u64,
    event: &'a str,
    group: Option<&'a str>,
    requester: Option<&'a str>,
    request_id: Option<&'a str>,
    statement_hash: Option<&'a str>,
    digest: Option<&'a str>,
    #[serde(default)]
    names: Vec<Cow<'a, str>>,
    #[serde(default)]
    name_count: usize,
    #[serde(default)]
    digests: Vec<Cow<'a, str>>,
    digest_count: Option<usize>,
}

impl KeyFields<'_> {
    /// Omits the event, the group and the requester if `previous` has them, and stores them there.
    fn iter_new_keys(&self, previous: &mut [String; 3]) -> impl Iterator<Item = Key<'_>> {
        let fields = [Some(self.event), self.group, self.requester];
        let [event, group, requester] = std::array::from_fn(|index| {
            let text = fields[index].filter(|text| text.is_empty() || *text != previous[index])?;
            text.clone_into(&mut previous[index]);
            Some(text)
        });
        let has_incomplete_list = is_incomplete(&self.names, self.name_count)
            || is_incomplete(&self.digests, self.digest_count.unwrap_or(0));
        // Only a statement's record has a `request_id`.
        let lacks_digests =
            self.request_id.is_some() && self.digest_count.is_none() && self.digest.is_none();
        let keys = [
            event.map(Key::Event),
            group.map(Key::Group),
            requester.map(Key::Requester),
            self.request_id.map(Key::RequestId),
            self.statement_hash.map(Key::StatementHash),
            self.digest.map(Key::Subject),
            has_incomplete_list.then_some(Key::IncompleteSubjects),
            lacks_digests.then_some(Key::AbsentDigests),
        ];
        let subjects = self.names.iter().chain(&self.digests);
        (keys.into_iter().flatten()).chain(subjects.map(|text| Key::Subject(text)))
    }
}

pub(super) struct SegmentKeys {
    /// Sorted and distinct.
    pub fingerprints: Vec<u64>,
    /// The earliest and the latest `unix_ms`.
    pub times: [u64; 2],
}

impl SegmentKeys {
    pub fn for_damaged_segment() -> Self {
        Self {
            fingerprints: vec![Key::Damaged.compute_fingerprint()],
            times: [0, u64::MAX],
        }
    }

    /// Reads all of the archive at `path`, so success shows that its checksum matches.
    pub fn read(path: &Path) -> io::Result<Self> {
        let mut reader = open_segment_file(path)?;
        let mut scanner = SegmentScanner::new(&mut reader);
        let (mut fingerprints, mut times) = (Vec::new(), [u64::MAX, 0]);
        let (mut is_intact, mut previous_fields) = (true, Default::default());
        while let Some(json) = scanner.read_record()? {
            match serde_json::from_str::<KeyFields>(json) {
                Ok(fields) => {
                    times = [times[0].min(fields.unix_ms), times[1].max(fields.unix_ms)];
                    let keys = fields.iter_new_keys(&mut previous_fields);
                    fingerprints.extend(keys.map(Key::compute_fingerprint));
                }
                Err(_) => is_intact = false,
            }
        }
        is_intact &= matches!(scanner.classify_tail()?, Tail::Padding | Tail::Torn { .. })
            && (scanner.header).is_some_and(|header| header.version == AUDIT_LOG_VERSION);
        io::copy(&mut reader, &mut io::sink())?;
        fingerprints.sort_unstable();
        fingerprints.dedup();
        Ok(match is_intact {
            true => Self {
                fingerprints,
                times,
            },
            false => Self::for_damaged_segment(),
        })
    }
}
