//! Silent cuts, delay, loss and bandwidth limits on any link of a cluster, without privileges.
//!
//! The dialing end of each link relays its bytes under the rules of a file in the cluster's
//! directory. A node does so in its own process, and clients connect through a proxy.

mod redirect;
mod relay;
mod rules;

use std::{
    collections::{BTreeMap, HashMap},
    net::Ipv4Addr,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use frostproof::cluster::Cluster;
use frostproof_protocol::Manifest;
use frostproof_transport::{BoxedStream, Connector, StreamFuture, TcpConnector, bind_tcp_listener};
use tokio::{net::TcpStream, task::JoinSet};

pub use redirect::{RedirectingConnector, parse_redirect};
use relay::{CHUNK_BYTES, Link};
use rules::RuleFile;
pub use rules::{
    Direction, LinkConditions, LinkRule, append_link_rule, combine_rules, read_link_rules,
};

use crate::{
    faults::CLIENTS,
    regions::{Regions, get_registry_region},
};

/// Holds the URLs of the first region's proxies, in the format of `FROSTPROOF_URL`.
const CLIENT_URLS_FILE_NAME: &str = "client-urls";

/// Applies the rules to the links that one node dials.
pub struct FaultyConnector {
    inner: Arc<dyn Connector>,
    links_by_address: HashMap<String, Link>,
}

impl FaultyConnector {
    /// `round_trips` is by region, and empty for a node outside the regions.
    pub fn new(
        inner: Arc<dyn Connector>,
        directory: &Path,
        name: &str,
        manifest: &Manifest,
        round_trips: &[Duration],
    ) -> Self {
        let rules = Arc::new(RuleFile::new(directory));
        let document = manifest.get_document();
        let gateways = document.gateways.iter().flat_map(|entry| {
            [&entry.address, &entry.replication_address].map(|address| (address, &entry.name))
        });
        let coordinators =
            (document.coordinators.iter()).map(|entry| (&entry.address, &entry.name));
        let links_by_address = (gateways.chain(coordinators))
            .map(|(address, peer)| {
                (
                    address.clone(),
                    create_link(&rules, name, peer, round_trips),
                )
            })
            .collect();
        Self {
            inner,
            links_by_address,
        }
    }
}

fn create_link(
    rules: &Arc<RuleFile>,
    dialer: &str,
    listener: &str,
    round_trips: &[Duration],
) -> Link {
    let round_trip = get_registry_region(listener).and_then(|region| round_trips.get(region));
    Link::new(
        rules.clone(),
        dialer,
        listener,
        round_trip.copied().unwrap_or_default(),
    )
}

impl Connector for FaultyConnector {
    fn connect<'a>(&'a self, address: &'a str) -> StreamFuture<'a> {
        let Some(link) = self.links_by_address.get(address) else {
            return self.inner.connect(address);
        };
        Box::pin(async move {
            link.wait_for_handshake().await;
            let outbound = self.inner.connect(address).await?;
            let (stream, inbound) = tokio::io::duplex(CHUNK_BYTES);
            tokio::spawn(link.clone().relay_streams(Box::new(inbound), outbound));
            Ok(Box::new(stream) as BoxedStream)
        })
    }
}

/// For each region with clients, one proxy in front of each gateway's HTTP port. Dropping it stops
/// accepting connections.
pub struct ClientProxies {
    pub urls_by_region: BTreeMap<usize, Vec<String>>,
    _listeners: JoinSet<()>,
}

impl ClientProxies {
    pub fn start(cluster: &Cluster, regions: Option<&Regions>) -> Result<Self> {
        let rules = Arc::new(RuleFile::new(&cluster.directory));
        let (mut urls_by_region, mut listeners) = (BTreeMap::new(), JoinSet::new());
        for &region in regions.map_or(&[0][..], |regions| &regions.clients) {
            let round_trips = regions.map(|regions| regions.list_round_trips(region));
            let mut urls = Vec::new();
            for (url, gateway) in cluster.gateway_urls.iter().zip(&cluster.nodes) {
                let listener = bind_tcp_listener((Ipv4Addr::LOCALHOST, 0).into())?;
                urls.push(format!("http://{}", listener.local_addr()?));
                let link = create_link(
                    &rules,
                    CLIENTS,
                    &gateway.name,
                    &round_trips.unwrap_or_default(),
                );
                let address = url.trim_start_matches("http://").to_owned();
                listeners.spawn(async move {
                    while let Ok((inbound, _)) = listener.accept().await {
                        tokio::spawn(relay_client(link.clone(), inbound, address.clone()));
                    }
                });
            }
            if urls_by_region.is_empty() {
                std::fs::write(
                    cluster.directory.join(CLIENT_URLS_FILE_NAME),
                    urls.join(","),
                )?;
            }
            urls_by_region.insert(region, urls);
        }
        Ok(Self {
            urls_by_region,
            _listeners: listeners,
        })
    }
}

async fn relay_client(link: Link, inbound: TcpStream, address: String) -> Result<()> {
    inbound.set_nodelay(true)?;
    link.wait_for_handshake().await;
    let outbound = TcpConnector.connect(&address).await?;
    link.relay_streams(Box::new(inbound), outbound).await;
    Ok(())
}
