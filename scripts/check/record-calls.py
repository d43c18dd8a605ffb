#!/usr/bin/env python3
"""Call a running lab cluster with no code of frostproof's clients, and record every call.

`record` repeats keys across gateways, cancels requests, signs its own authorizations, and uses
revoked, expired and read-only tokens. `snapshot` saves each gateway's state once the cluster is at
rest. `check-calls.py` decides the promises from both files. Both scripts need PyNaCl.
"""

import argparse
import base64
import hashlib
import http.client
import json
import random
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from lab_payload import build_payload
from nacl.signing import SigningKey

KEY_PREFIX = "call-"
PAYLOAD_TYPE = "application/vnd.in-toto+json"
OPTIONAL_FIELDS = {"authorization", "deadline_seconds"}
# Longer than the 5 s after which a gateway without a majority answers 503.
CALL_TIMEOUT_S = 8
RETRY_TIMEOUT_S = 90
RETRY_INTERVAL_S = 0.5
TICK_INTERVAL_S = 0.1
MAX_THREAD_COUNT = 2000
TOKEN_LIFETIME_S = 2
MAX_CLOCK_SKEW_S = 0.5
Call = dict[str, Any]


def send_call(url: str, token: str, method: str, path: str, body: Any, key: str | None) -> Call:
    """Make one call on a new connection. The status is 0 if there is no complete response."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=CALL_TIMEOUT_S)
    headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
    call: Call = {"url": url, "start": time.time()}
    try:
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        call |= {"status": response.status, "reply": json.loads(response.read() or "{}")}
    except (OSError, http.client.HTTPException) as error:
        call |= {"status": 0, "reply": {}, "error": repr(error)}
    finally:
        connection.close()
    return call | {"end": time.time()}


def load_signing_key(path: Path) -> SigningKey:
    return SigningKey(bytes.fromhex(json.loads(path.read_text())["secret_key"]))


def sign_authorization(key: SigningKey, descriptor_hash: str, payload: str) -> Call:
    """Follow "Client-signed authorizations" in docs/api.md."""
    fields = (PAYLOAD_TYPE.encode(), payload.encode())
    statement = b"\0" + b"".join(len(field).to_bytes(4, "little") + field for field in fields)
    statement_hash = hashlib.sha256(b"frostproof/v1/statement\0" + statement).digest()
    message = b"frostproof/v1/authorization\0" + bytes.fromhex(descriptor_hash) + statement_hash
    signature = key.sign(message).signature
    return {"requester_key": bytes(key.verify_key).hex(), "signature": signature.hex()}


class Recorder:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, directory, group_count = options, options.directory, options.group_count
        cluster = json.loads((directory / "cluster.json").read_text())
        self.urls: list[str] = cluster["gateway_urls"]
        self.admin_token = {"id": "admin", "token": cluster["token"]}
        self.groups: list[str] = [group["id"] for group in cluster["groups"][:group_count]]
        self.requester_key = load_signing_key(Path(cluster["client_key_file"]))
        groups = list_items(self.urls[0], cluster["token"], "/v1/groups")
        self.descriptor_hashes = {group["id"]: group["descriptor_hash"] for group in groups}
        self.calls_file = (directory / "calls.jsonl").open("ab", buffering=0)
        self.history_file = (directory / "history.jsonl").open("ab", buffering=0)
        self.pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self.futures: list[Future[Any]] = []
        self.acknowledged_requests: list[tuple[Call, str]] = []
        self.revoked_tokens: list[tuple[Call, str]] = []

    def start_task(self, task: Callable[..., Any], *arguments: Any) -> None:
        self.futures.append(self.pool.submit(task, *arguments))

    def record_call(
        self,
        labels: Call,
        method: str,
        path: str,
        body: Any = None,
        url: str | None = None,
        token: Call | None = None,
    ) -> Call:
        url, token = url or random.choice(self.urls), token or self.admin_token
        call = send_call(url, token["token"], method, path, body, body and labels.get("key"))
        call |= labels | {"token_id": token["id"]}
        self.calls_file.write(json.dumps(call).encode() + b"\n")
        return call

    def create_request(self, group: str | None = None, is_authorized: bool = True) -> Call:
        """Only an authorized request enters the lab's history, so signing another breaks P8."""
        key, group = KEY_PREFIX + uuid.uuid4().hex, group or random.choice(self.groups)
        request = {"key": key, "group": group}
        if is_authorized:
            event = {"event": "sent", "unix_ms": int(time.time() * 1000), "payload_bytes": 0}
            self.history_file.write(json.dumps(event | request).encode() + b"\n")
        return request | {"payload": build_payload(key), "is_authorized": is_authorized}

    def submit_request(
        self, request: Call, operation: str = "submit", wait_s: int = 0, **options: Any
    ) -> Call:
        payload = base64.b64encode(request["payload"].encode()).decode()
        body = {"format": "dsse", "payload_type": PAYLOAD_TYPE, "payload": payload}
        body |= {name: request[name] for name in request.keys() & OPTIONAL_FIELDS}
        path = f"/v1/groups/{request['group']}/requests?wait={wait_s}"
        return self.record_call(request | {"operation": operation}, "POST", path, body, **options)

    def repeat_request(self, request: Call, request_id: str) -> None:
        """Look up, resubmit and misuse an acknowledged key, each on a random gateway."""
        labels = request | {"operation": "get"}
        self.start_task(self.record_call, labels, "GET", f"/v1/requests/{request_id}")
        self.start_task(self.submit_request, request)
        other_request = request | {"payload": "{}", "is_authorized": False}
        self.start_task(self.submit_request, other_request, "reuse_key")

    def broadcast_request(self) -> None:
        """Send one key to all gateways until it is finished, so that no failover rule is timed."""
        request, is_finished = self.create_request(), threading.Event()

        def submit_to_gateway(url: str) -> None:
            if self.submit_request(request, "broadcast", 1, url=url)["status"] in (200, 409):
                is_finished.set()

        deadline, interval_s = time.monotonic() + RETRY_TIMEOUT_S, RETRY_INTERVAL_S
        while not is_finished.is_set() and time.monotonic() < deadline:
            for url in self.urls:
                self.start_task(submit_to_gateway, url)
            is_finished.wait(interval_s)
            interval_s = min(2 * interval_s, 4 * RETRY_INTERVAL_S)

    def submit_and_repeat(self, group: str | None = None) -> None:
        request = self.create_request(group) | random.choice([{}, {"deadline_seconds": 1}])
        if request_id := self.submit_request(request)["reply"].get("id"):
            self.acknowledged_requests.append((request, request_id))
            self.repeat_request(request, request_id)

    def submit_and_cancel(self) -> None:
        request = self.create_request()
        if request_id := self.submit_request(request)["reply"].get("id"):
            # About one round, so that either the cancellation or the signature may commit first.
            time.sleep(random.uniform(0, 0.1))
            labels = request | {"operation": "cancel"}
            self.record_call(labels, "POST", f"/v1/requests/{request_id}/cancel")
            self.acknowledged_requests.append((request, request_id))
            self.repeat_request(request, request_id)

    def use_revoked_token(self, token: Call, group: str, url: str | None = None) -> None:
        self.submit_request(self.create_request(group, False), url=url, token=token)

    def issue_and_revoke_token(self) -> None:
        group, other_group = random.sample(self.groups, 2)
        body = {"name": uuid.uuid4().hex, "groups": [group]}
        call = self.record_call({"operation": "issue"}, "POST", "/v1/tokens", body)
        if call["status"] != 201:
            return
        token = call["reply"]
        self.submit_request(self.create_request(group), token=token)
        self.submit_request(self.create_request(other_group, False), "exceed_scope", token=token)
        labels = {"operation": "revoke", "revoked_id": token["id"]}
        if self.record_call(labels, "DELETE", f"/v1/tokens/{token['id']}")["status"] == 204:
            self.revoked_tokens.append((token, group))
            for url in self.urls:
                self.start_task(self.use_revoked_token, token, group, url)

    def submit_with_authorizations(self) -> None:
        """Submit a client-signed request, and another payload under the same authorization."""
        request = self.create_request()
        descriptor_hash = self.descriptor_hashes[request["group"]]
        authorization = sign_authorization(self.requester_key, descriptor_hash, request["payload"])
        self.submit_request(request | {"authorization": authorization}, "authorize")
        other_request = self.create_request(request["group"], False)
        self.submit_request(other_request | {"authorization": authorization}, "copy_authorization")

    def submit_to_stuck_group(self) -> None:
        if self.options.stuck_group:
            self.submit_and_repeat(self.options.stuck_group)

    def submit_as_unapproved_requester(self) -> None:
        if not self.options.unapproved_requester:
            return
        group, key_path = self.options.unapproved_requester
        request, key = self.create_request(group, False), load_signing_key(Path(key_path))
        authorization = sign_authorization(key, self.descriptor_hashes[group], request["payload"])
        request |= {"authorization": authorization, "is_approved": False, "deadline_seconds": 2}
        self.submit_request(request)

    def use_restricted_token(self) -> None:
        group, is_read_only = random.choice(self.groups), random.choice([False, True])
        body: Call = {"name": uuid.uuid4().hex, "groups": [group]}
        body |= {"read_only": True} if is_read_only else {"expires_in_seconds": TOKEN_LIFETIME_S}
        call = self.record_call({"operation": "issue"}, "POST", "/v1/tokens", body)
        if call["status"] != 201:
            return
        token, request = call["reply"], self.create_request(group, False)
        if is_read_only:
            self.submit_request(request, "use_read_only_token", token=token)
            return
        time.sleep(TOKEN_LIFETIME_S + 2 * MAX_CLOCK_SKEW_S)
        # A gateway whose clock has jumped forward issues a later expiry.
        if time.time() > token["expires_at_unix_ms"] / 1000 + MAX_CLOCK_SKEW_S:
            self.submit_request(request, "use_expired_token", token=token)

    def repeat_earlier_calls(self) -> None:
        """Ask for state that a gateway with an old or empty disk would have forgotten."""
        if self.acknowledged_requests:
            self.repeat_request(*random.choice(self.acknowledged_requests))
        if self.revoked_tokens:
            self.use_revoked_token(*random.choice(self.revoked_tokens))

    def run_workload(self) -> None:
        tick_periods: dict[Callable[[], None], int] = {
            self.broadcast_request: 1,
            self.submit_and_repeat: 1,
            self.repeat_earlier_calls: 1,
            self.submit_and_cancel: 2,
            self.issue_and_revoke_token: 5,
            self.submit_with_authorizations: 5,
            self.use_restricted_token: 5,
            self.submit_to_stuck_group: 10,
            self.submit_as_unapproved_requester: 20,
        }
        time.sleep(max(0, self.options.start_unix_s - time.time()))
        start = time.monotonic()
        for tick in range(int(self.options.duration_s / TICK_INTERVAL_S)):
            time.sleep(max(0, start + tick * TICK_INTERVAL_S - time.monotonic()))
            for task, period in tick_periods.items():
                if tick % period == 0:
                    self.start_task(task)
        while self.futures:
            self.futures.pop().result()


