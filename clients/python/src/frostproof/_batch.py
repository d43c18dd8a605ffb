"""Submits requests and polls them until each has a result."""

import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import chain

from ._errors import (
    CertificateError,
    ClientTimeoutError,
    FrostproofError,
    IdTokenError,
    InvalidResponseError,
    RejectedError,
    mark_possibly_stored,
)
from ._gateways import Call, Gateways, Response, is_retryable_status, sleep_until
from ._key_lookups import KeyLookups
from ._requests import SignRequest
from ._responses import BatchResults, Problem, RequestStatus, parse_body

_MAX_CHUNK_ITEM_COUNT = 1000
_MAX_CHUNK_BYTES = 4 * 2**20
# An acknowledged request with a larger message is polled by its id.
_MAX_RESUBMITTED_MESSAGE_BYTES = 2 * 2**10
_MAX_POLLS_BETWEEN_CHUNKS = 32
# A group that signs a pending request is slow, not stalled, for this many unfinished chunks.
_SLOW_GROUP_CHUNK_BUDGET = 4
# The least time between two calls for one request, should a gateway answer early.
_MIN_POLL_INTERVAL_SECONDS = 0.1
_AUTHORIZATION_REQUIRED = "authorization_required"
# A request returns to a gateway that has rejected it while the others are down.
_REPEATED_REJECTION_DELAY_SECONDS = 1

StopCheck = Callable[[Iterable[str]], str | None]
"""Gets the groups that have unfinished requests, and returns why to stop waiting for them."""


@dataclass
class _GroupState:
    chunk_budget: int = 0
    """The number of unfinished chunks that do not defer the group."""


@dataclass
class _Item:
    index: int
    request: SignRequest
    message_bytes: int
    group_state: _GroupState
    acknowledged_id: str | None = None
    timeout_cause: str | None = None
    has_failed: bool = False
    """Its last result calls for another gateway."""
    unlisted_gateways: set[int] = field(default_factory=set)
    """The indexes of the gateways that returned `authorization_required`."""
    may_be_stored: bool = False
    """An earlier submission ended with a 5xx for this item."""
    is_probe: bool = False
    """It is polled by id to detect that its group signs, before the group's next chunk."""

    def is_polled_by_id(self) -> bool:
        is_large = self.message_bytes > _MAX_RESUBMITTED_MESSAGE_BYTES
        return (is_large or self.is_probe) and self.acknowledged_id is not None


