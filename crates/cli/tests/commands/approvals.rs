//! P8: whoever delivers the manifest cannot widen a group's terms.

use frostproof::cluster::{NodeRole, Signal, Supervisor};
use frostproof_protocol::{Format, ManifestDocument, RequesterEntry};
use frostproof_provision::{read_manifest, save_manifest};

use crate::support::{
    PROGRAM, Shell, TIMEOUT, call_gateway, create_cluster, start_all_nodes, wait_until,
};

/// Returns the value of `metric` on each node of `role`.
fn read_metric(supervisor: &Supervisor, role: NodeRole, metric: &str) -> Vec<u64> {
    let nodes = supervisor.get_cluster().nodes.iter();
    (nodes.filter(|node| node.role == role))
        .map(|node| {
            let (_, text) = call_gateway(node.get_metrics_address(), "", "/metrics", None);
            let value = text.lines().find_map(|line| line.strip_prefix(metric));
            value.map_or(0, |value| value.trim().parse::<f64>().unwrap() as u64)
        })
        .collect()
}

fn sum_signer_metric(supervisor: &Supervisor, metric: &str) -> u64 {
    let metric = format!("frostproof_signer_{metric}");
    read_metric(supervisor, NodeRole::Signer, &metric)
        .iter()
        .sum()
}

fn edit_manifests(supervisor: &Supervisor, serial: u64, edit: impl Fn(&mut ManifestDocument)) {
    let cluster = supervisor.get_cluster();
    let signers = cluster
        .nodes
        .iter()
        .filter(|node| node.role == NodeRole::Signer);
    let extracts = signers.map(|node| node.config.with_file_name("manifest.json"));
    for path in extracts.chain([cluster.manifest.clone()]) {
        let mut document = read_manifest(&path).unwrap().get_document().clone();
        document.serial = serial;
        edit(&mut document);
        save_manifest(&path, &document).unwrap();
    }
}

/// Returns once the gateways and signers have loaded `serial`.
fn reload_nodes(supervisor: &mut Supervisor, serial: u64) {
    for node in &supervisor.get_cluster().nodes {
        supervisor.send_signal(&node.name, Signal::HUP).unwrap();
    }
    for role in [NodeRole::Gateway, NodeRole::Signer] {
        let metric = format!("frostproof_{}_manifest_serial", role.as_str());
        wait_until(|| {
            read_metric(supervisor, role, &metric)
                .iter()
                .all(|value| *value == serial)
        });
    }
}

enum EditionDelivery {
    Reload,
    /// Nodes that have run no earlier edition load one that they would otherwise refuse.
    FirstStart,
}

/// Waits for as many declines as one signing set has members, and requires that no share was sent.
fn assert_only_declines(supervisor: &Supervisor) {
    let declines = r#"declines_total{reason="Unauthorized"}"#;
    wait_until(|| {
        let decline_count = sum_signer_metric(supervisor, declines);
        assert_eq!(sum_signer_metric(supervisor, "shares_total"), 0);
        decline_count >= 10
    });
    assert_eq!(sum_signer_metric(supervisor, "unapproved_groups"), 15);
}

/// `widen` gets a new requester, whose key is in `new.key`.
fn check_widening(
    widen: fn(&mut ManifestDocument, RequesterEntry),
    delivery: EditionDelivery,
    sign_options: &str,
    expected_term: &str,
) {
    let mut shell = Shell::start();
    let mut supervisor = create_cluster(&mut shell, &[Format::Dsse]);
    if let EditionDelivery::Reload = delivery {
        start_all_nodes(&mut supervisor);
    }
    let key = shell.run("frostproof keys generate --key-file new.key 2>/dev/null");
    let requester = RequesterEntry {
        name: "intruder".parse().unwrap(),
        key: key.trim().parse().unwrap(),
        retired: false,
        former_gateway: None,
    };
    edit_manifests(&supervisor, 2, |document| {
        widen(document, requester.clone())
    });
    if let EditionDelivery::FirstStart = delivery {
        start_all_nodes(&mut supervisor);
    }
    reload_nodes(&mut supervisor, 2);
    shell.run(&format!(
        "echo text > file; frostproof sign --group group-0 {sign_options} file &"
    ));
    assert_only_declines(&supervisor);

    let nodes = supervisor.get_cluster().nodes.clone();
    for node in nodes.iter().filter(|node| node.role == NodeRole::Signer) {
        supervisor.kill_node(&node.name).unwrap();
        std::fs::remove_dir_all(&node.data_dir).unwrap();
    }
    supervisor
        .start_nodes(|node| {
            (node.role == NodeRole::Signer).then(|| node.build_command(PROGRAM.as_ref()))
        })
        .unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    assert_only_declines(&supervisor);

    shell.run("node=cluster/nodes/signer-0");
    let check = "frostproof manifest check $node/manifest.json --key-file $node/node.key --shares-file $node/shares.json";
    let approve = "frostproof manifest approve --config $node/config.toml";
    shell.assert_failure(approve, "nothing was approved");
    shell.assert_failure(&format!("echo no | {approve}"), expected_term);
    shell.assert_failure(check, expected_term);
    shell.run(&format!("echo yes | {approve}; {check}"));
    shell.run(&format!(
        "for node in cluster/nodes/signer-*; do {approve} --yes; done"
    ));
    reload_nodes(&mut supervisor, 2);
    // The decline was transient, so the same request is now signed.
    shell.run("wait $!");
}

