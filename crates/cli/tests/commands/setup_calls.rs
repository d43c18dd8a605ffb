//! What the gateways accept from the setup commands of members and of the registry.

use crate::support::{Shell, setup_guide::SetupGuide};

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
