//! Eight independent curve points, one per lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson for extended coordinates with a = -1.
//! They are complete on edwards25519: no input needs a special case, and Z is never zero.

use std::array;

use super::field::{
    Coordinates, INVERSE_D, NEGATIVE_INVERSE_D, ONE, Reduced, TWO, TWO_D, Wide, ZERO,
};
use crate::simd::{Cpu, LANE_COUNT, Mask, map_indices};

/// (X, Y, Z, T) with x = X/Z, y = Y/Z and xy = T/Z.
pub type Point = Coordinates;

/// (Y - X, Y + X, 2Z, 2dT): the form of the second operand of an addition.
pub type Addend = Coordinates;

pub const IDENTITY: Point = Coordinates::new([ZERO, ONE, ONE, ZERO]);
pub const IDENTITY_ADDEND: Addend = Coordinates::new([ONE, ONE, TWO, ZERO]);

/// A `Point` in each lane. Each coordinate has magnitude 1.
#[derive(Clone, Copy, Debug)]
pub struct Points<C: Cpu>(pub [Wide<C>; 4]);

/// An `Addend` in each lane.
#[derive(Clone, Copy, Debug)]
pub struct Addends<C: Cpu>([Reduced<C>; 4]);

/// Returns the first eight of `points`, padded with the identity.
pub fn pad_points(points: &[Point]) -> [&Point; LANE_COUNT] {
    array::from_fn(|lane| points.get(lane).unwrap_or(&IDENTITY))
}

/// Returns how many adjacent lanes each of `item_count` items gets, which is a power of two.
pub fn compute_group_size(item_count: usize) -> usize {
    LANE_COUNT / item_count.next_power_of_two()
}

impl<C: Cpu> Points<C> {
    pub fn load(cpu: C, lanes: [&Point; LANE_COUNT]) -> Self {
        cpu.run(
            #[inline(always)]
            || {
                let [x, y, z, t] = Coordinates::load_lanes(cpu, lanes);
                Self([x.widen(), y.widen(), z.widen(), t.widen()])
            },
        )
    }

    pub fn store(&self, lanes: [&mut Point; LANE_COUNT]) {
        self.get_cpu().run(
            #[inline(always)]
            || {
                let [x, y, z, t] = self.0;
                Coordinates::store_lanes(&[x.reduce(), y.reduce(), z.reduce(), t.reduce()], lanes);
            },
        );
    }

    pub fn get_lanes(&self) -> [Point; LANE_COUNT] {
        let mut points = [IDENTITY; LANE_COUNT];
        self.store(points.each_mut());
        points
    }

    #[inline(always)]
    fn get_cpu(&self) -> C {
        self.0[0].get_cpu()
    }

    pub fn compute_addends(&self) -> Addends<C> {
        let cpu = self.get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let [x, y, z, t] = self.0;
                let scaled_t = &t.reduce() * &Reduced::splat(cpu, TWO_D);
                Addends([
                    (y - x).reduce(),
                    (y + x).reduce(),
                    (z + z).reduce(),
                    scaled_t.reduce(),
                ])
            },
        )
    }

    /// Adds `addends`, and subtracts them in the lanes of `negative`.
    pub fn add(&mut self, addends: &Addends<C>, negative: Mask) {
        self.get_cpu().run(
            #[inline(always)]
            || {
                let [x, y, z, t] = self.0;
                let a = &(y - x).reduce() * &addends.0[0].blend(negative, addends.0[1]);
                let b = &(y + x).reduce() * &addends.0[1].blend(negative, addends.0[0]);
                let d = &z.reduce() * &addends.0[2];
                let c = &t.reduce() * &addends.0[3];
                self.finish_addition([a, b, c, d], negative);
            },
        );
    }

    /// The second half of the addition formula. In the lanes of `negative`, `c` has the wrong sign.
    #[inline(always)]
    fn finish_addition(&mut self, [a, b, c, d]: [Wide<C>; 4], negative: Mask) {
        let (e, h) = ((b - a).reduce(), (b + a).reduce());
        let (f, g) = ((d - c).reduce(), (d + c).reduce());
        let (f, g) = (f.blend(negative, g), g.blend(negative, f));
        self.0[0].set_product(&e, &f);
        self.0[1].set_product(&g, &h);
        self.0[2].set_product(&f, &g);
        self.0[3].set_product(&e, &h);
    }

    /// Adds `addend`, whose point has Z = 1, to each of `lanes`, or subtracts it in those of `negative`.
    /// `self` is a buffer.
    pub fn add_in_place(
        &mut self,
        lanes: [&mut Point; LANE_COUNT],
        addend: &Addend,
        negative: Mask,
    ) {
        let cpu = self.get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let [x, y, z, t] = &Coordinates::load_lanes(
                    cpu,
                    map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |lane| &*lanes[lane]),
                );
                let [difference, sum, _, scaled_t] = &addend.splat(cpu);
                let a = &(y.widen() - x.widen()).reduce() * &difference.blend(negative, *sum);
                let b = &(y.widen() + x.widen()).reduce() * &sum.blend(negative, *difference);
                self.finish_addition([a, b, t * scaled_t, z.widen() + z.widen()], negative);
                let sums = map_indices!([0, 1, 2, 3], |index| self.0[index].reduce());
                Coordinates::store_lanes(&sums, lanes);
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
                    self.0[1].set_product(&g, &h);
                    let f = (zz + zz + xx - yy).reduce();
                    self.0[0].set_product(&e, &f);
                    self.0[2].set_product(&f, &g);
                    // Only an addition reads T.
                    if remaining_count == 0 {
                        self.0[3].set_product(&e, &h);
                    }
                }
            },
        );
    }

    /// Returns the sum of each of the first `group_count` groups of adjacent lanes.
    pub fn sum_groups(&mut self, group_count: usize) -> impl Iterator<Item = Point> + use<C> {
        let group_size = compute_group_size(group_count);
        let mut addends = [IDENTITY_ADDEND; LANE_COUNT];
        for level in 0..group_size.ilog2() {
            self.compute_addends().store(&mut addends);
            let exchanged = array::from_fn(|lane| &addends[lane ^ 1 << level]);
            self.add(&Addends::load(self.get_cpu(), exchanged), 0);
        }
        (self.get_lanes().into_iter().step_by(group_size)).take(group_count)
    }
}

impl<C: Cpu> Addends<C> {
    pub fn load(cpu: C, lanes: [&Addend; LANE_COUNT]) -> Self {
        cpu.run(
            #[inline(always)]
            || Self(Coordinates::load_lanes(cpu, lanes)),
        )
    }

    pub fn store(&self, lanes: &mut [Addend; LANE_COUNT]) {
        self.0[0].get_cpu().run(
            #[inline(always)]
            || Coordinates::store_lanes(&self.0, lanes.each_mut()),
        );
    }

    /// Converts to (2X, 2Y, 2Z, 2T), and negates the lanes of `negative`.
    pub fn compute_points(&self, negative: Mask) -> Points<C> {
        let cpu = self.0[0].get_cpu();
        cpu.run(
            #[inline(always)]
            || {
                let [difference, sum, z, t] = self.0;
                let x = sum.blend(negative, difference).widen()
                    - difference.blend(negative, sum).widen();
                let factor = Reduced::splat(cpu, INVERSE_D)
                    .blend(negative, Reduced::splat(cpu, NEGATIVE_INVERSE_D));
                Points([
                    x.reduce().widen(),
                    (sum.widen() + difference.widen()).reduce().widen(),
                    z.widen(),
                    &t * &factor,
                ])
            },
        )
    }
}
