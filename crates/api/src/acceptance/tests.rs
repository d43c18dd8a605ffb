use frostproof_evidence::fixture::{Fixture, derive_node_key};
use frostproof_flow::WINDOW_BYTES;
use frostproof_protocol::{
    Format, Hash, Manifest, Priority, RequesterEntry, Statement, get_public_key, wire::JobToken,
};
use frostproof_replication::AppliedPosition;
use frostproof_store::{
    Command, CommandExpiry, JobRecord, MemoryBackend, Outage, OutageKind, RefusalCode,
    RequestResult, Store,
};

use super::*;
use crate::{NewRequest, create_admin_token_command, problem::ErrorCode};

const COMMIT_DURATION: Duration = Duration::from_millis(20);
const ADMISSION_DEADLINE: Duration = Duration::from_secs(2);

/// A call is identified by its number.
struct Harness {
    acceptor: Acceptor<usize>,
    store: Store<MemoryBackend>,
    manifest: Arc<Manifest>,
    authorizer: Authorizer,
    command_count: u64,
    proposals: VecDeque<AuthorizedProposal>,
    look_ups: VecDeque<LookUp>,
    priority: Priority,
    token_index: usize,
    is_timer_set: bool,
    look_up_count: usize,
    commit_duration: Duration,
    /// What each earlier proposal that is still in the log adds to a commit.
    queue_time: Duration,
    /// What is added to each of the next commits.
    queue_delays: VecDeque<Duration>,
    max_proposed_count: usize,
    pauses: Vec<Duration>,
    answers: Vec<Option<Answer>>,
}

impl Harness {
    fn new(limits: AdmissionLimits) -> Self {
        let node_key = derive_node_key("requester");
        let mut document = Fixture::new(4, 3, 2, 3).manifest.get_document().clone();
        let name = "requester".parse().unwrap();
        document.requesters = vec![
            RequesterEntry {
                name,
                key: get_public_key(&node_key),
                retired: false,
                former_gateway: None,
            }
            .into(),
        ];
        for group in &mut document.groups {
            group.formats = vec![Format::Raw];
            group.requesters = vec![document.requesters[0].name.clone()];
        }
        let store = Store::create_in_memory();
        let mut harness = Self {
            acceptor: Acceptor::new(limits, store.get_reader()),
            store,
            manifest: Arc::new(Manifest::new(document).unwrap()),
            authorizer: Authorizer::new(&node_key),
            command_count: 0,
            proposals: VecDeque::new(),
            look_ups: VecDeque::new(),
            priority: Priority::Normal,
            token_index: 0,
            is_timer_set: false,
            look_up_count: 0,
            commit_duration: COMMIT_DURATION,
            queue_time: Duration::ZERO,
            queue_delays: VecDeque::new(),
            max_proposed_count: 0,
            pauses: Vec::new(),
            answers: Vec::new(),
        };
        harness.apply_commands(vec![create_admin_token_command("token")]);
        harness
    }

    fn submit_request(
        &mut self,
        call_size: CallSize,
        group_index: usize,
        key: impl ToString,
        payload_bytes: usize,
    ) {
        let submission = self.create_submission(group_index, key, payload_bytes);
        self.acceptor.handle_submission(
            self.answers.len(),
            call_size,
            ADMISSION_DEADLINE,
            submission,
        );
        self.answers.push(None);
        self.collect_outputs();
    }

    fn create_submission(
        &self,
        group_index: usize,
        key: impl ToString,
        payload_bytes: usize,
    ) -> Submission {
        let request = NewRequest {
            group: format!("group-{group_index}"),
            idempotency_key: Some(key.to_string()),
            statement: Statement::Raw {
                payload: vec![0; payload_bytes].into(),
            },
            authorization: None,
            deadline_seconds: 1,
            priority: self.priority,
            release: None,
        };
        let reader = self.store.get_reader();
        let token = &reader.list_tokens()[self.token_index];
        Submission::new(
            vec![Ok(request)],
            (token, None),
            &self.manifest,
            &reader,
            &self.authorizer,
            0,
            &mut rand::rng(),
        )
    }

