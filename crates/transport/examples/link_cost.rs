//! Measures the CPU time and memory of links on loopback (Linux only).
//!
//! `cargo run --release -p frostproof-transport --example link_cost -- [LINK_COUNT] [IDLE_SECONDS]`
//!
//! The listener and the dialers each run on a thread of their own, and the figures cover both ends.

use std::{
    collections::HashMap,
    error::Error,
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::Duration,
};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use frostproof_transport::{
    Identity, LinkEvent, LinkOptions, TcpConnector, spawn_dialer, spawn_listener,
};
use tokio::{runtime, sync::mpsc, time::Instant};

const EXCHANGE_COUNT: usize = 100_000;
const FRAME_BYTES: usize = 1024;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn read_first_number(text: &str) -> Result<u64> {
    Ok(text.split_whitespace().next().ok_or("no number")?.parse()?)
}

fn read_cpu_time() -> Result<Duration> {
    let mut total_ns = 0;
    for task in fs::read_dir("/proc/self/task")? {
        total_ns += read_first_number(&fs::read_to_string(task?.path().join("schedstat"))?)?;
    }
    Ok(Duration::from_nanos(total_ns))
}

fn read_resident_kib() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    read_first_number(status.split_once("VmRSS:").ok_or("no VmRSS")?.1)
}

async fn echo_frames(mut events: mpsc::Receiver<LinkEvent>) {
    let mut links = HashMap::new();
    while let Some(event) = events.recv().await {
        match event {
            LinkEvent::Connected(link) => drop(links.insert(link.get_id(), link)),
            LinkEvent::Frame(link_id, frame) => drop(links[&link_id].send(frame)),
            LinkEvent::Disconnected(link_id) => drop(links.remove(&link_id)),
        }
    }
}

/// The floor: the same exchange over blocking TCP sockets, without TLS or a runtime.
fn measure_plain_tcp() -> Result<Duration> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut client = TcpStream::connect(listener.local_addr()?)?;
    let (mut server, _) = listener.accept()?;
    let mut buffer = [0; FRAME_BYTES];
    thread::spawn(move || {
        while server.read_exact(&mut buffer).is_ok() && server.write_all(&buffer).is_ok() {}
    });
    let initial_cpu_time = read_cpu_time()?;
    for _ in 0..EXCHANGE_COUNT {
        client.write_all(&buffer)?;
        client.read_exact(&mut buffer)?;
    }
    Ok((read_cpu_time()? - initial_cpu_time) / EXCHANGE_COUNT as u32)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let parse_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(Ok(default), |text| text.parse())
    };
    let link_count: usize = parse_argument(1, 400)?;
    let idle_duration = Duration::from_secs(parse_argument(2, 40)? as u64);
    println!(
        "{:.1?} of CPU per exchange over one plain TCP connection",
        measure_plain_tcp()?
    );
    let identity = Identity::new(&SigningKey::from_bytes(&rand::random()));
    let options = LinkOptions {
        max_links_per_peer: link_count,
        ..LinkOptions::default()
    };

    let server_runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let (server_sender, server_events) = mpsc::channel(1024);
    let listener = server_runtime.spawn(spawn_listener(
        identity.clone(),
        ([127, 0, 0, 1], 0).into(),
        Arc::new(|_| true),
        options.clone(),
        server_sender,
    ));
    thread::spawn(move || server_runtime.block_on(echo_frames(server_events)));
    let listener = listener.await??;

    let (started_at, initial_kib) = (Instant::now(), read_resident_kib()?);
    let (sender, mut events) = mpsc::channel(1024);
    let dial = |_| {
        let (address, key) = (
            listener.get_local_address().to_string(),
            identity.get_public_key(),
        );
        spawn_dialer(
            identity.clone(),
            address,
            key,
            options.clone(),
            Arc::new(TcpConnector),
            sender.clone(),
        )
    };
    let _dialers: Vec<_> = (0..link_count).map(dial).collect();
    let mut links = Vec::new();
    while links.len() < link_count {
        let Some(LinkEvent::Connected(link)) = events.recv().await else {
            return Err("a link ended during set-up".into());
        };
        links.push(link);
    }
    println!(
        "{link_count} links established in {:.2?}",
        started_at.elapsed()
    );

    let frame = Bytes::from(vec![7; FRAME_BYTES]);
    for frames_per_write in [1, 10] {
        let initial_cpu_time = read_cpu_time()?;
        for link in links.iter().cycle().take(EXCHANGE_COUNT / frames_per_write) {
            for _ in 0..frames_per_write {
                link.send(frame.clone())?;
            }
            for _ in 0..frames_per_write {
                if !matches!(events.recv().await, Some(LinkEvent::Frame(_, echo)) if echo == frame)
                {
                    return Err("the echo differs from the frame".into());
                }
            }
        }
        let cpu_time = (read_cpu_time()? - initial_cpu_time) / EXCHANGE_COUNT as u32;
        println!("{cpu_time:.1?} of CPU per exchange, {frames_per_write} per write");
    }
    let kib_per_link = (read_resident_kib()? - initial_kib) as f64 / link_count as f64;
    println!("{kib_per_link:.1} KiB resident per link");

    let initial_cpu_time = read_cpu_time()?;
    tokio::time::sleep(idle_duration).await;
    let core_count = (read_cpu_time()? - initial_cpu_time).div_duration_f64(idle_duration);
    println!("{core_count:.4} cores while idle");
    Ok(())
}
