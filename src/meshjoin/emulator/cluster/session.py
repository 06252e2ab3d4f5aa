"""Joining a Ray cluster that somebody else has started, or saying in one line why we cannot."""

import logging
import os
import socket
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from importlib.util import find_spec

KNOCK_S = 5


class ClusterError(OSError):
    """The cluster is not fit for use, and its operator can do something about it."""


@contextmanager
def joined(address: str) -> Iterator[None]:
    """`address` is the head's HOST:PORT. This machine must itself be part of the cluster."""
    if find_spec("ray") is None:
        raise ClusterError("--cluster needs Ray: pip install 'meshjoin[cluster]'")
    _knock(address)
    os.environ.setdefault("RAY_AUTH_MODE", "token")
    import ray

    try:
        with chdir("/"):  # Ray puts our working folder first on the import path of every worker
            ray.init(address, logging_level=logging.ERROR, log_to_driver=False)
    except (ConnectionError, RuntimeError, ray.exceptions.RayError) as error:
        raise ClusterError(f"could not join the Ray cluster at {address}: {error}") from None
    try:
        yield
    finally:
        ray.shutdown()


def _knock(address: str) -> None:
    """Left to itself, Ray would retry a wrong address for minutes."""
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and int(port) < 1 << 16):
        raise ClusterError(f"a cluster's address is HOST:PORT, not {address!r}")
    try:
        socket.create_connection((host, int(port)), KNOCK_S).close()
    except OSError as error:
        raise ClusterError(f"no Ray cluster answers at {address}: {error}") from None
