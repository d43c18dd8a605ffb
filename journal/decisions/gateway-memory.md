# A gateway's memory under overload

Problem: at three times its capacity a gateway reached 2.6 to 5 GB, where 0.1.0 reached 0.7 GB. On 8 CPUs with 150 signers and 6,000 requests/s, it grew
for as long as the load lasted, to 6.4 GB. The pending requests had reached their limit after a few seconds.

## Cause

The first guess was that waiting calls hold the memory. A histogram of live allocations by size refuted that: at 1,370 MB resident, the heap had 150 to 240 MB, and a
waiting call about 6 KB beside its payload.

The process had up to 789 threads on 4 CPUs. A call whose `wait` ends is followed by a look-up, which reads the store on a blocking thread. When the CPUs are saturated,
each read finds all earlier threads busy, and starts another. Each HTTP thread has its own runtime, and each runtime allowed 512. mimalloc gives every thread its own pages, here huge ones.
The threads also take CPU time from the ones that sign.

## Changes

| change | effect |
| --- | --- |
| Each HTTP runtime has one blocking thread more than there are HTTP threads | On 4 CPUs at 4,000 requests/s for 16 s, one run each: 789 threads and 729 MB of heap before, 45 threads and 453 MB after. The memory stopped growing under load. |
| `http.max_call_memory_bytes` | No effect in these runs. Calls were bounded only by 12,000 connections of 4,096 streams, and a pending request can have any number of waiting calls. |

For 24 s at that rate, in alternating runs, the largest gateway had 847 and 1,010 MB before, and 517 and 524 MB after. It had 669 to 835 threads before and 45 after, and the cluster signed 106 and 137 a second
before, and 359 and 380 after. That load is ten times what the 4 CPUs sign, and most requests timed out with both builds. A third pair was stopped before its report.

Not built: answering look-ups of pending requests without a thread. The bound covers every kind of read.
