#!/usr/bin/env python3
"""Upgrades a running cluster one node at a time, under load from the old release's clients."""

import argparse
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 120
GROUP_COUNT = 8
# The new programs' (docs/compatibility.md).
COMMAND_VERSION = 5
# Requests that must be signed between two steps, so that each combination of versions serves load.
REQUESTS_PER_STEP = 50
MAX_TRANSFER_COUNT = 20
# The lab's rules for link faults (crates/lab/src/network/rules.rs).
LINK_RULES_FILE_NAME = "link-rules.jsonl"

PYTHON_CLIENT_PROGRAM = """
import os
from frostproof import Client, DsseStatement, SignRequest

with Client(os.environ["FROSTPROOF_URL"], os.environ["FROSTPROOF_TOKEN"]) as client:
    statements = [DsseStatement("text/plain", os.urandom(100)) for _ in range(20)]
    requests = [SignRequest("group-0", statement) for statement in statements]
    for request in requests[:10]:
        client.sign_request(request)
    for result in client.sign_batch(requests):
        if isinstance(result, Exception):
            raise result
    request_id = client.submit_request(SignRequest("group-1", statements[0]))
    client.get_request(request_id)
    client.get_status()
    client.get_group("group-0")
    for list_items in [client.list_groups, client.list_exclusions, client.list_tokens]:
        list(list_items())
"""


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    last_error = None
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError as error:
            last_error = error
        time.sleep(0.05)
    raise RuntimeError(f"timed out waiting for {description}; last error: {last_error}")


def report_step(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, flush=True)


def contains_document(actual: Any, expected: Any) -> bool:
    """Whether `actual` equals `expected`, apart from added fields."""
    if isinstance(expected, dict):
        return all(
            key in actual and contains_document(actual[key], value)
            for key, value in expected.items()
        )
    if isinstance(expected, list):
        return len(actual) == len(expected) and all(map(contains_document, actual, expected))
    return bool(actual == expected)


