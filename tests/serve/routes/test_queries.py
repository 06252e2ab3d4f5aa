"""A query's life, through the client."""

import pytest

from meshjoin.serve.errors import ApiError, Refused
from tests.support.served import WARMUP_S, eventually, flood, scrape


def test_a_paused_query_reports_nothing_until_it_is_resumed(flooded, client):
    paused = client.pause("flood")
    flooded.advance(300)
    assert client.resume("FLOOD").admitted
    flooded.advance(300)
    starts_ms = [report.window_start_ms for report in client.reports("flood")]
    assert (paused.state, client.query("flood").state) == ("paused", "running")
    assert not [ms for ms in starts_ms if paused.dropped_ms < ms < paused.dropped_ms + 300_000]
    assert starts_ms[-1] > paused.dropped_ms + 300_000


def test_a_replaced_query_misses_no_window(flooded, client):
    client.replace("flood", flood(mm=30))
    flooded.advance(400)
    reports = list(client.reports("flood"))
    assert [r.window_start_ms for r in reports] == [(WARMUP_S + 30 * n) * 1000 for n in range(len(reports))]
    assert {(report.query_id, report.rows > 0) for report in reports} == {(1, True), (2, False)}


def test_a_refusal_says_why_and_leaves_the_running_query_alone(client):
    with pytest.raises(Refused, match="already running"):
        client.submit(flood(mm=1))
    with pytest.raises(Refused, match="line 4"):
        client.replace("flood", flood(mm="'deep'"))
    with pytest.raises(Refused, match="must begin"):
        client.replace("flood", flood("other"))
    assert client.submit(flood()).admitted
    assert [(query.state, query.sql) for query in client.queries()] == [("running", flood())]


def test_a_dropped_query_cannot_be_brought_back_by_pausing_it(client):
    assert client.drop("flood").state == "dropped"
    for change in (client.pause, client.resume):
        with pytest.raises(Refused, match="was dropped"):
            change("flood")
    with pytest.raises(ApiError, match="no query named other"):
        client.drop("other")


def test_a_preview_gives_the_plan_or_the_place_of_the_error_and_changes_nothing(client):
    good, bad = client.preview(flood("other")), client.preview(flood("other").replace("r.mm >", "r.inches >"))
    assert good.admitted
    assert {"path", "filter-only", good.plan.strategy} <= {price.strategy for price in good.plan.prices}
    assert (bad.admitted, bad.plan, bad.error.line, bad.error.column) == (False, None, 4, 7)
    assert len(client.queries()) == 1


def test_a_running_query_is_explained_with_what_was_measured(flooded, client):
    plan = client.explain("flood").plan
    assert plan.measured.operands[0].matching > plan.operands[0].matching


def test_a_submission_does_not_overwrite_the_text_of_a_paused_query(client):
    client.pause("flood")
    with pytest.raises(Refused, match="is paused"):
        client.submit(flood(mm=1))
    assert [(query.state, query.sql) for query in client.queries()] == [("paused", flood())]
    assert client.submit(flood()).admitted


@pytest.mark.parametrize("is_dropped", [True, False])
def test_an_earlier_text_gives_the_newest_window_only_if_it_ran_on(flooded, client, is_dropped):
    eventually(client.matches)
    if is_dropped:
        client.drop("flood")
    client.submit(flood(mm=30)) if is_dropped else client.replace("flood", flood(mm=30))
    client.replace("flood", flood(mm=40))

    def shown():
        has_rows = ("window_rows", "flood") in scrape(flooded)
        return {bool(client.query("flood").latest), bool(client.matches()), has_rows}

    assert shown() == {not is_dropped}
    flooded.advance(300)
    eventually(lambda: shown() == {True})
