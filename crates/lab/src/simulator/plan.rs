//! The parameters that a seed fixes before the first event.

use std::{
    num::{NonZeroU16, NonZeroU32},
    ops::Range,
    time::Duration,
};

use frostproof_coordinator::{ExtraSets, SchedulingConfig};
use frostproof_dealer::DealerOptions;
use frostproof_signer::{Limits, RateLimit};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

/// Threshold, member count and weight. The cost of a seed grows with the square of the group size.
const GROUP_SIZES: [(u8, usize, u32); 6] = [
    (2, 3, 25),
    (3, 4, 25),
    (3, 5, 35),
    (4, 7, 6),
    (5, 7, 6),
    (10, 15, 3),
];

/// The jitter of a longer delay makes the leader take working coordinators for silent ones.
pub(super) const MAX_STEADY_LINK_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub(super) struct Plan {
    pub dealer: DealerOptions,
    pub scheduling: SchedulingConfig,
    pub initial_pool_size: Option<NonZeroU16>,
    pub nonce_lifetime_seconds: NonZeroU32,
    pub rate_limit: Option<RateLimit>,
    /// Whether delays follow from distance, CPU and bandwidth, in place of `max_link_delay`.
    pub has_resource_limits: bool,
    pub is_client_a_job: bool,
    pub request_count: usize,
    pub fault_count: usize,
    /// Whether proposals trigger further faults, which then fall between two protocol steps.
    pub has_triggered_faults: bool,
    pub has_lasting_partition: bool,
    /// The end of the fault phase.
    pub heal_time: Duration,
    pub max_fault_duration_ms: u64,
    /// One way. Each connection draws its own delay up to this.
    pub max_link_delay: Duration,
    pub max_commit_delay: Duration,
    pub max_job_delay: Duration,
    /// Added to each sync of a signer's audit log and headers.
    pub sync_delay: Duration,
}

impl Plan {
    pub fn draw(rng: &mut StdRng) -> Self {
        let &(threshold, member_count, _) =
            (GROUP_SIZES.choose_weighted(rng, |size| size.2)).expect("the weights are positive");
        let group_count = choose_item(rng, &[1, 1, 2, 3]);
        // A long run outlasts the windows in which headers and attempts are retained.
        let (is_long, is_busy) = (rng.random_bool(0.08), rng.random_bool(0.02));
        Self {
            dealer: DealerOptions {
                group_count,
                signer_count: member_count + rng.random_range(0..group_count),
                coordinator_count: choose_item(rng, &[1, 2, 2, 2, 3]),
                threshold,
                member_count,
                seed: rng.random(),
                ..DealerOptions::default()
            },
            scheduling: SchedulingConfig {
                pool_size: choose_item(rng, &[1, 1, 2, 2, 2, 8]),
                extra_sets: choose_item(
                    rng,
                    &[ExtraSets::Never, ExtraSets::Adaptive, ExtraSets::Always],
                ),
                max_pending_requests: choose_item(rng, &[2, 2048, 2048, 2048]),
                ..SchedulingConfig::default()
            },
            initial_pool_size: NonZeroU16::new(choose_item(rng, &[1, 2, 2, 4, 16])),
            nonce_lifetime_seconds: NonZeroU32::new(choose_item(rng, &[3, 600, 600, 600]))
                .expect("no item is 0"),
            rate_limit: None,
            has_resource_limits: false,
            is_client_a_job: false,
            request_count: rng.random_range(1..=if is_busy { 80 } else { 8 }),
            fault_count: choose_item(
                rng,
                if is_long {
                    &[8, 40, 40]
                } else {
                    &[0, 1, 2, 4, 8, 16]
                },
            ),
            has_triggered_faults: rng.random_bool(0.6),
            heal_time: draw_duration(rng, if is_long { 15_000..90_000 } else { 300..4000 }),
            max_fault_duration_ms: if is_long { 40_000 } else { 3000 },
            max_link_delay: Duration::from_millis(choose_item(rng, &[1, 10, 50, 200])),
            max_commit_delay: Duration::from_millis(choose_item(rng, &[2, 20, 200])),
            max_job_delay: Duration::from_millis(choose_item(rng, &[1, 1, 30])),
            sync_delay: Duration::ZERO,
            has_lasting_partition: rng.random_bool(0.25),
        }
    }

    /// Four groups with the same members, the default settings, and neither faults nor clients.
    pub fn draw_with_resource_limits(rng: &mut StdRng, threshold: u8, member_count: usize) -> Self {
        let limits = Limits::default();
        Self {
            dealer: DealerOptions {
                group_count: 4,
                signer_count: member_count,
                coordinator_count: choose_item(rng, &[2, 3, 6]),
                threshold,
                member_count,
                seed: rng.random(),
                ..DealerOptions::default()
            },
            scheduling: SchedulingConfig::default(),
            initial_pool_size: limits.initial_pool_size,
            nonce_lifetime_seconds: limits.nonce_lifetime_seconds,
            rate_limit: None,
            has_resource_limits: true,
            is_client_a_job: false,
            request_count: 0,
            fault_count: 0,
            has_triggered_faults: false,
            has_lasting_partition: false,
            heal_time: Duration::ZERO,
            max_fault_duration_ms: 0,
            max_link_delay: Duration::ZERO,
            max_commit_delay: Duration::from_millis(2),
            max_job_delay: Duration::from_micros(200),
            sync_delay: Duration::ZERO,
        }
    }

    /// Returns the longest time that a frame takes, if no fault can delay it. A lasting partition
    /// delays only those of `Simulation::list_delivery_exceptions`.
    pub fn get_delivery_bound_ms(&self) -> Option<u64> {
        // Jitter adds up to half of the delay, and recorded times are rounded down.
        (self.fault_count == 0 && !self.has_triggered_faults)
            .then(|| self.max_link_delay.as_millis() as u64 * 3 / 2 + 1)
    }
}

pub(super) fn choose_item<T: Clone>(rng: &mut StdRng, items: &[T]) -> T {
    items.choose(rng).expect("items is not empty").clone()
}

/// Log-uniform, so that each order of magnitude is as likely as the others.
pub(super) fn draw_duration(rng: &mut StdRng, range_ms: Range<u64>) -> Duration {
    // Integer arithmetic gives the same result on every platform.
    let (min_us, max_us) = (range_ms.start * 1000, range_ms.end * 1000);
    let lower_us = min_us << rng.random_range(0..=((max_us - 1) / min_us).ilog2());
    Duration::from_micros(rng.random_range(lower_us..max_us.min(2 * lower_us)))
}

/// Uniform from zero to `max_delay`.
pub(super) fn draw_delay(rng: &mut StdRng, max_delay: Duration) -> Duration {
    Duration::from_micros(rng.random_range(0..=max_delay.as_micros() as u64))
}
