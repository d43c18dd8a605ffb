#!/usr/bin/env python3
"""Decide the promises to clients from the files of `record-calls.py`. It needs PyNaCl.

It also decides progress against the declared outages, and lists each gap and each long wait.
The exit status is 1 if a promise is broken, or if `--self-test` has a mutation that passes.
"""

import argparse
import base64
import collections
import itertools
import json
import math
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

MAX_GAP_S = 1
MAX_TIMED_BYTES = 64 * 1024
MAX_LISTED_VIOLATION_COUNT = 3
# No response, or a response that leaves the outcome unknown.
UNKNOWN_STATUSES = (0, 503)
SUBMISSIONS = ("submit", "broadcast", "authorize")
# The expected status and code, by operation.
REJECTIONS = {
    "copy_authorization": (403, "invalid_authorization"),
    "exceed_scope": (403, "forbidden"),
    "use_expired_token": (401, "unauthenticated"),
    "use_read_only_token": (403, "forbidden"),
}
Call = dict[str, Any]
# The Unix times of a request's first call and of its outcome.
Span = tuple[float, float]


def get_outcome(reply: Call) -> str | None:
    """Return the signature or the refusal's code, or None unless the request is finished."""
    field = {"signed": "signature", "refused": "code"}.get(reply.get("state", ""))
    return str(reply[field]) if field else None


def verify_signature(public_key: str, payload: str, signature: str) -> bool:
    message = f"DSSEv1 28 application/vnd.in-toto+json {len(payload)} {payload}".encode()
    try:
        VerifyKey(bytes.fromhex(public_key)).verify(message, base64.b64decode(signature))
    except BadSignatureError:
        return False
    return True


def find_first_end(calls: list[Call], condition: Callable[[Call], object]) -> float:
    return min((float(call["end"]) for call in calls if condition(call["reply"])), default=math.inf)


