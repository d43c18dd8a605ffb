//! The part of P6 that needs the order of a member's records and each case's package, which a real
//! run does not record.

use std::collections::{BTreeMap, BTreeSet};

use frostproof_protocol::{Canonical, Evidence, Hash, wire::OBJECTION_TIMEOUT};
use frostproof_store::Command;

use super::{node::Node, simulation::Simulation};
use crate::records::{Record, RecordedAnswer};

impl Simulation {
    /// An honest member that signed another package of a case's round does not accuse. If its first
    /// answer shows the equivocation and cannot be late, the case leads to no exclusion.
    pub fn check_objections(&mut self) -> Result<(), String> {
        let has_headers = |node: &&Node| self.conditions.has_headers(&node.name);
        let is_timely = (self.plan.get_delivery_bound_ms())
            .is_some_and(|bound_ms| u128::from(2 * bound_ms) < OBJECTION_TIMEOUT.as_millis());
        self.check_excluded_rounds()?;
        let excluding_case_ids = self.list_excluding_case_ids();
        for node in self.nodes.iter().filter(has_headers) {
            let (mut signed_packages, mut answered_case_ids) = (BTreeMap::new(), BTreeSet::new());
            for record in node.records.lock().expect("no holder panics").iter() {
                if let Record::Envelope(envelope) = record {
                    signed_packages.insert(&envelope.round_id, envelope.package_hash);
                }
                let Record::Case(case) = record else {
                    continue;
                };
                let is_first_answer = answered_case_ids.insert(case.case_id);
                let has_conflict = (signed_packages.get(&case.round_id))
                    .is_some_and(|hash| *hash != self.log.case_package_hashes[&case.case_id]);
                self.counters
                    .add("checked: objections", has_conflict.into());
                let problem = match case.answer {
                    RecordedAnswer::Accuse if has_conflict => "signed another package, and accused",
                    RecordedAnswer::Equivocation
                        if is_timely
                            && is_first_answer
                            && excluding_case_ids.contains(&case.case_id) =>
                    {
                        "showed the equivocation in time, and the gateway excluded"
                    }
                    _ => continue,
                };
                return Err(format!(
                    "P6: in round {}, {} {problem} {}",
                    case.round_id, node.name, case.accused
                ));
            }
        }
        Ok(())
    }

    /// No exclusion rests on a round for which an earlier command holds a proof of equivocation.
    fn check_excluded_rounds(&self) -> Result<(), String> {
        let mut equivocated_rounds = Vec::new();
        let mut evidence_ids = BTreeSet::from_iter(self.log.evidence_commit_times.keys());
        for command in &self.log.commands {
            if let Command::Ban { proof, .. } = command {
                equivocated_rounds.push(proof.first.body.round_id);
            } else if let Command::Exclude { bundle, member, .. } = command
                && evidence_ids.remove(&Evidence::Exclusion(bundle.clone()).compute_hash())
                && equivocated_rounds.contains(&bundle.proof.package.round_id)
            {
                return Err(format!(
                    "P6: {member} is excluded for a round that was known to be equivocated"
                ));
            }
        }
        Ok(())
    }

    fn list_excluding_case_ids(&self) -> BTreeSet<Hash> {
        let reader = self.log.get_reader();
        (self.log.evidence_commit_times.keys())
            .filter_map(
                |id| match reader.get_evidence(id).expect("memory does not fail")? {
                    Evidence::Exclusion(bundle) => Some(bundle.proof.compute_hash()),
                    Evidence::Equivocation(_) => None,
                },
            )
            .collect()
    }
}
