"""Runs a lab scenario and prints a timeline of each named restart.

Usage: trace.py FROSTPROOF_LAB DIRECTORY [OPTIONS OF `frostproof-lab run`...]
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

INTERVAL_S = 0.25
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def read_processes(lab_pid, names):
    """Returns the CPU seconds and the start tick of the lab and its nodes, by process id."""
    pids = [lab_pid]
    for path in Path(f"/proc/{lab_pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            pids += map(int, path.read_text().split())
    processes = {}
    for pid in pids:
        try:
            if pid not in names:
                with open(f"/proc/{pid}/cmdline") as file:
                    match = re.search(r"nodes/([a-z]+-\d+)", file.read())
                if not match and pid != lab_pid:
                    continue
                names[pid] = match[1] if match else "lab"
            with open(f"/proc/{pid}/stat") as file:
                fields = file.read().rsplit(")", 1)[1].split()
            processes[pid] = ((int(fields[11]) + int(fields[12])) / TICKS_PER_S, int(fields[19]))
        except (OSError, IndexError):
            pass
    return processes


def read_machine_counters():
    """Returns the idle and the stolen CPU seconds, and the refused TCP connections."""
    ticks = Path("/proc/stat").read_text().split()
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=False))
    return int(ticks[4]) / TICKS_PER_S, int(ticks[8]) / TICKS_PER_S, int(tcp["AttemptFails"])


def record_run(program, directory, options):
    environment = os.environ | {
        "RUST_LOG": "warn,frostproof=info,frostproof_transport::dialer=debug"
    }
    command = [program, "run", *options, "--dir", str(directory)]
    lab = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
    names, samples = {}, []
    while lab.poll() is None:
        samples.append((time.time(), read_machine_counters(), read_processes(lab.pid, names)))
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)
    print("exit status", lab.returncode, "load average", os.getloadavg())
    return names, samples


def read_log_events(directory):
    for path in (directory / "logs").glob("*.log"):
        for line in path.read_text().splitlines():
            if match := re.search(r"(signer|coordinator) started|link established", line):
                yield datetime.fromisoformat(line.split()[0]).timestamp(), path.stem, match[0]


def read_requests(directory):
    sent_at, signed_at = {}, {}
    for line in (directory / "history.jsonl").open():
        event = json.loads(line)
        if event["event"] == "sent":
            sent_at.setdefault(event["key"], event["unix_ms"] / 1000)
        elif event["event"] == "received" and event["reply"].get("state") == "signed":
            signed_at.setdefault(event["key"], event["unix_ms"] / 1000)
    return [(sent_at[key], end) for key, end in signed_at.items()]


def print_timeline(restarted, restart_at, interval_s, names, samples, events, requests):
    boot_at = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    spawned_at = {
        pid: boot_at + tick / TICKS_PER_S for _, _, row in samples for pid, (_, tick) in row.items()
    }
    print("     s spawned started links signed pending oldest_s | cores: restarted", end=" ")
    print("signers coordinators gateways lab idle stolen | refused dials")
    for (start, counters, before), (end, next_counters, after) in pairwise(samples):
        if not interval_s[0] <= start - restart_at <= interval_s[1]:
            continue
        cores = defaultdict(float)
        for pid, (cpu_s, _) in after.items():
            label = "restarted" if names[pid] in restarted else names[pid].split("-")[0]
            cores[label] += (cpu_s - before.get(pid, (0,))[0]) / (end - start)
        counts = Counter(kind.split()[1] for at, _, kind in events if start <= at < end)
        pending = [end - sent for sent, signed in requests if sent <= end < signed]
        print(
            f"{end - restart_at:6.2f} {sum(start <= at < end for at in spawned_at.values()):7}"
            f" {counts['started']:7} {counts['established']:5}"
            f" {sum(start <= signed < end for _, signed in requests):6}"
            f" {len(pending):7} {max(pending, default=0):8.2f} |",
            *(
                f"{cores[label]:8.1f}"
                for label in ["restarted", "signer", "coordinator", "gateway", "lab"]
            ),
            *(
                f"{(next_counters[index] - counters[index]) / (end - start):8.1f}"
                for index in (0, 1)
            ),
            f"| {next_counters[2] - counters[2]}",
        )


def main():
    program, directory, options = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]
    names, samples = record_run(program, directory, options)
    report = json.loads((directory / "report.json").read_text())
    for name, value in report["figures"].items():
        if re.search(
            "startup_s|added_wait|recovery_s|cores|repeated_dispatch_count|control.p50", name
        ):
            print(name, value)
    events, requests = list(read_log_events(directory)), read_requests(directory)
    records_by_name = defaultdict(list)
    for record in report["faults"]:
        records_by_name[record["fault"].get("name")].append(record)
    records_by_name.pop(None, None)
    first_start_at = next(at for at, _, processes in samples if len(processes) > 1) - INTERVAL_S
    print("\nstart-up")
    interval_s = (-1, report["figures"]["startup_s"])
    print_timeline(set(), first_start_at, interval_s, names, samples, events, requests)
    for name, records in records_by_name.items():
        restarted = {record["fault"]["node"] for record in records}
        killed_at = [record["unix_ms"] / 1000 for record in records]
        spread_s = max(killed_at) - min(killed_at)
        print(f"\n{name}: {len(restarted)} nodes, killed within {spread_s:.2f} s")
        restart_at = min(killed_at) + records[0]["fault"]["duration_s"]
        print_timeline(restarted, restart_at, (-4, 8), names, samples, events, requests)


main()
