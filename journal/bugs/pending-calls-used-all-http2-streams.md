# One group's pending calls delayed all other calls of a Rust client (K46)

Found by an independent check. With 11,000 calls of `Client::sign` waiting for a stalled group, a healthy group's calls took seconds.

- **Cause.** Each pending request held a stream of the one connection to its gateway, which allows 4,096. Further calls and the probes queued in the HTTP library, and that wait counted as the gateway's silence. Nothing bounded the repetitions after a 429 either.
- **Fix.** Limits by group on each kind of call, and a connection for every 99 calls ([client-limits.md](../decisions/client-limits.md)).
- **Cost.** Beyond 2,048 concurrent calls of one group, a request needs a second call for its result. A busy client has up to about 100 connections.
- **Tests.** `pending_calls_of_one_group_are_bounded_and_leave_streams_to_another` replaces the expected failure, whose server allowed only 4 streams. The library does not tell a server's limit, so the new one allows the 100 that RFC 9113 recommends.
  `throttled_calls_are_repeated_in_bounded_numbers_and_delay_no_other_group`.
