//! Which stored request a rerun of `sign` attaches to, and when it replaces a refused one.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc::{self, Receiver},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use frostproof::cluster::NodeRole;
use frostproof_client::{Client, SignRequest, Statement};
use frostproof_formats::{
    ExistingSignature, FILE_NAMESPACE, create_next_statement, create_openpgp_statement,
    create_statement, encode_signature_file,
};
use frostproof_protocol::{Canonical, Format, Hash};

use crate::{harness::*, signing::relay_bytes};

const SIGN: &str = "sign --group group-0 --manifest cluster/manifest.json --release v1 package-0";
const MODIFIED_UNIX_SECONDS: u32 = 1_700_000_000;

/// Forwards the connections of `listener` to a gateway. The channel gets a message for each POST.
fn start_proxy(harness: &Harness, listener: TcpListener) -> Receiver<()> {
    let (sender, receiver) = mpsc::channel();
    start_filtering_proxy(harness, listener, move |bytes| {
        if bytes.starts_with(b"POST") {
            let _ = sender.send(());
        }
        true
    });
    receiver
}

/// Closes a connection once `is_forwarded` returns `false` for the client's bytes.
fn start_filtering_proxy(
    harness: &Harness,
    listener: TcpListener,
    is_forwarded: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
) {
    start_editing_proxy(harness, listener, is_forwarded, |_| {});
}

fn start_editing_proxy(
    harness: &Harness,
    listener: TcpListener,
    is_forwarded: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
    edit_response: fn(&mut [u8]),
) {
    let address = harness.cluster.gateway_urls[0].replace("http://", "");
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, gateway) = (listener.accept()?.0, TcpStream::connect(&address)?);
            let is_forwarded = is_forwarded.clone();
            relay_bytes(client.try_clone()?, gateway.try_clone()?, move |bytes| {
                is_forwarded(bytes)
            });
            relay_bytes(gateway, client, move |bytes| {
                edit_response(bytes);
                true
            });
        }
    });
}

/// Starts `sign --retry-refused` with the returned listener as its only gateway.
fn start_retry(harness: &Harness) -> (Child, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut command = harness
        .create_command_without_timeout(&format!("{SIGN} --retry-refused --url http://{address}"));
    (command.stdout(Stdio::null()).spawn().unwrap(), listener)
}

/// Stops the signers, and leaves the request of `arguments` pending.
fn submit_pending_request(harness: &mut Harness, arguments: &str) {
    harness.kill_signers();
    let mut process = harness.create_command(arguments).spawn().unwrap();
    wait_until(|| harness.list_request_ids("--state pending").len() == 1);
    process.kill().unwrap();
    process.wait().unwrap();
}

fn start_with_pending_request() -> Harness {
    let mut harness = Harness::start_default();
    harness.write_files("package", 1);
    submit_pending_request(&mut harness, SIGN);
    harness
}

#[test]
fn cancellation_ends_a_waiting_retry() {
    let mut harness = start_with_pending_request();
    let (mut retry, listener) = start_retry(&harness);
    start_proxy(&harness, listener)
        .recv_timeout(TIMEOUT)
        .unwrap();
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    assert_eq!(retry.wait().unwrap().code(), Some(3));
    assert_eq!(harness.list_request_ids("").len(), 1);
}

#[test]
fn after_an_outage_only_a_retry_that_began_after_the_cancellation_replaces_the_request() {
    let mut harness = start_with_pending_request();
    let (mut earlier_retry, earlier_listener) = start_retry(&harness);
    earlier_listener.accept().unwrap();
    harness.run_command("cancel --release v1", 0);
    let (mut later_retry, later_listener) = start_retry(&harness);
    later_listener.accept().unwrap();
    harness.restart_signers();
    // The outage outlasts the timeout of a look-up command.
    thread::sleep(Duration::from_secs(16));

    start_proxy(&harness, earlier_listener);
    assert_eq!(earlier_retry.wait().unwrap().code(), Some(3));
    assert_eq!(harness.list_request_ids("").len(), 1);
    start_proxy(&harness, later_listener);
    assert_eq!(later_retry.wait().unwrap().code(), Some(0));
}

