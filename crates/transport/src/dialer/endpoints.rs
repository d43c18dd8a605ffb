//! The socket addresses that one dialer knows for its peer. No attempt waits for a lookup if there are any.
//!
//! A stale socket address is harmless, since the handshake checks the peer's key. So an answer is kept
//! until a later lookup succeeds, and the endpoint of the last link until another has a link.

use std::{collections::HashMap, fmt, fs, io, path::PathBuf, sync::Arc, time::Duration};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::Instant;

use crate::{Connector, task::spawn_detached};

/// Between the end of one lookup of a name and the start of the next.
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Endpoint {
    /// `host:port`, as it is listed.
    pub address: String,
    pub socket_address: String,
}

/// Also the content of the address file.
impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.address, self.socket_address)
    }
}

impl Endpoint {
    /// Returns `None` for a torn write, which lacks the final newline.
    fn parse_line(line: &str) -> Option<Self> {
        let (address, socket_address) = line.strip_suffix('\n')?.split_once(' ')?;
        Some(Self {
            address: address.to_owned(),
            socket_address: socket_address.to_owned(),
        })
    }
}

#[derive(Default)]
struct Name {
    socket_addresses: Vec<String>,
    is_lookup_pending: bool,
    last_lookup_ended_at: Option<Instant>,
    last_error: Option<String>,
}

enum Answer {
    Lookup(String, io::Result<Vec<String>>),
    AddressFile(Option<Endpoint>),
}

pub(super) struct EndpointTable {
    connector: Arc<dyn Connector>,
    names: HashMap<String, Name>,
    /// They outlive a race, so a name server that hangs holds one thread for each name.
    answers: FuturesUnordered<BoxFuture<'static, Answer>>,
    last_working: Option<Endpoint>,
    /// Holds `last_working` for the next process.
    address_file: Option<PathBuf>,
    is_address_file_read: bool,
}

impl EndpointTable {
    pub fn new(connector: Arc<dyn Connector>, address_file: Option<PathBuf>) -> Self {
        Self {
            connector,
            names: HashMap::new(),
            answers: FuturesUnordered::new(),
            last_working: None,
            address_file,
            is_address_file_read: false,
        }
    }

    pub fn append_last_working_address(&self, addresses: &[String]) -> Vec<String> {
        let last_address = self.last_working.as_ref().map(|endpoint| &endpoint.address);
        let unlisted_address = last_address.filter(|address| !addresses.contains(address));
        addresses.iter().chain(unlisted_address).cloned().collect()
    }

    pub fn start_lookups(&mut self, addresses: &[String]) {
        (self.names).retain(|address, name| name.is_lookup_pending || addresses.contains(address));
        for address in addresses {
            let name = self.names.entry(address.clone()).or_default();
            let is_fresh = |ended_at: Instant| ended_at.elapsed() < MIN_LOOKUP_INTERVAL;
            if name.is_lookup_pending || name.last_lookup_ended_at.is_some_and(is_fresh) {
                continue;
            }
            name.is_lookup_pending = true;
            let (connector, address) = (self.connector.clone(), address.clone());
            self.answers.push(Box::pin(async move {
                let result = connector.resolve_address(&address).await;
                Answer::Lookup(address, result)
            }));
        }
        let has_name =
            (addresses.iter()).any(|address| address.parse::<std::net::SocketAddr>().is_err());
        if has_name
            && !self.is_address_file_read
            && let Some(path) = self.address_file.clone()
        {
            self.is_address_file_read = true;
            self.answers.push(Box::pin(async move {
                let line = spawn_detached(move || fs::read_to_string(path)).await;
                Answer::AddressFile(line.ok().and_then(|line| Endpoint::parse_line(&line)))
            }));
        }
    }

    /// Returns once the endpoints may have changed. Cancel safe.
    pub async fn wait_for_answer(&mut self) {
        match self.answers.next().await {
            Some(Answer::Lookup(address, result)) => self.record_lookup(&address, result),
            Some(Answer::AddressFile(stored)) => {
                self.last_working = self.last_working.take().or(stored);
            }
            None => std::future::pending().await,
        }
    }

    fn record_lookup(&mut self, address: &str, result: io::Result<Vec<String>>) {
        let name = (self.names.get_mut(address)).expect("a name with a pending lookup is kept");
        name.is_lookup_pending = false;
        name.last_lookup_ended_at = Some(Instant::now());
        let error = match result {
            Ok(socket_addresses) => {
                name.socket_addresses = socket_addresses;
                None
            }
            Err(error) => Some(error.to_string()),
        };
        if error.is_some() && error != name.last_error {
            tracing::warn!(
                address,
                error,
                "cannot resolve an address; dialing what it last resolved to"
            );
        }
        name.last_error = error;
    }

    /// In the order of preference. Among those of one address, the last working one is the first, or the
    /// last if the name no longer resolves to it.
    pub fn list_endpoints(&self, addresses: &[String]) -> Vec<Endpoint> {
        let mut endpoints = Vec::new();
        for address in addresses {
            let start = endpoints.len();
            let resolved =
                (self.names.get(address).into_iter()).flat_map(|name| &name.socket_addresses);
            endpoints.extend(resolved.map(|socket_address| Endpoint {
                address: address.clone(),
                socket_address: socket_address.clone(),
            }));
            if let Some(last) = (self.last_working.as_ref()).filter(|last| last.address == *address)
            {
                match endpoints.iter().position(|endpoint| endpoint == last) {
                    Some(index) => endpoints[start..=index].rotate_right(1),
                    None => endpoints.push(last.clone()),
                }
            }
        }
        endpoints
    }

    pub fn record_success(&mut self, endpoint: &Endpoint) {
        let previous = self.last_working.replace(endpoint.clone());
        if previous.as_ref() == Some(endpoint) || endpoint.address == endpoint.socket_address {
            return;
        }
        let Some(path) = self.address_file.clone() else {
            return;
        };
        let line = format!("{endpoint}\n");
        // No fsync: a lost file costs only a lookup.
        drop(spawn_detached(move || {
            (path.parent().map_or(Ok(()), fs::create_dir_all))
                .and_then(|()| fs::write(&path, line))
                .inspect_err(|error| tracing::warn!(?path, %error, "cannot store a peer's address"))
        }));
    }
}
