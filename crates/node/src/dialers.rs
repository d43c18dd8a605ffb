//! One dialer for each node that the manifest tells this node to connect to.

use std::{collections::HashMap, mem, sync::Arc};

use frostproof_protocol::PublicKey;
use frostproof_transport::{
    Connector, DialerGroup, EventSink, Identity, LinkOptions, TaskGuard, spawn_dialer_in_group,
};

/// The targets have one role, so they form one [`DialerGroup`].
pub struct Dialers {
    identity: Identity,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: EventSink,
    group: DialerGroup,
    tasks: HashMap<(PublicKey, String), TaskGuard>,
}

impl Dialers {
    pub fn new(
        identity: Identity,
        options: LinkOptions,
        connector: Arc<dyn Connector>,
        events: impl Into<EventSink>,
    ) -> Self {
        Self {
            identity,
            options,
            connector,
            events: events.into(),
            group: DialerGroup::default(),
            tasks: HashMap::new(),
        }
    }

    /// Dials exactly these keys and addresses. The link to an unchanged target stays up.
    pub fn set_targets<'a>(&mut self, targets: impl Iterator<Item = (PublicKey, &'a String)>) {
        let mut obsolete_tasks = mem::take(&mut self.tasks);
        for (key, address) in targets {
            let target = (key, address.clone());
            let task = obsolete_tasks.remove(&target).unwrap_or_else(|| {
                spawn_dialer_in_group(
                    self.identity.clone(),
                    address.clone(),
                    key.0,
                    self.options.clone(),
                    self.connector.clone(),
                    self.events.clone(),
                    self.group.clone(),
                )
            });
            self.tasks.insert(target, task);
        }
    }
}
