"""A base comes back after ten minutes, and no gateway dials it."""

import threading
import time
from contextlib import closing, contextmanager

import pytest

from meshjoin.serve.access import Access
from meshjoin.serve.backend import Backend
from meshjoin.service import clock
from meshjoin.service.folder import Folder
from meshjoin.service.loop import Loop
from meshjoin.store.errors import NotActive
from tests.support.commands import meshjoin
from tests.support.deployments import ports, showers
from tests.support.known_issues import known_issue, promised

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
    backend.change(lambda base, now_ms: base.desk.drop(now_ms, "flash_flood"))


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


@known_issue("restart-without-gateway")
def test_after_a_boot_it_knows_which_windows_have_ended(folder, monkeypatch):
    monkeypatch.setattr(clock, "_boot", lambda: "the next")
    with one_life(folder) as backend:
        [query] = backend.archive.queries()
        promised(backend.host.now_ms - query.submitted_ms >= AWAY_MS, "it lags by the whole outage")
