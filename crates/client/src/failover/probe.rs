//! The call to `/readyz`.

use std::{str::FromStr, time::Duration};

use reqwest::{RequestBuilder, Response};

const LEADER_ROUND_TRIP_HEADER: &str = "frostproof-leader-round-trip-ms";
const GATEWAY_ID_HEADER: &str = "frostproof-gateway-id";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeOutcome {
    Ready {
        /// Zero at the leader, and if the gateway does not report it.
        leader_round_trip: Duration,
        gateway_id: Option<u64>,
    },
    /// A 5xx or a connection error.
    Unready,
    TimedOut,
}

pub async fn send_probe(request: RequestBuilder, timeout: Duration) -> ProbeOutcome {
    match read_outcome(request.timeout(timeout)).await {
        Ok(outcome) => outcome,
        Err(error) if error.is_timeout() => ProbeOutcome::TimedOut,
        Err(_) => ProbeOutcome::Unready,
    }
}

async fn read_outcome(request: RequestBuilder) -> reqwest::Result<ProbeOutcome> {
    let mut response = request.send().await?;
    // An unread body would close the connection.
    while response.chunk().await?.is_some() {}
    // A proxy that does not forward this path answers 4xx, which shows only that it is alive.
    Ok(match response.status().is_server_error() {
        true => ProbeOutcome::Unready,
        false => ProbeOutcome::Ready {
            leader_round_trip: Duration::from_millis(
                parse_header::<u32>(&response, LEADER_ROUND_TRIP_HEADER).map_or(0, u64::from),
            ),
            gateway_id: parse_header(&response, GATEWAY_ID_HEADER),
        },
    })
}

fn parse_header<T: FromStr>(response: &Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}
