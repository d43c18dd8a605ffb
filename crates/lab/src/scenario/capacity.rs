//! The search for the highest rate that meets a latency limit.

use anyhow::{Context, Result};

const GROWTH_FACTOR: f64 = 1.35;
/// The search ends when the lowest failed rate is within this factor of the highest sustained one.
const RESOLUTION_FACTOR: f64 = 1.05;
const MAX_STEP_COUNT: usize = 24;

/// Raises the rate until a step fails, then bisects.
pub(super) async fn search_capacity(
    start_rate: f64,
    mut is_sustained: impl AsyncFnMut(f64) -> Result<bool>,
) -> Result<f64> {
    let (mut sustained_rate, mut failed_rate) = (None, None);
    let mut rate = start_rate;
    for _ in 0..MAX_STEP_COUNT {
        match is_sustained(rate).await? {
            true => sustained_rate = Some(rate),
            false => failed_rate = Some(rate),
        }
        rate = match (sustained_rate, failed_rate) {
            (Some(low), Some(high)) if high <= low * RESOLUTION_FACTOR => break,
            (Some(low), Some(high)) => (low * high).sqrt(),
            (Some(_), None) => rate * GROWTH_FACTOR,
            (None, _) => rate / GROWTH_FACTOR,
        };
    }
    sustained_rate.with_context(|| format!("no rate down to {rate:.0}/s met the latency limit"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn finds_the_limit_from_above_and_below() {
        for limit in [500.0, 12_000.0] {
            let capacity = search_capacity(3000.0, async |rate| Ok(rate <= limit));
            assert!((limit / RESOLUTION_FACTOR..=limit).contains(&capacity.await.unwrap()));
        }
    }
}
