"""Named values on the load machine: who is ready, time zero, and the machines' archives."""

import contextlib
import http.client
import http.server
import threading
import time
import urllib.request

PORT = 6999
READ_TIMEOUT_S = 20
MAX_CALL_DURATION_S = 600


class ExchangeServer(http.server.ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self) -> None:
        super().__init__(("", PORT), RequestHandler)
        self.values: dict[str, bytes] = {}
        self.events: dict[str, threading.Event] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def put_value(self, name: str, value: bytes) -> None:
        self.values[name] = value
        self.events.setdefault(name, threading.Event()).set()

    def wait_for_values(self, prefix: str, names: list[str], timeout_s: float) -> dict[str, bytes]:
        """Returns the values that exist after at most `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        for name in names:
            event = self.events.setdefault(prefix + name, threading.Event())
            event.wait(deadline - time.monotonic())
        return {name: self.values[prefix + name] for name in names if prefix + name in self.values}


class RequestHandler(http.server.BaseHTTPRequestHandler):
    server: "ExchangeServer"

    def do_GET(self) -> None:
        value = self.server.wait_for_values("", [self.path], READ_TIMEOUT_S).get(self.path)
        self.send_body(404 if value is None else 200, value or b"")

    def do_PUT(self) -> None:
        length = int(self.headers["content-length"])
        if len(value := self.rfile.read(length)) == length:
            self.server.put_value(self.path, value)
            self.send_body(200, b"")

    def send_body(self, status: int, body: bytes) -> None:
        self.send_response_only(status)
        self.send_header("content-length", str(len(body)))
        with contextlib.suppress(ConnectionError):
            self.end_headers()
            self.wfile.write(body)


def call_exchange(host: str, name: str, value: bytes | None = None) -> bytes:
    """Stores `value`. Without it, waits until `name` has a value and returns that."""
    method = "GET" if value is None else "PUT"
    request = urllib.request.Request(f"http://{host}:{PORT}{name}", value, method=method)
    deadline = time.monotonic() + MAX_CALL_DURATION_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            return send_request(request, READ_TIMEOUT_S + 5)
        time.sleep(0.2)
    raise TimeoutError(f"{method} {request.full_url} failed for {MAX_CALL_DURATION_S} s")


def send_request(request: urllib.request.Request | str, timeout_s: float) -> bytes:
    with urllib.request.urlopen(request, timeout=timeout_s) as response:
        return bytes(response.read())
