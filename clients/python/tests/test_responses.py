"""Responses that a real gateway does not produce on demand, from a scripted loopback server."""

import base64
import hashlib
import json
import select
import socket
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from frostproof import (
    Client,
    ClientTimeoutError,
    IdTokenError,
    IncompleteListError,
    InvalidResponseError,
    InvalidSignatureError,
    RawStatement,
    RejectedError,
    SignRequest,
)
from frostproof._gateways import Gateways
from frostproof._pipeline import Pipeline

GROUP_KEY = Ed25519PrivateKey.generate()
REQUEST = SignRequest("group-0", RawStatement(b"release"))
LARGE_REQUEST = SignRequest("group-0", RawStatement(bytes(2**20)), REQUEST.idempotency_key)


def create_signed_response(signature=None, **fields):
    signature = GROUP_KEY.sign(b"release") if signature is None else signature
    result = {
        "id": "0" * 32,
        "group": "group-0",
        "idempotency_key": REQUEST.idempotency_key,
        "state": "signed",
        "priority": "normal",
        "accepted_at_unix_ms": 1,
        "deadline_unix_ms": 2,
        "signature": base64.b64encode(signature).decode(),
    }
    return 200, {}, {"results": [result | fields]}


def create_problem(status):
    return {"status": status, "code": "scripted", "detail": ""}


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path != "/readyz":
            if "wait=" not in self.path:
                self.server.poll_barrier.wait()
            return self.do_POST()
        self.send_response(next(self.server.first_probe_statuses, self.server.readiness_status))
        self.send_header("frostproof-leader-round-trip-ms", self.server.leader_round_trip_ms)
        self.end_headers()

    def do_DELETE(self):
        self.do_POST()

    def do_POST(self):
        time.sleep(self.server.read_delay_seconds)
        request_body = json.loads(
            self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null"
        )
        self.server.calls.append((time.monotonic(), request_body))
        self.server.call_headers.append(self.headers)
        response = self.server.responses_by_path.get(self.path) or self.server.responses.pop(0)
        status, headers, body = response(request_body) if callable(response) else response
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@pytest.fixture
def start_server():
    with ExitStack() as exit_stack:

        def start_scripted_server(*responses, server_class=HTTPServer):
            server = exit_stack.enter_context(server_class(("127.0.0.1", 0), ScriptedHandler))
            server.responses, server.calls = list(responses), []
            server.responses_by_path, server.call_headers = {}, []
            # A server that is not ready gets no hedge, so timing does not change the calls.
            server.readiness_status = 503
            server.first_probe_statuses = iter([])
            server.read_delay_seconds = server.leader_round_trip_ms = 0
            server.poll_barrier = threading.Barrier(1)
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            exit_stack.callback(server.shutdown)
            return server

        yield start_scripted_server


@pytest.fixture
def long_probe_timeout(monkeypatch):
    """A late probe rightly moves a call, so a test that counts calls must not depend on one."""
    monkeypatch.setattr("frostproof._health._SILENCE_TIMEOUT_SECONDS", 60)


def sign_request(*servers, request=REQUEST, response_timeout_seconds=60):
    urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
    pinned_keys = {"group-0": GROUP_KEY.public_key().public_bytes_raw()}
    with Client(
        urls, "token", pinned_keys=pinned_keys, response_timeout_seconds=response_timeout_seconds
    ) as client:
        return client.sign_request(request, timeout_seconds=60)


@pytest.mark.parametrize(
    ("status", "body"), [(429, create_problem(429)), (200, {"results": [create_problem(429)]})]
)
@pytest.mark.usefixtures("long_probe_timeout")
def test_retry_after_delays_the_retry_on_the_same_gateway(start_server, status, body):
    server = start_server((status, {"Retry-After": "2"}, body), create_signed_response())
    other_server = start_server()
    sign_request(server, other_server)
    (first_time, first_body), (second_time, second_body) = server.calls
    assert second_time - first_time >= 2
    assert second_body == first_body
    assert other_server.calls == []


