"""One HTTP call, retried over the gateways until its deadline."""

import json
import math
import os
import ssl
import threading
import time
from codecs import BOM_UTF8
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from os import PathLike
from pathlib import Path
from urllib.parse import quote

import httpx

from ._connections import ConnectionPool
from ._errors import (
    CertificateError,
    ClientTimeoutError,
    FrostproofError,
    InvalidResponseError,
    RejectedError,
    mark_possibly_stored,
)
from ._failover import CallProfile, Execution
from ._health import Health, ProbeOutcome
from ._job_identity import JobIdentity
from ._proxies import find_proxy
from ._responses import Problem, parse_body
from ._threads import start_thread

# Short, because probes do not detect the loss of a single connection.
_LONG_POLL_SECONDS = 2
# A backfill waits longer, and each poll uploads its requests again.
BACKFILL_POLL_SECONDS = 10
_MAX_TIMEOUT_SECONDS = 365 * 24 * 3600
_MAX_RESPONSE_BYTES = 128 * 2**20
# Socket buffers and proxies hide an upload's progress from the client, so the gateway decides that
# it has stalled. The client allows for 128 kbit/s, up to the gateway's limit for a whole body.
_MIN_UPLOAD_BYTES_PER_SECOND = 16_000
_MAX_UPLOAD_SECONDS = 120
_MAX_BACKGROUND_CALL_COUNT = 32


@dataclass(frozen=True)
class Call:
    method: str
    path: Sequence[str]
    """The segments after /v1, not percent-encoded."""
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    body: object = None
    headers: Mapping[str, str] = field(default_factory=dict)
    is_long_poll: bool = False
    is_backfill: bool = False
    is_idempotent: bool = False
    is_repeated_poll: bool = False
    is_retry: bool = False
    """A gateway has already failed these requests."""
    is_submission: bool = False
    rejection_counts: Mapping[int, int] = field(default_factory=dict)
    """How many of these requests got `authorization_required`, by gateway index."""


@dataclass(frozen=True)
class Response:
    gateway_index: int
    status: int
    retry_after_seconds: float
    content: bytes


