//! Each struct and enum has one JSON form.

use std::collections::BTreeMap;

use frostproof_protocol::{Format, json::parse_json};
use serde::Deserialize;

#[derive(Debug, PartialEq, Deserialize)]
struct Leaf {
    count: u64,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Newtype(Leaf);

#[derive(Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Field {
    Leaf(Leaf),
    List(Vec<Leaf>),
    Map(BTreeMap<String, Leaf>),
    Optional(Option<Leaf>),
    Newtype(Newtype),
    Variant { leaf: Leaf },
    Formats(Vec<Format>),
}

fn get_error_message(text: &str) -> String {
    parse_json::<Field>(text.as_bytes())
        .unwrap_err()
        .to_string()
}

#[test]
fn struct_is_an_object_at_any_depth() {
    for (template, expected_path) in [
        (r#"{"leaf": LEAF}"#, "leaf"),
        (r#"{"list": [LEAF]}"#, "list[0]"),
        (r#"{"map": {"key": LEAF}}"#, "map.key"),
        (r#"{"optional": LEAF}"#, "optional"),
        (r#"{"newtype": LEAF}"#, "newtype"),
        (r#"{"variant": {"leaf": LEAF}}"#, "variant.leaf"),
    ] {
        let text = template.replace("LEAF", r#"{"count": 18446744073709551615}"#);
        let expected: Field = serde_json::from_str(&text).unwrap();
        assert_eq!(parse_json::<Field>(text.as_bytes()).unwrap(), expected);

        let message = get_error_message(&template.replace("LEAF", "[1]"));
        let expected = format!("{expected_path}: invalid type: sequence");
        assert!(message.starts_with(&expected), "{message}");
    }
}

#[test]
fn other_forms_are_errors() {
    for (text, expected) in [
        (r#"{"formats": [{"dsse": null}]}"#, "expected a string"),
        (r#"{"variant": [{"count": 1}]}"#, "invalid type: sequence"),
        (r#"{"list": [], "formats": []}"#, "several keys"),
        ("{}", "no key"),
        (r#""list""#, "invalid type: unit variant"),
        (r#"{"list": []} 1"#, "trailing characters"),
    ] {
        let message = get_error_message(text);
        assert!(message.contains(expected), "{text}: {message}");
    }
    let formats = parse_json::<Field>(br#"{"formats": ["dsse"]}"#).unwrap();
    assert_eq!(formats, Field::Formats(vec![Format::Dsse]));
}
