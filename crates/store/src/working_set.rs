//! The part of the stored state that is kept in memory. Its size does not depend on the number of
//! finished requests (D3).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use foldhash::HashMap;
use frostproof_protocol::{Hash, MemberMask, Name, Priority, PublicKey, RequestId};
use smallvec::SmallVec;
use tokio::sync::{mpsc, watch};

use crate::{
    BanRecord, CaseAnswers, CaseKey, CaseRecord, EditionHead, ExclusionRecord, GroupBinding,
    LoadTable, Outcome, Request, RequestOrigin, RetentionPolicy, StoredJob, TokenRecord,
    TokenScope, Totals,
    activity::Activity,
    backend::{Backend, Order},
    enrollments::EnrollmentCache,
    group_binding::load_group_bindings,
    keys::{Table, parse_sequence},
    outcome_watch::OutcomeWaiter,
    publisher_index::PublisherIndex,
    recent_requests::{RecentRequest, RecentRequests},
    running_time::RunningTime,
    transaction::Transaction,
};

/// One change of the stored state, in log order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreEvent {
    Accepted {
        sequence: u64,
        request: Arc<Request>,
        origin: Option<RequestOrigin>,
    },
    Finished {
        request_id: RequestId,
        outcome: Arc<Outcome>,
    },
    CaseOpened(Arc<CaseRecord>),
    /// With all stored answers of the case.
    AnswersSaved(CaseKey, Arc<CaseAnswers>),
    CaseClosed(CaseKey),
    Excluded(ExclusionRecord),
    Banned(BanRecord),
    TokenAdded(Arc<TokenRecord>),
    TokenRevoked(Hash),
    /// With the running time at which the token expires.
    TokenStarted(Hash, u64),
    Ticked {
        running_ms: u64,
        /// `None` in a subscription's initial events.
        leader_unix_ms: Option<u64>,
    },
    RetentionSet(Arc<RetentionPolicy>),
    JobSaved(StoredJob),
    JobExpired(PublicKey),
}

/// The current state as events, and every later event.
pub struct Subscription {
    /// Bans, exclusions, open cases, jobs, pending requests and the running time, in that order.
    pub initial_events: Vec<StoreEvent>,
    /// Closes when a snapshot replaces the state. Admission control bounds its length: a request
    /// stays pending until the subscriber has handled its `Accepted` event.
    pub events: mpsc::UnboundedReceiver<StoreEvent>,
}

pub(crate) struct PendingRequest {
    pub(crate) sequence: u64,
    pub(crate) request: Arc<Request>,
    pub(crate) origin: Option<RequestOrigin>,
    pub(crate) waiters: SmallVec<[OutcomeWaiter; 1]>,
}

#[derive(Default)]
pub(crate) struct WorkingSet {
    pub(crate) totals: Totals,
    pub(crate) command_version: u32,
    pub(crate) pending: HashMap<RequestId, PendingRequest>,
    pub(crate) pending_order: BTreeMap<u64, RequestId>,
    /// The sequences of `pending_order` that are not backfill.
    pub(crate) live_sequences: BTreeSet<u64>,
    pub(crate) loads: LoadTable,
    pub(crate) enrollments: EnrollmentCache,
    pub(crate) group_bindings: HashMap<Name, GroupBinding>,
    pub(crate) cases: BTreeMap<CaseKey, Arc<CaseRecord>>,
    pub(crate) case_answers: HashMap<CaseKey, Arc<CaseAnswers>>,
    pub(crate) exclusions: Vec<ExclusionRecord>,
    pub(crate) excluded_masks: HashMap<Hash, MemberMask>,
    pub(crate) bans: Vec<BanRecord>,
    pub(crate) tokens: HashMap<Hash, Arc<TokenRecord>>,
    pub(crate) jobs: BTreeMap<PublicKey, StoredJob>,
    pub(crate) publishers: PublisherIndex,
    pub(crate) publisher_change_count: u64,
    /// Those with a lifetime that no tick has started yet.
    pub(crate) unstarted_tokens: HashMap<Hash, Arc<TokenRecord>>,
    /// In running time.
    pub(crate) token_expiries: HashMap<Hash, u64>,
    pub(crate) running_time: Arc<RunningTime>,
    pub(crate) retention_policy: Arc<RetentionPolicy>,
    pub(crate) edition_head: watch::Sender<Option<EditionHead>>,
    pub(crate) activity: Activity,
    /// The writer takes these, and wakes their waiters and frees their payloads outside the lock.
    pub(crate) finished: Vec<(PendingRequest, Arc<Outcome>)>,
    subscriber: Option<mpsc::UnboundedSender<StoreEvent>>,
}

