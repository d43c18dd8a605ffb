//! Eight independent curve points, one per lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson for extended coordinates with a = -1.
//! They are complete on edwards25519: no input needs a special case, and Z is never zero.

use super::field::{INVERSE_D, Limbs, ONE, Reduced, TWO, TWO_D, Wide, ZERO, multiply};
use super::vector::{Cpu, LANE_COUNT, Mask, Vector};

/// The number of multiples in a table, which serves signed digits from -8 to 8.
pub const MULTIPLE_COUNT: usize = 8;

/// One point outside the vector registers: (X, Y, Z, T) with x = X/Z, y = Y/Z and xy = T/Z.
#[derive(Clone, Copy, Debug)]
pub struct Point(pub(super) [Limbs; 4]);

impl Point {
    pub(super) const IDENTITY: Self = Self([ZERO, ONE, ONE, ZERO]);
}

/// (X, Y, Z, T), each of magnitude 1.
#[derive(Clone, Copy, Debug)]
pub struct Points(pub [Wide; 4]);

/// (Y - X, Y + X, 2Z, 2dT): the form of the second operand of an addition.
#[derive(Clone, Copy, Debug)]
pub struct Addends(pub [Reduced; 4]);

impl Points {
    /// Loads at most eight points, and fills the remaining lanes with the identity.
    pub fn load(cpu: Cpu, points: &[Point]) -> Self {
        let mut lanes = [&Point::IDENTITY; LANE_COUNT];
        for (index, point) in points.iter().enumerate() {
            lanes[index] = point;
        }
        cpu.run(
            #[inline(always)]
            || {
                let mut coordinates = [Reduced::splat(cpu, ZERO).widen(); 4];
                for (index, coordinate) in coordinates.iter_mut().enumerate() {
                    *coordinate =
                        Reduced::from_rows(cpu, lanes.map(|point| &point.0[index])).widen();
                }
                Self(coordinates)
            },
        )
    }

    /// Stores the first `points.len()` lanes.
    pub fn store(&self, points: &mut [Point]) {
        let coordinates = self.reduce();
        for (lane, point) in points.iter_mut().enumerate() {
            for (limbs, coordinate) in point.0.iter_mut().zip(&coordinates) {
                *limbs = coordinate.get_lane(lane);
            }
        }
    }

    #[inline(always)]
    fn get_cpu(&self) -> Cpu {
        self.0[0].get_cpu()
    }

    pub fn reduce(&self) -> [Reduced; 4] {
        self.get_cpu().run(
            #[inline(always)]
            || {
                let [x, y, z, t] = self.0;
                [x.reduce(), y.reduce(), z.reduce(), t.reduce()]
            },
        )
    }

