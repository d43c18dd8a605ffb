//! Segments in an object store: outages, lost objects, incremental backups and their restore.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command},
};

use anyhow::{Result, ensure};
use frostproof::cluster::{ProcessGroup, reserve_ports};
use frostproof_client::SignRequest;
use frostproof_gateway::{
    BackupOptions, repair_segments, restore_backup, restore_source, write_backup_with,
};
use frostproof_lab::{
    harness::{WAIT_TIMEOUT, wait_until},
    http::create_client_builder,
};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, local::LocalFileSystem};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{
    backups::connect,
    dead_gateway::{load_config, wait_for_log_line},
};
use crate::support::{TestCluster, create_request};

const GATEWAYS: [&str; 3] = ["gateway-0", "gateway-1", "gateway-2"];
/// Of one MiB each.
const REQUESTS_PER_SEGMENT: usize = 7;

/// Returns the status and the body of one call, without a client's retries.
async fn call_gateway(
    cluster: &TestCluster,
    gateway_index: usize,
    token: &str,
    path: &str,
    submission: Option<(&SignRequest, &str)>,
) -> Result<(u16, Value)> {
    let (client, url) = (
        create_client_builder().build()?,
        format!("{}/v1/{path}", cluster.cluster.gateway_urls[gateway_index]),
    );
    let call = match submission {
        Some((request, payload)) => (client
            .post(url)
            .header("idempotency-key", &request.idempotency_key))
        .header("content-type", "application/json")
        .body(json!(create_request("group-0", payload).statement).to_string()),
        None => client.get(url),
    };
    let response = call.bearer_auth(token).send().await?;
    Ok((
        response.status().as_u16(),
        serde_json::from_slice(&response.bytes().await?)?,
    ))
}

/// Returns each request as the list and a look-up show it, and its submission.
async fn read_history(
    cluster: &TestCluster,
    gateway_index: usize,
    token: &str,
) -> Result<Vec<Value>> {
    let read_path = async |path: String| {
        let (status, body) = call_gateway(cluster, gateway_index, token, &path, None).await?;
        ensure!(status == 200, "{path}: {body}");
        Ok(body)
    };
    let (mut history, mut query) = (Vec::new(), String::new());
    loop {
        let page = read_path(format!("requests{query}")).await?;
        for item in page["items"].as_array().unwrap() {
            let path = format!("requests/{}", item["id"].as_str().unwrap());
            let mut submission = read_path(format!("{path}/submission")).await?;
            // A restore revokes the token.
            submission
                .as_object_mut()
                .unwrap()
                .remove("token_revoked_at_unix_ms");
            history.extend([item.clone(), read_path(path).await?, submission]);
        }
        match page["next_cursor"].as_str() {
            Some(cursor) => query = format!("?cursor={cursor}"),
            None => return Ok(history),
        }
    }
}

async fn wait_until_archived(cluster: &TestCluster, segment_count: usize) -> Result<()> {
    for name in GATEWAYS {
        let directory = cluster
            .cluster
            .get_node(name)?
            .data_dir
            .join("state/segments");
        let is_archived = async || {
            let names = Vec::from_iter(
                fs::read_dir(&directory)
                    .into_iter()
                    .flatten()
                    .flatten()
                    .map(|entry| entry.file_name()),
            );
            let count_files = |extension| {
                names
                    .iter()
                    .filter(|name| {
                        Path::new(name)
                            .extension()
                            .is_some_and(|actual| actual == extension)
                    })
                    .count()
            };
            Ok((count_files("index") == count_files("data") + segment_count
                && count_files("data") == 2)
                .then_some(()))
        };
        wait_until(
            &format!("{name} has archived {segment_count} segments"),
            is_archived,
        )
        .await?;
    }
    Ok(())
}

/// Replaces the gateway's `[archive]`, or removes it.
fn write_archive_settings(cluster: &TestCluster, name: &str, settings: Option<&str>) -> Result<()> {
    let path = &cluster.cluster.get_node(name)?.config;
    let text = fs::read_to_string(path)?;
    let other_settings = text.split("\n[archive]\n").next().unwrap_or_default();
    let table = settings.map(|settings| format!("\n[archive]\nmax_local_bytes = 0\n{settings}"));
    Ok(fs::write(
        path,
        other_settings.to_owned() + &table.unwrap_or_default(),
    )?)
}

async fn restart_with_archive(cluster: &TestCluster, settings: &str) -> Result<()> {
    for name in GATEWAYS {
        write_archive_settings(cluster, name, Some(settings))?;
        cluster.kill_node(name)?;
        cluster.restart_node(name)?;
    }
    cluster.wait_until_ready().await
}

