//! Decides P10, from a signer's envelopes and its audit log.

use std::{
    fs,
    io::{ErrorKind, Read},
    path::Path,
};

use anyhow::{Context, Result};
use frostproof::cluster::{Cluster, Node};
use frostproof_signer::audit::{AUDIT_DIRECTORY, open_segment_file};
use serde::Deserialize;

use super::{CheckReport, NodeRecords, Promise};
use crate::{
    directory::RECORDS_DIRECTORY_NAME,
    records::{AuditRecord, Record, create_file_sink},
};

#[derive(Deserialize)]
struct Line {
    record: Event,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Signed(AuditRecord),
}

pub(super) fn check_audit_records(report: &mut CheckReport, node: &str, records: &NodeRecords) {
    for (index, envelope) in records.envelopes.iter().enumerate() {
        let record = AuditRecord {
            group: envelope.group.clone(),
            statement_hash: envelope.statement_hash,
        };
        let cause = match records.audit_records.get(&record) {
            Some(envelope_count) if *envelope_count <= index => continue,
            Some(_) => "before its audit record was durable",
            None => "without an audit record",
        };
        let round_id = &envelope.round_id;
        report.add_violation(
            Promise::P10,
            format!("{node} sent its share of round {round_id} {cause}"),
        );
    }
    report.add_checked(Promise::P10, records.envelopes.len());
}

/// Returns the `signed` records under `data_dir`. Unlike the product's reader, it continues after
/// a damaged line.
pub(super) fn read_audit_records(data_dir: &Path) -> Result<Vec<AuditRecord>> {
    let directory = data_dir.join(AUDIT_DIRECTORY);
    let segments = match fs::read_dir(&directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.with_context(|| format!("cannot list {}", directory.display()))?,
    };
    let mut records = Vec::new();
    for segment in segments {
        let path = segment?.path();
        if (path.extension()).is_some_and(|extension| extension == "jsonl" || extension == "zst") {
            // A running signer may have compressed the segment since the listing.
            let mut bytes = Vec::new();
            (open_segment_file(&path))
                .or_else(|_| open_segment_file(&path.with_added_extension("zst")))
                .and_then(|mut reader| reader.read_to_end(&mut bytes))
                .with_context(|| format!("cannot read {}", path.display()))?;
            let lines = bytes.split(|byte| *byte == b'\n');
            let lines = lines.filter_map(|line| serde_json::from_slice(line).ok());
            records.extend(lines.map(
                |Line {
                     record: Event::Signed(record),
                 }| record,
            ));
        }
    }
    Ok(records)
}

/// Copies a stopped node's audit records for the checker. Call it before a fault destroys them.
pub fn preserve_audit_records(cluster: &Cluster, node: &Node) -> Result<()> {
    let sink = create_file_sink(
        cluster.directory.join(RECORDS_DIRECTORY_NAME),
        node.name.clone(),
    );
    for record in read_audit_records(&node.data_dir)? {
        sink(Record::Audit(record));
    }
    Ok(())
}
