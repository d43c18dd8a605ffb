//! The commands of the replicated log. Each is idempotent, because one may be committed twice.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{
    Enrollment, EquivocationProof, ExclusionBundle, Hash, Name, RequestId, Signed,
};

use crate::{
    CaseAnswers, CaseKey, CaseRecord, JobRecord, LocalRunningTime, MemberKey, Outcome,
    PublicSharesRecord, PublicationId, RecordChange, Request, RequestOrigin, RetentionPolicy,
    RuleChoice, SpareReport, StoreReader, TokenRecord, Totals, keys::encode_value,
};

/// The newest command version. Version 1 ends with [`Command::Prune`], and version 2 with
/// [`Command::SaveEnrollment`]. Propose a variant only once
/// [`StoreReader::get_command_version`] has reached its version.
pub const COMMAND_VERSION: u32 = frostproof_replication::FEATURE_VERSION;
/// The command version of [`Command::FinishAt`].
pub const FINISH_AT_COMMAND_VERSION: u32 = 4;
/// The command version of [`Command::UnlessExpired`] and [`Command::UnlessRuleReplaced`].
pub const EXPIRY_COMMAND_VERSION: u32 = 5;

/// The variant index is the format version of a log entry: add variants, never change one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    Submit(Arc<Request>),
    /// The first outcome of a request wins.
    Finish {
        request_id: RequestId,
        outcome: Outcome,
    },
    /// Ignored if the accused is excluded, the key has a case, or `key.coordinator_key` is banned. Gateways
    /// put a hash in that field, which no ban matches, so that a ban of another round hides no cheater.
    OpenCase(Arc<CaseRecord>),
    /// Ignored unless the case is still open. Closes all cases of the accused in that group.
    Exclude {
        key: CaseKey,
        group: Name,
        member: Name,
        bundle: Box<ExclusionBundle>,
        unix_ms: u64,
    },
    /// Keeps the first proof for each coordinator, and dismisses its cases: at command version 1,
    /// only those of the proof's round.
    Ban {
        coordinator: Name,
        proof: Box<EquivocationProof>,
        unix_ms: u64,
    },
    /// Ignored if that token was ever added.
    AddToken(TokenRecord),
    RevokeToken {
        token_hash: Hash,
    },
    /// Deletes a bounded number of the oldest requests, while they finished before the cutoff.
    Prune {
        finished_before_unix_ms: u64,
    },
    /// Records that every gateway knows this command version. The version never decreases.
    /// `PruneAndKeepBindings` stops at a request that was accepted below version 3.
    RaiseCommandVersion(u32),
    /// Replaces `Submit`. The first one of a group binds its id to `origin.descriptor_hash` forever.
    Accept {
        request: Arc<Request>,
        origin: RequestOrigin,
    },
    /// Like `Exclude`, for a verified bundle that has no case. Ignored if the member is excluded.
    ImportExclusion {
        accused: MemberKey,
        group: Name,
        member: Name,
        bundle: Box<ExclusionBundle>,
        unix_ms: u64,
    },
    /// Applies `command` only if the token is neither revoked nor past its running time at this index.
    Authorized {
        token_hash: Hash,
        command: Box<Command>,
    },
    /// Conflicts unless it was received after the signer's stored record.
    SavePublicShares(PublicSharesRecord),
    /// Conflicts if it omits a descriptor of the signer's stored enrollment, which evidence may need.
    SaveEnrollment(Box<Signed<Enrollment>>),
    /// Replaces `Prune`. A request of command version 1 still binds its group after its deletion.
    PruneAndKeepBindings {
        finished_before_unix_ms: u64,
    },
    /// Like `PruneAndKeepBindings`, for the finished requests below a sequence, whatever their times.
    PruneBySequence {
        end_sequence: u64,
    },
    /// Records whether several clocks date the outcomes from now on. `PruneAndKeepBindings` stops at
    /// a request that was accepted before they did.
    SetClockConfirmation {
        is_confirmed: bool,
    },
    /// Adds to the stored answers. Ignored unless that case is open.
    SaveAnswers {
        key: CaseKey,
        case_id: Hash,
        answers: CaseAnswers,
    },
    /// Like `Finish`, for an outcome that one clock alone has dated. `PruneAndKeepBindings` stops
    /// at its request.
    FinishWithUnconfirmedTime {
        request_id: RequestId,
        outcome: Outcome,
    },
    /// Starts the running time, once, from that of the proposer. A token of an earlier release gets
    /// the lifetime that it has left at `unix_ms`. This and the later variants need version 4.
    StartRunningTime {
        local: LocalRunningTime,
        unix_ms: u64,
    },
    /// Advances the running time if it is `expected_running_ms`. `unix_ms` is only for monitoring.
    Tick {
        expected_running_ms: u64,
        elapsed_ms: u64,
        unix_ms: u64,
    },
    /// Conflicts unless its revision follows that of the stored policy.
    SetRetention(RetentionPolicy),
    /// Like `PruneBySequence`, and keeps a tombstone of each refused request. Ignored if the
    /// retention policy has changed.
    PruneExpired {
        end_sequence: u64,
        policy_revision: u64,
    },
    /// Stores records for `CommitEdition`. Conflicts unless `id` is for the next revision.
    StageEdition {
        id: PublicationId,
        changes: Vec<RecordChange>,
    },
    /// Conflicts unless `id` is for the next revision and all its changes are staged, and so also if
    /// it is repeated. Discards the changes of other publications.
    CommitEdition {
        id: PublicationId,
        change_count: u64,
        serial: u64,
        digest: Hash,
    },
    /// Applies `command`, which follows from the edition with `digest`, only if that is the committed
    /// one at this index of the log. Conflicts otherwise.
    InEdition {
        digest: Hash,
        command: Box<Command>,
    },
    /// Replaces `RevokeToken`, and keeps the record, so that the token's requests can be attributed.
    ArchiveToken {
        token_hash: Hash,
        unix_ms: u64,
    },
    /// Refuses each pending request as `restored`, since a lost entry may have cancelled it. No
    /// outcome is dated before its request's acceptance. Ignored below version 4. It is not
    /// idempotent, so it was never proposed: release 0.4.0 applied it where later ones apply `AcceptLoss`.
    RefusePending {
        unix_ms: u64,
    },
    /// Replaces `Finish`. Ignored unless the request has this sequence: retention frees an id for
    /// another statement, and a proposal can be delayed for any time.
    FinishAt {
        sequence: u64,
        request_id: RequestId,
        outcome: Outcome,
    },
    /// Moves a bounded number of the oldest requests of earlier versions into segments, if they are
    /// finished. It changes no answer, so it may be repeated.
    MoveToSegments,
    /// Stores the job whose key authorizes the request of `command`, and applies that.
    WithJob {
        job: Arc<JobRecord>,
        command: Box<Command>,
    },
    /// Adds the changes of each report to the event feed, unless its group's mask has changed.
    ReportSpareMembers {
        unix_ms: u64,
        reports: Vec<SpareReport>,
    },
    /// Applies `command` unless `expiry` has passed. Needs version 5.
    UnlessExpired {
        expiry: CommandExpiry,
        command: Box<Command>,
    },
    /// Like `RefusePending`, and from version 5 also revokes every token and publisher, and keeps requests
    /// forever. `None` stands for the time of the last tick. It is never proposed either.
    AcceptLoss {
        unix_ms: Option<u64>,
    },
    /// Applies `command`, which may store a job under `choice`. Conflicts if that job is stored under
    /// another rule, and the edition of `choice` is not the committed one. Needs version 5.
    UnlessRuleReplaced {
        choice: Box<RuleChoice>,
        command: Box<Command>,
    },
}