@pytest.mark.parametrize(
    ("status", "body"),
    [(503, create_problem(503)), (502, "error page"), (200, {"results": [create_problem(503)]})],
)
@pytest.mark.usefixtures("long_probe_timeout")
def test_server_error_fails_over_with_the_same_idempotency_key(start_server, status, body):
    servers = [start_server((status, {}, body)), start_server(create_signed_response())]
    sign_request(*servers)
    for server in servers:
        [(_, request_body)] = server.calls
        assert request_body["requests"][0]["idempotency_key"] == REQUEST.idempotency_key


def test_unavailable_item_goes_to_another_gateway_before_its_retry_after(start_server):
    response = 200, {"Retry-After": "3600"}, {"results": [create_problem(503)]}
    servers = [start_server(response), start_server(create_signed_response())]
    servers[0].readiness_status = servers[1].readiness_status = 503
    sign_request(*servers)


@pytest.mark.parametrize("first_probe_statuses", [[], [503]], ids=["ready", "election"])
def test_call_is_hedged_past_a_silent_gateway(start_server, first_probe_statuses):
    server = start_server(create_signed_response())
    server.first_probe_statuses = iter(first_probe_statuses)
    server.readiness_status = 200
    # Without a hedge, the silent gateway would hold the call until its deadline.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sign_request(SimpleNamespace(server_port=listener.getsockname()[1]), server)
    assert len(server.calls) == 1


def test_call_that_is_not_idempotent_is_not_hedged(start_server):
    server = start_server()
    server.readiness_status = 200
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ports = [listener.getsockname()[1], server.server_port]
        urls = [f"http://127.0.0.1:{port}" for port in ports]
        with (
            Client(urls, "token", lookup_timeout_seconds=1) as client,
            pytest.raises(ClientTimeoutError),
        ):
            client.issue_token("pipeline", None)
    assert server.calls == []


@pytest.mark.parametrize("signature", [GROUP_KEY.sign(b"other"), b"", bytes(63)], ids=len)
def test_invalid_signature_is_not_returned(start_server, signature):
    with pytest.raises(InvalidSignatureError):
        sign_request(start_server(create_signed_response(signature)))


@pytest.mark.parametrize("body", ["text", {"results": []}, {"results": [{"state": "signed"}]}])
def test_malformed_body_is_an_error(start_server, body):
    with pytest.raises(InvalidResponseError):
        sign_request(start_server((200, {}, body)))


def test_token_is_not_sent_to_a_proxy_without_tls(start_server, monkeypatch):
    proxy = start_server(create_signed_response())
    monkeypatch.setenv("no_proxy", "")
    monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{proxy.server_port}")
    sign_request(start_server(create_signed_response()))
    assert proxy.calls == []


@pytest.mark.parametrize(
    "fields", [{"group": "group-1"}, {"idempotency_key": "other"}, {"idempotency_key": None}]
)
def test_acknowledgement_of_another_request_is_an_error(start_server, fields):
    server = start_server(create_signed_response(**fields))
    client = Client(f"http://127.0.0.1:{server.server_port}", response_timeout_seconds=60)
    with client, pytest.raises(InvalidResponseError):
        client.submit_request(REQUEST)


def test_cancellation_of_another_request_is_an_error(start_server):
    server = start_server((200, {}, create_signed_response()[2]["results"][0]))
    with create_scripted_client(server) as client, pytest.raises(InvalidResponseError):
        client.cancel_request("1" * 32)


def create_scripted_client(server):
    url = f"http://127.0.0.1:{server.server_port}"
    return Client(url, lookup_timeout_seconds=60, response_timeout_seconds=60)


def test_cancellation_names_the_time_of_acceptance(start_server):
    response = (200, {}, create_signed_response(accepted_at_unix_ms=1234)[2]["results"][0])
    server = start_server(response, response)
    with create_scripted_client(server) as client:
        client.cancel_request("0" * 32)
    assert server.call_headers[1]["If-Accepted-At"] == "1234"


