//! The checks of a case or a bundle that hash its message. Those of a large one run on another
//! thread, so that no round waits for them (P9).

use std::{collections::VecDeque, sync::Arc};

use frostproof_evidence::{
    ExclusionError, ProvenExclusion, ProvenInvalid, Verdict, judge_share,
    verify_exclusion_of_known_proof, verify_header,
};
use frostproof_flow::compute_cost;
use frostproof_protocol::{Canonical, Case, Evidence, Hash};

use super::{Output, Signer, VerificationJob, recent_map::RecentMap, scheduler::SLICE_COST};
use crate::{Keyring, Metrics};

/// Bounds the memory. Beyond it the signing thread does the checks, and so stops reading the link.
const MAX_QUEUED_PROOF_COUNT: usize = 16;

/// By case id. `None` is a share that is not proven invalid.
pub(super) type Convictions = RecentMap<Hash, Option<ProvenInvalid>>;

pub(super) enum Proof {
    Case(Box<Case>),
    Bundle(Evidence),
}

pub(super) struct CaseCheck {
    pub case_id: Hash,
    pub is_header_valid: bool,
    pub conviction: Option<ProvenInvalid>,
}

pub(super) struct BundleCheck {
    pub evidence_id: Hash,
    /// `None` for a ban.
    pub exclusion: Option<Result<ProvenExclusion, ExclusionError>>,
}

enum CheckedProof {
    Case(Box<Case>, CaseCheck),
    Bundle(Evidence, BundleCheck),
}

#[derive(Default)]
pub(super) struct ProofQueue {
    proofs: VecDeque<Proof>,
    is_job_running: bool,
}

impl Proof {
    fn get_message_bytes(&self) -> usize {
        match self {
            Self::Case(case) => case.proof.package.message.len(),
            Self::Bundle(Evidence::Exclusion(bundle)) => bundle.proof.package.message.len(),
            Self::Bundle(Evidence::Equivocation(_)) => 0,
        }
    }

    /// Verifies no share that `convictions` has a verdict for.
    fn run_checks(
        self,
        keyring: &Keyring,
        convictions: &Convictions,
        metrics: &Metrics,
    ) -> CheckedProof {
        match self {
            Self::Case(case) => {
                let (case_id, package) = (case.proof.compute_hash(), &case.proof.package);
                let is_header_valid =
                    verify_header(&keyring.manifest, &case.header, package).is_ok();
                let conviction = convictions.get(&case_id).cloned().unwrap_or_else(|| {
                    let membership = keyring
                        .memberships
                        .get(&package.descriptor_hash)
                        .filter(|_| is_header_valid)?;
                    metrics.share_verifications.inc();
                    match judge_share(&membership.group, &case.proof) {
                        Verdict::Invalid(conviction) => Some(conviction),
                        Verdict::Valid | Verdict::Indeterminate(_) => None,
                    }
                });
                CheckedProof::Case(
                    case,
                    CaseCheck {
                        case_id,
                        is_header_valid,
                        conviction,
                    },
                )
            }
            Self::Bundle(evidence) => {
                let find_conviction = |case_id: &Hash| {
                    let conviction = convictions.get(case_id).cloned().flatten();
                    metrics
                        .share_verifications
                        .inc_by(conviction.is_none().into());
                    conviction
                };
                let exclusion = match &evidence {
                    Evidence::Exclusion(bundle) => Some(verify_exclusion_of_known_proof(
                        &keyring.manifest,
                        bundle,
                        find_conviction,
                    )),
                    Evidence::Equivocation(_) => None,
                };
                let evidence_id = evidence.compute_hash();
                CheckedProof::Bundle(
                    evidence,
                    BundleCheck {
                        evidence_id,
                        exclusion,
                    },
                )
            }
        }
    }
}

impl Signer {
    pub(super) fn handle_proof(&mut self, proof: Proof) {
        if compute_cost(proof.get_message_bytes()) > SLICE_COST
            && self.proof_queue.proofs.len() < MAX_QUEUED_PROOF_COUNT
        {
            self.proof_queue.proofs.push_back(proof);
            self.start_proof_job();
        } else {
            self.apply_proof(proof.run_checks(&self.keyring, &self.convictions, &self.metrics));
        }
    }

    fn start_proof_job(&mut self) {
        if !self.proof_queue.is_job_running
            && let Some(proof) = self.proof_queue.proofs.pop_front()
        {
            self.proof_queue.is_job_running = true;
            let (keyring, convictions, metrics) = (
                self.keyring.clone(),
                self.convictions.clone(),
                self.metrics.clone(),
            );
            let job = VerificationJob::new(
                move || (proof.run_checks(&keyring, &convictions, &metrics), keyring),
                |signer, (checked, keyring)| {
                    let queue = &mut signer.proof_queue;
                    queue.is_job_running = false;
                    match checked {
                        _ if Arc::ptr_eq(&keyring, &signer.keyring) => signer.apply_proof(checked),
                        CheckedProof::Case(case, _) => queue.proofs.push_front(Proof::Case(case)),
                        CheckedProof::Bundle(evidence, _) => {
                            queue.proofs.push_front(Proof::Bundle(evidence))
                        }
                    }
                    signer.start_proof_job();
                },
            );
            self.actions.outputs.push_back(Output::Verify(job));
        }
    }

    fn apply_proof(&mut self, checked: CheckedProof) {
        match checked {
            CheckedProof::Case(case, check) => self.handle_case(&case, check),
            CheckedProof::Bundle(evidence, check) => self.handle_evidence(&evidence, check),
        }
    }
}
