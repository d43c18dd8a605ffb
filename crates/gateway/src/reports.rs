//! What the coordinators say about signers, and the view that the leader builds from it. None of it
//! is verified, so it is for display only.

use std::{collections::BTreeMap, time::Duration};

use frostproof_flow::{WIDE_AREA_ROUND_TRIP, compute_reconnect_time};
use frostproof_protocol::{
    MAX_MEMBER_COUNT, MemberIndex, MemberMask, Name, PublicKey,
    wire::{CoordinatorToGateway, DeclineReason, MAX_SLOW_SIGNER_COUNT, SlowSigner},
};
use frostproof_store::{ClusterView, CoordinatorView, Outage, OutageKind, SlowSignerView};
use heck::ToSnakeCase;

use crate::{StalledGroup, context::Context, dispatch::Dispatcher};

/// Keeps the view, which goes to each follower every second, under about 1 MiB.
const MAX_STALLED_GROUP_COUNT: usize = 1024;
/// A group that signs at least this often is slow, and not stalled.
const MIN_STALL_TIME: Duration = Duration::from_secs(5);
/// The link of a stopped process stays open, but its heartbeats end.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);
/// For this long after a node's start or return, its lack of a link or a reply says nothing about the
/// peer. A false report raises an alert, so it allows for three times the usual round trip.
pub(crate) const RECONNECT_PERIOD: Duration =
    compute_reconnect_time(WIDE_AREA_ROUND_TRIP.saturating_mul(3));

#[derive(Default)]
pub(crate) struct Reports {
    coordinators: BTreeMap<PublicKey, CoordinatorReport>,
    /// The last one of each group.
    failures: BTreeMap<Name, FailureReport>,
}

#[derive(Default)]
struct CoordinatorReport {
    /// The first and the last message since the coordinator was last disconnected or silent.
    heard_period: Option<(Duration, Duration)>,
    ready_signer_count: u32,
    slow_signers: Vec<SlowSigner>,
    /// For each group whose last failure here was `Unable`, when that arrived.
    rejection_times: BTreeMap<Name, Duration>,
}

struct FailureReport {
    sender: PublicKey,
    received_at: Duration,
    masks: [(OutageKind, MemberMask); 3],
    decline_reasons: Vec<(MemberIndex, DeclineReason)>,
}

impl Reports {
    pub(crate) fn record_message(
        &mut self,
        context: &Context,
        sender: PublicKey,
        message: &CoordinatorToGateway,
    ) {
        let now = context.now.monotonic;
        let coordinator = self.coordinators.entry(sender).or_default();
        let heard_since = match coordinator.heard_period {
            Some((first, last)) if now < last + HEARTBEAT_TIMEOUT => first,
            _ => now,
        };
        coordinator.heard_period = Some((heard_since, now));
        let may_lack_links = now < heard_since + RECONNECT_PERIOD;
        match message {
            CoordinatorToGateway::Status {
                ready_signer_count, ..
            } => coordinator.ready_signer_count = *ready_signer_count,
            CoordinatorToGateway::SlowSigners(signers) => {
                coordinator.slow_signers =
                    Vec::from_iter(signers.iter().copied().take(MAX_SLOW_SIGNER_COUNT));
            }
            CoordinatorToGateway::Unable { request_id } if !may_lack_links => {
                if let Some(request) = context.reader.get_pending_request(request_id) {
                    (coordinator.rejection_times).insert(request.header.group.clone(), now);
                }
            }
            CoordinatorToGateway::PolicyDeclined { request_id, .. } => {
                if let Some(request) = context.reader.get_pending_request(request_id) {
                    coordinator.rejection_times.remove(&request.header.group);
                }
            }
            CoordinatorToGateway::Blocked {
                request_id,
                offline_mask,
                declined_mask,
                silent_mask,
                decline_reasons,
                ..
            } => {
                let Some(request) = context.reader.get_pending_request(request_id) else {
                    return;
                };
                coordinator.rejection_times.remove(&request.header.group);
                let filter_absence = |mask: MemberMask| {
                    if may_lack_links {
                        MemberMask::EMPTY
                    } else {
                        mask
                    }
                };
                let report = FailureReport {
                    sender,
                    received_at: now,
                    masks: [
                        (OutageKind::Offline, filter_absence(*offline_mask)),
                        (OutageKind::Declining, *declined_mask),
                        (OutageKind::Silent, filter_absence(*silent_mask)),
                    ],
                    decline_reasons: decline_reasons
                        .iter()
                        .copied()
                        .take(MAX_MEMBER_COUNT)
                        .collect(),
                };
                self.failures.insert(request.header.group.clone(), report);
            }
            _ => {}
        }
    }

    pub(crate) fn remove_coordinator(&mut self, key: &PublicKey) {
        self.coordinators.remove(key);
        self.failures.retain(|_, report| report.sender != *key);
    }

