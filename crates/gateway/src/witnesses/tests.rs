use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::wire::CheckpointSet;
use frostproof_replication::{BeginTerm, compute_incarnation_term};

use super::*;

/// One group of 10 of 15, and two coordinators.
fn create_deployment() -> Deployment {
    let options = DealerOptions {
        coordinator_count: 2,
        ..DealerOptions::default()
    };
    Deployment::generate(&options).unwrap()
}

fn create_monitor(deployment: &Deployment, history: &History) -> WitnessMonitor {
    let edition = WitnessEdition {
        manifest: Arc::new(deployment.to_manifest()),
        header: None,
        registry_keys: None,
    };
    let mut monitor = WitnessMonitor::new(deployment.gateway_keys[0].clone(), edition);
    monitor.update_history(history.clone());
    monitor
}

/// Appends a term of two entries.
fn extend_history(
    history: &History,
    term: u64,
    term_id: u128,
    has_member_witnesses: bool,
) -> History {
    let mut history = history.clone();
    history.push_entry(
        term,
        Some(BeginTerm {
            term_id,
            has_member_witnesses,
        }),
    );
    history.push_entry(term, None);
    history
}

fn create_history() -> History {
    extend_history(&History::default(), 1, 1, false)
}

fn list_keys(keys: &[SigningKey]) -> Vec<PublicKey> {
    keys.iter().map(get_public_key).collect()
}

fn create_record(
    monitor: &WitnessMonitor,
    key: &SigningKey,
    history: &History,
    serial_increment: u64,
) -> CheckpointRecord {
    let (position, document) = (
        history.get_last_position().unwrap(),
        monitor.edition.manifest.get_document(),
    );
    let checkpoint = Checkpoint {
        deployment_id: document.deployment_id.clone(),
        incarnation: position.incarnation,
        term_id: position.term_id,
        index: position.index,
        serial: document.serial + serial_increment,
    };
    CheckpointRecord {
        gateway_key: get_public_key(key),
        checkpoint: Signed::sign(checkpoint, key),
        header: None,
    }
}

fn report(monitor: &mut WitnessMonitor, witness_keys: &[PublicKey], records: &[CheckpointRecord]) {
    for key in witness_keys {
        monitor.handle_connect(*key, true);
        monitor.handle_message(*key, WitnessMessage::Report(records.to_vec()));
    }
}

fn is_waiting(monitor: &WitnessMonitor, now: Duration, history: &History) -> bool {
    match monitor.check_cold_start(now, history, 0) {
        Err(WitnessObjection::RolledBack(cause)) => panic!("{cause}"),
        result => result.is_err(),
    }
}

fn is_vetoed(monitor: &WitnessMonitor, history: &History) -> bool {
    let result = monitor.check_cold_start(Duration::ZERO, history, 0);
    matches!(result, Err(WitnessObjection::RolledBack(_)))
}

#[test]
fn cold_start_waits_for_all_coordinators_or_the_timeout_even_without_a_term() {
    let (deployment, history) = (create_deployment(), History::default());
    let mut monitor = create_monitor(&deployment, &history);
    for key in list_keys(&deployment.coordinator_keys) {
        assert!(is_waiting(&monitor, WITNESS_TIMEOUT / 2, &history));
        assert!(!is_waiting(&monitor, WITNESS_TIMEOUT, &history));
        report(&mut monitor, &[key], &[]);
    }
    assert!(!is_waiting(&monitor, Duration::ZERO, &history));
}

#[test]
fn cold_start_waits_for_a_threshold_of_members_once_they_have_witnessed() {
    let deployment = create_deployment();
    let history = extend_history(&create_history(), 2, 2, true);
    let mut monitor = create_monitor(&deployment, &history);
    let signer_keys = list_keys(&deployment.signer_keys);
    report(&mut monitor, &list_keys(&deployment.coordinator_keys), &[]);
    report(&mut monitor, &signer_keys[..9], &[]);
    monitor.handle_connect(signer_keys[9], true);
    assert!(is_waiting(&monitor, 100 * WITNESS_TIMEOUT, &history));
    report(&mut monitor, &signer_keys[14..], &[]);
    assert!(!is_waiting(&monitor, Duration::ZERO, &history));
}