#[test]
fn retry_attaches_to_the_replacement_of_a_cancellation_that_it_would_keep() {
    let mut harness = start_with_pending_request();
    let (mut retry, listener) = start_retry(&harness);
    listener.accept().unwrap();
    harness.run_command("cancel --release v1", 0);
    submit_pending_request(&mut harness, &format!("{SIGN} --retry-refused"));
    harness.restart_signers();
    start_proxy(&harness, listener);
    assert_eq!(retry.wait().unwrap().code(), Some(0));
    assert_eq!(harness.list_request_ids("").len(), 2);
}

fn set_modified_time(harness: &Harness, unix_seconds: u32) {
    let file = File::open(harness.get_path("package-0")).unwrap();
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.into());
    file.set_modified(time).unwrap();
}

#[test]
fn openpgp_rerun_reattaches_whatever_the_modification_time() {
    let mut harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let command = format!("{SIGN} --format openpgp");
    let retry_command = format!("{command} --retry-refused");
    set_modified_time(&harness, MODIFIED_UNIX_SECONDS);
    submit_pending_request(&mut harness, &command);
    harness.run_command("cancel --release v1", 0);
    submit_pending_request(&mut harness, &retry_command);
    harness.restart_signers();
    for unix_seconds in [MODIFIED_UNIX_SECONDS + 1, u32::MAX] {
        set_modified_time(&harness, unix_seconds);
        assert_contains(&harness.run_command(&command, 3).stderr, "cancelled");
        harness.run_command(&retry_command, 0);
        harness.run_command("verify --group group-0 package-0", 0);
        fs::remove_file(harness.get_path("package-0.asc")).unwrap();
    }
    assert_eq!(harness.list_request_ids("").len(), 2);

    // Both submissions have one key, and the second finds another creation time stored.
    fs::write(harness.get_path("cluster/package-0"), "package-0").unwrap();
    set_modified_time(&harness, MODIFIED_UNIX_SECONDS);
    for command in ["sign", "verify"] {
        harness.run_command(
            &format!("{command} --group group-0 --format openpgp package-0 cluster/package-0"),
            0,
        );
    }
}

/// Returns the request of `SIGN` on a machine whose clock is a day ahead.
fn create_postdated_request() -> SignRequest {
    let create_statement = |unix_seconds| {
        let statement = create_openpgp_statement(false, unix_seconds, &b"package-0"[..]);
        Statement::Openpgp(statement.unwrap())
    };
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + 86_400;
    let mut request = SignRequest::new("group-0".parse().unwrap(), create_statement(unix_seconds));
    let undated_hash = create_statement(0).compute_hash();
    let key_hash = Hash::digest(&[&undated_hash.0[..], b"package-0/v1"].concat());
    request.idempotency_key = format!("sign-{key_hash}-0");
    request
}

fn find_faketime_library() -> String {
    let preload = Command::new("faketime")
        .args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"])
        .output()
        .unwrap();
    str::from_utf8(&preload.stdout).unwrap().trim().to_owned()
}

fn read_creation_time(harness: &Harness) -> Option<u32> {
    let bytes = fs::read(harness.get_path("package-0.asc")).unwrap();
    ExistingSignature::parse(bytes)?.get_created_unix_seconds()
}

