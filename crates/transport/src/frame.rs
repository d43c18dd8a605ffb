//! Framing: a big-endian u32 whose two highest bits give the kind and whose others give a length.

use std::{collections::VecDeque, mem};

use bytes::{Buf, Bytes};

use crate::{Link, error::LinkError};

pub(crate) const HEADER_BYTES: usize = 4;
const KIND_SHIFT: u32 = 30;
const LENGTH_MASK: u32 = (1 << KIND_SHIFT) - 1;
pub(crate) const HEARTBEAT: [u8; HEADER_BYTES] = u32::MAX.to_be_bytes();
pub(crate) const MAX_LENGTH: u32 = LENGTH_MASK - 1;
/// A header alone reserves at most this much; beyond it, memory follows the bytes received.
const MAX_PREALLOCATED_BYTES: usize = 64 << 10;
/// A body grows by this factor. Doubling would copy half of a large frame at once, and so stall the
/// thread's other links.
const BODY_GROWTH_FACTOR: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Frame,
    /// Has no body, and allows the peer that many more bytes of pieces. From link version 4, a length of 0 is
    /// a [loss notice](crate::copies::CopyingStream).
    Credit,
    Piece,
    LastPiece,
}

pub(crate) fn encode_header(kind: Kind, length: usize) -> [u8; HEADER_BYTES] {
    assert!(length <= MAX_LENGTH as usize, "Link checks the length");
    ((kind as u32) << KIND_SHIFT | length as u32).to_be_bytes()
}

fn decode_header(header: [u8; HEADER_BYTES]) -> (Kind, usize) {
    let value = u32::from_be_bytes(header);
    let kinds = [Kind::Frame, Kind::Credit, Kind::Piece, Kind::LastPiece];
    (
        kinds[(value >> KIND_SHIFT) as usize],
        (value & LENGTH_MASK) as usize,
    )
}

/// A frame that arrived in pieces. Dropping it returns its credit to the sender.
struct BulkFrame {
    bytes: Vec<u8>,
    link: Link,
}

impl AsRef<[u8]> for BulkFrame {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for BulkFrame {
    fn drop(&mut self) {
        self.link.grant_credit(self.bytes.len());
    }
}

pub(crate) struct ReceivedFrame {
    pub bytes: Bytes,
    pub is_bulk: bool,
}

/// Reassembles frames. Each gets its own allocation, so a retained frame retains nothing else.
pub(crate) struct FrameDecoder {
    link: Link,
    max_frame_bytes: usize,
    header: [u8; HEADER_BYTES],
    header_byte_count: usize,
    /// Of the body that `header` announces.
    missing_bytes: usize,
    body: Vec<u8>,
    pieces: Vec<u8>,
    frames: VecDeque<ReceivedFrame>,
    has_loss_notice: bool,
}

impl FrameDecoder {
    pub fn new(link: Link, max_frame_bytes: usize) -> Self {
        Self {
            link,
            max_frame_bytes,
            header: [0; HEADER_BYTES],
            header_byte_count: 0,
            missing_bytes: 0,
            body: Vec::new(),
            pieces: Vec::new(),
            frames: VecDeque::new(),
            has_loss_notice: false,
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
            let (kind, length) = decode_header(self.header);
            if byte_count > 0 {
                self.start_body(kind, length)?;
            }
            let (chunk, rest) = input.split_at(input.len().min(self.missing_bytes));
            match kind {
                Kind::Frame => self.extend_body(chunk),
                _ => self.pieces.extend_from_slice(chunk),
            }
            input = rest;
            self.missing_bytes -= chunk.len();
            if self.missing_bytes == 0 {
                self.finish_body(kind);
            }
        }
        Ok(())
    }

    fn start_body(&mut self, kind: Kind, length: usize) -> Result<(), LinkError> {
        self.missing_bytes = length;
        match kind {
            Kind::Frame if length > self.max_frame_bytes => {
                return Err(LinkError::FrameTooLarge {
                    frame_bytes: length,
                    max_frame_bytes: self.max_frame_bytes,
                });
            }
            Kind::Frame => self.body.reserve_exact(length.min(MAX_PREALLOCATED_BYTES)),
            Kind::Credit => {
                self.has_loss_notice |= length == 0;
                self.link.receive_credit(mem::take(&mut self.missing_bytes));
            }
            Kind::Piece | Kind::LastPiece => self.link.charge_peer_credit(length)?,
        }
        Ok(())
    }