def test_attempts_to_issue_a_token_share_its_hash_unless_the_gateway_generates_it(start_server):
    body = {"id": "a", "name": "ci", "admin": False}
    server = start_server(
        (502, {}, create_problem(502)), (201, {}, body), (201, {}, body | {"token": "generated"})
    )
    with create_scripted_client(server) as client:
        token_hash = hashlib.sha256(client.issue_token("ci", None).token.encode()).hexdigest()
        assert [headers["Token-Hash"] for headers in server.call_headers] == [token_hash] * 2
        assert client.issue_token("ci", None).token == "generated"


def test_upload_may_outlast_the_response_timeout(start_server):
    signed_response = create_signed_response(GROUP_KEY.sign(LARGE_REQUEST.statement.payload))
    server = start_server(signed_response, *[(400, {}, create_problem(400))] * 10)
    server.read_delay_seconds = 4
    sign_request(server, request=LARGE_REQUEST, response_timeout_seconds=1)


def test_batch_polls_large_requests_by_id(start_server):
    signature = GROUP_KEY.sign(LARGE_REQUEST.statement.payload)
    [signed] = create_signed_response(signature)[2]["results"]
    pending = signed | {"state": "pending"}
    server = start_server((200, {}, {"results": [pending] * 2}), *[(200, {}, signed)] * 2)
    url = f"http://127.0.0.1:{server.server_port}"
    pinned_keys = {"group-0": GROUP_KEY.public_key().public_bytes_raw()}
    with Client(url, pinned_keys=pinned_keys, response_timeout_seconds=60) as client:
        results = client.sign_batch([LARGE_REQUEST] * 2)
    assert [body is None for _, body in server.calls] == [False, True, True]
    assert [result.signature for result in results] == [signature] * 2


def test_third_gateway_is_reached_although_the_penalties_of_two_expire(start_server, monkeypatch):
    monkeypatch.setattr("frostproof._health._PENALTY_SECONDS", 0)
    monkeypatch.setattr("frostproof._batch._MIN_POLL_INTERVAL_SECONDS", 0.5)
    unavailable = [(200, {"Retry-After": "1"}, {"results": [create_problem(503)]})] * 5
    servers = [start_server(*unavailable, (400, {}, create_problem(400))) for _ in range(2)]
    servers.append(start_server(*[create_signed_response()] * 10))
    for server in servers:
        server.readiness_status = 200
    sign_request(*servers)


def test_revocation_whose_response_was_lost_succeeds_only_for_a_token_that_existed(start_server):
    token_list = 200, {}, {"items": [{"id": "listed", "name": "ci", "admin": False}]}
    not_found = 404, {}, create_problem(404) | {"code": "token_not_found"}
    server = start_server(*[token_list, (502, {}, "error page"), not_found] * 2)
    url = f"http://127.0.0.1:{server.server_port}"
    with Client(url, lookup_timeout_seconds=60, response_timeout_seconds=60) as client:
        client.revoke_token("listed")
        assert len(server.calls) == 3
        with pytest.raises(RejectedError, match="token_not_found"):
            client.revoke_token("mistyped")


@pytest.mark.parametrize("is_batch_item", [False, True])
def test_rejected_poll_leaves_the_outcome_unknown_and_names_the_request(
    start_server, is_batch_item
):
    [pending] = create_signed_response(state="pending")[2]["results"]
    problem = create_problem(401)
    rejection = (200, {}, {"results": [problem] * 2}) if is_batch_item else (401, {}, problem)
    server = start_server((200, {}, {"results": [pending] * 2}), rejection)
    url = f"http://127.0.0.1:{server.server_port}"
    with Client(url, pinned_keys={"group-0": bytes(32)}, response_timeout_seconds=60) as client:
        error, _ = client.sign_batch([REQUEST] * 2)
    assert isinstance(error, ClientTimeoutError)
    assert error.request_id == pending["id"]


