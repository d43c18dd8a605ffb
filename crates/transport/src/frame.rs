//! Framing: a big-endian u32 length, then that many bytes. The length `u32::MAX` is a heartbeat
//! and has no body.

use std::{collections::VecDeque, mem};

use bytes::{Buf, Bytes};

use crate::error::LinkError;

const HEADER_BYTES: usize = 4;
pub(crate) const HEARTBEAT: [u8; HEADER_BYTES] = u32::MAX.to_be_bytes();
pub(crate) const MAX_LENGTH: u32 = u32::MAX - 1;
/// A header alone reserves at most this much; beyond it, memory follows the bytes received.
const MAX_PREALLOCATED_BYTES: usize = 64 << 10;

/// Serializes frames into batches, splitting a frame that does not fit.
#[derive(Default)]
pub(crate) struct FrameEncoder {
    remaining_body: Bytes,
}

impl FrameEncoder {
    /// Appends to `batch` until it holds `batch_bytes` or `pop_frame` returns `None`.
    pub fn fill_batch(
        &mut self,
        batch: &mut Vec<u8>,
        batch_bytes: usize,
        mut pop_frame: impl FnMut() -> Option<Bytes>,
    ) {
        while batch.len() + HEADER_BYTES < batch_bytes {
            if self.remaining_body.is_empty() {
                let Some(frame) = pop_frame() else { return };
                let length = u32::try_from(frame.len()).expect("Link checks the frame length");
                batch.extend_from_slice(&length.to_be_bytes());
                self.remaining_body = frame;
            }
            let byte_count = self.remaining_body.len().min(batch_bytes - batch.len());
            // Unlike `advance`, `split_to` releases the allocation with the last byte.
            batch.extend_from_slice(&self.remaining_body.split_to(byte_count));
        }
    }
}

/// Reassembles frames. Each gets its own allocation, so a retained frame retains nothing else.
pub(crate) struct FrameDecoder {
    max_frame_bytes: usize,
    header: [u8; HEADER_BYTES],
    header_byte_count: usize,
    body: Vec<u8>,
    frames: VecDeque<Bytes>,
}

impl FrameDecoder {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self {
            max_frame_bytes,
            header: [0; HEADER_BYTES],
            header_byte_count: 0,
            body: Vec::new(),
            frames: VecDeque::new(),
        }
    }

    pub fn push_bytes(&mut self, mut input: &[u8]) -> Result<(), LinkError> {
        while !input.is_empty() {
            let missing_header = &mut self.header[self.header_byte_count..];
            let byte_count = missing_header.len().min(input.len());
            input.copy_to_slice(&mut missing_header[..byte_count]);
            self.header_byte_count += byte_count;
            if self.header_byte_count < HEADER_BYTES {
                break;
            }
            if self.header == HEARTBEAT {
                self.header_byte_count = 0;
                continue;
            }
            let frame_bytes = u32::from_be_bytes(self.header) as usize;
            if frame_bytes > self.max_frame_bytes {
                return Err(LinkError::FrameTooLarge {
                    frame_bytes,
                    max_frame_bytes: self.max_frame_bytes,
                });
            }
            if self.body.is_empty() {
                self.body
                    .reserve_exact(frame_bytes.min(MAX_PREALLOCATED_BYTES));
            }
            let (chunk, rest) = input.split_at(input.len().min(frame_bytes - self.body.len()));
            self.body.extend_from_slice(chunk);
            input = rest;
            if self.body.len() == frame_bytes {
                self.frames.push_back(mem::take(&mut self.body).into());
                self.header_byte_count = 0;
            }
        }
        Ok(())
    }

    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn pop_frame(&mut self) -> Option<Bytes> {
        pop_and_shrink(&mut self.frames)
    }
}

/// Returns the complete frames of a stream that arrives as `chunks`, and whether it had no error.
#[cfg(feature = "fuzzing")]
pub fn split_frames<'a>(
    chunks: impl IntoIterator<Item = &'a [u8]>,
    max_frame_bytes: usize,
) -> (Vec<Bytes>, bool) {
    let mut decoder = FrameDecoder::new(max_frame_bytes);
    let is_valid = chunks
        .into_iter()
        .all(|chunk| decoder.push_bytes(chunk).is_ok());
    (decoder.frames.into(), is_valid)
}

/// Pops the first frame, and releases the capacity that a burst left in an emptied queue.
pub(crate) fn pop_and_shrink(frames: &mut VecDeque<Bytes>) -> Option<Bytes> {
    const IDLE_CAPACITY: usize = 32;
    let frame = frames.pop_front();
    if frames.is_empty() {
        frames.shrink_to(IDLE_CAPACITY);
    }
    frame
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn round_trips_at_any_batch_and_chunk_size(
            frames in vec(vec(any::<u8>(), 0..100).prop_map(Bytes::from), 0..20),
            batch_bytes in 5usize..200,
            chunk_bytes in 1usize..50,
        ) {
            let mut encoder = FrameEncoder::default();
            let mut decoder = FrameDecoder::new(99);
            let mut unsent = frames.iter().cloned();
            loop {
                let mut batch = Vec::new();
                encoder.fill_batch(&mut batch, batch_bytes, || unsent.next());
                prop_assert!(batch.len() <= batch_bytes);
                if batch.is_empty() {
                    break;
                }
                for chunk in batch.chunks(chunk_bytes) {
                    decoder.push_bytes(chunk).unwrap();
                }
            }
            decoder.push_bytes(&HEARTBEAT).unwrap();
            prop_assert_eq!(Vec::from(decoder.frames), frames);
        }
    }

    #[test]
    fn rejects_oversized_frame_from_its_header() {
        let error = FrameDecoder::new(99)
            .push_bytes(&[0, 0, 0, 100])
            .unwrap_err();
        assert_eq!(
            error.to_string(),
            "received a frame of 100 bytes, over max_frame_bytes (99)"
        );
    }
}