impl WorkingSet {
    /// `first_pending_sequence` lets the scan skip the tombstones of finished requests.
    pub(crate) fn load(
        backend: &dyn Backend,
        totals: Totals,
        first_pending_sequence: u64,
        recent: &RecentRequests,
    ) -> io::Result<Self> {
        let reader = Transaction::new(backend);
        let mut working_set = Self {
            totals,
            activity: Activity::new(&totals),
            group_bindings: load_group_bindings(backend, &totals)?,
            edition_head: watch::Sender::new(reader.read(&Table::EditionHead.get_prefix())?),
            running_time: Arc::new(RunningTime::load(&reader)?),
            retention_policy: (reader.read(&Table::RetentionPolicy.get_prefix())?)
                .unwrap_or_default(),
            ..Self::default()
        };

        let range = Table::Pending.build_sequence_key(first_pending_sequence)
            ..Table::Pending.build_sequence_key(u64::MAX);
        let indexed_requests = backend.scan(range, Order::Ascending).map(|entry| {
            let sequence = parse_sequence(&entry?.0);
            io::Result::Ok((sequence, RecentRequest::load(&reader, sequence)?))
        });
        let later_requests = (recent.by_sequence.iter())
            .filter(|(_, request)| request.outcome.is_none())
            .map(|(sequence, request)| Ok((*sequence, request.clone())));
        for entry in indexed_requests.chain(later_requests) {
            let (sequence, pending) = entry?;
            working_set.handle_event(StoreEvent::Accepted {
                sequence,
                request: pending.request,
                origin: pending.origin.as_deref().cloned(),
            });
        }

        let mut exclusions: Vec<(u64, ExclusionRecord)> =
            reader.read_prefix(Table::Exclusion.get_prefix())?;
        exclusions.sort_by_key(|(ordinal, _)| *ordinal);
        let mut bans: Vec<(u64, BanRecord)> = reader.read_prefix(Table::Ban.get_prefix())?;
        bans.sort_by_key(|(ordinal, _)| *ordinal);
        let cases: Vec<Arc<CaseRecord>> = reader.read_prefix(Table::Case.get_prefix())?;
        for key in cases.iter().map(|record| record.key) {
            if let Some(answers) = reader.read(&Table::CaseAnswers.build_key(&key))? {
                working_set.case_answers.insert(key, answers);
            }
        }
        let tokens: Vec<Option<Arc<TokenRecord>>> =
            reader.read_prefix(Table::Token.get_prefix())?;
        // A restore or a snapshot brings tokens whose addition this gateway has not logged.
        for token in (tokens.iter().flatten()).filter(|token| token.scope == TokenScope::Admin) {
            tracing::info!(token_id = token.id, name = ?token.name, "loaded an admin token");
        }
        let expiries: Vec<(Hash, u64)> = reader.read_prefix(Table::TokenExpiry.get_prefix())?;
        let jobs = reader.read_prefix(Table::Job.get_prefix())?;
        exclusions
            .into_iter()
            .map(|(_, record)| StoreEvent::Excluded(record))
            .chain(
                bans.into_iter()
                    .map(|(_, record)| StoreEvent::Banned(record)),
            )
            .chain(cases.into_iter().map(StoreEvent::CaseOpened))
            .chain(jobs.into_iter().map(StoreEvent::JobSaved))
            .chain(tokens.into_iter().flatten().map(StoreEvent::TokenAdded))
            .chain((expiries.into_iter()).map(|(hash, ms)| StoreEvent::TokenStarted(hash, ms)))
            .for_each(|event| working_set.handle_event(event));
        Ok(working_set)
    }

