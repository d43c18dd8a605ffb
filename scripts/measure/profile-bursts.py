#!/usr/bin/env python3
"""Prints where the releases and the restarts of a run of scripts/measure/fleet spent their time."""

import argparse
import json
import math
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from fleet_trace import Profile, Request

RESTART_STEP_MS = 250
RESTART_STEP_COUNT = 12


def format_percentiles(values: Iterable[float]) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    ordered = sorted(value for value in values if math.isfinite(value)) or [math.nan]
    return "/".join(f"{ordered[math.ceil(len(ordered) * part) - 1]:.0f}" for part in [0.5, 0.9, 1])


def format_cpu_usage(profile: Profile, hosts: set[str], start_ms: float, end_ms: float) -> str:
    """Returns the hosts' percentages of user, kernel, disk wait and stolen time."""
    totals = [0] * 8
    for event in profile.find_events("cpu"):
        if event["host"] in hosts:
            first, last = (
                min(event["samples"], key=lambda row: abs(row[0] - profile.zero_unix_ms - time_ms))
                for time_ms in [start_ms, end_ms]
            )
            totals = [total + last[i] - first[i] for i, total in enumerate(totals, 1)]
    user, nice, kernel, _, disk_wait, irq, softirq, steal = totals
    parts = [user + nice, kernel + irq + softirq, disk_wait, steal]
    return "/".join(f"{100 * part / max(1, sum(totals)):.0f}" for part in parts)


def get_role_hosts(profile: Profile, role: str) -> set[str]:
    return {host for node, host in profile.hosts.items() if node.startswith(role)}


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def print_release(profile: Profile, requests: list[Request]) -> None:
    start_ms = min(request.sent_ms for request in requests)
    end_ms = max(request.received_ms for request in requests)
    attempts = [attempt for request in requests for attempt in request.attempts]
    winners = list(filter(None, map(profile.find_winner, requests)))
    share_counts = Counter(member for attempt in attempts for member in attempt.members)
    faults = Counter(
        cause
        for attempt in attempts
        for cause in set(profile.list_attempt_causes(attempt)) - {"late share without a fault"}
    )
    print_row(
        f"{start_ms / 1000:.0f}",
        f"{end_ms - start_ms:.0f}",
        format_percentiles(request.accepted_ms - start_ms for request in requests),
        format_percentiles(r.attempts[0].start_ms - start_ms for r in requests if r.attempts),
        format_percentiles(attempt.get_completion_ms() - start_ms for attempt in winners),
        format_percentiles(request.finished_ms - start_ms for request in requests),
        format_percentiles(attempt.get_completion_ms() - attempt.start_ms for attempt in winners),
        f"{len(attempts) / len(requests):.2f}",
        format_percentiles(share_counts.values()),
        len({attempt.coordinator for attempt in attempts}),
        format_cpu_usage(profile, {profile.hosts[m] for m in share_counts}, start_ms, end_ms),
        ", ".join(f"{cause} {count}" for cause, count in faults.most_common()),
    )


def print_releases(profile: Profile) -> None:
    print("Triples are half/90%/last, in ms from the call. CPU is user/kernel/disk/stolen, in %.")
    print_row(
        *["at s", "total", "accepted", "first attempt", "last share", "committed"],
        *["winning attempt", "attempts each", "shares per member", "coordinators"],
        *["members' CPU", "attempts that met a fault"],
    )
    for requests in sorted(profile.releases.values(), key=lambda requests: requests[0].sent_ms):
        print_release(profile, requests)


def print_restart(profile: Profile, name: str, down_ms: float, up_ms: float) -> None:
    requests = list(profile.requests.values())
    median_ms = statistics.median(request.get_latency_ms() for request in requests)
    backlog = [r for r in requests if down_ms - 1000 <= r.sent_ms <= up_ms < r.received_ms]
    print(f"{name}: {len(backlog)} waiting; half/90%/last, in ms from the restart; p50 {median_ms}")
    print("signed:", format_percentiles(request.received_ms - up_ms for request in backlog))
    roles = ["gateway", "coordinator", "signer"]
    print_row("ms from the restart", "attempts/s", "signed/s", *(f"{role} CPU" for role in roles))
    for step in range(-2, RESTART_STEP_COUNT):
        start_ms = up_ms + step * RESTART_STEP_MS
        end_ms = start_ms + RESTART_STEP_MS
        counts = [
            sum(start_ms <= a.start_ms < end_ms for r in requests for a in r.attempts),
            sum(start_ms <= request.received_ms < end_ms for request in requests),
        ]
        print_row(
            step * RESTART_STEP_MS,
            *(count * 1000 // RESTART_STEP_MS for count in counts),
            *(
                format_cpu_usage(profile, get_role_hosts(profile, role), start_ms, end_ms)
                for role in roles
            ),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a run's results on the load machine")
    profile = Profile(parser.parse_args().directory)
    if profile.releases:
        print_releases(profile)
    restarts = {
        fault["name"]: (fault["at_s"] * 1000, (fault["at_s"] + fault["duration_s"]) * 1000)
        for fault in json.loads(profile.files["faults.json"])
        if fault["action"] == "kill" and fault.get("duration_s")
    }
    for name, (down_ms, up_ms) in restarts.items():
        print_restart(profile, name, down_ms, up_ms)


if __name__ == "__main__":
    main()