#[tokio::test(flavor = "multi_thread")]
async fn openpgp_rerun_replaces_a_postdated_signature_once() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let request = create_postdated_request();
    let client = Client::new(harness.create_client_options()).unwrap();
    let signed = client.sign(&request, TIMEOUT).await.unwrap();
    let postdated = encode_signature_file(&request.statement, &signed.group_key, &signed.signature);
    let path = harness.get_path("package-0.asc");
    for (index, existing_bytes) in (0..).zip([Vec::new(), postdated]) {
        fs::write(&path, existing_bytes).unwrap();
        set_modified_time(&harness, MODIFIED_UNIX_SECONDS + index);
        harness.run_command(&format!("{SIGN} --format openpgp"), 0);
        assert_eq!(read_creation_time(&harness), Some(MODIFIED_UNIX_SECONDS));
        assert_eq!(harness.list_request_ids("").len(), 2);
    }
    harness.run_command("verify --group group-0 package-0", 0);
}

#[test]
#[ignore = "needs faketime"]
fn stock_tool_openpgp_rerun_with_a_slow_clock_keeps_the_signature_file() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let arguments = format!("{SIGN} --format openpgp");
    harness.run_command(&arguments.replace("v1", "rc1"), 0);
    let path = harness.get_path("package-0.asc");
    let expected_bytes = fs::read(&path).unwrap();
    let status = (harness.create_command(&arguments))
        .env("LD_PRELOAD", find_faketime_library())
        .envs([("FAKETIME", "-1d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")])
        .status()
        .unwrap();
    assert_eq!(status.code(), Some(0));
    assert_eq!(harness.list_request_ids("").len(), 1);
    assert_eq!(fs::read(&path).unwrap(), expected_bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn openpgp_rerun_replaces_a_postdated_request_that_is_signed_while_it_waits() {
    let mut harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    set_modified_time(&harness, MODIFIED_UNIX_SECONDS);
    harness.kill_signers();
    let client = Client::new(harness.create_client_options()).unwrap();
    (client.submit(&create_postdated_request(), TIMEOUT).await).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (sender, receiver) = mpsc::channel();
    start_filtering_proxy(&harness, listener, move |bytes| {
        if String::from_utf8_lossy(bytes).contains("wait=2") {
            let _ = sender.send(());
        }
        true
    });
    let command = format!("{SIGN} --format openpgp --url http://{address}");
    let mut rerun = harness.create_command(&command).spawn().unwrap();
    receiver.recv_timeout(TIMEOUT).unwrap();
    harness.restart_signers();
    assert_eq!(rerun.wait().unwrap().code(), Some(0));
    assert_eq!(read_creation_time(&harness), Some(MODIFIED_UNIX_SECONDS));
}

#[tokio::test(flavor = "multi_thread")]
async fn openpgp_rerun_reattaches_to_a_request_of_release_0_2_0() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    let content = harness.write_files("package", 1);
    set_modified_time(&harness, MODIFIED_UNIX_SECONDS);
    let statement = create_openpgp_statement(false, MODIFIED_UNIX_SECONDS, content.as_bytes());
    let mut request = SignRequest::new(
        "group-0".parse().unwrap(),
        Statement::Openpgp(statement.unwrap()),
    );
    let key_input = [&request.statement.compute_hash().0[..], b"v1"].concat();
    request.idempotency_key = format!("sign-{}-0", Hash::digest(&key_input));
    let client = Client::new(harness.create_client_options()).unwrap();
    client.submit(&request, TIMEOUT).await.unwrap();
    harness.run_command(&format!("{SIGN} --format openpgp"), 0);
    assert_eq!(harness.list_request_ids("").len(), 1);
}

/// Signs two files, and lets the first one's look-up pass only once the other has its signature file.
fn sign_with_one_unanswered_lookup(format: Format, extension: &str, options: &str) {
    let harness = Harness::start_with_formats(&[format]);
    let files = harness.write_files("package", 2);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let signature_paths =
        [0, 1].map(|index| harness.get_path(&format!("package-{index}.{extension}")));
    let first_id = Arc::new(OnceLock::new());
    start_filtering_proxy(&harness, listener, move |bytes| {
        let id = bytes
            .strip_prefix(b"GET /v1/requests/")
            .map(|rest| &rest[..32]);
        id.is_none_or(|id| first_id.get_or_init(|| id.to_vec()) != id)
            || signature_paths.iter().any(|path| path.exists())
    });
    harness.run_command(
        &format!("sign --group group-0 --format {format} --url http://{address}{options} {files}"),
        0,
    );
}

