# A forked Python client returned another process's acknowledgement

**Found by** trying public bug reports of other systems' clients on this one.

**Symptom.** A client made one call, and a `multiprocessing` pool then used it. About half of the `submit_request` calls returned the id of
another request.

**Cause.** The processes shared the parent's sockets and read each other's responses. Neither client compared a response with its request.

**Fix.** The Python client keeps its connections and its gateways' health by process id. That also leaves behind the locks and
probes of threads that a fork does not copy. Both clients now compare a submission's response with its group and idempotency key,
and a look-up's or cancellation's with its id.

**Cost.** None. A child keeps the inherited descriptors open and unused.

**Tests.** `test_forked_process_does_not_use_the_connections_of_its_parent`, `test_acknowledgement_of_another_request_is_an_error`,
`test_cancellation_of_another_request_is_an_error` and `response_about_another_request_is_an_error` failed before the fix.

## A child inherited a lock of OpenSSL

An independent model's check of that fix found that about one child in a hundred hung in its first HTTPS call, if the fork directly followed a call with several URLs. Probes outlive
their call, and one of them was inside OpenSSL. A fork now waits until such probes and abandoned attempts have exited, including their system threads, which run OpenSSL's destructors.

**Cost.** A fork waits for one probe, and for up to 3 s after each call while a gateway is silent. A thread that is still waiting then, or a call of another thread of the program, can enter OpenSSL at the instant of the fork.

**Test.** `test_fork_waits_for_the_probes_of_a_finished_call`.

## Green threads were never forgotten

An independent model's check found that under gevent each call was slower than the last, and that a fork after a call waited 3 s. A greenlet has the `native_id` of the system thread that runs it,
which never exits. Such a thread is no longer recorded: it cannot be inside OpenSSL while its system thread forks.

**Test.** `test_fork_does_not_wait_for_a_green_thread`.
