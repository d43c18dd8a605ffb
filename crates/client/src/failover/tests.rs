//! Failover in virtual time, against modelled gateways.

use futures::{FutureExt, future::join_all};
use tokio::time::sleep;

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(2);
const SIGNING_TIME: Duration = Duration::from_millis(90);
const SUBMISSION: CallProfile = CallProfile {
    is_idempotent: true,
    body_bytes: 0,
    is_repeated_poll: false,
    is_retry: false,
};

#[derive(Clone, Copy, PartialEq)]
enum State {
    Working,
    Silent,
    /// Answers probes with 503, and holds calls.
    Leaderless,
    /// Answers probes and calls with 503.
    Unavailable,
    Throttling,
    /// Ready, but its link to the leader is so slow that calls time out.
    Degraded,
}

struct Cluster {
    states: Arc<Mutex<Vec<State>>>,
    probe_count: Arc<AtomicU64>,
    failover: Failover,
}

impl Cluster {
    fn new() -> Self {
        let states = Arc::new(Mutex::new(vec![State::Working; 5]));
        let probe_count = Arc::new(AtomicU64::new(0));
        let (probed_states, counter) = (states.clone(), probe_count.clone());
        let failover = Failover::new(5, DEFAULT_RESPONSE_TIMEOUT, move |index| {
            counter.fetch_add(1, Ordering::Relaxed);
            let state = probed_states.lock().unwrap()[index];
            let delay = match state {
                State::Silent => DEFAULT_RESPONSE_TIMEOUT,
                _ => ROUND_TRIP,
            };
            let outcome = match state {
                State::Working | State::Throttling => ProbeOutcome::Ready {
                    leader_round_trip: Duration::ZERO,
                    gateway_id: None,
                },
                State::Degraded => ProbeOutcome::Ready {
                    leader_round_trip: Duration::from_millis(260),
                    gateway_id: None,
                },
                State::Leaderless | State::Unavailable => ProbeOutcome::Unready,
                State::Silent => ProbeOutcome::TimedOut,
            };
            sleep(delay).map(move |()| outcome).boxed()
        });
        Self {
            states,
            probe_count,
            failover,
        }
    }

    async fn create_warm() -> Self {
        let cluster = Self::new();
        cluster.measure_added_wait_ms(SUBMISSION).await;
        cluster
    }

    fn set_states(&self, indexes: std::ops::Range<usize>, state: State) {
        self.states.lock().unwrap()[indexes].fill(state);
    }

    async fn execute_call(&self, profile: CallProfile, duration: Duration) {
        let get_state = |index: usize| self.states.lock().unwrap()[index];
        let send = |index, response_timeout| async move {
            if get_state(index) == State::Throttling {
                return AttemptOutcome::Throttled(Duration::from_secs(10));
            }
            if get_state(index) == State::Unavailable {
                sleep(ROUND_TRIP).await;
                return AttemptOutcome::Unavailable(Duration::from_secs(1));
            }
            let _ = tokio::time::timeout(response_timeout, async {
                while get_state(index) == State::Leaderless {
                    sleep(Duration::from_millis(1)).await;
                }
            })
            .await;
            sleep(duration).await;
            if get_state(index) == State::Working {
                return AttemptOutcome::Final(());
            }
            sleep(response_timeout).await;
            AttemptOutcome::TimedOut
        };
        self.failover.execute(profile, send).await;
    }

    async fn measure_added_wait_ms(&self, profile: CallProfile) -> u128 {
        let started_at = Instant::now();
        self.execute_call(profile, SIGNING_TIME).await;
        (started_at.elapsed() - SIGNING_TIME).as_millis()
    }
}

