//! The headers by which clients find their fastest gateway, and the gateways their best leader.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    extract::{FromRef, FromRequestParts},
    http::request::Parts,
};
use frostproof_replication::Route;
use utoipa::{
    IntoParams, PartialSchema,
    openapi::path::{Parameter, ParameterBuilder, ParameterIn},
};

use crate::CommandLog;

const ROUND_TRIPS_HEADER: &str = "frostproof-round-trips-ms";
/// More than any cluster has gateways.
const MAX_ROUND_TRIP_COUNT: usize = 16;

pub(crate) fn build_route_headers(route: Route) -> [(&'static str, String); 2] {
    let round_trip_ms = route.leader_round_trip.as_millis();
    [
        ("frostproof-gateway-id", route.node_id.to_string()),
        ("frostproof-leader-round-trip-ms", round_trip_ms.to_string()),
    ]
}

/// Counts a submission toward the leader's placement. It follows the extractor that authenticates.
pub(crate) struct RecordedCall;

impl IntoParams for RecordedCall {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        let description = "The client's round trip to each gateway, as `ID=MILLISECONDS,...` with the ids \
                           from `/readyz`. It helps to place the leader.";
        let parameter = ParameterBuilder::new()
            .name(ROUND_TRIPS_HEADER)
            .parameter_in(ParameterIn::Header)
            .description(Some(description))
            .schema(Some(String::schema()));
        vec![parameter.build()]
    }
}

impl<S: Sync> FromRequestParts<S> for RecordedCall
where
    Arc<dyn CommandLog>: FromRef<S>,
{
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Infallible> {
        let header = parts.headers.get(ROUND_TRIPS_HEADER);
        let round_trips = header.and_then(|value| parse_round_trips(value.to_str().ok()?));
        Arc::<dyn CommandLog>::from_ref(state).record_call(&round_trips.unwrap_or_default());
        Ok(Self)
    }
}

/// Parses `ID=MILLISECONDS,...`. The header is a hint, so a malformed one fails no call.
fn parse_round_trips(text: &str) -> Option<Vec<(usize, Duration)>> {
    let entries = text.split(',').take(MAX_ROUND_TRIP_COUNT).map(|entry| {
        let (id, value_ms) = entry.trim().split_once('=')?;
        Some((
            id.parse().ok()?,
            Duration::from_millis(value_ms.parse().ok()?),
        ))
    });
    entries.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_are_parsed_whole_or_not_at_all() {
        let expected = [(0, 90), (12, 1)].map(|(id, value)| (id, Duration::from_millis(value)));
        assert_eq!(parse_round_trips("0=90, 12=1"), Some(expected.into()));
        for text in [
            "",
            "0=90,",
            "0=-1",
            "0=1.5",
            "a=1",
            "0=99999999999999999999",
        ] {
            assert_eq!(parse_round_trips(text), None, "{text}");
        }
    }
}
