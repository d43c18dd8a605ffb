//! The subcommands of `frostproof gateway`, as an operator types them.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use frostproof::cluster::Signal;
use frostproof_protocol::Format;
use rustix::process::{Pid, kill_process};

use crate::support::{PROGRAM, Shell, TIMEOUT, start_cluster, wait_until};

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
    shell.assert_failure(
        "frostproof gateway recover-token --config $config > /dev/full",
        "its admin token is lost",
    );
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
        fs::remove_dir_all(&node.data_dir).unwrap();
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
    fs::remove_file(&node.key_file).unwrap();
    shell.run(&format!(
        "frostproof keys generate --key-file {}",
        node.key_file.display()
    ));
    shell.assert_failure(
        &format!("frostproof gateway --config {}", node.config.display()),
        "or install an edition that lists that key",
    );
}

fn list_directory(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn find_staging_directory(parent: &Path) -> Option<PathBuf> {
    (list_directory(parent).into_iter()).find(|path| path.join("lock").exists())
}

/// Sends `signal` once `command` has written to the empty `directory`, and returns what remains.
fn interrupt_command(command: &mut Command, directory: &Path, signal: Signal) -> Vec<PathBuf> {
    let mut child = command.spawn().unwrap();
    wait_until(|| {
        if child.try_wait().unwrap().is_some() {
            child = command.spawn().unwrap();
        }
        find_staging_directory(directory).is_some()
    });
    kill_process(Pid::from_child(&child), signal).unwrap();
    child.wait().unwrap();
    let paths = list_directory(directory);
    for path in &paths {
        assert_eq!(
            fs::metadata(path).unwrap().permissions().mode() & 0o777,
            0o700
        );
    }
    paths
}

#[test]
fn interrupted_backup_and_restore_leave_no_readable_or_lasting_files() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let node = supervisor.get_cluster().nodes[0].clone();
    shell.run("mkdir backups; mkfifo blocked");
    let directory = shell.get_directory().join("backups");
    let backup_path = directory.join("backup");
    let create_command = |name: &str, option: &str, path: &Path| {
        let mut command = Command::new(PROGRAM);
        command.args(["gateway", name, option]).arg(path);
        command.arg("--config").arg(&node.config);
        command
    };

    let mut backup = create_command("backup", "--output", &backup_path);
    supervisor.send_signal(&node.name, Signal::STOP).unwrap();
    assert!(interrupt_command(&mut backup, &directory, Signal::TERM).is_empty());
    interrupt_command(&mut backup, &directory, Signal::KILL);
    supervisor.send_signal(&node.name, Signal::CONT).unwrap();
    wait_until(|| backup.status().unwrap().success());
    assert_eq!(list_directory(&directory), [backup_path.as_path()]);

    supervisor.kill_node(&node.name).unwrap();
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::create_dir(&node.data_dir).unwrap();
    let mut restore = create_command("restore", "--from", &shell.get_directory().join("blocked"));
    let mut child = restore.spawn().unwrap();
    wait_until(|| find_staging_directory(&node.data_dir).is_some());
    child.kill().unwrap();
    child.wait().unwrap();
    let staging = find_staging_directory(&node.data_dir);
    assert!(
        create_command("restore", "--from", &backup_path)
            .status()
            .unwrap()
            .success()
    );
    assert!(!staging.unwrap().exists());
}

#[test]
fn init_refuses_a_store_without_its_log() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let node = supervisor.get_cluster().nodes[0].clone();
    shell.run(&format!("config={}", node.config.display()));
    shell.run("frostproof gateway backup --config $config --output backup");
    supervisor.kill_node(&node.name).unwrap();
    fs::remove_dir_all(&node.data_dir).unwrap();
    shell.run("frostproof gateway restore --config $config --from backup");
    fs::remove_dir_all(node.data_dir.join("log")).unwrap();
    shell.assert_failure(
        "frostproof gateway init --config $config",
        "holds the data of a cluster",
    );
    assert!(!node.data_dir.join("log").exists());
}

