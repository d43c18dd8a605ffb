//! The subcommands of `frostproof gateway`, as an operator types them.

mod support;

use frostproof_protocol::Format;
use support::{Shell, TIMEOUT, start_cluster};

#[test]
fn backup_is_restored_and_each_command_says_what_it_did() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let cluster = supervisor.get_cluster().clone();
    let gateways = &cluster.nodes[..cluster.gateway_urls.len()];
    shell.run(&format!(
        "config={}; echo content > package",
        gateways[0].config.display()
    ));
    shell.run("FROSTPROOF_TOKEN=$(frostproof gateway recover-token --config $config)");
    shell.run("frostproof sign --group group-0 package");
    let backup = "frostproof gateway backup --config $config --output backup";
    let output = shell.run(&format!("{backup} 2>&1; stat -c %a backup"));
    assert!(
        output.contains("verified backup: 1 requests") && output.contains("\n600"),
        "{output}"
    );
    shell.assert_failure(backup, "already exists");
    shell.assert_failure(
        "frostproof gateway declare-lost --config $config nobody",
        "nobody is not a peer",
    );

    for node in gateways {
        supervisor.kill_node(&node.name).unwrap();
        std::fs::remove_dir_all(&node.data_dir).unwrap();
    }
    shell.assert_failure(
        "frostproof gateway recover-token --config $config",
        "no gateway with this key answers",
    );
    shell.assert_failure(
        "frostproof gateway restore --config $config --from package",
        "cannot read it as a complete backup",
    );
    shell.run(
        r#"(cd "$(dirname $config)"
sed -E 's/("serial": *)1,/\12,/' "$(sed -n 's/^manifest = "\(.*\)"/\1/p' $config)" > later.json
sed -e 's/^manifest = .*/manifest = "later.json"/' -e "s|^data_dir = .*|data_dir = '$OLDPWD/later'|" $config > later.toml
frostproof gateway restore --config later.toml --from $OLDPWD/backup)"#,
    );
    shell.assert_failure(
        "frostproof gateway restore --config $config --from later",
        "serial 1, but the cluster had reached serial 2",
    );
    let output =
        shell.run("frostproof gateway restore --config $config --from backup 2>&1 > token");
    assert!(
        output.contains("Lost: every later request") && output.contains("All tokens are revoked"),
        "{output}"
    );
    gateways
        .iter()
        .for_each(|node| supervisor.restart_node(&node.name).unwrap());
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    shell.assert_failure("frostproof groups", "token");
    shell.run("FROSTPROOF_TOKEN=$(cat token) frostproof groups");
}

#[test]
fn gateway_with_an_unlisted_key_exits_and_names_the_manual_step() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let node = supervisor.get_cluster().nodes[0].clone();
    supervisor.kill_node(&node.name).unwrap();
    std::fs::remove_file(&node.key_file).unwrap();
    shell.run(&format!(
        "frostproof keys generate --key-file {}",
        node.key_file.display()
    ));
    shell.assert_failure(
        &format!("frostproof gateway --config {}", node.config.display()),
        "or install it by hand",
    );
}
