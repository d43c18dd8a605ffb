"""The fault check on 14 machines; see docs/internals/lab.md. The programs must be on PATH."""

import argparse
import json
import sys
import time
from pathlib import Path

from decision import decide_promises
from machine import Machine
from rehearsal import rehearse_check


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--hosts", help="all hosts, comma-separated, in the order of layout.py")
    parser.add_argument("--host", help="this machine")
    parser.add_argument("command", help="`rehearse`, `decide`, or a method in machine.py")
    parser.add_argument("arguments", nargs="*")
    options = parser.parse_args()
    directory = options.dir.resolve()
    if options.command == "rehearse":
        return rehearse_check(directory)
    if options.command == "decide":
        return decide_promises(directory, list(map(Path, options.arguments)))
    machine, start = Machine(directory, options.hosts.split(","), options.host), time.time()
    getattr(machine, options.command.replace("-", "_"))(*options.arguments)
    with (directory / "logs" / f"{machine.name}-commands.log").open("a") as log:
        print(json.dumps([start, time.time(), options.command, *options.arguments]), file=log)
    return 0


sys.exit(main())
