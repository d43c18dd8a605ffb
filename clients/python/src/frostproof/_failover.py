"""Which gateway gets a call, and when the call is repeated elsewhere.

A long poll is indistinguishable from a lost gateway, so a waiting call has its gateway probed. When
that gateway stays silent while another answers, the call is hedged: it is sent there too.
"""

import math
import queue
import random
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Generic, TypeVar

from ._health import Health
from ._threads import detach_thread, start_thread

# A call has its gateway probed at this fraction of its age, so a long wait costs few probes.
_PROBES_PER_AGE = 8
_MIN_PROBE_INTERVAL_SECONDS = 0.02
_MAX_PROBE_INTERVAL_SECONDS = 1.0
# The least time between the probes with which new calls keep every gateway's rank current.
_RANK_REFRESH_INTERVAL_SECONDS = 0.2
# 100 Mbit/s. A body delays the probes that share its uplink, and costs more to repeat.
_UPLOAD_BYTES_PER_SECOND = 12.5e6
# A gateway that stays silent this long after a hedge was due is lost, and not only busy. Its calls
# move on without hedge credit, since that adds no load.
_LOSS_TIMEOUT_SECONDS = 0.25
# An upload that fills the uplink makes it drop probes, and a hedge would halve the upload's rate.
# So each byte beyond this size prolongs the silence that a hedge needs, up to a limit.
# That does not apply to a gateway that has been silent since the upload's start.
_MAX_QUICKLY_HEDGED_BYTES = 256 * 2**10
_SILENCE_SECONDS_PER_BYTE = 2e-6
_MAX_SILENT_RESPONSE_TIMEOUT_COUNT = 2
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0

ResultT = TypeVar("ResultT")


@dataclass(frozen=True)
class CallProfile:
    gateway_count: int
    response_timeout_seconds: float
    is_idempotent: bool
    body_bytes: int
    is_repeated_poll: bool
    is_retry: bool
    rejection_counts: Mapping[int, int]


@dataclass
class _Slot:
    """One call's history at one gateway."""

    response_timeout_seconds: float
    sent_at: float = -math.inf
    retry_at: float = -math.inf
    first_failure_at: float | None = None
    """The time of the call's first failure here, until the next attempt here starts."""
    backoff_seconds: float = _MIN_BACKOFF_SECONDS


