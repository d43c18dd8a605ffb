use std::time::Duration;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use ring::{
    hmac,
    rand::SystemRandom,
    signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair},
};
use serde_json::{Value, json};

use crate::{
    fetch::{fetch_keys, find_proxy},
    fixture::{Issuer, IssuerServer, KeyService, create_gitlab_claims},
    key_cache::{MAX_KEY_AGE, MIN_FETCH_INTERVAL, REFRESH_INTERVAL, RETRY_INTERVAL},
    *,
};

const URL: &str = "https://issuer.example";
const AUDIENCE: &str = "frostproof:registry";
const UNIX_SECONDS: u64 = 1_800_000_000;

fn create_key_set(key_index: usize) -> KeySet {
    let issuer = Issuer {
        key_index,
        ..Issuer::new(URL)
    };
    KeySet::parse(issuer.encode_key_set().as_bytes()).unwrap()
}

fn verify_token(text: &str, keys: &KeySet) -> Result<VerifiedToken, TokenError> {
    let token = IdToken::parse(text, AUDIENCE)?;
    token.verify(
        keys.get_keys(token.get_key_id()).unwrap(),
        1000 * UNIX_SECONDS,
    )
}

fn verify_with_claim(name: &str, value: Value) -> Result<VerifiedToken, TokenError> {
    let mut issuer = Issuer::new(URL);
    issuer.claims[name] = value;
    verify_token(
        &issuer.create_token_at(AUDIENCE, UNIX_SECONDS),
        &create_key_set(0),
    )
}

