//! Loopback ports for clusters that run side by side.
//!
//! A port is chosen long before its node binds it, and is unbound again while that node is down.
//! So the choice must avoid the ephemeral range, from which any outgoing connection may take it,
//! and ports recently given to another cluster. A cursor in a locked file, shared by all of one
//! user's processes, moves round the range and reaches a port again as late as possible.

use std::{
    fs::File,
    io::{self, Read},
    net::Ipv4Addr,
    ops::Range,
    os::unix::fs::FileExt,
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Mode, OFlags};
use tokio::net::TcpSocket;

/// Ends where Linux's default ephemeral range starts.
const PORT_RANGE: Range<u16> = 10_000..32_768;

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
    let ports: Vec<_> = (cursor..PORT_RANGE.end)
        .chain(PORT_RANGE.start..cursor)
        .filter(|port| probe_port(*port).is_ok())
        .take(count)
        .collect();
    let cursor = ports.last().map_or(cursor, |port| port + 1);
    file.write_all_at(&cursor.to_le_bytes(), 0)?;
    Ok(ports)
}

/// Binds without listening. A child that another thread is spawning holds the socket until `exec`,
/// and only a listening socket would keep the node from binding in that time.
fn probe_port(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}
