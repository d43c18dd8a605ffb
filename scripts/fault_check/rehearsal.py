"""The schedule on one machine, in network namespaces and with SIGKILL for power loss."""

import subprocess
import sys
import time
from pathlib import Path

import layout
from decision import decide_promises
from faults import Faults
from machine import BEGIN_DELAY_S
from network import HOSTS


def rehearse_check(directory: Path) -> int:
    def run_on_machines(target: str, *arguments: object) -> None:
        processes = []
        for name in layout.TARGETS.get(target, [target]):
            options = ["--dir", directory / name, "--hosts", ",".join(HOSTS)]
            options += ["--host", HOSTS[layout.MACHINES.index(name)], *arguments]
            command = [
                "ip",
                "netns",
                "exec",
                name,
                sys.executable,
                layout.PACKAGE_DIRECTORY,
                *options,
            ]
            processes.append(subprocess.Popen(list(map(str, command))))
        if any([process.wait() for process in processes]):  # noqa: C419
            raise SystemExit(f"{arguments} failed on {target}")

    faults = Faults(directory)
    try:
        run_on_machines("all", "prepare", directory / "data")
        run_on_machines("all", "record-new-coordinator")
        zero = time.monotonic() + BEGIN_DELAY_S
        for at_s, action, arguments in layout.read_schedule():
            time.sleep(max(0, zero + at_s - time.monotonic()))
            if action == "run":
                run_on_machines(*arguments)
            elif action == "power_loss":
                run_on_machines(arguments[0], "kill")
            elif action != "outage":
                getattr(faults, action)(*arguments)
        for role in ("load", "gateway", "coordinator", "signer"):
            run_on_machines(role, "collect", directory)
        run_on_machines("gateway", "kill")
        run_on_machines("gateway", "restore", directory)
    finally:
        run_on_machines("all", "kill")
    return decide_promises(directory / "decision", list(directory.glob("*.tgz")))
