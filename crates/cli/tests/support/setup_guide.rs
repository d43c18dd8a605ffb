//! The commands of `docs/guides/operator.md` and `docs/setup.md`, with free port numbers.

use frostproof::cluster::reserve_ports;
use frostproof_node::get_unix_ms;
use frostproof_protocol::{PublicSharesUpload, Signed, SigningKey, TokenBinding};
use frostproof_provision::create_signer_token;
use serde_json::Value;

use super::{read_documented_commands, send_call};

/// The last two are for the move of `gateway-2`.
const GUIDE_PORTS: [u16; 13] = [
    7000, 7001, 7002, 7100, 7101, 7102, 7200, 7201, 7202, 7300, 7301, 7103, 7203,
];

pub struct SetupGuide {
    pub ports: Vec<u16>,
}

impl SetupGuide {
    pub fn reserve_ports() -> Self {
        let ports = reserve_ports(GUIDE_PORTS.len()).unwrap();
        Self { ports }
    }

    pub fn replace_ports(&self, script: &str) -> String {
        let pairs = GUIDE_PORTS.iter().zip(&self.ports);
        pairs.fold(script.to_owned(), |script, (old, new)| {
            script.replace(&format!("127.0.0.1:{old}"), &format!("127.0.0.1:{new}"))
        })
    }

    pub fn read_section(&self, heading: &str) -> String {
        let page = match heading {
            "Later editions" | "Many groups" => "setup.md",
            _ => "guides/operator.md",
        };
        self.replace_ports(&read_documented_commands(page, heading).join("\n"))
    }
}

/// Makes one call without `If-Revision` to the guide's deployment, and returns its status.
pub fn upload_public_shares(url: &str, key: &SigningKey, body: &Value) -> u16 {
    let deployment_id = "example-registry".parse().unwrap();
    let token = create_signer_token(key, get_unix_ms());
    let binding = Signed::sign(TokenBinding::new(&deployment_id, &token), key);
    let upload = PublicSharesUpload::new(&deployment_id, None, body.to_string().as_bytes());
    let headers = [
        ("Authorization", format!("Bearer {token}")),
        (TokenBinding::SIGNATURE_FIELD, binding.signature.to_string()),
        (
            PublicSharesUpload::SIGNATURE_FIELD,
            Signed::sign(upload, key).signature.to_string(),
        ),
    ];
    send_call(url, &headers, "/v1/signer/public-shares", Some(body)).0
}
