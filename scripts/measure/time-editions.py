#!/usr/bin/env python3
"""Times restarts, status calls and the addition of a group in a local cluster with many groups.

Only the members of the first group run. Each step uses the commands of docs/setup.md.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 900
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def print_result(label: str, **fields: object) -> None:
    rounded = {
        key: round(value, 3) if isinstance(value, float) else value for key, value in fields.items()
    }
    print(label, json.dumps(rounded), flush=True)


def measure_seconds(action: Callable[[], object]) -> float:
    started_at = time.monotonic()
    action()
    return time.monotonic() - started_at


def format_table(name: str, entry: dict[str, Any], keys: Iterable[str]) -> str:
    return f"{name}\n" + "".join(f"{key} = {json.dumps(entry[key])}\n" for key in keys)


def format_group(group_id: str, members: list[str]) -> str:
    return format_table("[[groups]]", {"id": group_id, "members": members}, ["id", "members"])


def create_cluster(arguments: argparse.Namespace) -> None:
    """Writes the files of the first group's members only, and the parts of the plan."""
    directory: Path = arguments.dir

    def initialize(group_count: int, *options: str | Path) -> Any:
        shutil.rmtree(directory, ignore_errors=True)
        command: list[str | Path] = [arguments.bin_dir / "frostproof-lab", "init", "--dir"]
        command += [directory, "--base-port", "7000", "--coordinators", "2", *options]
        command += ["--signers", str(arguments.signers), "--groups", str(group_count)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return json.loads((directory / "cluster.json").read_text())

    members = initialize(1)["groups"][0]["members"]
    hosts_path = directory.with_suffix(".hosts")
    hosts = [
        f"127.0.0.{1 if f'signer-{index}' in members else 2} signer\n"
        for index in range(arguments.signers)
    ]
    hosts_path.write_text("".join(["127.0.0.1 gateway coordinator\n", *hosts]))
    cluster = initialize(arguments.groups, "--hosts", hosts_path, "--host", "127.0.0.1")
    hosts_path.unlink()

    manifest = json.loads(Path(cluster["manifest"]).read_text())
    tables = [
        format_table(
            "[group_defaults]", manifest["groups"][0], ["threshold", "formats", "requesters"]
        ),
        format_table("[[requesters]]", manifest["requesters"][-1], ["name", "key"]),
    ]
    for name in ["gateways", "coordinators", "signers"]:
        tables += [
            format_table(f"[[{name}]]", entry, entry.keys() - {"enrollment"})
            for entry in manifest[name]
        ]
    registry = directory / "registry"
    (registry / "edition-1").mkdir(parents=True)
    os.link(cluster["manifest"], registry / "edition-1/manifest.json")
    (registry / "nodes.toml").write_text(
        f'deployment_id = "{manifest["deployment_id"]}"\n' + "".join(tables)
    )
    groups = [format_group(group["id"], group["members"]) for group in cluster["groups"]]
    (registry / "groups.toml").write_text("".join(groups))
    print_result("files", manifest_mb=Path(cluster["manifest"]).stat().st_size / 1e6)


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.bin_directory: Path = arguments.bin_dir
        self.directory: Path = arguments.dir
        description = json.loads((self.directory / "cluster.json").read_text())
        self.members: list[str] = description["groups"][0]["members"]
        self.nodes = {
            node["name"]: node
            for node in description["nodes"]
            if node["role"] != "signer" or node["name"] in self.members
        }
        self.urls: list[str] = description["gateway_urls"]
        self.token: str = description["token"]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def list_names(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def fetch_url(self, url: str) -> None:
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {self.token}"})
        with OPENER.open(request, timeout=TIMEOUT_SECONDS) as response:
            response.read()

    def start_nodes(self, names: list[str]) -> None:
        """Returns once all are ready."""
        for name in names:
            node = self.nodes[name]
            command = [self.bin_directory / "frostproof", node["role"], "--config", node["config"]]
            with Path(node["log"]).open("a") as log:
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        for name in names:
            while True:
                try:
                    self.fetch_url(self.nodes[name]["metrics_url"].replace("/metrics", "/readyz"))
                    break
                except OSError:
                    if self.processes[name].poll() is not None or time.monotonic() > deadline:
                        raise SystemExit(f"{name} is not ready; see its log") from None
                    time.sleep(0.02)

    def stop_nodes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def read_usage(self, name: str) -> dict[str, float]:
        directory = Path(f"/proc/{self.processes[name].pid}")
        lines = (directory / "status").read_text().splitlines()
        status = dict(line.split(":", 1) for line in lines)
        times = (directory / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
        return {
            "cpu_s": sum(map(int, times)) / os.sysconf("SC_CLK_TCK"),
            "resident_mb": int(status["VmRSS"].split()[0]) >> 10,
            "peak_mb": int(status["VmHWM"].split()[0]) >> 10,
        }

    def run_command(self, *words: str | Path, directory: Path | None = None) -> None:
        environment = {"FROSTPROOF_URL": ",".join(self.urls), "FROSTPROOF_TOKEN": self.token}
        result = subprocess.run(
            [self.bin_directory / "frostproof", *words],
            cwd=directory,
            env=os.environ | environment,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != 0:
            raise SystemExit(f"{words[0]} {words[1]} failed: {result.stderr[-500:]}")

    def run_for_members(self, list_words: Callable[[str], list[str]]) -> None:
        def run_for_member(name: str) -> None:
            self.run_command(*list_words(name), directory=Path(self.nodes[name]["config"]).parent)

        with ThreadPoolExecutor(len(self.members)) as executor:
            list(executor.map(run_for_member, self.members))

    def sign_until_stopped(self, stop: threading.Event, waits_ms: list[float]) -> None:
        """Signs one statement after another in the first group."""
        body = json.dumps({"format": "dsse", "payload_type": "text/plain", "payload": "AAAA"})
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        url = f"{self.urls[0]}/v1/groups/group-0/requests?wait=30"
        while not stop.wait(0.005):
            started_at = time.monotonic()
            with OPENER.open(urllib.request.Request(url, body.encode(), headers)) as response:
                response.read()
            waits_ms.append((time.monotonic() - started_at) * 1000)


def time_first_starts(cluster: Cluster) -> None:
    """One node of each role validates all groups, and the others start with its cache."""
    gateways = cluster.list_names("gateway")
    ready_s = measure_seconds(partial(cluster.start_nodes, gateways))
    print_result("first start of all gateways", ready_s=ready_s, **cluster.read_usage(gateways[-1]))
    for role in ["coordinator", "signer"]:
        first, *others = cluster.list_names(role)
        ready_s = measure_seconds(partial(cluster.start_nodes, [first]))
        print_result(f"first start of a {role}", ready_s=ready_s, **cluster.read_usage(first))
        source = Path(cluster.nodes[first]["data_dir"])
        for name in others:
            for path in [*source.glob("*.snapshot"), *source.glob("edition.changes")]:
                os.link(path, Path(cluster.nodes[name]["data_dir"]) / path.name)
        cluster.start_nodes(others)


def time_restarts(cluster: Cluster) -> None:
    for role in ["gateway", "coordinator", "signer"]:
        name = cluster.list_names(role)[-1]
        print_result(f"running {role}", **cluster.read_usage(name))
        cluster.stop_nodes([name])
        ready_s = measure_seconds(partial(cluster.start_nodes, [name]))
        print_result(f"restart of a {role}", ready_s=ready_s, **cluster.read_usage(name))


def time_calls(cluster: Cluster) -> None:
    for path in ["/v1/status", "/metrics", "/v1/groups?limit=100&cursor=group-9"]:
        url = cluster.urls[0] + path
        times_ms = []
        for _ in range(7):
            times_ms.append(1000 * measure_seconds(partial(cluster.fetch_url, url)))
            time.sleep(0.2)
        print_result(path, median_ms=statistics.median(times_ms), max_ms=max(times_ms))


def time_addition(cluster: Cluster, is_incremental: bool) -> None:
    registry = cluster.directory / "registry"
    serial = 1 + len(list(registry.glob("edition-*")))
    group_id, edition = f"added-{serial}", registry / f"edition-{serial}"
    packages = [Path(cluster.nodes[name]["config"]).parent / group_id for name in cluster.members]
    dkg: list[str | Path] = [cluster.bin_directory / "simulate_dkg", group_id, "10", *packages]
    subprocess.run(dkg, check=True, stdout=subprocess.DEVNULL)
    import_s = measure_seconds(
        lambda: cluster.run_for_members(lambda _: ["keys", "import", group_id, "--online"])
    )

    group = format_group(group_id, cluster.members)
    with (registry / "groups.toml").open("a") as file:
        file.write(group)
    groups = group if is_incremental else (registry / "groups.toml").read_text()
    plan, artifact = registry / "plan.toml", registry / f"{group_id}.txt"
    plan.write_text(f"serial = {serial}\n" + (registry / "nodes.toml").read_text() + groups)
    artifact.write_text(group_id)
    previous = registry / f"edition-{serial - 1}"
    options: list[str | Path] = ["--online", "--output-directory", edition, "--previous"]
    options += [previous, "--incremental"] if is_incremental else [previous / "manifest.json"]
    key_file = cluster.directory / "registry.key"

    def list_enroll_words(name: str) -> list[str]:
        organization = name.replace("signer", "organization")
        return ["manifest", "enroll", "--online", "--yes", "--organization", organization]

    steps: dict[str, Callable[[], None]] = {
        "build_s": lambda: cluster.run_command("manifest", "build", plan, *options),
        "sign_s": lambda: cluster.run_command(
            "manifest", "sign", edition, "--key-file", key_file, "--upgraded-nodes-only"
        ),
        "publish_s": lambda: cluster.run_command("manifest", "publish", edition),
        "enroll_s": lambda: cluster.run_for_members(list_enroll_words),
        "signature_s": lambda: cluster.run_command("sign", "--group", group_id, artifact),
    }
    stop, times = threading.Event(), dict[str, float]()
    waits_ms: list[float] = []
    load = threading.Thread(target=cluster.sign_until_stopped, args=(stop, waits_ms))
    load.start()
    try:
        for name, step in steps.items():
            times[name] = measure_seconds(step)
    finally:
        stop.set()
        load.join()
        shutil.rmtree(edition / "signers", ignore_errors=True)
        print_result(
            f"edition {serial}",
            import_s=import_s,
            **times,
            total_s=sum(times.values()),
            median_live_wait_ms=statistics.median(waits_ms),
            max_live_wait_ms=max(waits_ms),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--bin-dir",
        type=Path,
        required=True,
        help="holds frostproof, frostproof-lab and the example simulate_dkg",
    )
    parser.add_argument("--dir", type=Path, required=True, help="an existing cluster is reused")
    parser.add_argument("--groups", type=int, default=100_000)
    parser.add_argument("--signers", type=int, default=2500)
    parser.add_argument("--editions", type=int, default=4, help="how many groups to add")
    parser.add_argument("--whole", action="store_true", help="build without --incremental")
    arguments = parser.parse_args()
    arguments.bin_dir, arguments.dir = arguments.bin_dir.resolve(), arguments.dir.resolve()
    is_new = not arguments.dir.exists()
    if is_new:
        create_cluster(arguments)
    cluster = Cluster(arguments)
    try:
        if is_new:
            time_first_starts(cluster)
        else:
            cluster.start_nodes(list(cluster.nodes))
        cluster.run_command("sign", "--group", "group-0", arguments.dir / "cluster.json")
        time_calls(cluster)
        try:
            for _ in range(arguments.editions):
                time_addition(cluster, not arguments.whole)
        finally:
            time_restarts(cluster)
    finally:
        cluster.stop_nodes(list(cluster.processes))


if __name__ == "__main__":
    main()
