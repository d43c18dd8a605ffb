use super::*;

#[test]
fn seed_replays_exactly() {
    let run_all = || run_seeds(0..40, 2, |seed| run_seed(seed, false)).unwrap();
    let (first, second) = (run_all(), run_all());
    assert_eq!(first.trace_hash, second.trace_hash);
    assert_eq!(first.counters, second.counters);
    assert_ne!(run_seed(0, false).trace_hash, run_seed(1, false).trace_hash);
}

#[test]
fn quick_seeds_pass_and_reach_rare_branches() {
    let mut summary = run_seeds(0..400, 4, |seed| run_seed(seed, false)).unwrap();
    assert_eq!(summary.failure_count, 0, "{summary}");
    for name in crate::adversary::Behavior::NAMES {
        let has_acted = (summary.counters.0).contains_key(&format!("behavior: {name}"));
        assert!(has_acted, "{name} acted in no seed");
    }
    let mut missing_names = vec![
        "attempt: fallback",
        "attempt: probe",
        "case answer: Equivocation",
        "checked: P4Attempts",
        "checked: P4Selection",
        "checked: deletions",
        "checked: objections",
        "commit: ban, Applied",
        "commit: case dismissed",
        "commit: edition, Conflict",
        "commit: refusal by edition, Applied",
        "commit: refusal by edition, Conflict",
        "edition: not verified",
        "edition: rejection with 403",
        "commit: exclude, Applied",
        "commit: exclude, Unchanged",
        "commit: finish, Unchanged",
        "commit: prune, Unchanged",
        "commit: save answers, Applied",
        "commit: submit, Unchanged",
        "commit: tick, Unchanged",
        "decline: BannedCoordinator",
        "decline: ExcludedMember",
        "decline: IssuerUnavailable",
        "decline: UnknownCommitment",
        "fault: lasting partition",
        "fault: suspension, Gateway",
        "gateway: forwarding",
        "gateway: invalid result",
        "gateway: rejected submission",
        "link: replaced while open",
        "log: commit for a deposed leader",
        "log: proposal lost",
        "log: term started with an open case",
        "log: two leaders at once",
        "note: attempts for which S2 required a cheater",
        "note: requests refused as cancelled",
        "note: requests refused as policy_declined",
        "revocation: concurrent call answered",
        "revocation: concurrent call rejected",
        "revocation: later call rejected",
        "seed: 10-of-15",
        "signer: nonces dropped on a clock jump",
        "submission: 429",
        "submission: 503",
        "witness: gate stays closed",
        "witness: running gateway stopped",
    ];
    // Any change to a state machine draws other runs, and under 1% of them reach the rarest branches.
    let mut further_summaries = (4..30).map(|index| {
        run_seeds(100 * index..100 * (index + 1), 4, |seed| {
            run_seed(seed, false)
        })
        .unwrap()
    });
    loop {
        missing_names.retain(|name| !summary.counters.0.contains_key(*name));
        if missing_names.is_empty() {
            return;
        }
        summary = (further_summaries.next())
            .unwrap_or_else(|| panic!("no seed reached {missing_names:?}"));
        assert_eq!(summary.failure_count, 0, "{summary}");
    }
}

#[test]
fn first_isolation_seeds_pass() {
    let summary = run_seeds(0..8, 4, |seed| run_isolation_seed(seed, false)).unwrap();
    assert_eq!(summary.failure_count, 0, "{summary}");
}

#[test]
fn needed_cheater_spoils_at_most_three_attempts_of_a_request() {
    let summary = run_seeds(0..40, 4, |seed| run_needed_cheater_seed(seed, false)).unwrap();
    assert_eq!(summary.failure_count, 0, "{summary}");
    assert!(summary.counters.0["checked: P4Spoiled"] > 40, "{summary}");
    let replay = run_seeds(0..40, 2, |seed| run_needed_cheater_seed(seed, false)).unwrap();
    assert_eq!(replay.trace_hash, summary.trace_hash);
}

#[test]
fn rollback_phase_fails_only_without_the_witnesses_checkpoints() {
    let count_failures = |are_checkpoints_reported| {
        let run_phase = |seed| {
            let mut simulation = Simulation::new(seed, false);
            let mut phase = simulation.create_rollback_phase();
            phase.are_checkpoints_reported = are_checkpoints_reported;
            phase.run_until_verdict().err()
        };
        let failures = Vec::from_iter((0..40).filter_map(run_phase));
        assert!(
            failures
                .iter()
                .all(|failure| failure.contains("serves without entry")),
            "{failures:?}"
        );
        failures.len()
    };
    assert_eq!(count_failures(true), 0);
    assert!(count_failures(false) >= 20);
}
