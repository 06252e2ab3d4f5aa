"""Who can have the API's port."""

import os
import socket
from contextlib import contextmanager

import pytest

from meshjoin.serve.access import LOOPBACK, reserve_port

NOBODY = 65_534


@contextmanager
def as_another_user():
    """If this one can become another."""
    user = os.geteuid()
    os.seteuid(user or NOBODY)
    try:
        yield user == 0
    finally:
        os.seteuid(user)


def can_bind(host, port, options):
    with socket.socket() as thief:
        for option in options:
            thief.setsockopt(socket.SOL_SOCKET, option, 1)
        try:
            thief.bind((host, port))
        except OSError:
            return False
    return True


def test_nobody_can_take_the_port_while_the_base_is_down(mesh):
    mesh.stop_service()
    try:
        with as_another_user() as is_another:
            ways = [[], [socket.SO_REUSEADDR]]
            ways += [[*way, socket.SO_REUSEPORT] for way in ways if is_another]
            taken = [way for way in ways for host in (LOOPBACK, "") if can_bind(host, mesh.access.port, way)]
    finally:
        mesh.start_service()
    assert not taken


def test_another_run_of_the_same_user_cannot_share_it():
    with reserve_port(LOOPBACK, 0) as reserved, pytest.raises(OSError, match="already in use"):
        reserve_port(*reserved.getsockname())


def test_a_port_whose_last_connections_still_linger_can_be_had():
    with socket.create_server((LOOPBACK, 0)) as earlier:
        address = earlier.getsockname()
        with socket.create_connection(address):
            earlier.accept()[0].close()
    reserve_port(*address).close()
