//! The healed phase, and the decision whether a seed passed.

use std::time::Duration;

use frostproof_evidence::encode_bundle_json;
use frostproof_protocol::{Hash, MemberMask};
use frostproof_store::Command;

use super::{
    clients::convert_status,
    simulation::{Simulation, to_unix_ms},
};
use crate::check::{
    CheckReport, FinalState, NodeRecords, RunHistory, StoredBan, StoredExclusion, check_history,
};

/// Exceeds the intervals at which headers, transcripts and cases are first sent again.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The idle timeout of a half-open link is 80 s, and the longest resend interval 60 s.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);

impl Simulation {
    /// Passes at the first check that finds nothing unfinished.
    pub fn run_until_verdict(&mut self) -> Result<(), String> {
        self.run_until(
            self.plan.heal_time + Duration::from_millis(self.plan.max_fault_duration_ms),
        )?;
        let mut deadline = self.now + CONVERGENCE_TIMEOUT;
        loop {
            self.run_until(self.now + CHECK_INTERVAL)?;
            if !self.network.severed_routes.is_empty() && !self.has_unfinished_client() {
                // The promises about blame need more than t members, so they are checked without it.
                self.network.severed_routes.clear();
                deadline = self.now + CONVERGENCE_TIMEOUT;
                continue;
            }
            if let Some(description) = self.clients.wrong_answer.take() {
                return Err(description);
            }
            let unfinished_work = self.find_unfinished_work();
            let is_overdue = self.now >= deadline;
            if unfinished_work.is_some() && !is_overdue {
                continue;
            }
            self.conditions.delivery_exceptions = self.list_delivery_exceptions();
            let history = self.collect_history();
            let report = check_history(&history);
            if report.has_safety_violation() || is_overdue && !report.is_passed() {
                return Err(describe_violations(&report));
            }
            if let Some(description) = unfinished_work {
                return Err(format!("{description} after {CONVERGENCE_TIMEOUT:?}"));
            }
            if report.is_passed() {
                self.count_checks(&report);
                self.check_objections()?;
                return self.check_results(&history.final_state);
            }
        }
    }

    /// Decides the promises that unfinished work cannot break.
    pub fn check_safety(&mut self) -> Result<(), String> {
        let report = check_history(&self.collect_history());
        self.count_checks(&report);
        match report.has_safety_violation() {
            true => Err(describe_violations(&report)),
            false => Ok(()),
        }
    }

    fn has_unfinished_client(&self) -> bool {
        (self.clients.requests.iter()).any(|request| !request.is_finished)
    }

    fn find_unfinished_work(&self) -> Option<&'static str> {
        if self.has_unfinished_client() {
            Some("a client has no result")
        } else if self.has_decidable_case() {
            Some("a case is open")
        } else {
            (self.network.has_half_open_socket()).then_some("a link is half-open")
        }
    }

    /// A banned coordinator's case may stay open only for members that have never answered it, and whose
    /// behaviors let them ignore it (P6).
    fn has_decidable_case(&self) -> bool {
        let reader = self.log.get_reader();
        let is_banned = |key| {
            reader
                .list_bans()
                .iter()
                .any(|ban| ban.coordinator_key == key)
        };
        let mut open_cases = self
            .log
            .commands
            .iter()
            .filter_map(|command| match command {
                Command::OpenCase(record) => reader.get_open_case(&record.key),
                _ => None,
            });
        open_cases.any(|record| {
            let accused = record.key.accused;
            let group = (self.manifest.get_group_by_hash(&accused.descriptor_hash))
                .expect("a case belongs to a group");
            let answers = reader.get_case_answers(&record.key);
            let settled_mask = answers.answered_mask
                | reader.get_excluded_mask(&accused.descriptor_hash)
                | MemberMask::from_member(accused.member);
            let missing_names = Vec::from_iter(
                (group.member_names.iter().enumerate())
                    .filter_map(|(index, name)| (!settled_mask.contains(index)).then_some(name)),
            );
            !is_banned(record.case.header.body.round_id.coordinator_key)
                || missing_names.is_empty()
                || (missing_names.iter()).any(|name| self.conditions.is_answering_cases(name))
        })
    }

    /// The history checker accepts any explicit refusal. Here the correct results are known.
    fn check_results(&self, final_state: &FinalState) -> Result<(), String> {
        for (client, stored) in self.clients.requests.iter().zip(&final_state.requests) {
            if !client.is_result_expected(stored) {
                return Err(format!(
                    "key {} has the unexpected result {stored:?}",
                    client.key
                ));
            }
        }
        Ok(())
    }

    fn count_checks(&mut self, report: &CheckReport) {
        for (promise, result) in &report.promises {
            (self.counters).add(&format!("checked: {promise:?}"), result.checked_count);
        }
        for (name, count) in &report.notes {
            self.counters.add(&format!("note: {name}"), *count);
        }
    }

    fn collect_history(&self) -> RunHistory {
        let reader = self.log.get_reader();
        let read_evidence = |evidence_id: &Hash| {
            let evidence = reader
                .get_evidence(evidence_id)
                .expect("memory does not fail");
            let bundle_json = evidence.as_ref().map(encode_bundle_json);
            let unix_ms = to_unix_ms(self.log.evidence_commit_times[evidence_id]);
            (unix_ms, bundle_json.unwrap_or_default())
        };
        let requests = self.clients.requests.iter().filter_map(|client| {
            let status = reader.get_request(&client.id);
            status
                .expect("memory does not fail")
                .map(|status| convert_status(status.header, status.outcome))
        });
        let exclusions = reader.read_exclusions(<[_]>::to_vec).into_iter();
        let exclusions = exclusions.map(|record| {
            let (unix_ms, bundle_json) = read_evidence(&record.evidence_id);
            StoredExclusion {
                group: record.group,
                member: record.member,
                unix_ms,
                bundle_json,
            }
        });
        let bans = reader.list_bans().into_iter().map(|record| {
            let (unix_ms, bundle_json) = read_evidence(&record.evidence_id);
            StoredBan {
                coordinator: record.coordinator,
                unix_ms,
                bundle_json,
            }
        });
        let records = self.nodes.iter().map(|node| {
            let mut records = NodeRecords::default();
            for record in node.records.lock().expect("no holder panics").iter() {
                records.push_record(record.clone());
            }
            (node.name.to_string(), records)
        });
        RunHistory {
            manifest: self.manifest.clone(),
            conditions: self.conditions.clone(),
            client_events: self.clients.history.clone(),
            records: records.collect(),
            final_state: FinalState {
                requests: requests.collect(),
                exclusions: exclusions.collect(),
                bans: bans.collect(),
            },
        }
    }
}

fn describe_violations(report: &CheckReport) -> String {
    let examples = (report.promises.iter())
        .filter_map(|(promise, result)| Some(format!("{promise:?}: {}", result.examples.first()?)));
    Vec::from_iter(examples).join("; ")
}
