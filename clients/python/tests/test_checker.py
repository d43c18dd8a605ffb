"""The Python checker against the corpus, and against the Rust checker on variations of it."""

import json
import os
import re
import subprocess
import sys
import tracemalloc
from pathlib import Path

import pytest

from cluster import BINARY, REPOSITORY_DIRECTORY
from frostproof import read_manifest
from frostproof.checker import check_files
from frostproof.checker._curve import BASE_POINT, GROUP_ORDER, IDENTITY
from frostproof.checker._schema import Manifest, Signer
from frostproof.checker._steps import NotProvenError, _verify_signer

CORPUS_DIRECTORY = REPOSITORY_DIRECTORY / "testdata/evidence"
CASES = json.loads((CORPUS_DIRECTORY / "index.json").read_text())["cases"]
MANIFEST_FILE = CORPUS_DIRECTORY / "manifest-3-of-5.json"
EXIT_STATUSES = {"proven": 0, "not_proven": 1, "unchecked": 2, "unreadable": 2}


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["bundle"])
def test_corpus_case_has_the_expected_verdict_and_evidence_id(case):
    report = check_files(CORPUS_DIRECTORY / case["manifest"], CORPUS_DIRECTORY / case["bundle"])
    assert (report.verdict, report.evidence_id) == (case["verdict"], case.get("evidence_id"))


@pytest.mark.parametrize(
    ("bundle_name", "expected_verdict"),
    [
        ("invalid-share", "proven"),
        ("valid-share", "not_proven"),
        ("unknown-descriptor", "unchecked"),
        ("missing-file", "unreadable"),
    ],
)
def test_command_reports_the_verdict(bundle_name, expected_verdict):
    program = Path(sys.executable).with_name("frostproof-check-py")
    bundle_file = CORPUS_DIRECTORY / f"bundles/{bundle_name}.json"
    command = [program, "--manifest", MANIFEST_FILE, bundle_file]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == EXIT_STATUSES[expected_verdict]
    assert result.stdout.startswith(f"verdict: {expected_verdict}\n")
    result = subprocess.run([*command, "--json"], capture_output=True)
    assert json.loads(result.stdout)["verdict"] == expected_verdict


def generate_variations(value, path=""):
    """Yield (description, JSON text) for each single change to `value` or a value inside it."""
    replacements = ["null", "true", "1.0", "-0", "0", "2", "256", str(2**64), '""', "[]", "{}"]
    if isinstance(value, str):
        replacements += ['"\\ud800"', json.dumps({value: None})]
        replacements += map(
            json.dumps,
            [value + "\n", " " + value, "0x" + value, value + "=", value.upper(), "0" * len(value)],
        )
        replacements.append(json.dumps(("1" if value[:1] == "0" else "0") + value[1:]))
    elif isinstance(value, list):
        replacements += map(json.dumps, [value[1:], value[::-1], value + value[:1]])
    elif isinstance(value, dict):
        replacements += map(json.dumps, [{**value, "unknown": None}, list(value.values())])
        for key in value:
            replacements.append(json.dumps({name: value[name] for name in value if name != key}))
            replacements.append(f'{json.dumps(value)[:-1]}, "{key}": {json.dumps(value[key])}}}')
    for replacement in replacements:
        yield f"{path} = {replacement:.50}", replacement

    if isinstance(value, list | dict) and value:
        # Of an array, only the first and the last element are varied.
        for key in value if isinstance(value, dict) else sorted({0, len(value) - 1}):
            template = value.copy()
            template[key] = "PLACEHOLDER"
            template_text = json.dumps(template)
            for description, text in generate_variations(value[key], f"{path}/{key}"):
                yield description, template_text.replace('"PLACEHOLDER"', text)


def add_optional_keys(manifest):
    manifest["requesters"] += [
        {"name": cause, "key": BASE_POINT.hex(), "former_gateway": cause}
        for cause in ["replaced", "stolen"]
    ]
    for collection in ["coordinators", "requesters", "signers", "groups"]:
        manifest[collection][-1]["retired"] = True
    manifest["groups"][-1]["max_payload_bytes"] = 1024


