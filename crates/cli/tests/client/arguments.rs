//! Which arguments `sign` and `verify` skip, and how often they read the others.

use std::{fs, io::Write, os::unix::fs::symlink, process::Stdio};

use frostproof_protocol::{Format, Hash, SigningKey};

use crate::harness::*;

const ARMORED_KEY: &str = "-----BEGIN PGP PUBLIC KEY BLOCK-----\n\nkey\n";

#[test]
fn file_that_is_only_named_like_a_signature_is_signed_and_verified() {
    let harness = Harness::start_with_formats(&[Format::Dsse, Format::Openpgp]);
    let write_file = |name, content| fs::write(harness.get_path(name), content).unwrap();
    write_file("KEYS", "binary key");
    write_file("KEYS.asc", ARMORED_KEY);
    let output = harness.run_command("sign --group group-0 KEYS KEYS.asc", 0);
    assert_eq!(output.stdout, "KEYS.dsse.json\nKEYS.asc.dsse.json\n");
    let verify = "verify --group group-0 KEYS KEYS.asc KEYS.asc.dsse.json KEYS.dsse.json";
    assert_eq!(harness.run_command(verify, 0).stdout.lines().count(), 2);

    let output = harness.run_command("sign --group group-0 --format openpgp KEYS KEYS.asc", 1);
    assert_contains(&output.stderr, "would replace the argument KEYS.asc");
    assert_eq!(
        fs::read(harness.get_path("KEYS.asc")).unwrap(),
        ARMORED_KEY.as_bytes()
    );

    for content in ["another key", "-----BEGIN PGP SIGNATURE-----\n"] {
        write_file("KEYS.asc", content);
        assert_contains(&harness.run_command(verify, 1).stdout, "KEYS.asc: FAILED");
    }
}

#[test]
fn signature_file_is_skipped_in_any_spelling_and_the_output_says_so() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    harness.run_command("sign --group group-0 --format sshsig package-0", 0);
    for command in ["sign", "verify"] {
        let files = "./package-0 package-0 package-0.sig cluster/../package-0.dsse.json";
        let output = harness.run_command(&format!("{command} --group group-0 {files}"), 0);
        assert_eq!(output.stdout.lines().count(), 1);
        assert_contains(&output.stderr, "skipped: package-0.sig");
    }
}

fn run_with_piped_input(harness: &Harness, arguments: &str, input: &str) -> Option<i32> {
    let mut command = harness.create_command(arguments);
    let mut process = command
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    (process.stdin.take().unwrap().write_all(input.as_bytes())).unwrap();
    process.wait().unwrap().code()
}

#[test]
fn piped_input_replaces_an_outdated_signature() {
    for formats in [
        &[Format::Dsse, Format::Sshsig, Format::Openpgp][..],
        &[Format::Raw],
    ] {
        let harness = Harness::start_with_formats(formats);
        for format in formats {
            symlink("/dev/stdin", harness.get_path(&format.to_string())).unwrap();
            let run_command = |command: &str, input| {
                let arguments = format!("{command} --group group-0 --format {format} {format}");
                assert_eq!(
                    run_with_piped_input(&harness, &arguments, input),
                    Some(0),
                    "{arguments}"
                );
            };
            let digest = Hash([0; 32]);
            match format {
                Format::Dsse => run_command(&format!("sign --digest sha512:{digest}{digest}"), ""),
                Format::Sshsig => run_command(&format!("sign --digest sha256:{digest}"), ""),
                _ => run_command("sign", "version 1"),
            }
            run_command("sign", "version 2");
            run_command("verify", "version 2");
        }
    }
}

#[test]
fn second_name_of_a_pipe_is_not_signed() {
    let harness = Harness::start_default();
    for name in ["first", "second"] {
        symlink("/dev/stdin", harness.get_path(name)).unwrap();
    }
    let status = run_with_piped_input(&harness, "sign --group group-0 first second", "content");
    assert_eq!(status, Some(1));
    assert!(!harness.get_path("second.dsse.json").exists());
}

#[test]
fn signature_of_another_tool_is_skipped() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    harness.run_command("sign --group group-0 package-0", 0);
    let verify = "verify --group group-0 package-0 package-0.sig";
    for content in [
        [&[0x88, 117, 4, 0][..], &[0xff; 115]].concat(),
        [&[0x89, 2, 51, 4, 0][..], &[0xff; 561]].concat(),
        [&[0xc2, 117, 4, 0][..], &[0xff; 115]].concat(),
        [&[0x30, 69, 2][..], &[0xff; 68]].concat(),
        vec![0xff; 256],
        format!("MEYC{}\n", "QUJD".repeat(23)).into(),
        "-----BEGIN PGP SIGNATURE-----\n".into(),
        "untrusted comment: verify with key.pub\n".into(),
    ] {
        fs::write(harness.get_path("package-0.sig"), content).unwrap();
        assert_contains(
            &harness.run_command(verify, 0).stderr,
            "skipped: package-0.sig",
        );
    }
    for content in [ARMORED_KEY.as_bytes(), b"text", b"\x89PNG\r\n\x1a\n"] {
        fs::write(harness.get_path("package-0.sig"), content).unwrap();
        harness.run_command(verify, 1);
    }
}