    /// Each outage in the result begins now, or with the stall of its group.
    pub(crate) fn create_view(&self, context: &Context, dispatcher: &Dispatcher) -> ClusterView {
        let manifest = &context.manifest;
        let is_heard = |key: &PublicKey| {
            (dispatcher.get_coordinator_silence(context.now.monotonic, key))
                .is_some_and(|silence| silence < HEARTBEAT_TIMEOUT)
        };
        let offline_signers = (manifest.get_document().signers.iter())
            .filter(|entry| !entry.retired && !context.is_signer_reachable(&entry.key))
            .map(|entry| {
                (
                    entry.name.clone(),
                    create_offline_outage(context.now.unix_ms),
                )
            });
        let working_coordinators =
            Vec::from_iter((self.coordinators.iter()).filter(|(key, report)| {
                is_heard(key)
                    && report.ready_signer_count > 0
                    && !context.banned_coordinators.contains(*key)
            }));
        let stalled_groups = dispatcher.list_stalled_groups().filter_map(|stalled| {
            let (failed_at, _) = measure_stall(context, &stalled)?;
            let is_rejected = !working_coordinators.is_empty()
                && working_coordinators.iter().all(|(_, report)| {
                    (report.rejection_times.get(&stalled.group)).is_some_and(|at| *at >= failed_at)
                });
            if is_rejected {
                return Some((stalled.group, BTreeMap::new()));
            }
            (self.failures.get(&stalled.group)).filter(|report| is_heard(&report.sender))?;
            Some((stalled.group.clone(), self.list_outages(context, &stalled)?))
        });
        let mut view = ClusterView {
            connected_signer_count: (context.connected_signers.iter())
                .filter(|key| context.is_signer_reachable(key))
                .count() as u32,
            offline_signers: offline_signers.collect(),
            stalled_groups: stalled_groups.take(MAX_STALLED_GROUP_COUNT).collect(),
            ..ClusterView::default()
        };
        for entry in manifest
            .get_document()
            .coordinators
            .iter()
            .filter(|entry| !entry.retired)
        {
            let report = (self.coordinators.get(&entry.key)).filter(|_| is_heard(&entry.key));
            let (outstanding_request_count, latency) = dispatcher.get_coordinator_load(&entry.key);
            view.coordinators.push(CoordinatorView {
                name: entry.name.clone(),
                is_connected: is_heard(&entry.key),
                is_banned: context.banned_coordinators.contains(&entry.key),
                ready_signer_count: report.map_or(0, |report| report.ready_signer_count),
                outstanding_request_count: outstanding_request_count as u32,
                latency_ms: latency.as_millis() as u32,
            });
            let slow_signers = (report.iter().flat_map(|report| &report.slow_signers))
                .filter(|slow| context.is_signer_reachable(&slow.operator_key));
            view.slow_signers.extend(slow_signers.filter_map(|slow| {
                Some(SlowSignerView {
                    name: manifest.get_signer(&slow.operator_key)?.name.clone(),
                    reported_by: entry.name.clone(),
                    round_trip_ms: slow.round_trip_ms,
                    failure_count: slow.failure_count,
                })
            }));
        }
        view
    }

    /// Omits the members that have no link to this gateway, and returns `None` if none remains or
    /// the stall is short.
    fn list_outages(
        &self,
        context: &Context,
        stalled: &StalledGroup,
    ) -> Option<BTreeMap<Name, Outage>> {
        let (failed_at, stall_time) = measure_stall(context, stalled)?;
        let report =
            (self.failures.get(&stalled.group)).filter(|report| report.received_at >= failed_at)?;
        let since_unix_ms = (context.now.unix_ms).saturating_sub(stall_time.as_millis() as u64);
        let group = context.manifest.get_group(&stalled.group)?;
        let outages = (group.descriptor.iter_members())
            .filter(|(_, member)| context.is_signer_reachable(&member.operator_key))
            .filter_map(|(index, _)| {
                let &(state, _) = report.masks.iter().find(|(_, mask)| mask.contains(index))?;
                let transient = report
                    .decline_reasons
                    .iter()
                    .find(|(member, _)| *member == index);
                let reason = (state == OutageKind::Declining).then(|| {
                    transient.map_or("policy".to_owned(), |(_, reason)| {
                        format!("{reason:?}").to_snake_case()
                    })
                });
                let outage = Outage {
                    state,
                    reason,
                    since_unix_ms,
                };
                Some((group.member_names[usize::from(index)].clone(), outage))
            });
        Some(BTreeMap::from_iter(outages)).filter(|outages| !outages.is_empty())
    }
}

/// Returns the time of the first failure and the duration of the stall, unless that is short.
fn measure_stall(context: &Context, stalled: &StalledGroup) -> Option<(Duration, Duration)> {
    let (failed_at, preceding_wait) = stalled.first_failure?;
    let stall_time = context.now.monotonic.saturating_sub(failed_at) + preceding_wait;
    (stall_time >= MIN_STALL_TIME).then_some((failed_at, stall_time))
}

pub(crate) fn create_offline_outage(since_unix_ms: u64) -> Outage {
    Outage {
        state: OutageKind::Offline,
        reason: None,
        since_unix_ms,
    }
}
