# Delays that lose nothing

**Found by** an independent model's reading of the documented limits. Each ends by itself.

## Declined requests delayed a signable one

**Symptom.** Three requests that members keep declining opened their group's circuit. The next request of that requester and format waited about 2 s for a probe.

**Fix.** While the group has at most 16 pending requests, a new one is a probe at its arrival. Its signature closes the circuit, and the old failures do not open it again.

**Failed attempt.** One such probe a second, whatever the backlog, doubled the dispatches of a stalled group and broke the test of that bound.

**Cost.** Up to 13 more probes for each stall of a group.

**Open.** Behind 16 or more pending requests, a new one still waits. Dispatching each would give up the bound on a stalled group's work.

**Tests.** `few_transient_declines_delay_no_request_of_the_same_requester_and_format`, `new_requests_of_a_group_that_cannot_sign_add_few_probes`,
`known_issue_k4_transient_declines_of_16_requests_delay_another`.

## A restarted coordinator lacked signers while the others hung

**Symptom.** With four coordinators, of which three were paused, the restarted one had all 15 signers after 6.1 to 7.1 s.

**Cause.** A signer [extends its backoff](../decisions/zone-return.md#reconnections-after-a-restart) while three other links are up, and the links of hung peers stay up.

**Fix.** The extension ends when no coordinator has sent a message for 1 s. The same case then took 1.0 to 1.4 s.

**Cost.** Signers that get less than a message a second redial within 2 s, so their handshakes are less spread out. Busy signers still take up to 8 s, while another coordinator works.

**Test.** `links_to_hung_peers_delay_no_reconnection`.

## Left open

The first two ran on real processes, with a debug build on one busy machine. No change was built for any of the three.

| delay | seen | why it stays |
| --- | --- | --- |
| A leader misses 5% packet loss | Not reproduced: six of six leaders handed over, after 0.4 to 1.5 s, and no request took over 0.45 s. The monitor's test shows it when every tick is late. | A late tick also makes heartbeats arrive together, so counting them would replace loaded leaders. `known_issue_k13_leader_with_late_ticks_notices_no_loss` |
| A stalled group waits for a handover | With its members cut off from seven leaders in turn, its requests took 6.8, 1.0, 2.2, 5.1, 9.1, 16 and 38 s. Another group's took at most 50 ms. | Without the backoff, one group's members could force a change of leader every second. `known_issue_stalled_group_waits_for_the_backoff_of_earlier_handovers` |
| [A large request waits behind groups that stall together](stalled-groups-filled-coordinators.md) | Only the test. | Before their first timeouts, the leader cannot tell those requests from the healthy one, so any order can put it last. More credit removes the bound on a coordinator's memory. |
