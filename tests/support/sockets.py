"""Raw connections to a test's own server."""

import socket
from contextlib import suppress

from tests.support.served import PATIENCE_S


def connect(stack, mesh, saying):
    client = stack.enter_context(socket.socket())
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.settimeout(PATIENCE_S)
    client.connect((mesh.access.host, mesh.access.port))
    client.sendall(saying.encode())
    return client


def request(path, token):
    return f"GET /api/v1{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"


def is_closed(client):
    """By the server. Whatever it sent first is thrown away."""
    client.setblocking(False)
    with suppress(ConnectionResetError):
        try:
            while client.recv(1 << 16):
                pass
        except BlockingIOError:
            return False
    return True
