#!/usr/bin/env python3
"""Check the raw record of a lab run with no code of the lab's history checker.

Run `nodes` on each machine with nodes and `clients` on the load machine, while the cluster is
still up. Then pass all their outputs to `decide`. It needs the package in clients/python.
"""

import argparse
import base64
import collections
import hashlib
import http.client
import json
import multiprocessing
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from lab_payload import build_payload
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from frostproof.checker import check_files

FINGERPRINT_BYTES = 6
# Each look-up waits for a read barrier, so many must be in flight.
LOOKUP_PROCESS_COUNT = 128
LOOKUP_CHUNK_SIZE = 500
MAX_LISTED_VIOLATION_COUNT = 20
# Behaviors that sign an invalid share. No other one justifies an accusation.
CHEATING_BEHAVIORS = {
    "cancelling_share",
    "decoy_proof",
    "hidden_cheater",
    "invalid_share",
    "sequential_colluder",
}
# Key, group, payload size, request id, and the signature or "refused" once there is a result.
Request = tuple[str, str, int, str, str | None]


class Findings:
    """Counts, violations, and the facts that can only be compared across machines."""

    def __init__(self) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self.facts: dict[str, set[str]] = collections.defaultdict(set)
        self.fingerprints: dict[str, set[bytes]] = {"signed": set(), "submitted": set()}

    def check(self, name: str, is_satisfied: bool, subject: object) -> None:
        self.counts[f"checked: {name}"] += 1
        if not is_satisfied:
            self.violations.append(f"{name}: {subject}")

    def merge(self, other: "Findings") -> None:
        self.counts.update(other.counts)
        self.violations += other.violations
        for name, facts in other.facts.items():
            self.facts[name] |= facts
        for name, fingerprints in other.fingerprints.items():
            self.fingerprints[name] |= fingerprints

    def save(self, path: Path) -> None:
        content = {
            "counts": self.counts,
            "violations": self.violations,
            "facts": {name: sorted(facts) for name, facts in self.facts.items()},
            "fingerprints": {
                name: base64.b64encode(b"".join(items)).decode()
                for name, items in self.fingerprints.items()
            },
        }
        path.write_text(json.dumps(content))

    @classmethod
    def load(cls, path: Path) -> "Findings":
        content, findings = json.loads(path.read_text()), cls()
        findings.counts.update(content["counts"])
        findings.violations = content["violations"]
        findings.facts.update({name: set(facts) for name, facts in content["facts"].items()})
        for name, text in content["fingerprints"].items():
            data = base64.b64decode(text)
            offsets = range(0, len(data), FINGERPRINT_BYTES)
            findings.fingerprints[name] = {data[at : at + FINGERPRINT_BYTES] for at in offsets}
        return findings


class Gateway:
    def __init__(self, url: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=60)
        self.headers = {"Authorization": f"Bearer {token}"}

    def get_document(self, path: str) -> Any:
        self.connection.request("GET", path, headers=self.headers)
        return json.loads(self.connection.getresponse().read())

    def list_items(self, path: str) -> Iterator[Any]:
        cursor = ""
        while True:
            page = self.get_document(f"{path}?limit=1000{cursor}")
            yield from page["items"]
            if page["next_cursor"] is None:
                return
            cursor = f"&cursor={page['next_cursor']}"


def read_lines(path: Path) -> Iterator[Any]:
    with path.open() as file:
        yield from map(json.loads, file)


def encode_message(payload: bytes) -> bytes:
    return b"DSSEv1 28 application/vnd.in-toto+json %d %s" % (len(payload), payload)


def compute_fingerprint(group: str, message_hash: str) -> bytes:
    return hashlib.sha256(f"{group} {message_hash}".encode()).digest()[:FINGERPRINT_BYTES]


def compute_payload_fingerprint(group: str, payload: bytes) -> bytes:
    return compute_fingerprint(group, hashlib.sha256(encode_message(payload)).hexdigest())


def audit_nodes(directory: Path) -> Findings:
    findings, records = Findings(), directory / "records"
    behaviors = json.loads((directory / "behaviors.json").read_text())
    malicious_nodes = {entry["node"] for entry in behaviors if entry["behavior"] != "slow"}
    # Shared by the machine's signers, which also reveals generators with a common state.
    first_uses: dict[bytes, int] = {}
    for path in records.glob("*.jsonl"):
        is_honest = path.stem not in malicious_nodes
        findings.counts["signers with envelopes"] += 1
        for envelope in read_lines(path):
            # An adversary may send several envelopes with invented hashes for one real package.
            use = hash((path.stem, envelope["round_id"], is_honest and envelope["package_hash"]))
            for kind in ("hiding_commitment", "binding_commitment"):
                first_use = first_uses.setdefault(bytes.fromhex(envelope[kind][:32]), use)
                findings.check("nonce is used once", first_use == use, (path.stem, envelope[kind]))
            if is_honest:
                fingerprint = compute_fingerprint(envelope["group"], envelope["message_hash"])
                findings.fingerprints["signed"].add(fingerprint)
    for path in records.glob("injections/*.jsonl"):
        for injection in read_lines(path):
            if injection["behavior"] in CHEATING_BEHAVIORS:
                findings.facts["cheaters"].add(f"{injection['group']} {path.stem}")
            elif injection["behavior"] == "equivocate":
                findings.facts["equivocators"].add(path.stem)
    for path in records.glob("cases/*.jsonl"):
        for case in read_lines(path):
            if case["answer"] == "accuse" and path.stem not in malicious_nodes:
                findings.facts["accusations"].add(f"{case['group']} {case['accused']} {path.stem}")
    return findings


