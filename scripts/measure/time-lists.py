#!/usr/bin/env python3
"""Time `frostproof sign --from` and the Python client's iterator on a running lab cluster.

Each client signs a new list, whose group sizes follow Zipf's law, and prints its rate, its own CPU
time for each line and its peak memory. It needs the Python package.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from frostproof import Client, DsseStatement, FrostproofError, SignRequest


def generate_lines(groups: list[str], line_count: int) -> Iterator[str]:
    total_weight = sum(1 / rank for rank in range(1, len(groups) + 1))
    weight, index = 0.0, 0
    for rank, group in enumerate(groups, 1):
        weight += 1 / rank
        while index < round(line_count * weight / total_weight):
            digest = "sha256:" + secrets.token_hex(32)
            yield json.dumps({"group": group, "name": f"package-{index}.tgz", "digest": digest})
            index += 1


def create_request(line: str) -> SignRequest:
    fields = json.loads(line)
    digest = fields["digest"].removeprefix("sha256:")
    statement = DsseStatement.from_sha256(fields["name"], bytes.fromhex(digest))
    return SignRequest(fields["group"], statement, idempotency_key=digest, priority="backfill")


def sign_with_iterator(path: Path) -> None:
    client = Client(os.environ["FROSTPROOF_URL"], os.environ["FROSTPROOF_TOKEN"])
    with client, path.open() as lines:
        for _, result in client.sign_in_order(map(create_request, lines)):
            if isinstance(result, FrostproofError):
                raise result
            sys.stdout.buffer.write(result.encode_signature_file())


def time_command(label: str, command: list[str], line_count: int) -> None:
    started_at = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - started_at
    if status != 0:
        sys.exit(f"{label}: exit status {os.waitstatus_to_exitcode(status)}")
    cpu_us = (usage.ru_utime + usage.ru_stime) / line_count * 1e6
    print(
        f"{label}: {seconds:.2f} s, {line_count / seconds:.0f} lines/s,"
        f" {cpu_us:.0f} us of CPU a line, {usage.ru_maxrss // 1024} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--program", default="frostproof")
    parser.add_argument("--line-count", type=int, default=100_000)
    parser.add_argument("--client", choices=["command", "python"], action="append")
    parser.add_argument("--replay", action="store_true", help="also time a rerun of each list")
    parser.add_argument("--sign-list", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.sign_list:
        return sign_with_iterator(arguments.sign_list)
    cluster = json.loads((arguments.directory / "cluster.json").read_text())
    os.environ["FROSTPROOF_URL"] = ",".join(cluster["gateway_urls"])
    os.environ["FROSTPROOF_TOKEN"] = cluster["token"]
    commands = {
        "command": [arguments.program, "sign", "--from"],
        "python": [sys.executable, __file__, str(arguments.directory), "--sign-list"],
    }
    groups = [group["id"] for group in cluster["groups"]]
    for client in arguments.client or commands:
        with tempfile.NamedTemporaryFile("w") as file:
            file.writelines(line + "\n" for line in generate_lines(groups, arguments.line_count))
            file.flush()
            for label in [client, f"{client}, replayed"][: 1 + arguments.replay]:
                time_command(label, [*commands[client], file.name], arguments.line_count)


if __name__ == "__main__":
    main()