@dataclass
class Node:
    name: str
    role: str
    config: str
    data_directory: str
    log: Path
    metrics_url: str
    programs: Path
    # If there are any, the lab runs the node.
    lab_options: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] = field(init=False)

    def start(self) -> None:
        program = ["frostproof-lab", "node"] if self.lab_options else ["frostproof"]
        words = [*program[1:], self.role, "--config", self.config, *self.lab_options]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                [self.programs / program[0], *words], stdout=log, stderr=log
            )

    def stop(self) -> None:
        self.check_running()
        self.process.terminate()
        if status := self.process.wait(TIMEOUT_SECONDS):
            raise RuntimeError(f"{self.name} exited with status {status} after SIGTERM")

    def check_running(self) -> None:
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.name} exited with {self.process.returncode}: see {self.log}")

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            self.check_running()
            url = self.metrics_url.replace("/metrics", "/readyz")
            with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS):
                return True

        wait_until(f"{self.name} to be ready", is_ready)


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.directory: Path = arguments.dir.resolve()
        self.old_programs: Path = arguments.old_programs.resolve()
        self.new_programs: Path = arguments.new_programs.resolve()
        self.environment = dict(os.environ)
        self.run_old_lab("init", f"--groups={GROUP_COUNT}", f"--gateways={arguments.gateways}")
        description = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = [
            Node(
                name=node["name"],
                role=node["role"],
                config=node["config"],
                data_directory=node["data_dir"],
                log=Path(node["log"]),
                metrics_url=node["metrics_url"],
                programs=self.old_programs,
            )
            for node in description["nodes"]
        ]
        self.urls: list[str] = description["gateway_urls"]
        self.token: str = description["token"]
        self.environment["FROSTPROOF_URL"] = ",".join(self.urls)
        self.environment["FROSTPROOF_TOKEN"] = self.token
        self.behaviors: list[dict[str, str]] = []
        self.serial = 1

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def describe_node(self, node: Node) -> str:
        return f"{'old' if node.programs == self.old_programs else 'new'} {node.name}"

    def run_command(self, *words: str | Path) -> str:
        result = subprocess.run(
            words, env=self.environment, capture_output=True, text=True, check=False
        )
        if result.returncode:
            raise RuntimeError(f"{words[0]} {words[1]} failed:\n{result.stdout}{result.stderr}")
        return result.stdout

    def run_old_lab(self, command: str, *options: str) -> str:
        program = self.old_programs / "frostproof-lab"
        return self.run_command(program, command, "--dir", self.directory, *options)

    def run_old_client(self, *words: str | Path) -> str:
        return self.run_command(self.old_programs / "frostproof", *words)

    def get_document(self, url: str, path: str, token: str | None = None) -> Any:
        headers = {"Authorization": f"Bearer {token or self.token}"}
        request = urllib.request.Request(url + path, headers=headers)
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return json.load(response)

    def wait_for_leader(self, lost_leader: Node | None = None) -> Node:
        """Waits until the gateways other than `lost_leader` agree on one of themselves."""
        gateways = {
            node.name: (node, url)
            for node, url in zip(self.get_nodes("gateway"), self.urls, strict=True)
            if node is not lost_leader
        }
        names: list[str] = []

        def has_leader() -> bool:
            names[:] = {
                self.get_document(url, "/v1/status")["leader"] for _, url in gateways.values()
            }
            return len(names) == 1 and names[0] in gateways

        wait_until("a leader", has_leader)
        return gateways[names[0]][0]

    def wait_for_signatures(self) -> None:
        def count_signatures() -> int:
            return (self.directory / "history.jsonl").read_bytes().count(b'"signature"')

        wait_until("the first signature", count_signatures)
        expected_count = count_signatures() + REQUESTS_PER_STEP
        wait_until("more signatures", lambda: count_signatures() >= expected_count)

    def upgrade_node(self, node: Node) -> None:
        self.restart_node(node, self.new_programs)

    def restart_node(self, node: Node, programs: Path, *lab_options: str) -> None:
        node.stop()
        node.programs, node.lab_options = programs, list(lab_options)
        node.start()
        node.wait_until_ready()
        self.wait_for_signatures()
        report_step(f"started {self.describe_node(node)}")

    def transfer_leadership(self, target: Node) -> None:
        """A leader that gets SIGTERM prefers a follower that is not lagging, as a paused one is."""
        for _ in range(MAX_TRANSFER_COUNT):
            leader = self.wait_for_leader()
            if leader is target:
                return
            gateways = self.get_nodes("gateway")
            paused = random.choice([node for node in gateways if node not in (leader, target)])
            paused.process.send_signal(signal.SIGSTOP)
            self.wait_for_signatures()
            leader.stop()
            paused.process.send_signal(signal.SIGCONT)
            self.wait_for_leader(lost_leader=leader)
            leader.start()
            leader.wait_until_ready()
        raise RuntimeError(f"{target.name} does not lead after {MAX_TRANSFER_COUNT} transfers")

    def enable_link_rules(self) -> None:
        for node in self.get_nodes("gateway"):
            if not node.lab_options:
                options = [f"--link-rules={self.directory}", f"--name={node.name}"]
                self.restart_node(node, node.programs, *options)

    def partition_leader(self) -> None:
        """Cuts the leader off from the other gateways. All others still reach it."""
        leader = self.wait_for_leader()
        rule = {
            "unix_ms": {"start": 0, "end": 2**63},
            "nodes": [leader.name],
            "peers": [],
            "direction": "both",
            "conditions": {
                "is_cut": True,
                "delay": {"secs": 0, "nanos": 0},
                "loss_fraction": 0,
                "seconds_per_byte": 0,
            },
        }
        rules_path = self.directory / LINK_RULES_FILE_NAME
        rules_path.write_text(json.dumps(rule) + "\n")
        successor = self.wait_for_leader(lost_leader=leader)
        self.wait_for_signatures()
        rules_path.write_text("")
        self.wait_for_leader()
        leader.wait_until_ready()
        report_step(f"cut off {self.describe_node(leader)}: {self.describe_node(successor)} leads")

    def replace_leader(self, fault: signal.Signals) -> None:
        leader = self.wait_for_leader()
        leader.process.send_signal(fault)
        successor = self.wait_for_leader(lost_leader=leader)
        self.wait_for_signatures()
        if fault == signal.SIGSTOP:
            leader.process.send_signal(signal.SIGCONT)
        else:
            leader.process.wait()
            leader.start()
        leader.wait_until_ready()
        self.wait_for_signatures()
        report_step(
            f"{fault.name} to {self.describe_node(leader)}: {self.describe_node(successor)} leads"
        )

    def exclude_cheater(self) -> None:
        """Takes a new signer each time, since coordinators avoid a proven cheater everywhere."""
        index = len(self.behaviors)
        cheater, group = self.get_nodes("signer")[index], f"group-{index % GROUP_COUNT}"
        self.behaviors.append({"node": cheater.name, "behavior": "invalid_share", "group": group})
        # For the history checker.
        (self.directory / "behaviors.json").write_text(json.dumps(self.behaviors))
        cheater.stop()
        cheater.lab_options = [
            f"--dir={self.directory}",
            f"--name={cheater.name}",
            f"--behaviors={json.dumps(self.behaviors[index:])}",
            "--record",
        ]
        cheater.start()

        def get_new_exclusions() -> list[tuple[str, str]]:
            items = self.get_document(self.urls[0], "/v1/exclusions")["items"]
            return [(item["group"], item["member"]) for item in items[index:]]

        wait_until(f"the exclusion of {cheater.name}", get_new_exclusions)
        if (exclusions := get_new_exclusions()) != [(group, cheater.name)]:
            raise RuntimeError(f"expected the exclusion of {cheater.name}, got {exclusions}")
        report_step(f"excluded {self.describe_node(cheater)} from {group}")

    def check_token_lifecycle(self) -> None:
        """Each gateway must accept a new token with an expiry, and reject it once revoked."""
        options = ["--name=upgrade", "--all-groups", "--expires-in-seconds=3600", "--json"]
        issued = json.loads(self.run_old_client("tokens", "issue", *options))

        def is_accepted(url: str) -> bool:
            """Repeats the call after a 503."""
            statuses = []

            def call_gateway() -> bool:
                try:
                    self.get_document(url, "/v1/requests?limit=1", issued["token"])
                    statuses.append(200)
                except urllib.error.HTTPError as error:
                    if error.code != 401:
                        raise
                    statuses.append(401)
                return True

            wait_until(f"an answer from {url}", call_gateway)
            return statuses == [200]

        if rejecting_urls := [url for url in self.urls if not is_accepted(url)]:
            raise RuntimeError(f"{rejecting_urls} rejected a valid token")
        self.run_old_client("tokens", "revoke", issued["id"])
        if accepting_urls := list(filter(is_accepted, self.urls)):
            raise RuntimeError(f"{accepting_urls} accepted a revoked token")

    def publish_edition(self) -> None:
        """Publishes the manifest under the next serial, and waits until every node has it."""
        self.serial += 1
        edition_directory = self.directory / f"edition-{self.serial}"
        edition_directory.mkdir()
        manifest = json.loads((self.directory / "manifest.json").read_text())
        manifest["serial"] = self.serial
        (edition_directory / "manifest.json").write_text(json.dumps(manifest))
        key_path = self.directory / "registry.key"
        self.run_old_client("manifest", "sign", "--key-file", key_path, edition_directory)
        self.run_old_client("manifest", "publish", edition_directory)
        self.wait_for_edition()
        report_step(f"published edition {self.serial}")

    def wait_for_edition(self) -> None:
        def is_loaded() -> bool:
            status = json.loads(self.run_old_client("manifest", "status", "--json"))
            return [node["serial"] for node in status["nodes"]] == [self.serial] * len(self.nodes)

        wait_until(f"every node to load edition {self.serial}", is_loaded)

    def list_raised_versions(self) -> list[int]:
        log = b"".join(node.log.read_bytes() for node in self.get_nodes("gateway"))
        return list(map(int, re.findall(rb"raised the command version version=(\d+)", log)))

    def read_stored_documents(self) -> dict[str, Any]:
        url = self.urls[0]
        requests = self.get_document(url, "/v1/requests?state=signed&limit=1000")["items"]
        paths = []
        for request in requests:
            paths += [f"/v1/requests/{request['id']}{suffix}" for suffix in ["", "/attempts"]]
        for exclusion in self.get_document(url, "/v1/exclusions")["items"]:
            path = f"/v1/evidence/{exclusion['evidence_id']}"
            paths += [path, f"{path}/manifest"]
        return {path: self.get_document(url, path) for path in paths}

    def verify_audit_log(self, signer: Node, *options: str) -> str:
        """Returns the last hash."""
        words = ["audit", "verify", "--json", "--data-dir", signer.data_directory, *options]
        return str(
            json.loads(self.run_command(signer.programs / "frostproof", *words))["head_hash"]
        )

    def check_evidence(self) -> None:
        for exclusion in self.get_document(self.urls[0], "/v1/exclusions")["items"]:
            output_directory = self.directory / "evidence" / exclusion["evidence_id"]
            words = ["export", exclusion["evidence_id"], f"--output-directory={output_directory}"]
            self.run_old_client("evidence", *words)
            for programs in [self.old_programs, self.new_programs]:
                self.run_command(
                    programs / "frostproof-check",
                    f"--manifest={output_directory / 'manifest-extract.json'}",
                    output_directory / "bundle.json",
                )


