#!/usr/bin/env python3
"""Run lab scenarios for several builds alternately, and print each figure with its verdict.

Round 0 is the reference point. Each later round draws the rate, the Zipf exponent, the round trip,
the release size and the regions. A run whose report is in the output directory is only printed.
"""

import argparse
import contextlib
import json
import math
import random
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import tomllib

SCRIPTS_DIRECTORY = Path(__file__).resolve().parent
SCENARIOS_DIRECTORY = SCRIPTS_DIRECTORY.parent.parent / "crates/lab/scenarios"
REFERENCE_ROUND_TRIP_MS = 80
# In the order of their importance.
DEFAULT_SCENARIOS = [
    "zone-loss-wave",
    "region-wave",
    "wave",
    "bulk-wave",
    "bulk",
    "many-cheaters",
    "cheaters-in-failover",
    "failover",
    "zone-failover",
    "intermittent-members",
    "large-release",
    "steady",
    "steady-local",
    "isolation",
    "overload",
    "slow-machine",
    "hub-cheater",
    "mixed-cheaters",
    "false-accusers",
    "footprint",
    "capacity",
    "single-group",
]
CONTEXT_FIGURES = {
    "p50": "latency.p50_ms",
    "p99": "latency.p99_ms",
    "signed/s": "signed_per_s",
    "repeated dispatches": "repeated_dispatches_per_request",
    "cores": "node_cores",
}
VERDICTS = {True: "met", False: "MISSED", None: "not measured"}

Table = dict[str, Any]


@dataclass(frozen=True)
class Build:
    name: str
    directory: Path


def parse_build(text: str) -> Build:
    name, directory = text.split("=", 1)
    return Build(name, Path(directory).resolve())


def parse_setting(text: str) -> tuple[str, Any]:
    key, value = text.split("=", 1)
    return key, tomllib.loads(f"value = {value}")["value"]


