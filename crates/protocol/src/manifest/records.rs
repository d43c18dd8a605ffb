//! A manifest as a set of records, so that an edition can be stored, sent and hashed as its
//! difference from the previous one. See `journal/editions-in-the-log.md`.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curve25519_dalek::RistrettoPoint;
use serde::{Serialize, de::DeserializeOwned};
use sha2::{Digest, Sha512};

use super::{GroupEntry, ManifestDocument, ManifestError, RequesterEntry, SignerEntry};
use crate::{
    Hash, Name,
    json::parse_json,
    wire::{decode_message, encode_message},
};

const RECORD_TAG: &[u8] = b"frostproof/v1/manifest-record\0";

pub type EditionRecords = BTreeMap<RecordKey, Bytes>;

/// The variant index is stored: add variants, never change one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum RecordKind {
    /// The document without its requesters, signers and groups.
    Header,
    Requester,
    Signer,
    Group,
    /// The registry's signatures accompany the records above, and are not part of the digest.
    ManifestSignature,
    ExtractSignature,
    HeaderSignature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RecordKey {
    kind: RecordKind,
    name_hash: Hash,
}

impl RecordKey {
    /// `name` is empty for a kind that has one record.
    pub fn new(kind: RecordKind, name: &str) -> Self {
        let name_hash = Hash::digest(name.as_bytes());
        Self { kind, name_hash }
    }
}

/// An entry of a list. It names its predecessor instead of its index, so an insertion changes two records.
#[derive(BorshSerialize, BorshDeserialize)]
struct EntryRecord {
    previous_name: Option<Name>,
    json: Vec<u8>,
}

impl ManifestDocument {
    /// Returns the document without its requesters, signers and groups.
    pub fn copy_header(&self) -> Self {
        Self {
            version: self.version,
            deployment_id: self.deployment_id.clone(),
            serial: self.serial,
            gateways: self.gateways.clone(),
            coordinators: self.coordinators.clone(),
            requesters: Vec::new(),
            signers: Vec::new(),
            groups: Vec::new(),
        }
    }

    /// The names in each list must be distinct, as in a [`super::Manifest`].
    pub fn iter_records(&self) -> impl Iterator<Item = (RecordKey, Bytes)> {
        let header = (
            RecordKey::new(RecordKind::Header, ""),
            encode_json(&self.copy_header()).into(),
        );
        let requesters = encode_list(RecordKind::Requester, &self.requesters, |entry| &entry.name);
        let signers = encode_list(RecordKind::Signer, &self.signers, |entry| &entry.name);
        let groups = encode_list(RecordKind::Group, &self.groups, |entry| &entry.id);
        ([header].into_iter().chain(requesters))
            .chain(signers)
            .chain(groups)
    }

    /// Reverses [`Self::iter_records`]. Only the digest shows that no last entry of a list is missing.
    pub fn from_records(records: &EditionRecords) -> Result<Self, ManifestError> {
        let header = (records.get(&RecordKey::new(RecordKind::Header, "")))
            .ok_or(ManifestError::Records(RecordKind::Header))?;
        Ok(Self {
            requesters: decode_list(records, RecordKind::Requester, |entry: &RequesterEntry| {
                &entry.name
            })?,
            signers: decode_list(records, RecordKind::Signer, |entry: &SignerEntry| {
                &entry.name
            })?,
            groups: decode_list(records, RecordKind::Group, |entry: &GroupEntry| &entry.id)?,
            ..parse_json(header)?
        })
    }

    /// An elliptic-curve multiset hash: the sum of the records' points in ristretto255 (RFC 9496).
    /// A changed record subtracts its old point from the digest and adds its new one.
    pub(super) fn compute_digest(&self) -> Hash {
        let points = (self.iter_records()).map(|(key, value)| hash_record(&key, &value));
        Hash(points.sum::<RistrettoPoint>().compress().0)
    }
}

fn hash_record(key: &RecordKey, value: &[u8]) -> RistrettoPoint {
    let hasher = Sha512::new_with_prefix(RECORD_TAG)
        .chain_update(encode_message(key))
        .chain_update(value);
    RistrettoPoint::from_uniform_bytes(&hasher.finalize().into())
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a manifest has no map")
}

fn encode_list<T: Serialize>(
    kind: RecordKind,
    entries: &[T],
    get_name: fn(&T) -> &Name,
) -> impl Iterator<Item = (RecordKey, Bytes)> {
    let mut previous_name = None;
    entries.iter().map(move |entry| {
        let record = EntryRecord {
            previous_name: previous_name.replace(get_name(entry).clone()),
            json: encode_json(entry),
        };
        (
            RecordKey::new(kind, get_name(entry)),
            encode_message(&record),
        )
    })
}

fn decode_list<T: DeserializeOwned>(
    records: &EditionRecords,
    kind: RecordKind,
    get_name: fn(&T) -> &Name,
) -> Result<Vec<T>, ManifestError> {
    let (mut successors, mut record_count) = (HashMap::new(), 0);
    for (_, value) in records.iter().filter(|(key, _)| key.kind == kind) {
        let record: EntryRecord =
            decode_message(value).map_err(|_| ManifestError::Records(kind))?;
        successors.insert(record.previous_name, parse_json::<T>(&record.json)?);
        record_count += 1;
    }
    let mut entries = Vec::with_capacity(record_count);
    while let Some(entry) = successors.remove(&entries.last().map(get_name).cloned()) {
        entries.push(entry);
    }
    match entries.len() == record_count {
        true => Ok(entries),
        false => Err(ManifestError::Records(kind)),
    }
}
