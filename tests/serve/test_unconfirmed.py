"""No reader is shown a change that a loss of the store could still take back, and none waits for it."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshjoin.serve import backend
from meshjoin.serve.questions import Asking
from tests.support.served import PATIENCE_S, flood

ONCE = Asking(sql="SELECT count(*) AS n FROM rain", from_ms=0, to_ms=500)


@pytest.fixture(autouse=True)
def nothing_is_kept(monkeypatch):
    monkeypatch.setattr(backend, "STATUS_KEPT_S", 0)


@pytest.fixture
def hold_next_change(mesh, monkeypatch):
    """It is made, and the host takes until `is_safe` to keep it."""
    look, is_made, is_safe = mesh.call, threading.Event(), threading.Event()

    def call(function):
        result = look(function)
        if not is_made.is_set():
            is_made.set()
            assert is_safe.wait(PATIENCE_S)
        return result

    def hold():
        monkeypatch.setattr(mesh, "look", look)
        monkeypatch.setattr(mesh, "call", call)
        return is_made, is_safe

    return hold


def shown(client):
    questions = client.questions()
    return client.queries(), client.tables(), questions, [client.question(each.id) for each in questions]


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
def test_a_change_is_not_shown_to_a_reader_before_it_is_safe(client, hold_next_change, change):
    client.ask(ONCE)
    before = shown(client)
    is_made, is_safe = hold_next_change()
    with ThreadPoolExecutor() as operator:
        confirmed = operator.submit(change, client)
        try:
            assert is_made.wait(PATIENCE_S) and shown(client) == before
        finally:
            is_safe.set()
        confirmed.result()
    assert shown(client) != before


def test_one_that_is_confirmed_is_shown_though_an_earlier_one_has_yet_to_be(client, hold_next_change):
    is_made, is_safe = hold_next_change()
    with ThreadPoolExecutor() as operator:
        operator.submit(client.submit, flood("other"))
        try:
            assert is_made.wait(PATIENCE_S) and client.pause("flood").state == "paused"
            assert [query.name for query in client.queries()] == ["flood", "other"]
        finally:
            is_safe.set()
