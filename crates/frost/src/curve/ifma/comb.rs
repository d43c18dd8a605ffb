//! Multiplication of points that are used many times: the base point and public keys.
//!
//! Lane `i` holds 2^(32i) times the point and handles word `i` of the scalar, so a product needs
//! 28 doublings instead of 252.

use std::sync::OnceLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use super::chain::PointPair;
use super::digits::{DIGIT_BITS, Digits, WORD_DIGIT_COUNT};
use super::points::{Addends, MULTIPLE_COUNT, Point, Points};
use super::vector::{Cpu, LANE_COUNT};

type Table = [Addends; MULTIPLE_COUNT];

/// 1,280 bytes per key. The table of its multiples is eight times larger, and is rebuilt per use.
#[derive(Clone, Debug)]
pub struct Comb(Points);

impl Comb {
    pub fn new(cpu: Cpu, point: &Point) -> Self {
        let mut points = [*point; LANE_COUNT];
        let mut chain = PointPair::load(cpu, point, point);
        for shifted_point in &mut points[1..] {
            chain.double(DIGIT_BITS * WORD_DIGIT_COUNT);
            *shifted_point = chain.store()[0];
        }
        Self(Points::load(cpu, &points))
    }

    /// Returns `response` * B - `challenge` * key.
    pub fn recover_commitment(&self, cpu: Cpu, response: &Scalar, challenge: &Scalar) -> Point {
        let (base_table, key_table) = (get_base_table(cpu), self.0.compute_multiples());
        let (response, challenge) = (Digits::new(response), Digits::new(challenge));
        let select_base = |index| select_multiples(cpu, base_table, &response, index, false);
        let mut sums = select_base(WORD_DIGIT_COUNT - 1).compute_points();
        for index in (0..WORD_DIGIT_COUNT).rev() {
            sums.add(&select_multiples(cpu, &key_table, &challenge, index, true));
            if index > 0 {
                sums.double(DIGIT_BITS);
                sums.add(&select_base(index - 1));
            }
        }
        sums.sum_lanes(LANE_COUNT)
    }
}

fn get_base_table(cpu: Cpu) -> &'static Table {
    static TABLE: OnceLock<Table> = OnceLock::new();
    TABLE.get_or_init(|| {
        let (base_point, _) = super::decode_point(cpu, ED25519_BASEPOINT_COMPRESSED.as_bytes())
            .expect("the base point is on the curve");
        Comb::new(cpu, &base_point).0.compute_multiples()
    })
}

fn select_multiples(
    cpu: Cpu,
    table: &Table,
    digits: &Digits,
    digit_index: usize,
    is_negated: bool,
) -> Addends {
    cpu.run(
        #[inline(always)]
        || {
            let digits = digits.get_column(cpu, digit_index);
            let mut selected = Addends::get_identity(cpu);
            for (entry, multiple) in table.iter().zip(1..) {
                selected =
                    selected.blend(digits.abs().find_equal_lanes(cpu.splat(multiple)), entry);
            }
            let negative = digits.find_negative_lanes();
            selected.negate_lanes(if is_negated { !negative } else { negative })
        },
    )
}
