//! Finds two headers for one round, bans their coordinator and dismisses that round's cases (P6).

use frostproof_evidence::verify_equivocation;
use frostproof_protocol::{
    EquivocationProof, PublicKey, RoundHeader, RoundId, Signed, wire::MAX_HEADER_BATCH_SIZE,
};
use frostproof_store::{CaseKey, Command};

use super::{Blame, header_log::Finding};
use crate::context::Context;

impl Blame {
    pub(crate) fn submit_headers(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        mut headers: Vec<Signed<RoundHeader>>,
    ) {
        if self.budgets.is_exhausted(context, &sender) {
            return;
        }
        headers.truncate(MAX_HEADER_BATCH_SIZE);
        // The log stops at a ban, but the cases of that coordinator's other rounds stay open.
        headers.retain(|&second| {
            let case_header = (self.list_undecided_cases(&second.body.round_id))
                .map(|key| self.cases[key].record.case.header)
                .find(|known| known.body != second.body);
            if let Some(first) = case_header {
                self.submit_equivocation(
                    context,
                    sender,
                    Box::new(EquivocationProof { first, second }),
                );
            }
            case_header.is_none()
        });
        self.headers
            .take_known_reports(sender, &mut headers, context.now.monotonic);
        for header in headers {
            if self.budgets.is_exhausted(context, &sender) {
                return;
            }
            self.record_header(context, sender, header);
        }
    }

    pub(super) fn record_header(
        &mut self,
        context: &mut Context,
        reporter: PublicKey,
        header: Signed<RoundHeader>,
    ) {
        let coordinator_key = header.body.round_id.coordinator_key;
        let is_banned = context.banned_coordinators.contains(&coordinator_key);
        if is_banned || context.manifest.get_coordinator(&coordinator_key).is_none() {
            return;
        }
        for finding in (self.headers).add_report(reporter, header, context.now.monotonic) {
            match finding {
                Finding::Equivocation(proof) => self.submit_equivocation(context, reporter, proof),
                Finding::Forgery { reporter } => self.budgets.charge(context, reporter),
            }
        }
    }

    pub(crate) fn submit_equivocation(
        &mut self,
        context: &mut Context,
        sender: PublicKey,
        proof: Box<EquivocationProof>,
    ) {
        let round_id = proof.first.body.round_id;
        let case_keys: Vec<CaseKey> = self.list_undecided_cases(&round_id).copied().collect();
        // No honest member signs above `MAX_COUNTER`, and JSON tools could corrupt such a bundle.
        let is_redundant = case_keys.is_empty()
            && (context
                .banned_coordinators
                .contains(&round_id.coordinator_key)
                || round_id.counter > RoundId::MAX_COUNTER);
        if is_redundant || self.budgets.is_exhausted(context, &sender) {
            return;
        }
        let Ok(proven) = verify_equivocation(&context.manifest, &proof) else {
            return self.budgets.charge(context, sender);
        };
        let ban = Command::Ban {
            coordinator: proven.get_coordinator_name().clone(),
            proof,
            unix_ms: context.now.unix_ms,
        };
        for key in case_keys {
            let case = self.cases.get_mut(&key).expect("the case is indexed");
            case.is_decided = true;
            case.early_dismissal = (!case.is_committed).then(|| Box::new(ban.clone()));
        }
        context.banned_coordinators.insert(round_id.coordinator_key);
        context.propose(ban);
    }

    fn list_undecided_cases(&self, round_id: &RoundId) -> impl Iterator<Item = &CaseKey> {
        self.case_keys_by_round
            .get(round_id)
            .into_iter()
            .flatten()
            .filter(|key| !self.cases[key].is_decided)
    }
}
