//! Each promise fails on a history that breaks it.

use std::{collections::BTreeMap, sync::Arc};

use base64::{Engine, engine::general_purpose::STANDARD};
use ed25519_dalek::Signer;
use frostproof_evidence::{
    encode_bundle_json,
    fixture::{Fixture, FixtureRound, derive_node_key},
};
use frostproof_protocol::{
    EquivocationProof, Evidence, ExclusionBundle, Hash, Manifest, MemberMask, Name, Point,
    RequestId, RoundId, Signed, get_public_key,
};

use super::{Promise::*, *};
use crate::{
    history::{HistoryEvent, Reply, RequestState},
    load::build_message,
    records::*,
};

const REQUEST_ID: RequestId = RequestId([7; 16]);
const OBSERVED_MS: u64 = 1000;
const EXCLUDED_MS: u64 = 1200;

/// `signer-0` cheats in `group-0` and is excluded. The request of `group-1`, whose members are
/// `signer-15` to `signer-29`, is signed.
struct TestHistory {
    history: RunHistory,
    round: FixtureRound,
}

fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

fn sign_message(key_name: &str) -> Option<String> {
    let signature = derive_node_key(key_name).sign(&build_message("key", 300));
    Some(STANDARD.encode(signature.to_bytes()))
}

impl TestHistory {
    fn new() -> Self {
        let fixture = Fixture::new(2, 30, 10, 15);
        let mut document = fixture.manifest.get_document().clone();
        document.groups[1].group_key = get_public_key(&derive_node_key("group-1"));
        let mut test = Self {
            history: RunHistory {
                manifest: Arc::new(Manifest::new(document).unwrap()),
                conditions: Conditions::default(),
                client_events: Vec::new(),
                records: BTreeMap::new(),
                final_state: FinalState::default(),
            },
            round: fixture.create_round("group-0", 0..10, &build_message("other", 300), 1),
        };
        for (group, key) in [("group-0", "other"), ("group-1", "key")] {
            test.history.client_events.push(HistoryEvent::Sent {
                unix_ms: 0,
                group: group.to_owned(),
                key: key.to_owned(),
                payload_bytes: 300,
            });
        }
        test.add_reply(|_| ());
        test.history.final_state.requests.push(StoredRequest {
            id: REQUEST_ID,
            group: parse_name("group-1"),
            idempotency_key: Some("key".to_owned()),
            state: RequestState::Signed,
            signature: sign_message("group-1"),
            code: None,
        });
        test.add_behavior("signer-0", "invalid_share");
        test.add_envelope("signer-0", 1).injected_invalid = true;
        test.add_envelope("signer-1", 1);
        let observation = InvalidShareRecord {
            unix_ms: OBSERVED_MS,
            group: parse_name("group-0"),
            request_id: REQUEST_ID,
            round_id: test.format_round(1),
            package_hash: Hash([1; 32]),
            member: parse_name("signer-0"),
        };
        test.get_records("coordinator-0")
            .invalid_shares
            .push(observation);
        for index in 1..=6 {
            let case = CaseRecord {
                unix_ms: OBSERVED_MS + 10,
                group: parse_name("group-0"),
                request_id: REQUEST_ID,
                round_id: test.format_round(1),
                case_id: Hash([2; 32]),
                accused: parse_name("signer-0"),
                answer: RecordedAnswer::Accuse,
            };
            test.get_records(&format!("signer-{index}"))
                .cases
                .push(case);
        }
        test.add_attempt("coordinator-0", OBSERVED_MS + 1, 1);
        test.add_attempt("coordinator-0", OBSERVED_MS + 2, 1);
        test.exclude_member(0, |_| ());
        test
    }

    fn format_round(&self, counter: u64) -> String {
        format_round_id(&RoundId {
            counter,
            ..self.round.package.round_id
        })
    }

    fn get_records(&mut self, node: &str) -> &mut NodeRecords {
        self.history.records.entry(node.to_owned()).or_default()
    }

    fn get_stored_request(&mut self) -> &mut StoredRequest {
        &mut self.history.final_state.requests[0]
    }

    fn add_behavior(&mut self, node: &str, behavior: &str) {
        let behaviors = &mut self.history.conditions.behaviors;
        behaviors.insert(node.to_owned(), [behavior.to_owned()].into());
    }

