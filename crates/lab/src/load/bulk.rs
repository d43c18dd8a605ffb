//! The closed-loop load that signs a catalogue again: group after group, as fast as the cluster allows.

use std::{collections::HashSet, iter, sync::Arc, time::Duration};

use anyhow::Result;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{Sample, Submission, SubmissionKind, Submitter, Workload};

/// Returns a sample for each batch, and the number of groups that got a request.
pub(super) async fn send_catalogue(
    submitter: &Arc<Submitter>,
    workload: &Workload,
    window: usize,
    seed: u64,
    time_zero: Instant,
) -> Result<(Vec<Sample>, usize)> {
    let mut rng = StdRng::seed_from_u64(seed);
    let catalogue = draw_catalogue(
        submitter.groups.len(),
        workload.bulk_max_group_size,
        &mut rng,
    );
    let mut group_indexes = catalogue.cycle();
    let batch_size = workload.bulk_batch_size.min(window);
    let (mut batches, mut samples, mut used_groups) = (JoinSet::new(), Vec::new(), HashSet::new());
    for first_sequence in (0..).step_by(batch_size) {
        if batches.len() == window / batch_size {
            samples.extend(batches.join_next().await.transpose()?);
        }
        let earliest_s = first_sequence as f64 / workload.bulk_rate.unwrap_or(f64::INFINITY);
        let offset = time_zero.elapsed().max(Duration::from_secs_f64(earliest_s));
        if offset.as_secs_f64() >= workload.duration_s {
            break;
        }
        sleep_until(time_zero + offset).await;
        let indexes = group_indexes.by_ref().take(batch_size);
        let items = Vec::from_iter(indexes.map(|index| workload.draw_item(index, &mut rng)));
        used_groups.extend(items.iter().map(|item| item.group_index));
        let submission = Submission {
            offset,
            items,
            kind: SubmissionKind::Bulk,
            has_fresh_client: false,
        };
        let submitter = submitter.clone();
        batches.spawn(submitter.run_submission(submission, first_sequence, time_zero + offset));
    }
    samples.extend(batches.join_all().await);
    Ok((samples, used_groups.len()))
}

/// Yields the group index of each statement, with the groups in random order. Their sizes follow
/// Zipf's law, from `max_group_size` for the first group to 1 for the last.
fn draw_catalogue(
    group_count: usize,
    max_group_size: usize,
    rng: &mut StdRng,
) -> impl Iterator<Item = usize> + Clone + use<> {
    let max_size = max_group_size as f64;
    let exponent = max_size.ln() / (group_count.max(2) as f64).ln();
    let mut indexes = Vec::from_iter(0..group_count);
    indexes.shuffle(rng);
    indexes.into_iter().flat_map(move |index| {
        let size = max_size / (index as f64 + 1.0).powf(exponent);
        iter::repeat_n(index, size.round() as usize)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catalogue_lists_each_group_once_with_sizes_from_the_maximum_to_one() {
        let catalogue =
            Vec::from_iter(draw_catalogue(4000, 100_000, &mut StdRng::seed_from_u64(1)));
        let runs = catalogue.chunk_by(usize::eq);
        let mut sizes = Vec::from_iter(runs.map(|run| (run[0], run.len())));
        assert!(!sizes.is_sorted());
        sizes.sort();
        assert_eq!(sizes.len(), 4000);
        assert_eq!([sizes[0], sizes[3999]], [(0, 100_000), (3999, 1)]);
    }
}