    fn apply_commands(&mut self, commands: Vec<Command>) -> Vec<Response> {
        self.command_count += commands.len() as u64;
        let position = AppliedPosition {
            index: self.command_count,
            metadata: Vec::new(),
        };
        self.store.apply_commands(commands, position).unwrap()
    }

    fn collect_outputs(&mut self) {
        while let Some(output) = self.acceptor.poll_output() {
            match output {
                Output::Answers(call, mut answers) => {
                    assert!(self.answers[call].replace(answers.remove(0)).is_none())
                }
                Output::SetTimer(_) => assert!(!mem::replace(&mut self.is_timer_set, true)),
                Output::Propose(proposal) => {
                    if !self.queue_time.is_zero() {
                        let delay = self.queue_time * self.proposals.len() as u32;
                        self.queue_delays.push_back(delay);
                    }
                    self.proposals.push_back(
                        proposal.authorize_requests(&self.authorizer, &self.store.get_reader()),
                    )
                }
                Output::Pause(duration, permit) => {
                    self.pauses.push(duration);
                    self.acceptor.release_permit(permit);
                }
                Output::LookUp(look_up) => self.look_ups.push_back(look_up),
            }
        }
    }

    /// Commits and looks up until nothing is left, and returns the groups of the commands in log order.
    fn run_until_idle(&mut self) -> Vec<String> {
        let mut groups = Vec::new();
        loop {
            let proposed_count = self.proposals.iter().map(|item| item.requests.len()).sum();
            self.max_proposed_count = self.max_proposed_count.max(proposed_count);
            if let Some(proposal) = self.proposals.pop_front() {
                groups.extend(
                    proposal
                        .requests
                        .iter()
                        .map(|proposed| proposed.group.get_id().to_string()),
                );
                let responses = self.apply_commands(proposal.create_commands().collect());
                self.acceptor.handle_commit(
                    proposal,
                    Ok(Committed {
                        responses,
                        is_applied: true,
                    }),
                    self.commit_duration + self.queue_delays.pop_front().unwrap_or_default(),
                );
            } else if let Some(look_up) = self.look_ups.pop_front() {
                self.look_up_count += 1;
                let result = look_up.run(Ok(self.store.get_reader()), &self.manifest);
                self.acceptor.handle_look_up(result);
            } else {
                return groups;
            }
            self.collect_outputs();
        }
    }

    fn fire_timer(&mut self, now: Duration) {
        assert!(mem::take(&mut self.is_timer_set));
        self.acceptor.handle_timeout(now);
        self.collect_outputs();
        self.run_until_idle();
    }

    fn finish_request(&mut self, call: usize) {
        let request = self.answers[call].as_ref().unwrap().as_ref().unwrap();
        let result = RequestResult::Refused {
            code: RefusalCode::Cancelled,
            detail: String::new(),
        };
        self.apply_commands(vec![Command::Finish {
            request_id: request.header.id,
            outcome: Outcome {
                finished_at_unix_ms: 0,
                result,
            },
        }]);
    }

    /// Reports that no member of these groups answers.
    fn report_stalled_groups(&mut self, group_indexes: &[usize]) {
        let outage = Outage {
            state: OutageKind::Silent,
            reason: None,
            since_unix_ms: 0,
        };
        let stalled_groups = group_indexes.iter().map(|index| {
            let group = self.manifest.get_group(&format!("group-{index}")).unwrap();
            let outages = (group.member_names.iter()).map(|name| (name.clone(), outage.clone()));
            (group.get_id().clone(), outages.collect())
        });
        let view = ClusterView {
            stalled_groups: stalled_groups.collect(),
            ..ClusterView::default()
        };
        (self.acceptor).set_cluster_view(Arc::new(view), self.manifest.clone());
    }

