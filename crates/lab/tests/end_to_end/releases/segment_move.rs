//! The move of the requests of release 0.3.0 into segments.

use std::{io, time::Duration};

use frostproof::cluster::NodeRole;
use frostproof_gateway::Config;
use frostproof_replication::OperatorClient;
use tokio::task::spawn_blocking;

use super::*;

/// Two closed ones, and one that a move in flight closes.
const MAX_UNWRITTEN_SEGMENT_COUNT: usize = 3;

fn count_data_files(data_dir: &Path) -> usize {
    let entries = fs::read_dir(data_dir.join("state/segments")).into_iter();
    (entries.flatten().flatten())
        .filter(|entry| entry.path().extension() == Some("data".as_ref()))
        .count()
}

#[tokio::test(flavor = "multi_thread")]
async fn move_into_segments_waits_for_the_end_of_a_snapshot() -> Result<()> {
    let release = get_repository_path("testdata/releases/0.3.0");
    let expected: Expected = serde_json::from_slice(&fs::read(release.join(EXPECTED_FILE_NAME))?)?;
    let directory = TestDirectory::create();
    let path = directory.get_path().canonicalize()?;
    let mut cluster = extract_cluster(&release, &expected, &path, STORED_SERIAL)?;
    // Without a coordinator, the move stops at the stored request that is pending.
    cluster.nodes.retain(|node| node.role == NodeRole::Gateway);
    let node = cluster.get_node("gateway-0")?.clone();
    let options = StartOptions {
        program: Some(PROGRAM.into()),
        ..StartOptions::default()
    };
    let harness = Harness::spawn(cluster, &options)?;
    let client = &harness.client;
    let pending_id = (client.submit(&create_stored_request("pending"), WAIT_TIMEOUT)).await?;
    let has_log_line = async |text| Ok(fs::read_to_string(&node.log)?.contains(text).then_some(()));
    wait_until("the raise", async || {
        has_log_line("raised the command version").await
    })
    .await?;
    // More than the transfer buffers.
    for index in 0..32 {
        let request = create_request("group-1", &format!("{index:16}").repeat(1 << 16));
        client.submit(&request, WAIT_TIMEOUT).await?;
    }

    let config = Config::load(&node.config)?;
    let key = load_signing_key(&config.key_file)?;
    let operator = OperatorClient::connect(&key, config.replication_listen).await?;
    let (mut reader, writer) = io::pipe()?;
    let is_moved = async || has_log_line("moved the requests of earlier releases").await;
    let read_slowly = async {
        let read_start = move || io::Read::read_exact(&mut reader, &mut [0]).map(|()| reader);
        let mut reader = spawn_blocking(read_start).await??;
        client.cancel_request(&pending_id).await?;
        let max_segment_count = count_data_files(&node.data_dir) + MAX_UNWRITTEN_SEGMENT_COUNT;
        // The stored requests fill nine segments, and their move takes about this long.
        tokio::time::sleep(Duration::from_secs(5)).await;
        ensure!(
            is_moved().await?.is_none() && count_data_files(&node.data_dir) <= max_segment_count,
            "the move has not waited"
        );
        Ok(spawn_blocking(move || io::copy(&mut reader, &mut io::sink())).await??)
    };
    let (write_result, read_result) = tokio::join!(operator.write_snapshot(writer), read_slowly);
    read_result?;
    write_result?;
    wait_until("the end of the move", is_moved).await
}