#[test]
fn cold_start_counts_members_of_release_0_3_only_while_the_rest_must_include_a_witness() {
    let deployment = create_deployment();
    let history = extend_history(&create_history(), 2, 2, true);
    let signer_keys = list_keys(&deployment.signer_keys);
    for (report_count, legacy_count, must_wait) in [
        (9, 1, false),
        (5, 5, false),
        (8, 1, true),
        (4, 11, true),
        (0, 15, true),
    ] {
        let mut monitor = create_monitor(&deployment, &history);
        report(&mut monitor, &signer_keys[..report_count], &[]);
        for key in &signer_keys[report_count..][..legacy_count] {
            monitor.handle_connect(*key, false);
        }
        assert_eq!(
            is_waiting(&monitor, WITNESS_TIMEOUT, &history),
            must_wait,
            "{report_count} reports, {legacy_count} members of release 0.3.0"
        );
    }
}

#[test]
fn one_checkpoint_stops_a_shorter_history_and_a_fork_with_its_log_id() {
    let (deployment, old) = (create_deployment(), create_history());
    let [history, fork] = [2, 3].map(|term_id| extend_history(&old, 2, term_id, false));
    let mut monitor = create_monitor(&deployment, &old);
    let record = create_record(&monitor, &deployment.gateway_keys[1], &history, 0);
    report(
        &mut monitor,
        &list_keys(&deployment.signer_keys[..1]),
        &[record],
    );
    assert!(
        is_vetoed(&monitor, &old) && is_vetoed(&monitor, &fork) && !is_vetoed(&monitor, &history)
    );

    let claims = monitor.list_claims();
    monitor.update_history(fork);
    assert!(monitor.check_claims(&claims).is_err());
    assert_eq!(monitor.poll_checkpoint(Duration::ZERO, 0, 1), None);
    monitor.update_history(history);
    assert_eq!(monitor.check_claims(&claims), Ok(()));
    assert!(monitor.poll_checkpoint(Duration::ZERO, 0, 1).is_some());
}

#[test]
fn only_a_current_gateway_key_can_stop_a_gateway() {
    let (deployment, old) = (create_deployment(), create_history());
    let later = extend_history(&old, 2, 2, false);
    let mut monitor = create_monitor(&deployment, &old);
    let signer_keys = list_keys(&deployment.signer_keys);
    let valid = create_record(&monitor, &deployment.gateway_keys[1], &later, 0);
    let unlisted = create_record(&monitor, &deployment.signer_keys[0], &later, 0);
    let forged = CheckpointRecord {
        gateway_key: valid.gateway_key,
        ..unlisted.clone()
    };
    let mut foreign = valid.clone();
    foreign.checkpoint.body.deployment_id = "other".parse().unwrap();
    foreign.checkpoint = Signed::sign(foreign.checkpoint.body, &deployment.gateway_keys[1]);
    report(&mut monitor, &signer_keys, &[unlisted, forged, foreign]);
    assert!(!monitor.has_claims());

    report(&mut monitor, &signer_keys, std::slice::from_ref(&valid));
    assert!(is_vetoed(&monitor, &old));
    monitor.update_stolen_keys(|key| *key == valid.gateway_key);
    assert!(!is_vetoed(&monitor, &old));
}

#[test]
fn header_authenticates_a_key_only_with_a_later_serial_and_the_registrys_signature() {
    let (deployment, old) = (create_deployment(), create_history());
    let [registry_key, added_key] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let directory = tempfile::tempdir().unwrap();
    let keys_path = directory.path().join("registry.pub");
    std::fs::write(&keys_path, get_public_key(&registry_key).to_string()).unwrap();
    for (serial_increment, header_key, is_valid) in [
        (1, &registry_key, true),
        (0, &registry_key, false),
        (1, &added_key, false),
    ] {
        let mut monitor = create_monitor(&deployment, &old);
        monitor.get_edition_mut().registry_keys = Some(RegistryKeys::load(&keys_path).unwrap());
        let mut header = monitor.edition.manifest.build_edition_header();
        header.serial += serial_increment;
        header.gateways[1].key = get_public_key(&added_key);
        let record = CheckpointRecord {
            header: Some(Signed::sign(header, header_key)),
            ..create_record(&monitor, &added_key, &extend_history(&old, 2, 2, false), 0)
        };
        report(
            &mut monitor,
            &list_keys(&deployment.signer_keys[..1]),
            &[record],
        );
        assert_eq!(is_vetoed(&monitor, &old), is_valid);
    }
}

