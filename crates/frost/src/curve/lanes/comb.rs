//! Multiplication of points that are used many times: the base point and public keys.
//!
//! A comb holds 2^(32i) times the point for each word `i` of a scalar, so a product needs 28
//! doublings instead of 252. One product spreads its words over the eight lanes, and eight products
//! take one lane each.

use std::sync::OnceLock;
use std::{array, ptr};

use super::chain::PointPair;
use super::multiples::{Accumulator, DIGIT_BITS, Multiples, TableDigits, WORD_COUNT};
use super::points::{Point, Points, compute_group_size};
use crate::curve::{Arithmetic, Key, SchnorrEquation};
use crate::simd::{Cpu, LANE_COUNT};

const WORD_DIGIT_COUNT: usize = TableDigits::COUNT / WORD_COUNT;

/// 1,280 bytes per key. The table of its multiples is nine times larger, and lives for one call.
#[derive(Clone, Debug)]
pub struct Comb([Point; WORD_COUNT]);

impl Comb {
    fn new<C: Cpu>(cpu: C, point: &Point) -> Self {
        let mut points = [*point; WORD_COUNT];
        let mut chain = PointPair::load(cpu, [point; 2]);
        for shifted_point in &mut points[1..] {
            chain.double(DIGIT_BITS * WORD_DIGIT_COUNT);
            *shifted_point = chain.store()[0];
        }
        Self(points)
    }

    fn compute_multiples<C: Cpu>(&self, cpu: C) -> Box<Multiples> {
        let mut multiples = Box::new(Multiples::IDENTITY);
        multiples.fill(&mut Points::load(cpu, self.0.each_ref()));
        multiples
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
    static BASE_TABLE: OnceLock<Box<Multiples>> = OnceLock::new();
    let base_table =
        BASE_TABLE.get_or_init(|| Comb::new(cpu, &cpu.get_base_point()).compute_multiples(cpu));
    let mut output = Vec::with_capacity(equations.len());
    let mut key_tables: Vec<(&Key, Box<Multiples>)> = Vec::new();
    for equations in equations.chunks(LANE_COUNT) {
        key_tables.retain(|(key, _)| equations.iter().any(|entry| ptr::eq(entry.key, *key)));
        let operands: [_; LANE_COUNT] = array::from_fn(|index| {
            let equation = equations.get(index).unwrap_or(&equations[0]);
            let key = equation.key;
            let table_index = (key_tables.iter().position(|entry| ptr::eq(entry.0, key)))
                .unwrap_or_else(|| {
                    key_tables.push((key, get_comb(cpu, key).compute_multiples(cpu)));
                    key_tables.len() - 1
                });
            (
                table_index,
                TableDigits::new(&equation.response),
                TableDigits::new(&equation.challenge),
            )
        });
        let group_bits = compute_group_size(equations.len()).ilog2();
        let lanes: [_; LANE_COUNT] = array::from_fn(|lane| {
            let (table_index, response, challenge) = &operands[lane >> group_bits];
            (
                &*key_tables[*table_index].1,
                response,
                challenge,
                lane % (1 << group_bits),
            )
        });
        let mut sums = Accumulator(None);
        for digit_offset in (0..WORD_DIGIT_COUNT).rev() {
            if let Some(sums) = &mut sums.0 {
                Points::double(sums, DIGIT_BITS);
            }
            for first_word in (0..WORD_COUNT).step_by(1 << group_bits) {
                sums.add_terms(cpu, |lane| {
                    let (_, response, _, word_offset) = lanes[lane];
                    let word = first_word + word_offset;
                    base_table.get_multiple(word, response, word * WORD_DIGIT_COUNT + digit_offset)
                });
                sums.add_terms(cpu, |lane| {
                    let (key_table, _, challenge, word_offset) = lanes[lane];
                    let word = first_word + word_offset;
                    let (addend, is_negative) = key_table.get_multiple(
                        word,
                        challenge,
                        word * WORD_DIGIT_COUNT + digit_offset,
                    );
                    (addend, !is_negative)
                });
            }
        }
        let sums = sums.0.as_mut().expect("a scalar has digits");
        sums.sum_groups(equations.len(), &mut output);
    }
    output
}
