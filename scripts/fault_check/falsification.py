"""Falsifies a real record, to show that the history checker and the audit can fail."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import layout

MACHINE = "s0"
EXPECTED_PROMISES = ["P1", "P2", "P3", "P4Exclusion", "P5", "P6", "P7", "P8", "P10"]
EXPECTED_AUDIT_RULES = [
    "accused member cheated",
    "bans are the equivocators",
    "excluded member cheated",
    "member with 6 honest accusers is excluded",
    "nonce is used once",
    "refusal has its cause",
    "signed message was submitted",
]


def falsify_envelopes(path: Path) -> None:
    """Append an envelope with a used nonce, an unknown message and no audit record."""
    with path.open("r+") as file:
        first, second = json.loads(file.readline()), json.loads(file.readlines()[-1])
        changes = {name: second[name] for name in ("round_id", "package_hash")}
        changes |= {"message_hash": "00" * 32, "statement_hash": "00" * 32}
        print(json.dumps(first | changes), file=file)


def falsify_final_state(path: Path) -> None:
    document = json.loads(path.read_text())
    state = document["content"]
    with path.with_name("history.jsonl").open() as file:
        keys = {json.loads(line)["key"] for line in file if '"signature"' in line}
    signed = [request for request in state["requests"] if request["idempotency_key"] in keys]
    signed[0]["signature"] = signed[1]["signature"]
    state["requests"].remove(signed[2])
    del state["exclusions"][1::2]
    exclusion = state["exclusions"][0]
    exclusion["member"] = "signer-1" if exclusion["member"] == "signer-0" else "signer-0"
    state["bans"][0]["coordinator"] = "coordinator-0"
    path.write_text(json.dumps(document))


def falsify_client_audit(path: Path) -> None:
    document = json.loads(path.read_text())
    facts = document["facts"]
    facts["exclusions"][0] = "group-0 nobody"
    facts["accusations"] = ["group-0 nobody signer-0"]
    facts["bans"].append("coordinator-0")
    facts["refusals"].append("group-0 group_below_threshold")
    path.write_text(json.dumps(document))


def check_falsified_record(directory: Path, audit_command: list[object]) -> bool:
    print("== falsified record")
    copy = directory / "falsified"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("restored", "logs", "calls.*"))
    layout.relocate_cluster(copy)
    for suffix in ("digest", "audit"):
        (copy / f"{MACHINE}.{suffix}-falsified").replace(copy / f"{MACHINE}.{suffix}")
    falsify_final_state(copy / "final-state.json")
    falsify_client_audit(copy / "load.audit")

    def read_output(*arguments: object) -> str:
        return subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, text=True).stdout

    check_command = ["frostproof-lab", "check", "--json", "-", "--dir", copy]
    promises = json.loads(read_output(*check_command, *copy.glob("*.digest")))["promises"]
    audit = read_output(sys.executable, *audit_command, *copy.glob("*.audit"))
    undetected = [name for name in EXPECTED_PROMISES if not promises[name]["violation_count"]]
    undetected += [rule for rule in EXPECTED_AUDIT_RULES if f"\n{rule}: " not in audit]
    expected_count = len(EXPECTED_PROMISES + EXPECTED_AUDIT_RULES)
    print(
        f"{expected_count - len(undetected)} of {expected_count} checks failed; not: {undetected}"
    )
    shutil.rmtree(copy)
    return not undetected
