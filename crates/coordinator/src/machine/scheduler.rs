//! Decides what the next queued request does, and starts its attempts.

use std::{sync::Arc, time::Duration};

use frostproof_flow::{Cost, ROUND_COST, SizeClass};
use frostproof_protocol::{MemberMask, Priority, RoundId, wire::TrafficClass};

use super::Coordinator;
use crate::{
    AttemptKind, Event, Job, Output, PreparedRound, RoundInput,
    attempts::{Aggregation, Attempt, LARGE_PACKAGE_COST, Progress, Slot},
    covering::{MAX_SET_COUNT, select_extra_set},
    failure::Failure,
    job::Work,
    requests::MAX_BATCH_SIZE,
    selection::{Candidate, Candidates, Health, Rank},
    signers::{
        MAX_MEASURED_TIMEOUT, RESERVE_SIZE, SILENCE_TIMEOUT, Signers, estimate_service_time,
    },
};

/// For each class, and enough to keep the worker threads busy. Further requests wait in the fair queue,
/// and not in the thread pool.
const MAX_PREPARING_COST: Cost = 16 * MAX_BATCH_SIZE as Cost * ROUND_COST;
/// About a second of a gigabit uplink. More large packages at once would only all finish later.
/// An attempt of any size may start while three quarters of it are free.
const MAX_TRANSFER_COST: Cost = 128 << 20;

/// The capacity that a request lacks.
enum Wait {
    Members(MemberMask),
    Uplink,
}

impl Coordinator {
    pub(super) fn can_start_attempt(&self) -> bool {
        TrafficClass::ALL.into_iter().any(|class| {
            self.preparing_costs[class as usize] < MAX_PREPARING_COST
                && self.requests.has_next(class)
        })
    }

    /// Serves the groups that are ready, and then the waiting ones for as long as they use the capacity.
    pub(super) fn start_attempts(&mut self, now: Duration) {
        self.serve_queues(now);
        while let Some((group_index, signer_index)) = self.signers.pop_waiter() {
            self.requests.resume_group(group_index);
            let (attempt_count, has_request) = (self.attempts.len(), self.can_start_attempt());
            self.serve_queues(now);
            if !has_request || self.attempts.len() > attempt_count {
                self.signers.offer_capacity(signer_index);
            }
        }
    }

    fn serve_queues(&mut self, now: Duration) {
        while let Some(class) = (self.requests)
            .select_class(|class| self.preparing_costs[class as usize] < MAX_PREPARING_COST)
            && let Some(serial) = self.requests.peek_next(class)
        {
            if self.is_declined_by_policy(serial, MemberMask::EMPTY) {
                self.requests[serial].remove_old_policy_declines(now);
            }
            match self.serve_request(now, serial) {
                Ok(selection) => {
                    self.requests.pop_next(class);
                    self.report_policy_declines(serial);
                    if let Some((candidates, mask)) = selection {
                        self.extend_batch(now, serial, &candidates, mask);
                    }
                }
                Err(Wait::Uplink) => self.requests.defer_next(class),
                Err(Wait::Members(awaited_mask)) => {
                    self.requests.pause_group(serial);
                    let group_index = self.requests[serial].group_index;
                    for member in awaited_mask.iter() {
                        let signer_index = self.groups[group_index].get_signer_index(member);
                        self.signers
                            .wait_for_capacity(now, signer_index, class, group_index);
                    }
                }
            }
        }
    }

