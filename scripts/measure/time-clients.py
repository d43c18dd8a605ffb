#!/usr/bin/env python3
"""Time `frostproof sign` and the Python client through the faults of a running lab scenario.

Start it beside `frostproof-lab run SCENARIO --dir DIRECTORY --set record=false`. It needs the
Python package, and prints each client's longest added wait around each named fault.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from frostproof import Client, DsseStatement, FrostproofError, SignRequest

GROUP = "group-1"
# As for the lab's `added_wait_ms`.
WINDOW_LEAD_SECONDS = 1
WINDOW_TAIL_SECONDS = 3


def measure_latency_ms(sign: Callable[[], None], scheduled_at: float) -> float:
    try:
        sign()
    except (FrostproofError, subprocess.CalledProcessError):
        return math.inf
    return (time.time() - scheduled_at) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--program", default="frostproof")
    parser.add_argument("--rate", type=float, default=25, help="calls per second of each client")
    arguments = parser.parse_args()
    directory = arguments.directory

    while not (directory / "time-zero").exists():
        time.sleep(0.05)
    time_zero = int((directory / "time-zero").read_text()) / 1000
    cluster = json.loads((directory / "cluster.json").read_text())
    proxy_file = directory / "client-urls"
    urls = proxy_file.read_text() if proxy_file.exists() else ",".join(cluster["gateway_urls"])
    windows = {
        fault["name"]: (
            fault["at_s"] - WINDOW_LEAD_SECONDS,
            fault["at_s"] + fault.get("duration_s", 0) + WINDOW_TAIL_SECONDS,
        )
        for fault in json.loads((directory / "faults.json").read_text())
        if "name" in fault
    }
    environment = {**os.environ, "FROSTPROOF_URL": urls, "FROSTPROOF_TOKEN": cluster["token"]}
    client = Client(urls, cluster["token"])

    def sign_with_command() -> None:
        with tempfile.TemporaryDirectory() as output_directory:
            path = Path(output_directory, "release")
            path.write_bytes(os.urandom(2000))
            command = [arguments.program, "sign", "--group", GROUP, path]
            subprocess.run(command, env=environment, check=True, capture_output=True)

    def sign_with_library() -> None:
        client.sign_request(SignRequest(GROUP, DsseStatement("text/plain", os.urandom(2000))))

    clients = {"command": sign_with_command, "python": sign_with_library}
    offset = max(0, time.time() - time_zero)
    calls = []
    with ThreadPoolExecutor(max_workers=1000) as executor:
        while (offset := offset + 1 / arguments.rate) < max(end for _, end in windows.values()):
            time.sleep(max(0, time_zero + offset - time.time()))
            for name, sign in clients.items():
                future = executor.submit(measure_latency_ms, sign, time_zero + offset)
                calls.append((name, offset, future))
    for name in clients:
        samples = [(offset, future.result()) for owner, offset, future in calls if owner == name]
        median_ms = statistics.median(
            latency_ms
            for offset, latency_ms in samples
            if not any(start <= offset < end for start, end in windows.values())
        )
        print(f"{name}.control.p50_ms {median_ms:.0f}")
        added_waits_ms = []
        for fault_name, (start, end) in windows.items():
            longest_ms = max(latency_ms for offset, latency_ms in samples if start <= offset < end)
            added_waits_ms.append(longest_ms - median_ms)
            print(f"{name}.{fault_name}.added_wait_ms {added_waits_ms[-1]:.0f}")
        print(f"{name}.max_added_wait_ms {max(added_waits_ms):.0f}")


if __name__ == "__main__":
    main()
