use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use frostproof_node::*;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[derive(Debug, PartialEq, serde::Deserialize)]
struct Config {
    data_dir: PathBuf,
    #[serde(default)]
    log: LogConfig,
}

fn load_contents(contents: &[u8]) -> Result<Config, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    fs::write(&path, contents).unwrap();
    load_config(&path).map_err(|error| error.to_string())
}

#[test]
fn loads_config_with_bom_and_crlf() {
    let expected = load_contents(b"data_dir = 'd'\n[log]\nformat = 'json'\n").unwrap();
    assert_eq!(expected.log.format, LogFormat::Json);
    let contents = "\u{feff}data_dir='d'\r\n\r\n[log]\r\n\tformat = \"json\"";
    assert_eq!(load_contents(contents.as_bytes()), Ok(expected));
}

#[test]
fn config_errors_name_file_line_and_setting() {
    for (contents, expected) in [
        (
            &b"data_dri = 'd'"[..],
            "node.toml: unknown setting `data_dri`",
        ),
        (b"", "node.toml, line 1: missing field `data_dir`"),
        (
            b"\ndata_dir = 3",
            "line 2: setting `data_dir`: invalid type: integer `3`",
        ),
        (
            b"data_dir = 'd'\n[log]\nlevle = 'info'",
            "line 3: setting `log.levle`: unknown field",
        ),
        (b"\n\ndata_dir = 'd", "node.toml, line 3: "),
        (b"\xff\xfed\0", "line 1: the file is not UTF-8"),
        (
            &vec![b' '; (16 << 20) + 1],
            "over the limit of 16777216 bytes",
        ),
    ] {
        let message = load_contents(contents).unwrap_err();
        assert!(
            message.contains(expected),
            "expected {expected:?} in {message:?}"
        );
    }
}

#[test]
fn resolves_paths_against_config_directory() {
    for (config_path, path, expected) in [
        ("/etc/node.toml", "data", "/etc/data"),
        ("/etc/node.toml", "/var/data", "/var/data"),
        ("node.toml", "data", "data"),
    ] {
        assert_eq!(
            resolve_path(config_path.as_ref(), path.as_ref()),
            Path::new(expected)
        );
    }
}

#[test]
fn locks_data_directory_exclusively_without_leaving_files() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("node/data");
    let lock = lock_data_directory(&path).unwrap();
    let message = lock_data_directory(&path).unwrap_err().to_string();
    assert!(
        message.ends_with("node/data: another process is using it"),
        "{message}"
    );
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    drop(lock);
    assert!(lock_data_directory(&path).is_ok());
}

#[test]
fn sets_resource_limits() {
    disable_core_dumps().unwrap();
    assert_eq!(rlimit::Resource::CORE.get().unwrap(), (0, 0));
    let (_, hard_limit) = rlimit::Resource::NOFILE.get().unwrap();
    rlimit::Resource::NOFILE.set(256, hard_limit).unwrap();
    assert!(raise_open_file_limit().unwrap() > 256);
}

async fn fetch_path(address: SocketAddr, path: &str) -> String {
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let request = format!("GET {path} HTTP/1.0\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn serves_metrics_health_and_readiness() {
    let counter: Counter = Counter::default();
    let mut registry = Registry::default();
    registry.register("shares", "Shares sent", counter.clone());
    let is_ready = Arc::new(AtomicBool::new(false));
    let readiness = is_ready.clone();
    let check_readiness = move || readiness.load(Ordering::Relaxed);
    let server = serve_metrics(
        ([127, 0, 0, 1], 0).into(),
        Arc::new(registry),
        check_readiness,
    )
    .await
    .unwrap();
    let address = server.get_local_address();

    counter.inc_by(3);
    assert!(
        fetch_path(address, "/metrics")
            .await
            .contains("\nshares_total 3\n")
    );
    assert!(
        fetch_path(address, "/healthz")
            .await
            .starts_with("HTTP/1.0 200")
    );
    assert!(
        fetch_path(address, "/readyz")
            .await
            .starts_with("HTTP/1.0 503")
    );
    is_ready.store(true, Ordering::Relaxed);
    assert!(
        fetch_path(address, "/readyz")
            .await
            .starts_with("HTTP/1.0 200")
    );
}
