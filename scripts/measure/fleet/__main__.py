"""One machine's part of scenarios on many machines, some of which fail too (T9, T13, T26).

Run it as root with the same arguments on every machine; see docs/internals/lab.md.
It sets the clock and changes the routing rules, so use disposable machines on a private network.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
import zipfile
from pathlib import Path
from typing import Any

from clock import measure_clock_offset, sleep_until
from exchange import ExchangeServer, call_exchange, send_request
from partition import Partition
from tracing import CpuSampler, StallProbe, pack_load_trace, pack_node_trace, save_stored_times

LAB_MACHINE = Path(__file__).resolve().parent.parent / "lab-machine"
ZONE_COUNT = 3
# In seconds from time zero.
ZONE_LOSS_S, ZONE_RETURN_S, PARTITION_S = 30, 45, 40
# In seconds from the load's end. The collection follows the load, since hundreds of connections to
# the load machine can delay its calls.
RETURN_OFFSET_S, COLLECTION_OFFSET_S = -1, 2
# Covers the scenario's warm-up.
START_DELAY_S = 9
ARCHIVE_TIMEOUT_S = 45
# For the last 1% of the machines, and for the last links. The events list any that are missing.
STRAGGLER_TIMEOUT_S = 30
HEARTBEAT_INTERVAL_S = 0.05
FAULTS = (
    'faults=[{at_s=20,node="coordinator-2",action="kill"},{name="zone_lost",node="zone-0",'
    f'action="external",at_s={ZONE_LOSS_S},duration_s={ZONE_RETURN_S - ZONE_LOSS_S}}}]'
)
TARGETS = 'targets=[{id="T13",figure="latency.p99_ms",at_most={times=2,of="round_trip_ms"}}]'
# Each scenario's duration in seconds, and its options.
SCENARIOS = {
    "zone-loss-wave": (60, ["--set", FAULTS, "--set", TARGETS]),
    "large-release": (60, ["--gateways", "5", "--coordinators", "6"]),
    "mass-restart": (26, []),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fleet", description=__doc__)
    host_list: dict[str, Any] = {
        "type": lambda text: text.split(","),
        "default": [],
        "metavar": "A,B",
    }
    parser.add_argument("--dir", type=Path, required=True, help="must survive a power loss")
    parser.add_argument("--data-root", type=Path, required=True, help="on the disk under test")
    parser.add_argument("--output", type=Path, required=True, help="for the load machine's results")
    parser.add_argument("--hosts", type=Path, required=True, help="one role for each machine")
    parser.add_argument("--host", required=True, help="this machine")
    parser.add_argument("--load-host", required=True)
    parser.add_argument("--partitioned-hosts", **host_list, help=f"cut off at {PARTITION_S} s")
    parser.add_argument(
        "--power-loss-hosts",
        **host_list,
        help="cut their power in each run, then run the same command on them again",
    )
    parser.add_argument("--scenarios", choices=SCENARIOS, nargs="+", default=["zone-loss-wave"])
    parser.add_argument(
        "--build",
        type=lambda text: text.split("=", 1),
        action="append",
        required=True,
        metavar="NAME=DIRECTORY",
        help="a directory with frostproof-lab; several builds run alternately",
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--ready-timeout-s", type=float, default=120)
    parser.add_argument("lab_options", nargs="*", help="after --, options of `frostproof-lab run`")
    return parser.parse_args()


class Run:
    """One seed of one scenario and build, on one machine."""

    def __init__(
        self, arguments: argparse.Namespace, seed: int, scenario: str, build: list[str]
    ) -> None:
        build_name, build_directory = build
        self.arguments, self.name = arguments, f"{scenario}-{build_name}-{seed}"
        self.lab = Path(build_directory).resolve() / "frostproof-lab"
        self.directory = arguments.dir / self.name
        self.data_directory = arguments.data_root / self.name
        self.duration_s, options = SCENARIOS[scenario]
        self.has_zone_loss = scenario == "zone-loss-wave"
        self.scenario = [scenario, "--seed", seed, *options, *arguments.lab_options]
        self.scenario += ["--data-root", self.data_directory]
        for host in arguments.power_loss_hosts + arguments.partitioned_hosts:
            self.scenario += ["--failing-host", host]

    def run_command(self, *words: object, check: bool = True) -> None:
        environment = {**os.environ, "FROSTPROOF_LAB": str(self.lab)}
        subprocess.run([str(word) for word in words], check=check, env=environment)

    def start_machine(self) -> None:
        placement = [self.directory, self.arguments.hosts, self.arguments.host]
        self.run_command(LAB_MACHINE, "start", *placement, "unarmed", *self.scenario)

    def load_cluster(self) -> dict[str, Any]:
        return dict(json.loads((self.directory / "cluster.json").read_bytes()))

    def record_event(self, event: str, **fields: object) -> None:
        line = json.dumps(
            {"host": self.arguments.host, "event": event, "unix_s": time.time(), **fields}
        )
        print(line[:200], flush=True)
        with (self.directory / "events.jsonl").open("a") as file:
            print(line, file=file)


class NodeRun(Run):
    def execute(self) -> None:
        host = self.arguments.host
        if self.directory.exists():
            self.recover_from_power_loss()
        else:
            self.start_nodes()
            self.inject_faults()
        sleep_until(self.read_time_zero_s() + self.duration_s + COLLECTION_OFFSET_S)
        self.call_exchange("end")
        self.record_event("end", clock_offset_s=measure_clock_offset(self.arguments.load_host)[1])
        if self.are_nodes_running():
            os.kill(self.read_supervisor_pid(), signal.SIGTERM)
        for line in (self.directory / "logs/up.log").read_text().splitlines():
            if line != "ready" and not line.startswith("{"):
                self.record_event("node_error", message=line)
        archive = self.directory / f"{host}.tgz"
        self.run_command(LAB_MACHINE, "collect", self.directory, archive)
        self.call_exchange(f"events/{host}", (self.directory / "events.jsonl").read_bytes())
        self.call_exchange(f"trace/{host}", pack_node_trace(self.directory))
        self.call_exchange(f"archive/{host}", archive.read_bytes())
        # The next run needs the same ports.
        while self.are_nodes_running():
            time.sleep(0.1)
        shutil.rmtree(self.data_directory)

    def read_time_zero_s(self) -> float:
        return int((self.directory / "time-zero").read_text()) / 1000

    def read_supervisor_pid(self) -> int:
        return int((self.directory / "up.pid").read_text())

    def are_nodes_running(self) -> bool:
        return Path(f"/proc/{self.read_supervisor_pid()}/exe").exists()

    def call_exchange(self, name: str, value: bytes | None = None) -> bytes:
        return call_exchange(self.arguments.load_host, f"/{self.name}/{name}", value)

    def start_nodes(self) -> None:
        round_trip_s, offset_s = measure_clock_offset(self.arguments.load_host)
        time.clock_settime(time.CLOCK_REALTIME, time.time() + offset_s)
        self.start_machine()
        log = self.directory / "logs/up.log"
        while not (log.exists() and "ready" in log.read_text().splitlines()):
            if not self.are_nodes_running():
                self.record_event("start_failed", message=log.read_text()[-1000:])
                self.run_command(LAB_MACHINE, "restart", self.directory)
            time.sleep(0.5)
        self.record_event("ready", round_trip_s=round_trip_s, clock_step_s=offset_s)
        self.call_exchange(f"ready/{self.arguments.host}", b"")

    def inject_faults(self) -> None:
        arguments, cluster = self.arguments, self.load_cluster()
        node = next(node for node in cluster["nodes"] if node["host"] == arguments.host)
        if node["role"] != "signer" or arguments.host in arguments.partitioned_hosts:
            partition = Partition(arguments.load_host)
        zero_unix_ms = int(self.call_exchange("time-zero"))
        self.run_command(self.lab, "arm", "--dir", self.directory, "--at", zero_unix_ms)
        self.record_event("armed")
        zero_s = zero_unix_ms / 1000
        return_s = zero_s + self.duration_s + RETURN_OFFSET_S
        sleep_until(zero_s)
        sampler, probe = CpuSampler(), StallProbe()
        if arguments.host in arguments.power_loss_hosts:
            while time.time() < return_s:
                (self.directory / "heartbeat").touch()
                time.sleep(HEARTBEAT_INTERVAL_S)
        elif arguments.host in arguments.partitioned_hosts:
            self.inject_partition(partition, "partition", zero_s + PARTITION_S, return_s)
        elif node["role"] != "signer" and self.has_zone_loss:
            sleep_until(zero_s + ZONE_LOSS_S - 0.3)
            if self.is_in_leader_zone(cluster, node):
                interval = zero_s + ZONE_LOSS_S, zero_s + ZONE_RETURN_S
                self.inject_partition(partition, "zone_loss", *interval)
        sleep_until(return_s)
        sampler.stopped.set()
        self.record_event("cpu", role=node["role"], samples=sampler.samples)
        probe.stopped.set()
        self.record_event("stalls", intervals=probe.stalls)

    def is_in_leader_zone(self, cluster: dict[str, Any], node: dict[str, Any]) -> bool:
        """Selects the same nodes as the lab's `leader-zone`."""
        index, urls = int(node["name"].split("-")[1]), cluster["gateway_urls"]
        if node["role"] == "gateway":
            headers = {"authorization": f"Bearer {cluster['token']}"}
            request = urllib.request.Request(f"{urls[index]}/v1/status", headers=headers)
            leader = None
            while not leader:
                with contextlib.suppress(OSError):
                    leader = json.loads(send_request(request, 1)).get("leader")
                time.sleep(0.01)
            self.record_event("leader", name=leader)
            index = (index - int(leader.split("-")[1])) % len(urls)
        return index % ZONE_COUNT == 0

    def inject_partition(
        self, partition: Partition, name: str, start_s: float, end_s: float
    ) -> None:
        sleep_until(start_s)
        partition.start()
        self.record_event(name)
        sleep_until(end_s)
        partition.stop()
        self.record_event(f"{name}_end")

    def recover_from_power_loss(self) -> None:
        self.record_event("power_loss", unix_s=(self.directory / "heartbeat").stat().st_mtime)
        sleep_until(self.read_time_zero_s() + self.duration_s + RETURN_OFFSET_S)
        self.run_command(LAB_MACHINE, "restart", self.directory)
        self.record_event("power_loss_end")


