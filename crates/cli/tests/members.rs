//! What members and their signers do after the first group of `docs/setup.md`.

mod support;

use support::{Shell, setup_guide::SetupGuide};

/// `wait_for_serial` fails once a signer has refused a reload.
const FUNCTIONS_SCRIPT: &str = r#"
wait_for_serial() {
  until frostproof manifest status | grep "All 7 nodes have loaded serial $1"; do
    if grep 'cannot install the offered manifest' alpha/log beta/log gamma/log; then return 1; fi
    sleep 0.1
  done
}
restart_signer() {
  kill "$(cat $1/pid)"; wait "$(cat $1/pid)"; rm $1/log
  start signer $1
  until grep -s 'signer started\|^error' $1/log; do sleep 0.1; done
  grep 'signer started' $1/log
}
"#;

fn start_deployment() -> Shell {
    let (mut shell, guide) = (Shell::start(), SetupGuide::reserve_ports());
    shell.run(&guide.read_section("First edition"));
    shell.run(&guide.read_section("Adding a group"));
    shell.run(FUNCTIONS_SCRIPT);
    shell.run("wait_for_serial 2");
    shell
}

const REMOVE_REQUESTER_SCRIPT: &str = r#"
sed -i 's/, "gateway-2"\]/]/' registry/registry.toml
publish 3
wait_for_serial 3
"#;

#[test]
fn policy_that_names_a_removed_requester_blocks_no_edition_approval_or_start() {
    let mut shell = start_deployment();
    shell.run(
        r#"echo 'policy.default.requesters = ["gateway-0", "gateway-2"]' >> alpha/config.toml
restart_signer alpha"#,
    );
    shell.run(REMOVE_REQUESTER_SCRIPT);
    shell.run("frostproof manifest approve --config alpha/config.toml --yes; restart_signer alpha");
}

#[test]
fn invalid_local_files_block_no_delivered_edition() {
    let mut shell = start_deployment();
    shell.run(
        "for file in alpha/config.toml alpha/node.key beta/shares.json beta/node.approvals.json gamma/data/loaded-edition.json; do
  echo '{' >> $file
done
mkdir gamma/data/delivered-manifest.json",
    );
    shell.run(REMOVE_REQUESTER_SCRIPT);
    shell.run(
        r#"rmdir gamma/data/delivered-manifest.json
until grep -s '"serial": 3' gamma/data/loaded-edition.json; do sleep 0.1; done
kill "$(cat gamma/pid)"; wait "$(cat gamma/pid)"
echo text > file; FROSTPROOF_URL=${FROSTPROOF_URL%%,*} frostproof sign --group left-pad file"#,
    );
}
