//! Loopback ports for clusters that run side by side.
//!
//! A port is chosen long before its node binds it, and is unbound again while that node is down.
//! So the choice must avoid the ephemeral range, from which any outgoing connection may take it,
//! and ports recently given to another cluster. A cursor in a locked file, shared by all of one
//! user's processes, moves round the range and reaches a port again as late as possible. It also
//! skips a port with a connection in TIME_WAIT, whose node may be about to restart.

use std::{
    fs::{self, File},
    io::{self, Read},
    net::Ipv4Addr,
    ops::{Range, RangeInclusive},
    os::unix::fs::FileExt,
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use tokio::net::TcpSocket;

/// Ends where Linux's default ephemeral range starts.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Returns `count` loopback ports that are free now.
pub fn reserve_ports(count: usize) -> Result<Vec<u16>> {
    let user_id = rustix::process::getuid().as_raw();
    let path = std::env::temp_dir().join(format!("frostproof-port-cursor-v1-{user_id}"));
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let ports = rustix::fs::open(&path, flags, Mode::RUSR | Mode::WUSR)
        .map_err(io::Error::from)
        .and_then(|file| advance_cursor(file.into(), count))
        .with_context(|| path.display().to_string())?;
    ensure!(
        ports.len() == count,
        "the cluster needs {count} ports, but only {} are free in {PORT_RANGE:?}",
        ports.len()
    );
    Ok(ports)
}

fn advance_cursor(mut file: File, count: usize) -> io::Result<Vec<u16>> {
    file.lock()?;
    let mut bytes = [0; 2];
    let cursor = match file.read_exact(&mut bytes) {
        Ok(()) => u16::from_le_bytes(bytes).clamp(PORT_RANGE.start, PORT_RANGE.end),
        // A random start keeps apart the cursors of different users and temporary directories.
        Err(_) => rand::random_range(PORT_RANGE),
    };
    let candidates = (cursor..PORT_RANGE.end).chain(PORT_RANGE.start..cursor);
    let ephemeral_range = read_ephemeral_range();
    let is_ephemeral = |port: &u16| {
        ephemeral_range
            .as_ref()
            .is_some_and(|range| range.contains(port))
    };
    // Ephemeral ports are the last resort, on a machine that has widened their range.
    let ports: Vec<_> = (candidates.clone().filter(|port| !is_ephemeral(port)))
        .chain(candidates.filter(is_ephemeral))
        .filter(|port| probe_port(*port).is_ok())
        .take(count)
        .collect();
    let cursor = ports.last().map_or(cursor, |port| port + 1);
    file.write_all_at(&cursor.to_le_bytes(), 0)?;
    Ok(ports)
}

fn read_ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = fs::read_to_string(EPHEMERAL_RANGE_PATH).ok()?;
    let mut bounds = text.split_whitespace().map(|word| word.parse().ok());
    Some(bounds.next()??..=bounds.next()??)
}

/// Binds without SO_REUSEADDR, which fails if any socket uses `port`.
fn probe_port(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    // A child that another thread is spawning holds the socket until `exec`. This option, on a
    // socket that does not listen, lets the node bind in that time.
    socket.set_reuseaddr(true)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn port_of_a_stopped_server_is_skipped() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = listener.local_addr().unwrap();
        let _client = TcpStream::connect(address).unwrap();
        drop(listener.accept().unwrap());
        drop(listener);
        let error = probe_port(address.port()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AddrInUse);
    }
}
