//! OpenPGP and minisign.

use std::{fs, process::Command};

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

#[test]
fn exported_keys_can_be_pinned() {
    for text in [
        export_key(),
        encode_public_key(&get_key(), KeyFormat::Minisign),
    ] {
        assert_eq!(
            parse_public_key(&text.replace('\n', "\r\n")).unwrap(),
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
