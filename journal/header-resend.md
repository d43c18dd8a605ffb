# Headers that signers resend to a new leader

Problem: the leader's header log is in memory, so a new leader needs each signer's recent headers again (P6). At 900 requests/s,
2,500 signers answered its announcement at once with about 90,000 headers of the last 10 s. Exactly a second later all of them
sent their last 64 headers of each coordinator, which repeats the first batch: up to 960,000 headers with six coordinators.
Both bursts arrive while the leader works off the requests that waited for the election.

| option | verdict |
| --- | --- |
| Resend only what the old leader did not acknowledge | Weakens P6. The old leader's copy dies with it, and the holder of the other header may report later. |
| Only f + 1 members of each package resend | Saves 40%, and weakens P6: the coordinator chooses which members receive a package. |
| Report to every gateway, so that followers hold the log | Five times the reports at all times, to save a burst that is rare. |
| Fingerprints in place of headers | A sixth of the bytes, but the same look-ups, and a new exchange to fetch a conflicting header. |
| The same headers, each once, spread over time | Chosen. |

The headers now travel with the regular reports, newest first, in at most eight equal parts. An idle signer starts at a random time
within a second. The leader keeps a report for 15 s, so two conflicting headers that are both resent still meet. An election that
follows within seconds abandons the rest of the resend, so a series of false alarms costs one resend and a part for each.

By construction, not measured: nothing arrives at the announcement, and the most is 120,000 headers in a second, spread over that second.

What it costs: an old header reaches the new leader up to 8 s later than before, and is lost if its only honest holder crashes in that
time. No exclusion waits for it, because a member that holds a conflicting header answers the case itself with the proof.