    fn add_reply(&mut self, alter: impl FnOnce(&mut Reply)) {
        let mut reply = Reply {
            status: 200,
            id: Some(REQUEST_ID.to_string()),
            state: Some(RequestState::Signed),
            signature: sign_message("group-1"),
            ..Reply::default()
        };
        alter(&mut reply);
        self.history.client_events.push(HistoryEvent::Received {
            unix_ms: 1,
            key: "key".to_owned(),
            gateway_index: 0,
            reply,
        });
    }

    /// Leaves an acknowledgement without a result as the only reply.
    fn make_request_pending(&mut self) {
        self.history.client_events.pop();
        self.add_reply(|reply| {
            (reply.state, reply.signature) = (Some(RequestState::Pending), None)
        });
        let stored = self.get_stored_request();
        (stored.state, stored.signature) = (RequestState::Pending, None);
    }

    fn add_envelope(&mut self, node: &str, counter: u8) -> &mut EnvelopeRecord {
        self.get_records(node)
            .push_record(Record::Audit(AuditRecord {
                group: parse_name("group-0"),
                statement_hash: Hash([3; 32]),
            }));
        let envelope = EnvelopeRecord {
            unix_ms: 0,
            group: parse_name("group-0"),
            request_id: REQUEST_ID,
            round_id: self.format_round(counter.into()),
            package_hash: Hash([counter; 32]),
            statement_hash: Hash([3; 32]),
            message_hash: Hash::digest(&self.round.package.message),
            hiding_commitment: Point([counter; 32]),
            binding_commitment: Point([!counter; 32]),
            injected_invalid: false,
        };
        self.get_records(node).envelopes.push_mut(envelope)
    }

    /// Selects the ten members of `group-0` from `first_index` on.
    fn add_attempt(&mut self, node: &str, unix_ms: u64, first_index: usize) -> &mut AttemptRecord {
        let mut round_id = self.round.header.body.round_id;
        round_id.coordinator_key = frostproof_protocol::get_public_key(&derive_node_key(node));
        round_id.counter = unix_ms;
        let attempt = AttemptRecord {
            unix_ms,
            group: parse_name("group-0"),
            request_id: REQUEST_ID,
            round_id: format_round_id(&round_id),
            members: self.round.group.member_names[first_index..][..10].to_vec(),
            usable_mask: MemberMask::from_bits(0x7fff),
            kind: "retry".to_owned(),
        };
        self.get_records(node).attempts.push_mut(attempt)
    }

    /// Excludes the participant at `index`, on a bundle that is valid until it is altered.
    fn exclude_member(&mut self, index: usize, alter: impl FnOnce(&mut ExclusionBundle)) {
        let mut bundle = self
            .round
            .create_bundle(self.round.create_invalid_proof(index));
        alter(&mut bundle);
        self.history.final_state.exclusions.push(StoredExclusion {
            group: parse_name("group-0"),
            member: self.round.group.member_names[index].clone(),
            unix_ms: EXCLUDED_MS,
            bundle_json: encode_bundle_json(&Evidence::Exclusion(bundle.into())),
        });
    }

    /// `signer-2` signs another package for the round of the bundle.
    fn add_equivocation(&mut self) {
        self.add_behavior("coordinator-0", "equivocate");
        self.add_envelope("signer-2", 1).package_hash = Hash([9; 32]);
    }

    fn ban_coordinator(&mut self, unix_ms: u64, second_hash: Hash) {
        let mut second = self.round.header.body;
        second.package_hash = second_hash;
        let proof = EquivocationProof {
            first: self.round.header,
            second: Signed::sign(second, &derive_node_key("coordinator-0")),
        };
        self.history.final_state.bans.push(StoredBan {
            coordinator: parse_name("coordinator-0"),
            unix_ms,
            bundle_json: encode_bundle_json(&Evidence::Equivocation(proof.into())),
        });
    }
}

#[track_caller]
fn assert_broken(expected: &[Promise], alter: impl FnOnce(&mut TestHistory)) -> CheckReport {
    let mut test = TestHistory::new();
    alter(&mut test);
    let report = check_history(&test.history);
    assert_eq!(report.list_broken_promises(), expected, "{report}");
    report
}

#[test]
fn correct_history_exercises_every_promise() {
    let report = assert_broken(&[], |_| ());
    for promise in [
        P1,
        P2,
        P3,
        P4Exclusion,
        P4Selection,
        P4Attempts,
        P4Spoiled,
        P5,
        P6,
        P7,
        P8,
        P10,
    ] {
        assert!(report.get_checked_count(promise) > 0, "{promise:?}");
    }
}

