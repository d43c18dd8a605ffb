# A short jump of the leader's clock refused a stalled group's backlog

**Found by** an independent model's reading of the dispatcher.

**Symptom.** In the state machine, a clock that was an hour ahead for 3 s got a request refused as `deadline_exceeded` 15 s before its deadline.

**Cause.** A request stayed expired once the leader had seen its deadline as passed.

**Fix.** The leader compares the deadline again when it refuses, and otherwise puts the request back. A clock that stays ahead for the 5 s
before the refusal, while every coordinator fails for the group, still refuses it.

**Test.** `clock_that_returns_from_a_jump_refuses_nothing_before_its_deadline`.
