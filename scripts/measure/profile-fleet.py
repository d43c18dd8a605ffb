#!/usr/bin/env python3
"""Attributes the slow single requests of a run of scripts/measure/fleet to phases and causes.

A request counts for the phase that exceeds its median most. Where several members or attempts
failed, their causes share the request equally.
"""

import argparse
import math
import statistics
from collections import Counter
from pathlib import Path

from fleet_trace import Profile, Request


def print_profile(profile: Profile, limit_ms: float) -> None:
    requests = sorted(profile.requests.values(), key=Request.get_latency_ms)
    phases = [profile.measure_phases(request) for request in requests]
    medians = {
        name: statistics.median(durations[name] for durations in phases if durations)
        for name in next(filter(None, phases))
    }
    p99_ms = requests[math.ceil(len(requests) * 0.99) - 1].get_latency_ms()
    print(f"{len(requests)} requests; leaders: {profile.list_leaders()}")
    print("medians, ms:", {name: round(median, 1) for name, median in medians.items()})
    for threshold_ms in [p99_ms, limit_ms]:
        phase_counts: Counter[str] = Counter()
        cause_counts: Counter[str] = Counter()
        for request, durations in zip(requests, phases, strict=True):
            if request.get_latency_ms() > threshold_ms:
                excesses = [(ms - medians[name], name) for name, ms in durations.items()]
                phase = max(excesses, default=(0, "no record"))[1]
                phase_counts[phase] += 1
                cause_counts += (
                    profile.attribute_request(request, phase) if durations else Counter([phase])
                )
        print(f"above {threshold_ms} ms: {phase_counts.total()}")
        for heading, counts in [("phase", phase_counts), ("cause", cause_counts)]:
            for name, count in counts.most_common():
                print(f"  {heading}  {count:5.0f}  {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a run's results on the load machine")
    parser.add_argument("--limit-ms", type=float, default=160)
    arguments = parser.parse_args()
    print_profile(Profile(arguments.directory), arguments.limit_ms)


if __name__ == "__main__":
    main()
