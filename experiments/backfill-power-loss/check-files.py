#!/usr/bin/env python3
"""Checks what scripts/check omits after power losses. It needs the package `zstandard`.

`signers` follows each audit log's hash chain with no code of the product, requires an earlier
record for each recorded envelope, and compares indexed searches with the records.
`gateways` repeats and searches for a sample of the signed requests on every gateway.
"""

import base64
import collections
import hashlib
import http.client
import json
import math
import multiprocessing
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import zstandard
from lab_payload import build_payload

RECORD_OFFSET = len('{"hash":"","record":') + 64
AUDIT_SEARCH_COUNT = 100
SAMPLE_COUNT = 20_000
CONNECTIONS_PER_GATEWAY = 16
Counts = collections.Counter[str]


def read_lines(path: Path) -> Iterator[Any]:
    with path.open() as file:
        yield from map(json.loads, file)


def read_audit_records(directory: Path, counts: Counts) -> Iterator[Any]:
    previous_hash = bytes(32)
    for stem in sorted({path.name.split(".")[0] for path in directory.glob("*.jsonl*")}):
        try:
            content = (directory / f"{stem}.jsonl").read_bytes()
        except FileNotFoundError:
            with zstandard.open(directory / f"{stem}.jsonl.zst") as file:
                content = file.read()
            counts["compressed segments"] += 1
        for line in content.rstrip(b" ").splitlines():
            record = line[RECORD_OFFSET:-1]
            digest = hashlib.sha256(previous_hash + record).digest()
            if not line.startswith(b'{"hash":"' + digest.hex().encode()):
                counts["segments with a torn end"] += 1
                break
            previous_hash = digest
            yield json.loads(record)


def check_signer(directory: Path, node: Any) -> Counts:
    counts: Counts = collections.Counter()
    signed: dict[tuple[str, str], int] = {}
    for record in read_audit_records(Path(node["data_dir"], "audit"), counts):
        if record["event"] == "signed":
            signed.setdefault((record["group"], record["statement_hash"]), record["unix_ms"])
    for envelope in read_lines(directory / "records" / f"{node['name']}.jsonl"):
        counts["envelopes"] += 1
        key = (envelope["group"], envelope["statement_hash"])
        # A retry after the power loss would write a lost record again, with a later time.
        is_missing = signed.get(key, math.inf) > envelope["unix_ms"]
        counts["BROKEN: envelopes without an earlier record"] += is_missing

    def run_audit_command(*arguments: str) -> subprocess.CompletedProcess[str]:
        command = ["frostproof", "audit", *arguments, "--data-dir", node["data_dir"], "--json"]
        return subprocess.run(command, capture_output=True, text=True)

    counts["BROKEN: logs that `audit verify` rejects"] += run_audit_command("verify").returncode
    for _, statement_hash in random.sample(sorted(signed), AUDIT_SEARCH_COUNT):
        result = run_audit_command("search", "--statement-hash", statement_hash)
        counts["audit searches"] += 1
        counts["BROKEN: audit searches without the record"] += statement_hash not in result.stdout
    return counts


def check_gateway(url: str, token: str, requests: list[Any]) -> Counts:
    counts: Counts = collections.Counter()
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=60)

    def send_call(method: str, path: str, key: str, body: str | None = None) -> Any:
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
        connection.request(method, path, body, headers)
        return json.loads(connection.getresponse().read())

    for request in requests:
        key = request["key"]
        payload = base64.b64encode(build_payload(key, request["payload_bytes"]).encode()).decode()
        body = {"format": "dsse", "payload_type": "application/vnd.in-toto+json"}
        path = f"/v1/groups/{request['group']}/requests"
        reply = send_call("POST", path, key, json.dumps(body | {"payload": payload}))
        is_same = all(reply.get(field) == request[field] for field in ("id", "signature"))
        is_same = is_same and reply["envelope"]["payload"] == payload
        items = send_call("GET", f"/v1/requests?name={key}", key).get("items", [])
        counts["repeated submissions and searches"] += 1
        counts["BROKEN: repetitions with another result"] += not is_same
        counts["BROKEN: wrong search results"] += [item["id"] for item in items] != [request["id"]]
    return counts


def sample_signed_requests(directory: Path) -> list[Any]:
    requests = {}
    for event in read_lines(directory / "history.jsonl"):
        if event["event"] == "sent" and event["payload_bytes"]:
            requests[event["key"]] = event
        elif event.get("key") in requests and "signature" in event.get("reply", {}):
            requests[event["key"]] |= event["reply"]
    signed = [item for item in requests.values() if "signature" in item]
    return random.sample(signed, min(len(signed), SAMPLE_COUNT))


def main() -> int:
    command, directory = sys.argv[1], Path(sys.argv[2])
    cluster = json.loads((directory / "cluster.json").read_text())
    if command == "signers":
        nodes = [n for n in cluster["nodes"] if (directory / f"records/{n['name']}.jsonl").exists()]
        with multiprocessing.Pool() as pool:
            parts = pool.starmap(check_signer, [(directory, node) for node in nodes])
    else:
        requests = sample_signed_requests(directory)
        tasks = [
            (url, cluster["token"], requests[offset::CONNECTIONS_PER_GATEWAY])
            for url in cluster["gateway_urls"]
            for offset in range(CONNECTIONS_PER_GATEWAY)
        ]
        with multiprocessing.Pool(len(tasks)) as pool:
            parts = pool.starmap(check_gateway, tasks)
    counts: Counts = collections.Counter()
    for part in parts:
        counts.update(part)
    for name, count in sorted(counts.items()):
        print(f"{count:>10}  {name}")
    return int(not parts or any(count for name, count in counts.items() if "BROKEN" in name))


if __name__ == "__main__":
    sys.exit(main())
