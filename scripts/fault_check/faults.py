"""The schedule's network and disk faults, for machines that are network namespaces."""

import itertools
import subprocess
from pathlib import Path

import layout
from network import Network

SIGNER_DELAY = "delay_ms=40"


def expand_side(side: str) -> list[str]:
    return [name for target in side.split(",") for name in layout.TARGETS.get(target, [target])]


class Faults:
    """Each public method is an action of schedule.txt."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.network = directory, Network()
        self.tracers: dict[str, subprocess.Popen[bytes]] = {}
        self.slow("signer", SIGNER_DELAY)

    def partition(self, *sides: str) -> None:
        machines = [expand_side(side) for side in sides if side != "others"]
        if "others" in sides:
            machines.append(list(set(layout.MACHINES).difference(*machines)))
        for sources, destinations in itertools.permutations(machines, 2):
            self.network.drop_packets(sources, destinations)

    def one_way(self, sources: str, destinations: str) -> None:
        self.network.drop_packets(expand_side(sources), expand_side(destinations))

    def heal(self) -> None:
        self.network.heal_partitions()

    def slow(self, target: str, *settings: str) -> None:
        values = {key: float(value) for key, value in (item.split("=") for item in settings)}
        for name in expand_side(target):
            self.network.impair_egress(
                name, values.get("delay_ms", 0), values.get("loss_percent", 0)
            )
            if tracer := self.tracers.pop(name, None):
                if tracer.poll() is not None:
                    raise SystemExit(f"strace on {name} exited with {tracer.returncode}")
                tracer.terminate()
                tracer.wait()
            if "disk_iops" in values:
                self.tracers[name] = self._delay_syncs(name, 1 / values["disk_iops"])

    def _delay_syncs(self, name: str, delay_s: float) -> subprocess.Popen[bytes]:
        pids = [path.read_text().split()[0] for path in (self.directory / name).glob("*.pid")]
        calls = "fsync,fdatasync"
        options = ["--quiet", "--follow-forks", "--output=/dev/null", f"--trace={calls}"]
        options += [f"--inject={calls}:delay_enter={delay_s}s", f"--attach={','.join(pids)}"]
        return subprocess.Popen(["strace", *options])
