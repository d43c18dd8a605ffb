//! A TCP proxy on every link between two nodes of a test cluster.

use std::{collections::HashMap, net::Ipv4Addr, sync::Arc};

use anyhow::Result;
use frostproof::cluster::{Cluster, Node, NodeRole};
use frostproof_provision::read_manifest;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::watch,
    task::JoinSet,
};

/// The end of a half-open connection that is not told of its loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Dialer,
    Listener,
}

type LinkFilter = Arc<dyn Fn(&str, &str) -> bool + Send + Sync>;

#[derive(Clone, Default)]
struct State {
    /// By sender and receiver. As with TCP, the bytes arrive once the partition heals.
    is_blocked: Option<LinkFilter>,
    /// Each entry applies to the connections, by dialer and listener, that existed when it was added.
    losses: Vec<(End, LinkFilter)>,
}

pub struct Network {
    state: watch::Sender<State>,
    proxies: JoinSet<()>,
    /// By node name, the arguments that make it dial its proxies.
    pub node_arguments: HashMap<String, Vec<String>>,
}

#[derive(Clone)]
struct Route {
    dialer: String,
    listener: String,
    address: String,
    state: watch::Receiver<State>,
}

impl Network {
    pub async fn create(cluster: &Cluster) -> Result<Self> {
        let mut network = Self {
            state: watch::Sender::default(),
            proxies: JoinSet::new(),
            node_arguments: HashMap::new(),
        };
        let manifest = read_manifest(&cluster.manifest)?;
        for node in &cluster.nodes {
            for entry in &manifest.get_document().gateways {
                let address = match node.role {
                    NodeRole::Gateway => &entry.replication_address,
                    _ => &entry.address,
                };
                network.insert_proxy(node, &entry.name, address).await?;
            }
            for entry in &manifest.get_document().coordinators {
                if node.role == NodeRole::Signer {
                    network
                        .insert_proxy(node, &entry.name, &entry.address)
                        .await?;
                }
            }
        }
        Ok(network)
    }

    async fn insert_proxy(&mut self, dialer: &Node, listener: &str, address: &str) -> Result<()> {
        let socket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        (self.node_arguments.entry(dialer.name.clone()).or_default())
            .push(format!("--redirect={address}={}", socket.local_addr()?));
        let route = Route {
            dialer: dialer.name.clone(),
            listener: listener.to_owned(),
            address: address.to_owned(),
            state: self.state.subscribe(),
        };
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (stream, _) = socket.accept().await.unwrap();
                connections.spawn(route.clone().relay_connection(stream));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// Replaces the partition by one that holds what the first node sends to the second.
    pub fn block_traffic(&self, is_blocked: impl Fn(&str, &str) -> bool + Send + Sync + 'static) {
        (self.state).send_modify(|state| state.is_blocked = Some(Arc::new(is_blocked)));
    }

    pub fn heal_partition(&self) {
        self.state.send_modify(|state| state.is_blocked = None);
    }

    /// Closes one end of the selected connections, and leaves `open_end` open and silent for good.
    pub fn lose_connections(
        &self,
        open_end: End,
        is_lost: impl Fn(&str, &str) -> bool + Send + Sync + 'static,
    ) {
        (self.state).send_modify(|state| state.losses.push((open_end, Arc::new(is_lost))));
    }
}

impl Route {
    async fn relay_connection(self, inbound: TcpStream) -> Result<()> {
        let loss_count = self.state.borrow().losses.len();
        self.wait_until_open(&self.dialer, &self.listener).await?;
        let outbound = TcpStream::connect(&self.address).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let (mut dialer, mut listener) = (inbound.into_split(), outbound.into_split());
        let find_loss = |state: &State| {
            let mut losses = state.losses[loss_count..].iter();
            losses.find_map(|(end, is_lost)| is_lost(&self.dialer, &self.listener).then_some(*end))
        };
        let wait_for_loss = async {
            let mut state = self.state.clone();
            anyhow::Ok(find_loss(
                &*state.wait_for(|state| find_loss(state).is_some()).await?,
            ))
        };
        let open_end = tokio::select! {
            result = self.relay_bytes(&self.dialer, &self.listener, &mut dialer.0, &mut listener.1) => return result,
            result = self.relay_bytes(&self.listener, &self.dialer, &mut listener.0, &mut dialer.1) => return result,
            open_end = wait_for_loss => open_end?,
        };
        let (mut open, closed) = match open_end {
            Some(End::Dialer) => (dialer, listener),
            _ => (listener, dialer),
        };
        drop(closed);
        tokio::io::copy(&mut open.0, &mut tokio::io::sink()).await?;
        Ok(())
    }

    async fn relay_bytes(
        &self,
        sender: &str,
        receiver: &str,
        input: &mut OwnedReadHalf,
        output: &mut OwnedWriteHalf,
    ) -> Result<()> {
        let mut buffer = vec![0; 16 << 10];
        loop {
            // A partition holds the end of the stream too.
            let byte_count = input.read(&mut buffer).await.unwrap_or(0);
            self.wait_until_open(sender, receiver).await?;
            if byte_count == 0 {
                return Ok(());
            }
            if output.write_all(&buffer[..byte_count]).await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    async fn wait_until_open(&self, sender: &str, receiver: &str) -> Result<()> {
        let is_open = |state: &State| {
            !(state.is_blocked.as_ref()).is_some_and(|is_blocked| is_blocked(sender, receiver))
        };
        self.state.clone().wait_for(is_open).await?;
        Ok(())
    }
}
