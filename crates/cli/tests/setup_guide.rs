//! Runs the commands of `docs/setup.md`. Only the port numbers are replaced.

mod support;

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
};

use frost_ed25519::{Signature, keys::KeyPackage};
use frostproof::cluster::reserve_ports;
use frostproof_formats::{DsseEnvelope, build_message};
use frostproof_protocol::Statement;
use serde_json::Value;
use support::{Shell, call_gateway, read_documented_commands, wait_until};

/// The last two are for the move of `gateway-2`.
const GUIDE_PORTS: [u16; 13] = [
    7000, 7001, 7002, 7100, 7101, 7102, 7200, 7201, 7202, 7300, 7301, 7103, 7203,
];

/// Ends with only `gateway-1`, the moved `gateway-2`, `gamma` and the added `delta` able to sign.
const MOVE_GATEWAY_SCRIPT: &str = r#"
kill "$(cat gateway-2/pid)"; wait "$(cat gateway-2/pid)"
sed -i.old -e 's/^serial = 3$/serial = 4/' -e 's/127.0.0.1:7102/127.0.0.1:7103/' \
  -e 's/127.0.0.1:7202/127.0.0.1:7203/' registry/registry.toml gateway-2/config.toml
frostproof manifest build registry/registry.toml --previous registry/edition-3/manifest.json \
  --output-directory registry/edition-4
install_edition 4 gateway-2
rm gateway-2/log
start gateway gateway-2
reload 4 gateway-0 gateway-1 coordinator-1 alpha beta gamma delta
echo moved > moved.tgz
FROSTPROOF_URL=http://127.0.0.1:7002 frostproof sign --group is-odd moved.tgz
kill -STOP "$(cat gateway-0/pid)" "$(cat beta/pid)"
echo paused > paused.tgz
FROSTPROOF_URL=http://127.0.0.1:7002 frostproof sign --group is-odd paused.tgz
kill -CONT "$(cat gateway-0/pid)" "$(cat beta/pid)"
"#;

/// Retires `left-pad` and `alpha`, and lets only a new requester authorize for `is-odd`.
const RESTRICT_SCRIPT: &str = r#"
sed -i.old -e 's/^serial = 4$/serial = 5/' -e '/^id = "left-pad"$/a\
retired = true' -e '/^name = "alpha"$/a\
retired = true' registry/registry.toml
cat >> registry/registry.toml <<EOF
requesters = ["pipeline"]

[[requesters]]
name = "pipeline"
key = "$(frostproof keys generate --key-file pipeline.key)"
EOF
frostproof manifest build registry/registry.toml --previous registry/edition-4/manifest.json \
  --output-directory registry/edition-5
for signer in beta gamma delta; do
  frostproof manifest approve --config $signer/config.toml --manifest registry/edition-5/signers/$signer.json --yes
done
reload 5 beta gamma delta coordinator-1 gateway-0 gateway-1 gateway-2
echo authorized > authorized.tgz
frostproof sign --group is-odd --requester-key pipeline.key --manifest gateway-0/manifest.json authorized.tgz
echo refused > refused.tgz
"#;

#[test]
fn guide_leads_to_a_signature_and_editions_fail_no_request() {
    let ports = reserve_ports(GUIDE_PORTS.len()).unwrap();
    let replace_ports = |script: &str| {
        let pairs = GUIDE_PORTS.iter().zip(&ports);
        pairs.fold(script.to_owned(), |script, (old, new)| {
            script.replace(&format!("127.0.0.1:{old}"), &format!("127.0.0.1:{new}"))
        })
    };
    let read_section =
        |heading| replace_ports(&read_documented_commands("setup.md", heading).join("\n"));
    let mut shell = Shell::start();

    shell.run(&read_section("First edition"));
    let package = fs::read(
        shell
            .get_directory()
            .join("alpha/key-packages/left-pad.json"),
    );
    let package: KeyPackage = serde_json::from_slice(&package.unwrap()).unwrap();
    let envelope = fs::read(shell.get_directory().join("left-pad-1.3.0.tgz.dsse.json"));
    verify_envelope(
        &package,
        serde_json::from_slice(&envelope.unwrap()).unwrap(),
    );

    let token = shell.run(r#"printf %s "$FROSTPROOF_TOKEN""#);
    let mut clients = Vec::new();
    for port in &ports[..3] {
        let url = format!("http://127.0.0.1:{port}");
        wait_until(|| call_gateway(&url, &token, "/readyz", None).0 == 200);
        clients.push(Traffic::start(url, token.clone(), package.clone()));
    }
    clients.iter().for_each(Traffic::wait_for_signatures);
    shell.run(&read_section("Later editions"));
    shell.run(r#"wait "$(cat coordinator-0/pid)""#);
    clients.iter().for_each(Traffic::wait_for_signatures);
    clients.into_iter().for_each(Traffic::stop);

    shell.run(&replace_ports(MOVE_GATEWAY_SCRIPT));
    shell.run(RESTRICT_SCRIPT);
    shell.assert_failure(
        "frostproof sign --group is-odd refused.tgz",
        "authorization",
    );
    shell.assert_failure("frostproof sign --group left-pad refused.tgz", "retired");
    shell.run(&read_section("Ending the trial"));

    for (role, node) in [
        ("gateway", "gateway-0"),
        ("coordinator", "coordinator-1"),
        ("signer", "beta"),
    ] {
        shell.run(&format!("install_edition 3 {node}"));
        let command = format!("frostproof {role} --config {node}/config.toml");
        shell.assert_failure(&command, "needs a serial above 5");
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