def read_requests(directory: Path, gateway: Gateway, findings: Findings) -> list[Request]:
    """Return the acknowledged requests, and those that were stored but whose reply was lost."""
    sent: dict[str, tuple[str, int]] = {}
    ids: dict[str, str] = {}
    results: dict[str, str] = {}
    for event in read_lines(directory / "history.jsonl"):
        if event["event"] == "sent":
            sent[event["key"]] = (event["group"], event["payload_bytes"])
        elif event["event"] == "failed":
            findings.counts["calls without a response"] += 1
        elif event["event"] == "received":
            key, reply = event["key"], event["reply"]
            findings.counts[f"replies with status {reply['status']}"] += 1
            if key in ids:
                findings.check("no 404 after an acknowledgement", reply["status"] != 404, key)
            if "id" in reply:
                findings.check(
                    "one id per key", ids.setdefault(key, reply["id"]) == reply["id"], key
                )
            if reply.get("state") in ("signed", "refused"):
                result = reply.get("signature", "refused")
                findings.check("one result per key", results.setdefault(key, result) == result, key)
    findings.check("one key per id", len(set(ids.values())) == len(ids), "the history")
    findings.counts.update({"keys sent": len(sent), "keys acknowledged": len(ids)})
    for stored in gateway.list_items("/v1/requests"):
        group, payload_bytes = sent.get(stored["idempotency_key"], (None, 0))
        # The keys of `record-calls.py` have the size 0.
        if payload_bytes and group == stored["group"]:
            ids.setdefault(stored["idempotency_key"], stored["id"])
    return [(key, *sent[key], request_id, results.get(key)) for key, request_id in ids.items()]


def audit_requests(url: str, token: str, requests: list[tuple[Request, bytes]]) -> Findings:
    """Look up each request. The gateway's copy of the payload must be the one that was sent."""
    findings, gateway = Findings(), Gateway(url, token)
    for (key, group, payload_bytes, request_id, result), public_key in requests:
        stored = gateway.get_document(f"/v1/requests/{request_id}")
        state = stored.get("state")
        findings.counts[f"requests stored as {state} {stored.get('code', '')}"] += 1
        findings.check("acknowledged request is finished", state in ("signed", "refused"), key)
        is_same = result in (None, stored.get("signature", state))
        findings.check("stored result is the returned one", is_same, key)
        if state == "refused":
            findings.facts["refusals"].add(f"{group} {stored['code']}")
            # Members may have signed it before the refusal, which has no copy of the payload.
            payload = build_payload(key, payload_bytes).encode()
            findings.fingerprints["submitted"].add(compute_payload_fingerprint(group, payload))
        if state != "signed":
            continue
        payload = base64.b64decode(stored["envelope"]["payload"])
        is_same = len(payload) == payload_bytes and json.loads(payload)["subject"][0]["name"] == key
        findings.check("stored payload has the key and size that were sent", is_same, key)
        message = encode_message(payload)
        try:
            VerifyKey(public_key).verify(message, base64.b64decode(stored["signature"]))
            is_valid = True
        except BadSignatureError:
            is_valid = False
        findings.check("signature verifies with libsodium", is_valid, key)
        findings.fingerprints["submitted"].add(compute_payload_fingerprint(group, payload))
    return findings


def hash_state(url: str, token: str) -> str:
    gateway, state_hash = Gateway(url, token), hashlib.sha256()
    for path in ("/v1/requests", "/v1/exclusions", "/v1/equivocations"):
        for item in gateway.list_items(path):
            state_hash.update(repr(item).encode())
    return state_hash.hexdigest()


def audit_bundle(url: str, token: str, evidence_id: str) -> Findings:
    findings, gateway = Findings(), Gateway(url, token)
    with tempfile.TemporaryDirectory() as directory:
        manifest, bundle = Path(directory, "manifest.json"), Path(directory, "bundle.json")
        for path, suffix in ((manifest, "/manifest"), (bundle, "")):
            path.write_text(json.dumps(gateway.get_document(f"/v1/evidence/{evidence_id}{suffix}")))
        verdict = check_files(manifest, bundle).verdict
    findings.check("bundle is proven", verdict == "proven", evidence_id)
    return findings