class Checker:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, directory = options, options.directory
        groups = json.loads((directory / "cluster.json").read_text())["groups"]
        self.public_keys = {group["id"]: group["public_key"] for group in groups}
        snapshot = json.loads((directory / "snapshot.json").read_text())
        self.state, self.state_hashes = snapshot["state"], snapshot["hashes"]
        with (directory / "calls.jsonl").open() as file:
            self.calls: list[Call] = sorted(map(json.loads, file), key=lambda call: call["start"])
        self.calls_by_key: dict[str, list[Call]] = collections.defaultdict(list)
        for call in self.calls:
            if "key" in call:
                self.calls_by_key[call["key"]].append(call)
        self.origin: float = self.calls[0]["start"]
        self.load_spans = read_load_spans(directory / "history.jsonl", options.untimed_group)
        # The backup holds every outcome that a client had received by this time.
        self.min_backup_unix_s = math.inf
        self.check_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[object]] = collections.defaultdict(list)

    def check_rule(self, rule: str, is_satisfied: bool, subject: object) -> None:
        self.check_counts[rule] += 1
        if not is_satisfied:
            self.violations[rule].append(subject)

    def count_violations(self) -> collections.Counter[str]:
        return collections.Counter({rule: len(items) for rule, items in self.violations.items()})

    def check_replies(self, calls: list[Call]) -> None:
        """Check the calls of one key against each other, in real-time order."""
        key, replies = calls[0]["key"], [call["reply"] for call in calls]
        acknowledged_at = find_first_end(calls, lambda reply: "id" in reply)
        finished_at = find_first_end(calls, get_outcome)
        ids = {reply["id"] for reply in replies if "id" in reply}
        self.check_rule("one id per key", len(ids) <= 1, key)
        outcomes = set(map(get_outcome, replies)) - {None}
        self.check_rule("one outcome per key", len(outcomes) <= 1, key)
        for reply in {get_outcome(reply): reply for reply in replies}.values():
            self.check_outcome(calls, reply)
        if calls[0]["operation"] == "broadcast":
            self.check_rule("retried request finishes", finished_at < math.inf, key)
        for call in calls:
            if call["status"] in UNKNOWN_STATUSES or call["start"] < acknowledged_at:
                continue
            if call["operation"] == "reuse_key":
                self.check_rule("reused key gets 422", call["status"] == 422, call)
                continue
            self.check_rule("acknowledged request is found", "id" in call["reply"], call)
            if call["start"] > finished_at or call["operation"] == "cancel":
                self.check_rule("outcome is final", get_outcome(call["reply"]) is not None, call)

    def check_outcome(self, calls: list[Call], reply: Call) -> None:
        first = calls[0]
        if reply.get("state") == "signed":
            public_key = self.public_keys[first["group"]]
            is_valid = verify_signature(public_key, first["payload"], reply["signature"])
            self.check_rule("signature verifies", is_valid, reply)
            self.check_rule("signed request was authorized", first["is_authorized"], reply)
            if group := self.options.declining_group:
                self.check_rule("declined request is not signed", first["group"] != group, reply)
        elif reply.get("state") == "refused":
            exclusions = self.state["exclusions"]
            exclusion_count = sum(item["group"] == first["group"] for item in exclusions)
            age_s = (reply["finished_at_unix_ms"] - reply["accepted_at_unix_ms"]) / 1000
            causes = {
                "cancelled": any(call["operation"] == "cancel" for call in calls),
                "deadline_exceeded": age_s >= first.get("deadline_seconds", math.inf),
                "group_below_threshold": exclusion_count >= 6,
                "group_retired": first["group"] == self.options.retired_group,
                "policy_declined": first["group"] == self.options.declining_group,
                "restored": self.may_be_pending_in_backup(calls, reply),
            }
            self.check_rule("refusal has its cause", causes.get(reply["code"], False), reply)

    def may_be_pending_in_backup(self, calls: list[Call], reply: Call) -> bool:
        """All calls precede the restore, so only the snapshot can show its refusal."""
        return (
            math.isfinite(self.min_backup_unix_s)
            and all(call["reply"] is not reply for call in calls)
            and find_first_end(calls, get_outcome) >= self.min_backup_unix_s
        )

    def check_stored_request(self, calls: list[Call], stored: Call | None) -> None:
        key = calls[0]["key"]
        statuses = [call["status"] for call in calls if call["operation"] in SUBMISSIONS]
        # Gateways accept a listed requester, even one that the members have not approved.
        is_acceptable = calls[0]["is_authorized"] or calls[0].get("is_approved") is False
        if all(status in (401, 403, 429) for status in statuses) or not is_acceptable:
            self.check_rule("rejected request is not stored", stored is None, key)
        for call in calls:
            reply = call["reply"]
            if "id" in reply and call["end"] < self.options.backup_unix_s:
                is_stored = stored is not None and stored["id"] == reply["id"]
                self.check_rule("acknowledged request is stored", is_stored, call)
                is_same = get_outcome(reply) in (None, get_outcome(stored or {}))
                self.check_rule("returned outcome is stored", is_same, call)
        if stored:
            self.check_outcome(calls, stored)

    def check_tokens(self, stored_ids: set[str]) -> None:
        revocations = {call["revoked_id"]: call for call in self.calls if "revoked_id" in call}
        for token_id, call in revocations.items():
            if call["status"] == 204:
                self.check_rule("revoked token is not stored", token_id not in stored_ids, call)
        for call in self.calls:
            status, revocation = call["status"], revocations.get(call["token_id"])
            if status in UNKNOWN_STATUSES:
                continue
            self.check_rule("no internal error", status < 500, call)
            if rejection := REJECTIONS.get(call["operation"]):
                is_rejected = (status, call["reply"].get("code")) == rejection
                self.check_rule(f"{call['operation']} is rejected", is_rejected, call)
            elif revocation is None or call["end"] < revocation["start"]:
                self.check_rule("valid token is accepted", status != 401, call)
            elif revocation["status"] == 204 and call["start"] > revocation["end"]:
                self.check_rule("revoked token gets 401", status == 401, call)
            if call["operation"] == "authorize" and status != 429:
                self.check_rule("authorization is accepted", "id" in call["reply"], call)

    def check_progress(self, spans: list[Span]) -> None:
        """An outage that begins before a request's deadline postpones that deadline."""
        for span in spans:
            start_s, end_s = (unix_s - self.origin for unix_s in span)
            deadline_s = start_s + self.options.max_wait_s
            for outage_start_s, outage_end_s in sorted(self.options.outage):
                if outage_start_s < deadline_s:
                    deadline_s = max(deadline_s, outage_end_s + self.options.max_recovery_s)
            self.check_rule("request finishes in time", end_s <= deadline_s, (start_s, end_s))

    def check_promises(self) -> None:
        self.check_counts.clear()
        self.violations.clear()
        state, is_same = self.state, len(set(self.state_hashes.values())) == 1
        self.check_rule("gateways hold the same state", is_same, self.state_hashes)
        stored = {request["idempotency_key"]: request for request in state["requests"]}
        for request in state["requests"]:
            is_unique = stored[request["idempotency_key"]] is request
            self.check_rule("key is stored once", is_unique, request)
            self.check_rule("stored request is finished", request["state"] != "pending", request)
        # A backup is a prefix of the log, so it ends after the first call of each request in it.
        starts = [calls[0]["start"] for key, calls in self.calls_by_key.items() if key in stored]
        self.min_backup_unix_s = max([self.options.backup_unix_s, *starts])
        for key, calls in self.calls_by_key.items():
            self.check_replies(calls)
            self.check_stored_request(calls, stored.get(key))
        self.check_tokens({token["id"] for token in state["tokens"]})
        if self.options.backup_unix_s == math.inf:
            self.check_progress(list_broadcast_spans(self) + self.load_spans)