def submit_requests(
    gateways: Gateways,
    requests: Sequence[SignRequest],
    deadline: float,
    *,
    wait_for_result: bool,
    key_lookups: KeyLookups | None = None,
    find_stop_cause: StopCheck | None = None,
) -> list[RequestStatus | FrostproofError]:
    """Return one result for each of `requests`. None is pending if `wait_for_result` is set.

    A request of a group in `key_lookups` is submitted only once its look-up has succeeded.
    """
    results: dict[int, RequestStatus | FrostproofError] = {}
    unfinished: list[_Item] = []
    keyless_items: dict[str, list[_Item]] = {
        group: [] for group in (key_lookups.groups if key_lookups else ())
    }
    group_states: defaultdict[str, _GroupState] = defaultdict(_GroupState)
    for index, request in enumerate(requests):
        message_bytes = len(request.statement.build_message())
        item = _Item(index, request, message_bytes, group_states[request.group])
        keyless_items.get(request.group, unfinished).append(item)
    chunks: deque[list[_Item]] = deque()
    next_call_at = 0.0
    while chunks or unfinished or keyless_items:
        sleep_until(min(next_call_at, deadline))
        if find_stop_cause and not chunks:
            items = [*unfinished, *chain(*keyless_items.values())]
            if cause := find_stop_cause(item.request.group for item in items):
                for item in items:
                    results[item.index] = ClientTimeoutError(cause, item.acknowledged_id)
                break
        if key_lookups and keyless_items and not chunks:
            for group, key_error in key_lookups.take_results(is_blocking=not unfinished).items():
                if key_error is None:
                    unfinished += keyless_items.pop(group)
                else:
                    results.update((item.index, key_error) for item in keyless_items.pop(group))
            if not unfinished:
                continue
        next_poll_at = time.monotonic() + _MIN_POLL_INTERVAL_SECONDS
        if not chunks:
            polled, chunks = _split_items(unfinished)
            results.update(_poll_items(gateways, polled, deadline, is_waiting=not chunks))
            unfinished = [item for item in polled if item.index not in results]
            if not chunks:
                next_call_at = next_poll_at
                continue
        elif polled := [item for item in unfinished if item.is_polled_by_id()]:
            # The remaining uploads may outlast the deadline.
            polled = polled[-_MAX_POLLS_BETWEEN_CHUNKS:]
            results.update(_poll_items(gateways, polled, deadline, is_waiting=False))
            unfinished = [item for item in unfinished if item.index not in results]
        chunk = chunks.popleft()
        new_items = [item for item in chunk if item.acknowledged_id is None]
        try:
            response, bodies = _submit_chunk(gateways, chunk, deadline, wait_for_result)
        except FrostproofError as error:
            results.update((item.index, _convert_call_error(item, error)) for item in chunk)
            continue
        for item, body in zip(chunk, bodies, strict=True):
            retry_after_seconds = response.retry_after_seconds
            if isinstance(body, Problem) and body.code == _AUTHORIZATION_REQUIRED:
                if response.gateway_index in item.unlisted_gateways:
                    retry_after_seconds = max(
                        retry_after_seconds, _REPEATED_REJECTION_DELAY_SECONDS
                    )
                item.unlisted_gateways.add(response.gateway_index)
                gateways.health.penalize_gateway(response.gateway_index)
            result = _handle_body(item, body, wait_for_result, gateways.count_urls())
            if result is not None:
                results[item.index] = result
                continue
            unfinished.append(item)
            retry_at = time.monotonic() + retry_after_seconds
            next_call_at = max(next_call_at, next_poll_at, retry_at)
        waiting_groups = {item.request.group for item in chunk if item.index not in results}
        if waiting_groups and (keyless_items or _has_several_groups(chain(unfinished, *chunks))):
            _select_probe([item for item in new_items if item.index not in results], chunks)
            deferred, chunks = _defer_groups(chunks, _charge_budgets(group_states, waiting_groups))
            unfinished = deferred + unfinished
        statuses = {body.status for body in bodies if isinstance(body, Problem)}
        # A gateway that has lost the leader answers the batch with 200 and each item with 503.
        is_unavailable = any(status >= 500 for status in statuses)
        can_fail_over = is_unavailable and gateways.health.record_failure(response.gateway_index)
        if 429 in statuses:
            gateways.health.suspend_hedging(next_call_at)
        elif can_fail_over:
            next_call_at = next_poll_at
    return [results[index] for index in range(len(requests))]


def _split_items(items: list[_Item]) -> tuple[list[_Item], deque[list[_Item]]]:
    """Return the items that one round polls by id, and the chunks that it submits."""
    if len(items) == 1 and items[0].acknowledged_id is not None:
        return items, deque()
    submitted = [item for item in items if not item.is_polled_by_id()]
    chunks = _build_chunks(sorted(submitted, key=lambda item: not item.group_state.chunk_budget))
    return [item for item in items if item.is_polled_by_id()], chunks


def _has_several_groups(items: Iterable[_Item]) -> bool:
    return len({item.request.group for item in items}) > 1


def _select_probe(items: list[_Item], chunks: deque[list[_Item]]) -> None:
    """Mark the first of `items` whose group has further requests in `chunks`."""
    groups = {item.request.group for item in chain(*chunks)}
    if probe := next((item for item in items if item.request.group in groups), None):
        probe.is_probe = True


def _charge_budgets(group_states: dict[str, _GroupState], groups: set[str]) -> set[str]:
    """Charge each of `groups` for one chunk, and return those that had no budget."""
    stalled_groups = {group for group in groups if not group_states[group].chunk_budget}
    for group in groups - stalled_groups:
        group_states[group].chunk_budget -= 1
    return stalled_groups