#[test]
fn new_incarnation_accepts_the_loss_of_entries_but_not_of_an_edition() {
    let (deployment, old) = (create_deployment(), create_history());
    let lost = extend_history(&old, compute_incarnation_term(1, 0).unwrap(), 2, false);
    for serial_increment in [0, 1] {
        let mut monitor = create_monitor(&deployment, &old);
        let record = create_record(
            &monitor,
            &deployment.gateway_keys[0],
            &lost,
            serial_increment,
        );
        report(
            &mut monitor,
            &list_keys(&deployment.signer_keys[..1]),
            &[record],
        );
        assert_eq!(
            monitor.get_reported_incarnation().ok(),
            (serial_increment == 0).then_some(1)
        );
        let restore = |reported| {
            extend_history(
                &old,
                compute_incarnation_term(1, reported).unwrap(),
                3,
                false,
            )
        };
        assert!(is_vetoed(&monitor, &restore(0)));
        assert_eq!(is_vetoed(&monitor, &restore(1)), serial_increment == 1);
        // An empty gateway with an earlier manifest file copies the edition with the log.
        let log_serial = deployment.to_manifest().get_document().serial + 1;
        assert_eq!(
            monitor.check_cold_start(WITNESS_TIMEOUT, &restore(1), log_serial),
            Ok(())
        );
        // It keeps running if it cannot load that edition.
        let claims = monitor.list_claims();
        for (committed_serial, must_stop) in
            [(log_serial - 1, serial_increment == 1), (log_serial, false)]
        {
            monitor.set_committed_serial(committed_serial);
            monitor.update_history(restore(1));
            assert_eq!(monitor.check_claims(&claims).is_err(), must_stop);
            assert_eq!(monitor.has_claims(), must_stop);
        }
    }
}

#[test]
fn idle_leader_repeats_only_unconfirmed_checkpoints() {
    let (deployment, history) = (create_deployment(), create_history());
    let mut monitor = create_monitor(&deployment, &history);
    let [coordinator_keys, signer_keys] =
        [&deployment.coordinator_keys, &deployment.signer_keys].map(|keys| list_keys(keys));
    report(&mut monitor, &coordinator_keys, &[]);
    report(&mut monitor, &signer_keys[..10], &[]);
    // It has not reported, so a checkpoint could replace one that exposes this history.
    monitor.handle_connect(signer_keys[10], true);
    let (recipients, _) = monitor.poll_checkpoint(Duration::ZERO, 1, 1).unwrap();
    assert_eq!(recipients.len(), 12);
    for key in recipients.into_iter().filter(|key| *key != signer_keys[0]) {
        monitor.handle_message(
            key,
            WitnessMessage::Stored {
                term_id: 1,
                index: 1,
            },
        );
    }
    let mut poll_recipients = |seconds, last_change_index| {
        let checkpoint =
            monitor.poll_checkpoint(Duration::from_secs_f32(seconds), last_change_index, 1);
        checkpoint
            .map(|(recipients, _)| recipients)
            .unwrap_or_default()
    };
    assert_eq!(poll_recipients(0.1, 1), []);
    assert_eq!(poll_recipients(0.2, 2), coordinator_keys);
    assert_eq!(poll_recipients(60.0, 1), signer_keys[..1]);
}

#[test]
fn addition_is_witnessed_by_a_coordinator_and_then_by_members_too() {
    let (deployment, history) = (create_deployment(), create_history());
    let with_members = extend_history(&history, 2, 2, true);
    let mut monitor = create_monitor(&deployment, &history);
    let mut store = |keys: &[SigningKey], term_id, index| {
        for key in list_keys(keys) {
            report(&mut monitor, &[key], &[]);
            monitor.handle_message(key, WitnessMessage::Stored { term_id, index });
        }
        [&history, &with_members].map(|history| monitor.is_witnessed(history, 1))
    };
    assert_eq!(store(&deployment.coordinator_keys, 1, 0), [false; 2]);
    assert_eq!(store(&deployment.coordinator_keys, 9, 1), [false; 2]);
    assert_eq!(
        store(&deployment.coordinator_keys[..1], 1, 1),
        [true, false]
    );
    assert_eq!(store(&deployment.signer_keys[..9], 1, 1), [true, false]);
    assert_eq!(store(&deployment.signer_keys[9..10], 1, 1), [true; 2]);
    assert!(monitor.has_member_checkpoints());
}

#[test]
fn witness_reports_again_whenever_two_histories_alternate() {
    let (deployment, old) = (create_deployment(), create_history());
    let monitor = create_monitor(&deployment, &old);
    let [first, second] = [0, 1].map(|index| {
        create_record(
            &monitor,
            &deployment.gateway_keys[index],
            &extend_history(&old, 2, 2 + index as u128, false),
            0,
        )
    });
    let mut checkpoints = CheckpointSet::default();
    let needs_reports =
        [&first, &first, &second, &first].map(|record| checkpoints.insert_record(record.clone()));
    assert_eq!(needs_reports, [true, false, true, true]);
    assert_eq!(
        checkpoints.build_report(),
        WitnessMessage::Report(vec![second, first])
    );
}