    /// Starts an attempt, unless the request waits for an attempt, a check, a hold or a backoff,
    /// each of which queues it again. Returns the selection, if other requests may share it.
    fn serve_request(
        &mut self,
        now: Duration,
        serial: u64,
    ) -> Result<Option<(Candidates, MemberMask)>, Wait> {
        let request_id = self.requests[serial].dispatch.request_id;
        let progress = self.attempts.compute_progress(serial, request_id);
        let hold = self.holds.get_remaining_attempt_count(request_id);
        if progress.is_live || hold == Some(0) {
            return Ok(None);
        }
        let explained_until = self.find_extended_deadline(now, serial);
        if self.is_behind_partition(now, serial, &progress)
            || explained_until.is_some()
            || self.has_blame_backlog(self.requests[serial].group_index)
        {
            self.requests.start_backoff(now, serial);
            // A release's margin rises with its own queue, which does not tell a paused member from a busy one.
            if let Some(deadline) = explained_until
                && self.requests[serial].class == TrafficClass::Release
            {
                self.requests.schedule_recheck(serial, deadline);
            }
            return Ok(None);
        }
        if self
            .compute_transfer_costs(now, serial)
            .is_some_and(|(preceding_cost, own_cost)| {
                preceding_cost + own_cost.min(MAX_TRANSFER_COST * 3 / 4) > MAX_TRANSFER_COST
            })
        {
            // Overdue copies may stop counting without any reply.
            if self.requests[serial].attempt_count == 0 {
                self.requests.start_backoff(now, serial);
            }
            return Err(Wait::Uplink);
        }
        self.refill_pools(now, self.requests[serial].group_index);
        let omitted_mask = self.requests[serial].since_dispatch.policy_declined_mask;
        let mut candidates = self.collect_candidates_except(now, serial, &progress, omitted_mask);
        let request = &self.requests[serial];
        let (is_release, group_index) =
            (request.class == TrafficClass::Release, request.group_index);
        if is_release
            && request.since_dispatch.has_started
            && let Some(mask) = self.retry_batch.get_open_mask(now, group_index)
        {
            candidates.prefer_members(mask);
        }
        let capacity_mask = candidates.build_mask(|candidate| candidate.has_capacity);
        let usable_mask = candidates.build_mask(|candidate| candidate.rank.failure_count == 0);
        // Members that decline are demoted, so retries would ask them one round trip after another.
        if self.requests[serial].policy_declines.is_refusal_likely() {
            let responsive_mask = candidates
                .build_mask(|item| item.rank.health != Health::Silent && !item.rank.is_cheater);
            let mask = usable_mask & capacity_mask & responsive_mask;
            if usable_mask.len() >= candidates.threshold
                && self.try_ask_remaining_members(now, serial, mask, &progress)
            {
                return Ok(None);
            }
        }
        let request = &self.requests[serial];
        let is_backoff_over = request.is_backoff_over(now);
        if usable_mask.len() < candidates.threshold {
            if !progress.is_awaiting_reply
                && self.try_ask_remaining_members(
                    now,
                    serial,
                    usable_mask & capacity_mask,
                    &progress,
                )
            {
                return Ok(None);
            }
            // Members that are only late get one backoff, since a dispatch elsewhere adds to their load.
            let may_recover = (usable_mask | progress.overdue_mask).len() >= candidates.threshold;
            if is_backoff_over || !progress.is_awaiting_reply && !may_recover {
                self.report_blocked_request(serial, usable_mask);
            }
            if is_backoff_over
                && candidates.members.len() >= candidates.threshold
                && !self.signers.is_isolated(now)
            {
                candidates
                    .select_set(capacity_mask)
                    .map_err(Wait::Members)?;
                if let Some(mask) =
                    self.select_permitted_set(now, serial, &candidates, capacity_mask)
                {
                    self.start_attempt(now, serial, &candidates, mask, AttemptKind::Fallback);
                }
            } else if !progress.is_awaiting_reply {
                self.requests.start_backoff(now, serial);
            }
            return Ok(None);
        }

        candidates
            .select_set(capacity_mask)
            .map_err(Wait::Members)?;
        let Some(mask) = self.select_permitted_set(now, serial, &candidates, capacity_mask) else {
            return Ok(None);
        };
        let request = &self.requests[serial];
        if !request.since_dispatch.has_started {
            if is_release {
                let mut awaited_mask = MemberMask::EMPTY;
                for (member, deadline) in candidates.iter_awaited_refills(now, mask) {
                    let signer_index = self.groups[group_index].get_signer_index(member);
                    self.signers.limit_wait(signer_index, deadline);
                    awaited_mask.insert(member);
                }
                if !awaited_mask.is_empty() {
                    return Err(Wait::Members(awaited_mask));
                }
            }
            // Only the oldest request continues behind a partition.
            let is_shared = request.class != TrafficClass::Single
                && self.can_share_selection(serial)
                && !self.signers.is_isolated(now);
            self.retry_budgets[request.class as usize].record_request(now);
            self.start_attempt(now, serial, &candidates, mask, AttemptKind::First);
            let request = &self.requests[serial];
            if hold.is_none()
                && request.attempt_count == 1
                && request.get_cost() <= LARGE_PACKAGE_COST
            {
                self.start_optional_attempts(now, serial, &candidates, mask);
            }
            return Ok(is_shared.then_some((candidates, mask)));
        } else if is_backoff_over
            || !progress.can_complete
            || self.retry_budgets[request.class as usize].try_take(now, request.get_cost())
        {
            if is_release {
                self.retry_batch.record_retry(now, group_index, mask);
            }
            self.start_attempt(now, serial, &candidates, mask, AttemptKind::Retry);
        } else {
            self.requests.start_backoff(now, serial);
        }
        Ok(None)
    }