def send_load(cluster: Cluster, duration_seconds: int) -> None:
    cluster.run_old_lab("load", "--rate=25", f"--duration-s={duration_seconds}")


def use_command_line(cluster: Cluster) -> None:
    artifact = cluster.directory / "artifact"
    artifact.write_bytes(os.urandom(100))
    for format_name, command in itertools.product(["dsse", "sshsig"], ["sign", "verify"]):
        cluster.run_old_client(command, "--group=group-0", "--format", format_name, artifact)
    for command in ["status", "groups", "groups group-0", "requests", "exclusions", "tokens list"]:
        cluster.run_old_client(*command.split())


def lead_with_each_gateway(cluster: Cluster) -> None:
    """Each gateway leads and is killed. One leader of each release is also paused and cut off."""
    cluster.enable_link_rules()
    tested_programs = set()
    for gateway in cluster.get_nodes("gateway"):
        faults: list[Callable[[], None]] = [lambda: cluster.replace_leader(signal.SIGKILL)]
        if gateway.programs not in tested_programs:
            tested_programs.add(gateway.programs)
            faults += [lambda: cluster.replace_leader(signal.SIGSTOP), cluster.partition_leader]
        for index, inject_fault in enumerate(faults):
            cluster.transfer_leadership(gateway)
            if index == 0:
                cluster.check_token_lifecycle()
            inject_fault()


