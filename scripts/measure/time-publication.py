#!/usr/bin/env python3
"""Publishes an edition with one more coordinator in a running lab cluster, and times its effect."""

import argparse
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

TIMEOUT_SECONDS = 60


def read_metric(port: int, name: str) -> int:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
            text = response.read().decode()
    except OSError:
        return 0
    return int(re.findall(rf"^frostproof_coordinator_{name} (\d+)", text, re.MULTILINE)[0])


def time_publication(arguments: argparse.Namespace, directory: Path) -> None:
    def run_command(*words: str | Path) -> str:
        return subprocess.check_output([arguments.program, *words], text=True).strip()

    cluster = json.loads((arguments.dir / "cluster.json").read_text())
    manifest = json.loads(Path(cluster["manifest"]).read_text())
    manifest["serial"] += 1
    port, metrics_port = arguments.port, arguments.port + 1
    key = run_command("keys", "generate", "--key-file", directory / "node.key")
    name = f"coordinator-{len(manifest['coordinators'])}"
    address = f"{arguments.host}:{port}"
    manifest["coordinators"].append({"name": name, "key": key, "address": address})
    if arguments.change_every_extract:
        manifest["requesters"][-1]["retired"] = True
    for path in [directory / "manifest.json", Path(cluster["manifest"])]:
        path.write_text(json.dumps(manifest))
    config_path = directory / "config.toml"
    config_path.write_text(
        'manifest = "manifest.json"\nkey_file = "node.key"\ndata_dir = "data"\n'
        f'listen = "0.0.0.0:{port}"\nmetrics_listen = "127.0.0.1:{metrics_port}"\n'
    )
    run_command("manifest", "sign", directory, "--key-file", arguments.dir / "registry.key")

    connection = ["--url", ",".join(cluster["gateway_urls"]), "--token", cluster["token"]]
    started_at = time.monotonic()
    coordinator = subprocess.Popen([arguments.program, "coordinator", "--config", config_path])
    try:
        run_command("manifest", "publish", directory, *connection)
        print(f"{time.monotonic() - started_at:.2f} s: published", flush=True)
        expected_values = {"signatures_total": 1, "ready_signers": len(manifest["signers"])}
        while expected_values:
            if time.monotonic() - started_at > TIMEOUT_SECONDS:
                raise SystemExit(f"timed out waiting for {expected_values}")
            for metric, expected in list(expected_values.items()):
                if read_metric(metrics_port, metric) >= expected:
                    print(f"{time.monotonic() - started_at:.2f} s: {metric} {expected}", flush=True)
                    del expected_values[metric]
            time.sleep(0.02)
    finally:
        coordinator.terminate()
        coordinator.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the cluster's directory")
    parser.add_argument("--program", default="frostproof")
    parser.add_argument("--host", default="127.0.0.1", help="this machine, as signers reach it")
    parser.add_argument("--port", type=int, default=6900, help="the first of two free ports")
    parser.add_argument("--change-every-extract", action="store_true", help="retire client-0 too")
    with tempfile.TemporaryDirectory() as directory:
        time_publication(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
