"""A base comes back after ten minutes, and no gateway dials it."""

import threading
import time
from contextlib import closing, contextmanager

import pytest

from meshjoin.deployment import DAY_MS
from meshjoin.gateway import messages as g
from meshjoin.serve.access import Access
from meshjoin.serve.backend import Backend
from meshjoin.service import clock
from meshjoin.service.folder import Folder
from meshjoin.service.loop import Loop
from meshjoin.store.errors import NotActive
from meshjoin.store.store import NUMBERS_PER_MS
from tests.support.commands import meshjoin
from tests.support.deployments import ports, showers
from tests.support.known_issues import known_issue, promised
from tests.support.sites import Gateway, Life

AWAY_MS = 600_000


@contextmanager
def one_life(folder):
    loop, stepped = Loop(Folder.open(folder)), threading.Event()
    turns = iter(range(1 << 60))

    def is_done():
        if next(turns):
            stepped.set()
        return loop.is_stopping

    def live():
        loop.start()
        with closing(loop):
            loop.run_until(is_done)

    (thread := threading.Thread(target=live)).start()
    try:
        assert stepped.wait(240)
        yield Backend(loop, Access.load(folder), None)
    finally:
        loop.stop()
        thread.join()


@pytest.fixture
def folder(tmp_path, monkeypatch):
    meshjoin("init", folder := tmp_path / "base", "--scenario", showers(tmp_path / "s", 1).folder, *ports())
    monkeypatch.setattr("meshjoin.service.loop.DIALLING_MS", 1)
    with one_life(folder):
        pass
    unix_ns, uptime_ms = time.time_ns, clock._uptime_ms
    monkeypatch.setattr(time, "time_ns", lambda: unix_ns() + AWAY_MS * 1_000_000)
    monkeypatch.setattr(clock, "_uptime_ms", lambda: uptime_ms() + AWAY_MS)
    return folder


def drop(backend):
    backend.change(lambda base, now_ms: base.catalog_api.drop(now_ms, "flash_flood"))


def test_a_change_is_dated_by_the_time_at_which_it_is_made(folder):
    with one_life(folder) as backend:
        drop(backend)
        [query] = backend.archive.queries()
    assert query.dropped_ms - query.submitted_ms >= AWAY_MS


def test_after_a_boot_a_change_is_refused_until_the_time_is_sure(folder, monkeypatch):
    monkeypatch.setattr(clock, "_boot", lambda: "the next", raising=False)
    with one_life(folder) as backend:
        with pytest.raises(NotActive, match="cannot date a change"):
            drop(backend)
        assert backend.archive.queries()[0].dropped_ms is None
        monkeypatch.setattr(clock, "_is_synchronised", lambda: True)
        drop(backend)
        [query] = backend.archive.queries()
    assert query.dropped_ms - query.submitted_ms >= AWAY_MS


def test_a_clock_that_a_gateway_has_refuted_puts_no_number_ahead(folder, monkeypatch):
    true_ms, unix_ns = Loop(Folder.open(folder)).now_ms, time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: unix_ns() + DAY_MS * 1_000_000)
    (life := Life(Folder.open(folder))).inbox.put((Gateway(), g.Hello(g.VERSION, 1, 0, 1, 0, true_ms, b"")))
    assert life.start()
    with closing(life):
        assert life.base.store.first_number < NUMBERS_PER_MS * (true_ms + DAY_MS / 2)


def test_a_gateway_tells_of_numbers_that_a_lost_start_took_from_such_a_clock(folder):
    (life := Life(opened := Folder.open(folder))).start()
    with closing(life):
        ahead, token = int(1000 * time.time()) + DAY_MS, opened.credentials_of(0).token.encode()
        life.judge(g.Hello(g.VERSION, 1, 0, 1, ahead, life.now_ms, token))
        life.meet(Gateway())
    with one_life(folder) as backend:
        first = backend.host.call(lambda base, _: base.store.next_report)
    assert first > NUMBERS_PER_MS * (ahead - opened.deployment.settings.start_unix_ms)


@known_issue("restart-without-gateway")
def test_after_a_boot_it_knows_which_windows_have_ended(folder, monkeypatch):
    monkeypatch.setattr(clock, "_boot", lambda: "the next")
    with one_life(folder) as backend:
        [query] = backend.archive.queries()
        promised(backend.host.now_ms - query.submitted_ms >= AWAY_MS, "it lags by the whole outage")
