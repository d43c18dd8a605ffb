//! Runs the setup commands of `docs/guides/operator.md` and `docs/setup.md`. Only the port numbers are replaced.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
};

use frost_ed25519::{Signature, keys::KeyPackage};
use frostproof_formats::{DsseEnvelope, build_message};
use frostproof_protocol::Statement;
use serde_json::Value;

use crate::support::{Shell, call_gateway, setup_guide::SetupGuide, wait_until};

/// Of three new groups, one lacks a share of `gamma` and one has a wrong one. No signer gets a signal.
const ADD_GROUPS_SCRIPT: &str = r#"
simulate_dkg is-odd 2 alpha/first beta/first gamma/first
simulate_dkg late 2 alpha/second beta/second gamma/late
simulate_dkg wrong 2 alpha/second beta/second unused/a
simulate_dkg wrong 2 unused/b unused/c gamma/second
for signer in alpha beta gamma; do
  (cd $signer && frostproof keys import first --online && rm public-shares.json && frostproof keys import second --online)
done
for id in late wrong is-odd; do
  printf '[[groups]]\nid = "%s"\nmembers = ["alpha", "beta", "gamma"]\n' $id >> registry/registry.toml
done
publish 4
enroll() (cd $1 && frostproof manifest enroll --online --organization $1.example --yes ${2:-})
cp alpha/node.approvals.json approvals-before.json
if (cd alpha && frostproof manifest enroll --online --organization alpha.example < /dev/null 2> ../unconfirmed.txt); then false; fi
grep 'nothing was approved' unconfirmed.txt; cmp alpha/node.approvals.json approvals-before.json
enroll alpha; enroll beta; enroll gamma --skip-group=is-odd
"#;

/// Installs an edition by hand, and signs with only `gateway-1` and the moved `gateway-2`.
const MOVE_GATEWAY_SCRIPT: &str = r#"
kill "$(cat gateway-2/pid)"; wait "$(cat gateway-2/pid)"
sed -i.old -e 's/^serial = 4$/serial = 5/' -e 's/127.0.0.1:7102/127.0.0.1:7103/' \
  -e 's/127.0.0.1:7202/127.0.0.1:7203/' registry/registry.toml gateway-2/config.toml
mkdir registry/enrollments
for signer in alpha beta gamma; do
  (cd $signer && frostproof manifest enroll manifest.json --organization $signer.example --output ../registry/enrollments/$signer.json)
done
sed -e '/^id = "late"$/,+1d' -e '/^id = "wrong"$/,+1d' registry/registry.toml | uniq > registry/ready.toml
frostproof manifest build registry/ready.toml --previous registry/edition-4/manifest.json \
  --enrollments registry/enrollments --output-directory registry/edition-5
for node in gateway-? coordinator-1; do cp registry/edition-5/manifest.json $node; done
for signer in alpha beta gamma; do cp registry/edition-5/signers/$signer.json $signer/manifest.json; done
start gateway gateway-2
for node in gateway-0 gateway-1 coordinator-1 alpha beta gamma; do kill -HUP "$(cat $node/pid)"; done
until frostproof manifest status | grep "All 7 nodes have loaded serial 5"; do sleep 0.1; done
echo moved > moved.tgz
FROSTPROOF_URL=http://127.0.0.1:7002 frostproof sign --group is-odd moved.tgz
kill -STOP "$(cat gateway-0/pid)" "$(cat beta/pid)"
echo paused > paused.tgz
FROSTPROOF_URL=http://127.0.0.1:7002 frostproof sign --group is-odd paused.tgz
kill -CONT "$(cat gateway-0/pid)" "$(cat beta/pid)"
"#;

/// Retires `left-pad` and `alpha`, and lets only a new requester authorize for `is-odd`.
const RESTRICT_SCRIPT: &str = r#"
sed -i.old -e 's/name = "alpha",/& retired = true,/' -e '/^id = "left-pad"$/a\
retired = true' registry/registry.toml
cat >> registry/registry.toml <<EOF
requesters = ["pipeline"]

[[requesters]]
name = "pipeline"
key = "$(frostproof keys generate --key-file pipeline.key)"
EOF
(cd gamma && frostproof keys import late --online)
# A retirement needs every new group of the plan.
sed -i.old -z 's/\[\[groups\]\]\nid = "wrong"\n[^\n]*\n//' registry/registry.toml
publish 6
until frostproof manifest status | grep "All 6 nodes have loaded serial 6"; do sleep 0.1; done
grep '"id": "late"' registry/edition-6/manifest.json
(cd beta && frostproof manifest enroll ../registry/edition-6/signers/beta.json --organization beta.example) > enroll.txt; grep 'The change to is-odd is NOT approved' enroll.txt
for signer in beta gamma; do
  frostproof manifest approve --config $signer/config.toml --yes > approve.txt; grep 'whatever pipeline' approve.txt
done
echo authorized > authorized.tgz
frostproof sign --group is-odd --requester-key pipeline.key --manifest registry/edition-6/manifest.json authorized.tgz
echo refused > refused.tgz
"#;