    /// Returns whether nothing that is particular to the request can affect its selection of members.
    fn can_share_selection(&self, serial: u64) -> bool {
        let request = &self.requests[serial];
        let request_id = request.dispatch.request_id;
        request.summaries.is_empty()
            && request.get_size_class() == SizeClass::Small
            && !self.open_cases.has_case(request.group_index)
            && self.holds.get_remaining_attempt_count(request_id).is_none()
            && (self
                .attempts
                .iter_rounds_of_all_dispatches(request_id)
                .next())
            .is_none()
    }

    /// Gives the members of `first_serial` to the requests that follow it in its group's quantum.
    fn extend_batch(
        &mut self,
        now: Duration,
        first_serial: u64,
        candidates: &Candidates,
        mask: MemberMask,
    ) {
        let first = &self.requests[first_serial];
        let (class, group_index) = (first.class, first.group_index);
        for _ in 1..MAX_BATCH_SIZE {
            let has_commitments = mask.iter().all(|member| {
                let signer = &self.signers[self.groups[group_index].get_signer_index(member)];
                (signer.get_ready_link()).is_some_and(|link| link.has_commitment(class))
            });
            let Some(serial) = (self.requests.peek_next(class)).filter(|serial| {
                has_commitments
                    && self.requests[*serial].group_index == group_index
                    && self.can_share_selection(*serial)
                    && (mask & !self.compute_permitted_mask(now, *serial, 1)).is_empty()
            }) else {
                return;
            };
            self.retry_budgets[class as usize].record_request(now);
            self.start_attempt(now, serial, candidates, mask, AttemptKind::First);
            self.requests.pop_next(class);
        }
    }

    /// Returns until when some attempt would still be live, had its timeouts had the current margin. The
    /// first timeouts of a burst expire before any reply has shown its queueing.
    fn find_extended_deadline(&self, now: Duration, serial: u64) -> Option<Duration> {
        let find_deadline = |counter| {
            let attempt = Some(&self.attempts[counter]).filter(|item| item.can_complete())?;
            let deadlines =
                (attempt.iter_slots(attempt.pending_mask & attempt.late_mask)).map(|slot| {
                    let timeout = slot.compute_extended_timeout(attempt, &self.signers);
                    ((slot.timeout..timeout).contains(&(now - attempt.sent_at)))
                        .then_some(attempt.sent_at + timeout)
                });
            // `None` is the least.
            deadlines.min().flatten()
        };
        (self
            .attempts
            .iter_round_counters(serial)
            .filter_map(find_deadline))
        .max()
    }

