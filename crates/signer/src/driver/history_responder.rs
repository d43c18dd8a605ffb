//! Answers the gateways' queries for this member's list of signed statements, one at a time and on a
//! thread of low priority, so that signing does not wait for them. The groups take turns.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{Arc, Weak},
    thread,
    time::Instant,
};

use frostproof_protocol::{
    Hash, Signed, SigningKey,
    wire::{
        BUSY_MEMBER_SUFFIX, HISTORY_ANSWER_TIMEOUT, HistoryAnswer, HistoryMessage, HistoryQuery,
        encode_message,
    },
};
use frostproof_transport::Link;
use tokio::sync::{Mutex, Semaphore, oneshot};

use super::{head_reporter::HeadReporter, priority::yield_to_other_threads};
use crate::{
    Keyring,
    audit::{AuditError, read_history_page},
};

const MAX_QUEUED_QUERY_COUNT: usize = 1024;
const MAX_QUERY_COUNT_PER_GROUP: usize = 16;
const NICE_INCREMENT: i32 = 10;

pub(super) struct HistoryResponder {
    audit_directory: PathBuf,
    operator_key: SigningKey,
    queue_permits: Arc<Semaphore>,
    /// By descriptor hash. Each query holds a reference, and only the lock's holder waits for `thread_lock`.
    group_locks: std::sync::Mutex<HashMap<Hash, Weak<Mutex<()>>>>,
    thread_lock: Mutex<()>,
    heads: Arc<HeadReporter>,
}

impl HistoryResponder {
    pub fn new(
        audit_directory: PathBuf,
        operator_key: SigningKey,
        heads: Arc<HeadReporter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            audit_directory,
            operator_key,
            queue_permits: Arc::new(Semaphore::new(MAX_QUEUED_QUERY_COUNT)),
            group_locks: Default::default(),
            thread_lock: Mutex::default(),
            heads,
        })
    }

    pub fn handle_query(
        self: &Arc<Self>,
        keyring: &Keyring,
        link: Link,
        id: u64,
        query: HistoryQuery,
    ) {
        if !keyring.has_accepted_group(&query.group, &query.descriptor_hash) {
            let cause = "its manifest or its approvals lack this group".to_owned();
            return send_answer(&link, id, &Err(cause));
        }
        let permit = self.queue_permits.clone().try_acquire_owned().ok();
        let Some((permit, group_lock)) = permit.zip(self.join_group_queue(query.descriptor_hash))
        else {
            let cause = format!("too many {BUSY_MEMBER_SUFFIX}");
            return send_answer(&link, id, &Err(cause));
        };
        let (responder, received_at) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            let _group_guards = (permit, group_lock.lock().await);
            let _thread_guard = responder.thread_lock.lock().await;
            // The gateway's head precedes its queries, and may show that the log is incomplete.
            responder.heads.wait_for_checks().await;
            if received_at.elapsed() > HISTORY_ANSWER_TIMEOUT {
                return;
            }
            // The thread ends with the query, so an idle signer has none. Its end drops the sender.
            let (sender, receiver) = oneshot::channel::<()>();
            let responder = responder.clone();
            let answer_query = move || {
                let _sender = sender;
                yield_to_other_threads(NICE_INCREMENT);
                send_answer(&link, id, &responder.build_answer(query));
            };
            let builder = thread::Builder::new().name("audit-history".to_owned());
            if let Err(error) = builder.spawn(answer_query) {
                tracing::warn!(%error, "cannot start the thread that lists signed statements");
            }
            let _ = receiver.await;
        });
    }

    /// Returns `None` if the group's queue is full.
    fn join_group_queue(&self, descriptor_hash: Hash) -> Option<Arc<Mutex<()>>> {
        let mut locks = self.group_locks.lock().expect("no holder panics");
        locks.retain(|_, lock| lock.strong_count() > 0);
        let entry = locks.entry(descriptor_hash).or_default();
        let lock = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&lock);
        (Arc::strong_count(&lock) <= MAX_QUERY_COUNT_PER_GROUP).then_some(lock)
    }

    /// The answer has no local path.
    fn build_answer(&self, query: HistoryQuery) -> HistoryAnswer {
        match read_history_page(&self.audit_directory, query) {
            Ok(page) => Ok(Signed::sign(page, &self.operator_key)),
            Err(error @ AuditError::Cursor(_)) => Err(error.to_string()),
            Err(error) => {
                tracing::warn!(%error, "cannot list the signed statements for a gateway");
                Err(
                    "its audit log is incomplete or unreadable; its own log has the cause"
                        .to_owned(),
                )
            }
        }
    }
}

/// The gateway's timeout reports an answer that is lost.
fn send_answer(link: &Link, id: u64, answer: &HistoryAnswer) {
    let answer = encode_message(answer);
    let _ = link.send_bulk(
        [0; 32],
        HistoryMessage::Answer { id, answer }.encode_frame(),
    );
}
