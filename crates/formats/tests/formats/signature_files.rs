use std::io::{self, Read};

use frostproof_formats::*;
use frostproof_protocol::{
    DigestAlgorithm, Format, MAX_PAYLOAD_BYTES, PublicKey, SigningKey, Statement, get_public_key,
    sign_message,
};

const CONTENT: &[u8] = b"abc";
const FILE_NAME: &str = "left \"pad\".tgz";
const FORMATS: [Format; 3] = [Format::Dsse, Format::Sshsig, Format::Raw];

fn sign_content(format: Format) -> (PublicKey, Vec<u8>) {
    let key = SigningKey::from_bytes(&[7; 32]);
    let statement = create_statement(format, FILE_NAME, FILE_NAMESPACE, CONTENT).unwrap();
    let signature = sign_message(&key, &build_message(&statement));
    let public_key = get_public_key(&key);
    let file = encode_signature_file(&statement, &public_key, &signature);
    (public_key, file)
}

fn create_dsse(payload_type: &str, payload: &str) -> Statement {
    Statement::Dsse {
        payload_type: payload_type.to_owned(),
        payload: payload.to_owned().into(),
    }
}

fn convert_to_windows_text(text: &str) -> String {
    format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))
}

#[test]
fn dsse_message_counts_bytes() {
    assert_eq!(
        build_message(&create_dsse("t/é", "a b")),
        "DSSEv1 4 t/é 3 a b"
    );
}

#[test]
fn in_toto_payload_is_pinned() {
    let expected = r#"{"_type":"https://in-toto.io/Statement/v1","subject":[{"name":"left \"pad\".tgz","digest":{"sha256":"ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"}}],"predicateType":"urn:frostproof:release:v1","predicate":{}}"#;
    let statement = create_statement(Format::Dsse, FILE_NAME, "", CONTENT).unwrap();
    assert_eq!(statement, create_dsse(IN_TOTO_PAYLOAD_TYPE, expected));
    assert_eq!(get_subjects(&statement).names, [FILE_NAME]);
}

#[test]
fn sshsig_message_of_a_streamed_file_matches_the_library() {
    let content = vec![5; 3 * MAX_PAYLOAD_BYTES + 1];
    let statement = create_statement(Format::Sshsig, "", "git", &content[..]).unwrap();
    let expected = ssh_key::SshSig::signed_data("git", ssh_key::HashAlg::Sha512, &content);
    assert_eq!(build_message(&statement), expected.unwrap());
}

#[test]
fn signature_file_verifies_only_for_its_key_and_content() {
    let other_key = get_public_key(&SigningKey::from_bytes(&[8; 32]));
    for format in FORMATS {
        let (key, bytes) = sign_content(format);
        let file = SignatureFile::parse(&bytes).unwrap();
        assert_eq!(file.get_format(), format);
        let verify = |key, content: &[u8]| file.verify(key, FILE_NAME, FILE_NAMESPACE, content);
        verify(&key, CONTENT).unwrap();
        verify(&key, b"abd").unwrap_err();
        verify(&other_key, CONTENT).unwrap_err();
    }
}

#[test]
fn file_name_and_namespace_are_bound() {
    let verify = |format| {
        let (key, bytes) = sign_content(format);
        let file = SignatureFile::parse(&bytes).unwrap();
        file.verify(&key, "other.tgz", "git", CONTENT).unwrap_err()
    };
    assert!(matches!(
        verify(Format::Dsse),
        SignatureFileError::SubjectName(_)
    ));
    assert!(matches!(
        verify(Format::Sshsig),
        SignatureFileError::Namespace { .. }
    ));
}

#[test]
fn files_saved_on_windows_read_the_same() {
    for format in [Format::Dsse, Format::Sshsig] {
        let (_, bytes) = sign_content(format);
        let text = convert_to_windows_text(str::from_utf8(&bytes).unwrap());
        assert_eq!(
            SignatureFile::parse(text.as_bytes()).unwrap(),
            SignatureFile::parse(&bytes).unwrap()
        );
    }
    let (key, _) = sign_content(Format::Raw);
    for format in [KeyFormat::Pem, KeyFormat::Ssh, KeyFormat::Hex] {
        let text = encode_public_key(&key, format);
        assert_eq!(parse_public_key(&text).unwrap(), key);
        assert_eq!(
            parse_public_key(convert_to_windows_text(&text)).unwrap(),
            key
        );
    }
}

#[test]
fn truncated_signature_file_never_verifies() {
    for format in FORMATS {
        let (key, bytes) = sign_content(format);
        for length in 0..bytes.len() - 1 {
            SignatureFile::parse(&bytes[..length])
                .and_then(|file| file.verify(&key, FILE_NAME, FILE_NAMESPACE, CONTENT))
                .unwrap_err();
        }
    }
}

#[test]
fn envelope_accepts_url_safe_base64() {
    let json = r#"{"payloadType":"t","payload":"-_8","signatures":[],"extension":1}"#;
    let envelope: DsseEnvelope = serde_json::from_str(json).unwrap();
    assert_eq!(envelope.payload[..], [0xfb, 0xff]);
}

#[test]
fn raw_content_over_the_limit_is_refused_without_reading_it_all() {
    let largest = io::repeat(0).take(MAX_PAYLOAD_BYTES as u64);
    create_statement(Format::Raw, "", "", largest).unwrap();
    let error = create_statement(Format::Raw, "", "", io::repeat(0)).unwrap_err();
    assert_eq!(
        error.downcast::<StatementError>().unwrap(),
        StatementError::PayloadTooLarge
    );
}

