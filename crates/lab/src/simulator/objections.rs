//! The part of P6 that needs the order of a member's records and each case's package, which a real
//! run does not record.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use frostproof_protocol::{
    Canonical, CommitmentPackage, Evidence, Hash, Identifier, wire::OBJECTION_TIMEOUT,
};
use frostproof_store::Command;

use super::{
    node::Node,
    simulation::{Simulation, to_unix_ms},
};
use crate::records::{Record, RecordedAnswer, format_round_id};

impl Simulation {
    /// An honest member that signed another package of a case's round does not accuse. If no answer can be
    /// late, a selected member whose first answer shows the equivocation prevents the exclusion.
    pub fn check_objections(&mut self) -> Result<(), String> {
        let has_headers = |node: &&Node| self.conditions.has_headers(&node.name);
        self.check_excluded_rounds()?;
        let excluding_cases = self.list_excluding_cases();
        for (package, span) in excluding_cases.values() {
            self.check_single_package(package, span)?;
        }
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
                        if is_first_answer
                            && excluding_cases.get(&case.case_id).is_some_and(
                                |(package, span)| {
                                    self.is_selected(package, node) && self.is_timely(node, span)
                                },
                            ) =>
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

    /// Returns whether the node's answer to a case that was open in `span` cannot have been late.
    fn is_timely(&self, node: &Node, span: &Range<Duration>) -> bool {
        let unix_ms = to_unix_ms(span.start)..to_unix_ms(span.end);
        (self
            .conditions
            .find_delivery_bound_ms(|key| *key == node.key, unix_ms))
        .is_some_and(|bound_ms| u128::from(2 * bound_ms) < OBJECTION_TIMEOUT.as_millis())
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

    /// No honest member of the group signs another package of an exclusion's round, before it or after,
    /// unless the objection timeout has passed and that member's answer may have been late.
    fn check_single_package(
        &self,
        package: &CommitmentPackage,
        span: &Range<Duration>,
    ) -> Result<(), String> {
        let (round_id, package_hash) = (format_round_id(&package.round_id), package.compute_hash());
        let is_conflict = |record: &Record| {
            matches!(record, Record::Envelope(envelope)
                if envelope.round_id == round_id && envelope.package_hash != package_hash)
        };
        let holder = self.nodes.iter().find(|node| {
            self.conditions.has_headers(&node.name)
                && self.find_identifier(package, node).is_some()
                && (span.end - span.start < OBJECTION_TIMEOUT || self.is_timely(node, span))
                && (node.records.lock().expect("no holder panics").iter()).any(is_conflict)
        });
        holder.map_or(Ok(()), |node| {
            Err(format!(
                "P6: a member is excluded for round {round_id}, in which {} signed another package",
                node.name
            ))
        })
    }

    fn find_identifier(&self, package: &CommitmentPackage, node: &Node) -> Option<Identifier> {
        let group = self.manifest.get_group_by_hash(&package.descriptor_hash)?;
        Some(group.descriptor.find_operator(&node.key)?.1.identifier)
    }

    fn is_selected(&self, package: &CommitmentPackage, node: &Node) -> bool {
        let identifier = self.find_identifier(package, node);
        (package.commitments.iter()).any(|entry| Some(entry.identifier) == identifier)
    }

    /// Returns each one's package and the time from its opening to the exclusion, by case id.
    fn list_excluding_cases(&self) -> BTreeMap<Hash, (CommitmentPackage, Range<Duration>)> {
        let reader = self.log.get_reader();
        let find_case = |(id, excluded_at): (&Hash, &Duration)| {
            let Evidence::Exclusion(bundle) =
                reader.get_evidence(id).expect("memory does not fail")?
            else {
                return None;
            };
            let case_id = bundle.proof.compute_hash();
            let span = *self.log.case_commit_times.get(&case_id)?..*excluded_at;
            Some((case_id, (bundle.proof.package, span)))
        };
        self.log
            .evidence_commit_times
            .iter()
            .filter_map(find_case)
            .collect()
    }
}
