//! Straus's multiscalar multiplication for points that are used once.
//!
//! Lanes hold digit positions and not points, so they are full for any number of terms: one vector
//! addition adds one term's multiples for eight positions. The 64 sums then go through a single
//! doubling chain.

use curve25519_dalek::Scalar;

use super::chain::PointPair;
use super::digits::{DIGIT_BITS, Digits};
use super::field::Reduced;
use super::points::{Addends, Point, Points};
use super::vector::{Cpu, LANE_COUNT};

struct Term {
    /// Lane `i` holds `i + 1` times the point.
    multiples: Addends,
    digits: Digits,
}

impl Term {
    /// Writes the multiples of the point for the digits of one word to `output`.
    fn select_multiples(&self, cpu: Cpu, word_index: usize, output: &mut Addends) {
        cpu.run(
            #[inline(always)]
            || {
                let digits = self.digits.get_word(cpu, word_index);
                *output = (self.multiples.permute(digits.abs().sub(cpu.splat(1))))
                    .blend(
                        digits.find_equal_lanes(cpu.splat(0)),
                        &Addends::get_identity(cpu),
                    )
                    .negate_lanes(digits.find_negative_lanes())
            },
        )
    }
}

fn build_terms(cpu: Cpu, scalars: &[Scalar], points: &[Point]) -> Vec<Term> {
    let identity = Addends::get_identity(cpu);
    let mut terms: Vec<_> = (scalars.iter())
        .map(|scalar| Term {
            multiples: identity,
            digits: Digits::new(scalar),
        })
        .collect();
    let mut columns = [identity.0[0]; LANE_COUNT];
    for (terms, points) in terms.chunks_mut(LANE_COUNT).zip(points.chunks(LANE_COUNT)) {
        let table = Points::load(cpu, points).compute_multiples();
        for index in 0..4 {
            Reduced::transpose(table.each_ref().map(|entry| &entry.0[index]), &mut columns);
            for (term, column) in terms.iter_mut().zip(&columns) {
                term.multiples.0[index] = *column;
            }
        }
    }
    terms
}

/// Returns the product at `separate_index`, and the sum of all other products.
///
/// The separate product uses the second half of the doubling chain, which is otherwise idle.
pub fn multiply_points(
    cpu: Cpu,
    scalars: &[Scalar],
    points: &[Point],
    separate_index: usize,
) -> [Point; 2] {
    let mut terms = build_terms(cpu, scalars, points);
    let separate_term = terms.swap_remove(separate_index);
    let mut selected = Addends::get_identity(cpu);
    let mut sums = selected;
    let mut pairs = [selected.0[0]; LANE_COUNT];
    let mut chain = PointPair::load(cpu, &Point::IDENTITY, &Point::IDENTITY);
    let mut doubling_count = 0;
    for word_index in (0..LANE_COUNT).rev() {
        if let Some((first_term, other_terms)) = terms.split_first() {
            first_term.select_multiples(cpu, word_index, &mut selected);
            let mut points = selected.compute_points();
            for term in other_terms {
                term.select_multiples(cpu, word_index, &mut selected);
                points.add(&selected);
            }
            sums = points.compute_addends();
        }
        separate_term.select_multiples(cpu, word_index, &mut selected);
        let ([a, b, c, d], [e, f, g, h]) = (&selected.0, &sums.0);
        Reduced::transpose([a, b, c, d, e, f, g, h], &mut pairs);
        for pair in pairs.iter().rev() {
            chain.double(doubling_count);
            chain.add(pair);
            doubling_count = DIGIT_BITS;
        }
    }
    chain.store()
}