    fn list_unanswered_calls(&self) -> Vec<usize> {
        Vec::from_iter((0..self.answers.len()).filter(|call| self.answers[*call].is_none()))
    }

    /// Returns for each call whether it was a replay, or the status of its rejection.
    fn summarize_answers(&self) -> Vec<Result<bool, u16>> {
        let answers = self
            .answers
            .iter()
            .map(|answer| answer.as_ref().unwrap().as_ref());
        answers
            .map(|answer| {
                answer
                    .map(|request| request.is_replayed)
                    .map_err(Problem::get_status)
            })
            .collect()
    }
}

fn create_group_limit(max_pending_requests_per_group: usize) -> AdmissionLimits {
    AdmissionLimits {
        max_pending_requests_per_group,
        ..AdmissionLimits::default()
    }
}

#[test]
fn repeated_calls_join_the_proposal_in_flight_and_count_once() {
    let mut harness = Harness::new(create_group_limit(2));
    for (key, payload_bytes) in [("a", 1), ("a", 1), ("a", 2), ("b", 1), ("c", 1), ("b", 1)] {
        harness.submit_request(CallSize::Small, 0, key, payload_bytes);
    }
    assert!(harness.answers.iter().all(Option::is_none));
    assert_eq!(harness.run_until_idle().len(), 2);
    harness.submit_request(CallSize::Small, 0, "a", 1);
    assert_eq!(harness.run_until_idle().len(), 0);
    let expected = [
        Ok(false),
        Ok(true),
        Err(422),
        Ok(false),
        Err(429),
        Ok(true),
        Ok(true),
    ];
    assert_eq!(harness.summarize_answers(), expected);
}

#[test]
fn rejections_share_read_barriers_and_reach_no_log() {
    let mut harness = Harness::new(create_group_limit(0));
    (0..1000).for_each(|key| harness.submit_request(CallSize::Small, 0, key, 1));
    assert_eq!(
        (harness.run_until_idle().len(), harness.look_up_count),
        (0, 2)
    );
    assert_eq!(harness.summarize_answers(), [Err(429); 1000]);
}

#[test]
fn batches_of_large_payloads_put_one_of_them_ahead_of_other_groups() {
    let mut harness = Harness::new(AdmissionLimits::default());
    for (group_index, key) in
        (0..3).flat_map(|group_index| (0..45).map(move |key| (group_index, key)))
    {
        harness.submit_request(CallSize::Large, group_index, key, 1 << 20);
    }
    harness.submit_request(CallSize::Small, 3, "single", 2000);
    assert_eq!(harness.proposals.len(), 2);
    (0..20).for_each(|key| harness.submit_request(CallSize::Large, 3, key, 2000));
    assert_eq!(harness.proposals.len(), 22);
    let groups = harness.run_until_idle();
    assert_eq!(groups[1..22], ["group-3"; 21]);
    assert_eq!(harness.summarize_answers(), [Ok(false); 156]);
}

#[test]
fn failed_commit_fails_the_queued_requests_and_frees_their_capacity() {
    let mut harness = Harness::new(create_group_limit(3));
    let submit_all = |harness: &mut Harness| {
        for key in ["a", "b", "c", "c"] {
            harness.submit_request(CallSize::Large, 0, key, WINDOW_BYTES);
        }
    };
    submit_all(&mut harness);
    // The outcome is unknown: this proposal is committed all the same.
    let proposal = harness.proposals.pop_front().unwrap();
    harness.apply_commands(proposal.create_commands().collect());
    harness.acceptor.handle_commit(
        proposal,
        Err(Problem::new(ErrorCode::Unavailable, "timeout")),
        COMMIT_DURATION,
    );
    harness.collect_outputs();
    assert_eq!(harness.summarize_answers(), [Err(503); 4]);
    submit_all(&mut harness);
    harness.run_until_idle();
    assert_eq!(
        harness.summarize_answers()[4..],
        [Ok(true), Ok(false), Ok(false), Ok(true)]
    );
}