#[test]
fn restore_refuses_a_directory_that_has_lost_its_log() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let cluster = supervisor.get_cluster().clone();
    let node = &cluster.nodes[0];
    let (config, data_dir) = (node.config.display(), node.data_dir.display());
    let restore = format!("frostproof gateway restore --config {config} --from");
    shell.run(&format!(
        "frostproof gateway backup --config {config} --output backup"
    ));
    for node in &cluster.nodes[..cluster.gateway_urls.len()] {
        supervisor.kill_node(&node.name).unwrap();
    }
    shell.run(&format!(
        "rm -r {data_dir}; {restore} backup; mv {data_dir} original; {restore} backup; mv {data_dir} old"
    ));
    // The state and the log are of two restores.
    shell.run("cp -r original earlier; rm -r earlier/log; cp -r old/log earlier/log");
    shell.assert_failure(&format!("{restore} earlier"), "different incarnations");
    shell.run(&format!("rm -r {data_dir}; cp -r old damaged; for segment in damaged/log/log/*; do truncate -s 10 $segment; done"));
    shell.assert_failure(
        &format!("{restore} damaged"),
        "may lack acknowledged requests",
    );
    shell.run(&format!("{restore} damaged --accept-data-loss"));
    for removed_path in ["old/log/log", "old/log"] {
        shell.run(&format!("rm -r {data_dir} {removed_path}"));
        shell.assert_failure(&format!("{restore} old"), "may lack acknowledged requests");
        shell.run(&format!("{restore} old --accept-data-loss"));
    }
}

#[test]
fn restore_needs_no_damaged_record_but_that_of_the_boot_gate() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let cluster = supervisor.get_cluster().clone();
    let gateways = &cluster.nodes[..cluster.gateway_urls.len()];
    let (config, data_dir) = (gateways[0].config.display(), gateways[0].data_dir.display());
    for node in gateways {
        supervisor.kill_node(&node.name).unwrap();
    }
    shell.run(&format!("mv {data_dir} old"));
    let restore = format!("frostproof gateway restore --config {config} --from old");
    shell.run(
        "for name in key fork memberships removed-learners; do echo damaged > old/log/$name; done",
    );
    shell.run(&format!(
        "{restore}; rm -r {data_dir}; echo damaged > old/log/gate"
    ));
    shell.assert_failure(&restore, "may lack acknowledged requests");
    shell.run(&format!("{restore} --accept-data-loss"));
    for node in &gateways[1..] {
        fs::remove_dir_all(&node.data_dir).unwrap();
    }
    for node in gateways {
        supervisor.restart_node(&node.name).unwrap();
    }
    supervisor.wait_until_ready(TIMEOUT).unwrap();
}

#[test]
fn start_completes_a_restore_that_was_killed_between_its_renames() {
    let mut shell = Shell::start();
    let mut supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let cluster = supervisor.get_cluster().clone();
    let node = &cluster.nodes[0];
    shell.run(&format!("config={}", node.config.display()));
    shell.run("frostproof gateway backup --config $config --output backup");
    for node in &cluster.nodes[..cluster.gateway_urls.len()] {
        supervisor.kill_node(&node.name).unwrap();
    }
    fs::remove_dir_all(&node.data_dir).unwrap();
    shell.run("frostproof gateway restore --config $config --from backup");
    let staging = node.data_dir.join(".frostproof-staging-killed");
    fs::create_dir(&staging).unwrap();
    fs::write(staging.join("lock"), "").unwrap();
    fs::rename(node.data_dir.join("log"), staging.join("restored-log")).unwrap();
    fs::write(staging.join("restored-log/marker"), "").unwrap();
    supervisor.restart_node(&node.name).unwrap();
    wait_until(|| !staging.exists());
    assert!(node.data_dir.join("log/marker").exists());
}

#[test]
fn node_with_json_logs_reports_its_exit_error_as_json() {
    let mut shell = Shell::start();
    let supervisor = start_cluster(&mut shell, &[Format::Dsse]);
    let config_path = &supervisor.get_cluster().nodes[0].config;
    let mut config: toml::Table = fs::read_to_string(config_path).unwrap().parse().unwrap();
    config.insert("log".to_owned(), toml::toml! { format = "json" }.into());
    let json_config_path = config_path.with_file_name("json.toml");
    fs::write(&json_config_path, config.to_string()).unwrap();
    // The running gateway holds the data directory.
    let output = (Command::new(PROGRAM).args(["gateway", "--config"]))
        .arg(json_config_path)
        .output()
        .unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    let line: serde_json::Value = serde_json::from_str(log.lines().last().unwrap()).expect(&log);
    assert!(
        !output.status.success() && line["error"].is_string(),
        "{log}"
    );
}
