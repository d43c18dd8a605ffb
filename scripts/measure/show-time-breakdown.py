#!/usr/bin/env python3
"""Runs a lab scenario on this machine, and prints where its requests and nodes spent their time.

The phases come from the lab's records, which have a resolution of 1 ms. A share counts as arrived
at its record's time plus the lab's delay. The nodes' times come from /proc.
"""

import argparse
import json
import math
import os
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

PHASES = [
    "call to first attempt",
    "to the start of the winning attempt",
    "to the arrival of its last share",
    "to the client",
]
PERCENTILES = {"half": 0.5, "90%": 0.9, "99%": 0.99, "last": 1.0}
# A group that gets this many requests in one millisecond is getting a release.
MIN_RELEASE_RATE = 10
# How long after the start of a registry node's fault a slow request is attributed to it.
FAULT_WINDOW_MS = 1000
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


@dataclass
class Attempt:
    start_ms: int
    member_count: int
    share_times_ms: list[int] = field(default_factory=list)
    behaviors: set[str] = field(default_factory=set)
    signers: set[str] = field(default_factory=set)


@dataclass
class Request:
    sent_ms: int
    phases_ms: list[int]
    is_in_release: bool
    behaviors: set[str]

    def get_wait_ms(self) -> int:
        return sum(self.phases_ms)


def read_records(paths: Iterable[Path]) -> Iterator[dict[str, Any]]:
    for path in paths:
        # A killed node can leave half a line.
        yield from (
            json.loads(line)
            for line in path.read_text().splitlines(keepends=True)
            if line.endswith("\n")
        )


def read_attempts(directory: Path) -> dict[str, list[Attempt]]:
    by_round: dict[str, Attempt] = {}
    by_request: dict[str, list[Attempt]] = defaultdict(list)
    for record in read_records(directory.glob("records/attempts/*.jsonl")):
        by_round[record["round_id"]] = attempt = Attempt(record["unix_ms"], len(record["members"]))
        by_request[record["request_id"]].append(attempt)
    report = json.loads((directory / "report.json").read_text())
    round_trip_ms = int(report["scenario"]["round_trip_ms"])
    for path in directory.glob("records/signer-*.jsonl"):
        # The lab applies the whole round trip to what two of three signers send.
        delay_ms = round_trip_ms if int(path.stem.removeprefix("signer-")) % 3 else 0
        for record in read_records([path]):
            if record["round_id"] in by_round:
                by_round[record["round_id"]].share_times_ms.append(record["unix_ms"] + delay_ms)
                by_round[record["round_id"]].signers.add(path.stem)
    for record in read_records(directory.glob("records/injections/*.jsonl")):
        if record["round_id"] in by_round:
            by_round[record["round_id"]].behaviors.add(record["behavior"])
    pauses_ms: dict[str, list[tuple[int, float]]] = defaultdict(list)
    for item in report["faults"]:
        if item["fault"]["action"] == "pause":
            end_ms = item["unix_ms"] + 1000 * (item["fault"].get("duration_s") or math.inf)
            pauses_ms[item["fault"]["node"]].append((item["unix_ms"], end_ms))
    for attempt in by_round.values():
        # A pause also holds a share that is recorded, and still waits for the lab's delay.
        if any(
            start_ms <= attempt.start_ms + round_trip_ms and attempt.start_ms <= end_ms
            for signer in attempt.signers
            for start_ms, end_ms in pauses_ms[signer]
        ):
            attempt.behaviors.add("a pause")
    return by_request


