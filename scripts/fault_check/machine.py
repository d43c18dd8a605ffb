"""One machine's part of the fault check. Each public method is a command."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import falsification
import layout

SCENARIO = layout.PACKAGE_DIRECTORY / "scenario.toml"
SCRIPTS_DIRECTORY = layout.PACKAGE_DIRECTORY.parent / "check"
BEGIN_DELAY_S = 2
LATE_START_DELAY_S = 2
LEADER_PAUSE_S = 4
PAUSED_MEMBER_COUNT = 6
RECORDING_DURATION_S = 550
ADDED_GATEWAY_FILE_NAME = "added-gateway.json"
# Of /proc/PID/stat, counted from the field after the command name.
STATE_FIELD, THREAD_COUNT_FIELD, START_TIME_FIELD = 0, 17, 19


def read_process_fields(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise SystemExit(f"timeout after {timeout_s} s: {description}")


def run_command(*arguments: object) -> str:
    result = subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, text=True)
    if result.returncode:
        raise SystemExit(f"{arguments} exited with {result.returncode}: {result.stdout}")
    return result.stdout


def run_script(name: str, *arguments: object) -> str:
    return run_command(sys.executable, SCRIPTS_DIRECTORY / name, *arguments)


def fetch_document(url: str, token: str) -> Any:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=5) as response:
        return json.load(response)


def is_ready(node: Any) -> bool:
    with urllib.request.urlopen(node["metrics_url"].replace("metrics", "readyz"), timeout=2):
        return True


def offset_ports(config: str, setting_pattern: str) -> str:
    pattern = rf'(?m)^({setting_pattern}) = "(.*)"'
    return re.sub(pattern, lambda match: f'{match[1]} = "{layout.offset_port(match[2])}"', config)


class Machine:
    def __init__(self, directory: Path, hosts: list[str], host: str) -> None:
        self.directory, self.hosts, self.host = directory, hosts, host
        self.name = layout.MACHINES[hosts.index(host)]
        if (directory / "cluster.json").exists():
            self._load_cluster()

    def _load_cluster(self) -> None:
        self.cluster = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = [node for node in self.cluster["nodes"] if node["host"] == self.host]
        if (path := self.directory / ADDED_GATEWAY_FILE_NAME).exists():
            self.nodes = [json.loads(path.read_text())]
        self.members = {group["id"]: group["members"] for group in self.cluster["groups"]}
        os.environ["FROSTPROOF_URL"] = ",".join(self.cluster["gateway_urls"])
        os.environ["FROSTPROOF_TOKEN"] = self.cluster["token"]

    def _spawn_process(self, name: str, *arguments: object) -> None:
        with (self.directory / "logs" / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        start_time = read_process_fields(process.pid)[START_TIME_FIELD]
        (self.directory / f"{name}.pid").write_text(f"{process.pid} {start_time}")

    def _read_pid(self, name: str) -> int:
        """Fails unless the process runs. Its start time shows whether another has reused its id."""
        pid, start_time = (self.directory / f"{name}.pid").read_text().split()
        fields = read_process_fields(int(pid))
        # The leading thread is a zombie before the others have released the directory's lock.
        has_exited = fields[STATE_FIELD] == "Z" and fields[THREAD_COUNT_FIELD] == "1"
        if has_exited or fields[START_TIME_FIELD] != start_time:
            raise ProcessLookupError(f"{name} is not running")
        return int(pid)

    def _is_running(self, name: str) -> bool:
        try:
            return bool(self._read_pid(name))
        except OSError:
            return False

    def _stop_process(self, name: str, signal_number: int) -> None:
        if self._is_running(name):
            os.kill(self._read_pid(name), signal_number)
        wait_until(f"{name} has exited", lambda: not self._is_running(name))

    def _start_node(self, node: Any) -> None:
        name, arguments = node["name"], [node["role"], "--config", node["config"]]
        if node["role"] == "gateway":
            self._spawn_process(name, "frostproof", *arguments)
            return
        entries = json.loads((self.directory / "behaviors.json").read_text())
        is_replaced = (self.directory / f"{name}.replaced").exists()
        record_name = layout.NEW_COORDINATOR if is_replaced else name
        if all(entry["name"] != record_name for entry in self.cluster["nodes"]):
            self._spawn_process(name, "frostproof", *arguments)
            return
        behaviors = json.dumps([entry for entry in entries if entry["node"] == record_name])
        arguments += [f"--name={record_name}", f"--dir={self.directory}"]
        arguments += [f"--behaviors={behaviors}"]
        self._spawn_process(name, "frostproof-lab", "node", *arguments, "--record")

    def _fetch_status(self, machine: str) -> Any:
        url = self.cluster["gateway_urls"][layout.MACHINES.index(machine)]
        return fetch_document(f"{url}/v1/status", self.cluster["token"])

    def _is_leader(self) -> bool:
        try:
            is_leader = bool(self._fetch_status(self.name)["leader"] == self.nodes[0]["name"])
        except urllib.error.HTTPError as error:
            if error.code != 503:
                raise
            is_leader = False
        # Each gateway must read its status before the leader's fault changes it.
        time.sleep(0.5)
        return is_leader

    def _write_key(self, path: Path, name: str) -> None:
        content = json.loads(Path(self.cluster["client_key_file"]).read_text())
        content["secret_key"] = bytes(layout.derive_key(name)).hex()
        if "public_key" in content:
            content["public_key"] = layout.derive_public_key(name)
        path.touch(0o600)
        path.write_text(json.dumps(content))

    def _write_edition(self, serial: int) -> Path:
        directory = self.directory / f"edition-{serial}"
        directory.mkdir(exist_ok=True)
        first_edition_path = self.directory / "edition-1.json"
        edition = layout.build_edition(first_edition_path, serial)
        (directory / "manifest.json").write_text(json.dumps(edition))
        return directory

    def _write_archive(self, path: Path, patterns: list[str]) -> None:
        with tarfile.open(path, "w:gz", compresslevel=4) as archive:
            for pattern in patterns:
                for member in self.directory.glob(pattern):
                    archive.add(member, str(member.relative_to(self.directory)))

    def prepare(self, data_root: str) -> None:
        """Write this machine's files, start its nodes, and wait until they are ready."""
        (self.directory / "logs").mkdir(parents=True)
        roles = [layout.ROLES[name[0]] for name in layout.MACHINES[:-1]]
        hosts_path = self.directory / "hosts"
        hosts_path.write_text("\n".join(map(" ".join, zip(self.hosts, roles, strict=False))))
        run_command(
            *("frostproof-lab", "run", SCENARIO, "--prepare", "--dir", self.directory),
            *("--hosts", hosts_path, "--host", self.host, "--data-root", data_root),
            *("--failing-host", ",".join(self.hosts[:-1])),
        )
        self._load_cluster()
        shutil.copy(self.directory / "manifest.json", self.directory / "edition-1.json")
        for node in self.nodes:
            if node["role"] == "signer":
                options = ("--config", node["config"], "--registry-gateways", "--yes")
                run_command("frostproof", "manifest", "approve", *options)
            if node["name"] in self.members[layout.DECLINING_GROUP]:
                with Path(node["config"]).open("a") as file:
                    file.write(f"\n[policy.groups.{layout.DECLINING_GROUP}]\nrequesters = []\n")
        self.start()
        wait_until("the nodes are ready", lambda: all(map(is_ready, self.nodes)))

    def record_new_coordinator(self) -> None:
        """Make the replacement coordinator record its attempts, whose start times P4d needs."""
        path = self.directory / "conditions.json"
        conditions = json.loads(path.read_text())
        conditions["content"]["crashed_nodes"].append(layout.NEW_COORDINATOR)
        path.write_text(json.dumps(conditions))
        for node in self.nodes:
            if node["name"] == layout.OLD_COORDINATOR:
                self.cluster["nodes"].append(node | {"name": layout.NEW_COORDINATOR, "host": ""})
                (self.directory / "cluster.json").write_text(json.dumps(self.cluster))

    def start(self, *modes: str) -> None:
        """Start the nodes. MACHINE=copy, old, empty, late or dead changes that for a gateway."""
        mode = dict(item.split("=") for item in modes).get(self.name)
        for node in self.nodes if mode != "dead" else []:
            data_directory, copy_directory = node["data_dir"], self.directory / "old-disk"
            if mode == "copy":
                shutil.copytree(data_directory, copy_directory)
            elif mode in ("old", "empty"):
                shutil.rmtree(data_directory)
                if mode == "old":
                    shutil.copytree(copy_directory, data_directory)
                Path(data_directory).mkdir(exist_ok=True)
            elif mode == "late":
                time.sleep(LATE_START_DELAY_S)
            self._start_node(node)

    def kill(self) -> None:
        """Kill all processes. In a rehearsal, this replaces a power loss."""
        for path in self.directory.glob("*.pid"):
            self._stop_process(path.stem, signal.SIGKILL)
            path.unlink()

    def begin(self) -> None:
        """Arm the adversaries, and start the load generator and the recording client."""
        zero_unix_ms = int((time.time() + BEGIN_DELAY_S) * 1000)
        run_command("frostproof-lab", "arm", "--dir", self.directory, "--at", zero_unix_ms)
        if self.nodes:
            return
        options = ("--dir", self.directory, "--attach-at", zero_unix_ms)
        self._spawn_process("load", "frostproof-lab", "run", SCENARIO, *options)
        key_path = self.directory / "unapproved.key"
        self._write_key(key_path, layout.UNAPPROVED_REQUESTER)
        self._spawn_process(
            "recorder",
            *(sys.executable, SCRIPTS_DIRECTORY / "record-calls.py", "record", self.directory),
            *("--start-unix-s", zero_unix_ms / 1000, "--duration-s", RECORDING_DURATION_S),
            *("--group-count", layout.RECORDED_GROUP_COUNT, "--stuck-group", layout.RETIRED_GROUP),
            *("--unapproved-requester", layout.UNAPPROVED_GROUP, key_path),
        )

    def signal_members(self, signal_name: str) -> None:
        for node in self.nodes:
            if node["name"] in self.members[layout.PAUSED_GROUP][:PAUSED_MEMBER_COUNT]:
                os.kill(self._read_pid(node["name"]), signal.Signals[f"SIG{signal_name}"])

    def wipe_leader(self) -> None:
        if self._is_leader():
            self.kill()
            self.start(f"{self.name}=empty")

    def pause_leader(self) -> None:
        if self._is_leader():
            pid = self._read_pid(self.nodes[0]["name"])
            os.kill(pid, signal.SIGSTOP)
            time.sleep(LEADER_PAUSE_S)
            os.kill(pid, signal.SIGCONT)

    def back_up(self) -> None:
        (self.directory / "backup-unix-s").write_text(str(time.time()))
        options = ("--config", self.nodes[0]["config"], "--output", self.directory / "backup")
        self._spawn_process("backup", "frostproof", "gateway", "backup", *options)

    def publish(self, serial: str) -> None:
        directory, key_path = self._write_edition(int(serial)), self.directory / "registry.key"
        run_command("frostproof", "manifest", "sign", directory, "--key-file", key_path)
        run_command("frostproof", "manifest", "publish", directory)

    def replace_coordinator(self, serial: str) -> None:
        """Follow "Later editions" in docs/setup.md."""
        node = self.nodes[0]
        self._stop_process(node["name"], signal.SIGTERM)
        self._write_key(Path(node["key_file"]), layout.NEW_COORDINATOR)
        config_path, setting = Path(node["config"]), r'(?m)^(listen = ".*:)\d+'
        config = re.sub(setting, rf"\g<1>{layout.NEW_COORDINATOR_PORT}", config_path.read_text())
        manifest_path = self._write_edition(int(serial)) / "manifest.json"
        config_path.write_text(config.replace("../../manifest.json", str(manifest_path)))
        (self.directory / f"{node['name']}.replaced").touch()
        self.start()

    def add_gateway(self, serial: str) -> None:
        """Start the edition's added gateway, as docs/gateways.md requires before a publication."""
        old_name, new_name, _ = layout.REPLACEMENTS[int(serial)]
        assert new_name, f"edition {serial} adds no gateway"
        model = self.nodes[0]
        # The configuration's `manifest` is ../../manifest.json.
        node_directory = self._write_edition(int(serial)) / "nodes" / new_name
        shutil.copytree(Path(model["config"]).parent, node_directory)
        config_path, key_path = node_directory / "config.toml", node_directory / "node.key"
        self._write_key(key_path, new_name)
        data_directory = Path(model["data_dir"]).with_name(new_name)
        data_directory.mkdir()
        config = config_path.read_text().replace(model["data_dir"], str(data_directory))
        # The final configuration keeps the ports that the clients and `is_ready` know.
        config = offset_ports(config, "listen|replication_listen") if old_name else config
        config_path.write_text(config)
        node = model | {"name": new_name, "config": str(config_path), "key_file": str(key_path)}
        node["data_dir"] = str(data_directory)
        (self.directory / ADDED_GATEWAY_FILE_NAME).write_text(json.dumps(node))
        if old_name:
            config_path = node_directory / "initial-config.toml"
            config_path.write_text(offset_ports(config, "http_listen|metrics_listen"))
        self._start_node(node | {"config": config_path})

    def finish_gateway_change(self, serial: str) -> None:
        """Wait for the edition's voters, and stop the gateway that it removes."""
        old_name, new_name, _ = layout.REPLACEMENTS[int(serial)]
        edition = layout.build_edition(self.directory / "edition-1.json", int(serial))
        expected_voters = {gateway["name"] for gateway in edition["gateways"]}
        wait_until(
            f"the voters are {sorted(expected_voters)}",
            lambda: set(self._fetch_status(layout.BACKUP_MACHINE)["voters"]) == expected_voters,
            timeout_s=15,
        )
        if old_name:
            self._stop_process(old_name, signal.SIGTERM)
        if old_name and new_name:
            # The clients' URLs are fixed, so the successor restarts on the released HTTP port.
            self._stop_process(new_name, signal.SIGTERM)
            self.start()

    def declare_lost(self, name: str) -> None:
        """The command fails until the remaining gateways are running."""
        command = ["frostproof", "gateway", "declare-lost", "--config", self.nodes[0]["config"]]
        wait_until(f"{name} is lost", lambda: subprocess.call([*command, name]) == 0, 15)

    def _reduce_records(self, suffix: str = "") -> None:
        digest_path, audit_path = (
            self.directory / f"{self.name}.{kind}{suffix}" for kind in ("digest", "audit")
        )
        options = ("--dir", self.directory, "--write-digest", digest_path)
        run_command("frostproof-lab", "check", *options)
        run_script("audit-run.py", "nodes" if self.nodes else "clients", self.directory, audit_path)

    def collect(self, output_directory: str) -> None:
        """Write MACHINE.tgz. Run it first on the load machine, where it waits for the run's end."""
        patterns = [f"{self.name}.audit*", "logs/*", "backup-unix-s"]
        if self.nodes:
            patterns.append(f"{self.name}.digest*")
        else:
            clients = ("load", "recorder")
            wait_until("the clients exited", lambda: not any(map(self._is_running, clients)), 400)
            wait_until(
                "no request is pending",
                lambda: self._fetch_status(layout.BACKUP_MACHINE)["pending_request_count"] == 0,
            )
            run_script("record-calls.py", "snapshot", self.directory)
            patterns += ["*.json", "*.jsonl", "time-zero"]
        for node in self.nodes:
            if not self._is_running(node["name"]):
                print(f"{node['name']} is not running")
        self._reduce_records()
        if self.name == falsification.MACHINE:
            entries = json.loads((self.directory / "behaviors.json").read_text())
            names = {node["name"] for node in self.nodes} - {entry["node"] for entry in entries}
            falsification.falsify_envelopes(self.directory / "records" / f"{min(names)}.jsonl")
            self._reduce_records("-falsified")
        self._write_archive(Path(output_directory, f"{self.name}.tgz"), patterns)

    def restore(self, output_directory: str) -> None:
        """Follow "Restore" in docs/gateways.md. Run it on all gateways, once all are stopped."""
        node, serial = self.nodes[0], max(layout.REPLACEMENTS)
        shutil.rmtree(node["data_dir"])
        edition = layout.build_edition(self.directory / "edition-1.json", serial)
        (Path(node["config"]).parents[2] / "manifest.json").write_text(json.dumps(edition))
        if self.name != layout.BACKUP_MACHINE:
            self.start()
            return
        start = time.monotonic()
        options = ("--config", node["config"], "--from", self.directory / "backup")
        token = run_command("frostproof", "gateway", "restore", *options).strip()
        self.start()
        gateways = [item for item in self.cluster["nodes"] if item["role"] == "gateway"]
        wait_until("all gateways are ready", lambda: all(map(is_ready, gateways)), 120)
        print(f"all gateways are ready after {time.monotonic() - start:.1f} s")
        for url in self.cluster["gateway_urls"]:
            try:
                fetch_document(f"{url}/v1/groups", self.cluster["token"])
                raise SystemExit(f"{url} accepts the admin token of the old cluster")
            except urllib.error.HTTPError as error:
                if error.code != 401:
                    raise
        os.environ["FROSTPROOF_TOKEN"] = token
        self.publish(str(serial))
        for command in ("sign", "verify"):
            run_command("frostproof", command, "--group", "group-0", self.directory / "hosts")
        wait_until(
            "no request is pending",
            lambda: not fetch_document(f"{url}/v1/status", token)["pending_request_count"],
        )
        print(f"no request is pending after {time.monotonic() - start:.1f} s")
        run_script("record-calls.py", "snapshot", self.directory, "--token", token)
        self._write_archive(Path(output_directory, "restored.tgz"), ["snapshot.json", "logs/*"])
