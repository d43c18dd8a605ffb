//! `data_dir/bundles`: one evidence file for each ban, and each exclusion in the signer's groups.
//!
//! An empty file `EVIDENCE_ID.DESCRIPTOR_HASH.MEMBER_INDEX.verified` records whom a bundle excludes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    sync::Arc,
    time::Instant,
};

use anyhow::Context;
use frostproof_evidence::{MAX_BUNDLE_BYTES, encode_bundle_json, parse_bundle_json};
use frostproof_protocol::{Evidence, Hash};
use frostproof_provision::files::{Access, read_file, replace_file};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::storage::Storage;
use crate::{BundleOperation, ExcludedMember};

/// Bounds the messages that wait for a blocked disk.
const MAX_QUEUED_BYTES: usize = 64 << 20;

pub(super) struct BundleDirectory {
    operations: mpsc::UnboundedSender<(BundleOperation, Instant, OwnedSemaphorePermit)>,
    free_bytes: Arc<Semaphore>,
}

impl BundleDirectory {
    /// Also returns the evidence ids of the stored bundles, and the verified exclusions.
    pub fn open(
        data_dir: &Path,
        storage: Storage,
        bundle_sender: mpsc::Sender<Evidence>,
    ) -> (Self, BTreeSet<Hash>, BTreeMap<Hash, ExcludedMember>) {
        let directory: Arc<Path> = data_dir.join("bundles").into();
        let (mut evidence_ids, mut exclusions) = (BTreeSet::new(), BTreeMap::new());
        // The first bundle creates the directory, and reports any error in it.
        for entry in directory.read_dir().into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            evidence_ids.extend(
                name.strip_suffix(".json")
                    .and_then(|id| id.parse::<Hash>().ok()),
            );
            exclusions.extend(parse_marker_name(&name));
        }
        let (operations, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some((operation, queued_at, _permit)) = receiver.recv().await {
                if matches!(operation, BundleOperation::Save(..)) {
                    storage.wait_for_free_disk(queued_at).await;
                }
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
            exclusions,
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
        if !permit.is_ok_and(|permit| {
            self.operations
                .send((operation, Instant::now(), permit))
                .is_ok()
        }) {
            tracing::warn!("cannot access a stored bundle: the disk is blocked");
        }
    }
}

fn parse_marker_name(name: &str) -> Option<(Hash, ExcludedMember)> {
    let [id, descriptor_hash, member_index, "verified"] = Vec::from_iter(name.split('.'))[..]
    else {
        return None;
    };
    let member = (descriptor_hash.parse().ok()?, member_index.parse().ok()?);
    Some((id.parse().ok()?, member))
}

fn run_operation(directory: &Path, operation: BundleOperation) -> anyhow::Result<Option<Evidence>> {
    let (BundleOperation::Save(id, _)
    | BundleOperation::Load(id)
    | BundleOperation::Delete(id)
    | BundleOperation::MarkVerified(id, _)) = &operation;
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
        BundleOperation::MarkVerified(id, (descriptor_hash, member_index)) => {
            let path = directory.join(format!("{id}.{descriptor_hash}.{member_index}.verified"));
            fs::write(&path, []).with_context(|| path.display().to_string())?;
        }
        BundleOperation::Load(_) => {
            let bytes = read_file(&path, Access::Public, MAX_BUNDLE_BYTES as u64)?;
            return Ok(Some(parse_bundle_json(&bytes).with_context(format_path)?));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::{super::storage::tests::start_storage, *};

    #[tokio::test]
    async fn next_process_finds_the_verified_exclusions() {
        let data_dir = tempfile::tempdir().unwrap();
        let directory = data_dir.path().join("bundles");
        fs::create_dir(&directory).unwrap();
        let (evidence_id, member) = (Hash([1; 32]), (Hash([2; 32]), 14));
        fs::write(directory.join(format!("{evidence_id}.json")), []).unwrap();
        run_operation(
            &directory,
            BundleOperation::MarkVerified(evidence_id, member),
        )
        .unwrap();
        let storage = start_storage(data_dir.path());
        storage.stop();
        let (_, evidence_ids, exclusions) =
            BundleDirectory::open(data_dir.path(), storage, mpsc::channel(1).0);
        assert_eq!(evidence_ids, [evidence_id].into());
        assert_eq!(exclusions, [(evidence_id, member)].into());
    }
}
