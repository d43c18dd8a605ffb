//! Draws behaviors for at most f signers and for all but one coordinator.

use frostproof_protocol::{ManifestDocument, Name};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::plan::{Plan, choose_item};
use crate::adversary::BehaviorEntry;

pub(super) fn draw_behaviors(
    rng: &mut StdRng,
    plan: &Plan,
    document: &ManifestDocument,
) -> Vec<BehaviorEntry> {
    let signers = Vec::from_iter(document.signers.iter().map(|entry| &entry.name));
    let coordinators = Vec::from_iter(document.coordinators.iter().map(|entry| &entry.name));
    let fault_tolerance = plan.dealer.member_count - usize::from(plan.dealer.threshold);
    let mut sample_names = |names: &[&Name], max_count: usize| -> Vec<Name> {
        let count = rng.random_range(0..=2 * max_count).min(max_count);
        names.sample(rng, count).copied().cloned().collect()
    };
    let faulty_signers = sample_names(&signers, fault_tolerance);
    let faulty_coordinators = sample_names(&coordinators, coordinators.len() - 1);

    let mut assignments = Vec::new();
    if let [first, second, ..] = &faulty_signers[..] {
        match rng.random_range(0..6) {
            0 => assignments.extend([(first, second), (second, first)].map(|(node, partner)| {
                (
                    node,
                    json!({"behavior": "cancelling_share", "partner": partner}),
                )
            })),
            1 => assignments.extend([first, second].map(|node| {
                (
                    node,
                    json!({"behavior": "hidden_cheater", "cheater": first, "accomplice": second}),
                )
            })),
            2 => assignments.extend(faulty_signers.iter().map(|node| {
                (
                    node,
                    json!({"behavior": "sequential_colluder", "colluders": faulty_signers}),
                )
            })),
            _ => {}
        }
    }
    for node in &faulty_signers {
        let is_colluder = assignments.iter().any(|(other, _)| *other == node);
        for _ in usize::from(is_colluder)..rng.random_range(1..=2) {
            assignments.push((node, draw_signer_behavior(rng, &faulty_coordinators)));
        }
    }
    for node in &faulty_coordinators {
        for _ in 0..rng.random_range(1..=3) {
            assignments.push((node, draw_coordinator_behavior(rng)));
        }
    }
    if rng.random_bool(0.3) {
        assignments.push((choose_item(rng, &signers), draw_slow_behavior(rng)));
    }

    let create_entry = |(node, mut entry): (&Name, Value)| {
        entry["node"] = json!(node);
        entry["probability"] = json!(choose_item(rng, &[0.2, 0.6, 1.0, 1.0, 1.0]));
        if rng.random_bool(0.2) {
            entry["start_ms"] = json!(rng.random_range(0..plan.heal_time.as_millis() as u64));
        }
        if rng.random_bool(0.1) {
            entry["group"] = json!(document.groups[0].id);
        }
        serde_json::from_value(entry).expect("the entry names a behavior and its fields")
    };
    assignments.into_iter().map(create_entry).collect()
}

fn draw_slow_behavior(rng: &mut StdRng) -> Value {
    json!({"behavior": "slow", "delay_ms": choose_item(rng, &[20, 150, 1200]), "jitter_ms": 50})
}

fn draw_signer_behavior(rng: &mut StdRng, faulty_coordinators: &[Name]) -> Value {
    match rng.random_range(0..20) {
        0..7 => json!({"behavior": "invalid_share", "undecodable": rng.random_bool(0.2)}),
        7..9 => json!({"behavior": "decoy_proof", "accomplice": faulty_coordinators.choose(rng)}),
        9 | 10 => json!({"behavior": "silent", "phase": choose_item(rng, &["share", "all"])}),
        11 => json!({"behavior": "accusation_flood", "repeat_count": 2}),
        12 => draw_slow_behavior(rng),
        _ => json!({"behavior": choose_item(rng, &[
            "decline",
            "false_accuser",
            "forged_envelope",
            "forged_header",
            "ignore_case",
            "invalid_commitment",
            "invented_package_hash",
        ])}),
    }
}

fn draw_coordinator_behavior(rng: &mut StdRng) -> Value {
    match rng.random_range(0..18) {
        0..3 => json!({
            "behavior": "equivocate",
            "round_count": choose_item(rng, &[None, Some(1)]),
        }),
        3 | 4 => json!({
            "behavior": "altered_commitments",
            "defect": choose_item(
                rng,
                &["missing", "replaced", "replayed", "repeated", "unsorted", "surplus"],
            ),
        }),
        5 => json!({
            "behavior": "unauthorized_message",
            "authorization": choose_item(rng, &["other_statement", "own_key", "other_group"]),
        }),
        6 => json!({"behavior": "replay_authorization", "interval_ms": 700}),
        7 => json!({"behavior": "slow_result", "delay_ms": choose_item(rng, &[80, 2000])}),
        8..11 => json!({"behavior": "reuse_round_id", "other_group": rng.random_bool(0.3)}),
        _ => json!({"behavior": choose_item(rng, &[
            "drop_request",
            "false_failure_report",
            "hide_share",
            "invalid_signature",
            "late_equivocation",
            "replay_all_groups",
            "wrong_challenge",
        ])}),
    }
}
