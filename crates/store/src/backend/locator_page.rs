//! One index entry that locates the values of 64 consecutive sequences of a table.

use std::io;

use borsh::BorshSerialize;

use super::{create_corruption_error, value_log::Locator};
use crate::keys::{Key, Table, append_sequence, parse_sequence};

pub(super) const PAGED_TABLES: [Table; 3] = [Table::Header, Table::Statement, Table::Outcome];
const SLOT_COUNT: usize = 64;
const SLOT_BYTES: usize = 12;

/// A slot of zeros is empty.
pub(super) struct LocatorPage([[u8; SLOT_BYTES]; SLOT_COUNT]);

/// Whether the value of `key` is in the value log. Such a key is a table and a sequence.
pub(super) fn is_paged(key: &[u8]) -> bool {
    key.len() == 1 + size_of::<u64>() && PAGED_TABLES.iter().any(|table| key[0] == *table as u8)
}

/// A page is stored under the last key that it covers, which keeps the order of the keys.
pub(super) fn get_page_key(key: &[u8]) -> Key {
    append_sequence(&key[..1], parse_sequence(key) | (SLOT_COUNT as u64 - 1))
}

fn get_slot_index(key: &[u8]) -> usize {
    (parse_sequence(key) % SLOT_COUNT as u64) as usize
}

impl LocatorPage {
    pub(super) const EMPTY: Self = Self([[0; SLOT_BYTES]; SLOT_COUNT]);

    pub(super) fn decode(bytes: &[u8]) -> io::Result<Self> {
        let mut page = Self::EMPTY;
        if bytes.len() != page.as_bytes().len() {
            return Err(create_corruption_error(format_args!(
                "a locator page has {} bytes",
                bytes.len()
            )));
        }
        page.0.as_flattened_mut().copy_from_slice(bytes);
        Ok(page)
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0 == Self::EMPTY.0
    }

    pub(super) fn get_locator(&self, key: &[u8]) -> Option<Locator> {
        let locator: Locator =
            borsh::from_slice(&self.0[get_slot_index(key)]).expect("a slot holds one locator");
        (locator.length > 0).then_some(locator)
    }

    pub(super) fn set_locator(&mut self, key: &[u8], locator: Option<Locator>) {
        let slot = &mut self.0[get_slot_index(key)];
        slot.fill(0);
        if let Some(locator) = locator {
            (locator.serialize(&mut &mut slot[..])).expect("a slot holds one locator");
        }
    }

    /// Returns the keys that have a value, in ascending order.
    pub(super) fn list_records(&self, page_key: &[u8]) -> impl Iterator<Item = (Key, Locator)> {
        let last_sequence = parse_sequence(page_key);
        (last_sequence - (SLOT_COUNT as u64 - 1)..=last_sequence).filter_map(move |sequence| {
            let key = append_sequence(&page_key[..1], sequence);
            self.get_locator(&key).map(|locator| (key, locator))
        })
    }
}
