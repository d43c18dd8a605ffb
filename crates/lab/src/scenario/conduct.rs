//! Figures on how far the adversaries got, and on how the members were treated.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::Path,
};

use anyhow::Result;

use super::Figures;
use crate::{
    faults::{FaultAction, FaultRecord},
    records::{AttemptRecord, CaseRecord, InjectionRecord, read_records},
};

impl Figures {
    /// For each behavior that acted: how often, and in how many groups.
    pub(super) fn add_injections(&mut self, records_directory: &Path) -> Result<()> {
        let injections = read_records::<InjectionRecord>(records_directory)?;
        let mut groups_by_behavior = BTreeMap::<_, Vec<_>>::new();
        for record in injections.values().flatten() {
            let groups = groups_by_behavior.entry(&record.behavior).or_default();
            groups.push(&record.group);
        }
        for (behavior, groups) in groups_by_behavior {
            self.insert(format!("{behavior}.count"), groups.len() as f64);
            let group_count = HashSet::<_>::from_iter(groups).len();
            self.insert(format!("{behavior}.group_count"), group_count as f64);
        }
        Ok(())
    }

    /// Counts the cases that reached a member. It needs a recorded run.
    pub(super) fn add_case_count(&mut self, records_directory: &Path) -> Result<()> {
        let cases = read_records::<CaseRecord>(records_directory)?;
        let case_ids: HashSet<_> = cases.values().flatten().map(|case| case.case_id).collect();
        self.insert("case_count", case_ids.len() as f64);
        Ok(())
    }

    /// Considers each pair of a coordinator and a signer that it selected during a pause. The
    /// signer has regained its rank there once it is in a first attempt after its last pause.
    pub(super) fn add_rank_recovery(
        &mut self,
        records_directory: &Path,
        faults: &[FaultRecord],
    ) -> Result<()> {
        let mut pauses_ms = HashMap::<&str, Vec<_>>::new();
        for FaultRecord { fault, unix_ms, .. } in faults {
            if let (FaultAction::Pause, Some(duration_s)) = (fault.action, fault.duration_s) {
                let pause_ms = *unix_ms..unix_ms + (duration_s * 1000.0) as u64;
                pauses_ms.entry(&fault.node).or_default().push(pause_ms);
            }
        }
        if pauses_ms.is_empty() {
            return Ok(());
        }
        let mut delays_ms = Vec::new();
        for attempts in read_records::<AttemptRecord>(records_directory)?.values() {
            let mut member_delays_ms = HashMap::new();
            for attempt in attempts {
                for member in &attempt.members {
                    let Some(pauses_ms) = pauses_ms.get(&**member) else {
                        continue;
                    };
                    if pauses_ms
                        .iter()
                        .any(|pause| pause.contains(&attempt.unix_ms))
                    {
                        member_delays_ms.insert(member, f64::INFINITY);
                    } else if attempt.kind == "first"
                        && let Some(end_ms) = pauses_ms.iter().map(|pause| pause.end).max()
                        && let Some(elapsed_ms) = attempt.unix_ms.checked_sub(end_ms)
                        && let Some(delay_ms) = member_delays_ms.get_mut(member)
                    {
                        *delay_ms = delay_ms.min(elapsed_ms as f64);
                    }
                }
            }
            delays_ms.extend(member_delays_ms.into_values());
        }
        let pair_count = delays_ms.len() as f64;
        delays_ms.retain(|delay_ms| delay_ms.is_finite());
        self.insert(
            "rank_recovery.fraction",
            delays_ms.len() as f64 / pair_count,
        );
        self.insert_percentiles("rank_recovery", delays_ms.into_iter().collect());
        Ok(())
    }
}
