"""What reaches the base's process, and how often."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshjoin.serve.processes import relay
from meshjoin.serve.questions import Asking
from tests.support.served import flood


@pytest.fixture
def passed(monkeypatch):
    paths, answer = [], relay.Reception._answer
    monkeypatch.setattr(
        relay.Reception, "_answer", lambda own, each: paths.append(each.scope["path"]) or answer(own, each)
    )
    return paths


def test_what_the_store_can_answer_and_what_is_turned_away_never_reach_the_base(flooded, client, passed):
    question = client.ask(Asking(sql="SELECT count(*) FROM rain", from_ms=0, to_ms=60_000)).id
    flooded.advance(120)
    assert passed == ["/api/v1/questions"]
    for path in (
        *("queries", "queries/flood", "tables", "deployment", "identity", "matches", "latest", "reports"),
        *("stream?follow=false", "reports/1/rows", "reports/1/download", f"questions/{question}/rows"),
    ):
        assert flooded.http("GET", f"/api/v1/{path}").is_success, path
    assert flooded.http("GET", "/api/v1/status", "wrong").status_code == 401
    body = {"sql": flood("other")}
    assert flooded.http("POST", "/api/v1/queries", flooded.access.viewer_token, json=body).status_code == 403
    assert passed == ["/api/v1/questions"]


def test_a_crowd_shares_one_status(client, passed):
    began_s = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        assert all(pool.map(lambda _: client.status().nodes, range(100)))
    assert 1 <= len(passed) <= 1 + (time.monotonic() - began_s) / relay.SHARED_S


def test_the_rest_is_spaced_out(client, monkeypatch):
    monkeypatch.setattr(relay, "BURST", 0)
    monkeypatch.setattr(relay, "SPACING_S", 0.1)
    began_s = time.monotonic()
    with ThreadPoolExecutor(10) as pool:
        assert list(pool.map(lambda _: client.questions(), range(10))) == [[]] * 10
    assert time.monotonic() - began_s >= 1


def test_a_base_that_runs_alone_makes_no_change_that_asks_for_a_ticket_first(flooded, client):
    """A link may have held that request up."""

    def load(ticket):
        headers = {"Meshjoin-Ticket": ticket}
        return flooded.http("PUT", "/api/v1/tables/limits", json={"text": "mm\n20\n"}, headers=headers)

    assert (asked := load("none")).status_code == 428 and not client.tables()
    assert load(asked.headers["Meshjoin-Ticket"]).is_success