async fn sign_large_requests(cluster: &TestCluster, indexes: std::ops::Range<usize>) -> Result<()> {
    for index in indexes {
        let request = create_request("group-1", &format!("{index:16}").repeat(1 << 16));
        cluster.client.sign(&request, WAIT_TIMEOUT).await?;
    }
    Ok(())
}

/// `settings` name `objects`, and `set_outage` makes that store fail or work.
async fn run_archive_procedures(
    cluster: &TestCluster,
    settings: &str,
    objects: &dyn ObjectStore,
    set_outage: impl Fn(bool) -> Result<()>,
) -> Result<()> {
    restart_with_archive(cluster, settings).await?;
    let (token, config) = (&cluster.cluster.token, load_config(cluster, GATEWAYS[1]));
    let oldest = create_request("group-0", "the oldest");
    let signed = cluster.client.sign(&oldest, WAIT_TIMEOUT).await?;

    // Two segments are closed and one is open at any time.
    let backups = cluster.cluster.directory.join("backups");
    fs::create_dir(&backups)?;
    sign_large_requests(cluster, 0..3 * REQUESTS_PER_SEGMENT + 1).await?;
    let first = write_backup_with(&config, &backups, BackupOptions::default()).await?;
    sign_large_requests(cluster, 100..100 + REQUESTS_PER_SEGMENT).await?;
    wait_until_archived(cluster, 2).await?;

    set_outage(true)?;
    cluster.kill_node(GATEWAYS[2])?;
    cluster.restart_node(GATEWAYS[2])?;
    cluster.wait_until_ready().await?;
    let oldest_path = format!("requests/{}", signed.id);
    let read_oldest = async || call_gateway(cluster, 2, token, &oldest_path, None).await;
    let submit_oldest = async |payload| {
        call_gateway(
            cluster,
            2,
            token,
            "groups/group-0/requests",
            Some((&oldest, payload)),
        )
        .await
    };
    let sign_another = async {
        Ok(cluster
            .client
            .sign(
                &create_request("group-0", "during the outage"),
                WAIT_TIMEOUT,
            )
            .await?)
    };
    let (read, repeated, conflicting, _) = tokio::try_join!(
        read_oldest(),
        submit_oldest("the oldest"),
        submit_oldest("another"),
        sign_another
    )?;
    for (status, problem) in [read, repeated] {
        let detail = problem["detail"].as_str().unwrap_or_default();
        ensure!(
            status == 503 && detail.ends_with("segment 0 in the object store cannot be read now"),
            "{problem}"
        );
    }
    ensure!(
        conflicting.1["code"] == "idempotency_key_reused",
        "{conflicting:?}"
    );
    set_outage(false)?;
    let is_readable =
        async |gateway_index| Ok(read_history(cluster, gateway_index, token).await.ok());
    let history = wait_until("the object store works", async || is_readable(0).await).await?;
    assert_eq!(history.len(), 3 * (4 * REQUESTS_PER_SEGMENT + 3));

    let second = write_backup_with(&config, &backups, BackupOptions::default()).await?;
    assert_eq!(
        [&first, &second].map(|backup| (backup.copied_count, backup.segment_count)),
        [(1, 1), (1, 2)]
    );
    let shared_path = (fs::read_dir(backups.join("segments"))?.flatten())
        .map(|entry| entry.path())
        .find(|path| {
            path.extension()
                .is_some_and(|extension| extension == "data")
        });
    fs::write(shared_path.unwrap(), "damaged")?;
    let third = write_backup_with(&config, &backups, BackupOptions::default()).await?;
    assert_eq!(third.copied_count, 1, "the damaged file is replaced");
    let mut paths: Vec<_> = objects
        .list(None)
        .map_ok(|object| object.location)
        .try_collect()
        .await?;
    paths.sort();
    assert_eq!(paths.len(), 2);
    objects.delete(&paths[0]).await?;
    objects.put(&paths[1], "damaged".into()).await?;
    let is_missing = async || {
        Ok((read_oldest().await?.1["detail"].as_str())
            .filter(|detail| detail.ends_with("is missing"))
            .map(drop))
    };
    wait_until("a read finds the object missing", is_missing).await?;
    let whole_path = cluster.cluster.directory.join("whole");
    let error = write_backup_with(&config, &whole_path, BackupOptions::default())
        .await
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("cannot supply segment"),
        "{error}"
    );
    let options = BackupOptions {
        skips_lost_segments: true,
        ..BackupOptions::default()
    };
    assert_eq!(
        write_backup_with(&config, &whole_path, options)
            .await?
            .lost_count,
        2
    );
    assert_eq!(
        repair_segments(&config, &whole_path, &[1])
            .await?
            .lost_numbers,
        [1]
    );
    assert_eq!(
        repair_segments(&config, &second.path, &[])
            .await?
            .repaired_count,
        2
    );
    wait_until_archived(cluster, 2).await?;
    assert!(
        wait_until("the repair reaches the other gateways", async || {
            is_readable(2).await
        })
        .await?
            == history
    );
    ensure!(
        submit_oldest("the oldest").await?.1["signature"] == read_oldest().await?.1["signature"]
    );

    for name in GATEWAYS {
        cluster.kill_node(name)?;
        cluster.wipe_node(name)?;
    }
    objects.delete(&paths[0]).await?;
    let (admin_token, _) = restore_backup(&config, &second.path).await?;
    GATEWAYS
        .iter()
        .try_for_each(|name| cluster.restart_node(name))?;
    cluster.wait_until_ready().await?;
    wait_until_archived(cluster, 2).await?;
    for gateway_index in 0..GATEWAYS.len() {
        assert!(read_history(cluster, gateway_index, &admin_token).await? == history);
    }
    assert_eq!(
        connect(cluster, &admin_token)
            .sign(&oldest, WAIT_TIMEOUT)
            .await?
            .signature,
        signed.signature
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn history_in_a_directory_survives_an_outage_lost_objects_and_a_restore() {
    let cluster = TestCluster::start(json!([])).await;
    let [directory, unmounted] =
        ["archive", "unmounted"].map(|name| cluster.cluster.directory.join(name));
    fs::create_dir(&directory).unwrap();
    let set_outage = |is_down| match is_down {
        true => Ok(fs::rename(&directory, &unmounted)?),
        false => Ok(fs::rename(&unmounted, &directory)?),
    };
    let settings = format!("url = \"file://{}\"", directory.display());
    let objects = LocalFileSystem::new_with_prefix(&directory).unwrap();
    run_archive_procedures(&cluster, &settings, &objects, set_outage)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn history_follows_a_change_of_the_store_and_a_restore_needs_no_object_of_its_original()
-> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let [old_store, new_store] = ["old", "new"].map(|name| cluster.cluster.directory.join(name));
    let [old_settings, new_settings] = [&old_store, &new_store].map(|store| {
        fs::create_dir(store).unwrap();
        format!("url = \"file://{}\"", store.display())
    });
    restart_with_archive(&cluster, &old_settings).await?;
    let oldest = create_request("group-0", "the oldest");
    let signed = cluster.client.sign(&oldest, WAIT_TIMEOUT).await?;
    sign_large_requests(&cluster, 0..3 * REQUESTS_PER_SEGMENT + 1).await?;
    wait_until_archived(&cluster, 1).await?;

    cluster.kill_nodes(&GATEWAYS)?;
    write_archive_settings(&cluster, GATEWAYS[0], None)?;
    cluster.restart_node(GATEWAYS[0])?;
    wait_for_log_line(&cluster, GATEWAYS[0], "the configuration has no [archive]").await?;
    restart_with_archive(&cluster, &new_settings).await?;
    for name in GATEWAYS {
        wait_for_log_line(&cluster, name, "no longer needs a previous object store").await?;
    }
    fs::remove_dir_all(old_store)?;

    cluster.kill_nodes(&GATEWAYS)?;
    let source = cluster.cluster.directory.join("source");
    let data_dir = &cluster.cluster.get_node(GATEWAYS[0])?.data_dir;
    fs::rename(data_dir, &source)?;
    fs::create_dir(data_dir)?;
    GATEWAYS
        .iter()
        .try_for_each(|name| cluster.wipe_node(name))?;
    let original_prefix = fs::read_dir(&new_store)?.next().unwrap()?.path();
    let config = load_config(&cluster, GATEWAYS[0]);
    // This restore fails only after it has copied the objects.
    let edition_path = source.join("loaded-edition.json");
    let edition = fs::read(&edition_path)?;
    let mut later_edition: Value = serde_json::from_slice(&edition)?;
    later_edition["serial"] = json!(99);
    fs::write(&edition_path, later_edition.to_string())?;
    let error = restore_backup(&config, &source).await.err().unwrap();
    ensure!(
        error.to_string().contains("has loaded serial 99"),
        "{error:#}"
    );
    let objects = LocalFileSystem::new_with_prefix(&new_store)?;
    assert_eq!(objects.list(None).try_collect::<Vec<_>>().await?.len(), 1);
    fs::write(&edition_path, edition)?;
    let (admin_token, _) = restore_backup(&config, &source).await?;
    fs::remove_dir_all(original_prefix)?;
    cluster.restart_nodes(&GATEWAYS)?;
    cluster.wait_until_ready().await?;
    let client = connect(&cluster, &admin_token);
    assert_eq!(
        client.sign(&oldest, WAIT_TIMEOUT).await?.signature,
        signed.signature
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_from_a_directory_reads_the_store_that_its_source_used() -> Result<()> {
    let cluster = TestCluster::start(json!([])).await;
    let [old_store, new_store] = ["old", "new"].map(|name| cluster.cluster.directory.join(name));
    let [old_settings, new_settings] = [&old_store, &new_store].map(|store| {
        fs::create_dir(store).unwrap();
        format!("url = \"file://{}\"", store.display())
    });
    restart_with_archive(&cluster, &old_settings).await?;
    sign_large_requests(&cluster, 0..3 * REQUESTS_PER_SEGMENT + 1).await?;
    wait_until_archived(&cluster, 1).await?;
    cluster.kill_nodes(&GATEWAYS)?;
    let source = cluster.cluster.directory.join("source");
    let data_dir = &cluster.cluster.get_node(GATEWAYS[0])?.data_dir;
    fs::rename(data_dir, &source)?;
    fs::create_dir(data_dir)?;
    write_archive_settings(&cluster, GATEWAYS[0], Some(&new_settings))?;
    let config = load_config(&cluster, GATEWAYS[0]);
    restore_backup(&config, &source).await?;
    let objects = LocalFileSystem::new_with_prefix(&new_store)?;
    assert_eq!(objects.list(None).try_collect::<Vec<_>>().await?.len(), 1);

    // A damaged object is a loss, like a missing one.
    for store in [&old_store, &new_store] {
        let objects = LocalFileSystem::new_with_prefix(store)?;
        for object in objects.list(None).try_collect::<Vec<_>>().await? {
            objects.put(&object.location, "damaged".into()).await?;
        }
    }
    cluster.wipe_node(GATEWAYS[0])?;
    let Err(error) = restore_backup(&config, &source).await else {
        anyhow::bail!("the restore has omitted a damaged object");
    };
    let message = format!("{error:#}");
    ensure!(
        message.contains("--accept-data-loss")
            && message.contains("segment 0 in the object store is damaged"),
        "{message}"
    );
    restore_source(&config, &source, true).await?;
    Ok(())
}

/// Listens only on the loopback address, and returns the endpoint.
fn start_seaweedfs(directory: &Path, process_group: &ProcessGroup) -> Result<(Child, String)> {
    fs::create_dir(directory)?;
    let identity = json!({"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": "key", "secretKey": "secret"}]});
    fs::write(
        directory.join("s3.json"),
        json!({"identities": [identity]}).to_string(),
    )?;
    let ports = reserve_ports(8)?;
    let port_names = ["s3", "master", "volume", "filer"]
        .into_iter()
        .flat_map(|name| ["port", "port.grpc"].map(|port| format!("{name}.{port}")));
    let child = Command::new("weed")
        .args([
            "server",
            "-s3",
            "-dir=.",
            "-ip=127.0.0.1",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
        ])
        .args([
            "-master.telemetry=false",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=32",
        ])
        .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
        .args(
            port_names
                .zip(&ports)
                .map(|(name, port)| format!("-{name}={port}")),
        )
        .current_dir(directory)
        .stdout(fs::File::create(directory.join("stdout"))?)
        .stderr(fs::File::create(directory.join("stderr"))?)
        .process_group(process_group.get_id())
        .spawn()?;
    Ok((child, format!("http://127.0.0.1:{}", ports[0])))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS"]
async fn stock_tool_seaweedfs_keeps_the_history_through_a_pause_lost_objects_and_a_restore() {
    let (cluster, process_group) = (
        TestCluster::start(json!([])).await,
        ProcessGroup::new().unwrap(),
    );
    let directory = cluster.cluster.directory.join("seaweedfs");
    let (mut server, endpoint) = start_seaweedfs(&directory, &process_group).unwrap();
    let objects = (AmazonS3Builder::new()
        .with_endpoint(&endpoint)
        .with_allow_http(true))
    .with_access_key_id("key")
    .with_secret_access_key("secret")
    .with_bucket_name("history")
    .build()
    .unwrap();
    // The first write creates the bucket.
    let path = "probe".into();
    wait_until("SeaweedFS accepts a write", async || {
        Ok(objects.put(&path, "probe".into()).await.ok())
    })
    .await
    .unwrap();
    objects.delete(&path).await.unwrap();

    let secret_path = directory.join("secret");
    fs::write(&secret_path, "secret\n").unwrap();
    let settings = format!(
        "url = \"s3://history/production\"\nendpoint = {endpoint:?}\naccess_key_id = \"key\"\nsecret_access_key_file = {secret_path:?}"
    );
    let set_outage = |is_down| {
        Ok(kill_process(
            Pid::from_child(&server),
            if is_down { Signal::STOP } else { Signal::CONT },
        )?)
    };
    let result = run_archive_procedures(&cluster, &settings, &objects, set_outage).await;
    server.kill().unwrap();
    server.wait().unwrap();
    result.unwrap();
}
