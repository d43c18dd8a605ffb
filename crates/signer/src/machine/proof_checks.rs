//! The checks of a case or a bundle that hash its message. Those of a large one run on another
//! thread, and those of small ones alternate with slices of rounds, so that no round waits long (P9).

use std::sync::Arc;

use frostproof_evidence::{
    ExclusionError, ProvenExclusion, ProvenInvalid, Verdict, authenticate_header, judge_share,
    verify_exclusion_of_known_proof, verify_header,
};
use frostproof_flow::{Cost, FairQueue, ROUND_COST, compute_cost};
use frostproof_protocol::{Canonical, Case, CommitmentPackage, Evidence, Hash, wire::TrafficClass};

use super::{
    Job, Output, Signer, recent_map::RecentMap, request_queue::MAX_SMALL_COST,
    stored_bundles::ListingNumber,
};
use crate::{Keyring, Metrics};

/// Bounds each queue's memory. Beyond it the checks run on arrival, which stops reading the link.
const MAX_QUEUED_COST: Cost = 128 << 20;
/// A bundle can wait behind a full queue, and should still find the verdict of its case.
pub(super) const RECENT_CASE_COUNT: usize = (MAX_QUEUED_COST / ROUND_COST) as usize;
/// The leader waits for answers and not for bundles, of which a slice checks one.
const CASES_PER_SLICE: usize = 2;

/// By case id. `None` is a share that is not proven invalid.
pub(super) type Convictions = RecentMap<Hash, Option<ProvenInvalid>>;

#[derive(PartialEq)]
pub(super) enum Proof {
    Case(Box<Case>),
    /// With the listing at its arrival, if it came from the leader.
    Bundle(Evidence, Option<ListingNumber>),
}

pub(super) struct CaseCheck {
    pub case_id: Hash,
    pub is_header_valid: bool,
    pub conviction: Option<ProvenInvalid>,
}

pub(super) struct BundleCheck {
    pub evidence_id: Hash,
    pub listing_number: Option<ListingNumber>,
    /// `None` for a ban.
    pub exclusion: Option<Result<ProvenExclusion, ExclusionError>>,
}

enum CheckedProof {
    Case(Box<Case>, CaseCheck),
    Bundle(Evidence, BundleCheck),
}

#[derive(Default)]
pub(super) struct ProofQueue {
    /// Each is by descriptor hash, so that one group's proofs delay no other's exclusion.
    large_proofs: FairQueue<Hash, Proof>,
    small_cases: FairQueue<Hash, Proof>,
    small_bundles: FairQueue<Hash, Proof>,
    is_job_running: bool,
}

impl ProofQueue {
    pub fn has_small_proofs(&self) -> bool {
        !self.small_cases.is_empty() || !self.small_bundles.is_empty()
    }
}

impl Proof {
    fn get_package(&self) -> Option<&CommitmentPackage> {
        match self {
            Self::Case(case) => Some(&case.proof.package),
            Self::Bundle(Evidence::Exclusion(bundle), _) => Some(&bundle.proof.package),
            Self::Bundle(Evidence::Equivocation(_), _) => None,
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
            Self::Bundle(evidence, listing_number) => {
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
                        listing_number,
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
        let (owner, cost) = (package.descriptor_hash, compute_cost(package.message.len()));
        // P6: a conflict needs only the header's signature, so its report waits for no large job.
        if let Proof::Case(case) = &proof
            && cost > MAX_SMALL_COST
            && authenticate_header(&self.keyring.manifest, &case.header).is_ok()
        {
            self.record_header(&case.header);
        }
        let queue = match &proof {
            _ if cost > MAX_SMALL_COST && !self.proof_queue.is_job_running => {
                return self.start_proof_job(proof);
            }
            _ if cost > MAX_SMALL_COST => &mut self.proof_queue.large_proofs,
            // P6: the leader waits only 4 s for a second header, so that waits in no queue.
            Proof::Case(case)
                if verify_header(&self.keyring.manifest, &case.header, package).is_ok()
                    && self.find_conflict(&case.header).is_some() =>
            {
                return self.check_proof(proof);
            }
            Proof::Case(_) => &mut self.proof_queue.small_cases,
            Proof::Bundle(..) => &mut self.proof_queue.small_bundles,
        };
        // The leader resends a case until it is answered.
        if cost <= MAX_SMALL_COST && queue.iter_items(&owner).any(|other| *other == proof) {
            return;
        }
        if queue.get_total_cost() < MAX_QUEUED_COST {
            queue.push_back(owner, proof, cost);
        } else {
            self.check_proof(proof);
        }
    }

    /// Runs the share of one slice.
    pub(super) fn check_small_proofs(&mut self) {
        for _ in 0..CASES_PER_SLICE {
            if let Some((_, case)) = self.proof_queue.small_cases.pop() {
                self.check_proof(case);
            }
        }
        if let Some((_, bundle)) = self.proof_queue.small_bundles.pop() {
            self.check_proof(bundle);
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
        let job = Job::new(
            TrafficClass::Release,
            move || (proof.run_checks(&keyring, &convictions, &metrics), keyring),
            |signer, (checked, keyring)| {
                signer.proof_queue.is_job_running = false;
                let next = match checked {
                    _ if Arc::ptr_eq(&keyring, &signer.keyring) => {
                        signer.apply_proof(checked);
                        signer
                            .proof_queue
                            .large_proofs
                            .pop()
                            .map(|(_, proof)| proof)
                    }
                    CheckedProof::Case(case, _) => Some(Proof::Case(case)),
                    CheckedProof::Bundle(evidence, check) => {
                        Some(Proof::Bundle(evidence, check.listing_number))
                    }
                };
                if let Some(proof) = next {
                    signer.start_proof_job(proof);
                }
            },
        );
        self.actions.outputs.push_back(Output::RunJob(job));
    }

    fn apply_proof(&mut self, checked: CheckedProof) {
        match checked {
            CheckedProof::Case(case, check) => self.handle_case(&case, check),
            CheckedProof::Bundle(evidence, check) => self.handle_evidence(&evidence, check),
        }
    }
}