#[test]
fn unanswered_lookup_does_not_delay_the_other_files() {
    sign_with_one_unanswered_lookup(Format::Openpgp, "asc", "");
}

#[test]
fn unfinished_file_does_not_delay_the_minisign_comments_of_others() {
    sign_with_one_unanswered_lookup(Format::Minisign, "minisig", " --retry-refused");
}

#[test]
fn retry_with_slow_lookups_keeps_a_cancellation_that_follows_its_start() {
    let mut harness = start_with_pending_request();
    let started_at = Instant::now();
    let (mut retry, listener) = start_retry(&harness);
    listener.accept().unwrap();
    harness.run_command("cancel --release v1", 0);
    let lookup_delay = started_at.elapsed();
    harness.restart_signers();
    start_filtering_proxy(&harness, listener, move |bytes| {
        if bytes.starts_with(b"GET") {
            thread::sleep(lookup_delay);
        }
        true
    });
    assert_eq!(retry.wait().unwrap().code(), Some(3));
    assert_eq!(harness.list_request_ids("").len(), 1);
}

#[test]
fn retry_directly_after_a_cancellation_replaces_the_request() {
    let mut harness = start_with_pending_request();
    harness.run_command("cancel --release v1", 0);
    let (mut retry, listener) = start_retry(&harness);
    start_proxy(&harness, listener)
        .recv_timeout(TIMEOUT)
        .unwrap();
    harness.restart_signers();
    assert_eq!(retry.wait().unwrap().code(), Some(0));
}

/// Replaces the first two digits of each finish time, as if a wrong clock had dated the outcome.
fn edit_finish_times(bytes: &mut [u8], digits: &[u8; 2]) {
    edit_times(bytes, b"\"finished_at_unix_ms\":", digits);
}

fn edit_times(bytes: &mut [u8], field: &[u8], digits: &[u8; 2]) {
    for index in field.len()..bytes.len().saturating_sub(1) {
        if bytes[..index].ends_with(field) && bytes[index].is_ascii_digit() {
            bytes[index..index + 2].copy_from_slice(digits);
        }
    }
}

/// Returns the exit status of a retry during which a clock that is behind dates a cancellation.
fn retry_across_a_backdated_cancellation(restarts_gateway: bool) -> Option<i32> {
    let mut harness = Harness::start_with(|options| options.dealer.gateway_count = 1);
    harness.write_files("package", 1);
    // After this first cancellation, the gateway has been ready for over a second.
    submit_pending_request(&mut harness, SIGN);
    harness.run_command("cancel --release v1", 0);
    submit_pending_request(&mut harness, &format!("{SIGN} --retry-refused"));
    let (mut retry, listener) = start_retry(&harness);
    listener.accept().unwrap();
    harness.run_command("cancel --release v1", 0);
    if restarts_gateway {
        harness.supervisor.kill_node("gateway-0").unwrap();
        (harness.supervisor)
            .start_nodes(|node| (node.role == NodeRole::Gateway).then(|| node.command.clone()))
            .unwrap();
    }
    harness.restart_signers();
    start_editing_proxy(
        &harness,
        listener,
        |_| true,
        |bytes| edit_finish_times(bytes, b"10"),
    );
    retry.wait().unwrap().code()
}

#[test]
fn retry_keeps_a_later_cancellation_whose_finish_time_is_early() {
    assert_eq!(retry_across_a_backdated_cancellation(false), Some(3));
}

#[test]
#[should_panic(expected = "known issue: a later cancellation was replaced")]
fn known_issue_retry_trusts_the_finish_time_after_a_restart_of_its_gateway() {
    let exit_status = retry_across_a_backdated_cancellation(true);
    assert_ne!(
        exit_status,
        Some(0),
        "known issue: a later cancellation was replaced"
    );
}

