"""Submits a sequence of any length in bounded memory. Each block of it is a batch on a thread."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field
from typing import Any

from ._batch import StopCheck
from ._errors import FrostproofError
from ._gateways import BACKFILL_POLL_SECONDS
from ._requests import SignRequest
from ._responses import RequestStatus
from ._statements import MAX_PAYLOAD_BYTES
from ._threads import detach_thread, start_thread

_MAX_BLOCK_REQUEST_COUNT = 1000
_BLOCK_BYTES = 512 * 2**10
# Both bounds are in full blocks: see `_Block.get_weight`. The gateways pace the requests in flight.
MAX_RUNNING_BLOCK_COUNT = MAX_PAYLOAD_BYTES // _BLOCK_BYTES
# Finished blocks wait for earlier ones, so this is how far the others may pass a slow one.
_MAX_BUFFERED_BLOCK_COUNT = 4 * MAX_RUNNING_BLOCK_COUNT
# A block that is not full is submitted this long after its first request.
_MAX_FILL_SECONDS = 0.5
# Or that long for each this many unfinished blocks, since each has a thread and a call. So a slow
# input has at most about 200 of them within a timeout of 600 s.
_BLOCKS_PER_FILL_PERIOD = 16

RequestResult = RequestStatus | FrostproofError


@dataclass
class _Block:
    """The calling thread reads the input, which may be bound to it, and the block's own submits."""

    requests: list[SignRequest] = field(default_factory=list)
    size_bytes: int = 0
    results: Future[list[RequestResult]] = field(default_factory=Future)
    released: Future[None] = field(default_factory=Future)
    """Done once at most the requests of stalled groups are unfinished."""
    closed: threading.Event = field(default_factory=threading.Event)
    lock: threading.Lock = field(default_factory=threading.Lock)

    def get_weight(self) -> float:
        """Return the number of full blocks that its requests or its bytes amount to."""
        return max(len(self.requests) / _MAX_BLOCK_REQUEST_COUNT, self.size_bytes / _BLOCK_BYTES)

    def add_request(self, request: SignRequest, size_bytes: int) -> bool:
        """Return `False`, and add nothing, if the block is closed."""
        with self.lock:
            if self.closed.is_set():
                return False
            self.size_bytes += size_bytes
            self.requests.append(request)
            if len(self.requests) == _MAX_BLOCK_REQUEST_COUNT or self.size_bytes >= _BLOCK_BYTES:
                self.closed.set()
            return True

    def wait_until_closed(self, fill_seconds: float) -> None:
        self.closed.wait(fill_seconds)
        with self.lock:
            self.closed.set()


