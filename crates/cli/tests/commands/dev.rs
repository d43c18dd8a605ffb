use std::net::TcpStream;

use frostproof::cluster::Cluster;

use crate::support::{Shell, wait_until};

const START_SCRIPT: &str = r#"
rm -f output
frostproof dev --dir cluster > output &
until grep -qsx ready output; do kill -0 $!; sleep 0.1; done
eval "$(grep export output)"
"#;

#[test]
fn dev_signs_resumes_and_leaves_no_node_when_killed() {
    let mut shell = Shell::start();
    shell.run(START_SCRIPT);
    shell.run(r#"echo release > FILE; eval "$(grep '^  frostproof' output)""#);
    shell.run("kill $!; wait $!; mv FILE.dsse.json first.json");

    shell.run(START_SCRIPT);
    shell.run("frostproof sign --group group-0 FILE; cmp FILE.dsse.json first.json");
    shell.run("kill -KILL $!");
    let cluster = Cluster::load(shell.get_directory().join("cluster")).unwrap();
    for node in &cluster.nodes {
        wait_until(|| TcpStream::connect(node.get_metrics_address()).is_err());
    }
}