#[test]
fn retry_replaces_an_earlier_cancellation_whose_finish_time_is_late() {
    let mut harness = start_with_pending_request();
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    let (mut retry, listener) = start_retry(&harness);
    start_editing_proxy(
        &harness,
        listener,
        |_| true,
        |bytes| edit_finish_times(bytes, b"99"),
    );
    assert_eq!(retry.wait().unwrap().code(), Some(0));
}

#[test]
fn retry_waits_until_a_restarted_gateway_has_read_the_clocks_of_its_peers() {
    const FIELD: &str = "\"earliest_now_unix_ms\":";
    /// Exceeds the readings that a run takes without waiting.
    const UNCERTAIN_READING_COUNT: usize = 7;
    static READING_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut harness = start_with_pending_request();
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    let (mut retry, listener) = start_retry(&harness);
    let imitate_restart = |bytes: &mut [u8]| {
        if String::from_utf8_lossy(bytes).contains(FIELD)
            && READING_COUNT.fetch_add(1, SeqCst) < UNCERTAIN_READING_COUNT
        {
            edit_times(bytes, FIELD.as_bytes(), b"10");
        }
        let header = b"frostproof-cancellation-age";
        if let Some(index) = (bytes.windows(header.len())).position(|window| window == header) {
            bytes[index] = b'x';
        }
    };
    start_editing_proxy(&harness, listener, |_| true, imitate_restart);
    assert_eq!(retry.wait().unwrap().code(), Some(0));
}

#[test]
fn retry_replaces_an_earlier_cancellation_although_its_first_gateway_has_a_slow_clock() {
    const FIELD: &str = "\"now_unix_ms\":";
    static READING_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut harness = start_with_pending_request();
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    let (mut retry, listener) = start_retry(&harness);
    let edit_initial_readings = |bytes: &mut [u8]| {
        if String::from_utf8_lossy(bytes).contains(FIELD) && READING_COUNT.fetch_add(1, SeqCst) < 3
        {
            edit_times(bytes, FIELD.as_bytes(), b"10");
        }
    };
    start_editing_proxy(&harness, listener, |_| true, edit_initial_readings);
    assert_eq!(retry.wait().unwrap().code(), Some(0));
}