/// The two logs have one term id and the same log ids.
#[test]
fn checkpoint_stops_a_history_that_has_continued_its_term_with_other_entries() {
    let (deployment, history) = (create_deployment(), create_history());
    let witness_keys = list_keys(&deployment.coordinator_keys[..1]);
    for sends_digests in [true, false] {
        let mut leader = create_monitor(&deployment, &history);
        leader.set_digest_source(Box::new(|_, _| Some(7)));
        if sends_digests {
            leader.enable_digests();
        }
        report(&mut leader, &witness_keys, &[]);
        let Some((_, WitnessMessage::Store(record))) = leader.poll_checkpoint(Duration::ZERO, 1, 1)
        else {
            panic!("expected a checkpoint")
        };
        // Gateways of release 0.4.0 read the field as the index.
        assert_eq!(record.checkpoint.body.index == 1, !sends_digests);
        leader.handle_message(witness_keys[0], record.build_confirmation());
        assert!(leader.is_witnessed(&history, 1) && !leader.is_witnessed(&history, 2));

        // A purged entry has no digest.
        for digest in [Some(7), Some(8), None] {
            let mut monitor = create_monitor(&deployment, &history);
            monitor.set_digest_source(Box::new(move |_, _| digest));
            report(&mut monitor, &witness_keys, &[(*record).clone()]);
            let is_rolled_back = sends_digests && digest == Some(8);
            assert_eq!(is_vetoed(&monitor, &history), is_rolled_back);
            assert_eq!(
                monitor.check_claims(&monitor.list_claims()).is_err(),
                is_rolled_back
            );
        }
    }
}

#[test]
fn without_a_coordinator_one_signer_gets_each_change_in_each_round() {
    let (deployment, mut history) = (create_deployment(), create_history());
    let mut monitor = create_monitor(&deployment, &history);
    report(&mut monitor, &list_keys(&deployment.signer_keys), &[]);
    let mut recipient_counts = Vec::new();
    for (milliseconds, has_changed) in [
        (0, true),
        (100, true),
        (150, true),
        (200, false),
        (300, false),
    ] {
        if has_changed {
            history.push_entry(1, None);
        }
        monitor.update_history(history.clone());
        let checkpoint = monitor.poll_checkpoint(
            Duration::from_millis(milliseconds),
            history.get_end_index() - 1,
            1,
        );
        recipient_counts.push(checkpoint.map_or(0, |(recipients, _)| recipients.len()));
    }
    assert_eq!(recipient_counts, [15, 1, 0, 1, 0]);
}

#[test]
fn frequent_changes_reach_no_more_signers_in_a_round() {
    let options = DealerOptions {
        signer_count: 60,
        ..DealerOptions::default()
    };
    let deployment = Deployment::generate(&options).unwrap();
    let mut monitor = create_monitor(&deployment, &create_history());
    report(&mut monitor, &list_keys(&deployment.signer_keys), &[]);
    let recipient_counts = [0, 10, 90, 100].map(|milliseconds| {
        let checkpoint = monitor.poll_checkpoint(Duration::from_millis(milliseconds), 1, 1);
        checkpoint.map_or(0, |(recipients, _)| recipients.len())
    });
    assert_eq!(recipient_counts, [25, 0, 0, 25]);
}

#[test]
fn restored_gateway_needs_a_coordinator_or_a_threshold_of_members() {
    let (deployment, history) = (create_deployment(), create_history());
    let signer_keys = list_keys(&deployment.signer_keys);
    for last_key in [
        signer_keys[9],
        get_public_key(&deployment.coordinator_keys[1]),
    ] {
        let mut monitor = create_monitor(&deployment, &history);
        report(&mut monitor, &signer_keys[..9], &[]);
        monitor.handle_connect(last_key, true);
        assert!(monitor.check_edition_reports().is_err());
        report(&mut monitor, &[last_key], &[]);
        assert_eq!(monitor.check_edition_reports(), Ok(()));
    }
}

#[test]
fn restored_gateway_without_a_group_needs_a_coordinator() {
    let mut deployment = create_deployment();
    deployment.document.groups.clear();
    let mut monitor = create_monitor(&deployment, &create_history());
    report(&mut monitor, &list_keys(&deployment.signer_keys), &[]);
    assert!(monitor.check_edition_reports().is_err());
    report(
        &mut monitor,
        &list_keys(&deployment.coordinator_keys[..1]),
        &[],
    );
    assert_eq!(monitor.check_edition_reports(), Ok(()));
}
