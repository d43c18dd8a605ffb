//! OpenPGP and minisign.

use std::{fs, process::Command};

use base64::{Engine, engine::general_purpose::STANDARD};
use frostproof_formats::*;
use frostproof_protocol::{
    Format, MinisignStatement, OpenpgpStatement, PublicKey, SigningKey, Statement, get_public_key,
    sign_message,
};

/// The cases of the cleartext framework.
const TEXTS: [&str; 8] = [
    "",
    "\n\n",
    "no final newline",
    "\u{feff}saved on Windows\r\n\r\n",
    "trailing \t\n\n\n",
    "-dash\n- escaped\n-----BEGIN PGP SIGNATURE-----\n",
    "carriage return\r \r\nlast\r",
    "From \u{e9}\n",
];

fn get_key() -> PublicKey {
    get_public_key(&SigningKey::from_bytes(&[7; 32]))
}

fn sign_statement(statement: Statement) -> String {
    validate_statement(&statement).unwrap();
    let signature = sign_message(
        &SigningKey::from_bytes(&[7; 32]),
        &build_message(&statement),
    );
    match create_next_statement(&statement, &signature, "line\nbreak") {
        Some(next_statement) => sign_statement(next_statement),
        None => {
            String::from_utf8(encode_signature_file(&statement, &get_key(), &signature)).unwrap()
        }
    }
}

fn create_document(is_cleartext: bool, content: impl AsRef<[u8]>) -> Statement {
    let statement =
        create_openpgp_statement(is_cleartext, OPENPGP_KEY_UNIX_SECONDS + 1, content.as_ref());
    Statement::Openpgp(statement.unwrap())
}

fn export_key() -> String {
    sign_statement(Statement::Openpgp(OpenpgpStatement::Certification {
        public_key: get_key(),
        user_id: "g".repeat(128).parse().unwrap(),
    }))
}

fn verify_text(file: &str, content: &str) -> Result<NameCheck, SignatureFileError> {
    SignatureFile::parse(file.as_bytes())?.verify(&get_key(), "", "", content.as_bytes())
}

/// Returns contents whose signatures have a leading zero byte in R and in S, which OpenPGP omits.
fn find_short_signature_contents() -> [String; 2] {
    let key = SigningKey::from_bytes(&[7; 32]);
    [0, 32].map(|offset| {
        let mut contents = (0..u32::MAX).map(|number| number.to_string());
        let is_short = |content: &String| {
            sign_message(&key, &build_message(&create_document(false, content))).0[offset] == 0
        };
        contents.find(is_short).unwrap()
    })
}

#[test]
fn signature_verifies_only_for_its_content_with_either_line_ending() {
    let short_contents = find_short_signature_contents();
    for content in TEXTS
        .into_iter()
        .chain(short_contents.iter().map(String::as_str))
    {
        let minisign = create_statement(Format::Minisign, "", "", content.as_bytes()).unwrap();
        for statement in [
            create_document(false, content),
            create_document(true, content),
            minisign,
        ] {
            let file = sign_statement(statement);
            verify_text(&file, content).unwrap();
            verify_text(&format!("\u{feff}{}", file.replace('\n', "\r\n")), content).unwrap();
            verify_text(&file, &format!("{content}x")).unwrap_err();
            for length in (0..file.len() - 1).filter(|length| file.is_char_boundary(*length)) {
                verify_text(&file[..length], content).unwrap_err();
            }
        }
    }
}

#[test]
fn altered_text_in_a_signature_file_is_rejected() {
    let cleartext = sign_statement(create_document(true, "signed"));
    let minisign =
        sign_statement(create_statement(Format::Minisign, "", "", &b"signed"[..]).unwrap());
    for file in [
        cleartext.replace("\nsigned", "\naltered"),
        format!("prepended\n{cleartext}"),
        format!("{cleartext}appended\n"),
        minisign.replace("\thashed", "\taltered"),
    ] {
        verify_text(&file, "signed").unwrap_err();
    }
}

/// Returns the packets of a file's last armored block.
fn remove_armor(file: &str) -> Vec<u8> {
    let (_, block) = file.rsplit_once("-----\n\n").unwrap();
    let (digits, _) = block.split_once("\n=").unwrap();
    STANDARD.decode(digits.replace('\n', "")).unwrap()
}

fn add_armor(packets: &[u8]) -> String {
    let digits = STANDARD.encode(packets);
    format!("-----BEGIN PGP SIGNATURE-----\n\n{digits}\n-----END PGP SIGNATURE-----\n")
}