    /// Packages that are sent into a partition all arrive at its end, when they are obsolete. So
    /// while no signer answers, only each group's oldest request continues.
    fn is_behind_partition(&self, now: Duration, serial: u64, progress: &Progress) -> bool {
        let is_unanswered =
            !progress.overdue_mask.is_empty() && self.requests[serial].answered_mask.is_empty();
        (self.signers.is_isolated(now) || is_unanswered && self.signers.are_all_quiet(now))
            && !self.requests.is_oldest_in_group(serial)
    }

    /// For a large request, returns the cost that is in transfer and the cost that an attempt adds.
    fn compute_transfer_costs(&self, now: Duration, serial: u64) -> Option<(Cost, Cost)> {
        let request = &self.requests[serial];
        let copy_count = self.groups[request.group_index].get_threshold() as Cost;
        // No one group can keep the first attempts of the others waiting (P9).
        let max_overdue_cost =
            if request.attempt_count == 0 && !self.signers.has_recent_large_share(now) {
                MAX_TRANSFER_COST / 4
            } else {
                Cost::MAX
            };
        // Packet loss on a full uplink causes shorter silences.
        let is_transferring = |index: usize, round_counter| {
            (self.signers[index].get_ready_link())
                .is_some_and(|link| link.is_transferring(round_counter))
                && !self
                    .signers
                    .has_stalled(now.saturating_sub(MAX_MEASURED_TIMEOUT), index)
        };
        (request.get_cost() > LARGE_PACKAGE_COST).then(|| {
            (
                self.attempts.compute_transfer_cost(
                    request.group_index,
                    max_overdue_cost,
                    is_transferring,
                ),
                request.get_cost() * copy_count,
            )
        })
    }

    /// Starts a probe and covering sets beside a request's first set.
    fn start_optional_attempts(
        &mut self,
        now: Duration,
        serial: u64,
        candidates: &Candidates,
        first_mask: MemberMask,
    ) {
        let set_count = 1 + usize::from(
            self.start_probe(now, serial, candidates, first_mask)
                .is_some(),
        );
        let request = &self.requests[serial];
        if request.dispatch.priority == Priority::Backfill || self.requests.is_in_burst(request) {
            return;
        }
        let (mut common_mask, queueing_delay) = (first_mask, self.signers.get_queueing_delay());
        let mut selected_mask = first_mask;
        for _ in set_count..MAX_SET_COUNT {
            let Some(min_gain) = self.covering.compute_min_gain(now, queueing_delay) else {
                return;
            };
            if candidates.sum_expected_stall_delays(common_mask) >= min_gain {
                let mut candidates = self.collect_extra_candidates(now, serial);
                if let Some(mask) = select_extra_set(&mut candidates, common_mask, min_gain) {
                    common_mask &= mask;
                    selected_mask |= mask;
                    self.start_attempt(now, serial, &candidates, mask, AttemptKind::Extra);
                    continue;
                }
            }
            (self.covering).schedule_recheck(now, serial, candidates, common_mask, min_gain);
            break;
        }
        if let Some(min_gain) = self.covering.compute_min_gain(now, queueing_delay) {
            self.covering.schedule_final_recheck(
                now,
                serial,
                candidates,
                selected_mask,
                self.signers.get_timeout_margin(TrafficClass::Single),
                min_gain,
            );
        }
    }

