"""Submits requests and polls them until each has a result."""

import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass

from ._errors import (
    CertificateError,
    ClientTimeoutError,
    FrostproofError,
    InvalidResponseError,
    RejectedError,
)
from ._gateways import Call, Gateways, Response, is_retryable_status, sleep_until
from ._requests import SignRequest
from ._responses import BatchResults, Problem, RequestStatus, parse_body

_MAX_CHUNK_ITEM_COUNT = 1000
_MAX_CHUNK_BYTES = 4 * 2**20
# An acknowledged request with a larger message is polled by its id.
_MAX_RESUBMITTED_MESSAGE_BYTES = 2 * 2**10
# The least time between two calls for one request, should a gateway answer early.
_MIN_POLL_INTERVAL_SECONDS = 0.1


@dataclass
class _Item:
    index: int
    request: SignRequest
    message_bytes: int
    acknowledged_id: str | None = None
    timeout_cause: str | None = None
    has_failed: bool = False
    """Its last result calls for another gateway."""
    authorization_retry_count: int = 0

    def is_polled_by_id(self) -> bool:
        is_large = self.message_bytes > _MAX_RESUBMITTED_MESSAGE_BYTES
        return is_large and self.acknowledged_id is not None


def submit_requests(
    gateways: Gateways, requests: Sequence[SignRequest], deadline: float, *, wait_for_result: bool
) -> list[RequestStatus | FrostproofError]:
    """Return one result for each of `requests`. None is pending if `wait_for_result` is set."""
    results: dict[int, RequestStatus | FrostproofError] = {}
    unfinished = [
        _Item(index, request, len(request.statement.build_message()))
        for index, request in enumerate(requests)
    ]
    chunks: deque[list[_Item]] = deque()
    next_call_at = 0.0
    while chunks or unfinished:
        is_new_round = not chunks
        if is_new_round:
            chunks, unfinished = _split_items(unfinished), []
        chunk = chunks.popleft()
        # Only a round's first poll by id waits, so that pending requests do not block the others.
        may_wait = is_new_round or not chunk[0].is_polled_by_id()
        if may_wait:
            sleep_until(min(next_call_at, deadline))
        next_poll_at = time.monotonic() + _MIN_POLL_INTERVAL_SECONDS
        try:
            response, bodies = _exchange_chunk(
                gateways, chunk, deadline, wait_for_result and may_wait
            )
        except FrostproofError as error:
            results.update((item.index, _convert_call_error(item, error)) for item in chunk)
            continue
        for item, body in zip(chunk, bodies, strict=True):
            result = _handle_body(item, body, wait_for_result, gateways.count_urls())
            if result is not None:
                results[item.index] = result
                continue
            unfinished.append(item)
            retry_at = time.monotonic() + response.retry_after_seconds
            next_call_at = max(next_call_at, next_poll_at, retry_at)
        statuses = {body.status for body in bodies if isinstance(body, Problem)}
        # A gateway that has lost the leader answers the batch with 200 and each item with 503.
        is_unavailable = any(item.has_failed for item in chunk)
        can_fail_over = is_unavailable and gateways.health.record_failure(response.gateway_index)
        if 429 in statuses:
            gateways.health.suspend_hedging(next_call_at)
        elif can_fail_over:
            next_call_at = next_poll_at
    return [results[index] for index in range(len(requests))]


def _split_items(items: list[_Item]) -> deque[list[_Item]]:
    """Return the chunks of one round: first the polls by id, and then the submissions."""
    chunks = deque([item] for item in items if item.is_polled_by_id())
    queue = deque(item for item in items if not item.is_polled_by_id())
    while queue:
        chunks.append(_take_chunk(queue))
    return chunks


def _take_chunk(queue: deque[_Item]) -> list[_Item]:
    chunk: list[_Item] = []
    chunk_bytes = 0
    while queue and len(chunk) < _MAX_CHUNK_ITEM_COUNT and chunk_bytes < _MAX_CHUNK_BYTES:
        chunk.append(queue.popleft())
        chunk_bytes += chunk[-1].message_bytes
    return chunk


def _exchange_chunk(
    gateways: Gateways, chunk: list[_Item], deadline: float, is_long_poll: bool
) -> tuple[Response, list[RequestStatus | Problem]]:
    if len(chunk) == 1 and chunk[0].acknowledged_id is not None:
        call = Call(
            "GET",
            ["requests", chunk[0].acknowledged_id],
            is_long_poll=is_long_poll,
            is_repeated_poll=True,
        )
        response = gateways.execute_call(call, deadline)
        return response, [parse_body(RequestStatus, response.content)]
    body = {"requests": [item.request.build_batch_item() for item in chunk]}
    call = Call(
        "POST",
        ["batches"],
        body=body,
        is_long_poll=is_long_poll,
        is_idempotent=True,
        is_repeated_poll=all(item.acknowledged_id for item in chunk),
        is_retry=any(item.has_failed for item in chunk),
    )
    response = gateways.execute_call(call, deadline)
    bodies = parse_body(BatchResults, response.content).results
    if len(bodies) != len(chunk):
        raise InvalidResponseError(f"results has {len(bodies)} entries for {len(chunk)} requests")
    return response, bodies


def _handle_body(
    item: _Item, body: RequestStatus | Problem, wait_for_result: bool, gateway_count: int
) -> RequestStatus | FrostproofError | None:
    """Return `None` if `item` needs another call."""
    item.has_failed = isinstance(body, Problem) and body.status >= 500
    if isinstance(body, Problem):
        rejection = RejectedError(body.status, body.code, body.detail)
        # The group may list another gateway as a requester, or none.
        if body.code == "authorization_required" and item.authorization_retry_count < 2 * (
            gateway_count - 1
        ):
            item.authorization_retry_count += 1
            item.has_failed = True
        elif not is_retryable_status(body.status):
            return _convert_call_error(item, rejection)
        item.timeout_cause = str(rejection)
        return None
    expected = item.request.group, item.request.idempotency_key
    if (actual := (body.group, body.idempotency_key)) != expected:
        return InvalidResponseError(f"group and idempotency_key are {actual}, expected {expected}")
    if body.state != "pending" or not wait_for_result:
        return body
    item.acknowledged_id = body.id
    item.timeout_cause = f"request {body.id} is pending"
    return None


def _convert_call_error(item: _Item, error: FrostproofError) -> FrostproofError:
    if isinstance(error, ClientTimeoutError):
        return ClientTimeoutError(item.timeout_cause or error.cause, item.acknowledged_id)
    # The request can be signed although a later call is rejected, as when the token expires.
    if item.acknowledged_id is not None and isinstance(error, RejectedError | CertificateError):
        cause = f"request {item.acknowledged_id} was acknowledged, but has no result yet ({error})"
        return ClientTimeoutError(cause, item.acknowledged_id)
    return error
