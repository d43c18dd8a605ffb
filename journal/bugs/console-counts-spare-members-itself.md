# The console showed spare members in a group that cannot sign

**Found by** an independent check. A 4-of-5 group without an enrolled member had "1 spare", and a group that every coordinator rejected looked healthy.

**Cause.** The console fetched the groups once for each edition, and computed their state from the status. That second computation knew neither enrollments nor rejections.

**Fix.** The console shows the API's verdict and cause, and uses the status only to find the groups whose loaded state it contradicts. It fetches those again, or the whole list if they are over 100.

| option | verdict |
| --- | --- |
| Fetch the list whenever the outages change | One flapping signer would cost 8 MB for 4,000 groups at each poll. |
| Fetch the groups that differ between two statuses | A member that leaves and returns between two polls can stay offline for good. |
| Compare each loaded group with the status | Chosen. It corrects itself. |
| A revision of the enrollments in the status | It differs between gateways behind a proxy, and tells a scoped token about other groups. Each poll fetches ten of the enrolling groups instead. |

The same check found four smaller faults, which are fixed too. Members of an attempt that the signature had cut short were listed under "No answer", a search did not say when it was listed,
a long label left three characters for the values on a phone, and the search rejected the page's own time format, a plain date and a bare SHA-256 digest.

**Not fixed.** Paused members still count as spare until their links to the leader time out.

**Tests.** `testGatewayVerdict` and `testRequests` in the console's `browser.js`. They inject the API's verdicts, which the API's own tests cover.
