//! Only a bearer value that the issuer and the job made is accepted, and signed claims only for their audience.

use std::sync::LazyLock;

use frostproof_oidc::{
    IdToken, KeySet, VerifiedToken, fixture::Issuer, split_bearer, validate_rule,
};
use frostproof_protocol::{
    Name, PublicKey, PublisherRule, SigningKey, format_audience, format_bound_bearer,
    get_public_key, iter_immutable_claims,
};
use serde_json::{Value, json};

const UNIX_SECONDS: u64 = 1_800_000_000;

struct Fixture {
    issuer: Issuer,
    keys: KeySet,
    /// An unbound and a bound one.
    bearers: [String; 2],
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (issuer, job_key) = (
        Issuer::new("https://issuer.example"),
        SigningKey::from_bytes(&[1; 32]),
    );
    let [unbound, bound] = [None, Some(get_public_key(&job_key))]
        .map(|key| issuer.create_token_at(&create_audience(key), UNIX_SECONDS));
    Fixture {
        keys: KeySet::parse(issuer.encode_key_set().as_bytes()).unwrap(),
        bearers: [unbound, format_bound_bearer(&bound, &job_key)],
        issuer,
    }
});

fn create_audience(job_key: Option<PublicKey>) -> String {
    format_audience(&"registry".parse::<Name>().unwrap(), job_key.as_ref())
}

fn verify_bearer(bearer: &str, keys: &KeySet) -> Option<VerifiedToken> {
    let (text, job_key) = split_bearer(bearer).ok()?;
    let token = IdToken::parse(text, &create_audience(job_key)).ok()?;
    token
        .verify(keys.get_keys(token.get_key_id())?, 1000 * UNIX_SECONDS)
        .ok()
}

/// Reads `bytes` as a bearer value, a key set, a rule and a token's claims. Returns whether one was accepted.
pub fn check_input(bytes: &[u8]) -> bool {
    let Fixture {
        issuer,
        keys,
        bearers,
    } = &*FIXTURE;
    if let Ok(text) = str::from_utf8(bytes)
        && verify_bearer(text, keys).is_some()
    {
        // The hexadecimal parts may have either case.
        assert!(
            bearers
                .iter()
                .any(|bearer| bearer.eq_ignore_ascii_case(text))
        );
        return true;
    }
    if let Ok(other_keys) = KeySet::parse(bytes) {
        // Either result is right, as long as there is one.
        drop(verify_bearer(&bearers[0], &other_keys));
        return true;
    }
    if let Ok(rule) = serde_json::from_slice::<PublisherRule>(bytes)
        && validate_rule(&rule).is_ok()
    {
        let mut claims = verify_bearer(&bearers[0], keys).unwrap().claims;
        let names = Vec::from_iter(iter_immutable_claims(&claims).map(|(name, _)| name));
        claims.extend(
            names
                .into_iter()
                .map(|name| (name.to_owned(), "\n".to_owned())),
        );
        assert!(
            rule.find_mismatch(&claims).is_some(),
            "it matches a stranger's repository"
        );
        return true;
    }
    let Ok(claims) = serde_json::from_slice::<Value>(bytes) else {
        return false;
    };
    let token = verify_bearer(
        &issuer.sign_parts(br#"{"alg":"RS256","kid":"key-0"}"#, bytes),
        keys,
    );
    let audience = create_audience(None);
    assert!(token.is_none() || claims["aud"] == audience || claims["aud"] == json!([audience]));
    token.is_some_and(|token| token.check_expiry(1000 * UNIX_SECONDS, 0).is_ok())
}

pub fn create_seed_inputs() -> Vec<Vec<u8>> {
    let Fixture {
        issuer, bearers, ..
    } = &*FIXTURE;
    let claims = json!({"iss": issuer.url, "aud": [create_audience(None)], "nbf": UNIX_SECONDS, "exp": UNIX_SECONDS + 300});
    let documents = [
        issuer.encode_key_set(),
        json!(issuer.create_rule()).to_string(),
        claims.to_string(),
    ];
    Vec::from_iter(
        bearers
            .iter()
            .cloned()
            .chain(documents)
            .map(String::into_bytes),
    )
}
