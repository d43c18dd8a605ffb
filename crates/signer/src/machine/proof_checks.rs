//! The checks of a case or a bundle that hash its message. Those of a large one run on another
//! thread, and those of small ones yield to the rounds, so that no round waits long (P9).

use std::{sync::Arc, time::Duration};

use frostproof_evidence::{
    ExclusionError, ProvenExclusion, ProvenInvalid, Verdict, authenticate_header, judge_share,
    verify_exclusion_of_known_proof, verify_header,
};
use frostproof_flow::{Cost, FairQueue, ROUND_COST, compute_cost};
use frostproof_node::TokenBucket;
use frostproof_protocol::{
    Canonical, Case, CommitmentPackage, Evidence, Hash,
    wire::{MEMBER_VERIFICATIONS, TrafficClass},
};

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
/// While rounds are pending, they get this many times as long as the last slice's checks took.
const PAUSE_FACTOR: u32 = 7;
/// Rounds count as pending for this long after the last, since a release leaves gaps for syncs and round trips.
const BUSY_TIME: Duration = Duration::from_millis(200);
/// The upper bound keeps a stall of the process from delaying an exclusion.
const PAUSE_RANGE: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(500)];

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

enum Pause {
    /// With the start of the last slice's checks. The next slice shows how long they took.
    Unmeasured(Duration),
    Until(Duration),
}

pub(super) struct ProofQueue {
    /// Each is by descriptor hash, so that one group's proofs delay no other's exclusion.
    large_proofs: FairQueue<Hash, Proof>,
    small_cases: FairQueue<Hash, Proof>,
    small_bundles: FairQueue<Hash, Proof>,
    is_job_running: bool,
    pause: Pause,
    /// No pause lasts beyond this.
    busy_until: Duration,
    /// The leader sends cases at this pace. It holds again for members that all end a backlog at once.
    case_budget: TokenBucket,
}

impl Default for ProofQueue {
    fn default() -> Self {
        Self {
            large_proofs: FairQueue::default(),
            small_cases: FairQueue::default(),
            small_bundles: FairQueue::default(),
            is_job_running: false,
            pause: Pause::Until(Duration::ZERO),
            busy_until: Duration::ZERO,
            case_budget: TokenBucket::new(
                MEMBER_VERIFICATIONS.count_per_second,
                MEMBER_VERIFICATIONS.burst_count,
            ),
        }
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

    /// Returns when the next small proof is due, which may be in the past.
    pub(super) fn get_proof_deadline(&self) -> Option<Duration> {
        let queue = &self.proof_queue;
        // A bundle that overtook its case would verify the share outside the budget.
        let refill_time = match (queue.small_cases.is_empty(), queue.small_bundles.is_empty()) {
            (true, true) => return None,
            (true, false) => Duration::ZERO,
            (false, _) => queue.case_budget.get_refill_time(1.0),
        };
        Some(match queue.pause {
            Pause::Unmeasured(_) => Duration::ZERO,
            Pause::Until(time) => time.min(queue.busy_until).max(refill_time),
        })
    }

    /// Call it before a slice serves its rounds.
    pub(super) fn record_pending_rounds(&mut self) {
        if self.get_proof_deadline().is_some() && self.has_live_arithmetic() {
            self.proof_queue.busy_until = self.now.monotonic + BUSY_TIME;
        }
    }

    /// Runs the share of one slice.
    pub(super) fn check_small_proofs(&mut self) {
        if let Pause::Unmeasured(started_at) = self.proof_queue.pause {
            let duration = self.now.monotonic.saturating_sub(started_at) * PAUSE_FACTOR;
            let duration = duration.clamp(PAUSE_RANGE[0], PAUSE_RANGE[1]);
            self.proof_queue.pause = Pause::Until(self.now.monotonic + duration);
        }
        if (self.get_proof_deadline()).is_none_or(|time| self.now.monotonic < time) {
            return;
        }
        for _ in 0..CASES_PER_SLICE {
            if let Some((descriptor_hash, case)) = self.proof_queue.small_cases.pop() {
                let group = self.keyring.manifest.get_group_by_hash(&descriptor_hash);
                let member_count = group.map_or(1, |group| group.member_names.len());
                (self.proof_queue.case_budget)
                    .add_tokens(self.now.monotonic, -(member_count as f64));
                self.check_proof(case);
            }
        }
        if let Some((_, bundle)) = self.proof_queue.small_bundles.pop() {
            self.check_proof(bundle);
        }
        // Without a backlog no slice may follow soon, and the next case need not wait.
        if self.get_proof_deadline().is_some() {
            self.proof_queue.pause = Pause::Unmeasured(self.now.monotonic);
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