    /// Starts an extra set if every live attempt awaits a member of `due_mask`, and some attempt only
    /// one. Several late members in each show queueing, to which the set would add.
    pub(super) fn cover_late_member(&mut self, now: Duration, serial: u64, due_mask: MemberMask) {
        let Some(request) = self.requests.get(serial) else {
            return;
        };
        let iter_late_masks =
            || (self.attempts.iter_live_pending_masks(serial)).map(|mask| mask & due_mask);
        if iter_late_masks().map(MemberMask::len).min() != Some(1)
            || !request.since_dispatch.failed_mask.is_empty()
            || self.requests.is_in_burst(request)
            || (self
                .holds
                .get_remaining_attempt_count(request.dispatch.request_id))
            .is_some()
        {
            return;
        }
        let omitted_mask = iter_late_masks().fold(MemberMask::EMPTY, |union, mask| union | mask);
        let candidates = self.collect_extra_candidates(now, serial);
        let idle_mask = candidates.build_mask(Candidate::is_idle);
        if let Some(mask) = candidates.fill_set([idle_mask & !omitted_mask]) {
            self.start_attempt(now, serial, &candidates, mask, AttemptKind::Extra);
        }
    }

    /// S2: starts an attempt of healthy members and one demoted member, if one is due.
    fn start_probe(
        &mut self,
        now: Duration,
        serial: u64,
        candidates: &Candidates,
        first_mask: MemberMask,
    ) -> Option<()> {
        let group = &self.groups[self.requests[serial].group_index];
        let (member, signer_index) = (candidates.iter_masked(!first_mask))
            .filter(|item| {
                item.has_capacity && item.rank.health == Health::Demoted && !item.rank.is_cheater
            })
            .map(|candidate| (candidate.member, group.get_signer_index(candidate.member)))
            .find(|(_, signer_index)| self.signers[*signer_index].demotion.is_probe_due(now))?;
        let candidates = self.collect_extra_candidates(now, serial);
        let healthy_mask =
            candidates.build_mask(|item| item.has_capacity && item.rank == Rank::default());
        let mask = candidates.fill_set([MemberMask::from_member(member), healthy_mask])?;
        self.signers[signer_index].demotion.restart_backoff(now);
        self.start_attempt(now, serial, &candidates, mask, AttemptKind::Probe);
        Some(())
    }

    /// For an attempt beside a live one, which waits for no check and no permit.
    fn collect_extra_candidates(&mut self, now: Duration, serial: u64) -> Candidates {
        let omitted_mask = self.requests[serial].since_dispatch.policy_declined_mask;
        let mut candidates =
            self.collect_candidates_except(now, serial, &Progress::default(), omitted_mask);
        let permitted_mask = self.compute_permitted_mask(now, serial, MAX_SET_COUNT);
        (candidates.members).retain(|item| permitted_mask.contains(item.member));
        candidates
    }

    pub(super) fn collect_candidates_except(
        &mut self,
        now: Duration,
        serial: u64,
        progress: &Progress,
        mut omitted_mask: MemberMask,
    ) -> Candidates {
        let request = &self.requests[serial];
        let request_id = request.dispatch.request_id;
        omitted_mask |=
            (self.open_cases).compute_omitted_mask(now, request.group_index, request_id);
        omitted_mask |= self.omissions.get_mask(&request.dispatch.descriptor_hash);
        omitted_mask |= (self.transcripts).compute_omitted_mask(&request.dispatch.descriptor_hash);
        if request.get_cost() > LARGE_PACKAGE_COST {
            // A second copy would only queue behind the first.
            omitted_mask |= self.attempts.compute_receiving_mask(now, serial);
        }
        // Groups without a backlog may keep the reserved half of each window full.
        let has_backlog = self.requests.has_backlog(request.group_index)
            && !(request.get_size_class() == SizeClass::Large
                && self.requests.is_oldest_in_group(serial));
        Candidates::collect(
            now,
            &self.groups[request.group_index],
            &self.signers,
            request,
            progress,
            has_backlog,
            omitted_mask,
            &mut self.rng,
        )
    }

