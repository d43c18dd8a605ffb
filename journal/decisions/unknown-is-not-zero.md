# The status says what it does not know

## Problem

The status and the console showed missing knowledge as a value. A restarted gateway gave 7 s as the longest wait of the last 5 min, which was 114 s. Slow members were
"None" while no coordinator reported. A coordinator that had just returned lacked its signers' links, and its reports made healthy groups "cannot sign".

## Options for the longest wait

| option | outcome |
| --- | --- |
| Scan the outcomes at the start | They are ordered by acceptance, and the longest wait belongs to an old request, so the scan has no bound. |
| Store each group's sliding maximum | A write on the signing path, and replicated state for a display. |
| Send it in the leader's report | The leader may have restarted too, and 0.3.0 cannot decode a changed report. |
| Report the period that the figure covers | Chosen. The rate uses the same period, if that is under 5 s. |

## A returning coordinator

For 5 s after a coordinator's first message, the leader ignores the members that it calls offline or silent, and its rejections. Declines count at once. A pause counts like a
restart, since timeouts expire during it. The cost is that a real stall can show 5 s later. Members that the leader itself lacks are not affected.

## The browser tests

Their driver held calls during elections and replayed the last status, so no test saw the console without a leader. The page now gets every response, the assertions wait for
their values, and one test pauses a gateway to cause a real outage.