#[test]
fn invalid_statement_names_its_field() {
    let create_sshsig = |namespace: &str, digest_bytes| Statement::Sshsig {
        namespace: namespace.to_owned(),
        hash_algorithm: DigestAlgorithm::Sha256,
        digest: vec![0; digest_bytes].into(),
    };
    for (statement, expected) in [
        (create_dsse("", "x"), "payload_type has 0 bytes"),
        (create_dsse(&"t".repeat(257), ""), "payload_type has 257"),
        (create_sshsig("a\0b", 32), "namespace contains a control"),
        (create_sshsig("file", 64), "digest has 64 bytes"),
    ] {
        let message = validate_statement(&statement).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn ambiguous_in_toto_statement_has_no_subject_names() {
    let get_names = |payload: &str| {
        let payload = payload.replacen('{', r#"{"_type":"https://in-toto.io/Statement/v1","#, 1);
        get_subjects(&create_dsse(IN_TOTO_PAYLOAD_TYPE, &payload)).names
    };
    assert_eq!(get_names(r#"{"subject":[{"name":"a"},{}]}"#), ["a", ""]);
    for payload in [
        r#"{"subject":[{"name":"a","name":"b"}]}"#,
        r#"{"subject":[{"name":"a","Name":"b"}]}"#,
        r#"{"subject":[{"name":"a"}],"subject":[{"name":"b"}]}"#,
        r#"{"subject":[{"name":"a"}],"ſubject":[{"name":"b"}]}"#,
        r#"{"subject":[["a"]]}"#,
        r#"["https://in-toto.io/Statement/v1",[["a"]]]"#,
    ] {
        assert!(get_names(payload).is_empty(), "{payload}");
    }
}

#[test]
fn ambiguous_in_toto_statement_has_no_predicate_type() {
    let get_predicate_type = |payload: &str| {
        let statement = create_dsse(IN_TOTO_PAYLOAD_TYPE, payload);
        let signature = frostproof_protocol::Signature([0; 64]);
        let file = encode_signature_file(&statement, &PublicKey([0; 32]), &signature);
        SignatureFile::parse(&file).unwrap().get_predicate_type()
    };
    assert_eq!(
        get_predicate_type(r#"{"predicateType":"a:1"}"#).unwrap(),
        "a:1"
    );
    for key in ["predicateType", "PredicateType", "predicate_type"] {
        let payload = format!(r#"{{"predicateType":"a:1","{key}":"b:1"}}"#);
        assert_eq!(get_predicate_type(&payload), None, "{key}");
    }
}

#[test]
fn only_an_in_toto_statement_of_a_known_type_verifies_and_has_names() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let public_key = get_public_key(&key);
    let original = create_statement(Format::Dsse, FILE_NAME, "", CONTENT).unwrap();
    let Statement::Dsse { payload, .. } = &original else {
        panic!("expected a dsse statement");
    };
    let payload = str::from_utf8(payload).unwrap();
    for (payload_type, pattern, replacement, is_in_toto) in [
        (IN_TOTO_PAYLOAD_TYPE, "Statement/v1", "Statement/v0.1", true),
        (IN_TOTO_PAYLOAD_TYPE, "Statement/v1", "Statement/v2", false),
        (IN_TOTO_PAYLOAD_TYPE, "_type", "other", false),
        ("application/vnd.in-toto.provenance+json", "", "", true),
        ("application/json", "", "", false),
    ] {
        let statement = create_dsse(payload_type, &payload.replacen(pattern, replacement, 1));
        let signature = sign_message(&key, &build_message(&statement));
        let bytes = encode_signature_file(&statement, &public_key, &signature);
        let file = SignatureFile::parse(&bytes).unwrap();
        let is_verified = file.verify(&public_key, FILE_NAME, "", CONTENT).is_ok();
        let has_names = !get_subjects(&statement).names.is_empty();
        assert_eq!([is_verified, has_names], [is_in_toto; 2], "{statement:?}");
    }
}

/// OpenSSH wraps at 70 columns, and `PROTOCOL.sshsig` recommends 76.
#[test]
fn sshsig_armor_reads_at_either_line_width() {
    let (_, bytes) = sign_content(Format::Sshsig);
    let lines: Vec<_> = bytes.trim_ascii().split(|byte| *byte == b'\n').collect();
    let [header, body @ .., footer] = &lines[..] else {
        panic!("expected a header and a footer");
    };
    let body = body.concat();
    let lines = Vec::from_iter(
        [*header]
            .into_iter()
            .chain(body.chunks(76))
            .chain([*footer]),
    );
    assert_eq!(
        SignatureFile::parse(&lines.join(&b'\n')).unwrap(),
        SignatureFile::parse(&bytes).unwrap()
    );
}

#[test]
fn pem_key_may_have_white_space_around_its_lines() {
    let (key, _) = sign_content(Format::Raw);
    let text = encode_public_key(&key, KeyFormat::Pem).replace('\n', " \r\n  ");
    assert_eq!(parse_public_key(&text).unwrap(), key);
}

#[test]
fn subjects_have_the_digest_of_the_file_in_each_format() {
    let sha256 = format!("sha256:{}", frostproof_protocol::Hash::digest(b"abc"));
    for (format, prefix) in [
        (Format::Dsse, &*sha256),
        (Format::Raw, &sha256),
        (Format::Openpgp, &sha256),
        (Format::Sshsig, "sha512:ddaf35a193617aba"),
        (Format::Minisign, "blake2b:ba80a53f981c4d0d"),
    ] {
        let statement = create_statement(format, FILE_NAME, "file", &b"abc"[..]).unwrap();
        let digests = get_subjects(&statement).digests;
        assert!(
            matches!(Vec::from_iter(digests.iter())[..], [digest] if digest.starts_with(prefix)),
            "{digests:?}"
        );
    }
}
