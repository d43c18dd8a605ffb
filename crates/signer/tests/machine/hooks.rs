//! The interception points that the lab relies on.

use std::{sync::mpsc, time::Duration};

use frostproof_protocol::{Canonical, Hash};
use frostproof_signer::{Actions, Cause, Hooks, Output, Signer, Time};

use super::*;

/// Reports the package hash of each envelope, and delays the envelope by one second.
struct DelayingRecorder {
    package_hashes: mpsc::Sender<Hash>,
    delayed: Option<(Duration, Output)>,
}

impl Hooks<Signer> for DelayingRecorder {
    fn intercept_output(
        &mut self,
        now: Time,
        output: Output,
        cause: Option<Cause<'_>>,
        actions: &mut Actions<Signer>,
    ) {
        let Some(Cause::Round(round)) = cause else {
            return actions.outputs.push_back(output);
        };
        assert_eq!(
            round.commitment.identifier,
            round.group.descriptor.members[0].identifier
        );
        self.package_hashes
            .send(round.package.compute_hash())
            .unwrap();
        self.delayed = Some((now.monotonic + Duration::from_secs(1), output));
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.delayed.as_ref().map(|delayed| delayed.0)
    }

    fn handle_timeout(&mut self, _now: Time, actions: &mut Actions<Signer>) {
        actions.outputs.push_back(self.delayed.take().unwrap().1);
    }
}

#[test]
fn hook_sees_and_delays_envelope() {
    let (package_hashes, recorded_hashes) = mpsc::channel();
    let hooks = DelayingRecorder {
        package_hashes,
        delayed: None,
    };
    let mut harness = Harness::connect(create_peers(1), 0, SignerOptions::default(), hooks);
    harness.announce_leader(0, 1);
    let request = harness.create_request(0, "a");
    harness.queue_request(0, &request);
    harness.run_until_idle();
    assert_eq!(harness.replies, []);
    let recorded_hash = recorded_hashes.try_recv().unwrap();
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(
        expect_share(&harness.replies[0]).body.package_hash,
        recorded_hash
    );
}
