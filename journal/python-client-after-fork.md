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
