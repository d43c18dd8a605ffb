"""Signing with a CI job's own identity, from an issuer that shares no code with the gateway."""

import base64
import json
import os
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest
import trustme
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from cluster import BINARY, TIMEOUT_SECONDS, run_cluster, wait_until
from frostproof import (
    Client,
    DsseStatement,
    IdTokenError,
    RejectedError,
    SignRequest,
    _job_identity,
)


def encode_part(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Issuer(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, authority):
        super().__init__(("127.0.0.1", 0), IssuerHandler)
        self.url = f"http{'s' if authority else ''}://127.0.0.1:{self.server_port}"
        if authority:
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            authority.issue_cert("127.0.0.1").configure_cert(context)
            self.socket = context.wrap_socket(
                self.socket, server_side=True, do_handshake_on_connect=False
            )
        self.key = rsa.generate_private_key(65537, 2048)
        self.lifetime_seconds = 3600
        self.token_request_count = 0
        self.is_token_available = threading.Event()
        self.is_token_available.set()

    def create_token(self, audience, repository_id="74"):
        now = int(time.time())
        claims = {"iss": self.url, "aud": audience, "repository_id": repository_id}
        claims |= {"iat": now, "exp": now + self.lifetime_seconds, "teams": ["web", "release"]}
        parts = [{"alg": "RS256", "kid": "key"}, claims]
        message = ".".join(encode_part(json.dumps(part).encode()) for part in parts)
        signature = self.key.sign(message.encode(), padding.PKCS1v15(), hashes.SHA256())
        return f"{message}.{encode_part(signature)}"


class IssuerHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        issuer, url, status = self.server, urlsplit(self.path), 200
        if url.path == "/token":
            issuer.token_request_count += 1
            issuer.is_token_available.wait()
            status = 200 if self.headers["Authorization"] == "Bearer request-token" else 401
            body = {"value": issuer.create_token(parse_qs(url.query)["audience"][0])}
        elif url.path == "/keys":
            modulus = encode_part(issuer.key.public_key().public_numbers().n.to_bytes(256, "big"))
            body = {"keys": [{"kty": "RSA", "kid": "key", "n": modulus, "e": "AQAB"}]}
        else:
            body = {"issuer": issuer.url, "jwks_uri": f"{issuer.url}/keys"}
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


@contextmanager
def run_issuer(cluster, monkeypatch, authority=None):
    """Adds a publisher of a new issuer, and sets the variables of its job."""
    with Issuer(authority) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = ["--name=ci", "--all-groups", "--claim=repository_id=74", "--json"]
        options.append("--claim=teams=release")
        output = run_command(cluster, "publishers", "add", "--issuer", server.url, *options)
        server.publisher = json.loads(output)
        monkeypatch.delenv("FROSTPROOF_ID_TOKEN", raising=False)
        monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_URL", f"{server.url}/token?api-version=2.0")
        monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_TOKEN", "request-token")
        monkeypatch.setenv("FROSTPROOF_DEPLOYMENT", cluster.deployment_id)
        try:
            yield server
        finally:
            server.is_token_available.set()
            server.shutdown()


@pytest.fixture
def issuer(cluster, monkeypatch):
    with run_issuer(cluster, monkeypatch) as server:
        yield server


def run_command(cluster, *arguments):
    variables = {"FROSTPROOF_URL": ",".join(cluster.urls), "FROSTPROOF_TOKEN": cluster.token}
    if arguments[0] == "publishers":
        arguments += (f"--timeout-seconds={TIMEOUT_SECONDS}",)
    return subprocess.check_output([BINARY, *arguments], env=os.environ | variables)


def create_request():
    return SignRequest("group-0", DsseStatement("text/plain", b"release"))


def sign_payload(client):
    return client.sign_request(create_request())


def create_job_client(cluster):
    return Client(cluster.urls, lookup_timeout_seconds=TIMEOUT_SECONDS)


def test_github_job_renews_its_token(cluster, issuer):
    issuer.lifetime_seconds = 3
    with create_job_client(cluster) as client:
        sign_payload(client)
        issuer.lifetime_seconds, expiry_time = 3600, time.time() + 3
        wait_until(lambda: time.time() > expiry_time)
        sign_payload(client)


def test_calls_use_the_valid_token_while_its_renewal_hangs(cluster, issuer, monkeypatch):
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=time.sleep)
    monkeypatch.setattr(_job_identity, "time", clock)
    monkeypatch.setattr(_job_identity, "_REQUEST_TIMEOUT_SECONDS", 10 * TIMEOUT_SECONDS)
    identity = _job_identity.find_job_credential(None)

    def fetch_bearer():
        return identity.fetch_bearer(clock.monotonic() + TIMEOUT_SECONDS)

    first_bearer = fetch_bearer()
    issuer.is_token_available.clear()
    clock.monotonic = lambda: time.monotonic() + issuer.lifetime_seconds / 2
    with ThreadPoolExecutor(1) as executor:
        try:
            for _ in range(3):
                assert executor.submit(fetch_bearer).result(TIMEOUT_SECONDS / 2) == first_bearer
            wait_until(lambda: issuer.token_request_count == 2)
        finally:
            # Another lifetime makes the next token differ within the same second.
            issuer.lifetime_seconds += 1
            issuer.is_token_available.set()
    wait_until(lambda: fetch_bearer() != first_bearer)
    assert issuer.token_request_count == 2


