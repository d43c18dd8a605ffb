"""Runs the `sh` blocks of each page in docs/guides against the real programs.

The blocks of a page run in order, in one bash session and an empty directory. The session first
reads guides/common.sh and the page's own guides/NAME.sh, which starts a cluster and creates the
input files. That file may define `before_SECTION` and `after_SECTION`, where SECTION is a heading
of level 2 in snake case, to prepare a section and to check its results.
"""

import os
import random
import re
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import BINARY, REPOSITORY_DIRECTORY

DOCS_DIRECTORY = REPOSITORY_DIRECTORY / "docs"
SETUP_DIRECTORY = Path(__file__).parent / "guides"
# Ends a session that hangs. No assertion depends on it.
SESSION_TIMEOUT_SECONDS = 900
BLOCK_OR_HEADING = re.compile(r"^( *)```(\w*)\n(.*?)^\1```$|^## ([^\n]+)", re.MULTILINE | re.DOTALL)


def parse_sections(page):
    """Return each section's commands, by its heading in snake case."""
    sections, section = {}, "introduction"
    for indentation, language, block, heading in BLOCK_OR_HEADING.findall(page):
        if heading:
            section = "_".join(re.findall(r"[a-z0-9]+", heading.lower().replace("'", "")))
        elif language == "sh":
            commands = re.sub(f"(?m)^{indentation}", "", block)
            sections[section] = sections.get(section, "") + commands
    return sections


def write_script(path, script, address):
    """Move the ports 7000 to 7999 to `address`, so that sessions can run side by side."""
    path.write_text(re.sub(r"127\.0\.0\.1(?=:7\d{3}\b)", address, script))


def build_script(page, setup):
    sections = parse_sections(page)
    assert sections, "the page has no sh block"
    for section in re.findall(r"(?m)^(?:before|after)_(\w+)\(\)", setup):
        assert section in sections, f"the page has no section {section} with an sh block"
    parts = [(SETUP_DIRECTORY / "common.sh").read_text(), setup]
    for section, commands in sections.items():
        parts += [f"echo '## {section}'", f"run_hook before_{section}", commands]
        parts += [f"run_hook after_{section}"]
    return "\n".join([*parts, "echo '## end'\n"])


def run_guide(page, setup):
    script = build_script(page, setup)
    address = "127.{}.{}.{}".format(*random.sample(range(1, 255), 3))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory_name:
        directory = Path(directory_name)
        for name in ["home", "work", "setup-page"]:
            (directory / name).mkdir()
        setup_page = (DOCS_DIRECTORY / "guides/operator.md").read_text()
        for section, commands in parse_sections(setup_page).items():
            write_script(directory / "setup-page" / section, commands, address)
        write_script(directory / "script", script, address)
        environment = {
            "PATH": f"{BINARY.parent}:{BINARY.parent / 'examples'}:{os.environ['PATH']}",
            "HOME": directory / "home",
            # `frostproof dev` reserves its ports through a file in this directory.
            "TMPDIR": tempfile.gettempdir(),
            "REPOSITORY_DIRECTORY": REPOSITORY_DIRECTORY,
            "SETUP_PAGE_DIRECTORY": directory / "setup-page",
        }
        # A pipe would stay open for as long as any background process runs.
        with (directory / "output").open("w") as output_file:
            process = subprocess.Popen(
                ["bash", "-Eeuo", "pipefail", "-O", "inherit_errexit", directory / "script"],
                cwd=directory / "work",
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        try:
            exit_status = process.wait(SESSION_TIMEOUT_SECONDS)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            output = (directory / "output").read_text(errors="replace")
            print(output)
    assert exit_status == 0, f"the session ended with the exit status {exit_status}"
    assert "## end\n" in output, "the session ended before the last block"


@pytest.mark.parametrize("name", sorted(path.stem for path in DOCS_DIRECTORY.glob("guides/*.md")))
def test_guide_commands_succeed(name):
    page = (DOCS_DIRECTORY / f"guides/{name}.md").read_text()
    run_guide(page, (SETUP_DIRECTORY / f"{name}.sh").read_text())


@pytest.mark.parametrize(
    ("command", "setup", "expected_error"),
    [
        ("frostproof sign --no-such-option", "", "exit status 2"),
        ("false | cat", "", "exit status 1"),
        ("echo $UNSET", "", "exit status 1"),
        ("exit 0", "", "before the last block"),
        ("true", "after_a_step() { false; }", "exit status 1"),
        ("true", "after_another_step() { true; }", "no section another_step"),
    ],
)
def test_wrong_command_fails_the_guide(command, setup, expected_error):
    with pytest.raises(AssertionError, match=expected_error):
        run_guide(f"## A step\n\n1. Run:\n\n   ```sh\n   {command}\n   true\n   ```\n", setup)
