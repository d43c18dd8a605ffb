//! What a signer does with the heads and the history queries that a gateway sends.

use std::fs;

use frostproof_protocol::{
    Hash, Signed,
    wire::{
        AuditHead, AuditHeadMessage, HistoryAnswer, HistoryMessage, HistoryQuery, RoundOutcome,
        decode_message,
    },
};
use frostproof_signer::audit::Rollback;
use rustix::process::Signal;

use crate::cluster::Cluster;

const LOG_FILES: [&str; 2] = ["data/audit/00000001.jsonl", "data/audit.head"];

async fn sign_file(cluster: &mut Cluster, name: &str) {
    let outcome = cluster.request_share(0, name).await;
    assert!(matches!(outcome, RoundOutcome::Share(_)), "{outcome:?}");
}

async fn kill_signer(cluster: &mut Cluster) {
    cluster.send_signal(Signal::KILL);
    cluster.wait_for_exit().await;
}

fn return_head(cluster: &Cluster, head: Option<&Signed<AuditHead>>) {
    (cluster.gateway).send_frame(AuditHeadMessage::Stored(head.cloned()).encode_frame());
}

async fn receive_head(cluster: &mut Cluster) -> Signed<AuditHead> {
    loop {
        let frame = cluster.gateway.receive_frame().await;
        if let Some(AuditHeadMessage::Replace(head)) = AuditHeadMessage::decode_frame(&frame) {
            return head;
        }
    }
}

fn send_query(cluster: &Cluster, id: u64, group_index: usize) {
    let group = cluster.peers.get_group(group_index);
    let query = HistoryQuery {
        group: group.get_id().clone(),
        descriptor_hash: group.descriptor_hash,
        nonce: Hash([0; 32]),
        cursor: 0,
    };
    (cluster.gateway).send_frame(HistoryMessage::Query { id, query }.encode_frame());
}

async fn receive_answer(cluster: &mut Cluster, expected_id: u64) -> HistoryAnswer {
    loop {
        let frame = cluster.gateway.receive_frame().await;
        if let Some(HistoryMessage::Answer { id, answer }) = HistoryMessage::decode_frame(&frame)
            && id == expected_id
        {
            return decode_message(&answer).unwrap();
        }
    }
}

/// Returns whether the signer gives a list right after `head`, and what its log has recorded by then.
async fn check_head(cluster: &mut Cluster, head: &Signed<AuditHead>) -> (bool, Option<Rollback>) {
    return_head(cluster, Some(head));
    send_query(cluster, 1, 0);
    let has_list = receive_answer(cluster, 1).await.is_ok();
    (
        has_list,
        Rollback::read(&cluster.get_path("data/audit")).unwrap(),
    )
}

#[tokio::test]
async fn returned_head_shows_a_rollback_once_even_after_later_records() {
    let mut cluster = Cluster::start("").await;
    sign_file(&mut cluster, "kept").await;
    let earlier_files = LOG_FILES.map(|name| fs::read(cluster.get_path(name)).unwrap());
    sign_file(&mut cluster, "lost").await;
    return_head(&cluster, None);
    let lost_head = receive_head(&mut cluster).await;
    kill_signer(&mut cluster).await;
    for (name, bytes) in LOG_FILES.iter().zip(earlier_files) {
        fs::write(cluster.get_path(name), bytes).unwrap();
    }

    cluster.start_signer().await;
    for name in ["later", "longer"] {
        sign_file(&mut cluster, name).await;
    }
    let (has_list, rollback) = check_head(&mut cluster, &lost_head).await;
    assert!(!has_list);
    assert_eq!(rollback.as_ref().unwrap().lost_hash, lost_head.body.hash);
    sign_file(&mut cluster, "after").await;
    assert_eq!(receive_head(&mut cluster).await.body.rollback_count, 1);

    kill_signer(&mut cluster).await;
    cluster.start_signer().await;
    assert_eq!(
        check_head(&mut cluster, &lost_head).await,
        (false, rollback)
    );
}

