"""A CI job's own credential: its ID token, and the ephemeral key that the token is bound to."""

import base64
import hashlib
import json
import os
import ssl
import time
from contextlib import suppress
from dataclasses import dataclass, replace

import httpx
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ._errors import ClientTimeoutError, FrostproofError, IdTokenError
from ._proxies import find_proxy
from ._requests import Authorization, SignRequest
from ._threads import detach_thread, start_thread

_URL_VARIABLE = "ACTIONS_ID_TOKEN_REQUEST_URL"
_TOKEN_VARIABLE = "ACTIONS_ID_TOKEN_REQUEST_TOKEN"
_REQUEST_TIMEOUT_SECONDS = 10
_RETRY_INTERVAL_SECONDS = 1


@dataclass(frozen=True, repr=False)
class _CurrentToken:
    """Its times are monotonic and count from the request, so the runner's clock does not matter."""

    bearer: str
    renew_at: float
    usable_until: float


class JobIdentity:
    """A GitHub Actions job. It holds no lock, so it survives a fork."""

    def __init__(self, deployment_id: str, request_url: str, request_token: str) -> None:
        self._deployment_id = deployment_id
        self._key = Ed25519PrivateKey.generate()
        self._public_key = self._key.public_key().public_bytes_raw()
        audience = f"frostproof:{deployment_id}:{hashlib.sha256(self._public_key).hexdigest()}"
        self._request_url = httpx.URL(request_url).copy_add_param("audience", audience)
        self._request_token = request_token
        self._current: _CurrentToken | None = None
        # No renewal starts in the background before this monotonic time.
        self._retry_at = 0.0

    def authorize_request(self, request: SignRequest) -> SignRequest:
        """Add this job's authorization, unless the caller has signed one."""
        if request.authorization is not None:
            return request
        message = b"frostproof/v1/job-authorization\0"
        for name in (self._deployment_id.encode(), request.group.encode()):
            message += len(name).to_bytes(4, "little") + name
        signature = self._key.sign(message + request.compute_statement_hash())
        authorization = Authorization(self._public_key.hex(), signature.hex())
        return replace(request, authorization=authorization)

    def discard_token(self) -> None:
        self._current = None

    def fetch_bearer(self, deadline: float) -> str:
        """Return the bearer value. While the token is usable, no call waits for its renewal."""
        while True:
            token, now = self._current, time.monotonic()
            if token is not None and now < token.usable_until:
                if now >= max(token.renew_at, self._retry_at):
                    self._start_renewal(now + _REQUEST_TIMEOUT_SECONDS)
                return token.bearer
            try:
                return self._renew_token(deadline).bearer
            except FrostproofError as error:
                is_last = time.monotonic() + _RETRY_INTERVAL_SECONDS >= deadline
                if is_last or isinstance(error, IdTokenError):
                    raise
            time.sleep(_RETRY_INTERVAL_SECONDS)

    def _start_renewal(self, deadline: float) -> None:
        def renew_token() -> None:
            # Once the token is unusable, a call repeats the request and gets its error.
            with suppress(FrostproofError):
                self._renew_token(deadline)
            self._retry_at = time.monotonic() + _RETRY_INTERVAL_SECONDS

        # A time, since a flag would stay set in a forked child, which lacks the thread.
        self._retry_at = deadline + _RETRY_INTERVAL_SECONDS
        # If no thread can start, a later call tries again.
        with suppress(RuntimeError):
            detach_thread(start_thread(renew_token))

    def _renew_token(self, deadline: float) -> _CurrentToken:
        requested_at, url = time.monotonic(), self._request_url
        prefix = f"cannot get an ID token from {_URL_VARIABLE}"
        try:
            response = httpx.get(
                url,
                headers={"Authorization": f"Bearer {self._request_token}"},
                timeout=min(_REQUEST_TIMEOUT_SECONDS, max(deadline - requested_at, 0.001)),
                verify=url.scheme == "https" and ssl.create_default_context(),
                proxy=find_proxy(url) if url.scheme == "https" else None,
                trust_env=False,
            )
        except httpx.RequestError as error:
            # The library's message can contain a header.
            raise ClientTimeoutError(f"{prefix}: {type(error).__name__}") from None
        if response.is_server_error or response.status_code in (408, 429):
            raise ClientTimeoutError(f"{prefix}: status {response.status_code}")
        if not response.is_success:
            raise IdTokenError(f"{prefix}: status {response.status_code}")
        try:
            token = response.json()["value"]
            claims = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))
            lifetime_seconds = float(claims["exp"] - claims["iat"])
            token_hash = hashlib.sha256(token.encode("ascii")).digest()
        except (ValueError, LookupError, TypeError, AttributeError, OverflowError):
            raise IdTokenError(f"{prefix}: the response holds no JWT with iat and exp") from None
        proof = self._key.sign(b"frostproof/v1/possession-proof\0" + token_hash)
        self._current = current = _CurrentToken(
            f"{token}~{self._public_key.hex()}~{proof.hex()}",
            renew_at=requested_at + lifetime_seconds / 2,
            usable_until=requested_at + lifetime_seconds * 3 / 4,
        )
        return current


def _read_variable(name: str) -> str | None:
    return os.environ.get(name, "").strip() or None


def find_job_credential(deployment_id: str | None) -> str | JobIdentity | None:
    """Return the token that GitLab CI has set, or else the identity of a GitHub Actions job."""
    if token := _read_variable("FROSTPROOF_ID_TOKEN"):
        return token
    deployment_id = deployment_id or _read_variable("FROSTPROOF_DEPLOYMENT")
    request_url, request_token = _read_variable(_URL_VARIABLE), _read_variable(_TOKEN_VARIABLE)
    if deployment_id is None:
        return None
    if request_url is None or request_token is None:
        raise ValueError(
            f"a deployment id is given, but neither FROSTPROOF_ID_TOKEN nor {_URL_VARIABLE} is set:"
            " a GitHub Actions job needs the permission `id-token: write`"
        )
    return JobIdentity(deployment_id, request_url, request_token)
