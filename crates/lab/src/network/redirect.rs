//! Sends a node's links through a test's proxies, while all nodes keep the same manifest.

use std::{collections::HashMap, sync::Arc};

use frostproof_transport::{Connector, StreamFuture};

pub struct RedirectingConnector {
    inner: Arc<dyn Connector>,
    targets_by_address: HashMap<String, String>,
}

impl RedirectingConnector {
    pub fn wrap_connector(
        inner: Arc<dyn Connector>,
        redirects: &[(String, String)],
    ) -> Arc<dyn Connector> {
        Arc::new(Self {
            inner,
            targets_by_address: redirects.iter().cloned().collect(),
        })
    }
}

impl Connector for RedirectingConnector {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        (self.inner).connect(
            self.targets_by_address
                .get(address)
                .map_or(address, String::as_str),
        )
    }
}

pub fn parse_redirect(text: &str) -> Result<(String, String), &'static str> {
    let (address, target) = text.split_once('=').ok_or("expected ADDRESS=TARGET")?;
    Ok((address.to_owned(), target.to_owned()))
}
