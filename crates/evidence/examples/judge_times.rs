//! Prints the median time of each step of judging a 10-of-15 share with a 300-byte message.

use std::{hint::black_box, time::Instant};

use frostproof_evidence::{PackageJudge, fixture::Fixture, judge_share, verify_exclusion};

fn print_median_time<T>(step: &str, run_step: impl Fn() -> T) {
    let mut durations = [(); 501].map(|()| {
        let started_at = Instant::now();
        black_box(run_step());
        started_at.elapsed()
    });
    durations.sort();
    println!("{step}: {} µs", durations[durations.len() / 2].as_micros());
}

fn main() {
    let fixture = Fixture::new(1, 15, 10, 15);
    let round = fixture.create_round("group-0", 0..10, &[b'm'; 300], 1);
    let bundle = round.create_bundle(round.create_invalid_proof(3));
    let mut forged_proof = bundle.proof.clone();
    forged_proof.envelope.body.share.0[0] ^= 1;
    let parse_package = || PackageJudge::new(&round.group, &round.package).unwrap();
    let judge = parse_package();

    print_median_time("parse the package", parse_package);
    print_median_time("judge one envelope", || judge.judge(&bundle.proof.envelope));
    print_median_time("judge a proof", || judge_share(&round.group, &bundle.proof));
    print_median_time("reject a forged envelope", || {
        judge_share(&round.group, &forged_proof)
    });
    print_median_time("verify a bundle", || {
        verify_exclusion(&fixture.manifest, &bundle)
    });
}