#[test]
fn large_payload_is_followed_by_a_pause_only_if_others_used_the_log() {
    let mut harness = Harness::new(AdmissionLimits::default());
    (0..3).for_each(|key| harness.submit_request(CallSize::Large, 0, key, 1 << 20));
    harness.submit_request(CallSize::Small, 1, "single", 2000);
    harness.proposals.swap(0, 1);
    harness.run_until_idle();
    assert_eq!(harness.pauses, [3 * COMMIT_DURATION]);
}

#[test]
fn large_payload_that_another_gateway_committed_meanwhile_is_not_replicated_again() {
    let [mut harness, mut other] = [(); 2].map(|()| Harness::new(AdmissionLimits::default()));
    for key in ["first", "second"] {
        harness.submit_request(CallSize::Large, 0, key, 1 << 20);
    }
    other.submit_request(CallSize::Large, 0, "second", 1 << 20);
    harness.apply_commands(other.proposals[0].create_commands().collect());
    let command_count = harness.command_count;
    harness.run_until_idle();
    assert_eq!(harness.command_count, command_count + 1);
    assert_eq!(harness.summarize_answers(), [Ok(false), Ok(true)]);
}

#[test]
fn later_commit_of_two_gateways_in_one_millisecond_is_replayed() {
    let mut harness = Harness::new(AdmissionLimits::default());
    harness.submit_request(CallSize::Small, 0, "key", 100);
    let first_proposals = mem::take(&mut harness.proposals);
    let second_acceptor = Acceptor::new(AdmissionLimits::default(), harness.store.get_reader());
    let first_acceptor = mem::replace(&mut harness.acceptor, second_acceptor);
    harness.submit_request(CallSize::Small, 0, "key", 100);
    harness.run_until_idle();
    (harness.acceptor, harness.proposals) = (first_acceptor, first_proposals);
    harness.run_until_idle();
    let is_replayed = |answer: Option<Answer>| answer.unwrap().unwrap().is_replayed;
    assert_eq!(
        Vec::from_iter(harness.answers.into_iter().map(is_replayed)),
        [true, false]
    );
}

#[test]
fn applied_command_replaces_the_barrier_of_its_own_call_only() {
    for (is_applied, expected) in [(true, vec![false, true]), (false, vec![true])] {
        let mut harness = Harness::new(AdmissionLimits::default());
        (0..2).for_each(|_| harness.submit_request(CallSize::Small, 0, "key", 100));
        let proposal = harness.proposals.pop_front().unwrap();
        harness.apply_commands(proposal.create_commands().collect());
        let committed = Committed {
            responses: harness.apply_commands(proposal.create_commands().collect()),
            is_applied,
        };
        (harness.acceptor).handle_commit(proposal, Ok(committed), COMMIT_DURATION);
        harness.collect_outputs();
        let barriers = Vec::from_iter(harness.look_ups.iter().map(LookUp::needs_barrier));
        assert_eq!(barriers, expected);
        harness.run_until_idle();
        assert_eq!(harness.summarize_answers(), [Ok(false), Ok(true)]);
    }
}

#[test]
fn request_counts_once_between_its_apply_and_the_end_of_its_proposal() {
    let mut harness = Harness::new(create_group_limit(2));
    harness.submit_request(CallSize::Small, 0, "a", 1);
    harness.apply_commands(harness.proposals[0].create_commands().collect());
    for key in ["b", "c"] {
        harness.submit_request(CallSize::Small, 0, key, 1);
    }
    harness.run_until_idle();
    assert_eq!(
        harness.summarize_answers(),
        [Ok(false), Ok(false), Err(429)]
    );
}

