//! Which stored request a rerun of `sign` attaches to, and when it replaces a refused one.

use std::{
    fs::{self, File},
    io,
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc::{self, Receiver},
    },
    thread,
    time::{Duration, SystemTime},
};

use frostproof_client::{Client, SignRequest, Statement};
use frostproof_formats::{
    ExistingSignature, FILE_NAMESPACE, create_next_statement, create_openpgp_statement,
    create_statement, encode_signature_file,
};
use frostproof_protocol::{Canonical, Format, Hash, derive_request_id};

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
    let address = harness.cluster.gateway_urls[0].replace("http://", "");
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, gateway) = (listener.accept()?.0, TcpStream::connect(&address)?);
            let is_forwarded = is_forwarded.clone();
            relay_bytes(client.try_clone()?, gateway.try_clone()?, move |bytes| {
                is_forwarded(bytes)
            });
            relay_bytes(gateway, client, |_| true);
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
fn only_another_generation_signs_a_cancelled_file() {
    for format in [Format::Dsse, Format::Openpgp, Format::Minisign] {
        let mut harness = Harness::start_with_formats(&[format]);
        harness.write_files("package", 1);
        let command = format!("{SIGN} --format {format}");
        for options in ["", " --generation 1"] {
            submit_pending_request(&mut harness, &format!("{command}{options}"));
            harness.run_command("cancel --release v1", 0);
        }
        harness.restart_signers();
        for (options, next_generation) in [
            ("", 1),
            (" --retry-refused --generation 0", 1),
            (" --retry-refused --generation 1", 2),
        ] {
            let stderr = harness
                .run_command(&format!("{command}{options}"), 3)
                .stderr;
            assert_contains(&stderr, "refused (cancelled)");
            assert_contains(&stderr, &format!("--generation {next_generation}"));
            assert!(!stderr.contains("--retry-refused"), "{stderr}");
        }
        assert_eq!(harness.list_request_ids("").len(), 2);
        harness.run_command(&format!("{command} --generation 2"), 0);
    }
}

/// Leaves the signers stopped.
fn submit_expiring_request(harness: &mut Harness, arguments: &str) {
    harness.kill_signers();
    let output = harness.run_command(&format!("{arguments} --deadline-seconds 1"), 3);
    assert_contains(&output.stderr, "deadline_exceeded");
}

#[test]
fn retry_replaces_a_refusal_once_and_keeps_the_cancellation_of_its_replacement() {
    let mut harness = Harness::start_default();
    harness.write_files("package", 1);
    let retry_command = format!("{SIGN} --retry-refused");
    for expected_count in 1..=2 {
        submit_expiring_request(&mut harness, &retry_command);
        assert_eq!(harness.list_request_ids("").len(), expected_count);
    }
    submit_pending_request(&mut harness, &retry_command);
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    for command in [&retry_command, SIGN] {
        assert_contains(&harness.run_command(command, 3).stderr, "cancelled");
    }
    assert_eq!(harness.list_request_ids("").len(), 3);
}

#[test]
fn plain_rerun_reattaches_to_the_replacement_of_a_refusal() {
    for (format, extension) in [(Format::Dsse, "dsse.json"), (Format::Minisign, "minisig")] {
        let mut harness = Harness::start_with_formats(&[format]);
        harness.write_files("package", 1);
        let command = format!("{SIGN} --format {format}");
        let retry_command = format!("{command} --retry-refused");
        submit_expiring_request(&mut harness, &command);
        submit_expiring_request(&mut harness, &retry_command);
        harness.run_command(&command, 3);
        assert_eq!(harness.list_request_ids("").len(), 2);

        submit_pending_request(&mut harness, &retry_command);
        harness.restart_signers();
        // First the replacement may be pending, and then it is signed.
        for _ in 0..2 {
            harness.run_command(&command, 0);
            harness.run_command("verify --group group-0 package-0", 0);
            fs::remove_file(harness.get_path(&format!("package-0.{extension}"))).unwrap();
        }
        let comment_count = usize::from(format == Format::Minisign);
        assert_eq!(harness.list_request_ids("").len(), 3 + comment_count);
    }
}