#[tokio::test]
async fn gateway_cannot_invent_a_loss() {
    let mut cluster = Cluster::start("").await;
    sign_file(&mut cluster, "first").await;
    return_head(&cluster, None);
    let earlier_head = receive_head(&mut cluster).await;
    sign_file(&mut cluster, "second").await;
    let mut forged_head = earlier_head.clone();
    (forged_head.body.line_count, forged_head.body.hash) = (100, Hash([1; 32]));
    let foreign_body = AuditHead {
        deployment_id: "other".parse().unwrap(),
        ..forged_head.body.clone()
    };
    let foreign_head = Signed::sign(foreign_body, &cluster.peers.deployment.signer_keys[0]);
    for head in [earlier_head, forged_head, foreign_head] {
        kill_signer(&mut cluster).await;
        cluster.start_signer().await;
        assert_eq!(check_head(&mut cluster, &head).await, (true, None));
    }
}

#[tokio::test]
async fn new_disk_records_its_loss_and_still_gives_lists() {
    let mut cluster = Cluster::start("").await;
    sign_file(&mut cluster, "lost").await;
    return_head(&cluster, None);
    let lost_head = receive_head(&mut cluster).await;
    kill_signer(&mut cluster).await;
    fs::remove_dir_all(cluster.get_path("data")).unwrap();
    crate::wait_until(|| frostproof_node::get_unix_ms() > lost_head.body.unix_ms).await;
    cluster.start_signer().await;
    let (has_list, rollback) = check_head(&mut cluster, &lost_head).await;
    assert!(has_list && rollback.unwrap().is_before_start);
}

#[tokio::test]
async fn queries_of_one_group_leave_room_for_another() {
    let mut cluster = Cluster::start("").await;
    (0..200).for_each(|id| send_query(&cluster, id, 0));
    send_query(&cluster, 200, 1);
    receive_answer(&mut cluster, 200).await.unwrap();
}

#[tokio::test]
async fn signer_reports_its_last_record_when_it_stops() {
    let mut cluster = Cluster::start("").await;
    sign_file(&mut cluster, "first").await;
    return_head(&cluster, None);
    let first_head = receive_head(&mut cluster).await;
    sign_file(&mut cluster, "last").await;
    cluster.send_signal(Signal::TERM);
    assert!(receive_head(&mut cluster).await.body.line_count > first_head.body.line_count);
    assert!(cluster.wait_for_exit().await.success());
}

#[tokio::test]
async fn rollback_outlasts_a_second_restore_and_ends_when_the_records_return() {
    let mut cluster = Cluster::start("").await;
    let mut backups = Vec::new();
    for name in ["monday", "tuesday", "wednesday"] {
        sign_file(&mut cluster, name).await;
        backups.push(LOG_FILES.map(|name| fs::read(cluster.get_path(name)).unwrap()));
    }
    return_head(&cluster, None);
    let mut head = receive_head(&mut cluster).await;
    let lost_hash = head.body.hash;
    for (index, backup) in backups.into_iter().enumerate() {
        kill_signer(&mut cluster).await;
        // The first two replace the directory, and the complete one is copied over it.
        if index == 1 {
            fs::remove_file(cluster.get_path("data/audit/rollback.json")).unwrap();
        }
        for (name, bytes) in LOG_FILES.iter().zip(backup) {
            fs::write(cluster.get_path(name), bytes).unwrap();
        }
        cluster.start_signer().await;
        return_head(&cluster, Some(&head));
        head = receive_head(&mut cluster).await;
        let (has_list, rollback) = check_head(&mut cluster, &head).await;
        assert_eq!(
            (has_list, rollback.map(|rollback| rollback.lost_hash)),
            (index == 2, (index < 2).then_some(lost_hash))
        );
    }
}
