//! Each kind of scheduled fault takes effect, and the cluster signs everything once it ends.

use serde_json::Value;

use crate::support::{PROGRAM, TestDirectory};

/// Each of the first five faults stops all signing for its duration.
const SCENARIO: &str = r#"
topology = { groups = 2, signers = 15, coordinators = 3, gateways = 3 }
warm_up_s = 0
round_trip_ms = 5
load = { rate = 20, duration_s = 29, timeout_s = 180 }
faults = [
  { name = "clients", at_s = 1, node = "gateways", peers = ["clients"], direction = "send", action = "cut", duration_s = 4 },
  { name = "signers", at_s = 6, node = "coordinators", peers = ["signers"], action = "cut", duration_s = 4 },
  { name = "peers", at_s = 11, node = "gateways", peers = ["gateways"], action = "cut", duration_s = 4 },
  { name = "disks", at_s = 16, node = "gateways", action = "slow_disk", delay_ms = 1000, duration_s = 4 },
  { name = "delay", at_s = 21, node = "coordinators", peers = ["signers"], action = "slow_links", delay_ms = 500, duration_s = 4 },
  { name = "zone", at_s = 26, node = "leader-zone", action = "starve_cpu", cpu_fraction = 0.5, duration_s = 2 },
]
"#;

#[test]
fn link_disk_and_zone_faults_take_effect() {
    let directory = TestDirectory::create();
    std::fs::write(directory.get_path().join("faults.toml"), SCENARIO).unwrap();
    let output = std::process::Command::new(PROGRAM)
        .args("run faults.toml --dir cluster --json -".split(' '))
        .current_dir(directory.get_path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let figures = &report["figures"];
    for name in ["clients", "signers", "peers", "disks", "delay"] {
        let wait_ms = figures[format!("{name}.settled_p99_ms")].as_f64();
        assert!(wait_ms >= Some(1000.0), "{name}: {figures}");
    }
    assert_eq!(figures["zone.node_count"], 2.0);
    assert_eq!(
        figures["signed_count"].as_f64(),
        report["load"]["request_count"].as_f64()
    );
}
