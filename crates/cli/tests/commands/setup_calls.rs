//! What the gateways accept from the setup commands of members and of the registry.

use serde_json::json;

use crate::support::{Shell, call_gateway, setup_guide::SetupGuide, wait_until};

/// `expect_failure TEXT COMMAND...` needs `TEXT` in the command's error.
const FUNCTIONS_SCRIPT: &str = r#"
expect_failure() {
  text=$1; shift
  if "$@" 2> error.txt; then return 1; fi
  grep -F -e "$text" error.txt || { cat error.txt; return 1; }
}
"#;

fn start_deployment() -> Shell {
    let (mut shell, guide) = (Shell::start(), SetupGuide::reserve_ports());
    shell.run(&guide.read_section("Starting a cluster"));
    shell.run(&guide.read_section("Adding a publisher"));
    shell.run(FUNCTIONS_SCRIPT);
    shell
}

#[test]
fn member_names_the_deployment_of_its_option_or_extract_before_that_of_the_gateways() {
    start_deployment().run(
        r#"unset FROSTPROOF_DEPLOYMENT
simulate_dkg is-odd 2 alpha/second beta/second gamma/second
mkdir second-registry; cp -rp alpha/node.key alpha/second second-registry; cd second-registry
cause='not signed for this call to deployment example-registry'
expect_failure "$cause" frostproof keys import second --online --deployment other
sed s/example-registry/other/ ../alpha/manifest.json > manifest.json
expect_failure "$cause" frostproof keys import second --online
frostproof keys import second --online --deployment example-registry
rm manifest.json
frostproof keys import second --online 2> error.txt
grep 'Signing for deployment example-registry' error.txt"#,
    );
}

/// `build SERIAL PREVIOUS_SERIAL OPTION...` builds and signs the plan.
const BUILD_SCRIPT: &str = r#"
build() {
  serial=$1 previous=$2; shift 2
  sed -i "s/^serial = .*/serial = $serial/" registry/registry.toml
  frostproof manifest build registry/registry.toml --previous registry/edition-$previous \
    --output-directory registry/edition-$serial "$@" &&
  frostproof manifest sign registry/edition-$serial --key-file offline/registry.key
}
"#;

#[test]
fn older_plan_or_edition_reinstates_no_signer_without_the_option() {
    let mut shell = start_deployment();
    shell.run(BUILD_SCRIPT);
    shell.run(
        r#"cp registry/registry.toml old.toml
sed -i 's/name = "\(beta\|gamma\)",/& retired = true,/' registry/registry.toml
build 3 2 --online > output.txt
grep -x 'Retires signer beta, signer gamma.' output.txt
test "$(grep -c 'Group left-pad CANNOT SIGN' output.txt)" = 2
frostproof manifest publish registry/edition-3
cp old.toml registry/registry.toml
cause='signer gamma: the edition undoes a retirement'
expect_failure "$cause" build 4 3 --online --reinstate beta
build 4 2 --online
expect_failure "$cause" frostproof manifest publish registry/edition-4 --reinstate beta
build 5 3 --online --reinstate beta --reinstate gamma > output.txt
grep -x 'Reinstates signer beta, signer gamma.' output.txt
frostproof manifest publish registry/edition-5 --reinstate beta --reinstate gamma
frostproof manifest publish registry/edition-5"#,
    );
}

#[test]
fn edition_that_drops_an_enrollment_is_refused() {
    let mut shell = start_deployment();
    shell.run(BUILD_SCRIPT);
    shell.run(
        r#"build 3 2 --online
frostproof manifest publish registry/edition-3
build 4 2
cause='the edition drops its enrollment in left-pad'
expect_failure "$cause" frostproof manifest check registry/edition-4 --previous registry/edition-3
expect_failure "$cause" frostproof manifest publish registry/edition-4
build 5 3
frostproof manifest publish registry/edition-5
cd alpha
expect_failure 'an extract needs --key-file' frostproof manifest check ../registry/edition-5/signers/alpha.json
frostproof manifest check ../registry/edition-5/signers/alpha.json --key-file node.key --shares-file shares.json"#,
    );
}

#[test]
fn member_that_has_lost_a_share_enrolls_in_the_next_group() {
    start_deployment().run(
        r#"simulate_dkg is-odd 2 alpha/second beta/second gamma/second
cp -p alpha/shares.json lost-share.json
rm alpha/shares.json alpha/public-shares.json
for signer in alpha beta gamma; do (cd $signer && frostproof keys import second --online); done
printf '[[groups]]\nid = "is-odd"\nmembers = ["alpha", "beta", "gamma"]\n' >> registry/registry.toml
publish 3
cd alpha
enroll() { frostproof manifest enroll --online --organization alpha.example --registry-gateways --yes "$@"; }
expect_failure 'group is-odd: the shares file has no share' enroll --shares-file ../lost-share.json
for lost_files in 'node.approvals.json node.enrollment.json manifest.json' ''; do
  rm -f $lost_files
  enroll > output.txt 2> error.txt
  grep 'Enrolled in 2 group' output.txt
  grep 'has no share of left-pad' error.txt
done"#,
    );
}

#[test]
fn declined_group_stays_unenrolled_through_its_retirement_and_reinstatement() {
    let mut shell = start_deployment();
    shell.run(BUILD_SCRIPT);
    shell.run(
        r#"cp -p gamma/shares.json earlier-shares.json
simulate_dkg is-odd 2 alpha/second beta/second gamma/second
for signer in alpha beta gamma; do (cd $signer && frostproof keys import second --online); done
printf '[[groups]]\nid = "is-odd"\nmembers = ["alpha", "beta", "gamma"]\n' >> registry/registry.toml
publish 3
enroll() (cd $1; name=$1; shift; frostproof manifest enroll --online --organization $name.example "$@")
enroll alpha --yes; enroll beta --yes; enroll gamma --yes --skip-group is-odd
mv earlier-shares.json gamma/shares.json
echo 'retired = true' >> registry/registry.toml
publish 4
enroll gamma
sed -i '$d' registry/registry.toml
build 5 4 --online --reinstate is-odd
frostproof manifest publish registry/edition-5 --reinstate is-odd
expect_failure 'signer gamma has not enrolled in is-odd' frostproof manifest check registry/edition-5"#,
    );
    let url = shell.run("printf %s ${FROSTPROOF_URL%%,*}");
    let token = shell.run("printf %s $FROSTPROOF_TOKEN");
    let body = json!({"format": "dsse", "payload_type": "text/plain", "payload": ""});
    wait_until(|| {
        let (status, text) = call_gateway(&url, &token, "/v1/groups/is-odd/requests", Some(&body));
        assert_eq!(status, 503, "{text}");
        text.contains("waits for the enrollment of gamma")
    });
}