    /// Replaces any earlier subscriber.
    pub(crate) fn subscribe(&mut self) -> Subscription {
        let (sender, events) = mpsc::unbounded_channel();
        self.subscriber = Some(sender);
        let requests = self
            .pending_order
            .iter()
            .map(|(&sequence, id)| StoreEvent::Accepted {
                sequence,
                request: self.pending[id].request.clone(),
                origin: self.pending[id].origin.clone(),
            });
        let running_ms = self.running_time.running_ms;
        let initial_events = (self.bans.iter().cloned().map(StoreEvent::Banned))
            .chain(self.exclusions.iter().cloned().map(StoreEvent::Excluded))
            .chain(self.cases.values().cloned().map(StoreEvent::CaseOpened))
            .chain(self.jobs.values().cloned().map(StoreEvent::JobSaved))
            .chain(requests)
            .chain((running_ms > 0).then_some(StoreEvent::Ticked {
                running_ms,
                leader_unix_ms: None,
            }))
            .collect();
        Subscription {
            initial_events,
            events,
        }
    }

    pub(crate) fn handle_event(&mut self, event: StoreEvent) {
        self.subscriber
            .take_if(|subscriber| subscriber.send(event.clone()).is_err());
        match event {
            StoreEvent::Accepted {
                sequence,
                request,
                origin,
            } => {
                let binding = GroupBinding::from_request(&request.header, origin.as_ref());
                match self.group_bindings.get_mut(&request.header.group) {
                    Some(bound) if origin.is_some() => *bound = binding,
                    Some(_) => {}
                    None => {
                        (self.group_bindings).insert(request.header.group.clone(), binding);
                    }
                }
                let Request { header, statement } = &*request;
                self.loads
                    .add_request(&header.group, header.priority, statement.get_size_bytes());
                self.pending_order.insert(sequence, request.header.id);
                if header.priority == Priority::Normal {
                    self.live_sequences.insert(sequence);
                }
                self.pending.insert(
                    request.header.id,
                    PendingRequest {
                        sequence,
                        request,
                        origin,
                        waiters: SmallVec::new(),
                    },
                );
            }
            StoreEvent::Finished {
                request_id,
                outcome,
            } => {
                let pending = self
                    .pending
                    .remove(&request_id)
                    .expect("only a pending request finishes");
                self.pending_order.remove(&pending.sequence);
                self.live_sequences.remove(&pending.sequence);
                let Request { header, statement } = &*pending.request;
                self.loads.remove_request(
                    &header.group,
                    header.priority,
                    statement.get_size_bytes(),
                );
                self.activity
                    .record_outcome(&pending.request.header, &outcome);
                self.finished.push((pending, outcome));
            }
            StoreEvent::CaseOpened(record) => {
                self.cases.insert(record.key, record);
            }
            StoreEvent::AnswersSaved(key, answers) => {
                self.case_answers.insert(key, answers);
            }
            StoreEvent::CaseClosed(key) => {
                self.case_answers.remove(&key);
                self.cases.remove(&key);
            }
            StoreEvent::Excluded(record) => {
                (self
                    .excluded_masks
                    .entry(record.key.descriptor_hash)
                    .or_default())
                .insert(record.key.member);
                self.exclusions.push(record);
            }
            StoreEvent::Banned(record) => self.bans.push(record),
            StoreEvent::TokenAdded(record) => {
                if record.limits.expires_at_unix_ms.is_some() {
                    (self.unstarted_tokens).insert(record.token_hash, record.clone());
                }
                self.publishers.add_record(&record);
                self.publisher_change_count += u64::from(record.scope.get_rule().is_some());
                self.tokens.insert(record.token_hash, record);
            }
            StoreEvent::TokenRevoked(token_hash) => {
                if let Some(record) = self.tokens.remove(&token_hash) {
                    self.publishers.remove_record(&record);
                    self.publisher_change_count += u64::from(record.scope.get_rule().is_some());
                }
                self.unstarted_tokens.remove(&token_hash);
            }
            StoreEvent::TokenStarted(token_hash, expiry_ms) => {
                self.unstarted_tokens.remove(&token_hash);
                self.token_expiries.insert(token_hash, expiry_ms);
            }
            StoreEvent::Ticked { .. } => {}
            StoreEvent::JobSaved(job) => drop(self.jobs.insert(job.record.token.job_key, job)),
            StoreEvent::JobExpired(key) => drop(self.jobs.remove(&key)),
            StoreEvent::RetentionSet(policy) => self.retention_policy = policy,
        }
    }

    pub(crate) fn get_first_pending_sequence(&self) -> u64 {
        self.pending_order
            .keys()
            .next()
            .copied()
            .unwrap_or(self.totals.accepted_count)
    }
}
