"""Signing with a CI job's own identity, from an issuer that shares no code with the gateway."""

import base64
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from cluster import TIMEOUT_SECONDS, wait_until
from frostproof import Client, DsseStatement, IdTokenError, RejectedError, SignRequest


def encode_part(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Issuer(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), IssuerHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.key = rsa.generate_private_key(65537, 2048)
        self.lifetime_seconds = 3600

    def create_token(self, audience, repository_id="74"):
        now = int(time.time())
        claims = {"iss": self.url, "aud": audience, "repository_id": repository_id}
        claims |= {"iat": now, "exp": now + self.lifetime_seconds}
        parts = [{"alg": "RS256", "kid": "key"}, claims]
        message = ".".join(encode_part(json.dumps(part).encode()) for part in parts)
        signature = self.key.sign(message.encode(), padding.PKCS1v15(), hashes.SHA256())
        return f"{message}.{encode_part(signature)}"


class IssuerHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        issuer, url, status = self.server, urlsplit(self.path), 200
        if url.path == "/token":
            status = 200 if self.headers["Authorization"] == "Bearer request-token" else 401
            body = {"value": issuer.create_token(parse_qs(url.query)["audience"][0])}
        elif url.path == "/keys":
            modulus = encode_part(issuer.key.public_key().public_numbers().n.to_bytes(256, "big"))
            body = {"keys": [{"kty": "RSA", "kid": "key", "n": modulus, "e": "AQAB"}]}
        else:
            body = {"issuer": issuer.url, "jwks_uri": f"{issuer.url}/keys"}
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@pytest.fixture
def issuer(cluster, monkeypatch):
    with Issuer() as server:
        threading.Thread(target=server.serve_forever).start()
        rule = {"issuer": server.url, "claims": {"repository_id": "74"}}
        headers = {"Authorization": f"Bearer {cluster.token}"}

        def add_publisher():
            body = {"name": "left-pad", "groups": None, **rule}
            url = f"{cluster.urls[0]}/v1/publishers"
            return httpx.post(url, json=body, headers=headers, timeout=TIMEOUT_SECONDS).is_success

        wait_until(add_publisher)
        monkeypatch.delenv("FROSTPROOF_ID_TOKEN", raising=False)
        monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_URL", f"{server.url}/token?api-version=2.0")
        monkeypatch.setenv("ACTIONS_ID_TOKEN_REQUEST_TOKEN", "request-token")
        monkeypatch.setenv("FROSTPROOF_DEPLOYMENT", cluster.deployment_id)
        yield server
        server.shutdown()


def sign_payload(client):
    return client.sign_request(SignRequest("group-0", DsseStatement("text/plain", b"release")))


def create_job_client(cluster):
    return Client(cluster.urls, lookup_timeout_seconds=TIMEOUT_SECONDS)


def test_github_job_renews_its_token(cluster, issuer):
    issuer.lifetime_seconds = 3
    with create_job_client(cluster) as client:
        sign_payload(client)
        issuer.lifetime_seconds, expiry_time = 3600, time.time() + 3
        wait_until(lambda: time.time() > expiry_time)
        sign_payload(client)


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