@pytest.mark.usefixtures("long_probe_timeout")
def test_gateway_that_cannot_authorize_is_left_for_one_that_can(start_server):
    problem = create_problem(403) | {"code": "authorization_required"}
    unlisted_server = start_server(*[(200, {}, {"results": [problem]})] * 10)
    sign_request(unlisted_server, start_server(create_signed_response()))
    with pytest.raises(RejectedError, match="authorization_required"):
        sign_request(unlisted_server, unlisted_server)


def test_batch_polls_large_requests_concurrently(start_server):
    signature = GROUP_KEY.sign(LARGE_REQUEST.statement.payload)
    [signed] = create_signed_response(signature)[2]["results"]
    acknowledgement = 200, {}, {"results": [signed | {"state": "pending"}] * 3}
    server = start_server(
        acknowledgement, *[(200, {}, signed)] * 3, server_class=ThreadingHTTPServer
    )
    server.poll_barrier = threading.Barrier(2, timeout=60)
    url = f"http://127.0.0.1:{server.server_port}"
    pinned_keys = {"group-0": GROUP_KEY.public_key().public_bytes_raw()}
    with Client(url, pinned_keys=pinned_keys, response_timeout_seconds=60) as client:
        results = client.sign_batch([LARGE_REQUEST] * 3, timeout_seconds=60)
    assert [result.signature for result in results] == [signature] * 3


def test_upload_leaves_a_silent_gateway_after_the_hedges_are_spent(start_server, monkeypatch):
    monkeypatch.setattr("frostproof._health._INITIAL_HEDGE_COUNT", 0)
    server = start_server(create_signed_response(GROUP_KEY.sign(LARGE_REQUEST.statement.payload)))
    server.readiness_status = 200
    with socket.create_server(("127.0.0.1", 0)) as listener:

        def answer_after_upload_starts():
            # The first answer selects the upload's gateway, which accepts no further connection.
            with listener.accept()[0] as probe:
                probe.recv(4096)
                probe.sendall(b"HTTP/1.0 200 OK\r\n\r\n")
            select.select([listener], [], [], 60)
            yield 200

        server.first_probe_statuses = answer_after_upload_starts()
        silent_server = SimpleNamespace(server_port=listener.getsockname()[1])
        sign_request(silent_server, server, request=LARGE_REQUEST, response_timeout_seconds=2)


def test_upload_of_a_new_client_goes_only_to_the_first_gateway_that_is_ready(start_server):
    response = create_signed_response(GROUP_KEY.sign(LARGE_REQUEST.statement.payload))
    servers = [start_server(response, server_class=ThreadingHTTPServer) for _ in range(3)]
    is_finished = threading.Event()
    for server in servers[:2]:
        server.first_probe_statuses = iter(is_finished.wait, True)
    servers[2].readiness_status = 200
    try:
        sign_request(*servers, request=LARGE_REQUEST)
    finally:
        is_finished.set()
    assert [len(server.calls) for server in servers] == [0, 0, 1]


def test_call_leaves_a_lost_gateway_for_one_that_has_no_leader_yet(start_server):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        silent_server = SimpleNamespace(server_port=listener.getsockname()[1])
        sign_request(silent_server, start_server(create_signed_response()))


def test_retry_after_of_a_503_ends_once_the_gateway_is_ready(start_server):
    unavailable = 503, {"Retry-After": "3600"}, create_problem(503)
    servers = [start_server(unavailable, create_signed_response()) for _ in range(2)]
    for server in servers:
        server.first_probe_statuses, server.readiness_status = iter([503] * 5), 200
    sign_request(*servers)


def test_calls_go_to_the_gateway_with_the_shortest_path_to_the_leader(start_server):
    servers = [start_server(*[create_signed_response()] * 1000) for _ in range(2)]
    servers[0].leader_round_trip_ms = 60_000
    for server in servers:
        server.readiness_status = 200
    urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
    with Client(urls, pinned_keys={"group-0": GROUP_KEY.public_key().public_bytes_raw()}) as client:
        for _ in range(500):
            client.sign_request(REQUEST)
    assert len(servers[1].calls) > len(servers[0].calls)


