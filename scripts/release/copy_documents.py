"""Copies the documents of the release archive, and fails if a relative link leaves the copy.

Usage: python3 scripts/release/copy_documents.py OUTPUT_DIRECTORY

Run it in the repository's root. Only files that git tracks are copied.
"""

import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

PATHSPECS = [
    "LICENSE-*",
    "README.md",
    "CHANGELOG.md",
    "deploy",
    "docs",
    # The README's sample for frostproof-check.
    "testdata/evidence/bundles/invalid-share.json",
    "testdata/evidence/manifest-3-of-5.json",
]
CODE = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]*))?\)")
HEADING = re.compile(r"^#+ (.+)$", re.MULTILINE)


def copy_documents(output_directory: Path) -> None:
    command = ["git", "ls-files", "-z", "--error-unmatch", "--", *PATHSPECS]
    for name in subprocess.check_output(command, text=True).split("\0")[:-1]:
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(name, output_directory / name)


def list_anchors(page: Path) -> list[str]:
    headings = HEADING.findall(page.read_text(encoding="utf-8"))
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def find_broken_links(directory: Path) -> Iterator[str]:
    for page in sorted(directory.rglob("*.md")):
        for path, anchor in RELATIVE_LINK.findall(CODE.sub("", page.read_text(encoding="utf-8"))):
            target = (page.parent / path).resolve() if path else page
            if not (target.is_relative_to(directory) and target.exists()):
                yield f"{page.relative_to(directory)}: {path} is not in the release archive"
            elif anchor and anchor not in list_anchors(target):
                yield f"{page.relative_to(directory)}: {target.name} has no heading #{anchor}"


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1]).resolve()
    copy_documents(output_directory)
    if broken_links := list(find_broken_links(output_directory)):
        sys.exit("\n".join(broken_links))


if __name__ == "__main__":
    main()
