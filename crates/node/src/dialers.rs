//! One dialer for each node that the manifest tells this node to connect to.

use std::{collections::HashMap, mem, sync::Arc};

use frostproof_protocol::PublicKey;
use frostproof_transport::{
    Connector, DialerGroup, EventSink, Identity, LinkOptions, TaskGuard, spawn_dialer_in_group,
};
use tokio::sync::watch;

pub struct Dialers {
    identity: Identity,
    options: LinkOptions,
    connector: Arc<dyn Connector>,
    events: EventSink,
    group: DialerGroup,
    tasks: HashMap<PublicKey, (watch::Sender<Vec<String>>, TaskGuard)>,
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

    /// See [`DialerGroup::for_interchangeable_peers`].
    pub fn with_interchangeable_targets(mut self) -> Self {
        self.group = DialerGroup::for_interchangeable_peers();
        self
    }

    /// Dials exactly these keys. The link to a key stays up until its new address answers.
    /// Of several addresses for one key, the first is preferred.
    pub fn set_targets<'a>(&mut self, targets: impl Iterator<Item = (PublicKey, &'a String)>) {
        let mut obsolete_tasks = mem::take(&mut self.tasks);
        for (key, address) in targets {
            if let Some((addresses, _)) = self.tasks.get(&key) {
                addresses.send_modify(|addresses| addresses.push(address.clone()));
                continue;
            }
            let (addresses, task) = obsolete_tasks.remove(&key).unwrap_or_else(|| {
                let addresses = watch::Sender::new(vec![address.clone()]);
                let task = spawn_dialer_in_group(
                    self.identity.clone(),
                    addresses.subscribe(),
                    key.0,
                    self.options.clone(),
                    self.connector.clone(),
                    self.events.clone(),
                    self.group.clone(),
                );
                (addresses, task)
            });
            addresses.send_replace(vec![address.clone()]);
            self.tasks.insert(key, (addresses, task));
        }
    }
}
