//! `data_dir/bundles`: one evidence file for each ban, and each exclusion in the signer's groups.

use std::{collections::BTreeSet, fs, path::Path, sync::Arc};

use anyhow::Context;
use frostproof_evidence::{MAX_BUNDLE_BYTES, encode_bundle_json, parse_bundle_json};
use frostproof_protocol::{Evidence, Hash};
use frostproof_provision::files::{Access, read_file, replace_file};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::BundleOperation;

/// Bounds the messages that wait for a blocked disk.
const MAX_QUEUED_BYTES: usize = 64 << 20;

pub(super) struct BundleDirectory {
    operations: mpsc::UnboundedSender<(BundleOperation, OwnedSemaphorePermit)>,
    free_bytes: Arc<Semaphore>,
}

impl BundleDirectory {
    /// Also returns the evidence ids of the stored bundles.
    pub fn open(data_dir: &Path, bundle_sender: mpsc::Sender<Evidence>) -> (Self, BTreeSet<Hash>) {
        let directory: Arc<Path> = data_dir.join("bundles").into();
        // The first bundle creates the directory, and reports any error in it.
        let evidence_ids = (directory.read_dir().into_iter().flatten().flatten())
            .filter_map(|entry| {
                entry
                    .file_name()
                    .to_str()?
                    .strip_suffix(".json")?
                    .parse()
                    .ok()
            })
            .collect();
        let (operations, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some((operation, _permit)) = receiver.recv().await {
                let directory = directory.clone();
                match tokio::task::spawn_blocking(move || run_operation(&directory, operation))
                    .await?
                {
                    Ok(Some(evidence)) => bundle_sender.send(evidence).await?,
                    Ok(None) => {}
                    Err(error) => tracing::warn!(
                        error = format!("{error:#}"),
                        "cannot access a stored bundle"
                    ),
                }
            }
            anyhow::Ok(())
        });
        let free_bytes = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        (
            Self {
                operations,
                free_bytes,
            },
            evidence_ids,
        )
    }

    /// A bundle that is not saved is fetched and saved again at the next start.
    pub fn queue_operation(&self, operation: BundleOperation) {
        let size_bytes = size_of_val(&operation)
            + match &operation {
                BundleOperation::Save(_, Evidence::Exclusion(bundle)) => {
                    bundle.proof.package.message.len()
                }
                _ => 0,
            };
        let permit = self
            .free_bytes
            .clone()
            .try_acquire_many_owned(size_bytes as u32);
        if !permit.is_ok_and(|permit| self.operations.send((operation, permit)).is_ok()) {
            tracing::warn!("cannot access a stored bundle: the disk is blocked");
        }
    }
}

fn run_operation(directory: &Path, operation: BundleOperation) -> anyhow::Result<Option<Evidence>> {
    let (BundleOperation::Save(id, _) | BundleOperation::Load(id) | BundleOperation::Delete(id)) =
        &operation;
    let path = directory.join(format!("{id}.json"));
    let format_path = || path.display().to_string();
    match operation {
        BundleOperation::Save(_, evidence) => {
            replace_file(
                &path,
                Access::Secret,
                encode_bundle_json(&evidence).as_bytes(),
            )?;
        }
        BundleOperation::Delete(_) => fs::remove_file(&path).with_context(format_path)?,
        BundleOperation::Load(_) => {
            let bytes = read_file(&path, Access::Public, MAX_BUNDLE_BYTES as u64)?;
            return Ok(Some(parse_bundle_json(&bytes).with_context(format_path)?));
        }
    }
    Ok(None)
}