#[test]
fn damaged_signature_file_is_never_signed() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let arguments = "--group group-0 package-0 package-0.dsse.json";
    for (content, expected_status) in [("overwritten", 1), (r#"{"payloadT"#, 0)] {
        fs::write(harness.get_path("package-0.dsse.json"), content).unwrap();
        harness.run_command(&format!("sign {arguments}"), expected_status);
        assert!(!harness.get_path("package-0.dsse.json.dsse.json").exists());
        harness.run_command(&format!("verify {arguments}"), expected_status);
    }
}

#[test]
fn altered_cleartext_signature_fails_beside_a_valid_envelope() {
    let harness = Harness::start_with_formats(&[Format::Dsse, Format::Openpgp]);
    let text = "version 1 \r\n\x0c\na\u{a0}\nb\u{3000}\n- item\n\n";
    fs::write(harness.get_path("Release"), text).unwrap();
    harness.run_command("sign --group group-0 Release", 0);
    harness.run_command(
        "sign --group group-0 --format openpgp --cleartext Release",
        0,
    );
    let original = fs::read_to_string(harness.get_path("Release.asc")).unwrap();
    for (content, expected_status) in [
        (original.clone(), 0),
        // As another signer would write it.
        (original.replace("Hash: SHA512", "Hash: SHA256"), 0),
        (original.replace("version 1", "version 2"), 1),
        (original.clone() + "version 2\n", 1),
        (original.replace("SHA512", "SHA512\nHash: version 2"), 1),
        (
            original.replace("MESSAGE-----", "MESSAGE----- version 2"),
            1,
        ),
    ] {
        fs::write(harness.get_path("Release.asc"), content).unwrap();
        harness.run_command(
            "verify --group group-0 Release Release.asc Release.dsse.json",
            expected_status,
        );
    }
    let begin_line = "-----BEGIN PGP SIGNATURE-----";
    for content in [
        original.replace(begin_line, &format!("{begin_line}\nVersion: 2")),
        original.replace(begin_line, &format!("{begin_line} version 2")),
        original.replace("\n-----END", "\n= version 2\n-----END"),
    ] {
        fs::write(harness.get_path("Release.asc"), content).unwrap();
        for arguments in ["Release.asc Release.dsse.json", "--format openpgp"] {
            harness.run_command(&format!("verify --group group-0 Release {arguments}"), 1);
        }
    }
}

#[test]
fn requester_key_is_not_ignored_beside_a_public_key() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let public_key = harness.run_command("public-key --group group-0", 0).stdout;
    fs::write(harness.get_path("group.pem"), public_key).unwrap();
    let output = harness.run_command(
        "sign --group group-0 --public-key group.pem --requester-key requester.key package-0",
        2,
    );
    assert_contains(&output.stderr, "--requester-key");
}

#[test]
fn signature_option_replaces_a_signature_and_no_key() {
    let [harness, ssh_harness] = [Format::Minisign, Format::Sshsig].map(|format| {
        let harness = Harness::start_with_formats(&[format]);
        harness.write_files("file", 2);
        harness
    });
    let public_key = harness.run_command("public-key --group group-0 --format minisign", 0);
    let secret_key = format!("untrusted comment: secret key\n{}\n", "RWRT".repeat(52));
    let key_pair = SigningKey::from_bytes(&[7; 32]).to_keypair_bytes();
    for (format, content) in [
        ("minisign", public_key.stdout.as_bytes()),
        ("minisign", public_key.stdout.trim().as_bytes()),
        ("minisign", secret_key.as_bytes()),
        ("sshsig", secret_key.as_bytes()),
        ("sshsig", "5f".repeat(32).as_bytes()),
        ("sshsig", &key_pair),
        ("sshsig", &[0xa5; 256]),
    ] {
        let harness = if format == "sshsig" {
            &ssh_harness
        } else {
            &harness
        };
        fs::write(harness.get_path("key"), content).unwrap();
        let sign = format!("sign --group group-0 --format {format} --signature key file-0");
        assert_contains(&harness.run_command(&sign, 1).stderr, "would replace key");
        assert_eq!(fs::read(harness.get_path("key")).unwrap(), content);
    }
    for file_name in ["file-0", "file-1"] {
        let arguments = format!("--group group-0 --signature signature {file_name}");
        harness.run_command(&format!("sign --format minisign {arguments}"), 0);
        harness.run_command(&format!("verify {arguments}"), 0);
    }
}