#[test]
fn failed_commit_of_a_large_payload_fails_no_queued_small_call() {
    let mut harness = Harness::new(AdmissionLimits::default());
    harness.submit_request(CallSize::Large, 0, "large", WINDOW_BYTES);
    (0..40).for_each(|key| harness.submit_request(CallSize::Small, 1, key, 40_000));
    let proposal = harness.proposals.pop_front().unwrap();
    let result = Err(Problem::from_unavailable("timeout"));
    (harness.acceptor).handle_commit(proposal, result, COMMIT_DURATION);
    harness.run_until_idle();
    assert_eq!(harness.summarize_answers()[1..], [Ok(false); 40]);
}

fn create_backfill_harness(max_pending_backfill_requests_per_group: usize) -> Harness {
    let mut harness = Harness::new(AdmissionLimits {
        max_pending_backfill_requests_per_group,
        ..create_group_limit(1)
    });
    harness.priority = Priority::Backfill;
    harness
}

#[test]
fn backfill_waits_for_capacity_in_order_until_its_deadline() {
    let mut harness = create_backfill_harness(1);
    for key in ["a", "b", "b", "c"] {
        harness.submit_request(CallSize::Small, 0, key, 1);
    }
    harness.run_until_idle();
    harness.fire_timer(ADMISSION_DEADLINE / 4);
    assert_eq!(harness.list_unanswered_calls(), [1, 2, 3]);
    harness.finish_request(0);
    harness.fire_timer(ADMISSION_DEADLINE / 2);
    assert_eq!(harness.list_unanswered_calls(), [3]);
    harness.fire_timer(ADMISSION_DEADLINE);
    assert_eq!(
        harness.summarize_answers(),
        [Ok(false), Ok(false), Ok(true), Err(429)]
    );
    assert!(!harness.is_timer_set);
}

#[test]
fn blocked_backfill_delays_no_retry_other_group_or_live_request() {
    let mut harness = create_backfill_harness(1);
    for (group_index, key) in [(0, "a"), (0, "blocked"), (0, "a"), (1, "a")] {
        harness.submit_request(CallSize::Small, group_index, key, 1);
        harness.run_until_idle();
    }
    // Even with the key of the blocked request.
    harness.priority = Priority::Normal;
    harness.submit_request(CallSize::Small, 0, "blocked", 1);
    harness.run_until_idle();
    assert_eq!(harness.list_unanswered_calls(), [1]);
    harness.fire_timer(ADMISSION_DEADLINE);
    assert_eq!(
        harness.summarize_answers(),
        [Ok(false), Ok(true), Ok(true), Ok(false), Ok(false)]
    );
}

#[test]
fn backfill_puts_one_small_window_ahead_of_a_live_request() {
    let mut harness = create_backfill_harness(10_000);
    (0..3000).for_each(|key| harness.submit_request(CallSize::Large, key % 3, key, 300));
    harness.priority = Priority::Normal;
    harness.submit_request(CallSize::Large, 3, "live", 300);
    let groups = harness.run_until_idle();
    let position = groups.iter().position(|group| group == "group-3").unwrap();
    assert!(position < WINDOW_BYTES / 2 / 600, "{position}");
    assert_eq!(harness.summarize_answers(), [Ok(false); 3001]);
}

#[test]
fn release_enters_the_log_in_smaller_parts_if_commits_are_short() {
    const PAYLOAD_BYTES: usize = 8 << 10;
    let mut harness = Harness::new(AdmissionLimits::default());
    for (call_size, commit_ms, expected_bytes) in [
        (CallSize::Small, 100, 2 * WINDOW_BYTES),
        (CallSize::Small, 20, WINDOW_BYTES),
        (CallSize::Small, 2, WINDOW_BYTES / 4),
        // The leader has moved away, and no small call has noticed.
        (CallSize::Large, 100, WINDOW_BYTES),
    ] {
        harness.commit_duration = Duration::from_millis(commit_ms);
        harness.submit_request(call_size, 0, harness.answers.len(), 100);
        harness.run_until_idle();
        for _ in 0..300 {
            harness.submit_request(CallSize::Large, 1, harness.answers.len(), PAYLOAD_BYTES);
        }
        let proposed_bytes = harness.proposals.len() * PAYLOAD_BYTES;
        assert!(
            (expected_bytes * 9 / 10..=expected_bytes).contains(&proposed_bytes),
            "{proposed_bytes} bytes at {commit_ms} ms"
        );
        harness.run_until_idle();
    }
}

