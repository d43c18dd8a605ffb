//! What members and their signers do after the first group of `docs/guides/operator.md`.

use std::{sync::Barrier, thread};

use frostproof_provision::load_signing_key;
use serde_json::{Value, json};

use crate::support::{
    Shell, call_gateway,
    setup_guide::{SetupGuide, upload_public_shares},
    wait_until,
};

/// `wait_for_serial` fails once a signer has refused a reload.
const FUNCTIONS_SCRIPT: &str = r#"
wait_for_serial() {
  until frostproof manifest status | grep "All 7 nodes have loaded serial $1"; do
    if grep 'cannot install the offered manifest' alpha/log beta/log gamma/log; then return 1; fi
    sleep 0.1
  done
}
wait_for_unsaved_serial() {
  until grep "reloaded.*serial=$2" $1/log && frostproof manifest status | grep -E "^$2 +6 "; do
    if grep 'cannot install the offered manifest' */log; then return 1; fi
    if frostproof manifest status | grep "All 7 nodes have loaded serial $2"; then return 1; fi
    sleep 0.1
  done
  frostproof manifest status | grep -E "^$(($2 - 1)) +1 +$1"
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
    shell.run(&guide.read_section("Starting a cluster"));
    shell.run(&guide.read_section("Adding a publisher"));
    shell.run(FUNCTIONS_SCRIPT);
    shell.run("wait_for_serial 2");
    shell
}

#[test]
fn incremental_edition_reaches_every_node_and_survives_restarts() {
    let (mut shell, guide) = (Shell::start(), SetupGuide::reserve_ports());
    for section in ["Starting a cluster", "Adding a publisher"] {
        shell.run(&guide.read_section(section));
    }
    shell.run(FUNCTIONS_SCRIPT);
    let output = shell.run(&guide.read_section("Many groups"));
    assert!(
        output.contains("added is-even; changed none; 1 unchanged"),
        "{output}"
    );
    shell.run(
        r#"wait_for_serial 3
grep left-pad site/manifest.json
build() {
  sed -i "s/^serial = .*/serial = $1/" registry/change.toml
  frostproof manifest build registry/change.toml --incremental --previous registry/edition-$2 --output-directory registry/edition-$1
  frostproof manifest sign registry/edition-$1 --key-file offline/registry.key
}
build 4 3; build 6 3
echo 'retired = true' >> registry/change.toml
build 5 4
frostproof manifest publish registry/edition-5
frostproof manifest publish registry/edition-5
wait_for_serial 5"#,
    );
    shell.assert_failure(
        "frostproof manifest publish registry/edition-6",
        "was not built on the committed serial 5",
    );
    // An empty gateway and an empty signer start from the first edition's files.
    shell.run(
        r#"for node in gateway-2 coordinator-0 alpha beta; do kill "$(cat $node/pid)"; wait "$(cat $node/pid)"; done
rm -r gateway-2/data beta/data
start gateway gateway-2; start coordinator coordinator-0; start signer alpha; start signer beta
for url in $(echo $FROSTPROOF_URL | tr , ' '); do (FROSTPROOF_URL=$url; wait_for_serial 5); done
echo text > file; frostproof sign --group left-pad file"#,
    );
    shell.assert_failure("frostproof sign --group is-even file", "retired");
    let output = shell.run("frostproof manifest approve --config alpha/config.toml --yes");
    assert!(output.contains("The group is retired"), "{output}");
}