#[test]
fn signature_under_another_key_breaks_p1() {
    assert_broken(&[P1], |test| {
        test.history.client_events.pop();
        test.add_reply(|reply| reply.signature = sign_message("other"));
        test.get_stored_request().signature = sign_message("other");
    });
}

#[test]
fn share_without_an_earlier_audit_record_breaks_p10() {
    let statement_hash = Hash([4; 32]);
    for is_recorded_later in [false, true] {
        assert_broken(&[P10], |test| {
            test.add_envelope("signer-1", 2).statement_hash = statement_hash;
            if is_recorded_later {
                let group = parse_name("group-0");
                let record = Record::Audit(AuditRecord {
                    group,
                    statement_hash,
                });
                test.get_records("signer-1").push_record(record);
            }
        });
    }
}

#[test]
fn lost_request_breaks_p2() {
    let report = assert_broken(&[P2], |test| test.history.final_state.requests.clear());
    assert!(report.has_safety_violation());
    assert_broken(&[P2], |test| {
        test.add_reply(|reply| {
            *reply = Reply {
                status: 404,
                ..Reply::default()
            }
        });
    });
}

#[test]
fn pending_request_breaks_p2_unless_six_members_are_down() {
    for (stopped_count, expected) in [(5, &[P2][..]), (6, &[])] {
        let report = assert_broken(expected, |test| {
            test.make_request_pending();
            let names = (0..stopped_count).map(|index| format!("signer-{}", 15 + index));
            test.history.conditions.stopped_nodes.extend(names);
        });
        assert!(!report.has_safety_violation());
    }
}

#[test]
fn refusal_for_a_false_cause_breaks_p2() {
    assert_broken(&[P2], |test| {
        test.make_request_pending();
        let stored = test.get_stored_request();
        stored.state = RequestState::Refused;
        stored.code = Some("group_below_threshold".to_owned());
    });
}

#[test]
fn exclusion_of_a_member_that_did_not_cheat_breaks_p3() {
    assert_broken(&[P3], |test| test.exclude_member(1, |_| ()));
    assert_broken(&[P3], |test| {
        test.add_behavior("signer-7", "silent");
        test.exclude_member(7, |_| ());
    });
}

#[test]
fn bundle_that_proves_nothing_breaks_p3() {
    assert_broken(&[P3], |test| {
        test.history.final_state.exclusions.clear();
        test.exclude_member(0, |bundle| {
            bundle.accusations[1].signature = bundle.accusations[0].signature
        });
    });
}

#[test]
fn observed_cheater_without_exclusion_breaks_p4() {
    // The coordinator's observation and the members' each suffice.
    for (accuser_count, has_crashed, expected) in [
        (6, true, &[P4Exclusion][..]),
        (0, false, &[P4Exclusion]),
        (5, true, &[]),
    ] {
        assert_broken(expected, |test| {
            test.history.final_state.exclusions.clear();
            for index in accuser_count + 1..=6 {
                test.get_records(&format!("signer-{index}")).cases.clear();
            }
            let crashed_nodes = &mut test.history.conditions.crashed_nodes;
            crashed_nodes.extend(has_crashed.then(|| "coordinator-0".to_owned()));
        });
    }
}

#[test]
fn exclusion_on_five_accusations_breaks_p4() {
    assert_broken(&[P3, P4Exclusion], |test| {
        test.history.final_state.exclusions.clear();
        test.exclude_member(0, |bundle| bundle.accusations[5] = bundle.accusations[4]);
    });
}

#[test]
fn selection_of_a_seen_cheater_breaks_p4_unless_no_other_set_exists() {
    for (usable_mask, expected) in [(0x7ff, &[P4Selection][..]), (0x3ff, &[])] {
        assert_broken(expected, |test| {
            test.add_attempt("coordinator-0", 5000, 0).usable_mask =
                MemberMask::from_bits(usable_mask);
        });
    }
}

#[test]
fn fourth_attempt_with_an_unseen_cheater_breaks_p4_unless_a_fault_may_hide_a_needed_one() {
    for (count, usable_mask, disturbed_node, expected) in [
        (3, 0x7ff, "coordinator-0", &[][..]),
        (4, 0x7ff, "coordinator-0", &[P4Spoiled]),
        (4, 0x3ff, "coordinator-0", &[]),
        (4, 0x3ff, "signer-0", &[]),
        (4, 0x3ff, "signer-1", &[P4Spoiled]),
        (2, 0x3ff, "signer-1", &[]),
    ] {
        assert_broken(expected, |test| {
            (test.history.conditions.disturbed_nodes).insert(disturbed_node.to_owned());
            for counter in 10..10 + count {
                test.add_attempt("coordinator-0", counter.into(), 0)
                    .usable_mask = MemberMask::from_bits(usable_mask);
                test.add_envelope("signer-0", counter).injected_invalid = true;
            }
        });
    }
}

