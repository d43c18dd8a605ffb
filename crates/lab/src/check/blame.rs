//! Decides P3, P4 and P6 over the merged digests.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use frostproof_protocol::{Manifest, Name, PublicKey};
use rayon::slice::ParallelSliceMut;

use super::{
    CheckReport, Conditions, Digest, Promise,
    cheater_attempts::has_honest_set,
    digest::{CheaterSelection, Membership, Observation, RecordedAccusation, RoundFingerprint},
    nodes::{get_coordinator_prefix, get_process_id},
};

const MAX_FURTHER_ATTEMPT_COUNT: usize = 2;
/// P4 lets attempts resume after one second. Recorded times are rounded, and converted from each
/// coordinator's monotonic clock, which the 10 ms allow for.
const HOLD_TIME_MS: u64 = 990;

struct BlameCheck<'a> {
    digest: &'a Digest,
    manifest: &'a Manifest,
    conditions: &'a Conditions,
    exclusion_times: BTreeMap<&'a Membership, u64>,
    accusations: BTreeMap<&'a Membership, Vec<&'a RecordedAccusation>>,
    /// The rounds in which honest members signed different packages, with their coordinators.
    equivocated_rounds: HashMap<RoundFingerprint, &'a Name>,
}

pub(super) fn check_blame(
    digest: &mut Digest,
    manifest: &Manifest,
    conditions: &Conditions,
    report: &mut CheckReport,
) {
    for packages in digest.packages.values_mut() {
        packages.par_sort_unstable();
    }
    let exclusions = digest.exclusions.iter();
    let mut check = BlameCheck {
        digest,
        manifest,
        conditions,
        exclusion_times: exclusions
            .map(|item| (&item.excluded, item.unix_ms))
            .collect(),
        accusations: BTreeMap::new(),
        equivocated_rounds: HashMap::new(),
    };
    for accusation in &digest.accusations {
        check
            .accusations
            .entry(&accusation.accused)
            .or_default()
            .push(accusation);
    }
    check.check_equivocations(report);
    check.check_excluded_members(report);
    check.check_observed_cheaters(report);
    check.check_selections(report);
    check.check_further_attempts(report);
}

