//! Buffers of addends. A thread keeps a few small ones, since a lone round needs them three times.
//!
//! A signer mostly runs with cold caches, where each large allocation costs about 2 µs, and each
//! buffer that it touches for the first time costs more (journal/decisions/batch-arithmetic.md).

use std::cell::RefCell;
use std::mem;
use std::ops::{Deref, DerefMut};

use super::points::{Addend, IDENTITY_ADDEND};
use crate::simd::LANE_COUNT;

/// The capacity of a spare buffer, which holds a table or the position sums of 4-bit digits.
const SPARE_ROW_COUNT: usize = 9;
/// A lone round of up to 16 members uses this many at once.
const MAX_SPARE_COUNT: usize = 4;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<Row>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone)]
#[repr(align(32))]
pub struct Row(pub [Addend; LANE_COUNT]);

impl Row {
    pub const IDENTITY: Self = Self([IDENTITY_ADDEND; LANE_COUNT]);
}

pub struct Rows {
    buffer: Vec<Row>,
    row_count: usize,
}

impl Rows {
    /// The rows have arbitrary contents.
    pub fn new(row_count: usize) -> Self {
        let buffer = (row_count <= SPARE_ROW_COUNT)
            .then(|| SPARE_BUFFERS.with_borrow_mut(Vec::pop))
            .flatten()
            .unwrap_or_else(|| vec![Row::IDENTITY; row_count.max(SPARE_ROW_COUNT)]);
        Self { buffer, row_count }
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        SPARE_BUFFERS.with_borrow_mut(|buffers| {
            if self.buffer.len() == SPARE_ROW_COUNT && buffers.len() < MAX_SPARE_COUNT {
                buffers.push(mem::take(&mut self.buffer));
            }
        });
    }
}

impl Deref for Rows {
    type Target = [Row];

    fn deref(&self) -> &[Row] {
        &self.buffer[..self.row_count]
    }
}

impl DerefMut for Rows {
    fn deref_mut(&mut self) -> &mut [Row] {
        &mut self.buffer[..self.row_count]
    }
}