def _defer_groups(
    chunks: deque[list[_Item]], groups: set[str]
) -> tuple[list[_Item], deque[list[_Item]]]:
    """Return the items of `groups`, which wait for the next round, and the chunks of the others.

    Each further chunk of a stalled group would delay the other groups by a long poll.
    """
    deferred = [item for item in chain(*chunks) if item.request.group in groups]
    others = [item for item in chain(*chunks) if item.request.group not in groups]
    return deferred, _build_chunks(others)


def _build_chunks(items: Iterable[_Item]) -> deque[list[_Item]]:
    queue = deque(items)
    chunks: deque[list[_Item]] = deque()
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


def _poll_items(
    gateways: Gateways, items: list[_Item], deadline: float, *, is_waiting: bool
) -> dict[int, RequestStatus | FrostproofError]:
    """Return the results of the acknowledged `items` that have one, by index."""
    futures = []
    for item in items:
        assert item.acknowledged_id is not None
        # Only the first poll waits, so that pending requests do not block the others.
        path, is_long_poll = ["requests", item.acknowledged_id], is_waiting and item is items[0]
        call = Call("GET", path, is_long_poll=is_long_poll, is_repeated_poll=True)
        futures.append(gateways.start_call(call, deadline))
    results = {}
    for item, future in zip(items, futures, strict=True):
        try:
            status = parse_body(RequestStatus, future.result().content)
            result = _handle_body(item, status, True, gateways.count_urls())
        except FrostproofError as error:
            result = _convert_call_error(item, error)
        if result is not None:
            results[item.index] = result
    return results


def _submit_chunk(
    gateways: Gateways, chunk: list[_Item], deadline: float, is_long_poll: bool
) -> tuple[Response, list[RequestStatus | Problem]]:
    requests = [item.request for item in chunk]
    if gateways.job_identity is not None:
        requests = list(map(gateways.job_identity.authorize_request, requests))
    body = {"requests": [request.build_batch_item() for request in requests]}
    call = Call(
        "POST",
        ["batches"],
        query={"envelope": "false"},
        body=body,
        is_backfill=all(item.request.priority == "backfill" for item in chunk),
        is_long_poll=is_long_poll,
        is_idempotent=True,
        is_repeated_poll=all(item.acknowledged_id for item in chunk),
        is_retry=any(item.has_failed for item in chunk),
        is_submission=True,
        rejection_counts=Counter(index for item in chunk for index in item.unlisted_gateways),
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
    item.may_be_stored |= item.has_failed
    if isinstance(body, Problem):
        rejection = RejectedError(body.status, body.code, body.detail)
        # The group may list another gateway as a requester, or none.
        if body.code == _AUTHORIZATION_REQUIRED and len(item.unlisted_gateways) < gateway_count:
            item.has_failed = True
        elif not is_retryable_status(body.status):
            return _convert_call_error(item, rejection)
        item.timeout_cause = str(rejection)
        return None
    expected = item.request.group, item.request.idempotency_key
    if (actual := (body.group, body.idempotency_key)) != expected:
        return InvalidResponseError(f"group and idempotency_key are {actual}, expected {expected}")
    # A request that is signed on its first submission may have been signed before this batch.
    if body.state == "signed" and item.acknowledged_id is not None:
        item.group_state.chunk_budget = _SLOW_GROUP_CHUNK_BUDGET
    if body.state != "pending" or not wait_for_result:
        return body
    item.acknowledged_id = body.id
    item.timeout_cause = f"request {body.id} is pending"
    return None


def _convert_call_error(item: _Item, error: FrostproofError) -> FrostproofError:
    if isinstance(error, ClientTimeoutError):
        return ClientTimeoutError(item.timeout_cause or error.cause, item.acknowledged_id)
    # The request can be signed although a later call is rejected, as when the token expires.
    if item.acknowledged_id is not None and isinstance(
        error, RejectedError | CertificateError | IdTokenError
    ):
        cause = f"request {item.acknowledged_id} was acknowledged, but has no result yet ({error})"
        return ClientTimeoutError(cause, item.acknowledged_id)
    return mark_possibly_stored(error) if item.may_be_stored else error
