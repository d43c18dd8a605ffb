//! The record that each batch of commands ends with.

use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    COMMAND_VERSION, Totals,
    backend::{Backend, Order, create_corruption_error},
    keys::{Table, parse_sequence},
};

/// More log entries than the unflushed journals of the storage engine can hold.
const GAP_SEARCH_ENTRY_COUNT: u64 = 1 << 20;

pub(crate) struct Checkpoint {
    pub(crate) metadata: Vec<u8>,
    pub(crate) totals: Totals,
    /// No request with a lower sequence is pending.
    pub(crate) first_pending_sequence: u64,
    /// Encoded only above 1. A program that knows only version 1 therefore opens the store until it
    /// can hold newer tables, and refuses it afterwards.
    pub(crate) command_version: u32,
}

impl Default for Checkpoint {
    fn default() -> Self {
        Self {
            metadata: Vec::new(),
            totals: Totals::default(),
            first_pending_sequence: 0,
            command_version: 1,
        }
    }
}

impl BorshSerialize for Checkpoint {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.metadata, self.totals, self.first_pending_sequence).serialize(writer)?;
        match self.command_version {
            1 => Ok(()),
            version => version.serialize(writer),
        }
    }
}

impl Checkpoint {
    pub(crate) fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let (metadata, totals, first_pending_sequence) = BorshDeserialize::deserialize(&mut bytes)?;
        let command_version = match bytes {
            [] => 1,
            bytes => check_command_version(borsh::from_slice(bytes)?)?,
        };
        Ok(Self {
            metadata,
            totals,
            first_pending_sequence,
            command_version,
        })
    }
}

pub(crate) fn check_command_version(version: u32) -> io::Result<u32> {
    if version > COMMAND_VERSION {
        return Err(io::Error::other(format!(
            "the cluster uses command version {version}, but this program knows only versions up to \
             {COMMAND_VERSION}: upgrade it"
        )));
    }
    Ok(version)
}

/// The storage engine silently drops the rest of a damaged journal and then replays the next one.
/// Each batch deletes the checkpoint of the batch before it, so such a gap leaves two checkpoints.
pub(crate) fn read_checkpoint(backend: &dyn Backend) -> io::Result<Option<(u64, Checkpoint)>> {
    let build_key = |index| Table::Checkpoint.build_sequence_key(index);
    let Some((key, value)) = backend
        .scan(build_key(0)..build_key(u64::MAX), Order::Descending)
        .next()
        .transpose()?
    else {
        return Ok(None);
    };
    let index = parse_sequence(&key);
    let earlier_range = build_key(index.saturating_sub(GAP_SEARCH_ENTRY_COUNT))..key;
    if let Some((earlier_key, _)) = backend
        .scan(earlier_range, Order::Ascending)
        .next()
        .transpose()?
    {
        return Err(create_corruption_error(format_args!(
            "writes between log indexes {} and {index} are missing",
            parse_sequence(&earlier_key)
        )));
    }
    Ok(Some((index, Checkpoint::decode(&value)?)))
}
