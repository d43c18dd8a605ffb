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

## The windows were too short

The above describes the first version (`experiments/short-header-windows`), which resent the last 10 s, or 64 headers. In simulator seed 8546, a signer's link to the new leader was half-open for a minute, so it reported to the deposed one. By the time that it
reconnected, a replaying coordinator had pushed the equivocated header out of both windows. That was first accepted as the documented limit, wrongly: the transport itself takes up to 100 s to close such a link, so the limit applied
to ordinary faults. In seed 28573, a signer without a leader discarded a header after 60 s although it had never reported it.

### Did this release make it worse?

One seed in 50,000 is too rare for a comparison. A temporary build gave every seed a lasting partition, at most 5 members and 8 requests, and two coordinators, of which one equivocates once and replays an authorization every 200 ms.
It switched among three versions of the header code; everything else was 3c7319e. Of seeds 0 to 1,499, this many ended without the ban:

| header code | covering sets `never` | `always` |
| --- | --- | --- |
| 61f9eda: resent at once | 18 | 27 |
| 126228a: spread over 8 s | 18 | 33 |
| 511a0fa: the windows below | 0 | 0 |

So 61f9eda had the defect, and spreading made no difference that this sample can show. In principle it did: a series of terms shorter than the resend let headers age out unsent. Covering sets, which are new, made a miss about 1.7 times as
likely, as expected when a request takes up to three of the 64 entries. Neither failing seed used them. The search on 696bbac found nothing, but it had no lasting partitions.

### Options

| option | verdict |
| --- | --- |
| The leader acknowledges reports | A message more per signer and second, and the other header must still be at the leader. |
| A deposed leader tells the signers | The same gap at the leader, and reports that go into a half-open link are still lost. |
| Keep 2,048 headers per coordinator at any age | About 3 MB in every signer, and 30 million headers after every election. |
| One window that outlasts a half-open link | Chosen. |

A signer keeps 120 s and resends all of it, so the separate resend window is gone. Nothing expires while it has no leader or is resending. The resend takes up to 60 s, at no less than 50 headers a second, and the leader keeps reports for
the sum, 180 s.

The costs are computed, not measured. At 900 requests/s, a new leader gets 125,000 headers a second for 9 s, much as before, and keeps 162,000 rounds in place of 64,000. At 9,000 requests/s it gets 180,000 a second for a minute, and would keep
1.6 million rounds, so its rings stop growing at 400,000, about 110 MB. A signer's bound is unchanged.

Bounded memory leaves a limit, which `docs/protocol.md` states: a longer partition, or a coordinator that sends its second package minutes after the first. Signers of 0.1.0 keep their shorter windows.