impl BlameCheck<'_> {
    /// P6: a coordinator whose two packages reached honest members is banned, and no other.
    fn check_equivocations(&mut self, report: &mut CheckReport) {
        for entry in &self.manifest.get_document().coordinators {
            let name = &entry.name;
            let is_banned = self.digest.bans.contains_key(name);
            let packages = self.digest.packages.get(&entry.key.to_string());
            let (mut round_count, mut reported_count) = (0, 0);
            let packages = packages.map_or(&[][..], Vec::as_slice);
            for round in packages.chunk_by(|first, second| first.round == second.round) {
                report.add_checked(Promise::P6, 1);
                if round.iter().any(|item| item.package != round[0].package) {
                    self.equivocated_rounds.insert(round[0].round, name);
                    let reported = round.iter().filter(|item| item.is_reported);
                    let reported: BTreeSet<_> = reported.map(|item| item.package).collect();
                    round_count += 1;
                    reported_count += usize::from(reported.len() > 1);
                }
            }
            report.add_note("equivocated rounds", round_count);
            if self.conditions.is_honest(name) && (is_banned || round_count > 0) {
                let description = format!(
                    "{name} is honest, but is_banned is {is_banned} and {round_count} of its rounds have two packages"
                );
                report.add_violation(Promise::P6, description);
            } else if reported_count > 0 && !is_banned {
                let description =
                    format!("{name} equivocated in {reported_count} rounds, and is not banned");
                report.add_unfinished(Promise::P6, description);
            }
        }
    }

    /// P3: only a member that cheated in that group. P6 and B5: not for a round known to be equivocated.
    fn check_excluded_members(&self, report: &mut CheckReport) {
        for exclusion in &self.digest.exclusions {
            let (group, member) = &exclusion.excluded;
            let is_offender = self.digest.offenders.contains(&exclusion.excluded);
            if !is_offender {
                let description =
                    format!("{member} is excluded from {group}, where it did not cheat");
                report.add_violation(Promise::P3, description);
            }
            let coordinator = exclusion
                .round
                .and_then(|round| self.equivocated_rounds.get(&round));
            if let Some(coordinator) = coordinator {
                let ban_time = self.digest.bans.get(*coordinator);
                if !is_offender || ban_time.is_some_and(|unix_ms| *unix_ms < exclusion.unix_ms) {
                    let description = format!(
                        "{member} is excluded from {group} for a round in which {coordinator} equivocated"
                    );
                    report.add_violation(Promise::P6, description);
                }
            }
        }
    }

    /// P4, first sense: one attempt's invalid share excludes its sender, once f + 1 honest members
    /// have seen it, or an honest coordinator that stays up has and f + 1 can be asked.
    fn check_observed_cheaters(&self, report: &mut CheckReport) {
        let get_required_count = |cheater: &Membership| {
            let group = self.manifest.get_group(&cheater.0)?;
            let available_count = self.conditions.count_available_members(group);
            let required_count = group.descriptor.get_required_accuser_count();
            (available_count >= required_count).then_some(required_count)
        };
        let (mut observed, mut observation_times) = (BTreeMap::new(), BTreeMap::new());
        for (&accused, accusations) in &self.accusations {
            let mut accusers = BTreeMap::<_, BTreeSet<_>>::new();
            let mut accusations = accusations.clone();
            accusations.sort_by_key(|item| item.unix_ms);
            let group = self.manifest.get_group(&accused.0);
            for item in accusations.iter().filter(|item| !self.is_dismissed(item)) {
                let names = accusers.entry(item.round).or_default();
                names.insert(&item.accuser);
                if group.is_some_and(|group| {
                    names.len() >= group.descriptor.get_required_accuser_count()
                }) {
                    observation_times.entry(accused).or_insert(item.unix_ms);
                }
                if get_required_count(accused).is_some_and(|count| names.len() >= count)
                    && !self.is_undecidable(item)
                {
                    observed.insert(accused, format!("{} honest members", names.len()));
                }
            }
        }
        let coordinators = self.manifest.get_document().coordinators.iter();
        let malicious_keys: HashSet<_> = (coordinators
            .filter(|entry| !self.conditions.is_honest(&entry.name)))
        .map(|entry| entry.key.to_string())
        .collect();
        (self.digest.cheater_attempts).check_requests(self.manifest, self.conditions, report);
        (self.digest.cheater_attempts).check_all_coordinators(
            |key| !malicious_keys.contains(key),
            &observation_times,
            report,
        );
        for Observation {
            cheater,
            coordinator,
            ..
        } in &self.digest.observations
        {
            if self.conditions.is_reliable(coordinator) && get_required_count(cheater).is_some() {
                observed
                    .entry(cheater)
                    .or_insert_with(|| coordinator.clone());
            }
        }
        report.add_checked(Promise::P4Exclusion, observed.len());
        for (cheater @ (group, member), observers) in &observed {
            if !self.exclusion_times.contains_key(cheater) {
                let description = format!(
                    "{observers} saw an invalid share of {member}, which is not excluded from {group}"
                );
                report.add_unfinished(Promise::P4Exclusion, description);
            }
        }
        let unobserved = (self.digest.offenders.iter())
            .filter(|item| !observed.contains_key(item) && !self.exclusion_times.contains_key(item))
            .filter(|(group, member)| {
                (self.manifest.get_group(group))
                    .is_some_and(|group| group.member_names.contains(member))
            });
        report.add_note("cheaters neither observed nor excluded", unobserved.count());
    }

    fn has_banned_coordinator(&self, accusation: &RecordedAccusation) -> bool {
        (self.manifest.get_document().coordinators.iter()).any(|entry| {
            entry.key.0.starts_with(&accusation.coordinator_prefix)
                && self.digest.bans.contains_key(&entry.name)
        })
    }

    /// P6 spares the accused if the round has two headers.
    fn is_dismissed(&self, accusation: &RecordedAccusation) -> bool {
        self.has_banned_coordinator(accusation)
            && (self.digest.injected_equivocations).contains(&accusation.round)
    }

    /// After a ban for another round, a second header is ruled out only once every member has answered.
    fn is_undecidable(&self, accusation: &RecordedAccusation) -> bool {
        let (group, accused) = &accusation.accused;
        self.has_banned_coordinator(accusation)
            && (self.manifest.get_group(group)).is_some_and(|entry| {
                entry.member_names.iter().any(|name| {
                    name != accused
                        && !self.conditions.is_answering_cases(name)
                        && !self
                            .exclusion_times
                            .contains_key(&(group.clone(), name.clone()))
                })
            })
    }

    /// P4, second sense: S2 requires a cheater only if fewer than t other members are usable.
    fn check_selections(&self, report: &mut CheckReport) {
        let observed = self.digest.observations.iter().map(|item| &item.cheater);
        let cheaters: HashSet<_> = (observed.chain(&self.digest.offenders))
            .map(|(_, member)| member)
            .collect();
        let is_cheater = |name: &Name| cheaters.contains(name);
        (self.digest.cheater_attempts).check(self.manifest, is_cheater, report);
        for selection in &self.digest.cheater_selections {
            let CheaterSelection {
                cheater: (group_id, member),
                coordinator,
                round_id,
                kind,
                usable_mask,
            } = selection;
            let Some(group) = self.manifest.get_group(group_id) else {
                continue;
            };
            let is_optional = matches!(kind.as_str(), "probe" | "extra");
            if is_optional || has_honest_set(group, *usable_mask, is_cheater) {
                report.add_violation(
                    Promise::P4Selection,
                    format!(
                        "{coordinator} selected the proven cheater {member} for the {kind} attempt {round_id} in {group_id}, with the usable members {usable_mask:?}"
                    ),
                );
            } else {
                report.add_note("attempts for which S2 required a cheater", 1);
            }
        }
    }

    /// P4, third sense: from the observation until the exclusion, or for one second.
    fn check_further_attempts(&self, report: &mut CheckReport) {
        let observations = &self.digest.observations;
        let mut attempts: HashMap<_, _> = observations
            .iter()
            .map(|item| (item.request, Vec::new()))
            .collect();
        for (process_id, items) in &self.digest.attempts {
            for (request, unix_ms) in items {
                if let Some(starts) = attempts.get_mut(request) {
                    starts.push((process_id, *unix_ms));
                }
            }
        }
        for observation in observations {
            let Observation {
                cheater,
                coordinator,
                round,
                round_id,
                unix_ms,
                ..
            } = observation;
            let accusations = self.accusations.get(cheater).into_iter().flatten();
            let prefix = get_coordinator_prefix(round_id);
            // There is one case per accused and coordinator, and it holds only its own request.
            if (accusations.clone())
                .any(|item| item.coordinator_prefix == prefix && item.round != *round)
            {
                continue;
            }
            report.add_checked(Promise::P4Attempts, 1);
            let accusations = accusations.filter(|item| item.round == *round);
            let case_id = accusations.clone().next().map(|item| item.case_id);
            let case_times = accusations.map(|item| item.unix_ms);
            let case_ms = case_times.min();
            let find_delivery_ms = |process_id: &str, start_ms| {
                let is_node = |key: &PublicKey| process_id.starts_with(&key.to_string());
                let bound_ms =
                    (self.conditions).find_delivery_bound_ms(is_node, *unix_ms..start_ms);
                Some(case_ms? + bound_ms?)
            };
            let decided_ms = self
                .exclusion_times
                .get(cheater)
                .copied()
                .unwrap_or(u64::MAX);
            let end_ms = decided_ms.min(unix_ms + HOLD_TIME_MS);
            let starts = attempts[&observation.request].iter();
            let starts = starts.filter(|(_, start_ms)| unix_ms < start_ms && *start_ms < end_ms);
            // After a restart, the observer knows no more than any other coordinator.
            let observer_id = get_process_id(round_id);
            let informed_count = (starts.clone())
                .filter(|(process_id, start_ms)| {
                    let announced_ms = case_id
                        .and_then(|id| self.digest.announcements.get(&(id, (*process_id).clone())));
                    *process_id == observer_id
                        || find_delivery_ms(process_id, *start_ms)
                            .is_some_and(|time_ms| *start_ms > time_ms)
                        || announced_ms.is_some_and(|announced_ms| start_ms > announced_ms)
                })
                .count();
            if informed_count > MAX_FURTHER_ATTEMPT_COUNT {
                report.add_violation(
                    Promise::P4Attempts,
                    format!(
                        "{informed_count} attempts started after {coordinator} saw the invalid share of {} in round {round_id}, and before its case was decided",
                        cheater.1
                    ),
                );
            } else if starts.count() > MAX_FURTHER_ATTEMPT_COUNT {
                report.add_note(
                    "requests with a third further attempt by a coordinator not yet informed",
                    1,
                );
            }
        }
    }
}
