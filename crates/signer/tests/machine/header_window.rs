//! Headers that have left memory still reveal an equivocation and reach a new leader (P6).

use std::{
    io,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use frostproof_evidence::verify_equivocation;
use frostproof_protocol::{
    RoundHeader,
    wire::{CaseAnswer, GatewayToSigner, SignRequest, SignerToGateway},
};
use frostproof_signer::{SpillStore, StoredBytes, fixture::create_statement};

use super::{
    observer::{create_conflicting_request, submit_case},
    *,
};

const HEADER_COUNT: usize = 5200;

#[derive(Default)]
struct Disk {
    write_count: AtomicUsize,
    fails_writes: AtomicBool,
    fails_reads: Arc<AtomicBool>,
}

struct DiskBytes(Vec<u8>, Arc<AtomicBool>);

impl SpillStore for Disk {
    fn write_bytes(&self, bytes: &[u8]) -> io::Result<Arc<dyn StoredBytes>> {
        self.write_count.fetch_add(1, Relaxed);
        match self.fails_writes.load(Relaxed) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(Arc::new(DiskBytes(bytes.into(), self.fails_reads.clone()))),
        }
    }
}

impl StoredBytes for DiskBytes {
    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        match self.1.load(Relaxed) {
            true => Err(io::ErrorKind::Other.into()),
            false => Ok(self.0.clone()),
        }
    }
}

/// Returns a signer whose window starts with the header of the request, and that window.
fn start_with_long_window(disk: &Arc<Disk>) -> (Harness, SignRequest, Vec<Signed<RoundHeader>>) {
    let peers = create_peers(1);
    let request = peers.create_request(0, 0, peers.member_commitments[14], create_statement("a"));
    let first = peers.build_header(&request).unwrap();
    let headers = Vec::from_iter((0..HEADER_COUNT as u64).map(|index| {
        let mut header = first;
        header.body.round_id.counter += 1000 * index;
        header
    }));
    let options = SignerOptions {
        stored_headers: headers.clone(),
        spill_store: Some(disk.clone()),
        ..SignerOptions::default()
    };
    let mut harness = Harness::start(peers, options);
    harness.advance_time(Duration::from_secs(1));
    assert_eq!(disk.write_count.load(Relaxed), 3);
    (harness, request, headers)
}

#[test]
fn round_that_conflicts_with_a_spilled_header_is_declined_and_proves_an_equivocation() {
    let (mut harness, mut request, headers) = start_with_long_window(&Arc::default());
    request.commitments[0].1 = harness.get_pool(0).pop_front().unwrap();
    harness.peers.complete_request(&mut request);
    harness.held_jobs = Some(Vec::new());
    let reply = harness.submit_request(0, &request);
    assert_declined(&reply, DeclineReason::BannedCoordinator);
    for job in harness.held_jobs.take().unwrap() {
        harness.signer.handle_job_result(harness.now, job.run());
    }
    harness.run_until_idle();
    let Some((_, SignerToGateway::Equivocation(proof))) = harness.gateway_messages.pop() else {
        panic!("expected an equivocation proof");
    };
    assert_eq!(proof.first, headers[0]);
    verify_equivocation(&harness.peers.manifest, &proof).unwrap();
}

#[test]
fn case_that_conflicts_with_a_spilled_header_is_unanswered_until_that_is_read() {
    let disk = Arc::default();
    let (mut harness, request, headers) = start_with_long_window(&disk);
    let conflicting = create_conflicting_request(&harness.peers, &request);
    let [case, conflicting_case] =
        [request, conflicting].map(|request| harness.peers.create_case(&request, 3).unwrap());
    disk.fails_reads.store(true, Relaxed);
    let answer = submit_case(&mut harness, &case);
    assert!(matches!(answer, CaseAnswer::Accuse(_)));

    let message = GatewayToSigner::Case(Box::new(conflicting_case.clone()));
    harness.gateway_messages.clear();
    harness.send_from_gateway(0, message.clone());
    let messages = Vec::from_iter(harness.gateway_messages.drain(..).map(|entry| entry.1));
    assert_eq!(
        messages,
        [SignerToGateway::Headers(vec![conflicting_case.header])]
    );

    disk.fails_reads.store(false, Relaxed);
    harness.send_from_gateway(0, message);
    let Some((_, SignerToGateway::Equivocation(proof))) = harness.gateway_messages.pop() else {
        panic!("expected an equivocation proof");
    };
    assert_eq!(proof.first, headers[0]);
    let answer = submit_case(&mut harness, &conflicting_case);
    assert_eq!(answer, CaseAnswer::Equivocation(proof));
}

#[test]
fn leader_gets_the_whole_window_whether_or_not_the_disk_takes_it() {
    for fails_writes in [false, true] {
        let disk = Arc::new(Disk::default());
        disk.fails_writes.store(fails_writes, Relaxed);
        let (mut harness, _, mut headers) = start_with_long_window(&disk);
        for _ in 0..60 {
            harness.advance_time(Duration::from_secs(1));
        }
        for (_, message) in harness.gateway_messages {
            if let SignerToGateway::Headers(report) = message {
                (report.into_iter()).for_each(|header| assert_eq!(Some(header), headers.pop()));
            }
        }
        assert_eq!(headers, []);
    }
}
