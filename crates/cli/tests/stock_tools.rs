//! Runs the commands of `docs/formats.md` against a cluster of real processes.

mod support;

use frostproof_protocol::Format;
use support::{Shell, read_documented_commands, start_cluster};

/// Signs with the section's first block. Each further block is a verifier, which must succeed, and
/// must then fail with its item of `expected_errors` after `alteration` has changed what was signed.
fn check_section(
    heading: &str,
    format: Format,
    preparation: &str,
    alteration: &str,
    expected_errors: &[&str],
) {
    let mut shell = Shell::start();
    let _supervisor = start_cluster(&mut shell, &[format]);
    let blocks = read_documented_commands("formats.md", heading);
    let (signing, verifiers) = blocks.split_first().unwrap();
    assert_eq!(verifiers.len(), expected_errors.len());
    shell.run(&format!(
        "echo release > release.tgz\n{preparation}\n{signing}"
    ));
    for verifier in verifiers {
        shell.run(verifier);
    }
    shell.run(alteration);
    for (verifier, expected) in verifiers.iter().zip(expected_errors) {
        shell.assert_failure(verifier, expected);
    }
}

const ALTER_RELEASE: &str = "echo altered > release.tgz";

#[test]
#[ignore = "needs cosign and securesystemslib"]
fn stock_tool_verifies_dsse() {
    let expected_errors = ["no matching subject digest", "not have the signed digest"];
    check_section("dsse", Format::Dsse, "", ALTER_RELEASE, &expected_errors);
}

#[test]
#[ignore = "needs ssh-keygen"]
fn stock_tool_verifies_sshsig() {
    let expected_errors = ["incorrect signature"];
    check_section(
        "sshsig",
        Format::Sshsig,
        "",
        ALTER_RELEASE,
        &expected_errors,
    );
}

#[test]
#[ignore = "needs git and ssh-keygen"]
fn stock_tool_verifies_git_tag() {
    let preparation = "
export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
git init --quiet
git config user.name Registry
git config user.email registry@example.com
git commit --quiet --allow-empty --message initial";
    let alteration =
        r#"git update-ref refs/tags/v1.3.0 "$(sed s/^Release/Altered/ tag tag.sig | git mktag)""#;
    let expected_errors = ["incorrect signature"];
    check_section(
        "Git tags",
        Format::Sshsig,
        preparation,
        alteration,
        &expected_errors,
    );
}

#[test]
#[ignore = "needs openssl"]
fn stock_tool_verifies_raw() {
    let expected_errors = ["Signature Verification Failure"];
    check_section("raw", Format::Raw, "", ALTER_RELEASE, &expected_errors);
}

#[test]
#[ignore = "needs python-tuf"]
fn stock_tool_verifies_tuf_metadata() {
    let alteration = "sed -i.old s/release.tgz/altered.tgz/ targets.json";
    let expected_errors = ["UnsignedMetadataError"];
    check_section(
        "TUF metadata",
        Format::Raw,
        "",
        alteration,
        &expected_errors,
    );
}

#[test]
#[ignore = "needs ssh-keygen"]
fn signature_of_stock_tool_verifies_here() {
    let mut shell = Shell::start();
    shell.run("ssh-keygen -q -t ed25519 -N '' -f key");
    for hash_algorithm in ["sha256", "sha512"] {
        let verify = format!("frostproof verify --public-key key.pub {hash_algorithm}");
        shell.run(&format!(
            "echo release > {hash_algorithm}
ssh-keygen -Y sign -f key -n file -O hashalg={hash_algorithm} {hash_algorithm}
{verify}
echo altered > {hash_algorithm}"
        ));
        shell.assert_failure(&verify, "does not verify");
    }
}
