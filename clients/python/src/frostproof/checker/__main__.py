"""The `frostproof-check-py` command."""

import argparse
import dataclasses
import json
import sys

from . import Verdict, check_files

_EXIT_STATUSES: dict[Verdict, int] = {"proven": 0, "not_proven": 1, "unchecked": 2, "unreadable": 2}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="frostproof-check-py",
        description="Check an evidence bundle offline.",
        epilog="Exit status: 0 proven, 1 not proven, 2 unreadable or missing input.",
    )
    parser.add_argument("--manifest", required=True, help="the trusted manifest or extract")
    parser.add_argument("--json", action="store_true", help="print the report as one JSON object")
    parser.add_argument("bundle", help="the untrusted evidence bundle")
    arguments = parser.parse_args()

    report = check_files(arguments.manifest, arguments.bundle)
    if arguments.json:
        print(json.dumps(dataclasses.asdict(report)))
    else:
        print(f"verdict: {report.verdict}")
        if report.evidence_id is not None:
            print(f"evidence id: {report.evidence_id}")
        print(*report.details, sep="\n")
        if report.verdict == "proven":
            print("Compare each fingerprint with the one that its owner publishes.")
            print("Not proven: intent, who held a key, and when anything happened.")
    return _EXIT_STATUSES[report.verdict]


if __name__ == "__main__":
    sys.exit(main())
