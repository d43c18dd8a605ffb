# Each idea once

A review of 0.3.0 counted several copies of six ideas. Two were merged for 0.4.0. The others were compared and left, for the reasons here.

| idea | state | reason |
| --- | --- | --- |
| A set of members | One type, `MemberMask`. | Sets were bare `u64` values, passed beside serials and counters. The type keeps the encoding, so no format changed. The compiler found no call that had mixed them up. |
| The time argument | One `Time` for the gateway and the signer. | The two structs were identical. Machines without a wall clock take its `monotonic` part, a `Duration`. The client, the transport and parts of replication still use `Instant`. |
| Backoff | Not merged. | Only the client's and the dialer's are the same formula, of two lines each. The election's follows a measured duration, the circuit breaker's counts down from its maximum, and a demotion's level decays with time. |
| Atomic file replacement | Not merged. | Four use `tempfile`'s `persist`, and differ in their crash windows: a signature file has no fsync, `CURRENT` sets a flag between the rename and the directory's fsync, a segment is streamed, and setup files keep their owner. The boot gate renames a preallocated file, to work on a full disk. |
| A checksummed record | Not merged. | Each layout is a stored format. A shared one would add a reader, and remove none. |
| HTTP types | Not merged. | The client's types are its public interface, and keep unknown fields. The server's generate the OpenAPI document. |
| A cluster harness | Not merged. | Each crate's tests cannot depend on the lab, which depends on all of them, without compiling it first. Nothing was tried. |
