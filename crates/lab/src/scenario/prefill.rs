//! A long history of finished requests: writes it into the gateways' stores, and times reads of it.
//!
//! The requests take the store's ordinary write path, but not the log. Nothing is signed: the signatures are random bytes.

use std::{collections::BTreeMap, fs::File, sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use frostproof_client::{Client, ClientOptions, RequestFilter, RequestState};
use frostproof_formats::get_subjects;
use frostproof_protocol::{
    Canonical, Hash, MemberMask, Name, Priority, PublicKey, RequesterSignature, Signature,
    Statement, wire::AttemptSummary,
};
use frostproof_store::{
    CallerIdentity, Command, Outcome, Request, RequestHeader, RequestOrigin, RequestResult,
    derive_request_id,
};
use jiff::Timestamp;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use rand_distr::Zipf;
use rayon::prelude::*;

use super::{Figures, definition::Prefill};
use crate::{
    directory::copy_directory,
    load::{PAYLOAD_TYPE, build_payload},
};

const BATCH_REQUEST_COUNT: u64 = 2000;
const CALLER_NAME: &str = "prefill";
const READ_COUNT_PER_GATEWAY: usize = 300;
/// The history starts on 2026-01-01 and has one request per millisecond.
const FIRST_UNIX_MS: u64 = 1_767_225_600_000;

/// Returns a filter that only this request matches.
type CreateFilter = fn(&Request) -> RequestFilter;

const SEARCHES: [(&str, CreateFilter); 3] = [
    ("digest_search", |request| RequestFilter {
        digest: get_subjects(&request.statement)
            .digests
            .iter()
            .last()
            .map(str::to_owned),
        ..RequestFilter::default()
    }),
    ("name_search", |request| RequestFilter {
        name: get_subjects(&request.statement)
            .names
            .iter()
            .last()
            .map(str::to_owned),
        ..RequestFilter::default()
    }),
    ("time_search", |request| {
        let [since, until] = [0, 1].map(|offset_ms| {
            let unix_ms = request.header.accepted_at_unix_ms + offset_ms;
            Timestamp::from_millisecond(unix_ms as i64)
                .ok()
                .map(|time| time.to_string())
        });
        RequestFilter {
            requester: Some(CALLER_NAME.to_owned()),
            since,
            until,
            ..RequestFilter::default()
        }
    }),
];

/// Derives each request from its sequence alone, so that a look-up can be checked.
pub(super) struct History<'a> {
    prefill: &'a Prefill,
    cluster: &'a Cluster,
    /// Each id with its descriptor hash.
    groups: Vec<(Name, Hash)>,
    coordinator: Name,
    caller: Arc<CallerIdentity>,
    group_distribution: Zipf<f64>,
}

impl<'a> History<'a> {
    pub(super) fn new(prefill: &'a Prefill, cluster: &'a Cluster) -> Result<Self> {
        let manifest = frostproof_provision::read_manifest(&cluster.manifest)?;
        let groups = cluster.groups.iter().map(|entry| {
            let group = (manifest.get_group(&entry.id))
                .with_context(|| format!("group {} is not in the manifest", entry.id))?;
            Ok((group.get_id().clone(), group.descriptor_hash))
        });
        Ok(Self {
            prefill,
            cluster,
            groups: groups.collect::<Result<_>>()?,
            coordinator: "coordinator-0".parse()?,
            caller: Arc::new(CallerIdentity {
                name: CALLER_NAME.to_owned(),
                claims: Default::default(),
                source_address: [192, 0, 2, 1].into(),
                forwarded_for: Vec::new(),
            }),
            group_distribution: Zipf::new(cluster.groups.len() as f64, 1.0)?,
        })
    }

    /// Fills the first gateway, if it is on this machine, and copies it to the other local ones.
    /// The cluster must never have been started.
    pub(super) async fn fill_stores(&self) -> Result<()> {
        let mut gateways = (self.cluster.nodes.iter())
            .filter(|node| node.role == NodeRole::Gateway)
            .peekable();
        let Some(first) = gateways.next_if(|node| node.config.exists()) else {
            return Ok(());
        };
        let request_count = self.prefill.request_count.get();
        eprintln!("storing {request_count} requests");
        let started_at = Instant::now();
        let create_batch = |first_sequence| {
            (first_sequence..request_count.min(first_sequence + BATCH_REQUEST_COUNT))
                .into_par_iter()
                .flat_map_iter(|sequence| {
                    let (request, origin, outcome) = self.create_request(sequence);
                    let request_id = request.header.id;
                    let finish = Command::Finish {
                        request_id,
                        outcome,
                    };
                    let request = Arc::new(request);
                    [
                        Command::Accept { request, origin }.encode(),
                        finish.encode(),
                    ]
                })
                .collect()
        };
        let batches = (0..request_count)
            .step_by(BATCH_REQUEST_COUNT as usize)
            .map(create_batch);
        let config = frostproof_gateway::Config::load(&first.config)?;
        frostproof_gateway::import_commands(config, batches).await?;
        eprintln!("stored them in {:.0?}", started_at.elapsed());
        for gateway in gateways.filter(|node| node.config.exists()) {
            copy_directory(&first.data_dir, &gateway.data_dir).await?;
            // A gateway refuses a directory that names another's key. None has voted yet.
            let key_path = gateway.data_dir.join("log/key");
            std::fs::remove_file(&key_path).with_context(|| key_path.display().to_string())?;
        }
        // Otherwise the kernel writes the copies back during the measurement.
        Ok(rustix::fs::syncfs(File::open(&first.data_dir)?)?)
    }

