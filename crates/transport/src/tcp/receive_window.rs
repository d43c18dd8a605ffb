//! Opens TCP's receive window before a connection's first burst.
//!
//! Linux starts with a window of 64 KiB, and enlarges it only as fast as earlier round trips have
//! filled it. A release is usually the first burst on its links, and would take several round trips.
//! See `journal/decisions/receive-windows.md`.

use std::{io, os::fd::AsRawFd};

/// About 600 packages of a release. It is a limit: the kernel allocates only for unread data.
#[cfg(target_os = "linux")]
const WINDOW_BYTES: libc::c_int = 2 << 20;

/// Call it only for a peer that is authenticated or that this end dials, since the peer can fill the window.
///
/// Linux enlarges the receive buffer to hold `SO_RCVLOWAT` bytes, up to half of the last value of
/// `net.ipv4.tcp_rmem`, and keeps it when the option is restored. `SO_RCVBUF` would end the buffer's
/// autotuning, and `net.core.rmem_max` limits it to 208 KiB on most systems.
#[cfg(target_os = "linux")]
pub fn enlarge_receive_window(socket: &impl AsRawFd) -> io::Result<()> {
    [WINDOW_BYTES, 1].into_iter().try_for_each(|byte_count| {
        super::retransmission::set_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, byte_count)
    })
}

#[cfg(not(target_os = "linux"))]
pub fn enlarge_receive_window(_socket: &impl AsRawFd) -> io::Result<()> {
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        time::timeout,
    };

    use crate::tcp::{accept_tcp_stream, bind_tcp_listener, connect_tcp_stream};

    #[tokio::test]
    async fn dialer_receives_a_burst_before_its_first_read_and_wakes_for_one_byte() {
        let listener = bind_tcp_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let mut dialed = connect_tcp_stream(address).await.unwrap();
        let (mut accepted, _) = accept_tcp_stream(&listener).await.unwrap();
        let exchange = async {
            let mut burst = vec![0; 1 << 20];
            accepted.write_all(&burst).await.unwrap();
            dialed.read_exact(&mut burst).await.unwrap();
            let (byte, result) = tokio::join!(biased; dialed.read_u8(), accepted.write_u8(7));
            result.and(byte).unwrap()
        };
        assert_eq!(timeout(Duration::from_secs(60), exchange).await, Ok(7));
    }
}
