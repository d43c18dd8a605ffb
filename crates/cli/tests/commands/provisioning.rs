//! The offline commands, on a 10-of-15 group from distributed key generation.

use std::{
    fs, io,
    process::{Command, Stdio},
};

use frost_ed25519::keys::KeyPackage;

use crate::support::{PROGRAM, Shell};

const BUILD: &str = "frostproof manifest build plan.toml --public-shares public --enrollments enrolled --output-directory edition";

/// Leaves `s0` to `s14` with imported shares of the group `g`, and the registry's inputs.
fn import_group() -> Shell {
    let mut shell = Shell::start();
    let directories = Vec::from_iter((0..15).map(|index| format!("s{index}/packages")));
    shell.run(&format!("simulate_dkg g 10 {}", directories.join(" ")));
    shell.run(
        r#"
mkdir public enrolled
cat > plan.toml <<EOF
deployment_id = "test"
serial = 1
gateways = [{ name = "gw", key = "$(frostproof keys generate)", address = "gw.invalid:1", replication_address = "gw.invalid:2" }]
coordinators = []
requesters = [{ name = "client", key = "$(frostproof keys generate --key-file client.key)" }]
groups = [{ id = "g", requesters = ["gw"], members = [$(printf '"%s",' s*)] }]
EOF
for signer in s*; do
  key=$(frostproof keys generate --key-file $signer/node.key)
  printf '[[signers]]\nname = "%s"\norganization = "%s.example"\nkey = "%s"\n' $signer $signer $key >> plan.toml
  (cd $signer && frostproof keys import packages --output ../public/$signer.json)
done
enroll() (cd $1 && frostproof manifest enroll ../edition/signers/$1.json --organization $1.example --output ../enrolled/$1.json)
"#,
    );
    shell
}

