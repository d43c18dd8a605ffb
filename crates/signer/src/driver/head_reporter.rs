//! Leaves the audit log's head with each gateway, and compares the log with the head that a gateway
//! returns. No share waits for either, so a gateway that lies or is silent can only hide a loss.

use std::{
    collections::{BTreeMap, VecDeque},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use frostproof_node::get_unix_ms;
use frostproof_protocol::{
    Name, Signed, SigningKey, get_public_key,
    wire::{AuditHead, AuditHeadMessage},
};
use frostproof_transport::{Link, LinkId};
use tokio::{
    sync::{Notify, mpsc, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::audit::{LogHead, RollbackFile, record_rollback};

/// From a sync to its report, so that the rounds of a release come first.
const REPORT_DELAY: Duration = Duration::from_millis(200);
/// So that 2,500 busy signers send a gateway 500 heads a second.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// For the last report, which a hung disk or link must not keep a signer running for.
const STOP_TIMEOUT: Duration = Duration::from_millis(500);
/// Covers the heads that a restarted gateway has not saved. An older one costs a read of its segment.
const KNOWN_HEAD_COUNT: usize = 16;

pub(super) struct HeadReporter {
    directory: PathBuf,
    deployment_id: Name,
    operator_key: SigningKey,
    /// Those that have returned a head.
    links: Mutex<BTreeMap<LinkId, GatewayLink>>,
    returned_heads: mpsc::UnboundedSender<(LinkId, Signed<AuditHead>)>,
    unchecked_count: watch::Sender<usize>,
    /// The log has these, or has recorded their loss.
    known_heads: Mutex<VecDeque<LogHead>>,
    report_due: Notify,
}

struct GatewayLink {
    link: Link,
    /// Until then the gateway's head may be the only sign of a loss, and must not be replaced.
    is_checked: bool,
    stored_head: Option<LogHead>,
}

fn get_position(head: &AuditHead) -> LogHead {
    LogHead {
        segment_index: head.segment_index,
        line_count: head.line_count,
        hash: head.hash,
    }
}

impl HeadReporter {
    pub fn start(directory: PathBuf, deployment_id: Name, operator_key: SigningKey) -> Arc<Self> {
        let (returned_heads, receiver) = mpsc::unbounded_channel();
        let reporter = Arc::new(Self {
            directory,
            deployment_id,
            operator_key,
            links: Mutex::default(),
            returned_heads,
            unchecked_count: watch::Sender::new(0),
            known_heads: Mutex::default(),
            report_due: Notify::new(),
        });
        tokio::spawn(reporter.clone().check_heads(receiver));
        tokio::spawn(reporter.clone().report_heads());
        reporter
    }

    pub fn handle_sync(&self) {
        self.report_due.notify_one();
    }

    /// Only the first head of each link counts.
    pub fn handle_stored_head(&self, link: &Link, head: Option<Signed<AuditHead>>) {
        let mut links = self.lock_links();
        links.retain(|_, gateway| !gateway.link.is_closed());
        links.entry(link.get_id()).or_insert_with(|| {
            let gateway = GatewayLink {
                link: link.clone(),
                is_checked: head.is_none(),
                stored_head: head.as_ref().map(|head| get_position(&head.body)),
            };
            match head {
                Some(head) => {
                    self.unchecked_count.send_modify(|count| *count += 1);
                    let _ = self.returned_heads.send((link.get_id(), head));
                }
                None => self.report_due.notify_one(),
            }
            gateway
        });
    }

    /// Returns once each head that has arrived is compared with the log.
    pub async fn wait_for_checks(&self) {
        let _ = (self.unchecked_count.subscribe())
            .wait_for(|count| *count == 0)
            .await;
    }

    async fn check_heads(
        self: Arc<Self>,
        mut heads: mpsc::UnboundedReceiver<(LinkId, Signed<AuditHead>)>,
    ) {
        while let Some((link_id, head)) = heads.recv().await {
            let reporter = self.clone();
            // A gateway that keeps reconnecting gets the head checked on its last link only.
            if self.lock_links().contains_key(&link_id) {
                match spawn_blocking(move || reporter.check_head(&head)).await {
                    Ok(Ok(())) => {
                        (self.lock_links().entry(link_id))
                            .and_modify(|gateway| gateway.is_checked = true);
                        self.report_due.notify_one();
                    }
                    Ok(Err(error)) => {
                        tracing::error!(%error, "cannot compare the audit log with the head that a gateway has stored");
                    }
                    Err(_) => return,
                }
            }
            self.unchecked_count.send_modify(|count| *count -= 1);
        }
    }

    /// Blocks.
    fn check_head(&self, head: &Signed<AuditHead>) -> anyhow::Result<()> {
        let position = get_position(&head.body);
        let is_known = self.lock_known_heads().contains(&position);
        if head.body.lost_heads.is_empty()
            && (is_known || LogHead::read(&self.directory) == Some(position))
            || head.body.deployment_id != self.deployment_id
            || head.verify(&get_public_key(&self.operator_key)).is_err()
        {
            return Ok(());
        }
        if let Some(rollback) = record_rollback(&self.directory, &head.body, get_unix_ms())? {
            tracing::error!(directory = %self.directory.display(), cause = %rollback, "the audit log has lost records");
        }
        self.add_known_head(position);
        Ok(())
    }

    async fn report_heads(self: Arc<Self>) {
        loop {
            self.report_due.notified().await;
            sleep(REPORT_DELAY).await;
            if self.report_head().await {
                sleep(MIN_REPORT_INTERVAL - REPORT_DELAY).await;
            }
        }
    }

    /// Call it after the log's last write.
    pub async fn report_last_head(self: &Arc<Self>) {
        let report = async {
            if self.report_head().await {
                let links = Vec::from_iter(
                    self.lock_links()
                        .values()
                        .map(|gateway| gateway.link.clone()),
                );
                for link in links {
                    link.wait_until_drained().await;
                }
            }
        };
        let _ = timeout(STOP_TIMEOUT, report).await;
    }

    /// Returns whether a gateway lacked the head.
    async fn report_head(self: &Arc<Self>) -> bool {
        let reporter = self.clone();
        let head = spawn_blocking(move || reporter.read_head()).await;
        head.ok().flatten().is_some_and(|head| self.send_head(head))
    }

    /// Returns `None` for a log without a record. Blocks.
    fn read_head(&self) -> Option<AuditHead> {
        let head = LogHead::read(&self.directory).filter(|head| head.is_after(1, 1))?;
        let rollbacks = RollbackFile::read(&self.directory).ok()?;
        Some(AuditHead {
            deployment_id: self.deployment_id.clone(),
            segment_index: head.segment_index,
            line_count: head.line_count,
            hash: head.hash,
            unix_ms: get_unix_ms(),
            rollback_count: rollbacks.count,
            lost_heads: rollbacks.list_lost_heads(),
        })
    }

    /// Returns whether a gateway lacked `head`.
    fn send_head(&self, head: AuditHead) -> bool {
        let (position, mut frame) = (get_position(&head), None);
        for gateway in self.lock_links().values_mut() {
            if gateway.is_checked && gateway.stored_head.replace(position) != Some(position) {
                let frame = frame.get_or_insert_with(|| {
                    self.add_known_head(position);
                    AuditHeadMessage::Replace(Signed::sign(head.clone(), &self.operator_key))
                        .encode_frame()
                });
                // A failure ends the link, and the next one gets the head too.
                let _ = gateway.link.send(frame.clone());
            }
        }
        frame.is_some()
    }

    fn add_known_head(&self, head: LogHead) {
        let mut heads = self.lock_known_heads();
        heads.truncate(KNOWN_HEAD_COUNT - 1);
        heads.push_front(head);
    }

    fn lock_links(&self) -> MutexGuard<'_, BTreeMap<LinkId, GatewayLink>> {
        self.links.lock().expect("no holder panics")
    }

    fn lock_known_heads(&self) -> MutexGuard<'_, VecDeque<LogHead>> {
        self.known_heads.lock().expect("no holder panics")
    }
}