def upgrade_gateways(cluster: Cluster) -> None:
    *others, last = cluster.get_nodes("gateway")
    for gateway in others:
        cluster.upgrade_node(gateway)
        lead_with_each_gateway(cluster)
        cluster.transfer_leadership(gateway if gateway is others[0] else last)
        cluster.exclude_cheater()

    # Until all are upgraded, each can go back, although they have led and have been a majority.
    for programs in [cluster.old_programs, cluster.new_programs]:
        for gateway in others:
            cluster.restart_node(gateway, programs)
            cluster.transfer_leadership(gateway)
            cluster.wait_for_signatures()
        cluster.wait_for_edition()
    if cluster.list_raised_versions():
        raise RuntimeError(f"the command version was raised beside old {last.name}")

    cluster.upgrade_node(last)
    wait_until("the last raise", lambda: COMMAND_VERSION in cluster.list_raised_versions())
    cluster.wait_for_edition()
    for fault in [signal.SIGKILL, signal.SIGSTOP]:
        cluster.replace_leader(fault)
    cluster.check_token_lifecycle()
    cluster.publish_edition()
    cluster.exclude_cheater()


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.wait_for_signatures()
    cluster.exclude_cheater()
    cluster.publish_edition()
    documents = cluster.read_stored_documents()
    tokens = cluster.get_document(cluster.urls[0], "/v1/tokens")["items"]
    signers = cluster.get_nodes("signer")

    upgrade_gateways(cluster)
    for coordinator in cluster.get_nodes("coordinator"):
        cluster.upgrade_node(coordinator)
        cluster.replace_leader(signal.SIGKILL)
        cluster.exclude_cheater()
    audit_hashes = [cluster.verify_audit_log(signer) for signer in signers]
    for index, signer in enumerate(signers):
        cluster.upgrade_node(signer)
        if index in (len(signers) // 2, len(signers) - 1):
            cluster.replace_leader(signal.SIGKILL)
            cluster.exclude_cheater()
            cluster.publish_edition()

    for url, token in itertools.product(cluster.urls, tokens):
        items = cluster.get_document(url, "/v1/tokens")["items"]
        if not any(contains_document(item, token) for item in items):
            raise RuntimeError(f"{url}/v1/tokens lacks {token}: {items}")
    for url, (path, expected) in itertools.product(cluster.urls, documents.items()):
        if path.endswith("/manifest"):
            expected["serial"] = cluster.serial
        if not contains_document(actual := cluster.get_document(url, path), expected):
            raise RuntimeError(f"{url}{path} changed from {expected} to {actual}")
    for signer, audit_hash in zip(signers, audit_hashes, strict=True):
        cluster.verify_audit_log(signer, "--expect-hash", audit_hash)
    cluster.check_evidence()
    report_step(f"{len(documents)} documents, the audit logs and the evidence are intact")


def upgrade_under_load(cluster: Cluster, old_python: Path | None) -> None:
    # The two generators restart at different times, so that the load has no gap.
    clients: dict[str, Callable[[], object]] = {
        "first load generator": lambda: send_load(cluster, 7),
        "second load generator": lambda: send_load(cluster, 11),
        "command line": lambda: use_command_line(cluster),
    }
    if old_python:
        clients["Python"] = lambda: cluster.run_command(old_python, "-c", PYTHON_CLIENT_PROGRAM)
    is_finished = threading.Event()

    def repeat_client(name: str) -> int:
        """Returns the number of failed runs."""
        run_count = failure_count = 0
        while not is_finished.is_set():
            run_count += 1
            try:
                clients[name]()
            except RuntimeError as error:
                failure_count += 1
                report_step(f"{name}: {error}")
        report_step(f"{name}: {failure_count} of {run_count} runs failed")
        return failure_count

    with ThreadPoolExecutor(len(clients)) as executor:
        failure_counts = executor.map(repeat_client, clients)
        try:
            upgrade_cluster(cluster)
        finally:
            is_finished.set()
    print(cluster.run_old_lab("check"))
    if any(failure_counts):
        sys.exit("a client failed during the upgrade")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    programs_help = "a directory with frostproof, frostproof-check and frostproof-lab"
    parser.add_argument("old_programs", type=Path, help=programs_help)
    parser.add_argument("new_programs", type=Path, help=programs_help)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for the cluster")
    parser.add_argument("--gateways", type=int, choices=[3, 5], default=3)
    parser.add_argument("--old-python", type=Path, help="an interpreter that has the old package")
    arguments = parser.parse_args()

    cluster = Cluster(arguments)
    started_nodes = []
    try:
        for node in cluster.nodes:
            node.start()
            started_nodes.append(node)
        for node in cluster.nodes:
            node.wait_until_ready()
        cluster.run_old_lab("arm")
        upgrade_under_load(cluster, arguments.old_python)
        for node in cluster.nodes:
            node.check_running()
    finally:
        for node in started_nodes:
            node.process.kill()
            node.process.wait()


if __name__ == "__main__":
    main()
