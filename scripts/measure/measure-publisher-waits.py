#!/usr/bin/env python3
"""Compares the wait of a lone request under a bearer token and under a CI job's identity.

It needs the Python package, and a directory with `frostproof` and `frostproof-lab`. The kinds of
call alternate. Tokens and signatures are made before the clock starts.
"""

import argparse
import json
import os
import shlex
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from frostproof import DsseStatement, SignRequest
from frostproof._job_identity import JobIdentity

WARM_UP_COUNT = 20


@contextmanager
def run_process(*command: str | Path) -> Iterator[Iterator[str]]:
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            yield process.stdout
        finally:
            process.terminate()


def list_publisher(program: Path, cluster: Any, issuer_url: str, directory: Path) -> None:
    """Make a publisher the only requester of group-1."""

    def run(*arguments: str | Path) -> str:
        variables = {"FROSTPROOF_URL": cluster["gateway_urls"][0]}
        variables |= {"FROSTPROOF_TOKEN": cluster["token"]}
        return subprocess.check_output([program, *arguments], env=os.environ | variables, text=True)

    options = ["--name=ci", "--all-groups", "--claim=repository_id=74", "--json"]
    publisher = json.loads(run("publishers", "add", f"--issuer={issuer_url}", *options))
    (directory / "publishers.json").write_text(json.dumps({"items": [publisher]}))
    configs = [Path(node["config"]) for node in cluster["nodes"] if node["role"] == "signer"]
    for path in [Path(cluster["manifest"])] + [item.with_name("manifest.json") for item in configs]:
        manifest = json.loads(path.read_text())
        manifest["serial"] += 1
        manifest["requesters"].append({"name": "ci", "key": publisher["requester_key"]})
        manifest["groups"][1]["requesters"] = ["ci"]
        path.write_text(json.dumps(manifest))
    for node in cluster["nodes"]:
        os.kill(node["pid"], signal.SIGHUP)
    for config in configs:
        publishers = directory / "publishers.json"
        run("manifest", "approve", "--yes", "--config", config, "--publishers", publishers)
    time.sleep(3)


def measure_waits(cluster: Any, job_variables: list[str], count: int) -> dict[str, list[float]]:
    deployment_id = json.loads(Path(cluster["manifest"]).read_text())["deployment_id"]
    connection = HTTPConnection(urlsplit(cluster["gateway_urls"][0]).netloc)
    old_job = JobIdentity(deployment_id, *job_variables)
    waits_ms = defaultdict(list)
    for _ in range(WARM_UP_COUNT + count):
        new_jobs = [JobIdentity(deployment_id, *job_variables) for _ in range(2)]
        for kind, group, job in [
            ("bearer token", "group-0", None),
            ("gateway verifies, known token", "group-0", old_job),
            ("gateway verifies, new token", "group-0", new_jobs[0]),
            ("members verify, known token", "group-1", old_job),
            ("members verify, new token", "group-1", new_jobs[1]),
        ]:
            request = SignRequest(group, DsseStatement("text/plain", os.urandom(300)))
            bearer = job.fetch_bearer(time.monotonic() + 10) if job else cluster["token"]
            item = (job.authorize_request(request) if job else request).build_batch_item()
            body = json.dumps({"requests": [item]}).encode()
            time.sleep(0.003)
            started_at = time.perf_counter()
            connection.request(
                "POST", "/v1/batches?wait=30", body, {"Authorization": f"Bearer {bearer}"}
            )
            response = connection.getresponse().read()
            waits_ms[kind].append(1000 * (time.perf_counter() - started_at))
            assert json.loads(response)["results"][0]["state"] == "signed", response
    return {kind: values[WARM_UP_COUNT:] for kind, values in waits_ms.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bin_directory", type=Path)
    parser.add_argument("--round-trip-ms", default="0")
    parser.add_argument("--count", type=int, default=500)
    arguments = parser.parse_args()
    lab = arguments.bin_directory / "frostproof-lab"
    with tempfile.TemporaryDirectory() as name, run_process(lab, "issuer") as issuer_lines:
        exports = [shlex.split(next(issuer_lines))[1] for _ in range(3)]
        issuer_url, *job_variables = [export.split("=", 1)[1] for export in exports]
        directory = Path(name) / "cluster"
        subprocess.check_output([lab, "init", "--dir", directory, "--groups=2", "--signers=15"])
        round_trip = f"--round-trip-ms={arguments.round_trip_ms}"
        with run_process(lab, "up", "--dir", directory, round_trip) as lines:
            assert "ready\n" in lines
            cluster = json.loads((directory / "cluster.json").read_text())
            list_publisher(lab.with_name("frostproof"), cluster, issuer_url, directory)
            waits_ms = measure_waits(cluster, job_variables, arguments.count)
    base_ms = statistics.median(waits_ms["bearer token"])
    for kind, values in waits_ms.items():
        p50_ms, p90_ms = statistics.median(values), statistics.quantiles(values, n=10)[-1]
        print(f"{kind:30} p50 {p50_ms:7.3f} ms ({p50_ms / base_ms - 1:+.1%})  p90 {p90_ms:7.3f} ms")


if __name__ == "__main__":
    main()
