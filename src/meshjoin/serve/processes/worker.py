"""An API process: the web server, over a store that it only reads and a base that it only hears from."""

import socket
import ssl
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, nullcontext, suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

from starlette.middleware.cors import CORSMiddleware

from meshjoin.base.catalog.fleet import FLEET, with_changes
from meshjoin.deployment import Deployment
from meshjoin.scenario.model import Origin
from meshjoin.serve.access import Access
from meshjoin.serve.app import build_app
from meshjoin.serve.backend import Backend
from meshjoin.serve.bases import Bases
from meshjoin.serve.behind import Behind
from meshjoin.serve.compression import Compression
from meshjoin.serve.connections import Https, Server
from meshjoin.serve.guard import Guard
from meshjoin.serve.host import NeedsTheBase
from meshjoin.serve.logs import log_failure, log_to, logging_on_a_thread
from meshjoin.serve.metrics import Metrics
from meshjoin.serve.parts import in_a_thread, run_together
from meshjoin.serve.processes.line import HungUp, Line
from meshjoin.serve.processes.peers import InStep, Peers
from meshjoin.serve.processes.relay import Relay, ask_own_base
from meshjoin.store.borrowed import Borrowed
from meshjoin.store.errors import UnreadableStore

ON_LOOPBACK = r"http://(127\.0\.0\.1|localhost):\d+"


class Setup(NamedTuple):
    store_path: Path
    access: Access
    origin: Origin | None
    make_tls: Callable[[], ssl.SSLContext] | None  # for the second listener
    bases: Bases | None


class News(NamedTuple):
    """The base's process sends it ten times a second, and before it confirms a change."""

    now_ms: int
    is_unwritable: bool
    deployment: Deployment | None  # None if it is as before
    has_changed: bool


class _Host:
    """The base, as far as the news tell of it."""

    deployment: Deployment
    store_path: Path
    now_ms: int
    is_unwritable: bool
    backend: Backend | None = None

    def __init__(self) -> None:
        self._changing, self._fleet_version, self._tables_version = threading.Lock(), 0, 0

    @property
    def emulator(self) -> NoReturn:
        raise NeedsTheBase

    def call(self, function: object) -> NoReturn:
        raise NeedsTheBase

    def hear(self, news: News) -> None:
        with self._changing:  # first, since it may prolong the run
            if news.deployment and news.deployment.fleet.version >= self._fleet_version:
                self.deployment = news.deployment
        self.now_ms, self.is_unwritable = news.now_ms, news.is_unwritable

    def show_stored_changes(self) -> None:
        """Those of another base, of which the news tell only later."""
        assert self.backend
        stored = self.backend.archive.catalog(self._tables_version)
        if any(name == FLEET for _, name, *_ in stored.tables):
            versions = self.backend.archive.table_versions()
            with self._changing:
                self.deployment = with_changes(self.deployment, versions)
                self._fleet_version = self.deployment.fleet.version
        self._tables_version = stored.tables_version
        self.backend.note_change()


def work(
    pipe: Connection, listeners: Sequence[socket.socket], settle: Callable[[], None] | None = None
) -> None:
    """Until the base's process says stop, or has gone. Only a real process has to `settle`."""
    host, stop = _Host(), threading.Event()

    def hear(news: News) -> Future[None] | None:
        host.hear(news)
        return in_a_thread(partial(show_change, host.backend)) if news.has_changed and host.backend else None

    def show_change(backend: Backend) -> None:
        """Or ends, rather than let in a user who has been removed."""
        try:
            backend.note_change()
        except Exception:
            log_failure("api process failed")
            stop.set()
            line.ended.wait()

    line = Line(pipe, {"news": hear, "stop": stop.set})
    line.open()
    with ExitStack() as held:
        held.callback(line.ended.wait)
        held.callback(line.hang_up)
        for listener in listeners:
            held.enter_context(listener)
        try:
            with suppress(HungUp):
                _serve(host, line, listeners, stop, settle)
        except UnreadableStore as error:
            line.ask("failed", error)
        except Exception as error:
            log_failure("api process failed")
            line.ask("failed", OSError(f"an API process has failed: {error!r}"))


def _serve(
    host: _Host,
    line: Line,
    listeners: Sequence[socket.socket],
    stop: threading.Event,
    settle: Callable[[], None] | None,
) -> None:
    host.store_path, access, origin, make_tls, bases = line.ask("setup").result()
    log_to(host.store_path.parent)
    store = Borrowed(host.store_path, lambda *seen: line.ask("vouch", *seen).result())
    host.backend = backend = Backend(host, access, origin, store, lambda: host.is_unwritable, line.ask)
    app, ask = build_app(backend, Metrics(backend, None), bool(bases)), partial(ask_own_base, line)
    peers = Peers(bases, backend, ask, host.show_stored_changes) if bases else None
    app.add_middleware(Relay, peers.ask_active if peers else ask, backend)
    app.add_middleware(Behind, backend)
    app.add_middleware(Compression)
    app.add_middleware(Guard, access, bases.urls if bases else ())
    if peers:  # whose consoles may come here. No request has a cookie, so that lets no page act for its user
        app.add_middleware(InStep, peers)
        everything: dict[str, Any] = {"allow_methods": ["*"], "allow_headers": ["*"], "expose_headers": ["*"]}
        app.add_middleware(CORSMiddleware, peers.bases.urls, allow_origin_regex=ON_LOOPBACK, **everything)
    server = Server(app, access, stop, make_tls and Https(listeners[1], make_tls))
    line.ask("ready").result()  # from now on, no change is confirmed before this process has heard of it
    backend.note_change()
    if settle:
        settle()
        in_a_thread(lambda: backend.plan_ahead(stop))
    with logging_on_a_thread() if settle else nullcontext():
        run_together(stop, lambda: server.run([listeners[0]]), lambda: backend.follow(stop))
