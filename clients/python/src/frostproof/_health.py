"""What a client knows about its gateways, from its calls and from probes."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

from ._threads import detach_thread, start_thread

# How long a probe may stay unanswered beyond the gateway's round trip.
_SILENCE_TIMEOUT_SECONDS = 0.06
# A gateway is slower than another if its round trip exceeds twice the other's by this much.
_ROUND_TRIP_TOLERANCE_SECONDS = 0.015
# A gateway that was silent once is likely to be again, as under packet loss.
_PENALTY_SECONDS = 5
_CALLS_PER_HEDGE = 20
_INITIAL_HEDGE_COUNT = 16
_MAX_SAVED_HEDGE_COUNT = 1024


@dataclass
class _Gateway:
    heard_at: float = -math.inf
    silent_since: float = math.inf
    """The start of the first probe since `heard_at`."""
    probed_at: float = -math.inf
    is_probe_in_flight: bool = False
    is_unready: bool = False
    penalized_until: float = -math.inf
    failed_at: float = -math.inf
    """The last failure of a call. A gateway can be ready and fail every call."""
    round_trips: deque[float] = field(default_factory=lambda: deque([math.inf], maxlen=2))
    """Of the last two probes, since one may have included a handshake."""


class Health:
    """Safe to share between threads. Times are those of `time.monotonic`."""

    def __init__(self, gateway_count: int, probe: Callable[[int], bool]) -> None:
        self._gateways = [_Gateway() for _ in range(gateway_count)]
        self._probe = probe
        self._lock = threading.RLock()
        self._hedge_credit = _INITIAL_HEDGE_COUNT * _CALLS_PER_HEDGE
        self._throttled_until = -math.inf

    def _get_slow_round_trip(self) -> float:
        round_trips = (min(entry.round_trips) for entry in self._gateways if not entry.is_unready)
        return 2 * min(round_trips, default=math.inf) + _ROUND_TRIP_TOLERANCE_SECONDS

    def get_silence_deadline(self, index: int) -> float:
        """Return the time from which the gateway counts as silent, unless it is heard before."""
        with self._lock:
            gateway = self._gateways[index]
            round_trip = min(gateway.round_trips)
            timeouts = [round_trip + _SILENCE_TIMEOUT_SECONDS, self._get_slow_round_trip()]
            timeout_seconds = next(filter(math.isfinite, timeouts), _SILENCE_TIMEOUT_SECONDS)
            return gateway.silent_since + timeout_seconds

    def is_heard_since(self, index: int, monotonic_time: float) -> bool:
        return self._gateways[index].heard_at > monotonic_time

    def _is_down(self, index: int) -> bool:
        is_silent = self.get_silence_deadline(index) <= time.monotonic()
        return is_silent or self._gateways[index].is_unready

    def select_gateway(
        self,
        candidates: Iterable[int],
        rejection_counts: Mapping[int, int],
        *,
        is_retry: bool = False,
    ) -> int | None:
        """Select the first of the healthiest `candidates`.

        A retry prefers the fewest rejections of its call and then the oldest failure, so that it
        reaches every gateway that is up.
        """

        def compute_rank(index: int) -> tuple[float, ...]:
            gateway = self._gateways[index]
            if self._is_down(index):
                # The one whose last failure is oldest comes first.
                return (True, rejection_counts.get(index, 0), gateway.penalized_until)
            return (
                False,
                rejection_counts.get(index, 0),
                gateway.failed_at if is_retry else 0,
                math.isinf(gateway.heard_at),
                gateway.penalized_until > time.monotonic(),
                self._get_slow_round_trip() < min(gateway.round_trips) < math.inf,
            )

        with self._lock:
            return min(candidates, key=compute_rank, default=None)

    def request_hedge(
        self,
        silent_index: int,
        candidates: list[int],
        probe_interval_seconds: float,
        *,
        is_lost: bool,
    ) -> int | None:
        """Return a candidate that worked while `silent_index` did not, or else probe for one."""
        with self._lock:
            cost = 0 if is_lost else _CALLS_PER_HEDGE
            if self._hedge_credit < cost or time.monotonic() < self._throttled_until:
                return None
            silent_since = self._gateways[silent_index].silent_since
            working = (
                index
                for index in candidates
                if self._gateways[index].heard_at > silent_since and not self._is_down(index)
            )
            target = self.select_gateway(working, {})
            if target is None:
                self.probe_gateways(candidates, probe_interval_seconds)
            else:
                self._hedge_credit -= cost
            return target

    def earn_hedge_credit(self) -> None:
        with self._lock:
            limit = _MAX_SAVED_HEDGE_COUNT * _CALLS_PER_HEDGE
            self._hedge_credit = min(self._hedge_credit + 1, limit)

    def suspend_hedging(self, until: float) -> None:
        with self._lock:
            self._throttled_until = max(self._throttled_until, until)

    def record_answer(self, index: int) -> None:
        with self._lock:
            gateway, now = self._gateways[index], time.monotonic()
            if self.get_silence_deadline(index) <= now and math.isfinite(gateway.heard_at):
                gateway.penalized_until = now + _PENALTY_SECONDS
            gateway.heard_at, gateway.silent_since = now, math.inf

    def penalize_gateway(self, index: int) -> None:
        with self._lock:
            self._gateways[index].penalized_until = time.monotonic() + _PENALTY_SECONDS

    def record_failure(self, index: int) -> bool:
        """Return whether a retry need not wait: the failure is new, or another gateway works."""
        with self._lock:
            gateway, now = self._gateways[index], time.monotonic()
            is_new = gateway.penalized_until <= now
            gateway.is_unready, gateway.failed_at = True, now
            self.penalize_gateway(index)
            return (is_new and len(self._gateways) > 1) or any(
                other.penalized_until <= now and not self._is_down(other_index)
                for other_index, other in enumerate(self._gateways)
            )

    def probe_gateways(self, indexes: Iterable[int], min_interval_seconds: float) -> None:
        if len(self._gateways) < 2:
            return
        with self._lock:
            for index in indexes:
                gateway, now = self._gateways[index], time.monotonic()
                is_due = now >= gateway.probed_at + min_interval_seconds
                if is_due and not gateway.is_probe_in_flight:
                    gateway.probed_at, gateway.is_probe_in_flight = now, True
                    detach_thread(start_thread(partial(self._run_probe, index)))
                if gateway.is_probe_in_flight:
                    gateway.silent_since = min(gateway.silent_since, now)

    def _run_probe(self, index: int) -> None:
        is_ready = self._probe(index)
        with self._lock:
            gateway = self._gateways[index]
            if is_ready:
                self.record_answer(index)
                gateway.round_trips.append(time.monotonic() - gateway.probed_at)
            gateway.is_probe_in_flight, gateway.is_unready = False, not is_ready