#[test]
fn guide_leads_to_a_signature_and_editions_fail_no_request() {
    let guide = SetupGuide::reserve_ports();
    let mut shell = Shell::start();

    shell.run(&guide.read_section("Starting a cluster"));
    shell.run(&guide.read_section("Adding a publisher"));
    let package = fs::read(shell.get_directory().join("alpha/packages/left-pad.json"));
    let package: KeyPackage = serde_json::from_slice(&package.unwrap()).unwrap();
    let envelope = fs::read(shell.get_directory().join("left-pad-1.3.0.tgz.dsse.json"));
    verify_envelope(
        &package,
        serde_json::from_slice(&envelope.unwrap()).unwrap(),
    );

    let token = shell.run(r#"printf %s "$FROSTPROOF_TOKEN""#);
    let mut clients = Vec::new();
    for port in &guide.ports[..3] {
        let url = format!("http://127.0.0.1:{port}");
        wait_until(|| call_gateway(&url, &token, "/readyz", None).0 == 200);
        clients.push(Traffic::start(url, token.clone(), package.clone()));
    }
    clients.iter().for_each(Traffic::wait_for_signatures);
    shell.run(&guide.read_section("Later editions"));
    clients.iter().for_each(Traffic::wait_for_signatures);
    let output = shell.run(ADD_GROUPS_SCRIPT);
    for expected in [
        "Left out group late: there is no public share of gamma.",
        "Left out group wrong: the key package of gamma has the group key",
    ] {
        assert!(output.contains(expected), "{output}");
    }
    let body = serde_json::json!({"format": "dsse", "payload_type": "text/plain", "payload": ""});
    let url = format!("http://127.0.0.1:{}", guide.ports[0]);
    wait_until(|| {
        let (status, text) = call_gateway(&url, &token, "/v1/groups/is-odd/requests", Some(&body));
        assert!(status >= 400, "{text}");
        status == 503 && text.contains("waits for the enrollment of gamma\"")
    });
    shell.run("enroll gamma --join-group=is-odd; echo text > is-odd.tgz; frostproof sign --group is-odd is-odd.tgz");
    clients.iter().for_each(Traffic::wait_for_signatures);
    clients.into_iter().for_each(Traffic::stop);

    shell.run(&guide.replace_ports(MOVE_GATEWAY_SCRIPT));
    shell.run(RESTRICT_SCRIPT);
    shell.assert_failure(
        "frostproof sign --group is-odd refused.tgz",
        "authorization",
    );
    shell.assert_failure("frostproof sign --group left-pad refused.tgz", "retired");
    shell.run(&guide.read_section("Ending the trial"));

    for (role, node) in [
        ("gateway", "gateway-0"),
        ("coordinator", "coordinator-1"),
        ("signer", "beta"),
    ] {
        shell.run(&format!(
            "rm {node}/data/delivered-manifest.json; cp registry/edition-5/manifest.json {node}"
        ));
        let command = format!("frostproof {role} --config {node}/config.toml");
        shell.assert_failure(&command, "needs a serial above 6");
    }
}

/// Verifies with the reference library, under the key that its own key generation produced.
fn verify_envelope(package: &KeyPackage, envelope: DsseEnvelope) -> Statement {
    let signature = Signature::deserialize(&envelope.signatures[0].sig).unwrap();
    let statement = Statement::Dsse {
        payload_type: envelope.payload_type,
        payload: envelope.payload,
    };
    let message = build_message(&statement);
    package
        .verifying_key()
        .verify(&message, &signature)
        .unwrap();
    statement
}

/// A client of one gateway that never retries, and panics unless each request is signed.
struct Traffic {
    signature_count: Arc<AtomicUsize>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Traffic {
    fn start(url: String, token: String, package: KeyPackage) -> Self {
        let (signature_count, is_stopped) = <(Arc<AtomicUsize>, Arc<AtomicBool>)>::default();
        let (count, stopped) = (signature_count.clone(), is_stopped.clone());
        let thread = thread::spawn(move || {
            while !stopped.load(SeqCst) {
                let statement = Statement::Dsse {
                    payload_type: "text/plain".to_owned(),
                    payload: format!("{url} {count:?}").into(),
                };
                let body = serde_json::to_value(&statement).unwrap();
                let path = "/v1/groups/left-pad/requests?wait=60";
                let (status, body) = call_gateway(&url, &token, path, Some(&body));
                assert_eq!(status, 200, "{body}");
                let mut body: Value = serde_json::from_str(&body).unwrap();
                let envelope = serde_json::from_value(body["envelope"].take()).unwrap();
                assert_eq!(verify_envelope(&package, envelope), statement);
                count.fetch_add(1, SeqCst);
            }
        });
        Self {
            signature_count,
            is_stopped,
            thread,
        }
    }

    fn wait_for_signatures(&self) {
        let expected_count = self.signature_count.load(SeqCst) + 5;
        wait_until(|| {
            assert!(!self.thread.is_finished(), "a request failed");
            self.signature_count.load(SeqCst) >= expected_count
        });
    }

    fn stop(self) {
        self.is_stopped.store(true, SeqCst);
        self.thread.join().unwrap();
    }
}