def read_call_fingerprints(path: Path) -> Iterator[bytes]:
    """Yield the messages that `record-calls.py` submitted with a token that may sign them."""
    for call in read_lines(path) if path.exists() else ():
        if call.get("is_authorized"):
            yield compute_payload_fingerprint(call["group"], call["payload"].encode())


def audit_clients(directory: Path) -> Findings:
    findings, cluster = Findings(), json.loads((directory / "cluster.json").read_text())
    urls, token = cluster["gateway_urls"], cluster["token"]
    public_keys = {group["id"]: bytes.fromhex(group["public_key"]) for group in cluster["groups"]}
    gateway = Gateway(urls[0], token)
    exclusions = list(gateway.list_items("/v1/exclusions"))
    bans = list(gateway.list_items("/v1/equivocations"))
    findings.facts["exclusions"] = {f"{item['group']} {item['member']}" for item in exclusions}
    findings.facts["bans"] = {item["coordinator"] for item in bans}
    findings.fingerprints["submitted"].update(read_call_fingerprints(directory / "calls.jsonl"))
    with multiprocessing.Pool(LOOKUP_PROCESS_COUNT) as pool:
        state_hashes = pool.starmap_async(hash_state, [(url, token) for url in urls], 1)
        evidence = [(urls[0], token, item["evidence_id"]) for item in exclusions + bans]
        bundle_findings = pool.starmap_async(audit_bundle, evidence)
        sent_requests = read_requests(directory, gateway, findings)
        requests = [(request, public_keys[request[1]]) for request in sent_requests]
        chunks = [
            (urls[index % len(urls)], token, requests[offset : offset + LOOKUP_CHUNK_SIZE])
            for index, offset in enumerate(range(0, len(requests), LOOKUP_CHUNK_SIZE))
        ]
        for part in pool.starmap(audit_requests, chunks, 1) + bundle_findings.get():
            findings.merge(part)
        findings.check("gateways hold the same state", len(set(state_hashes.get())) == 1, urls)
    return findings


def decide_promises(paths: list[Path], expected_refusals: list[str]) -> int:
    findings = Findings()
    for path in paths:
        findings.merge(Findings.load(path))
    facts, fingerprints = findings.facts, findings.fingerprints
    findings.check("both kinds of record are present", all(fingerprints.values()), len(paths))
    accuser_counts = collections.Counter(item.rsplit(" ", 1)[0] for item in facts["accusations"])
    for membership in facts["exclusions"]:
        findings.check("excluded member cheated", membership in facts["cheaters"], membership)
    for membership, count in accuser_counts.items():
        findings.check("accused member cheated", membership in facts["cheaters"], membership)
        if count >= 6:
            is_excluded = membership in facts["exclusions"]
            findings.check("member with 6 honest accusers is excluded", is_excluded, membership)
    exclusion_counts = collections.Counter(item.split()[0] for item in facts["exclusions"])
    for refusal in facts["refusals"]:
        group, code = refusal.split()
        is_below_threshold = code == "group_below_threshold" and exclusion_counts[group] >= 6
        is_justified = is_below_threshold or refusal in expected_refusals
        findings.check("refusal has its cause", is_justified, refusal)
    findings.check(
        "bans are the equivocators", facts["bans"] == facts["equivocators"], facts["bans"]
    )
    for fingerprint in fingerprints["signed"]:
        is_submitted = fingerprint in fingerprints["submitted"]
        findings.check("signed message was submitted", is_submitted, fingerprint.hex())
    unpunished = sorted(facts["cheaters"] - facts["exclusions"])
    findings.counts["cheaters not excluded"] = len(unpunished)
    findings.counts.update({name: len(items) for name, items in facts.items()})
    for name, count in sorted(findings.counts.items()):
        print(f"{count:>10}  {name}")
    print("not excluded:", ", ".join(unpunished[:MAX_LISTED_VIOLATION_COUNT]))
    print(f"{len(findings.violations)} violations")
    print("\n".join(findings.violations[:MAX_LISTED_VIOLATION_COUNT]))
    return int(bool(findings.violations))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for name, audit in (("nodes", audit_nodes), ("clients", audit_clients)):
        command = commands.add_parser(name)
        command.add_argument("directory", type=Path)
        command.add_argument("output", type=Path)
        command.set_defaults(
            run=lambda options, audit=audit: audit(options.directory).save(options.output)
        )
    command = commands.add_parser("decide")
    command.add_argument("outputs", type=Path, nargs="+")
    command.add_argument(
        "--refusal", action="append", default=[], metavar="'GROUP CODE'", help="an injected cause"
    )
    command.set_defaults(run=lambda options: decide_promises(options.outputs, options.refusal))
    options = parser.parse_args()
    return int(options.run(options) or 0)


if __name__ == "__main__":
    sys.exit(main())