    pub(super) fn refill_pools(&mut self, now: Duration, group_index: usize) {
        let group = &self.groups[group_index];
        let [single_count, release_count, backfill_count] = self.requests.count_queued(group_index);
        let bulk_count = release_count + backfill_count;
        let member_count = group.group.descriptor.members.len();
        let count_equal_part =
            |request_count: usize| (request_count * group.get_threshold()).div_ceil(member_count);
        let reserve_size = RESERVE_SIZE * usize::from(bulk_count > 0);
        let get_latency = |signers: &Signers, signer_index: usize| {
            Some(
                signers[signer_index]
                    .get_ready_link()?
                    .latency
                    .get_latency(),
            )
        };
        let max_latency = (group.iter_members().filter(|_| release_count > 0))
            .filter_map(|(_, signer_index)| get_latency(&self.signers, signer_index))
            .max();
        for (member, signer_index) in group.iter_members() {
            if group.excluded_mask.contains(member) {
                continue;
            }
            let is_near = max_latency.is_some_and(|max_latency| {
                get_latency(&self.signers, signer_index) < Some(max_latency / 2)
            });
            // A near member may sign all of a release, whose next batch should not wait for it.
            let needed_count = match is_near {
                true => {
                    count_equal_part(single_count + backfill_count) + release_count + MAX_BATCH_SIZE
                }
                false => count_equal_part(single_count + bulk_count),
            };
            (self.signers).refill_pool(now, signer_index, needed_count + reserve_size);
        }
    }

    /// Every member of `mask` must be a candidate with capacity.
    pub(super) fn start_attempt(
        &mut self,
        now: Duration,
        serial: u64,
        candidates: &Candidates,
        mask: MemberMask,
        kind: AttemptKind,
    ) {
        let request = &self.requests[serial];
        let (class, is_in_burst) = (request.class, self.requests.is_in_burst(request));
        // The other coordinators send their parts of a burst at the same time.
        let burst_allowance = SILENCE_TIMEOUT * is_in_burst.into();
        // All copies share the uplink with the earlier large packages, and with as many later ones.
        let (preceding_cost, own_cost) =
            self.compute_transfer_costs(now, serial).unwrap_or_default();
        let transfer_allowance = 2 * estimate_service_time(preceding_cost + own_cost);
        let [margin, idle_margin] =
            [class, TrafficClass::Single].map(|class| self.signers.get_timeout_margin(class));
        let request = &mut self.requests[serial];
        let (group, cost) = (&self.groups[request.group_index], request.get_cost());
        assert_eq!(mask & group.excluded_mask, MemberMask::EMPTY);
        let mut slots = Vec::from_iter(candidates.iter_masked(mask).map(|candidate| {
            let signer_index = group.get_signer_index(candidate.member);
            let link = self.signers[signer_index].get_link_mut();
            let payload_cost = request.get_size_bytes() as Cost;
            let timeout = candidate.timeout
                + link.get_queue_allowance(class, payload_cost)
                + burst_allowance
                + transfer_allowance;
            let queue_time = link.get_queue_time(class, payload_cost);
            Slot {
                member: candidate.member,
                signer_index,
                timeout,
                base_timeout: timeout.saturating_sub(margin),
                preceding_round_count: link.count_preceding_rounds(class),
                queue_time,
                is_sample: candidate.rank == Rank::default(),
                silence_class: (candidate.rank == Rank::default()
                    && kind == AttemptKind::First
                    && !is_in_burst)
                    .then_some(candidate.silence_class),
                latency: candidate.latency,
                idle_timeout: link.latency.get_timeout(idle_margin),
                straggler_allowance: None,
            }
        }));
        assert_eq!(slots.len(), group.get_threshold());
        slots.sort_unstable_by_key(|slot| slot.member);
        let round_counter = self.attempts.insert(Attempt {
            request_serial: serial,
            request_id: request.dispatch.request_id,
            summary_index: request.record_attempt(now, mask, kind),
            group_index: request.group_index,
            class,
            cost,
            envelopes: Vec::with_capacity(slots.len()),
            slots,
            prepared: None,
            sent_at: now,
            is_live: kind != AttemptKind::Probe,
            aggregation: Aggregation::NotStarted,
            pending_mask: mask,
            expired_mask: MemberMask::EMPTY,
            late_mask: MemberMask::EMPTY,
            unchecked_mask: MemberMask::EMPTY,
            has_culprit: false,
            has_recorded_stalls: false,
            timer_deadline: None,
        });
        let commitments = mask.iter().map(|member| {
            if class == TrafficClass::Release {
                (self.signers).ping_before_release(now, group.get_signer_index(member));
            }
            let link = self.signers[group.get_signer_index(member)].get_link_mut();
            link.add_round(now, round_counter, class, cost);
            (
                member,
                link.pool
                    .take_commitment()
                    .expect("a member with capacity has a commitment"),
            )
        });
        let input = RoundInput {
            group: group.group.clone(),
            dispatch: request.dispatch.clone(),
            round_id: RoundId {
                coordinator_key: self.identity.public_key,
                boot_id: self.identity.boot_id,
                counter: round_counter,
            }
            .bind_members(&group.group, mask),
            commitments: commitments.collect(),
        };
        let request_id = request.dispatch.request_id;
        self.holds.record_attempt(request_id);
        (self.open_cases).add_selections(now, request.group_index, round_counter, request_id, mask);
        if class != TrafficClass::Backfill {
            self.covering.record_attempt(now);
        }
        self.metrics.attempts[kind as usize].inc();
        self.outputs.push_back(Output::Event(Event::AttemptStarted {
            request_id: request.dispatch.request_id,
            descriptor_hash: request.dispatch.descriptor_hash,
            round_id: input.round_id,
            selected_mask: mask,
            usable_mask: candidates.build_mask(|item| {
                item.rank.failure_count == 0 && item.rank.health != Health::Silent
            }),
            kind,
        }));
        self.count_new_attempt(now, request_id, mask);
        self.preparing_costs[class as usize] += cost;
        let work = Work::Prepare(input, self.identity.header_signer.clone());
        self.jobs[class as usize].push_back(Job {
            round_counter,
            work,
        });
    }