/// Returns a signature packet in each header format, and the signature of another group.
fn create_other_packets(statement: &Statement) -> Vec<Vec<u8>> {
    let other_key = SigningKey::from_bytes(&[8; 32]);
    let signature = sign_message(&other_key, &build_message(statement));
    let file = encode_signature_file(statement, &get_public_key(&other_key), &signature);
    let headers: [(&[u8], _); 6] = [
        (&[0x88, 100], 100),
        (&[0x89, 2, 0], 512),
        (&[0x8a, 0, 0, 2, 0], 512),
        (&[0xc2, 100], 100),
        (&[0xc2, 193, 64], 512),
        (&[0xc2, 255, 0, 0, 2, 0], 512),
    ];
    let packets = headers.map(|(header, body_bytes)| [header, &vec![4; body_bytes]].concat());
    [
        &packets[..],
        &[remove_armor(str::from_utf8(&file).unwrap())],
    ]
    .concat()
}

fn reuse_file(file: &[u8], statement: &Statement) -> Option<VerifiedSignature> {
    let existing = ExistingSignature::parse(file.to_vec())?;
    existing.encode_verified(statement.clone(), &get_key(), "", &b""[..])
}

fn verify_bytes(file: &[u8], content: &str) -> Result<NameCheck, SignatureFileError> {
    SignatureFile::parse(file)?.verify(&get_key(), "", "", content.as_bytes())
}

#[test]
fn openpgp_signature_is_verified_and_kept_beside_others() {
    let statement = create_document(false, "signed");
    let own = remove_armor(&sign_statement(statement.clone()));
    let own_with_legacy_header = [&[0x88], &own[1..]].concat();
    for other in create_other_packets(&statement) {
        verify_bytes(&other, "signed").unwrap_err();
        assert!(reuse_file(&other, &statement).is_none());
        for [first, second] in [[&own, &other], [&other, &own_with_legacy_header]] {
            let binary = [&first[..], second].concat();
            verify_bytes(&binary, "signed").unwrap();
            assert_eq!(reuse_file(&binary, &statement).unwrap().bytes, binary);
            let two_blocks = add_armor(first) + &add_armor(second);
            let from_windows = two_blocks
                .replace("-----BEGIN", "\u{feff}-----BEGIN")
                .replace('\n', "\r\n");
            for file in [add_armor(&binary), two_blocks, from_windows] {
                verify_text(&file, "signed").unwrap();
                verify_text(&file, "altered").unwrap_err();
                let kept = reuse_file(file.as_bytes(), &statement).unwrap().bytes;
                let blocks = str::from_utf8(&kept)
                    .unwrap()
                    .split_inclusive("-----END PGP SIGNATURE-----\n");
                assert_eq!(Vec::from_iter(blocks.flat_map(remove_armor)), binary);
            }
        }
    }
    // A verifier would output the unsigned content of a literal data packet.
    let literal_data = [0xcb, 7, b'b', 0, 0, 0, 0, 0, b'x'];
    verify_bytes(&[&own[..], &literal_data].concat(), "signed").unwrap_err();
    verify_bytes(&own.repeat(65), "signed").unwrap_err();
}

#[test]
fn cleartext_signature_is_verified_and_kept_beside_another() {
    let statement = create_document(true, "-signed");
    let file = sign_statement(statement.clone());
    let packets = [
        create_other_packets(&statement).remove(1),
        remove_armor(&file),
    ]
    .concat();
    let create_file = |header: &str| {
        format!(
            "-----BEGIN PGP SIGNED MESSAGE-----\n{header}\n\n- -signed\n{}",
            add_armor(&packets)
        )
    };
    for header in ["Hash: SHA256, SHA512", "Hash: SHA256\nHash: SHA512"] {
        verify_text(&create_file(header), "-signed").unwrap();
        let kept = reuse_file(create_file(header).as_bytes(), &statement)
            .unwrap()
            .bytes;
        let kept = String::from_utf8(kept).unwrap();
        assert!(kept.contains("\nHash: SHA256,SHA512\n"), "{kept}");
        assert_eq!(remove_armor(&kept), packets);
    }
    for header in [
        "Hash: SHA256",
        "Hash: SHA512\nComment: unsigned",
        "Hash: SHA512, unsigned",
    ] {
        verify_text(&create_file(header), "-signed").unwrap_err();
    }
}