const CLIENT_OPTIONS: &str = "--requester-key new.key --manifest cluster/manifest.json";

#[test]
fn replaced_requester_key_needs_approval() {
    check_widening(
        |document, requester| document.requesters.last_mut().unwrap().key = requester.key,
        EditionDelivery::FirstStart,
        CLIENT_OPTIONS,
        "+ Sign whatever client-0 (SHA256:",
    );
}

#[test]
fn added_requester_needs_approval() {
    let add_requester = |document: &mut ManifestDocument, requester: RequesterEntry| {
        document.groups[0].requesters.push(requester.name.clone());
        document.requesters.push(requester.into());
    };
    check_widening(
        add_requester,
        EditionDelivery::Reload,
        CLIENT_OPTIONS,
        "+ Sign whatever intruder (SHA256:",
    );
}

#[test]
fn raw_format_needs_approval() {
    check_widening(
        |document, _| document.groups[0].formats = vec![Format::Raw],
        EditionDelivery::Reload,
        "--format raw",
        "+ Sign in the format raw: any bytes",
    );
}

#[test]
fn publisher_needs_the_approval_of_its_rule() {
    let (mut shell, server) = (
        Shell::start(),
        frostproof_oidc::fixture::IssuerServer::start(),
    );
    let mut supervisor = create_cluster(&mut shell, &[Format::Dsse]);
    start_all_nodes(&mut supervisor);
    let issuer = server.get_issuer().url;
    let output = shell.run(&format!("frostproof publishers add --name ci --all-groups --issuer {issuer} --claim repository_id=74"));
    let requester = RequesterEntry {
        name: "left-pad-ci".parse().unwrap(),
        key: output.split_whitespace().last().unwrap().parse().unwrap(),
        retired: false,
        former_gateway: None,
    };
    edit_manifests(&supervisor, 2, |document| {
        document.requesters.push(requester.clone().into());
        document.groups[0].requesters = vec![requester.name.clone()];
    });
    reload_nodes(&mut supervisor, 2);
    shell.run("frostproof publishers list --json > publishers.json");
    shell.run(r#"sed 's/"74"/"75"/' publishers.json > altered.json"#);
    let deployment_id = read_manifest(&supervisor.get_cluster().manifest)
        .unwrap()
        .get_document()
        .deployment_id
        .clone();
    for (name, value) in server.list_github_variables() {
        shell.run(&format!("export {name}='{value}'"));
    }
    shell.run(&format!(
        "echo text > file; FROSTPROOF_TOKEN= FROSTPROOF_DEPLOYMENT={deployment_id} frostproof sign --group group-0 file &"
    ));
    assert_only_declines(&supervisor);

    let mut approve_all = |file: &str| {
        shell.run(&format!(
            "for node in cluster/nodes/signer-*; do frostproof manifest approve --config $node/config.toml --yes --publishers {file}; done"
        ))
    };
    assert!(!approve_all("altered.json").contains("repository_id"));
    assert_eq!(
        approve_all("publishers.json")
            .matches(r#""repository_id" = "74""#)
            .count(),
        15
    );
    assert_eq!(
        approve_all("publishers.json")
            .matches("already approved")
            .count(),
        15
    );
    shell.run("wait $! && frostproof verify --group group-0 file");
}
