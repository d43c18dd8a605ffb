//! Collects the answers of each call, so that the driver delivers them together.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::Answer;

/// Names one request of one call.
#[derive(Clone, Copy)]
pub(super) struct AnswerSlot {
    pub call_number: u64,
    pub index: usize,
}

struct OpenCall<Call> {
    call: Call,
    answers: Vec<Option<Answer>>,
    missing_count: usize,
}

pub(super) struct CallTable<Call> {
    open_calls: HashMap<u64, OpenCall<Call>>,
    next_call_number: u64,
    answered_calls: VecDeque<(Call, Vec<Answer>)>,
}

impl<Call> CallTable<Call> {
    pub fn new() -> Self {
        Self {
            open_calls: HashMap::default(),
            next_call_number: 0,
            answered_calls: VecDeque::new(),
        }
    }

    /// Returns the call's number.
    pub fn open_call(&mut self, call: Call, request_count: usize) -> u64 {
        assert!(request_count > 0, "request_count is 0");
        self.next_call_number += 1;
        let open_call = OpenCall {
            call,
            answers: Vec::from_iter((0..request_count).map(|_| None)),
            missing_count: request_count,
        };
        self.open_calls.insert(self.next_call_number, open_call);
        self.next_call_number
    }

    pub fn set_answer(&mut self, slot: AnswerSlot, answer: Answer) {
        let open_call = (self.open_calls.get_mut(&slot.call_number)).expect("the call is open");
        let previous = open_call.answers[slot.index].replace(answer);
        assert!(previous.is_none(), "a request has two answers");
        open_call.missing_count -= 1;
        if open_call.missing_count == 0
            && let Some(OpenCall { call, answers, .. }) = self.open_calls.remove(&slot.call_number)
        {
            let answers = answers
                .into_iter()
                .map(|answer| answer.expect("none is missing"));
            self.answered_calls.push_back((call, answers.collect()));
        }
    }

    pub fn pop_answered_call(&mut self) -> Option<(Call, Vec<Answer>)> {
        self.answered_calls.pop_front()
    }
}