#[test]
fn repair_of_an_openpgp_file_removes_unsigned_text_and_keeps_the_signatures() {
    for is_cleartext in [false, true] {
        let statement = create_document(is_cleartext, "-----BEGIN PGP SIGNATURE-----");
        let (own, other) = (
            sign_statement(statement.clone()),
            create_other_packets(&statement).remove(1),
        );
        let expected_packets = [remove_armor(&own), other.clone()].concat();
        let (other, literal_data) = (add_armor(&other), add_armor(&[0xcb, 1, b'b']));
        let with_comment = own.replace(
            "SIGNATURE-----\n\n",
            "SIGNATURE-----\nComment: unsigned\n\n",
        );
        for file in [
            format!("{own}unsigned\n{other}"),
            format!("{with_comment}{other}unsigned\n"),
            format!("{own}{}{other}", &other[..100]),
            format!("{own}{literal_data}{other}"),
        ] {
            verify_text(&file, "-----BEGIN PGP SIGNATURE-----").unwrap_err();
            let repaired = reuse_file(file.as_bytes(), &statement).unwrap().bytes;
            let repaired = String::from_utf8(repaired).unwrap();
            verify_text(&repaired, "-----BEGIN PGP SIGNATURE-----").unwrap();
            assert_eq!(remove_armor(&repaired), expected_packets);
            assert!(!repaired.contains("unsigned"), "{repaired}");
        }
    }
}

#[test]
fn replacement_of_an_openpgp_signature_keeps_the_others() {
    let statement = create_document(false, "signed");
    let other = create_other_packets(&statement).pop().unwrap();
    let later = create_openpgp_statement(false, u32::MAX, &b"signed"[..]).unwrap();
    let postdated = remove_armor(&sign_statement(Statement::Openpgp(later)));
    let verified = reuse_file(&[&other[..], &postdated].concat(), &statement).unwrap();
    let dated = verified.dated.unwrap();
    assert_eq!(dated.created_unix_seconds, u32::MAX);
    let replacement = sign_statement(statement);
    assert_eq!(
        dated.encode_replaced(replacement.as_bytes()).unwrap(),
        [other, remove_armor(&replacement)].concat()
    );
}

#[test]
fn openpgp_key_is_found_in_a_binary_keyring_of_one_group() {
    let key = remove_armor(&export_key());
    let rsa_key = [&[0x99, 1, 0][..], &[4; 256]].concat();
    for keyring in [key.clone(), [&rsa_key[..], &key, &key].concat()] {
        assert_eq!(parse_public_key(keyring).unwrap(), get_key());
    }
    let mut other_key = key.clone();
    other_key[30] ^= 1;
    let error = parse_public_key([key, other_key].concat()).unwrap_err();
    assert!(error.to_string().contains("keys of 2 groups"), "{error}");
    parse_public_key(rsa_key).unwrap_err();
}

#[test]
fn exported_keys_can_be_pinned() {
    for text in [
        export_key(),
        encode_public_key(&get_key(), KeyFormat::Minisign),
    ] {
        assert_eq!(
            parse_public_key(text.replace('\n', "\r\n")).unwrap(),
            get_key()
        );
    }
}

#[test]
fn statement_that_verifiers_would_misread_is_invalid() {
    let create_comment = |signature_bytes, comment: &str| {
        Statement::Minisign(MinisignStatement::Comment {
            file_signature: vec![0; signature_bytes].into(),
            trusted_comment: comment.to_owned(),
        })
    };
    for (statement, expected) in [
        (create_document(true, b"\xff"), "invalid utf-8"),
        (create_document(true, "a\0"), "NUL"),
        (create_document(true, "a\rb\n"), "carriage return"),
        (
            create_document(true, "a".repeat(20_000)),
            "a line has more than",
        ),
        (
            Statement::Openpgp(create_openpgp_statement(false, 0, &b""[..]).unwrap()),
            "before the key's creation",
        ),
        (create_comment(63, ""), "file_signature has 63 bytes"),
        (create_comment(64, "a\nb"), "control character"),
    ] {
        let message = validate_statement(&statement).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
#[ignore = "needs gpg"]
fn stock_tool_gpg_accepts_each_text_and_short_signatures() {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
    let run_gpg = |arguments: &[&str], content: &str| {
        let mut command = Command::new("gpg");
        command
            .args(["--homedir=.", "--batch", "--no-autostart"])
            .args(arguments);
        let output = command.current_dir(&directory).output().unwrap();
        assert!(output.status.success(), "{content:?}: {output:?}");
    };
    // An import, unlike gpgv, needs a valid self-certification.
    write_file("key", &export_key());
    run_gpg(&["--import", "key"], "");
    let contents = TEXTS
        .map(str::to_owned)
        .into_iter()
        .chain(["-".repeat(19_000)]);
    for content in contents.chain(find_short_signature_contents()) {
        write_file("content", &content);
        write_file(
            "detached",
            &sign_statement(create_document(false, &content)),
        );
        write_file(
            "cleartext",
            &sign_statement(create_document(true, &content)),
        );
        run_gpg(&["--verify", "detached", "content"], &content);
        run_gpg(&["--verify", "cleartext"], &content);
    }
}