    pub fn compute_addends(&self) -> Addends {
        let cpu = self.get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let [x, y, z, t] = self.0;
                let scaled_t = t.reduce() * Reduced::splat(cpu, TWO_D);
                Addends([
                    (y - x).reduce(),
                    (y + x).reduce(),
                    (z + z).reduce(),
                    scaled_t.reduce(),
                ])
            },
        )
    }

    pub fn add(&mut self, addends: &Addends) {
        self.get_cpu().run(
            #[inline(always)]
            || {
                let [x, y, z, t] = self.0;
                let a = (y - x).reduce() * addends.0[0];
                let b = (y + x).reduce() * addends.0[1];
                let (e, h) = ((b - a).reduce(), (b + a).reduce());
                let d = z.reduce() * addends.0[2];
                let c = t.reduce() * addends.0[3];
                self.0[3] = e * h;
                let (f, g) = ((d - c).reduce(), (d + c).reduce());
                self.0[0] = e * f;
                self.0[1] = g * h;
                self.0[2] = f * g;
            },
        );
    }

    /// Multiplies by 2^`count`.
    pub fn double(&mut self, count: usize) {
        self.get_cpu().run(
            #[inline(always)]
            || {
                for remaining_count in (0..count).rev() {
                    let [x, y, z, _] = self.0;
                    let (xx, yy) = (x.reduce().square(), y.reduce().square());
                    let (g, h) = ((yy - xx).reduce(), (xx + yy).reduce());
                    let e = ((x + y).reduce().square() - (xx + yy)).reduce();
                    let zz = z.reduce().square();
                    self.0[1] = g * h;
                    let f = (zz + zz + xx - yy).reduce();
                    self.0[0] = e * f;
                    self.0[2] = f * g;
                    // Only an addition reads T.
                    if remaining_count == 0 {
                        self.0[3] = e * h;
                    }
                }
            },
        );
    }

    /// Returns 1 to 8 times each point.
    pub fn compute_multiples(&self) -> [Addends; MULTIPLE_COUNT] {
        let base = self.compute_addends();
        let mut table = [base; MULTIPLE_COUNT];
        let mut multiple = *self;
        multiple.double(1);
        table[1] = multiple.compute_addends();
        for entry in &mut table[2..] {
            multiple.add(&base);
            *entry = multiple.compute_addends();
        }
        table
    }

    /// Returns the sum of the first `lane_count` lanes. The other lanes must hold the identity.
    pub fn sum_lanes(mut self, lane_count: usize) -> Point {
        let cpu = self.get_cpu();
        for distance in [1, 2, 4]
            .into_iter()
            .take_while(|distance| *distance < lane_count)
        {
            let addends = self.compute_addends();
            let indices = get_exchange_indices(cpu, distance);
            self.add(&cpu.run(
                #[inline(always)]
                || addends.permute(indices),
            ));
        }
        let mut sum = [Point::IDENTITY];
        self.store(&mut sum);
        sum[0]
    }

    /// Returns the lanes whose order divides 8: x = 0, y = 0, or the double has y = 0.
    pub fn find_small_order_lanes(&self) -> Mask {
        let [x, y, _, t] = self.reduce();
        let (xx, yy) = (multiply(&x, &x), multiply(&y, &y));
        self.get_cpu().run(
            #[inline(always)]
            || t.find_zero_lanes() | (xx.widen() + yy.widen()).reduce().find_zero_lanes(),
        )
    }
}

/// Returns the permutation that exchanges lane `i` with lane `i ^ distance`.
pub fn get_exchange_indices(cpu: Cpu, distance: usize) -> Vector {
    cpu.load(std::array::from_fn(|lane| (lane ^ distance) as u64))
}

impl Addends {
    #[inline(always)]
    pub fn get_identity(cpu: Cpu) -> Self {
        let one = Reduced::splat(cpu, ONE);
        Self([
            one,
            one,
            Reduced::splat(cpu, TWO),
            Reduced::splat(cpu, ZERO),
        ])
    }

    #[inline(always)]
    pub fn permute(&self, indices: Vector) -> Self {
        let [a, b, c, d] = self.0;
        Self([
            a.permute(indices),
            b.permute(indices),
            c.permute(indices),
            d.permute(indices),
        ])
    }

    #[inline(always)]
    pub fn blend(&self, mask: Mask, other: &Self) -> Self {
        let ([a, b, c, d], [e, f, g, h]) = (self.0, other.0);
        Self([
            a.blend(mask, e),
            b.blend(mask, f),
            c.blend(mask, g),
            d.blend(mask, h),
        ])
    }

    #[inline(always)]
    pub fn negate_lanes(&self, mask: Mask) -> Self {
        let [difference, sum, z, t] = self.0;
        Self([
            difference.blend(mask, sum),
            sum.blend(mask, difference),
            z,
            t.negate_lanes(mask),
        ])
    }

    /// Converts to (2X, 2Y, 2Z, 2T).
    pub fn compute_points(&self) -> Points {
        let cpu = self.0[0].get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let [difference, sum, z, t] = self.0;
                Points([
                    (sum.widen() - difference.widen()).reduce().widen(),
                    (sum.widen() + difference.widen()).reduce().widen(),
                    z.widen(),
                    t * Reduced::splat(cpu, INVERSE_D),
                ])
            },
        )
    }
}
