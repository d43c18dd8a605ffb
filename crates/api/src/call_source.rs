//! The addresses that a call came from.
//!
//! Any caller can write `X-Forwarded-For`, so it never replaces the peer's address. A request keeps
//! both, and whoever reads them knows which peers are the registry's proxies.

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, request::Parts},
};
use frostproof_store::CallerIdentity;

use crate::authentication::Caller;

/// Each proxy appends one, so this covers a chain of three.
const MAX_FORWARDED_COUNT: usize = 3;

/// The server adds it to the extensions of each call.
#[derive(Clone, Copy)]
pub(crate) struct PeerAddress(pub IpAddr);

pub(crate) struct CallSource {
    peer_address: IpAddr,
    forwarded_for: Vec<IpAddr>,
}

impl CallSource {
    pub fn identify_caller(self, caller: &Caller) -> Arc<CallerIdentity> {
        Arc::new(CallerIdentity {
            name: caller.token.name.clone(),
            claims: (caller.job.as_ref())
                .map(|job| job.select_stored_claims(&caller.token))
                .unwrap_or_default(),
            source_address: self.peer_address,
            forwarded_for: self.forwarded_for,
        })
    }
}

impl<S: Sync> FromRequestParts<S> for CallSource {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let PeerAddress(address) = parts.extensions.get().expect("the server has added it");
        Ok(Self {
            peer_address: address.to_canonical(),
            forwarded_for: parse_forwarded_for(&parts.headers),
        })
    }
}

/// Returns the last addresses, in the header's order. Entries before a malformed one are dropped, so
/// that none of the caller's can take the position of a proxy's.
fn parse_forwarded_for(headers: &HeaderMap) -> Vec<IpAddr> {
    let parse_address = |entry: &[u8]| {
        let text = str::from_utf8(entry).ok()?.trim();
        let parse_with_port = |_| text.parse().map(|address: SocketAddr| address.ip());
        text.parse().or_else(parse_with_port).ok()
    };
    let entries = (headers.get_all("x-forwarded-for").iter().rev())
        .flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
    let mut addresses = Vec::from_iter(entries.map_while(parse_address).take(MAX_FORWARDED_COUNT));
    addresses.reverse();
    addresses
}

#[cfg(test)]
mod tests {
    use axum::http::HeaderValue;

    use super::*;

    #[test]
    fn only_the_last_well_formed_addresses_are_kept() {
        let cases: [(&[&[u8]], &[&str]); 5] = [
            (&[], &[]),
            (&[b"192.0.2.1, unknown"], &[]),
            (&[b"192.0.2.1,\xff, 192.0.2.2"], &["192.0.2.2"]),
            (&[b"[2001:db8::1]:443"], &["2001:db8::1"]),
            (
                &[b"192.0.2.1, 192.0.2.2", b"2001:db8::1,192.0.2.4:80"],
                &["192.0.2.2", "2001:db8::1", "192.0.2.4"],
            ),
        ];
        for (values, expected) in cases {
            let mut headers = HeaderMap::new();
            for value in values {
                headers.append("x-forwarded-for", HeaderValue::from_bytes(value).unwrap());
            }
            let addresses = parse_forwarded_for(&headers);
            assert_eq!(
                Vec::from_iter(addresses.iter().map(ToString::to_string)),
                expected
            );
        }
    }
}
