//! Pippenger's multiscalar multiplication, for hundreds of points.
//!
//! Each lane has one 8-bit digit position, and sorts the points into buckets by their digit there.

use std::array;

use super::multiples::Digits;
use super::multiscalar::{PositionSums, Term};
use super::points::{IDENTITY, IDENTITY_ADDEND, Point, Points};
use super::rows::Rows;
use crate::simd::{Cpu, LANE_COUNT, Mask, map_indices};

type BucketDigits = Digits<8>;

/// One lane's sum of points for each magnitude. That of zero digits is never read.
#[repr(align(32))]
struct Buckets([Point; BucketDigits::MAX_MAGNITUDE + 1]);

/// The points must have Z = 1.
pub fn sum_with_buckets<C: Cpu>(cpu: C, terms: &[Term]) -> PositionSums {
    let digits: Vec<_> = terms
        .iter()
        .map(|term| BucketDigits::new(&term.0))
        .collect();
    let mut addends = vec![[IDENTITY_ADDEND; LANE_COUNT]; terms.len().div_ceil(LANE_COUNT)];
    for (terms, addends) in terms.chunks(LANE_COUNT).zip(&mut addends) {
        let lanes = array::from_fn(|lane| terms.get(lane).map_or(&IDENTITY, |term| term.1));
        Points::load(cpu, lanes).compute_addends().store(addends);
    }
    let mut output = Rows::new(BucketDigits::COUNT / LANE_COUNT);
    let mut buckets: [_; LANE_COUNT] = array::from_fn(|_| Box::new(Buckets([IDENTITY; _])));
    for (vector_index, output) in output.iter_mut().enumerate() {
        let mut buffer = Points::load(cpu, [&IDENTITY; LANE_COUNT]);
        for (digits, addend) in digits.iter().zip(addends.as_flattened()) {
            if digits.is_zero_vector(vector_index) {
                continue;
            }
            let (mut negative, mut lanes) = (0, buckets.iter_mut().enumerate());
            let mut select_bucket = || {
                let (lane, buckets) = lanes.next().expect("each lane has buckets");
                let (magnitude, is_negative) = digits.get_digit(vector_index * LANE_COUNT + lane);
                negative |= Mask::from(is_negative) << lane;
                &mut buckets.0[magnitude]
            };
            let selected = map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |_lane| select_bucket());
            buffer.add_in_place(selected, addend, negative);
        }
        // Bucket i is a part of i suffix sums.
        let mut suffix_sums = Points::load(cpu, [&IDENTITY; LANE_COUNT]);
        let mut sums = suffix_sums;
        for magnitude in (1..=BucketDigits::MAX_MAGNITUDE).rev() {
            let lanes = array::from_fn(|lane| &buckets[lane].0[magnitude]);
            suffix_sums.add(&Points::load(cpu, lanes).compute_addends(), 0);
            sums.add(&suffix_sums.compute_addends(), 0);
            for buckets in &mut buckets {
                buckets.0[magnitude] = IDENTITY;
            }
        }
        sums.compute_addends().store(&mut output.0);
    }
    output
}
