//! Background tasks and threads.

use std::io;

use tokio::{sync::oneshot, task::JoinHandle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Dropping the guard stops its dialer or listener and closes the links, each of which still
/// reports [`crate::LinkEvent::Disconnected`].
#[derive(Debug)]
#[must_use = "dropping the guard stops the task"]
pub struct TaskGuard {
    cancel_on_drop: DropGuard,
    task: JoinHandle<()>,
}

impl TaskGuard {
    pub(crate) fn spawn<F>(create_task: impl FnOnce(CancellationToken) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let cancellation = CancellationToken::new();
        Self {
            task: tokio::spawn(create_task(cancellation.clone())),
            cancel_on_drop: cancellation.drop_guard(),
        }
    }

    pub(crate) async fn stop_and_wait(self) {
        drop(self.cancel_on_drop);
        // A task that panicked has stopped too, and the panic hook has reported it.
        let _ = self.task.await;
    }
}

/// Starts a call that may block for minutes on a thread of its own. tokio's blocking threads are few,
/// do the roles' arithmetic, and are joined when the process exits.
pub(crate) fn spawn_detached<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    let (sender, receiver) = oneshot::channel();
    let thread = std::thread::Builder::new()
        .name("dialer".to_owned())
        .spawn(move || drop(sender.send(call())));
    async move {
        thread?;
        receiver.await.map_err(io::Error::other)?
    }
}
