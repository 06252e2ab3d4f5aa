"""No reader is shown a change that the loss of one copy of the store could still take back."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshjoin.base.results.published import Published
from meshjoin.serve import backend
from meshjoin.serve.questions import Asking
from meshjoin.store.log import SqliteLog
from tests.support.served import PATIENCE_S, flood

ONCE = Asking(sql="SELECT count(*) AS n FROM rain", from_ms=0, to_ms=500)


def shown(mesh, client):
    """The routes for questions wait for the base's loop, which is in the commit. Their store does not."""
    return client.queries(), client.tables(), Published(mesh.store_path, mesh.deployment).catalog(0).questions


@pytest.mark.parametrize(
    "change",
    [
        lambda c: c.submit(flood("other")),
        lambda c: c.replace("flood", flood(mm=9)),
        lambda c: c.drop("flood"),
        lambda c: c.pause("flood"),
        lambda c: c.load_table("limits", "most\n8\n"),
        lambda c: c.ask(ONCE.model_copy(update={"to_ms": 900})),
        lambda c: c.cancel(c.questions()[0].id),
    ],
    ids=["submit", "replace", "drop", "pause", "load_table", "ask", "cancel"],
)
def test_a_change_is_not_shown_to_a_reader_before_it_is_safe(mesh, client, monkeypatch, change):
    append, is_made, is_safe = SqliteLog.append, threading.Event(), threading.Event()

    def slowly(log, entry):
        is_made.set()
        is_safe.wait()
        append(log, entry)

    monkeypatch.setattr(backend, "STATUS_KEPT_S", 0)
    client.ask(ONCE)
    before = shown(mesh, client)
    monkeypatch.setattr(SqliteLog, "append", slowly)
    with ThreadPoolExecutor() as operator:
        confirmed = operator.submit(change, client)
        try:
            assert is_made.wait(PATIENCE_S) and shown(mesh, client) == before and not confirmed.done()
        finally:
            is_safe.set()
        confirmed.result()
    assert shown(mesh, client) != before