def read_requests(directory: Path, time_zero_ms: int) -> tuple[list[Request], int]:
    """Returns the measured requests, and the number that lack a signature or records."""
    calls: dict[str, dict[str, Any]] = {}
    results: dict[str, dict[str, Any]] = {}
    for event in read_records([directory / "history.jsonl"]):
        if event["event"] == "sent":
            calls.setdefault(event["key"], event)
        elif event["event"] == "received" and event["reply"].get("state") == "signed":
            results.setdefault(event["key"], event)
    calls = {key: call for key, call in calls.items() if call["unix_ms"] >= time_zero_ms}
    rates = Counter((call["group"], call["unix_ms"]) for call in calls.values())
    attempts_by_request = read_attempts(directory)
    requests = []
    for key in calls.keys() & results.keys():
        call, end_ms = calls[key], results[key]["unix_ms"]
        attempts = attempts_by_request[results[key]["reply"]["id"]]
        complete = [
            item
            for item in attempts
            if len(item.share_times_ms) >= item.member_count and not item.behaviors
        ]
        if not complete:
            continue
        winner = min(complete, key=lambda item: max(item.share_times_ms))
        first_start_ms = min(item.start_ms for item in attempts)
        times_ms = [
            call["unix_ms"],
            first_start_ms,
            winner.start_ms,
            max(winner.share_times_ms),
            end_ms,
        ]
        requests.append(
            Request(
                sent_ms=call["unix_ms"],
                phases_ms=[end - start for start, end in pairwise(times_ms)],
                is_in_release=rates[call["group"], call["unix_ms"]] >= MIN_RELEASE_RATE,
                behaviors={
                    name
                    for item in attempts
                    if item.start_ms < winner.start_ms
                    for name in item.behaviors
                },
            )
        )
    return requests, len(calls) - len(requests)


def compute_percentile(values: Iterable[int], fraction: float) -> int:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(
            "| "
            + " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row)
            + " |"
        )
    print()


def print_phases(title: str, requests: list[Request]) -> None:
    columns = {
        name: [request.phases_ms[index] for request in requests]
        for index, name in enumerate(PHASES)
    }
    columns["whole wait"] = [request.get_wait_ms() for request in requests]
    print_table(
        [f"{len(requests)} {title}, ms", *PERCENTILES],
        (
            [name, *(compute_percentile(values, fraction) for fraction in PERCENTILES.values())]
            for name, values in columns.items()
        ),
    )


def print_tail(
    singles: list[Request], releases: list[Request], faults: list[dict[str, Any]]
) -> None:
    """A request counts for the phase that exceeds its median most, and for one event."""
    medians_ms = [
        compute_percentile((item.phases_ms[index] for item in singles), 0.5)
        for index in range(len(PHASES))
    ]
    release_intervals_ms = {(item.sent_ms, item.sent_ms + item.get_wait_ms()) for item in releases}
    registry_faults = [item for item in faults if not item["fault"]["node"].startswith("signer")]

    def find_event(request: Request) -> str:
        def overlaps(start_ms: int, end_ms: int) -> bool:
            return request.sent_ms <= end_ms and start_ms <= request.sent_ms + request.get_wait_ms()

        for item in registry_faults:
            if overlaps(item["unix_ms"], item["unix_ms"] + FAULT_WINDOW_MS):
                return f"{item['fault']['action']} of {item['fault']['node']}"
        if request.behaviors:
            return "an earlier attempt met " + ", ".join(sorted(request.behaviors))
        return (
            "a release"
            if any(overlaps(*interval) for interval in release_intervals_ms)
            else "none of these"
        )

    waits_ms: dict[tuple[str, str], list[int]] = defaultdict(list)
    for request in sorted(singles, key=Request.get_wait_ms)[-math.ceil(len(singles) / 100) :]:
        excesses_ms = [
            value - median for value, median in zip(request.phases_ms, medians_ms, strict=True)
        ]
        waits_ms[PHASES[excesses_ms.index(max(excesses_ms))], find_event(request)].append(
            request.get_wait_ms()
        )
    print_table(
        ["slowest 1%: late phase", "event", "requests", "median wait, ms", "longest, ms"],
        (
            [*key, len(values), compute_percentile(values, 0.5), max(values)]
            for key, values in sorted(waits_ms.items(), key=lambda item: -len(item[1]))
        ),
    )


