//! Gives each term of this replica its id in the [history](crate::history).

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use crate::applier::{Applier, Raft};
use crate::history::BeginTerm;
use crate::status::Status;
use crate::types::RaftData;
use crate::witnesses::Witnesses;

/// For a raised feature version, and for the first checkpoints that members store.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) async fn begin_terms(
    raft: &Raft,
    applier: &Applier,
    mut status: watch::Receiver<Status>,
    witnesses: Option<&dyn Witnesses>,
) -> Infallible {
    loop {
        let leading_term = status.borrow_and_update().leading_term;
        if leading_term.is_some() && applier.can_store_history() {
            // A leading replica has applied an entry of its term, so the last position is of that term.
            let (position, is_recorded) = applier.read_history(|history| {
                (history.get_last_position(), history.has_member_witnesses())
            });
            let has_member_witnesses =
                !is_recorded && witnesses.is_some_and(Witnesses::has_member_checkpoints);
            if position.is_none() || has_member_witnesses {
                let entry = BeginTerm {
                    term_id: rand::random(),
                    has_member_witnesses,
                };
                tokio::select! {
                    _ = raft.client_write(RaftData::BeginTerm(entry)) => {}
                    () = async { drop(status.wait_for(|status| status.leading_term != leading_term).await) } => continue,
                }
            }
        }
        let _ = timeout(CHECK_INTERVAL, status.changed()).await;
    }
}
