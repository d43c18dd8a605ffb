//! What each command does to the stored state.

use std::{io, sync::Arc};

use frostproof_protocol::{
    Canonical, EquivocationProof, Evidence, ExclusionBundle, Hash, Name, RequestId,
};
use itertools::Itertools;

use crate::{
    BanRecord, CaseAnswers, CaseKey, CaseRecord, Command, ExclusionRecord, GroupBinding, MemberKey,
    Outcome, RefusalCode, Request, RequestHeader, RequestOrigin, RequestResult, Response,
    StoreEvent, StoreReader, Totals,
    checkpoint::check_command_version,
    keys::{Key, Table},
    running_time::RunningTime,
    segment_writer::SegmentWriter,
    transaction::Transaction,
};

pub(crate) struct Applier<'a> {
    pub(crate) transaction: Transaction<'a>,
    pub(crate) reader: &'a StoreReader,
    pub(crate) segment_writer: &'a mut SegmentWriter,
    pub(crate) totals: Totals,
    pub(crate) command_version: u32,
    pub(crate) running_time: Arc<RunningTime>,
    pub(crate) events: Vec<StoreEvent>,
}

impl Applier<'_> {
    pub(crate) fn apply(&mut self, command: Command) -> io::Result<Response> {
        let is_changed = match command {
            Command::Submit(request) => return self.submit_request(request, None),
            Command::Accept { request, origin } => {
                return self.submit_request(request, Some(origin));
            }
            Command::Authorized {
                token_hash,
                command,
            } => {
                return match self.has_token(&token_hash)? && !self.has_token_expired(&token_hash)? {
                    true => self.apply(*command),
                    false => Ok(Response::Unauthorized),
                };
            }
            Command::UnlessExpired { expiry, command } => {
                return match expiry.has_passed(&self.totals, self.running_time.running_ms) {
                    true => Ok(Response::Unchanged),
                    false => self.apply(*command),
                };
            }
            Command::UnlessRuleReplaced { choice, command } => {
                return match self.has_other_rule(&choice)? {
                    true => self.apply_in_edition(choice.edition_digest, *command),
                    false => self.apply(*command),
                };
            }
            Command::Finish {
                request_id,
                outcome,
            } => self.finish_request(request_id, None, outcome, true)?,
            Command::FinishWithUnconfirmedTime {
                request_id,
                outcome,
            } => self.finish_request(request_id, None, outcome, false)?,
            Command::FinishAt {
                sequence,
                request_id,
                outcome,
            } => self.finish_request(request_id, Some(sequence), outcome, true)?,
            Command::SavePublicShares(record) => return self.save_public_shares(&record),
            Command::SaveEnrollment(enrollment) => return self.save_enrollment(&enrollment),
            Command::OpenCase(record) => self.open_case(record)?,
            Command::SaveAnswers {
                key,
                case_id,
                answers,
            } => self.save_answers(key, case_id, answers)?,
            Command::Exclude {
                key,
                group,
                member,
                bundle,
                unix_ms,
            } => self.exclude_member(key, group, member, bundle, unix_ms)?,
            Command::ImportExclusion {
                accused,
                group,
                member,
                bundle,
                unix_ms,
            } => self.store_exclusion(accused, group, member, bundle, unix_ms)?,
            Command::Ban {
                coordinator,
                proof,
                unix_ms,
            } => self.ban_coordinator(coordinator, proof, unix_ms)?,
            Command::AddToken(record) => self.add_token(record)?,
            Command::ArchiveToken {
                token_hash,
                unix_ms,
            } => self.archive_token(token_hash, unix_ms)?,
            Command::RevokeToken { token_hash } => self.revoke_token(token_hash)?,
            Command::Prune {
                finished_before_unix_ms,
            } => self.prune_requests(
                |_, outcome, _| outcome.finished_at_unix_ms < finished_before_unix_ms,
                false,
            )?,
            Command::PruneAndKeepBindings {
                finished_before_unix_ms,
            } => {
                let unconfirmed_end_sequence = self.read_unconfirmed_end_sequence()?;
                let is_expired = |sequence, outcome: &Outcome, is_time_confirmed| {
                    is_time_confirmed
                        && sequence >= unconfirmed_end_sequence
                        && outcome.finished_at_unix_ms < finished_before_unix_ms
                };
                self.prune_requests(is_expired, true)?
            }
            Command::SetClockConfirmation { is_confirmed } => {
                self.set_clock_confirmation(is_confirmed)?
            }
            Command::PruneBySequence { end_sequence } => {
                self.prune_requests(|sequence, _, _| sequence < end_sequence, true)?
            }
            Command::RaiseCommandVersion(version) => self.raise_command_version(version)?,
            Command::StartRunningTime { local, unix_ms } => {
                self.start_running_time(&local, unix_ms)?
            }
            Command::Tick {
                expected_running_ms,
                elapsed_ms,
                unix_ms,
            } => self.apply_tick(expected_running_ms, elapsed_ms, unix_ms)?,
            Command::StageEdition { id, changes } => return self.stage_edition(id, changes),
            Command::CommitEdition {
                id,
                change_count,
                serial,
                digest,
            } => return self.commit_edition(id, change_count, serial, digest),
            Command::InEdition { digest, command } => {
                return self.apply_in_edition(digest, *command);
            }
            Command::RefusePending { unix_ms } => self.refuse_pending_requests(unix_ms)?,
            Command::AcceptLoss { unix_ms } => self.accept_loss(unix_ms)?,
            Command::WithJob { job, command } => {
                self.save_job(job)?;
                return self.apply(*command);
            }
            Command::MoveToSegments => self.move_indexed_requests()?,
            Command::ReportSpareMembers { unix_ms, reports } => {
                self.report_spare_members(unix_ms, reports)?
            }
            Command::SetRetention(policy) => return self.set_retention(policy),
            Command::PruneExpired {
                end_sequence,
                policy_revision,
            } => self.prune_expired_requests(end_sequence, policy_revision)?,
        };
        Ok(if is_changed {
            Response::Applied
        } else {
            Response::Unchanged
        })
    }

    fn read_unconfirmed_end_sequence(&self) -> io::Result<u64> {
        let key = Table::UnconfirmedEndSequence.get_prefix();
        Ok(self.transaction.read(&key)?.unwrap_or(0))
    }

    fn set_clock_confirmation(&mut self, is_confirmed: bool) -> io::Result<bool> {
        let key = Table::UnconfirmedEndSequence.get_prefix();
        let was_confirmed = self.transaction.read(&key)? != Some(u64::MAX);
        if was_confirmed != is_confirmed {
            let end_sequence = if is_confirmed {
                self.totals.accepted_count
            } else {
                u64::MAX
            };
            self.transaction.put(key, &end_sequence);
        }
        Ok(was_confirmed != is_confirmed)
    }

    fn raise_command_version(&mut self, version: u32) -> io::Result<bool> {
        let is_higher = check_command_version(version)? > self.command_version;
        // Up to version 2, one gateway's clock dated each outcome.
        if self.command_version < 3 && version >= 3 && self.totals.accepted_count > 0 {
            let key = Table::UnconfirmedEndSequence.get_prefix();
            self.transaction.put(key, &self.totals.accepted_count);
        }
        let starts_feed = self.command_version < 4 && version >= 4;
        self.command_version = self.command_version.max(version);
        if starts_feed {
            self.append_earlier_evidence()?;
        }
        Ok(is_higher)
    }

    fn submit_request(
        &mut self,
        request: Arc<Request>,
        origin: Option<RequestOrigin>,
    ) -> io::Result<Response> {
        let header = &request.header;
        if let Some(stored) = self.find_stored_request(&header.id)? {
            let is_same =
                stored.statement_hash == header.statement_hash && stored.group == header.group;
            return Ok(if is_same {
                Response::Unchanged
            } else {
                Response::Conflict
            });
        }
        if let Some(origin) = &origin
            && self.bind_group(&header.group, origin.descriptor_hash)? != origin.descriptor_hash
        {
            return Ok(Response::Conflict);
        }
        let sequence = self.totals.accepted_count;
        self.totals.accepted_count += 1;
        self.store_request(sequence, &request, origin.as_ref());
        self.events.push(StoreEvent::Accepted {
            sequence,
            request,
            origin,
        });
        Ok(Response::Applied)
    }

    /// Binds `group` to `descriptor_hash` unless it is bound, and returns the hash that it is bound to.
    fn bind_group(&mut self, group: &Name, descriptor_hash: Hash) -> io::Result<Hash> {
        if let Some(GroupBinding::Descriptor(bound_hash)) = self.reader.get_group_binding(group) {
            return Ok(bound_hash);
        }
        let key = build_binding_key(group);
        if let Some((_, bound_hash)) = self.transaction.read::<(Name, Hash)>(&key)? {
            return Ok(bound_hash);
        }
        self.transaction.put(key, &(group, descriptor_hash));
        Ok(descriptor_hash)
    }

    fn finish_request(
        &mut self,
        request_id: RequestId,
        expected_sequence: Option<u64>,
        outcome: Outcome,
        is_time_confirmed: bool,
    ) -> io::Result<bool> {
        let is_expected =
            |sequence: &u64| expected_sequence.is_none_or(|expected| expected == *sequence);
        let Some(sequence) = self.find_pending_sequence(&request_id)?.filter(is_expected) else {
            return Ok(false);
        };
        if !is_time_confirmed
            && self.segment_writer.is_indexed(sequence)
            && sequence >= self.read_unconfirmed_end_sequence()?
        {
            let key = Table::UnconfirmedFinishTime.build_sequence_key(sequence);
            self.transaction.put(key, &());
        }
        match outcome.result {
            RequestResult::Signed { .. } => self.totals.signed_count += 1,
            RequestResult::Refused { .. } => self.totals.refused_count += 1,
        }
        let outcome = Arc::new(outcome);
        self.store_outcome(sequence, &outcome)?;
        self.events.push(StoreEvent::Finished {
            request_id,
            outcome,
        });
        Ok(true)
    }

    pub(crate) fn refuse_pending_requests(&mut self, unix_ms: u64) -> io::Result<bool> {
        if self.command_version < 4 {
            return Ok(false);
        }
        let detail = "the request was pending in the data that remained after a loss, and may have been cancelled or signed later";
        self.refuse_selected_requests(unix_ms, RefusalCode::Restored, detail, |_| true)
    }

    pub(crate) fn refuse_selected_requests(
        &mut self,
        unix_ms: u64,
        code: RefusalCode,
        detail: &str,
        is_selected: impl Fn(&RequestHeader) -> bool,
    ) -> io::Result<bool> {
        // The working set holds the state before this batch.
        let working_set = self.reader.lock();
        let earlier_requests =
            (working_set.pending.values()).map(|pending| (pending.sequence, &pending.request));
        let new_requests = self.events.iter().filter_map(|event| match event {
            StoreEvent::Accepted {
                sequence, request, ..
            } => Some((*sequence, request)),
            _ => None,
        });
        let requests = (earlier_requests.chain(new_requests))
            .filter(|(_, request)| is_selected(&request.header))
            .map(|(sequence, request)| (sequence, request.clone()))
            .sorted_by_key(|(sequence, _)| *sequence);
        drop(working_set);
        let mut is_changed = false;
        for (sequence, request) in requests {
            let outcome = Outcome {
                finished_at_unix_ms: unix_ms.max(request.header.accepted_at_unix_ms),
                result: RequestResult::Refused {
                    code,
                    detail: detail.to_owned(),
                },
            };
            is_changed |= self.finish_request(request.header.id, Some(sequence), outcome, true)?;
        }
        Ok(is_changed)
    }

    fn open_case(&mut self, record: Arc<CaseRecord>) -> io::Result<bool> {
        let case_key = Table::Case.build_key(&record.key);
        if self.transaction.contains(&case_key)?
            || self
                .transaction
                .contains(&Table::Exclusion.build_key(&record.key.accused))?
            || self
                .transaction
                .contains(&Table::Ban.build_key(&record.key.coordinator_key))?
        {
            return Ok(false);
        }
        self.totals.evidence_bytes += self.transaction.put(case_key, &record);
        self.events.push(StoreEvent::CaseOpened(record));
        Ok(true)
    }

    fn save_answers(
        &mut self,
        key: CaseKey,
        case_id: Hash,
        answers: CaseAnswers,
    ) -> io::Result<bool> {
        let case_key = Table::Case.build_key(&key);
        // The working set holds the state before this batch, and a stored case may be large.
        let record = match self.transaction.is_changed(&case_key) {
            true => self.transaction.read(&case_key)?,
            false => self.reader.get_open_case(&key),
        };
        if record.is_none_or(|record| record.case_id != case_id) {
            return Ok(false);
        }
        let answers_key = Table::CaseAnswers.build_key(&key);
        let stored: CaseAnswers = self.transaction.read(&answers_key)?.unwrap_or_default();
        let merged = CaseAnswers {
            accusations: (stored.accusations.iter().chain(&answers.accusations))
                .unique_by(|accusation| accusation.body.accuser)
                .copied()
                .collect(),
            answered_mask: stored.answered_mask | answers.answered_mask,
        };
        let is_changed = merged != stored;
        if is_changed {
            self.transaction.put(answers_key, &merged);
            (self.events).push(StoreEvent::AnswersSaved(key, Arc::new(merged)));
        }
        Ok(is_changed)
    }

    fn close_cases(
        &mut self,
        prefix: Key,
        is_selected: impl Fn(&CaseRecord) -> bool,
    ) -> io::Result<bool> {
        let mut records: Vec<CaseRecord> = self.transaction.read_prefix(prefix)?;
        records.retain(is_selected);
        for record in &records {
            self.transaction.delete(Table::Case.build_key(&record.key));
            let answers_key = Table::CaseAnswers.build_key(&record.key);
            if self.transaction.contains(&answers_key)? {
                self.transaction.delete(answers_key);
            }
            self.totals.evidence_bytes -= borsh::object_length(record)? as u64;
            self.events.push(StoreEvent::CaseClosed(record.key));
        }
        Ok(!records.is_empty())
    }

    fn exclude_member(
        &mut self,
        key: CaseKey,
        group: Name,
        member: Name,
        bundle: Box<ExclusionBundle>,
        unix_ms: u64,
    ) -> io::Result<bool> {
        let record: Option<CaseRecord> = self.transaction.read(&Table::Case.build_key(&key))?;
        if record.is_none_or(|record| record.case.proof != bundle.proof) {
            return Ok(false);
        }
        self.store_exclusion(key.accused, group, member, bundle, unix_ms)
    }

    fn store_exclusion(
        &mut self,
        key: MemberKey,
        group: Name,
        member: Name,
        bundle: Box<ExclusionBundle>,
        unix_ms: u64,
    ) -> io::Result<bool> {
        let exclusion_key = Table::Exclusion.build_key(&key);
        if self.transaction.contains(&exclusion_key)? {
            return Ok(false);
        }
        let (ordinal, evidence_id) = self.store_evidence(&Evidence::Exclusion(bundle));
        let record = ExclusionRecord {
            key,
            group,
            member,
            evidence_id,
            excluded_at_unix_ms: unix_ms,
        };
        self.transaction.put(exclusion_key, &(ordinal, &record));
        self.append_event((&record).into())?;
        self.events.push(StoreEvent::Excluded(record));
        self.close_cases(Table::Case.build_key(&key), |_| true)?;
        Ok(true)
    }

    fn ban_coordinator(
        &mut self,
        coordinator: Name,
        proof: Box<EquivocationProof>,
        unix_ms: u64,
    ) -> io::Result<bool> {
        let round_id = proof.first.body.round_id;
        let ban_key = Table::Ban.build_key(&round_id.coordinator_key);
        let is_new = !self.transaction.contains(&ban_key)?;
        if is_new {
            let (ordinal, evidence_id) = self.store_evidence(&Evidence::Equivocation(proof));
            let record = BanRecord {
                coordinator_key: round_id.coordinator_key,
                coordinator,
                evidence_id,
                banned_at_unix_ms: unix_ms,
            };
            self.transaction.put(ban_key, &(ordinal, &record));
            self.append_event((&record).into())?;
            self.events.push(StoreEvent::Banned(record));
        }
        // Any round of this coordinator may have a second header whose holder is slow or has crashed
        // (P6). At version 1 the result must equal that of release 0.1.0.
        let dismisses_all = self.command_version >= 2;
        let has_closed = self.close_cases(Table::Case.get_prefix(), |record| {
            record.case.header.body.round_id == round_id
                || dismisses_all && record.key.coordinator_key == round_id.coordinator_key
        })?;
        Ok(is_new || has_closed)
    }

    fn store_evidence(&mut self, evidence: &Evidence) -> (u64, Hash) {
        let evidence_id = evidence.compute_hash();
        self.totals.evidence_bytes += self
            .transaction
            .put(Table::Evidence.build_key(&evidence_id), evidence);
        self.totals.evidence_count += 1;
        (self.totals.evidence_count, evidence_id)
    }
}

pub(crate) fn build_binding_key(group: &Name) -> Key {
    Table::GroupBinding.build_key(&Hash::digest(group.as_bytes()))
}