#[test]
fn fourth_spoiled_attempt_after_the_accusations_breaks_p4_at_any_coordinators() {
    for (first_ms, count, is_start_recorded, expected) in [
        (OBSERVED_MS + 20, 3, true, &[][..]),
        (OBSERVED_MS + 20, 4, true, &[P4Spoiled]),
        (OBSERVED_MS - 20, 4, true, &[]),
        // The accusations are at `OBSERVED_MS + 10`.
        (OBSERVED_MS + 6, 4, true, &[]),
        (OBSERVED_MS + 7, 4, true, &[P4Spoiled]),
        (OBSERVED_MS + 9, 3, true, &[]),
        (OBSERVED_MS + 9, 4, true, &[P4Spoiled]),
        (OBSERVED_MS - 20, 4, false, &[P4Spoiled]),
    ] {
        assert_broken(expected, |test| {
            let crashed_nodes = &mut test.history.conditions.crashed_nodes;
            crashed_nodes.insert("signer-1".to_owned());
            for index in 0..count {
                let node = format!("coordinator-{}", index + 1);
                let attempt = test.add_attempt(&node, first_ms + u64::from(index), 0);
                attempt.usable_mask = MemberMask::from_bits(0x3ff);
                let round_id = attempt.round_id.clone();
                let envelope = test.add_envelope("signer-0", 10 + index);
                (envelope.round_id, envelope.injected_invalid) = (round_id, true);
                envelope.unix_ms = OBSERVED_MS + 100;
                if !is_start_recorded {
                    test.get_records(&node).attempts.clear();
                }
            }
        });
    }
}

#[test]
fn restarted_observer_is_limited_only_once_the_case_is_delivered() {
    for (delay_ms, expected) in [(20, &[][..]), (100, &[P4Attempts])] {
        assert_broken(expected, |test| {
            test.history.conditions.case_delivery_ms = Some(50);
            let mut round_id = test.round.header.body.round_id;
            round_id.boot_id.0[0] ^= 1;
            let attempt = test.add_attempt("coordinator-0", OBSERVED_MS + delay_ms, 1);
            attempt.round_id = format_round_id(&round_id);
        });
    }
}

#[test]
fn partition_exempts_only_the_coordinator_that_it_cuts_off_meanwhile() {
    for (node, end_ms, is_forwarded, expected) in [
        ("coordinator-1", OBSERVED_MS + 200, false, &[][..]),
        ("coordinator-1", OBSERVED_MS + 200, true, &[P4Attempts]),
        ("coordinator-1", OBSERVED_MS, false, &[P4Attempts]),
        ("coordinator-0", OBSERVED_MS + 200, false, &[P4Attempts]),
    ] {
        assert_broken(expected, |test| {
            let coordinators = &test.history.manifest.get_document().coordinators;
            let entry = coordinators.iter().find(|entry| *entry.name == *node);
            test.history.conditions.case_delivery_ms = Some(25);
            test.history.conditions.delivery_exceptions = vec![DeliveryException {
                node_key: entry.unwrap().key,
                unix_ms: 0..end_ms,
                is_forwarded,
            }];
            test.add_attempt("coordinator-1", OBSERVED_MS + 100, 1);
        });
    }
}

#[test]
fn third_further_attempt_breaks_p4_until_the_case_is_decided() {
    for (node, unix_ms, expected) in [
        ("coordinator-0", OBSERVED_MS + 3, &[P4Attempts][..]),
        ("coordinator-0", EXCLUDED_MS, &[]),
        ("coordinator-1", OBSERVED_MS + 20, &[]),
        ("coordinator-1", OBSERVED_MS + 100, &[P4Attempts]),
    ] {
        assert_broken(expected, |test| {
            test.history.conditions.case_delivery_ms = Some(50);
            test.add_attempt(node, unix_ms, 1);
        });
    }
}