/// Returns the exit status of a retry whose clocks run at `clock_rate`, and whose release is
/// cancelled while it reads its file.
fn retry_with_a_slow_clock(clock_rate: f64, is_reachable_at_start: bool) -> Option<i32> {
    let mut harness = start_with_pending_request();
    let path = harness.get_path("package-0");
    fs::remove_file(&path).unwrap();
    assert!(
        Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    if is_reachable_at_start {
        start_proxy(&harness, listener.try_clone().unwrap());
    }
    let started_at = Instant::now();
    let command = format!("{SIGN} --retry-refused --url http://{address}");
    let mut retry = (harness.create_command(&command))
        .env("LD_PRELOAD", find_faketime_library())
        .envs([
            ("FAKETIME", format!("+0 x{clock_rate}").as_str()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "0"),
        ])
        .spawn()
        .unwrap();
    let mut pipe = File::create(&path).unwrap();
    harness.run_command("cancel --release v1", 0);
    // Meanwhile the client's clocks lose more than the time from its start to the cancellation.
    thread::sleep(3 * started_at.elapsed());
    harness.restart_signers();
    start_proxy(&harness, listener);
    pipe.write_all(b"package-0").unwrap();
    drop(pipe);
    retry.wait().unwrap().code()
}

#[test]
#[ignore = "needs faketime"]
fn stock_tool_retry_with_a_slow_clock_keeps_a_cancellation_that_follows_its_start() {
    // The second rate resembles a pause: even the cancellation's age exceeds the run's by a quarter.
    for clock_rate in [0.7, 0.3] {
        assert_eq!(retry_with_a_slow_clock(clock_rate, true), Some(3));
    }
}

#[test]
#[ignore = "needs faketime"]
#[should_panic(expected = "known issue: a later cancellation was replaced")]
fn known_issue_stock_tool_retry_trusts_a_slow_clock_without_a_gateway_at_its_start() {
    assert_ne!(
        retry_with_a_slow_clock(0.7, false),
        Some(0),
        "known issue: a later cancellation was replaced"
    );
}

#[test]
fn retry_keeps_its_own_refusal_for_a_file_with_equal_content() {
    let mut harness = Harness::start_with_formats(&[Format::Sshsig]);
    for name in ["package-0", "copy"] {
        fs::write(harness.get_path(name), "content").unwrap();
    }
    harness.kill_signers();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let [has_looked_up, is_refused] = <[Arc<AtomicBool>; 2]>::default();
    let is_unblocked = is_refused.clone();
    // The second look-up follows the refusal, whose finish time precedes the run.
    start_editing_proxy(
        &harness,
        listener,
        move |bytes| {
            !bytes.starts_with(b"GET /v1/requests/")
                || !has_looked_up.swap(true, SeqCst)
                || is_unblocked.load(SeqCst)
        },
        |bytes| edit_finish_times(bytes, b"10"),
    );
    let options = "--format sshsig --retry-refused --deadline-seconds 1";
    let command = format!("{SIGN} copy {options} --url http://{address}");
    let mut retry = harness.create_command(&command).spawn().unwrap();
    wait_until(|| !harness.list_request_ids("--state refused").is_empty());
    is_refused.store(true, SeqCst);
    assert_eq!(retry.wait().unwrap().code(), Some(3));
    assert_eq!(harness.list_request_ids("").len(), 1);
}

/// Returns the request with which `SIGN` submits `statement` after `retry_count` refusals.
fn create_keyed_request(statement: Statement, retry_count: u32) -> SignRequest {
    let key_hash = Hash::digest(&[&statement.compute_hash().0[..], b"v1"].concat());
    SignRequest {
        idempotency_key: format!("sign-{key_hash}-{retry_count}"),
        release: Some("v1".to_owned()),
        ..SignRequest::new("group-0".parse().unwrap(), statement)
    }
}

fn create_package_statement(format: Format) -> Statement {
    create_statement(format, "package-0", FILE_NAMESPACE, &b"package-0"[..]).unwrap()
}

/// Replaces the `value` of the JSON field `name` with `replacement`, which has the same length.
fn edit_field(bytes: &mut [u8], name: &str, value: &str, replacement: &str) {
    let field = format!("\"{name}\":{value}");
    for end in field.len()..=bytes.len() {
        if bytes[..end].ends_with(field.as_bytes()) {
            bytes[end - value.len()..end].copy_from_slice(replacement.as_bytes());
        }
    }
}

fn report_deleted_requests(bytes: &mut [u8]) {
    edit_field(bytes, "has_deleted_requests", "false", "true ");
}

fn truncate_listing(bytes: &mut [u8]) {
    report_deleted_requests(bytes);
    edit_field(bytes, "next_cursor", "null", "\"99\"");
    if String::from_utf8_lossy(bytes).contains("next_cursor") {
        edit_field(bytes, "idempotency_key", "\"sign", "\"none");
    }
}

/// Retries a new file without a release, and returns the request lines that precede its submission.
fn record_request_lines(edit_response: fn(&mut [u8])) -> Vec<String> {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (sender, request_lines) = mpsc::channel();
    let record_request = move |bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        let _ = sender.send(text.lines().next().unwrap_or_default().to_owned());
        true
    };
    start_editing_proxy(&harness, listener, record_request, edit_response);
    let command = format!("{SIGN} --retry-refused --url http://{address}");
    harness.run_command(&command.replace("--release v1 ", ""), 0);
    (request_lines.try_iter())
        .take_while(|line| !line.starts_with("POST"))
        .collect()
}