def format_toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ",".join(f"{key}={format_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def draw_settings(scenario: Table, generator: random.Random) -> Table:
    """Draw the values that do not define `scenario`: one with its own rate has none."""
    load = scenario.get("load", {})
    if "rate" in load:
        return {}
    settings: Table = {"load.rate": generator.randint(100, 900)}
    if "zipf_exponent" not in load:
        settings["load.zipf_exponent"] = round(generator.uniform(0.6, 1.3), 2)
    if "round_trip_ms" in scenario:
        settings["round_trip_ms"] = generator.randint(20, 200)
    if release_size := load.get("release_size"):
        settings["load.release_size"] = generator.randint(release_size // 5, release_size)
    if "regions" in scenario:
        settings["regions.round_trips_ms"] = generator.sample(
            scenario["regions"]["round_trips_ms"], 3
        )
        settings["regions.clients"] = generator.choice([[0], [1], [2], [0, 1, 2]])
        settings["regions.first_leader"] = generator.randrange(3)
    return settings


def adjust_limit(target: Table, round_trip_ms: float) -> Table:
    """Restate a limit of the reference round trip for `round_trip_ms`.

    A shorter round trip keeps the limit's excess over the round trip. A longer one adds the
    difference to the limits that cover a repeated round after a failover.
    """
    limit = target.get("at_most")
    difference_ms = round_trip_ms - REFERENCE_ROUND_TRIP_MS
    covers_failover = (target["id"] != "T19" and target["figure"].endswith("added_wait_ms")) or (
        target["id"] == "T14" and target["figure"] == "latency.p999_ms"
    )
    if difference_ms > 0 and covers_failover:
        allowance_ms = difference_ms
    elif difference_ms < 0 and isinstance(limit, dict) and limit["of"].endswith("_ms"):
        allowance_ms = (limit["times"] - 1) * -difference_ms
    else:
        return target
    if isinstance(limit, dict):
        return {**target, "at_most": {**limit, "plus": limit.get("plus", 0) + allowance_ms}}
    return {**target, "at_most": target["at_most"] + allowance_ms}


def run_scenario(
    build: Build, scenario_path: Path, settings: Table, report_path: Path, times_clients: bool
) -> None:
    # Only the registry's data is on the disk. In production it shares that neither with the
    # signers nor with the lab's records.
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as signer_data_root,
        tempfile.TemporaryDirectory(dir="/var/tmp") as data_root,
        report_path.with_suffix(".log").open("w") as log_file,
        contextlib.ExitStack() as stack,
    ):
        if times_clients:
            timer = subprocess.Popen(
                [
                    build.directory / "venv/bin/python",
                    SCRIPTS_DIRECTORY / "time-clients.py",
                    directory,
                    "--program",
                    build.directory / "frostproof",
                ],
                stdout=stack.enter_context(report_path.with_suffix(".clients").open("w")),
            )
            stack.callback(stack.enter_context(timer).terminate)
        command: list[str | Path] = [build.directory / "frostproof-lab", "run", scenario_path]
        command += ["--dir", directory, "--data-root", data_root]
        command += ["--signer-data-root", signer_data_root]
        command += ["--signer-program", build.directory / "frostproof-signer"]
        command += ["--json", report_path]
        command += [f"--set={key}={format_toml(value)}" for key, value in settings.items()]
        subprocess.run(command, stdout=log_file, stderr=log_file, check=False)


def format_figure(figures: Table, name: str) -> str:
    value = figures.get(name, math.nan)
    return "inf" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def print_report(report_path: Path) -> bool:
    """Return whether the run has a result: it ended, and broke no promise."""
    if not report_path.exists():
        log_tail = report_path.with_suffix(".log").read_text()[-300:]
        print(f"{report_path.stem}: NO RESULT: {log_tail}")
        return False
    report = json.loads(report_path.read_text())
    figures, load = report["figures"], report["scenario"]["load"]
    print(
        f"{report_path.stem}: {figures['offered_per_s']:.0f}/s zipf {load['zipf_exponent']:g}",
        f"rtt {figures['round_trip_ms']:g} release {load['release_size']};",
        *(f"{label} {format_figure(figures, name)}" for label, name in CONTEXT_FIGURES.items()),
    )
    violations = report["violations"] + [
        f"{promise}: {result['examples'][0]}"
        for promise, result in report["check"]["promises"].items()
        if result["violation_count"]
    ]
    if violations:
        print(" NO RESULT:", "; ".join(violations)[:300])
        return False
    for target in report["targets"]:
        value = format_figure(figures, target["figure"])
        print(
            "", target["id"], target["figure"], value, target["limit"], VERDICTS[target["is_met"]]
        )
    with contextlib.suppress(FileNotFoundError):
        lines = report_path.with_suffix(".clients").read_text().splitlines()
        print(*(f" {line}" for line in lines if ".max_" in line), sep="\n")
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=DEFAULT_SCENARIOS, metavar="SCENARIO")
    parser.add_argument(
        "--build",
        type=parse_build,
        action="append",
        required=True,
        metavar="NAME=DIRECTORY",
        help="a directory with frostproof-lab and frostproof-signer",
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--round", type=int, action="append", help="default: 0, 1 and 2")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--set", type=parse_setting, action="append", default=[], metavar="KEY=VALUE"
    )
    parser.add_argument(
        "--time-clients",
        action="store_true",
        help="run time-clients.py in the failover scenarios, with DIRECTORY/frostproof and the "
        "package in DIRECTORY/venv",
    )
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    has_all_results = True
    for round_index in arguments.round or range(3):
        for name in arguments.scenarios:
            scenario_path = SCENARIOS_DIRECTORY / f"{name}.toml"
            scenario = tomllib.loads(scenario_path.read_text())
            settings: Table = {"seed": arguments.seed + round_index}
            if round_index > 0:
                settings |= draw_settings(scenario, random.Random(f"{settings['seed']} {name}"))
            settings |= dict(arguments.set)
            if round_trip_ms := settings.get("round_trip_ms"):
                settings["targets"] = [
                    adjust_limit(target, round_trip_ms) for target in scenario["targets"]
                ]
            times_clients = arguments.time_clients and scenario["targets"][0]["id"] == "T6"
            if times_clients:
                # The history checker would find shares for requests that the lab did not send.
                settings["record"] = False
            for build in arguments.build:
                report_path = arguments.output_directory / f"{name}.{round_index}.{build.name}.json"
                if not report_path.exists():
                    run_scenario(build, scenario_path, settings, report_path, times_clients)
                has_all_results &= print_report(report_path)
                sys.stdout.flush()
    sys.exit(not has_all_results)


if __name__ == "__main__":
    main()
