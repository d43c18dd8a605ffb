"""The `frostproof-check-py` command."""

import argparse
import dataclasses
import json
import sys
import traceback
from contextlib import suppress

from . import Report, Verdict, check_files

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

    try:
        report = check_files(arguments.manifest, arguments.bundle)
        text = json.dumps(dataclasses.asdict(report)) if arguments.json else _format_report(report)
        # Not `sys.stdout`, which the interpreter would flush again at its exit.
        with (
            suppress(BrokenPipeError),
            open(sys.stdout.fileno(), "w", errors="backslashreplace", closefd=False) as output,
        ):
            print(text, file=output)
    # The interpreter's exit status for an exception is that of `not_proven`.
    except Exception:
        with suppress(OSError):
            traceback.print_exc()
        return _EXIT_STATUSES["unchecked"]
    return _EXIT_STATUSES[report.verdict]


def _format_report(report: Report) -> str:
    lines = [f"verdict: {report.verdict}"]
    if report.evidence_id is not None:
        lines.append(f"evidence id: {report.evidence_id}")
    lines += report.details
    if report.verdict == "proven":
        lines.append("Compare each fingerprint with the one that its owner publishes.")
        lines.append("Not proven: intent, who held a key, and when anything happened.")
    return "\n".join(lines)


if __name__ == "__main__":
    sys.exit(main())