def test_waiting_call_leaves_a_gateway_that_is_far_from_the_leader(start_server):
    class HeldResponses(list):
        def pop(self, index):
            near_server.readiness_status = 200
            is_finished.wait()
            return 503, {}, create_problem(503)

    is_finished = threading.Event()
    far_server, near_server = (
        start_server(create_signed_response(), server_class=ThreadingHTTPServer) for _ in range(2)
    )
    far_server.responses, far_server.readiness_status = HeldResponses(), 200
    far_server.leader_round_trip_ms = 60_000
    try:
        sign_request(far_server, near_server)
    finally:
        is_finished.set()
    assert len(far_server.calls) == len(near_server.calls) == 1


@pytest.mark.usefixtures("long_probe_timeout")
def test_authorization_required_is_not_final_before_every_gateway_has_returned_it(start_server):
    problem = create_problem(403) | {"code": "authorization_required"}
    unlisted_server = start_server(*[(200, {}, {"results": [problem]})] * 10)
    unavailable = [(200, {}, {"results": [create_problem(503)]})] * 3
    sign_request(unlisted_server, start_server(*unavailable, create_signed_response()))


@pytest.mark.parametrize(
    ("first_response", "second_status", "expected_error"),
    [
        ((502, {}, "error page"), 401, ClientTimeoutError),
        ((200, {"Content-Length": "100"}, "truncated"), 401, ClientTimeoutError),
        ((200, {}, {"results": [create_problem(503)]}), 401, ClientTimeoutError),
        ((200, {}, {"results": [create_problem(429)]}), 401, RejectedError),
        ((502, {}, "error page"), 422, RejectedError),
    ],
)
def test_rejection_is_not_final_if_an_earlier_attempt_may_have_stored_the_request(
    start_server, first_response, second_status, expected_error
):
    with pytest.raises(expected_error, match=f"status {second_status}"):
        sign_request(
            start_server(first_response, (second_status, {}, create_problem(second_status)))
        )


@pytest.mark.parametrize("is_listening", [False, True])
def test_rejection_is_final_only_if_the_other_gateway_got_no_call(start_server, is_listening):
    server = start_server(*[(401, {}, create_problem(401))] * 10)
    server.readiness_status = 200
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        if is_listening:
            listener.listen()
        first_server = SimpleNamespace(server_port=listener.getsockname()[1])
        with pytest.raises(ClientTimeoutError if is_listening else RejectedError, match="401"):
            sign_request(first_server, server, response_timeout_seconds=1 if is_listening else 60)


def test_failing_key_lookup_delays_no_other_group_of_a_batch(start_server):
    group = dict.fromkeys(["id", "key_id", "descriptor_hash"], "")
    group |= {name: [] for name in ["formats", "members", "exclusions"]}
    group |= {"threshold": 2, "public_key": "0" * 64, "spare_member_count": 1, "retired": False}
    server = start_server((200, {}, {"results": [create_problem(422)]}))
    server.responses_by_path = {
        "/v1/groups/group-0": (503, {"Retry-After": "3600"}, create_problem(503)),
        "/v1/groups/group-1": (200, {}, group),
    }
    with Client(f"http://127.0.0.1:{server.server_port}", response_timeout_seconds=60) as client:
        lookup_error, submission_error = client.sign_batch(
            [REQUEST, SignRequest("group-1", REQUEST.statement)], timeout_seconds=10
        )
    assert isinstance(lookup_error, ClientTimeoutError)
    assert isinstance(submission_error, RejectedError)
    [submission] = [body for _, body in server.calls if body]
    assert [request["group"] for request in submission["requests"]] == ["group-1"]


