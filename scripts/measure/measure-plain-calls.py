#!/usr/bin/env python3
"""Measure callers that never fail over, while a gateway of a lab cluster is paused.

Usage: measure-plain-calls.py CLUSTER_JSON URL CA_FILE none|leader|follower
"""

import http.client
import json
import os
import signal
import ssl
import sys
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

CALLER_COUNT = 20
CALL_INTERVAL_S = 0.1
DURATION_S = 6
PAUSE_AT_S = 2

cluster_file, url_text, ca_file, role = sys.argv[1:]
cluster = json.loads(Path(cluster_file).read_text())
url = urlsplit(url_text)
context = ssl.create_default_context(cafile=ca_file)
headers = {"Authorization": f"Bearer {cluster['token']}"}


def run_caller(index: int) -> list[tuple[float, int]]:
    """Return the duration and the status of each call."""
    connection = http.client.HTTPSConnection(url.netloc, context=context, timeout=30)
    connection.connect()
    time.sleep(CALL_INTERVAL_S * index / CALLER_COUNT)
    results = []
    end = time.monotonic() + DURATION_S
    while (start := time.monotonic()) < end:
        key = str(uuid.uuid4())
        body = json.dumps({"format": "dsse", "payload_type": key, "payload": ""})
        path = f"{url.path}/v1/groups/group-0/requests?wait=20"
        connection.request("POST", path, body, headers | {"Idempotency-Key": key})
        response = connection.getresponse()
        response.read()
        results.append((time.monotonic() - start, response.status))
        time.sleep(max(0, start + CALL_INTERVAL_S - time.monotonic()))
    return results


def find_gateway_pid() -> int:
    connection = http.client.HTTPSConnection(url.netloc, context=context, timeout=30)
    connection.request("GET", f"{url.path}/v1/status", headers=headers)
    leader = json.load(connection.getresponse())["leader"]
    gateways = [node for node in cluster["nodes"] if node["role"] == "gateway"]
    gateway = next(node for node in gateways if (node["name"] == leader) == (role == "leader"))
    return int(gateway["pid"])


pid = find_gateway_pid()
timer = threading.Timer(PAUSE_AT_S, os.kill, [pid, signal.SIGSTOP])
if role != "none":
    timer.start()
try:
    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        calls = sorted(call for part in pool.map(run_caller, range(CALLER_COUNT)) for call in part)
finally:
    timer.cancel()
    os.kill(pid, signal.SIGCONT)
median_s, maximum_s = calls[len(calls) // 2][0], calls[-1][0]
statuses = dict(Counter(status for _, status in calls))
print(f"{role}: median {median_s * 1000:.0f} ms, maximum {maximum_s * 1000:.0f} ms, {statuses}")