#[test]
fn third_further_attempt_breaks_p4_once_its_coordinator_knows_the_case_whatever_the_faults() {
    for (announced_ms, expected) in [
        (OBSERVED_MS + 10, &[P4Attempts][..]),
        (OBSERVED_MS + 30, &[]),
    ] {
        assert_broken(expected, |test| {
            let attempt = test.add_attempt("coordinator-1", OBSERVED_MS + 20, 1);
            let announcement = AnnouncementRecord {
                unix_ms: announced_ms,
                process_id: nodes::get_process_id(&attempt.round_id).to_owned(),
                case_id: Hash([2; 32]),
            };
            test.get_records("coordinator-1")
                .announcements
                .push(announcement);
        });
    }
}

#[test]
fn reused_nonce_breaks_p5() {
    assert_broken(&[P5], |test| {
        test.add_envelope("signer-1", 2).hiding_commitment = Point([1; 32])
    });
    assert_broken(&[P5], |test| {
        test.add_envelope("signer-1", 2).binding_commitment = Point([1; 32])
    });
}

#[test]
fn nonce_reused_for_two_packages_of_one_round_breaks_p5_whatever_was_injected() {
    for behavior in ["slow", "invalid_share", "invented_package_hash"] {
        let mut test = TestHistory::new();
        let behaviors = &mut test.history.conditions.behaviors;
        (behaviors.entry("signer-1".to_owned()).or_default()).insert(behavior.to_owned());
        let round_id = test.add_envelope("signer-1", 2).round_id.clone();
        test.add_envelope("signer-1", 2).package_hash = Hash([3; 32]);
        test.get_records("signer-1")
            .injections
            .push(InjectionRecord {
                unix_ms: 0,
                group: parse_name("group-0"),
                request_id: REQUEST_ID,
                round_id,
                behavior: behavior.to_owned(),
            });
        let report = check_history(&test.history);
        assert!(
            report.to_string().contains("signer-1 used commitment"),
            "{report}"
        );
    }
}

#[test]
fn equivocation_without_a_ban_breaks_p6() {
    assert_broken(&[P6], TestHistory::add_equivocation);
    assert_broken(&[P6], |test| {
        test.add_equivocation();
        test.history
            .conditions
            .crashed_nodes
            .insert("signer-2".to_owned());
    });
}

#[test]
fn ban_for_another_round_excuses_a_missing_exclusion_only_beside_a_silent_member() {
    for (behavior, expected) in [("decline", &[P4Exclusion][..]), ("ignore_case", &[])] {
        assert_broken(expected, |test| {
            test.history.final_state.exclusions.clear();
            test.add_behavior("coordinator-0", "equivocate");
            test.add_behavior("signer-14", behavior);
            test.round.header.body.round_id.counter = 2;
            test.round.header =
                Signed::sign(test.round.header.body, &derive_node_key("coordinator-0"));
            test.ban_coordinator(OBSERVED_MS, Hash([0xff; 32]));
        });
    }
}

#[test]
fn exclusion_for_a_round_known_as_equivocated_breaks_p6() {
    for (banned_ms, expected) in [(EXCLUDED_MS - 1, &[P6][..]), (EXCLUDED_MS + 1, &[])] {
        assert_broken(expected, |test| {
            test.add_equivocation();
            test.ban_coordinator(banned_ms, Hash([0xff; 32]));
        });
    }
}

#[test]
fn ban_of_an_honest_coordinator_or_without_proof_breaks_p6() {
    assert_broken(&[P6], |test| test.ban_coordinator(5000, Hash([0xff; 32])));
    assert_broken(&[P6], |test| {
        test.add_equivocation();
        test.ban_coordinator(5000, test.round.header.body.package_hash);
    });
}

#[test]
fn retry_with_another_result_breaks_p7() {
    assert_broken(&[P7], |test| {
        test.add_reply(|reply| reply.id = Some("00".repeat(16)))
    });
    assert_broken(&[P1, P7], |test| {
        test.add_reply(|reply| reply.signature = sign_message("other"))
    });
    assert_broken(&[P7], |test| {
        test.add_reply(|reply| {
            (reply.state, reply.signature) = (Some(RequestState::Refused), None)
        });
    });
    assert_broken(&[P2, P7], |test| {
        let stored = test.get_stored_request();
        (stored.state, stored.signature) = (RequestState::Pending, None);
    });
}

#[test]
fn unauthorized_message_breaks_p8() {
    assert_broken(&[P8], |test| {
        test.add_envelope("signer-1", 2).message_hash = Hash([3; 32])
    });
    // This message is authorized, but for `group-1`.
    assert_broken(&[P8], |test| {
        test.add_envelope("signer-1", 2).message_hash = Hash::digest(&build_message("key", 300));
    });
}