def test_lost_probe_causes_no_hedge_of_an_upload(start_server):
    request = SignRequest("group-0", RawStatement(bytes(2**23)), REQUEST.idempotency_key)
    response = create_signed_response(GROUP_KEY.sign(request.statement.payload))
    server, other_server = [
        start_server(response, server_class=ThreadingHTTPServer) for _ in range(2)
    ]
    server.readiness_status, server.read_delay_seconds = 200, 4

    def fail_probes_briefly():
        yield 200
        has_upload_started.set()
        yield from [200] * 2
        other_server.readiness_status, ends_at = 200, time.monotonic() + 2.5
        while time.monotonic() < ends_at:
            yield 503

    # The first answer selects the upload's gateway.
    has_upload_started = threading.Event()
    server.first_probe_statuses = fail_probes_briefly()
    other_server.first_probe_statuses = iter(has_upload_started.wait, True)
    sign_request(server, other_server, request=request)
    assert not other_server.calls


def test_acknowledged_request_is_polled_before_the_remaining_uploads(start_server):
    request = SignRequest("group-0", RawStatement(bytes(2**22)), REQUEST.idempotency_key)
    signed_response = create_signed_response(GROUP_KEY.sign(request.statement.payload))
    [signed] = signed_response[2]["results"]
    acknowledgement = 200, {}, {"results": [signed | {"state": "pending"}]}
    server = start_server(acknowledgement, (200, {}, signed), signed_response)
    url = f"http://127.0.0.1:{server.server_port}"
    pinned_keys = {"group-0": GROUP_KEY.public_key().public_bytes_raw()}
    with Client(url, pinned_keys=pinned_keys, response_timeout_seconds=60) as client:
        client.sign_batch([request] * 2, timeout_seconds=60)
    assert [body is None for _, body in server.calls] == [False, True, False]


def test_stalled_group_yields_to_the_later_groups_of_a_batch(start_server, monkeypatch):
    monkeypatch.setattr("frostproof._batch._MAX_CHUNK_ITEM_COUNT", 1)
    groups = ["group-0"] * 3 + ["group-1"]
    requests = [SignRequest(group, REQUEST.statement, REQUEST.idempotency_key) for group in groups]
    pending_responses = [
        create_signed_response(state="pending", group=group) for group in ["group-0", "group-1"]
    ]
    server = start_server(*pending_responses * 2, *[(400, {}, create_problem(400))] * len(groups))
    server.responses_by_path["/v1/requests/" + "0" * 32] = 400, {}, create_problem(400)
    url = f"http://127.0.0.1:{server.server_port}"
    pinned_keys = dict.fromkeys(groups, bytes(32))
    with Client(url, pinned_keys=pinned_keys, response_timeout_seconds=60) as client:
        client.sign_batch(requests, timeout_seconds=60)
    submitted_groups = [body["requests"][0]["group"] for _, body in server.calls if body]
    assert submitted_groups[:4] == ["group-0", "group-1"] * 2


@pytest.mark.parametrize("statement", [REQUEST.statement, RawStatement(bytes(2**12))])
def test_slow_group_precedes_stalled_groups_until_it_stalls(start_server, monkeypatch, statement):
    monkeypatch.setattr("frostproof._batch._MAX_CHUNK_ITEM_COUNT", 1)
    groups = ["group-0"] * 8 + ["group-1"] * 3
    requests = [SignRequest(group, statement, REQUEST.idempotency_key) for group in groups]
    # Only the first request is signed, after its acknowledgement.
    expected_groups = ["group-0", "group-1"] + ["group-0"] * 5 + ["group-1"]
    responses = [
        create_signed_response(state="pending", group=group, id=f"{index:032}")
        for index, group in enumerate(expected_groups)
    ]
    rejection = 400, {}, create_problem(400)
    server = start_server(*responses, *[rejection] * len(groups))
    server.responses_by_path = {f"/v1/requests/{index:032}": rejection for index in range(8)}
    [signed] = create_signed_response(GROUP_KEY.sign(statement.payload))[2]["results"]
    server.responses_by_path[f"/v1/requests/{0:032}"] = 200, {}, signed
    url = f"http://127.0.0.1:{server.server_port}"
    pinned_keys = dict.fromkeys(groups, GROUP_KEY.public_key().public_bytes_raw())
    with Client(url, pinned_keys=pinned_keys, response_timeout_seconds=60) as client:
        client.sign_batch(requests, timeout_seconds=60)
    submitted_groups = [body["requests"][0]["group"] for _, body in server.calls if body]
    assert submitted_groups[: len(expected_groups)] == expected_groups