#[test]
fn retry_replaces_a_refusal_after_an_outage() {
    let mut harness = Harness::start_default();
    harness.write_files("package", 1);
    submit_expiring_request(&mut harness, SIGN);
    let (mut retry, listener) = start_retry(&harness);
    listener.accept().unwrap();
    harness.restart_signers();
    // The outage outlasts the timeout of a look-up command.
    thread::sleep(Duration::from_secs(18));
    start_proxy(&harness, listener);
    assert_eq!(retry.wait().unwrap().code(), Some(0));
    assert_eq!(harness.list_request_ids("").len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_attaches_to_the_replacement_of_a_cancellation_by_release_0_3_0() {
    let mut harness = start_with_pending_request();
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    let client = Client::new(harness.create_client_options()).unwrap();
    let request = create_keyed_request(create_package_statement(Format::Dsse), 1);
    client.submit(&request, TIMEOUT).await.unwrap();
    assert_contains(&harness.run_command(SIGN, 3).stderr, "cancelled");
    harness.run_command(&format!("{SIGN} --retry-refused"), 0);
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
    submit_expiring_request(&mut harness, &command);
    set_modified_time(&harness, MODIFIED_UNIX_SECONDS + 2);
    assert_contains(
        &harness.run_command(&command, 3).stderr,
        "deadline_exceeded",
    );
    submit_pending_request(&mut harness, &retry_command);
    harness.restart_signers();
    for unix_seconds in [MODIFIED_UNIX_SECONDS + 1, u32::MAX] {
        set_modified_time(&harness, unix_seconds);
        for command in [&command, &retry_command] {
            harness.run_command(command, 0);
            harness.run_command("verify --group group-0 package-0", 0);
            fs::remove_file(harness.get_path("package-0.asc")).unwrap();
        }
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
    let unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + 86_400;
    create_openpgp_request(unix_seconds, 0)
}

fn create_openpgp_request(unix_seconds: u32, retry_count: u32) -> SignRequest {
    let create_statement = |unix_seconds| {
        let statement = create_openpgp_statement(false, unix_seconds, &b"package-0"[..]);
        Statement::Openpgp(statement.unwrap())
    };
    let mut request = SignRequest::new("group-0".parse().unwrap(), create_statement(unix_seconds));
    let undated_hash = create_statement(0).compute_hash();
    let key_hash = Hash::digest(&[&undated_hash.0[..], b"package-0/v1"].concat());
    request.idempotency_key = format!("sign-{key_hash}-{retry_count}");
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
fn retry_keeps_its_own_refusal_for_a_file_with_equal_content() {
    let mut harness = Harness::start_with_formats(&[Format::Sshsig]);
    for name in ["package-0", "copy"] {
        fs::write(harness.get_path(name), "package-0").unwrap();
    }
    harness.kill_signers();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let [has_looked_up, is_refused] = <[Arc<AtomicBool>; 2]>::default();
    let is_unblocked = is_refused.clone();
    let request = create_keyed_request(create_package_statement(Format::Sshsig), 0);
    let first_id = derive_request_id(&request.group, &request.idempotency_key).to_string();
    // One file's first look-up follows the refusal of the other's request.
    start_filtering_proxy(&harness, listener, move |bytes| {
        let is_first_key = String::from_utf8_lossy(bytes).contains(&first_id);
        !is_first_key || !has_looked_up.swap(true, SeqCst) || is_unblocked.load(SeqCst)
    });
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

/// Stores `request` as cancelled.
async fn submit_and_cancel(harness: &mut Harness, request: &SignRequest) {
    harness.kill_signers();
    let client = Client::new(harness.create_client_options()).unwrap();
    let id = client.submit(request, TIMEOUT).await.unwrap();
    client.cancel_request(&id).await.unwrap();
    harness.restart_signers();
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_finds_a_replacement_whose_predecessor_release_0_3_0_has_deleted() {
    let mut harness = Harness::start_default();
    harness.write_files("package", 1);
    let request = create_keyed_request(create_package_statement(Format::Dsse), 1);
    submit_and_cancel(&mut harness, &request).await;
    let output = harness.run_command(&format!("{SIGN} --retry-refused"), 3);
    assert_contains(&output.stderr, "cancelled");
}

#[tokio::test(flavor = "multi_thread")]
async fn openpgp_rerun_keeps_the_cancellation_of_a_postdated_signatures_replacement() {
    let mut harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let command = format!("{SIGN} --format openpgp");
    let replacement = create_openpgp_request(MODIFIED_UNIX_SECONDS + 1, 1);
    submit_and_cancel(&mut harness, &replacement).await;
    // First the predecessor is absent, as after retention. Then its creation time has passed.
    assert_contains(&harness.run_command(&command, 3).stderr, "cancelled");
    let client = Client::new(harness.create_client_options()).unwrap();
    let predecessor = create_openpgp_request(MODIFIED_UNIX_SECONDS, 0);
    client.sign(&predecessor, TIMEOUT).await.unwrap();
    assert_contains(&harness.run_command(&command, 3).stderr, "cancelled");
}

#[tokio::test(flavor = "multi_thread")]
async fn openpgp_rerun_needs_another_generation_after_two_postdated_signatures() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let client = Client::new(harness.create_client_options()).unwrap();
    for request in [
        create_postdated_request(),
        create_openpgp_request(u32::MAX, 1),
    ] {
        client.sign(&request, TIMEOUT).await.unwrap();
    }
    let command = format!("{SIGN} --format openpgp");
    assert_contains(&harness.run_command(&command, 1).stderr, "--generation 1");
    harness.run_command(&format!("{command} --generation 1"), 0);
}

/// Returns the comment statement of `SIGN`. Its file's request has the key `file_key`.
async fn sign_minisign_digest(harness: &Harness, file_key: &str) -> Statement {
    let client = Client::new(harness.create_client_options()).unwrap();
    let mut request = create_keyed_request(create_package_statement(Format::Minisign), 0);
    request.idempotency_key = file_key.to_owned();
    let signature = client.sign(&request, TIMEOUT).await.unwrap().signature;
    create_next_statement(&request.statement, &signature, "package-0").unwrap()
}

/// Under another key, the file's request is as absent for a rerun as a deleted one.
async fn create_comment_request_without_its_file(harness: &Harness) -> SignRequest {
    let file_hash = create_package_statement(Format::Minisign).compute_hash();
    let key_hash = Hash::digest(&[&file_hash.0[..], b"package-0/v1"].concat());
    SignRequest {
        idempotency_key: format!("comment-{key_hash}-0"),
        ..create_keyed_request(sign_minisign_digest(harness, "deleted").await, 0)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn minisign_rerun_attaches_to_the_comment_of_a_deleted_request() {
    let harness = Harness::start_with_formats(&[Format::Minisign]);
    harness.write_files("package", 1);
    let comment = create_comment_request_without_its_file(&harness).await;
    let client = Client::new(harness.create_client_options()).unwrap();
    client.submit(&comment, TIMEOUT).await.unwrap();
    harness.run_command(&format!("{SIGN} --format minisign"), 0);
    harness.run_command("verify --group group-0 package-0", 0);
    assert_eq!(harness.list_request_ids("").len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn minisign_rerun_keeps_a_cancelled_comment_of_release_0_3_0() {
    let mut harness = Harness::start_with_formats(&[Format::Minisign]);
    harness.write_files("package", 1);
    let file_request = create_keyed_request(create_package_statement(Format::Minisign), 0);
    let comment = sign_minisign_digest(&harness, &file_request.idempotency_key).await;
    submit_and_cancel(&mut harness, &create_keyed_request(comment, 0)).await;
    for options in ["", " --retry-refused"] {
        let output = harness.run_command(&format!("{SIGN} --format minisign{options}"), 3);
        assert_contains(&output.stderr, "cancelled");
    }
    assert_eq!(harness.list_request_ids("").len(), 2);
}

/// Leaves the request of `command` cancelled, and expects that to outlast the retention of all requests.
fn assert_cancellation_outlasts_retention(mut harness: Harness, command: &str) {
    submit_pending_request(&mut harness, command);
    harness.run_command("cancel --release v1", 0);
    harness.restart_signers();
    harness.run_command("retention --seconds 1", 0);
    wait_until(|| harness.list_request_ids("").is_empty());
    harness.run_command("retention --forever", 0);
    assert_contains(
        &harness.run_command(command, 3).stderr,
        "refused (cancelled)",
    );
    assert!(harness.list_request_ids("").is_empty());
    harness.run_command(&format!("{command} --generation 1"), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_replacement_of_many_refusals_outlasts_retention() {
    let mut harness = Harness::start_default();
    harness.write_files("package", 1);
    harness.kill_signers();
    let client = Client::new(harness.create_client_options()).unwrap();
    for retry_count in 0..6 {
        let mut request = create_keyed_request(create_package_statement(Format::Dsse), retry_count);
        request.deadline_seconds = Some(1);
        client.submit(&request, TIMEOUT).await.unwrap();
    }
    wait_until(|| harness.list_request_ids("--state refused").len() == 6);
    assert_cancellation_outlasts_retention(harness, &format!("{SIGN} --retry-refused"));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_replacement_of_a_postdated_signature_outlasts_retention() {
    let harness = Harness::start_with_formats(&[Format::Openpgp]);
    harness.write_files("package", 1);
    let client = Client::new(harness.create_client_options()).unwrap();
    (client.sign(&create_postdated_request(), TIMEOUT).await).unwrap();
    assert_cancellation_outlasts_retention(harness, &format!("{SIGN} --format openpgp"));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_minisign_comment_outlasts_retention() {
    let harness = Harness::start_with_formats(&[Format::Minisign]);
    harness.write_files("package", 1);
    let request = create_keyed_request(create_package_statement(Format::Minisign), 0);
    sign_minisign_digest(&harness, &request.idempotency_key).await;
    assert_cancellation_outlasts_retention(harness, &format!("{SIGN} --format minisign"));
}

#[test]
fn unwritable_signature_is_reported_as_signed_and_saved_by_a_rerun() {
    let harness = Harness::start_default();
    let command = format!(
        "sign --group group-0 --digest sha256:{:064} output/package",
        0
    );
    let output = harness.run_command(&format!("{command} --json"), 1);
    assert_contains(
        &output.stderr,
        "signed, but not saved: output/package: cannot write",
    );
    assert!(!output.stderr.contains("not signed"), "{}", output.stderr);
    let ids = harness.list_request_ids("--state signed");
    assert_contains(&output.stdout, &ids[0]);
    fs::create_dir(harness.get_path("output")).unwrap();
    harness.run_command(&command, 0);
    assert_eq!(harness.list_request_ids(""), ids);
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
