//! `deploy/haproxy/haproxy.cfg` in front of a cluster.

use std::{
    fs,
    net::TcpListener,
    os::fd::OwnedFd,
    path::PathBuf,
    process::{Child, Command},
};

use frostproof::cluster::Cluster;

use crate::support::{get_repository_path, run_command};

const PATH_PREFIX: &str = "/signing";

/// Dropping it kills the process.
pub struct Proxy {
    process: Child,
    /// With the path prefix.
    pub url: String,
}

impl Proxy {
    pub fn start(cluster: &Cluster) -> Self {
        let get_path = |name: &str| -> PathBuf { cluster.directory.join(name) };
        let (certificate_file, key_file) = (get_path("proxy.pem"), get_path("proxy.pem.key"));
        #[rustfmt::skip]
        run_command("openssl", &[
            &"req", &"-x509", &"-newkey", &"rsa:2048", &"-nodes", &"-subj", &"/CN=proxy",
            &"-addext", &"subjectAltName=IP:127.0.0.1", &"-keyout", &key_file, &"-out", &certificate_file,
        ])
        .unwrap();
        // HAProxy inherits the bound socket, so calls queue until it has started.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}{PATH_PREFIX}", listener.local_addr().unwrap());
        let addresses = cluster.gateway_urls.iter().enumerate().map(|(index, url)| {
            (
                format!("FROSTPROOF_GATEWAY_{index}"),
                url.trim_start_matches("http://"),
            )
        });
        let process = Command::new("haproxy")
            .args(["-db", "-n", "2000", "-f"])
            .arg(get_repository_path("deploy/haproxy/haproxy.cfg"))
            .env("FROSTPROOF_LISTEN", "fd@0")
            .env("FROSTPROOF_CERTIFICATE", &certificate_file)
            .env("FROSTPROOF_PATH_PREFIX", PATH_PREFIX)
            .env("FROSTPROOF_SOCKET", get_path("proxy.sock"))
            .envs(addresses)
            .stdin(OwnedFd::from(listener))
            .stderr(fs::File::create(get_path("proxy.log")).unwrap())
            .spawn()
            .unwrap();
        Self { process, url }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
