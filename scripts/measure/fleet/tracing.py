"""Collects the timestamps that scripts/measure/fleet_trace.py joins for each request."""

import contextlib
import json
import re
import subprocess
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

from exchange import send_request

PROBE_INTERVAL_S = 0.01
CPU_SAMPLE_INTERVAL_S = 0.05
MIN_STALL_S = 0.02
LISTING_TIMEOUT_S = 10
# The coordinator key's first four characters and the counter identify a round within a run.
SHARE_PATTERN = re.compile(r'"unix_ms":(\d+).*?"round_id":"(.{4})[^"]*:(\d+)"')
SIGNATURE_PATTERN = re.compile(r',"signature":"[^"]*"')


class StallProbe:
    """Records the Unix time and the duration, in seconds, of each late wake-up of a thread."""

    def __init__(self) -> None:
        self.stalls: list[tuple[float, float]] = []
        self.stopped = threading.Event()
        threading.Thread(target=self.record_stalls, daemon=True).start()

    def record_stalls(self) -> None:
        start_s = time.time()
        while not self.stopped.wait(PROBE_INTERVAL_S):
            end_s = time.time()
            if (delay_s := end_s - start_s - PROBE_INTERVAL_S) >= MIN_STALL_S:
                self.stalls.append((end_s - delay_s, delay_s))
            start_s = end_s


class CpuSampler:
    """Records the Unix time in milliseconds, followed by the machine's ticks of /proc/stat."""

    def __init__(self) -> None:
        self.samples: list[list[int]] = []
        self.stopped = threading.Event()
        threading.Thread(target=self.record_samples, daemon=True).start()

    def record_samples(self) -> None:
        while not self.stopped.wait(CPU_SAMPLE_INTERVAL_S):
            ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
            self.samples.append([round(time.time() * 1000), *map(int, ticks)])


def pack_files(directory: Path, names: list[str]) -> bytes:
    names = [name for name in names if (directory / name).exists()]
    return subprocess.run(["tar", "-cz", *names], cwd=directory, stdout=subprocess.PIPE).stdout


def pack_node_trace(directory: Path) -> bytes:
    with (directory / "shares.txt").open("w") as file:
        for path in directory.glob("records/*.jsonl"):
            for fields in SHARE_PATTERN.findall(path.read_text(errors="replace")):
                print(path.stem, *fields, file=file)
    logs = [f"logs/{path.name}" for path in directory.glob("logs/[cg]*.log")]
    return pack_files(directory, ["shares.txt", "records/attempts", *logs])


def pack_load_trace(directory: Path) -> bytes:
    history = (directory / "history.jsonl").read_text()
    (directory / "calls.jsonl").write_text(SIGNATURE_PATTERN.sub("", history))
    names = ["calls.jsonl", "stored-times.txt", "cluster.json", "faults.json", "behaviors.json"]
    return pack_files(directory, [*names, "records/injections"])


def save_stored_times(directory: Path, cluster: dict[str, Any]) -> None:
    """Writes the times of the requests that a gateway lists within `LISTING_TIMEOUT_S`."""
    url = f"{cluster['gateway_urls'][0]}/v1/requests?limit=1000"
    headers = {"authorization": f"Bearer {cluster['token']}"}
    fields = ["idempotency_key", "accepted_at_unix_ms", "finished_at_unix_ms", "release"]
    deadline, query = time.monotonic() + LISTING_TIMEOUT_S, ""
    with (directory / "stored-times.txt").open("w") as file:
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                request = urllib.request.Request(url + query, headers=headers)
                page = json.loads(send_request(request, 2))
                for item in page["items"]:
                    print(json.dumps([item.get(field) for field in fields]), file=file)
                if not page["next_cursor"]:
                    return
                query = f"&cursor={page['next_cursor']}"
