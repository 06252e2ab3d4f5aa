"""A Python has only the constants of the headers that it was built with."""

import socket

from meshjoin.serve.connections import UNSENT_BYTES, listen


def test_unsent_bytes_are_limited_where_that_option_has_no_name(monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert listen(listener).getsockopt(socket.IPPROTO_TCP, 25) == UNSENT_BYTES