#[test]
fn each_role_recovers_an_incremental_edition_whose_copy_is_damaged_or_deleted() {
    let (mut shell, guide) = (Shell::start(), SetupGuide::reserve_ports());
    for section in ["Starting a cluster", "Adding a publisher", "Many groups"] {
        shell.run(&guide.read_section(section));
    }
    shell.run(FUNCTIONS_SCRIPT);
    shell.run(
        r#"wait_for_serial 3
for node in coordinator-0 alpha beta gamma gateway-0 gateway-1 gateway-2; do kill "$(cat $node/pid)"; wait "$(cat $node/pid)"; rm $node/log; done
for node in gateway-0 coordinator-0 alpha; do echo >> $node/data/edition.changes; done
rm gateway-1/data/edition.changes beta/data/edition.changes
start coordinator coordinator-0; for node in alpha beta gamma; do start signer $node; done
for node in coordinator-0 alpha beta; do
  until grep -s ' started\|^error' $node/log; do sleep 0.1; done
  grep 'lacks the last edition.*has run serial 3' $node/log
done"#,
    );
    shell.assert_failure(APPROVE, "has run serial 3");
    shell.run(
        r#"for node in gateway-0 gateway-1 gateway-2; do start gateway $node; done
for url in $(echo $FROSTPROOF_URL | tr , ' '); do (FROSTPROOF_URL=$url; wait_for_serial 3); done
echo text > file; frostproof sign --group left-pad file
ls gateway-1/data/edition.changes beta/data/edition.changes"#,
    );
    shell.run(APPROVE);
}

const REMOVE_REQUESTER_SCRIPT: &str = r#"
sed -i 's/, "gateway-2"\]/]/' registry/registry.toml
publish 3
wait_for_serial 3
"#;

