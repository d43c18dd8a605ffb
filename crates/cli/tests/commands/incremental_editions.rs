//! The section "Many groups" of `docs/setup.md`, beside earlier releases and changes of gateways.

use crate::support::{Shell, setup_guide::SetupGuide};

const FUNCTIONS_SCRIPT: &str = r#"
sed '/^\[\[groups/,+2d' registry/registry.toml > registry/change.toml
build() {
  sed -i "s/^serial = .*/serial = $1/" registry/change.toml
  frostproof manifest build registry/change.toml --incremental --previous registry/edition-$(($1 - 1)) --output-directory registry/edition-$1
}
sign() { frostproof manifest sign --key-file offline/registry.key "$@"; }
publish_and_enroll() {
  frostproof manifest publish registry/edition-$1
  until frostproof manifest status | grep "All 7 nodes have loaded serial $1"; do sleep 0.1; done
  (cd alpha && frostproof manifest enroll --online --organization alpha.example --registry-gateways --yes)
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
fn edition_is_signed_for_the_earlier_release_by_default() {
    let mut shell = start_deployment();
    shell.run(
        "build 3; sign registry/edition-3
test -e registry/edition-3/manifest-signatures.json
publish_and_enroll 3
echo '[[groups]]
id = \"left-pad\"
members = [\"alpha\", \"beta\", \"gamma\"]
formats = [\"dsse\"]' >> registry/change.toml
build 4; sign registry/edition-4 --upgraded-nodes-only
test ! -e registry/edition-4/manifest-signatures.json
publish_and_enroll 4",
    );
}

#[test]
fn enroll_rewrites_the_manifest_file_only_for_other_gateways() {
    let mut shell = start_deployment();
    shell.run(
        r#"cp alpha/manifest.json expected.json
build 3; sign registry/edition-3; publish_and_enroll 3
cmp alpha/manifest.json expected.json
sed -i '/name = "gateway-2"/s/ address = "127.0.0.1/ address = "localhost/' registry/change.toml
build 4; sign registry/edition-4; publish_and_enroll 4
grep localhost alpha/manifest.json"#,
    );
}

#[test]
fn build_fails_if_the_omitted_groups_lack_an_added_gateway() {
    let mut shell = start_deployment();
    shell.run(
        r#"entry="{ name = \"gateway-3\", key = \"$(generate gateway-3)\", address = \"127.0.0.1:1\", replication_address = \"127.0.0.1:2\" },"
sed -i "s/^gateways = \[/& $entry/" registry/change.toml
build 3; rm -r registry/edition-3
sed -i 's/"gateway-2"\]/"gateway-2", "gateway-3"]/' registry/change.toml"#,
    );
    shell.assert_failure("build 3", "does not apply to the omitted groups left-pad");
    shell.run(r"grep -A2 '^\[\[groups' registry/registry.toml >> registry/change.toml; build 3");
}
