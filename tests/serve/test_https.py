"""The server's bounds hold over TLS as they do without it."""

import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pytest
from starlette.responses import Response

from meshjoin.serve.access import Access
from meshjoin.serve.connections import UNSENT_BYTES, Https, Server
from meshjoin.service.credentials import ServerKey
from tests.support.deployments import certify, once
from tests.support.served import PATIENCE_S

REQUEST = b"GET / HTTP/1.1\r\nHost: base\r\nConnection: close\r\n\r\n"


@pytest.fixture
def files(tmp_path):
    certify("127.0.0.1", chain := tmp_path / "chain.pem", key := tmp_path / "key.pem")
    return chain, key


@contextmanager
def serving(key, body=b"well"):
    plain, secure = (socket.create_server(("127.0.0.1", 0), backlog=512) for _ in range(2))
    stop, address = threading.Event(), secure.getsockname()
    server = Server(Response(body), Access.new("127.0.0.1", 0), stop, Https(secure, key.tls))
    with ThreadPoolExecutor(1) as thread, ExitStack() as held:
        thread.submit(server.run, [plain])
        held.callback(stop.set)
        yield server, lambda: held.enter_context(socket.create_connection(address, PATIENCE_S))


def asked(line, chain):
    secured = ssl.create_default_context(cafile=chain).wrap_socket(line, server_hostname="127.0.0.1")
    secured.sendall(REQUEST)
    return secured


def rest_of(line):
    size_bytes = 0
    with line, suppress(OSError):
        while data := line.recv(1 << 20):
            size_bytes += len(data)
    return size_bytes


def test_answers_that_nobody_reads_are_counted_and_the_oldest_is_cut_off(files, monkeypatch):
    monkeypatch.setattr("meshjoin.serve.connections.MOST_UNREAD_BYTES", 20 << 20)
    with serving(ServerKey.read(*files), body := bytes(16 << 20)) as (_, connect):
        lines = []
        for _ in range(5):
            lines.append(asked(connect(), files[0]))
            assert lines[-1].recv(12) == b"HTTP/1.1 200"
        assert [rest_of(line) > len(body) for line in (lines[0], lines[-1])] == [False, True]


def test_a_download_waits_for_as_few_bytes_as_without_tls(files):
    """Or a slow link passes for a stalled one."""
    key = ServerKey.read(*files)
    with serving(key, bytes(16 << 20)) as (server, connect), asked(connect(), files[0]) as line:
        assert line.recv(12)
        [connection] = server.server_state.connections
        assert connection.transport.get_write_buffer_limits()[1] == UNSENT_BYTES


def test_two_hundred_clients_that_come_at_once_all_get_their_handshake(files):
    with serving(ServerKey.read(*files)) as (server, connect):
        once(lambda: server.started)
        first, *_, last = [connect() for _ in range(200)]
        assert rest_of(asked(last, files[0])) and rest_of(asked(first, files[0]))


def test_a_process_that_starts_while_the_key_is_being_renewed_serves_with_the_old_one(files, tmp_path):
    key = ServerKey.read(*files)
    certify("127.0.0.1", tmp_path / "next.pem", files[1])
    with serving(key) as (_, connect):
        assert rest_of(asked(connect(), files[0]))
    with pytest.raises(OSError, match="should hold a certificate and its key"):
        ServerKey.read(*files)
