# Setup commands aborted on a failed write, and dumped their keys

**Problem.** `println!` panics if a write fails, and the release profile aborts on a panic. Only nodes disabled core dumps, so `keys import | head` could leave the operator key and a share in a core file.
This was the [second bug](closed-standard-error.md) of those macros, after a fix of single call sites.

| option | result |
| --- | --- |
| Restore the default action of SIGPIPE | It ends a command between two writes of files, and does nothing for a full disk. |
| A fallible function at each of about 70 call sites | It also ends a command halfway, and the next `println!` has the bug again. |
| Replace the macros for the whole crate, and report the first error at the exit | Chosen. `frostproof` and the lab import them with `#[macro_use]`. |

A closed pipe is no error, except for a token, which is shown once, and for terms that the operator is asked to approve. Both programs disable core dumps before any command runs, since most read a key or a token.
The checkers read no secret.
