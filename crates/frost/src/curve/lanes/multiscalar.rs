//! Multiscalar multiplication of points that are used once.
//!
//! Lanes hold digit positions and not points, so they are full for any number of terms: one vector
//! addition adds one term's multiples for eight positions. The sums of all positions then go through
//! one doubling chain, which up to eight products share.

use std::array;

use curve25519_dalek::Scalar;

use super::buckets::sum_with_buckets;
use super::chain::PointPair;
use super::multiples::{Accumulator, Digits, Multiples};
use super::points::{Addend, Addends, IDENTITY, IDENTITY_ADDEND, Point, Points};
use super::rows::{Row, Rows};
use crate::curve::MIN_BUCKET_TERM_COUNT;
use crate::simd::{Cpu, LANE_COUNT};

pub type Term<'a> = (Scalar, &'a Point);

/// For each digit position, least significant first, the sum of the digits times their points.
pub type PositionSums = Rows;

/// Up to this many sums, chains of pairs are faster than one chain with a sum in each lane.
pub const MAX_PAIRED_SUM_COUNT: usize = 4;

/// `Arithmetic::sum_products`.
pub fn sum_products<C: Cpu>(cpu: C, term_lists: &[Vec<Term>]) -> Vec<Point> {
    if let [terms] = term_lists
        && terms.len() >= MIN_BUCKET_TERM_COUNT
    {
        return vec![fold_pair(cpu, &[sum_with_buckets(cpu, terms)])[0]];
    }
    let mut output = Vec::with_capacity(term_lists.len());
    for term_lists in term_lists.chunks(LANE_COUNT) {
        let sums = sum_with_tables(cpu, term_lists);
        if sums.len() <= MAX_PAIRED_SUM_COUNT {
            for pair in sums.chunks(2) {
                output.extend_from_slice(&fold_pair(cpu, pair)[..pair.len()]);
            }
        } else {
            output.extend_from_slice(&fold_lanes(cpu, &sums)[..sums.len()]);
        }
    }
    output
}

/// Straus's method.
fn sum_with_tables<C: Cpu>(cpu: C, term_lists: &[Vec<Term>]) -> Vec<PositionSums> {
    type TableDigits = Digits<4>;
    let mut points = term_lists.iter().flatten().map(|term| term.1);
    let term_count: usize = term_lists.iter().map(Vec::len).sum();
    let tables: Vec<_> = (0..term_count.div_ceil(LANE_COUNT))
        .map(|_| Multiples::new(cpu, array::from_fn(|_| points.next().unwrap_or(&IDENTITY))))
        .collect();
    let mut point_indices = 0..;
    let sum_list = |terms: &Vec<Term>| {
        let terms: Vec<_> = (terms.iter().zip(&mut point_indices))
            .map(|(term, index)| {
                (
                    TableDigits::new(&term.0),
                    &tables[index / LANE_COUNT],
                    index % LANE_COUNT,
                )
            })
            .collect();
        let mut output = Rows::new(TableDigits::COUNT / LANE_COUNT);
        for (vector_index, output) in output.iter_mut().enumerate() {
            let mut sums = Accumulator(None);
            for (digits, table, point_index) in &terms {
                if !digits.is_zero_vector(vector_index) {
                    sums.add_terms(cpu, |lane| {
                        table.get_multiple(*point_index, digits, vector_index * LANE_COUNT + lane)
                    });
                }
            }
            match &sums.0 {
                Some(sums) => sums.compute_addends().store(&mut output.0),
                None => *output = Row::IDENTITY,
            }
        }
        output
    };
    term_lists.iter().map(sum_list).collect()
}

/// Lists the addends of each position, most significant first, after the number of doublings that
/// precede them. Slots beyond `sums` get the identity.
fn list_steps<const N: usize>(
    sums: &[PositionSums],
) -> impl Iterator<Item = (usize, [&Addend; N])> {
    let position_count = sums[0].len() * LANE_COUNT;
    (0..position_count).rev().map(move |position| {
        let is_first = position == position_count - 1;
        let get_addend = |index| match sums.get::<usize>(index) {
            Some(sums) => &sums[position / LANE_COUNT].0[position % LANE_COUNT],
            None => &IDENTITY_ADDEND,
        };
        (
            if is_first { 0 } else { 256 / position_count },
            array::from_fn(get_addend),
        )
    })
}

fn fold_pair<C: Cpu>(cpu: C, sums: &[PositionSums]) -> [Point; 2] {
    let mut chain = PointPair::load(cpu, [&IDENTITY; 2]);
    for (doubling_count, addends) in list_steps(sums) {
        chain.double(doubling_count);
        chain.add(addends);
    }
    chain.store()
}

fn fold_lanes<C: Cpu>(cpu: C, sums: &[PositionSums]) -> [Point; LANE_COUNT] {
    let mut chain = Points::load(cpu, [&IDENTITY; LANE_COUNT]);
    for (doubling_count, addends) in list_steps(sums) {
        chain.double(doubling_count);
        chain.add(&Addends::load(cpu, addends), 0);
    }
    chain.get_lanes()
}