@dataclass(frozen=True)
class _ProcessState:
    pool: ConnectionPool
    health: Health
    background_permits: threading.Semaphore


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
        token: str | JobIdentity | None,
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
        self.job_identity = token if isinstance(token, JobIdentity) else None
        if isinstance(token, str):
            token = token.strip()
            # The HTTP library's own error would contain the token.
            if not (token and token.isascii() and token.isprintable()):
                raise ValueError("token is empty, or has a character outside printable ASCII")
            headers["Authorization"] = f"Bearer {token}"
        self._response_timeout_seconds = response_timeout_seconds
        self._headers, self._tls_context = headers, _create_tls_context(ca_file)
        # A proxy would read the token of a call without TLS.
        is_encrypted = all(url.startswith("https:") for url in self._urls)
        self._proxies = [find_proxy(httpx.URL(url)) if is_encrypted else None for url in self._urls]
        # A proxy that needs a missing package raises here, not on the thread of a probe.
        for index in range(len(self._urls)):
            self._create_http_client(index).close()
        self._states: dict[int, _ProcessState] = {}
        self._is_closed = False

    def count_urls(self) -> int:
        return len(self._urls)

    def _create_http_client(self, index: int) -> httpx.Client:
        return httpx.Client(
            headers=self._headers,
            verify=self._tls_context,
            proxy=self._proxies[index],
            trust_env=False,
        )

    def _get_state(self) -> _ProcessState:
        """Return this process's state. A fork copies the parent's sockets and held locks."""
        process_id = os.getpid()
        if process_id not in self._states:
            pool = ConnectionPool(self._create_http_client)
            health = Health(len(self._urls), self._probe_gateway)
            permits = threading.Semaphore(_MAX_BACKGROUND_CALL_COUNT)
            self._states.setdefault(process_id, _ProcessState(pool, health, permits))
            if self._is_closed:
                pool.close()
        return self._states[process_id]

    @property
    def health(self) -> Health:
        return self._get_state().health

    def close(self) -> None:
        self._is_closed = True
        self._get_state().pool.close()

    def start_call(self, call: Call, deadline: float) -> Future[Response]:
        """Execute `call` in the background, unless it is a long poll or no permit is left."""
        future: Future[Response] = Future()

        def run_call() -> None:
            try:
                future.set_result(self.execute_call(call, deadline))
            except Exception as error:  # The calling thread handles or raises it.
                future.set_exception(error)

        permits = self._get_state().background_permits
        if not call.is_long_poll and permits.acquire(blocking=False):
            future.add_done_callback(lambda _: permits.release())
            start_thread(run_call)
        else:
            run_call()
        return future

    def execute_call(self, call: Call, deadline: float) -> Response:
        """Repeat `call` until it succeeds, returns a refused request or fails permanently."""
        body = b"" if call.body is None else json.dumps(call.body).encode()
        profile = CallProfile(
            gateway_count=len(self._urls),
            response_timeout_seconds=self._response_timeout_seconds,
            is_idempotent=call.method == "GET" or call.is_idempotent,
            body_bytes=len(body),
            is_repeated_poll=call.is_repeated_poll,
            is_retry=call.is_retry,
            rejection_counts=call.rejection_counts,
        )
        if self.job_identity is not None:
            # Before the first attempt, so that this wait does not count as a gateway's silence.
            self.job_identity.fetch_bearer(deadline)
        send = partial(self._send_call, call, body, deadline)
        with Execution(self.health, profile, send) as execution:
            return self._run_attempts(call, execution, deadline)

    def _run_attempts(
        self, call: Call, execution: Execution[Response], deadline: float
    ) -> Response:
        if time.monotonic() >= deadline:
            raise ClientTimeoutError("the timeout expired before the call was sent")
        # By gateway, so that one that is down does not hide what another one answers.
        last_failures: dict[int, str] = {}
        certificate_failures: dict[int, str] = {}
        token_rejection, may_be_stored = None, False
        while attempt := execution.wait_for_attempt(deadline):
            index, result = attempt
            may_be_stored |= _is_outcome_unknown(result)
            if isinstance(result, httpx.RequestError):
                failure = f"{self._urls[index]}: {type(result).__name__}: {result}"
                if _is_certificate_error(result):
                    certificate_failures[index] = failure
                else:
                    last_failures[index] = failure
                if len(certificate_failures) == len(self._urls):
                    raise CertificateError(failure)
                is_timeout = isinstance(result, httpx.TimeoutException)
                execution.handle_failure(index, 0, is_timeout=is_timeout)
                continue
            if isinstance(result, Exception):
                raise result
            if 200 <= result.status < 300 or result.status == 409:
                self.health.record_answer(index)
                return result
            rejection = _parse_rejection(result)
            if rejection.code == "id_token_expired" and self.job_identity is not None:
                # This process or the network has stalled, or the gateway's clock is ahead.
                self.job_identity.discard_token()
            elif result.status == 401 and call.is_submission:
                # An attempt in flight may have passed authentication.
                token_rejection = rejection
                execution.stop_retries()
                continue
            elif not is_retryable_status(result.status):
                raise rejection
            last_failures[index] = f"{self._urls[index]}: {rejection}"
            if result.status == 429:
                execution.handle_throttling(index, result.retry_after_seconds)
            else:
                execution.handle_failure(index, result.retry_after_seconds, is_timeout=False)
        if token_rejection is not None:
            may_be_stored |= execution.has_attempt_in_flight()
            raise mark_possibly_stored(token_rejection) if may_be_stored else token_rejection
        failures = [*certificate_failures.values(), *last_failures.values()]
        raise ClientTimeoutError("; ".join(failures) or "no gateway answered")

    def _probe_gateway(self, index: int) -> ProbeOutcome:
        url, timeout = f"{self._urls[index]}/readyz", self._response_timeout_seconds
        pool = self._get_state().pool
        try:
            with pool.open_response(index, "GET", url, timeout=timeout) as response:
                response.read()
        # The latter occurs when the client is closed meanwhile.
        except (httpx.RequestError, RuntimeError) as error:
            return ProbeOutcome(False, is_timeout=isinstance(error, httpx.TimeoutException))
        round_trip_ms = _parse_number(response.headers, "Frostproof-Leader-Round-Trip-Ms")
        # A proxy that does not forward this path answers 4xx, which shows only that it is alive.
        return ProbeOutcome(
            is_ready=not response.is_server_error,
            leader_round_trip_seconds=round_trip_ms / 1000,
            gateway_id=response.headers.get("Frostproof-Gateway-Id", ""),
        )

    def _send_call(
        self, call: Call, body: bytes, deadline: float, index: int, response_timeout_seconds: float
    ) -> Response:
        remaining_seconds = max(deadline - time.monotonic(), 0.001)
        query = {name: value for name, value in call.query.items() if value is not None}
        wait_seconds = 0
        if call.is_long_poll:
            max_seconds = BACKFILL_POLL_SECONDS if call.is_backfill else _LONG_POLL_SECONDS
            query["wait"] = wait_seconds = min(math.floor(remaining_seconds), max_seconds)
        upload_seconds = min(len(body) / _MIN_UPLOAD_BYTES_PER_SECOND, _MAX_UPLOAD_SECONDS)
        timeout = httpx.Timeout(
            min(upload_seconds + wait_seconds + response_timeout_seconds, remaining_seconds),
            connect=min(response_timeout_seconds, remaining_seconds),
        )
        url = "/".join([self._urls[index], "v1", *map(_encode_path_segment, call.path)])
        headers = {"Content-Type": "application/json"} if body else {}
        headers |= call.headers
        if call.is_submission and (round_trips := self.health.format_round_trips()):
            headers["Frostproof-Round-Trips-Ms"] = round_trips
        if self.job_identity is not None:
            try:
                headers["Authorization"] = f"Bearer {self.job_identity.fetch_bearer(deadline)}"
            except FrostproofError as error:
                # An earlier attempt may have stored a request, so the call ends as a timeout.
                raise httpx.ConnectError(str(error)) from error
        content = bytearray()
        with self._get_state().pool.open_response(
            index, call.method, url, params=query, content=body, headers=headers, timeout=timeout
        ) as response:
            for block in response.iter_bytes():
                content += block
                if len(content) > _MAX_RESPONSE_BYTES:
                    raise InvalidResponseError(f"{url}: body exceeds {_MAX_RESPONSE_BYTES} bytes")
                # The library's timeout applies to each read, not to the whole body.
                if time.monotonic() > deadline:
                    raise httpx.ReadTimeout("the body was incomplete at the deadline")
        retry_after_seconds = _parse_number(response.headers, "Retry-After")
        return Response(index, response.status_code, retry_after_seconds, bytes(content))