/// A stored request or job makes a second copy of its command ineffective, but only until it is
/// deleted. A command must therefore expire before the deletion of anything that it can have stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommandExpiry {
    /// The command expires when retention deletes the request at this sequence.
    pub sequence: u64,
    /// It also expires when the running time reaches this value.
    pub running_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Applied,
    /// The command changed nothing. For `Submit`, the same request is already stored.
    Unchanged,
    /// The request id of a `Submit` is stored with another statement, or its group is bound to
    /// another descriptor.
    Conflict,
    /// The token of an `Authorized` is revoked or has expired.
    Unauthorized,
}

impl Command {
    pub fn require_token(self, token_hash: Hash) -> Self {
        Self::Authorized {
            token_hash,
            command: Box::new(self),
        }
    }

    /// Adds the conditions of a command that stores a request or a job, as far as `command_version` has them.
    /// `choice` is set if a job has authorized the request.
    pub fn guard_submission(
        self,
        expiry: CommandExpiry,
        choice: Option<RuleChoice>,
        command_version: u32,
    ) -> Self {
        let has_expiry = command_version >= EXPIRY_COMMAND_VERSION;
        let command = match choice {
            Some(choice) if has_expiry => Self::UnlessRuleReplaced {
                choice: Box::new(choice),
                command: Box::new(self),
            },
            Some(choice) => Self::InEdition {
                digest: choice.edition_digest,
                command: Box::new(self),
            },
            None => self,
        };
        match has_expiry {
            true => Self::UnlessExpired {
                expiry,
                command: Box::new(command),
            },
            false => command,
        }
    }

    /// Returns a command that stores `job` and changes no request.
    pub fn from_job(job: Arc<JobRecord>) -> Self {
        let empty_tick = Self::Tick {
            expected_running_ms: 0,
            elapsed_ms: 0,
            unix_ms: 0,
        };
        Self::WithJob {
            job,
            command: Box::new(empty_tick),
        }
    }

    pub fn encode(&self) -> Bytes {
        encode_value(self)
    }
}

impl StoreReader {
    /// Returns the expiry of a command that stores a request of `job`. Call it before looking for
    /// a stored request with the same id.
    pub fn create_command_expiry(&self, job: Option<&JobRecord>) -> CommandExpiry {
        let working_set = self.lock();
        let running_ms = working_set.running_time.running_ms;
        CommandExpiry {
            // A request that is pending or not yet stored has at least this sequence.
            sequence: working_set.get_first_pending_sequence(),
            running_ms: job.map(|job| running_ms.saturating_add(job.lifetime_ms)),
        }
    }
}

impl CommandExpiry {
    pub fn has_passed(&self, totals: &Totals, running_ms: u64) -> bool {
        totals.pruned_count > self.sequence
            || (self.running_ms).is_some_and(|end_ms| end_ms <= running_ms)
    }
}

impl Response {
    pub fn encode(self) -> Bytes {
        /// The encoding is the variant's index, so it needs no allocation.
        static INDEXES: [u8; 4] = [0, 1, 2, 3];
        Bytes::from_static(std::slice::from_ref(&INDEXES[self as usize]))
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        borsh::from_slice(bytes)
    }
}