def test_timeout_blames_no_gateway_for_a_request_that_was_not_sent(start_server, monkeypatch):
    monkeypatch.setattr("frostproof._batch._MAX_CHUNK_ITEM_COUNT", 1)
    server = start_server((200, {"Retry-After": "3600"}, {"results": [create_problem(429)]}))
    url = f"http://127.0.0.1:{server.server_port}"
    with Client(url, pinned_keys={"group-0": bytes(32)}, response_timeout_seconds=60) as client:
        _, error = client.sign_batch([REQUEST] * 2, timeout_seconds=1)
    assert error.cause == "the timeout expired before the call was sent"


@pytest.mark.parametrize("has_coordinator", [True, False])
def test_iterator_passes_a_group_that_cannot_sign_only_if_later_requests_wait(
    start_server, monkeypatch, has_coordinator
):
    status = SimpleNamespace(has_coordinator_report=has_coordinator)
    monkeypatch.setattr("frostproof.Client.get_status", lambda _: status)
    monkeypatch.setattr("frostproof._pipeline.BACKFILL_POLL_SECONDS", 0)
    monkeypatch.setattr("frostproof._pipeline._MAX_BLOCK_REQUEST_COUNT", 1)
    monkeypatch.setattr("frostproof._pipeline.MAX_RUNNING_BLOCK_COUNT", 1)
    monkeypatch.setattr("frostproof.Client.get_group", lambda *_: SimpleNamespace(can_sign=False))
    server = start_server(*[(200, {}, {"results": [create_problem(429)]})] * 1000)
    url = f"http://127.0.0.1:{server.server_port}"
    with Client(url, pinned_keys={"group-0": bytes(32)}) as client:
        [(_, first), (_, last)] = client.sign_in_order([REQUEST] * 2, timeout_seconds=3)
    assert ("cannot sign" if has_coordinator else "status 429") in str(first)
    assert "status 429" in str(last)


def test_slow_input_loses_no_request_in_an_outage_of_its_group(monkeypatch):
    """Each request gets a block, and the group signs once all are submitted."""
    monkeypatch.setattr("frostproof._pipeline.BACKFILL_POLL_SECONDS", 0)
    monkeypatch.setattr("frostproof._pipeline._MAX_FILL_SECONDS", 0.001)
    submissions, has_recovered = threading.Semaphore(0), threading.Event()

    def submit_block(requests, find_stop_cause):
        if not requests:
            return []
        submissions.release()
        while not has_recovered.wait(0.02):
            if cause := find_stop_cause(["group-0"]):
                return [cause]
        return ["signed"]

    def iterate_requests():
        for _ in range(100):
            yield REQUEST
            assert submissions.acquire(timeout=60)
        has_recovered.set()

    results = Pipeline(submit_block, lambda _: False).iterate_results(iterate_requests())
    assert [result for _, result in results] == ["signed"] * 100


