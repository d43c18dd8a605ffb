"""What a client knows about its gateways, from its calls and from probes."""

import math
import re
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial

from ._threads import detach_thread, start_thread

# How long a probe may stay unanswered beyond the gateway's round trip.
_SILENCE_TIMEOUT_SECONDS = 0.06
# Round trips that differ by less count as equal.
_ROUND_TRIP_TOLERANCE_SECONDS = 0.015
# A waiting call is repeated at a gateway whose path to the leader is shorter by more than this.
_MIN_DETOUR_SECONDS = 0.1
# A gateway that was briefly silent is likely to be again, as under packet loss.
_PENALTY_SECONDS = 5
_CALLS_PER_HEDGE = 20
_INITIAL_HEDGE_COUNT = 16
_MAX_SAVED_HEDGE_COUNT = 1024


@dataclass(frozen=True)
class ProbeOutcome:
    is_ready: bool
    is_timeout: bool = False
    leader_round_trip_seconds: float = 0
    gateway_id: str = ""


@dataclass
class _Gateway:
    heard_at: float = -math.inf
    silent_since: float = math.inf
    """The start of the first probe since `heard_at`."""
    probed_at: float = -math.inf
    is_probe_in_flight: bool = False
    is_unready: bool = False
    last_probe: ProbeOutcome = ProbeOutcome(is_ready=False)
    reported_unready_at: float = -math.inf
    far_since: float = math.inf
    """Since when its round trip to the leader has exceeded `_MIN_DETOUR_SECONDS`."""
    penalized_until: float = -math.inf
    failed_at: float = -math.inf
    """The last failure of a call. A gateway can be ready and fail every call."""
    round_trips: deque[float] = field(default_factory=lambda: deque([math.inf], maxlen=2))
    """Of the last two probes, since one may have included a handshake."""

    def get_round_trip(self) -> float:
        return min(self.round_trips)

    def get_call_round_trip(self) -> float:
        """Return the round trip of a call, which the gateway relays to the leader."""
        return self.get_round_trip() + self.last_probe.leader_round_trip_seconds


