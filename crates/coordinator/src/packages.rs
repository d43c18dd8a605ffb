//! Packages that are ready to be sent. Consecutive ones with the same members share one message.

use std::collections::VecDeque;

use frostproof_flow::SizeClass;
use frostproof_protocol::{
    MemberMask, PublicKey,
    wire::{CoordinatorToSigner, MAX_BATCH_ROUND_COUNT, RoundBatch, SignRequest, TrafficClass},
};

use crate::{Output, attempts::Attempt, signers::Signers};

struct Batch {
    group_index: usize,
    class: TrafficClass,
    member_mask: MemberMask,
    keys: Vec<PublicKey>,
    rounds: Vec<SignRequest>,
}

fn is_small(round: &SignRequest) -> bool {
    SizeClass::from_size_bytes(round.statement.get_size_bytes()) == SizeClass::Small
}

/// Single requests are not merged, since other messages overtake a large one on its link.
#[derive(Default)]
pub struct Packages(VecDeque<Batch>);

impl Packages {
    /// All members of `attempt` must be pending.
    pub fn add_round(&mut self, attempt: &Attempt, signers: &Signers, round: SignRequest) {
        match self.0.back_mut() {
            Some(batch)
                if (batch.group_index, batch.class, batch.member_mask)
                    == (attempt.group_index, attempt.class, attempt.pending_mask)
                    && batch.rounds.len() < MAX_BATCH_ROUND_COUNT
                    && batch.class != TrafficClass::Single
                    && is_small(&round)
                    && is_small(&batch.rounds[0]) =>
            {
                batch.rounds.push(round);
            }
            _ => self.0.push_back(Batch {
                group_index: attempt.group_index,
                class: attempt.class,
                member_mask: attempt.pending_mask,
                keys: Vec::from_iter(
                    attempt
                        .slots
                        .iter()
                        .map(|slot| signers[slot.signer_index].key),
                ),
                rounds: vec![round],
            }),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let batch = self.0.pop_front()?;
        let message = CoordinatorToSigner::SignRounds(RoundBatch::new(batch.class, batch.rounds));
        Some(Output::Signers(batch.keys, message))
    }
}
