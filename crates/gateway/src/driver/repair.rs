//! `gateway repair`: gives a running gateway a backup's copy of its lost segments.
//!
//! The gateway may be waiting for one of them in `apply`, so no step needs a read barrier or a snapshot.
//! The gateway verifies each file against its own record.

use std::path::Path;

use anyhow::{Context, bail};
use frostproof_replication::OperatorClient;
use frostproof_store::{BackupFile, SegmentRecord, ValueQuery};

use super::operator::connect_to_gateway;
use crate::Config;

#[derive(Default)]
pub struct RepairReport {
    pub checked_count: usize,
    pub repaired_count: usize,
    /// The segments whose data the backup cannot supply either.
    pub lost_numbers: Vec<u64>,
}

/// Reads the segments with `numbers`, or all, through the running gateway, and gives it the backup's
/// copy of each that is missing or damaged. The gateway then replaces the object in its archive.
pub async fn repair_segments(
    config: &Config,
    backup_path: &Path,
    numbers: &[u64],
) -> anyhow::Result<RepairReport> {
    let backup = BackupFile::open(backup_path).context("cannot read it as a backup")?;
    let client = connect_to_gateway(config).await?;
    let mut records = list_records(&client).await?;
    records.retain(|record| numbers.is_empty() || numbers.contains(&record.get_name().number));
    if let Some(number) = (numbers.iter()).find(|number| {
        !records
            .iter()
            .any(|record| record.get_name().number == **number)
    }) {
        bail!("the gateway has no segment {number}");
    }
    let mut report = RepairReport {
        checked_count: records.len(),
        ..Default::default()
    };
    for record in records {
        let file = client.read_value(record.build_data_key()).await?;
        if file.is_some_and(|file| record.verify_data(&file).is_ok()) {
            continue;
        }
        // Commands need only this file. It may use the disk's reserve, and survive the backup's data file.
        if let Ok(file) = backup.read_index_file(&record) {
            client.repair_value(record.build_index_key(), file).await?;
        }
        match backup.read_data_file(&record) {
            Ok(file) => {
                client.repair_value(record.build_data_key(), file).await?;
                report.repaired_count += 1;
            }
            Err(_) => report.lost_numbers.push(record.get_name().number),
        }
    }
    Ok(report)
}

async fn list_records(client: &OperatorClient) -> anyhow::Result<Vec<SegmentRecord>> {
    let mut records: Vec<SegmentRecord> = Vec::new();
    loop {
        let first_number = records
            .last()
            .map_or(0, |record| record.get_name().number + 1);
        let value = (client.read_value(ValueQuery::SegmentList(first_number).build_key()).await?)
            .context("the running gateway is of an earlier release: restart it with this one, or use its own program")?;
        let page: Vec<SegmentRecord> = borsh::from_slice(&value)?;
        if page.is_empty() {
            return Ok(records);
        }
        records.extend(page);
    }
}
