//! `frostproof-ssh-keygen` and `frostproof-gpg`, with the command lines of git and rpm.

use frostproof_protocol::Format;

use crate::{
    harness::{Harness, TIMEOUT, assert_contains},
    support::Shell,
};

const SSH_KEYGEN: &str = "frostproof-ssh-keygen -Y sign -n git -f group-0.pub";
const GPG: &str = "frostproof-gpg --no-verbose --no-armor --no-secmem-warning --digest-algo=sha256";

fn start_shell(harness: &Harness) -> Shell {
    let mut shell = Shell::start();
    let (urls, token) = (harness.cluster.gateway_urls.join(","), &harness.token);
    let timeout_option = format!("--timeout-seconds={}", TIMEOUT.as_secs());
    shell.run(&format!(
        "export FROSTPROOF_URL={urls} FROSTPROOF_TOKEN={token} FROSTPROOF_GROUP=group-0
export FROSTPROOF_SIGN_OPTIONS=\"{timeout_option} --release 'release 1'\"
frostproof public-key --group group-0 --format ssh {timeout_option} > group-0.pub
echo content > document"
    ));
    shell
}

#[test]
fn signing_programs_sign_files_and_standard_input_with_the_options_of_the_environment() {
    let harness = Harness::start_with_formats(&[Format::Sshsig, Format::Openpgp]);
    let mut shell = start_shell(&harness);
    let verify = "frostproof verify --public-key group-0.pub document";
    shell.run(&format!(
        "{SSH_KEYGEN} -U document
{verify} --namespace git
{SSH_KEYGEN} < document > piped.sig
{verify} --namespace git --signature piped.sig
{GPG} -u Registry -sbo binary.sig -- - < document
{verify} --signature binary.sig
test \"$(head -c 1 binary.sig | od -A n -t x1)\" = ' c2'
{GPG} --armor -bo - document > document.asc
{verify} --format openpgp
grep -q 'BEGIN PGP SIGNATURE' document.asc"
    ));
    let requests = &harness.run_json_command("requests", 0)["items"];
    let releases = crate::harness::collect_sorted(requests, "release");
    assert_eq!(releases, ["release 1"; 4]);
}

#[test]
fn output_path_that_is_a_link_is_not_replaced() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    let mut shell = start_shell(&harness);
    shell.run(&format!(
        "ln -s /proc/self/fd/1 link
{GPG} --armor -bo link document > document.asc
test -L link
frostproof verify --public-key group-0.pub --format openpgp document"
    ));
    let sign = "frostproof sign --group group-0 --format openpgp --signature link document";
    shell.assert_failure(sign, "would replace the symbolic link");
    shell.run("test -L link");
}

#[test]
fn signing_programs_request_nothing_for_another_key_or_bad_input() {
    let harness = Harness::start_with_formats(&[Format::Sshsig]);
    let mut shell = start_shell(&harness);
    let (ssh_keygen, gpg) = (
        format!("{SSH_KEYGEN} document"),
        format!("{GPG} -sbo output"),
    );
    for (command, expected) in [
        (
            format!("FROSTPROOF_GROUP=group-1 {ssh_keygen}"),
            "the group group-1 has the key SHA256:",
        ),
        (
            format!("FROSTPROOF_GROUP= {ssh_keygen}"),
            "set FROSTPROOF_GROUP",
        ),
        (
            format!("FROSTPROOF_GROUP=a/b {ssh_keygen}"),
            "error: FROSTPROOF_GROUP: ",
        ),
        (
            format!("FROSTPROOF_SIGN_OPTIONS=\"'\" {ssh_keygen}"),
            "ends within a quotation",
        ),
        (
            format!("FROSTPROOF_SIGN_OPTIONS=--typo {ssh_keygen}"),
            "Usage: FROSTPROOF_SIGN_OPTIONS",
        ),
        (
            ssh_keygen.replace("group-0.pub", "document"),
            "user.signingKey) must be the output of",
        ),
        (
            format!("{SSH_KEYGEN} missing"),
            "cannot sign missing: No such file",
        ),
        (
            "PATH=/nonexistent \"$(command -v frostproof-ssh-keygen)\" -Y verify".to_owned(),
            "cannot run OpenSSH's ssh-keygen",
        ),
        (
            format!("{gpg} -u 0x0123456789abcdef! document"),
            "%_gpg_name) is 0123456789ABCDEF",
        ),
        (format!("{gpg} document"), "format_not_allowed"),
        (format!("{gpg} /dev/zero"), "larger than the limit"),
        (format!("{GPG} -so output document"), "--detach-sign"),
    ] {
        shell.assert_failure(&command, expected);
    }
    shell.run("test ! -e output; test ! -e document.sig");
    assert!(harness.list_request_ids("").is_empty());

    let output = shell.run("cp \"$(command -v frostproof-gpg)\" .; ./frostproof-gpg || true");
    assert_contains(&output, "must be installed beside frostproof-gpg");
}