@pytest.mark.parametrize(
    ("bundle_name", "varied_input"),
    [("invalid-share", "bundle"), ("invalid-share", "manifest"), ("equivocation", "bundle")],
)
def test_both_checkers_agree_on_each_variation(tmp_path, bundle_name, varied_input):
    files = {"manifest": MANIFEST_FILE, "bundle": CORPUS_DIRECTORY / f"bundles/{bundle_name}.json"}
    document = json.loads(files[varied_input].read_text())
    if varied_input == "manifest":
        add_optional_keys(document)
    files[varied_input] = tmp_path / "variation.json"
    disagreements, verdicts = [], set()
    for description, text in generate_variations(document):
        files[varied_input].write_text(text)
        verdict = check_files(files["manifest"], files["bundle"]).verdict
        command = [BINARY.with_name("frostproof-check"), "--manifest", *files.values()]
        exit_status = subprocess.run(command, capture_output=True).returncode
        verdicts.add(verdict)
        if exit_status != EXIT_STATUSES[verdict]:
            disagreements.append(f"{description}: Python {verdict}, Rust status {exit_status}")
    assert not disagreements, "\n".join(disagreements)
    # One change to a bundle breaks a hash or a signature, which needs no manifest to detect.
    assert verdicts == set(EXIT_STATUSES) - ({"unchecked"} if varied_input == "bundle" else set())


@pytest.mark.parametrize(
    ("content", "expected_cause"),
    [
        (b" " * (2**24 + 1), "exceeds 16777216 bytes"),
        (b"[" * 10**6, "recursion"),
        (b"\xff", "utf-8"),
    ],
    ids=["too-large", "deeply-nested", "not-utf-8"],
)
def test_unparsable_bundle_is_unreadable(tmp_path, content, expected_cause):
    bundle_file = tmp_path / "bundle.json"
    bundle_file.write_bytes(content)
    report = check_files(MANIFEST_FILE, bundle_file)
    assert report.verdict == "unreadable"
    assert expected_cause in report.details[0]


def read_exclusion_documents():
    bundle_file = CORPUS_DIRECTORY / "bundles/invalid-share.json"
    return json.loads(MANIFEST_FILE.read_text()), json.loads(bundle_file.read_text())


def write_document(path, document):
    path.write_text(json.dumps(document))
    return path


@pytest.mark.parametrize(
    ("field_name", "value", "expected_failure"),
    [
        ("verifying_share", IDENTITY, "is not an element"),
        ("identifier", bytes(32), "is not a non-zero scalar"),
        ("identifier", GROUP_ORDER.to_bytes(32, "little"), "is not a non-zero scalar"),
        ("verifying_share", BASE_POINT, "degree is less than 2"),
    ],
    ids=["identity-share", "zero-identifier", "unreduced-identifier", "constant-polynomial"],
)
def test_invalid_descriptor_is_not_proven(tmp_path, field_name, value, expected_failure):
    manifest, bundle = read_exclusion_documents()
    group = manifest["groups"][0]
    group["group_key"] = BASE_POINT.hex()
    for member in group["members"]:
        member["verifying_share"] = BASE_POINT.hex()
    group["members"][0][field_name] = value.hex()
    manifest_file = write_document(tmp_path / "manifest.json", manifest)
    descriptor_hash = read_manifest(manifest_file).descriptor_hashes[group["id"]]
    bundle["evidence"]["exclusion"]["proof"]["package"]["descriptor_hash"] = descriptor_hash.hex()
    report = check_files(manifest_file, write_document(tmp_path / "bundle.json", bundle))
    assert report.verdict == "not_proven"
    assert expected_failure in report.details[0]


@pytest.mark.parametrize("organization", ["", "a" * 257, "a\x85b", "\u00a0a", "a "], ids=len)
def test_malformed_organization_is_not_proven(organization):
    signer = Signer(name="signer-0", key="0" * 64, organization=organization)
    with pytest.raises(NotProvenError, match="is malformed"):
        _verify_signer(signer)


def test_specification_and_python_checker_have_each_manifest_key_of_the_rust_checker():
    source = (REPOSITORY_DIRECTORY / "crates/protocol/src/manifest/document.rs").read_text()
    expected_keys = set(re.findall(r"^    pub (\w+):", source, re.MULTILINE))
    assert "deployment_id" in expected_keys
    specification = (REPOSITORY_DIRECTORY / "docs/evidence.md").read_text()
    for text in [specification, json.dumps(Manifest.model_json_schema())]:
        assert [key for key in expected_keys if f'"{key}"' not in text] == []


def test_unwritable_output_is_not_reported_as_not_proven():
    bundle_file = CORPUS_DIRECTORY / "bundles/invalid-share.json"
    command = [sys.executable, "-m", "frostproof.checker", "--manifest", MANIFEST_FILE, bundle_file]
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    for destination, expected_status in [(write_descriptor, 0), ("/dev/full", 2)]:
        with open(destination, "wb") as output:
            assert subprocess.run(command, stdout=output).returncode == expected_status


def test_small_manifest_needs_little_memory():
    tracemalloc.start()
    read_manifest(MANIFEST_FILE)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 64 * 2**20