def read_process_seconds(pid: int) -> list[float] | None:
    """Returns the user, kernel and run queue time, the last of living threads only."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        queue_ns = sum(
            int(path.read_text().split()[1])
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat")
        )
    except OSError:
        return None
    return [int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND, queue_ns / 1e9]


@dataclass
class Sample:
    monotonic_s: float
    cpu_ticks: list[int]
    disk_busy_ms: dict[str, int]
    loopback_bytes: int
    node_seconds: dict[tuple[str, int], list[float] | None]


def read_sample(directory: Path) -> Sample:
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return Sample(
        monotonic_s=time.monotonic(),
        cpu_ticks=[int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]],
        disk_busy_ms={fields[2]: int(fields[12]) for fields in disks},
        loopback_bytes=int(Path("/proc/net/dev").read_text().partition(" lo:")[2].split()[0]),
        node_seconds={
            (node["role"], node["pid"]): read_process_seconds(node["pid"]) for node in nodes
        },
    )


def print_usage(first: Sample, last: Sample) -> None:
    duration_s = last.monotonic_s - first.monotonic_s
    by_role: dict[str, list[list[float]]] = defaultdict(list)
    for key, start in first.node_seconds.items():
        if start and (end := last.node_seconds.get(key)):
            by_role[key[0]].append(
                [
                    100 * (after - before) / duration_s
                    for before, after in zip(start, end, strict=True)
                ]
            )
    print_table(
        [
            "% of one core",
            "nodes",
            "user, all nodes",
            "kernel",
            "in a run queue",
            "CPU of the busiest node",
        ],
        (
            [
                role,
                len(nodes),
                *map(sum, zip(*nodes, strict=True)),
                max(user + kernel for user, kernel, _ in nodes),
            ]
            for role, nodes in by_role.items()
        ),
    )
    ticks = [after - before for before, after in zip(first.cpu_ticks, last.cpu_ticks, strict=True)]
    user, nice, kernel, idle, iowait, irq, softirq, steal = (
        100 * value / sum(ticks) for value in ticks
    )
    disk_busy_ms = max(
        last.disk_busy_ms[name] - busy_ms for name, busy_ms in first.disk_busy_ms.items()
    )
    print_table(
        [
            "% of all CPUs: user",
            "kernel",
            "interrupts",
            "steal",
            "idle",
            "busiest disk, % busy",
            "loopback, MB/s",
        ],
        [
            [
                *(user + nice, kernel, irq + softirq, steal, idle + iowait),
                disk_busy_ms / duration_s / 10,
                (last.loopback_bytes - first.loopback_bytes) / duration_s / 1e6,
            ]
        ],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default="frostproof-lab")
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for the cluster")
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument(
        "arguments", nargs="+", help="the scenario and, after --, further options of `run`"
    )
    options = parser.parse_args()
    command = [
        options.lab,
        "run",
        *options.arguments,
        "--dir",
        options.dir,
        "--duration-s",
        str(options.duration_s),
    ]
    with subprocess.Popen(command) as lab:
        while not (options.dir / "time-zero").exists():
            if lab.poll() is not None:
                raise SystemExit(f"the lab exited with status {lab.returncode} before its load")
            time.sleep(0.1)
        time_zero_ms = int((options.dir / "time-zero").read_text())
        time.sleep(max(0, time_zero_ms / 1000 - time.time()))
        first = read_sample(options.dir)
        time.sleep(max(0, time_zero_ms / 1000 + options.duration_s - 1 - time.time()))
        last = read_sample(options.dir)
    requests, omitted_count = read_requests(options.dir, time_zero_ms)
    singles = [request for request in requests if not request.is_in_release]
    releases = [request for request in requests if request.is_in_release]
    print(
        f"\nOmitted, without a signature or the records of its attempt: {omitted_count} requests\n"
    )
    print_phases("single requests", singles)
    if releases:
        print_phases("packages of releases", releases)
    print_tail(singles, releases, json.loads((options.dir / "report.json").read_text())["faults"])
    print_usage(first, last)
    raise SystemExit(lab.returncode)


if __name__ == "__main__":
    main()
