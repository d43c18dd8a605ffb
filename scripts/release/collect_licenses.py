"""Prints the licence notices of the crates that are linked into the given workspace packages.

Usage: python3 scripts/release/collect_licenses.py PACKAGE...
"""

import json
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path
from typing import Any

NOTICE_FILE_NAME = re.compile(r"licen[cs]e|copying|copyright|notice|unlicense", re.IGNORECASE)
SEPARATOR = "=" * 100


def run_cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, "--locked"], text=True)


def list_linked_crates(package_names: list[str]) -> list[dict[str, Any]]:
    """`cargo metadata` alone would add the crates of features that only other packages enable."""
    tree = run_cargo(
        "tree",
        "--edges=normal,no-proc-macro",
        "--prefix=none",
        *(f"--package={name}" for name in package_names),
    )
    linked = {tuple(line.split()[:2]) for line in tree.splitlines()}
    metadata = json.loads(run_cargo("metadata", "--format-version=1"))
    return [
        crate
        for crate in metadata["packages"]
        if crate["source"] and (crate["name"], f"v{crate['version']}") in linked
    ]


def read_notices(crate: dict[str, Any]) -> Collection[str]:
    """Includes subdirectories, where a crate keeps the notices of code that it has vendored."""
    paths = sorted(Path(crate["manifest_path"]).parent.rglob("*"))
    return {
        path.read_text(encoding="utf-8").strip(): None
        for path in paths
        if NOTICE_FILE_NAME.match(path.name) and path.suffix != ".rs" and path.is_file()
    }.keys()


def main() -> None:
    print(
        "These programs contain the Rust standard library (MIT OR Apache-2.0) and these crates.\n"
    )
    labels_by_notice = defaultdict(list)
    for crate in list_linked_crates(sys.argv[1:]):
        label = f"{crate['name']} {crate['version']}"
        if not crate["license"]:
            sys.exit(f"{label} declares no licence")
        print(f"{label}: {crate['license']}; {crate['repository'] or 'crates.io'}")
        notices = read_notices(crate)
        if not notices:
            authors = ", ".join(crate["authors"]) or "see the repository"
            print(f"  The package has no licence file. Authors: {authors}")
        for notice in notices:
            labels_by_notice[notice].append(label)
    for notice, labels in labels_by_notice.items():
        print(f"\n{SEPARATOR}\n{', '.join(labels)}\n{SEPARATOR}\n\n{notice}")


if __name__ == "__main__":
    main()
