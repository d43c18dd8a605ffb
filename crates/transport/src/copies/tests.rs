//! A link on real sockets, through a proxy that can stop either protocol.

use std::{net::SocketAddr, sync::Arc};

use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UdpSocket, tcp},
    sync::watch,
    task::JoinSet,
};

use crate::{
    tests::{CLIENT_SEED, Events, SERVER_SEED, create_identity, get_key},
    *,
};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    HoldTcp,
    DropDatagrams,
}

struct Proxy {
    fault: watch::Sender<Fault>,
    /// From the dialer.
    last_datagram: watch::Sender<Vec<u8>>,
    _tasks: JoinSet<()>,
}

async fn relay_bytes(
    mut reader: tcp::ReadHalf<'_>,
    mut writer: tcp::WriteHalf<'_>,
    mut fault: watch::Receiver<Fault>,
) {
    let mut buffer = [0; 4096];
    while let Ok(length @ 1..) = reader.read(&mut buffer).await {
        drop(fault.wait_for(|fault| *fault != Fault::HoldTcp).await);
        let _ = writer.write_all(&buffer[..length]).await;
    }
}

impl Proxy {
    async fn start(target: SocketAddr) -> (Self, SocketAddr) {
        let (listener, udp) = loop {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            if let Ok(udp) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, udp);
            }
        };
        let address = listener.local_addr().unwrap();
        let (fault, last_datagram) = (watch::Sender::new(Fault::None), watch::Sender::default());
        let (tcp_fault, udp_fault, datagrams) =
            (fault.subscribe(), fault.subscribe(), last_datagram.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            let mut inbound = listener.accept().await.unwrap().0;
            let mut outbound = TcpStream::connect(target).await.unwrap();
            let (inbound, outbound) = (inbound.split(), outbound.split());
            tokio::join!(
                relay_bytes(inbound.0, outbound.1, tcp_fault.clone()),
                relay_bytes(outbound.0, inbound.1, tcp_fault)
            );
        });
        tasks.spawn(async move {
            let (mut buffer, mut dialer) = ([0; 2048], target);
            while let Ok((length, source)) = udp.recv_from(&mut buffer).await {
                dialer = if source == target { dialer } else { source };
                if *udp_fault.borrow() != Fault::DropDatagrams {
                    let destination = if source == target { dialer } else { target };
                    udp.send_to(&buffer[..length], destination).await.unwrap();
                }
                if source != target {
                    datagrams.send_replace(buffer[..length].to_vec());
                }
            }
        });
        (
            Self {
                fault,
                last_datagram,
                _tasks: tasks,
            },
            address,
        )
    }
}

struct LossyLink {
    proxy: Proxy,
    /// The dialer's and the listener's.
    ends: [(Link, Events); 2],
    listener: ListenerGuard,
    _dialer: TaskGuard,
}

impl LossyLink {
    /// Returns once both ends send copies.
    async fn connect() -> Self {
        let (sender, mut listener_events) = Events::create_channel();
        let (identity, address) = (create_identity(SERVER_SEED), ([127, 0, 0, 1], 0).into());
        let listener = spawn_listener(
            identity,
            address,
            Arc::new(|_| true),
            LinkOptions::default(),
            sender,
        );
        let listener = listener.await.unwrap();
        let (proxy, address) = Proxy::start(listener.get_local_address()).await;
        let (sender, mut events) = Events::create_channel();
        let (identity, key) = (create_identity(CLIENT_SEED), get_key(SERVER_SEED));
        let dialer = spawn_dialer(
            identity,
            address.to_string(),
            key,
            LinkOptions::default(),
            Arc::new(TcpConnector),
            sender,
        );
        let ends = [
            (events.expect_connected().await, events),
            (listener_events.expect_connected().await, listener_events),
        ];
        let mut link = Self {
            proxy,
            ends,
            listener,
            _dialer: dialer,
        };
        link.exchange_frames(100).await;
        link.ends[0].0.queue_loss_notice();
        link.exchange_frames(100).await;
        let mut datagrams = link.proxy.last_datagram.subscribe();
        drop(datagrams.wait_for(|datagram| !datagram.is_empty()).await);
        link
    }

    /// Sends a new frame each way, and expects it to be the next one there.
    async fn exchange_frames(&mut self, length: usize) {
        for (sender, receiver) in [(0, 1), (1, 0)] {
            let frame = Bytes::from_iter(std::iter::repeat_with(rand::random::<u8>).take(length));
            self.ends[sender].0.send(frame.clone()).unwrap();
            assert!(self.ends[receiver].1.expect_frame().await == frame);
        }
    }
}

#[tokio::test]
async fn each_frame_arrives_once_by_whichever_protocol_works() {
    let mut link = LossyLink::connect().await;
    for _ in 0..3 {
        for fault in [Fault::HoldTcp, Fault::None, Fault::DropDatagrams] {
            link.proxy.fault.send_replace(fault);
            for length in [1, 1200, 10_000] {
                link.exchange_frames(length).await;
            }
        }
        link.exchange_frames(1 << 20).await;
    }
}

#[tokio::test]
async fn datagram_with_another_token_or_no_header_is_ignored_and_a_forged_copy_ends_the_link() {
    let mut link = LossyLink::connect().await;
    let mut datagrams = link.proxy.last_datagram.subscribe();
    link.proxy.fault.send_replace(Fault::HoldTcp);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket
        .connect(link.listener.get_local_address())
        .await
        .unwrap();
    for has_token in [false, true] {
        link.exchange_frames(100).await;
        // The last copy, moved to the end of the stream.
        let mut datagram = datagrams.borrow_and_update().clone();
        let end_offset =
            u64::from_be_bytes(datagram[16..24].try_into().unwrap()) + datagram.len() as u64 - 24;
        datagram[16..24].copy_from_slice(&end_offset.to_be_bytes());
        datagram[0] ^= u8::from(!has_token);
        for length in [0, 20, datagram.len()] {
            socket.send(&datagram[..length]).await.unwrap();
        }
    }
    let (listener_link, listener_events) = &mut link.ends[1];
    listener_events.expect_disconnected(listener_link).await;
}
