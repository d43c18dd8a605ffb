//! Selects the coordinator for one dispatch.

use frostproof_flow::SizeClass;
use frostproof_protocol::wire::TrafficClass;

use super::{
    MIN_MARGIN, TURN_SIZE,
    coordinators::{CoordinatorIndex, Coordinators},
    groups::GroupState,
    request::PendingRequest,
};

pub(super) enum Selection {
    Coordinator(CoordinatorIndex),
    /// The group has to wait for credit.
    NoCredit,
    /// Every responsive coordinator has the request, or has failed it.
    Exhausted,
}

/// `batch_index` took the previous request of this pass, and is preferred among equals.
pub(super) fn select_coordinator(
    coordinators: &Coordinators,
    group: &GroupState,
    pending: &PendingRequest,
    batch_index: Option<CoordinatorIndex>,
) -> Selection {
    let is_retry = !pending.dispatches.is_empty();
    let (size_bytes, class) = (pending.get_size_bytes(), pending.class);
    // A full uplink makes results and heartbeats late, so copies would fill the other uplinks too.
    let is_large_copy = pending.get_size_class() == SizeClass::Large && pending.holds_credit();
    let has_capacity = |index: &CoordinatorIndex| {
        let window = &coordinators[*index].window;
        window.has_capacity(group, *index, pending)
            && (!pending.is_probe_of_stall(group) || window.has_capacity_for_probe(size_bytes))
            && !(is_large_copy && window.has_byte_backlog())
    };
    // A retry that waits blocks its group, so it does not wait for a demoted coordinator.
    let eligible = (coordinators.iter_responsive())
        .filter(|(index, state)| {
            !is_retry || state.is_preferred() || state.is_awaited() || has_capacity(index)
        })
        .map(|(index, _)| index)
        .filter(|index| pending.can_be_sent_to(*index));
    if eligible.clone().next().is_none() {
        return Selection::Exhausted;
    }
    let available = eligible.filter(|index| {
        let min_free_count = if batch_index == Some(*index) {
            1
        } else {
            TURN_SIZE
        };
        coordinators[*index].window.get_free_count(class) >= min_free_count
    });

    let selected = if pending.was_suspended {
        // The group's probes rotate through all coordinators, since any may be the only one that
        // reaches its members (P2, S3). While the group signs, its history says nothing about this
        // request, which then follows its own.
        let get_sent_at = |index| pending.find_dispatch(index).map(|record| record.sent_at);
        let latest_index = pending
            .dispatches
            .last()
            .map(|record| record.coordinator_index);
        available.filter(has_capacity).min_by_key(|index| {
            let is_working =
                group.working_coordinator == Some(*index) && latest_index != Some(*index);
            (
                !is_working,
                group.working_coordinator.and(get_sent_at(*index)),
                group.get_share(*index).last_sent_at,
            )
        })
    } else {
        let get_tier = |index: CoordinatorIndex| {
            let state = &coordinators[index];
            let is_failing = group.get_share(index).is_failing;
            // Backfill spreads over the other coordinators of all regions, and its failures soon reach all.
            if class == TrafficClass::Backfill {
                return (
                    is_failing,
                    !state.is_proven(),
                    state.is_reserved.then_some(0),
                );
            }
            let distance = (!state.is_nearest).then(|| {
                let delay = state.distance.get_signing_delay().unwrap_or_default();
                delay.as_micros() / MIN_MARGIN.as_micros()
            });
            (is_retry && is_failing, !state.is_preferred(), distance)
        };
        let best_tier = available.clone().map(get_tier).min();
        (available.filter(|index| Some(get_tier(*index)) == best_tier && has_capacity(index)))
            .min_by_key(|index| {
                let state = &coordinators[*index];
                // Each coordinator has its own commitments of the members, so a release takes
                // one round trip only if it is spread evenly.
                let release_count = (class == TrafficClass::Release)
                    .then(|| group.get_share(*index).loads[class].request_count);
                (
                    batch_index != Some(*index),
                    release_count,
                    state.window.active[class].request_count,
                    state.last_dispatch_count,
                )
            })
    };
    selected.map_or(Selection::NoCredit, Selection::Coordinator)
}
