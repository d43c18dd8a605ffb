//! Verifies the signatures that coordinators return (P1), in jobs that any thread can run.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use frostproof_flow::{Cost, ROUND_COST, compute_cost};
use frostproof_formats::build_message;
use frostproof_frost::{SignatureVerifier, SignedMessage, verify_signatures};
use frostproof_protocol::{
    Name,
    wire::{SignedRequest, TrafficClass},
};
use frostproof_store::Request;

use super::{CoordinatorIndex, queues::ByClass};

/// A job takes about a millisecond.
const MAX_JOB_COST: Cost = 64 * ROUND_COST;

/// What a coordinator returned for one request. There is at most one for each dispatch.
pub(super) struct Answer {
    pub result: SignedRequest,
    pub coordinator_index: CoordinatorIndex,
    pub coordinator: Name,
    pub received_at: Duration,
    pub request: Arc<Request>,
    pub verifier: Arc<SignatureVerifier>,
}

#[derive(Default)]
pub(super) struct SignatureChecks {
    answers: ByClass<VecDeque<Answer>>,
}

/// The answers of one class that arrived together.
pub(crate) struct SignatureCheck {
    class: TrafficClass,
    answers: Vec<Answer>,
    cost: Cost,
}

pub(crate) struct SignatureVerdict {
    pub(super) class: TrafficClass,
    pub(super) answers: Vec<Answer>,
    /// One for each answer.
    pub(super) is_valid: Vec<bool>,
}

impl SignatureChecks {
    pub(super) fn push_answer(&mut self, class: TrafficClass, answer: Answer) {
        self.answers[class].push_back(answer);
    }

    pub(super) fn pop_check(&mut self) -> Option<SignatureCheck> {
        let class =
            (TrafficClass::ALL.into_iter()).find(|class| !self.answers[*class].is_empty())?;
        let (answers, mut cost, mut count) = (&mut self.answers[class], 0, 0);
        for answer in answers.iter() {
            let next_cost = cost + compute_cost(answer.request.statement.get_size_bytes());
            if count > 0 && next_cost > MAX_JOB_COST {
                break;
            }
            (cost, count) = (next_cost, count + 1);
        }
        Some(SignatureCheck {
            class,
            answers: answers.drain(..count).collect(),
            cost,
        })
    }
}

impl SignatureCheck {
    pub(crate) fn get_cost(&self) -> Cost {
        self.cost
    }

    pub(crate) fn run(self) -> SignatureVerdict {
        let answers = self.answers.iter();
        let messages = Vec::from_iter(
            answers
                .clone()
                .map(|answer| build_message(&answer.request.statement)),
        );
        let entries =
            Vec::from_iter(
                answers
                    .zip(&messages)
                    .map(|(answer, message)| SignedMessage {
                        verifier: &answer.verifier,
                        message,
                        signature: &answer.result.signature.0,
                    }),
            );
        let is_valid = verify_signatures(&entries);
        drop(messages);
        SignatureVerdict {
            class: self.class,
            answers: self.answers,
            is_valid,
        }
    }
}
