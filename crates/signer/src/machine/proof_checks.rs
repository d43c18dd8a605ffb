//! The checks of a case or a bundle that hash its message. Those of a large one run on another
//! thread, and those of a small one between two slices, so that no round waits for a backlog (P9).

use std::sync::Arc;

use frostproof_evidence::{
    ExclusionError, ProvenExclusion, ProvenInvalid, Verdict, judge_share,
    verify_exclusion_of_known_proof, verify_header,
};
use frostproof_flow::{Cost, FairQueue, compute_cost};
use frostproof_protocol::{Canonical, Case, CommitmentPackage, Evidence, Hash};

use super::{Output, Signer, VerificationJob, recent_map::RecentMap, scheduler::SLICE_COST};
use crate::{Keyring, Metrics};

/// Bounds the memory of each queue. Beyond it the signing thread does the checks, and so stops reading the link.
const MAX_QUEUED_COST: Cost = 128 << 20;

/// The leader sends 250 cases a second, and one with a silent member is open for over 4 s.
pub(super) const MAX_CONVICTION_COUNT: usize = 4096;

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
    /// By descriptor hash, so that one group's proofs delay no other's exclusion.
    proofs: FairQueue<Hash, Proof>,
    is_job_running: bool,
    /// Also by descriptor hash.
    small_proofs: FairQueue<Hash, Proof>,
}

impl ProofQueue {
    pub fn has_small_proofs(&self) -> bool {
        !self.small_proofs.is_empty()
    }
}

impl Proof {
    fn get_package(&self) -> Option<&CommitmentPackage> {
        match self {
            Self::Case(case) => Some(&case.proof.package),
            Self::Bundle(Evidence::Exclusion(bundle)) => Some(&bundle.proof.package),
            Self::Bundle(Evidence::Equivocation(_)) => None,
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
        let Some(package) = proof.get_package() else {
            return self.check_proof(proof);
        };
        let (descriptor_hash, cost) =
            (package.descriptor_hash, compute_cost(package.message.len()));
        let queue = &mut self.proof_queue;
        if cost <= SLICE_COST {
            queue.small_proofs.push_back(descriptor_hash, proof, cost);
            while self.proof_queue.small_proofs.get_total_cost() > MAX_QUEUED_COST {
                self.check_next_small_proof();
            }
        } else if queue.proofs.get_total_cost() >= MAX_QUEUED_COST {
            self.check_proof(proof);
        } else if queue.is_job_running {
            queue.proofs.push_back(descriptor_hash, proof, cost);
        } else {
            self.start_proof_job(proof);
        }
    }

    /// Takes about as long as a slice.
    pub(super) fn check_next_small_proof(&mut self) {
        if let Some((_, proof)) = self.proof_queue.small_proofs.pop() {
            self.check_proof(proof);
        }
    }

    fn check_proof(&mut self, proof: Proof) {
        self.apply_proof(proof.run_checks(&self.keyring, &self.convictions, &self.metrics));
    }

    fn start_proof_job(&mut self, proof: Proof) {
        self.proof_queue.is_job_running = true;
        let (keyring, convictions, metrics) = (
            self.keyring.clone(),
            self.convictions.clone(),
            self.metrics.clone(),
        );
        let job = VerificationJob::new(
            move || (proof.run_checks(&keyring, &convictions, &metrics), keyring),
            |signer, (checked, keyring)| {
                signer.proof_queue.is_job_running = false;
                let next = match checked {
                    _ if Arc::ptr_eq(&keyring, &signer.keyring) => {
                        signer.apply_proof(checked);
                        signer.proof_queue.proofs.pop().map(|(_, proof)| proof)
                    }
                    CheckedProof::Case(case, _) => Some(Proof::Case(case)),
                    CheckedProof::Bundle(evidence, _) => Some(Proof::Bundle(evidence)),
                };
                if let Some(proof) = next {
                    signer.start_proof_job(proof);
                }
            },
        );
        self.actions.outputs.push_back(Output::Verify(job));
    }

    fn apply_proof(&mut self, checked: CheckedProof) {
        match checked {
            CheckedProof::Case(case, check) => self.handle_case(&case, check),
            CheckedProof::Bundle(evidence, check) => self.handle_evidence(&evidence, check),
        }
    }
}
