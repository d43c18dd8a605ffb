"""Runs the three checkers on the archives of all machines."""

import json
import subprocess
import sys
from pathlib import Path

import layout
from falsification import check_falsified_record

SCRIPTS_DIRECTORY = layout.PACKAGE_DIRECTORY.parent / "check"


def run_checker(title: str, *arguments: object) -> bool:
    print(f"== {title}", flush=True)
    return subprocess.run(list(map(str, arguments))).returncode == 0


def check_restored_evidence(directory: Path, restored_directory: Path) -> bool:
    """The signers must have returned each exclusion and ban that is later than the backup."""
    print("== evidence after the restore")
    evidence_ids = []
    for path in (directory, restored_directory):
        state = json.loads((path / "snapshot.json").read_text())["state"]
        evidence_ids.append(
            {i["evidence_id"] for i in state["exclusions"] + state["equivocations"]}
        )
    print(f"{len(evidence_ids[0] & evidence_ids[1])} of {len(evidence_ids[0])} bundles are stored")
    return evidence_ids[0] <= evidence_ids[1]


def list_outages(directory: Path) -> list[tuple[float, float]]:
    """A slow step delays all later ones, so each outage moves with the next logged command."""
    zero_unix_s = int((directory / "time-zero").read_text()) / 1000
    logs = {}
    for name in layout.MACHINES:
        lines = (directory / "logs" / f"{name}-commands.log").read_text().splitlines()
        logs[name] = map(json.loads, lines)
    outages, scheduled_outages = [], []
    for at_s, action, arguments in layout.read_schedule():
        if action == "outage":
            scheduled_outages.append((at_s, float(arguments[0])))
        elif action == "run":
            start_unix_s = min(
                next(entry[0] for entry in logs[name] if entry[2:] == arguments[1:])
                for name in layout.TARGETS.get(arguments[0], arguments[:1])
            )
            delay_s = round(start_unix_s - zero_unix_s - at_s, 1)
            outages += [(start + delay_s, end + delay_s) for start, end in scheduled_outages]
            scheduled_outages.clear()
    print("outages:", ", ".join(f"{start:.1f} to {end:.1f} s" for start, end in outages))
    return outages


def decide_promises(directory: Path, archives: list[Path]) -> int:
    restored_directory = directory / "restored"
    restored_directory.mkdir(parents=True, exist_ok=True)
    for archive in archives:
        destination = restored_directory if archive.stem == "restored" else directory
        subprocess.run(["tar", "-xf", archive, "-C", destination], check=True)
    layout.relocate_cluster(directory)
    for name in ("cluster.json", "calls.jsonl", "history.jsonl"):
        (restored_directory / name).unlink(missing_ok=True)
        (restored_directory / name).symlink_to(directory / name)

    check_calls = [sys.executable, SCRIPTS_DIRECTORY / "check-calls.py"]
    check_calls += ["--declining-group", layout.DECLINING_GROUP]
    check_calls += ["--retired-group", layout.RETIRED_GROUP]
    # These groups are stuck, or their small requests share turns with their own large ones.
    for index in range(layout.RECORDED_GROUP_COUNT, int(layout.UNAPPROVED_GROUP.split("-")[1])):
        check_calls += ["--untimed-group", f"group-{index}"]
    for outage in list_outages(directory):
        check_calls += ["--outage", *map(str, outage)]
    audit: list[object] = [SCRIPTS_DIRECTORY / "audit-run.py", "decide"]
    audit += ["--refusal", f"{layout.DECLINING_GROUP} policy_declined"]
    audit += ["--refusal", f"{layout.RETIRED_GROUP} group_retired"]
    backup_unix_s = (directory / "backup-unix-s").read_text()
    results = [
        run_checker(
            "history checker",
            *("frostproof-lab", "check", "--dir", directory, *directory.glob("*.digest")),
        ),
        run_checker("audit", sys.executable, *audit, *directory.glob("*.audit")),
        check_falsified_record(directory, audit),
        run_checker("calls", *check_calls, "--self-test", directory),
        run_checker(
            "calls before the backup, against the restored cluster",
            *(*check_calls, "--backup-unix-s", backup_unix_s, restored_directory),
        ),
        check_restored_evidence(directory, restored_directory),
    ]
    return int(not all(results))
