//! `gateway backup`, `gateway restore` and `gateway recover-token`.

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use frostproof::cluster::NodeRole;
use frostproof_client::{Client, ClientOptions, Error, TokenScope};
use frostproof_gateway::{
    BackupOptions, declare_lost, recover_admin_token, restore_backup, write_backup,
    write_backup_with,
};
use frostproof_lab::harness::{WAIT_TIMEOUT, wait_until};
use frostproof_provision::{read_manifest, save_manifest};
use serde_json::json;

use super::{
    dead_gateway::{load_config, wait_for_log_line},
    procedures::is_request_stored,
    registry::{publish_edition, sign_edition, wait_for_serial},
    rollbacks::wait_for_checkpoints,
};
use crate::support::{TestCluster, accept_rollback, create_request};

const GATEWAYS: [&str; 3] = ["gateway-0", "gateway-1", "gateway-2"];

pub(super) fn connect(cluster: &TestCluster, token: &str) -> Client {
    Client::new(ClientOptions::new(
        &cluster.cluster.gateway_urls,
        Some(token),
    ))
    .unwrap()
}

async fn wait_for_leader_and_term(client: &Client) -> (String, u64) {
    let get_leader_and_term = async || {
        let status = client.get_status().await?;
        let leader = status.leader.map(|name| name.to_string());
        Ok(leader.zip(status.other_fields["term"].as_u64()))
    };
    wait_until("a gateway leads", get_leader_and_term)
        .await
        .unwrap()
}

