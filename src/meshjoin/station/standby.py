"""Waits until this base holds its store's lease, and runs it for as long as it does.

A base that loses the lease cannot trust what it holds in memory, and any of its threads may be stuck on a
dead connection. So nothing is wound down: the process is replaced by a fresh one, which is a standby again.
To the mesh and to clients that is the same as a crash, which they already survive.
"""

import logging
import os
import socket
import sys
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pkgutil import resolve_name

from sqlalchemy import select

from meshjoin.base.errors import LeaseLost, StoreError, StoreUnreachable
from meshjoin.base.store import Database
from meshjoin.base.store.identity import check_identity, claim
from meshjoin.base.store.lease import Lease
from meshjoin.base.store.notices import mark_stop
from meshjoin.base.store.schema.core import clock
from meshjoin.serve.logs import log
from meshjoin.station.loop import BaseStation, Setup
from meshjoin.station.watchdog import EVERY_S, Watchdog


def run_in_turn(setup: Setup, database: Database, identity: str, stop: threading.Event) -> None:
    """Until `stop` is set. Raises UnreadableStore, or StoreError if there is no room to start."""
    # Loaded now, so that a takeover is quick, and a broken installation shows before it is needed.
    for name in (setup.program, *([setup.service.entry] if setup.service else [])):
        resolve_name(name)
    _reap_children()
    holder = f"{socket.gethostname()} (process {os.getpid()})"
    lease, watchdog = Lease(database, holder, partial(_start_again, stop)), Watchdog()
    with closing(database):
        try:
            with _fed(watchdog):
                if not _wait_for(lease, database, identity, stop):
                    return
                log("active", store=database.name, fence=lease.fence)
                claim(database, identity)
            [(written_ms,)] = database.rows(select(clock.c.written_ms))
            setup = replace(setup, store=database, not_before_ms=written_ms or 0)
            (station := BaseStation(setup, lease.fence, watchdog.feed)).run(stop)
            if station.now_ms:
                with suppress(StoreError):  # it only spares the operator a notice
                    mark_stop(database, station.now_ms)
        except (LeaseLost, StoreUnreachable) as error:
            lease.lose(str(error))
            threading.Event().wait()  # another thread was first, and is replacing the process
        finally:
            lease.release()


def _wait_for(lease: Lease, database: Database, identity: str, stop: threading.Event) -> bool:
    """A standby with the wrong folder is told now, and not on the night that it is needed."""
    said = None

    def on_waiting(why: str) -> None:
        nonlocal said
        if why != said:
            log("standby", store=database.name, reason=(said := why))
            with suppress(StoreUnreachable):
                check_identity(database, identity)

    with suppress(StoreUnreachable):
        check_identity(database, identity)
    return lease.wait(stop, on_waiting)


def _start_again(stop: threading.Event, reason: str) -> None:
    """From any thread. Every file and socket is closed by this, and the children end when their pipes do."""
    log("lease lost", logging.ERROR, reason=reason)
    try:
        if not stop.is_set():
            os.execv(sys.executable, sys.orig_argv)
    finally:
        os._exit(0 if stop.is_set() else 1)


def _reap_children() -> None:
    """Those of the program that this one has replaced."""
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


@contextmanager
def _fed(watchdog: Watchdog) -> Iterator[None]:
    """To wait, or to migrate a large store, is not to hang."""
    done = threading.Event()

    def feed() -> None:
        while not done.wait(EVERY_S):
            watchdog.feed()

    threading.Thread(target=feed, daemon=True).start()
    try:
        yield
    finally:
        done.set()
