use std::{fs, net::TcpStream, path::PathBuf};

use frostproof::cluster::Cluster;

use crate::support::{Shell, wait_until};

const START_SCRIPT: &str = r#"
rm -f output
frostproof dev --dir cluster > output &
until grep -qsx ready output; do kill -0 $!; sleep 0.1; done
eval "$(grep export output)"
"#;

fn find_open_marker(cluster: &Cluster) -> PathBuf {
    let pid = cluster.get_node("gateway-0").unwrap().pid.unwrap();
    (fs::read_dir(format!("/proc/{pid}/fd")).unwrap())
        .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok())
        .find(|path| path.extension() == Some("marker".as_ref()))
        .expect("gateway-0 has no restart marker")
}

#[test]
fn dev_signs_resumes_and_leaves_no_node_when_killed() {
    let mut shell = Shell::start();
    shell.run(START_SCRIPT);
    shell.run(r#"echo release > FILE; eval "$(grep '^  frostproof' output)""#);
    let cluster_directory = shell.get_directory().join("cluster");
    let marker_file = find_open_marker(&Cluster::load(&cluster_directory).unwrap());
    shell.run("kill $!; wait $!; mv FILE.dsse.json first.json");
    assert!(!marker_file.exists(), "{marker_file:?} remains");

    shell.run(START_SCRIPT);
    shell.run("frostproof sign --group group-0 FILE; cmp FILE.dsse.json first.json");
    shell.run("kill -KILL $!");
    let cluster = Cluster::load(cluster_directory).unwrap();
    for node in &cluster.nodes {
        wait_until(|| TcpStream::connect(node.get_metrics_address()).is_err());
    }
}
