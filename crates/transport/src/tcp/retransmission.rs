//! Bounds TCP's retransmission backoff, so that a link resumes soon after a partition ends, and
//! counts the retransmissions.
//!
//! The backoff doubles up to 120 s by default, so a link stays silent for up to as long again as
//! the partition lasted. Linux has `TCP_RTO_MAX_MS` since 6.15; older kernels keep their default.

use std::{io, os::fd::AsRawFd, time::Duration};

use crate::copies::TcpCounters;

/// From `linux/tcp.h`. `socket2`, `rustix` and `libc` do not have it yet.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The range that the kernel accepts.
const MIN_LIMIT: Duration = Duration::from_secs(1);
const MAX_LIMIT: Duration = Duration::from_secs(120);
/// A limit near the round trip would retransmit segments that are not lost.
const ROUND_TRIPS_PER_LIMIT: u32 = 4;

/// Uses the round trip of the TCP handshake. Before the handshake, this limits the SYN's backoff.
pub(super) fn limit_retransmission_timeout(socket: &impl AsRawFd) -> io::Result<()> {
    let limit =
        (read_counters(socket)?.round_trip * ROUND_TRIPS_PER_LIMIT).clamp(MIN_LIMIT, MAX_LIMIT);
    let limit_ms = limit.as_millis() as libc::c_int;
    set_option(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, limit_ms)
}

pub(super) fn set_option(
    socket: &impl AsRawFd,
    level: libc::c_int,
    option: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    #[expect(unsafe_code, reason = "no library sets these options")]
    let status = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            level,
            option,
            (&raw const value).cast(),
            size_of_val(&value) as libc::socklen_t,
        )
    };
    check_status(status)
}

pub(super) fn read_counters(socket: &impl AsRawFd) -> io::Result<TcpCounters> {
    let info: libc::tcp_info = get_option(socket, libc::TCP_INFO)?;
    Ok(TcpCounters {
        sent_segments: info.tcpi_data_segs_out,
        retransmitted_segments: info.tcpi_total_retrans,
        spurious_segments: info.tcpi_dsack_dups,
        has_unacknowledged_segments: info.tcpi_unacked > 0,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
    })
}

/// Every bit pattern must be a valid `T`.
#[expect(unsafe_code, reason = "no library reads these options")]
fn get_option<T: Copy>(socket: &impl AsRawFd, option: libc::c_int) -> io::Result<T> {
    let mut value = std::mem::MaybeUninit::<T>::zeroed();
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `value`.
    check_status(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            option,
            value.as_mut_ptr().cast(),
            &raw mut length,
        )
    })?;
    // SAFETY: `value` was zeroed, and this module's callers pass only integers and structs of them.
    Ok(unsafe { value.assume_init() })
}

fn check_status(status: libc::c_int) -> io::Result<()> {
    match status {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tcp::{accept_tcp_stream, bind_tcp_listener, connect_tcp_stream};

    #[tokio::test]
    async fn both_ends_limit_the_retransmission_timeout() {
        let listener = bind_tcp_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let dialed = connect_tcp_stream(address).await.unwrap();
        let (accepted, _) = accept_tcp_stream(&listener).await.unwrap();
        for stream in [dialed, accepted] {
            match get_option::<libc::c_int>(&stream, TCP_RTO_MAX_MS) {
                Ok(limit_ms) => assert_eq!(limit_ms, 1000),
                // Before Linux 6.15, the connection must succeed without the option.
                Err(error) => assert_eq!(error.raw_os_error(), Some(libc::ENOPROTOOPT)),
            }
        }
    }
}
