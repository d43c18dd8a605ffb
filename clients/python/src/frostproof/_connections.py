"""A pool of connections, each of which one thread at a time uses and closes.

OpenSSL keeps a socket's descriptor number. If another thread closed the socket, the thread that
uses it would read from and write to the next file that the process opens. A shared `httpx.Client`
closes sockets from any thread, so each connection has an `httpx.Client` of its own.
"""

import socket
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import httpx

_MAX_IDLE_CONNECTIONS_PER_GATEWAY = 32


@dataclass(eq=False)
class _Connection:
    http: httpx.Client
    duplicate_socket: socket.socket | None = None
    """For a shutdown from another thread. It is used and closed only under the pool's lock."""

    def replace_socket(self, duplicate_socket: socket.socket | None) -> None:
        if self.duplicate_socket is not None:
            self.duplicate_socket.close()
        self.duplicate_socket = duplicate_socket

    def shut_down_socket(self) -> None:
        if self.duplicate_socket is not None:
            # The peer may have reset the connection.
            with suppress(OSError):
                self.duplicate_socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.replace_socket(None)
        self.http.close()


class ConnectionPool:
    """Safe to share between the threads of one process."""

    def __init__(self, create_http_client: Callable[[int], httpx.Client]) -> None:
        """`create_http_client` takes a gateway's index."""
        self._create_http_client = create_http_client
        # Reentrant, because a signal handler may call `close`.
        self._lock = threading.RLock()
        self._idle: defaultdict[int, list[_Connection]] = defaultdict(list)
        self._in_use: set[_Connection] = set()
        self._is_closed = False

    def close(self) -> None:
        """Nothing is sent from now on. A thread that uses a connection wakes and closes it."""
        with self._lock:
            self._is_closed = True
            for connection in self._in_use:
                connection.shut_down_socket()
            while self._idle:
                for connection in self._idle.popitem()[1]:
                    connection.close()

    @contextmanager
    def open_response(
        self, gateway_index: int, method: str, url: str, **options: Any
    ) -> Iterator[httpx.Response]:
        """Send a request with the `options` of `httpx.Client.stream`."""
        connection, is_reusable = self._acquire_connection(gateway_index), False
        extensions = {"trace": partial(self._handle_trace_event, connection)}
        try:
            with connection.http.stream(method, url, extensions=extensions, **options) as response:
                yield response
            is_reusable = True
        finally:
            self._release_connection(gateway_index, connection, is_reusable)

    def _acquire_connection(self, gateway_index: int) -> _Connection:
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            idle = self._idle[gateway_index]
            connection = (
                idle.pop() if idle else _Connection(self._create_http_client(gateway_index))
            )
            self._in_use.add(connection)
            return connection

    def _release_connection(
        self, gateway_index: int, connection: _Connection, is_reusable: bool
    ) -> None:
        with self._lock:
            self._in_use.remove(connection)
            idle = self._idle[gateway_index]
            if (
                is_reusable
                and not self._is_closed
                and len(idle) < _MAX_IDLE_CONNECTIONS_PER_GATEWAY
            ):
                idle.append(connection)
            else:
                connection.close()

    def _handle_trace_event(
        self, connection: _Connection, event_name: str, event: Mapping[str, Any]
    ) -> None:
        if not event_name.endswith(".connect_tcp.complete"):
            return
        new_socket = event["return_value"].get_extra_info("socket")
        with self._lock:
            try:
                connection.replace_socket(new_socket.dup())
            except OSError as error:
                new_socket.close()
                raise httpx.ConnectError(str(error)) from error
            if self._is_closed:
                connection.shut_down_socket()
