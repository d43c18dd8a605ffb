"""One HTTP call, retried over the gateways until its deadline."""

import math
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from urllib.parse import quote

import httpx

from ._errors import CertificateError, ClientTimeoutError, InvalidResponseError, RejectedError
from ._responses import Problem, parse_body

# Short, because a paused gateway is indistinguishable from a long poll until the poll ends.
_LONG_POLL_SECONDS = 2
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0
_MAX_TIMEOUT_SECONDS = 365 * 24 * 3600
_MAX_RESPONSE_BYTES = 128 * 2**20


@dataclass(frozen=True)
class Call:
    method: str
    path: Sequence[str]
    """The segments after /v1, not percent-encoded."""
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    body: object = None
    is_long_poll: bool = False


@dataclass(frozen=True)
class Response:
    gateway_index: int
    status: int
    retry_after_seconds: float
    content: bytes


def compute_deadline(timeout_seconds: float) -> float:
    if not timeout_seconds > 0:
        raise ValueError(f"timeout_seconds is {timeout_seconds}, expected a positive number")
    return time.monotonic() + min(timeout_seconds, _MAX_TIMEOUT_SECONDS)


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def is_retryable_status(status: int) -> bool:
    return status in (408, 429) or status >= 500


class Gateways:
    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        ca_file: str | PathLike[str] | None,
        response_timeout_seconds: float,
    ) -> None:
        self._urls = [_validate_url(url) for url in urls]
        if not self._urls:
            raise ValueError("gateway_urls is empty")
        if not response_timeout_seconds > 0:
            raise ValueError(
                f"response_timeout_seconds is {response_timeout_seconds}, expected above 0"
            )
        headers = {}
        if token is not None:
            token = token.strip()
            # The HTTP library's own error would contain the token.
            if not (token and token.isascii() and token.isprintable()):
                raise ValueError("token is empty, or has a character outside printable ASCII")
            headers["Authorization"] = f"Bearer {token}"
        self._response_timeout_seconds = response_timeout_seconds
        self._preferred_index = 0
        self._http = httpx.Client(
            headers=headers,
            verify=_create_tls_context(ca_file),
            # A proxy would read the token of a call without TLS.
            trust_env=all(url.startswith("https:") for url in self._urls),
        )

    def close(self) -> None:
        self._http.close()

    def skip_gateway(self, response: Response) -> None:
        """Make later calls start with the gateway after the one that sent `response`."""
        self._preferred_index = (response.gateway_index + 1) % len(self._urls)

    def execute_call(self, call: Call, deadline: float) -> Response:
        """Repeat `call` until it succeeds, returns a refused request or fails permanently."""
        gateway_count = len(self._urls)
        backoff_seconds = _MIN_BACKOFF_SECONDS
        response_timeout_seconds = self._response_timeout_seconds
        last_failure = "no gateway answered"
        while True:
            first_index = self._preferred_index
            retry_at = 0.0
            has_timed_out = False
            untrusted_count = 0
            for index in [*range(first_index, gateway_count), *range(first_index)]:
                if time.monotonic() >= deadline:
                    raise ClientTimeoutError(last_failure)
                try:
                    response = self._send_call(index, call, response_timeout_seconds, deadline)
                except httpx.RequestError as error:
                    has_timed_out |= isinstance(error, httpx.TimeoutException)
                    untrusted_count += _is_certificate_error(error)
                    last_failure = f"{self._urls[index]}: {type(error).__name__}: {error}"
                    continue
                if 200 <= response.status < 300 or response.status == 409:
                    self._preferred_index = index
                    return response
                rejection = _parse_rejection(response)
                if not is_retryable_status(response.status):
                    raise rejection
                last_failure = f"{self._urls[index]}: {rejection}"
                retry_at = max(retry_at, time.monotonic() + response.retry_after_seconds)
                if response.status == 429:
                    # Admission limits are those of the cluster, so no other gateway is tried.
                    self._preferred_index = index
                    break
            if untrusted_count == gateway_count:
                raise CertificateError(last_failure)
            if has_timed_out:
                response_timeout_seconds *= 2
            # The jitter spreads the retries of clients that one event interrupted together.
            jittered_backoff_seconds = backoff_seconds * random.uniform(0.5, 1)
            sleep_until(min(deadline, max(retry_at, time.monotonic()) + jittered_backoff_seconds))
            backoff_seconds = min(backoff_seconds * 2, _MAX_BACKOFF_SECONDS)

    def _send_call(
        self, index: int, call: Call, response_timeout_seconds: float, deadline: float
    ) -> Response:
        remaining_seconds = max(deadline - time.monotonic(), 0.001)
        query = {name: value for name, value in call.query.items() if value is not None}
        wait_seconds = 0
        if call.is_long_poll:
            query["wait"] = wait_seconds = min(math.floor(remaining_seconds), _LONG_POLL_SECONDS)
        timeout = httpx.Timeout(
            min(response_timeout_seconds, remaining_seconds),
            read=min(wait_seconds + response_timeout_seconds, remaining_seconds),
        )
        url = "/".join([self._urls[index], "v1", *map(_encode_path_segment, call.path)])
        content = bytearray()
        with self._http.stream(
            call.method, url, params=query, json=call.body, timeout=timeout
        ) as response:
            for block in response.iter_bytes():
                content += block
                if len(content) > _MAX_RESPONSE_BYTES:
                    raise InvalidResponseError(f"{url}: body exceeds {_MAX_RESPONSE_BYTES} bytes")
                # The library's timeout applies to each read, not to the whole body.
                if time.monotonic() > deadline:
                    raise httpx.ReadTimeout("the body was incomplete at the deadline")
        retry_after = response.headers.get("Retry-After", "")
        retry_after_seconds = float(retry_after) if retry_after.isdecimal() else 0
        return Response(index, response.status_code, retry_after_seconds, bytes(content))


def _validate_url(text: str) -> str:
    message = f"gateway URL {text!r} is not http://HOST:PORT or https://HOST:PORT"
    try:
        url = httpx.URL(text.strip())
    except httpx.InvalidURL as error:
        raise ValueError(message) from error
    if url.scheme not in ("http", "https") or not url.host or url.query or url.fragment:
        raise ValueError(message)
    return str(url).rstrip("/")


def _encode_path_segment(segment: str) -> str:
    if segment in ("", ".", ".."):
        raise ValueError(f"{segment!r} is not a valid name or id")
    return quote(segment, safe="")


def _create_tls_context(ca_file: str | PathLike[str] | None) -> ssl.SSLContext:
    if ca_file is None:
        return ssl.create_default_context()
    # Not create_default_context(cadata=...), which trusts the system's roots if the file is empty.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        # The library accepts only ASCII, and other bytes occur only outside the PEM blocks.
        context.load_verify_locations(cadata=Path(ca_file).read_text("ascii", errors="ignore"))
    except (OSError, ValueError) as error:
        raise ValueError(f"ca_file {ca_file}: {error}") from error
    return context


def _is_certificate_error(error: BaseException | None) -> bool:
    return error is not None and (
        isinstance(error, ssl.SSLCertVerificationError)
        or _is_certificate_error(error.__cause__ or error.__context__)
    )


def _parse_rejection(response: Response) -> RejectedError:
    try:
        problem = parse_body(Problem, response.content)
    except InvalidResponseError:
        # A proxy's error page is not a problem document.
        return RejectedError(response.status, "unknown", repr(response.content[:200]))
    return RejectedError(response.status, problem.code, problem.detail)
