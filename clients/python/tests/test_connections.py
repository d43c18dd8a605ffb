"""A connection belongs to one thread of one process, and ends with its client."""

import multiprocessing
import socket
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import trustme

from cluster import TIMEOUT_SECONDS
from frostproof import Client, _threads
from frostproof._health import ProbeOutcome


@pytest.fixture
def unanswered_call(tmp_path):
    """A client, the future of its HTTPS call, and the server's end of that call's connection."""
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        client = Client(
            f"https://127.0.0.1:{listener.getsockname()[1]}",
            ca_file=tmp_path / "ca.pem",
            lookup_timeout_seconds=2 * TIMEOUT_SECONDS,
            response_timeout_seconds=2 * TIMEOUT_SECONDS,
        )
        future = executor.submit(client.get_status)
        listener.settimeout(TIMEOUT_SECONDS)
        with client, context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            assert connection.recv(2**16).endswith(b"\r\n\r\n")
            yield client, future, connection


def test_closed_client_does_not_touch_the_files_that_are_opened_next(unanswered_call, tmp_path):
    client, future, connection = unanswered_call
    path, content = tmp_path / "release", b"release" * 1000
    path.write_bytes(content)
    client.close()
    with ExitStack() as exit_stack:
        # One of them gets any descriptor that the client has released.
        files = [exit_stack.enter_context(path.open("r+b")) for _ in range(32)]
        connection.close()
        error = future.exception(TIMEOUT_SECONDS)
        assert [file.read() == content for file in files] == [True] * len(files)
    assert isinstance(error, RuntimeError)


def test_close_ends_the_connection_of_a_call_in_progress(unanswered_call):
    client, future, connection = unanswered_call
    client.close()
    # The end can also arrive as a reset, as when the client has not read the session tickets.
    with suppress(BrokenPipeError, ConnectionResetError):
        assert connection.recv(1) == b""
    with pytest.raises(RuntimeError, match="closed"):
        future.result(TIMEOUT_SECONDS)
    with pytest.raises(RuntimeError, match="closed"):
        client.get_status()


class ClientPortHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = b"%d" % self.client_address[1]
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_forked_process_does_not_use_the_connections_of_its_parent():
    context = multiprocessing.get_context("fork")
    child_ports = context.Queue()
    with ExitStack() as exit_stack:
        server = exit_stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ClientPortHandler))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        exit_stack.callback(server.shutdown)
        url = f"http://127.0.0.1:{server.server_port}"
        client = Client(
            url, lookup_timeout_seconds=TIMEOUT_SECONDS, response_timeout_seconds=TIMEOUT_SECONDS
        )
        exit_stack.enter_context(client)

        def call_and_close():
            with client:
                child_ports.put(client.get_public_key("group-0"))

        parent_port = client.get_public_key("group-0")
        child = context.Process(target=call_and_close)
        child.start()
        child_port = child_ports.get(timeout=TIMEOUT_SECONDS)
        child.join()
        assert child_port not in [parent_port, client.get_public_key("group-0")]


@pytest.mark.parametrize(
    ("name", "value"),
    [("no_proxy", "fd00::/8"), ("no_proxy", "[::1]"), ("all_proxy", "socks5://127.0.0.1:0")],
)
def test_proxy_variable_that_does_not_apply_is_ignored(monkeypatch, name, value):
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy.settimeout(TIMEOUT_SECONDS)
        address = f"127.0.0.1:{proxy.getsockname()[1]}"
        monkeypatch.setenv("no_proxy", "")
        monkeypatch.setenv("https_proxy", address)
        monkeypatch.setenv(name, value)
        with Client(f"https://{address}", lookup_timeout_seconds=TIMEOUT_SECONDS) as client:
            executor.submit(client.get_status)
            with proxy.accept()[0] as connection:
                assert connection.recv(2**16).startswith(b"CONNECT")


@pytest.mark.parametrize(
    ("no_proxy", "is_proxied"),
    [
        ("127.0.0.1/32", False),
        ("127.0.0.0/8", False),
        ("localhost, *", False),
        ("https://127.0.0.1", False),
        ("all://{address}", False),
        ("127.0.0.2/32", True),
        ("http://127.0.0.1", True),
        ("https://127.0.0.1:1", True),
    ],
)
def test_no_proxy_takes_address_ranges_and_urls(monkeypatch, no_proxy, is_proxied):
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        monkeypatch.setenv("no_proxy", no_proxy.format(address=address))
        monkeypatch.setenv("https_proxy", address)
        with Client(f"https://{address}", lookup_timeout_seconds=TIMEOUT_SECONDS) as client:
            executor.submit(client.get_status)
            with listener.accept()[0] as connection:
                assert connection.recv(2**16).startswith(b"CONNECT") == is_proxied


def test_fork_waits_for_the_probes_of_a_finished_call(monkeypatch):
    monkeypatch.setattr("frostproof._threads._MAX_FORK_DELAY_SECONDS", TIMEOUT_SECONDS)
    has_returned, finished_probes = threading.Event(), []

    def probe_slowly(gateways, index):
        has_returned.wait()
        time.sleep(1)
        finished_probes.append(index)
        return ProbeOutcome(is_ready=True)

    monkeypatch.setattr("frostproof._gateways.Gateways._probe_gateway", probe_slowly)
    with ExitStack() as exit_stack:
        server = exit_stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), ClientPortHandler))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        exit_stack.callback(server.shutdown)
        urls = [f"http://127.0.0.1:{server.server_port}"] * 2
        client = exit_stack.enter_context(Client(urls, lookup_timeout_seconds=TIMEOUT_SECONDS))
        client.get_public_key("group-0")
        has_returned.set()
        context = multiprocessing.get_context("fork")
        child = context.Process(target=lambda: sys.exit(len(finished_probes)))
        child.start()
        child.join()
        assert child.exitcode == len(urls)


def test_fork_does_not_wait_for_a_green_thread():
    class GreenThread(threading.Thread):
        """As under gevent, it has the id of the system thread that starts it."""

        native_id = threading.get_native_id()

    thread = GreenThread()
    thread.start()
    thread.join()
    _threads.detach_thread(thread)
    _threads._forget_ended_threads()
    assert thread not in _threads._detached_threads
