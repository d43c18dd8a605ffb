//! The order in which a link writes: ordered frames first, and between them pieces of bulk frames.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use frostproof_flow::{Cost, FairQueue};

use crate::frame::{HEADER_BYTES, Kind, encode_header, pop_and_shrink};

/// One TLS record. A smaller frame gains nothing from being overtaken.
pub(crate) const PIECE_BYTES: usize = 16 << 10;
/// Charged for each queued frame beyond its length, so that empty frames are bounded too.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = size_of::<Bytes>();

pub(crate) struct SendQueue {
    frames: VecDeque<Bytes>,
    pub ordered_bytes: usize,
    written_frame_count: usize,
    /// The bytes of ordered frames since the last piece.
    overtaking_bytes: usize,
    /// Each with the number of ordered frames that precede it.
    pub bulk_frames: FairQueue<[u8; 32], (usize, Bytes)>,
    /// What follows the last piece.
    remaining_bulk: Bytes,
    /// What did not fit into the last batch, of a frame or a piece.
    remaining_body: Bytes,
    /// The bytes of pieces that this end may still send.
    pub credit_bytes: usize,
    /// Credit that the peer is yet to be told of.
    pub granted_bytes: usize,
    pub is_loss_notice_due: bool,
}

impl SendQueue {
    pub fn new(credit_bytes: usize) -> Self {
        Self {
            frames: VecDeque::new(),
            ordered_bytes: 0,
            written_frame_count: 0,
            overtaking_bytes: 0,
            bulk_frames: FairQueue::default(),
            remaining_bulk: Bytes::new(),
            remaining_body: Bytes::new(),
            credit_bytes,
            granted_bytes: 0,
            is_loss_notice_due: false,
        }
    }

    pub fn is_drained(&self) -> bool {
        self.frames.is_empty() && self.bulk_frames.is_empty()
    }

    pub fn push_ordered(&mut self, frame: Bytes) {
        self.ordered_bytes += frame.len() + FRAME_OVERHEAD_BYTES;
        self.frames.push_back(frame);
    }

    pub fn push_bulk(&mut self, owner: [u8; 32], frame: Bytes) {
        let (preceding_count, cost) = (self.written_frame_count + self.frames.len(), frame.len());
        self.bulk_frames
            .push_back(owner, (preceding_count, frame), cost as Cost);
    }

    /// Appends to `batch` until it holds `batch_bytes` or nothing can be sent.
    pub fn fill_batch(&mut self, batch: &mut Vec<u8>, batch_bytes: usize) {
        while batch.len() + HEADER_BYTES < batch_bytes {
            if !self.remaining_body.is_empty() {
                let byte_count = self.remaining_body.len().min(batch_bytes - batch.len());
                // Unlike `advance`, `split_to` releases the allocation with the last byte.
                batch.extend_from_slice(&self.remaining_body.split_to(byte_count));
            } else if mem::take(&mut self.is_loss_notice_due) {
                batch.extend(encode_header(Kind::Credit, 0));
            } else if self.granted_bytes > 0 {
                batch.extend(encode_header(
                    Kind::Credit,
                    mem::take(&mut self.granted_bytes),
                ));
            } else if let Some((kind, body)) = self.pop_body() {
                batch.extend(encode_header(kind, body.len()));
                self.remaining_body = body;
            } else {
                return;
            }
        }
    }

    /// When both kinds of frame are backlogged, each gets half of the link.
    fn pop_body(&mut self) -> Option<(Kind, Bytes)> {
        if (self.frames.is_empty() || self.overtaking_bytes >= PIECE_BYTES)
            && let Some(piece) = self.pop_piece()
        {
            self.overtaking_bytes = 0;
            return Some(piece);
        }
        let frame = pop_and_shrink(&mut self.frames)?;
        self.ordered_bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
        self.written_frame_count += 1;
        self.overtaking_bytes += frame.len();
        Some((Kind::Frame, frame))
    }

    fn pop_piece(&mut self) -> Option<(Kind, Bytes)> {
        if self.credit_bytes == 0 {
            return None;
        }
        if self.remaining_bulk.is_empty() {
            let (_, &(preceding_count, _)) = self.bulk_frames.peek()?;
            if preceding_count > self.written_frame_count {
                return None;
            }
            let (_, (_, frame)) = self.bulk_frames.pop()?;
            self.remaining_bulk = frame;
        }
        let byte_count = self
            .remaining_bulk
            .len()
            .min(self.credit_bytes)
            .min(PIECE_BYTES);
        self.credit_bytes -= byte_count;
        let piece = self.remaining_bulk.split_to(byte_count);
        match self.remaining_bulk.is_empty() {
            true => Some((Kind::LastPiece, piece)),
            false => Some((Kind::Piece, piece)),
        }
    }
}
