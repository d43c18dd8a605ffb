//! What the command's tests share: a shell session, a running cluster and a bare HTTP call.
#![allow(dead_code)]

pub mod setup_guide;
#[path = "../../examples/simulate_dkg.rs"]
mod simulate_dkg;

use std::{
    env, fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use frostproof::cluster::{Cluster, ClusterOptions, Node, ProcessGroup, Supervisor};
use frostproof_dealer::DealerOptions;
use frostproof_protocol::Format;
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_frostproof");
/// Ends a test that hangs. No assertion depends on it.
pub const TIMEOUT: Duration = Duration::from_secs(300);

const STATUS_PREFIX: &str = "script exit status: ";

#[track_caller]
pub fn wait_until(mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timeout");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the `sh` blocks of a page in `docs/`, from `heading` to the next heading of level 2.
pub fn read_documented_commands(page: &str, heading: &str) -> Vec<String> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
    let text = fs::read_to_string(path.join(page)).unwrap();
    let (_, rest) = text
        .split_once(&format!("\n## {heading}\n"))
        .expect(heading);
    let section = rest.split("\n## ").next().unwrap();
    let blocks = section.split("\n```sh\n").skip(1);
    let scripts: Vec<_> = blocks
        .map(|block| block.split_once("\n```").unwrap().0.to_owned())
        .collect();
    assert!(!scripts.is_empty(), "{heading} has no sh block");
    scripts
}

/// One `sh` process in a temporary directory, with `frostproof` on its path. The processes that it
/// starts end with it.
pub struct Shell {
    process: Child,
    _process_group: ProcessGroup,
    output_lines: mpsc::Receiver<String>,
    directory: TempDir,
}

impl Shell {
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let program_directory = Path::new(PROGRAM).parent().unwrap().display();
        let process_group = ProcessGroup::new().unwrap();
        let mut process = Command::new("sh")
            .current_dir(&directory)
            .env(
                "PATH",
                format!("{program_directory}:{}", env::var("PATH").unwrap()),
            )
            .env_remove("RUST_LOG")
            .process_group(process_group.get_id())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let prologue = format!("exec 2>&1; set -eu; trap 'echo \"{STATUS_PREFIX}$?\"' EXIT");
        writeln!(process.stdin.as_ref().unwrap(), "{prologue}").unwrap();
        let (sender, output_lines) = mpsc::sync_channel(1024);
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        thread::spawn(move || {
            lines
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Self {
            process,
            _process_group: process_group,
            output_lines,
            directory,
        }
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the output of `script`, every command of which must succeed.
    ///
    /// Cargo does not tell a test where an example is, so `simulate_dkg` lines run first, in this process.
    #[track_caller]
    pub fn run(&mut self, script: &str) -> String {
        let (key_generations, commands): (Vec<_>, Vec<_>) = script
            .lines()
            .partition(|line| line.starts_with("simulate_dkg "));
        for line in key_generations {
            let words = line
                .split(' ')
                .enumerate()
                .map(|(index, word)| match index {
                    0..=2 => word.into(),
                    _ => self.get_directory().join(word),
                });
            let arguments = simulate_dkg::Arguments::parse_from(words);
            arguments.write_key_packages().unwrap();
        }

        let commands = commands.join("\n");
        let mut input = self.process.stdin.as_ref().unwrap();
        writeln!(
            input,
            "{{ :\n{commands}\n}} </dev/null; echo '{STATUS_PREFIX}done'"
        )
        .unwrap();
        let mut output = String::new();
        // A loop that prints never lets a single read time out.
        let deadline = Instant::now() + 2 * TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "timeout after:\n{output}");
            let line = self.output_lines.recv_timeout(TIMEOUT);
            let line = line.unwrap_or_else(|error| panic!("{error} after:\n{output}"));
            match line.split_once(STATUS_PREFIX) {
                Some((rest, "done")) => return output + rest,
                Some((rest, status)) => panic!("exit status {status} after:\n{output}{rest}"),
                None => output += &format!("{line}\n"),
            }
        }
    }

    /// Asserts that the single command `command` fails, and that its output contains `expected`.
    #[track_caller]
    pub fn assert_failure(&mut self, command: &str, expected: &str) {
        let output = self.run(&format!("if {command}\nthen exit 99; fi"));
        assert!(output.contains(expected), "{output}");
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Starts one 10-of-15 group under the shell's directory, and exports the client's variables.
pub fn start_cluster(shell: &mut Shell, formats: &[Format]) -> Supervisor {
    let mut supervisor = create_cluster(shell, formats);
    start_all_nodes(&mut supervisor);
    supervisor
}

pub fn create_cluster(shell: &mut Shell, formats: &[Format]) -> Supervisor {
    let options = ClusterOptions {
        dealer: DealerOptions {
            formats: formats.to_vec(),
            ..DealerOptions::default()
        },
        ..ClusterOptions::default()
    };
    let cluster = Cluster::create(shell.get_directory().join("cluster"), &options).unwrap();
    let (urls, token) = (cluster.gateway_urls.join(","), &cluster.token);
    shell.run(&format!(
        "export FROSTPROOF_URL={urls} FROSTPROOF_TOKEN={token}"
    ));
    Supervisor::new(cluster).unwrap()
}

pub fn start_all_nodes(supervisor: &mut Supervisor) {
    let build_command = |node: &Node| Some(node.build_command(PROGRAM.as_ref()));
    supervisor.start_nodes(build_command).unwrap();
    supervisor.wait_until_ready(TIMEOUT).unwrap();
    // A new cluster serves from its `manifest` files until the leader has committed that edition.
    let cluster = supervisor.get_cluster();
    for node in &cluster.nodes[..cluster.gateway_urls.len()] {
        wait_until(|| node.data_dir.join("edition-committed").exists());
    }
}

/// Makes one call, with no retry, and returns its status and its body.
pub fn call_gateway(url: &str, token: &str, path: &str, body: Option<&Value>) -> (u16, String) {
    send_call(
        url,
        &[("Authorization", format!("Bearer {token}"))],
        path,
        body,
    )
}

fn send_call(
    url: &str,
    headers: &[(&str, String)],
    path: &str,
    body: Option<&Value>,
) -> (u16, String) {
    let headers = String::from_iter(
        headers
            .iter()
            .map(|(name, value)| format!("{name}: {value}\r\n")),
    );
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let method = if body.is_some() { "POST" } else { "GET" };
    let body = body.map(Value::to_string).unwrap_or_default();
    let request = format!(
        "{method} {path} HTTP/1.0\r\n{headers}Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    let status = head.split(' ').nth(1).unwrap().parse().unwrap();
    (status, body.to_owned())
}