#[test]
fn long_release_keeps_a_short_queue_in_the_log() {
    for queue_time_ms in [0, 1, 2, 5, 20] {
        let mut harness = Harness::new(AdmissionLimits::default());
        harness.commit_duration = Duration::from_millis(4);
        harness.submit_request(CallSize::Small, 0, "single", 100);
        harness.run_until_idle();
        harness.queue_time = Duration::from_millis(queue_time_ms);
        for key in 0..1000 {
            harness.submit_request(CallSize::Large, 1, key, 16 << 10);
        }
        harness.run_until_idle();
        // Half a window holds 32 requests, and its last proposal may exceed it.
        let request_count = harness.max_proposed_count;
        assert!(request_count <= 36, "{request_count} at {queue_time_ms} ms");
    }
}

#[test]
fn release_leaves_the_short_window_if_the_leader_moves_away() {
    let mut harness = Harness::new(AdmissionLimits::default());
    harness.commit_duration = Duration::from_millis(4);
    harness.submit_request(CallSize::Small, 0, "single", 100);
    harness.run_until_idle();
    for key in 0..1000 {
        harness.submit_request(CallSize::Large, 1, key, 16 << 10);
    }
    // The first commit is still short.
    harness.queue_delays.push_back(Duration::ZERO);
    (harness.queue_delays).extend([Duration::from_millis(140); 1000]);
    harness.run_until_idle();
    let request_count = harness.max_proposed_count;
    assert!(request_count > 128, "{request_count}");
}

#[test]
fn backfill_of_a_stalled_group_counts_once_before_its_proposal_ends() {
    let mut harness = create_backfill_harness(2);
    harness.report_stalled_groups(&[0]);
    harness.submit_request(CallSize::Small, 0, "a", 1);
    harness.apply_commands(harness.proposals[0].create_commands().collect());
    for key in ["b", "c"] {
        harness.submit_request(CallSize::Small, 0, key, 1);
    }
    harness.run_until_idle();
    assert_eq!(
        harness.summarize_answers(),
        [Ok(false), Ok(false), Err(429)]
    );
}

#[test]
fn backfill_counts_once_at_its_deadline() {
    let mut harness = create_backfill_harness(2);
    harness.submit_request(CallSize::Small, 0, "a", 1);
    harness.apply_commands(harness.proposals[0].create_commands().collect());
    harness.submit_request(CallSize::Small, 0, "b", 1);
    harness.fire_timer(ADMISSION_DEADLINE);
    assert_eq!(harness.summarize_answers(), [Ok(false); 2]);
}

#[test]
fn load_of_groups_does_not_count_for_others_while_they_are_reported_as_stalled() {
    let mut harness = Harness::new(AdmissionLimits {
        max_pending_requests: 100,
        max_pending_requests_per_group: 40,
        ..AdmissionLimits::default()
    });
    let count_admitted = |harness: &mut Harness, group_index, request_count| {
        let start = harness.answers.len();
        for key in start..start + request_count {
            harness.submit_request(CallSize::Large, group_index, key, 1);
        }
        harness.run_until_idle();
        let answers = harness.summarize_answers();
        answers[start..]
            .iter()
            .filter(|answer| answer.is_ok())
            .count()
    };
    harness.report_stalled_groups(&[]);
    assert_eq!(
        [0, 1, 2].map(|index| count_admitted(&mut harness, index, 40)),
        [40, 10, 3]
    );
    harness.report_stalled_groups(&[0, 1]);
    assert_eq!(count_admitted(&mut harness, 1, 1), 0);
    assert_eq!(count_admitted(&mut harness, 2, 37), 37);
    // The sum follows the stalled groups' load, without a new report.
    (0..40).for_each(|call| harness.finish_request(call));
    assert_eq!(count_admitted(&mut harness, 3, 40), 10);
    harness.report_stalled_groups(&[0, 1, 2]);
    assert_eq!(count_admitted(&mut harness, 3, 10), 10);
    harness.report_stalled_groups(&[]);
    assert_eq!(count_admitted(&mut harness, 3, 1), 0);
}