#[test]
fn build_names_what_is_missing_or_inconsistent() {
    let mut shell = import_group();
    shell.run("mv public/s3.json public/s11.json .");
    shell.assert_failure(BUILD, "missing public shares: 2 signer(s):\n  signer s11 ");
    shell.run("mv s3.json s11.json public");

    shell.run("simulate_dkg g 2 other x y");
    shell.run("(cd s3 && frostproof keys import ../other --output ../public/again.json)");
    shell.assert_failure(BUILD, "two different public shares");
    shell.run("mv public/s3.json .");
    shell.assert_failure(BUILD, "group g: the key package of s3 has the group key");
    shell.run("rm public/again.json; mv s3.json public");

    shell.run(&format!("{BUILD} --draft; for n in s?; do enroll $n; done"));
    shell.assert_failure(BUILD, "5 signer(s):\n  signer s10 has not enrolled in g");
    shell.run("test ! -e edition/manifest.json; for n in s??; do enroll $n; done");
    shell.run(&format!(
        "{BUILD}; frostproof manifest check edition/manifest.json"
    ));
    shell.assert_failure(BUILD, "each edition needs its own --output-directory");

    for (edit, expected) in [
        ("s/s3.example/renamed/", "group g: the descriptor"),
        ("s/id = \"g\",/& threshold = 9,/", "min_signers 10"),
        (
            "s/^groups = .*/groups = []/",
            "group g: the entry was deleted",
        ),
        ("/^requesters/d", "requester client"),
        ("s/requesters = ..gw..,//", "nobody could request"),
        ("s/serial = 2/serial = 1/; s/invalid:1/invalid:3/", "serial"),
        ("s/organization/organisation/", "organisation"),
    ] {
        shell.run(&format!(
            "sed 's/serial = 1/serial = 2/; {edit}' plan.toml > next.toml"
        ));
        let command = "frostproof manifest build next.toml --previous edition/manifest.json --output-directory next";
        shell.assert_failure(command, expected);
    }
    shell.run("test ! -e next");

    let rekey = r#"old=$(grep -o '"gw", key = "[^"]*"' plan.toml)
new=$(frostproof keys generate --key-file new.key)
rekey() {
  sed "s/serial = 1/serial = 2/; s/$old/\"gw2\", key = \"$new\"/; s/^requesters = ./&{ name = $old $1 }, /" plan.toml > next.toml
  frostproof manifest build next.toml --previous edition/manifest.json --output-directory next
}"#;
    shell.run(rekey);
    shell.assert_failure("rekey ', retired = true'", "has left gateways");
    shell.assert_failure(
        r#"rekey ', former_gateway = "stolen"'"#,
        "needs retired = true",
    );
    shell.run(r#"rekey ', retired = true, former_gateway = "stolen"'"#);
    assert_eq!(
        shell.run("grep -rl former_gateway next").trim(),
        "next/manifest.json"
    );
}

#[test]
fn check_names_the_groups_that_depend_on_one_provider() {
    let mut shell = import_group();
    shell.run(&format!(
        r#"sed -i '/^name = "s[0-5]"/a provider = "six"' plan.toml
sed -i '/^name = "s\([6-9]\|10\)"/a provider = "five"' plan.toml
{BUILD} --draft; for n in s? s??; do enroll $n; done; {BUILD}
if grep -r provider edition; then false; fi"#
    ));
    let output = shell.run("frostproof manifest check edition --plan plan.toml");
    let expected = "The loss of provider five stops no group.\n\
        The loss of provider six stops 1 group(s):\n  g\n\
        These signers have no provider in the plan, and count as unaffected: s11, s12, s13, s14.\n";
    assert!(output.starts_with(expected), "{output}");

    let output = shell.run(
        r#"sed -i 's/serial = 1/serial = 2/; /^name = "s0"/a retired = true' plan.toml
frostproof manifest build plan.toml --previous edition --output-directory next > /dev/null
frostproof manifest check next --plan plan.toml"#,
    );
    assert_eq!(output.matches("stops 1 group(s)").count(), 2, "{output}");
}

#[test]
fn payload_limit_follows_the_plan_and_not_the_public_shares() {
    let mut shell = import_group();
    let build_limits = format!(
        "rm -rf edition; {BUILD} --draft > /dev/null; grep -o 'max_payload_bytes[^,]*' edition/signers/s0.json || true"
    );
    assert!(shell.run(&build_limits).contains("8388608"));
    shell.run("sed -i s/8388608/1048576/ public/s3.json");
    assert!(shell.run(&build_limits).contains("8388608"));
    shell.run("sed -i 's/id = \"g\",/& max_payload_bytes = 2000000,/' plan.toml");
    assert!(shell.run(&build_limits).contains("2000000"));
    shell.run("sed -i 's/= 2000000/= 9000000/' plan.toml");
    shell.assert_failure(
        BUILD,
        "max_payload_bytes is 9000000: expected 1024 to 8388608",
    );
}

#[test]
fn removing_the_payload_limit_from_the_plan_restores_the_default() {
    let mut shell = import_group();
    shell.run("sed 's/serial = 1/serial = 2/' plan.toml > next.toml");
    shell.run("sed -i 's/id = \"g\",/& max_payload_bytes = 1048576,/' plan.toml");
    shell.run(&format!(
        "{BUILD} --draft; for n in s? s??; do enroll $n; done; {BUILD}"
    ));
    shell.run("frostproof manifest build next.toml --previous edition/manifest.json --output-directory next");
    let limit = shell.run("grep -o 'max_payload_bytes[^,]*' next/manifest.json || true");
    assert!(limit.contains("8388608"), "{limit}");
}

#[test]
fn signer_enrolls_only_under_its_own_name_and_shares() {
    let mut shell = import_group();
    shell.run(&format!("{BUILD} --draft; cd s0"));
    let enroll = "frostproof manifest enroll ../edition/signers/s0.json";
    shell.assert_failure(
        &format!("{enroll} --organization other"),
        r#"organization is "s0.example", expected "other""#,
    );
    shell.assert_failure(
        &format!("{enroll} --organization s0.example --shares-file ../s1/shares.json"),
        "does not match its secret share",
    );
    shell.assert_failure(
        &format!("{enroll} --organization s0.example --key-file ../client.key"),
        "no entry has the key",
    );
    shell.run("test ! -e enrollment.json");
}

#[test]
fn unattended_enrollment_approves_nothing_for_a_signer_that_enrolled_without_approvals() {
    let mut shell = import_group();
    shell.run(&format!("{BUILD} --draft; enroll s0"));
    shell.run("rm s0/node.approvals.json");
    for _ in 0..2 {
        assert!(shell.run("enroll s0").contains("g is NOT approved"));
        shell.run("test ! -e s0/node.approvals.json");
    }
}

#[test]
fn failed_import_changes_no_secret_file() {
    let mut shell = Shell::start();
    shell.run("simulate_dkg g 2 a b c\nsimulate_dkg h 2 a/later x y");
    shell.run(
        "frostproof keys generate; frostproof keys import a; cat node.key shares.json > before",
    );
    shell.assert_failure("frostproof keys generate", "exists");
    shell.assert_failure(
        "frostproof keys import b",
        "already holds a different share",
    );
    for output in ["node.key", "shares.json"] {
        let command = format!("frostproof keys import a --output {output}");
        shell.assert_failure(&command, "is not an earlier output");
    }

    shell.run(r#"umask 077; secret=$(grep signing_share b/g.json)"#);
    for (preparation, expected) in [
        (
            "cp a/g.json a/later/z.json; chmod 644 a/later/z.json",
            "mode 0644",
        ),
        (
            "cp a/later/h.json a/later/z.json",
            "has the same verifying_key",
        ),
        (
            r#"sed "s/.*signing_share.*/$secret/" a/g.json > a/later/z.json"#,
            "signing_share does not match",
        ),
        (
            "sed s/ED25519/RISTRETTO255/ a/g.json > a/later/z.json",
            "wrong ciphersuite",
        ),
    ] {
        shell.run(&format!("rm -f a/later/z.json; {preparation}"));
        shell.assert_failure("frostproof keys import a/later", expected);
    }
    shell.run("cat node.key shares.json | cmp - before");

    shell.run("rm a/later/z.json; frostproof keys import a/later");
    assert_eq!(shell.run("grep -c group_key shares.json"), "2\n");
    assert_eq!(shell.run("grep -c group_key public-shares.json"), "2\n");
}

#[test]
fn file_of_frost_client_yields_the_same_shares_as_json_packages() {
    let mut shell = Shell::start();
    shell.run("simulate_dkg g 2 a b c\nsimulate_dkg h 2 a b c");
    let mut text = "version = 0\n[communication_key]\nprivkey = \"00\"\n[group.ff]\ndescription = \"A wallet\"\nciphersuite = \"FROST(Pallas, BLAKE2b-512)\"\nkey_package = \"00\"\n".to_owned();
    let [(key_g, _), (key_h, secret)] = ["g", "h"].map(|id| {
        let json = fs::read(shell.get_directory().join(format!("a/{id}.json"))).unwrap();
        let package: KeyPackage = serde_json::from_slice(&json).unwrap();
        let key = hex::encode(package.verifying_key().serialize().unwrap());
        text += &format!(
            "[group.{key}]\ndescription = \"{id}\"\nciphersuite = \"FROST-ED25519-SHA512-v1\"\nkey_package = \"{}\"\n[group.{key}.participant.01]\npubkey = \"00\"\n",
            hex::encode(package.serialize().unwrap())
        );
        (key, hex::encode(package.signing_share().serialize()))
    });
    let path = shell.get_directory().join("credentials.toml");
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    shell.run("chmod 600 credentials.toml; frostproof keys generate");
    let import = |shell: &mut Shell, arguments: &str| {
        shell.run(&format!(
            "frostproof keys import {arguments}; cat public-shares.json; sort shares.json; rm *shares.json"
        ))
    };
    let expected = import(&mut shell, "a");
    assert_eq!(import(&mut shell, "credentials.toml"), expected);

    let command = "frostproof keys import credentials.toml";
    fs::write(&path, text.replace("\"g\"", "\"Our releases\"")).unwrap();
    shell.assert_failure(command, &format!("pass --group ID={key_g}"));
    let arguments = format!("credentials.toml --group g={key_g} --group h={key_h}");
    assert_eq!(import(&mut shell, &arguments), expected);

    for (damage, expected) in [("\" x", "line 17"), ("x", "is not hex"), ("0000", &key_h)] {
        fs::write(&path, text.replace(&secret, &format!("{secret}{damage}"))).unwrap();
        let output = shell.run(&format!(
            "if {command}; then exit 99; fi; test ! -e shares.json"
        ));
        assert!(
            output.contains(expected) && !output.contains(&secret),
            "{output}"
        );
    }
}

#[test]
fn retired_group_is_accepted_only_with_a_share_and_consent_or_again() {
    let mut shell = import_group();
    shell.run("sed -i 's/id = \"g\",/& retired = true,/' plan.toml");
    shell.run(&format!("{BUILD} --draft"));
    let delete_shares = r#"echo '{"version": 1, "shares": []}' > s0/shares.json"#;
    let output = shell.run(&format!(
        "cp -p s0/shares.json .; {delete_shares}; enroll s0"
    ));
    assert!(output.contains("Enrolled in 0 group(s)"), "{output}");

    let output = shell.run("cp shares.json s0; enroll s0");
    assert!(output.contains("Any 10 of these members"), "{output}");
    assert!(output.contains("Enrolled in 1 group(s)"), "{output}");
    for lost_file in ["enrolled/s0.json", "s0/node.approvals.json"] {
        let output = shell.run(&format!("{delete_shares}; rm {lost_file}; enroll s0"));
        assert!(output.contains("Enrolled in 1 group(s)"), "{output}");
    }
}

#[test]
fn edition_that_redefines_a_group_does_not_replace_its_approval() {
    let mut shell = import_group();
    shell.run(&format!(
        r#"{BUILD} --draft; enroll s0; cp s0/node.approvals.json before.json
sed -i s/s3.example/renamed/ plan.toml; {BUILD} --draft; cd s0
printf '%s = "%s"\n' manifest manifest.json key_file node.key shares_file shares.json data_dir data > config.toml"#
    ));
    let output = shell.run("frostproof manifest approve --config config.toml --manifest ../edition/signers/s0.json --yes");
    assert!(output.contains("g is NOT approved"), "{output}");
    shell.assert_failure(
        "frostproof manifest enroll ../edition/signers/s0.json --organization s0.example --yes",
        "another id, threshold or member list",
    );
    shell.run("cmp node.approvals.json ../before.json");
}

#[test]
fn concurrent_imports_keep_every_share() {
    let mut shell = Shell::start();
    for index in 0..16 {
        shell.run(&format!("simulate_dkg g{index} 2 packages-{index} x y"));
    }
    shell.run("frostproof keys generate; for source in packages-*; do frostproof keys import $source & done; wait");
    assert_eq!(shell.run("grep -c group_key shares.json"), "16\n");
    assert_eq!(shell.run("grep -c group_key public-shares.json"), "16\n");
}

#[test]
fn import_keeps_the_public_shares_of_another_operator() {
    let mut shell = Shell::start();
    shell.run("simulate_dkg g 2 a b c\nfrostproof keys generate; frostproof keys import a");
    shell.run("frostproof keys generate --key-file b.key; cp public-shares.json before.json");
    shell.assert_failure(
        "frostproof keys import b --key-file b.key --shares-file b.json",
        "operator_key",
    );
    shell.run("cmp public-shares.json before.json; test ! -e b.json");
}

#[test]
fn import_keeps_the_link_owner_and_mode_of_the_shares_file() {
    let mut shell = Shell::start();
    shell.run("simulate_dkg g 2 first x y\nsimulate_dkg h 2 second x y");
    // Without privileges the owner stays, and the group is the user's last one.
    shell.run(
        r#"umask 077; frostproof keys generate; frostproof keys import first
mkdir volume; mv shares.json volume; ln -s volume/shares.json .
chgrp "$(id -G | sed 's/.* //')" shares.json; chmod 440 shares.json
if [ "$(id -u)" = 0 ]; then chown 65534 shares.json; fi"#,
    );
    let print_metadata = "stat -c '%F %u %g %a' shares.json volume/shares.json";
    let expected = shell.run(print_metadata);
    shell.run("frostproof keys import second");
    assert_eq!(shell.run(print_metadata), expected);
    assert_eq!(shell.run("grep -c group_key volume/shares.json"), "2\n");
    assert_eq!(shell.run("stat -c %a public-shares.json"), "644\n");

    shell.run("mv volume unmounted");
    shell.assert_failure("frostproof keys import second", "shares.json: No such file");
}

#[test]
fn setup_commands_do_not_wait_for_the_lock_of_a_data_directory() {
    let mut shell = import_group();
    let _lock = frostproof_node::lock_data_directory(&shell.get_directory().join("s0")).unwrap();
    shell.run("(cd s0 && frostproof keys import packages)");
    shell.run(&format!("{BUILD} --draft; enroll s0"));
}

const ENTER_SIGNER_SCRIPT: &str = r#"cd s0
printf '%s = "%s"\n' manifest ../edition/signers/s0.json key_file node.key shares_file shares.json data_dir data > config.toml"#;
const APPROVE: &str = "frostproof manifest approve --config config.toml --yes";

#[test]
fn skipped_group_stays_declined_until_it_is_joined() {
    let mut shell = import_group();
    shell.run(&format!("{BUILD} --draft; {ENTER_SIGNER_SCRIPT}"));
    let enroll =
        "frostproof manifest enroll ../edition/signers/s0.json --organization s0.example --yes";
    shell.run(&format!("{enroll} --skip-group g"));
    for id in ["g", "renamed"] {
        shell.run(&format!(
            r#"sed -i 's/"g"/"{id}"/' ../edition/signers/s0.json"#
        ));
        let output = shell.run(&format!("{APPROVE} --registry-gateways; {enroll}"));
        assert!(output.contains("Enrolled in 0 group(s)"), "{output}");
        shell.assert_failure(&format!("{APPROVE} --group {id}"), "--join-group");
        assert!(!shell.run("cat node.approvals.json").contains("terms"));
    }
    for arguments in ["--join-group renamed", ""] {
        let output = shell.run(&format!("{enroll} {arguments}"));
        assert!(output.contains("Enrolled in 1 group(s)"), "{output}");
    }
}

#[test]
fn accepted_group_is_not_declined_while_its_approval_exists() {
    let mut shell = import_group();
    shell.run(&format!("{BUILD} --draft; {ENTER_SIGNER_SCRIPT}"));
    let enroll =
        "frostproof manifest enroll ../edition/signers/s0.json --organization s0.example --yes";
    let skip = format!("{enroll} --skip-group g");
    shell.run(enroll);
    for file_name in ["enrollment.json", "node.approvals.json"] {
        shell.assert_failure(&skip, "cannot be retracted");
        shell.run(&format!("test ! -e node.decisions.json; rm {file_name}"));
    }
    assert!(shell.run(&skip).contains("Enrolled in 0 group(s)"));
}

#[test]
fn invalid_decisions_file_blocks_additions_and_no_withdrawal() {
    let mut shell = import_group();
    shell.run(&format!(
        "{BUILD} --draft; enroll s0; {ENTER_SIGNER_SCRIPT}"
    ));
    shell.run("sed -i s/dsse/sshsig/ ../edition/signers/s0.json; echo '{' > node.decisions.json");
    shell.assert_failure(APPROVE, "node.decisions.json");
    assert!(
        shell
            .run("cat node.approvals.json")
            .contains(r#""formats": []"#)
    );
}

#[test]
fn plan_needs_addresses_that_other_nodes_can_dial() {
    let mut shell = import_group();
    shell.run("cp plan.toml valid.toml");
    for (port, field, host) in [
        (1, "address", "0.0.0.0"),
        (2, "replication_address", "[::]"),
        (1, "address", "224.0.0.1"),
    ] {
        shell.run(&format!(
            "sed 's/gw.invalid:{port}/{host}:{port}/' valid.toml > plan.toml"
        ));
        let expected = format!("gateway gw: {field} is \"{host}:{port}\", expected an address");
        shell.assert_failure(&format!("{BUILD} --draft"), &expected);
    }
}

fn create_command(shell: &Shell, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    (command.args(arguments.split(' '))).current_dir(shell.get_directory().join("s0"));
    command
}

#[test]
fn failed_output_ends_no_command_halfway() {
    let mut shell = import_group();
    shell.run(&format!("{BUILD} --draft"));
    let enroll = "manifest enroll ../edition/signers/s0.json --organization s0.example --yes --output enrolled.json";
    for (arguments, written_file) in [
        ("keys generate --key-file other.key", "other.key"),
        ("keys import packages --output public.json", "public.json"),
        (enroll, "enrolled.json"),
        (
            "manifest build ../plan.toml --public-shares ../public --draft --output-directory .",
            "signers/s9.json",
        ),
    ] {
        let create_closed_pipe = || Stdio::from(io::pipe().unwrap().1);
        let open_full_device = || Stdio::from(fs::File::create("/dev/full").unwrap());
        let cases: [(&dyn Fn() -> Stdio, _); 2] =
            [(&create_closed_pipe, 0), (&open_full_device, 1)];
        for (open_output, expected_status) in cases {
            let mut command = create_command(&shell, arguments);
            let status = command.stdout(open_output()).stderr(open_output()).status();
            assert_eq!(status.unwrap().code(), Some(expected_status), "{arguments}");
            fs::remove_file(shell.get_directory().join("s0").join(written_file)).unwrap();
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn command_disables_core_dumps_before_it_reads_a_key() {
    let mut shell = Shell::start();
    // Opening the pipe for writing waits until the command opens it.
    let limits = shell.run(
        r#"mkfifo -m 600 key; ulimit -c "$(ulimit -H -c)"
frostproof sign --group g --public-key key file 2> /dev/null &
{ grep 'core file' /proc/$!/limits >&2; } > key; wait"#,
    );
    let values = Vec::from_iter(limits.split_whitespace().skip(4).take(2));
    assert_eq!(values, ["0", "0"], "{limits}");
}