#[tokio::test(start_paused = true)]
async fn call_is_hedged_once_past_two_lost_gateways() {
    for state in [State::Silent, State::Leaderless] {
        let cluster = Cluster::create_warm().await;
        cluster.set_states(0..2, state);
        let added_wait_ms = cluster.measure_added_wait_ms(SUBMISSION).await;
        assert!((60..90).contains(&added_wait_ms), "{added_wait_ms}");
        assert_eq!(cluster.measure_added_wait_ms(SUBMISSION).await, 0);
        assert_eq!(cluster.failover.get_hedge_count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_call_leaves_a_gateway_whose_link_to_the_leader_has_degraded() {
    for (degraded_count, expected_count) in [(2, 1), (5, 0)] {
        let cluster = Cluster::create_warm().await;
        cluster.set_states(0..degraded_count, State::Degraded);
        let call = cluster.execute_call(SUBMISSION, SIGNING_TIME);
        let result = tokio::time::timeout(RANK_REFRESH_INTERVAL + SIGNING_TIME * 2, call).await;
        assert_eq!(result.is_ok(), expected_count == 1);
        assert_eq!(cluster.failover.get_hedge_count(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn new_client_leaves_a_gateway_that_never_answers() {
    let cluster = Cluster::new();
    cluster.set_states(0..2, State::Silent);
    assert_eq!(cluster.measure_added_wait_ms(SUBMISSION).await, 20);
}

#[tokio::test(start_paused = true)]
async fn large_call_of_a_new_client_goes_only_to_the_nearest_gateway_that_answers() {
    let ready = ProbeOutcome::Ready {
        leader_round_trip: Duration::ZERO,
        gateway_id: None,
    };
    for (outcome, expected_time_ms) in [(ready, 60), (ProbeOutcome::Unready, 90)] {
        let failover = Failover::new(3, DEFAULT_RESPONSE_TIMEOUT, move |index| {
            let (delay_ms, outcome) =
                [(3000, ProbeOutcome::TimedOut), (90, outcome), (60, outcome)][index];
            (sleep(Duration::from_millis(delay_ms)).map(move |()| outcome)).boxed()
        });
        let profile = CallProfile {
            body_bytes: MAX_QUICKLY_HEDGED_BYTES + 1,
            ..SUBMISSION
        };
        let (started_at, attempts) = (Instant::now(), Mutex::new(Vec::new()));
        let send = |index, _| {
            (attempts.lock().unwrap()).push((index, started_at.elapsed().as_millis()));
            sleep(SIGNING_TIME).map(AttemptOutcome::Final)
        };
        failover.execute(profile, send).await;
        let expected_index = if outcome == ready { 2 } else { 1 };
        assert_eq!(
            attempts.into_inner().unwrap(),
            [(expected_index, expected_time_ms)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn new_client_that_starts_during_an_election_leaves_the_lost_leader() {
    let cluster = Cluster::new();
    cluster.set_states(0..1, State::Silent);
    cluster.set_states(1..5, State::Leaderless);
    let elect = sleep(Duration::from_millis(10)).map(|()| cluster.set_states(1..5, State::Working));
    let (added_wait_ms, ()) = tokio::join!(cluster.measure_added_wait_ms(SUBMISSION), elect);
    assert!(added_wait_ms < 90, "{added_wait_ms}");
}

#[tokio::test(start_paused = true)]
async fn calls_follow_an_election_whatever_the_survivors_answered_meanwhile() {
    for state in [State::Leaderless, State::Unavailable] {
        for (is_warm, call_count) in [(false, 1), (false, 200), (true, 1), (true, 200)] {
            let cluster = match is_warm {
                true => Cluster::create_warm().await,
                false => Cluster::new(),
            };
            cluster.set_states(0..2, State::Silent);
            cluster.set_states(2..5, state);
            let elect = sleep(Duration::from_millis(400))
                .map(|()| cluster.set_states(2..5, State::Working));
            let calls = (0..call_count).map(async |index| {
                sleep(Duration::from_millis(index)).await;
                cluster.measure_added_wait_ms(SUBMISSION).await
            });
            let (added_waits_ms, ()) = tokio::join!(join_all(calls), elect);
            let longest_ms = added_waits_ms.into_iter().max().unwrap();
            // A survivor that holds the call needs no probe after the election.
            let limit_ms = if state == State::Leaderless { 402 } else { 480 };
            assert!(
                longest_ms <= limit_ms,
                "{is_warm}, {call_count}: {longest_ms}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn ready_gateway_that_fails_every_call_gets_one_early_retry() {
    let cluster = Cluster::create_warm().await;
    let attempt_count = AtomicU64::new(0);
    let send = async |_, _| {
        attempt_count.fetch_add(1, Ordering::Relaxed);
        AttemptOutcome::<()>::Unavailable(Duration::from_secs(10))
    };
    let call = cluster.failover.execute(SUBMISSION, &send);
    tokio::time::timeout(Duration::from_secs(9), call)
        .await
        .unwrap_err();
    assert_eq!(attempt_count.into_inner(), 2 * 5);
}

#[tokio::test(start_paused = true)]
async fn long_wait_at_a_working_gateway_costs_few_probes_and_no_hedge() {
    let cluster = Cluster::new();
    cluster
        .execute_call(SUBMISSION, Duration::from_secs(2))
        .await;
    assert!((10..40).contains(&cluster.probe_count.load(Ordering::Relaxed)));
    assert_eq!(cluster.failover.get_hedge_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn large_body_is_hedged_later_and_a_call_that_is_not_idempotent_never() {
    let large = CallProfile {
        body_bytes: 8 << 20,
        ..SUBMISSION
    };
    for (profile, expected_ms) in [(large, 600..800), (CallProfile::default(), 3000..3200)] {
        let cluster = Cluster::create_warm().await;
        cluster.set_states(0..1, State::Silent);
        assert!(expected_ms.contains(&cluster.measure_added_wait_ms(profile).await));
    }
}

#[tokio::test(start_paused = true)]
async fn upload_is_hedged_after_a_hang_but_not_after_a_lost_probe() {
    let upload = CallProfile {
        body_bytes: 8 << 20,
        ..SUBMISSION
    };
    for (silence_seconds, expected_hedge_count) in [(2, 0), (12, 1)] {
        let cluster = Cluster::create_warm().await;
        let interrupt_gateway = async {
            sleep(Duration::from_secs(10)).await;
            cluster.set_states(0..1, State::Silent);
            sleep(Duration::from_secs(silence_seconds)).await;
            cluster.set_states(0..1, State::Working);
        };
        let call = cluster.execute_call(upload, Duration::from_secs(60));
        tokio::join!(call, interrupt_gateway);
        assert_eq!(cluster.failover.get_hedge_count(), expected_hedge_count);
    }
}

#[tokio::test(start_paused = true)]
async fn no_hedge_while_every_gateway_is_silent() {
    let cluster = Cluster::create_warm().await;
    cluster.set_states(0..5, State::Silent);
    let call = cluster.execute_call(SUBMISSION, SIGNING_TIME);
    tokio::time::timeout(Duration::from_secs(60), call)
        .await
        .unwrap_err();
    assert_eq!(cluster.failover.get_hedge_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn only_a_lost_gateway_is_left_until_retry_after_has_passed() {
    let cluster = Cluster::create_warm().await;
    cluster.set_states(0..1, State::Throttling);
    assert!(
        cluster
            .execute_call(SUBMISSION, SIGNING_TIME)
            .now_or_never()
            .is_none()
    );
    cluster.set_states(0..1, State::Silent);
    let added_wait_ms = cluster.measure_added_wait_ms(SUBMISSION).await;
    assert!((310..400).contains(&added_wait_ms), "{added_wait_ms}");
    assert_eq!(cluster.failover.get_hedge_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn hedges_stay_within_their_budget() {
    let cluster = Cluster::create_warm().await;
    cluster.set_states(0..2, State::Silent);
    join_all((0..2000).map(|_| cluster.execute_call(SUBMISSION, SIGNING_TIME))).await;
    assert_eq!(cluster.failover.get_hedge_count(), 16 + 2000 / 20);
}

#[tokio::test(start_paused = true)]
async fn uploads_leave_a_silent_gateway_after_the_hedges_are_spent() {
    let upload_time = Duration::from_secs(100);
    for (state, expected_attempt_count) in [(State::Working, 1), (State::Silent, 2)] {
        let cluster = Cluster::create_warm().await;
        cluster.set_states(0..1, state);
        let count_attempts = async |_| {
            let attempt_count = AtomicU64::new(0);
            let send = |index, _| {
                attempt_count.fetch_add(1, Ordering::Relaxed);
                let is_hung = index == 0 && state == State::Silent;
                sleep(if is_hung { MAX_TIMEOUT } else { upload_time }).map(AttemptOutcome::Final)
            };
            cluster.failover.execute(SUBMISSION, send).await;
            attempt_count.into_inner()
        };
        let timeout = upload_time + 3 * DEFAULT_RESPONSE_TIMEOUT;
        let attempt_counts = tokio::time::timeout(timeout, join_all((0..200).map(count_attempts)));
        assert_eq!(
            attempt_counts.await.unwrap().into_iter().max(),
            Some(expected_attempt_count)
        );
    }
}