class Health:
    """Safe to share between threads. Times are those of `time.monotonic`."""

    def __init__(self, gateway_count: int, probe: Callable[[int], ProbeOutcome]) -> None:
        self._gateways = [_Gateway() for _ in range(gateway_count)]
        self._probe = probe
        self._lock = threading.RLock()
        self._probe_ended = threading.Condition(self._lock)
        self._hedge_credit = _INITIAL_HEDGE_COUNT * _CALLS_PER_HEDGE
        self._throttled_until = -math.inf

    def _get_round_trip_limit(self, get_round_trip: Callable[[_Gateway], float]) -> float:
        """Return the longest value of `get_round_trip` that counts as equal to the best."""
        working = (entry for index, entry in enumerate(self._gateways) if not self._is_down(index))
        best = min(map(get_round_trip, working), default=math.inf)
        return best * 1.125 + _ROUND_TRIP_TOLERANCE_SECONDS

    def _get_probe_timeout(self, index: int) -> float:
        ready = (entry for entry in self._gateways if not entry.is_unready)
        best = min(map(_Gateway.get_round_trip, ready), default=math.inf)
        timeouts = [
            self._gateways[index].get_round_trip() + _SILENCE_TIMEOUT_SECONDS,
            2 * best + _ROUND_TRIP_TOLERANCE_SECONDS,
        ]
        return next(filter(math.isfinite, timeouts), _SILENCE_TIMEOUT_SECONDS)

    def _is_unreachable(self, index: int) -> bool:
        """A gateway that reports a failure may still hold a call until it has a leader."""
        gateway = self._gateways[index]
        overdue_at = max(gateway.probed_at, gateway.silent_since) + self._get_probe_timeout(index)
        is_overdue = gateway.is_probe_in_flight and overdue_at <= time.monotonic()
        return is_overdue or (gateway.last_probe.is_timeout and gateway.silent_since < math.inf)

    def get_silence_deadline(self, index: int) -> float:
        """Return the time from which the gateway counts as silent, unless it is heard before."""
        with self._lock:
            return self._gateways[index].silent_since + self._get_probe_timeout(index)

    def format_round_trips(self) -> str:
        """Return `ID=MILLISECONDS` for the gateways that are up, which places their leader."""
        with self._lock:
            return ",".join(
                f"{gateway.last_probe.gateway_id}={int(gateway.get_round_trip() * 1000)}"
                for index, gateway in enumerate(self._gateways)
                if re.fullmatch("[0-9]{1,20}", gateway.last_probe.gateway_id)
                and gateway.last_probe.is_ready
                and not self._is_down(index)
            )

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
                rejection_count = rejection_counts.get(index, 0)
                return (
                    True,
                    self._is_unreachable(index),
                    rejection_count,
                    gateway.penalized_until,
                    gateway.get_round_trip() > nearest_round_trip + _ROUND_TRIP_TOLERANCE_SECONDS,
                )
            return (
                False,
                rejection_counts.get(index, 0),
                gateway.failed_at if is_retry else 0,
                math.isinf(gateway.heard_at),
                gateway.penalized_until > time.monotonic(),
                slow_call_round_trip < gateway.get_call_round_trip() < math.inf,
                slow_round_trip < gateway.get_round_trip() < math.inf,
            )

        with self._lock:
            indexes = list(candidates)
            reachable = (index for index in indexes if not self._is_unreachable(index))
            round_trips = (self._gateways[index].get_round_trip() for index in reachable)
            nearest_round_trip = min(round_trips, default=math.inf)
            slow_round_trip = self._get_round_trip_limit(_Gateway.get_round_trip)
            slow_call_round_trip = self._get_round_trip_limit(_Gateway.get_call_round_trip)
            return min(indexes, key=compute_rank, default=None)

    def request_hedge(
        self,
        silent_index: int,
        candidates: list[int],
        probe_interval_seconds: float,
        *,
        is_lost: bool,
    ) -> int | None:
        """Return a candidate that worked while `silent_index` did not, or else probe for one.

        The calls of a lost gateway also go to one that has only answered, since that holds them
        during an election.
        """
        with self._lock:
            cost = 0 if is_lost else _CALLS_PER_HEDGE
            is_throttled = time.monotonic() < self._throttled_until
            if not is_lost and (self._hedge_credit < cost or is_throttled):
                return None
            silent_since = self._gateways[silent_index].silent_since
            accepts_unready = is_lost and self._is_unreachable(silent_index)

            def is_target(index: int) -> bool:
                gateway = self._gateways[index]
                if self._is_down(index):
                    return accepts_unready and gateway.reported_unready_at > silent_since
                return gateway.heard_at > silent_since

            target = self.select_gateway(filter(is_target, candidates), {})
            if target is None:
                self.probe_gateways(candidates, probe_interval_seconds)
            else:
                self._hedge_credit -= cost
            return target

    def request_shortcut(
        self, index: int, candidates: list[int], probe_interval_seconds: float
    ) -> int | None:
        """Return a candidate that spares a call the long link from `index` to the leader."""
        with self._lock:
            gateway, now = self._gateways[index], time.monotonic()
            may_hedge = self._hedge_credit >= _CALLS_PER_HEDGE and now >= self._throttled_until
            if not may_hedge or math.isinf(gateway.far_since):
                return None
            limit = gateway.get_call_round_trip() - _MIN_DETOUR_SECONDS
            # An earlier report may be that of a neighbor, whose link has degraded too.
            shorter = (
                other
                for other in candidates
                if self._gateways[other].probed_at >= gateway.far_since
                and not self._gateways[other].is_probe_in_flight
                and not self._is_down(other)
                and self._gateways[other].penalized_until <= now
                and self._gateways[other].get_call_round_trip() < limit
            )
            target = self.select_gateway(shorter, {})
            if target is None:
                self.probe_gateways(candidates, probe_interval_seconds)
            else:
                self._hedge_credit -= _CALLS_PER_HEDGE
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
            was_outage = gateway.last_probe.is_timeout or math.isinf(gateway.heard_at)
            if self._is_unreachable(index) and not was_outage:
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

    def wait_for_first_probes(self, timeout_seconds: float) -> None:
        """Wait until some gateway has been heard. The first that is ready is the nearest.

        If half have answered otherwise, an election is likely, and the rest may be lost.
        """

        def has_answers() -> bool:
            probe_count = sum(gateway.is_probe_in_flight for gateway in self._gateways)
            return 2 * probe_count <= len(self._gateways) or any(
                math.isfinite(gateway.heard_at) for gateway in self._gateways
            )

        with self._lock:
            self._probe_ended.wait_for(has_answers, timeout_seconds)

    def _run_probe(self, index: int) -> None:
        outcome = self._probe(index)
        with self._lock:
            gateway = self._gateways[index]
            if outcome.is_ready:
                self.record_answer(index)
                gateway.round_trips.append(time.monotonic() - gateway.probed_at)
            elif not outcome.is_timeout:
                gateway.reported_unready_at = time.monotonic()
            gateway.is_probe_in_flight, gateway.is_unready = False, not outcome.is_ready
            is_far = outcome.leader_round_trip_seconds > _MIN_DETOUR_SECONDS
            gateway.far_since = min(gateway.far_since, time.monotonic()) if is_far else math.inf
            gateway.last_probe = outcome
            self._probe_ended.notify_all()
