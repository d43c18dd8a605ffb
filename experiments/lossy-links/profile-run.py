#!/usr/bin/env python3
"""Joins the history and the attempt records of a run of lossy-links.toml, given its directory."""

import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

START_MS = 9000
SLOW_MS = 150
# Attempts within this time of a request's first one belong to its first round trip.
FIRST_ATTEMPTS_MS = 60

directory = Path(sys.argv[1])
zero_ms = int((directory / "time-zero").read_text())
sent_times, latencies, start_times = {}, {}, defaultdict(list)
for event in map(json.loads, (directory / "history.jsonl").read_text().splitlines()):
    if event["event"] == "sent" and event["unix_ms"] >= zero_ms + START_MS:
        sent_times.setdefault(event["key"], event["unix_ms"])
    elif event["event"] == "received" and event["key"] in sent_times:
        latencies.setdefault(event["reply"]["id"], event["unix_ms"] - sent_times[event["key"]])
for path in (directory / "records/attempts").iterdir():
    for record in map(json.loads, path.read_text().splitlines()):
        if record["kind"] != "probe":
            start_times[record["request_id"]].append(record["unix_ms"])
counts, slow_counts, repeat_delays = Counter(), Counter(), []
for request_id, latency_ms in latencies.items():
    times = sorted(start_times[request_id])
    delays = [time - times[0] for time in times if time - times[0] > FIRST_ATTEMPTS_MS]
    set_count = min(len(times) - len(delays), 3)
    counts[set_count] += 1
    if latency_ms > SLOW_MS:
        slow_counts[set_count] += 1
        repeat_delays += delays[:1]
print(f"over {SLOW_MS} ms: {100 * slow_counts.total() / counts.total():.1f}%")
print("slow and all requests by sets:", [(slow_counts[n], counts[n]) for n in (1, 2, 3)])
print("slow without a later attempt:", slow_counts.total() - len(repeat_delays))
print("quartiles of the later attempt's start, ms:", statistics.quantiles(repeat_delays))
