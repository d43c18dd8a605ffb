//! Request counts and recent waits for each group, for display only. They are in memory, and cover
//! what this replica has applied since it loaded its state.

use std::{collections::VecDeque, time::Instant};

use foldhash::HashMap;
use frostproof_protocol::{Name, Priority};

use crate::{Outcome, PendingLoad, RequestHeader, RequestResult, StoreReader, TokenScope, Totals};

/// The period of the signature rate and the quantiles. It exceeds a monitor's polling interval.
pub const RATE_WINDOW_MS: u64 = 5_000;
/// The period of the longest wait, so that a stall is still visible after it has ended.
pub const MAXIMUM_WINDOW_MS: u64 = 300_000;

#[derive(Default)]
pub(crate) struct Activity {
    /// When a state with finished requests was loaded. Their waits are not known here.
    loaded_at: Option<Instant>,
    groups: HashMap<Name, GroupActivity>,
    /// The signed requests within [`RATE_WINDOW_MS`] of the last one.
    signatures: VecDeque<(Name, Priority, Wait)>,
}

#[derive(Default)]
struct GroupActivity {
    signed_count: u64,
    refused_count: u64,
    /// A sliding-window maximum without backfill: the durations decrease, and each second has at most one entry.
    longest_waits: VecDeque<Wait>,
}

#[derive(Clone, Copy)]
struct Wait {
    end_unix_ms: u64,
    duration_ms: u64,
}

impl Wait {
    /// Symmetric, so that entries also expire after a clock has jumped backwards.
    fn is_within(&self, window_ms: u64, unix_ms: u64) -> bool {
        self.end_unix_ms.abs_diff(unix_ms) < window_ms
    }
}

/// The requests of the groups in one scope.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ActivitySummary {
    /// Over the whole history if the scope has all groups, else since the state was loaded.
    pub signed_count: u64,
    /// Over the same period as `signed_count`.
    pub refused_count: u64,
    pub pending: PendingLoad,
    /// The part of `pending` that is backfill.
    pub pending_backfill_count: usize,
    pub oldest_pending_unix_ms: Option<u64>,
    pub oldest_live_pending_unix_ms: Option<u64>,
    /// [`RATE_WINDOW_MS`], or the time since the state was loaded if that is shorter.
    pub rate_period_ms: u64,
    /// Of the live requests that were signed within `rate_period_ms`, in no order.
    pub recent_waits_ms: Vec<u64>,
    pub recent_backfill_waits_ms: Vec<u64>,
    /// [`MAXIMUM_WINDOW_MS`], or the time since the state was loaded if that is shorter.
    pub max_wait_period_ms: u64,
    /// Of the live requests that are pending, or finished within `max_wait_period_ms`.
    pub max_wait_ms: Option<u64>,
}

impl Activity {
    pub(crate) fn new(totals: &Totals) -> Self {
        Self {
            loaded_at: (totals.signed_count + totals.refused_count > 0).then(Instant::now),
            ..Self::default()
        }
    }

    pub(crate) fn record_outcome(&mut self, header: &RequestHeader, outcome: &Outcome) {
        let end_unix_ms = outcome.finished_at_unix_ms;
        let wait = Wait {
            end_unix_ms,
            // Two gateways' clocks supply the timestamps.
            duration_ms: end_unix_ms.saturating_sub(header.accepted_at_unix_ms),
        };
        let group = self.groups.entry(header.group.clone()).or_default();
        if header.priority == Priority::Normal {
            group.record_wait(wait);
        }
        if let RequestResult::Refused { .. } = outcome.result {
            group.refused_count += 1;
            return;
        }
        group.signed_count += 1;
        let is_expired =
            |(_, _, old): &mut (_, _, Wait)| !old.is_within(RATE_WINDOW_MS, end_unix_ms);
        while self.signatures.pop_front_if(is_expired).is_some() {}
        self.signatures
            .push_back((header.group.clone(), header.priority, wait));
    }
}

impl GroupActivity {
    fn record_wait(&mut self, wait: Wait) {
        let waits = &mut self.longest_waits;
        waits.retain(|old| {
            old.duration_ms > wait.duration_ms && old.is_within(MAXIMUM_WINDOW_MS, wait.end_unix_ms)
        });
        if (waits.back()).is_none_or(|last| !last.is_within(1000, wait.end_unix_ms)) {
            waits.push_back(wait);
        }
    }
}

impl StoreReader {
    pub fn summarize_activity(&self, scope: &TokenScope, now_unix_ms: u64) -> ActivitySummary {
        let is_visible = scope.create_filter();
        let working_set = self.lock();
        let Activity {
            loaded_at,
            groups,
            signatures,
        } = &working_set.activity;
        let observed_ms = loaded_at.map_or(u64::MAX, |at| at.elapsed().as_millis() as u64 + 1);
        let mut summary = ActivitySummary {
            rate_period_ms: RATE_WINDOW_MS.min(observed_ms),
            max_wait_period_ms: MAXIMUM_WINDOW_MS.min(observed_ms),
            ..ActivitySummary::default()
        };

        let get_visible_time = |id| {
            let header = &working_set.pending[id].request.header;
            is_visible(&header.group).then_some(header.accepted_at_unix_ms)
        };
        let order = &working_set.pending_order;
        summary.oldest_pending_unix_ms = order.values().find_map(get_visible_time);
        summary.oldest_live_pending_unix_ms = (working_set.live_sequences.iter())
            .find_map(|sequence| get_visible_time(&order[sequence]));
        summary.max_wait_ms = (summary.oldest_live_pending_unix_ms)
            .map(|unix_ms| now_unix_ms.saturating_sub(unix_ms));
        for (_, loads) in working_set
            .loads
            .groups
            .iter()
            .filter(|(id, _)| is_visible(id))
        {
            summary.pending.request_count += loads.all.request_count;
            summary.pending.size_bytes += loads.all.size_bytes;
            summary.pending_backfill_count += loads.backfill.request_count;
        }
        for (_, group) in groups.iter().filter(|(id, _)| is_visible(id)) {
            summary.signed_count += group.signed_count;
            summary.refused_count += group.refused_count;
            let longest = (group.longest_waits.iter())
                .find(|wait| wait.is_within(summary.max_wait_period_ms, now_unix_ms));
            summary.max_wait_ms = summary
                .max_wait_ms
                .max(longest.map(|wait| wait.duration_ms));
        }
        if scope.get_groups().is_none() {
            summary.signed_count = working_set.totals.signed_count;
            summary.refused_count = working_set.totals.refused_count;
        }
        for (id, priority, wait) in signatures {
            if wait.is_within(summary.rate_period_ms, now_unix_ms) && is_visible(id) {
                match priority {
                    Priority::Normal => summary.recent_waits_ms.push(wait.duration_ms),
                    Priority::Backfill => summary.recent_backfill_waits_ms.push(wait.duration_ms),
                }
            }
        }
        summary
    }
}
