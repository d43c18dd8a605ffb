//! Selects the coordinator for one dispatch.

use frostproof_flow::SizeClass;

use super::{
    TURN_SIZE,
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

/// `batch_index` took the previous request. Requests that are ready together go to one coordinator,
/// which then wakes each signer once for all of them (`journal/batching.md`).
pub(super) fn select_coordinator(
    coordinators: &Coordinators,
    group: &GroupState,
    pending: &PendingRequest,
    batch_index: Option<CoordinatorIndex>,
) -> Selection {
    let is_retry = !pending.dispatches.is_empty();
    let (size_bytes, priority) = (pending.get_size_bytes(), pending.request.header.priority);
    // A full uplink makes results and heartbeats late, so copies would fill the other uplinks too.
    let is_large_copy = pending.get_size_class() == SizeClass::Large && pending.holds_credit();
    let has_room = |index: &CoordinatorIndex| {
        let window = &coordinators[*index].window;
        window.has_room(
            group.get_share(*index).get_limiting_load(priority),
            size_bytes,
            priority,
        ) && (!pending.is_probe_of_stall(group) || window.has_room_for_probe(size_bytes))
            && !(is_large_copy && window.has_byte_backlog())
    };
    // A retry that waits blocks its group, so it does not wait for a demoted coordinator.
    let eligible = (coordinators.iter_responsive())
        .filter(|(index, state)| !is_retry || state.is_preferred() || has_room(index))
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
        coordinators[*index].window.get_free_count() >= min_free_count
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
        available.filter(has_room).min_by_key(|index| {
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
            let is_preferred = coordinators[index].is_preferred();
            (is_retry && group.get_share(index).is_failing, !is_preferred)
        };
        let best_tier = available.clone().map(get_tier).min();
        (available.filter(|index| Some(get_tier(*index)) == best_tier && has_room(index)))
            .min_by_key(|index| {
                let state = &coordinators[*index];
                (
                    batch_index != Some(*index),
                    state.window.used.request_count,
                    state.last_dispatch_count,
                )
            })
    };
    selected.map_or(Selection::NoCredit, Selection::Coordinator)
}
