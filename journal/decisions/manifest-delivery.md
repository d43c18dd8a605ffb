# Delivering manifests

A new coordinator was useless until 2,500 organizations had installed a file. A new group took 45 member commands and 60 file
transfers, and one missing enrollment failed the build for all groups.

## Options

Only the chosen ones were built. The others were rejected on the sizes below.

| question | chosen | rejected, and why |
| --- | --- | --- |
| What is signed | One signature for each extract | The whole manifest: a signer cannot parse 22 MB within its 10 MB. A Merkle tree saves only the 2,500 signatures, and needs proofs that an extract is complete. |
| What is sent | The header, and the content only if its signed hash changed | Whole extracts are about 110 kB each, or 275 MB for a new coordinator. |
| Over what | The links that nodes already keep | HTTP would put a client, URLs and certificates into each signer. |
| Between gateways | They subscribe to each other | The log would carry the whole manifest between requests, and the gateway list that the log itself needs is in the manifest. Signed data with a serial needs no consensus. |
| When a group starts | With its last enrollment, which the replicated store holds | The first plan was a signed draft, and a second edition after the enrollments. That needs the offline key twice for each group, and a second kind of publication. |

Only gateways need enrollments, to make evidence checkable. So signers and coordinators load a new group at once, and a gateway
accepts no request for it until every member has enrolled. A member that has not enrolled has approved nothing, so it signs no share.
A member and a coordinator that collude can still get that member excluded before the group starts. The bundle is then `unchecked`
until the accused and the accusers have enrolled.

## Time

`scripts/measure/time-publication.py` beside `steady` at 900 requests/s: 4,000 groups, 2,500 signers on 12 machines, two thirds of them 80 ms
away, five gateways and six coordinators on their own machines, release profile. Times are from the start of `manifest publish`. The
script polls only after that command returns, so equal figures are upper bounds.

| edition | command returns | first signature of the new coordinator | all 2,500 signers linked |
| --- | --- | --- | --- |
| a new coordinator, three times | 3.2, 3.1, 3.6 s | 3.3, 3.1, 3.6 s | 3.2, 3.1, 3.6 s |
| the same, and every extract changes | 3.2 s | 3.2 s | 4.5 s |

All 49,013 requests of that run were signed. Its p99 was 309 ms and its maximum 656 ms, with four publications and four coordinators
stopped in 55 s. There was no control run, so the part of that delay that a publication causes is unknown. `manifest sign` takes 4 s of CPU time.

## A signer's memory

Anonymous resident memory of an idle signer with the median extract, before and after four editions:

| | before | after |
| --- | --- | --- |
| first version | 1.0 MB | 2.5 MB |
| hashing JSON without a buffer, and `malloc_trim` after a reload (measured together) | 1.0 MB | 1.6 MB |
| also comparing with its own extract, for signers that have the whole manifest | 1.0 MB | 1.8 MB |

The wrong guess was that freed memory would be reused. With the archive's profile, the whole resident set grows from 8,332 to
9,420 KiB, and with the largest extract to at most 10,044 KiB. Most of it is the executable.

## A fault found late

The coordinator's driver took link events in two places, and only one passed them through the subscriber. A link that connected in
a batch then never reported a serial. The filter now sits in the one function that handles an event.