class LoadRun(Run):
    def execute(self, server: ExchangeServer) -> threading.Thread:
        """Returns the thread that decides the promises, during the next run's start-up."""
        self.start_machine()
        nodes = self.load_cluster()["nodes"]
        hosts = sorted({node["host"] for node in nodes})
        ready = self.wait_for_machines(server, hosts)
        self.record_event("machines_ready", missing_hosts=sorted(set(hosts) - set(ready)))
        nodes = [node for node in nodes if node["host"] in ready]
        deadline = time.monotonic() + STRAGGLER_TIMEOUT_S
        while (link_count := count_missing_links(nodes)) and time.monotonic() < deadline:
            time.sleep(0.3)
        self.record_event("links_ready", missing_link_count=link_count)
        zero_unix_ms = int((time.time() + START_DELAY_S) * 1000)
        server.put_value(f"/{self.name}/time-zero", str(zero_unix_ms).encode())
        self.record_event("time_zero", unix_s=zero_unix_ms / 1000)
        attachment = ["--dir", self.directory, "--attach-at", zero_unix_ms]
        self.run_command(self.lab, "run", *self.scenario, *attachment, check=False)
        save_stored_times(self.directory, self.load_cluster())
        server.put_value(f"/{self.name}/end", b"")
        thread = threading.Thread(target=self.decide_promises, args=(server, list(ready)))
        thread.start()
        return thread

    def wait_for_machines(self, server: ExchangeServer, hosts: list[str]) -> list[str]:
        prefix = f"/{self.name}/ready/"
        deadline = time.monotonic() + self.arguments.ready_timeout_s
        while len(server.wait_for_values(prefix, hosts, 0.5)) < 0.99 * len(hosts):
            if time.monotonic() > deadline:
                break
        return list(server.wait_for_values(prefix, hosts, STRAGGLER_TIMEOUT_S))

    def decide_promises(self, server: ExchangeServer, hosts: list[str]) -> None:
        archives = server.wait_for_values(f"/{self.name}/archive/", hosts, ARCHIVE_TIMEOUT_S)
        self.record_event("collected", missing_hosts=sorted(set(hosts) - set(archives)))
        events = server.wait_for_values(f"/{self.name}/events/", hosts, 0).values()
        output_directory = self.arguments.output / self.name
        output_directory.mkdir(parents=True)
        own_events = (self.directory / "events.jsonl").read_bytes()
        (output_directory / "events.jsonl").write_bytes(b"".join([own_events, *events]))
        paths = {self.directory / f"{host}.tgz": archive for host, archive in archives.items()}
        for path, archive in paths.items():
            path.write_bytes(archive)
        self.run_command(LAB_MACHINE, "decide", self.directory, *paths, check=False)
        traces = server.wait_for_values(f"/{self.name}/trace/", hosts, 0)
        traces[self.arguments.host] = pack_load_trace(self.directory)
        with zipfile.ZipFile(output_directory / "traces.zip", "w") as bundle:
            for host, trace in traces.items():
                bundle.writestr(f"{host}.tgz", trace)
        shutil.copy(self.directory / "final-report.json", output_directory / "report.json")


def count_missing_links(nodes: list[dict[str, Any]]) -> int:
    """Returns how many pairs of a coordinator and a signer in `nodes` cannot start a round."""
    signer_count = sum(node["role"] == "signer" for node in nodes)
    missing_count = 0
    for node in nodes:
        if node["role"] == "coordinator":
            match = None
            with contextlib.suppress(OSError):
                metrics = send_request(node["metrics_url"], 5)
                match = re.search(rb"^frostproof_coordinator_ready_signers (\d+)", metrics, re.M)
            missing_count += max(0, signer_count - (int(match[1]) if match else 0))
    return missing_count


def main() -> None:
    arguments = parse_arguments()
    runs = itertools.product(arguments.seeds, arguments.scenarios, arguments.build)
    if arguments.host == arguments.load_host:
        server = ExchangeServer()
        for thread in [LoadRun(arguments, *parameters).execute(server) for parameters in runs]:
            thread.join()
        return
    for parameters in runs:
        run = NodeRun(arguments, *parameters)
        if not (run.directory / f"{arguments.host}.tgz").exists():
            run.execute()


main()