/// Makes `script` expect that `node` runs the edition, and that `manifest status` does not count it.
fn expect_unsaved_edition(script: &str, node: &str) -> String {
    script.replace(
        "wait_for_serial",
        &format!("wait_for_unsaved_serial {node}"),
    )
}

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
fn openpgp_key_of_a_retired_group_can_be_exported() {
    let (mut shell, guide) = (Shell::start(), SetupGuide::reserve_ports());
    shell.run(&(guide.read_section("Starting a cluster")).replace(r#""sshsig"]"#, r#""openpgp"]"#));
    shell.run(&guide.read_section("Adding a publisher"));
    shell.run(FUNCTIONS_SCRIPT);
    shell.run(
        r#"frostproof sign --group left-pad --format openpgp left-pad-1.3.0.tgz
sed -i '/^id = "left-pad"$/a retired = true' registry/registry.toml
publish 3
wait_for_serial 3
frostproof public-key --group left-pad --format openpgp > left-pad.asc
cmp left-pad.asc registry/edition-3/openpgp-keys/left-pad.asc
frostproof verify --public-key left-pad.asc --format openpgp left-pad-1.3.0.tgz
publish 4
test ! -e registry/edition-4/openpgp-keys
until rm -rf history; frostproof history export --group left-pad --output-directory history; do sleep 0.1; done"#,
    );
}

#[test]
fn group_that_cannot_certify_its_openpgp_key_is_retired_with_a_warning() {
    let (mut shell, guide) = (Shell::start(), SetupGuide::reserve_ports());
    shell.run(&(guide.read_section("Starting a cluster")).replace(r#""sshsig"]"#, r#""openpgp"]"#));
    shell.run(&guide.read_section("Adding a publisher"));
    shell.run(FUNCTIONS_SCRIPT);
    shell.run(
        r#"printf '%s\n' 'requesters = ["client"]' '[[requesters]]' 'name = "client"' \
  "key = '$(generate client)'" >> registry/registry.toml
publish 3
wait_for_serial 3
sed -i '/^id = "left-pad"$/a retired = true' registry/registry.toml
publish 4 2> warnings
grep 'OpenPGP key of the retired group left-pad was not exported' warnings
test ! -e registry/edition-4/openpgp-keys
wait_for_serial 4
frostproof public-key --group left-pad --format openpgp 2> errors || true
grep 'no self-certification is stored' errors"#,
    );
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
    shell.run(&expect_unsaved_edition(REMOVE_REQUESTER_SCRIPT, "gamma"));
    shell.run(
        r#"rmdir gamma/data/delivered-manifest.json
wait_for_serial 3
until grep -s '"serial": 3' gamma/data/loaded-edition.json; do sleep 0.1; done
kill "$(cat gamma/pid)"; wait "$(cat gamma/pid)"
echo text > file; FROSTPROOF_URL=${FROSTPROOF_URL%%,*} frostproof sign --group left-pad file"#,
    );
}

/// A dangling link makes each write to alpha's `data_dir` fail, whatever the test's privileges.
const BLOCK_WRITES_SCRIPT: &str = "mv alpha/data alpha/moved; ln -s absent alpha/data";
const REMOVE_FORMAT_SCRIPT: &str =
    r#"sed -i 's/, "sshsig"//' registry/registry.toml; publish 3; wait_for_serial 3"#;
const APPROVE: &str = "frostproof manifest approve --config alpha/config.toml --yes";

#[test]
fn approve_fails_while_the_edition_in_force_is_in_no_file() {
    let mut shell = start_deployment();
    shell.run(BLOCK_WRITES_SCRIPT);
    shell.run(&expect_unsaved_edition(REMOVE_FORMAT_SCRIPT, "alpha"));
    shell.assert_failure(APPROVE, "cannot save");
    let output = shell.run(&format!(
        "cp registry/edition-3/signers/alpha.json alpha/manifest.json; until {APPROVE}; do sleep 0.2; done"
    ));
    assert!(output.contains("Withdraw the format sshsig"), "{output}");
    shell.run("wait_for_serial 3");
}

#[test]
fn unwritable_data_directory_blocks_no_reload() {
    let mut shell = start_deployment();
    shell.run(BLOCK_WRITES_SCRIPT);
    shell.run(&expect_unsaved_edition(REMOVE_REQUESTER_SCRIPT, "alpha"));
    shell.run(
        r#"reload_alpha() {
  count=$(grep -c "reloaded.*serial=$1" alpha/log || true)
  kill -HUP "$(cat alpha/pid)"
  until [ "$(grep -c "reloaded.*serial=$1" alpha/log)" -gt $count ]; do
    if grep 'cannot follow' alpha/log; then return 1; fi
    sleep 0.1
  done
}
reload_alpha 3
sed -i 's/^serial = .*/serial = 4/' registry/registry.toml
frostproof manifest build registry/registry.toml --previous registry/edition-3/manifest.json --output-directory next
cp next/signers/alpha.json alpha/manifest.json
reload_alpha 4
mv alpha/moved alpha/absent
until grep -s '"serial": 4' alpha/data/loaded-edition.json; do sleep 0.1; done"#,
    );
}

#[test]
fn enroll_does_not_undo_a_withdrawal_with_an_earlier_edition() {
    let mut shell = start_deployment();
    shell.run(&format!("{REMOVE_FORMAT_SCRIPT}; {APPROVE}; cd alpha"));
    let enroll = "frostproof manifest enroll --organization alpha.example --yes";
    shell.assert_failure(enroll, "withdrew terms under serial 3");
    shell.run(&format!("{enroll} --online"));
    assert!(!shell.run("cat node.approvals.json").contains("sshsig"));
}

#[test]
fn approve_does_not_undo_a_withdrawal_with_an_earlier_edition() {
    let mut shell = start_deployment();
    shell.run(&format!("{REMOVE_FORMAT_SCRIPT}; {APPROVE}"));
    shell.run(r#"kill "$(cat alpha/pid)"; wait "$(cat alpha/pid)"; rm -r alpha/data"#);
    for arguments in ["", "--manifest alpha/manifest.json"] {
        let command = format!("{APPROVE} {arguments}");
        shell.assert_failure(&command, "withdrew terms under serial 3");
    }
    let approvals = shell.run("cat alpha/node.approvals.json");
    assert!(!approvals.contains("sshsig"));
}

#[test]
fn withdrawal_is_recorded_while_the_decisions_are_invalid() {
    let mut shell = start_deployment();
    shell.run(REMOVE_FORMAT_SCRIPT);
    shell.run("echo '{' > alpha/node.decisions.json");
    shell.assert_failure(APPROVE, "only the withdrawals were applied");
    shell.run("cd alpha; rm node.decisions.json");
    let enroll = "frostproof manifest enroll --organization alpha.example --yes";
    shell.assert_failure(enroll, "withdrew terms under serial 3");
    assert!(!shell.run("cat node.approvals.json").contains("sshsig"));
}

#[test]
fn mistyped_serial_blocks_only_the_terms_that_were_withdrawn_under_it() {
    let mut shell = start_deployment();
    // A running signer would reload at the change of its approvals, and load serial 33.
    shell.run(&format!(
        r#"kill -STOP "$(cat alpha/pid)"; cp alpha/manifest.json original.json
sed -e 's/"serial": [0-9]*/"serial": 33/' -e 's/"sshsig"/"openpgp"/' original.json > alpha/manifest.json
{APPROVE}
cp original.json alpha/manifest.json; kill -CONT "$(cat alpha/pid)""#
    ));
    shell.run(REMOVE_REQUESTER_SCRIPT);
    shell.assert_failure(APPROVE, "withdrew terms under serial 33");
    let approvals = shell.run("cat alpha/node.approvals.json");
    for term in ["sshsig", "openpgp", "gateway-2"] {
        assert!(!approvals.contains(term), "{approvals}");
    }
    shell.run(&format!(
        r#"sed -i 's/"sshsig"/"openpgp"/' registry/registry.toml; publish 4; wait_for_serial 4
{APPROVE}; grep openpgp alpha/node.approvals.json
cd alpha; frostproof manifest enroll --organization alpha.example --yes --online"#
    ));
}

#[test]
fn coordinator_runs_an_edition_that_it_cannot_save_and_saves_it_later() {
    let mut shell = start_deployment();
    shell.run(
        r#"rm coordinator-0/data/delivered-manifest.json; mkdir coordinator-0/data/delivered-manifest.json
publish 3
until grep 'reload refused\|reloaded.*serial=3' coordinator-0/log; do sleep 0.1; done
if grep 'keeping the previous manifest' coordinator-0/log; then false; fi
wait_for_unsaved_serial coordinator-0 3
rmdir coordinator-0/data/delivered-manifest.json
wait_for_serial 3
until grep -s '"serial": 3' coordinator-0/data/loaded-edition.json; do sleep 0.1; done"#,
    );
}

#[test]
fn rejected_skip_blocks_no_later_enrollment() {
    let mut shell = start_deployment();
    shell.run("cd alpha");
    let enroll = "frostproof manifest enroll --organization alpha.example --yes";
    // Release 0.2.0 kept no copy of an uploaded enrollment.
    for (script, arguments) in [
        ("true", "--online"),
        ("true", ""),
        ("rm node.enrollment.json", "--online"),
    ] {
        shell.run(script);
        let error = shell.run(&format!(
            "if {enroll} {arguments} --skip-group left-pad 2>&1; then false; fi"
        ));
        let output = shell.run(&format!("{enroll} --online"));
        assert!(output.contains("Enrolled in 1 group(s)"), "{output}");
        assert!(error.contains("cannot be retracted"), "{error}");
    }

    // Only the gateways know of the enrollment. The decision stays, and the output names its undo.
    shell.run("rm -f enrollment.json node.enrollment.json node.approvals.json");
    let error = shell.run(&format!(
        "if {enroll} --online --skip-group left-pad 2>&1; then false; fi"
    ));
    assert!(error.contains("omits a group"), "{error}");
    assert!(error.contains("--join-group"), "{error}");
    shell.run(&format!("{enroll} --online --join-group left-pad"));
    let output = shell.run(&format!("{enroll} --online"));
    assert!(output.contains("Enrolled in 1 group(s)"), "{output}");
}

#[test]
fn enroll_writes_nothing_beside_a_current_manifest() {
    let mut shell = start_deployment();
    shell.run(
        "cd alpha; mkdir mount; cp manifest.json mount
frostproof manifest enroll mount/manifest.json --online --organization alpha.example --yes",
    );
    assert_eq!(shell.run("ls -A mount"), "manifest.json\n");
}

#[test]
fn concurrent_uploads_through_different_gateways_keep_every_share() {
    const ROUND_COUNT: usize = 5;
    let mut shell = start_deployment();
    let urls = shell.run("printf %s $FROSTPROOF_URL");
    let urls = Vec::from_iter(urls.split(','));
    let key = load_signing_key(shell.get_directory().join("alpha/node.key")).unwrap();
    let template: Value = serde_json::from_str(&shell.run("cat alpha/public-shares.json")).unwrap();
    let barrier = Barrier::new(urls.len());
    let upload_share = |url: &str, group_id: String| {
        let mut body = template.clone();
        body["shares"] = json!({group_id: template["shares"]["left-pad"]});
        barrier.wait();
        wait_until(|| upload_public_shares(url, &key, &body) == 204);
    };
    for round in 0..ROUND_COUNT {
        thread::scope(|scope| {
            for (index, url) in urls.iter().enumerate() {
                scope.spawn(move || upload_share(url, format!("new-{round}-{index}")));
            }
        });
    }
    let token = shell.run("printf %s $FROSTPROOF_TOKEN");
    wait_until(|| {
        let (status, text) = call_gateway(urls[0], &token, "/v1/uploads", None);
        let is_complete = text.matches("\"new-").count() == ROUND_COUNT * urls.len();
        assert!(status != 200 || is_complete, "{text}");
        is_complete
    });
}

/// Restores a backup that is older than the group `is-odd`, after running `script`.
fn restore_backup_without_enrollments(script: &str) -> Shell {
    let mut shell = start_deployment();
    shell.run(
        r#"frostproof gateway backup --config gateway-0/config.toml --output backup
simulate_dkg is-odd 2 alpha/second beta/second gamma/second
for signer in alpha beta gamma; do (cd $signer && frostproof keys import second --online); done
printf '[[groups]]\nid = "is-odd"\nmembers = ["alpha", "beta", "gamma"]\n' >> registry/registry.toml
publish 3; wait_for_serial 3
for signer in alpha beta gamma; do
  (cd $signer && frostproof manifest enroll --online --organization $signer.example --yes)
done"#,
    );
    shell.run(script);
    shell.run(
        r#"for node in gateway-?; do
  kill -KILL "$(cat $node/pid)"; wait "$(cat $node/pid)" || true
  rm -r $node/data; cp "$(ls registry/edition-?/manifest.json | tail -n 1)" $node
done
FROSTPROOF_TOKEN=$(frostproof gateway restore --config gateway-0/config.toml --from backup)
for node in gateway-?; do start gateway $node; done"#,
    );
    shell
}

const SIGN_SCRIPT: &str = "echo text > file; frostproof sign --group is-odd file";
const STOP_GAMMA_SCRIPT: &str = r#"kill "$(cat gamma/pid)"; wait "$(cat gamma/pid)""#;

#[test]
fn signers_return_the_enrollments_that_a_restore_has_lost() {
    restore_backup_without_enrollments("").run(SIGN_SCRIPT);
}

#[test]
fn edition_keeps_the_enrollment_of_an_absent_member_across_a_restore() {
    restore_backup_without_enrollments(&format!("publish 4; {STOP_GAMMA_SCRIPT}")).run(SIGN_SCRIPT);
}

/// A group of 2 of 3 needs every enrollment, and only gamma can return its own.
#[test]
fn restored_group_of_three_names_the_absent_member_that_it_waits_for() {
    let mut shell = restore_backup_without_enrollments(STOP_GAMMA_SCRIPT);
    shell.run("FROSTPROOF_URL=${FROSTPROOF_URL%%,*}; until frostproof manifest status; do sleep 0.1; done");
    let [url, token] =
        ["URL", "TOKEN"].map(|name| shell.run(&format!("printf %s $FROSTPROOF_{name}")));
    let body = json!({"format": "dsse", "payload_type": "text/plain", "payload": ""});
    wait_until(|| {
        let (status, text) = call_gateway(&url, &token, "/v1/groups/is-odd/requests", Some(&body));
        assert!(status >= 500, "{text}");
        text.contains("waits for the enrollment of gamma\"")
    });
}

#[test]
fn edition_that_adds_no_group_is_built_without_the_gateways_enrollments() {
    start_deployment().run(
        "sed -i 's/^serial = .*/serial = 3/' registry/registry.toml
frostproof manifest build registry/registry.toml --previous registry/edition-2/manifest.json --output-directory next",
    );
}

/// Takes a backup under serial 2, publishes a serial 3 that lists `gateway-2` as stolen, and stops all gateways.
const LOSE_GATEWAYS_AFTER_THEFT_SCRIPT: &str = r#"
frostproof gateway backup --config gateway-0/config.toml --output backup
stolen_key=$(sed -n 's/.*"gateway-2", key = "\([0-9a-f]*\)".*/\1/p' registry/registry.toml)
sed -i -e '/name = "gateway-2"/d' -e 's/, "gateway-2"\]/]/' registry/registry.toml
printf '[[requesters]]\nname = "gateway-2"\nkey = "%s"\nretired = true\nformer_gateway = "stolen"\n' $stolen_key >> registry/registry.toml
publish 3
until frostproof manifest status --url ${FROSTPROOF_URL%%,*} | grep 'All 6 nodes have loaded serial 3'; do sleep 0.1; done
touch loaded; frostproof gateway recover-token --config gateway-0/config.toml
for node in coordinator-0 gamma; do until find $node/data -name 'checkpoints.*' -newer loaded | grep .; do sleep 0.1; done; done
stop() { for node; do kill -KILL "$(cat $node/pid)"; wait "$(cat $node/pid)" || true; done; }
stop gateway-?
mv gateway-0/data old-data; cp registry/edition-2/manifest.json gateway-0
"#;
const RESTORE_COMMAND: &str = "frostproof gateway restore --config gateway-0/config.toml --from";

#[test]
fn restore_refuses_a_manifest_that_the_running_nodes_have_replaced() {
    let mut shell = start_deployment();
    shell.run(LOSE_GATEWAYS_AFTER_THEFT_SCRIPT);
    let restore = format!("{RESTORE_COMMAND} backup");
    shell.assert_failure(&restore, "holds a checkpoint of serial 3");
    shell.run("stop coordinator-0 alpha beta");
    shell.assert_failure(
        &format!("{restore} --ignore-node-serials"),
        "gamma holds a checkpoint of serial 3",
    );
}

#[test]
fn restore_refuses_a_manifest_that_the_source_directory_has_replaced() {
    let mut shell = start_deployment();
    shell.run(LOSE_GATEWAYS_AFTER_THEFT_SCRIPT);
    // Before the log held editions, a gateway loaded them without a leader.
    shell.run(
        r#"stop coordinator-0 alpha beta gamma
sed -i 's/"serial": 3/"serial": 4/' gateway-1/data/loaded-edition.json
cp registry/edition-3/manifest.json gateway-0"#,
    );
    shell.assert_failure(
        &format!("{RESTORE_COMMAND} gateway-1/data"),
        "its gateway has loaded serial 4",
    );
}

#[test]
fn cluster_that_was_restored_under_a_replaced_manifest_stops_at_the_first_witness() {
    let mut shell = start_deployment();
    shell.run(LOSE_GATEWAYS_AFTER_THEFT_SCRIPT);
    shell.run(&format!(
        r#"stop coordinator-0 alpha beta gamma; {RESTORE_COMMAND} backup
for node in gateway-1 gateway-2; do rm -r $node/data; cp registry/edition-2/manifest.json $node; done
start coordinator coordinator-0
for node in gateway-?; do start gateway $node; done
until grep 'coordinator-0 holds a checkpoint of serial 3' gateway-0/log; do sleep 0.1; done"#
    ));
}

const BUILD_AND_SIGN_SCRIPT: &str = "sed -i 's/^serial = .*/serial = 3/' registry/registry.toml
frostproof manifest build registry/registry.toml --previous registry/edition-2/manifest.json --output-directory next
frostproof manifest sign next --key-file offline/registry.key";
/// Calls only `gateway-0`, and leaves time for one attempt that waits for its deadline.
const PUBLISH_COMMAND: &str =
    "frostproof manifest publish --url ${FROSTPROOF_URL%%,*} --timeout-seconds 25";

#[test]
fn edition_that_swaps_the_addresses_of_all_gateways_is_refused() {
    let mut shell = start_deployment();
    shell.run(&format!(
        r#"sed -i -E 's/ address = ("[^"]*"), replication_address = ("[^"]*")/ address = \2, replication_address = \1/' registry/registry.toml
{BUILD_AND_SIGN_SCRIPT}"#
    ));
    shell.assert_failure(&format!("{PUBLISH_COMMAND} next"), "does not answer");
    shell.run("wait_for_serial 2; echo text > file; frostproof sign --group left-pad file");
}

/// Publishes an edition without the gateways at `indexes`.
fn remove_gateways(indexes: &str) {
    let mut shell = start_deployment();
    shell.run(&format!(
        r#"for index in {indexes}; do
  old_key=$(sed -n "s/.*\"gateway-$index\", key = \"\([0-9a-f]*\)\".*/\1/p" registry/registry.toml)
  sed -i "/name = \"gateway-$index\"/d" registry/registry.toml
  printf '[[requesters]]\nname = "%s"\nkey = "%s"\nretired = true\nformer_gateway = "replaced"\n' gateway-$index $old_key >> registry/registry.toml
done
{BUILD_AND_SIGN_SCRIPT}
{PUBLISH_COMMAND} next"#
    ));
}

#[test]
fn edition_is_published_through_the_gateway_that_it_removes() {
    remove_gateways("0");
}

#[test]
fn edition_is_published_through_the_only_gateway_that_stays() {
    remove_gateways("1 2");
}

#[test]
fn edition_that_is_signed_again_needs_a_majority_that_pins_the_key() {
    let mut shell = start_deployment();
    shell.run(
        "generate new-registry >> gateway-0/registry.pub
frostproof manifest sign registry/edition-2 --key-file new-registry/node.key",
    );
    let publish = format!("{PUBLISH_COMMAND} registry/edition-2");
    shell.assert_failure(&publish, "no majority of gateways has");
    shell.run(
        r#"kill -KILL "$(cat gateway-1/pid)"; wait "$(cat gateway-1/pid)" || true
start gateway gateway-1; frostproof tokens list --url "$(echo $FROSTPROOF_URL | cut -d, -f2)""#,
    );
    shell.assert_failure(&publish, "no majority of gateways has");
    shell.run(&format!(
        "for node in gateway-1 gateway-2; do cp gateway-0/registry.pub $node; done; {publish}
frostproof manifest publish --url ${{FROSTPROOF_URL##*,}} registry/edition-2"
    ));
}

/// A leader of release 0.2.0 that survives the restore would otherwise keep all coordinators.
#[test]
fn restored_cluster_has_a_higher_term_than_the_old_one_reached_after_the_backup() {
    start_deployment().run(&format!(
        r#"get_term() {{ sed -n 's/.*replication status changed.* term=\([0-9]*\).*/\1/p' gateway-0/log | tail -n 1; }}
stop_gateways() {{ for node in gateway-?; do kill -KILL "$(cat $node/pid)"; wait "$(cat $node/pid)" || true; done; }}
start_gateways() {{ for node in gateway-?; do start gateway $node; done; frostproof tokens list --url ${{FROSTPROOF_URL%%,*}}; }}
frostproof gateway backup --config gateway-0/config.toml --output backup
for _ in 1 2 3 4 5 6; do stop_gateways; start_gateways; done
old_term=$(get_term); stop_gateways; rm -r gateway-?/data
for node in gateway-?; do cp registry/edition-2/manifest.json $node; done
FROSTPROOF_TOKEN=$({RESTORE_COMMAND} backup); start_gateways
test "$(get_term)" -gt "$old_term"
"#
    ));
}

#[test]
fn upload_of_one_member_changes_no_published_payload_limit() {
    let mut shell = start_deployment();
    shell.run(
        r#"simulate_dkg is-odd 2 alpha/second beta/second gamma/second
for signer in alpha beta gamma; do (cd $signer && frostproof keys import second --online); done
printf '[[groups]]\nid = "is-odd"\nmembers = ["alpha", "beta", "gamma"]\n' >> registry/registry.toml
sed -i 's/^serial = .*/serial = 3/' registry/registry.toml
frostproof manifest build registry/registry.toml --online --previous registry/edition-2/manifest.json --output-directory third
sed -i 's/^serial = .*/serial = 4/' registry/registry.toml
sed -i s/8388608/1048576/ alpha/public-shares.json"#,
    );
    let url = shell.run("printf %s ${FROSTPROOF_URL%%,*}");
    let key = load_signing_key(shell.get_directory().join("alpha/node.key")).unwrap();
    let body = serde_json::from_str(&shell.run("cat alpha/public-shares.json")).unwrap();
    wait_until(|| upload_public_shares(&url, &key, &body) == 204);
    let limit_count = shell.run(
        "frostproof manifest build registry/registry.toml --online --previous third/manifest.json --output-directory fourth > /dev/null
grep -c 8388608 fourth/manifest.json",
    );
    assert_eq!(limit_count, "2\n");
}

#[test]
fn file_on_one_gateway_neither_runs_nor_blocks_the_publication_of_its_serial() {
    start_deployment().run(
        r#"sed 's/^serial = .*/serial = 3/; s/, "gateway-2"\]/]/' registry/registry.toml > registry/other.toml
frostproof manifest build registry/other.toml --previous registry/edition-2/manifest.json --output-directory other
cp other/manifest.json gateway-0/manifest.json
kill -HUP "$(cat gateway-0/pid)"
until grep 'manifest file reloaded.*serial=3' gateway-0/log; do sleep 0.1; done
FROSTPROOF_URL=$(echo $FROSTPROOF_URL | cut -d, -f2) publish 3
if cmp other/manifest.json registry/edition-3/manifest.json; then false; fi
for url in $(echo $FROSTPROOF_URL | tr , ' '); do
  until frostproof manifest status --url $url | grep 'All 7 nodes have loaded serial 3'; do sleep 0.1; done
done
cmp gateway-0/data/delivered-manifest.json gateway-1/data/delivered-manifest.json"#,
    );
}

#[test]
fn edition_that_is_installed_by_hand_is_committed_once_the_running_gateways_have_it() {
    start_deployment().run(&format!(
        r#"{BUILD_AND_SIGN_SCRIPT}
kill -KILL "$(cat gateway-2/pid)"; wait "$(cat gateway-2/pid)" || true
for node in gateway-0 gateway-1; do cp next/manifest.json $node; kill -HUP "$(cat $node/pid)"; done
until frostproof status --json | grep '"manifest_serial": *3'; do sleep 0.1; done
start gateway gateway-2
until grep 'does not run the committed serial 3: the registry has not signed it' gateway-2/log; do sleep 0.1; done
frostproof manifest publish next; wait_for_serial 3"#
    ));
}

#[test]
fn backup_holds_the_edition_and_its_signatures() {
    start_deployment().run(&format!(
        r#"publish 3; frostproof gateway backup --config gateway-0/config.toml --output backup
for node in gateway-? coordinator-0; do kill -KILL "$(cat $node/pid)"; wait "$(cat $node/pid)" || true; done
rm -r gateway-?/data coordinator-0/data
cmp gateway-0/manifest.json registry/edition-1/manifest.json
FROSTPROOF_TOKEN=$({RESTORE_COMMAND} backup)
for node in gateway-?; do start gateway $node; done
start coordinator coordinator-0; wait_for_serial 3
echo text > file; frostproof sign --group left-pad file"#
    ));
}
