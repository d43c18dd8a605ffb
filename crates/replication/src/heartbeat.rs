//! What every replica tells every other one, apart from Raft.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::types::{LogId, Vote};

/// A fifth of the default `min_failure_timeout`, so that one late heartbeat means nothing.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat {
    /// By the sender's monotonic clock.
    pub sent_at_us: u64,
    /// The receiver's latest `sent_at_us`, plus the time since it arrived. `None` if the sender
    /// does not hear the receiver.
    pub echo_us: Option<u64>,
    /// How many of the receiver's recent heartbeats needed a retransmission.
    pub loss_count: u32,
    pub state: ReplicaState,
    /// Empty unless the receiver is the sender's leader.
    pub follower_report: Bytes,
    /// `None` from release 0.3.0. It travels in `Request::PlacementHeartbeat`.
    #[borsh(skip)]
    pub placement: Option<PlacementReport>,
}

/// What the others need to compute a request's wait if the sender led.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PlacementReport {
    /// The part of `delay_us` that is the least round trip to a majority.
    pub quorum_round_trip_us: u32,
    /// What even the shortest recent round trip to a majority exceeds that by. Zero on a follower.
    pub round_trip_increase_us: u32,
    /// `None` if the application could not work under this leader.
    pub signing_delay_us: Option<u32>,
    pub preference_us: u32,
    /// It has not just recovered, and has not lost the leadership too recently.
    pub is_stable: bool,
    pub calls: CallSample,
}

/// The calls that the sender has received since its last heartbeat.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CallSample {
    pub call_count: u32,
    /// By node id: what that replica is farther from each call's client than the nearest one is.
    pub delay_sums_us: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplicaState {
    pub vote: Vote,
    pub last_log_id: Option<LogId>,
    /// Entries below this index are committed.
    pub committed_end_index: u64,
    /// The replica leads a majority or recently did, or it reaches such a leader. `false` counts as
    /// a pre-vote for every replica whose log is at least as new.
    pub has_leader: bool,
    /// The replica is a voter that reaches a majority, and its disk is not blocked.
    pub can_lead: bool,
    /// What the replica's links and disk add to a commit. `None` until enough samples exist.
    pub delay_us: Option<u64>,
    /// `delay_us` was an outlier among the replicas within the last second.
    pub is_slow: bool,
    /// The replica has just started or returned from an outage, so the application's peers may not
    /// have dialed it again.
    pub has_just_returned: bool,
}

impl ReplicaState {
    pub fn get_delay(&self) -> Option<Duration> {
        self.delay_us.map(Duration::from_micros)
    }
}
