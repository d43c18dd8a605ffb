//! Multiplication of points that are used many times: the base point and public keys.
//!
//! A comb holds 2^(32i) times the point for each word `i` of a scalar, so a product needs 28
//! doublings instead of 252. One product spreads its words over the eight lanes, and eight products
//! take one lane each.

use std::sync::OnceLock;
use std::{array, ptr};

use super::chain::PointPair;
use super::multiples::{Accumulator, Digits, Multiples, WORD_COUNT};
use super::points::{IDENTITY, Point, Points, compute_group_size};
use crate::curve::{Arithmetic, Key, SchnorrEquation};
use crate::simd::{Cpu, LANE_COUNT};

const WORD_BITS: usize = 256 / WORD_COUNT;

/// From this many equations of one key on, 8-bit digits save more additions than their table costs.
const MIN_WIDE_EQUATION_COUNT: usize = 48;

/// 1,280 bytes per key. The table of its multiples is far larger, and lives for one call.
#[derive(Clone, Debug)]
pub struct Comb([Point; WORD_COUNT]);

impl Comb {
    fn new<C: Cpu>(cpu: C, point: &Point) -> Self {
        let mut points = [*point; WORD_COUNT];
        let mut chain = PointPair::load(cpu, [point; 2]);
        for shifted_point in &mut points[1..] {
            chain.double(WORD_BITS);
            *shifted_point = chain.store()[0];
        }
        Self(points)
    }

    fn compute_multiples<C: Cpu, const BITS: usize>(&self, cpu: C) -> Multiples<BITS> {
        Multiples::new(cpu, self.0.each_ref())
    }
}

fn get_comb<C: Cpu>(cpu: C, key: &Key) -> &Comb {
    key.comb.get_or_init(|| {
        let (points, _) = cpu.decode_points(&mut [key.get_point(cpu)]);
        Box::new(Comb::new(cpu, &points[0]))
    })
}

/// `Arithmetic::recover_commitments`.
pub fn recover_commitments<C: Cpu>(cpu: C, equations: &[SchnorrEquation]) -> Vec<Point> {
    static NARROW_BASE_TABLE: OnceLock<Multiples<4>> = OnceLock::new();
    static WIDE_BASE_TABLE: OnceLock<Multiples<8>> = OnceLock::new();
    let mut output = vec![IDENTITY; equations.len()];
    let mut entries: Vec<_> = equations.iter().zip(&mut output).collect();
    entries.sort_unstable_by_key(|entry| ptr::from_ref(entry.0.key));
    let mut narrow_entries = Vec::new();
    for entries in entries.chunk_by_mut(|left, right| ptr::eq(left.0.key, right.0.key)) {
        let is_wide = entries.len() >= MIN_WIDE_EQUATION_COUNT;
        let entries = entries
            .iter_mut()
            .map(|(equation, point)| (*equation, &mut **point));
        match is_wide {
            true => recover_with_tables(cpu, &WIDE_BASE_TABLE, entries.collect()),
            false => narrow_entries.extend(entries),
        }
    }
    if !narrow_entries.is_empty() {
        recover_with_tables(cpu, &NARROW_BASE_TABLE, narrow_entries);
    }
    output
}

/// Writes the commitment of each equation to the point beside it. Equal keys must be adjacent.
fn recover_with_tables<C: Cpu, const BITS: usize>(
    cpu: C,
    base_table: &OnceLock<Multiples<BITS>>,
    mut entries: Vec<(&SchnorrEquation, &mut Point)>,
) {
    let base_table =
        base_table.get_or_init(|| Comb::new(cpu, &cpu.get_base_point()).compute_multiples(cpu));
    base_table.load_into_cache();
    let word_digit_count = WORD_BITS / BITS;
    let mut key_tables: Vec<(&Key, Multiples<BITS>)> = Vec::new();
    for entries in entries.chunks_mut(LANE_COUNT) {
        key_tables.retain(|(key, _)| ptr::eq(entries[0].0.key, *key));
        let operands: [_; LANE_COUNT] = array::from_fn(|index| {
            let equation = entries.get(index).unwrap_or(&entries[0]).0;
            let key = equation.key;
            let table_index = (key_tables.iter().position(|entry| ptr::eq(entry.0, key)))
                .unwrap_or_else(|| {
                    key_tables.push((key, get_comb(cpu, key).compute_multiples(cpu)));
                    key_tables.len() - 1
                });
            (
                table_index,
                Digits::new(&equation.response),
                Digits::new(&equation.challenge),
            )
        });
        let group_bits = compute_group_size(entries.len()).ilog2();
        let lanes: [_; LANE_COUNT] = array::from_fn(|lane| {
            let (table_index, response, challenge) = &operands[lane >> group_bits];
            (
                &key_tables[*table_index].1,
                response,
                challenge,
                lane % (1 << group_bits),
            )
        });
        let mut sums = Accumulator(None);
        for digit_offset in (0..word_digit_count).rev() {
            if let Some(sums) = &mut sums.0 {
                Points::double(sums, BITS);
            }
            for first_word in (0..WORD_COUNT).step_by(1 << group_bits) {
                sums.add_terms(cpu, |lane| {
                    let (_, response, _, word_offset) = lanes[lane];
                    let word = first_word + word_offset;
                    base_table.get_multiple(word, response, word * word_digit_count + digit_offset)
                });
                sums.add_terms(cpu, |lane| {
                    let (key_table, _, challenge, word_offset) = lanes[lane];
                    let word = first_word + word_offset;
                    let (addend, is_negative) = key_table.get_multiple(
                        word,
                        challenge,
                        word * word_digit_count + digit_offset,
                    );
                    (addend, !is_negative)
                });
            }
        }
        let sums = sums.0.as_mut().expect("a scalar has digits");
        let group_count = entries.len();
        for (entry, sum) in entries.iter_mut().zip(sums.sum_groups(group_count)) {
            *entry.1 = sum;
        }
    }
}