class Execution(Generic[ResultT]):
    """The attempts of one call. Each runs `send` on a thread, with an index and a timeout."""

    def __init__(
        self, health: Health, profile: CallProfile, send: Callable[[int, float], ResultT]
    ) -> None:
        self._health, self._profile, self._send = health, profile, send
        self._started_at = time.monotonic()
        self._is_retry = profile.is_retry
        self._is_stopped = False
        indexes = range(profile.gateway_count)
        self._slots = [_Slot(profile.response_timeout_seconds) for _ in indexes]
        # The end of each upload, by gateway index, for the attempts in flight in order of start.
        self._uploaded_at: dict[int, float] = {}
        self._results: queue.SimpleQueue[tuple[int, ResultT | Exception]] = queue.SimpleQueue()
        self._threads: list[threading.Thread] = []
        health.earn_hedge_credit()

    def __enter__(self) -> "Execution[ResultT]":
        return self

    def __exit__(self, *exception_info: object) -> None:
        for thread in self._threads:
            detach_thread(thread)

    def wait_for_attempt(self, deadline: float) -> tuple[int, ResultT | Exception] | None:
        """Return the gateway and the result of the next attempt to end, or `None` at `deadline`."""
        if not self._threads and self._profile.body_bytes > _MAX_QUICKLY_HEDGED_BYTES:
            # A large body takes many round trips, and is not repeated at a nearer gateway.
            self._health.probe_gateways(range(len(self._slots)), _RANK_REFRESH_INTERVAL_SECONDS)
            remaining_seconds = deadline - time.monotonic()
            self._health.wait_for_first_probes(min(remaining_seconds, threading.TIMEOUT_MAX))
        while (now := time.monotonic()) < deadline:
            next_probe_at = math.inf if self._is_stopped else self._check_failed_gateways(now)
            if self._uploaded_at:
                wake_at = math.inf if self._is_stopped else self._check_attempts(now)
            elif self._is_stopped:
                break
            else:
                wake_at = self._start_retry(now)
            try:
                timeout_seconds = max(0, min(wake_at, next_probe_at, deadline) - time.monotonic())
                index, result = self._results.get(timeout=timeout_seconds)
            except queue.Empty:
                continue
            del self._uploaded_at[index]
            return index, result
        return None

    def stop_retries(self) -> None:
        """Make `wait_for_attempt` return `None` once the attempts in flight have ended."""
        self._is_stopped = True

    def has_attempt_in_flight(self) -> bool:
        return bool(self._uploaded_at)

    def handle_failure(self, index: int, retry_after_seconds: float, *, is_timeout: bool) -> None:
        slot, now = self._slots[index], time.monotonic()
        # A later time is that of a 429 to another attempt.
        is_first = slot.backoff_seconds == _MIN_BACKOFF_SECONDS and slot.retry_at <= now
        if is_first and not is_timeout and len(self._slots) > 1:
            slot.first_failure_at = now
        self._delay_retry(index, retry_after_seconds)
        self._health.record_failure(index)
        self._is_retry = True
        if is_timeout:
            slot.response_timeout_seconds *= 2

    def handle_throttling(self, index: int, retry_after_seconds: float) -> None:
        """Admission limits are those of the cluster, so no other gateway is tried meanwhile."""
        retry_at = self._delay_retry(index, retry_after_seconds)
        for slot in self._slots:
            slot.retry_at, slot.first_failure_at = max(slot.retry_at, retry_at), None
        self._health.record_answer(index)
        self._health.suspend_hedging(retry_at)

    def _delay_retry(self, index: int, retry_after_seconds: float) -> float:
        slot = self._slots[index]
        # The jitter spreads the retries of clients that one event interrupted together.
        backoff_seconds = slot.backoff_seconds * random.uniform(0.5, 1)
        slot.retry_at = max(slot.retry_at, time.monotonic() + retry_after_seconds) + backoff_seconds
        slot.backoff_seconds = min(slot.backoff_seconds * 2, _MAX_BACKOFF_SECONDS)
        return slot.retry_at

    def _list_candidates(self, now: float) -> list[int]:
        return [
            index
            for index, slot in enumerate(self._slots)
            if slot.retry_at <= now and index not in self._uploaded_at
        ]

    def _get_probe_interval(self, now: float) -> float:
        age = math.inf if self._profile.is_repeated_poll else now - self._started_at
        interval = max(age / _PROBES_PER_AGE, _MIN_PROBE_INTERVAL_SECONDS)
        return min(interval, _MAX_PROBE_INTERVAL_SECONDS)

    def _check_failed_gateways(self, now: float) -> float:
        """End the delay after a first failure at a ready gateway, and return the next check's time.

        An election is much shorter than `Retry-After`, whose unit is a second.
        """
        next_probe_at, interval = math.inf, self._get_probe_interval(now)
        for index, slot in enumerate(self._slots):
            if slot.first_failure_at is None:
                continue
            if self._health.is_heard_since(index, slot.first_failure_at):
                slot.retry_at, slot.first_failure_at = min(slot.retry_at, now), None
            else:
                self._health.probe_gateways([index], interval / 2)
                next_probe_at = now + interval
        return next_probe_at

    def _start_retry(self, now: float) -> float:
        """Start an attempt if a gateway may be tried, and return the time of the next step."""
        index = self._health.select_gateway(
            self._list_candidates(now), self._profile.rejection_counts, is_retry=self._is_retry
        )
        if index is None:
            return min(slot.retry_at for slot in self._slots)
        self._start_attempt(index, now)
        self._health.probe_gateways(range(len(self._slots)), _RANK_REFRESH_INTERVAL_SECONDS)
        return now + _MIN_PROBE_INTERVAL_SECONDS

    def _check_attempts(self, now: float) -> float:
        """Send the probe or hedge that is due, and return the time of the next step."""
        if not self._profile.is_idempotent or len(self._slots) < 2:
            return math.inf
        # Earlier attempts in flight have already been found silent.
        index, uploaded_at = next(reversed(self._uploaded_at.items()))
        interval = self._get_probe_interval(now)
        self._health.probe_gateways([index], interval / 2)
        if self._profile.body_bytes <= _MAX_QUICKLY_HEDGED_BYTES and not self._is_retry:
            shortcut = self._health.request_shortcut(
                index, self._list_candidates(now), max(interval, _RANK_REFRESH_INTERVAL_SECONDS)
            )
            if shortcut is not None:
                self._start_attempt(shortcut, now)
                return now + interval
        silent_at = max(self._health.get_silence_deadline(index), uploaded_at)
        max_silence_seconds = (
            _MAX_SILENT_RESPONSE_TIMEOUT_COUNT * self._slots[index].response_timeout_seconds
        )
        excess_bytes = max(0, self._profile.body_bytes - _MAX_QUICKLY_HEDGED_BYTES)
        if not self._health.is_heard_since(index, self._slots[index].sent_at):
            excess_bytes = 0
        hedge_at = silent_at + min(excess_bytes * _SILENCE_SECONDS_PER_BYTE, max_silence_seconds)
        lost_at = hedge_at + _LOSS_TIMEOUT_SECONDS
        if now < hedge_at:
            return min(now + interval, hedge_at)
        target = self._health.request_hedge(
            index, self._list_candidates(now), interval / 2, is_lost=now >= lost_at
        )
        if target is None:
            # The hedge waits for a target's answer, at intervals that double.
            return now + min(interval, now - hedge_at + 0.001)
        self._start_attempt(target, now)
        return now + interval

    def _start_attempt(self, index: int, now: float) -> None:
        def run_attempt() -> None:
            try:
                result = self._send(index, self._slots[index].response_timeout_seconds)
            except Exception as error:  # The calling thread handles or raises it.
                self._results.put((index, error))
            else:
                self._results.put((index, result))

        self._slots[index].sent_at, self._slots[index].first_failure_at = now, None
        self._uploaded_at[index] = now + self._profile.body_bytes / _UPLOAD_BYTES_PER_SECOND
        self._threads.append(start_thread(run_attempt))
