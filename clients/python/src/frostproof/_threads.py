"""The threads that send probes and attempts, which a fork waits for once no call needs them.

A thread holds locks of OpenSSL without the GIL, even while it exits. A child that inherits a held
lock blocks in its first handshake, and no timeout ends that.
"""

import os
import threading
import time
from collections.abc import Callable

# A thread that takes longer waits for a silent gateway, and holds no lock meanwhile.
_MAX_FORK_DELAY_SECONDS = 3
_POLL_INTERVAL_SECONDS = 0.001

_detached_threads: set[threading.Thread] = set()


def start_thread(target: Callable[[], object]) -> threading.Thread:
    # An executor's threads would delay the interpreter's exit.
    thread = threading.Thread(target=target, daemon=True)
    thread.start()
    return thread


def detach_thread(thread: threading.Thread) -> None:
    """Record that no call waits for `thread`, so that a fork must."""
    _forget_ended_threads()
    # A green thread, as under gevent, runs on this system thread and cannot overlap its fork.
    if thread.native_id != threading.get_native_id():
        _detached_threads.add(thread)


def _forget_ended_threads() -> None:
    for thread in _detached_threads.copy():
        # The system's thread outlives the interpreter's, and runs OpenSSL's destructors.
        if not thread.is_alive() and not os.path.exists(f"/proc/self/task/{thread.native_id}"):
            _detached_threads.discard(thread)


def _wait_for_detached_threads() -> None:
    deadline = time.monotonic() + _MAX_FORK_DELAY_SECONDS
    while _detached_threads and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_SECONDS)
        _forget_ended_threads()
    _detached_threads.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_wait_for_detached_threads)