def _parse_number(headers: httpx.Headers, name: str) -> float:
    text = headers.get(name, "")
    return float(text) if text.isdecimal() else 0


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
    # Each certificate in `ca_file` is a trust anchor, also one that is not self-signed.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    try:
        # Each of several concatenated files can start with a byte order mark.
        content = Path(ca_file).read_bytes().replace(BOM_UTF8, b"\n")
        # The library accepts only ASCII, and other bytes occur only outside the PEM blocks.
        lines = b"\n".join(content.splitlines())
        context.load_verify_locations(cadata=lines.decode("ascii", errors="ignore"))
    except (OSError, ValueError) as error:
        raise ValueError(f"ca_file {ca_file}: {error}") from error
    return context


def _is_certificate_error(error: BaseException | None) -> bool:
    return error is not None and (
        isinstance(error, ssl.SSLCertVerificationError)
        or _is_certificate_error(error.__cause__ or error.__context__)
    )


def _is_outcome_unknown(result: Response | Exception) -> bool:
    if isinstance(result, Response):
        # A gateway fails a whole batch only before it stores an item. A proxy may do so afterwards.
        return result.status >= 500 and _parse_rejection(result).code == "unknown"
    return not isinstance(result, httpx.ConnectError | httpx.ConnectTimeout | httpx.ProxyError)


def _parse_rejection(response: Response) -> RejectedError:
    try:
        problem = parse_body(Problem, response.content)
    except InvalidResponseError:
        # A proxy's error page is not a problem document.
        return RejectedError(response.status, "unknown", repr(response.content[:200]))
    return RejectedError(response.status, problem.code, problem.detail)
