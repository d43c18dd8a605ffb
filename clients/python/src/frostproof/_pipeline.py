"""Submits a sequence of any length in bounded memory. Each block of it is a batch on a thread."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field

from ._batch import StopCheck
from ._errors import FrostproofError
from ._gateways import BACKFILL_POLL_SECONDS
from ._requests import SignRequest
from ._responses import RequestStatus
from ._statements import MAX_PAYLOAD_BYTES
from ._threads import detach_thread, start_thread

_MAX_BLOCK_REQUEST_COUNT = 1000
# A block counts once for each of these in its messages.
_BLOCK_BYTES = 512 * 2**10
# The gateways pace the requests in flight.
MAX_RUNNING_BLOCK_COUNT = MAX_PAYLOAD_BYTES // _BLOCK_BYTES
# Finished blocks wait for earlier ones, so this is how far the others may pass a slow one.
_MAX_BUFFERED_BLOCK_COUNT = 4 * MAX_RUNNING_BLOCK_COUNT

RequestResult = RequestStatus | FrostproofError


@dataclass
class _Block:
    requests: list[SignRequest] = field(default_factory=list)
    size_bytes: int = 0
    results: Future[list[RequestResult]] = field(default_factory=Future)
    input_error: Exception | None = None
    """What the input raised after these requests."""

    def get_weight(self) -> int:
        return max(1, self.size_bytes // _BLOCK_BYTES)


class Pipeline:
    def __init__(
        self,
        submit_block: Callable[[list[SignRequest], StopCheck], list[RequestResult]],
        can_group_sign: Callable[[str], bool],
    ) -> None:
        self._submit_block, self._can_group_sign = submit_block, can_group_sign
        self._blocks: deque[_Block] = deque()
        self._threads: set[threading.Thread] = set()
        self._is_window_full = self._is_closed = False

    def iterate_results(
        self, requests: Iterable[SignRequest]
    ) -> Iterator[tuple[SignRequest, RequestResult]]:
        try:
            for block in _split_into_blocks(requests):
                yield from self._wait_for_capacity()
                self._start_block(block)
            while self._blocks:
                yield from self._take_first_block()
        finally:
            self._is_closed = True
            for thread in self._threads.copy():
                detach_thread(thread)

    def _wait_for_capacity(self) -> Iterator[tuple[SignRequest, RequestResult]]:
        while True:
            while self._blocks and self._blocks[0].results.done():
                yield from self._take_first_block()
            running = [block for block in self._blocks if not block.results.done()]
            self._is_window_full = (
                sum(map(_Block.get_weight, running)) >= MAX_RUNNING_BLOCK_COUNT
                or sum(map(_Block.get_weight, self._blocks)) >= _MAX_BUFFERED_BLOCK_COUNT
            )
            if not self._is_window_full:
                return
            if running and running[0] is self._blocks[0]:
                wait([block.results for block in running], return_when=FIRST_COMPLETED)

    def _take_first_block(self) -> Iterator[tuple[SignRequest, RequestResult]]:
        block = self._blocks.popleft()
        yield from zip(block.requests, block.results.result(), strict=True)
        if block.input_error is not None:
            raise block.input_error

    def _start_block(self, block: _Block) -> None:
        stalled_at = time.monotonic() + BACKFILL_POLL_SECONDS

        def find_stop_cause(groups: Iterable[str]) -> str | None:
            if self._is_closed:
                return "the iterator was closed"
            is_blocking = self._is_window_full and time.monotonic() >= stalled_at
            if is_blocking and not any(map(self._can_group_sign, set(groups))):
                return "the group cannot sign now, and later requests were waiting"
            return None

        def run_block() -> None:
            try:
                block.results.set_result(self._submit_block(block.requests, find_stop_cause))
            except Exception as error:  # The calling thread raises it.
                block.results.set_exception(error)

        self._blocks.append(block)
        self._threads = {thread for thread in self._threads if thread.is_alive()}
        self._threads.add(start_thread(run_block))


def _split_into_blocks(requests: Iterable[SignRequest]) -> Iterator[_Block]:
    block = _Block()
    try:
        for request in requests:
            block.size_bytes += len(request.statement.build_message())
            block.requests.append(request)
            if len(block.requests) == _MAX_BLOCK_REQUEST_COUNT or block.size_bytes >= _BLOCK_BYTES:
                yield block
                block = _Block()
    except Exception as error:  # It is raised after the results of the earlier requests.
        block.input_error = error
    if block.requests or block.input_error:
        yield block
