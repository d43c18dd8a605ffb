# Two Python tests failed on other interpreters

**Found by** an independent model's check of the clients.

| test | cause | fix |
| --- | --- | --- |
| `test_close_ends_the_connection_of_a_call_in_progress`, in 4 of 8 runs on conda-forge's 3.10 | The client had ended the connection, but the test's TLS server got `EPIPE` in place of an empty read. | The test accepts a reset too. A connection that stays open still fails it. |
| `test_unparsable_bundle_is_unreadable[deeply-nested]`, on 3.14 | The checker passed on the interpreter's message, which now speaks of a stack overflow. The verdict was right. | The checker has its own message. |

**Cost.** None.