def test_github_job_reports_a_refused_token_request(cluster, issuer, monkeypatch):
    monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_TOKEN", "other")
    with create_job_client(cluster) as client, pytest.raises(IdTokenError, match="status 401"):
        sign_payload(client)
    monkeypatch.delenv("ACTIONS_ID_TOKEN_REQUEST_URL")
    with pytest.raises(ValueError, match="id-token: write"):
        create_job_client(cluster)


def test_gitlab_job_uses_its_variable(cluster, issuer, monkeypatch):
    audience = f"frostproof:{cluster.deployment_id}"
    monkeypatch.setenv("FROSTPROOF_ID_TOKEN", issuer.create_token(audience, repository_id="75"))
    with create_job_client(cluster) as client, pytest.raises(RejectedError, match="claim_mismatch"):
        sign_payload(client)
    monkeypatch.setenv("FROSTPROOF_ID_TOKEN", issuer.create_token(audience))
    with create_job_client(cluster) as client:
        sign_payload(client)


def list_publisher(cluster, publisher, publishers_file):
    """Makes it the only requester of group-0."""
    nodes = cluster.nodes.values()
    configs = [Path(node["config"]) for node in nodes if node["role"] == "signer"]
    for path in [cluster.manifest_file, *(path.with_name("manifest.json") for path in configs)]:
        manifest = json.loads(path.read_text())
        manifest["serial"] += 1
        manifest["requesters"].append({"name": "ci", "key": publisher["requester_key"]})
        manifest["groups"][0]["requesters"] = ["ci"]
        path.write_text(json.dumps(manifest))
    for node in nodes:
        os.kill(node["pid"], signal.SIGHUP)
    publishers_file.write_text(json.dumps({"items": [publisher]}))
    for config in configs:
        options = ["--yes", "--config", config, "--publishers", publishers_file]
        run_command(cluster, "manifest", "approve", *options)

    def is_token_rejected():
        try:
            cluster.create_client().submit_request(create_request())
        except RejectedError as error:
            return error.code == "authorization_required"
        return False

    wait_until(is_token_rejected)


def test_members_verify_a_job_of_an_issuer_with_a_trusted_certificate(monkeypatch, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
    with run_cluster() as cluster:
        with run_issuer(cluster, monkeypatch, authority) as issuer:
            list_publisher(cluster, issuer.publisher, tmp_path / "publishers.json")
            with create_job_client(cluster) as client:
                sign_payload(client)
        with run_issuer(cluster, monkeypatch, trustme.CA()) as impostor:
            token = impostor.create_token(f"frostproof:{cluster.deployment_id}")

            def is_certificate_rejected():
                url, headers = f"{cluster.urls[0]}/v1/status", {"Authorization": f"Bearer {token}"}
                problem = httpx.get(url, headers=headers, timeout=TIMEOUT_SECONDS).json()
                return problem["code"] == "issuer_unavailable" and "cert" in problem["detail"]

            wait_until(is_certificate_rejected)


def test_key_fetch_uses_no_proxy_of_another_scheme(monkeypatch, tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
    for name in ("HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy", "NO_PROXY", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
    # The socket is bound and does not listen, so it refuses connections.
    with socket.socket() as proxy:
        proxy.bind(("127.0.0.1", 0))
        monkeypatch.setenv("HTTP_PROXY", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        with (
            run_cluster() as cluster,
            run_issuer(cluster, monkeypatch, authority),
            create_job_client(cluster) as client,
        ):
            client.sign_request(create_request(), TIMEOUT_SECONDS)