#[test]
fn retry_of_a_new_file_without_a_release_lists_nothing_and_makes_few_lookups() {
    let request_lines: HashSet<_> = (record_request_lines(truncate_listing).into_iter())
        .filter(|line| line.starts_with("GET /v1/requests"))
        .collect();
    assert_eq!(request_lines.len(), 5, "{request_lines:?}");
    assert!((request_lines.iter()).all(|line| line.starts_with("GET /v1/requests/")));
}

#[test]
fn retry_takes_one_initial_reading_of_a_gateway_that_lacks_a_clock() {
    let request_lines =
        record_request_lines(|bytes| edit_times(bytes, b"\"earliest_now_unix_ms\":", b"10"));
    let reading_count = (request_lines.iter())
        .take_while(|line| !line.starts_with("GET /v1/requests/"))
        .filter(|line| line.starts_with("GET /v1/status"))
        .count();
    assert!(reading_count <= 1, "{request_lines:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the statement was submitted again")]
async fn known_issue_retry_without_a_listing_misses_a_replacement_after_five_deleted_requests() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let client = Client::new(harness.create_client_options()).unwrap();
    let request = create_keyed_request(create_package_statement(Format::Dsse), 5);
    client.sign(&request, TIMEOUT).await.unwrap();
    let (mut retry, listener) = start_retry(&harness);
    start_editing_proxy(&harness, listener, |_| true, truncate_listing);
    assert_eq!(retry.wait().unwrap().code(), Some(0));
    assert_eq!(
        harness.list_request_ids("").len(),
        1,
        "known issue: the statement was submitted again"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_attaches_to_a_replacement_whose_predecessors_are_deleted() {
    let harness = Harness::start_default();
    harness.write_files("package", 1);
    let client = Client::new(harness.create_client_options()).unwrap();
    let request = create_keyed_request(create_package_statement(Format::Dsse), 2);
    client.sign(&request, TIMEOUT).await.unwrap();
    for edit_response in [report_deleted_requests, truncate_listing] {
        let (mut retry, listener) = start_retry(&harness);
        start_editing_proxy(&harness, listener, |_| true, edit_response);
        assert_eq!(retry.wait().unwrap().code(), Some(0));
        assert_eq!(harness.list_request_ids("").len(), 1);
        fs::remove_file(harness.get_path("package-0.dsse.json")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a cancelled comment request was bypassed")]
async fn known_issue_minisign_rerun_misses_the_comment_request_of_a_deleted_request() {
    let mut harness = Harness::start_with_formats(&[Format::Minisign]);
    harness.write_files("package", 1);
    let client = Client::new(harness.create_client_options()).unwrap();
    // Under a random key, the first request is as absent for the rerun as a deleted one.
    let statement = create_package_statement(Format::Minisign);
    let first = SignRequest::new("group-0".parse().unwrap(), statement);
    let signature = client.sign(&first, TIMEOUT).await.unwrap().signature;
    harness.kill_signers();
    let comment = create_next_statement(&first.statement, &signature, "package-0").unwrap();
    (client
        .submit(&create_keyed_request(comment, 0), TIMEOUT)
        .await)
        .unwrap();
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    let mut rerun = harness.create_command(&format!("{SIGN} --format minisign"));
    assert_ne!(
        rerun.status().unwrap().code(),
        Some(0),
        "known issue: a cancelled comment request was bypassed"
    );
}

#[test]
fn lookups_stay_within_the_open_file_limit() {
    let harness = Harness::start_default();
    let files = harness.write_files("package", 200);
    let command = harness.create_command(&format!("sign --group group-0 --retry-refused {files}"));
    let mut limited = std::process::Command::new("sh");
    limited
        .args(["-c", r#"ulimit -n 96 && exec "$0" "$@""#])
        .arg(command.get_program())
        .args(command.get_args())
        .envs((command.get_envs()).filter_map(|(name, value)| Some((name, value?))))
        .current_dir(command.get_current_dir().unwrap());
    let output = limited.output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "200 signed\n");
}
