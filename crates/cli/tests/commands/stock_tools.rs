//! Runs the commands of `docs/formats.md` against a cluster of real processes.

use frostproof_protocol::Format;

use crate::support::{Shell, read_documented_commands, start_cluster};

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

/// cosign would cache a downloaded trusted root in `$HOME/.sigstore`.
const PREPARE_COSIGN: &str = r#"
export HOME=$PWD
echo '{"bomFormat": "CycloneDX", "specVersion": "1.6"}' > sbom.json"#;
const ALTER_RELEASE_AFTER_OFFLINE_RUN: &str = "test ! -e .sigstore; echo altered > release.tgz";

#[test]
#[ignore = "needs cosign"]
fn stock_tool_verifies_sigstore_bundle() {
    let expected_errors = ["does not match any digest", "is not the signed digest"];
    check_section(
        "sigstore",
        Format::Dsse,
        PREPARE_COSIGN,
        ALTER_RELEASE_AFTER_OFFLINE_RUN,
        &expected_errors,
    );
}

#[test]
#[ignore = "needs cosign"]
fn stock_tool_verifies_attestation() {
    let expected_errors = ["is not the signed digest", "does not match any digest"];
    check_section(
        "Attestations",
        Format::Dsse,
        PREPARE_COSIGN,
        ALTER_RELEASE_AFTER_OFFLINE_RUN,
        &expected_errors,
    );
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
fn stock_tool_git_signs_and_verifies_tags_and_commits() {
    let preparation = "
export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
git init --quiet
git config user.name Registry
git config user.email registry@example.com";
    let alteration = r#"
git -c user.signingKey="$PWD/group.pub" tag -s v1.3.1 --message "Release 1.3.1"
git -c gpg.ssh.program=ssh-keygen -c gpg.ssh.allowedSignersFile=allowed_signers verify-tag v1.3.1
git update-ref refs/tags/v1.3.0 "$(git cat-file tag v1.3.0 | sed s/^Release/Altered/ | git mktag)"
git update-ref HEAD "$(git cat-file commit HEAD | sed s/^Prepare/Altered/ | git hash-object -w -t commit --stdin)""#;
    let expected_errors = ["incorrect signature"; 2];
    check_section(
        "Git",
        Format::Sshsig,
        preparation,
        alteration,
        &expected_errors,
    );
}

#[test]
#[ignore = "needs rpm"]
fn stock_tool_rpm_signs_and_verifies_a_package_above_the_payload_limit() {
    let preparation = r#"
export HOME=$PWD
cat > widget.spec <<EOF
Name: widget
Version: 1.3.0
Release: 1
Summary: Widget
License: MIT
BuildArch: noarch
%description
%install
head -c 9M /dev/zero > %{buildroot}/widget
%files
/widget
EOF
rpmbuild --quiet -bb --define "_tmppath $PWD" --define "_binary_payload w.ufdio" widget.spec
mv rpmbuild/RPMS/noarch/widget-*.rpm widget.rpm
test "$(wc -c < widget.rpm)" -gt 9000000"#;
    let alteration = r#"
rpmkeys --dbpath "$PWD/rpmdb" -Kv widget.rpm | grep 'EdDSA/SHA512 Signature.*: OK'
LC_ALL=C sed -i s/Widget/Gadget/ widget.rpm
rpmkeys --dbpath "$PWD/rpmdb" -Kv widget.rpm | grep 'EdDSA/SHA512 Signature.*: BAD'"#;
    check_section("RPM", Format::Openpgp, preparation, alteration, &[": BAD"]);
}

#[test]
#[ignore = "needs ssh-keygen"]
fn stock_tool_verifies_signature_of_a_digest() {
    check_section(
        "Digests",
        Format::Sshsig,
        "",
        ALTER_RELEASE,
        &["incorrect signature"],
    );
}

#[test]
#[ignore = "needs cosign and docker-registry"]
fn stock_tool_verifies_container_image() {
    // The variables keep cosign's look-up of its trust root on this machine.
    let preparation = r#"
echo '{version: "0.1", storage: {inmemory: {}}, http: {addr: "127.0.0.1:0"}}' > registry.yml
docker-registry serve registry.yml > registry.log 2>&1 &
until REGISTRY=$(grep -o -m 1 '127.0.0.1:[0-9]*' registry.log); do sleep 0.1; done
export HOME=$PWD TUF_MIRROR=http://$REGISTRY HTTPS_PROXY=http://$REGISTRY
push_image() {
  cosign upload blob -f release.tgz "$REGISTRY/widget" | tail -n 1
}
IMAGE=$(push_image)"#;
    let alteration = r#"
echo altered > release.tgz
IMAGE=$(push_image)
cosign attach attestation --attestation widget.dsse.json "$IMAGE""#;
    check_section(
        "Container images",
        Format::Dsse,
        preparation,
        alteration,
        &["no matching subject digest"],
    );
}

#[test]
#[ignore = "needs gpg and gpgv"]
fn stock_tool_verifies_openpgp() {
    check_section(
        "openpgp",
        Format::Openpgp,
        "export GNUPGHOME=$PWD",
        ALTER_RELEASE,
        &["BAD signature"],
    );
}

#[test]
#[ignore = "needs apt-get and gpgv"]
fn stock_tool_verifies_apt_repository() {
    let preparation = r#"
mkdir -p repository apt/var/lib/apt/lists apt/var/cache/apt apt/etc/apt/apt.conf.d apt/etc/apt/preferences.d
printf 'Package: widget\nVersion: 1.0\nArchitecture: all\n' > repository/Packages
cat > repository/Release <<EOF
Date: Wed, 01 Jan 2025 00:00:00 UTC
SHA256:
 $(sha256sum < repository/Packages | cut -c -64) $(wc -c < repository/Packages) Packages
EOF
cat > apt.conf <<EOF
Dir "$PWD/apt";
Dir::Etc::SourceList "$PWD/widget.list";
APT::Sandbox::User "$(id -un)";
EOF
export APT_CONFIG=$PWD/apt.conf"#;
    let alteration = "
apt-cache show widget
sed -i 's/Wed, 01/Thu, 02/' repository/InRelease
rm apt/var/lib/apt/lists/*Release";
    check_section(
        "Apt repositories",
        Format::Openpgp,
        preparation,
        alteration,
        &["BADSIG"],
    );
}

#[test]
#[ignore = "needs minisign"]
fn stock_tool_verifies_minisign() {
    check_section(
        "minisign",
        Format::Minisign,
        "",
        ALTER_RELEASE,
        &["Signature verification failed"],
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
    let package_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python/src");
    let preparation = format!("export PYTHONPATH='{package_directory}' PYTHONDONTWRITEBYTECODE=1");
    let alteration = "sed -i.old s/release.tgz/altered.tgz/ targets.json";
    let expected_errors = ["UnsignedMetadataError"];
    check_section(
        "TUF metadata",
        Format::Raw,
        &preparation,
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

#[test]
#[ignore = "needs curl"]
fn stock_tool_curl_signs_with_the_documented_loop() {
    let mut shell = Shell::start();
    let _supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let script = &read_documented_commands("proxy.md", "curl")[0];
    let output = shell.run(&format!(
        "URL=${{FROSTPROOF_URL%%,*}}\n{script}\ncat response.json"
    ));
    assert!(output.contains(r#""state":"signed""#), "{output}");
}
