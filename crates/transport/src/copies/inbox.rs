//! The copies that one stream has received and not yet read.

use std::collections::BTreeMap;

use tokio::io::ReadBuf;

/// With the size of a datagram, this bounds the memory that a peer can take.
const MAX_COPY_COUNT: usize = 128;

pub(super) struct Inbox {
    /// By stream offset.
    copies: BTreeMap<u64, Vec<u8>>,
    /// As of the last read.
    delivered_bytes: u64,
}

impl Inbox {
    pub fn new(delivered_bytes: u64) -> Self {
        Self {
            copies: BTreeMap::new(),
            delivered_bytes,
        }
    }

    /// Returns whether the reader can now proceed.
    pub fn insert_copy(&mut self, offset: u64, bytes: &[u8]) -> bool {
        let is_new = offset
            .checked_add(bytes.len() as u64)
            .is_some_and(|end| end > offset.max(self.delivered_bytes));
        if !is_new || self.copies.contains_key(&offset) {
            return false;
        }
        self.copies.insert(offset, bytes.to_vec());
        if self.copies.len() > MAX_COPY_COUNT {
            self.copies.pop_last();
        }
        offset <= self.delivered_bytes
    }

    /// Appends the bytes that follow `delivered_bytes` without a gap, and returns their count.
    pub fn read_copies(&mut self, delivered_bytes: u64, buffer: &mut ReadBuf<'_>) -> usize {
        self.delivered_bytes = delivered_bytes;
        while let Some(entry) = self.copies.first_entry()
            && let Some(known_count) = self.delivered_bytes.checked_sub(*entry.key())
        {
            let new_bytes = entry.get().get(known_count as usize..).unwrap_or_default();
            let byte_count = new_bytes.len().min(buffer.remaining());
            buffer.put_slice(&new_bytes[..byte_count]);
            self.delivered_bytes += byte_count as u64;
            if byte_count < new_bytes.len() {
                break;
            }
            entry.remove();
        }
        (self.delivered_bytes - delivered_bytes) as usize
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn reads_exactly_the_gapless_prefix_of_any_copies(
            steps in vec((0usize..200, 0usize..56, 0usize..4, 1usize..40), 0..100),
        ) {
            let stream = Vec::from_iter(0..=255u8);
            let (mut inbox, mut delivered) = (Inbox::new(0), Vec::new());
            let (mut offsets, mut is_received) = (std::collections::HashSet::new(), [false; 257]);
            for (offset, length, tcp_count, buffer_bytes) in steps {
                if offsets.insert(offset) {
                    inbox.insert_copy(offset as u64, &stream[offset..offset + length]);
                    is_received[offset..offset + length].fill(true);
                }
                delivered.extend(stream.iter().skip(delivered.len()).take(tcp_count));
                let mut bytes = vec![0; buffer_bytes];
                let mut buffer = ReadBuf::new(&mut bytes);
                let byte_count = inbox.read_copies(delivered.len() as u64, &mut buffer);
                delivered.extend_from_slice(buffer.filled());
                prop_assert_eq!(&delivered, &stream[..delivered.len()]);
                prop_assert!(byte_count == buffer_bytes || !is_received[delivered.len()]);
            }
        }
    }

    #[test]
    fn copies_far_ahead_neither_grow_the_inbox_nor_displace_the_next_bytes() {
        let mut inbox = Inbox::new(0);
        for index in 0..1000 {
            assert!(!inbox.insert_copy(u64::MAX - index, b"far"));
        }
        assert!(inbox.insert_copy(0, b"next"));
        assert_eq!(inbox.copies.len(), MAX_COPY_COUNT);
        assert_eq!(inbox.read_copies(0, &mut ReadBuf::new(&mut [0; 8])), 4);
    }
}
