//! Where a link delivers its events.

use std::{iter, sync::Arc};

use tokio::sync::mpsc;

use crate::LinkEvent;

/// Receives the events of one read, in the link's own task. It must not block.
pub type EventHandler = Arc<dyn Fn(&mut dyn Iterator<Item = LinkEvent>) + Send + Sync>;

#[derive(Clone)]
pub enum EventSink {
    /// A full channel pauses the link's reads.
    Channel(mpsc::Sender<LinkEvent>),
    Handler(EventHandler),
}

impl From<mpsc::Sender<LinkEvent>> for EventSink {
    fn from(sender: mpsc::Sender<LinkEvent>) -> Self {
        Self::Channel(sender)
    }
}

impl EventSink {
    pub(crate) async fn wait_until_closed(&self) {
        match self {
            Self::Channel(sender) => sender.closed().await,
            Self::Handler(_) => std::future::pending().await,
        }
    }

    /// Returns false if the sink is closed.
    pub(crate) async fn send_event(&self, event: LinkEvent) -> bool {
        match self {
            Self::Channel(sender) => sender.send(event).await.is_ok(),
            Self::Handler(handler) => {
                handler(&mut iter::once(event));
                true
            }
        }
    }
}
