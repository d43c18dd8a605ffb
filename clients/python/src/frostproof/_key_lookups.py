"""The look-ups of a batch's group keys. One that keeps failing delays only its own group."""

import queue
import time
from collections.abc import Collection

from ._errors import ClientTimeoutError, FrostproofError
from ._gateways import Call, Gateways
from ._responses import Group, parse_body
from ._threads import start_thread

_MIN_TURN_SECONDS = 1


class KeyLookups:
    """Adds the keys of `groups` to `keys` in the background, until `deadline`."""

    def __init__(
        self,
        gateways: Gateways,
        keys: dict[str, bytes],
        groups: Collection[str],
        deadline: float,
        lookup_timeout_seconds: float,
        thread_count: int,
    ) -> None:
        self.groups = groups
        self._gateways, self._keys, self._deadline = gateways, keys, deadline
        self._turn_seconds = max(lookup_timeout_seconds, _MIN_TURN_SECONDS)
        self._waiting_groups: queue.SimpleQueue[str] = queue.SimpleQueue()
        self._results: queue.SimpleQueue[tuple[str, Exception | None]] = queue.SimpleQueue()
        for group in sorted(groups):
            self._waiting_groups.put(group)
        for _ in range(min(len(groups), thread_count)):
            start_thread(self._run_lookups)

    def take_results(self, *, is_blocking: bool) -> dict[str, FrostproofError | None]:
        """Return the groups whose look-up has ended since the last call, each with its error."""
        results: dict[str, FrostproofError | None] = {}
        while (is_blocking and not results) or not self._results.empty():
            group, error = self._results.get()
            if error is not None and not isinstance(error, FrostproofError):
                raise error
            results[group] = error
        return results

    def _run_lookups(self) -> None:
        while True:
            try:
                group = self._waiting_groups.get_nowait()
            except queue.Empty:
                return
            turn_deadline = min(time.monotonic() + self._turn_seconds, self._deadline)
            try:
                call = Call("GET", ["groups", group])
                response = self._gateways.execute_call(call, turn_deadline)
                public_key = parse_body(Group, response.content).public_key
                self._keys.setdefault(group, bytes.fromhex(public_key))
            except Exception as error:  # The calling thread returns or raises it.
                if isinstance(error, ClientTimeoutError) and turn_deadline < self._deadline:
                    self._waiting_groups.put(group)
                else:
                    self._results.put((group, error))
            else:
                self._results.put((group, None))
