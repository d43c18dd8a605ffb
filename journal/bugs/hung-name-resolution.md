# One unanswered host name stopped the command line

**Found by** an independent model's test of the clients.

**Symptom.** DNS queries for one of three gateways got no answer. Commands timed out, or took 20 s to exit.

**Cause.** The runtime had two blocking threads, meant for signature files. The probe and the call for that name held both in
`getaddrinfo`, and dropping the runtime waited for them.

**Fix.** A semaphore limits the writes, and the runtime has its default thread limit. Client and setup commands share `run_future`, which does not
wait for blocking threads at its end. It costs nothing.

**Test.** `hung_name_resolutions_delay_neither_another_one_nor_the_exit` failed with the earlier settings. It stands in for the resolver
with blocked tasks, since a silent name server needs privileges.
