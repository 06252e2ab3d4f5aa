"""Runs a deployment's base: its loop on this thread, and its wires and its API beside that."""

import logging
import multiprocessing
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import asdict
from functools import partial
from pathlib import Path

from meshjoin import disk
from meshjoin.base.garbage import keep_collections_short
from meshjoin.folder_lock import FolderLock
from meshjoin.gateway.sessions import Wires, over_serial
from meshjoin.serve.access import LOOPBACK, Access
from meshjoin.serve.bases import Bases
from meshjoin.serve.broker import Broker
from meshjoin.serve.connections import Https
from meshjoin.serve.host import THREAD_SWITCH_S
from meshjoin.serve.processes.peers import BASES_HOST
from meshjoin.serve.service import serve
from meshjoin.serve.users import AccessWithUsers
from meshjoin.service import port
from meshjoin.service.credentials import ServerKey, server_tls
from meshjoin.service.folder import UNIT_NAME, Folder
from meshjoin.service.loop import Loop
from meshjoin.service.restored import start_empty_store
from meshjoin.service.standby import StandbyLoop
from meshjoin.service.systemd import PORT_UNIT_NAME, Watchdog, port_unit_for, renew, require_mounts
from meshjoin.standby.roster import KEY_NAME, Roster
from meshjoin.standby.term import Deposed
from meshjoin.store.paths import share_a_disk
from meshjoin.store.recovery import place_log

WINDING_UP_S = 5.0  # for the API to save its cursors

log = logging.getLogger(__name__)


class Service:
    """Whatever forbids it to run is found as it is made. Close it in any case."""

    def __init__(
        self,
        folder: Folder,
        broker: Broker | None = None,
        commit_log: Path | None = None,
        start_empty: bool = False,
        no_wait: bool = False,
    ) -> None:
        self._folder, self._broker = folder, broker
        self.must_begin_again = False
        """Another base has taken over, or a new season has come."""
        config = folder.config
        with ExitStack() as held:
            held.enter_context(closing(FolderLock(folder.path)))
            if start_empty and folder.roster:
                raise OSError(
                    "one of several bases copies another's store by itself: leave out --start-empty"
                )
            if start_empty and not (commit_log and commit_log.exists()):  # which would be a copy
                start_empty_store(folder)
            if commit_log:
                _move_log(folder, commit_log)
            held.enter_context(port.reserve(folder.path, config.api.port))
            disk.if_there_is_room(lambda: renew(folder.path / PORT_UNIT_NAME, port_unit_for(folder.path)))
            self._listener = held.enter_context(_listen(config.gateways.host, config.gateways.port))
            self._https = None
            if https := config.https:
                key = ServerKey.read(folder.path / https.certificate, folder.path / https.key)
                tls = partial(_api_tls, key, folder.roster)
                tls()
                self._https = Https(held.enter_context(_listen(https.host, https.port)), tls)
            self._tls, access = server_tls(folder.tls_path), Access.load(folder.path)
            self._loop: Loop
            self._bases: Bases | None
            if roster := folder.roster:
                self._loop = standby = StandbyLoop(folder, roster)
                held.callback(standby.follower.close)
                self._bases, self.access = standby.bases, standby.shared(access)
            else:
                self._loop = Loop(folder)
                self._bases, self.access = None, access.resumed(LOOPBACK, config.api.port)
            self._loop.no_wait = no_wait
            if asdict(self.access) != asdict(access):  # so a standby can begin again on a full disk
                self.access.save(folder.path)
            self.close: Callable[[], None] = held.pop_all().close

    def stop(self) -> None:
        """Safe in a signal handler."""
        self._loop.stop()

    def run(self, announce: Callable[[Access], None]) -> None:
        """Serves until `stop`. If any part fails, this raises, so that no part is ever quietly missing.

        `announce` is called if the tokens change, as those of several bases may once they have a quorum."""
        sys.setswitchinterval(THREAD_SWITCH_S)
        keep_collections_short()
        loop = self._loop
        with closing(Wires(loop.inbox)) as wires:
            wires.listen(self._listener, self._tls, loop.judge)
            for device in self._folder.config.gateways.serial:
                wires.attend(over_serial(device), loop.judge)
            if not loop.start():
                return
            try:
                if isinstance(loop, StandbyLoop):
                    before, self.access = self.access, loop.with_others_tokens(self.access)
                    if asdict(self.access) != asdict(before):
                        disk.if_there_is_room(partial(self.access.save, self._folder.path))
                        announce(self.access)
                self._serve()
                self.must_begin_again = not loop.is_stopping
            except Deposed as error:
                log.warning("This base is no longer the active one: %s.", error)
                self.must_begin_again = not loop.is_stopping
            finally:
                loop.close()
                for child in multiprocessing.active_children():  # nobody waits for its plan any more
                    child.kill()

    def _serve(self) -> None:
        loop, stop, watchdog = self._loop, threading.Event(), Watchdog()

        def is_stopping() -> bool:
            watchdog.feed()
            return loop.is_stopping or loop.now_ms >= loop.next_season_ms

        def serve_api() -> None:
            try:
                serve(
                    loop,
                    AccessWithUsers(self.access),
                    self._folder.origin,
                    self._broker,
                    stop,
                    self._https,
                    bases=self._bases,
                    is_deployment=True,
                    await_copy=loop.await_copy,
                    keep_ms=self._folder.config.keep_ms,
                )
            except BaseException as error:
                loop.inbox.put(error)

        api = threading.Thread(target=serve_api, name="api", daemon=True)
        api.start()
        try:
            loop.run_until(is_stopping)
        finally:
            stop.set()
        give_up_s = time.monotonic() + WINDING_UP_S
        loop.run_until(lambda: not api.is_alive() or time.monotonic() > give_up_s)


def _api_tls(key: ServerKey, roster: Roster | None) -> ssl.SSLContext:
    """Other bases need not know who has signed that certificate: they are shown the one that they share."""
    tls = key.tls()
    if roster:
        shared = server_tls(roster.home / KEY_NAME)

        def choose(line: ssl.SSLObject, name: str | None, _: object) -> None:
            if name == BASES_HOST:
                line.context = shared

        tls.sni_callback = choose
    return tls


def _move_log(folder: Folder, commit_log: Path) -> None:
    place_log(folder.store_path, commit_log, folder.key)
    if share_a_disk(folder.store_path):
        log.warning("%s is on the same disk as the store. Is its own mounted?", commit_log)
    if require_mounts(folder.path / UNIT_NAME, commit_log):
        log.info("%s now waits for the log's disk: run `systemctl daemon-reload`.", UNIT_NAME)


def _listen(host: str, number: int) -> socket.socket:
    try:
        return socket.create_server((host, number), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except (OSError, TypeError) as error:  # the latter for a name that cannot be encoded
        cause = str(error).partition(" (while")[0]
        raise OSError(f"cannot listen on {host}:{number}: {cause}") from None