    /// Times look-ups, pages and searches at random positions on each gateway, and checks the answers.
    pub(super) async fn time_reads(&self, figures: &mut Figures) -> Result<()> {
        let (mut lookup_ms, mut page_ms, mut group_page_ms) = (Vec::new(), Vec::new(), Vec::new());
        let mut search_ms = BTreeMap::<_, Vec<_>>::new();
        let mut rng = StdRng::seed_from_u64(0);
        let get_elapsed_ms = |started_at: Instant| started_at.elapsed().as_secs_f64() * 1000.0;
        for url in &self.cluster.gateway_urls {
            let client = Client::new(ClientOptions::new([url], Some(&self.cluster.token)))?;
            let mut draw_request = || {
                let sequence = rng.random_range(0..self.prefill.request_count.get());
                (sequence, self.create_request(sequence))
            };
            for read_index in 0..READ_COUNT_PER_GATEWAY {
                let (_, (Request { header, .. }, _, outcome)) = draw_request();
                let started_at = Instant::now();
                let status = client.get_request(&header.id).await;
                lookup_ms.push(get_elapsed_ms(started_at));
                let state = status.with_context(|| format!("gateway {url}"))?.state;
                ensure!(
                    matches!(
                        (&state, outcome.result),
                        (RequestState::Signed { signature, .. }, RequestResult::Signed { signature: stored, .. })
                            if *signature == stored
                    ),
                    "gateway {url} returned {state:?} for the stored request {}",
                    header.id
                );
                for (is_by_group, samples_ms) in [(false, &mut page_ms), (true, &mut group_page_ms)]
                {
                    let (sequence, (Request { header, .. }, ..)) = draw_request();
                    let filter = RequestFilter {
                        group: is_by_group.then_some(header.group),
                        ..RequestFilter::default()
                    };
                    let cursor = (sequence + 1).to_string();
                    let started_at = Instant::now();
                    let page = client.list_requests(&filter, Some(&cursor)).await?;
                    samples_ms.push(get_elapsed_ms(started_at));
                    ensure!(
                        page.items.first().is_some_and(|item| item.id == header.id),
                        "gateway {url}: the page at cursor {cursor} does not start with {}",
                        header.id
                    );
                }
                let (name, create_filter) = SEARCHES[read_index % SEARCHES.len()];
                let (_, (request, ..)) = draw_request();
                let (filter, started_at) = (create_filter(&request), Instant::now());
                let page = client.list_requests(&filter, None).await?;
                search_ms
                    .entry(name)
                    .or_default()
                    .push(get_elapsed_ms(started_at));
                ensure!(
                    page.next_cursor.is_none()
                        && page
                            .items
                            .iter()
                            .map(|item| item.id)
                            .eq([request.header.id]),
                    "gateway {url}: {filter:?} does not yield exactly {}",
                    request.header.id
                );
            }
        }
        for (name, samples_ms) in [
            ("lookup", lookup_ms),
            ("page", page_ms),
            ("group_page", group_page_ms),
        ]
        .into_iter()
        .chain(search_ms)
        {
            figures.insert_percentiles(name, samples_ms.into_iter().collect());
        }
        Ok(())
    }

    fn create_request(&self, sequence: u64) -> (Request, RequestOrigin, Outcome) {
        let mut rng = StdRng::seed_from_u64(sequence);
        let (group, descriptor_hash) =
            &self.groups[rng.sample(self.group_distribution) as usize - 1];
        let key = format!("prefill-{sequence}");
        let statement = Statement::Dsse {
            payload_type: PAYLOAD_TYPE.to_owned(),
            payload: build_payload(&key, self.prefill.payload_bytes).into(),
        };
        let unix_ms = FIRST_UNIX_MS + sequence;
        let header = RequestHeader {
            id: derive_request_id(group, &key),
            group: group.clone(),
            idempotency_key: Some(key),
            release: None,
            priority: Priority::Normal,
            statement_hash: statement.compute_hash(),
            authorization: RequesterSignature {
                requester_key: PublicKey(std::array::from_fn(|index| index as u8)),
                signature: Signature(rng.random()),
            },
            accepted_at_unix_ms: unix_ms,
            deadline_unix_ms: unix_ms + 3_600_000,
        };
        let outcome = Outcome {
            finished_at_unix_ms: unix_ms + rng.random_range(80..100),
            result: RequestResult::Signed {
                signature: Signature(rng.random()),
                coordinator: self.coordinator.clone(),
                attempt_count: 1,
                attempts: vec![AttemptSummary {
                    start_offset_ms: 0,
                    selected_mask: MemberMask::from_bits(rng.random_range(0..1 << 15)),
                    silent_mask: MemberMask::EMPTY,
                    declined_mask: MemberMask::EMPTY,
                    invalid_mask: MemberMask::EMPTY,
                }],
            },
        };
        let origin = RequestOrigin {
            descriptor_hash: *descriptor_hash,
            call_id: rng.random(),
            token_id: "0".repeat(16),
            caller: Some(self.caller.clone()),
        };
        (Request { header, statement }, origin, outcome)
    }
}