class Pipeline:
    def __init__(
        self,
        submit_block: Callable[[list[SignRequest], StopCheck], list[RequestResult]],
        can_group_sign: Callable[[str], bool],
    ) -> None:
        self._submit_block, self._can_group_sign = submit_block, can_group_sign
        self._blocks: deque[_Block] = deque()
        self._threads: set[threading.Thread] = set()
        # The groups that could not sign at the last check, and have signed nothing since.
        self._stalled_groups: set[str] = set()
        self._input_error: Exception | None = None
        self._is_window_full = self._is_buffer_full = self._is_closed = False

    def iterate_results(
        self, requests: Iterable[SignRequest]
    ) -> Iterator[tuple[SignRequest, RequestResult]]:
        try:
            for request, size_bytes in self._read_input(requests):
                if not (self._blocks and self._blocks[-1].add_request(request, size_bytes)):
                    yield from self._wait_for_capacity()
                    self._start_block(request, size_bytes)
            if self._blocks:
                self._blocks[-1].closed.set()
            while self._blocks:
                yield from self._take_first_block()
            if self._input_error is not None:
                raise self._input_error
        finally:
            self._is_closed = True
            for thread in self._threads.copy():
                detach_thread(thread)

    def _read_input(self, requests: Iterable[SignRequest]) -> Iterator[tuple[SignRequest, int]]:
        try:
            for request in requests:
                yield request, len(request.statement.build_message())
        except Exception as error:  # It is raised after the results of the earlier requests.
            self._input_error = error

    def _wait_for_capacity(self) -> Iterator[tuple[SignRequest, RequestResult]]:
        while True:
            while self._blocks and self._blocks[0].results.done():
                yield from self._take_first_block()
            running = [block for block in self._blocks if not block.released.done()]
            self._is_buffer_full = (
                sum(map(_Block.get_weight, self._blocks)) >= _MAX_BUFFERED_BLOCK_COUNT
            )
            self._is_window_full = (
                self._is_buffer_full
                or sum(map(_Block.get_weight, running)) >= MAX_RUNNING_BLOCK_COUNT
            )
            if not self._is_window_full:
                return
            futures: list[Future[Any]] = [block.released for block in running]
            wait([self._blocks[0].results, *futures], return_when=FIRST_COMPLETED)

    def _take_first_block(self) -> Iterator[tuple[SignRequest, RequestResult]]:
        block = self._blocks.popleft()
        yield from zip(block.requests, block.results.result(), strict=True)

    def _start_block(self, request: SignRequest, size_bytes: int) -> None:
        block = _Block()
        block.add_request(request, size_bytes)
        unfinished_count = sum(not other.results.done() for other in self._blocks)
        fill_seconds = _MAX_FILL_SECONDS * max(1, unfinished_count / _BLOCKS_PER_FILL_PERIOD)
        self._blocks.append(block)
        self._start_task(block.results, lambda: self._run_block(block, fill_seconds))

    def _start_task(
        self, future: Future[list[RequestResult]], task: Callable[[], list[RequestResult]]
    ) -> None:
        def run_task() -> None:
            try:
                future.set_result(task())
            except Exception as error:  # The calling thread raises it.
                future.set_exception(error)

        self._threads -= {thread for thread in self._threads.copy() if not thread.is_alive()}
        self._threads.add(start_thread(run_task))

    def _run_block(self, block: _Block, fill_seconds: float) -> list[RequestResult]:
        """Give stalled groups calls of their own, since a call ends only with its long poll."""
        block.wait_until_closed(fill_seconds)
        stalled_groups = self._stalled_groups.copy()
        stalled = [request for request in block.requests if request.group in stalled_groups]
        others = [request for request in block.requests if request.group not in stalled_groups]
        stalled_future: Future[list[RequestResult]] = Future()
        if stalled:
            self._start_task(stalled_future, lambda: self._submit_stalled_requests(stalled))
        stalled_at = time.monotonic() + BACKFILL_POLL_SECONDS
        other_results = iter(
            self._submit_requests(
                others, lambda: self._is_window_full and time.monotonic() >= stalled_at
            )
        )
        block.released.set_result(None)
        stalled_results = iter(stalled_future.result() if stalled else ())
        return [
            next(stalled_results if request.group in stalled_groups else other_results)
            for request in block.requests
        ]

    def _submit_stalled_requests(self, requests: list[SignRequest]) -> list[RequestResult]:
        results = self._submit_requests(requests, lambda: self._is_buffer_full)
        self._stalled_groups -= {
            result.group
            for result in results
            if isinstance(result, RequestStatus) and result.state == "signed"
        }
        return results

    def _submit_requests(
        self, requests: list[SignRequest], is_blocking_input: Callable[[], bool]
    ) -> list[RequestResult]:
        def find_stop_cause(groups: Iterable[str]) -> str | None:
            if self._is_closed:
                return "the iterator was closed"
            unfinished_groups = set(groups)
            if is_blocking_input() and not any(map(self._can_group_sign, unfinished_groups)):
                self._stalled_groups |= unfinished_groups
                return "the group cannot sign now, and later requests were waiting"
            return None

        return self._submit_block(requests, find_stop_cause)
