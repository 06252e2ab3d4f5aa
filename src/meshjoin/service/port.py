"""Keeps the API's port while no base runs, so that no other user can listen there and be sent a token.

A process of its own holds it, from boot. It never listens, so a client is refused until the base is back. It
says which folder it holds the port for by an abstract socket, and only that folder's base joins it.
"""

import socket
import threading
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from meshjoin.serve.access import LOOPBACK, reserve_port, take_port
from meshjoin.service.systemd import Watchdog


def hold(folder: Path, port: int) -> None:
    """Holds the port until it is killed, even if the folder is deleted for a restore. The base may be
    running."""
    with _beside_own(port), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sign:
        sign.bind(_sign_of(folder, port))
        Watchdog().feed()
        threading.Event().wait()


def reserve(folder: Path, port: int) -> socket.socket:
    """For the base, which has the folder's lock. Raises OSError."""
    with suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as asking:
        asking.connect(_sign_of(folder, port))
        return _beside_own(port)
    return reserve_port(LOOPBACK, port)


def _beside_own(port: int) -> socket.socket:
    """See `reserve_port`. Raises OSError if another user has it."""
    try:
        held = take_port(LOOPBACK, port)
    except OSError as error:
        raise OSError(f"cannot hold {LOOPBACK}:{port}: {error}") from None
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
    return held


def _sign_of(folder: Path, port: int) -> bytes:
    return b"\0meshjoin port %d %s" % (port, sha256(bytes(folder.resolve())).hexdigest().encode())