#[test]
fn token_needs_its_only_audience_and_a_plausible_period() {
    let token = verify_with_claim("aud", json!([AUDIENCE])).unwrap();
    assert_eq!(token.claims["aud"], AUDIENCE);
    let expiry_unix_ms = 1000 * (UNIX_SECONDS + 300);
    assert_eq!(token.check_expiry(expiry_unix_ms - 1, 0), Ok(()));
    assert_eq!(
        token.check_expiry(expiry_unix_ms, 0),
        Err(TokenError::Expired { age_seconds: 0 })
    );
    assert_eq!(token.check_expiry(expiry_unix_ms + 6999, 7), Ok(()));
    assert_eq!(
        token.check_expiry(expiry_unix_ms + 7000, 7),
        Err(TokenError::Expired { age_seconds: 7 })
    );
    for audience in [
        json!("frostproof:other"),
        json!([AUDIENCE, "other"]),
        json!([]),
        Value::Null,
    ] {
        let result = verify_with_claim("aud", audience);
        assert!(
            matches!(result, Err(TokenError::WrongAudience { .. })),
            "{result:?}"
        );
    }
    for (name, value, cause) in [
        ("exp", Value::Null, "exp is not a number"),
        ("exp", json!(1e30), "it expires in"),
        ("nbf", json!(UNIX_SECONDS + 61), "becomes valid in 61 s"),
        ("iat", json!(UNIX_SECONDS + 61), "becomes valid in 61 s"),
        ("iss", json!([URL]), "it has no iss"),
        (
            "padding",
            json!("a".repeat(18 << 10)),
            "expected at most 24576",
        ),
    ] {
        let message = verify_with_claim(name, value).unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn token_cannot_choose_its_algorithm_or_key() {
    let (issuer, keys) = (Issuer::new(URL), create_key_set(0));
    let claims = json!({"iss": URL, "aud": AUDIENCE, "exp": UNIX_SECONDS + 1}).to_string();
    let sign = |issuer: &Issuer, header: Value| {
        issuer.sign_parts(header.to_string().as_bytes(), claims.as_bytes())
    };
    let strip_signature = |token: String| token.rsplit_once('.').unwrap().0.to_owned();
    verify_token(
        &sign(&issuer, json!({"alg": "RS256", "kid": "key-0"})),
        &keys,
    )
    .unwrap();

    let stranger = Issuer {
        key_index: 1,
        ..issuer.clone()
    };
    let stranger_key = &create_key_set(1).0["key-1"][0].jwk;
    let message = strip_signature(sign(&issuer, json!({"alg": "HS256", "kid": "key-0"})));
    let hmac_key = hmac::Key::new(hmac::HMAC_SHA256, issuer.encode_key_set().as_bytes());
    for token in [
        format!(
            "{message}.{}",
            URL_SAFE_NO_PAD.encode(hmac::sign(&hmac_key, message.as_bytes()))
        ),
        strip_signature(sign(&issuer, json!({"alg": "none", "kid": "key-0"}))) + ".",
        sign(
            &stranger,
            json!({"alg": "RS256", "kid": "key-0", "jwk": stranger_key}),
        ),
        sign(
            &issuer,
            json!({"alg": "RS256", "kid": "key-0", "crit": ["other"]}),
        ),
    ] {
        assert!(
            matches!(verify_token(&token, &keys), Err(TokenError::Invalid(_))),
            "{token}"
        );
    }
}

#[test]
fn key_set_yields_es256_keys_and_no_secret_or_unknown_ones() {
    let (algorithm, rng) = (&ECDSA_P256_SHA256_FIXED_SIGNING, SystemRandom::new());
    let document = EcdsaKeyPair::generate_pkcs8(algorithm, &rng).unwrap();
    let key = EcdsaKeyPair::from_pkcs8(algorithm, document.as_ref(), &rng).unwrap();
    let (x, y) = key.public_key().as_ref()[1..].split_at(32);
    let [x, y] = [x, y].map(|bytes| URL_SAFE_NO_PAD.encode(bytes));
    let keys = json!({"keys": [
        {"kty": "oct", "kid": "secret", "k": "c2VjcmV0"}, {"kty": "AKP", "kid": "unknown"}, 7,
        {"kty": "EC", "crv": "P-256", "kid": "encryption", "use": "enc", "x": x, "y": y},
        {"kty": "EC", "crv": "P-256", "kid": "ec", "x": x, "y": y},
    ]});
    let keys = KeySet::parse(keys.to_string().as_bytes()).unwrap();
    assert_eq!(Vec::from_iter(keys.0.keys()), ["ec"]);
    let parts = [
        json!({"alg": "ES256", "kid": "ec"}),
        json!({"iss": URL, "aud": AUDIENCE, "exp": 1}),
    ];
    let message = parts
        .map(|part| URL_SAFE_NO_PAD.encode(part.to_string()))
        .join(".");
    for (signed_message, is_valid) in [(message.as_str(), true), ("other", false)] {
        let signature = URL_SAFE_NO_PAD.encode(key.sign(&rng, signed_message.as_bytes()).unwrap());
        assert_eq!(
            verify_token(&format!("{message}.{signature}"), &keys).is_ok(),
            is_valid
        );
    }
}

#[test]
fn each_key_of_one_id_verifies_its_tokens() {
    let issuers = [0, 1].map(|key_index| Issuer {
        key_index,
        ..Issuer::new(URL)
    });
    let mut jwks = Vec::from_iter(issuers.iter().map(|issuer| {
        let mut document: Value = serde_json::from_str(&issuer.encode_key_set()).unwrap();
        document["keys"][0]["kid"] = json!("shared");
        document["keys"][0].take()
    }));
    let coordinate = URL_SAFE_NO_PAD.encode([1; 32]);
    let ec_key =
        json!({"kty": "EC", "crv": "P-256", "kid": "shared", "x": coordinate, "y": coordinate});
    jwks.insert(1, ec_key);
    let parse_keys = |jwks| KeySet::parse(json!({"keys": jwks}).to_string().as_bytes()).unwrap();
    let claims = json!({"iss": URL, "aud": AUDIENCE, "exp": UNIX_SECONDS + 1}).to_string();
    let tokens = issuers
        .map(|issuer| issuer.sign_parts(br#"{"alg":"RS256","kid":"shared"}"#, claims.as_bytes()));
    let (all_keys, later_keys) = (parse_keys(&jwks[..]), parse_keys(&jwks[1..]));
    for (token, is_withdrawn) in tokens.iter().zip([true, false]) {
        let key = verify_token(token, &all_keys).unwrap().key;
        assert!(all_keys.contains(&key.jwk));
        assert_eq!(later_keys.contains(&key.jwk), !is_withdrawn);
    }
    let error = verify_token(&tokens[0], &later_keys).unwrap_err();
    assert!(error.to_string().contains("has not signed it"), "{error}");
}

#[test]
fn rule_matches_each_claim_as_text() {
    let issuer = Issuer {
        claims: create_gitlab_claims(),
        ..Issuer::new(URL)
    };
    let token = issuer.create_token_at(AUDIENCE, UNIX_SECONDS);
    let claims = verify_token(&token, &create_key_set(0)).unwrap().claims;
    let token = IdToken::parse(&token, AUDIENCE).unwrap();
    let mut rule = issuer.create_rule();
    for (name, value, is_match) in [
        ("runner_id", "1", true),
        ("ref", "v*", true),
        ("ref", "v1", false),
        ("environment", "*", false),
        ("user_identities", "*", false),
    ] {
        rule.claims = [(name.to_owned(), value.to_owned())].into();
        let claims = token.select_claims(&rule);
        assert_eq!(rule.find_mismatch(&claims), (!is_match).then_some(name));
    }
    rule.issuer.push('/');
    assert_eq!(rule.find_mismatch(&claims), Some("iss"));
}

#[test]
fn rule_needs_an_immutable_claim_and_an_authenticated_issuer() {
    let check_rule = |field: &str, value: Value| {
        let mut rule = json!(Issuer::new(URL).create_rule());
        rule[field] = value;
        validate_rule(&serde_json::from_value(rule).unwrap())
    };
    for issuer in [
        "https://issuer.example/tenant/",
        "http://127.0.0.1:7",
        "http://[::1]:7",
    ] {
        assert_eq!(check_rule("issuer", json!(issuer)), Ok(()));
    }
    for (field, value) in [
        ("issuer", json!("http://issuer.example")),
        ("issuer", json!("http://127.0.0.1@issuer.example")),
        ("issuer", json!("https://issuer.example/?query")),
        ("issuer", json!("issuer.example")),
        ("claims", json!({})),
        (
            "claims",
            json!({"repository": "example/left-pad", "sub": "repo:example/left-pad:*"}),
        ),
        ("claims", json!({"actor_id": "12"})),
        ("claims", json!({"repository_id": "*"})),
        ("claims", json!({"repository_id": ""})),
        ("claims", json!({"repository_id": "74", "aud": "other"})),
        ("authorization_seconds", json!(0)),
    ] {
        assert!(check_rule(field, value).unwrap_err().starts_with(field));
    }
}

#[test]
fn fetch_never_leaves_the_issuers_origin() {
    let (server, other) = (IssuerServer::start(), IssuerServer::start());
    let (url, other_url) = (server.get_issuer().url, other.get_issuer().url);
    assert!(fetch_keys(&url).unwrap().get_keys("key-0").is_some());
    for (service, cause) in [
        (KeyService::Failing, "status 503"),
        (
            KeyService::Redirecting(format!("{other_url}/.well-known/openid-configuration")),
            "status 302",
        ),
        (
            KeyService::Delegating(format!("{other_url}/.well-known/jwks")),
            "outside the issuer's origin",
        ),
    ] {
        server.lock_state().key_service = service;
        let message = fetch_keys(&url).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
    server.lock_state().issuer.url = other_url;
    assert!(
        fetch_keys(&url)
            .unwrap_err()
            .contains("names another issuer")
    );
    assert_eq!(other.lock_state().paths, [""; 0]);
}

#[test]
fn list_of_ids_satisfies_no_rule() {
    let mut issuer = Issuer::new(URL);
    issuer.claims["repository_id"] = json!(["74"]);
    let token = IdToken::parse(&issuer.create_token(AUDIENCE), AUDIENCE).unwrap();
    let rule = issuer.create_rule();
    assert_eq!(
        rule.find_mismatch(&token.select_claims(&rule)),
        Some("repository_id")
    );
}

#[test]
fn fetch_selects_its_proxy_by_scheme_and_host() {
    let find_host = |issuer: &str, variables: &str| {
        let read_variable = |name: &str| {
            let mut pairs = variables.split(';').filter_map(|pair| pair.split_once('='));
            Some(pairs.find(|pair| pair.0 == name)?.1.to_owned())
        };
        find_proxy(&issuer.parse().unwrap(), read_variable)
            .map(|proxy| proxy.map(|proxy| proxy.host().to_owned()))
    };
    let issuer = "https://gitlab.corp.example";
    for (variables, expected) in [
        (
            "ALL_PROXY=http://all;HTTPS_PROXY=http://user:a%40@secure:1",
            Some("secure"),
        ),
        ("HTTPS_PROXY=;https_proxy= secure:1 ", Some("secure")),
        ("HTTP_PROXY=http://plain;ALL_PROXY=http://all", Some("all")),
        ("HTTP_PROXY=http://plain;ALL_PROXY=socks5://all", None),
        ("HTTPS_PROXY=secure:1;NO_PROXY=other, corp.example", None),
        ("HTTPS_PROXY=secure:1;no_proxy=*.corp.example", None),
        ("HTTPS_PROXY=secure:1;NO_PROXY=*", None),
        ("HTTPS_PROXY=secure:1;NO_PROXY=orp.example", Some("secure")),
    ] {
        assert_eq!(
            find_host(issuer, variables).unwrap().as_deref(),
            expected,
            "{variables}"
        );
    }
    assert_eq!(
        find_host("http://127.0.0.1", "HTTPS_PROXY=secure:1"),
        Ok(None)
    );
    for variables in [
        "HTTPS_PROXY=socks5://user:secret@host",
        "HTTPS_PROXY=a secret",
    ] {
        assert_eq!(
            find_host(issuer, variables).unwrap_err(),
            "HTTPS_PROXY or ALL_PROXY is not an http or https URL"
        );
    }
}

fn create_filled_cache() -> KeyCache {
    let mut cache = KeyCache::default();
    cache.add_issuer(URL);
    assert_eq!(cache.poll_fetch(Duration::ZERO).as_deref(), Some(URL));
    cache.finish_fetch(URL, Ok(create_key_set(0)));
    cache
}

#[test]
fn cached_keys_bridge_an_outage_for_a_limited_time() {
    let mut cache = create_filled_cache();
    assert_eq!(cache.get_next_fetch_time(), Some(REFRESH_INTERVAL));
    cache.poll_fetch(REFRESH_INTERVAL).unwrap();
    cache.finish_fetch(URL, Err("timeout".to_owned()));
    assert_eq!(
        cache.get_next_fetch_time(),
        Some(REFRESH_INTERVAL + RETRY_INTERVAL)
    );
    assert!(
        cache
            .get_keys(MAX_KEY_AGE - MIN_FETCH_INTERVAL, URL, "key-0")
            .is_some()
    );

    let now = MAX_KEY_AGE;
    assert!(matches!(
        cache.request_key(now, now, URL, "key-0"),
        Ok(None)
    ));
    cache.poll_fetch(now).unwrap();
    cache.finish_fetch(URL, Err("timeout".to_owned()));
    let result = cache.request_key(now, now, URL, "key-0");
    assert!(matches!(result, Err(TokenError::IssuerUnavailable { .. })));
}

#[test]
fn invented_key_ids_neither_flood_an_issuer_nor_hide_its_new_key() {
    let mut cache = create_filled_cache();
    let (now, next) = (MIN_FETCH_INTERVAL / 2, MIN_FETCH_INTERVAL);
    let result = cache.request_key(now, now, "https://other.example", "key-0");
    assert!(matches!(result, Err(TokenError::UntrustedIssuer(_))));
    assert!(matches!(
        cache.request_key(now, now, URL, "invented"),
        Ok(None)
    ));
    assert_eq!(
        (cache.poll_fetch(now), cache.get_next_fetch_time()),
        (None, Some(next))
    );
    cache.poll_fetch(next).unwrap();

    // The issuer rotates its key during that fetch.
    let later = next + now;
    assert!(matches!(
        cache.request_key(later, later, URL, "key-1"),
        Ok(None)
    ));
    cache.finish_fetch(URL, Ok(create_key_set(0)));
    assert!(matches!(
        cache.request_key(later, now, URL, "invented"),
        Err(TokenError::Invalid(_))
    ));
    assert!(matches!(
        cache.request_key(later, later, URL, "key-1"),
        Ok(None)
    ));
    cache.poll_fetch(2 * next).unwrap();
    cache.finish_fetch(URL, Ok(create_key_set(1)));
    assert!(matches!(
        cache.request_key(2 * next, later, URL, "key-1"),
        Ok(Some(_))
    ));
    assert!(cache.get_keys(2 * next, URL, "key-0").is_none());
}

#[test]
fn hanging_issuers_delay_no_token_of_another() {
    let (mut cache, now) = (KeyCache::default(), Duration::ZERO);
    cache.set_issuers(
        (0..100)
            .map(|index| format!("https://{index}.example"))
            .collect(),
    );
    assert!(std::iter::from_fn(|| cache.poll_fetch(now)).count() < 100);
    cache.add_issuer(URL);
    assert!(matches!(
        cache.request_key(now, now, URL, "key-0"),
        Ok(None)
    ));
    assert_eq!(cache.poll_fetch(now).as_deref(), Some(URL));
}
