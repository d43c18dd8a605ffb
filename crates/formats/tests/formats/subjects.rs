//! Statements that are ambiguous, or built to take much memory.

use frostproof_formats::*;
use frostproof_protocol::{
    Hash, MAX_PAYLOAD_BYTES, MinisignStatement, SigningKey, Statement, get_public_key, sign_message,
};

const CONTENT: &[u8] = b"abc";

/// `fields` follow `_type`. `DIGEST` stands for that of `CONTENT`, and `~` for a byte that is not UTF-8.
fn create_in_toto(fields: &str) -> Statement {
    let text = format!(r#"{{"_type":"https://in-toto.io/Statement/v1",{fields}}}"#)
        .replace("DIGEST", &format!("\"{}\"", Hash::digest(CONTENT)));
    Statement::Dsse {
        payload_type: IN_TOTO_PAYLOAD_TYPE.to_owned(),
        payload: (text
            .bytes()
            .map(|byte| if byte == b'~' { 0xff } else { byte }))
        .collect(),
    }
}

fn sign_statement(
    statement: &Statement,
) -> impl Fn() -> Result<NameCheck, SignatureFileError> + use<> {
    let key = SigningKey::from_bytes(&[7; 32]);
    let (public_key, signature) = (
        get_public_key(&key),
        sign_message(&key, &build_message(statement)),
    );
    let file =
        SignatureFile::parse(&encode_signature_file(statement, &public_key, &signature)).unwrap();
    move || file.verify(&public_key, "a", "", CONTENT)
}

#[test]
fn ambiguous_statement_fails_the_check_and_does_not_verify() {
    let subject = r#""subject":[{"name":"a","digest":{"sha256":DIGEST}}]"#;
    let replace_text = |pattern, replacement| subject.replace(pattern, replacement);
    for (fields, expected_text) in [
        (
            replace_text("}}", r#"},"Digest":{"sha256":"00"}}"#),
            "Digest",
        ),
        (replace_text("}}", r#"},"dige\u017ft":{}}"#), "dige\u{17f}t"),
        (replace_text("}}", r#"},"digest":{}}"#), "digest"),
        (replace_text("}}", r#"},"NAME":"b"}"#), "NAME"),
        (
            replace_text("}}", r#"}},{"Digest":{"sha256":"00"}}"#),
            "Digest",
        ),
        (replace_text("}}", r#"}},{"name":null}"#), "null"),
        (replace_text("}}", r#"}},{"name":"\ud800"}"#), "escape"),
        (
            replace_text("{\"sha256", r#"{"sha256":"00","sha256"#),
            "sha256",
        ),
        (
            replace_text("{\"sha256", r#"{"SHA256":"00","sha256"#),
            "256",
        ),
        (
            replace_text(
                "}}",
                r#","x":{"$serde_json::private::RawValue":"\"00\""}}}"#,
            ),
            "\"x\"",
        ),
        (replace_text("subject", "Subject"), "Subject"),
        (format!(r#"{subject},"subject":[]"#), "subject"),
        (
            format!(
                r#"{subject},"subject":[],"predicate":{{"$serde_json::private::RawValue":"x"}}"#
            ),
            "subject",
        ),
        (format!(r#"{subject},"_TYPE":"b""#), "_TYPE"),
        (
            format!(r#"{subject},"predicateType":"a:1","predicateType":"b:1""#),
            "predicateType",
        ),
        (
            format!(r#"{subject},"predicateType":"a:1","predicate_type":"b:1""#),
            "predicate_type",
        ),
        (
            format!(r#"{subject},"predicate":{{}},"Predicate":{{}}"#),
            "Predicate",
        ),
        (format!(r#"{subject},"predicate":"~""#), "utf-8"),
    ] {
        let statement = create_in_toto(&fields);
        let message = check_unambiguous(&statement)
            .expect_err(&fields)
            .to_string();
        assert!(message.contains(expected_text), "{fields}: {message}");
        let result = sign_statement(&statement)();
        assert!(
            matches!(result, Err(SignatureFileError::Ambiguous(_))),
            "{fields}: {result:?}"
        );
    }
    let other_fields = r#""predicate_type":"a:1","predicate":{"Name":"\ud800","x":1e999,"x":0}"#;
    let statement = create_in_toto(&format!("{subject},{other_fields}"));
    assert_eq!(sign_statement(&statement)().unwrap(), NameCheck::Matched);
    // In-toto's links have this payload type and no subjects.
    for fields in [r#""materials":{}"#, r#""subject":"a""#] {
        assert_eq!(check_unambiguous(&create_in_toto(fields)), Ok(()));
    }
}

#[test]
fn statement_whose_file_no_search_would_find_fails_the_check() {
    for type_field in [
        r#""_type":"https://in-toto.io/Statement/v1.0""#,
        r#""type":"a""#,
    ] {
        let statement = Statement::Dsse {
            payload_type: IN_TOTO_PAYLOAD_TYPE.to_owned(),
            payload: format!(r#"{{{type_field},"subject":[{{"name":"a"}}]}}"#).into(),
        };
        let message = check_unambiguous(&statement).unwrap_err().to_string();
        assert!(message.contains("_type"), "{message}");
    }
    let text =
        r#"{"_type":"https://in-toto.io/Statement/v1","subject":[{"name":"a"}],"predicate":0}"#;
    for (payload, is_ambiguous) in [
        (text.replace(":0", ":NaN").into_bytes(), true),
        (format!("\u{feff}{text}").into_bytes(), true),
        (
            text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            true,
        ),
        (b"not JSON".to_vec(), false),
    ] {
        let statement = Statement::Dsse {
            payload_type: IN_TOTO_PAYLOAD_TYPE.to_owned(),
            payload: payload.into(),
        };
        assert_eq!(
            check_unambiguous(&statement).is_err(),
            is_ambiguous,
            "{statement:?}"
        );
    }
    let check_comment = |comment: &str| {
        check_unambiguous(&Statement::Minisign(MinisignStatement::Comment {
            file_signature: vec![1; 64].into(),
            trusted_comment: comment.to_owned(),
        }))
    };
    assert_eq!(check_comment(""), Err(AmbiguityError::EmptyComment));
    assert_eq!(check_comment("a"), Ok(()));
}

#[test]
fn subjects_take_a_small_multiple_of_the_payload() {
    let repeat_text = |text: &str| text.repeat((MAX_PAYLOAD_BYTES - 300) / text.len());
    let nested_value = format!("{}0{},", r#"{"":"#.repeat(100), "}".repeat(100));
    let distinct_digests =
        String::from_iter((0..600_000).map(|index| format!(r#""{index:05x}":"00","#)));
    for subjects in [
        format!(r#"{{"digest":{{"x":[{}0]}}}},"#, repeat_text(&nested_value)),
        format!(r#"{{"digest":{{{}"":0}}}},"#, repeat_text(r#""":0,"#)),
        format!(r#"{{"digest":{{{distinct_digests}"":0}}}},"#),
        repeat_text(r#"{"digest":{"":""}},"#),
        repeat_text("{},"),
    ] {
        let statement = create_in_toto(&format!(
            r#""subject":[{subjects}{{"name":"a","digest":{{"sha256":DIGEST}}}}]"#
        ));
        let verify_file = sign_statement(&statement);
        let allocations = allocation_counter::measure(|| {
            assert_eq!(get_subjects(&statement).names.iter().last(), Some("a"));
            assert_eq!(check_unambiguous(&statement).is_ok(), verify_file().is_ok());
        });
        // This counts spare capacity, and both buffers while a vector grows.
        let max_bytes = 6 * MAX_PAYLOAD_BYTES as u64;
        assert!(
            allocations.bytes_max < max_bytes,
            "{}: {allocations:?}",
            &subjects[..30]
        );
    }
}
