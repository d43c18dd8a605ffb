//! Which rules are safe to trust.

use std::net::IpAddr;

use frostproof_protocol::{IMMUTABLE_CLAIM_NAMES, PublisherRule, iter_immutable_claims};
use ureq::http::Uri;

const MAX_CLAIM_COUNT: usize = 16;
const MAX_TEXT_BYTES: usize = 512;
const MAX_AUTHORIZATION_SECONDS: u32 = 24 * 3600;

/// The error names the field.
pub fn validate_rule(rule: &PublisherRule) -> Result<(), String> {
    parse_issuer(&rule.issuer)?;
    if rule.claims.len() > MAX_CLAIM_COUNT {
        let count = rule.claims.len();
        return Err(format!(
            "claims has {count} entries, expected at most {MAX_CLAIM_COUNT}"
        ));
    }
    let is_valid =
        |text: &str| (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control);
    for (name, value) in &rule.claims {
        if !is_valid(name) || !is_valid(value) {
            return Err(format!(
                "claims has {name:?} = {value:?}: expected names and values of 1 to {MAX_TEXT_BYTES} bytes without control characters"
            ));
        }
        if ["iss", "aud"].contains(&name.as_str()) {
            return Err(format!(
                "claims has {name}, which is always checked: omit it"
            ));
        }
    }
    let mut immutable_claims = iter_immutable_claims(&rule.claims).peekable();
    if immutable_claims.peek().is_none() {
        return Err(format!(
            "claims has none of {}: any other claim can pass to a stranger when a repository or an account is renamed or deleted",
            IMMUTABLE_CLAIM_NAMES.join(", ")
        ));
    }
    if let Some((name, value)) = immutable_claims.find(|(_, value)| value.contains(['*', '?'])) {
        return Err(format!(
            "claims has {name} = {value:?}, expected an id without wildcards"
        ));
    }
    if !(1..=MAX_AUTHORIZATION_SECONDS).contains(&rule.authorization_seconds) {
        return Err(format!(
            "authorization_seconds is {}, expected 1 to {MAX_AUTHORIZATION_SECONDS}",
            rule.authorization_seconds
        ));
    }
    Ok(())
}

/// OpenID Connect Discovery 1.0, section 3. Plain HTTP is allowed where it leaves no machine.
pub(crate) fn parse_issuer(issuer: &str) -> Result<Uri, String> {
    let is_loopback = |uri: &Uri| {
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        host.parse()
            .is_ok_and(|address: IpAddr| address.is_loopback())
    };
    (issuer.parse::<Uri>().ok())
        .filter(|_| issuer.len() <= MAX_TEXT_BYTES && issuer.is_ascii())
        .filter(|_| !issuer.contains(['@', '?', '#']))
        .filter(|uri| uri.host().is_some_and(|host| !host.is_empty()))
        .filter(|uri| match uri.scheme_str() {
            Some("http") => is_loopback(uri),
            scheme => scheme == Some("https"),
        })
        .ok_or_else(|| {
            format!(
                "issuer is {issuer:?}, expected an https URL without a user, a query or a fragment, or an http URL of a loopback address"
            )
        })
}
