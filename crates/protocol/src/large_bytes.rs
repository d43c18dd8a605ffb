//! Decodes large byte strings with one allocation.
//!
//! Borsh doubles its buffer from 1 MiB on, and so touches twice the memory. The first write to a page
//! is most of the cost of a copy, and other requests wait for it (`journal/decisions/large-payload-stalls.md`).

use std::io::{self, Read};

use borsh::BorshDeserialize;
use bytes::Bytes;

use crate::MAX_PAYLOAD_BYTES;

/// The length is untrusted, so the buffer is never initialized, and only this much is reserved.
const MAX_RESERVED_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

/// Accepts what `Bytes::deserialize_reader` does.
pub fn deserialize_large_bytes(reader: &mut impl Read) -> io::Result<Bytes> {
    let size_bytes = u32::deserialize_reader(reader)? as usize;
    let mut bytes = Vec::with_capacity(size_bytes.min(MAX_RESERVED_BYTES));
    match reader.take(size_bytes as u64).read_to_end(&mut bytes)? {
        read_bytes if read_bytes == size_bytes => Ok(bytes.into()),
        read_bytes => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("a byte string has {read_bytes} bytes, expected {size_bytes}"),
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_what_borsh_encodes_into_a_buffer_of_that_size() {
        for size_bytes in [0, 1, 31, (1 << 20) + 1, MAX_RESERVED_BYTES] {
            let expected = Vec::from_iter((0..size_bytes).map(|index| index as u8));
            let encoded = borsh::to_vec(&(&expected, 7_u8)).unwrap();
            let mut rest = &encoded[..];
            let bytes = Vec::from(deserialize_large_bytes(&mut rest).unwrap());
            assert!(bytes == expected && rest == [7]);
            assert_eq!(bytes.capacity(), size_bytes);
            let mut truncated = &encoded[..encoded.len() - 2];
            let error = deserialize_large_bytes(&mut truncated).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