def test_group_that_is_known_to_be_stalled_shares_no_call_with_others(start_server, monkeypatch):
    """A call returns its other results only at the end of a pending request's long poll."""
    monkeypatch.setattr("frostproof._pipeline.BACKFILL_POLL_SECONDS", 0)
    monkeypatch.setattr("frostproof._pipeline._MAX_BLOCK_REQUEST_COUNT", 2)
    monkeypatch.setattr("frostproof._pipeline.MAX_RUNNING_BLOCK_COUNT", 1)
    monkeypatch.setattr("frostproof._pipeline._MAX_BUFFERED_BLOCK_COUNT", 1)
    status = SimpleNamespace(has_coordinator_report=True)
    monkeypatch.setattr("frostproof.Client.get_status", lambda _: status)
    monkeypatch.setattr(
        "frostproof.Client.get_group", lambda _, group: SimpleNamespace(can_sign=group != "stalled")
    )

    def create_batch_response(body):
        results = [
            create_problem(429)
            if item["group"] == "stalled"
            else create_signed_response(idempotency_key=item["idempotency_key"])[2]["results"][0]
            for item in body["requests"]
        ]
        return 200, {}, {"results": results}

    server = start_server(*[create_batch_response] * 1000)
    # The key is the block's index. Each block starts after the previous one has ended.
    groups = ["group-0", "stalled"] * 2 + ["group-0"]
    requests = [
        SignRequest(group, REQUEST.statement, str(index // 2)) for index, group in enumerate(groups)
    ]
    pinned_keys = dict.fromkeys(groups, GROUP_KEY.public_key().public_bytes_raw())
    url = f"http://127.0.0.1:{server.server_port}"
    with Client(url, pinned_keys=pinned_keys, response_timeout_seconds=60) as client:
        results = [result for _, result in client.sign_in_order(requests, timeout_seconds=60)]
    if "cannot sign" not in str(results[1]) or any(isinstance(r, Exception) for r in results[::2]):
        pytest.fail(f"results is {results}, expected that only the stalled group is not signed")
    shared_calls = [body["requests"] for _, body in server.calls if len(body["requests"]) > 1]
    assert {items[0]["idempotency_key"] for items in shared_calls} == {"0"}


def test_follower_resolves_the_end_of_the_feed_without_a_wait(start_server):
    event = {"cursor": "8", "unix_ms": 1, "type": "token_issued"}
    server = start_server((200, {}, {"items": [event], "next_cursor": "8", "has_more": False}))
    end_page = {"items": [], "next_cursor": "7", "has_more": False}
    server.responses_by_path["/v1/events?limit=1000&cursor=end"] = (200, {}, end_page)
    with Client(f"http://127.0.0.1:{server.server_port}", "token") as client:
        assert next(client.list_events("end", follow=True)).cursor == "8"
    assert len(server.calls) == 2


@pytest.mark.usefixtures("long_probe_timeout")
def test_listing_yields_later_pages_before_it_raises_for_lost_requests(start_server):
    [request] = create_signed_response()[2]["results"]
    server = start_server(
        (200, {}, {"items": [], "next_cursor": "5", "lost_items": [{"id": "1" * 32}]}),
        (200, {}, {"items": [request], "next_cursor": None}),
    )
    with Client([f"http://127.0.0.1:{server.server_port}"], "token") as client:
        requests = client.list_requests()
        assert next(requests).id == request["id"]
        with pytest.raises(IncompleteListError) as error:
            next(requests)
    assert error.value.lost_ids == ["1" * 32]


def test_refused_id_token_keeps_the_id_of_an_acknowledged_request(start_server, monkeypatch):
    server = start_server(create_signed_response(state="pending"))
    execute_call = Gateways.execute_call

    def refuse_later_calls(*arguments, **options):
        if server.calls:
            raise IdTokenError("the provider answered 403")
        return execute_call(*arguments, **options)

    monkeypatch.setattr(Gateways, "execute_call", refuse_later_calls)
    with pytest.raises(ClientTimeoutError) as error:
        sign_request(server)
    assert error.value.request_id == "0" * 32


def test_iterator_submits_while_it_waits_for_its_input(start_server):
    server = start_server(create_signed_response(), create_signed_response())
    submitted_counts = []

    def iterate_requests():
        yield REQUEST
        deadline = time.monotonic() + 30
        while not server.calls and time.monotonic() < deadline:
            time.sleep(0.01)
        submitted_counts.append(len(server.calls))

    pinned_keys = {"group-0": GROUP_KEY.public_key().public_bytes_raw()}
    with Client(f"http://127.0.0.1:{server.server_port}", pinned_keys=pinned_keys) as client:
        list(client.sign_in_order(iterate_requests(), timeout_seconds=60))
    assert submitted_counts == [1]