    pub(super) fn handle_prepared_round(
        &mut self,
        now: Duration,
        round_counter: u64,
        result: Result<Arc<PreparedRound>, MemberMask>,
    ) {
        let attempt = &mut self.attempts[round_counter];
        self.preparing_costs[attempt.class as usize] -= attempt.cost;
        let is_connected = attempt.pending_mask.len() == attempt.slots.len();
        match result {
            Ok(prepared) if is_connected => {
                (self.packages).add_round(attempt, &self.signers, prepared.build_sign_request());
                (attempt.prepared, attempt.sent_at) = (Some(prepared), now);
                self.attempts.update_timer(round_counter);
            }
            _ => {
                for member in result.err().unwrap_or_default().iter() {
                    self.fail_member(now, round_counter, member, Failure::InvalidCommitment);
                }
                self.remove_attempt(round_counter);
            }
        }
    }

    pub(super) fn report_blocked_request(&mut self, serial: u64, usable_mask: MemberMask) {
        if !self.warm_up.is_warm()
            || self.is_declined_by_policy(serial, MemberMask::EMPTY)
            || std::mem::replace(
                &mut self.requests[serial].since_dispatch.has_reported_blocked,
                true,
            )
        {
            return;
        }
        let request = &self.requests[serial];
        let group = &self.groups[request.group_index];
        let omitted_mask = self.omissions.get_mask(&request.dispatch.descriptor_hash);
        let [offline_mask, unusable_mask] = [false, true].map(|is_ready| {
            let members = group
                .iter_members()
                .filter(|(_, index)| self.signers[*index].get_ready_link().is_some() == is_ready);
            MemberMask::from_iter(members.map(|(member, _)| member))
                & !(group.excluded_mask | omitted_mask | usable_mask)
        });
        self.metrics.unable_requests.inc();
        self.gateways
            .send_to_leader(request.build_blocked_message(offline_mask, unusable_mask));
    }
}