def run_self_test(checker: Checker) -> bool:
    """Falsify one item of the real record at a time, and return whether every rule then fails."""

    def find_call(operation: str, status: int) -> Call:
        calls = reversed(checker.calls)
        return next(c for c in calls if (c["operation"], c["status"]) == (operation, status))

    state = checker.state
    stored = {request["idempotency_key"]: request for request in state["requests"]}
    signed, cancelled = find_call("broadcast", 200), find_call("cancel", 409)
    rejected, stored_request = find_call("submit", 401), stored[signed["key"]]
    first_signed = next(c for c in checker.calls if c["reply"].get("state") == "signed")
    restoration = {"state": "refused", "code": "restored", "backup_unix_s": checker.origin}
    mutations: list[tuple[list[Call], Call]] = [
        ([stored[first_signed["key"]], vars(checker.options)], restoration),
        ([signed["reply"]], {"signature": find_call("get", 200)["reply"]["signature"]}),
        ([signed["reply"]], {"id": cancelled["reply"]["id"]}),
        (checker.calls_by_key[signed["key"]], {"status": 503, "reply": {}}),
        ([cancelled["reply"]], {"state": "pending"}),
        ([cancelled["reply"]], {"code": "deadline_exceeded"}),
        ([find_call("get", 200)], {"status": 404, "reply": {}}),
        ([find_call("reuse_key", 422)], {"status": 500}),
        *(([find_call(name, status)], {"status": 202}) for name, (status, _) in REJECTIONS.items()),
        ([find_call("authorize", 202)], {"status": 401, "reply": {}}),
        (checker.calls_by_key[signed["key"]], {"end": signed["end"] + 3600}),
        ([rejected], {"status": 202}),
        ([stored_request], {"idempotency_key": rejected["key"]}),
        ([stored_request], {"idempotency_key": cancelled["key"]}),
        ([stored_request], {"state": "pending"}),
        (checker.calls_by_key[signed["key"]], {"is_authorized": False, "is_approved": False}),
        ([checker.state_hashes], {next(iter(checker.state_hashes)): ""}),
        ([state["tokens"][0]], {"id": rejected["token_id"]}),
    ]
    if group := checker.options.declining_group:
        mutations.append((checker.calls_by_key[signed["key"]], {"group": group}))
    unbroken_rules, detected_count = set(checker.check_counts), 0
    real_counts = checker.count_violations()
    for items, change in mutations:
        originals = [item.copy() for item in items]
        for item in items:
            item.update(change)
        checker.check_promises()
        added_counts = checker.count_violations() - real_counts
        detected_count += bool(added_counts)
        unbroken_rules -= set(added_counts)
        for item, original in zip(items, originals, strict=True):
            item.update(original)
    print(f"self-test: {detected_count} of {len(mutations)} mutations detected")
    print(f"self-test: rules that no mutation broke: {sorted(unbroken_rules)}")
    return detected_count == len(mutations) and not unbroken_rules


