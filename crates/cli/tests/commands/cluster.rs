use std::{collections::HashSet, fs, thread, time::Duration};

use frostproof::cluster::{Cluster, ClusterOptions, Supervisor, reserve_ports};
use rustix::process::{Pid, test_kill_process};

#[test]
fn concurrent_reservations_share_no_port() {
    let threads: Vec<_> = (0..8)
        .map(|_| thread::spawn(|| reserve_ports(20).unwrap()))
        .collect();
    let ports = threads
        .into_iter()
        .flat_map(|thread| thread.join().unwrap());
    assert_eq!(ports.collect::<HashSet<_>>().len(), 160);
}

#[test]
fn each_host_computes_the_same_cluster() {
    let mut options = ClusterOptions::default();
    for (role, count) in [("gateway", 3), ("coordinator", 2), ("signer", 15)] {
        for index in 0..count {
            let host = format!("host-{}.invalid", index % 2);
            options.hosts.insert(format!("{role}-{index}"), host);
        }
    }
    for (target, settings) in [
        (
            "signer",
            toml::toml! { log = { level = "warn", format = "json" } },
        ),
        ("signer-1", toml::toml! { log.level = "debug" }),
    ] {
        options.settings.insert(target.into(), settings);
    }
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["host-0.invalid", "host-1.invalid"].map(|host| {
        options.only_host = Some(host.into());
        Cluster::create(directory.path().join(host), &options).unwrap()
    });
    assert_eq!(Cluster::load(&first.directory).unwrap(), first);
    assert_eq!(first.token, second.token);
    assert_eq!(first.gateway_urls[1], "http://host-1.invalid:7004");
    assert_eq!(
        fs::read(&first.manifest).unwrap(),
        fs::read(&second.manifest).unwrap()
    );
    assert!(!first.get_node("signer-1").unwrap().key_file.exists());
    let config = fs::read_to_string(&second.get_node("signer-1").unwrap().config).unwrap();
    let config: toml::Table = config.parse().unwrap();
    assert_eq!(config["metrics_listen"].as_str(), Some("0.0.0.0:7017"));
    assert_eq!(config["log"]["level"].as_str(), Some("debug"));
    assert_eq!(config["log"]["format"].as_str(), Some("json"));
}

#[test]
fn failed_start_reports_the_log_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::create(directory.path(), &ClusterOptions::default()).unwrap();
    let mut supervisor = Supervisor::new(cluster).unwrap();
    let build_command = |name: &str| match name {
        "gateway-0" => Some(vec!["sleep", "600"]),
        "signer-3" => Some(vec!["sh", "-c", "echo unknown setting >&2; exit 3"]),
        _ => None,
    };
    supervisor
        .start_nodes(|node| {
            Some(
                build_command(&node.name)?
                    .into_iter()
                    .map(Into::into)
                    .collect(),
            )
        })
        .unwrap();
    let error = supervisor.wait_until_ready(Duration::from_secs(600));
    let message = error.unwrap_err().to_string();
    assert!(
        message.contains("signer-3 ended with exit status: 3"),
        "{message}"
    );
    assert!(message.ends_with("unknown setting"), "{message}");

    let pid = Cluster::load(directory.path()).unwrap().nodes[0]
        .pid
        .unwrap();
    let pid = Pid::from_raw(pid as i32).unwrap();
    test_kill_process(pid).unwrap();
    drop(supervisor);
    test_kill_process(pid).unwrap_err();
}
