# The console, metrics and backups

## The leader's view on every gateway

Only the leader knows which coordinators are connected and which signers they find slow, but a load balancer sends the
operator to any gateway.

| option | verdict |
| --- | --- |
| Tell the operator to open the leader | Gateways do not know each other's HTTP addresses, and it fails behind a load balancer. |
| Commit the view to the log | An fsync per second on an idle cluster, and a stored format for data that is only displayed. |
| The leader sends it over the replication links once a second | Chosen. One notification, opaque to the replication crate. It can be a second or two old. |

The first screenshot showed a fault that no test had: four honest signers were listed as slow by a banned coordinator.
They had stopped answering it, and its last report stayed for as long as its link did. A ban now drops the report.

## Rate and latency

The leader's histogram feeds Prometheus. The console cannot use it, since a follower's is empty. It takes the rate from the
replicated count of signed requests, and the latency from the timestamps of the last 200, so it needs no new API call.

The replicated totals are not exported as counters. A replaced gateway's totals rise from 0 to the whole history within
seconds, which `rate()` would report as traffic. For the same reason the alerts on new exclusions and bans compare the
maximum over all gateways with its own past, in place of `delta()` on each. The first version used a subquery, which
missed an exclusion before its first step when a real Prometheus ran it; a recording rule replaced it.

## 4,000 groups

A label per group would be 4,000 series on each gateway, so the metric counts groups in seven classes of spare members.
The console fetches the group list once per manifest serial and the exclusions when their count changes, joins the two
itself, and renders 25 rows at a time. Polling the list would move megabytes every two seconds. From sign-in to the
overview took 330 ms in one run, with a development build on loopback.

## No online backup

The store can stream a consistent snapshot, but a restore would also need a tool that builds a Raft log around it, and a
call that returns every payload. A stopped follower's directory needs neither: the boot gate already copies the longest log
to empty peers. The price is one gateway less during the copy. The restored cluster's term is lower than the one that
running signers and coordinators last saw; they accept it because they forget a term when its link ends.

## Testing retention

A setting in seconds would have made the test easy, and would let an operator expire idempotency keys under a retrying
client. The test instead runs the gateways under `libfaketime`, 49 and 47 hours in the past, and then sets two days.

## The systemd unit

One template serves the three roles, so the hardening is written once. `systemd-analyze security` rates it 1.4. It has not
been started under systemd. Instead, each role ran under `strace` through a start, signing, SIGHUP and SIGTERM; all of their
63, 51 and 53 distinct system calls are inside the unit's filter.