def list_items(url: str, token: str, path: str) -> list[Any]:
    items, query = [], "limit=1000"
    while True:
        call = send_call(url, token, "GET", f"{path}?{query}", None, None)
        if call["status"] != 200:
            raise SystemExit(f"GET {path} failed: {call}")
        items += call["reply"]["items"]
        if call["reply"]["next_cursor"] is None:
            return items
        query = f"limit=1000&cursor={call['reply']['next_cursor']}"


def save_snapshot(directory: Path, token: str | None) -> None:
    cluster = json.loads((directory / "cluster.json").read_text())

    def read_state(url: str) -> dict[str, list[Any]]:
        names = ("requests", "exclusions", "equivocations", "tokens")
        return {name: list_items(url, token or cluster["token"], f"/v1/{name}") for name in names}

    urls = cluster["gateway_urls"]
    with ThreadPoolExecutor() as pool:
        states = list(pool.map(read_state, urls))
    hashes = [hashlib.sha256(json.dumps(state).encode()).hexdigest() for state in states]
    snapshot = {"state": states[0], "hashes": dict(zip(urls, hashes, strict=True))}
    (directory / "snapshot.json").write_text(json.dumps(snapshot))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, dest="command")
    record, snapshot = commands.add_parser("record"), commands.add_parser("snapshot")
    for command in (record, snapshot):
        command.add_argument("directory", type=Path)
    record.add_argument("--duration-s", type=float, required=True)
    record.add_argument("--group-count", type=int, help="use only the first groups")
    record.add_argument("--start-unix-s", type=float, default=0)
    record.add_argument("--stuck-group", help="a further group, for one request a second")
    record.add_argument(
        "--unapproved-requester",
        nargs=2,
        metavar=("GROUP", "KEY_FILE"),
        help="a requester that an edition lists and no member approves",
    )
    snapshot.add_argument("--token", help="the admin token that a restore printed")
    options = parser.parse_args()
    if options.command == "record":
        Recorder(options).run_workload()
    else:
        save_snapshot(options.directory, options.token)


if __name__ == "__main__":
    main()