    fn extend_body(&mut self, chunk: &[u8]) {
        if self.body.len() + chunk.len() > self.body.capacity() {
            let max_capacity = (self.body.len() + chunk.len()) * BODY_GROWTH_FACTOR;
            (self.body).reserve_exact(self.missing_bytes.min(max_capacity - self.body.len()));
        }
        self.body.extend_from_slice(chunk);
    }

    fn finish_body(&mut self, kind: Kind) {
        self.header_byte_count = 0;
        let bytes = match kind {
            Kind::Frame => mem::take(&mut self.body).into(),
            Kind::LastPiece => Bytes::from_owner(BulkFrame {
                bytes: mem::take(&mut self.pieces),
                link: self.link.clone(),
            }),
            Kind::Credit | Kind::Piece => return,
        };
        let is_bulk = kind == Kind::LastPiece;
        self.frames.push_back(ReceivedFrame { bytes, is_bulk });
    }

    pub fn take_loss_notice(&mut self) -> bool {
        mem::take(&mut self.has_loss_notice)
    }

    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn pop_frame(&mut self) -> Option<ReceivedFrame> {
        pop_and_shrink(&mut self.frames)
    }
}

/// Returns the complete frames of a stream that arrives as `chunks`, and whether it had no error.
#[cfg(feature = "fuzzing")]
pub fn split_frames<'a>(
    chunks: impl IntoIterator<Item = &'a [u8]>,
    max_frame_bytes: usize,
) -> (Vec<Bytes>, bool) {
    let mut decoder = create_unconnected_decoder(max_frame_bytes);
    let is_valid = chunks
        .into_iter()
        .all(|chunk| decoder.push_bytes(chunk).is_ok());
    (
        decoder
            .frames
            .into_iter()
            .map(|frame| frame.bytes)
            .collect(),
        is_valid,
    )
}

#[cfg(any(test, feature = "fuzzing"))]
fn create_unconnected_decoder(max_frame_bytes: usize) -> FrameDecoder {
    let options = crate::LinkOptions {
        max_frame_bytes,
        ..Default::default()
    };
    let link = Link::new([0; 32], crate::LinkVersion::V4, max_frame_bytes, &options);
    FrameDecoder::new(link, max_frame_bytes)
}

/// Pops the first frame, and releases the capacity that a burst left in an emptied queue.
pub(crate) fn pop_and_shrink<T>(frames: &mut VecDeque<T>) -> Option<T> {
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
            let mut decoder = create_unconnected_decoder(99);
            frames.iter().for_each(|frame| decoder.link.send(frame.clone()).unwrap());
            loop {
                let mut batch = Vec::new();
                decoder.link.fill_batch(&mut batch, batch_bytes);
                prop_assert!(batch.len() <= batch_bytes);
                if batch.is_empty() {
                    break;
                }
                for chunk in batch.chunks(chunk_bytes) {
                    decoder.push_bytes(chunk).unwrap();
                }
            }
            decoder.push_bytes(&HEARTBEAT).unwrap();
            prop_assert_eq!(Vec::from_iter(decoder.frames.into_iter().map(|frame| frame.bytes)), frames);
        }
    }

    #[test]
    fn no_reallocation_copies_much_of_a_large_frame() {
        const FRAME_BYTES: usize = 9 << 20;
        let mut decoder = create_unconnected_decoder(FRAME_BYTES);
        (decoder.push_bytes(&encode_header(Kind::Frame, FRAME_BYTES))).unwrap();
        while decoder.missing_bytes > 4096 {
            let (length, capacity) = (decoder.body.len(), decoder.body.capacity());
            decoder.push_bytes(&[0; 4096]).unwrap();
            assert!(decoder.body.capacity() == capacity || length <= 2 << 20);
        }
    }

    #[test]
    fn rejects_a_piece_beyond_the_credit() {
        let error = create_unconnected_decoder(3).push_bytes(b"\x80\0\0\x02ab\xc0\0\0\x02");
        assert_eq!(
            error.unwrap_err().to_string(),
            "received a piece of 2 bytes, over the peer's credit (1)"
        );
    }

    #[test]
    fn rejects_oversized_frame_from_its_header() {
        let error = create_unconnected_decoder(99)
            .push_bytes(&[0, 0, 0, 100])
            .unwrap_err();
        assert_eq!(
            error.to_string(),
            "received a frame of 100 bytes, over max_frame_bytes (99)"
        );
    }
}