#[test]
fn uncommitted_load_of_a_stalled_group_does_not_count_for_others() {
    let mut harness = Harness::new(AdmissionLimits {
        max_pending_requests: 100,
        max_pending_requests_per_group: 50,
        ..AdmissionLimits::default()
    });
    harness.report_stalled_groups(&[0]);
    (0..100).for_each(|key| harness.submit_request(CallSize::Large, key / 50, key, 1));
    harness.run_until_idle();
    assert_eq!(harness.summarize_answers(), [Ok(false); 100]);
}

#[test]
#[should_panic(expected = "known issue: a look-up waits for all those of another token")]
fn known_issue_k40_repeated_key_waits_for_all_repetitions_of_another_token() {
    const REPETITION_COUNT: usize = 1000;
    let mut harness = Harness::new(AdmissionLimits::default());
    harness.apply_commands(vec![create_admin_token_command("other")]);
    for (index, count) in [(0, 1), (1, 1), (0, REPETITION_COUNT), (1, 1)] {
        harness.token_index = index;
        (0..count).for_each(|_| harness.submit_request(CallSize::Small, index, "key", 1));
        if harness.answers.len() <= 2 {
            harness.run_until_idle();
        }
    }
    while harness.answers.last().unwrap().is_none() {
        let look_up = harness.look_ups.pop_front().unwrap();
        let result = look_up.run(Ok(harness.store.get_reader()), &harness.manifest);
        harness.acceptor.handle_look_up(result);
        harness.collect_outputs();
    }
    assert!(
        harness.list_unanswered_calls().len() > REPETITION_COUNT / 2,
        "known issue: a look-up waits for all those of another token"
    );
}

#[test]
fn job_is_stored_although_its_first_command_has_no_effect() {
    let key = get_public_key(&derive_node_key("job"));
    let token = JobToken {
        job_key: key,
        publisher_key: key,
        token: String::new(),
    };
    let job = Arc::new(JobRecord {
        token,
        end_unix_ms: 1000,
        lifetime_ms: 1000,
    });
    for first_response in [Response::Unchanged, Response::Unauthorized] {
        let mut harness = Harness::new(AdmissionLimits::default());
        let mut requests = [0, 1, 2].map(|key| {
            let mut submission = harness.create_submission(0, key, 1);
            let mut request = submission.requests.remove(0).unwrap().request.unwrap();
            let choice = frostproof_store::RuleChoice::new(&job, Hash([0; 32]));
            request.job = Some((job.clone(), Box::new(choice)));
            request
        });
        if first_response == Response::Unchanged {
            requests[0].expiry = CommandExpiry {
                sequence: 0,
                running_ms: Some(0),
            };
        } else {
            Arc::make_mut(&mut requests[0].token).token_hash = Hash([0; 32]);
        }
        let (mut queue, reader) = (proposal::ProposalQueue::new(), harness.store.get_reader());
        for request in requests {
            queue.push_request(proposal::ProposalLane::SmallCall, request);
        }
        let proposal =
            (queue.poll_proposal().unwrap()).authorize_requests(&harness.authorizer, &reader);
        let commands = Vec::from_iter(proposal.create_commands());
        let sizes = Vec::from_iter(commands.iter().map(|command| command.encode().len()));
        assert_eq!(
            harness.apply_commands(commands),
            [first_response, Response::Applied, Response::Applied]
        );
        assert!(reader.has_job(&job));
        assert!(sizes[2] < sizes[1], "the third command repeats the job");
    }
}
