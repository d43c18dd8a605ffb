//! Variable-time curve arithmetic in eight vector lanes. No secret may reach this module.
//!
//! journal/decisions/arithmetic.md and journal/decisions/batch-arithmetic.md give the layouts that were considered and
//! the gain of each part.

mod buckets;
mod chain;
mod comb;
mod encoding;
mod field;
mod multiples;
mod multiscalar;
mod points;
mod rows;

use std::array;
use std::sync::OnceLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

pub use self::comb::Comb;
use self::points::{IDENTITY, Point, Points, compute_group_size, pad_points};
use super::{Arithmetic, HintedPoint, SchnorrEquation};
use crate::sha512::{self, Job};
use crate::simd::{Cpu, LANE_COUNT};

impl<C: Cpu> Arithmetic for C {
    type Point = Point;

    const MAX_SPLIT_ROUND_COUNT: usize = multiscalar::MAX_PAIRED_SUM_COUNT / 2;

    fn get_name(self) -> &'static str {
        C::NAME
    }

    fn get_base_point(self) -> Point {
        static BASE_POINT: OnceLock<Point> = OnceLock::new();
        let point = HintedPoint::new(ED25519_BASEPOINT_COMPRESSED.0);
        *BASE_POINT.get_or_init(|| self.decode_points(&mut [point]).0[0])
    }

    fn decode_points(self, inputs: &mut [HintedPoint]) -> (Vec<Point>, Vec<bool>) {
        encoding::decode_points(self, inputs)
    }

    fn encode_points(self, points: &[Point]) -> Vec<HintedPoint> {
        encoding::encode_points(self, points)
    }

    fn multiply_by_cofactor(self, points: &[Point]) -> Vec<Point> {
        let mut output = Vec::with_capacity(points.len());
        for points in points.chunks(LANE_COUNT) {
            let mut lanes = Points::load(self, pad_points(points));
            lanes.double(3);
            output.extend_from_slice(&lanes.get_lanes()[..points.len()]);
        }
        output
    }

    fn sum_points(self, point_lists: &[Vec<&Point>]) -> Vec<Point> {
        let mut output = Vec::with_capacity(point_lists.len());
        for lists in point_lists.chunks(LANE_COUNT) {
            let group_size = compute_group_size(lists.len());
            let load_points = |offset: usize| {
                let get_point = |lane: usize| {
                    lists
                        .get(lane / group_size)?
                        .get(offset + lane % group_size)
                };
                Points::load(
                    self,
                    array::from_fn(|lane| get_point(lane).copied().unwrap_or(&IDENTITY)),
                )
            };
            let mut sums = load_points(0);
            let max_length = lists.iter().map(Vec::len).max().unwrap_or(0);
            for offset in (group_size..max_length).step_by(group_size) {
                sums.add(&load_points(offset).compute_addends(), 0);
            }
            output.extend(sums.sum_groups(lists.len()));
        }
        output
    }

    fn sum_products(self, term_lists: &[Vec<(Scalar, &Point)>]) -> Vec<Point> {
        multiscalar::sum_products(self, term_lists)
    }

    fn recover_commitments(self, equations: &[SchnorrEquation]) -> Vec<Point> {
        comb::recover_commitments(self, equations)
    }

    fn compress_blocks(self, jobs: &mut [Job]) {
        sha512::compress_in_lanes(self, jobs);
    }
}
