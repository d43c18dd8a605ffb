//! Answers the gateways' queries for this member's list of signed statements, one at a time and on a
//! thread of low priority, so that signing does not wait for them.

use std::{path::PathBuf, sync::Arc, thread};

use frostproof_protocol::{
    Signed, SigningKey,
    wire::{HistoryAnswer, HistoryMessage, HistoryQuery, encode_message},
};
use frostproof_transport::Link;
use tokio::sync::{Mutex, Semaphore, oneshot};

use super::priority::yield_to_other_threads;
use crate::{
    Keyring,
    audit::{AuditError, read_history_page},
};

const MAX_QUEUED_QUERY_COUNT: usize = 16;
const NICE_INCREMENT: i32 = 10;

pub(super) struct HistoryResponder {
    audit_directory: PathBuf,
    operator_key: SigningKey,
    queue_permits: Arc<Semaphore>,
    thread_lock: Mutex<()>,
}

impl HistoryResponder {
    pub fn new(audit_directory: PathBuf, operator_key: SigningKey) -> Arc<Self> {
        Arc::new(Self {
            audit_directory,
            operator_key,
            queue_permits: Arc::new(Semaphore::new(MAX_QUEUED_QUERY_COUNT)),
            thread_lock: Mutex::default(),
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
        let Ok(permit) = self.queue_permits.clone().try_acquire_owned() else {
            let cause = format!("{MAX_QUEUED_QUERY_COUNT} other queries are waiting");
            return send_answer(&link, id, &Err(cause));
        };
        let responder = self.clone();
        tokio::spawn(async move {
            let _guards = (permit, responder.thread_lock.lock().await);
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