def list_broadcast_spans(checker: Checker) -> list[Span]:
    return [
        (calls[0]["start"], find_first_end(calls, get_outcome))
        for calls in checker.calls_by_key.values()
        if calls[0]["operation"] == "broadcast"
        and calls[0]["group"] not in checker.options.untimed_group
    ]


def read_load_spans(path: Path, untimed_groups: list[str]) -> list[Span]:
    """Return the spans of the load generator's requests, except for large payloads."""
    starts: dict[str, float] = {}
    ends: dict[str, float] = {}
    with path.open() as file:
        for event in map(json.loads, file):
            key, unix_s = event.get("key"), event["unix_ms"] / 1000
            if event["event"] == "sent":
                # The keys of `record-calls.py` have the size 0.
                is_small = 0 < event["payload_bytes"] <= MAX_TIMED_BYTES
                if is_small and event["group"] not in untimed_groups:
                    starts.setdefault(key, unix_s)
            elif key in starts and get_outcome(event.get("reply", {})):
                ends.setdefault(key, unix_s)
    return sorted((start, ends.get(key, math.inf)) for key, start in starts.items())


def print_progress(title: str, spans: list[Span], origin: float) -> None:
    spans = [(start - origin, end - origin) for start, end in spans if start >= origin]
    print(f"{title}: {len(spans)} requests")
    for previous, end in itertools.pairwise(sorted([0, *(end for _, end in spans)])):
        if end - previous > MAX_GAP_S:
            print(f"gap: no signature for {end - previous:.1f} s from {previous:.1f} s")
    intervals: list[list[Span]] = []
    latest_end = -math.inf
    for start, end in spans:
        if end - start > MAX_GAP_S:
            if start > latest_end:
                intervals.append([])
            latest_end = max(latest_end, end)
            intervals[-1].append((start, end))
    for interval in intervals:
        print(
            f"wait: {len(interval)} requests sent from {interval[0][0]:.1f} to "
            f"{interval[-1][0]:.1f} s took up to {max(b - a for a, b in interval):.1f} s, "
            f"until {max(end for _, end in interval):.1f} s"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--self-test", action="store_true", help="show that each rule can fail")
    parser.add_argument(
        "--backup-unix-s", type=float, default=math.inf, help="when the restored backup started"
    )
    parser.add_argument("--untimed-group", action="append", default=[], help="such as a stuck one")
    parser.add_argument("--declining-group", help="a group whose members' policies allow nothing")
    parser.add_argument("--retired-group", help="a group that an edition retired during the run")
    parser.add_argument(
        "--outage",
        action="append",
        default=[],
        nargs=2,
        type=float,
        metavar=("START_S", "END_S"),
        help="seconds after the first call in which some group lacked a majority of gateways, "
        "a coordinator or t members",
    )
    parser.add_argument("--max-wait-s", type=float, default=3, help="the limit outside outages")
    parser.add_argument("--max-recovery-s", type=float, default=10, help="the limit after one")
    options = parser.parse_args()
    checker = Checker(options)
    checker.check_promises()
    counts = collections.Counter(
        f"status {call['status']} {call['reply'].get('code', '')}" for call in checker.calls
    )
    for name, count in sorted(counts.items()) + sorted(checker.check_counts.items()):
        print(f"{count:>10}  {name}")
    if options.backup_unix_s == math.inf:
        print_progress("sent to all gateways", list_broadcast_spans(checker), checker.origin)
        print_progress("sent by the load generator", checker.load_spans, checker.origin)
    for rule, subjects in checker.violations.items():
        print(f"BROKEN {len(subjects)} times: {rule}: {subjects[:MAX_LISTED_VIOLATION_COUNT]}")
    print(f"{len(checker.calls)} calls, {sum(map(len, checker.violations.values()))} violations")
    is_broken = bool(checker.violations)
    return int((options.self_test and not run_self_test(checker)) or is_broken)


if __name__ == "__main__":
    sys.exit(main())