async fn assert_revoked(cluster: &TestCluster, token: &str) {
    let result = connect(cluster, token).list_exclusions().await;
    assert!(
        matches!(&result, Err(Error::Rejected(problem)) if problem.status == 401),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_revokes_all_tokens_and_refuses_a_surviving_disk() {
    let cluster = TestCluster::start(json!([])).await;
    let (client, config) = (&cluster.client, load_config(&cluster, GATEWAYS[0]));
    let leaked = client
        .issue_token("leaked", &TokenScope::AllGroups)
        .await
        .unwrap();
    client.set_retention(Some(3600)).await.unwrap();
    let request = create_request("group-0", "before the backup");
    let signed = client.sign(&request, WAIT_TIMEOUT).await.unwrap();
    let path = cluster.cluster.directory.join("backup");
    assert_eq!(
        write_backup(&load_config(&cluster, GATEWAYS[1]), &path)
            .await
            .unwrap()
            .request_count,
        1
    );
    assert!(
        write_backup(&config, &path).await.is_err(),
        "it replaced a file"
    );
    client.revoke_token(&leaked.id).await.unwrap();
    let lost = client
        .sign(&create_request("group-0", "after the backup"), WAIT_TIMEOUT)
        .await
        .unwrap();

    GATEWAYS
        .iter()
        .for_each(|name| cluster.kill_node(name).unwrap());
    let error = restore_backup(&config, &path).await.err().unwrap();
    assert!(error.to_string().contains("is not empty"), "{error}");
    GATEWAYS[..2]
        .iter()
        .for_each(|name| cluster.wipe_node(name).unwrap());
    let mut bytes = fs::read(&path).unwrap();
    // The state is followed by a compressed copy and a short table.
    let (first_offset, second_offset) = (200, bytes.len() - 100);
    let truncated = bytes[..first_offset].to_vec();
    bytes[first_offset] ^= 1;
    // With one flipped bit, the copy can still decompress to the same bytes.
    for byte in &mut bytes[second_offset - 64..second_offset] {
        *byte = !*byte;
    }
    for damaged in [truncated, bytes] {
        fs::write(path.with_extension("damaged"), damaged).unwrap();
        assert!(
            restore_backup(&config, &path.with_extension("damaged"))
                .await
                .is_err()
        );
    }
    let (admin_token, _) = restore_backup(&config, &path).await.unwrap();
    GATEWAYS
        .iter()
        .for_each(|name| cluster.restart_node(name).unwrap());
    for name in GATEWAYS {
        wait_for_log_line(&cluster, name, "restored or initialized separately")
            .await
            .unwrap();
    }
    cluster.wipe_node(GATEWAYS[2]).unwrap();
    cluster.restart_node(GATEWAYS[2]).unwrap();
    cluster.wait_until_ready().await.unwrap();

    assert_revoked(&cluster, &leaked.token).await;
    assert_revoked(&cluster, &cluster.cluster.token).await;
    let client = connect(&cluster, &admin_token);
    assert_eq!(
        client.sign(&request, WAIT_TIMEOUT).await.unwrap().signature,
        signed.signature
    );
    assert!(!is_request_stored(&client, &lost.id).await);
    assert_eq!(client.get_retention().await.unwrap().period_seconds, None);
    let revoked_tokens = client.list_revoked_tokens().await.unwrap();
    assert_eq!(
        Vec::from_iter(revoked_tokens.iter().map(|token| &token.name)),
        ["admin", "leaked"]
    );
    client
        .sign(&create_request("group-0", "new"), WAIT_TIMEOUT)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_names_each_earlier_one_that_a_restore_would_refuse() -> anyhow::Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let (client, config) = (&cluster.client, load_config(&cluster, GATEWAYS[0]));
    let directory = cluster.cluster.directory.join("backups");
    fs::create_dir(&directory)?;
    let add_backup =
        async || write_backup_with(&config, &directory, BackupOptions::default()).await;
    // Seven fill a segment, which is recorded when the third one after it opens.
    let mut ids = Vec::new();
    for index in 0..22 {
        let request = create_request("group-1", &format!("{index:16}").repeat(1 << 16));
        ids.push(client.sign(&request, WAIT_TIMEOUT).await?.id);
    }
    let first = add_backup().await?;
    assert_eq!(first.segment_count, 1);
    client.set_retention(Some(1)).await?;
    let is_deleted = async || Ok((!is_request_stored(client, &ids[21]).await).then_some(()));
    wait_until("retention deletes the requests", is_deleted).await?;
    let second = add_backup().await?;
    assert_eq!((second.segment_count, second.damaged_backups.len()), (0, 0));

    let paths = (fs::read_dir(directory.join("segments"))?.flatten()).map(|entry| entry.path());
    let data_path = (paths.into_iter())
        .find(|path| {
            path.extension()
                .is_some_and(|extension| extension == "data")
        })
        .unwrap();
    let mut content = fs::read(&data_path)?;
    content[40] ^= 1;
    fs::write(&data_path, content)?;
    fs::write(&second.path, "damaged")?;
    let descriptions = add_backup().await?.damaged_backups;
    assert_eq!(descriptions.len(), 2, "{descriptions:?}");
    for (description, backup) in descriptions.iter().zip([&first, &second]) {
        assert!(
            description.starts_with(backup.path.to_str().unwrap()),
            "{description}"
        );
        fs::remove_file(&backup.path)?;
    }
    assert!(add_backup().await?.damaged_backups.is_empty() && !data_path.exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_refuses_a_running_gateway_and_hides_its_copy_from_other_users()
-> anyhow::Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let mut config = load_config(&cluster, GATEWAYS[0]);
    let source = std::mem::replace(
        &mut config.data_dir,
        cluster.cluster.directory.join("restored"),
    );
    let error = restore_backup(&config, &source).await.err().unwrap();
    assert!(
        error.to_string().contains("its gateway is running"),
        "{error:#}"
    );

    for name in GATEWAYS {
        cluster.kill_node(name)?;
    }
    restore_backup(&config, &source).await?;
    // The operator may have created `data_dir` with any mode.
    for path in [&source, &config.data_dir]
        .map(|path| ["state", "log"].map(|name| path.join(name)))
        .concat()
    {
        assert_eq!(
            fs::metadata(&path)?.mode() & 0o777,
            0o700,
            "{}",
            path.display()
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_does_not_take_the_free_space_of_its_gateway() {
    let cluster = TestCluster::start(json!([])).await;
    let mut config = load_config(&cluster, GATEWAYS[0]);
    config.http.admission.min_free_disk_bytes = u64::MAX;
    let path = cluster.cluster.directory.join("backup");
    let error = write_backup(&config, &path).await.err().unwrap();
    assert!(
        error.to_string().contains("shares a file system"),
        "{error}"
    );
    assert!(!path.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_the_committed_edition_against_a_build_that_was_never_published()
-> anyhow::Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let config = load_config(&cluster, GATEWAYS[0]);
    let draft = sign_edition(&cluster, |_| ())?.manifest;
    publish_edition(&cluster, |document| document.groups[1].retired = true).await?;
    wait_for_serial(&cluster, draft.serial).await?;
    let published = read_manifest(&cluster.cluster.manifest)?;
    let path = cluster.cluster.directory.join("backup");
    write_backup(&config, &path).await?;
    for name in GATEWAYS {
        cluster.kill_node(name)?;
        cluster.wipe_node(name)?;
    }

    let (mut other_gateways, mut non_successor) = (draft.clone(), draft.clone());
    other_gateways.gateways.reverse();
    non_successor.serial += 1;
    non_successor.groups.pop();
    for (document, expected) in [
        (other_gateways, "another content"),
        (non_successor, "cannot follow"),
    ] {
        save_manifest(&config.manifest, &document)?;
        let error = restore_backup(&config, &path).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error:#}");
    }

    save_manifest(&config.manifest, &draft)?;
    let (admin_token, _) = restore_backup(&config, &path).await?;
    for name in GATEWAYS {
        cluster.restart_node(name)?;
    }
    cluster.wait_until_ready().await?;
    let retired_id = published.get_document().groups[1].id.to_string();
    for urls in cluster.cluster.gateway_urls.chunks(1) {
        let client = Client::new(ClientOptions::new(urls, Some(&admin_token)))?;
        let result = client
            .submit(&create_request(&retired_id, "retired"), WAIT_TIMEOUT)
            .await;
        assert!(
            matches!(&result, Err(Error::Rejected(problem)) if problem.status == 403),
            "{result:?}"
        );
        client
            .sign(&create_request("group-0", "new"), WAIT_TIMEOUT)
            .await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_refuses_a_request_that_was_cancelled_after_the_backup() {
    let cluster = TestCluster::start(json!([])).await;
    let (client, config) = (&cluster.client, load_config(&cluster, GATEWAYS[0]));
    let coordinators =
        (cluster.cluster.nodes.iter()).filter(|node| node.role == NodeRole::Coordinator);
    for node in coordinators.clone() {
        cluster.kill_node(&node.name).unwrap();
    }
    let request = create_request("group-0", "withdrawn");
    let id = client.submit(&request, WAIT_TIMEOUT).await.unwrap();
    let path = cluster.cluster.directory.join("backup");
    write_backup(&config, &path).await.unwrap();
    client.cancel_request(&id).await.unwrap();

    for name in GATEWAYS {
        cluster.kill_node(name).unwrap();
        cluster.wipe_node(name).unwrap();
    }
    let (admin_token, _) = restore_backup(&config, &path).await.unwrap();
    for name in GATEWAYS
        .into_iter()
        .chain(coordinators.map(|node| node.name.as_str()))
    {
        cluster.restart_node(name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    let client = connect(&cluster, &admin_token);
    let result = client.sign(&request, WAIT_TIMEOUT).await;
    assert!(
        matches!(&result, Err(Error::Refused { code, .. }) if code == "restored"),
        "{result:?}"
    );
    let replacement = create_request("group-0", "replacement");
    client.sign(&replacement, WAIT_TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_loss_undoes_no_cancellation_revocation_or_longer_retention() {
    let mut cluster = TestCluster::start(json!([])).await;
    let coordinators = Vec::from_iter(cluster.list_node_names(NodeRole::Coordinator));
    for name in &coordinators {
        cluster.kill_node(name).unwrap();
    }
    let connect_to_both_sides = |cluster: &TestCluster| {
        let (survivor_urls, other_urls) = cluster.cluster.gateway_urls.split_at(1);
        [survivor_urls, other_urls].map(|urls| {
            Client::new(ClientOptions::new(urls, Some(&cluster.cluster.token))).unwrap()
        })
    };
    let [survivor, others] = connect_to_both_sides(&cluster);
    survivor.set_retention(Some(3600)).await.unwrap();
    let leaked = (survivor.issue_token("leaked", &TokenScope::AllGroups).await).unwrap();
    let request = create_request("group-0", "withdrawn");
    let id = others.submit(&request, WAIT_TIMEOUT).await.unwrap();
    survivor.find_request(&id, WAIT_TIMEOUT).await.unwrap();
    cluster.kill_node(GATEWAYS[0]).unwrap();
    others.cancel_request(&id).await.unwrap();
    others.revoke_token(&leaked.id).await.unwrap();
    others.set_retention(None).await.unwrap();

    for name in &GATEWAYS[1..] {
        cluster.kill_node(name).unwrap();
    }
    cluster.wipe_node(GATEWAYS[1]).unwrap();
    for name in &coordinators {
        cluster.restart_node(name).unwrap();
    }
    accept_rollback(&mut cluster).await.unwrap();
    assert_revoked(&cluster, &leaked.token).await;
    let [survivor, others] = connect_to_both_sides(&cluster);
    assert_eq!(survivor.get_retention().await.unwrap().period_seconds, None);
    // The others apply the request and the refusal from their copies of the log.
    for client in [&survivor, &others] {
        let result = client.sign(&request, WAIT_TIMEOUT).await;
        assert!(
            matches!(&result, Err(Error::Refused { code, .. }) if code == "restored"),
            "{result:?}"
        );
    }
    let replacement = create_request("group-0", "replacement");
    survivor.sign(&replacement, WAIT_TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn last_surviving_disk_is_restored_and_its_admin_token_recovered() {
    let cluster = TestCluster::start(json!([])).await;
    let options = ClientOptions::new(
        &cluster.cluster.gateway_urls[..1],
        Some(&cluster.cluster.token),
    );
    let request = create_request("group-0", "only in the log");
    let signed = Client::new(options)
        .unwrap()
        .sign(&request, WAIT_TIMEOUT)
        .await
        .unwrap();
    GATEWAYS
        .iter()
        .for_each(|name| cluster.kill_node(name).unwrap());
    let (config, source) = (
        load_config(&cluster, GATEWAYS[0]),
        cluster.cluster.directory.join("survivor"),
    );
    fs::rename(&config.data_dir, &source).unwrap();
    GATEWAYS[1..]
        .iter()
        .for_each(|name| cluster.wipe_node(name).unwrap());
    restore_backup(&config, &source).await.unwrap();
    GATEWAYS
        .iter()
        .for_each(|name| cluster.restart_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();

    assert_revoked(&cluster, &cluster.cluster.token).await;
    let mut config = load_config(&cluster, GATEWAYS[2]);
    let client = connect(&cluster, &recover_admin_token(&config).await.unwrap());
    let tokens = client.list_tokens().await.unwrap();
    assert_eq!(tokens.len(), 2, "the restored and the recovered token");
    for token in tokens {
        wait_for_log_line(&cluster, GATEWAYS[0], &token.id)
            .await
            .unwrap();
    }
    assert_eq!(
        client.sign(&request, WAIT_TIMEOUT).await.unwrap().signature,
        signed.signature
    );
    client
        .issue_token("pipeline", &TokenScope::AllGroups)
        .await
        .unwrap();
    config.key_file = cluster.cluster.client_key_file.clone();
    assert!(recover_admin_token(&config).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_cluster_signs_beside_the_running_leader_of_the_old_one() {
    let cluster = TestCluster::start(json!([])).await;
    let path = cluster.cluster.directory.join("backup");
    write_backup(&load_config(&cluster, GATEWAYS[0]), &path)
        .await
        .unwrap();
    // Each restore raises the term, so only the witnesses can tell a third one how far to raise it.
    let (config, mut source) = (load_config(&cluster, GATEWAYS[0]), path.clone());
    let mut old_token = String::new();
    for index in 0..2 {
        for name in GATEWAYS {
            cluster.kill_node(name).unwrap();
        }
        if index > 0 {
            source = path.with_extension("directory");
            fs::rename(&config.data_dir, &source).unwrap();
        }
        for name in &GATEWAYS[index..] {
            cluster.wipe_node(name).unwrap();
        }
        old_token = restore_backup(&config, &source).await.unwrap().0;
    }
    for name in GATEWAYS {
        cluster.restart_node(name).unwrap();
    }
    cluster.wait_until_ready().await.unwrap();
    let old_client = connect(&cluster, &old_token);
    wait_for_checkpoints(&cluster, &old_client).await;
    let (old_leader, old_term) = wait_for_leader_and_term(&old_client).await;
    let names = Vec::from_iter(GATEWAYS.into_iter().filter(|name| *name != old_leader));
    for name in &names {
        cluster.kill_node(name).unwrap();
        cluster.wipe_node(name).unwrap();
    }
    // Time to notice the loss of its followers, so that it attempts no handover when it resumes.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.pause_node(&old_leader).unwrap();
    let config = load_config(&cluster, names[0]);
    restore_backup(&config, &path).await.unwrap();
    for name in &names {
        cluster.restart_node(name).unwrap();
    }
    let declare = async || {
        Ok(declare_lost(&config, vec![old_leader.clone()], true)
            .await
            .ok())
    };
    wait_until("the declaration is accepted", declare)
        .await
        .unwrap();
    let recover_token = async || Ok(recover_admin_token(&config).await.ok());
    let admin_token = (wait_until("an admin token is issued", recover_token).await).unwrap();
    let mut urls = cluster.cluster.gateway_urls.clone();
    urls.remove(
        GATEWAYS
            .iter()
            .position(|name| *name == old_leader)
            .unwrap(),
    );
    let client = Client::new(ClientOptions::new(&urls, Some(&admin_token))).unwrap();
    let (_, term) = wait_for_leader_and_term(&client).await;
    assert!(term > old_term, "term {term}, old_term {old_term}");

    cluster.resume_node(&old_leader).unwrap();
    for name in cluster.list_node_names(NodeRole::Coordinator) {
        cluster.restart_node(name).unwrap();
    }
    wait_for_log_line(&cluster, &old_leader, "former leader has no majority")
        .await
        .unwrap();
    let request = create_request("group-0", "new");
    connect(&cluster, &admin_token)
        .sign(&request, WAIT_TIMEOUT)
        .await
        .unwrap();
}
